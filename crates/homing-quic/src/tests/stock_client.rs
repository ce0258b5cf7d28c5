//! quinn as the phone: a client with IDs of its own, which knows none of Homing's extensions.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto as quinn;

use super::world::*;
use crate::Time;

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
        let mut world = Setup::new(60).with_phone(phone);
        world.await_echo(1000);
        world.run(1000);
        world
    }

    fn instant(&self, now: Time) -> Instant {
        self.origin + Duration::from_micros(now.as_micros())
    }

    fn use_stream(&mut self) {
        self.stream = self
            .stream
            .or_else(|| self.session.streams().open(quinn::Dir::Bi));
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
