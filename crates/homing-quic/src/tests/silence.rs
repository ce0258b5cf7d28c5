//! How a phone gets round a failed balancer, network or backend, on a path of 40 ms.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use super::world::fleet::{CELL, Fleet, WIFI, path};
use crate::dialer::SessionNumber;
use crate::*;

const FIRST: Option<SessionNumber> = Some(SessionNumber(0));

fn with_standby() -> Fleet {
    let mut fleet = Fleet::connect();
    fleet.dialer.set_standby(fleet.now, path(CELL));
    fleet.run(1000);
    fleet
}

fn runs_on(fleet: &Fleet, name: u32) -> bool {
    let session = fleet.dialer.session(SessionNumber(0));
    session.is_some_and(|session| session.route().local == name)
}

#[test]
fn a_dead_balancer_costs_one_wait_and_one_round_trip() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|port, _| port == WIFI);
    let finished = fleet.write(200);
    assert!(fleet.await_event(250, finished).is_some());
    let finished = fleet.write(200);
    assert!(fleet.await_event(70, finished).is_some());
    fleet.run(1000);
    let stats = fleet.first().stats();
    assert_eq!((stats.ports_tried, stats.spare_ids), (2, 27));
    assert!(fleet.events.len() == 2, "{:?}", fleet.events);
}

#[test]
fn a_stall_that_has_passed_does_not_slow_the_next_search() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|_, _| true);
    let stalled = fleet.write(200);
    fleet.run(400);
    fleet.loses = Box::new(|port, _| port != WIFI);
    assert!(fleet.await_event(2000, stalled).is_some());
    fleet.loses = Box::new(|_, _| false);
    for _ in 0..3 {
        fleet.write(200);
        fleet.run(500);
    }
    fleet.loses = Box::new(|port, _| port == WIFI);
    let finished = fleet.write(200);
    assert!(fleet.await_event(250, finished).is_some());
}

#[test]
fn a_move_onto_a_dead_balancer_finishes_by_another_port() {
    for is_hard in [false, true] {
        let mut fleet = Fleet::connect();
        fleet.loses = Box::new(|port, _| port == CELL);
        if is_hard {
            fleet.dialer.path_lost(fleet.now, WIFI);
        }
        fleet.dialer.migrate(fleet.now, path(CELL));
        assert!(fleet.run_until(175, |it| runs_on(it, CELL)).is_some());
    }
}

#[test]
fn a_handshake_that_meets_a_dead_balancer_is_outrun_by_another() {
    let mut fleet = Fleet::dial();
    fleet.loses = Box::new(|port, _| port == WIFI);
    let connected = fleet.run_until(600, |fleet| fleet.dialer.current().is_some());
    assert!(connected.is_some());
    assert_eq!(fleet.dialer.connections().count(), 1);
}

#[test]
fn a_dial_tries_five_ports_within_half_a_second_and_eight_within_one() {
    for (dead_ports, limit_ms) in [(4, 600), (7, 950), (8, 1300)] {
        let mut fleet = Fleet::dial();
        let seen = RefCell::new(Vec::new());
        fleet.loses = Box::new(move |port, _| {
            let mut dead = seen.borrow_mut();
            if dead.len() < dead_ports && !dead.contains(&port) {
                dead.push(port);
            }
            dead.contains(&port)
        });
        // A Retry and the handshake take 120 ms of that.
        let connected = fleet.run_until(limit_ms, |fleet| fleet.dialer.current().is_some());
        assert!(connected.is_some(), "{dead_ports}");
    }
}

#[test]
fn a_first_dial_on_a_cellular_path_makes_one_handshake() {
    let mut fleet = Fleet::dial();
    fleet.one_way = Duration::from_millis(90);
    let has_two = |fleet: &Fleet| fleet.dialer.connections().count() > 1;
    assert_eq!(fleet.run_until(2000, has_two), None);
    assert_eq!(fleet.dialer.current(), FIRST);
}

#[test]
fn the_next_dial_begins_on_the_port_that_got_round_a_dead_balancer() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|port, _| port == WIFI);
    fleet.write(200);
    fleet.run(6000);
    fleet.dialer.release(fleet.now, SessionNumber(0));
    fleet.run(3000);
    fleet.dialer.dial(fleet.now);
    fleet.run(2000);
    assert_eq!(fleet.dialer.current(), Some(SessionNumber(1)));
}

