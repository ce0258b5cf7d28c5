//! Notes between backends, and backends that are impaired.

use std::cell::RefCell;
use std::collections::BTreeSet;

use homing_fleet::admin::{Request, Response};
use homing_fleet::{Neighbours, Note, State};

use crate::rig::*;

fn impair(rig: &mut Rig, workers: impl IntoIterator<Item = usize>, impaired: bool) {
    for index in workers {
        rig.workers[index].core.set_impaired(rig.now, impaired);
        rig.workers[index].core.set_emptying(rig.now, impaired);
    }
}

#[test]
fn a_backend_is_shown_every_other_living_backends_note_and_never_its_own() {
    let mut rig = Rig::new(2, 9);
    for index in 0..8 {
        let note = Note::new(&[index as u8; Note::MAX_LEN]);
        rig.workers[index].core.set_note(rig.now, note);
    }
    rig.workers[7].life = Life::Killed;
    rig.run(secs(3));
    let seen = RefCell::new(BTreeSet::new());
    rig.until(secs(30), "every note has come", |rig| {
        let neighbours = rig.workers[0].core.neighbours(rig.now).unwrap();
        assert_eq!((neighbours.backends, neighbours.noted), (7, 6));
        assert_eq!(neighbours.notes.len(), Neighbours::SAMPLE);
        let mut seen = seen.borrow_mut();
        seen.extend(neighbours.notes.iter().map(|note| note[0]));
        *seen == (1..7).collect()
    });
    rig.cut_off([worker(0)]);
    rig.run(secs(4));
    assert_eq!(rig.workers[0].core.neighbours(rig.now), None);
    assert_eq!(Note::new(&[0; Note::MAX_LEN + 1]), None);
}

#[test]
fn an_impaired_backend_sends_its_phones_away_and_gets_none_until_it_recovers() {
    let mut rig = Rig::busy(2, 3, 30);
    impair(&mut rig, [0], true);
    rig.run(secs(2));
    for phone in &rig.phones {
        assert_eq!(phone.asked_to_move.is_some(), phone.owner == Some(0));
    }
    let answer = rig.ask(&secrets(), balancer(0), Request::Nodes { after: None });
    let Some(Response::Nodes { nodes, .. }) = answer else {
        panic!("{answer:?}");
    };
    for node in nodes {
        let impaired = node.report.state == State::Impaired;
        assert_eq!(impaired, node.address == worker(0));
    }
    rig.connect(30);
    assert!(rig.phones[30..].iter().all(|phone| phone.owner != Some(0)));
    impair(&mut rig, [0], false);
    rig.connect(30);
    rig.run(secs(3));
    assert!(rig.phones[60..].iter().any(|phone| phone.owner == Some(0)));
    assert!(rig.phones[30..].iter().all(|it| it.asked_to_move.is_none()));
    rig.assert_flowing();
}

#[test]
fn backends_that_are_all_impaired_keep_their_phones_and_take_more() {
    let mut rig = Rig::busy(2, 3, 12);
    impair(&mut rig, 0..3, true);
    rig.run(secs(5));
    rig.connect(12);
    assert!(rig.phones.iter().all(|phone| phone.asked_to_move.is_none()));
    impair(&mut rig, [2], false);
    rig.run(secs(3));
    for phone in &rig.phones {
        assert_eq!(phone.asked_to_move.is_some(), phone.owner != Some(2));
    }
}

#[test]
fn an_impaired_backend_keeps_its_phones_unless_it_is_emptied() {
    let mut rig = Rig::busy(2, 3, 12);
    assert!(!rig.workers[1].core.is_any_impaired(rig.now));
    rig.workers[0].core.set_impaired(rig.now, true);
    rig.run(secs(5));
    assert!(rig.workers[1].core.is_any_impaired(rig.now));
    assert!(rig.phones.iter().all(|phone| phone.asked_to_move.is_none()));
}

pub fn count(rig: &Rig) -> Option<u32> {
    rig.workers[0].core.presence(rig.now)?.backends
}

#[test]
fn the_count_of_backends_is_complete_or_absent_while_balancers_restart() {
    let mut rig = Rig::new(2, 3);
    assert_eq!(count(&rig), None);
    rig.until(secs(15), "a count", |rig| count(rig) == Some(3));
    rig.cut_off([worker(2)]);
    for index in 0..2 {
        rig.start_balancer(index, Disk::Kept);
        rig.run(secs(2));
    }
    for _ in 0..4 {
        rig.run(secs(1));
        assert_ne!(count(&rig), Some(2));
    }
    rig.heal();
    rig.until(secs(15), "a count", |rig| count(rig) == Some(3));
}

