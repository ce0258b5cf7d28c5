//! quinn as the phone: a client with IDs of its own, which knows none of Homing's extensions.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto as quinn;

use super::world::*;
use crate::{ServerConfig, Time};

struct QuinnPhone {
    endpoint: quinn::Endpoint,
    handle: quinn::ConnectionHandle,
    session: quinn::Connection,
    origin: Instant,
    local: u32,
    stream: Option<quinn::StreamId>,
    wanted: u64,
    written: u64,
    echoed: u64,
    id_len: usize,
    /// The paths on which the server has sent each of the phone's IDs.
    paths_by_id: HashMap<Vec<u8>, Vec<u32>>,
}

impl QuinnPhone {
    fn world(id_len: usize) -> World<Self> {
        let mut world = Self::dial(id_len, Setup::new(60));
        world.await_echo(1000);
        world.run(1000);
        world
    }

    fn dial(id_len: usize, setup: Setup) -> World<Self> {
        let mut config = quinn::EndpointConfig::default();
        config.cid_generator(move || Box::new(quinn::RandomConnectionIdGenerator::new(id_len)));
        let mut endpoint = quinn::Endpoint::new(Arc::new(config), None, true, Some([3; 32]));
        let tls = quinn::crypto::rustls::QuicClientConfig::try_from(tls::client()).unwrap();
        let origin = Instant::now();
        let dialled = endpoint.connect(
            origin,
            quinn::ClientConfig::new(Arc::new(tls)),
            PUBLIC,
            "localhost",
        );
        let (handle, session) = dialled.unwrap();
        let paths_by_id = HashMap::new();
        let phone = Self {
            endpoint,
            handle,
            session,
            origin,
            local: 0,
            stream: None,
            wanted: 1,
            written: 0,
            echoed: 0,
            id_len,
            paths_by_id,
        };
        setup.with_phone(phone)
    }

    fn instant(&self, now: Time) -> Instant {
        self.origin + Duration::from_micros(now.as_micros())
    }

    fn use_stream(&mut self) {
        self.stream = self
            .stream
            .or_else(|| self.session.streams().open(quinn::Dir::Bi));
        while let Some(unknown) = self.session.streams().accept(quinn::Dir::Uni) {
            _ = self.session.recv_stream(unknown).stop(0u32.into());
        }
        let Some(id) = self.stream else { return };
        let bytes = content(
            self.written,
            (self.wanted - self.written).min(20_000) as usize,
        );
        if !bytes.is_empty() {
            self.written += self.session.send_stream(id).write(&bytes).unwrap_or(0) as u64;
        }
        let mut stream = self.session.recv_stream(id);
        let mut chunks = stream.read(true).unwrap();
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            assert!(chunk.bytes == content(self.echoed, chunk.bytes.len()));
            self.echoed += chunk.bytes.len() as u64;
        }
        let _ = chunks.finalize();
    }
}

impl Phone for QuinnPhone {
    fn receive(&mut self, now: Time, local: u32, datagram: &mut [u8]) {
        if datagram[0] & 0x80 == 0 {
            let paths = self
                .paths_by_id
                .entry(datagram[1..=self.id_len].to_vec())
                .or_default();
            paths.extend((!paths.contains(&local)).then_some(local));
        }
        let bytes = bytes::BytesMut::from(&*datagram);
        let event = self.endpoint.handle(
            self.instant(now),
            PUBLIC,
            None,
            None,
            bytes,
            &mut Vec::new(),
        );
        if let Some(quinn::DatagramEvent::ConnectionEvent(_, event)) = event {
            self.session.handle_event(event);
        }
    }

    fn run(&mut self, now: Time, network: &mut Network) -> bool {
        let instant = self.instant(now);
        self.session.handle_timeout(instant);
        while let Some(event) = self.session.poll_endpoint_events() {
            if let Some(reply) = self.endpoint.handle_event(self.handle, event) {
                self.session.handle_event(reply);
            }
        }
        while let Some(event) = self.session.poll() {
            assert!(
                !matches!(event, quinn::Event::ConnectionLost { .. }),
                "{event:?}"
            );
        }
        self.use_stream();
        let (mut buffer, mut sent) = (Vec::new(), false);
        while self
            .session
            .poll_transmit(instant, 1, &mut buffer)
            .is_some()
        {
            network.send_up(now, self.local, &std::mem::take(&mut buffer));
            sent = true;
        }
        sent
    }

