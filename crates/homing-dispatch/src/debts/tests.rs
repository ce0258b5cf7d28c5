use std::collections::BTreeSet;
use std::time::Duration;

use super::queue::{ACK_LIMIT, PATIENCE};
use super::*;
use crate::events::tests::{arrival, photo, ping};

const STEP: Duration = Duration::from_millis(100);

fn listed(name: &str, is_led: bool) -> Listed {
    Listed {
        name: name.into(),
        domain: Some("hub".into()),
        subjects: vec![format!("homing.{name}.*")],
        is_led,
    }
}

fn signer(name: &str, domain: &str) -> Signer {
    Signer {
        name: name.into(),
        domain: Some(domain.into()),
    }
}

fn add(debts: &mut Debts, record: &Record, now: Instant) -> Option<Ticket> {
    debts.add(&record.subject(&Prefix::default()), record, 0, now)
}

fn step_of(record: &Record) -> u32 {
    u32::from_be_bytes(record.body()[..4].try_into().unwrap())
}

/// Adds the events of one step, and gives all that is published with them.
fn batch(
    debts: &mut Debts,
    records: Vec<Record>,
    bytes: usize,
    now: Instant,
) -> Vec<(Ticket, Record)> {
    let mut batch = Vec::new();
    for record in records {
        let (subject, after) = (record.subject(&Prefix::default()), step_of(&record).into());
        batch.extend((debts.add(&subject, &record, after, now)).map(|it| (it, record)));
    }
    let used = batch.iter().map(|it| it.1.weight()).sum();
    batch.extend(debts.due(bytes.saturating_sub(used), now));
    batch
}

/// Plays a stream that has a leader, and says whether it keeps the event.
fn answer(debts: &mut Debts, ticket: Ticket, name: &str, now: Instant) -> bool {
    let name = &signer(name, "hub");
    match ticket {
        Ticket::Plain => {}
        Ticket::Awaited(number) => debts.hear(number, name, Ack::Kept, now),
        Ticket::Early(number) => debts.hear(number, name, Ack::Skipped, now),
    }
    !matches!(ticket, Ticket::Early(_))
}

fn miss(debts: &mut Debts, now: Instant) {
    debts.review(now);
    debts.review(now + ACK_LIMIT);
}

/// The stream of photos is away for minutes, while that of pings loses its leader again and again.
#[test]
fn each_stream_gets_every_event_once_and_in_order_whatever_befalls_another() {
    for seed in 0..50 {
        let (mut rng, start) = (fastrand::Rng::with_seed(seed), Instant::now());
        let mut debts = Debts::new(Prefix::default());
        let (mut kept, mut back_at, mut repeats) = ([Vec::new(), Vec::new()], 0, 0);
        let (mut shown, mut late) = ([0, 0], [0, 0]);
        for step in 0..2000_u32 {
            let now = start + STEP * step;
            // A leader that steps down is replaced long before a miss is noticed.
            if (10..1500).contains(&step) && rng.u8(..50) == 0 {
                back_at = step + if rng.bool() { 1 } else { rng.u32(1..100) };
            }
            let is_up = [step >= back_at, !(10..1600).contains(&step)];
            if step % 30 == 0 {
                // JetStream's word on a leader can be stale.
                let is_led = is_up.map(|it| it || rng.bool());
                let streams = vec![listed("ping", is_led[0]), listed("photo", is_led[1])];
                debts.learn(streams, &[], &[], now);
            }
            let records = [ping, photo].into_iter().filter(|_| step < 1800);
            let records = records.map(|make| make(&step.to_be_bytes())).collect();
            for (ticket, record) in batch(&mut debts, records, rng.usize(1000..4000), now) {
                let index = usize::from(record.class() == Class::Photo);
                assert!(step_of(&record) <= shown[index], "{seed}");
                match step_of(&record) == shown[index] {
                    true => shown[index] += 1,
                    false => repeats += 1,
                }
                if is_up[index] && answer(&mut debts, ticket, ["ping", "photo"][index], now) {
                    kept[index].push(step_of(&record));
                }
            }
            // Subscribers wait only for a moment, or while a stream is catching up.
            for index in (0..2).filter(|&it| !is_up[it]) {
                let is_late = STEP * step.min(1799).saturating_sub(shown[index]) > PATIENCE;
                late[index] = if is_late { late[index] + 1 } else { 0 };
                assert!(late[index] < 10, "{seed}");
            }
            debts.review(now);
            let owed = (kept[0].len() <= step.min(1799) as usize).then_some(kept[0].len() as u64);
            assert_eq!(debts.pings_before(), owed, "{seed}");
        }
        assert!(
            kept.into_iter().all(|it| it.into_iter().eq(0..1800)),
            "{seed}"
        );
        assert_eq!((debts.len(), debts.bytes(), debts.unkept), (0, 0, 0));
        assert!(repeats < 3600, "{seed}");
    }
}

