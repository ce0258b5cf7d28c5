//! The phone's work across drains, deaths and second sessions, on a virtual clock.

mod items;
mod latest;
mod shelf;
mod waits;
mod world;

use std::collections::BTreeSet;
use std::time::Duration;

use homing::quic::Time;
use homing_courier::protocol::{Contents, End, Event, PhoneEvent, REMEMBERED_UPDATES};
use homing_courier::{Fault, PingBacklog, PingOutcome, UpdateError, UpdateId, UpdateOutcome};

use self::world::{BACKENDS, ONE_WAY, World, token};

fn id(sequence: u64) -> UpdateId {
    UpdateId {
        sender: 7,
        sequence,
    }
}

fn ping(number: u64) -> Contents {
    Contents::Bytes(number.to_be_bytes().to_vec().into())
}

fn connected(seed: u64) -> World {
    let mut world = World::new(seed);
    world.run(1000);
    world
}

fn is_start(event: &PhoneEvent) -> bool {
    matches!(event, PhoneEvent::ItemBegan { .. })
}

/// Makes one random fault, or ends one.
fn disturb(world: &mut World) {
    let owner = world.owner().unwrap_or(0);
    let spell = Duration::from_millis(world.dice.below(5000));
    match world.dice.below(8) {
        0 => world.kill(owner),
        1 => world.drain(owner, spell),
        2 => world.backends[owner].paused_until = world.now + spell,
        3 => world.backends[owner].store_fails ^= true,
        4 => world.loss_percent = [0, 5, 20, 100][world.dice.below(4) as usize],
        5 => world.backends[owner].is_full ^= true,
        6 => {
            use PingOutcome::{Refused, Saved, Sent};
            let outcomes = [None, Some(Saved), Some(Sent), Some(Refused)];
            world.backends[owner].ping_outcome = outcomes[world.dice.below(4) as usize];
        }
        _ => world.is_reading ^= true,
    }
}

/// A dispatcher that sends each update through any backend, again and again, until it has an outcome.
fn repeat_updates(world: &mut World, sent: u64) {
    let answered: BTreeSet<_> = world.seen.outcomes.iter().map(|it| it.0.sequence).collect();
    for sequence in (0..sent).filter(|sequence| !answered.contains(sequence)) {
        let backend = world.dice.below(BACKENDS as u64) as usize;
        _ = world.send_update(backend, id(sequence));
    }
}