#[test]
fn a_standby_path_leaves_a_port_that_does_not_answer() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|port, _| port == CELL);
    fleet.dialer.set_standby(fleet.now, path(CELL));
    let ready = Event::Path(PathEvent::StandbyReady { local: CELL });
    assert!(fleet.await_event(2000, ready).is_some());
}

#[test]
fn a_dead_standby_path_takes_new_ports_seldom_and_drains_no_ids() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|port, _| path_of(port) == CELL);
    fleet.dialer.set_standby(fleet.now, path(CELL));
    fleet.run(330_000);
    let stats = fleet.first().stats();
    assert!((22..30).contains(&stats.ports_tried), "{stats:?}");
    assert_eq!(stats.spare_ids, 26);
}

#[test]
fn a_soft_move_keeps_off_a_path_that_is_narrow_in_either_direction() {
    for is_up in [false, true] {
        let mut fleet = Fleet::connect();
        let narrow = Box::new(|port, len| path_of(port) == CELL && len >= 1200);
        match is_up {
            true => fleet.loses_up = narrow,
            false => fleet.loses_down = narrow,
        }
        fleet.dialer.migrate(fleet.now, path(CELL));
        assert_eq!(fleet.run_until(10_000, |it| runs_on(it, CELL)), None);
        assert!(fleet.has_raised(Event::Path(PathEvent::Unresponsive { local: CELL })));
    }
}

#[test]
fn a_download_leaves_a_narrow_path_though_small_messages_pass() {
    for chatters in [false, true] {
        let mut fleet = with_standby();
        fleet.loses_down = Box::new(|port, len| path_of(port) == WIFI && len >= 1200);
        let id = fleet.backends[0].sessions().next().unwrap().0;
        let far = fleet.backends[0].session_mut(id).unwrap();
        let stream = far.open(Dir::Uni).unwrap();
        far.write(stream, &[0; 30_000]).unwrap();
        for _ in 0..60 {
            chatters.then(|| fleet.write(10));
            fleet.run(50);
        }
        assert!(fleet.has_raised(Event::Acceptable(Dir::Uni)), "{chatters}");
        assert_eq!(fleet.run_until(10_000, |it| runs_on(it, WIFI)), None);
    }
}

#[test]
fn a_working_path_draws_no_further_port() {
    let mut fleet = Fleet::connect();
    for len in [1, 200, 60_000] {
        let finished = fleet.write(len);
        assert!(fleet.await_event(1000, finished).is_some());
    }
    fleet.run(60_000);
    assert_eq!(fleet.first().stats().ports_tried, 0);
}

#[test]
fn silent_wifi_gives_way_to_the_standby_path_until_it_answers_again() {
    let mut fleet = with_standby();
    fleet.loses = Box::new(|port, _| path_of(port) == WIFI);
    let finished = fleet.write(200);
    assert!(fleet.await_event(400, finished).is_some());
    assert!(fleet.has_raised(Event::Path(PathEvent::Unresponsive { local: WIFI })));
    fleet.run(30_000);
    assert!(runs_on(&fleet, CELL) && !fleet.has_raised(Event::Silent));
    fleet.loses = Box::new(|_, _| false);
    assert!(fleet.run_until(1100, |it| runs_on(it, WIFI)).is_some());
}

#[test]
fn a_path_that_stops_carrying_full_packets_is_treated_as_dead() {
    let mut fleet = with_standby();
    fleet.loses = Box::new(|port, len| path_of(port) == WIFI && len >= 1200);
    let photo = fleet.write(60_000);
    for _ in 0..30 {
        fleet.write(10);
        fleet.run(100);
    }
    assert!(fleet.has_raised(photo));
    assert!(fleet.has_raised(Event::Path(PathEvent::Unresponsive { local: WIFI })));
    fleet.run(10_000);
    assert!(runs_on(&fleet, CELL));
    fleet.loses = Box::new(|_, _| false);
    assert!(fleet.run_until(1100, |it| runs_on(it, WIFI)).is_some());
}

