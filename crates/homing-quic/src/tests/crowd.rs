//! Many phones around one listener.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;

use super::world::*;
use crate::*;

pub const MEMORY: usize = 16 << 20;

/// Many phones and one listener, with no delay or loss between them unless a test asks.
pub struct Crowd {
    pub now: Time,
    pub listener: Listener<LocalIssuer>,
    pub phones: Vec<(Connection, Option<SessionId>)>,
    pub most_buffered: u64,
    /// The phones that neither send nor hear by themselves.
    pub cut_off: HashSet<usize>,
    /// The application lets go of a session as soon as it has closed.
    pub releases_closed: bool,
    /// Loses some of the listener's packets, and holds others up behind later ones.
    pub bad_downlink: Option<StdRng>,
    late: Vec<(usize, Vec<u8>)>,
}

impl Crowd {
    pub fn new() -> Self {
        Self::with_memory(MEMORY)
    }

    pub fn with_memory(memory: usize) -> Self {
        Self::serving(ServerConfig {
            memory,
            ..ServerConfig::new(tls::server(1))
        })
    }

    pub fn serving(config: ServerConfig) -> Self {
        let now = Time::from_micros(1_000_000);
        Self {
            now,
            listener: Listener::new(now, config, LocalIssuer::new([1; 32]), [2; 32]),
            phones: Vec::new(),
            most_buffered: 0,
            cut_off: HashSet::new(),
            releases_closed: false,
            bad_downlink: None,
            late: Vec::new(),
        }
    }

    pub fn join(&mut self, account: Account) -> usize {
        self.join_with(account, TransportConfig::default())
    }

    pub fn join_with(&mut self, account: Account, transport: TransportConfig) -> usize {
        let config = ClientConfig {
            transport: Arc::new(transport),
            ..Setup::new(0).client_config()
        };
        let phone = self.dial(&config);
        self.run(3);
        self.served(phone).set_account(account);
        phone
    }

    pub fn dial(&mut self, config: &ClientConfig) -> usize {
        let phone = self.phones.len();
        let seed = std::array::from_fn(|at| phone.to_le_bytes()[at % 8]);
        let session = Connection::connect(self.now, config, 0, seed).unwrap();
        self.phones.push((session, None));
        phone
    }

    /// Sends these frames in the phone's name.
    pub fn forge(&mut self, phone: usize, frames: &[u8]) {
        let mut packet = self.phones[phone].0.forge(self.now, frames);
        self.hear([10, 0, 0, 1], phone, &mut packet);
    }

    pub fn hear(&mut self, ip: [u8; 4], phone: usize, datagram: &mut [u8]) {
        let remote = SocketAddr::from((ip, phone as u16));
        let route = Route { remote, local: 0 };
        (self.listener).receive(self.now, route, Ecn::NotEct, datagram);
    }

    pub fn served(&mut self, phone: usize) -> &mut Connection {
        let id = self.phones[phone].1.unwrap();
        self.listener.session_mut(id).unwrap()
    }

    pub fn run(&mut self, ms: u64) {
        let mut buffer = [0; MAX_DATAGRAM];
        for _ in 0..ms {
            self.now += Duration::from_millis(1);
            let now = self.now;
            self.listener.handle_timeout(now);
            for (port, (phone, _)) in (0u16..).zip(&mut self.phones) {
                if self.cut_off.contains(&port.into()) {
                    continue;
                }
                phone.handle_timeout(now);
                while let Some(Transmit { len, .. }) = phone.poll_transmit(now, &mut buffer) {
                    let remote = SocketAddr::from(([10, 0, 0, 1], port));
                    let route = Route { remote, local: 0 };
                    (self.listener).receive(now, route, Ecn::NotEct, &mut buffer[..len]);
                }
            }
            while let Some((id, _)) = self.listener.poll_event() {
                let port = self.listener.session(id).unwrap().route().remote.port();
                self.phones[usize::from(port)].1 = Some(id);
            }
            while let Some(Transmit { route, len }) = self.poll_transmit(&mut buffer) {
                let phone = usize::from(route.remote.port());
                if self.cut_off.contains(&phone) {
                    continue;
                }
                match (self.bad_downlink.as_mut()).map(|it| it.random_range(0..8)) {
                    Some(0) => {}
                    Some(1) => self.late.push((phone, buffer[..len].to_vec())),
                    _ => {
                        self.deliver(phone, &mut buffer[..len]);
                        if let Some((phone, mut datagram)) = self.late.pop() {
                            self.deliver(phone, &mut datagram);
                        }
                    }
                }
            }
            self.most_buffered = self.most_buffered.max(self.stats().buffered_bytes);
        }
    }

    fn deliver(&mut self, phone: usize, datagram: &mut [u8]) {
        let remote = PUBLIC;
        let route = Route { remote, local: 0 };
        _ = (self.phones[phone].0).receive(self.now, route, Ecn::NotEct, datagram);
    }

    fn poll_transmit(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        self.listener.poll_transmit(self.now, buffer).or_else(|| {
            let sessions = self.releases_closed.then(|| self.listener.sessions())?;
            let closed = sessions.filter(|(_, it)| it.close_reason().is_some());
            for id in Vec::from_iter(closed.map(|(id, _)| id)) {
                self.listener.release(self.now, id);
            }
            self.listener.poll_transmit(self.now, buffer)
        })
    }

    pub fn stats(&self) -> OverloadStats {
        self.listener.stats().overload
    }

    /// Writes 60 kB on each of `streams` new streams, which nobody reads.
    pub fn stuff(&mut self, phone: usize, streams: usize) {
        for _ in 0..streams {
            let session = &mut self.phones[phone].0;
            if let Some(id) = session.open(Dir::Bidi) {
                session.write(id, &[7; 60_000]).unwrap();
            }
        }
        self.run(100);
    }

    pub fn is_open(&self, phone: usize) -> bool {
        self.phones[phone].0.is_established()
    }

    /// Opens an upload, which the server marks when it hears of it.
    pub fn begin_upload(&mut self, phone: usize) -> StreamId {
        let session = &mut self.phones[phone].0;
        let id = session.open(Dir::Bidi).unwrap();
        session.mark_upload(id);
        session.write(id, &[7; 100]).unwrap();
        self.run(1);
        self.served(phone).mark_upload(id);
        self.run(1);
        id
    }

    /// Writes as fast as the stream takes it, and returns how much the server could read.
    pub fn pour(&mut self, phone: usize, id: StreamId, ms: u64) -> usize {
        let mut read = 0;
        for _ in 0..ms {
            _ = self.phones[phone].0.write(id, &[7; 8000]);
            self.run(1);
            let session = self.served(phone);
            let len = session.peek(id).map_or(0, <[u8]>::len);
            session.consume(id, len);
            read += len;
        }
        read
    }

    /// Has the application hold this much on a session of its own, and returns that phone.
    pub fn hoard(&mut self, bytes: usize) -> usize {
        let phone = self.join(Account::Own);
        self.served(phone).set_application_bytes(bytes);
        self.run(1);
        phone
    }

    /// A message up and its acknowledgement down, which brings the server's load.
    pub fn ping(&mut self, phone: usize) {
        let session = &mut self.phones[phone].0;
        let id = session.open(Dir::Uni).unwrap();
        session.write(id, b"ping").unwrap();
        self.run(30);
    }
}
