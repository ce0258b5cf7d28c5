//! A phone that is told a time.

use std::time::Duration;

use super::world::PUBLIC;
use super::world::fleet::{CELL, Fleet, WIFI, path};
use crate::notice::By;
use crate::*;

fn refusing(ms: u64, by: By) -> Fleet {
    let mut fleet = Fleet::connect();
    fleet.refuses = Some((Box::new(|_, _| true), Duration::from_millis(ms), by));
    fleet
}

fn sent_in(fleet: &mut Fleet, ms: u64) -> u32 {
    let before = fleet.sent;
    fleet.run(ms);
    fleet.sent - before
}

fn replay(fleet: &mut Fleet, (local, mut notice): (u32, [u8; notice::LEN])) -> bool {
    let (now, remote) = (fleet.now, PUBLIC);
    let route = Route { remote, local };
    (fleet.dialer.receive(now, route, Ecn::NotEct, &mut notice)).is_ok()
}

#[test]
fn it_sends_nothing_until_the_owners_time_and_then_repeats_at_once() {
    let mut fleet = refusing(3000, By::Owner);
    let done = fleet.write(200);
    fleet.run(50);
    fleet.refuses = None;
    let later = fleet.write(200);
    assert_eq!(sent_in(&mut fleet, 2980), 0);
    assert!(fleet.await_event(80, done).is_some());
    assert!(fleet.await_event(80, later).is_some());
    assert!(!fleet.has_raised(Event::Silent));
}

#[test]
fn a_notice_ends_a_search_under_way_and_the_port_that_drew_it_is_tried_again() {
    for by in [By::Owner, By::Balancer] {
        let mut fleet = refusing(3000, by);
        fleet.loses = Box::new(|port, _| port == WIFI);
        let done = fleet.write(200);
        fleet.run(250);
        assert!(!fleet.notices.is_empty());
        fleet.refuses = None;
        assert!(sent_in(&mut fleet, 2900) <= u32::from(by == By::Balancer));
        assert!(fleet.await_event(200, done).is_some());
        assert_eq!(fleet.dialer.connections().count(), 1);
    }
}

#[test]
fn after_a_balancers_notice_one_packet_leaves_in_time_for_a_reset_and_prolongs_nothing() {
    let mut fleet = refusing(3000, By::Balancer);
    fleet.write(200);
    assert_eq!(sent_in(&mut fleet, 650), 1);
    assert_eq!(sent_in(&mut fleet, 260), 1, "P2 is broken");
    assert_eq!(sent_in(&mut fleet, 2100), 0);
    assert_eq!(sent_in(&mut fleet, 50), 1);
}

#[test]
fn a_packet_that_crossed_the_owners_notice_is_followed_up() {
    let mut fleet = refusing(3000, By::Owner);
    fleet.write(200);
    fleet.run(25);
    (fleet.refuses, fleet.cut_off[0]) = (None, true);
    fleet.write(200);
    fleet.run(651);
    assert_eq!(sent_in(&mut fleet, 250), 1, "P2 is broken");
}

#[test]
fn a_phone_that_was_turned_away_still_follows_its_next_message_up_in_time_for_a_reset() {
    let mut fleet = refusing(0, By::Balancer);
    let done = fleet.write(200);
    fleet.run(30);
    fleet.refuses = None;
    assert!(fleet.await_event(200, done).is_some());
    let now = fleet.now;
    assert!(fleet.dialer.connections().all(|it| it.1.is_crowded(now)));
    fleet.cut_off[0] = true;
    fleet.write(200);
    fleet.run(650);
    assert!(sent_in(&mut fleet, 350) > 0, "P2 is broken");
}

#[test]
fn a_move_outranks_a_messages_refusal_but_not_a_moves() {
    let mut fleet = refusing(3000, By::Owner);
    fleet.write(200);
    fleet.run(100);
    fleet.dialer.migrate(fleet.now, path(CELL));
    assert!(sent_in(&mut fleet, 200) > 0);
    fleet.dialer.migrate(fleet.now, path(CELL + 1));
    assert_eq!(sent_in(&mut fleet, 2500), 0);
    fleet.refuses = None;
    let has_moved = |it: &Fleet| it.dialer.has_validated(CELL + 1);
    assert!(fleet.run_until(600, has_moved).is_some());
}

