//! Handovers when the links inside the fleet lose packets, are saturated, or lead to several pools.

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

/// When the link's queue was last over half full, in the first 85 s.
fn last_congested_s(scenario: &str) -> Option<u64> {
    let scenario = Arc::new(Scenario::parse("test", scenario).unwrap());
    let mut simulation = Simulation::new(scenario, &Settings::default()).unwrap();
    simulation.run_until(Duration::from_secs(85)).unwrap();
    simulation.last_congested().map(|time| time.as_secs())
}

#[test]
fn a_link_with_a_long_queue_is_clear_soon_after_a_storm_under_attack() {
    // The attack ends at 39 s.
    let last = last_congested_s(SATURATED);
    assert!(last.is_none_or(|last| last < 79), "congested at {last:?} s");
}

#[test]
fn a_saturated_link_with_a_long_queue_recovers() {
    // This attack fills the link whatever the fleet holds back.
    let last = last_congested_s(&SATURATED.replace("rate = 450", "rate = 2_500")).unwrap();
    assert!((39..79).contains(&last), "still congested at {last} s");
}

#[test]
fn each_session_starts_in_its_own_pool() {
    let text = include_str!("../../../scenarios/deterministic/pools.toml");
    let report = play(&Scenario::parse("test", text).unwrap()).unwrap();
    assert_eq!(report.exit_code(), 0, "{report}");
}