#[test]
fn a_narrow_path_with_no_standby_is_reported_and_still_carries_small_messages() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|_, len| len >= 1200);
    fleet.write(60_000);
    let unresponsive = Event::Path(PathEvent::Unresponsive { local: WIFI });
    assert!(fleet.await_event(4000, unresponsive).is_some());
    fleet.run(20_000);
    assert!(fleet.first().stats().ports_tried < 20);
    let finished = fleet.write(10);
    assert!(fleet.await_event(100, finished).is_some());
}

#[test]
fn a_vanished_backend_is_replaced_in_a_second_and_its_session_closed_within_fifteen() {
    let mut fleet = Fleet::connect();
    fleet.doubts = true;
    fleet.cut_off[0] = true;
    fleet.write(200);
    assert!(
        fleet
            .run_until(1000, |it| it.dialer.current() > FIRST)
            .is_some()
    );
    assert!(fleet.first().is_silent());
    let closed = fleet.await_event(13_000, Event::Closed).unwrap();
    assert!(closed > 10_000);
    assert_eq!(fleet.first().close_reason(), Some(&CloseReason::Superseded));
}

#[test]
fn a_backend_that_is_silent_for_eight_seconds_at_a_time_keeps_its_session() {
    for first_silence in (2000..=8000).step_by(500) {
        let mut fleet = Fleet::connect();
        for silence in [first_silence, 8000, 8000] {
            fleet.cut_off[0] = true;
            let finished = fleet.write(200);
            fleet.run(silence);
            fleet.cut_off[0] = false;
            fleet.run(1000);
            assert!(fleet.has_raised(finished), "{first_silence}");
        }
        assert!(fleet.first().is_established() && fleet.has_raised(Event::Heard));
    }
}

#[test]
fn lost_coverage_does_not_count_against_a_silent_backend() {
    let mut fleet = Fleet::connect();
    fleet.cut_off[0] = true;
    let finished = fleet.write(200);
    fleet.run(2000);
    fleet.loses = Box::new(|_, _| true);
    fleet.run(100_000);
    // The backend pauses again just as coverage returns.
    fleet.loses = Box::new(|_, _| false);
    fleet.run(8000);
    fleet.cut_off[0] = false;
    assert!(fleet.await_event(1000, finished).is_some());
}

#[test]
fn a_dead_zone_costs_few_packets_and_leaves_ids_for_sixteen_dead_paths() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|port, _| path_of(port) != 99);
    let (before, finished) = (fleet.sent, fleet.write(200));
    fleet.run(60_000);
    assert!(fleet.sent - before < 140, "{}", fleet.sent - before);
    for name in (0..=16).chain([99]).collect::<Vec<_>>().windows(2) {
        fleet.dialer.path_lost(fleet.now, name[0]);
        fleet.dialer.migrate(fleet.now, path(name[1]));
        fleet.run(2000);
    }
    assert!(fleet.has_raised(finished));
    assert_eq!(fleet.dialer.current(), FIRST);
}

/// Crosses 16 dead paths. On the first `teasers` of them one handshake is answered, and nothing else.
fn outlasts_paths_that_answer_only_a_handshake(teasers: u32, has_moved: bool) -> bool {
    // Just after a move, a search also tries the path before, and so takes all the IDs that it may.
    let mut fleet = has_moved.then(with_standby).unwrap_or_else(Fleet::connect);
    if has_moved {
        fleet.dialer.migrate(fleet.now, path(CELL));
        fleet.run(300);
    }
    fleet.loses = Box::new(|_, _| true);
    let finished = fleet.write(200);
    fleet.run(6000);
    fleet.dialer.path_lost(fleet.now, CELL);
    for name in 2..=17 {
        let last = if name == 2 { WIFI } else { name - 1 };
        fleet.dialer.path_lost(fleet.now, last);
        fleet.dialer.migrate(fleet.now, path(name));
        if name - 1 <= teasers {
            let before = fleet.first().stats().ports_tried;
            fleet.cut_off[0] = true;
            fleet.loses = Box::new(|_, _| false);
            let is_checked = |it: &Fleet| {
                let first = it.dialer.session(SessionNumber(0));
                first.is_some_and(|first| first.stats().ports_tried > before)
            };
            assert!(fleet.run_until(1000, is_checked).is_some());
            fleet.loses = Box::new(|_, _| true);
        }
        fleet.run(1000);
    }
    (fleet.loses, fleet.cut_off[0]) = (Box::new(|_, _| false), false);
    fleet.dialer.path_lost(fleet.now, 17);
    fleet.dialer.migrate(fleet.now, path(18));
    fleet.await_event(2000, finished).is_some()
}

