//! Phones that need a session while a stranger's flood keeps the fleet's link full.

use homing_sim::deterministic::play;
use homing_sim::scenario::Scenario;

/// Holding handshakes back cannot shorten this queue, so it must not go on for as long as the flood.
#[test]
fn a_flood_that_keeps_the_link_full_does_not_keep_phones_out() {
    for seed in 1..=3 {
        let text = format!(
            r#"duration = "25s"
            settle = "0s"
            seed = {seed}
            fleet = {{ balancers = 1, backends = 1, links.bottleneck = {{ packets = 20_000, queue = "200ms" }} }}
            networks.cell = {{ rtt = "60ms" }}
            phones.early = {{ count = 100, networks = ["cell"], ramp = "2s", ping = {{ size = "200B", every = "1s" }} }}
            phones.late = {{ count = 1000, networks = ["cell"], start = "6s", ramp = "2s" }}
            events = [
                {{ at = "3s", do = "attack", kind = "junk", rate = 20_200, for = "22s" }},
                {{ at = "3s", do = "attack", kind = "connect", rate = 300, for = "22s" }},
            ]"#
        );
        let report = play(&Scenario::parse("test", &text).unwrap()).unwrap();
        let seconds = report.work_by_second.get("late").into_iter().flatten();
        let sessions: Vec<_> = seconds.map(|second| second.sessions).collect();
        // The link loses most of what phones send, so not all get in. With no ration, a tenth do.
        assert!(sessions.iter().sum::<u64>() >= 500, "{sessions:?}");
        assert_eq!(report.sessions.broken, 0);
    }
}
