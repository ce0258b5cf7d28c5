//! Silence draws resets only by the word of a quorum, whatever has come and gone before.

use std::collections::BTreeSet;
use std::num::NonZeroU16;

use homing_fleet::{Action, Event, State, Wait};

use crate::partitions::offer_ids;
use crate::resets::all_reset;
use crate::rig::{Disk, Life, Rig, balancer, ms, secs, worker};

/// Restarts, drains and replaces nodes at random, with any disk. Balancers stay within the stated count.
fn churn(rig: &mut Rig, rng: &mut fastrand::Rng, balancers: &[usize], workers: &[usize]) {
    for _ in 0..rng.u8(..6) {
        rig.run(ms(rng.u64(..4000)));
        let disk = rng.choice([Disk::Kept, Disk::Old, Disk::Empty]).unwrap();
        match (rng.u8(..3), rng.choice(balancers), rng.choice(workers)) {
            (0, _, Some(&index)) => rig.start_worker(index, disk),
            (1, Some(&index), _) => {
                rig.balancers[index]
                    .core
                    .drain(rig.now, ms(rng.u64(..1000)));
                rig.run(secs(1));
                rig.start_balancer(index, disk);
            }
            (_, Some(&index), _) => rig.start_balancer(index, disk),
            _ => {}
        }
    }
}

fn condemned_by(rig: &Rig, balancers: &[usize]) -> BTreeSet<std::net::SocketAddr> {
    let own = rig
        .events
        .iter()
        .filter(|(at, _)| balancers.iter().any(|it| balancer(*it) == *at));
    own.filter_map(|(_, event)| match event {
        Event::Silent(worker) => Some(*worker),
        _ => None,
    })
    .collect()
}

#[test]
fn a_side_with_no_quorum_condemns_nobody_whatever_starts_there() {
    for seed in 0..80 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let count = rng.usize(2..=5);
        let mut rig = Rig::busy(count, 3, 18);
        let phones = rig.phones_of(0);
        // It may have every seed, half of the balancers, and far more backends than the other side.
        let (near, added) = (
            Vec::from_iter(0..rng.usize(1..=count / 2)),
            Vec::from_iter(2..rng.usize(3..9)),
        );
        rig.cut_off(
            near.iter()
                .map(|it| balancer(*it))
                .chain(added.iter().map(|it| worker(*it))),
        );
        rig.run(ms(rng.u64(..3000)));
        added[1..]
            .iter()
            .for_each(|it| rig.start_worker(*it, Disk::Empty));
        churn(&mut rig, &mut rng, &near, &added);
        offer_ids(&mut rig, 0, &phones, if seed % 20 == 0 { 700 } else { 30 });
        assert_eq!(condemned_by(&rig, &near), [].into(), "seed {seed}");
        assert!(
            near.iter().all(|it| rig.states()[*it] == State::Degraded),
            "seed {seed}"
        );
        assert_eq!(rig.balancers[0].core.rotate(rig.now), Err(Wait::NoQuorum));
    }
}

#[test]
fn a_quorum_resets_a_lost_workers_phones_whatever_else_was_lost_or_forgotten() {
    for seed in 0..80 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let count = rng.usize(1..=5);
        let mut rig = Rig::busy(count, 6, 36);
        let (phones, kept) = (rig.phones_of(0), Vec::from_iter(0..count / 2 + 1));
        rig.phones.iter_mut().for_each(|it| it.dark = true);
        (kept.len()..count).for_each(|index| rig.balancers[index].life = Life::Vanished);
        (0..rng.usize(1..6)).for_each(|index| rig.workers[index].life = Life::Vanished);
        churn(&mut rig, &mut rng, &kept, &[5]);
        if rng.bool() {
            kept.iter()
                .for_each(|it| rig.start_balancer(*it, Disk::Empty));
            rig.start_worker(5, Disk::Empty);
        }
        offer_ids(&mut rig, 0, &phones, 14);
        let phone = &rig.phones[phones[0]];
        let answer = rig.arrive(0, phone.address(0), &phone.last_sent.clone());
        assert!(
            matches!(answer, Action::ToPhone { .. }),
            "seed {seed}: {answer:?}"
        );
        assert!(
            !condemned_by(&rig, &kept).contains(&worker(5)),
            "seed {seed}"
        );
        rig.rotate(0);
    }
}

#[test]
fn balancers_that_are_replaced_at_new_addresses_need_no_operator() {
    let mut rig = Rig::busy(3, 3, 18);
    let phones = rig.phones_of(0);
    rig.stated = Some(3);
    for old in 0..6 {
        rig.balancers[old].life = Life::Vanished;
        rig.start_balancer_with(old + 3, Disk::Empty, vec![balancer(old + 2)]);
        rig.run(secs(1));
    }
    rig.workers[0].life = Life::Vanished;
    rig.until(secs(13), "a verdict", |rig| !rig.deaths().is_empty());
    rig.until(secs(10), "its phones are reset", |rig| {
        all_reset(rig, &phones)
    });
    rig.assert_flowing_except(&[0]);
    rig.rotate(6);
}