#[test]
fn through_any_faults_nothing_is_lost_and_updates_are_read_once_and_in_order() {
    let seeds = std::env::var("SEEDS").map_or(40, |seeds| seeds.parse().unwrap());
    let (mut copies, mut overtaken, mut repeated_pings) = (0, 0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let mut world = World::new(seed);
        let (mut pings, mut photos, mut updates) = (0, 0, 0);
        for _ in 0..300 {
            match world.dice.below(20) {
                0 => disturb(&mut world),
                1 => {
                    let size = world.dice.below(200_000) as usize;
                    world.send_photo(photos, size);
                    photos += 1;
                }
                2 => pings = world.phone.send_awaited_ping(ping(pings)).unwrap() + 1,
                3..6 => pings = world.phone.send_ping(ping(pings)).unwrap() + 1,
                6..10 => {
                    _ = world.send_update(world.owner().unwrap_or(0), id(updates));
                    updates += 1;
                }
                10 => repeat_updates(&mut world, updates),
                11 => _ = world.phone.send_probe(&mut world.dialer),
                _ => {}
            }
            world.run(100);
        }
        (world.loss_percent, world.is_reading) = (0, true);
        for backend in &mut world.backends {
            (backend.store_fails, backend.is_full) = (false, false);
            backend.ping_outcome = Some(PingOutcome::Saved);
        }
        // A phone that sends nothing cannot notice a backend that has vanished.
        for _ in 0..90 {
            pings = world.phone.send_ping(ping(pings)).unwrap() + 1;
            repeat_updates(&mut world, updates);
            world.run(1000);
        }

        assert!(!world.phone.awaits_answer() && world.seen.faults.is_empty());
        let mut receipts: Vec<_> = world.outcomes().iter().map(|it| (it.0, it.1)).collect();
        receipts.sort_by_key(|(ticket, _)| *ticket);
        assert!(receipts.into_iter().eq((0..photos).map(|it| (it, Ok(())))));

        let seen = &world.seen;
        let is_its_own = |(mark, ping): &(homing_courier::Mark, std::sync::Arc<[u8]>)| {
            mark.instance == seed && **ping == mark.sequence.to_be_bytes()
        };
        assert!(seen.pings.iter().all(is_its_own));
        // Each ping is first passed on in its turn, whichever backends repeat it later.
        let mut passed = BTreeSet::new();
        let marks = seen.pings.iter().map(|(mark, _)| mark.sequence);
        assert!(marks.filter(|&it| passed.insert(it)).eq(0..pings));
        assert!(world.pings_settled + 32 >= pings);

        assert!(seen.read_updates.is_sorted_by(|a, b| a < b));
        for sequence in 0..updates {
            let expected = match seen.read_updates.contains(&sequence.to_be_bytes().to_vec()) {
                true => UpdateOutcome::Read,
                false => UpdateOutcome::Overtaken,
            };
            let mut told = seen.outcomes.iter().filter(|it| it.0 == id(sequence));
            assert!(told.clone().count() > 0, "update {sequence}");
            assert!(told.all(|it| it.1 == expected), "update {sequence}");
        }
        let sessions = world.count(|it| matches!(it, PhoneEvent::Ended(..))) + 1;
        let welcomes = world.count(|it| matches!(it, PhoneEvent::Session(_, Event::Welcomed(_))));
        assert!(welcomes <= sessions, "an old session was never closed");

        copies += world.count(|it| matches!(it, PhoneEvent::ItemBegan { is_copy: true, .. }));
        overtaken += updates as usize - seen.read_updates.len();
        repeated_pings += seen.pings.len() - pings as usize;
    }
    assert!(copies > 0 && overtaken > 0 && repeated_pings > 0);
}

#[test]
fn a_backlog_gets_its_receipts_one_by_one_as_fast_as_one_large_photo_would_go() {
    let finish = |count, size| {
        let mut world = connected(1);
        (0..count).for_each(|delivery| world.send_photo(delivery, size));
        let began = world.now;
        world.run(15_000);
        let outcomes = world.outcomes();
        let times: Vec<_> = outcomes.iter().map(|it| it.2 - began).collect();
        println!("{count} photos of {size} bytes had their receipts after {times:?}");
        assert!(outcomes.iter().map(|it| it.0).eq(0..count));
        times
    };
    let (backlog, whole) = (finish(20, 250_000), finish(1, 5_000_000)[0]);
    assert!(backlog[19] < whole.mul_f64(1.02));
    for (count, took) in (1..).zip(backlog) {
        assert!(took < whole * count / 20 + 12 * ONE_WAY, "photo {count}");
    }
}

#[test]
fn a_drain_on_a_slow_link_restarts_only_the_photo_that_it_cuts_off() {
    for (grace_s, starts) in [(1, 21), (10, 20)] {
        let mut world = connected(2);
        world.uplink_bits_per_s = 500_000;
        (0..20).for_each(|delivery| world.send_photo(delivery, 250_000));
        world.run(10_000);
        world.drain(0, Duration::from_secs(grace_s));
        world.run(100_000);
        assert_eq!(world.count(is_start), starts);
        assert!(world.outcomes().iter().map(|it| it.0).eq(0..20));
    }
}

#[test]
fn work_goes_round_a_silent_backend_and_its_session_is_then_closed() {
    let mut world = connected(3);
    world.backends[0].paused_until = world.now + Duration::from_secs(6);
    world.phone.send_awaited_ping(ping(0)).unwrap();
    world.phone.send_probe(&mut world.dialer);
    world.send_photo(0, 100_000);
    world.run(3000);
    assert_eq!(world.pings_settled, 1);
    assert!(!world.phone.awaits_answer());
    assert_eq!(world.count(|it| *it == PhoneEvent::Ended(0, End::Left)), 1);

    // The first backend wakes and reads the ping too, under the same mark.
    world.run(4000);
    assert_eq!(world.seen.pings.len(), 2);
    assert_eq!(world.seen.pings[0], world.seen.pings[1]);
}

