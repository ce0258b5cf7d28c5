//! A degraded node, on the virtual clock.

use homing_sim::deterministic::play;
use homing_sim::report::Report;
use homing_sim::scenario::Scenario;

/// With one node of each kind, no phone can get round the fault.
fn degraded(target: &str, keys: &str) -> Report {
    let text = format!(
        r#"duration = "8s"
        fleet = {{ balancers = 1, backends = 1 }}
        networks.cell = {{ rtt = "60ms" }}
        phones.road = {{ count = 40, networks = ["cell"], ramp = "1s", moves = {{ hard = 20 }} }}
        events = [{{ at = "2s", do = "degrade", target = "{target}", {keys} }}]"#
    );
    play(&Scenario::parse("test", &text).unwrap()).unwrap()
}

#[test]
fn a_delay_is_added_once_each_way() {
    for target in ["balancer", "backend"] {
        let report = degraded(target, r#"delay = "20ms""#);
        // An echo after an unannounced move takes two round trips.
        assert_eq!(report.handover.interrupted_ms.p50.round(), 200.0);
        assert_eq!(report.exit_code(), 0, "{report}");
    }
}

#[test]
fn loss_slows_some_handovers_and_ends_no_session() {
    let report = degraded("backend", r#"loss = "30%""#);
    assert!(report.handover.interrupted_ms.max > 150.0, "{report}");
    assert_eq!(report.exit_code(), 0, "{report}");
}
