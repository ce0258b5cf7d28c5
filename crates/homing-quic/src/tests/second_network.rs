//! A second network that is wrong, slow, dead or narrow must not spoil the one that works.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use super::world::fleet::{CELL, Fleet, WIFI, path};
use super::world::{Setup, World};
use crate::*;

#[test]
fn a_wrong_server_that_answers_first_does_not_end_every_race() {
    for wrong in [WIFI, CELL] {
        let mut fleet = Fleet::dial();
        fleet.dialer.set_standby(fleet.now, path(CELL));
        fleet.misleads = Box::new(move |port, _| path_of(port) == wrong);
        fleet.one_way = Duration::from_millis(400);
        fleet.is_near = Box::new(move |port, _| path_of(port) == wrong);
        let connected = fleet.run_until(4000, |it| {
            assert!(!it.dialer.has_failed_on_every_path());
            it.dialer.current().is_some()
        });
        assert!(connected.is_some(), "{wrong}");
    }
}

#[test]
fn a_soft_move_does_not_fill_a_slow_link_with_padding() {
    for kbit in [32, 64] {
        let mut world = Setup::new(30).connect();
        world.soft_move(100);
        world.link().kbit = Some(kbit);
        for _ in 0..20 {
            let took = world.echo(100);
            assert!(took < 1000, "{took} ms at {kbit} kbit/s");
            world.run(200);
        }
        assert!(world.has_followed());
    }
}

#[test]
fn an_unusable_network_is_seldom_sent_padding_and_is_taken_once_it_mends() {
    for (is_chosen, widest) in [(false, 0), (false, 1100), (true, 0), (true, 1100)] {
        let mut fleet = Fleet::connect();
        let padded = Rc::new(Cell::new(0));
        let count = padded.clone();
        fleet.loses_up = Box::new(move |port, len| {
            count.set(count.get() + u32::from(path_of(port) == CELL && len >= 1200));
            false
        });
        fleet.loses_down = Box::new(move |port, len| path_of(port) == CELL && len > widest);
        match is_chosen {
            true => fleet.dialer.migrate(fleet.now, path(CELL)),
            false => fleet.dialer.set_standby(fleet.now, path(CELL)),
        }
        fleet.run(60_000);
        padded.set(0);
        fleet.run(160_000);
        assert!(padded.get() <= 32, "{is_chosen} {widest}: {padded:?}");
        fleet.loses_down = Box::new(|_, _| false);
        let mended = fleet.run_until(18_000, |it| it.dialer.has_validated(CELL));
        assert!(mended.is_some(), "{is_chosen} {widest}");
    }
}

#[test]
fn acknowledgements_by_the_standby_do_not_hide_a_dead_downlink() {
    let mut fleet = Fleet::connect();
    // A move that is called off leaves the server with a claim from the standby path.
    fleet.dialer.migrate(fleet.now, path(CELL));
    fleet.dialer.set_standby(fleet.now, path(CELL));
    fleet.write(100);
    fleet.run(10);
    fleet.dialer.migrate(fleet.now, path(WIFI));
    fleet.write(100);
    fleet.run(3000);
    fleet.loses_down = Box::new(|port, _| path_of(port) == WIFI);
    fleet.write(100);
    let moved = fleet.run_until(1000, |it| {
        it.has_raised(Event::Path(PathEvent::Unresponsive { local: WIFI }))
    });
    assert!(moved.is_some());
    assert_eq!(fleet.first().route().local, CELL);
}

#[test]
fn a_hard_move_to_a_slow_path_does_not_go_back_to_the_earlier_one() {
    const SLOW: u32 = 7;
    let mut fleet = Fleet::connect();
    // Wi-Fi is still the last path to have carried full packets when cellular is lost.
    fleet.dialer.set_standby(fleet.now, path(CELL));
    fleet.run(1000);
    fleet.dialer.migrate(fleet.now, path(CELL));
    fleet.run(200);
    assert_eq!(fleet.first().route().local, CELL);
    fleet.one_way = Duration::from_millis(300);
    fleet.is_near = Box::new(|port, _| path_of(port) == WIFI);
    fleet.dialer.path_lost(fleet.now, CELL);
    fleet.dialer.migrate(fleet.now, path(SLOW));
    fleet.run(650);
    assert_eq!(fleet.first().route().local, SLOW);
}

#[test]
fn a_rebinding_that_loses_the_answer_to_the_test_of_width_costs_no_round_trip() {
    let mut world = Setup::new(600).connect();
    world.soft_move(600);
    world.run(50);
    world.rebind();
    // The next challenge leaves after 100 ms, and the server must hear it and have its own answered.
    assert!(
        world
            .run_until(50 + 300 + 600 + 20, |it| it.has_followed())
            .is_some()
    );
}

#[test]
fn a_slow_standby_does_not_take_over_from_a_new_path_that_is_a_little_slower() {
    let mut world = Setup::new(40).connect();
    let standby = world.network.add_link(550);
    let new = world.hard_move(700);
    world.phone.session.set_standby(world.now, standby);
    world.phone.send(0, 32);
    let is_left = |it: &mut World| it.phone.session.route().local == standby;
    assert_eq!(world.run_until(1500, is_left), None);
    assert_eq!(world.phone.session.route().local, new);
}

#[test]
fn a_phone_with_two_networks_gets_into_a_flooded_fleet_that_answers_only_repeats() {
    for dead in [WIFI, CELL] {
        let mut fleet = Fleet::dial();
        fleet.dialer.set_standby(fleet.now, path(CELL));
        // A first flight has two datagrams.
        let tries = RefCell::new(HashMap::new());
        fleet.loses_up = Box::new(move |port, _| {
            let count = *(tries.borrow_mut().entry(port))
                .and_modify(|it| *it += 1)
                .or_insert(1);
            count <= 2 || path_of(port) == dead
        });
        let connected = fleet.run_until(3500, |it| it.dialer.current().is_some());
        assert!(connected.is_some(), "{dead}");
    }
}

#[test]
fn a_new_network_does_not_wait_for_a_dead_ones_dial() {
    for dead_ms in (0..20_000).step_by(700) {
        let mut fleet = Fleet::dial();
        fleet.loses = Box::new(|port, _| path_of(port) == WIFI);
        fleet.run(dead_ms);
        fleet.dialer.set_standby(fleet.now, path(CELL));
        // A Retry and the handshake take 120 ms, and the very first handshake has 200 ms to itself.
        let limit_ms = if dead_ms == 0 { 330 } else { 130 };
        let connected = fleet.run_until(limit_ms, |it| it.dialer.current().is_some());
        assert!(connected.is_some(), "after {dead_ms} ms");
    }
}
