//! No node stands in for a backend beyond a cut, at a balancer that has never heard that backend.

use crate::neighbours::{assert_counts, count, settled};
use crate::partitions::offer_ids;
use crate::rig::{Disk, Life, Rig, balancer, ms, secs, worker};

/// As an operator does it. The balancer is ready again afterwards.
fn restart(rig: &mut Rig, index: usize, grace: u64) {
    rig.balancers[index].core.drain(rig.now, secs(grace));
    rig.run(secs(grace) + ms(200));
    rig.balancers[index].life = Life::Killed;
    rig.run(ms(500));
    rig.start_balancer(index, Disk::Kept);
    rig.run(secs(1));
}

#[test]
fn a_rolling_restart_gives_half_of_a_fleet_no_majority() {
    for (workers, grace) in [(2, 2), (2, 15), (4, 2), (4, 15)] {
        let mut rig = Rig::busy(4, workers, 24);
        rig.run(secs(3));
        let phones = rig.phones_of(workers - 1);
        rig.cut_off((0..2).map(balancer).chain((0..workers / 2).map(worker)));
        rig.run(secs(3));
        (0..2).for_each(|index| restart(&mut rig, index, grace));
        offer_ids(&mut rig, 0, &phones, 30);
        assert_eq!(rig.deaths(), [].into(), "{workers} {grace}");
    }
}

#[test]
fn a_rolling_restart_leaves_no_backend_beyond_a_cut_out_of_the_count() {
    for (after, grace) in [(3, 2), (3, 15), (20, 2), (20, 15)] {
        println!("{after} {grace}");
        let mut rig = settled(3, 3);
        rig.cut_off([balancer(2), worker(2)]);
        rig.run(secs(after));
        (0..2).for_each(|index| restart(&mut rig, index, grace));
        assert_counts(&mut rig, 45, &[0, 1], &[None, Some(3)]);
        rig.heal();
        rig.until(secs(16), "a count", |rig| count(rig) == Some(3));
    }
}

#[test]
fn a_rolling_restart_beside_a_lost_balancer_ends_in_a_count_and_verdicts() {
    for grace in [2, 15] {
        let mut rig = settled(3, 3);
        rig.balancers[2].life = Life::Vanished;
        (0..4).for_each(|turn| restart(&mut rig, turn % 2, grace));
        rig.until(secs(30), "a count", |rig| count(rig) == Some(3));
        rig.workers[2].life = Life::Vanished;
        rig.run(secs(13));
        assert_eq!(rig.deaths(), [worker(2)].into(), "{grace}");
    }
}

#[test]
fn a_balancer_that_has_crashed_stands_in_for_no_backend() {
    let mut rig = settled(4, 5);
    rig.cut_off([balancer(3), worker(4)]);
    rig.balancers[2].life = Life::Killed;
    rig.run(secs(20));
    rig.start_balancer(0, Disk::Kept);
    assert_counts(&mut rig, 45, &[0, 1], &[None, Some(5)]);
}

#[test]
fn new_backends_stand_in_for_none_beyond_a_cut() {
    for (restarted, disk) in [(1, Disk::Kept), (2, Disk::Kept), (2, Disk::Empty)] {
        println!("{restarted} {disk:?}");
        let mut rig = settled(3, 3);
        rig.cut_off([balancer(2), worker(2)]);
        rig.run(secs(5));
        (0..restarted).for_each(|index| rig.start_balancer(index, disk));
        rig.run(secs(20));
        (3..5).for_each(|index| rig.start_worker(index, Disk::Empty));
        assert_counts(&mut rig, 45, &[0, 1], &[None, Some(5)]);
        rig.heal();
        rig.until(secs(16), "a count", |rig| count(rig) == Some(5));
    }
}

#[test]
fn a_backend_that_returns_is_counted_once_though_a_balancer_is_lost() {
    let mut rig = settled(2, 4);
    (rig.balancers[1].life, rig.workers[3].life) = (Life::Vanished, Life::Vanished);
    rig.start_balancer(0, Disk::Kept);
    rig.run(secs(20));
    rig.start_worker(3, Disk::Kept);
    rig.until(secs(16), "a count", |rig| count(rig) == Some(4));
}

#[test]
fn a_backend_that_restarts_just_after_a_balancer_stands_in_for_no_other() {
    for (grace, away) in [(1, 1000), (15, 700), (15, 1000), (15, 1300)] {
        println!("{grace} {away}");
        let mut rig = settled(3, 3);
        rig.cut_off([balancer(2), worker(2)]);
        rig.run(secs(15));
        restart(&mut rig, 0, grace);
        rig.workers[1].core.drain(rig.now, ms(300));
        rig.run(ms(600));
        rig.workers[1].life = Life::Killed;
        rig.run(ms(away));
        rig.start_worker(1, Disk::Kept);
        rig.run(secs(2));
        assert_counts(&mut rig, 45, &[0], &[None, Some(3)]);
    }
}

