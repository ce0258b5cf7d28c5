//! The dialer against listeners, on a virtual clock.

use std::collections::VecDeque;
use std::net::SocketAddr;

use super::*;
use crate::{Dir, Listener, LocalIssuer, ServerConfig, SessionId};

const ONE_WAY: Duration = Duration::from_millis(20);
const STEP: Duration = Duration::from_millis(1);

struct World {
    now: Time,
    dialer: Dialer,
    listener: Listener<LocalIssuer>,
    /// Arrival, path, whether it goes to the server, and the datagram.
    wire: VecDeque<(Time, u32, bool, Vec<u8>)>,
    dead_paths: Vec<u32>,
    /// The port that a NAT gives every path.
    port: u16,
    /// How many datagrams pass before one is lost.
    lose_after: Option<u32>,
    events: VecDeque<DialerEvent>,
    accepted: Vec<SessionId>,
}

fn address(path: u32) -> SocketAddr {
    ([10, 0, 0, path as u8], 443).into()
}

impl World {
    fn new(seed: u8) -> Self {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        let names = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
        let certificate = names.self_signed(&key).unwrap().der().clone();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(certificate.clone()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let client = rustls::ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots);
        let mut client = client.with_no_client_auth();
        let server = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth();
        let mut server = server
            .with_single_cert(vec![certificate], key.into())
            .unwrap();
        client.alpn_protocols = vec![b"test".to_vec()];
        server.alpn_protocols = vec![b"test".to_vec()];
        let config = ClientConfig {
            tls: Arc::new(client),
            transport: Arc::default(),
            server_name: "localhost".try_into().unwrap(),
            server: address(255),
        };
        let (server, issuer) = (
            ServerConfig::new(Arc::new(server)),
            LocalIssuer::new([1; 32]),
        );
        let mut dialer = Dialer::new(Arc::new(config), [seed; 32]);
        dialer.migrate(Time::ZERO, 0);
        dialer.dial(Time::ZERO);
        Self {
            now: Time::ZERO,
            dialer,
            listener: Listener::new(Time::ZERO, server, issuer, [2; 32]),
            wire: VecDeque::new(),
            dead_paths: Vec::new(),
            port: 443,
            lose_after: None,
            events: VecDeque::new(),
            accepted: Vec::new(),
        }
    }

    fn run(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.step());
    }

    fn step(&mut self) {
        self.now += STEP;
        let now = self.now;
        while let Some((_, path, up, mut bytes)) = self.wire.pop_front_if(|it| it.0 <= now) {
            let (mut remote, local) = (address(if up { path } else { 255 }), path);
            if up {
                remote.set_port(self.port);
            }
            let (route, ecn) = (Route { remote, local }, Ecn::NotEct);
            let lost = self.lose_after == Some(0);
            self.lose_after = self.lose_after.and_then(|left| left.checked_sub(1));
            match up {
                _ if lost => {}
                _ if self.dead_paths.contains(&path) => {}
                true => _ = self.listener.receive(now, route, ecn, &mut bytes),
                false => _ = self.dialer.receive(now, route, ecn, &mut bytes),
            }
        }
        if self.dialer.next_timeout().is_some_and(|at| at <= now) {
            self.dialer.handle_timeout(now);
        }
        self.listener.handle_timeout(now);
        self.events
            .extend(std::iter::from_fn(|| self.dialer.poll_event()));
        while let Some((id, event)) = self.listener.poll_event() {
            self.accepted
                .extend((event == Event::Connected).then_some(id));
        }
        let mut buffer = [0; MAX_DATAGRAM];
        while let Some((_, sent)) = self.dialer.poll_transmit(now, &mut buffer) {
            let bytes = buffer[..sent.len].to_vec();
            self.wire
                .push_back((now + ONE_WAY, sent.route.local, true, bytes));
        }
        while let Some(sent) = self.listener.poll_transmit(now, &mut buffer) {
            let arrives = sent.route.remote.port() == self.port;
            let bytes = buffer[..sent.len].to_vec();
            (self.wire).extend(arrives.then_some((now + ONE_WAY, sent.route.local, false, bytes)));
        }
    }

    /// The next session, which must be announced within `limit`.
    fn connected(&mut self, limit: Duration) -> SessionNumber {
        let deadline = self.now + limit;
        loop {
            match self.events.pop_front() {
                Some(DialerEvent::Session(number, Event::Connected)) => return number,
                Some(_) => {}
                None if self.now < deadline => self.step(),
                None => panic!("no session within {limit:?}"),
            }
        }
    }

    fn assert_carries(&mut self, number: SessionNumber) {
        let session = self.dialer.session_mut(number).unwrap();
        let (stream, name) = (session.open(Dir::Uni).unwrap(), session.first_id());
        session.write(stream, b"hello").unwrap();
        self.run(Duration::from_millis(300));
        let far = self
            .listener
            .sessions()
            .find(|(_, far)| far.first_id() == name);
        let id = far.unwrap().0;
        let far = self.listener.session_mut(id).unwrap();
        assert_eq!(far.accept(Dir::Uni), Some(stream));
        assert_eq!(far.peek(stream), Ok(&b"hello"[..]));
    }
}

