use super::*;
use crate::events::tests::{arrival, photo, ping};

const STEP: Duration = Duration::from_millis(100);

fn listed(name: &str, is_led: bool) -> Listed {
    Listed {
        name: name.into(),
        subjects: vec![format!("homing.{name}.*")],
        is_led,
    }
}

fn add(debts: &mut Debts, record: &Record, after: u64) -> Option<Ticket> {
    debts.add(&record.subject(&Prefix::default()), record, after)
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
        for step in 0..2000_u32 {
            let now = start + STEP * step;
            // An election outlasts the wait for an acknowledgement.
            if (10..1500).contains(&step) && step > back_at + 30 && rng.u8(..50) == 0 {
                back_at = step + rng.u32(25..100);
            }
            let is_up = [step >= back_at, !(10..1600).contains(&step)];
            if step % 30 == 0 {
                // JetStream's word on a leader can be stale.
                let is_led = is_up.map(|it| it || rng.bool());
                let streams = vec![listed("ping", is_led[0]), listed("photo", is_led[1])];
                debts.learn(streams, &[], now);
            }
            let mut batch = Vec::new();
            for (number, record) in debts.repeats(rng.usize(200..4000)) {
                let is_early = false;
                batch.push((Ticket { number, is_early }, record));
                repeats += 1;
            }
            for make in [ping, photo].into_iter().filter(|_| step < 1800) {
                let record = make(&step.to_be_bytes());
                batch.push((add(&mut debts, &record, step.into()).unwrap(), record));
            }
            for (ticket, record) in batch {
                let index = usize::from(record.class() == Class::Photo);
                let name = ["ping", "photo"][index];
                if is_up[index] && ticket.is_early {
                    debts.hear(ticket.number, name, Ack::Skipped);
                } else if is_up[index] {
                    kept[index].push(u32::from_be_bytes(record.body().try_into().unwrap()));
                    debts.hear(ticket.number, name, Ack::Kept);
                }
            }
            debts.review(now);
            let owed = (kept[0].len() <= step.min(1799) as usize).then_some(kept[0].len() as u64);
            assert_eq!(debts.pings_before(), owed, "{seed}");
        }
        assert_eq!(kept, [(); 2].map(|()| Vec::from_iter(0..1800)), "{seed}");
        assert_eq!((debts.len(), debts.bytes(), debts.unkept), (0, 0, 0));
        assert!(repeats < 3600, "{seed}");
    }
}

#[test]
fn what_came_before_the_streams_were_known_goes_to_those_that_keep_it() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    for record in [ping(b"1"), photo(b"2"), arrival(), photo(b"3")] {
        assert!(!add(&mut debts, &record, 0).unwrap().is_early);
        miss(&mut debts, now);
    }
    assert!(debts.repeats(usize::MAX).is_empty());
    debts.learn(vec![listed("photo", true)], &[], now);
    for body in [b"2", b"3"] {
        let [(number, record)] = &debts.repeats(usize::MAX)[..] else {
            panic!("one is due");
        };
        assert_eq!(record.body(), body);
        debts.hear(*number, "photo", Ack::Kept);
    }
    debts.review(now);
    assert_eq!((debts.len(), debts.unkept), (0, 0));
}

#[test]
fn a_missed_arrival_is_counted_and_never_repeated() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    debts.learn(vec![listed("arrived", true)], &[], now);
    assert_eq!(add(&mut debts, &ping(b""), 0), None);
    add(&mut debts, &arrival(), 0);
    miss(&mut debts, now);
    assert_eq!((debts.len(), debts.unkept), (0, 1));
}

#[test]
fn a_lost_streams_debts_are_bounded_and_end_when_it_is_deleted() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    debts.learn(vec![listed("ping", false)], &[], now);
    (0..1000).for_each(|_| _ = add(&mut debts, &ping(&[0; 65_536]), 0));
    assert!(debts.bytes() <= 25 << 20);
    miss(&mut debts, now);
    assert_eq!(debts.len() as u64 + debts.unkept, 1000);
    debts.learn(Vec::new(), &["ping".into()], now);
    assert_eq!(add(&mut debts, &photo(b""), 0), None);
    assert!(debts.len() > 200);
    debts.learn(Vec::new(), &[], now);
    assert_eq!(debts.len(), 0);
}

#[test]
fn a_batch_that_nats_missed_is_owed_only_once() {
    let (mut debts, now) = (Debts::new(Prefix::default()), Instant::now());
    debts.learn(vec![listed("ping", true), listed("photo", true)], &[], now);
    add(&mut debts, &ping(b"1"), 0);
    add(&mut debts, &ping(b"2"), 0);
    miss(&mut debts, now);
    debts.hear(0, "ping", Ack::Skipped);
    let first = debts.next_number();
    assert_eq!(debts.repeats(usize::MAX).len(), 1);
    add(&mut debts, &ping(b"3"), 2);
    add(&mut debts, &photo(b"4"), 2);
    debts.take_back(first);
    assert_eq!(debts.len(), 2);
}