#[test]
fn a_photo_on_a_silent_session_goes_on_when_its_backend_wakes() {
    let mut world = connected(4);
    world.send_photo(0, 5_000_000);
    world.run(8000);
    world.backends[0].paused_until = world.now + Duration::from_secs(3);
    // A copy would need more than eight seconds.
    world.run(7000);
    assert_eq!(world.count(is_start), 2);
    assert_eq!(world.outcomes().len(), 1);
    assert!(!world.phone.is_uploading());
}

#[test]
fn a_pause_of_under_two_seconds_restarts_no_photo() {
    let mut world = connected(17);
    world.send_photo(0, 2_000_000);
    world.run(1000);
    world.backends[0].paused_until = world.now + Duration::from_millis(1900);
    world.run(15_000);
    assert_eq!((world.count(is_start), world.outcomes().len()), (1, 1));
}

#[test]
fn receipts_come_in_the_order_of_their_photos_through_loss_and_a_drain() {
    for seed in 0..10 {
        let mut world = connected(seed);
        world.loss_percent = 15;
        (0..40).for_each(|delivery| world.send_photo(delivery, 20));
        world.run(seed * 100);
        world.backends[0].store_hangs = true;
        world.drain(0, Duration::from_secs(30));
        world.run(3000);
        world.backends[0].store_hangs = false;
        world.send_photo(40, 20);
        world.run(60_000);
        let mut stored = BTreeSet::new();
        let commits = world
            .seen
            .shelf
            .commits
            .iter()
            .map(|it| it.as_str().parse::<u64>().unwrap());
        assert!(commits.filter(|&it| stored.insert(it)).eq(0..41));
        let tickets = Vec::from_iter(world.outcomes().iter().map(|it| it.0));
        assert!(
            tickets.iter().copied().eq(0..41),
            "seed {seed}: {tickets:?}"
        );
    }
}

#[test]
fn a_failing_store_is_tried_ever_more_rarely_and_another_backend_at_once() {
    let mut world = connected(5);
    world.backends[0].store_fails = true;
    world.send_photo(0, 1000);
    world.run(12_000);
    assert_eq!((world.count(is_start), world.outcomes().len()), (5, 0));
    world.phone.cancel_item(&mut world.dialer, 0);

    world.send_photo(1, 1000);
    world.run(150_000);
    assert!((9..=11).contains(&world.count(is_start)));
    world.drain(0, Duration::from_secs(10));
    world.run(1000);
    assert_eq!(world.outcomes()[0].1, Ok(()));
}

#[test]
fn photos_that_the_store_never_takes_hold_up_no_other() {
    for stuck in [1, 20] {
        let mut world = connected(10);
        world.unstorable = (0..stuck).map(Into::into).collect();
        (0..stuck).for_each(|delivery| world.send_photo(delivery, 50_000));
        // Many failures in a row look like an outage, until a receipt shows otherwise.
        world.run(if stuck == 1 { 200_000 } else { 1_100_000 });
        (100..120).for_each(|delivery| world.send_photo(delivery, 50_000));
        world.run(if stuck == 1 { 3000 } else { 78_000 });
        assert!(world.outcomes().iter().map(|it| it.0).eq(100..120));
    }
}

#[test]
fn a_backlog_is_tried_rarely_in_an_outage_and_then_goes_round_a_photo_that_still_fails() {
    let mut world = connected(11);
    (world.backends[0].store_fails, world.unstorable) = (true, vec![0.into()]);
    (0..10).for_each(|delivery| world.send_photo(delivery, 100_000));
    world.run(300_000);
    let before = world.count(is_start);
    world.run(300_000);
    assert!(world.count(is_start) - before <= 14);
    world.backends[0].store_fails = false;
    world.run(155_000);
    assert_eq!(world.outcomes().len(), 9);
}

#[test]
fn a_second_photo_for_a_delivery_never_passes_a_first_that_has_failed() {
    let mut world = connected(12);
    world.backends[0].store_fails = true;
    world.send_photo(0, 1000);
    world.run(10_000);
    world.backends[0].store_fails = false;
    world.send_photo(0, 2000);
    // The world checks each receipt against the stored bytes.
    world.run(20_000);
    assert_eq!(world.outcomes().len(), 2);
}

