//! Old phones are reset after every disk is lost, whatever comes to a balancer before them.

use homing_fleet::Action;
use homing_fleet::balancer::Discard;

use crate::epochs::routes;
use crate::rig::{Disk, Life, Rig, balancer, ms, secs, worker};

/// Its one phone is dark.
fn fleet_that_lost_its_disks() -> Rig {
    let mut rig = Rig::new(2, 1);
    (0..10).for_each(|_| rig.rotate(0));
    rig.connect(1);
    rig.phones[0].dark = true;
    rig.run(ms(100));
    (0..2).for_each(|index| rig.start_balancer(index, Disk::Empty));
    rig.start_worker(0, Disk::Empty);
    rig
}

fn send_junk(rig: &mut Rig, label: u8) {
    let junk = [&[0x40, label << 5 | 16][..], &rig.seed(), &[0; 20]].concat();
    let action = rig.arrive(0, rig.phones[0].address(0), &junk);
    assert_eq!(action, Action::Drop(Discard::InvalidId));
}

#[track_caller]
fn assert_is_reset(rig: &mut Rig) {
    rig.phones[0].dark = false;
    rig.until(secs(5), "a reset", |rig| {
        rig.phones[0].session.close_reason().is_some()
    });
}

#[test]
fn a_balancer_that_starts_after_new_sessions_began_finds_the_epoch() {
    let mut rig = fleet_that_lost_its_disks();
    rig.balancers[0].life = Life::Killed;
    rig.connect(2);
    rig.run(secs(1));
    rig.start_balancer(0, Disk::Empty);
    rig.run(secs(1));
    assert_is_reset(&mut rig);
}

#[test]
fn junk_uses_up_no_search() {
    for owner_returns in [true, false] {
        let mut rig = fleet_that_lost_its_disks();
        if !owner_returns {
            rig.workers[0].life = Life::Killed;
            rig.start_worker(1, Disk::Empty);
        }
        for round in 0..2000_u32 {
            send_junk(&mut rig, (round % 7) as u8);
            rig.run(ms(u64::from(round % 10 == 0) * 5));
        }
        assert_eq!(rig.balancers[0].core.report().epoch, 0);
        assert_is_reset(&mut rig);
        // After so many searches, only an ID that names a running worker is beyond chance.
        assert_eq!(
            rig.balancers[0].core.report().epoch,
            if owner_returns { 10 } else { 0 }
        );
    }
}

#[test]
fn junk_just_ahead_of_each_of_a_phones_packets_does_not_keep_it_waiting() {
    for (is_replayed, rounds) in [(false, 2), (true, 5)] {
        let mut rig = fleet_that_lost_its_disks();
        rig.run(secs(2));
        let (from, packet) = (rig.phones[0].address(0), rig.phones[0].last_sent.clone());
        let mut last = Action::Held;
        for _ in 0..rounds {
            if is_replayed {
                rig.rng.seed(7);
            }
            (0..400).for_each(|nth| send_junk(&mut rig, (nth % 7) as u8));
            last = rig.arrive(0, from, &packet);
            rig.run(ms(300));
        }
        assert!(!matches!(last, Action::Drop(_)), "{is_replayed}");
    }
}

#[test]
fn one_packet_that_may_be_junk_names_no_worker() {
    let mut rig = fleet_that_lost_its_disks();
    rig.workers[0].life = Life::Killed;
    rig.start_worker(1, Disk::Empty);
    rig.run(secs(2));
    (0..50).for_each(|label| send_junk(&mut rig, label % 7));
    for dead in [0, 1] {
        rig.arrive(
            0,
            rig.phones[0].address(0),
            &rig.phones[0].last_sent.clone(),
        );
        rig.run(secs(2));
        assert_eq!(rig.deaths().len(), dead);
    }
}

#[test]
fn ids_of_a_dropped_epoch_route_only_while_a_balancer_may_be_beyond_a_cut() {
    let mut rig = Rig::busy(3, 3, 1);
    // What a backend would mint if it and a balancer had lost their disks there.
    let packet = rig.phones[0].last_sent.clone();
    (0..10).for_each(|_| rig.rotate(0));
    rig.run(secs(200));
    assert!(!routes(&mut rig, &packet));
    rig.cut_off([balancer(2)]);
    rig.run(secs(4));
    assert!(routes(&mut rig, &packet));
    rig.heal();
    rig.run(secs(2));
    assert!(!routes(&mut rig, &packet));
}

#[test]
fn ids_of_a_dropped_epoch_route_while_the_worker_that_minted_them_is_paused() {
    let mut rig = Rig::new(2, 1);
    (0..10).for_each(|_| rig.rotate(0));
    rig.cut_off([balancer(0), worker(0)]);
    rig.start_balancer(0, Disk::Empty);
    rig.start_worker(0, Disk::Empty);
    rig.until(secs(30), "it serves", |rig| {
        rig.balancers[0].core.is_ready()
    });
    rig.run(secs(5));
    rig.connect(1);
    rig.run(secs(1));
    let packet = rig.phones[0].last_sent.clone();
    rig.workers[0].life = Life::Paused;
    assert_eq!(rig.balancers[0].core.report().epoch, 0);
    rig.heal();
    rig.run(secs(6));
    assert!(rig.balancers[0].core.report().epoch >= 10);
    assert!(routes(&mut rig, &packet));
}

/// Whether an old phone is reset within 2 s, beside so many unknown IDs in each 100 ms, which all come twice.
fn is_reset_beside_junk(ids: usize) -> bool {
    let mut rig = fleet_that_lost_its_disks();
    rig.run(secs(2));
    let (from, packet) = (rig.phones[0].address(0), rig.phones[0].last_sent.clone());
    (0..20).any(|_| {
        let seed = rig.rng.get_seed();
        for _ in 0..2 {
            rig.rng.seed(seed);
            (0..ids).for_each(|nth| send_junk(&mut rig, (nth % 7) as u8));
        }
        let action = rig.arrive(0, from, &packet);
        rig.run(ms(100));
        !matches!(action, Action::Drop(_))
    })
}

#[test]
#[should_panic = "P2"]
fn junk_that_comes_twice_does_not_keep_an_old_phone_waiting() {
    assert!(is_reset_beside_junk(400));
    assert!(is_reset_beside_junk(2500), "P2 is broken");
}
