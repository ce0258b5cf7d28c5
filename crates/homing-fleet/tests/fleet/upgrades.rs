//! Balancers among workers of release 0.2, which cannot say whether a count includes them.

use crate::rig::{Disk, Life, Rig, balancer, secs, worker};

fn fleet(balancers: usize, workers: usize) -> Rig {
    let mut rig = Rig::new(balancers, workers);
    rig.older = (0..16).map(worker).collect();
    rig.run(secs(3));
    rig
}

#[track_caller]
fn assert_rotates_and_judges(rig: &mut Rig, index: usize) {
    rig.run(secs(15));
    assert_eq!(
        rig.balancers[index].core.status(rig.now).rotation_waits,
        None
    );
    rig.events.clear();
    rig.workers[0].life = Life::Vanished;
    rig.run(secs(13));
    assert_eq!(rig.deaths(), [worker(0)].into());
}

#[test]
fn older_backends_count_once_when_the_balancer_that_counted_them_is_lost() {
    let mut rig = fleet(3, 6);
    rig.balancers[2].life = Life::Vanished;
    rig.run(secs(4));
    rig.start_balancer(1, Disk::Empty);
    rig.run(secs(3));
    rig.balancers[0].life = Life::Vanished;
    assert_rotates_and_judges(&mut rig, 1);
}

#[test]
fn older_backends_count_once_when_balancers_restart_while_one_is_lost() {
    for with_backends in [false, true] {
        let mut rig = fleet(3, 6);
        rig.balancers[2].life = Life::Vanished;
        rig.run(secs(4));
        for index in 0..2 {
            rig.start_balancer(index, Disk::Kept);
            if with_backends {
                (0..6).for_each(|index| rig.start_worker(index, Disk::Kept));
            }
            rig.run(secs(1));
        }
        assert_rotates_and_judges(&mut rig, 1);
    }
}

#[test]
fn older_backends_that_start_after_a_count_stand_in_for_none_beyond_a_cut() {
    let mut rig = fleet(3, 5);
    rig.connect(30);
    let phones = rig.phones_of(4);
    rig.cut_off([balancer(2)].into_iter().chain((1..5).map(worker)));
    rig.start_balancer(0, Disk::Empty);
    rig.run(secs(2));
    rig.balancers[1].life = Life::Killed;
    rig.run(secs(4));
    (5..9).for_each(|index| rig.start_worker(index, Disk::Empty));
    rig.events.clear();
    crate::partitions::offer_ids(&mut rig, 0, &phones, 40);
    assert!(!rig.deaths().contains(&worker(4)));
}
