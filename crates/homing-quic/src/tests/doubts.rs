//! What a phone makes of a balancer's word that it cannot reach the backend, on a path of 40 ms.

use std::cell::RefCell;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::world::fleet::{CELL, Fleet, WIFI, path};
use crate::dialer::SessionNumber;
use crate::*;

const FIRST: Option<SessionNumber> = Some(SessionNumber(0));

fn doubting() -> Fleet {
    let mut fleet = Fleet::connect();
    fleet.doubts = true;
    fleet
}

fn has_second(fleet: &Fleet) -> bool {
    fleet.dialer.current() > FIRST
}

/// The first `count` ports that are used lead to balancers that cannot reach backend 0.
fn miss_by_ports(fleet: &mut Fleet, count: usize) {
    let seen = RefCell::new(Vec::new());
    fleet.misses_first = Box::new(move |port, _| {
        let mut missing = seen.borrow_mut();
        if missing.len() < count && !missing.contains(&port) {
            missing.push(port);
        }
        missing.contains(&port)
    });
}

#[test]
fn a_doubt_brings_a_second_session_as_soon_as_the_answer_is_overdue() {
    let mut fleet = doubting();
    fleet.cut_off[0] = true;
    fleet.write(200);
    assert!(fleet.run_until(160, has_second).is_some());
    assert!(fleet.first().is_silent() && fleet.first().is_established());
}

#[test]
fn earlier_false_alarms_do_not_delay_the_dial_after_a_doubt() {
    let mut fleet = doubting();
    fleet.deaf[1] = true;
    for _ in 0..2 {
        fleet.loses = Box::new(|_, _| true);
        let finished = fleet.write(200);
        fleet.run(1000);
        fleet.loses = Box::new(|_, _| false);
        assert!(fleet.await_event(3000, finished).is_some());
    }
    fleet.deaf[1] = false;
    fleet.run(1000);
    assert_eq!(fleet.dialer.current(), FIRST);
    fleet.cut_off[0] = true;
    fleet.write(200);
    assert!(fleet.run_until(400, has_second).is_some());
}

#[test]
fn doubts_beside_answers_cost_nothing() {
    let mut fleet = doubting();
    fleet.doubts_all = true;
    for len in [1, 200, 60_000, 200] {
        let finished = fleet.write(len);
        assert!(fleet.await_event(1000, finished).is_some());
        fleet.run(500);
    }
    assert!(!fleet.has_raised(Event::Silent));
    assert_eq!(fleet.dialer.connections().count(), 1);
    assert_eq!(fleet.first().stats().ports_tried, 0);
}

#[test]
fn a_datagram_that_only_looks_like_a_doubt_is_ignored() {
    let mut fleet = Fleet::connect();
    fleet.cut_off[0] = true;
    fleet.write(200);
    fleet.run(100);
    let (route, mut forged) = (fleet.first().route(), [0x40; 43]);
    let taken = (fleet.dialer).receive(fleet.now, route, Ecn::NotEct, &mut forged);
    assert!(taken.is_err());
    assert_eq!(fleet.run_until(700, has_second), None);
}

#[test]
fn another_port_outruns_the_second_session_if_one_balancer_is_at_fault() {
    let mut fleet = doubting();
    miss_by_ports(&mut fleet, 1);
    let finished = fleet.write(200);
    assert!(fleet.await_event(175, finished).is_some());
    fleet.run(1000);
    assert_eq!(fleet.dialer.current(), FIRST);
}

#[test]
fn long_doubts_close_a_session_after_about_twelve_seconds() {
    let mut fleet = doubting();
    fleet.cut_off = [true; 2];
    fleet.write(200);
    let closed = fleet.await_event(14_000, Event::Closed).unwrap();
    assert!(closed > 11_000, "{closed}");
    assert_eq!(fleet.first().close_reason(), Some(&CloseReason::Superseded));
}

