//! Photos across moves, on the virtual clock.

use homing_sim::deterministic::play;
use homing_sim::scenario::Scenario;

#[test]
fn no_photo_pauses_for_long_after_a_move() {
    let text = include_str!("../../../scenarios/handover/fast-to-slow.toml");
    let text = text.replace(r#"duration = "30s""#, r#"duration = "8s""#);
    let report = play(&Scenario::parse("test", &text).unwrap()).unwrap();
    assert_eq!(report.exit_code(), 0, "{report}");
}
