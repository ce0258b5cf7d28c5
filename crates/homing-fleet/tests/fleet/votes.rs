//! Who counts towards a majority, as the fleet grows and shrinks.

use homing_fleet::admin::{Request, Response};
use homing_fleet::{Event, WorkerConfig};

use crate::partitions::offer_ids;
use crate::rig::{Disk, Life, OPERATOR, Rig, balancer, ms, range, secrets, secs, worker};

#[test]
fn no_number_of_newcomers_gives_the_small_side_of_a_cut_a_majority() {
    for seed in 0..40 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut rig = Rig::busy(2, 3, 18);
        rig.run(ms(3000 + rng.u64(..500)));
        let phones = rig.phones_of(0);
        let added = 3..3 + rng.usize(2..8);
        rig.cut_off(
            [balancer(1), balancer(2), worker(2)]
                .into_iter()
                .chain(added.clone().map(worker)),
        );
        // The first come while the far side still counts as heard.
        rig.run(ms(rng.u64(100..2000)));
        added.for_each(|index| rig.start_worker(index, Disk::Empty));
        for _ in 0..rng.u8(..4) {
            rig.run(ms(rng.u64(..4000)));
            match rng.u8(..4) {
                0 => rig.start_balancer(1, Disk::Kept),
                1 => rig.start_balancer(1, Disk::Empty),
                2 => rig.start_balancer(2, Disk::Empty),
                _ => rig.start_worker(3, Disk::Kept),
            }
        }
        offer_ids(&mut rig, 1, &phones, 30);
        let deaths = rig.deaths();
        assert!(
            !deaths.contains(&worker(0)) && !deaths.contains(&worker(1)),
            "seed {seed}"
        );
    }
}

#[test]
fn newcomers_vote_once_a_majority_has_been_heard() {
    let mut rig = Rig::new(2, 1);
    (1..7).for_each(|index| rig.start_worker(index, Disk::Empty));
    rig.run(secs(2));
    rig.balancers[1].life = Life::Vanished;
    (0..3).for_each(|index| rig.workers[index].life = Life::Vanished);
    rig.run(secs(13));
    assert_eq!(rig.deaths(), (0..3).map(worker).collect());
}

#[test]
fn backends_that_are_replaced_while_a_balancer_is_silent_keep_the_majority() {
    let mut rig = Rig::new(2, 3);
    rig.run(secs(2));
    rig.balancers[1].life = Life::Vanished;
    (0..3).for_each(|index| rig.workers[index].life = Life::Killed);
    (3..6).for_each(|index| rig.start_worker(index, Disk::Empty));
    rig.run(secs(3));
    rig.workers[3].life = Life::Vanished;
    rig.until(secs(13), "a verdict", |rig| {
        rig.deaths().contains(&worker(3))
    });
}

pub fn drain_and_switch_off(rig: &mut Rig, balancers: std::ops::Range<usize>) {
    for index in balancers.clone() {
        rig.balancers[index].core.drain(rig.now, secs(60));
    }
    rig.run(secs(1));
    balancers.for_each(|index| rig.balancers[index].life = Life::Vanished);
}

#[test]
fn drained_balancers_have_no_vote_after_the_others_restart() {
    let mut rig = Rig::new(6, 2);
    rig.run(secs(2));
    drain_and_switch_off(&mut rig, 2..6);
    rig.run(secs(2));
    for index in 0..2 {
        rig.start_balancer(index, Disk::Kept);
        rig.run(secs(1));
    }
    rig.rotate(0);
    // By then they have been seen to stay away.
    rig.run(secs(12));
    rig.workers[0].life = Life::Vanished;
    rig.until(secs(13), "a verdict", |rig| {
        rig.deaths().contains(&worker(0))
    });
}

#[test]
fn a_balancer_that_has_drained_and_stayed_away_blocks_no_verdict() {
    let mut rig = Rig::new(3, 4);
    rig.run(secs(2));
    drain_and_switch_off(&mut rig, 2..3);
    rig.run(secs(14));
    (0..3).for_each(|index| rig.workers[index].life = Life::Vanished);
    rig.run(secs(13));
    assert_eq!(rig.deaths(), (0..3).map(worker).collect());
}

