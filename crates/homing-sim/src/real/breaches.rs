//! Gives each breach of P2, P4 and P12 a cause.
//!
//! A breach is excused only if bare probes on its own hops, at its own time, were as late.
//! An excused one still counts among the report's violations.

use std::collections::BTreeMap;

use super::casebook::Casebook;
use super::ways::{Ways, cross, cross_back, loses};
use super::{vitals, waits};
use crate::check::evidence::{Fate, Journey, LateClose, Question, Silence};
use crate::check::{BRIDGED, Node, Promise};
use crate::report::{Breaches, Incident};

/// A probe is as late if it falls short by no more than this and a tenth. An answer may wait 25 ms for company.
const MARGIN_MS: u32 = 50;
/// How many breaches of each cause are quoted.
const QUOTED: usize = 20;
/// A worker that had a packet for this long before it answered has held its answer.
const HELD_MS: u32 = 250;
/// The counts of dropped packets that can explain the loss of a sound packet of a living session.
const REASONS: [&str; 11] = [
    "public_queue_full",
    "tunnel_queue_full",
    "stale",
    "told_to_wait",
    "worker_full",
    "overloaded",
    "flood",
    "send_to_backend_failed",
    "dead_owner",
    "wrong_mac",
    "invalid_id",
];
const REASONS_OF_NEW_ADDRESSES: [&str; 2] = ["doubted", "wrong_path"];

const AS_LATE: &str = "Probes were as late";
const STILL_OUT: &str = "Probes were still out when the session or the run ended";
/// No excuse, since a little loss at random would hide a drop of the product's.
const LOST_TOO: &str = "Probes were lost too";
const LESS_LATE: &str = "Probes were late enough to break it, but less so";

