//! Rotating the key.

use homing_fleet::admin::decode_id;
use homing_fleet::balancer::Discard;
use homing_fleet::{Action, Event, State, Wait};
use homing_quic::CloseReason;

use crate::rig::{Disk, Life, Rig, balancer, ms, range, secrets, secs, worker};

pub fn routes(rig: &mut Rig, packet: &[u8]) -> bool {
    rig.arrive(0, rig.phones[0].address(0), packet) != Action::Drop(Discard::InvalidId)
}

#[test]
fn twenty_rotations_end_no_session_and_retire_the_old_keys() {
    let mut rig = Rig::busy(2, 3, 12);
    let first = rig.phones[0].last_sent.clone();
    for epoch in 1..=20 {
        rig.rotate(epoch as usize % 2);
        assert_eq!(routes(&mut rig, &first), epoch < 7, "in epoch {epoch}");
        rig.phones[1].session.migrate(rig.now, epoch);
    }
    rig.assert_flowing();
    for phone in &rig.phones {
        let id = decode_id(&secrets(), &range(), 20, phone.id()).unwrap();
        assert_eq!((id.epoch, id.worker), (20, worker(phone.owner.unwrap())));
    }
    assert_eq!(rig.dropped, 0);
}

#[test]
fn a_rotation_waits_for_a_phone_without_coverage() {
    let mut rig = Rig::busy(2, 2, 4);
    rig.phones[0].dark = true;
    (0..6).for_each(|_| rig.rotate(0));
    rig.run(secs(100));
    let wait = rig.balancers[0].core.rotate(rig.now);
    let node = worker(rig.phones[0].owner.unwrap());
    assert_eq!(wait, Err(Wait::InUse { epoch: 0, node }));
    rig.phones[0].dark = false;
    rig.assert_flowing();
    rig.rotate(0);
}

#[test]
fn a_rotation_waits_for_a_dead_owners_phones_even_after_every_balancer_restarts() {
    let mut rig = Rig::busy(2, 3, 12);
    let phone = rig.phones_of(0)[0];
    rig.phones[phone].dark = true;
    rig.workers[0].life = Life::Killed;
    (0..6).for_each(|_| rig.rotate(0));
    (0..2).for_each(|index| rig.start_balancer(index, Disk::Empty));
    rig.run(secs(100));
    assert!(matches!(
        rig.balancers[1].core.rotate(rig.now),
        Err(Wait::Held { epoch: 0, .. })
    ));
    rig.phones[phone].dark = false;
    rig.run(secs(6));
    assert_eq!(
        rig.phones[phone].session.close_reason(),
        Some(&CloseReason::Reset)
    );
    rig.run(secs(96));
    assert_eq!(rig.balancers[1].core.rotate(rig.now), Ok(7));
}

#[test]
fn a_balancer_in_a_minority_does_not_rotate() {
    let mut rig = Rig::new(2, 3);
    rig.cut_off([balancer(0), worker(0)]);
    rig.run(secs(2));
    assert_eq!(rig.balancers[0].core.rotate(rig.now), Err(Wait::NoQuorum));
}

#[test]
fn the_epoch_rises_once_a_period_however_often_balancers_restart() {
    let mut rig = Rig::busy(3, 2, 2);
    rig.rotate_every = Some(secs(20));
    for _ in 0..10 {
        (0..3).for_each(|index| rig.start_balancer(index, Disk::Empty));
        rig.run(secs(7));
    }
    assert!(
        rig.balancers
            .iter()
            .all(|node| node.core.report().epoch == 3)
    );
    rig.assert_flowing();
}

#[test]
fn an_overdue_rotation_says_why_it_waits() {
    let mut rig = Rig::busy(1, 1, 1);
    rig.phones[0].dark = true;
    rig.rotate_every = Some(secs(1));
    rig.start_balancer(0, Disk::Kept);
    rig.run(secs(20));
    let waits = Event::RotationWaits(Wait::InUse {
        epoch: 0,
        node: worker(0),
    });
    assert_eq!(
        rig.events
            .iter()
            .filter(|(_, event)| *event == waits)
            .count(),
        1
    );
    assert_eq!(rig.balancers[0].core.report().epoch, 6);
}

#[test]
fn a_worker_with_an_old_disk_mints_nothing_until_it_has_caught_up() {
    let mut rig = Rig::new(2, 1);
    (0..10).for_each(|_| rig.rotate(0));
    rig.cut_off([worker(0)]);
    rig.start_worker(0, Disk::Old);
    rig.run(secs(5));
    assert_eq!(rig.workers[0].core.state(), State::Starting);
    rig.heal();
    rig.run(ms(200));
    rig.connect(1);
    assert_eq!(
        decode_id(&secrets(), &range(), 10, rig.phones[0].id())
            .unwrap()
            .epoch,
        10
    );
}

