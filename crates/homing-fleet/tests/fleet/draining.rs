//! Planned stops.

use homing_fleet::{Cause, Event, State};
use homing_quic::{CloseReason, Dir, DropReason, StreamId};

use crate::rig::{Disk, Life, Rig, balancer, ms, secs, worker};

#[test]
fn a_draining_backend_keeps_its_sessions_takes_no_new_ones_and_closes_the_rest_in_time() {
    let mut rig = Rig::busy(2, 2, 400);
    let (phones, start) = (rig.phones_of(0), rig.now);
    rig.workers[0].core.drain(start, secs(5));
    rig.run(ms(20));
    rig.connect(40);
    assert!(rig.phones[400..].iter().all(|phone| phone.owner == Some(1)));
    rig.run(secs(2));
    let asked = || {
        phones
            .iter()
            .map(|&phone| rig.phones[phone].asked_to_move.unwrap() - start)
    };
    let (first, last) = (asked().min().unwrap(), asked().max().unwrap());
    assert!(
        last - first > ms(300) && last < ms(1200),
        "asked from {first:?} to {last:?}"
    );
    rig.assert_flowing();

    rig.run(start + ms(4900) - rig.now);
    assert_eq!(rig.workers[0].core.state(), State::Draining);
    rig.run(ms(100));
    assert_eq!(rig.workers[0].core.state(), State::Stopped);
    rig.run(ms(50));
    for phone in phones {
        assert!(matches!(
            rig.phones[phone].session.close_reason(),
            Some(CloseReason::Application { .. })
        ));
    }
}

#[test]
fn a_session_that_a_stale_balancer_places_on_a_draining_backend_starts_elsewhere() {
    // An empty backend stops within the balancer's staleness, and a busy one does not.
    for phones in [0, 8] {
        let mut rig = Rig::busy(1, 2, phones);
        rig.lose = Box::new(|sent| sent.is_control() && sent.from == worker(0));
        rig.workers[0].core.drain(rig.now, secs(30));
        rig.run(ms(50));
        rig.dial(20);
        rig.run(ms(100));
        rig.heal();
        rig.run(secs(2));
        let refused = rig.workers[0].core.listener().stats().dropped;
        assert!(refused[DropReason::NotAccepting as usize] > 0);
        for phone in &rig.phones[phones..] {
            assert_eq!((phone.owner, phone.session.close_reason()), (Some(1), None));
        }
    }
}

#[test]
fn backends_restart_in_turn_under_steady_connects() {
    let mut rig = Rig::busy(2, 3, 12);
    for index in 0..3 {
        rig.workers[index].core.drain(rig.now, secs(30));
        let start = rig.now;
        while rig.workers[index].core.state() != State::Stopped {
            assert!(
                rig.now - start < secs(3),
                "an empty backend need not wait out its grace"
            );
            rig.connect(2);
            for phone in rig
                .phones
                .iter_mut()
                .filter(|phone| phone.asked_to_move.is_some())
            {
                phone.session.close(rig.now, 0, "moved");
            }
        }
        rig.workers[index].life = Life::Killed;
        rig.connect(2);
        rig.start_worker(index, Disk::Kept);
    }
    for phone in &rig.phones {
        assert!(matches!(
            phone.session.close_reason(),
            None | Some(CloseReason::Local { .. })
        ));
    }
    assert_eq!(rig.dropped, 0);
}

#[test]
fn a_phone_that_missed_the_close_is_reset_after_the_goodbye() {
    let mut rig = Rig::busy(2, 1, 1);
    rig.phones[0].dark = true;
    rig.workers[0].core.drain(rig.now, ms(500));
    rig.run(ms(550));
    rig.workers[0].life = Life::Vanished;
    assert!(rig.events.iter().any(|(_, event)| matches!(
        event,
        Event::Died {
            cause: Cause::Goodbye,
            ..
        }
    )));
    rig.phones[0].dark = false;
    rig.run(secs(2));
    assert_eq!(
        rig.phones[0].session.close_reason(),
        Some(&CloseReason::Reset)
    );
}

#[test]
fn a_new_process_beside_a_draining_one_resets_nothing_of_its() {
    let mut rig = Rig::busy(2, 1, 6);
    rig.start_worker(1, Disk::Empty);
    rig.run(ms(100));
    rig.workers[0].core.drain(rig.now, secs(30));
    rig.run(ms(20));
    rig.connect(6);
    rig.phones
        .iter_mut()
        .for_each(|phone| phone.session.migrate(rig.now, 1));
    rig.run(secs(15));
    rig.assert_flowing();
    assert_eq!((rig.phones_of(0).len(), rig.phones_of(1).len()), (6, 6));
    assert_eq!(rig.workers[1].core.stats().resets_sent, 0);
}

#[test]
fn a_draining_balancer_forwards_to_the_end_while_replies_leave_it() {
    let mut rig = Rig::busy(2, 1, 4);
    rig.balancers[0].core.drain(rig.now, secs(2));
    assert!(!rig.balancers[0].core.is_ready());
    rig.run(ms(5));
    rig.tape = Some(Vec::new());
    let (from, packet) = (rig.phones[0].address(0), rig.phones[0].last_sent.clone());
    assert_eq!(
        rig.arrive(0, from, &packet),
        homing_fleet::Action::ToFleet { to: worker(0) }
    );
    rig.run(ms(2100));
    assert!(
        rig.tape
            .take()
            .unwrap()
            .iter()
            .all(|sent| sent.to != balancer(0) || sent.is_control())
    );
    assert_eq!(rig.balancers[0].core.state(), State::Stopped);
    assert_eq!(rig.balancers[1].core.nodes(rig.now).len(), 2);
    rig.assert_flowing();
}

