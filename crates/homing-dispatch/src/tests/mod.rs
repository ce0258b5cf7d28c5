//! Runs real agents through random faults on a virtual clock, and checks every answer.
//!
//! `SEEDS=0..100000 cargo test -p homing-dispatch every_answer` runs more seeds, or replays one.

mod backend;
mod checker;
mod doors;
mod kept;
mod loops;
mod outages;
mod stories;
mod topics;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use self::backend::TOKEN_EXPIRY_S;
use self::checker::{Ask, Rule, standing};
use self::world::World;
use crate::message::Verdict;

const DRIVERS: usize = 8;

/// A fault in what surrounds the agents, which makes some answer false.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Planted {
    TimerSaysRead,
    SilenceSaysBackedUp,
    PhoneForgets,
    OrdersPickedSequences,
    DeniesADriver,
    NeverAnnouncesAgain,
    StaleRoll,
    ClosesNoSession,
    HidesLapses,
    ConfirmsForAll,
    RevocationIsNotKept,
    FastClock,
    AnnouncesNoEnd,
    UpdateIsNotKept,
    CallsCarryNoNews,
    HidesAFullSession,
    RecordsAShortTerm,
    SlowClock,
    AdmitsWhileVacant,
}

#[test]
fn every_answer_is_true_whatever_fails_and_exact_soon_after() {
    let mut verdicts = BTreeMap::<_, u64>::new();
    let (mut lapses, mut named) = (0, 0);
    for seed in seeds() {
        let checker = play(seed, None).checker;
        let (violations, end) = (&checker.violations, seed + 1);
        assert!(
            violations.is_empty(),
            "SEEDS={seed}..{end}: {violations:#?}"
        );
        for answer in checker.requests.iter().filter_map(|it| it.answer.as_ref()) {
            *verdicts.entry(answer.verdict.name()).or_default() += 1;
            named += answer.lapsed.len();
        }
        lapses += checker.lapses.len();
    }
    println!("{verdicts:?}, {lapses} lapses, {named} named");
    assert!(seeds().count() < 20 || verdicts.len() == 5 && named > 0);
}

#[test]
fn each_planted_fault_breaks_its_rule() {
    for (planted, rule) in [
        (Planted::TimerSaysRead, Rule::ReadWasShown),
        (Planted::SilenceSaysBackedUp, Rule::NothingWasSent),
        (Planted::PhoneForgets, Rule::ShownOnceAndInOrder),
        (Planted::OrdersPickedSequences, Rule::SupersededByALaterOne),
        (Planted::DeniesADriver, Rule::ArrivedFollowsOffline),
        (Planted::NeverAnnouncesAgain, Rule::ArrivedFollowsOffline),
        (Planted::StaleRoll, Rule::ExactOnceHealed),
        (Planted::ClosesNoSession, Rule::RevokedIsClosed),
        (Planted::HidesLapses, Rule::RevokedIsClosed),
        (Planted::ConfirmsForAll, Rule::RevokedIsClosed),
        (Planted::RevocationIsNotKept, Rule::RevokedIsCommitted),
        (Planted::FastClock, Rule::LeaseOutlastsAShortSilence),
        (Planted::AnnouncesNoEnd, Rule::LossIsAnnounced),
        (Planted::UpdateIsNotKept, Rule::KeptIsCommitted),
        (Planted::CallsCarryNoNews, Rule::KeptOnceAndInOrder),
        (Planted::HidesAFullSession, Rule::KeptIsShown),
        (Planted::FastClock, Rule::ServesThroughAnOutage),
        (Planted::SlowClock, Rule::ServesOnlyOnALease),
        (Planted::RecordsAShortTerm, Rule::TermsEndAsAnswered),
    ] {
        let is_caught = |&seed: &u64| {
            play(seed, Some(planted))
                .checker
                .violations
                .contains_key(&rule)
        };
        let seed = (0..100).find(is_caught);
        println!("{planted:?} is caught by seed {seed:?}");
        assert!(seed.is_some(), "{planted:?} does not break {rule:?}");
    }
}

fn seeds() -> Range<u64> {
    let text = std::env::var("SEEDS").unwrap_or("0..40".into());
    let (start, end) = text.split_once("..").expect("SEEDS is START..END");
    start.parse().expect("a number")..end.parse().expect("a number")
}