#[test]
fn a_port_that_answers_only_a_handshake_leaves_ids_for_sixteen_dead_paths() {
    for has_moved in [true, false] {
        let survives = outlasts_paths_that_answer_only_a_handshake(1, has_moved);
        assert!(survives, "{has_moved}");
    }
}

#[test]
fn several_ports_that_answer_only_a_handshake_leave_ids_for_sixteen_dead_paths() {
    let survives = outlasts_paths_that_answer_only_a_handshake(4, false);
    assert!(survives, "P9 is broken");
}

#[test]
fn a_session_with_no_id_left_outlasts_a_silence_on_its_first_path() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|_, _| true);
    fleet.write(200);
    for name in 2..40 {
        fleet.dialer.migrate(fleet.now, path(name));
        fleet.run(200);
    }
    fleet.await_event(30_000, Event::Closed);
    let reason = fleet.first().close_reason();
    assert_ne!(reason, Some(&CloseReason::OutOfIds), "P3 is broken");
}

/// In a silence, the phone spends its IDs on new paths, and keeps its standby.
fn out_of_ids_with_a_standby(keeps_wifi: bool, gap_ms: u64) -> (Fleet, Event) {
    let mut fleet = with_standby();
    fleet.loses = Box::new(|_, _| true);
    let finished = fleet.write(200);
    if !keeps_wifi {
        fleet.dialer.path_lost(fleet.now, WIFI);
    }
    for name in 2..40 {
        fleet.dialer.migrate(fleet.now, path(name));
        fleet.run(gap_ms);
    }
    assert_eq!(fleet.first().stats().spare_ids, 1);
    fleet.run(60_000);
    assert_eq!(fleet.first().close_reason(), None);
    (fleet, finished)
}

#[test]
fn a_session_with_no_id_left_outlasts_a_silence_on_its_standby() {
    for (keeps_wifi, gap_ms) in [(false, 200), (false, 40), (true, 200), (true, 40)] {
        let (mut fleet, finished) = out_of_ids_with_a_standby(keeps_wifi, gap_ms);
        fleet.loses = Box::new(|port, _| path_of(port) == WIFI);
        assert!(fleet.await_event(15_000, finished).is_some());
        assert!(fleet.run_until(3000, |it| runs_on(it, 39)).is_some());
    }
}

#[test]
fn a_session_outlasts_a_silence_that_begins_with_a_burst_of_moves() {
    for keeps_wifi in [true, false] {
        let (mut fleet, finished) = out_of_ids_with_a_standby(keeps_wifi, 1);
        fleet.loses = Box::new(|port, _| path_of(port) != 39);
        assert!(fleet.await_event(15_000, finished).is_some());
    }
}

#[test]
fn a_session_with_no_id_stays_open_while_it_has_a_path_though_another_works() {
    let (mut fleet, finished) = out_of_ids_with_a_standby(false, 40);
    (fleet.cut_off[0], fleet.placed_on) = (true, 1);
    fleet.loses = Box::new(|port, _| path_of(port) != 39);
    let is_spent = |it: &Fleet| {
        it.dialer
            .session(SessionNumber(0))
            .unwrap()
            .stats()
            .spare_ids
            == 0
    };
    assert!(fleet.run_until(15_000, is_spent).is_some());
    fleet.dialer.migrate(fleet.now, path(40));
    fleet.loses = Box::new(|port, _| path_of(port) != 40);
    let is_followed = |it: &Fleet| it.dialer.current() > FIRST;
    assert!(fleet.run_until(60_000, is_followed).is_some());
    assert_eq!(fleet.await_event(30_000, Event::Closed), None);
    (fleet.cut_off[0], fleet.loses) = (false, Box::new(|_, _| false));
    assert!(fleet.await_event(3000, finished).is_some());
}

#[test]
fn paths_that_outlast_a_handshakes_first_answer_and_no_more_get_none_of_the_last_ids() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|_, _| true);
    let finished = fleet.write(200);
    for name in 1..100 {
        if name == 30 {
            fleet.loses = Box::new(|_, _| false);
        }
        fleet.dialer.path_lost(fleet.now, name - 1);
        fleet.dialer.migrate(fleet.now, path(name));
        fleet.run(60);
    }
    assert_eq!(fleet.first().close_reason(), None);
    assert!(fleet.await_event(7000, finished).is_some());
}