#[test]
fn a_session_ends_with_its_token_unless_the_same_driver_shows_a_fresh_one() {
    let mut world = World::new(6);
    world.token = token("ann", 20);
    world.run(11_000);
    let is_request = |it: &PhoneEvent| *it == PhoneEvent::Session(0, Event::TokenWanted);
    // It is asked at once, and again when half of the time has passed.
    assert_eq!(world.count(is_request), 2);
    for fresh in [token("ann", 40), token("bob", 99), token("ann", 99) + "x"] {
        world.phone.renew_token(&mut world.dialer, &fresh);
    }
    world.run(28_999);
    assert_eq!(world.seen.faults, []);
    assert_eq!(world.now, Time::from_micros(39_999_000));
    world.run(1);
    assert_eq!(world.seen.faults, [Fault::ExpiredToken]);
}

#[test]
fn updates_for_a_phone_that_is_gone_are_never_called_read_and_soon_refused() {
    let mut world = connected(7);
    world.loss_percent = 100;
    assert_eq!(world.send_update(0, id(0)), Ok(()));
    world.run(10_000);
    assert_eq!(world.send_update(0, id(1)), Err(UpdateError::Backlog));
    assert_eq!(world.seen.outcomes, []);
}

#[test]
fn an_update_too_old_to_be_remembered_is_not_read_again_and_senders_are_independent() {
    let mut world = connected(8);
    // The sender's last update before the latest ones is remembered too.
    let last = REMEMBERED_UPDATES as u64 + 1;
    for sequence in 0..=last {
        world.send_update(0, id(sequence)).unwrap();
        world.run(2);
    }
    let other = UpdateId {
        sender: 8,
        sequence: 0,
    };
    for again in [id(0), id(1), other] {
        world.send_update(0, again).unwrap();
    }
    world.run(1000);
    let outcomes = world.seen.outcomes.iter().skip(REMEMBERED_UPDATES + 2);
    let outcomes: Vec<_> = outcomes.map(|it| it.1).collect();
    use UpdateOutcome::{Read, Unknown};
    assert_eq!(outcomes, [Unknown, Read, Read]);
    assert_eq!(world.seen.read_updates.len(), REMEMBERED_UPDATES + 3);
}

#[test]
fn a_quiet_senders_update_is_not_read_again_however_many_others_follow() {
    let mut world = connected(13);
    let quiet = |sequence| UpdateId {
        sender: 8,
        sequence,
    };
    let others = (0..2 * REMEMBERED_UPDATES as u64).map(id);
    let late = UpdateId {
        sender: 9,
        sequence: 4,
    };
    let early = UpdateId {
        sequence: 5,
        ..late
    };
    let last = [quiet(5), quiet(4), quiet(6), early, late];
    for update in [quiet(5)].into_iter().chain(others).chain(last) {
        world.send_update(0, update).unwrap();
        world.run(2);
    }
    world.run(1000);
    let outcomes = world.seen.outcomes.iter().skip(2 * REMEMBERED_UPDATES + 1);
    use UpdateOutcome::{Overtaken, Read, Unknown};
    let outcomes: Vec<_> = outcomes.map(|it| it.1).collect();
    assert_eq!(world.seen.read_updates.len(), 2 * REMEMBERED_UPDATES + 3);
    assert_eq!(outcomes, [Read, Unknown, Read, Read, Overtaken]);
}

#[test]
fn pings_past_the_phones_limit_are_refused_and_none_that_it_took_is_lost() {
    for (bytes, room) in [(8, 1024), (65_536, 8)] {
        let mut world = World::new(9);
        let ping = Contents::Bytes(vec![0; bytes].into());
        for number in 0..1500 {
            let expected = (number < room).then_some(number).ok_or(PingBacklog);
            assert_eq!(world.phone.send_ping(ping.clone()), expected);
        }
        world.run(3000);
        let marks = world.seen.pings.iter().map(|(mark, _)| mark.sequence);
        assert!(marks.eq(0..room));
        assert_eq!(world.phone.send_ping(ping), Ok(room));
    }
}

