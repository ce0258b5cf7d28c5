//! Whose silence a balancer counts, of the workers that only phones' IDs name.

use homing_fleet::admin::Request;
use homing_fleet::{Event, WorkerConfig};

use crate::partitions::offer_ids;
use crate::rig::{Disk, Life, OPERATOR, Rig, balancer, range, secrets, secs, worker};

/// The only balancer has drained, and the workers list its successor too.
fn after_the_only_balancer_drains(workers: usize) -> Rig {
    let mut rig = Rig::new(1, workers);
    rig.connect(6 * workers);
    rig.run(secs(3));
    rig.balancers[0].core.drain(rig.now, secs(60));
    rig.run(secs(3));
    rig.balancers[0].life = Life::Vanished;
    rig
}

#[test]
fn a_successor_resets_no_stranger_that_a_drained_balancer_may_be_serving() {
    for workers in [2, 4] {
        for restart_after in [None, Some(20), Some(150), Some(250)] {
            let mut rig = after_the_only_balancer_drains(workers);
            let phones = rig.phones_of(1);
            rig.cut_off([balancer(1), worker(0), OPERATOR]);
            rig.start_balancer(0, Disk::Kept);
            rig.start_balancer_with(1, Disk::Empty, vec![balancer(1)]);
            if let Some(seconds) = restart_after {
                offer_ids(&mut rig, 1, &phones, seconds - 10);
                rig.start_worker(0, Disk::Kept);
                offer_ids(&mut rig, 1, &phones, 10);
                rig.start_balancer_with(1, Disk::Kept, vec![balancer(1)]);
            }
            offer_ids(&mut rig, 1, &phones, 40);
            let is_condemned = |rig: &Rig| {
                let mut own = rig.events.iter().filter(|(at, _)| *at == balancer(1));
                own.any(|it| matches!(it.1, Event::Died { worker: at, .. } if at == worker(1)))
            };
            assert!(!is_condemned(&rig), "{workers} {restart_after:?}");

            rig.ask(&secrets(), balancer(1), Request::ForgetAbsent);
            offer_ids(&mut rig, 1, &phones, 13);
            assert!(is_condemned(&rig), "{workers} {restart_after:?}");
        }
    }
}

#[test]
fn a_successor_stands_in_for_no_balancer_that_was_killed() {
    let mut rig = Rig::busy(1, 2, 12);
    rig.run(secs(3));
    let phones = rig.phones_of(1);
    rig.balancers[0].life = Life::Vanished;
    rig.run(secs(5));
    rig.cut_off([balancer(1), worker(0)]);
    rig.start_balancer(0, Disk::Kept);
    rig.start_balancer_with(1, Disk::Empty, vec![balancer(1)]);
    offer_ids(&mut rig, 1, &phones, 40);
    assert!(!rig.deaths().contains(&worker(1)));
}

#[test]
fn a_successor_that_has_heard_the_fleet_counts_a_drained_balancer_for_the_far_side_of_a_cut() {
    let mut rig = after_the_only_balancer_drains(4);
    rig.run(secs(4));
    rig.start_balancer_with(1, Disk::Empty, vec![balancer(1)]);
    rig.run(secs(3));
    rig.cut_off([balancer(1), worker(0)]);
    rig.start_balancer(0, Disk::Kept);
    rig.run(secs(40));
    assert!(!rig.deaths().contains(&worker(1)));
}

#[test]
fn a_successor_with_a_majority_resets_the_phones_of_a_backend_that_was_lost_before_it_started() {
    let mut rig = after_the_only_balancer_drains(4);
    let phones = rig.phones_of(1);
    rig.workers[1].life = Life::Vanished;
    rig.start_balancer_with(1, Disk::Empty, vec![balancer(1)]);
    offer_ids(&mut rig, 1, &phones, 15);
    assert_eq!(rig.deaths(), [worker(1)].into());
}

#[test]
fn balancers_that_restart_on_the_larger_side_spare_the_backends_that_started_beyond_the_cut() {
    for disk in [Disk::Kept, Disk::Empty] {
        let mut rig = Rig::new(3, 3);
        rig.run(secs(3));
        rig.cut_off([balancer(2), worker(3)]);
        let config = WorkerConfig::new(worker(3), range(), vec![balancer(2)]);
        rig.start_worker_with(3, Disk::Empty, config);
        rig.run(secs(5));
        rig.connect(24);
        let phones = rig.phones_of(3);
        (0..2).for_each(|index| rig.start_balancer(index, disk));
        offer_ids(&mut rig, 0, &phones, 30);
        assert!(rig.deaths().is_empty(), "{disk:?}");
    }
}

#[test]
fn the_workers_of_a_large_fleet_tell_new_balancers_of_every_one_that_was_lost() {
    for restart in [false, true] {
        let mut rig = Rig::busy(2, 150, 300);
        rig.run(secs(6));
        rig.phones.iter_mut().for_each(|phone| phone.dark = true);
        (40..150).for_each(|index| rig.workers[index].life = Life::Vanished);
        if restart {
            (0..40).for_each(|index| rig.start_worker(index, Disk::Kept));
        }
        (0..2).for_each(|index| rig.start_balancer(index, Disk::Empty));
        offer_ids(&mut rig, 0, &Vec::from_iter(0..300), 17);
        let deaths = rig.deaths();
        let has_phones = |it: &usize| rig.workers[*it].core.report().sessions > 0;
        let mut lost = (40..150).filter(has_phones);
        assert!(lost.all(|it| deaths.contains(&worker(it))), "{restart}");
    }
}

#[test]
fn a_stranger_that_gets_no_verdict_is_not_asked_about_for_ever() {
    let mut rig = Rig::busy(1, 1, 2);
    rig.phones.iter_mut().for_each(|phone| phone.dark = true);
    rig.workers[0].life = Life::Vanished;
    rig.start_balancer_with(0, Disk::Empty, vec![balancer(0)]);
    rig.start_worker(1, Disk::Empty);
    offer_ids(&mut rig, 0, &[0], 605);
    rig.run(secs(610));
    rig.tape = Some(Vec::new());
    rig.run(secs(2));
    assert!(rig.deaths().is_empty());
    assert!(rig.tape.unwrap().iter().all(|it| it.to != worker(0)));
}