#[test]
fn a_session_with_a_dead_standby_spends_its_last_id_where_a_handshake_is_answered() {
    let (mut fleet, finished) = out_of_ids_with_a_standby(false, 200);
    fleet.loses = Box::new(|port, _| path_of(port) != 39);
    assert!(fleet.await_event(10_000, finished).is_some());
}

/// Each dead network in turn is chosen, and the one before it stays up as the standby.
fn outlasts_soft_moves(silent_ms: u64, gap_ms: u64, loses_older: bool) -> bool {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|port, _| path_of(port) != 99);
    let finished = fleet.write(200);
    fleet.run(silent_ms);
    let names: Vec<_> = (0..=16).chain([99]).collect();
    for at in 1..names.len() {
        fleet.dialer.migrate(fleet.now, path(names[at]));
        fleet.dialer.set_standby(fleet.now, path(names[at - 1]));
        if loses_older && at > 1 {
            fleet.dialer.path_lost(fleet.now, names[at - 2]);
        }
        fleet.run(gap_ms);
    }
    fleet.run(2000);
    fleet.has_raised(finished) && fleet.dialer.current() == FIRST
}

#[test]
fn a_phone_with_a_standby_outlasts_sixteen_dead_paths() {
    for (gap_ms, loses_older) in [(300, false), (700, true), (2000, false), (2000, true)] {
        let survives = outlasts_soft_moves(6000, gap_ms, loses_older);
        assert!(survives, "{gap_ms} ms, {loses_older}");
    }
}

#[test]
fn soft_moves_in_the_first_second_of_a_silence_cost_one_id_each() {
    for silent_ms in [0, 200, 500] {
        for gap_ms in [10, 50, 100, 300] {
            for loses_older in [false, true] {
                let survives = outlasts_soft_moves(silent_ms, gap_ms, loses_older);
                assert!(survives, "{silent_ms} ms, {gap_ms} ms, {loses_older}");
            }
        }
    }
}

#[test]
fn soft_moves_with_a_standby_that_outrun_working_paths_stall_nothing() {
    for silent_ms in [0, 3000] {
        for (gap_ms, rtt_ms) in [(200, 600), (100, 250), (50, 600), (400, 600), (20, 100)] {
            let mut fleet = Fleet::connect();
            fleet.loses = Box::new(|port, _| path_of(port) == WIFI);
            fleet.one_way = std::time::Duration::from_millis(rtt_ms / 2);
            let finished = fleet.write(200);
            fleet.run(silent_ms);
            for name in 1..=60 {
                fleet.dialer.migrate(fleet.now, path(name));
                fleet.dialer.set_standby(fleet.now, path(name - 1));
                fleet.run(gap_ms);
                let is_due = u64::from(name) * gap_ms > 2 * rtt_ms + 500;
                assert!(
                    !is_due || fleet.has_raised(finished),
                    "{silent_ms} {gap_ms}"
                );
            }
            fleet.run(4000);
            assert_eq!(fleet.dialer.current(), FIRST, "{silent_ms} {gap_ms}");
            assert_eq!(path_of(fleet.first().route().local), 60);
        }
    }
}

/// The first `count` ports that cellular uses lead to a hung balancer, and Wi-Fi is dead.
fn hang_ports(fleet: &mut Fleet, count: usize) {
    let seen = RefCell::new(Vec::new());
    fleet.loses = Box::new(move |port, _| {
        let mut dead = seen.borrow_mut();
        if path_of(port) == CELL && dead.len() < count && !dead.contains(&port) {
            dead.push(port);
        }
        path_of(port) == WIFI || dead.contains(&port)
    });
}

#[test]
fn a_dead_network_that_stays_up_does_not_slow_the_search_for_a_port() {
    for hung in 1..=16 {
        let mut fleet = Fleet::connect();
        hang_ports(&mut fleet, hung);
        let finished = fleet.write(200);
        fleet.run(6000);
        fleet.dialer.migrate(fleet.now, path(CELL));
        let limit = if hung <= 8 { 1300 } else { 3000 };
        assert!(fleet.await_event(limit, finished).is_some(), "{hung}");
    }
}