#[test]
fn one_balancer_that_reaches_a_worker_stops_a_quorum_that_hears_it() {
    let mut rig = Rig::busy(9, 2, 18);
    rig.lose = Box::new(|sent| {
        let ends = [sent.from, sent.to];
        ends.contains(&worker(0)) && !ends.contains(&balancer(8))
    });
    rig.run(secs(40));
    rig.assert_flowing();
    assert!(rig.deaths().is_empty());
}

#[test]
fn resets_stop_when_the_quorum_does() {
    let mut rig = Rig::busy(3, 2, 8);
    let phone = &rig.phones[rig.phones_of(0)[0]];
    let (from, packet) = (phone.address(0), phone.last_sent.clone());
    let is_reset = |rig: &mut Rig| matches!(rig.arrive(0, from, &packet), Action::ToPhone { .. });
    rig.workers[0].life = Life::Vanished;
    rig.run(secs(13));
    assert!(is_reset(&mut rig));
    (1..3).for_each(|index| rig.balancers[index].life = Life::Vanished);
    rig.run(secs(3));
    assert!(!is_reset(&mut rig));
}

#[test]
fn a_quorum_that_was_cut_from_every_backend_ends_no_session_when_it_returns() {
    for phase in 0..10 {
        let mut rig = Rig::busy(3, 4, 24);
        rig.phones.iter_mut().for_each(|it| it.every = Some(ms(20)));
        rig.cut_off([balancer(0), balancer(1)]);
        rig.run(ms(20_000 + 20 * phase));
        assert_eq!(rig.states(), [State::Unfit, State::Unfit, State::Degraded]);
        rig.heal();
        rig.run(secs(2));
        rig.assert_flowing();
    }
}

#[test]
fn a_balancer_that_only_sends_or_only_receives_counts_for_no_quorum() {
    for (from, to) in [(0, 1), (1, 0)] {
        let mut rig = Rig::new(2, 2);
        rig.lose = Box::new(move |sent| (sent.from, sent.to) == (balancer(from), balancer(to)));
        rig.workers[0].life = Life::Vanished;
        rig.run(secs(30));
        assert_eq!(
            (rig.states(), rig.deaths().len()),
            (vec![State::Degraded; 2], 0)
        );
    }
}

#[test]
fn while_the_quorum_is_unset_only_proof_draws_resets_until_it_is_reloaded() {
    let mut rig = Rig::busy(2, 3, 18);
    rig.balancers
        .iter_mut()
        .for_each(|it| it.core.set_quorum(None));
    (rig.workers[0].life, rig.workers[1].life) = (Life::Vanished, Life::Killed);
    rig.run(secs(30));
    assert_eq!(
        (rig.states(), rig.deaths()),
        (vec![State::Degraded; 2], [worker(1)].into())
    );
    assert_eq!(rig.balancers[0].core.rotate(rig.now), Err(Wait::NoQuorum));
    rig.balancers
        .iter_mut()
        .for_each(|it| it.core.set_quorum(NonZeroU16::new(2)));
    rig.run(secs(11));
    assert!(
        !rig.deaths().contains(&worker(0)),
        "silence counts only in a quorum"
    );
    rig.run(secs(2));
    assert!(rig.deaths().contains(&worker(0)));
}

#[test]
fn hearing_twice_the_quorum_is_a_warning() {
    let mut rig = Rig::new(3, 1);
    rig.stated = Some(3);
    assert!(
        !rig.events
            .iter()
            .any(|(_, it)| *it == Event::QuorumTooLow(3))
    );
    rig.start_balancer(3, Disk::Empty);
    rig.run(secs(1));
    assert!(rig.events.contains(&(balancer(0), Event::QuorumTooLow(4))));
}

#[test]
fn a_stranger_that_gets_no_verdict_is_not_asked_about_for_ever() {
    let mut rig = Rig::busy(2, 1, 2);
    rig.phones.iter_mut().for_each(|phone| phone.dark = true);
    (rig.workers[0].life, rig.stated) = (Life::Vanished, Some(5));
    (0..2).for_each(|index| rig.start_balancer(index, Disk::Empty));
    rig.start_worker(1, Disk::Empty);
    offer_ids(&mut rig, 0, &[0], 60);
    rig.run(secs(220));
    rig.tape = Some(Vec::new());
    rig.run(secs(2));
    assert!(rig.deaths().is_empty());
    assert!(rig.tape.unwrap().iter().all(|it| it.to != worker(0)));
}

#[test]
fn a_survivors_grade_does_not_fall_before_the_router_can_have_dropped_the_dead() {
    let mut rig = Rig::new(2, 2);
    rig.balancers[0].life = Life::Killed;
    rig.run(ms(1500));
    assert_eq!(rig.balancers[1].core.state(), State::Ready);
    rig.run(secs(1));
    assert_eq!(rig.balancers[1].core.state(), State::Degraded);
}

