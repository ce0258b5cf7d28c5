//! What watches gain and cost, on the virtual clock. Each test also plays phones that send none.

use homing_sim::deterministic::play;
use homing_sim::report::Report;
use homing_sim::scenario::Scenario;

/// The reports with the default, and with no watches. `phones` adds keys to the one group.
fn both(duration: &str, phones: &str, events: &str) -> [Report; 2] {
    ["when-cheap", "never"].map(|watch| {
        let text = format!(
            r#"duration = "{duration}"
            fleet = {{ balancers = 2, backends = 2 }}
            events = [{events}]
            networks.wifi = {{ rtt = ["15ms", "35ms"], jitter = "5ms", loss = "0.2%" }}
            networks.cell = {{ rtt = ["40ms", "90ms"], jitter = "15ms", loss = "0.5%", radio = {{}} }}
            [phones.all]
            watch = "{watch}"
            {phones}"#
        );
        let report = play(&Scenario::parse("test", &text).unwrap()).unwrap();
        assert!(report.violations.values().all(|it| *it == 0), "{report}");
        report
    })
}

const WORKING: &str = r#"count = 300
    ping = { size = "200B", every = "10s" }
    update = { size = "1KB", every = "6s" }
"#;

fn on_cell(more: &str) -> String {
    format!("{WORKING}networks = [\"cell\"]\n{more}")
}

#[test]
fn an_update_follows_a_rebinding_within_a_second() {
    let [with, without] = both("60s", &on_cell("moves = { rebind = 6 }"), "");
    assert!(with.update_delay_ms.p99 <= 1000.0, "{with}");
    assert!(without.update_delay_ms.p99 > 4000.0, "{without}");
}

#[test]
fn watches_reach_no_backend() {
    let [with, without] = both("60s", &on_cell(""), "").map(|it| it.traffic);
    assert!(with.watches > 10_000 && without.watches == 0);
    assert!(with.datagrams_to_backends <= without.datagrams_to_backends * 102 / 100);
}

#[test]
fn a_quiet_phone_has_its_next_session_soon_after_a_crash() {
    for lasts in ["10ms", "5s"] {
        let kill = format!(r#"{{ at = "15s", do = "kill", target = "backend", for = "{lasts}" }}"#);
        let [with, without] = both("30s", &on_cell(""), &kill).map(|it| it.orphaned_ms);
        assert!(with.count > 100 && with.p99 <= 1500.0, "{with}");
        assert!(without.p99 > 8000.0, "{without}");
    }
}

#[test]
fn watches_give_way_on_a_full_link() {
    let play = |links: &str| {
        let text = format!(
            r#"duration = "40s"
            fleet = {{ balancers = 1, backends = 2, links = {{ {links} }} }}
            networks.cell = {{ rtt = "60ms" }}
            [phones.all]
            ramp = "20s"
            {}"#,
            on_cell("moves = { hard = 5 }")
        );
        play(&Scenario::parse("test", &text).unwrap()).unwrap()
    };
    let free = play("").traffic.watches;
    let full = play(r#"bottleneck = { packets = 650, queue = "200ms" }"#);
    assert!(full.traffic.watches < free / 2, "{free}: {full}");
    // Only late moves are a known issue there.
    let mut broken = full.violations.iter().filter(|(_, count)| **count > 0);
    assert!(
        broken.all(|(it, _)| *it == homing_sim::check::Promise::P8),
        "{full}"
    );
}

#[test]
fn a_short_pause_starts_no_more_sessions() {
    let pause = r#"{ at = "15s", do = "pause", target = "backend", for = "600ms" }"#;
    let [with, without] = both("20s", &on_cell(""), pause).map(|it| it.sessions.started - 300);
    assert!(with <= without + 3, "{with} against {without}");
}

#[test]
fn watches_add_little_radio_time_at_any_rate_of_pings() {
    for every in [5, 11, 15, 20, 30, 60] {
        let ping = format!(r#"ping = {{ size = "200B", every = "{every}s" }}"#);
        let phones = format!("count = 10\nnetworks = [\"cell\"]\n{ping}");
        let radio = |it: Report| it.networks["cell"].radio_s_per_phone_hour;
        let [with, without] = both("20min", &phones, "").map(radio);
        assert!(with <= 1.05 * without, "{every} s: {with}, {without}");
    }
}

#[test]
fn answered_watches_spare_backends_a_cold_standbys_keep_alives() {
    let phones = format!("{WORKING}networks = [\"wifi\"]\n");
    let load = |it: Report| it.traffic.datagrams_to_backends;
    let [alone, _] = both("60s", &phones, "").map(load);
    let [with, without] = both("60s", &(phones + r#"cold_standby = "cell""#), "").map(load);
    assert!(
        with < alone * 115 / 100 && without > alone * 3 / 2,
        "{alone}, {with}, {without}"
    );
}

#[test]
fn a_long_keep_alive_lets_the_radio_sleep_and_still_outlasts_two_minutes_without_coverage() {
    let phones = "count = 20\nnetworks = [\"cell\"]\nkeep_alive = \"2min\"";
    let [idle, _] = both("1h", phones, "");
    assert!(
        idle.networks["cell"].radio_s_per_phone_hour <= 360.0,
        "{idle}"
    );
    // The outage begins just before a keep-alive.
    let outage =
        r#"{ at = "118s", do = "network", network = "cell", set.loss = "100%", for = "2min" }"#;
    let [dark, _] = both("10min", phones, outage);
    assert_eq!(dark.sessions.broken, 0, "{dark}");
}
