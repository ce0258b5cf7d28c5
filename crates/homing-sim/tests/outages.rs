//! Uploads through an outage, on the production cores.

use homing_sim::deterministic::play;
use homing_sim::scenario::Scenario;

const PAUSE: &str = r#"
    duration = "12s"
    settle = "40s"
    fleet = { balancers = 1, backends = 1 }
    networks.cell = { rtt = ["40ms", "90ms"], loss = "10%", speed = "2Mbit" }
    [phones.road]
    count = 8
    networks = ["cell"]
    ping = { size = "200B", every = "200ms" }
    standby = "cell"
    [[events]]
    at = "2s"
    do = "burst"
    group = "road"
    kind = "photo"
    size = "100KB"
    [[events]]
    at = "2400ms"
    do = "pause"
    target = "balancer"
    for = "25s"
"#;

#[test]
fn photos_regain_their_pace_after_a_long_outage() {
    for seed in 0..20 {
        let scenario = Scenario::parse("test", &format!("seed = {seed}{PAUSE}")).unwrap();
        let report = serde_json::to_value(play(&scenario).unwrap()).unwrap();
        assert_eq!(report["photos"]["confirmed"], 8, "seed {seed}");
    }
}
