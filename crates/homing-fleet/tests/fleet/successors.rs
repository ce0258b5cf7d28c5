//! What a node that takes another's place, or its own, knows of those that were there before.

use homing_fleet::WorkerConfig;
use homing_fleet::admin::Request;

use crate::partitions::offer_ids;
use crate::rig::{Disk, Life, OPERATOR, Rig, balancer, ms, range, secrets, secs, worker};
use crate::votes::drain_and_switch_off;

#[test]
fn a_balancer_with_an_empty_disk_learns_of_restarting_seeds_from_the_workers() {
    for (balancers, away) in [(2, 2), (2, 5), (3, 1), (3, 2), (3, 5)] {
        for machines in [Life::Killed, Life::Vanished] {
            let seeds: Vec<_> = (0..balancers).map(balancer).collect();
            let mut rig = Rig::busy(balancers, 2, 12);
            rig.run(secs(3));
            let phones = rig.phones_of(1);
            (1..balancers).for_each(|index| rig.balancers[index].core.drain(rig.now, secs(60)));
            rig.run(secs(2));
            (1..balancers).for_each(|index| rig.balancers[index].life = machines);
            rig.run(secs(away));
            rig.cut_off([balancer(0), worker(0)]);
            for index in 1..balancers {
                rig.start_balancer_with(index, Disk::Kept, seeds.clone());
            }
            rig.start_balancer_with(0, Disk::Empty, seeds);
            offer_ids(&mut rig, 0, &phones, 36);
            let deaths = rig.deaths();
            assert!(
                !deaths.contains(&worker(1)),
                "{balancers} {away} {machines:?}"
            );
        }
    }
}

#[test]
fn a_balancer_with_an_empty_disk_counts_a_restarting_one_whose_address_it_has_lost() {
    for cut_comes_first in [true, false] {
        let mut rig = Rig::busy(2, 2, 12);
        rig.run(secs(3));
        let phones = rig.phones_of(1);
        drain_and_switch_off(&mut rig, 1..2);
        rig.run(secs(3));
        rig.start_balancer_with(0, Disk::Empty, vec![balancer(0)]);
        if !cut_comes_first {
            rig.run(secs(4));
        }
        rig.cut_off([balancer(0), worker(0), OPERATOR]);
        rig.start_balancer(1, Disk::Kept);
        offer_ids(&mut rig, 0, &phones, 36);
        assert!(!rig.deaths().contains(&worker(1)), "{cut_comes_first}");

        rig.ask(&secrets(), balancer(0), Request::ForgetAbsent);
        offer_ids(&mut rig, 0, &phones, 13);
        assert!(rig.deaths().contains(&worker(1)), "{cut_comes_first}");
    }
}

#[test]
fn balancers_that_drain_are_not_awaited_by_successors_at_other_addresses() {
    for balancers in [1, 2] {
        let seeds: Vec<_> = (2..2 + balancers).map(balancer).collect();
        let config = |index| WorkerConfig::new(worker(index), range(), seeds.clone());
        let mut rig = Rig::new(2, 4);
        rig.start_worker_with(0, Disk::Kept, config(0));
        rig.run(secs(3));
        (0..2).for_each(|index| rig.balancers[index].core.drain(rig.now, secs(60)));
        rig.run(secs(3));
        (0..2).for_each(|index| rig.balancers[index].life = Life::Vanished);
        (1..4).for_each(|index| rig.workers[index].life = Life::Vanished);
        for index in 2..2 + balancers {
            rig.start_balancer_with(index, Disk::Empty, seeds.clone());
        }
        (4..7).for_each(|index| rig.start_worker_with(index, Disk::Empty, config(index)));
        rig.run(secs(5));
        rig.workers[4].life = Life::Vanished;
        rig.run(secs(13));
        assert!(rig.deaths().contains(&worker(4)), "{balancers}");
    }
}

#[test]
fn a_short_drain_leaves_no_name_for_a_successor_to_await() {
    for (balancers, grace) in [(1, 0), (1, 200), (1, 900), (2, 10), (2, 200), (2, 900)] {
        let mut rig = Rig::new(balancers, 4);
        let config = WorkerConfig::new(worker(0), range(), (0..3).map(balancer).collect());
        rig.start_worker_with(0, Disk::Kept, config);
        rig.run(secs(3));
        (0..balancers).for_each(|index| rig.balancers[index].core.drain(rig.now, ms(grace)));
        rig.run(ms(grace + 110));
        (0..balancers).for_each(|index| rig.balancers[index].life = Life::Vanished);
        (1..4).for_each(|index| rig.workers[index].life = Life::Vanished);
        rig.run(secs(4));
        rig.start_balancer_with(balancers, Disk::Empty, vec![balancer(balancers)]);
        rig.run(secs(5));
        let rotation = rig.balancers[balancers].core.rotate(rig.now);
        assert_eq!(rotation, Ok(1), "{balancers} {grace}");
    }
}

