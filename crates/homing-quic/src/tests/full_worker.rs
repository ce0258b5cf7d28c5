//! What a worker and a phone still send when the fleet is full.

use std::time::Duration;

use super::world::fleet::{CELL, Fleet, WIFI, path};
use crate::*;

/// Runs for `ms`, while the worker is told of a long queue.
fn run_full(fleet: &mut Fleet, ms: u64) {
    for _ in 0..ms / 10 {
        fleet.backends[0].on_queue_delay(fleet.now, 0, Duration::from_secs(1));
        fleet.run(10);
    }
}

#[test]
fn a_phone_whose_answers_are_lost_gets_one_by_another_port() {
    let mut fleet = Fleet::connect();
    run_full(&mut fleet, 5000);
    assert_eq!(fleet.backends[0].load(), Load::Full);
    // Acknowledgements are shorter than anything that the phone sends.
    fleet.loses = Box::new(|port, len| port == WIFI && len < 38);
    let finished = fleet.write(200);
    fleet.cut_off[1] = true;
    run_full(&mut fleet, 1600);
    assert!(fleet.has_raised(finished), "{:?}", fleet.events);
}

#[test]
fn a_challenge_is_followed_by_a_packet_that_a_reset_can_answer() {
    let mut fleet = Fleet::connect();
    let now = fleet.now;
    fleet.first().set_fleet_load(now, Load::Full);
    fleet.cut_off[0] = true;
    fleet.dialer.set_standby(now, path(CELL));
    fleet.run(640);
    let before = fleet.sent;
    fleet.run(265);
    assert!(fleet.sent > before);
}

/// A node past its capacity drops datagrams of 1,000 bytes or more first.
#[test]
fn messages_that_have_piled_up_pass_a_node_that_sheds_uploads_and_bulk_data_does_not() {
    for (priority, len, passes) in [(1, 20_000, true), (0, 2000, true), (0, 20_000, false)] {
        let mut fleet = Fleet::connect();
        run_full(&mut fleet, 5000);
        fleet.write(1);
        run_full(&mut fleet, 2000);
        fleet.loses = Box::new(|_, len| len >= 1000);
        let session = fleet.first();
        let stream = session.open(Dir::Uni).unwrap();
        session.set_priority(stream, priority);
        assert_eq!(session.write(stream, &vec![7; len]), Ok(len));
        session.finish(stream).unwrap();
        run_full(&mut fleet, 5000);
        let has_passed = fleet.has_raised(Event::Finished(stream));
        assert_eq!(has_passed, passes, "{len} bytes at priority {priority}");
    }
}

#[test]
fn a_soft_move_finishes_while_large_packets_are_shed() {
    let mut fleet = Fleet::connect();
    run_full(&mut fleet, 5000);
    fleet.write(200);
    run_full(&mut fleet, 300);
    fleet.loses_up = Box::new(|_, len| len >= 1000);
    fleet.dialer.migrate(fleet.now, path(CELL));
    run_full(&mut fleet, 300);
    assert_eq!(fleet.first().route().local, CELL);
}

/// Its search has left it short of IDs and unsure of the path's width, so it would pad its challenges.
#[test]
fn a_living_session_is_not_given_up_because_a_full_fleet_sheds_large_packets() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|_, len| len >= 1000);
    fleet.write(60_000);
    fleet.run(600);
    fleet.placed_on = 1;
    (fleet.cut_off[0], fleet.loses) = (true, Box::new(|_, _| false));
    let is_replaced = |it: &Fleet| it.dialer.current() > Some(crate::dialer::SessionNumber(0));
    assert!(fleet.run_until(5000, is_replaced).is_some());
    (fleet.cut_off[0], fleet.loses) = (false, Box::new(|_, len| len >= 1000));
    for _ in 0..3000 {
        fleet.backends[1].on_queue_delay(fleet.now, 0, Duration::from_millis(30));
        fleet.run(10);
    }
    assert_eq!(fleet.first().close_reason(), None);
}