/// A step of the link carries ten pings, and eight come.
#[test]
fn a_stream_catches_up_over_a_link_that_is_nearly_full() {
    let (mut debts, start) = (Debts::new(Prefix::default()), Instant::now());
    debts.learn(vec![listed("ping", true)], &[], &[], start);
    let (mut kept, mut queued) = (Vec::new(), 0_usize);
    let mut records = (0_u32..).map(|it| ping(&it.to_be_bytes()));
    let (bytes, mut waiting) = (9 * ping(&[0; 4]).weight(), Vec::new());
    for step in 0..1000 {
        let now = start + STEP / 2 * step;
        waiting.extend(records.by_ref().take(8));
        queued = queued.saturating_sub(10);
        if queued == 0 {
            for (ticket, record) in batch(&mut debts, std::mem::take(&mut waiting), bytes, now) {
                queued += 1;
                if !(10..100).contains(&step) && answer(&mut debts, ticket, "ping", now) {
                    kept.push(step_of(&record));
                }
            }
            debts.review(now);
        }
    }
    assert_eq!(kept, Vec::from_iter(0..8000));
}

#[test]
fn a_driver_is_sent_twice_in_a_batch_only_to_a_stream_that_has_just_answered() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    debts.learn(vec![listed("ping", true)], &[], &[], now);
    let first = batch(&mut debts, vec![ping(&[0; 4]); 3], 1000, now);
    assert_eq!(first.len(), 1);
    answer(&mut debts, first[0].0, "ping", now);
    assert_eq!(debts.due(1000, now).len(), 2);
}

#[test]
fn what_came_before_the_streams_were_known_goes_to_those_that_keep_it() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    debts.expect_streams(Sign::Faint, now);
    for record in [ping(b"1"), photo(b"2"), arrival(), photo(b"3")] {
        let ticket = add(&mut debts, &record, now);
        assert!(matches!(ticket, Some(Ticket::Awaited(_))));
        miss(&mut debts, now);
    }
    assert_eq!(debts.len(), 4);
    assert!(debts.due(usize::MAX, now).is_empty());
    // Answers may be on their way when the first listing comes.
    debts.learn(vec![listed("photo", true)], &[], &[], now);
    assert!(debts.due(usize::MAX, now).is_empty());
    miss(&mut debts, now);
    let now = now + ACK_LIMIT;
    debts.learn(vec![listed("photo", true)], &[], &[], now);
    for body in [b"2", b"3"] {
        let [(ticket, record)] = &debts.due(usize::MAX, now)[..] else {
            panic!("one is due");
        };
        assert_eq!(record.body(), body);
        assert!(answer(&mut debts, *ticket, "photo", now));
    }
    debts.review(now);
    assert_eq!((debts.len(), debts.unkept), (0, 0));
}