    fn deadline(&mut self) -> Option<Time> {
        Some(Time::ZERO.after(1) + (self.session.poll_timeout()? - self.origin))
    }

    fn is_echoed(&self) -> bool {
        self.echoed == self.wanted
    }
}

fn migrate(world: &mut World<QuinnPhone>) {
    world.network.links[world.phone.local as usize].up = false;
    world.phone.local = world.network.add_link(60);
    world.phone.session.local_address_changed();
}

fn echo(world: &mut World<QuinnPhone>, len: u64) -> u64 {
    world.phone.wanted += len;
    world.await_echo(60_000)
}

#[test]
fn a_stock_client_changes_id_rebinds_and_migrates_with_ids_of_any_length() {
    for id_len in [0, 8, 20] {
        let mut world = QuinnPhone::world(id_len);
        for _ in 0..10 {
            world.phone.session.local_address_changed();
            assert_eq!(echo(&mut world, 32), 60);
            world.run(500);
            world.network.rebind(world.phone.local);
            assert_eq!(echo(&mut world, 32), 120);
            world.run(500);
            migrate(&mut world);
            assert_eq!(echo(&mut world, 32), 120);
            world.run(500);
        }
        assert!(
            id_len == 0
                || world
                    .phone
                    .paths_by_id
                    .values()
                    .all(|paths| paths.len() == 1)
        );
    }
}

#[test]
fn forged_addresses_do_not_drain_a_stock_clients_ids() {
    let mut world = QuinnPhone::world(8);
    world.network.fresh_racers = 5;
    for _ in 0..10 {
        echo(&mut world, 20_000);
        world.run(200);
        migrate(&mut world);
        assert!(echo(&mut world, 32) <= 120);
    }
    assert!(
        world
            .phone
            .paths_by_id
            .values()
            .all(|paths| paths.len() == 1)
    );
}

#[test]
fn a_stock_client_transfers_through_loss_key_updates_and_new_id_keys() {
    let mut world = QuinnPhone::world(8);
    (
        world.network.links[0].loss,
        world.network.links[0].reorder_ms,
    ) = (0.02, 5);
    for generation in 1..=3 {
        world.rotate_and_renew();
        world.phone.session.force_key_update();
        echo(&mut world, 300_000);
        world.server.session().update_keys();
        world.network.rebind(0);
        echo(&mut world, 300_000);
        assert_eq!(world.server.listener.oldest_generation(), Some(generation));
    }
}

/// The server's flight takes one burst with the short chain, and several with the others.
fn dial_with_chain(certificates: usize) -> World<QuinnPhone> {
    let mut setup = Setup::new(60);
    setup.server = ServerConfig::new(tls::server(certificates));
    QuinnPhone::dial(8, setup)
}

#[test]
fn a_stock_client_may_rebind_at_any_point_of_its_handshake() {
    for (certificates, has_data) in [(1, true), (1, false), (9, true), (25, true), (25, false)] {
        for (at_ms, again_ms) in (0..250).step_by(10).flat_map(|it| [(it, 0), (it, 60)]) {
            let mut world = dial_with_chain(certificates);
            world.phone.wanted = has_data.into();
            world.run(at_ms);
            world.network.rebind(0);
            world.run(again_ms);
            let address = world.network.rebind(0);
            let is_served = |it: &mut World<QuinnPhone>| {
                let mut sessions = it.server.listener.sessions();
                let is_followed = sessions.any(|(_, it)| it.route().remote == address);
                is_followed && it.phone.is_echoed()
            };
            // One with nothing to send is as any quiet phone, once it has heard that the handshake is over.
            let is_excused = |it: &World<QuinnPhone>| {
                !has_data && it.phone.session.stats().frame_rx.handshake_done > 0
            };
            let took = world.run_until(4000, |it| is_served(it) || is_excused(it));
            assert!(
                took.is_some(),
                "{certificates} {has_data} {at_ms} {again_ms}"
            );
        }
    }
}