#[test]
fn a_drained_balancer_that_may_have_started_behind_a_cut_is_not_taken_for_gone() {
    // It is in a rolling restart, or it is listed, or a worker has heard it again.
    for (drained, away, is_heard_of) in [(2, 2, false), (1, 20, false), (2, 20, true)] {
        let mut rig = Rig::new(3, 6);
        rig.run(secs(2));
        drain_and_switch_off(&mut rig, drained..drained + 1);
        rig.run(secs(away));
        if is_heard_of {
            rig.lose = Box::new(|sent| {
                sent.from.port() == sent.to.port() && [sent.from, sent.to].contains(&balancer(2))
            });
            rig.start_balancer(drained, Disk::Kept);
            rig.run(secs(3));
        }
        rig.cut_off([balancer(drained)].into_iter().chain((0..5).map(worker)));
        rig.start_balancer(drained, Disk::Kept);
        rig.run(secs(30));
        assert!(!rig.deaths().contains(&worker(0)), "{drained} {away}");
    }
}

#[test]
fn a_fleet_that_starts_again_small_judges_on_an_operators_word() {
    let mut rig = Rig::new(2, 8);
    rig.run(secs(3));
    rig.balancers[1].life = Life::Vanished;
    (3..8).for_each(|index| rig.workers[index].life = Life::Vanished);
    rig.start_balancer(0, Disk::Kept);
    (0..3).for_each(|index| rig.start_worker(index, Disk::Kept));
    let forget = |rig: &mut Rig| rig.ask(&secrets(), balancer(0), Request::ForgetAbsent);
    assert!(matches!(forget(&mut rig), Some(Response::Waiting(_))));
    rig.run(secs(20));
    rig.workers[0].life = Life::Vanished;
    rig.run(secs(20));
    assert!(rig.deaths().is_empty());

    assert_eq!(forget(&mut rig), Some(Response::Forgotten));
    rig.run(secs(13));
    assert_eq!(rig.deaths(), [worker(0)].into());
    // The smaller size outlasts a restart.
    rig.run(secs(3));
    rig.start_balancer(0, Disk::Kept);
    rig.run(secs(15));
    rig.rotate(0);
}

/// Every node loses power, and the last balancer stays off.
fn after_a_power_cut(balancers: usize, disk: Disk) -> Rig {
    let mut rig = Rig::new(balancers, 4);
    rig.run(secs(4));
    rig.balancers[balancers - 1].life = Life::Vanished;
    (0..balancers - 1).for_each(|index| rig.start_balancer(index, Disk::Kept));
    (0..4).for_each(|index| rig.start_worker(index, disk));
    rig.run(secs(20));
    rig
}

#[test]
fn backends_that_return_with_empty_disks_are_not_counted_twice() {
    for balancers in [2, 3] {
        let mut rig = after_a_power_cut(balancers, Disk::Empty);
        rig.rotate(0);
        rig.workers[0].life = Life::Vanished;
        rig.run(secs(13));
        assert_eq!(rig.deaths(), [worker(0)].into());
    }
}

#[test]
fn backends_that_are_seen_to_die_leave_a_remembered_count() {
    let mut rig = after_a_power_cut(2, Disk::Kept);
    for index in 0..12 {
        rig.start_worker(index + 4, Disk::Empty);
        rig.workers[index].life = Life::Killed;
        rig.run(secs(2));
    }
    rig.workers[12].life = Life::Vanished;
    rig.run(secs(13));
    assert!(rig.deaths().contains(&worker(12)));
}

#[test]
fn half_of_a_fleet_gives_up_the_other_half_on_an_operators_word() {
    let mut rig = Rig::new(4, 4);
    rig.run(secs(3));
    for index in 2..4 {
        (rig.balancers[index].life, rig.workers[index].life) = (Life::Vanished, Life::Vanished);
    }
    rig.run(secs(20));
    assert!(rig.deaths().is_empty());
    for index in 0..2 {
        let answer = rig.ask(&secrets(), balancer(index), Request::ForgetAbsent);
        assert_eq!(answer, Some(Response::Forgotten));
    }
    rig.run(secs(14));
    assert_eq!(rig.deaths(), (2..4).map(worker).collect());
    assert_eq!(rig.balancers[0].core.nodes(rig.now).len(), 4);
    (0..2).for_each(|index| rig.rotate(index));
}