#[test]
fn a_doubted_backend_that_is_silent_for_eight_seconds_at_a_time_keeps_its_session() {
    for other_is_cut_off in [false, true] {
        let mut fleet = doubting();
        fleet.cut_off[1] = other_is_cut_off;
        for silence in [500, 3000, 8000, 8000, 8000] {
            fleet.cut_off[0] = true;
            let finished = fleet.write(200);
            fleet.run(silence);
            fleet.cut_off[0] = false;
            fleet.run(1000);
            assert!(fleet.has_raised(finished), "{silence}");
        }
    }
}

#[test]
fn a_waking_that_a_phone_has_missed_without_coverage_still_counts() {
    let mut fleet = doubting();
    fleet.cut_off = [true; 2];
    let finished = fleet.write(200);
    fleet.run(7000);
    fleet.loses = Box::new(|_, _| true);
    fleet.run(500);
    fleet.cut_off[0] = false;
    fleet.run(29_500);
    (fleet.cut_off[0], fleet.loses) = (true, Box::new(|_, _| false));
    fleet.run(8000);
    fleet.cut_off[0] = false;
    assert!(fleet.await_event(1000, finished).is_some());
}

#[test]
fn no_session_is_closed_before_many_ports_have_been_tried() {
    for count in [1, 4, 9, 15, 24] {
        let mut fleet = doubting();
        miss_by_ports(&mut fleet, count);
        let finished = fleet.write(200);
        assert!(fleet.await_event(14_000, finished).is_some(), "{count}");
    }
}

#[test]
fn balancers_that_miss_a_backend_in_silence_end_no_session() {
    for count in [1, 4, 9, 15, 24] {
        let mut fleet = Fleet::connect();
        miss_by_ports(&mut fleet, count);
        let finished = fleet.write(200);
        // Without a long doubt, ports leave the IDs that are kept for moves.
        if count > 9 {
            assert_eq!(fleet.await_event(60_000, Event::Closed), None, "{count}");
            fleet.misses_first = Box::new(|_, _| false);
            assert!(fleet.await_event(1000, finished).is_some(), "{count}");
        } else {
            assert!(fleet.await_event(14_000, finished).is_some(), "{count}");
        }
    }
}

/// Every other port leads to a balancer that is cut off, and says that the backend has long been silent.
#[test]
fn a_plain_doubt_overrules_long_ones() {
    let mut fleet = doubting();
    fleet.misses_first = Box::new(|port, _| (port >> 24) % 2 == 0);
    let finished = fleet.write(200);
    for _ in 0..3 {
        fleet.cut_off = [true; 2];
        fleet.run(7000);
        fleet.loses = Box::new(|_, _| true);
        fleet.run(100);
        fleet.cut_off[0] = false;
        fleet.run(1);
        fleet.loses = Box::new(|_, _| false);
    }
    assert!(!fleet.has_raised(finished));
    assert!(fleet.await_event(3000, finished).is_some());
}

#[test]
fn a_long_doubt_is_a_plain_one_with_a_mark_that_only_its_id_has() {
    let mut rng = StdRng::seed_from_u64(1);
    for trigger_len in 26..100 {
        let (token, other, noise) = rng.random();
        for kind in [Doubt::Plain, Doubt::Long] {
            let mut buffer = [0; 43];
            let len = (kind.write(trigger_len, &token, &noise, &mut buffer)).unwrap();
            assert!(len < trigger_len && buffer[..len].ends_with(&doubt_token(&token)));
            let mut end = *buffer[..len].last_chunk().unwrap();
            assert_eq!(Doubt::read(&end, &token), Some(kind));
            assert_eq!(Doubt::read(&end, &other), None);
            end[rng.random_range(0..8)] ^= 1;
            assert_eq!(Doubt::read(&end, &token), Some(Doubt::Plain));
        }
    }
}

#[test]
fn a_move_after_the_last_search_does_not_blame_the_ids_for_a_lost_backend() {
    let mut fleet = doubting();
    fleet.cut_off[0] = true;
    fleet.write(200);
    let has_no_id = |fleet: &Fleet| {
        let first = fleet.dialer.session(SessionNumber(0));
        first.is_some_and(|it| it.stats().spare_ids == 0)
    };
    assert!(fleet.run_until(12_000, has_no_id) > Some(9000));
    fleet.dialer.path_lost(fleet.now, WIFI);
    fleet.dialer.migrate(fleet.now, path(CELL));
    fleet.await_event(3000, Event::Closed);
    assert_eq!(fleet.first().close_reason(), Some(&CloseReason::Superseded));
}