#[test]
fn a_move_at_any_moment_of_the_handshake_ends_in_a_working_session() {
    for after in (0..140).step_by(7) {
        let mut world = World::new(0);
        world.run(Duration::from_millis(after));
        world.dead_paths.push(0);
        world.dialer.path_lost(world.now, 0);
        world.dialer.migrate(world.now, 1);
        let number = world.connected(Duration::from_millis(200));
        world.assert_carries(number);
    }
}

#[test]
fn a_dead_path_gives_way_to_the_standby_one() {
    let mut world = World::new(0);
    world.dead_paths.push(0);
    world.dialer.set_standby(world.now, 1);
    let number = world.connected(Duration::from_secs(2));
    world.assert_carries(number);
}

#[test]
fn a_long_outage_is_dialled_through_gently_and_in_bounded_memory() {
    let mut world = World::new(0);
    world.dead_paths.push(0);
    world.run(Duration::from_secs(120));
    assert!((10..25).contains(&world.events.len()), "{:?}", world.events);
    assert!(world.dialer.connections().count() <= 3);
    world.dead_paths.clear();
    world.connected(Duration::from_secs(11));
}

#[test]
fn phones_return_spread_out_and_within_a_second() {
    let mut returns: Vec<_> = (0..12)
        .map(|seed| {
            let mut world = World::new(seed);
            let first = world.connected(Duration::from_secs(1));
            let ended = world.now;
            world.dialer.release(ended, first);
            world.dialer.dial(ended);
            world.connected(Duration::from_secs(1));
            world.now - ended
        })
        .collect();
    returns.sort();
    assert!(returns[11] - returns[0] > Duration::from_millis(250));
}

#[test]
fn a_draining_session_works_and_moves_beside_its_successor() {
    let mut world = World::new(0);
    let old = world.connected(Duration::from_secs(1));
    assert!(
        world
            .listener
            .session_mut(world.accepted[0])
            .unwrap()
            .ask_to_move()
    );
    let new = world.connected(Duration::from_millis(200));
    assert_eq!(world.dialer.current(), Some(new));

    world.dead_paths.push(0);
    world.dialer.path_lost(world.now, 0);
    world.dialer.migrate(world.now, 1);
    world.assert_carries(old);
    world.assert_carries(new);

    world.dialer.release(world.now, old);
    world.run(Duration::from_secs(5));
    assert_eq!(world.dialer.connections().count(), 1);
    assert!(!world.dialer.uses_path(0));
}

#[test]
fn losing_a_path_that_never_answered_leads_to_the_standby_one() {
    let mut world = World::new(0);
    world.dialer.set_standby(world.now, 1);
    let number = world.connected(Duration::from_secs(1));
    world.run(Duration::from_millis(200));
    world.dead_paths.extend([0, 2]);
    world.dialer.migrate(world.now, 2);
    world.run(Duration::from_millis(10));
    world.dialer.path_lost(world.now, 2);
    world.dialer.migrate(world.now, 1);
    world.assert_carries(number);
}

#[test]
fn a_handshake_starts_again_when_the_draining_session_finds_that_its_path_has_rebound() {
    let mut world = World::new(0);
    world.connected(Duration::from_secs(1));
    world.run(Duration::from_secs(1));
    let old = world.listener.session_mut(world.accepted[0]).unwrap();
    old.ask_to_move();
    // After the server has answered the hello, and before the client's answer to that arrives.
    world.run(ONE_WAY * 3 + STEP * 5);
    world.port += 1;
    let new = world.connected(Duration::from_millis(800));
    world.assert_carries(new);
}

#[test]
fn no_single_loss_delays_a_draining_sessions_successor_or_its_greeting() {
    for lose_after in 0..24 {
        let mut world = World::new(0);
        world.connected(Duration::from_secs(1));
        world.run(Duration::from_secs(1));
        let old = world.listener.session_mut(world.accepted[0]).unwrap();
        old.ask_to_move();
        world.run(ONE_WAY + STEP);
        world.lose_after = Some(lose_after);
        let step = ONE_WAY + STEP * 4;
        let new = world.connected(step * 4);

        let near = world.dialer.session_mut(new).unwrap();
        let stream = near.open(Dir::Bidi).unwrap();
        near.write(stream, b"hello").unwrap();
        world.run(step);
        let far = world.listener.session_mut(world.accepted[1]).unwrap();
        assert_eq!(far.accept(Dir::Bidi), Some(stream), "{lose_after}");
        far.write(stream, b"welcome").unwrap();
        world.run(step);
        let near = world.dialer.session_mut(new).unwrap();
        assert_eq!(near.peek(stream), Ok(&b"welcome"[..]), "{lose_after}");
    }
}