#[test]
fn news_of_deaths_gives_the_small_side_of_a_shifting_cut_no_majority() {
    for restarts in [false, true] {
        let mut rig = Rig::new(4, 3);
        rig.run(secs(3));
        rig.cut_off([balancer(0), balancer(1)]);
        rig.run(secs(1));
        (1..3).for_each(|index| rig.start_worker(index, Disk::Kept));
        rig.run(secs(2));
        rig.cut_off((0..3).map(balancer));
        rig.run(secs(1));
        if restarts {
            rig.start_balancer(2, Disk::Empty);
        }
        rig.run(secs(30));
        assert!(!rig.deaths().contains(&worker(0)), "{restarts}");
    }
}

#[test]
fn a_side_that_was_the_larger_condemns_nobody_once_the_cut_has_shifted() {
    for first in [
        vec![balancer(1), worker(0), worker(1)],
        vec![worker(0), worker(1)],
    ] {
        let mut rig = Rig::new(2, 5);
        rig.run(secs(3));
        rig.cut_off(first.clone());
        rig.run(secs(15));
        rig.cut_off([balancer(1)].into_iter().chain((0..3).map(worker)));
        rig.run(secs(700));
        assert!(!rig.deaths().contains(&worker(2)), "{first:?}");
    }
}

#[test]
fn nodes_that_were_given_up_lose_their_votes_after_ten_minutes() {
    let mut rig = Rig::new(2, 5);
    rig.run(secs(3));
    (0..2).for_each(|index| rig.workers[index].life = Life::Vanished);
    rig.run(secs(615));
    (rig.balancers[1].life, rig.workers[2].life) = (Life::Vanished, Life::Vanished);
    rig.run(secs(13));
    assert!(rig.deaths().contains(&worker(2)));
}

#[test]
fn no_vote_lapses_while_a_balancer_is_lost() {
    for restart in [None, Some(Disk::Kept), Some(Disk::Empty)] {
        let mut rig = Rig::new(3, 4);
        rig.run(secs(3));
        // With empty disks, only a seed's address is still known.
        let (lost, other) = if restart == Some(Disk::Empty) {
            (1, 2)
        } else {
            (2, 1)
        };
        rig.cut_off([balancer(lost), worker(0), worker(1)]);
        rig.run(secs(20));
        for (index, disk) in [0, other].into_iter().zip(restart.into_iter().cycle()) {
            rig.start_balancer(index, disk);
            rig.run(secs(20));
        }
        rig.run(secs(640));
        rig.cut_off([balancer(lost), worker(0), worker(1), worker(2)]);
        rig.run(secs(20));
        assert!(!rig.deaths().contains(&worker(2)), "{restart:?}");

        for index in [0, other] {
            rig.ask(&secrets(), balancer(index), Request::ForgetAbsent);
        }
        rig.run(secs(13));
        assert!(rig.deaths().contains(&worker(2)), "{restart:?}");
    }
}

#[test]
fn a_restart_of_every_balancer_takes_no_silent_workers_vote() {
    let mut rig = Rig::new(3, 3);
    rig.run(secs(3));
    rig.cut_off([worker(2)]);
    (0..3).for_each(|index| rig.start_balancer(index, Disk::Kept));
    rig.run(secs(20));
    rig.cut_off([balancer(2), worker(1), worker(2)]);
    rig.run(secs(20));
    assert!(!rig.deaths().contains(&worker(1)));
}

#[test]
fn backends_that_start_beyond_a_cut_keep_their_sessions() {
    for restarts in [false, true] {
        let mut rig = Rig::new(3, 1);
        rig.run(secs(3));
        rig.cut_off([balancer(2), worker(1), worker(2), worker(3)]);
        for index in 1..4 {
            let config = WorkerConfig::new(worker(index), range(), vec![balancer(2)]);
            rig.start_worker_with(index, Disk::Empty, config);
        }
        rig.until(secs(5), "they serve", |rig| {
            rig.balancers[2].core.is_ready() && rig.balancers[2].core.view().direct().count() == 3
        });
        rig.connect(12);
        if restarts {
            rig.start_balancer(0, Disk::Kept);
        }
        offer_ids(&mut rig, 0, &Vec::from_iter(0..12), 30);
        rig.heal();
        rig.assert_flowing();
        assert!(rig.deaths().is_empty(), "{restarts}");
    }
}