#[derive(Debug, PartialEq, Eq)]
pub enum Finding {
    Excused(&'static str),
    Stands(String),
}

pub fn figures(
    ways: &Ways,
    books: &[&Casebook],
    raw: impl Fn(Promise) -> u64,
) -> BTreeMap<Promise, Breaches> {
    let [mut p2, mut p4, mut p12] = [(); 3].map(|()| Breaches::default());
    for book in books {
        for it in &book.late_closes {
            let (finding, words) = late_close(ways, book, it);
            add(&mut p2, ways, finding, || words);
        }
        for it in &book.silences {
            let finding = silence(ways, book, it);
            add(&mut p4, ways, finding, || describe(ways, book, it));
        }
        for (it, limit) in &book.late_updates {
            let finding = late_update(ways, book, it, *limit);
            add(&mut p12, ways, finding, || waits::describe(ways, book, it));
        }
    }
    let complete = |(promise, mut its): (Promise, Breaches)| {
        its.raw = raw(promise);
        its.standing = its.raw.saturating_sub(its.excused);
        let traced = its.causes.values().map(|it| it.count).sum();
        if let untraced @ 1.. = its.raw.saturating_sub(traced) {
            its.causes
                .entry("Too many to keep".into())
                .or_default()
                .count = untraced;
        }
        (promise, its)
    };
    let all = [(Promise::P2, p2), (Promise::P4, p4), (Promise::P12, p12)];
    all.map(complete).into()
}

fn add(all: &mut Breaches, ways: &Ways, finding: Finding, words: impl FnOnce() -> Incident) {
    let (name, is_excused) = match finding {
        Finding::Excused(name) if ways.are_probed() => (name.into(), true),
        Finding::Excused(_) => ("The simulator's lateness".into(), false),
        Finding::Stands(name) => (name, false),
    };
    all.excused += u64::from(is_excused);
    let cause = all.causes.entry(name).or_default();
    (cause.count, cause.is_excused) = (cause.count + 1, is_excused);
    if cause.examples.len() < QUOTED {
        cause.examples.push(words());
    }
}

fn is_as_late(probe_ms: u32, ms: u32) -> bool {
    ms <= probe_ms + probe_ms / 10 + MARGIN_MS
}

/// When a bare packet that left with this one came to the balancer's machine, to the backend's, and back.
fn probe(ways: &Ways, book: &Casebook, silence: &Silence, it: &Question) -> [u32; 3] {
    let [_, balancer, backend] = cross(ways.up(book, it.balancer, silence.owner), it.at);
    let down = ways.down(book, way_back(silence, it), silence.owner);
    [balancer, backend, cross(down, backend)[2]]
}

/// An answer that was lost or is stuck went by the way of the packet before it.
fn way_back(silence: &Silence, it: &Question) -> u16 {
    let seen = silence.hole.or(silence.answer.map(|it| it.by));
    seen.unwrap_or(it.balancer as u16)
}

/// Each of the two packets needs an excuse of its own, since an answer to either would have done.
pub fn silence(ways: &Ways, book: &Casebook, silence: &Silence) -> Finding {
    let findings = (silence.questions).map(|it| question(ways, book, silence, &it));
    let weight = |it: &Finding| match it {
        Finding::Excused(AS_LATE) => 0,
        Finding::Excused(_) => 1,
        Finding::Stands(name) if name == LESS_LATE => 2,
        Finding::Stands(name) if name.starts_with("Never reached") => 4,
        Finding::Stands(_) => 3,
    };
    let worst = findings.into_iter().rev().max_by_key(weight);
    worst.expect("there are two")
}

fn question(ways: &Ways, book: &Casebook, silence: &Silence, it: &Question) -> Finding {
    let stands = |name: &str| Finding::Stands(name.into());
    if it.balancer == BRIDGED {
        return stands("Crossed a bridge, which has no probes");
    }
    let [_, at_backend, back] = probe(ways, book, silence, it);
    let (owner, balancer) = (Node::Backend(silence.owner), Node::Balancer(it.balancer));
    let ended = silence.answer.map_or(silence.ended, |it| it.at);
    let has_arrived = matches!(it.fate, Fate::Acknowledged(..));
    if silence.answer.is_some() && !has_arrived {
        if loses(ways.up(book, it.balancer, silence.owner), it.at) {
            return stands(LOST_TOO);
        }
        // A stall at the same time is no excuse for that.
        if it.fate == Fate::Missing {
            let why = why_dropped(ways, [balancer, owner], it, at_backend);
            let stall = match back >= silence.at {
                true => "; probes were late enough to break it too",
                false => "",
            };
            return Finding::Stands(format!("Never reached its session: {why}{stall}"));
        }
    }
    if is_as_late(back - it.at, ended - it.at) {
        return Finding::Excused(silence.answer.map_or(STILL_OUT, |_| AS_LATE));
    }
    if silence.answer.is_none() {
        return stands("Never answered");
    }
    let down = ways.down(book, way_back(silence, it), silence.owner);
    let readings = vitals::during(&ways.vitals, owner, at_backend, ended);
    match it.fate {
        _ if silence.hole.is_some() && loses(down, at_backend) => stands(LOST_TOO),
        _ if silence.hole.is_some() => {
            stands("An answer was lost or stuck between machines, and no probe was")
        }
        Fate::Acknowledged(_, HELD_MS..) => stands("The worker had it, and held its answer"),
        _ if back >= silence.at => stands(LESS_LATE),
        _ if [balancer, owner]
            .iter()
            .any(|node| ways.was_robbed(*node, it.at, ended)) =>
        {
            stands("Waited in a node whose machine was robbed")
        }
        _ if readings.iter().any(|it| it.is_full) => {
            stands("Waited in a node; its worker was full")
        }
        _ => stands("Waited in a node"),
    }
}

/// Nodes count their drops by reason and not by packet, so this is what they counted most in that second.
fn why_dropped(ways: &Ways, [balancer, owner]: [Node; 2], it: &Question, until: u32) -> String {
    let from = it.at;
    let of_new = REASONS_OF_NEW_ADDRESSES.iter();
    let reasons = (REASONS.iter()).chain(of_new.filter(|_| it.is_from_new_address));
    let mut most = (0, "", "");
    for (node, role) in [(balancer, "balancer"), (owner, "backend")] {
        let readings = vitals::during(&ways.vitals, node, from, until + MARGIN_MS);
        for reason in reasons.clone() {
            let counts = readings.iter().filter_map(|it| it.dropped.get(*reason));
            most = most.max((counts.sum(), role, reason));
        }
    }
    let (count, role, reason) = most;
    if ways.strangers(from, until) > count {
        "perhaps misrouted, since backends counted `foreign_id`".into()
    } else if count > 0 {
        format!("its {role} counted `{reason}`")
    } else if [balancer, owner]
        .iter()
        .any(|it| ways.was_robbed(*it, from, until))
    {
        "a machine on its way was robbed, or its card dropped packets".into()
    } else {
        "unexplained".into()
    }
}

fn describe(ways: &Ways, book: &Casebook, silence: &Silence) -> Incident {
    let mut what = format!("phone {} (backend {}).", silence.phone, silence.owner);
    for it in silence.questions.iter().filter(|it| it.balancer != BRIDGED) {
        let since = |at: u32| at.saturating_sub(it.at);
        let [balancer, backend, back] = probe(ways, book, silence, it).map(since);
        let fate = match it.fate {
            Fate::Unknown => "is not known to have had it".into(),
            Fate::Missing => "never had it".into(),
            Fate::Acknowledged(exit, held) => {
                let left = cross_back(ways.down(book, exit.by, silence.owner), exit.at)[0];
                let had = since(left.saturating_sub(held)).max(backend);
                format!("had it after about {had}")
            }
        };
        let answer = silence.answer.map(|it| since(it.at));
        what += &format!(
            " A packet left at {} ms for balancer {}. Probes came to its machine after {balancer} ms, to the backend's after {backend}, and back after {back}. The worker {fate}, and {}.",
            it.at,
            it.balancer,
            answer.map_or("no answer came".into(), |it| format!(
                "an answer came after {it}"
            ))
        );
    }
    Incident {
        at_s: f64::from(silence.at) / 1e3,
        what,
    }
}

/// P12's limit has no time for the machines, so it gains what one bare packet took.
fn late_update(ways: &Ways, book: &Casebook, journey: &Journey, limit: u32) -> Finding {
    let over = (journey.read - journey.written).saturating_sub(limit);
    if journey.last.is_some() && over <= waits::bare(ways, book, journey)[0] {
        return Finding::Excused(AS_LATE);
    }
    let split = waits::split(ways, book, journey).into_iter();
    Finding::Stands(split.max_by_key(|it| it.1).unwrap_or_default().0.into())
}

/// P2's gains a bare round trip to the dead backend's machine.
fn late_close(ways: &Ways, book: &Casebook, it: &LateClose) -> (Finding, Incident) {
    let bare = it.balancer.filter(|it| *it != BRIDGED).map_or(0, |via| {
        let there = cross(ways.up(book, via, it.owner), it.since)[2];
        cross(ways.down(book, via as u16, it.owner), there)[2] - it.since
    });
    let took = it.closed - it.since;
    let finding = match bare {
        _ if took <= it.limit + bare && bare > 0 => Finding::Excused(AS_LATE),
        0..MARGIN_MS => Finding::Stands("Probes were on time".into()),
        _ => Finding::Stands("Probes were late, but less so".into()),
    };
    let words = Incident {
        at_s: f64::from(it.since) / 1e3,
        what: format!(
            "phone {} (backend {}): waited {took} ms for a close, with a limit of {}, where probes took {bare}",
            it.phone, it.owner, it.limit
        ),
    };
    (finding, words)
}
