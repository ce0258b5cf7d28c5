//! A server's close reaches a phone that has missed it, on a path of 40 ms.

use std::time::Duration;

use super::world::fleet::{CELL, Fleet, WIFI, path};
use crate::dialer::SessionNumber;
use crate::*;

/// Backend 0 has closed the session with code 42, and the close was lost.
fn closed_unheard() -> Fleet {
    let mut fleet = Fleet::connect();
    let (now, backend) = (fleet.now, &mut fleet.backends[0]);
    let id = backend.sessions().next().unwrap().0;
    backend.session_mut(id).unwrap().close(now, 42, "refused");
    backend.release(now, id);
    fleet.loses = Box::new(|_, _| true);
    fleet.run(10);
    fleet.loses = Box::new(|_, _| false);
    fleet
}

#[test]
fn a_close_follows_its_phone_through_a_move_or_lost_coverage() {
    for (uncovered_ms, is_moving, is_hard) in [
        (0, false, false),
        (0, true, false),
        (0, true, true),
        (5000, true, true),
        (120_000, false, false),
        (120_000, true, true),
    ] {
        let mut fleet = closed_unheard();
        fleet.loses = Box::new(|_, _| true);
        fleet.run(uncovered_ms);
        fleet.loses = Box::new(move |port, _| is_moving && path_of(port) == WIFI);
        if is_hard {
            fleet.dialer.path_lost(fleet.now, WIFI);
        }
        if is_moving {
            fleet.dialer.migrate(fleet.now, path(CELL));
        }
        fleet.await_event(if is_moving { 1000 } else { 21_000 }, Event::Closed);
        let reason = "refused".into();
        let expected = CloseReason::Application { code: 42, reason };
        let case = (uncovered_ms, is_moving, is_hard);
        assert_eq!(fleet.first().close_reason(), Some(&expected), "{case:?}");
    }
}

#[test]
fn a_session_that_is_kept_for_its_close_acknowledges_nothing_and_is_not_counted() {
    let mut fleet = closed_unheard();
    fleet.run(3000);
    assert_eq!(fleet.backends[0].stats().sessions, 0);
    assert_eq!(fleet.backends[0].oldest_generation(), None);
    fleet.dialer.path_lost(fleet.now, WIFI);
    fleet.dialer.migrate(fleet.now, path(CELL));
    let finished = fleet.write(200);
    assert!(fleet.await_event(1000, Event::Closed).is_some());
    assert!(!fleet.has_raised(finished));
    fleet.run(181_000);
    assert_eq!(fleet.backends[0].next_timeout(), None);
}

#[test]
fn a_close_is_sent_though_its_driver_stands_still_for_longer_than_it_would_linger() {
    for is_servers in [true, false] {
        let mut fleet = Fleet::connect();
        let (now, id) = (fleet.now, fleet.backends[0].sessions().next().unwrap().0);
        let session = match is_servers {
            true => fleet.backends[0].session_mut(id).unwrap(),
            false => fleet.first(),
        };
        session.close(now, 42, "");
        let later = now + Duration::from_secs(1);
        session.handle_timeout(later);
        fleet.now = later;
        fleet.run(30);

        let reason = String::new();
        let expected = CloseReason::Application { code: 42, reason };
        let [near, far] = [
            fleet.dialer.session(SessionNumber(0)).unwrap(),
            fleet.backends[0].session(id).unwrap(),
        ];
        let (closer, peer) = if is_servers { (far, near) } else { (near, far) };
        assert_eq!(peer.close_reason(), Some(&expected), "{is_servers}");
        assert!(closer.is_drained());
    }
}

#[test]
fn a_close_acknowledges_what_came_before_it() {
    let mut fleet = Fleet::connect();
    let finished = fleet.write(200);
    let has_come = |it: &Fleet| it.backends[0].sessions().any(|it| it.1.has_unaccepted());
    fleet.loses_down = Box::new(|_, _| true);
    fleet.run_until(100, has_come).unwrap();
    fleet.loses_down = Box::new(|_, _| false);
    let id = fleet.backends[0].sessions().next().unwrap().0;
    fleet.backends[0].release(fleet.now, id);
    assert!(fleet.await_event(100, Event::Closed).is_some());
    assert!(fleet.has_raised(finished));
}

#[test]
fn a_session_that_is_left_closes_behind_its_finished_lasting_streams() {
    for is_lasting in [true, false] {
        let mut fleet = Fleet::connect();
        let finished @ Event::Finished(stream) = fleet.write(50_000) else {
            unreachable!()
        };
        if is_lasting {
            fleet.first().mark_lasting(stream);
        }
        fleet.dialer.leave(fleet.now, SessionNumber(0));
        assert_eq!(fleet.dialer.current(), None);
        assert!(fleet.await_event(1000, Event::Closed).is_some());
        assert_eq!(fleet.has_raised(finished), is_lasting);
    }
}