#[test]
fn a_side_with_no_worker_counts_the_backends_that_may_have_started_again_beyond_the_cut() {
    let mut rig = Rig::new(4, 4);
    rig.run(secs(3));
    (1..4).for_each(|index| rig.workers[index].life = Life::Killed);
    rig.run(secs(3));
    rig.cut_off((0..3).map(balancer));
    (1..4).for_each(|index| rig.start_worker(index, Disk::Kept));
    rig.run(secs(30));
    assert!(!rig.deaths().contains(&worker(0)));
}

#[test]
fn a_seed_that_is_not_running_stands_in_for_no_silent_balancer() {
    let mut rig = Rig::busy(3, 4, 24);
    rig.run(secs(3));
    rig.balancers[1].core.drain(rig.now, ms(500));
    rig.run(secs(1));
    rig.balancers[1].life = Life::Killed;
    rig.run(secs(3));
    rig.cut_off([balancer(0), balancer(1), worker(0)]);
    rig.run(secs(3));
    rig.start_balancer(0, Disk::Empty);
    let phones = rig.phones_of(3);
    offer_ids(&mut rig, 0, &phones, 20);
    assert!(!rig.deaths().contains(&worker(3)));
}

#[test]
fn a_drain_after_many_losses_blocks_no_verdict() {
    let mut rig = Rig::new(3, 2);
    rig.run(secs(3));
    for index in 0..4 {
        rig.workers[index].life = Life::Vanished;
        rig.start_worker(index + 2, Disk::Empty);
        rig.run(secs(14));
    }
    drain_and_switch_off(&mut rig, 2..3);
    rig.run(secs(14));
    rig.workers[4].life = Life::Vanished;
    rig.run(secs(13));
    assert!(rig.deaths().contains(&worker(4)));
}

#[test]
fn a_balancer_in_a_rolling_restart_counts_for_the_far_side_of_a_cut() {
    for restart in [None, Some(Disk::Kept), Some(Disk::Empty)] {
        let mut rig = Rig::busy(3, 1, 2);
        rig.run(secs(3));
        drain_and_switch_off(&mut rig, 2..3);
        rig.run(secs(2));
        rig.cut_off([balancer(0), balancer(1)]);
        rig.start_balancer(2, Disk::Kept);
        if let Some(disk) = restart {
            rig.start_balancer(1, disk);
        }
        offer_ids(&mut rig, 1, &[0, 1], 30);
        assert!(rig.deaths().is_empty(), "{restart:?}");
    }
}

/// Two backends of seven nodes have ended, `away` seconds before a cut leaves three nodes against two.
fn cut_after_two_backends_end(drains: bool, away: u64) -> Rig {
    let mut rig = Rig::busy(3, 4, 24);
    rig.run(secs(3));
    for node in &mut rig.workers[2..] {
        match drains {
            true => node.core.drain(rig.now, ms(500)),
            false => node.life = Life::Killed,
        }
    }
    rig.run(secs(2));
    (2..4).for_each(|index| rig.workers[index].life = Life::Vanished);
    rig.run(secs(away));
    rig.cut_off([balancer(0), balancer(1), worker(0), OPERATOR]);
    rig
}

#[test]
fn backends_in_a_rolling_restart_count_for_the_far_side_of_a_cut() {
    let restarts = [None, Some(Disk::Kept), Some(Disk::Empty)];
    for (restart, drains) in restarts
        .into_iter()
        .flat_map(|it| [(it, true), (it, false)])
    {
        let mut rig = cut_after_two_backends_end(drains, 2);
        let phones = rig.phones_of(1);
        (2..4).for_each(|index| rig.start_worker(index, Disk::Kept));
        for (index, disk) in (0..2).zip(restart.into_iter().cycle()) {
            rig.run(secs(4));
            rig.start_balancer(index, disk);
        }
        offer_ids(&mut rig, 0, &phones, 40);
        assert!(!rig.deaths().contains(&worker(1)), "{restart:?}");

        rig.ask(&secrets(), balancer(0), Request::ForgetAbsent);
        offer_ids(&mut rig, 0, &phones, 13);
        assert!(rig.deaths().contains(&worker(1)), "{restart:?}");
    }
}

