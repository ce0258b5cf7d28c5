//! A gateway's streams on a full worker, whose limits fall and rise with their readers.

use rand::prelude::*;

use super::crowd::*;
use crate::*;

/// In 32nds of the budget: the worker has room for everything, for bursts, or for single packets.
const EMPTY: usize = 0;
const FULL: usize = 45;
const OVERFULL: usize = 47;

/// A session with `count` streams, whose first bytes have been read.
fn open(crowd: &mut Crowd, count: usize) -> (usize, Vec<StreamId>) {
    let phone = crowd.join(Account::gateway(b"ann"));
    let ids = Vec::from_iter((0..count).map(|_| crowd.phones[phone].0.open(Dir::Bidi).unwrap()));
    for &id in &ids {
        crowd.phones[phone].0.write(id, &[0]).unwrap();
        crowd.run(2);
        assert_eq!(crowd.served(phone).read(id, &mut [0; 2]), Ok(1));
    }
    (phone, ids)
}

fn fill(crowd: &mut Crowd, phone: usize, parts: usize) {
    (crowd.served(phone)).set_application_bytes(MEMORY / 32 * parts);
    crowd.run(1);
}

#[test]
fn an_upload_keeps_its_pace_beside_unread_ones_and_nothing_more_is_refused() {
    let mut crowd = Crowd::new();
    let (phone, ids) = open(&mut crowd, 90);
    fill(&mut crowd, phone, FULL);
    for &id in &ids[1..] {
        crowd.phones[phone].0.write(id, &[7; 60_000]).unwrap();
    }
    crowd.run(200);
    let refused = |crowd: &Crowd| crowd.listener.stats().dropped[DropReason::Overloaded as usize];
    let before = refused(&crowd);
    let read = crowd.pour(phone, ids[0], 300);
    assert!(read > 1 << 20, "{read}");
    assert!(before > 0 && refused(&crowd) == before);
    assert!(crowd.served(phone).is_over_memory_share());
}

#[test]
fn an_upload_keeps_its_pace_beside_ended_ones_that_the_server_has_half_closed() {
    let mut crowd = Crowd::new();
    let (phone, ids) = open(&mut crowd, 6);
    for &id in &ids[1..] {
        crowd.served(phone).finish(id).unwrap();
    }
    // A wide congestion window lets all of their last bytes leave before the first is refused.
    crowd.pour(phone, ids[0], 100);
    while crowd.served(phone).read(ids[0], &mut [0; 9000]).is_ok() {
        crowd.run(1);
    }
    fill(&mut crowd, phone, FULL);
    for &id in &ids[1..] {
        crowd.served(phone).set_reader_behind(id, true);
        crowd.phones[phone].0.write(id, &[7; 2300]).unwrap();
        crowd.phones[phone].0.finish(id).unwrap();
    }
    crowd.run(200);
    let refused = |crowd: &Crowd| crowd.listener.stats().dropped[DropReason::Overloaded as usize];
    let before = refused(&crowd);
    let read = crowd.pour(phone, ids[0], 300);
    assert!(read > 1 << 20, "{read}");
    assert!(before > 0 && refused(&crowd) == before);
}

#[test]
fn streams_that_were_read_once_do_not_keep_another_from_being_busy() {
    for is_behind in [false, true] {
        let mut crowd = Crowd::new();
        let (phone, ids) = open(&mut crowd, 9);
        fill(&mut crowd, phone, FULL);
        for &id in &ids[1..] {
            assert!(crowd.pour(phone, id, 500) > 2 << 20);
            crowd.served(phone).set_reader_behind(id, is_behind);
        }
        let read = crowd.pour(phone, ids[0], 30);
        assert!(!is_behind || read > 100_000, "{read}");
    }
}