#[test]
fn a_successor_that_loses_its_greeting_sends_the_repeat_twice_though_it_has_acknowledged_meanwhile()
{
    let mut world = World::new(0);
    world.connected(Duration::from_secs(1));
    world.run(Duration::from_secs(1));
    let old = world.listener.session_mut(world.accepted[0]).unwrap();
    old.ask_to_move();
    let new = world.connected(Duration::from_secs(1));
    // Its acknowledgements pass, and its greeting does not.
    world.run(Duration::from_millis(50));
    let (now, near) = (world.now, world.dialer.session_mut(new).unwrap());
    let stream = near.open(Dir::Bidi).unwrap();
    near.write(stream, &[0; 100]).unwrap();
    let mut copies = Vec::new();
    for millis in 0..200 {
        let (now, mut buffer) = (now + STEP * millis, [0; MAX_DATAGRAM]);
        near.handle_timeout(now);
        while let Some(sent) = near.poll_transmit(now, &mut buffer) {
            copies.extend((sent.len > 100).then_some(millis));
        }
    }
    assert!(
        copies.len() >= 4 && copies[3] - copies[2] == 2,
        "{copies:?}"
    );
}

#[test]
fn the_next_session_starts_at_the_rate_that_the_last_one_found() {
    let mut world = World::new(0);
    let mut first_windows = Vec::new();
    for _ in 0..2 {
        let number = world.connected(Duration::from_secs(5));
        let session = world.dialer.session_mut(number).unwrap();
        let stream = session.open(Dir::Uni).unwrap();
        session.write(stream, &[0; 60_000]).unwrap();
        world.step();
        let stats = world.dialer.session(number).unwrap().stats();
        first_windows.push(stats.congestion_window);
        world.run(Duration::from_secs(1));
        world.dialer.release(world.now, number);
        world.run(Duration::from_secs(5));
        assert!(world.dialer.session(number).is_none());
        world.dialer.dial(world.now);
    }
    assert!(first_windows[1] > 2 * first_windows[0], "{first_windows:?}");
}

#[test]
fn a_handshake_that_has_taken_a_streams_bytes_becomes_a_session() {
    let mut sent = 0;
    for (lose_after, move_after) in (0..10).flat_map(|lost| [22, 45, 70, 120].map(|ms| (lost, ms)))
    {
        let mut world = World::new(0);
        world.lose_after = Some(lose_after);
        while world.accepted.is_empty() {
            world.step();
        }
        let far = world.listener.session_mut(world.accepted[0]).unwrap();
        let (name, stream) = (far.first_id(), far.open(Dir::Uni).unwrap());
        far.write(stream, &[7; 5000]).unwrap();
        world.run(Duration::from_millis(move_after));
        world.dialer.migrate(world.now, 1);
        world.run(ONE_WAY - STEP);
        let far = world.listener.session_mut(world.accepted[0]).unwrap();
        if far.watch_delivery(stream).is_some_and(|it| it.start > 0) {
            sent += 1;
            let mut events = world.events.iter();
            let is_announced = events.any(|event| match event {
                DialerEvent::Session(number, Event::Connected) => {
                    world.dialer.session(*number).unwrap().first_id() == name
                }
                _ => false,
            });
            assert!(is_announced, "{lose_after} {move_after}");
        }
    }
    assert!(sent > 0);
}

#[test]
fn a_session_has_its_ids_from_its_first_moment_whichever_packet_is_lost() {
    for lose_after in 0..10 {
        let mut world = World::new(0);
        world.lose_after = Some(lose_after);
        while world.accepted.is_empty() {
            world.step();
        }
        let far = world.listener.session_mut(world.accepted[0]).unwrap();
        let stream = far.open(Dir::Uni).unwrap();
        far.write(stream, &[7; 5000]).unwrap();
        let number = world.connected(Duration::from_secs(2));
        let spare_ids = world.dialer.session(number).unwrap().stats().spare_ids;
        assert!(spare_ids > 16, "{spare_ids} without datagram {lose_after}");
    }
}

#[test]
fn a_later_dial_waits_for_one_lookup_and_not_for_long() {
    let ms = Duration::from_millis;
    for answers in [true, false] {
        let mut world = World::new(0);
        world.connected(ms(1000));
        world.dialer.look_up_before_dials();
        let far = world.listener.session_mut(*world.accepted.last().unwrap());
        assert!(far.unwrap().ask_to_move());
        world.run(ms(1900));
        assert!(world.dialer.take_lookup() && !world.dialer.take_lookup());
        assert_eq!(world.dialer.connections().count(), 1);
        if answers {
            assert!(world.dialer.looked_up());
        }
        let second = world.connected(ms(if answers { 100 } else { 250 }));
        assert!(!world.dialer.looked_up());

        world.dialer.release(world.now, second);
        world.dialer.dial(world.now);
        assert!(world.dialer.take_lookup());
        world.connected(ms(1000));
    }
}