#[test]
fn what_waited_for_a_presumed_stream_goes_to_the_one_that_keeps_it() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    for record in [ping(b"1"), photo(b"2"), arrival()] {
        let ticket = add(&mut debts, &record, now);
        assert!(matches!(ticket, Some(Ticket::Awaited(_))));
        miss(&mut debts, now);
    }
    assert_eq!(add(&mut debts, &photo(b"3"), now), None);
    let due = debts.due(usize::MAX, now);
    assert!(matches!(&due[..], [(Ticket::Early(_), it)] if it.body() == b"3"));
    assert!(debts.due(usize::MAX, now).is_empty());
    debts.learn(vec![listed("photo", true)], &[], &[], now);
    for body in [b"2", b"3"] {
        let [(ticket, record)] = &debts.due(usize::MAX, now)[..] else {
            panic!("one is due");
        };
        assert_eq!(record.body(), body);
        assert!(answer(&mut debts, *ticket, "photo", now));
    }
    debts.review(now);
    assert_eq!((debts.len(), debts.unkept), (0, 0));
}

#[test]
fn a_missed_arrival_is_counted_and_never_repeated() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    debts.learn(vec![listed("arrived", true)], &[], &[], now);
    assert_eq!(add(&mut debts, &ping(b""), now), Some(Ticket::Plain));
    add(&mut debts, &arrival(), now);
    miss(&mut debts, now);
    assert_eq!((debts.len(), debts.unkept), (0, 1));
}

/// A stream in another account takes all that is not early.
#[test]
fn a_lost_streams_debts_are_bounded_and_end_when_it_is_deleted_and_others_get_them_all() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    debts.learn(vec![listed("ping", false)], &[], &[], now);
    let mut other = Vec::new();
    let mut publish = |debts: &mut Debts, records| {
        let batch = batch(debts, records, usize::MAX, now).into_iter();
        let taken = batch.filter(|it| !matches!(it.0, Ticket::Early(_)));
        other.extend(taken.map(|it| step_of(&it.1)));
        miss(debts, now);
    };
    for step in 0..1000_u32 {
        publish(&mut debts, vec![ping(&step.to_be_bytes().repeat(16_384))]);
        assert!(debts.bytes() <= 17 << 20);
    }
    assert_eq!(debts.len() as u64 + debts.unkept, 1000);
    debts.learn(Vec::new(), &["ping".into()], &[], now);
    assert_eq!(add(&mut debts, &photo(b""), now), Some(Ticket::Plain));
    assert!(debts.len() > 200);
    debts.learn(Vec::new(), &[], &[], now);
    publish(&mut debts, Vec::new());
    assert_eq!(debts.len(), 0);
    other.dedup();
    assert_eq!(other, Vec::from_iter(0..1000));
}

#[test]
fn a_batch_that_nats_missed_is_owed_only_once() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    debts.learn(
        vec![listed("ping", true), listed("photo", true)],
        &[],
        &[],
        now,
    );
    add(&mut debts, &ping(b"1"), now);
    add(&mut debts, &ping(b"2"), now);
    miss(&mut debts, now);
    for _ in 0..2 {
        let first = debts.next_number();
        add(&mut debts, &ping(b"3"), now);
        add(&mut debts, &photo(b"4"), now);
        let due = debts.due(usize::MAX, now);
        assert_eq!(
            Vec::from_iter(due.iter().map(|it| it.1.body())),
            [b"2", b"3"]
        );
        debts.take_back(first);
        assert_eq!(debts.len(), 2);
    }
    debts.hear(0, &signer("ping", "hub"), Ack::Skipped, now);
    let first = debts.next_number();
    assert_eq!(debts.due(usize::MAX, now).len(), 1);
    debts.take_back(first);
    assert_eq!(debts.len(), 2);
}