#[test]
fn backends_that_have_drained_and_stayed_away_block_no_verdict() {
    let mut rig = cut_after_two_backends_end(true, 12);
    rig.run(secs(13));
    assert!(rig.deaths().contains(&worker(1)));
}

/// A fleet of five, in which worker 3 has taken the place of worker 2. Gives balancer 0's earlier file.
fn after_a_backend_is_replaced() -> (Rig, Vec<u8>) {
    let mut rig = Rig::new(2, 3);
    rig.run(secs(3));
    let earlier = rig.balancers[0].files.last().unwrap().clone();
    rig.workers[2].life = Life::Killed;
    rig.start_worker(3, Disk::Empty);
    rig.run(secs(15));
    (rig, earlier)
}

#[test]
fn a_backend_that_a_balancers_own_count_leaves_out_stands_in_for_no_other() {
    let (mut rig, _) = after_a_backend_is_replaced();
    rig.cut_off([balancer(1), worker(3)]);
    rig.start_balancer(0, Disk::Kept);
    (0..3).for_each(|index| rig.start_worker(index, Disk::Kept));
    rig.run(secs(3));
    rig.events.clear();
    rig.cut_off([balancer(1), worker(1), worker(3)]);
    rig.run(secs(30));
    let is_verdict = |it: &Event| matches!(it, Event::Died { .. });
    assert!(!(rig.events.iter()).any(|(at, it)| *at == balancer(0) && is_verdict(it)));
}

#[test]
fn a_backend_that_missed_a_recent_count_stands_in_for_no_other() {
    for disk in [Disk::Kept, Disk::Empty] {
        let (mut rig, earlier) = after_a_backend_is_replaced();
        rig.connect(18);
        let phones = rig.phones_of(1);
        rig.cut_off([balancer(1), worker(1), worker(3)]);
        rig.balancers[0].files.push(earlier);
        rig.start_balancer(0, disk);
        rig.start_worker(2, Disk::Kept);
        offer_ids(&mut rig, 0, &phones, 30);
        assert!(!rig.deaths().contains(&worker(1)), "{disk:?}");
    }
}

#[test]
fn backends_that_restart_beside_one_that_saw_the_same_count_are_not_counted_twice() {
    for disks in [(Disk::Kept, Disk::Empty), (Disk::Empty, Disk::Kept)] {
        let mut rig = Rig::new(2, 3);
        rig.run(secs(3));
        rig.balancers[1].life = Life::Vanished;
        rig.start_balancer(0, disks.0);
        (1..3).for_each(|index| rig.start_worker(index, disks.1));
        rig.run(secs(5));
        rig.workers[2].life = Life::Vanished;
        rig.run(secs(13));
        assert_eq!(rig.deaths(), [worker(2)].into(), "{disks:?}");
    }
}

#[test]
fn of_two_halves_that_grow_only_that_of_the_lowest_address_judges() {
    let mut rig = Rig::new(2, 2);
    rig.run(secs(3));
    rig.cut_off([balancer(1), worker(1), worker(2), worker(3)]);
    rig.run(secs(5));
    (2..8).for_each(|index| rig.start_worker(index, Disk::Empty));
    rig.run(secs(20));
    assert_eq!(rig.deaths(), [worker(1)].into());
    rig.workers[7].life = Life::Vanished;
    rig.run(secs(13));
    assert_eq!(rig.deaths(), [worker(1), worker(7)].into());
}

#[test]
fn a_balancer_that_starts_as_another_leaves_does_not_wait_for_it() {
    let mut rig = Rig::new(3, 5);
    rig.run(secs(3));
    drain_and_switch_off(&mut rig, 2..3);
    rig.start_balancer(3, Disk::Empty);
    rig.run(secs(20));
    (0..5).for_each(|index| rig.workers[index].life = Life::Vanished);
    rig.run(secs(13));
    assert_eq!(rig.deaths(), (0..5).map(worker).collect());
}