#[test]
fn a_port_is_taken_though_its_answer_replaces_every_id() {
    for (dead_zone_ms, limit_ms) in [(0, 300), (6000, 700)] {
        let mut fleet = Fleet::connect();
        // Only the second port works.
        let seen = RefCell::new(Vec::new());
        fleet.loses = Box::new(move |port, _| {
            let mut seen = seen.borrow_mut();
            if path_of(port) == CELL && !seen.contains(&port) {
                seen.push(port);
            }
            seen.get(1) != Some(&port)
        });
        let finished = fleet.write(200);
        fleet.run(dead_zone_ms);
        fleet.backends[0].issuer_mut().rotate();
        fleet.backends[0].renew_ids(fleet.now, std::time::Duration::ZERO);
        fleet.dialer.path_lost(fleet.now, WIFI);
        fleet.dialer.migrate(fleet.now, path(CELL));
        assert!(fleet.await_event(limit_ms, finished).is_some());
        fleet.run(200);
        let finished = fleet.write(200);
        assert!(fleet.await_event(100, finished).is_some(), "{dead_zone_ms}");
    }
}

#[test]
fn a_search_for_a_port_of_a_dead_network_gives_the_old_one_its_turn() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|_, _| true);
    fleet.cut_off[0] = true;
    fleet.write(200);
    fleet.run(6000);
    fleet.dialer.migrate(fleet.now, path(CELL));
    fleet.loses = Box::new(|port, _| path_of(port) == CELL);
    let replaced = fleet.run_until(2000, |it| it.dialer.current() != FIRST);
    assert!(replaced.is_some());
}

#[test]
fn a_session_that_a_dead_zone_left_without_further_ports_gets_round_dead_ones() {
    for (dead_zone_ms, is_hard) in [(6000, true), (6000, false), (70_000, true), (120_000, true)] {
        let mut fleet = Fleet::connect();
        hang_ports(&mut fleet, 5);
        let finished = fleet.write(200);
        fleet.run(dead_zone_ms);
        if is_hard {
            fleet.dialer.path_lost(fleet.now, WIFI);
        }
        fleet.dialer.migrate(fleet.now, path(CELL));
        let took = fleet.await_event(2000, finished);
        assert!(took.is_some(), "{dead_zone_ms} ms, {is_hard}");
    }
}

#[test]
fn a_phone_that_knows_the_fleet_is_full_sends_little_into_a_silence() {
    let sent_in_three_seconds = |load| {
        let mut fleet = Fleet::connect();
        let now = fleet.now;
        fleet.first().set_fleet_load(now, load);
        fleet.loses = Box::new(|_, _| true);
        let before = fleet.sent;
        fleet.write(200);
        fleet.run(3000);
        (fleet.sent - before, fleet.dialer.connections().count())
    };
    // The message, two further ports, one probe, and the padding that follows the probe up (P2).
    assert_eq!(sent_in_three_seconds(Load::Full), (5, 1));
    assert!(sent_in_three_seconds(Load::Busy).0 > 10);
}

#[test]
fn a_phone_repeats_nothing_until_it_has_had_time_to_cross_the_queue_that_it_was_told_of() {
    let mut fleet = Fleet::connect();
    let now = fleet.now;
    fleet.first().set_fleet_load(now, Load::Full);
    (fleet.first()).set_fleet_queue(std::time::Duration::from_secs(1));
    fleet.loses = Box::new(|_, _| true);
    let before = fleet.sent;
    fleet.write(200);
    // The news may be old, so padding still follows the message up (P2).
    for ms in [950, 1850] {
        fleet.run(ms);
        assert_eq!(fleet.sent - before, 2);
    }
    fleet.run(200);
    assert!(fleet.sent - before > 2);
}

#[test]
fn a_phone_that_knows_the_fleet_is_full_still_asks_in_time_for_a_vanished_backends_reset() {
    let mut fleet = Fleet::connect();
    let now = fleet.now;
    fleet.first().set_fleet_load(now, Load::Full);
    fleet.loses = Box::new(|_, _| true);
    fleet.write(200);
    fleet.run(12_000);
    for _ in 0..5 {
        let before = fleet.first().stats().packets_sent;
        fleet.run(2010);
        assert!(fleet.first().stats().packets_sent > before);
    }
}