#[test]
fn events_that_nats_refuses_hold_up_none_in_a_stream() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    debts.learn(vec![listed("ping", true)], &[], &[], now);
    for body in [b"1", b"1", b"1", b"2"] {
        add(&mut debts, &ping(body), now);
    }
    assert_eq!(debts.refused(|it| it.body() == b"1"), 2);
    debts.review(now);
    let due = debts.due(usize::MAX, now);
    assert_eq!(Vec::from_iter(due.iter().map(|it| it.1.body())), [b"2"]);
    answer(&mut debts, due[0].0, "ping", now);
    assert_eq!(debts.len(), 0);
}

/// The stream comes and goes, others answer for it, and its listing comes late and in stages.
#[test]
fn a_new_backends_stream_gets_every_ping_whoever_else_answers() {
    for seed in 0..400 {
        let (mut rng, start) = (fastrand::Rng::with_seed(seed), Instant::now());
        let mut debts = Debts::new(Prefix::default());
        let others = [None, Some(signer("F", "hub")), Some(signer("ping", "leaf"))];
        let (other, has_doubts) = (rng.choice(others).unwrap(), rng.bool());
        let (away, named_at, listed_at) = (
            rng.u32(..20)..rng.u32(..150),
            rng.u32(..100),
            rng.u32(..100),
        );
        let (mut kept, mut shown) = (BTreeSet::new(), 0);
        let (mut is_in_doubt, mut answered_by_other) = (false, Vec::new());
        for step in 0..400_u32 {
            let (now, is_up) = (start + STEP * step, !away.contains(&step));
            if step >= listed_at && (step - listed_at) % 5 == 0 {
                debts.learn(vec![listed("ping", is_up)], &[], &[], now);
            } else if step >= named_at && (step - named_at) % 40 == 0 {
                debts.learn(Vec::new(), &["ping".into()], &[], now);
            } else if has_doubts && step < named_at.min(listed_at) && step % 5 == 0 {
                is_in_doubt = !rng.bool();
                debts.expect_streams([Sign::Heard, Sign::Absent][usize::from(is_in_doubt)], now);
            }
            is_in_doubt &= step < named_at.min(listed_at);
            let records = Vec::from_iter((step < 200).then(|| ping(&step.to_be_bytes())));
            for (ticket, record) in batch(&mut debts, records, rng.usize(100..4000), now) {
                let number = step_of(&record);
                assert!(number <= shown, "{seed}");
                shown += u32::from(number == shown);
                if let (Some(other), Ticket::Awaited(ticket)) = (&other, ticket) {
                    debts.hear(ticket, other, Ack::Kept, now);
                    answered_by_other.push(number);
                }
                if is_up && answer(&mut debts, ticket, "ping", now) && !kept.contains(&number) {
                    // The two open bugs: `unheard-stream-gets-pings-out-of-order`, for what goes in
                    // doubt, and `other-streams-answer-reorders-pings`, while it can pass for this one.
                    let is_unguarded = is_in_doubt || (has_doubts && ticket == Ticket::Plain);
                    let is_namesake = other.as_ref().is_some_and(|it| it.name == "ping");
                    let can_pass = step < listed_at && (step < named_at || is_namesake);
                    for overtaken in (0..number).filter(|it| !kept.contains(it)) {
                        let seems_kept = can_pass && answered_by_other.contains(&overtaken);
                        assert!(
                            is_unguarded || seems_kept,
                            "{seed}: {number} before {overtaken}"
                        );
                    }
                    kept.insert(number);
                }
            }
            debts.review(now);
            if let Some(lacked) = (0..=step.min(199)).find(|it| !kept.contains(it)) {
                let before = debts.pings_before();
                assert!(before.is_some_and(|it| it <= lacked.into()), "{seed}");
            }
        }
        assert!(kept.into_iter().eq(0..200), "{seed}");
        assert_eq!((debts.len(), debts.bytes(), debts.unkept), (0, 0, 0));
    }
}