#[test]
fn a_second_drain_can_only_shorten_the_grace() {
    let mut rig = Rig::busy(1, 1, 1);
    for grace in [secs(30), secs(1), secs(60)] {
        rig.workers[0].core.drain(rig.now, grace);
    }
    rig.run(ms(1100));
    assert_eq!(rig.workers[0].core.state(), State::Stopped);
    assert!(matches!(
        rig.phones[0].session.close_reason(),
        Some(CloseReason::Application { .. })
    ));
}

#[test]
fn a_phone_whose_nat_rebinds_before_its_turn_still_moves_in_time() {
    let mut rig = Rig::busy(2, 1, 300);
    rig.phones.iter_mut().for_each(|phone| phone.every = None);
    rig.run(secs(1));
    let start = rig.now;
    rig.workers[0].core.drain(start, secs(2));
    rig.run(ms(50));
    rig.phones.iter_mut().for_each(|phone| phone.dark = true);
    rig.run(ms(1000));
    assert!(rig.phones.iter().all(|phone| phone.asked_to_move.is_some()));
}

#[test]
fn a_phone_that_has_been_asked_to_move_stays_in_reach_for_the_last_answers() {
    let mut rig = Rig::busy(2, 1, 1);
    rig.phones[0].every = None;
    rig.workers[0].core.drain(rig.now, secs(2));
    rig.run(secs(1));
    rig.phones[0].rebindings += 1;
    rig.run(ms(1100));
    assert!(matches!(
        rig.phones[0].session.close_reason(),
        Some(CloseReason::Application { .. })
    ));
}

#[test]
fn a_goodbye_draws_no_reset_for_packets_that_came_before_it() {
    let mut rig = Rig::busy(1, 2, 8);
    let forged = std::net::SocketAddr::from(([198, 18, 0, 1], 9));
    let packet = rig.phones[rig.phones_of(0)[0]].last_sent.clone();
    rig.arrive(0, forged, &packet);
    rig.run(ms(300));
    rig.strays.clear();
    rig.workers[0].core.drain(rig.now, ms(0));
    rig.run(ms(50));
    // Another death has every remembered packet looked at again.
    rig.start_worker(1, Disk::Kept);
    rig.run(ms(200));
    assert_eq!(rig.deaths().len(), 2);
    assert!(rig.strays.is_empty());
}

#[test]
fn a_late_answer_to_the_last_close_draws_no_reset() {
    let mut rig = Rig::busy(1, 1, 1);
    let (from, packet) = (rig.phones[0].address(0), rig.phones[0].last_sent.clone());
    let listener = rig.workers[0].core.listener_mut();
    let (id, _) = listener.sessions().next().unwrap();
    listener.session_mut(id).unwrap().close(rig.now, 0, "");
    rig.workers[0].core.drain(rig.now, secs(5));
    rig.run(ms(200));
    let to = worker(0);
    assert_eq!(
        rig.arrive(0, from, &packet),
        homing_fleet::Action::ToFleet { to }
    );
    rig.settle();
    assert_eq!(rig.workers[0].core.stats().resets_sent, 0);
    rig.run(ms(200));
    assert_eq!(rig.workers[0].core.state(), State::Stopped);
}

#[test]
fn an_empty_backend_waits_for_the_phones_that_it_has_sent_a_retry() {
    let mut rig = Rig::new(1, 1);
    let mut server = rig.tls.server.clone();
    server.retry_above = 0;
    rig.workers[0].core.listener_mut().set_config(server);
    rig.dial(1);
    rig.until(secs(1), "a Retry is sent", |rig| {
        rig.workers[0].core.listener().stats().retries_sent > 0
    });
    rig.workers[0].core.drain(rig.now, secs(30));
    rig.lose = Box::new(|sent| !sent.is_control());
    rig.run(secs(1));
    rig.heal();
    rig.until(secs(5), "the phone is asked to move", |rig| {
        rig.phones[0].asked_to_move.is_some()
    });
    rig.phones[0].session.close(rig.now, 0, "moved");
    rig.until(secs(11), "the backend stops", |rig| {
        rig.workers[0].core.state() == State::Stopped
    });
}

#[test]
fn long_streams_are_cut_evenly_in_the_second_half_and_an_owed_answer_is_waited_for() {
    let mut rig = Rig::busy(2, 1, 200);
    let (start, listener) = (rig.now, rig.workers[0].core.listener_mut());
    let sessions = Vec::from_iter(listener.sessions().map(|it| it.0));
    for &id in &sessions {
        let session = listener.session_mut(id).unwrap();
        session.mark_lasting(StreamId::new(false, Dir::Bidi, 0));
        session.set_answer_owed(id == sessions[0]);
    }
    rig.workers[0].core.drain_up_to(start, secs(10), secs(60));
    let open_by_second = Vec::from_iter((0..12).map(|_| {
        rig.run(secs(1));
        let phones = rig.phones.iter();
        phones
            .filter(|it| it.session.close_reason().is_none())
            .count()
    }));
    let cuts = Vec::from_iter(open_by_second.windows(2).map(|it| it[0] - it[1]));
    assert_eq!(open_by_second[4], 200);
    assert!(
        cuts[4..9].iter().all(|it| (30..=50).contains(it)),
        "{cuts:?}"
    );
    assert_eq!(open_by_second[11], 1);

    let owing = rig.workers[0].core.listener_mut().session_mut(sessions[0]);
    owing.unwrap().set_answer_owed(false);
    rig.run(secs(1));
    assert_eq!(rig.workers[0].core.state(), State::Stopped);
}
