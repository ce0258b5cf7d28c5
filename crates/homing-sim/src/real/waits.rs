//! Splits the waits of updates by hop and by cause.

use std::collections::BTreeMap;

use super::casebook::{Casebook, Sample};
use super::vitals;
use super::ways::{Ways, cross, cross_back, loses};
use crate::check::Node;
use crate::check::evidence::{Hindrance, Journey, Mark};
use crate::report::{Band, Incident, Part, UpdateWaits};

const BANDS: [f64; 3] = [1.0, 0.01, 0.001];
const QUOTED: usize = 20;
/// How many of the backends' machines that had most of a band's updates are named.
const NAMED: usize = 5;

const FULL: &str = "In a worker that was full";
const ROBBED: &str = "In the fleet, while its backend's machine was robbed";
const IN_NODE: &str = "In a worker that was not full, or a balancer's queue";
const LOST_IN_FLEET: &str = "Lost or stuck between machines, until sent again";
const LOST_WITH_PROBES: &str = "Lost or stuck between machines, as probes were";
const LOST_WHILE_FULL: &str = "Lost or stuck between machines, with its worker full";
const WATCHES_SHED: &str = "Address gone, and its watches met a balancer that was shedding";
/// How a balancer counts the watches that it sheds, among other packets.
const SHED: [&str; 2] = ["public_queue_full", "stale"];
const HOPS: [&str; 3] = [
    "On the way from backend to balancer",
    "On the way from balancer to phones",
    LATENESS,
];
const LATENESS: &str = "The simulator's lateness";
const RADIO: &str = "On the radio";

/// Milliseconds, by cause.
type Split = BTreeMap<&'static str, u32>;

struct Sampled<'a> {
    book: &'a Casebook,
    journey: &'a Journey,
    weight: f64,
    wait: u32,
}

pub fn figures(ways: &Ways, books: &[&Casebook]) -> UpdateWaits {
    let all = slowest_first(books, |it| &it.updates);
    let count: f64 = all.iter().map(|it| it.weight).sum();
    let bare_ones = |pick: fn([u32; 2]) -> u32| {
        let one = |it: &Sampled| (pick(bare(ways, it.book, it.journey)), it.weight);
        percentiles(all.iter().map(one).collect(), count)
    };
    let slowest_band = band_of(&all, count * BANDS[2]);
    let quoted = slowest_band.iter().step_by(slowest_band.len() / QUOTED + 1);
    UpdateWaits {
        bands: Vec::from(BANDS.map(|it| band(ways, it, band_of(&all, count * it)))),
        stranded: band(ways, 1.0, &slowest_first(books, |it| &it.stranded)),
        bare_one_way_ms: bare_ones(|it| it[0]),
        bare_round_trip_ms: bare_ones(|it| it[1]),
        examples: quoted
            .map(|it| describe(ways, it.book, it.journey))
            .collect(),
    }
}

fn slowest_first<'a>(books: &[&'a Casebook], pick: fn(&Casebook) -> &Sample) -> Vec<Sampled<'a>> {
    let mut all = Vec::new();
    for book in books {
        all.extend(pick(book).iter().map(|(journey, weight)| Sampled {
            book,
            journey,
            weight,
            wait: journey.read - journey.written,
        }));
    }
    all.sort_by_key(|it| std::cmp::Reverse(it.wait));
    all
}

/// What a bare packet that left the backend's machine as the update was written took to reach the
/// phones' machine, and to come back.
pub fn bare(ways: &Ways, book: &Casebook, journey: &Journey) -> [u32; 2] {
    let first = (journey.hole).or_else(|| journey.marks.iter().find_map(|it| it.by));
    let by = first
        .or(journey.last.map(|it| it.by))
        .unwrap_or(journey.balancer as u16);
    let down = cross(ways.down(book, by, journey.owner), journey.written)[2];
    let up = cross(ways.up(book, journey.balancer, journey.owner), down)[2];
    [down, up].map(|it| it - journey.written)
}

pub fn split(ways: &Ways, book: &Casebook, journey: &Journey) -> Split {
    let (mut split, mut from, mut hindrance) = (Split::new(), journey.written, None);
    let mut add = |cause, ms| {
        if ms > 0 {
            *split.entry(cause).or_default() += ms;
        }
    };
    let left = journey.last.map_or(journey.read, |it| it.at);
    let last = Mark {
        at: left,
        by: journey.last.map(|it| it.by),
        hindrance: None,
    };
    let marks = journey.marks.iter().filter(|it| it.at < left);
    for mark in marks.chain([&last]) {
        let mut until = mark.at.max(from);
        // A packet's way through the machines is no part of the wait that it ends.
        if let Some(by) = mark.by {
            let entered = cross_back(ways.down(book, by, journey.owner), until);
            for (hop, entered) in HOPS.into_iter().zip(entered).rev() {
                add(hop, until - entered.max(from));
                until = entered.max(from);
            }
        }
        add(
            cause(ways, book, journey, hindrance, from, until),
            until - from,
        );
        (from, hindrance) = (mark.at.max(from), mark.hindrance);
    }
    let lateness = journey.lateness.min(journey.read - from);
    add(LATENESS, lateness);
    add(RADIO, journey.read - from - lateness);
    split
}