/// A minute of requests and faults. Then every fault ends, and 15 s later every answer must be exact.
fn play(seed: u64, planted: Option<Planted>) -> World {
    play_with(seed, planted, false)
}

/// With doors, it also sends updates to a topic.
fn play_with(seed: u64, planted: Option<Planted>, has_doors: bool) -> World {
    let mut world = World::new(seed, 2 + seed as usize % 4, planted);
    // Few faults leave time for leases to lapse, and many make them overlap.
    let steps_per_fault = world.rng.choice([100, 400, 1200]).expect("there are some");
    for _ in 0..6000 {
        if world.rng.u32(..steps_per_fault) == 0 {
            cause_fault(&mut world);
        }
        if world.rng.u32(..8) == 0 {
            act(&mut world);
        }
        if has_doors && world.rng.u32(..8) == 0 {
            knock(&mut world);
        }
        if has_doors && world.rng.u32(..100) == 0 {
            world.push_to_topic(None);
        }
        if world.rng.u32(..16) == 0 {
            let (driver, ids) = (world.rng.usize(..DRIVERS / 2), world.ids());
            let via = world.rng.choice(ids).filter(|_| world.rng.u32(..4) == 0);
            world.keep(&format!("d{driver}"), via);
        }
        world.step();
    }
    heal(&mut world);
    while world.delays_a_last_renewal() {
        world.step();
    }
    world.run(15);
    check_exactness(&mut world);
    check_mailboxes(&mut world);
    world
}

fn cause_fault(world: &mut World) {
    let ids = world.ids();
    let id = world.rng.choice(ids).expect("some backend runs");
    match world.rng.u32(..14) {
        0..=2 => {
            let (nats_part, has_ledger) = (
                world.backends[&id].nats_part,
                world.backends[&id].has_ledger,
            );
            match world.rng.u32(..3) {
                0 if world.backends[&id].pause.is_none() => world.stop(id),
                1 if world.backends.len() < 6 => {}
                _ => _ = world.backends.remove(&id),
            }
            let new = world.start();
            (world.backend(new).nats_part, world.backend(new).has_ledger) = (nats_part, has_ledger);
        }
        3 | 4 => {
            let time = Duration::from_secs(25).mul_f64(world.rng.f64());
            world.pause(id, time);
        }
        5 => world.backend(id).has_ledger ^= true,
        6 => world.backend(id).nats_part ^= 1,
        7 => world.backend(id).agent.host.is_connected = false,
        8 | 9 => (world.backend(id).nats_part, world.backend(id).has_ledger) = (1, false),
        10 => world.is_ledger_up ^= true,
        11 => world.loss = world.rng.choice([0.0, 0.02, 0.2]).expect("there are some"),
        _ => heal(world),
    }
}

fn heal(world: &mut World) {
    (world.is_ledger_up, world.loss) = (true, 0.0);
    for backend in world.backends.values_mut() {
        (backend.nats_part, backend.has_ledger) = (0, true);
        if !std::mem::replace(&mut backend.agent.host.is_connected, true) {
            backend.agent.reconnected();
        }
        if let Some((_, until)) = &mut backend.pause {
            *until = (world.now + Duration::from_secs(2)).min(*until);
        }
    }
}

/// Has a driver or a dispatcher do something.
fn act(world: &mut World) {
    let (number, ids) = (world.rng.usize(..DRIVERS), world.ids());
    let (driver, fresh) = (
        format!("d{number}"),
        world.checker.requests.len() as u64 + 1,
    );
    let id = world.rng.choice(ids).expect("some backend runs");
    let via = (world.rng.u32(..4) == 0).then_some(id);
    match world.rng.u32(..40) {
        0..3 => {
            let phone = world.rng.usize(..=number % 2);
            world.connect(&driver, phone, id);
        }
        3..10 => world.disconnect(&driver, id),
        10..22 => _ = world.push(&driver, fresh, Some(fresh), via),
        22..28 => _ = world.push(&driver, fresh, None, via),
        28..36 => retry(world),
        // Half of the drivers are never revoked.
        _ if number < DRIVERS / 2 => {}
        36 => _ = world.revoke(&driver, u64::MAX, Some(fresh)),
        37 if number == DRIVERS - 1 => {
            let until_s = world.rng.choice([TOKEN_EXPIRY_S - 1, u64::MAX]);
            world.revoke(&driver, until_s.expect("there are some"), None);
        }
        37 => _ = world.revoke(&driver, TOKEN_EXPIRY_S, Some(fresh)),
        _ => _ = world.revoke(&driver, 0, Some(fresh)),
    }
}