#[test]
fn a_move_loses_only_a_part_of_the_last_search() {
    let mut fleet = doubting();
    fleet.cut_off[0] = true;
    let finished = fleet.write(200);
    let mut name = WIFI;
    let mut hard_move = |fleet: &mut Fleet| {
        fleet.dialer.path_lost(fleet.now, name);
        name += 1;
        fleet.dialer.migrate(fleet.now, path(name));
    };
    let spare_ids = |fleet: &Fleet| {
        let first = fleet.dialer.session(SessionNumber(0));
        first.map_or(0, |it| it.stats().spare_ids)
    };
    fleet.deaf[1] = true;
    while spare_ids(&fleet) > 8 {
        hard_move(&mut fleet);
        fleet.run(300);
    }
    assert!(fleet.run_until(12_000, |it| spare_ids(it) < 6).is_some());
    hard_move(&mut fleet);
    fleet.cut_off[0] = false;
    assert!(fleet.await_event(1000, finished).is_some());
}

#[test]
fn a_move_does_not_put_off_the_dial_of_a_patient_phone_after_a_doubt() {
    let mut fleet = doubting();
    (fleet.cut_off[0], fleet.deaf[1]) = (true, true);
    fleet.write(200);
    fleet.run(3000);
    fleet.deaf[1] = false;
    let same_network = Path {
        name: CELL,
        ..path(WIFI)
    };
    fleet.dialer.path_lost(fleet.now, WIFI);
    fleet.dialer.migrate(fleet.now, same_network);
    assert!(fleet.first().is_patient());
    assert!(fleet.run_until(1000, has_second).is_some());
}

#[test]
fn a_lossy_path_that_hides_a_backends_waking_does_not_end_its_session() {
    let mut fleet = doubting();
    let finished = fleet.write(200);
    // Two silences of under 8 s. The answers of the 1.5 s between them are lost, like many doubts.
    for half_second in 0..33 {
        let is_losing = half_second % 5 < 3 && half_second > 2;
        fleet.loses_down = Box::new(move |_, _| is_losing);
        fleet.cut_off = [!(15..18).contains(&half_second), true];
        fleet.doubts = !is_losing;
        fleet.run(500);
    }
    fleet.loses_down = Box::new(|_, _| false);
    fleet.cut_off[0] = false;
    assert!(fleet.await_event(3000, finished).is_some());
}

#[test]
fn a_path_that_loses_only_the_answers_of_a_waking_ends_no_session() {
    for on_own_port in [None, Some(false), Some(true)] {
        hide_a_waking_after_losses(on_own_port);
    }
}

fn hide_a_waking_after_losses(on_own_port: Option<bool>) {
    for waking in 60..69 {
        let mut fleet = doubting();
        let (_, own) = fleet.first().active_port().unwrap();
        let finished = fleet.write(200);
        // Two silences of under 8 s. Only the answers of the second between them are all lost.
        for tenth in 0..145 {
            let is_awake = (waking..waking + 10).contains(&tenth);
            let is_lossy = (30..50).contains(&tenth);
            fleet.loses_up = Box::new(move |port, _| is_lossy && Some(port == own) == on_own_port);
            fleet.loses_down = Box::new(move |_, _| is_awake);
            fleet.cut_off = [!is_awake, true];
            fleet.run(100);
        }
        fleet.cut_off[0] = false;
        assert!(fleet.await_event(3000, finished).is_some(), "P3: {waking}");
    }
}