#[test]
fn a_notice_counts_once_and_never_for_another_datagram() {
    let mut fleet = refusing(500, By::Owner);
    let done = fleet.write(200);
    fleet.run(50);
    fleet.refuses = None;
    let notice = fleet.notices[0];
    assert!(!replay(&mut fleet, notice));
    fleet.await_event(600, done).unwrap();
    let done = fleet.write(200);
    fleet.run(1);
    assert!(!replay(&mut fleet, notice));
    let now = fleet.now;
    assert!(!fleet.first().is_hushed(now));
    assert!(fleet.await_event(80, done).is_some());
}

#[test]
fn an_answer_ends_a_hush_that_a_copy_of_the_datagram_drew() {
    let mut fleet = refusing(9000, By::Balancer);
    fleet.write(200);
    fleet.run(25);
    fleet.refuses = None;
    fleet.write(200);
    fleet.run(20);
    let now = fleet.now;
    assert!(fleet.first().is_hushed(now));
    let done = fleet.write(200);
    assert!(fleet.await_event(150, done).is_some());
}

#[test]
fn a_refused_upload_or_standby_holds_no_message_up() {
    let refusals: [fn(u32, usize) -> bool; 2] = [|_, len| len > 999, |port, _| port == CELL];
    for refuses in refusals {
        let mut fleet = Fleet::connect();
        fleet.refuses = Some((Box::new(refuses), Duration::from_secs(9), By::Balancer));
        match refuses(CELL, 0) {
            true => fleet.dialer.set_standby(fleet.now, path(CELL)),
            false => _ = fleet.write(1100),
        }
        fleet.run(100);
        assert!(!fleet.notices.is_empty());
        let done = fleet.write(20);
        assert!(fleet.await_event(100, done).is_some());
    }
}

/// A fleet that has just refused a long stream's packets for 3 s, and the event that ends the stream.
fn refused_upload() -> (Fleet, Event) {
    let mut fleet = Fleet::connect();
    let wait = Duration::from_secs(3);
    fleet.refuses = Some((Box::new(|_, len| len > 999), wait, By::Balancer));
    let done = fleet.write(30_000);
    (fleet, done)
}

#[test]
fn a_refused_upload_waits_for_its_turn_and_neither_searches_nor_takes_the_fleet_for_full() {
    let (mut fleet, done) = refused_upload();
    fleet.run(100);
    let (now, notices) = (fleet.now, fleet.notices.len());
    assert_eq!(fleet.first().fleet_load(now), Load::Busy);
    assert!(sent_in(&mut fleet, 2900) <= 3);
    assert_eq!(fleet.notices.len(), notices);
    fleet.refuses = None;
    assert!(fleet.await_event(1500, done).is_some());
    assert!(!fleet.has_raised(Event::Silent));
}

#[test]
fn a_phone_repeats_nothing_sooner_than_a_busy_worker_has_asked() {
    let mut fleet = Fleet::connect();
    let now = fleet.now;
    fleet.first().set_fleet_load(now, Load::Busy);
    (fleet.first()).set_fleet_queue(Duration::from_millis(192));
    fleet.loses = Box::new(|_, _| true);
    fleet.write(200);
    assert_eq!(sent_in(&mut fleet, 570), 1);
    assert!(sent_in(&mut fleet, 20) > 0);
}

#[test]
fn an_uploads_request_for_a_turn_passes_a_balancer_that_sheds_large_datagrams() {
    for (load, limit_ms) in [(Load::Busy, 180), (Load::Full, 30)] {
        let mut fleet = Fleet::connect();
        let (now, session) = (fleet.now, fleet.first());
        session.set_fleet_load(now, load);
        let stream = session.open(Dir::Bidi).unwrap();
        session.mark_upload(stream);
        session.write(stream, &[0; 30_000]).unwrap();
        fleet.loses_up = Box::new(|_, len| len > 999);
        fleet.run(limit_ms);
        let (_, served) = fleet.backends[0].sessions().next().unwrap();
        assert!(served.streams.arriving(stream) > Some(900), "{load:?}");
    }
}
