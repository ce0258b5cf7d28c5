//! A worker that is behind: whom it serves, whom it tells a time, and who can earn a phone a wait.

use std::net::SocketAddr;
use std::time::Duration;

use super::world::{PUBLIC, Phone, Setup, World};
use crate::*;

const MS: Duration = Duration::from_millis(1);
const STRANGER: SocketAddr = SocketAddr::new(PUBLIC.ip(), 9);

/// The worker has not rested for a while, and its datagrams wait this long.
fn fall_behind(world: &mut World, wait_ms: u32) {
    for _ in 0..20 {
        world.now += 10 * MS;
        world.server.listener.begin_turn(world.now, wait_ms * MS);
    }
}

/// The phone's next message, which the network does not get.
fn message(world: &mut World) -> Vec<u8> {
    let (session, mut buffer) = (&mut world.phone.session, [0; MAX_DATAGRAM]);
    let stream = session.open(Dir::Uni).unwrap();
    session.write(stream, b"ping").unwrap();
    let transmit = session.poll_transmit(world.now, &mut buffer).unwrap();
    buffer[..transmit.len].to_vec()
}

/// Whether the datagram is served, and the notice that it draws.
fn offer(world: &mut World, remote: SocketAddr, datagram: &[u8]) -> (bool, Option<Vec<u8>>) {
    let before = world.server.session().stats().bytes_received;
    let (listener, route) = (&mut world.server.listener, Route { remote, local: 0 });
    listener.receive_run(world.now, route, Ecn::NotEct, &mut [&mut datagram.to_vec()]);
    let (mut buffer, mut told) = ([0; MAX_DATAGRAM], None);
    while let Some(Transmit { len, .. }) = listener.poll_transmit(world.now, &mut buffer) {
        told = told.or((len == notice::LEN).then(|| buffer[..len].to_vec()));
    }
    (world.server.session().stats().bytes_received > before, told)
}

#[test]
fn a_message_that_has_waited_too_long_is_told_a_time_and_its_phone_returns_then() {
    let mut world = Setup::new(40).connect();
    fall_behind(&mut world, 40);
    let (home, packet) = (world.address(0), message(&mut world));
    let (is_served, told) = offer(&mut world, home, &packet);
    assert!(!is_served);
    world.phone.receive(world.now, 0, &mut told.unwrap());
    assert!(world.phone.session.is_hushed(world.now + 150 * MS));
    assert_eq!(world.server.listener.stats().overload.refusals.messages, 1);
    world.server.listener.on_rest();
    world.server.listener.begin_turn(world.now, Duration::ZERO);
    let took = world.run_until(1000, |it| it.server.session().accept(Dir::Uni).is_some());
    assert!(matches!(took, Some(200..300)), "{took:?}");
}

#[test]
fn a_move_outranks_a_message_and_a_session_that_is_let_in_stays_in() {
    let mut world = Setup::new(40).connect();
    fall_behind(&mut world, 50);
    let packet = message(&mut world);
    assert_eq!(offer(&mut world, STRANGER, &packet), (true, None));
    fall_behind(&mut world, 150);
    let packet = message(&mut world);
    assert_eq!(offer(&mut world, STRANGER, &packet), (true, None));
    fall_behind(&mut world, 150);
    fall_behind(&mut world, 150);
    let packet = message(&mut world);
    assert!(matches!(
        offer(&mut world, STRANGER, &packet),
        (false, Some(_))
    ));
}

#[test]
fn forgeries_and_replays_earn_no_wait_and_draw_no_notice() {
    let mut world = Setup::new(40).connect();
    let (home, served) = (world.address(0), message(&mut world));
    assert!(offer(&mut world, home, &served).0);
    fall_behind(&mut world, 100);
    let refused = message(&mut world);
    let mut forged = refused.clone();
    forged[25] ^= 1;
    for from in [home, STRANGER] {
        assert_eq!(offer(&mut world, from, &forged), (false, None));
        assert_eq!(offer(&mut world, from, &served), (false, None));
    }
    assert_eq!(world.server.listener.load(), Load::Busy);

    // The phone's own packet earns one wait, and a copy of it earns no second.
    assert!(offer(&mut world, home, &refused).1.is_some());
    fall_behind(&mut world, 100);
    fall_behind(&mut world, 100);
    for from in [home, STRANGER] {
        assert_eq!(offer(&mut world, from, &refused), (false, None));
    }
}

#[test]
fn a_stalls_backlog_is_served_whole() {
    let mut world = Setup::new(40).connect();
    let (home, packet) = (world.address(0), message(&mut world));
    world.server.listener.begin_turn(world.now, Duration::ZERO);
    world.now += 800 * MS;
    for left_ms in (0..80).rev() {
        world.now += 5 * MS;
        world
            .server
            .listener
            .begin_turn(world.now, 10 * left_ms * MS);
        assert!(!world.server.listener.is_behind(world.now));
    }
    assert_eq!(offer(&mut world, home, &packet), (true, None));
}

/// A worker that empties its socket between its pauses, which end at these times, each after a wait of 95 ms.
fn after_pauses(ends_ms: &[u32], datagrams: u32) -> World {
    let mut world = Setup::new(40).connect();
    let (began, listener) = (world.now, &mut world.server.listener);
    let route = Route {
        remote: STRANGER,
        local: 0,
    };
    for ms in ends_ms {
        world.now = began + *ms * MS;
        for _ in 0..datagrams {
            listener.receive(world.now, route, Ecn::NotEct, &mut [0x40; 1200]);
        }
        listener.begin_turn(world.now, 95 * MS);
        listener.begin_turn(world.now + 2 * MS, Duration::ZERO);
        listener.on_rest();
    }
    world
}

#[test]
fn uploads_need_credit_on_a_worker_that_spends_its_quota_and_not_on_one_that_stalls() {
    let load = |ends_ms| after_pauses(ends_ms, 100).server.listener.load();
    assert_eq!(load(&[200, 300, 400]), Load::Busy);
    assert_eq!(load(&[200, 340, 600, 700, 950]), Load::Normal);
}

#[test]
fn stalls_in_step_are_no_quota_on_a_worker_that_has_little_to_do() {
    let ends_ms = Vec::from_iter((2..60).map(|it| 100 * it));
    let world = after_pauses(&ends_ms, 10);
    assert_eq!(world.server.listener.load(), Load::Normal);
}
