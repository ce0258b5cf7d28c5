//! An outsider who sees the phone's packets and forges addresses. The fixture checks every
//! datagram against the amplification limit, and that no data goes to a forged address.

use super::world::*;
use crate::*;

#[test]
fn racing_every_packet_from_many_addresses_delays_nothing() {
    for (fixed, fresh) in [(1, 0), (4, 0), (0, 4), (0, 12)] {
        let mut world = Setup::new(60).dial();
        world.network.racers = (0..fixed).map(|_| world.network.new_address()).collect();
        world.network.fresh_racers = fresh;
        world.finish_connecting();
        assert_eq!(world.echo(32), 30, "the copies even deliver early");
        for kind in 0..3 {
            match kind {
                0 => drop(world.hard_move(60)),
                1 => drop(world.soft_move(60)),
                _ => drop(world.rebind()),
            }
            assert!(world.echo(32) <= 120);
            assert!(world.run_until(100, World::has_followed).is_some());
            world.run(1000);
        }
    }
}

#[test]
fn replies_follow_a_raced_client_to_another_balancer() {
    let mut setup = Setup::new(60);
    setup.client.extensions = false;
    let mut world = setup.connect();
    world.network.fresh_racers = 1;
    world.echo(32);
    world.server.way = 1;
    assert!(world.echo(32) <= 500);
}

#[test]
fn a_copy_that_comes_first_by_another_way_has_the_replies_only_until_its_original_comes() {
    let mut world = Setup::new(60).connect();
    for _ in 0..5 {
        let (now, remote) = (world.now, world.address(0));
        let mut packet = world.phone.session.forge(now, &[1]);
        for local in [1, 2] {
            let (route, listener) = (Route { remote, local }, &mut world.server.listener);
            listener.receive(now, route, Ecn::NotEct, &mut packet.clone());
        }
        world.server.receive(now, remote, &mut packet);
        assert_eq!(world.server.session().route().local, 0);
        world.run(2000);
    }
}

#[test]
fn a_move_in_mid_upload_is_followed_though_copies_are_always_ahead() {
    let mut world = Setup::new(60).connect();
    world.network.fresh_racers = 2;
    world.phone.send(0, 8_000_000);
    world.run(300);
    assert!(!world.phone.is_echoed());
    world.rebind();
    assert!(world.run_until(200, World::has_followed).is_some());
    world.await_echo(10_000);
}

#[test]
fn a_forger_who_uses_the_old_address_cannot_hold_the_session_there() {
    let mut world = Setup::new(60).connect();
    world.link().kbit = Some(5000);
    world.network.racers = vec![world.address(0)];
    world.phone.send(0, 2_000_000);
    world.run(500);
    world.hard_move(60);
    assert!(world.run_until(120, World::has_followed).is_some());
    world.await_echo(10_000);
    assert!(world.has_followed());
}

#[test]
fn forging_the_standby_address_moves_nothing() {
    let mut world = Setup::new(20).connect();
    let cell = world.network.add_link(80);
    world.phone.session.set_standby(world.now, cell);
    world.run(2000);
    world.network.racers = vec![world.address(cell)];
    for _ in 0..50 {
        world.echo(32);
        assert!(world.has_followed());
    }
}

#[test]
fn a_racer_cannot_keep_a_quiet_session_talking() {
    let mut world = Setup::new(60).connect();
    world.network.fresh_racers = 3;
    world.echo(32);
    world.run(4000);
    world.server.sent.clear();
    world.run(10_000);
    assert_eq!(world.server.sent.len(), 0);
}

#[test]
fn a_fresh_packet_from_a_silent_port_of_the_same_ip_gets_no_data() {
    let mut world = Setup::new(60).connect();
    let other_port = std::net::SocketAddr::new(world.address(0).ip(), 9);
    world.network.racers = vec![other_port];
    world.echo(50_000);
    assert!(!world.server.sent_to(other_port, is_challenge).is_empty());
    assert!(world.server.sent_to(other_port, is_stream).is_empty());
}

#[test]
fn old_replays_get_no_reply() {
    let mut world = Setup::new(60).connect();
    world.echo(32);
    let packet = world.phone.last_sent.clone();
    world.run(1300);
    world.server.sent.clear();
    for _ in 0..100 {
        let address = world.network.new_address();
        world.network.inject(world.now, true, address, &packet);
    }
    world.run(1000);
    assert_eq!(world.server.sent.len(), 0);
}