#[test]
fn every_unanswered_challenge_is_followed_by_a_packet_that_a_reset_can_answer() {
    for dies_after_ms in (0..9000).step_by(130) {
        // The standby path has taken over, and only challenges go by the chosen one.
        let mut fleet = with_standby();
        let challenged = Rc::new(Cell::new(false));
        let seen = challenged.clone();
        fleet.loses = Box::new(move |port, _| {
            seen.set(seen.get() || path_of(port) == WIFI);
            path_of(port) == WIFI
        });
        fleet.write(200);
        fleet.run(1000 + dies_after_ms);
        fleet.cut_off[0] = true;
        challenged.set(false);
        assert!(fleet.run_until(9000, |_| challenged.get()).is_some());
        fleet.run(640);
        let before = fleet.sent;
        fleet.run(265);
        assert!(fleet.sent > before, "{dies_after_ms} ms");
    }
}

#[test]
fn a_session_that_expired_in_sleep_closes_on_waking_and_the_next_is_dialled_at_once() {
    let mut fleet = Fleet::connect();
    fleet.now += Duration::from_secs(190);
    fleet.dialer.wake(fleet.now);
    assert_eq!(fleet.await_event(1, Event::Closed), Some(1));
    fleet.dialer.release(fleet.now, SessionNumber(0));
    fleet.dialer.dial(fleet.now);
    assert!(
        fleet
            .run_until(85, |it| it.dialer.current() > FIRST)
            .is_some()
    );
}

#[test]
fn a_quiet_phone_leaves_a_port_once_the_server_has_had_to_probe_it() {
    let mut fleet = Fleet::connect();
    // Updates are lost, and the server's small probes are not.
    fleet.loses = Box::new(|port, len| port == WIFI && len > 500);
    let id = fleet.backends[0].sessions().next().unwrap().0;
    let far = fleet.backends[0].session_mut(id).unwrap();
    let stream = far.open(Dir::Uni).unwrap();
    far.write(stream, &[0; 1000]).unwrap();
    assert!(
        fleet
            .await_event(1000, Event::Acceptable(Dir::Uni))
            .is_some()
    );
}

#[test]
fn a_backend_that_sends_but_cannot_receive_is_as_silent_as_any() {
    let mut fleet = Fleet::connect();
    (fleet.deaf[0], fleet.doubts) = (true, true);
    let id = fleet.backends[0].sessions().next().unwrap().0;
    let far = fleet.backends[0].session_mut(id).unwrap();
    let stream = far.open(Dir::Uni).unwrap();
    far.write(stream, b"update").unwrap();
    fleet.write(200);
    assert!(fleet.await_event(14_000, Event::Closed).is_some());
    assert_eq!(fleet.first().close_reason(), Some(&CloseReason::Superseded));
}

#[test]
fn a_replaced_session_that_is_challenged_responds_and_falls_quiet() {
    let mut fleet = Fleet::connect();
    fleet.cut_off[0] = true;
    fleet.write(200);
    fleet.run(2000);
    let (now, id) = (fleet.now, fleet.backends[0].sessions().next().unwrap().0);
    let far = fleet.backends[0].session_mut(id).unwrap();
    let mut challenge = far.forge(now, &[0x1a, 1, 2, 3, 4, 5, 6, 7, 8]);
    let near = fleet.first();
    assert_eq!(
        near.receive(now, near.route(), Ecn::NotEct, &mut challenge),
        Ok(())
    );
    let sent = std::iter::from_fn(|| near.poll_transmit(now, &mut [0; MAX_DATAGRAM]));
    assert!((1..=3).contains(&sent.take(10).count()));
}

#[test]
fn a_backend_that_vanishes_during_a_quiet_soft_move_is_replaced() {
    let mut fleet = Fleet::connect();
    fleet.cut_off[0] = true;
    fleet.dialer.migrate(fleet.now, path(CELL));
    let replaced = fleet.run_until(2000, |it| it.dialer.current() > FIRST);
    assert!(replaced.is_some());
}

#[test]
fn a_phone_that_was_told_the_fleet_is_full_still_leaves_a_dead_balancer_by_one_port() {
    let mut fleet = Fleet::connect();
    let now = fleet.now;
    fleet.first().set_fleet_load(now, Load::Full);
    fleet.loses = Box::new(|port, _| port == WIFI);
    let finished = fleet.write(200);
    assert!(fleet.await_event(250, finished).is_some());
    assert_eq!(fleet.first().stats().ports_tried, 1);
}