#[test]
fn a_ticket_from_one_worker_resumes_at_another_after_a_rotation() {
    let mut rig = Rig::busy(2, 1, 1);
    rig.run(secs(1));
    assert!(!rig.phones[0].session.is_resumed());
    rig.workers[0].life = Life::Killed;
    rig.start_worker(1, Disk::Empty);
    rig.run(secs(1));
    rig.rotate(0);
    rig.connect(1);
    assert_eq!(
        (rig.phones[1].owner, rig.phones[1].session.is_resumed()),
        (Some(1), true)
    );
}

#[test]
fn a_ticket_does_not_outlive_its_key_or_the_rules_for_clients() {
    for rotations in [0, 7] {
        let mut rig = Rig::busy(1, 1, 1);
        rig.run(secs(1));
        (0..rotations).for_each(|_| rig.rotate(0));
        if rotations == 0 {
            rig.workers[0]
                .core
                .set_ticket_context(b"another authority".into());
        }
        rig.connect(1);
        assert!(!rig.phones[1].session.is_resumed());
    }
}

#[test]
fn a_rotation_waits_for_a_phone_that_missed_a_drains_close() {
    let mut rig = Rig::busy(2, 2, 8);
    let phone = rig.phones_of(0)[0];
    rig.phones[phone].dark = true;
    (0..6).for_each(|_| rig.rotate(0));
    rig.workers[0].core.drain(rig.now, ms(100));
    rig.run(secs(2));
    assert!(matches!(
        rig.balancers[0].core.rotate(rig.now),
        Err(Wait::Held { epoch: 0, .. })
    ));
}

#[test]
fn a_rotation_waits_for_a_paused_worker_that_restarts_made_every_balancer_forget() {
    for gap in [ms(0), ms(1500)] {
        let mut rig = Rig::busy(2, 3, 12);
        let phone = rig.phones_of(0)[0];
        rig.phones[phone].dark = true;
        (0..6).for_each(|_| rig.rotate(0));
        rig.workers[0].life = Life::Paused;
        for index in 0..2 {
            rig.start_balancer(index, Disk::Empty);
            rig.run(gap);
        }
        rig.run(secs(2));
        assert!(matches!(
            rig.balancers[0].core.rotate(rig.now),
            Err(Wait::Held { epoch: 0, .. })
        ));
    }
}

#[test]
fn a_lone_balancer_with_an_empty_disk_tells_an_old_fleet_from_a_new_one() {
    for others_restart in [true, false] {
        let mut rig = Rig::busy(1, 3, 12);
        rig.phones.iter_mut().for_each(|phone| phone.dark = true);
        rig.workers[0].life = Life::Paused;
        rig.start_balancer(0, Disk::Empty);
        if others_restart {
            (1..3).for_each(|index| rig.start_worker(index, Disk::Kept));
        } else {
            // The only heartbeats are those of new workers.
            rig.lose = Box::new(|sent| {
                sent.is_control() && (1..3).any(|index| sent.from == worker(index))
            });
            (3..8).for_each(|index| rig.start_worker(index, Disk::Empty));
        }
        rig.run(secs(2));
        (0..6).for_each(|_| rig.rotate(0));
        assert!(matches!(
            rig.balancers[0].core.rotate(rig.now),
            Err(Wait::Held { epoch: 0, .. })
        ));
    }
}

#[test]
fn a_routine_rotation_moves_five_sessions_a_second_and_in_the_end_all() {
    let mut rig = Rig::busy(2, 1, 60);
    let renewed = |rig: &Rig| {
        let epoch = |id| decode_id(&secrets(), &range(), 1, id).unwrap().epoch;
        rig.phones
            .iter()
            .filter(|phone| epoch(phone.id()) == 1)
            .count()
    };
    rig.rotate(0);
    rig.run(secs(3));
    assert!((10..=25).contains(&renewed(&rig)), "{}", renewed(&rig));
    rig.run(secs(10));
    assert_eq!(renewed(&rig), 60);
}

#[test]
fn rotations_that_reach_a_worker_as_one_step_still_hurry_its_renewal() {
    let mut rig = Rig::busy(1, 1, 200);
    for _ in 0..6 {
        rig.balancers[0].core.rotate(rig.now).unwrap();
    }
    assert!(rig.balancers[0].core.rotate(rig.now).is_err());
    rig.run(secs(2));
    assert_eq!(rig.balancers[0].core.rotate(rig.now), Ok(7));
}

#[test]
fn balancers_that_all_lost_the_epoch_wait_for_a_paused_worker() {
    for disk in [Disk::Old, Disk::Empty] {
        let mut rig = Rig::busy(3, 2, 6);
        (0..9).for_each(|_| rig.rotate(0));
        (0..2).for_each(|index| rig.workers[index].life = Life::Paused);
        (0..3).for_each(|index| rig.start_balancer(index, disk));
        // One that drains before it has caught up is no witness either.
        rig.balancers[2].core.drain(rig.now, secs(5));
        rig.run(secs(25));
        for node in &rig.balancers[..2] {
            assert_eq!(node.core.state(), State::Starting, "{disk:?}");
        }
        (0..2).for_each(|index| rig.workers[index].life = Life::Running);
        rig.until(secs(1), "they serve", |rig| {
            rig.balancers[..2].iter().all(|node| node.core.is_ready())
        });
        rig.assert_flowing();
        assert_eq!((rig.dropped, rig.deaths().len()), (0, 0));
    }
}