#[test]
fn balancers_that_are_replaced_in_quick_turn_pass_on_the_true_size() {
    let mut rig = Rig::new(2, 2);
    rig.run(secs(3));
    for old in 0..4 {
        rig.start_balancer_with(old + 2, Disk::Empty, vec![balancer(old + 1)]);
        rig.run(ms(200));
        drain_and_switch_off(&mut rig, old..old + 1);
        rig.run(ms(200));
    }
    for index in 4..6 {
        rig.start_balancer_with(index, Disk::Kept, vec![balancer(4), balancer(5)]);
        rig.run(secs(1));
    }
    rig.run(secs(15));
    rig.workers[0].life = Life::Vanished;
    rig.run(secs(13));
    assert_eq!(rig.deaths(), [worker(0)].into());
}

#[test]
fn new_balancers_stand_in_for_none_that_was_lately_counted() {
    let mut rig = Rig::new(3, 5);
    rig.run(secs(3));
    drain_and_switch_off(&mut rig, 0..2);
    rig.run(secs(14));
    // Balancer 2 is no seed, and is gone just long enough for the workers not to name it.
    rig.balancers[2].life = Life::Vanished;
    rig.run(secs(4));
    (0..2).for_each(|index| rig.start_balancer(index, Disk::Empty));
    rig.run(secs(1));
    rig.cut_off([balancer(0), balancer(1)]);
    rig.start_balancer(2, Disk::Kept);
    rig.run(secs(30));
    assert!(rig.deaths().is_empty());
}

#[test]
fn a_side_that_has_every_seed_and_loses_every_disk_resets_no_stranger() {
    for restart_after in [None, Some(20)] {
        let mut rig = Rig::busy(4, 5, 30);
        rig.run(secs(2));
        let phones = rig.phones_of(4);
        rig.cut_off([balancer(0), balancer(1), worker(0), OPERATOR]);
        (0..2).for_each(|index| rig.start_balancer(index, Disk::Empty));
        rig.start_worker(0, Disk::Empty);
        if let Some(seconds) = restart_after {
            offer_ids(&mut rig, 0, &phones, seconds);
            rig.start_balancer(0, Disk::Kept);
        }
        offer_ids(&mut rig, 0, &phones, 230);
        assert!(!rig.deaths().contains(&worker(4)), "{restart_after:?}");

        rig.ask(&secrets(), balancer(0), Request::ForgetAbsent);
        offer_ids(&mut rig, 0, &phones, 13);
        assert!(rig.deaths().contains(&worker(4)), "{restart_after:?}");
    }
}

#[test]
fn a_balancer_that_was_restarting_follows_the_operators_word_to_another() {
    let seeds: Vec<_> = (0..4).map(balancer).collect();
    let mut rig = Rig::new(4, 6);
    rig.run(secs(3));
    (0..2).for_each(|index| rig.balancers[index].life = Life::Vanished);
    (3..6).for_each(|index| rig.workers[index].life = Life::Vanished);
    (2..4).for_each(|index| rig.start_balancer_with(index, Disk::Kept, seeds.clone()));
    (0..3).for_each(|index| rig.start_worker(index, Disk::Kept));
    rig.run(secs(5));
    rig.balancers[3].life = Life::Killed;
    rig.run(secs(1));
    rig.ask(&secrets(), balancer(2), Request::ForgetAbsent);
    // The absent ones are still listed when each starts.
    for index in [3, 2, 3] {
        rig.start_balancer_with(index, Disk::Kept, seeds.clone());
        rig.run(secs(20));
        (2..4).for_each(|index| rig.rotate(index));
    }
    rig.workers[0].life = Life::Vanished;
    rig.run(secs(13));
    assert!(rig.deaths().contains(&worker(0)));
}

#[test]
fn a_fleet_that_began_with_no_memory_resets_strangers_once_it_has_one() {
    let mut rig = Rig::new(2, 3);
    (0..2).for_each(|index| rig.start_balancer(index, Disk::Empty));
    (0..3).for_each(|index| rig.start_worker(index, Disk::Empty));
    rig.run(secs(205));
    rig.events.clear();
    rig.connect(18);
    let phones = rig.phones_of(0);
    rig.workers[0].life = Life::Vanished;
    (0..2).for_each(|index| rig.start_balancer(index, Disk::Kept));
    offer_ids(&mut rig, 0, &phones, 14);
    assert_eq!(rig.deaths().first(), Some(&worker(0)));
}