#[test]
fn held_streams_arrive_whole_and_end_through_loss_and_reordering() {
    for seed in 0..24 {
        let (mut crowd, mut rng) = (Crowd::new(), StdRng::seed_from_u64(seed));
        let (phone, ids) = open(&mut crowd, 6);
        let mut sent = vec![0; rng.random_range(2000..60_000)];
        rng.fill_bytes(&mut sent);
        fill(&mut crowd, phone, FULL);
        for &id in &ids {
            assert_eq!(crowd.phones[phone].0.write(id, &sent), Ok(sent.len()));
            crowd.phones[phone].0.finish(id).unwrap();
        }
        crowd.bad_downlink = Some(StdRng::seed_from_u64(seed));
        // A server that ends its own half first forgets the stream as soon as it has read it.
        let answer_at = [(); 6].map(|()| rng.random_range(0..2 * sent.len()).min(sent.len()));
        let mut read = vec![Vec::<u8>::new(); 6];
        for _ in 0..60_000 {
            let parts = [EMPTY, FULL, FULL, OVERFULL][rng.random_range(0..4)];
            match rng.random_bool(0.03) {
                true => fill(&mut crowd, phone, parts),
                false => crowd.run(1),
            }
            let at = rng.random_range(0..6);
            let mut piece = vec![0; rng.random_range(1..9000)];
            let len = crowd.served(phone).read(ids[at], &mut piece).unwrap_or(0);
            read[at].extend(&piece[..len]);
            if read[at].len() >= answer_at[at] {
                _ = crowd.served(phone).finish(ids[at]);
            }
            _ = crowd.phones[phone].0.read(ids[at], &mut [0]);
            if crowd.phones[phone].0.streams.len() + crowd.served(phone).streams.len() == 0 {
                break;
            }
        }
        assert!(read.iter().all(|it| *it == sent), "seed {seed}");
        assert_eq!(crowd.phones[phone].0.streams.len(), 0, "seed {seed}");
    }
}

#[test]
fn a_held_stream_ends_though_its_client_missed_that_it_arrived_whole() {
    // The server leaves it unread, or ends its half and then reads it or stops it short of whole.
    for (is_forgotten, is_stopped) in [(false, false), (true, false), (true, true)] {
        let mut crowd = Crowd::new();
        let (phone, ids) = open(&mut crowd, 1);
        fill(&mut crowd, phone, OVERFULL);
        crowd.phones[phone].0.write(ids[0], &[7; 3000]).unwrap();
        crowd.phones[phone].0.finish(ids[0]).unwrap();
        if is_forgotten {
            crowd.served(phone).finish(ids[0]).unwrap();
        }
        crowd.run(100);
        fill(&mut crowd, phone, EMPTY);
        crowd.cut_off.insert(phone);
        for (kind, offset) in [(0x0c, 1u16), (0x0c, 1001), (0x0d, 2001)] {
            if is_stopped && offset == 1001 {
                continue;
            }
            let offset = (0x4000 | offset).to_be_bytes();
            crowd.forge(phone, &[&[kind, 0][..], &offset, &[7; 1000]].concat());
        }
        if is_stopped {
            crowd.served(phone).stop(ids[0], 0);
        }
        while is_forgotten
            && crowd
                .served(phone)
                .read(ids[0], &mut [0; 4000])
                .is_ok_and(|it| it > 0)
        {}
        crowd.run(10);
        crowd.cut_off.clear();
        crowd.run(5000);
        assert_eq!(crowd.phones[phone].0.watch_delivery(ids[0]), None);
        assert_eq!(
            crowd.served(phone).streams.len(),
            usize::from(!is_forgotten)
        );
    }
}

#[test]
fn clients_that_never_let_go_shut_a_small_one_out_only_briefly() {
    let mut crowd = Crowd::new();
    let holders = Vec::from_iter((0..61).map(|it| crowd.join(Account::gateway(&[it]))));
    // Together they pass the last step at which clients are held back.
    for &holder in &holders {
        (crowd.served(holder)).set_application_bytes(MEMORY / 40);
    }
    let small = crowd.join(Account::gateway(b"small"));
    let is_refused = |crowd: &mut Crowd, phone, ms| {
        crowd.run(ms);
        crowd.served(phone).set_application_bytes(60_000);
        crowd.ping(phone);
        crowd.served(phone).should_wait_for_memory()
    };
    assert!(is_refused(&mut crowd, small, 4000));
    assert!(!is_refused(&mut crowd, small, 1100));
    crowd.ping(holders[0]);
    assert!(crowd.served(holders[0]).is_over_memory_share());
    assert_eq!(crowd.stats().evictions, 0);
    // Once small clients need the room, the largest give way.
    let more = Vec::from_iter((100..120).map(|it| crowd.join(Account::gateway(&[it]))));
    assert!(!more.iter().any(|&it| is_refused(&mut crowd, it, 1)));
    assert!(crowd.stats().evictions > 0);
    assert!(crowd.is_open(small) && more.iter().all(|&it| crowd.is_open(it)));
}
