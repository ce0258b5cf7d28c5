//! Handovers when the links inside the fleet lose packets, or are saturated.

use std::sync::Arc;
use std::time::Duration;

use homing_sim::deterministic::{Settings, Simulation, play};
use homing_sim::scenario::Scenario;

const SATURATED: &str = include_str!("../../../scenarios/deterministic/saturated-link.toml");

/// Three times the loss of `lossy-fleet.toml`, so that a few thousand moves show the tail.
const LOSSY: &str = r#"
    duration = "22s"
    fleet = { balancers = 1, backends = 1, links = { rtt = "10ms", loss = "3%" } }
    networks.wifi = { rtt = ["15ms", "35ms"], jitter = "5ms", loss = "0.2%" }
    networks.cell = { rtt = ["40ms", "90ms"], jitter = "15ms", loss = "0.5%" }
    [phones.road]
    count = 800
    networks = ["cell", "wifi"]
    ramp = "1s"
    ping = { size = "200B", every = "1s" }
    moves = { soft = 150, hard = 150, rebind = 200 }
"#;

#[test]
fn loss_inside_the_fleet_keeps_the_handover_bound() {
    let report = play(&Scenario::parse("test", LOSSY).unwrap()).unwrap();
    let all = &report.handover.all;
    assert!(all.count > 8000 && all.met_loss_in_fleet > 500, "{report}");
    assert!(all.excess_ms.p999 <= 200.0, "{report}");
}

#[test]
fn a_saturated_link_with_a_long_queue_recovers() {
    let scenario = Arc::new(Scenario::parse("test", SATURATED).unwrap());
    let mut simulation = Simulation::new(scenario, &Settings::default()).unwrap();
    simulation.run_until(Duration::from_secs(85)).unwrap();
    let last = simulation.last_congested().unwrap().as_secs();
    // The attack ends at 39 s.
    assert!((39..79).contains(&last), "still congested at {last} s");
}