#[test]
fn a_fleet_that_began_with_no_memory_judges_the_backends_on_its_own_disks() {
    let mut rig = Rig::new(2, 3);
    (0..2).for_each(|index| rig.start_balancer(index, Disk::Empty));
    (0..3).for_each(|index| rig.start_worker(index, Disk::Empty));
    rig.run(secs(5));
    rig.events.clear();
    rig.connect(18);
    let phones = rig.phones_of(0);
    rig.workers[0].life = Life::Vanished;
    (0..2).for_each(|index| rig.start_balancer(index, Disk::Kept));
    offer_ids(&mut rig, 0, &phones, 14);
    assert_eq!(rig.deaths().first(), Some(&worker(0)));
}

#[test]
fn a_backend_that_drained_and_was_replaced_does_not_count_as_silent() {
    for new_one_first in [true, false] {
        let mut rig = Rig::new(3, 1);
        rig.run(secs(3));
        drain_and_switch_off(&mut rig, 1..2);
        rig.run(secs(15));
        if new_one_first {
            rig.start_worker(1, Disk::Empty);
            rig.run(secs(1));
        }
        rig.workers[0].core.drain(rig.now, ms(500));
        rig.run(secs(1));
        rig.workers[0].life = Life::Vanished;
        if !new_one_first {
            rig.start_worker(1, Disk::Empty);
        }
        rig.run(secs(3));
        rig.workers[1].life = Life::Vanished;
        rig.run(secs(7));
        assert!(rig.balancers[0].core.is_ready(), "{new_one_first}");
        rig.run(secs(6));
        assert!(rig.deaths().contains(&worker(1)), "{new_one_first}");
    }
}

#[test]
fn a_lost_balancer_is_listed_after_the_others_restart() {
    let lost = |rig: &Rig| {
        let nodes = rig.balancers[0].core.nodes(rig.now).into_iter();
        Vec::from_iter(nodes.filter(|it| it.suspect).map(|it| it.address))
    };
    let mut rig = Rig::new(3, 3);
    rig.run(secs(3));
    rig.balancers[2].life = Life::Vanished;
    for index in 0..2 {
        rig.run(secs(14));
        rig.start_balancer(index, Disk::Kept);
    }
    rig.run(secs(14));
    assert_eq!(lost(&rig), [balancer(2)]);
    rig.ask(&secrets(), balancer(0), Request::ForgetAbsent);
    assert_eq!(lost(&rig), []);
}

/// Starts a balancer at a new address, and then drains `old`. The lost balancer 0 is no longer listed.
fn replace(rig: &mut Rig, old: usize) {
    let new = rig.balancers.len();
    rig.start_balancer_with(new, Disk::Empty, vec![balancer(old), balancer(new - 1)]);
    rig.run(secs(1));
    drain_and_switch_off(rig, old..old + 1);
}

#[test]
fn balancers_that_are_replaced_while_one_is_lost_do_not_count_as_silent() {
    for rounds in 1..5 {
        let mut rig = Rig::new(3, 3);
        rig.run(secs(3));
        rig.balancers[0].life = Life::Vanished;
        rig.run(secs(4));
        (1..=2 * rounds).for_each(|old| replace(&mut rig, old));
        rig.run(secs(5));
        for node in &rig.balancers[2 * rounds + 1..] {
            assert_eq!(node.core.status(rig.now).rotation_waits, None, "{rounds}");
        }
    }
}

#[test]
fn a_balancer_that_is_replaced_after_losses_and_a_restart_does_not_count_as_silent() {
    let mut rig = Rig::busy(3, 3, 18);
    rig.run(secs(3));
    let phones = rig.phones_of(0);
    rig.balancers[0].life = Life::Vanished;
    rig.run(secs(2));
    rig.workers[0].life = Life::Vanished;
    (1..3).for_each(|index| rig.start_balancer(index, Disk::Kept));
    rig.run(secs(1));
    replace(&mut rig, 2);
    offer_ids(&mut rig, 3, &phones, 20);
    assert_eq!(rig.deaths(), [worker(0)].into());
}

#[test]
fn replaced_balancers_that_start_again_beyond_a_cut_count_for_its_far_side() {
    for (rounds, workers, near) in [(1, 3, 1), (2, 3, 1), (1, 5, 2), (2, 5, 2), (3, 5, 2)] {
        let mut rig = Rig::busy(3, workers, 30);
        rig.run(secs(3));
        let phones = rig.phones_of(workers - 1);
        rig.balancers[0].life = Life::Vanished;
        rig.run(secs(4));
        (1..=2 * rounds).for_each(|old| replace(&mut rig, old));
        let successors = [2 * rounds + 1, 2 * rounds + 2];
        rig.cut_off((successors.map(balancer).into_iter()).chain((0..near).map(worker)));
        (0..3).for_each(|index| rig.start_balancer(index, Disk::Kept));
        offer_ids(&mut rig, successors[1], &phones, 40);
        assert!(
            !rig.deaths().contains(&worker(workers - 1)),
            "{rounds} {workers}"
        );
    }
}