#[test]
fn a_ping_that_its_backend_had_not_passed_on_outlives_that_backend() {
    let mut world = connected(14);
    world.backends[0].ping_outcome = None;
    world.phone.send_awaited_ping(ping(0)).unwrap();
    world.run(60_000);
    assert_eq!(world.pings_settled, 0);
    world.kill(0);
    world.run(3000);
    assert_eq!((world.pings_settled, world.seen.pings.len()), (1, 1));
}

#[test]
fn a_full_backend_leaves_pings_on_the_phone_and_later_takes_each_once_and_in_order() {
    let mut world = connected(15);
    for number in 0..100 {
        world.backends[0].is_full = (10..60).contains(&number);
        world.phone.send_ping(ping(number)).unwrap();
        world.run(100);
    }
    let marks = world.seen.pings.iter().map(|(mark, _)| mark.sequence);
    assert!(marks.eq(0..100));
}

#[test]
fn an_awaited_outcome_takes_one_round_trip_and_the_others_seldom_take_a_packet() {
    let mut world = connected(16);
    world.phone.send_awaited_ping(ping(0)).unwrap();
    world.run(2 * ONE_WAY.as_millis() as u64 + 5);
    assert_eq!(world.pings_settled, 1);

    // The phone's datagrams for 60 pings, ten seconds apart.
    let cost = |ping: Option<Contents>, has_updates: bool| {
        let mut world = connected(16);
        world.dialer.set_watching(homing::Watching::Never);
        world.seen.datagrams = 0;
        for number in 0..60 {
            _ = ping.clone().map(|it| world.phone.send_ping(it).unwrap());
            world.run(5000);
            _ = has_updates.then(|| world.send_update(0, id(number)).unwrap());
            world.run(5000);
        }
        assert!(ping.is_none() || world.pings_settled >= 57);
        world.seen.datagrams
    };
    let (alone, beside_updates) = (cost(Some(ping(0)), false), cost(Some(ping(0)), true));
    let only_updates = cost(None, true);
    println!("{alone} datagrams alone, {beside_updates} with updates, {only_updates} for those");
    assert!(alone <= 60 + 20 && beside_updates <= only_updates + 60);
}

#[test]
fn a_backlog_of_pings_is_reported_a_few_at_a_time() {
    let mut world = connected(0);
    let owner = world.owner().unwrap();
    world.backends[owner].paused_until = world.now + Duration::from_millis(300);
    let session = world.dialer.session_mut(world.dialer.current().unwrap());
    let empty_pings = [3, 0, 0, 0, 0].repeat(10_000);
    assert_eq!(
        session.unwrap().write(homing::StreamId(0), &empty_pings),
        Ok(50_000)
    );
    world.run(2000);
    assert_eq!(world.seen.pings.len(), 10_000);
    assert!(
        world.seen.most_reports < 1100,
        "{}",
        world.seen.most_reports
    );
}

#[test]
fn a_revoked_driver_is_refused_before_a_welcome_is_written() {
    let mut world = World::new(1);
    world.token = token("revoked", u64::MAX);
    world.phone.send_ping(ping(0)).unwrap();
    world.run(1000);
    assert_eq!(world.seen.faults.first(), Some(&Fault::InvalidToken));
    let is_welcome = |it: &PhoneEvent| matches!(it, PhoneEvent::Session(_, Event::Welcomed(_)));
    assert!(world.count(is_welcome) == 0 && world.seen.pings.is_empty());
}

#[test]
fn a_phone_that_only_awaits_a_receipt_soon_notices_its_backends_death() {
    for waited_ms in [500, 1900, 30_000] {
        let mut world = connected(0);
        let owner = world.owner().unwrap();
        world.backends[owner].store_hangs = true;
        world.send_photo(0, 5000);
        world.run(waited_ms);
        assert!(world.outcomes().is_empty() && world.count(is_start) == 1);
        world.kill(owner);
        world.run(3000);
        assert_eq!(world.outcomes().len(), 1, "after {waited_ms} ms");

        // The first session is given up, and then the phone has no reason to send.
        world.run(15_000);
        let before = world.seen.datagrams;
        world.run(60_000);
        assert!(world.seen.datagrams - before <= 6);
    }
}