/// Runs for `seconds`, in which each of the `workers` is served and has no count but one of `allowed`.
pub fn assert_counts(rig: &mut Rig, seconds: u32, workers: &[usize], allowed: &[Option<u32>]) {
    for step in 0..seconds * 10 {
        rig.run(secs(1) / 10);
        for &index in workers {
            let count = rig.workers[index].core.presence(rig.now).unwrap().backends;
            assert!(allowed.contains(&count), "{index}: {count:?} at {step}");
        }
    }
}

pub fn settled(balancers: usize, workers: usize) -> Rig {
    let mut rig = Rig::new(balancers, workers);
    rig.until(secs(15), "a count", |rig| count(rig).is_some());
    rig.run(secs(3));
    rig
}

#[test]
fn no_count_leaves_out_the_backends_beyond_a_cut() {
    let restarts: [&[usize]; 5] = [&[], &[2], &[0], &[0, 1], &[0, 1, 2]];
    for (restarted, disk) in restarts
        .iter()
        .flat_map(|it| [(it, Disk::Kept), (it, Disk::Empty)])
    {
        for after_s in [5, 20] {
            println!("{restarted:?} restart after {after_s} s with {disk:?}");
            let (mut rig, all) = (settled(3, 3), [0, 1, 2]);
            rig.cut_off([balancer(2), worker(2)]);
            assert_counts(&mut rig, after_s, &all, &[None, Some(3)]);
            for &index in *restarted {
                rig.start_balancer(index, disk);
            }
            assert_counts(&mut rig, 45, &all, &[None, Some(3)]);
            rig.heal();
            assert_counts(&mut rig, 16, &all, &[None, Some(3)]);
            assert_counts(&mut rig, 1, &all, &[Some(3)]);
        }
    }
}

#[test]
fn a_fleet_that_has_lost_a_zone_has_a_count_again_on_an_operators_word() {
    for size in [2, 3] {
        let (mut rig, last) = (settled(size, size), size - 1);
        rig.cut_off([balancer(last), worker(last)]);
        rig.run(secs(20));
        assert_counts(&mut rig, 700, &[0], &[None]);
        for index in 0..last {
            let answer = rig.ask(&secrets(), balancer(index), Request::ForgetAbsent);
            assert!(matches!(answer, Some(Response::Forgotten)));
        }
        rig.run(secs(14));
        assert_counts(&mut rig, 5, &[0], &[Some(last as u32)]);
    }
}

#[test]
fn losing_only_a_balancer_or_only_a_backend_leaves_a_count() {
    let mut rig = settled(2, 3);
    rig.cut_off([worker(2)]);
    assert_counts(&mut rig, 30, &[0], &[Some(3), Some(2)]);
    assert_eq!(count(&rig), Some(2));

    let mut rig = settled(2, 3);
    rig.cut_off([balancer(1)]);
    assert_counts(&mut rig, 30, &[0], &[Some(3)]);
    rig.start_balancer(0, Disk::Kept);
    rig.run(secs(15));
    assert_counts(&mut rig, 30, &[0], &[Some(3)]);
}

#[test]
fn a_worker_that_may_have_been_taken_for_dead_is_counted_anew() {
    let mut rig = Rig::new(2, 3);
    let counted_for = |rig: &Rig| Some(rig.workers[0].core.presence(rig.now)?.counted_for);
    for (cut_s, is_a_break) in [(8, false), (16, true)] {
        rig.cut_off([worker(0)]);
        rig.run(secs(cut_s));
        assert_eq!(counted_for(&rig).is_none(), is_a_break);
        rig.heal();
        rig.run(secs(3));
        assert_eq!(counted_for(&rig).unwrap() <= secs(3), is_a_break);
    }
}

#[test]
fn an_impaired_backend_closes_a_busy_stock_clients_session_after_a_grace() {
    let mut rig = Rig::new(2, 3);
    std::sync::Arc::make_mut(&mut rig.tls.client.transport).extensions = false;
    rig.connect(30);
    impair(&mut rig, [0], true);
    rig.run(secs(15));
    assert!(rig.phones.iter().all(|it| it.session.is_established()));
    rig.run(secs(10));
    assert!(rig.phones.iter().any(|phone| phone.owner == Some(0)));
    for phone in &rig.phones {
        assert_eq!(phone.session.is_established(), phone.owner != Some(0));
    }
}

#[test]
fn a_full_backend_is_still_known_to_be_impaired() {
    let mut rig = Rig::busy(2, 3, 12);
    let full = homing_quic::ServerConfig {
        max_sessions: 1,
        ..rig.tls.server.clone()
    };
    rig.workers[0].core.set_server_config(full);
    for impaired in [true, false] {
        rig.workers[0].core.set_impaired(rig.now, impaired);
        rig.run(secs(2));
        assert_eq!(rig.workers[0].core.state(), State::Full);
        assert_eq!(rig.workers[1].core.is_any_impaired(rig.now), impaired);
    }
}
