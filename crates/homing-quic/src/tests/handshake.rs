use std::sync::Arc;

use super::world::*;
use crate::*;

fn connects_in(world: &mut World) -> u64 {
    world
        .run_until(10_000, |world| world.phone.session.is_established())
        .unwrap()
}

#[test]
fn a_handshake_is_confirmed_in_two_round_trips_with_a_full_pool() {
    let mut world = Setup::new(60).dial();
    assert_eq!(connects_in(&mut world), 120);
    assert_eq!(world.phone.events, [Event::Connected]);
    assert_eq!(world.phone.session.stats().spare_ids, 27);
    assert_eq!(world.phone.session.alpn(), tls::ALPN);
    assert_eq!(
        world.phone.session.first_id(),
        world.server.session().first_id()
    );
}

#[test]
fn a_retry_costs_one_round_trip() {
    let mut setup = Setup::new(60);
    setup.server.retry_above = 0;
    let mut world = setup.dial();
    assert_eq!(connects_in(&mut world), 180);
    assert!(world.server.listener.stats().retries_sent > 0);
}

#[test]
fn a_second_session_resumes() {
    let setup = Setup::new(20);
    let config = setup.client_config();
    let mut world = setup.connect();
    assert!(!world.phone.session.is_resumed());
    world.phone = OurPhone::new(world.now, &config, 2);
    connects_in(&mut world);
    assert!(world.phone.session.is_resumed() && world.server.session().is_resumed());
}

#[test]
fn handshakes_survive_heavy_loss_and_a_long_certificate_chain() {
    for seed in 0..40 {
        let server = ServerConfig::new(tls::server(1 + seed as usize % 4 * 8));
        let mut world = Setup {
            seed,
            server,
            ..Setup::new(60)
        }
        .dial();
        world.link().loss = 0.15;
        world.finish_connecting();
        assert_eq!(
            world.server.listener.stats().sessions_started,
            1,
            "seed {seed}"
        );
    }
}

#[test]
fn a_wrong_protocol_ends_with_the_tls_alert() {
    let mut setup = Setup::new(20);
    setup.client_tls.alpn_protocols = vec![b"other".into()];
    let mut world = setup.dial();
    world.run(5000);
    let Some(CloseReason::PeerTransport(error)) = world.phone.session.close_reason() else {
        panic!()
    };
    assert_eq!(error.code, ErrorCode::tls_alert(120));
    assert_eq!(world.server.events, []);
    assert_eq!(world.server.listener.stats().handshakes_in_progress, 0);
    assert_eq!(world.server.listener.oldest_generation(), None);
}

#[test]
fn a_server_that_is_not_accepting_refuses_at_once() {
    let mut world = Setup::new(20).dial();
    world.server.listener.set_accepting(false);
    world.run(20);
    let Some(CloseReason::PeerTransport(error)) = world.phone.session.close_reason() else {
        panic!()
    };
    assert_eq!(error.code, ErrorCode::CONNECTION_REFUSED);
}

#[test]
fn a_silent_server_ends_the_handshake_on_time() {
    let mut world = Setup::new(20).dial();
    world.link().up = false;
    let took = world.run_until(20_000, |world| world.phone.session.is_drained());
    assert_eq!(took, Some(10_000));
    assert_eq!(
        world.phone.session.close_reason(),
        Some(&CloseReason::HandshakeTimeout)
    );
}

#[test]
fn another_version_is_told_of_version_1() {
    let mut world = Setup::new(20).dial();
    world.link().up = false;
    world.run(0);
    let mut initial = world.phone.last_sent.clone();
    initial[1..5].copy_from_slice(&[0x1a; 4]);
    world
        .server
        .receive(world.now, world.address(0), &mut initial);
    let mut reply = [0; MAX_DATAGRAM];
    let len = world
        .server
        .listener
        .poll_transmit(world.now, &mut reply)
        .unwrap()
        .len;
    assert_eq!(
        (&reply[1..5], &reply[len - 4..len]),
        (&[0; 4][..], &[0, 0, 0, 1][..])
    );

    // A list that holds our version is a forgery (RFC 9000 §6.2); one without it is final.
    world.phone.receive(world.now, 0, &mut reply[..len]);
    assert_eq!(world.phone.session.close_reason(), None);
    reply[len - 1] = 2;
    world.phone.receive(world.now, 0, &mut reply[..len]);
    assert_eq!(
        world.phone.session.close_reason(),
        Some(&CloseReason::VersionMismatch)
    );
}

#[test]
fn a_rebinding_just_after_the_clients_last_flight_does_not_stop_the_handshake() {
    let mut world = Setup::new(60).dial();
    world.run(70);
    world.rebind();
    world.finish_connecting();
    assert!(world.has_followed());
}

#[test]
fn a_close_reaches_the_peer_with_its_code_and_reason() {
    let mut world = Setup::new(20).connect();
    world.phone.session.close(world.now, 7, &"é".repeat(1000));
    world.run(10);
    let reason = CloseReason::Application {
        code: 7,
        reason: "é".repeat(128),
    };
    assert_eq!(world.server.session().close_reason(), Some(&reason));
    assert_eq!(world.server.events.last(), Some(&Event::Closed));
    world.run(1000);
    assert!(world.phone.session.is_drained());
    assert_eq!(world.server.listener.stats().sessions, 0);
}