#[test]
fn a_slow_router_hears_of_a_lost_quorum_late_unless_another_may_serve_better() {
    for (count, lost_workers, waits) in [(2, 1, true), (3, 0, true), (3, 1, false)] {
        let mut rig = Rig::new(count, 2);
        rig.cut_off(
            (1..count)
                .map(balancer)
                .chain((0..lost_workers).map(worker)),
        );
        let took = rig.until(secs(11), "it is announced", |rig| {
            rig.balancers[0].core.announced() == State::Degraded
        });
        assert!(
            if waits {
                took > secs(10)
            } else {
                took < secs(3)
            },
            "{took:?}"
        );
    }
}

#[test]
fn a_quorum_that_is_cut_from_every_other_node_answers_no_phone_however_long_that_lasts() {
    let mut rig = Rig::busy(3, 1, 3);
    rig.cut_off([balancer(0), balancer(1)]);
    offer_ids(&mut rig, 0, &[0], 700);
    for index in 0..2 {
        rig.start_balancer(index, Disk::Empty);
        offer_ids(&mut rig, 0, &[0], 20);
    }
    assert_eq!((rig.deaths().len(), rig.doubts), (0, 0));
    rig.assert_flowing();
}

#[test]
fn a_silence_is_counted_while_the_quorums_other_members_restart_in_turn() {
    let mut rig = Rig::busy(3, 2, 8);
    rig.workers[0].life = Life::Vanished;
    for index in [1, 2, 1] {
        rig.start_balancer(index, Disk::Empty);
        rig.run(ms(4500));
    }
    assert_eq!(rig.deaths(), [worker(0)].into());
}

/// Whether a vanished worker's phones are reset within 25 s, while one of three balancers restarts so often.
fn is_reset_beside_restarts(every_ms: u64) -> bool {
    let mut rig = Rig::busy(3, 2, 8);
    rig.only_balancer = Some(0);
    rig.workers[0].life = Life::Vanished;
    for _ in 0..25_000 / every_ms {
        rig.balancers[2].life = Life::Killed;
        rig.run(ms(every_ms / 2));
        rig.start_balancer(2, Disk::Kept);
        rig.run(ms(every_ms / 2));
    }
    all_reset(&rig, &rig.phones_of(0))
}

#[test]
#[should_panic = "P2"]
fn a_balancer_that_keeps_restarting_holds_up_no_verdict() {
    assert!(is_reset_beside_restarts(5000));
    assert!(is_reset_beside_restarts(500), "P2 is broken");
}

/// Whether a worker's phones are reset within 25 s, if it vanishes with so many of three balancers. They heed no doubts.
fn is_reset_after_losing(balancers: usize) -> bool {
    let mut rig = Rig::busy(3, 2, 8);
    rig.workers[0].life = Life::Vanished;
    (0..balancers).for_each(|index| rig.balancers[index].life = Life::Vanished);
    rig.run(secs(25));
    all_reset(&rig, &rig.phones_of(0))
}

#[test]
#[should_panic = "no close"]
fn a_silent_workers_stock_clients_are_closed_with_no_quorum() {
    assert!(is_reset_after_losing(1));
    assert!(is_reset_after_losing(2), "they get no close");
}

/// Whether the phones are reset within 25 s, if every worker vanishes after one of three balancers has drained.
fn is_reset_after_a_drain(machine: Life) -> bool {
    let mut rig = Rig::busy(3, 2, 8);
    rig.balancers[2].core.drain(rig.now, ms(0));
    rig.run(secs(1));
    rig.balancers[2].life = machine;
    rig.run(secs(10));
    (0..2).for_each(|index| rig.workers[index].life = Life::Vanished);
    rig.run(secs(25));
    all_reset(&rig, &Vec::from_iter(0..8))
}

#[test]
#[should_panic = "P2"]
fn a_drained_balancer_that_is_switched_off_holds_up_no_verdict() {
    assert!(is_reset_after_a_drain(Life::Killed));
    assert!(is_reset_after_a_drain(Life::Vanished), "P2 is broken");
}

/// How many of worker 1's phones get no answer, while balancer 0 and worker 0 are cut off together.
fn unanswered_in_a_cut(balancers: usize) -> usize {
    let mut rig = Rig::busy(balancers, 2, 12);
    rig.cut_off([balancer(0), worker(0)]);
    rig.run(secs(4));
    let written = Vec::from_iter(rig.phones.iter().map(|it| it.written));
    rig.run(secs(20));
    let phones = rig.phones_of(1).into_iter();
    phones
        .filter(|&it| rig.phones[it].echoed < written[it])
        .count()
}

#[test]
#[should_panic = "P4"]
fn a_cut_that_leaves_no_quorum_drops_no_packets() {
    assert_eq!(unanswered_in_a_cut(3), 0);
    assert_eq!(unanswered_in_a_cut(2), 0, "P4 is broken");
}
