//! A balancer whose thread is past its capacity keeps working, with whole phones behind it (P11).

use homing_sim::deterministic::play;
use homing_sim::report::Report;
use homing_sim::scenario::Scenario;

/// The datagrams that the thread forwards in a second, both ways together.
const CAPACITY: u64 = 4000;

/// `load` is the rest of a group's table, and any events.
fn report(load: &str) -> Report {
    let text = format!(
        r#"duration = "12s"
        settle = "0s"
        [fleet]
        balancers = 1
        backends = 2
        links.bottleneck = {{ packets = {CAPACITY}, queue = "3s", of = "thread" }}
        [networks.cell]
        rtt = ["40ms", "90ms"]
        [phones.others]
        count = 50
        networks = ["cell"]
        ramp = "1s"
        moves = {{ hard = 10 }}
        [phones.load]
        networks = ["cell"]
        {load}"#
    );
    let report = play(&Scenario::parse("test", &text).unwrap()).unwrap();
    assert_eq!(report.sessions.broken, 0, "{report}");
    report
}

/// The datagrams of capacity that each piece of the load's work took, in the last four seconds.
fn cost(done: impl Iterator<Item = u64>) -> f64 {
    (4 * CAPACITY) as f64 / done.skip(8).take(4).sum::<u64>() as f64
}

#[test]
fn handshakes_that_are_let_in_finish_and_other_phones_move_in_time() {
    let report = report("count = 12_000\nstart = \"4s\"\nramp = \"8s\"");
    let cost = cost(report.work_by_second["load"].iter().map(|it| it.sessions));
    assert!(cost < 10.0, "{cost}");
    let others = &report.work_by_second["others"];
    assert!(others[6..].iter().all(|it| it.slow_handovers == 0));
}

#[test]
fn moves_that_are_let_in_finish() {
    let storm = |at| {
        format!(
            "[[events]]\nat = \"{at}s\"\ndo = \"storm\"\ngroup = \"load\"\nkind = \"hard\"\nover = \"1s\"\n"
        )
    };
    let storms: String = (6..12).map(storm).collect();
    let report = report(&format!("count = 1500\n{storms}"));
    let cost = cost(report.work_by_second["load"].iter().map(|it| it.handovers));
    assert!(cost < 10.0, "{cost}");
    let needless = report.traffic.handshakes - 1550;
    assert!(needless < 1550 / 20, "{needless} dials");
}

#[test]
fn pings_that_have_piled_up_get_through_and_other_phones_move_in_time() {
    let report =
        report("count = 1200\nping = { size = \"200B\", every = \"200ms\" }\nramp = \"7s\"");
    let cost = cost(report.work_by_second["load"].iter().map(|it| it.pings));
    assert!(cost < 2.0, "{cost}");
    let others = &report.work_by_second["others"];
    assert!(others[6..].iter().all(|it| it.slow_handovers == 0));
}

#[test]
fn photos_keep_coming_under_a_cpu_quota() {
    let text = include_str!("../../../scenarios/deterministic/balancer-under-quota.toml");
    let report = play(&Scenario::parse("test", text).unwrap()).unwrap();
    assert_eq!(report.sessions.broken, 0, "{report}");
    assert!(report.photos.confirmed > 400, "{report}");
}