#[test]
fn keep_alives_hold_a_quiet_session_and_silence_ends_it() {
    let mut world = Setup::new(20).connect();
    world.run(600_000);
    world.link().up = false;
    world.run(125_000);
    world.link().up = true;
    assert!(world.echo(10) < 2100);
    world.link().up = false;
    world.run(201_000);
    assert_eq!(
        world.phone.session.close_reason(),
        Some(&CloseReason::IdleTimeout)
    );
    assert_eq!(
        world.server.session().close_reason(),
        Some(&CloseReason::IdleTimeout)
    );
}

#[test]
fn either_end_updates_its_keys_under_loss() {
    let mut world = Setup::new(20).connect();
    (world.link().loss, world.link().reorder_ms) = (0.05, 10);
    for round in 0..20 {
        let mut before = world.phone.last_sent.clone();
        match round % 2 {
            0 => world.phone.session.update_keys(),
            _ => world.server.session().update_keys(),
        }
        world.echo(30_000);
        world.run(1000);
        world.echo(1);
        assert!(
            world
                .phone
                .session
                .inspect(Direction::Sent, &mut before)
                .is_none()
        );
    }
}

fn connect_to_server_with(extensions: bool) -> World {
    let mut setup = Setup::new(20);
    setup.server.transport = Arc::new(TransportConfig {
        extensions,
        ..Default::default()
    });
    setup.connect()
}

#[test]
fn a_drain_request_reaches_only_a_client_that_knows_it() {
    for extensions in [true, false] {
        let mut world = connect_to_server_with(extensions);
        assert_eq!(world.server.session().ask_to_move(), extensions);
        world.echo(1);
        assert_eq!(world.phone.events.contains(&Event::Draining), extensions);
        assert!(world.server.events.contains(&Event::Draining));
    }
}

#[test]
fn a_reset_ends_the_session_only_with_the_token_of_an_id_in_use() {
    let mut world = Setup::new(20).connect();
    let reset_for = |world: &World, packet: &[u8]| {
        let issuer = world.server.listener.issuer();
        let serial = issuer
            .recognise(packet[1..].first_chunk().unwrap())
            .unwrap();
        let mut reset = vec![0; 43];
        let len = stateless_reset(
            packet.len(),
            &issuer.mint(serial).unwrap().1,
            &[9; 32],
            &mut reset,
        );
        assert!(len.unwrap() < packet.len());
        reset[..len.unwrap()].to_vec()
    };
    let mut of_retired = reset_for(&world, &world.phone.last_sent);
    let local = world.soft_move(20);
    world.run(500);
    world.phone.receive(world.now, local, &mut of_retired);
    assert_eq!(world.phone.session.close_reason(), None);
    let mut of_current = reset_for(&world, &world.phone.last_sent);
    world.phone.receive(world.now, local, &mut of_current);
    assert_eq!(
        world.phone.session.close_reason(),
        Some(&CloseReason::Reset)
    );
}

#[test]
fn a_client_that_has_had_notice_moves_at_its_end_unasked() {
    for extensions in [true, false] {
        let mut world = connect_to_server_with(extensions);
        let due = world.now + std::time::Duration::from_secs(2);
        world.server.session().give_notice(due);
        world.run(1990);
        assert!(!world.phone.events.contains(&Event::Draining));
        world.run(30);
        assert_eq!(world.phone.events.contains(&Event::Draining), extensions);
        assert!(!world.server.events.contains(&Event::Draining));
        world.echo(1);
    }
}

#[test]
fn a_session_outlasts_two_minutes_without_coverage_from_the_moment_it_is_announced() {
    let mut world = Setup::new(60).dial();
    world.run(119);
    world.link().loss = 1.0;
    assert_eq!(connects_in(&mut world), 1);
    // To the server, this is a phone that gave up its handshake and will never send again.
    world.run(120_000);
    world.link().loss = 0.0;
    world.phone.open();
    assert!(world.echo(32) < 2500);
}

#[test]
fn a_handshake_that_cannot_start_leaves_no_id_listed() {
    let mut setup = Setup::new(20);
    // RFC 9001 §4.6.1 allows only two values, and rustls refuses any other.
    std::sync::Arc::make_mut(&mut setup.server.tls).max_early_data_size = 1;
    let mut world = setup.dial();
    world.run(100);
    let listener = &world.server.listener;
    assert!(listener.stats().dropped[DropReason::NotAccepting as usize] > 0);
    assert!(listener.lists_no_id());
}

#[test]
fn a_lasting_stream_with_no_reply_draws_three_pings_and_one_with_a_reply_none() {
    let mut world = Setup::new(20).connect();
    world.run(5000);
    let session = &mut world.phone.session;
    let id = session.open(crate::Dir::Bidi).unwrap();
    session.mark_lasting(id);
    // The server has nothing to echo.
    session.write(id, &[]).unwrap();
    world.run(500);
    let mut pings = Vec::new();
    for second in 1..15 {
        let before = world.phone.session.stats().packets_sent;
        world.run(1000);
        pings.extend((before..world.phone.session.stats().packets_sent).map(|_| second));
    }
    assert_eq!(pings, [1, 3, 7]);

    world.phone.session.stop(id, 0);
    world.phone.session.mark_lasting(crate::StreamId(0));
    world.echo(1);
    world.run(500);
    let before = world.phone.session.stats().packets_sent;
    world.run(10_000);
    assert_eq!(world.phone.session.stats().packets_sent, before);
}
