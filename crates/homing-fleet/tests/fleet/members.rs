//! Evidence counts only for the worker and the link that it is about, and a relayed worker is a full member.

use homing_fleet::{Event, State, WorkerConfig};

use crate::resets::all_reset;
use crate::rig::*;

#[test]
fn a_backend_that_started_beyond_a_cut_link_comes_before_a_cordoned_one() {
    let mut rig = Rig::new(3, 1);
    let config = WorkerConfig {
        weight: 0,
        ..WorkerConfig::new(worker(0), range(), vec![balancer(0)])
    };
    rig.start_worker_with(0, Disk::Empty, config);
    rig.cut_between(balancer(0), worker(1));
    rig.start_worker(1, Disk::Empty);
    rig.run(secs(2));
    rig.connect(12);
    assert_eq!(rig.phones_of(1).len(), 12);
}

#[test]
fn the_loss_of_one_workers_flow_is_relayed_in_either_direction() {
    for (index, inward, outward) in [(0, true, true), (2, true, false), (3, false, true)] {
        let mut rig = Rig::new(3, 1);
        rig.workers[0].life = Life::Killed;
        rig.run(secs(1));
        rig.start_siblings(4);
        rig.run(secs(1));
        rig.connect(60);
        assert!(rig.phones_of(index).iter().any(|it| it % 3 == 0));
        let flow = (balancer(0), rig.siblings[index]);
        rig.lose = Box::new(move |it| {
            inward && (it.from, it.to) == flow || outward && (it.to, it.from) == flow
        });
        rig.run(secs(2));
        rig.tape = Some(Vec::new());
        rig.run(secs(5));
        let tape = rig.tape.take().unwrap();
        let lost = tape
            .iter()
            .filter(|it| (rig.lose)(it) && it.is_of_a_session());
        assert_eq!(lost.count(), 0, "worker {index}");
        rig.assert_flowing();

        rig.heal();
        rig.until(secs(1), "it is heard again", |rig| {
            rig.balancers[0].core.workers_heard() == 4
        });
    }
}

#[test]
fn a_session_that_begins_late_in_a_long_cut_is_under_no_verdict() {
    for seconds in [13, 20, 400] {
        let mut rig = Rig::busy(3, 2, 6);
        rig.cut_off([balancer(2), worker(1)]);
        rig.run(secs(seconds));
        let phone = rig.phones.len();
        rig.only_balancer = Some(2);
        rig.connect(1);
        assert_eq!(rig.phones[phone].owner, Some(1));
        rig.only_balancer = Some(0);
        rig.run(ms(900));
        rig.heal();
        let written = rig.phones[phone].written;
        rig.run(secs(5));
        assert_eq!(rig.phones[phone].session.close_reason(), None);
        assert!(rig.phones[phone].echoed > written);
    }
}

#[test]
fn a_draining_worker_replaces_its_ids_after_a_long_cut() {
    let mut rig = Rig::busy(3, 2, 6);
    rig.phones.iter_mut().for_each(|it| it.dark = true);
    rig.workers[1].core.drain(rig.now, secs(60));
    rig.cut_off([worker(1)]);
    rig.run(secs(13));
    rig.heal();
    rig.run(secs(1));
    assert_eq!(rig.workers[1].core.state(), State::Draining);
    assert!(rig.events.contains(&(worker(1), Event::Returned)));
}

#[test]
fn a_balancer_that_is_the_whole_quorum_reports_its_last_backend_and_waits_out_a_pause() {
    let mut rig = Rig::busy(1, 1, 2);
    rig.workers[0].life = Life::Paused;
    rig.run(secs(8));
    rig.workers[0].life = Life::Running;
    rig.assert_flowing();
    rig.run(secs(2));
    rig.workers[0].life = Life::Vanished;
    rig.until(secs(25), "resets", |rig| all_reset(rig, &[0, 1]));
}

#[test]
fn a_relayed_workers_old_report_holds_no_key_for_good() {
    let mut rig = Rig::busy(3, 2, 6);
    rig.cut_between(balancer(2), worker(0));
    for _ in 0..6 {
        rig.rotate(0);
    }
    rig.run(secs(205));
    assert_eq!(rig.balancers[0].core.rotate(rig.now), Ok(7));
    rig.assert_flowing();
}

#[test]
fn a_session_that_begins_just_as_a_verdict_is_carried_is_not_under_it() {
    let mut rig = Rig::busy(3, 2, 6);
    rig.cut_off([balancer(2), worker(1)]);
    rig.until(secs(13), "it is condemned", |rig| {
        (rig.events.iter()).any(|it| it.1 == Event::Silent(worker(1)))
    });
    let phone = rig.phones.len();
    rig.only_balancer = Some(2);
    rig.connect(1);
    assert_eq!(rig.phones[phone].owner, Some(1));
    rig.only_balancer = Some(0);
    rig.run(ms(900));
    rig.heal();
    rig.run(secs(5));
    assert_eq!(rig.phones[phone].session.close_reason(), None);
}

#[test]
fn a_worker_whose_answers_are_seconds_late_is_not_silent() {
    for round_trip in [3200, 5000, 8000] {
        let mut rig = Rig::busy(1, 1, 3);
        for step in (0..=round_trip).step_by(200) {
            rig.queue = ms(step / 2);
            rig.run(ms(200));
        }
        rig.run(secs(30));
        rig.queue = ms(1);
        rig.run(secs(20));
        rig.assert_flowing();
    }
}
