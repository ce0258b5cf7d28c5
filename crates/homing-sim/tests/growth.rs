//! A fleet that grows.

use homing_sim::deterministic::play;
use homing_sim::scenario::Scenario;

#[test]
fn couriers_move_to_new_backends_with_no_broken_promise_and_no_restarted_photo() {
    let text = include_str!("../../../scenarios/doubling.toml");
    let mut scenario = Scenario::parse("doubling", text).unwrap();
    scenario.groups[0].count = 400;
    let report = play(&scenario).unwrap();
    assert_eq!(report.exit_code(), 0, "{report}");
    assert!((600..900).contains(&report.sessions.started), "{report}");
    let false_alarms = report.groups["drivers"].false_alarms;
    assert!(false_alarms < report.sessions.made_way / 10, "{report}");
}

#[test]
fn no_session_makes_way_in_a_fleet_of_one_backend() {
    let text = include_str!("../../../scenarios/doubling.toml");
    let mut scenario = Scenario::parse("doubling", text).unwrap();
    (scenario.groups[0].count, scenario.fleet.backends) = (40, 1);
    scenario.events.clear();
    assert_eq!(play(&scenario).unwrap().sessions.made_way, 0);
}
