//! What the probes excuse and what they do not, and that a wait's parts are the whole of it.

use std::net::Ipv4Addr;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::breaches::{self, Finding};
use super::casebook::Casebook;
use super::delays::Delays;
use super::vitals::Reading;
use super::ways::Ways;
use super::{Share, waits};
use crate::check::Node;
use crate::check::evidence::*;

/// The machines of balancer 0, of balancer 1, of backend 0 and of the phones.
const BALANCER: u8 = 1;
const OTHER: u8 = 2;
const BACKEND: u8 = 4;
const PHONES: u8 = 6;

fn ip(last: u8) -> Ipv4Addr {
    Ipv4Addr::new(192, 0, 2, last)
}

fn share(links: impl IntoIterator<Item = ((u8, u8), Delays)>) -> Share {
    let mut share = Share {
        place: Some((ip(PHONES), super::tests::three_roles())),
        ..Share::default()
    };
    let link = |((from, to), delays)| ((ip(from), ip(to)), delays);
    share.weather.links.extend(links.into_iter().map(link));
    share
}

fn stall(link: (u8, u8), from: u32, until: u32) -> Share {
    let mut delays = Delays::default();
    delays.record(from, until);
    share([(link, delays)])
}

fn loss(link: (u8, u8), from: u32, until: u32) -> Share {
    let mut delays = Delays::default();
    delays.record_gap(1..2, (from, until));
    share([(link, delays)])
}

const ANSWER: Exit = Exit { at: 12_000, by: 0 };
const HAD: Fate = Fate::Acknowledged(ANSWER, 0);

/// Packets leave through balancer 0 at 10 s and half a second later, and the first answer comes at 12 s.
fn finding(share: Share, fates: [Fate; 2]) -> Finding {
    let question = |nth: usize| Question {
        at: 10_000 + 500 * nth as u32,
        fate: fates[nth],
        ..Question::default()
    };
    let silence = Silence {
        phone: 0,
        owner: 0,
        questions: [0, 1].map(question),
        at: 11_000,
        answer: Some(ANSWER),
        hole: None,
        ended: 11_000,
    };
    breaches::silence(&Ways::new(&[share]), &Casebook::new(0, 1), &silence)
}

fn is_excused(share: Share, fates: [Fate; 2]) -> bool {
    matches!(finding(share, fates), Finding::Excused(_))
}

#[test]
fn only_probes_as_late_on_its_own_hops_at_its_own_time_excuse_a_silence() {
    let (up, down) = ((BALANCER, BACKEND), (BACKEND, BALANCER));
    for link in [(PHONES, BALANCER), up, down, (BALANCER, PHONES)] {
        assert!(is_excused(stall(link, 9000, 11_950), [HAD; 2]));
        assert!(!is_excused(stall(link, 9000, 11_500), [HAD; 2]));
        assert!(!is_excused(stall(link, 7000, 9900), [HAD; 2]));
        // The first packet was through before this began.
        assert!(!is_excused(stall(link, 10_200, 12_000), [HAD; 2]));
    }
    for link in [(OTHER, BACKEND), (BALANCER, 5), (OTHER, PHONES)] {
        assert!(!is_excused(stall(link, 9000, 12_000), [HAD; 2]));
    }
    assert!(!is_excused(share([]), [HAD; 2]));
}

#[test]
fn a_packet_that_never_came_is_excused_by_no_loss_and_by_no_stall() {
    let (up, lost) = ((BALANCER, BACKEND), [Fate::Missing; 2]);
    assert!(!is_excused(loss(up, 9900, 10_600), lost));
    assert!(!is_excused(loss(up, 9900, 10_100), lost));
    assert!(!is_excused(loss((BACKEND, BALANCER), 9900, 10_600), lost));
    assert!(!is_excused(loss(up, 9900, 10_600), [HAD; 2]));
    for fates in [lost, [HAD, Fate::Missing], [Fate::Missing, HAD]] {
        assert!(!is_excused(stall(up, 9000, 12_000), fates));
    }
}

