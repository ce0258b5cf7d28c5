//! The ends of a session that has two networks. Each datagram names the phone's address.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use homing_quic::dialer::SessionNumber;
use homing_quic::*;

use crate::stacks::{SERVER, Streams, tls};

pub const WIFI: usize = 0;
pub const CELL: usize = 1;

pub fn address_on(network: usize, port: u16) -> SocketAddr {
    ([10, network as u8, 0, 2], port).into()
}

pub fn network_of(ip: IpAddr) -> usize {
    usize::from(ip == address_on(CELL, 0).ip())
}

pub trait Roamer {
    fn receive(&mut self, now: u64, phone: SocketAddr, datagram: &mut [u8]);
    fn tick(&mut self, now: u64);
    fn transmit(&mut self, now: u64) -> Option<(SocketAddr, Vec<u8>)>;
    fn deadline(&mut self) -> Option<u64>;
    /// The first session's, while it is open.
    fn streams(&mut self) -> Option<&mut dyn Streams>;
    /// The system has told the phone so.
    fn wifi_is_gone(&mut self, _now: u64) {}
}

struct Phone(Dialer, Option<SessionNumber>);
struct Server(Listener<LocalIssuer>, Option<SessionId>);

/// Homing with its default settings.
pub fn homing(is_warm: bool, seed: [u8; 32]) -> [Box<dyn Roamer>; 2] {
    let (tls, server) = tls();
    let config = ClientConfig {
        tls,
        transport: Default::default(),
        server_name: "localhost".try_into().unwrap(),
        server: SERVER,
    };
    let path = |network: usize| Path {
        has_ports: true,
        ..Path::from(network as u32)
    };
    let mut dialer = Dialer::new(Arc::new(config), seed);
    dialer.set_standby_warm(Time::ZERO, is_warm);
    dialer.migrate(Time::ZERO, path(WIFI));
    dialer.set_standby(Time::ZERO, path(CELL));
    dialer.dial(Time::ZERO);
    let issuer = LocalIssuer::new(seed);
    let listener = Listener::new(Time::ZERO, ServerConfig::new(server), issuer, seed);
    [
        Box::new(Phone(dialer, None)),
        Box::new(Server(listener, None)),
    ]
}

/// A port's name has its path in the low byte, and its number in the high one.
const FIRST_PORT: u16 = 5000;

impl Roamer for Phone {
    fn receive(&mut self, now: u64, phone: SocketAddr, datagram: &mut [u8]) {
        let local = u32::from(phone.port() - FIRST_PORT) << 24 | network_of(phone.ip()) as u32;
        let route = Route {
            remote: SERVER,
            local,
        };
        _ = (self.0).receive(Time::from_micros(now), route, Ecn::NotEct, datagram);
    }

    fn tick(&mut self, now: u64) {
        self.0.handle_timeout(Time::from_micros(now));
        while self.0.poll_event().is_some() {}
        self.1 = self.1.or(self.0.current());
    }

    fn transmit(&mut self, now: u64) -> Option<(SocketAddr, Vec<u8>)> {
        let mut buffer = [0; MAX_DATAGRAM];
        let (_, Transmit { route, len }) =
            self.0.poll_transmit(Time::from_micros(now), &mut buffer)?;
        let port = FIRST_PORT + (route.local >> 24) as u16;
        Some((
            address_on(path_of(route.local) as usize, port),
            buffer[..len].to_vec(),
        ))
    }

    fn deadline(&mut self) -> Option<u64> {
        self.0.next_timeout().map(Time::as_micros)
    }

    fn streams(&mut self) -> Option<&mut dyn Streams> {
        let session = self.0.session_mut(self.1?)?;
        session.is_established().then_some(session)
    }

    fn wifi_is_gone(&mut self, now: u64) {
        self.0.path_lost(Time::from_micros(now), WIFI as u32);
    }
}

impl Roamer for Server {
    fn receive(&mut self, now: u64, remote: SocketAddr, datagram: &mut [u8]) {
        let route = Route { remote, local: 0 };
        _ = (self.0).receive(Time::from_micros(now), route, Ecn::NotEct, datagram);
    }

    fn tick(&mut self, now: u64) {
        self.0.handle_timeout(Time::from_micros(now));
        while let Some((session, event)) = self.0.poll_event() {
            if matches!(event, Event::Acceptable(_)) {
                self.1.get_or_insert(session);
            }
        }
    }

    fn transmit(&mut self, now: u64) -> Option<(SocketAddr, Vec<u8>)> {
        let mut buffer = [0; MAX_DATAGRAM];
        let Transmit { route, len } = self.0.poll_transmit(Time::from_micros(now), &mut buffer)?;
        Some((route.remote, buffer[..len].to_vec()))
    }

    fn deadline(&mut self) -> Option<u64> {
        self.0.next_timeout().map(Time::as_micros)
    }

    fn streams(&mut self) -> Option<&mut dyn Streams> {
        let session = self.0.session_mut(self.1?)?;
        session.is_established().then_some(session)
    }
}