#[test]
fn a_listed_balancer_that_does_not_run_stands_in_for_no_backend() {
    for apart in [0, 13] {
        println!("{apart}");
        let mut rig = settled(3, 3);
        let seeds: Vec<_> = (0..4).map(balancer).collect();
        rig.cut_off([balancer(2), worker(2)]);
        rig.run(secs(5));
        (0..2).for_each(|index| rig.balancers[index].life = Life::Killed);
        rig.run(secs(14));
        rig.start_balancer_with(0, Disk::Kept, seeds.clone());
        rig.run(secs(apart));
        rig.start_balancer_with(1, Disk::Kept, seeds);
        rig.run(secs(3));
        assert_counts(&mut rig, 45, &[0, 1], &[None, Some(3)]);
        rig.heal();
        rig.until(secs(16), "a count", |rig| count(rig) == Some(3));
    }
}

/// Starts a balancer at a new address, which lists only `old`, and then drains that one.
fn replace(rig: &mut Rig, old: usize) {
    rig.start_balancer_with(rig.balancers.len(), Disk::Empty, vec![balancer(old)]);
    rig.run(secs(1));
    rig.balancers[old].core.drain(rig.now, secs(3));
    rig.run(secs(3) + ms(200));
    rig.balancers[old].life = Life::Killed;
}

/// Balancer 1 has crashed. Balancer 2 never learns its address, and has replaced balancer 0.
fn replaced_after_a_crash() -> Rig {
    let mut rig = settled(2, 3);
    rig.balancers[1].life = Life::Killed;
    rig.run(secs(20));
    replace(&mut rig, 0);
    rig.run(secs(16));
    rig
}

#[test]
fn a_crashed_balancer_is_no_lost_backend_to_a_successor() {
    assert_counts(&mut replaced_after_a_crash(), 30, &[0, 1, 2], &[Some(3)]);
}

#[test]
fn a_successor_does_not_pass_a_crashed_balancer_on_as_a_backend() {
    let mut rig = replaced_after_a_crash();
    rig.start_balancer_with(3, Disk::Empty, vec![balancer(2)]);
    rig.run(ms(1500));
    rig.balancers[2].life = Life::Vanished;
    rig.run(secs(30));
    assert_counts(&mut rig, 30, &[0, 1, 2], &[Some(3)]);
}

#[test]
fn the_balancers_of_an_old_count_stand_in_for_no_backend_of_a_later_one() {
    let mut rig = settled(4, 3);
    rig.balancers[0].life = Life::Killed;
    rig.balancers[3].core.drain(rig.now, secs(1));
    rig.run(secs(2));
    rig.balancers[3].life = Life::Killed;
    rig.start_worker(3, Disk::Empty);
    rig.run(secs(20));
    rig.cut_off([balancer(2), worker(3)]);
    rig.balancers[1].life = Life::Killed;
    rig.start_balancer(0, Disk::Kept);
    rig.run(secs(3));
    assert_counts(&mut rig, 45, &[0, 1, 2], &[None, Some(4)]);
    rig.heal();
    rig.until(secs(16), "a count", |rig| count(rig) == Some(4));
}

/// Balancers 0 and 1 have lost the address of the one beyond a cut, and have restarted since.
fn restarted_after_losing_disks() -> Rig {
    let mut rig = settled(3, 3);
    rig.cut_off([balancer(2), worker(2)]);
    rig.run(secs(15));
    for disk in [Disk::Empty, Disk::Kept] {
        for index in 0..2 {
            rig.start_balancer(index, disk);
            rig.run(secs(2));
        }
        assert_counts(&mut rig, 40, &[0, 1], &[None, Some(3)]);
    }
    rig
}

#[test]
fn balancers_that_lost_their_disks_miss_a_zone_until_it_is_back_or_long_gone() {
    let mut rig = restarted_after_losing_disks();
    rig.heal();
    rig.until(secs(16), "a count", |rig| count(rig) == Some(3));

    let mut rig = restarted_after_losing_disks();
    (rig.balancers[2].life, rig.workers[2].life) = (Life::Vanished, Life::Vanished);
    rig.until(secs(620), "a count", |rig| count(rig) == Some(2));
}

#[test]
fn new_balancers_stand_in_for_none_beyond_a_cut() {
    let mut rig = settled(2, 5);
    rig.cut_off([balancer(1), worker(4)]);
    rig.run(secs(15));
    rig.balancers[0].life = Life::Killed;
    let seeds = vec![balancer(0), balancer(2), balancer(3)];
    (2..4).for_each(|index| rig.start_balancer_with(index, Disk::Empty, seeds.clone()));
    rig.start_balancer_with(0, Disk::Empty, seeds);
    assert_counts(&mut rig, 45, &[0, 1], &[None, Some(5)]);
    rig.heal();
    rig.until(secs(16), "a count", |rig| count(rig) == Some(5));
}

/// Balancer 2 sees just what it sees when balancer 1 has crashed and the backend's machine is off.
#[test]
fn successors_miss_a_backend_that_follows_an_unknown_balancer_beyond_a_cut() {
    let mut rig = settled(2, 3);
    rig.cut_off([balancer(1)]);
    rig.run(secs(20));
    replace(&mut rig, 0);
    rig.run(secs(16));
    rig.cut_off([balancer(1), worker(2)]);
    rig.run(secs(17));
    assert_eq!(rig.deaths(), [worker(2)].into());
    replace(&mut rig, 2);
    assert_counts(&mut rig, 45, &[0, 1], &[None, Some(3)]);
}