#[test]
fn a_hard_move_onto_a_stalled_balancer_sends_its_last_chance_by_another_port() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|port, _| port == CELL);
    fleet.dialer.path_lost(fleet.now, WIFI);
    fleet.dialer.migrate(fleet.now, path(CELL));
    assert!(fleet.run_until(105, |it| runs_on(it, CELL)).is_some());
    assert_eq!(fleet.first().stats().ports_tried, 1);
}

#[test]
fn a_further_port_wins_even_if_its_answer_comes_with_news_of_a_full_fleet() {
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|port, _| port == WIFI);
    fleet.write(200);
    fleet.run(185);
    let now = fleet.now;
    fleet.first().set_fleet_load(now, Load::Full);
    fleet.run(10);
    assert_ne!(fleet.first().active_port().unwrap().1, WIFI);
}

fn dial_slowly() -> Fleet {
    let mut fleet = Fleet::dial();
    fleet.one_way = Duration::from_millis(300);
    fleet
}

#[test]
fn a_slow_path_costs_the_backend_one_handshake_for_each_session() {
    let mut fleet = dial_slowly();
    fleet.run(3000);
    assert_eq!(fleet.dialer.current(), FIRST);
    assert_eq!(fleet.backends[0].stats().handshakes_in_progress, 0);
    fleet.dialer.release(fleet.now, SessionNumber(0));
    fleet.dialer.dial(fleet.now);
    fleet.run(3000);
    // Numbers 1 to 5 asked for a Retry. The second race knew the round trip, and had one handshake.
    assert_eq!(fleet.dialer.current(), Some(SessionNumber(6)));
    assert_eq!(fleet.backends[0].stats().handshakes_in_progress, 0);
}

#[test]
fn an_answered_handshake_on_a_slow_path_outlasts_a_loss() {
    let mut fleet = dial_slowly();
    fleet.run(590);
    fleet.loses = Box::new(|_, _| true);
    fleet.run(500);
    fleet.loses = Box::new(|_, _| false);
    fleet.run(4000);
    assert_eq!(fleet.dialer.current(), FIRST);
}

#[test]
fn a_full_fleets_phone_never_holds_the_message_that_a_rebinding_may_wait_on() {
    let mut fleet = Fleet::connect();
    let now = fleet.now;
    fleet.first().set_fleet_load(now, Load::Full);
    fleet.loses = Box::new(|_, _| true);
    let mut is_sent_after = |ms| {
        fleet.run(ms);
        let before = fleet.sent;
        fleet.write(200);
        fleet.run(1);
        fleet.sent > before
    };
    assert_eq!([10, 10, 0, 10].map(&mut is_sent_after), [true; 4]);
}

/// The last search has spent every ID, and a balancer that has not missed the backend for so long overrules
/// the close. The phone then moves once. Gives how the session fares within 30 s of its backend's return.
fn after_an_overruled_last_search(is_old_network_dead: bool) -> Option<Event> {
    let mut fleet = Fleet::connect();
    (fleet.doubts, fleet.cut_off[0]) = (true, true);
    let finished = fleet.write(200);
    let is_spent = |it: &Fleet| {
        (it.dialer.session(SessionNumber(0))).is_some_and(|it| it.stats().spare_ids == 0)
    };
    assert!(fleet.run_until(15_000, is_spent).is_some());
    fleet.are_balancers_old = true;
    fleet.run(1000);
    fleet.dialer.migrate(fleet.now, path(CELL));
    fleet.loses = Box::new(move |port, _| is_old_network_dead && path_of(port) != CELL);
    fleet.run(if is_old_network_dead { 3000 } else { 20_000 });
    fleet.cut_off[0] = false;
    let fate = |it: &Fleet| {
        [finished, Event::Closed]
            .into_iter()
            .find(|&event| it.has_raised(event))
    };
    fleet.run_until(30_000, |it| fate(it).is_some());
    fate(&fleet)
}

#[test]
fn a_session_with_no_id_is_closed_only_if_its_ports_are_dead() {
    assert_eq!(after_an_overruled_last_search(true), Some(Event::Closed));
    assert!(after_an_overruled_last_search(false).is_some_and(|it| it != Event::Closed));
}