#[test]
fn jetstreams_first_error_makes_a_backend_forget_no_kind_of_event() {
    for sign in [Sign::Absent, Sign::Faint, Sign::Presumed] {
        let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
        debts.expect_streams(sign, now);
        debts.doubt(Class::Ping, now);
        debts.doubt(Class::Photo, now);
        for record in [ping(b""), photo(b""), arrival()] {
            add(&mut debts, &record, now);
        }
        debts.expect_streams(Sign::Heard, now);
        assert_eq!(debts.len(), 3, "{sign:?}");
        miss(&mut debts, now);
        let streams = vec![listed("ping", true), listed("photo", true)];
        debts.learn(streams, &[], &[], now + ACK_LIMIT);
        let due = debts.due(usize::MAX, now + ACK_LIMIT);
        let classes = Vec::from_iter(due.iter().map(|it| it.1.class()));
        assert_eq!(classes, [Class::Ping, Class::Photo], "{sign:?}");
    }
}

#[test]
fn a_stream_that_is_well_does_not_wait_for_its_listing_and_gets_no_repeat() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    for _ in 0..3 {
        add(&mut debts, &photo(b""), now);
        add(&mut debts, &arrival(), now);
        miss(&mut debts, now);
        let ticket = add(&mut debts, &ping(b""), now).unwrap();
        assert!(answer(&mut debts, ticket, "ping", now));
    }
    debts.learn(vec![listed("ping", true)], &[], &[], now);
    assert_eq!(debts.pings_before(), None);
}

#[test]
fn a_backend_that_stops_lets_go_of_what_waits_for_a_presumed_stream_and_keeps_copies() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    add(&mut debts, &photo(b"1"), now);
    assert_eq!(add(&mut debts, &photo(b"2"), now), None);
    debts.end(now);
    let due = debts.due(usize::MAX, now);
    assert!(matches!(&due[..], [(Ticket::Plain, it)] if it.body() == b"2"));
    debts.review(now);
    assert_eq!(debts.len(), 2);
}

#[test]
fn pings_neither_wait_nor_repeat_for_a_missing_stream_of_photos() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    debts.doubt(Class::Ping, now);
    add(&mut debts, &photo(b""), now);
    for _ in 0..3 {
        assert!((0..3).all(|_| add(&mut debts, &ping(b""), now).is_some()));
        assert_eq!(add(&mut debts, &photo(b""), now), None);
        debts.learn(Vec::new(), &["photo".into()], &[Class::Ping], now);
    }
    debts.learn(vec![listed("photo", true)], &[], &[], now);
    assert_eq!((debts.len(), debts.pings_before()), (4, None));
}

#[test]
fn a_stream_that_stays_lost_is_tested_ever_less_often_until_the_backend_stops() {
    let (mut debts, start) = (Debts::new(Prefix::default()), Instant::now());
    debts.learn(vec![listed("ping", true)], &[], &[], start);
    add(&mut debts, &ping(b""), start);
    let tests_at = |debts: &mut Debts, second| {
        let now = start + Duration::from_secs(second);
        debts.test_lost(now);
        let is_tested = !debts.due(usize::MAX, now).is_empty();
        debts.review(now);
        is_tested
    };
    let times = Vec::from_iter((0..300).filter(|&it| tests_at(&mut debts, it)));
    assert_eq!(times, [7, 19, 41, 83, 165]);
    debts.end(start);
    assert!(tests_at(&mut debts, 300));
}

#[test]
fn with_no_sign_of_jetstream_nothing_waits_and_copies_are_bounded() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    debts.expect_streams(Sign::Absent, now);
    for _ in 0..1000 {
        assert!(add(&mut debts, &ping(&[0; 65_536]), now).is_some());
        assert!(debts.bytes() <= 16 << 20);
    }
    assert_eq!((debts.len(), debts.unkept), (0, 0));
    debts.learn(vec![listed("ping", true)], &[], &[], now);
    assert_eq!(debts.len() as u64 + debts.unkept, 1000);
}