#[test]
#[should_panic = "P3"]
fn a_session_outlives_a_move_that_finds_its_ids_spent_on_a_last_search() {
    let mut fleet = doubting();
    fleet.misses_first = Box::new(|port, _| path_of(port) == WIFI);
    let finished = fleet.write(200);
    let has_no_id = |fleet: &Fleet| {
        let first = fleet.dialer.session(SessionNumber(0));
        first.is_some_and(|it| it.stats().spare_ids == 0)
    };
    fleet.run_until(12_000, has_no_id);
    fleet.dialer.path_lost(fleet.now, WIFI);
    fleet.dialer.migrate(fleet.now, path(CELL));
    assert!(fleet.await_event(3000, finished).is_some(), "P3 is broken");
}

/// Three ports of five lead to a balancer that has hung, and the other backend refuses a second session.
fn mostly_silent(seed: u64) -> Fleet {
    let mut fleet = doubting();
    fleet.cut_off[0] = true;
    fleet.backends[1].set_accepting(false);
    fleet.loses = Box::new(move |port, _| {
        StdRng::seed_from_u64(seed << 32 | u64::from(port)).random_ratio(3, 5)
    });
    fleet.write(200);
    fleet
}

#[test]
fn a_phone_that_hears_one_balancer_gives_up_though_most_are_silent() {
    let closes_after = |seed: u64| {
        let mut fleet = mostly_silent(seed);
        fleet.await_event(36_000, Event::Closed)
    };
    let times = Vec::from_iter((0..100).map(closes_after));
    let is_in_time = |it: &Option<u64>| it.is_some_and(|ms| ms < 15_000);
    assert!(times.iter().all(is_in_time), "{times:?}");
}

/// The phone stands still for 2 s. It may take that much longer, and start its count again.
#[test]
fn a_phone_that_was_stalled_returns_to_the_balancer_that_doubts() {
    let closes_after = |seed: u64| {
        let mut fleet = mostly_silent(seed);
        fleet.run(2000 + 97 * seed);
        fleet.is_frozen = true;
        fleet.run(2000);
        fleet.is_frozen = false;
        fleet.await_event(30_000, Event::Closed)
    };
    let times = Vec::from_iter((0..80).map(closes_after));
    let is_in_time = |it: &Option<u64>| it.is_some_and(|ms| ms < 15_000);
    assert!(times.iter().all(is_in_time), "{times:?}");
}

/// The balancers that reach the backend go away for 8 s, and leave one that has long been cut off from it.
#[test]
fn long_doubts_end_no_session_that_has_not_been_silent_for_as_long() {
    let mut fleet = doubting();
    fleet.doubts_all = true;
    let (_, own) = fleet.first().active_port().unwrap();
    fleet.misses_first = Box::new(move |port, _| port == own);
    fleet.write(200);
    fleet.run(15_000);
    fleet.misses_first = Box::new(|_, _| true);
    let finished = fleet.write(200);
    fleet.run(8000);
    fleet.misses_first = Box::new(|_, _| false);
    assert!(fleet.await_event(1000, finished).is_some());
}

/// Such a path may have lost all that a balancer which reaches the backend has passed on.
#[test]
fn a_path_that_loses_three_rounds_of_doubts_starts_their_count_again() {
    for (gaps, gap, in_time) in [(1, 900, 11_000..14_000), (3, 1800, 14_000..20_000)] {
        let mut fleet = doubting();
        fleet.cut_off = [true; 2];
        fleet.write(200);
        for _ in 0..gaps {
            fleet.run(2400 - gap);
            fleet.loses = Box::new(|_, _| true);
            fleet.run(gap);
            fleet.loses = Box::new(|_, _| false);
        }
        let closed = 2400 * gaps + fleet.await_event(20_000, Event::Closed).unwrap();
        assert!(in_time.contains(&closed), "{gaps}: {closed}");
    }
}

#[test]
fn lost_coverage_between_long_doubts_starts_their_count_again() {
    let mut fleet = doubting();
    fleet.misses_first = Box::new(|_, _| true);
    let finished = fleet.write(200);
    fleet.run(7000);
    fleet.loses = Box::new(|_, _| true);
    fleet.run(30_000);
    fleet.loses = Box::new(|_, _| false);
    fleet.run(8000);
    fleet.misses_first = Box::new(|_, _| false);
    assert!(fleet.await_event(1000, finished).is_some());
}
