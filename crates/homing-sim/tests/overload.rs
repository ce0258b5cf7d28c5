//! A worker that is short of CPU keeps working, and its phones dial nothing needlessly (P11).
//!
//! It has a twentieth of a core, which serves about 460 moves or 105 handshakes a second.

use homing_sim::check::Promise;
use homing_sim::deterministic::play;
use homing_sim::report::Report;
use homing_sim::scenario::Scenario;

/// `rest` ends the table of the group `load`, and has the events and the overload.
fn report(seconds: u32, by: &str, rest: &str) -> Report {
    let text = format!(
        r#"duration = "{seconds}s"
        settle = "0s"
        [fleet]
        balancers = 2
        backends = 1
        links.backend_cpu = {{ share = "5%", by = "{by}" }}
        [networks.cell]
        rtt = ["40ms", "90ms"]
        [phones.others]
        count = 50
        networks = ["cell"]
        ramp = "2s"
        moves = {{ hard = 10 }}
        [phones.load]
        networks = ["cell"]
        {rest}"#
    );
    let report = play(&Scenario::parse("test", &text).unwrap()).unwrap();
    assert_eq!(report.sessions.broken, 0, "{report}");
    assert!(report.checks[&Promise::P11] > 0);
    assert_eq!(report.violations[&Promise::P11], 0, "{report}");
    report
}

#[test]
fn moves_at_four_times_capacity_keep_the_peak_and_draw_no_dials() {
    let storm = |at| {
        format!(
            "[[events]]\nat = '{at}s'\ndo = 'storm'\ngroup = 'load'\nkind = 'hard'\nover = '2s'\n"
        )
    };
    let storms: String = [74, 76, 78, 80].map(storm).concat();
    let rest = format!(
        "count = 3600\nstart = '2s'\nramp = '70s'\n{storms}[overload]\ngroup = 'load'\n\
         work = 'handovers'\nleast = 400\nfrom = '76s'\nuntil = '82s'\nnormal_by = '92s'"
    );
    let dials = report(96, "speed", &rest).traffic.handshakes;
    assert!(dials < 3650 + 3650 / 100, "{dials}");
}

#[test]
fn handshakes_at_four_times_capacity_are_each_served_once() {
    let rest = "count = 3000\nstart = '3s'\nramp = '7s'\n[overload]\ngroup = 'load'\n\
        work = 'sessions'\nleast = 90\nfrom = '5s'\nuntil = '14s'";
    report(14, "speed", rest);
    report(14, "quota", rest);
}

#[test]
fn photos_that_follow_a_short_delay_are_not_held_back() {
    let text = include_str!("../../../scenarios/deterministic/blip-before-photos.toml");
    let report = play(&Scenario::parse("test", text).unwrap()).unwrap();
    let seconds = &report.work_by_second["load"][10..15];
    let stored: u64 = seconds.iter().map(|it| it.photos).sum();
    assert!(stored > 450, "{stored} of 650");
}