fn cause(
    ways: &Ways,
    book: &Casebook,
    journey: &Journey,
    hindrance: Option<Hindrance>,
    from: u32,
    until: u32,
) -> &'static str {
    let owner = Node::Backend(journey.owner);
    let readings = vitals::during(&ways.vitals, owner, from, until);
    let held_probes_too = |by| {
        let hops = ways.down(book, by, journey.owner);
        cross(hops, from)[2] >= until || loses(hops, from)
    };
    // Its next packet came from the watch's address, and so went to the watch's balancer.
    let sheds = || {
        let readings = vitals::during(&ways.vitals, Node::Balancer(journey.balancer), from, until);
        (readings.iter()).any(|it| SHED.iter().any(|reason| it.dropped.contains_key(*reason)))
    };
    match (hindrance, readings.iter().any(|it| it.is_full)) {
        (None, _) if journey.last.is_none() && journey.marks.iter().all(|it| it.by.is_none()) => {
            "Never seen to leave the fleet"
        }
        (None, _) if journey.hole.is_some_and(held_probes_too) => LOST_WITH_PROBES,
        (None, true) if journey.hole.is_some() => LOST_WHILE_FULL,
        (None, true) => FULL,
        (None, false) if journey.hole.is_some() => LOST_IN_FLEET,
        (None, false) if ways.was_robbed(owner, from, until) => ROBBED,
        (None, false) => IN_NODE,
        (Some(Hindrance::Radio), false) => "Lost on the radio, until sent again",
        (Some(Hindrance::Radio), true) => "Lost on the radio, until a full worker sent it again",
        (Some(Hindrance::NoCoverage), _) => "The phone had no coverage",
        (Some(Hindrance::Unnoticed), _) => "Address gone, until the phone spoke or watched",
        (Some(Hindrance::WatchesSlowed), _) => "Address gone, with watches slowed",
        (Some(Hindrance::AwaitsWord), _) if sheds() => WATCHES_SHED,
        (Some(Hindrance::AwaitsWord), _) => "Address gone, from a watch until the phone spoke",
        (Some(Hindrance::Moving), _) => "Address gone, during the move",
        (Some(Hindrance::NoSession), _) => "Waiting for a new session",
        (Some(Hindrance::Moved), _) => "Address gone, from the move's end until sent again",
    }
}

pub fn describe(ways: &Ways, book: &Casebook, journey: &Journey) -> Incident {
    let parts = split(ways, book, journey).into_iter();
    let parts = Vec::from_iter(parts.map(|(cause, ms)| format!("{cause}: {ms} ms.")));
    Incident {
        at_s: f64::from(journey.written) / 1e3,
        what: format!(
            "phone {} (backend {}): {} after {} ms, where a bare packet took {}. {}",
            journey.phone,
            journey.owner,
            journey.last.map_or("unread", |_| "read"),
            journey.read - journey.written,
            bare(ways, book, journey)[0],
            parts.join(" ")
        ),
    }
}

/// The first of them, which stand for this many.
fn band_of<'a, 'b>(all: &'a [Sampled<'b>], count: f64) -> &'a [Sampled<'b>] {
    let mut sum = 0.0;
    let is_needed = |it: &&Sampled| {
        let before = sum;
        sum += it.weight;
        before < count
    };
    &all[..all.iter().take_while(is_needed).count()]
}

fn band(ways: &Ways, share: f64, sample: &[Sampled]) -> Band {
    let count: f64 = sample.iter().map(|it| it.weight).sum();
    let mut band = Band {
        share,
        count: count.round() as u64,
        least_ms: sample.last().map_or(0, |it| it.wait),
        ..Band::default()
    };
    let mut hosts = BTreeMap::<_, f64>::new();
    for it in sample {
        let (weight, split) = (it.weight / count, split(ways, it.book, it.journey));
        let largest = split.iter().max_by_key(|it| it.1).map(|it| *it.0);
        for (cause, ms) in split {
            let part: &mut Part = band.causes.entry(cause).or_default();
            part.mean_ms += weight * f64::from(ms);
            part.largest_in += weight * f64::from(largest == Some(cause));
        }
        let [one_way, round_trip] = bare(ways, it.book, it.journey).map(f64::from);
        band.mean_ms += weight * f64::from(it.wait);
        band.bare_one_way_mean_ms += weight * one_way;
        band.bare_round_trip_mean_ms += weight * round_trip;
        band.unread += weight * f64::from(it.journey.last.is_none());
        if let Some(host) = ways.host(Node::Backend(it.journey.owner)) {
            *hosts.entry(host).or_default() += weight;
        }
    }
    band.worst_machines = Vec::from_iter(hosts.into_iter().map(|it| (it.0.to_string(), it.1)));
    band.worst_machines.sort_by(|a, b| b.1.total_cmp(&a.1));
    band.worst_machines.truncate(NAMED);
    band
}

fn percentiles(mut weighted: Vec<(u32, f64)>, count: f64) -> BTreeMap<&'static str, u32> {
    weighted.sort_unstable_by_key(|it| it.0);
    let at = |share: f64| {
        let mut sum = 0.0;
        let reached = weighted.iter().find(|it| {
            sum += it.1;
            sum >= share * count
        });
        reached.map_or(0, |it| it.0)
    };
    [("p50", at(0.5)), ("p99", at(0.99)), ("p999", at(0.999))].into()
}