#[test]
fn a_worker_does_not_catch_up_from_a_balancer_that_never_did() {
    let mut rig = Rig::new(2, 1);
    (0..9).for_each(|_| rig.rotate(0));
    rig.balancers[1].life = Life::Paused;
    rig.start_balancer(0, Disk::Old);
    rig.balancers[0].core.drain(rig.now, secs(5));
    rig.start_worker(0, Disk::Old);
    rig.run(secs(2));
    assert_eq!(rig.workers[0].core.state(), State::Starting);
}

#[test]
fn balancers_that_restart_after_every_backend_died_still_reset_its_phones() {
    for restarted in [0..1, 0..2] {
        let mut rig = Rig::busy(2, 2, 4);
        (0..9).for_each(|_| rig.rotate(0));
        rig.phones.iter_mut().for_each(|phone| phone.dark = true);
        (0..2).for_each(|index| rig.workers[index].life = Life::Killed);
        (restarted.clone()).for_each(|index| rig.start_balancer(index, Disk::Kept));
        rig.run(secs(2));
        assert_eq!(
            rig.balancers[0].core.state() == State::Unfit,
            restarted.len() == 1
        );
        // As from a router that has no ready balancer, and so uses them all.
        let (from, packet) = (rig.phones[0].address(0), rig.phones[0].last_sent.clone());
        rig.arrive(0, from, &packet);
        for _ in 0..2 {
            rig.run(ms(500));
            rig.arrive(0, from, &packet);
        }
        let answer = rig.arrive(0, from, &packet);
        assert!(matches!(answer, Action::ToPhone { .. }), "{answer:?}");

        rig.start_worker(2, Disk::Empty);
        rig.phones.iter_mut().for_each(|phone| phone.dark = false);
        rig.until(secs(5), "every phone is reset", |rig| {
            let mut reasons = rig.phones.iter().map(|phone| phone.session.close_reason());
            reasons.all(|reason| reason == Some(&CloseReason::Reset))
        });
    }
}

#[test]
fn a_balancer_that_is_heard_again_holds_up_no_rotation() {
    let mut rig = Rig::busy(3, 3, 12);
    rig.lose = Box::new(|sent| sent.is_control() && [sent.from, sent.to].contains(&balancer(0)));
    rig.run(secs(10));
    rig.heal();
    (0..10).for_each(|_| rig.rotate(1));
    rig.assert_flowing();
}

#[test]
fn a_fleet_that_has_lost_every_disk_keeps_the_keys_of_phones_that_are_quiet() {
    let mut rig = Rig::busy(1, 1, 2);
    rig.phones.iter_mut().for_each(|phone| phone.dark = true);
    rig.start_balancer(0, Disk::Empty);
    rig.workers[0].life = Life::Paused;
    rig.start_worker(1, Disk::Empty);
    rig.run(secs(2));
    for _ in 0..10 {
        let _ = rig.balancers[0].core.rotate(rig.now);
        rig.run(ms(600));
    }
    assert_eq!(rig.balancers[0].core.report().epoch, 6);
    rig.workers[0].life = Life::Running;
    rig.phones.iter_mut().for_each(|phone| phone.dark = false);
    rig.assert_flowing();
}

#[test]
fn a_balancer_that_finds_the_lost_epoch_tells_the_others_at_once() {
    for phase in 0..5 {
        let mut rig = Rig::new(2, 1);
        (0..9).for_each(|_| rig.rotate(0));
        rig.connect(1);
        let old = rig.phones.remove(0);
        (0..2).for_each(|index| rig.start_balancer(index, Disk::Empty));
        rig.start_worker(0, Disk::Empty);
        rig.run(ms(1000 + 100 * phase));
        rig.arrive(0, old.address(0), &old.last_sent);
        rig.run(ms(10));
        assert_eq!(rig.balancers[1].core.report().epoch, 9);
    }
}

#[test]
fn a_rotation_drops_no_key_while_a_worker_cannot_say_which_it_uses() {
    let mut rig = Rig::new(1, 1);
    (0..8).for_each(|_| rig.rotate(0));

    rig.start_worker(1, Disk::Empty);
    rig.run(secs(1));
    rig.connect(8);
    rig.phones_of(1);
    rig.lose = Box::new(|sent| sent.is_control() && sent.from == worker(1));
    rig.start_balancer(0, Disk::Kept);
    rig.run(secs(205));
    rig.run(ms(100));
    assert!(rig.balancers[0].core.rotate(rig.now).is_err());
    rig.heal();
    rig.run(secs(1));
    assert!(rig.balancers[0].core.rotate(rig.now).is_ok());
}
