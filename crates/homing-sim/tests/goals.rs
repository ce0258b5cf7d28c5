//! The scenarios that state goals, on the virtual clock.

use std::sync::Arc;
use std::time::Duration;

use homing_sim::check::Promise;
use homing_sim::deterministic::{Settings, Simulation, play, sweep};
use homing_sim::scenario::Scenario;

/// The goals that are not met yet: the scenario, the figure, and a value that it may not grow past.
/// Each must be missed, so that a fix takes its line out.
const OPEN: &[(&str, &str, f64)] = &[
    (
        "failures/very-slow-photos",
        "traffic.bytes_in",
        17_400_000.0,
    ),
    (
        "tcp/first-minutes",
        "groups.without_photos.update_delay_ms.p99",
        5000.0,
    ),
    (
        "tcp/first-minutes",
        "groups.downloading.update_delay_ms.p99",
        500.0,
    ),
    ("tcp/crowd", "tcp_share", 0.8),
    ("fades/large-update", "update_delay_ms.p99", 500.0),
    ("fades/cold-edge", "photo_ms.p99", 4000.0),
    ("fades/slow-fade", "photo_ms.p99", 6000.0),
    ("fades/longer-path", "groups.rising.photo_ms.p50", 2600.0),
    (
        "failures/policed-photos",
        "networks.policed.bytes_up",
        9_500_000.0,
    ),
];

fn check(name: &str) {
    let file = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let mut scenario = Scenario::load(file.as_ref()).unwrap();
    for group in &mut scenario.groups {
        group.count = group.count.min(500);
    }
    let report = play(&scenario).unwrap();
    assert!(report.violations.values().all(|it| *it == 0), "{report}");
    assert!(!report.goals.is_empty());
    for goal in &report.goals {
        match OPEN.iter().find(|it| (it.0, it.1) == (name, &goal.figure)) {
            None => assert!(goal.met, "{report}"),
            Some((.., most)) => {
                assert!(!goal.met, "{goal}, so take it out of OPEN");
                assert!(goal.value.is_some_and(|it| it <= *most), "{report}");
            }
        }
    }
}

macro_rules! scenarios {
    ($($folder:ident: [$($name:ident),*]),*) => {$($(
        #[test]
        fn $name() {
            check(&concat!(stringify!($folder), "/", stringify!($name)).replace('_', "-"));
        }
    )*)*};
}

scenarios! {
    failures: [depot_fade, short_queue_photos, silent_wifi, slow_photos, very_slow_photos],
    fades: [cold_fade, cold_start, edge_of_wifi, healthy_wifi, large_update],
    fades: [quiet_rebinding, sleeping_radio, stalls, warm_radio],
    fades: [cold_edge, far_standby, longer_path, lossy_downlink, slow_fade, worse_standby],
    failures: [dead_addresses, policed_photos],
    tcp: [blocked_start, both_ways, bridge_faults, cut_flows, first_minutes, large_photo],
    tcp: [blocked_later],
    tcp: [all_day, crowd, lost_coverage, no_stampede, paused_bridge, policed, udp_returns]
}

#[test]
fn a_client_that_lets_its_standby_lapse_breaks_p12() {
    let text = r#"duration = "31s"
        fleet = { balancers = 1, backends = 1 }
        networks = { wifi.rtt = "20ms", cell.rtt = "60ms" }
        phones.all = { count = 10, networks = ["wifi"], standby = "cell", ramp = "0s" }
        events = [
            { at = "30s", do = "network", network = "wifi", set.loss = "100%" },
            { at = "30s", do = "burst", group = "all", kind = "update", size = "1KB" },
        ]"#;
    // With the short `settle` the updates are never read, and with the long one they are late.
    for settle in [1, 30] {
        let violations = |settings: &Settings| {
            let mut scenario = Scenario::parse("test", text).unwrap();
            scenario.settle = Duration::from_secs(settle);
            let simulation = Simulation::new(Arc::new(scenario), settings).unwrap();
            simulation.run().unwrap().0.verdict(Promise::P12).violations
        };
        let mut settings = Settings::default();
        assert_eq!(violations(&settings), 0);
        settings.transport.standby_refresh = Duration::from_secs(100);
        assert_eq!(violations(&settings), 10);
    }
}

/// An open bug, which docs/known-issues.md describes.
#[test]
fn a_backend_whose_round_trips_have_all_stalled_still_breaks_p12() {
    let text = r#"duration = "15s"
        settle = "60s"
        fleet = { balancers = 2, backends = 2 }
        networks.wifi = { rtt = ["5ms", "400ms"], loss = "30%", stalls = { every = "3s", for = ["500ms", "2s"] } }
        networks.cell = { rtt = ["20ms", "400ms"] }
        phones.all = { count = 200, networks = ["wifi"], standby = "cell", update = { size = ["100B", "3KB"], every = "300ms" } }"#;
    let breaks_p12 = |seed| {
        let scenario = Scenario::parse("test", &format!("seed = {seed}\n{text}")).unwrap();
        let simulation = Simulation::new(Arc::new(scenario), &Settings::default()).unwrap();
        simulation.run().unwrap().0.verdict(Promise::P12).violations > 0
    };
    assert!((1..=30).any(breaks_p12), "it is mended, so turn this round");
}

#[test]
fn seeds_whose_data_once_came_late_pass() {
    let plain = [2708, 10044, 10118, 38204, 44792, 46846, 53016, 250_033_302].map(|it| (it, false));
    for (offset, dense) in plain.into_iter().chain([
        (10_018_694, true),
        (10_033_284, true),
        (1_240_084_820, true),
    ]) {
        let settings = Settings {
            dense,
            ..Settings::default()
        };
        let seed = 2_600_000_000 + offset;
        let failures = sweep(seed..seed + 1, 1, &settings, |_, _| {}).failures;
        assert!(failures.is_empty(), "{failures:?}");
    }
}