#[test]
fn copies_of_a_handshake_from_other_addresses_neither_capture_nor_amplify_it() {
    for (certificates, loss) in [(1, 0.0), (9, 0.0), (25, 0.0), (9, 0.1), (25, 0.1)] {
        for rebinds_at_ms in [None, Some(40), Some(70), Some(130)] {
            let mut world = dial_with_chain(certificates);
            world.run(1);
            let racer = world.network.new_address();
            (world.network.racers, world.network.fresh_racers) = (vec![racer], 2);
            world.network.links[0].loss = loss;
            let first = world.address(0);
            if let Some(ms) = rebinds_at_ms {
                world.run(ms);
                world.network.rebind(0);
            }
            world.await_echo(if loss == 0.0 { 2000 } else { 9000 });
            world.run(5000);
            let address = world.address(0);
            assert_eq!(world.server.session().route().remote, address);
            let totals = world.network.totals.iter();
            for (_, (from, to)) in totals.filter(|it| ![first, address].contains(it.0)) {
                assert!(*to <= 3 * from, "P6: {to} for {from}");
            }
        }
    }
}

#[test]
fn a_server_asks_for_no_larger_datagrams_than_its_network_carries() {
    for (carried, asked) in [(9000, 1400), (1372, 1372), (1182, 1200)] {
        let mut world = dial_with_chain(1);
        world.server.listener.set_largest_datagram(carried);
        world.server.listener.set_config(Setup::new(60).server);
        echo(&mut world, 300_000);
        let found = world.phone.session.stats().path.current_mtu;
        assert!((asked - 20..=asked).contains(&found), "{found}");
    }
}

/// Has the server write without end for this long, or until the phone has read so many more bytes.
fn download(
    world: &mut World<QuinnPhone>,
    written: &mut u64,
    (ms, more): (u64, u64),
) -> Option<u64> {
    let enough = world.phone.echoed.saturating_add(more);
    world.server.echoes = false;
    world.run_until(ms, |it| {
        let stream = crate::StreamId(0);
        while let Ok(room) = it.server.session().write_room(stream) {
            let bytes = content(*written, room);
            *written += it.server.session().write(stream, &bytes).unwrap() as u64;
        }
        it.phone.echoed >= enough
    })
}

#[test]
fn a_stock_clients_download_goes_on_after_a_gap_and_a_new_address() {
    let links = [(20, 20_000), (40, 4000), (150, 1000)];
    for ((rtt_ms, kbit), by_streams) in links.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, mut written) = (QuinnPhone::dial(8, Setup::new(rtt_ms)), 1);
        world.await_echo(1000);
        world.network.links[0].kbit = Some(kbit);
        if by_streams {
            world.server.session().nudge_by_streams(0x21);
        }
        for turn in 0..8 {
            download(&mut world, &mut written, (2000 + 7 * turn, u64::MAX));
            world.network.links[0].up = false;
            download(&mut world, &mut written, (400, u64::MAX));
            world.network.links[0].up = true;
            world.network.rebind(0);
            let took = download(&mut world, &mut written, (3000, 20_000));
            assert!(took.is_some_and(|ms| ms < 1000), "{rtt_ms} {turn} {took:?}");
        }
        let (up, down) =
            (world.network.totals.values()).fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        assert!(up * 10 < down, "{up} bytes up for {down} down");
        world.run(10_000);
        assert_eq!(world.server.session().open_streams(), 1);
    }
}

#[test]
fn replays_seldom_delay_a_stock_clients_move_after_a_cut() {
    for rtt_ms in [60, 200] {
        let (mut world, mut late) = (QuinnPhone::dial(8, Setup::new(rtt_ms)), 0);
        world.await_echo(3000);
        for turn in 0..20 {
            world.network.fresh_racers = 2;
            for _ in 0..20 + 7 * turn {
                world.phone.wanted += 32;
                world.run(50);
            }
            (world.network.links[0].up, world.network.fresh_racers) = (false, 0);
            world.run(5000);
            world.network.links[0].up = true;
            world.network.rebind(0);
            late += u32::from(echo(&mut world, 32) > 2 * rtt_ms);
        }
        assert!(late <= 2, "{late} moves at {rtt_ms} ms");
    }
}
