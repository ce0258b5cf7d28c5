//! A network that fails with no notice, beside a standby path, on the virtual clock.

use homing_sim::deterministic::play;
use homing_sim::scenario::Scenario;

#[test]
fn updates_pass_a_silent_wifi() {
    let text = include_str!("../../../scenarios/failures/silent-wifi.toml");
    let text = text.replace("count = 10_000", "count = 500");
    let report = play(&Scenario::parse("test", &text).unwrap()).unwrap();
    assert_eq!(report.exit_code(), 0, "{report}");
    assert!(report.update_delay_ms.p99 < 300.0, "{report}");
}
