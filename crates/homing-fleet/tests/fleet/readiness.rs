//! A balancer that is ready can route, and the fleet is never left without one that can.

use homing_fleet::{Action, State};

use crate::partitions::{is_between, ready};
use crate::rig::{Disk, Life, Rig, balancer, ms, secs, worker};

#[track_caller]
fn assert_settles(rig: &mut Rig, expected: &[bool]) {
    rig.until(secs(8), "readiness", |rig| ready(rig) == expected);
    for _ in 0..200 {
        rig.run(ms(100));
        assert_eq!(ready(rig), expected);
    }
}

#[track_caller]
fn assert_all_serve_once_healed(rig: &mut Rig) {
    rig.assert_flowing();
    rig.heal();
    rig.until(secs(1), "all serve", |rig| !ready(rig).contains(&false));
    rig.assert_flowing();
}

#[test]
fn two_balancers_that_are_cut_off_together_stand_aside() {
    for restarts in [false, true] {
        let mut rig = Rig::busy(5, 3, 15);
        rig.run(secs(2));
        rig.cut_off([balancer(3), balancer(4)]);
        if restarts {
            rig.start_balancer(4, Disk::Kept);
            rig.run(secs(2));
        }
        assert_settles(&mut rig, &[true, true, true, false, false]);
        assert_all_serve_once_healed(&mut rig);
    }
}

#[test]
fn a_balancer_that_can_receive_and_not_send_stands_aside() {
    for restarts in [false, true] {
        let mut rig = Rig::busy(3, 3, 9);
        rig.lose = Box::new(|sent| sent.from == balancer(2));
        if restarts {
            rig.start_balancer(2, Disk::Kept);
            rig.run(secs(2));
        }
        assert_settles(&mut rig, &[true, true, false]);
        assert_all_serve_once_healed(&mut rig);
    }
}

#[test]
fn balancers_whose_backends_have_all_died_stay_to_reset_their_phones() {
    for life in [Life::Killed, Life::Vanished] {
        let mut rig = Rig::busy(3, 3, 9);
        rig.workers.iter_mut().for_each(|it| it.life = life);
        assert_eq!(ready(&rig), [true; 3]);
        rig.run(secs(3));
        assert_eq!(rig.states(), [State::Unfit; 3]);
        assert_settles(&mut rig, &[true; 3]);
    }
}

fn cut_from_every_worker(rig: &mut Rig) {
    rig.lose = Box::new(|sent| (0..3).any(|it| is_between(sent, balancer(2), worker(it))));
}

#[test]
fn a_balancer_that_reaches_workers_only_by_a_relay_places_new_sessions() {
    let mut rig = Rig::busy(3, 3, 9);
    cut_from_every_worker(&mut rig);
    assert_settles(&mut rig, &[true; 3]);
    rig.dial(3);
    rig.until(ms(500), "they connect", |rig| {
        rig.phones.iter().all(|it| it.echoed > 0)
    });
    // The relay's own packets go to a worker, so none circles.
    let first = rig.phones[0].last_sent.clone();
    let action = rig.arrive(0, rig.phones[0].address(0), &first);
    assert!(matches!(action, Action::ToFleet { to } if to.port() == worker(0).port()));
}

#[test]
fn a_balancer_that_starts_with_no_way_to_a_worker_is_never_ready() {
    let mut rig = Rig::busy(3, 3, 9);
    cut_from_every_worker(&mut rig);
    rig.start_balancer(2, Disk::Kept);
    rig.until(secs(1), "it has caught up", |rig| {
        rig.balancers[2].core.state() != State::Starting
    });
    assert_eq!(ready(&rig), [true, true, false]);
    assert_all_serve_once_healed(&mut rig);
}

#[test]
fn a_balancer_stands_aside_whenever_a_backend_joined_it_beyond_the_cut() {
    for delay in [5, 20] {
        let mut rig = Rig::busy(3, 4, 24);
        rig.cut_off([balancer(0)]);
        rig.run(secs(delay));
        rig.cut_off([balancer(0), worker(0)]);
        rig.run(secs(2));
        let phones = rig.phones_of(1);
        crate::partitions::offer_ids(&mut rig, 0, &phones, 2);
        assert_settles(&mut rig, &[false, true, true]);
    }
}

#[test]
fn a_balancer_that_has_lost_the_zone_of_a_worker_and_its_relay_stands_aside() {
    let mut rig = Rig::busy(3, 3, 18);
    rig.lose = Box::new(|sent| {
        [balancer(1), balancer(2), worker(0)]
            .iter()
            .any(|it| is_between(sent, balancer(0), *it))
    });
    assert_settles(&mut rig, &[false, true, true]);
    assert_all_serve_once_healed(&mut rig);
}

#[test]
fn a_balancer_that_cannot_reply_stands_aside_only_while_another_can() {
    let mut rig = Rig::busy(2, 3, 18);
    for lost in [
        [true, false],
        [true, true],
        [false, true],
        [false, false],
        [true, true],
    ] {
        for (node, is_lost) in rig.balancers.iter_mut().zip(lost) {
            node.core.set_lacks_route(is_lost);
        }
        assert_settles(&mut rig, &[!lost[0] || lost[1], !lost[1] || lost[0]]);
    }
}

#[test]
fn replies_leave_a_draining_balancer_though_the_others_lack_a_route() {
    let mut rig = Rig::busy(2, 1, 8);
    for node in &mut rig.balancers {
        node.core.set_lacks_route(true);
    }
    rig.balancers[0].core.drain(rig.now, secs(60));
    rig.run(secs(1));
    rig.tape = Some(Vec::new());
    for _ in 0..2000 {
        // The router has not noticed, so this copy comes first.
        rig.run(ms(1));
        let phone = &rig.phones[0];
        let (from, packet) = (phone.address(0), phone.last_sent.clone());
        rig.arrive(0, from, &packet);
    }
    let tape = rig.tape.take().unwrap();
    let went =
        |from, to| (tape.iter()).any(|it| it.bytes[1] >> 2 <= 1 && (it.from, it.to) == (from, to));
    assert!(went(balancer(0), worker(0)));
    assert!(!went(worker(0), balancer(0)));
}

#[test]
fn a_balancer_that_misses_a_worker_stays_while_no_other_does_better() {
    let mut rig = Rig::busy(2, 3, 18);
    let zone = |index| [balancer(index), worker(index)];
    rig.lose = Box::new(move |sent| {
        zone(0)
            .iter()
            .any(|a| zone(1).iter().any(|b| is_between(sent, *a, *b)))
    });
    assert_settles(&mut rig, &[true, true]);
    assert_eq!(rig.states(), [State::Degraded; 2]);
}

#[test]
fn a_majority_of_balancers_stays_through_a_pause_of_the_only_backend() {
    let mut rig = Rig::new(3, 1);
    rig.run(secs(3));
    rig.balancers[1].core.drain(rig.now, secs(60));
    rig.run(secs(1));
    rig.balancers[1].life = Life::Vanished;
    rig.run(secs(15));
    rig.workers[0].life = Life::Paused;
    rig.run(secs(7));
    assert_eq!(ready(&rig), [true, false, true]);
}