#[test]
fn a_drop_takes_its_reason_from_its_own_nodes_in_its_own_second() {
    let why = |node, second, reason: &str| {
        let reading = |it: u32| Reading {
            at: 1000 * it + 10,
            dropped: ((it == second).then(|| (reason.into(), 5)).into_iter()).collect(),
            ..Reading::default()
        };
        let mut share = share([]);
        share.vitals.insert(node, (1..20).map(reading).collect());
        match finding(share, [Fate::Missing; 2]) {
            Finding::Stands(cause) => cause,
            excused => panic!("{excused:?}"),
        }
    };
    assert!(why(Node::Balancer(0), 11, "stale").ends_with("its balancer counted `stale`"));
    assert!(why(Node::Backend(1), 11, "foreign_id").contains("misrouted"));
    for (node, second, reason) in [
        (Node::Balancer(1), 11, "stale"),
        (Node::Balancer(0), 14, "stale"),
        (Node::Backend(0), 11, "duplicate"),
        (Node::Backend(0), 11, "doubted"),
    ] {
        assert!(why(node, second, reason).ends_with("unexplained"));
    }
}

#[test]
fn a_wait_is_the_links_only_for_as_long_as_probes_waited_there() {
    let journey = Journey {
        written: 7000,
        read: 12_040,
        last: Some(ANSWER),
        lateness: 10,
        ..Journey::default()
    };
    let shares = [stall((BACKEND, BALANCER), 10_000, 12_000)];
    let split = waits::split(&Ways::new(&shares), &Casebook::new(0, 1), &journey);
    let expected = [
        ("In a worker that was not full, or a balancer's queue", 3000),
        ("On the radio", 30),
        ("On the way from backend to balancer", 2000),
        ("The simulator's lateness", 10),
    ];
    assert_eq!(split, expected.into());
}

#[test]
fn watches_are_called_shed_only_if_their_own_balancer_was_shedding() {
    let is_shed = |shedder| {
        let mut share = share([]);
        let reading = Reading {
            at: 1000,
            dropped: [("public_queue_full".into(), 5)].into(),
            ..Reading::default()
        };
        share.vitals.insert(Node::Balancer(shedder), vec![reading]);
        let mark = Mark {
            at: 0,
            by: None,
            hindrance: Some(Hindrance::AwaitsWord),
        };
        let journey = Journey {
            balancer: 1,
            read: 900,
            marks: vec![mark],
            ..Journey::default()
        };
        let split = waits::split(&Ways::new(&[share]), &Casebook::new(0, 1), &journey);
        split.keys().any(|it| it.ends_with("shedding"))
    };
    assert_eq!([0, 1].map(is_shed), [false, true]);
}

#[test]
fn the_parts_of_any_wait_add_up_to_it() {
    let mut dice = StdRng::seed_from_u64(1);
    for _ in 0..2000 {
        let mut delays = || {
            let (mut delays, sent) = (Delays::default(), dice.random_range(0..5000));
            delays.record(sent, sent + dice.random_range(0..3000));
            delays
        };
        let shares = [share(
            [(BACKEND, BALANCER), (BALANCER, PHONES)].map(|it| (it, delays())),
        )];
        let mut book = Casebook::new(0, 1);
        book.turns = delays();
        let mut times = [(); 6].map(|()| dice.random_range(0..8000));
        times.sort_unstable();
        let mut mark = |at| Mark {
            at,
            by: dice.random::<bool>().then_some(0),
            hindrance: dice.random::<bool>().then_some(Hindrance::Radio),
        };
        let journey = Journey {
            marks: Vec::from_iter(times[..4].iter().map(|at| mark(*at))),
            written: dice.random_range(0..=times[5]),
            read: times[5],
            last: (dice.random::<bool>()).then_some(Exit {
                at: times[4],
                by: 0,
            }),
            lateness: dice.random_range(0..500),
            ..Journey::default()
        };
        let parts = waits::split(&Ways::new(&shares), &book, &journey);
        assert_eq!(parts.values().sum::<u32>(), journey.read - journey.written);
    }
}
