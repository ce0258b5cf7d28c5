use std::time::Duration;

use super::world::*;
use crate::*;

/// A connected world, whose server has since been sent the first flights of `phones` more phones.
/// Each flight is two datagrams.
fn rushed_by(phones: u16) -> World {
    let mut setup = Setup::new(20);
    setup.server.retry_above = usize::MAX;
    // So that the lobby is the only limit.
    setup.server.memory = usize::MAX / 2;
    let mut world = setup.connect();
    rush(&mut world, phones);
    world
}

fn rush(world: &mut World, phones: u16) {
    let config = Setup::new(20).client_config();
    world.server.listener.put_sessions_first();
    let mut phone = Connection::connect(world.now, &config, 0, [3; 32]).unwrap();
    let mut buffer = [0; MAX_DATAGRAM];
    let flight: Vec<_> = std::iter::from_fn(|| {
        let len = phone.poll_transmit(world.now, &mut buffer)?.len;
        Some(buffer[..len].to_vec())
    })
    .collect();
    assert_eq!(flight.len(), 2);
    let first = world.server.listener.stats().datagrams_received as u16;
    for port in first..first + phones {
        for mut datagram in flight.clone() {
            let from = ([198, 51, 100, 9], port).into();
            world.network.totals.entry(from).or_default().0 += datagram.len();
            world.server.receive(world.now, from, &mut datagram);
        }
    }
}

fn handshakes(world: &World) -> u64 {
    world.server.listener.stats().handshakes_in_progress
}

#[test]
fn a_session_passes_a_rush_and_the_excess_is_dropped() {
    let mut world = rushed_by(1500);
    assert_eq!(world.echo(32), 20);
    assert_eq!(handshakes(&world), 0);
    while world.server.listener.admit_waiting(world.now, true) {}
    let dropped = world.server.listener.stats().dropped[DropReason::Overloaded as usize];
    assert_eq!((handshakes(&world), dropped), (1024, 2 * (1500 - 1024)));
}

#[test]
fn a_worker_that_never_catches_up_still_admits_a_few() {
    let mut world = rushed_by(100);
    for millis in 0..100 {
        let now = world.now.after(millis * 1000);
        assert!(world.server.listener.admit_waiting(now, false));
    }
    assert_eq!(handshakes(&world), 5);
}

#[test]
fn a_newcomer_that_finds_the_lobby_long_is_told_when_to_return_and_then_gets_a_place() {
    let mut setup = Setup::new(20);
    setup.server.retry_above = usize::MAX;
    let mut world = setup.dial();
    rush(&mut world, 100);
    world.now = world.now.after(60_000);
    world.server.listener.admit_waiting(world.now, false);
    rush(&mut world, 5);
    world.run(30);
    let wait = world.phone.session.returns_at().unwrap() - world.now;
    assert!(wait.as_millis() > 200, "{wait:?}");
    let sent = world.phone.session.stats().bytes_sent;
    world.run(wait.as_millis() as u64 - 1);
    assert_eq!(world.phone.session.stats().bytes_sent, sent);
    world.run(30);
    while world.server.listener.admit_waiting(world.now, true) {}
    world.run(50);
    assert!(world.phone.session.is_established());
}

#[test]
fn a_notice_puts_a_handshake_off_for_longer_than_its_timeouts() {
    let (mut world, wait) = (Setup::new(20).dial(), Duration::from_secs(60));
    let mut first = [0; MAX_DATAGRAM];
    let session = &mut world.phone.session;
    let route = session.poll_transmit(world.now, &mut first).unwrap().route;
    for (key, is_taken) in [([0; 16], false), (first[6..22].try_into().unwrap(), true)] {
        let notice = &mut notice::write(&key, wait, 7);
        assert_eq!(
            session
                .receive(world.now, route, Ecn::NotEct, notice)
                .is_ok(),
            is_taken
        );
    }
    world.run(59_999);
    assert_eq!(world.server.listener.stats().datagrams_received, 0);
    world.run(100);
    let session = &mut world.phone.session;
    assert!(session.is_established());
}

#[test]
fn a_client_that_returns_is_put_off_again_but_not_by_a_copy_while_it_waits() {
    let (mut world, wait) = (Setup::new(20).dial(), Duration::from_secs(5));
    let mut first = [0; MAX_DATAGRAM];
    for id_len in [16, 17, 17] {
        let session = &mut world.phone.session;
        session.handle_timeout(world.now);
        let route = session.poll_transmit(world.now, &mut first).unwrap().route;
        assert_eq!(usize::from(first[5]), id_len);
        let key = notice::key_of_first(&first[6..][..id_len]).unwrap();
        for is_taken in [true, false] {
            let notice = &mut notice::write(key, wait, 7);
            let taken = session.receive(world.now, route, Ecn::NotEct, notice);
            assert_eq!(taken.is_ok(), is_taken);
        }
        assert_eq!(session.returns_at(), Some(world.now + wait));
        world.now += wait;
    }
    world.run(100);
    assert!(world.phone.session.is_established());
}

#[test]
fn a_phone_connects_to_a_busy_worker_through_a_flood_of_forged_first_packets() {
    let mut world = Setup::new(20).dial();
    world.server.listener.put_sessions_first();
    for _ in 0..10 {
        rush(&mut world, 150);
    }
    // The flood brings 5,000 datagrams a second, and takes each place that comes free.
    for _ in 0..100 {
        world.server.listener.admit_waiting(world.now, false);
        rush(&mut world, 50);
        world.run(20);
    }
    assert!(world.phone.session.is_established());
}

/// The first datagram of a phone at `remote` that has answered a Retry.
fn proven_initial(world: &mut World, remote: std::net::SocketAddr) -> Vec<u8> {
    let (now, config) = (world.now, Setup::new(20).client_config());
    let mut phone = Connection::connect(now, &config, 0, [3; 32]).unwrap();
    let (mut buffer, listener) = ([0; MAX_DATAGRAM], &mut world.server.listener);
    let Transmit { route, len } = phone.poll_transmit(now, &mut buffer).unwrap();
    let from = Route { remote, local: 0 };
    listener.receive(now, from, Ecn::NotEct, &mut buffer[..len]);
    let len = listener.poll_transmit(now, &mut buffer).unwrap().len;
    (phone.receive(now, route, Ecn::NotEct, &mut buffer[..len])).unwrap();
    let len = phone.poll_transmit(now, &mut buffer).unwrap().len;
    buffer[..len].to_vec()
}

#[test]
fn one_address_cannot_fill_the_lobby() {
    let mut setup = Setup::new(20);
    setup.server.retry_above = 0;
    let mut world = setup.dial();
    world.server.listener.put_sessions_first();
    let [greedy, other] = [9, 10].map(|host| ([198, 51, 100, host], 4000).into());
    let [mut junk, mut honest] = [greedy, other].map(|it| proven_initial(&mut world, it));
    *junk.last_mut().unwrap() ^= 1;
    let mut receive = |remote, datagram: &mut [u8]| {
        let (route, listener) = (Route { remote, local: 0 }, &mut world.server.listener);
        listener.receive(world.now, route, Ecn::NotEct, datagram)
    };
    for _ in 0..3000 {
        receive(greedy, &mut junk);
    }
    assert_eq!(receive(other, &mut honest), Received::Handled);
}