/// Sends any door a new update, or one that has lately gone by either way.
fn knock(world: &mut World) {
    let (count, ids) = (world.checker.requests.len(), world.ids());
    let door = world.rng.choice(ids).expect("some backend runs");
    let earlier = world.rng.choice(count.saturating_sub(80)..count);
    let earlier = earlier.map(|it| &world.checker.requests[it]).filter(|it| {
        let is_ordered = matches!(
            it.asks,
            Ask::Update {
                is_ordered: true,
                ..
            }
        );
        is_ordered && world.rng.bool()
    });
    let (driver, sequence) = match earlier {
        Some(it) => (it.driver.clone(), it.sequence.expect("it has an order")),
        None => (format!("d{}", world.rng.usize(..DRIVERS)), count as u64 + 1),
    };
    world.knock(&driver, sequence, sequence, door);
}

/// Repeats a recent request, under its own sequence or the one that its answer gave.
fn retry(world: &mut World) {
    let count = world.checker.requests.len();
    let Some(number) = world.rng.choice(count.saturating_sub(80)..count) else {
        return;
    };
    let request = &world.checker.requests[number];
    let picked = request.answer.as_ref().and_then(|it| it.sequence);
    let driver = request.driver.clone();
    match (&request.asks, request.sequence.or(picked)) {
        (Ask::Update { body, .. }, Some(sequence)) => {
            let update = str::from_utf8(body).ok().and_then(|it| it.parse().ok());
            world.push(
                &driver,
                update.expect("it is a number"),
                Some(sequence),
                None,
            );
        }
        (&Ask::Revoke { until_s }, _) => _ = world.revoke(&driver, until_s, request.sequence),
        _ => {}
    }
}

fn check_exactness(world: &mut World) {
    let mut expected = Vec::new();
    for driver in (0..DRIVERS / 2).map(|number| format!("d{number}")) {
        let is_here = |it: &backend::Backend| it.agent.host.sessions.contains_key(&driver);
        let verdict = match world.backends.values().any(is_here) {
            true => Verdict::Read,
            false => Verdict::Offline,
        };
        expected.push((world.push(&driver, 1 << 40, Some(1 << 40), None), verdict));
    }
    expected.push((world.push("absent", 0, None, None), Verdict::Offline));
    expected.push((world.revoke("other", u64::MAX, None), Verdict::Revoked));
    // By then the requests that were held up have come, and have been committed.
    world.run(10);
    for (number, verdict) in expected {
        let given = world.checker.requests[number].verdict();
        (world.checker).require(
            given == Some(verdict),
            Rule::ExactOnceHealed,
            world.now,
            (number, given),
        );
    }
    for lost in &world.checker.lapses - &world.checker.announced_lapses {
        let has_returned = world.backends.contains_key(&lost);
        (world.checker).require(has_returned, Rule::LossIsAnnounced, world.now, lost);
    }
    let standing = standing(&mut world.ledger).into_iter();
    let standing = BTreeMap::from_iter(standing.map(|(driver, it)| (driver, it.until_s)));
    for backend in world.backends.values() {
        let holds = backend.agent.host.revoked == standing
            && !backend.agent.host.is_closed
            && backend.passes_traffic(world.now);
        (world.checker).require(holds, Rule::ExactOnceHealed, world.now, backend.id);
    }
}

/// The drivers who are away come back. Those who are connected need do nothing.
fn check_mailboxes(world: &mut World) {
    for driver in world.kept.waiting() {
        if !(world.backends.values()).any(|it| it.agent.host.sessions.contains_key(&driver)) {
            world.connect(&driver, 0, world.ids()[0]);
        }
    }
    world.run(12);
    let waiting = world.kept.waiting();
    (world.checker).require(waiting.is_empty(), Rule::KeptIsShown, world.now, waiting);
}