#[test]
fn a_full_candidate_table_does_not_delay_a_real_move() {
    let mut world = Setup::new(60).connect();
    world.hard_move(60);
    world.phone.send(0, 32);
    let took = world.run_until(1000, |world| {
        for _ in 0..40 {
            let (address, packet) = (world.network.new_address(), world.phone.last_sent.clone());
            world.network.inject(world.now, true, address, &packet);
        }
        world.phone.is_echoed()
    });
    assert!(took.unwrap() <= 124, "{took:?}");
}

#[test]
fn tampered_packets_are_counted_drops() {
    let mut world = Setup::new(60).connect();
    world.phone.send(0, 100);
    world.link().up = false;
    world.run(0);
    let packet = world.phone.last_sent.clone();
    let flipped = (0..8 * packet.len()).map(|bit| {
        let mut copy = packet.clone();
        copy[bit / 8] ^= 1 << (bit % 8);
        copy
    });
    for mut copy in flipped.chain((0..packet.len()).map(|len| packet[..len].to_vec())) {
        assert_ne!(
            world.server.receive(world.now, world.address(0), &mut copy),
            Received::Handled
        );
    }
    assert_eq!(
        world.server.listener.stats().dropped.iter().sum::<u64>(),
        9 * packet.len() as u64
    );
    world.link().up = true;
    world.await_echo(1000);
}

#[test]
fn a_flood_of_first_packets_holds_bounded_state_and_real_phones_still_connect() {
    let mut setup = Setup::new(60);
    setup.server.retry_above = 8;
    let mut world = setup.dial();
    world.network.fresh_racers = 500;
    world.run(0);
    world.network.fresh_racers = 0;
    assert_eq!(world.server.listener.stats().handshakes_in_progress, 8);
    world.finish_connecting();
    world.run(10_000);
    assert_eq!(world.server.listener.stats().handshakes_in_progress, 0);
}

#[test]
fn a_retry_token_works_only_from_its_own_address() {
    let mut setup = Setup::new(60);
    setup.server.retry_above = 0;
    let mut world = setup.dial();
    world.network.fresh_racers = 3;
    world.run(100);
    assert_eq!(world.server.listener.stats().handshakes_in_progress, 1);
}

#[test]
fn a_recent_replay_costs_one_packet_and_a_raced_copy_no_timed_repeats() {
    let mut world = Setup::new(60).connect();
    world.echo(32);
    world.run(100);
    world.server.sent.clear();
    let (replayer, packet) = (world.network.new_address(), world.phone.last_sent.clone());
    world.network.inject(world.now, true, replayer, &packet);
    world.run(2000);
    assert_eq!(world.server.sent.len(), 1);

    let racer = world.network.new_address();
    world.network.racers = vec![racer];
    world.phone.send(0, 32);
    world.run(0);
    world.network.racers.clear();
    world.run(2000);
    assert_eq!(world.server.sent_to(racer, is_challenge).len(), 2);
    let to_phone = world.server.sent_to(world.address(0), |_| true);
    assert_eq!(
        to_phone.len(),
        1,
        "the echo carries the check, whose response draws nothing"
    );
}

#[test]
fn no_replay_over_1200_ms_old_gets_a_reply_whenever_the_last_packet_came() {
    for pause in (0..1200).step_by(50) {
        let mut world = Setup::new(2).connect();
        let mut packet = world.phone.session.forge(world.now, &[0x01]);
        let replay = packet.clone();
        world
            .server
            .receive(world.now, world.address(0), &mut packet);
        for wait in [pause / 2, pause / 2] {
            world.run(wait);
            world.forge_up(&[0x01]);
        }
        world.run(1201 - pause);
        let address = world.network.new_address();
        world.network.inject(world.now, true, address, &replay);
        world.run(100);
        assert_eq!(world.network.totals[&address].1, 0, "{pause} ms");
    }
}

#[test]
fn a_replay_to_another_address_of_the_server_does_not_turn_the_replies() {
    let mut world = Setup::new(60).connect();
    world.echo(32);
    let (remote, mut replay) = (world.address(0), world.phone.last_sent.clone());
    let route = Route { remote, local: 7 };
    (world.server.listener).receive(world.now, route, Ecn::NotEct, &mut replay);
    assert_eq!(world.server.session().route().local, 0);

    let mut fresh = world.phone.session.forge(world.now, &[1]);
    (world.server.listener).receive(world.now, route, Ecn::NotEct, &mut fresh);
    assert_eq!(world.server.session().route().local, 7);
}
