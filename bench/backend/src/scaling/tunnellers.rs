//! One thread's phones, which wrap their packets for one worker as a balancer would.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use homing::fleet::{Balancer, BalancerConfig, MAX_DATAGRAM, View};
use homing::quic::{Connection, Ecn, Route, Time};
use homing::{ClientConfig, Dir, StreamId};
use homing_route::tunnel::{HEADER_LEN, Header, Kind};
use homing_udp::{Envelope, RecvBatch, SendBatch, Socket};
use rand::Rng;

use crate::identity::Identity;
use crate::servers;
use crate::work::{self, NOISE};

/// No packet is sent to it: it only stands in tunnel headers.
const PUBLIC: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 443);
const HANDSHAKES_AT_ONCE: usize = 16;
const ECHOES_AT_ONCE: usize = 512;
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Tunnellers {
    worker: SocketAddr,
    socket: Socket,
    batch: RecvBatch,
    out: SendBatch,
    view: Arc<View>,
    origin: Instant,
    /// Indexed by the port of their address.
    phones: Vec<Phone>,
    /// Connected, and awaiting no echo; the longest idle first.
    idle: VecDeque<usize>,
    timers: BinaryHeap<Reverse<(Time, usize)>>,
}

struct Phone {
    session: Box<Connection>,
    stream: Option<StreamId>,
    expected: &'static [u8],
    /// The earliest of its entries in `timers`.
    timer: Time,
}

impl Tunnellers {
    pub fn connect(identity: &Identity, worker: SocketAddr, count: usize) -> Result<Self> {
        let socket = servers::bind()?;
        let config = BalancerConfig::new(socket.local_addr(), servers::range(), Vec::new());
        let keys = Balancer::new(Time::ZERO, config, identity.secrets.clone(), None, [0; 32])?;
        let mut all = Self {
            worker,
            socket,
            batch: RecvBatch::new(64),
            out: SendBatch::new(),
            view: keys.view().clone(),
            origin: Instant::now(),
            phones: Vec::new(),
            idle: VecDeque::new(),
            timers: BinaryHeap::new(),
        };
        let config = ClientConfig {
            tls: Arc::new(identity.client_tls_on(homing::tls::provider().cipher_suites[0])?),
            transport: Arc::default(),
            server_name: "localhost".try_into()?,
            server: PUBLIC,
        };
        while all.idle.len() < count {
            ensure!(all.origin.elapsed() < PATIENCE, "a handshake never ended");
            let now = all.now();
            while all.phones.len() < count.min(all.idle.len() + HANDSHAKES_AT_ONCE) {
                all.phones.push(Phone {
                    session: Box::new(Connection::connect(now, &config, 0, rand::random())?),
                    stream: None,
                    expected: &[],
                    timer: Time::NEVER,
                });
                all.transmit(now, all.phones.len() - 1);
            }
            all.turn()?;
        }
        Ok(all)
    }

    /// Returns how many echoes came back.
    ///
    /// # Errors
    /// On any wrong byte.
    pub fn echo_for(mut self, lasts: Duration) -> Result<usize> {
        let (end, mut started, mut rng) = (self.now() + lasts, 0, rand::rng());
        while let now = self.now()
            && now < end
        {
            while self.phones.len() - self.idle.len() < ECHOES_AT_ONCE
                && let Some(index) = self.idle.pop_front()
            {
                let phone = &mut self.phones[index];
                let offset = rng.random_range(..NOISE.len() - work::ECHO_LEN);
                phone.expected = &NOISE[offset..][..work::ECHO_LEN];
                let stream = phone.stream.context("an idle phone has a stream")?;
                phone.session.write(stream, phone.expected)?;
                self.transmit(now, index);
                started += 1;
            }
            self.turn()?;
        }
        Ok(started - (self.phones.len() - self.idle.len()))
    }

    fn now(&self) -> Time {
        Time::ZERO + self.origin.elapsed()
    }

    fn turn(&mut self) -> Result<()> {
        self.socket.send(&mut self.out);
        if self.socket.recv(&mut self.batch).is_err() {
            std::thread::sleep(Duration::from_micros(100));
        }
        let (now, mut touched) = (self.now(), Vec::new());
        for datagram in self.batch.iter_mut() {
            let (header, _) = Header::open(self.view.tunnel_keys(), datagram.bytes)
                .ok()
                .context("a bad tunnel header")?;
            if header.kind == Kind::ToPhone {
                let index = usize::from(header.client.port());
                let (route, packet) = (
                    Route {
                        remote: PUBLIC,
                        local: 0,
                    },
                    &mut datagram.bytes[HEADER_LEN..],
                );
                let _ = self.phones[index]
                    .session
                    .receive(now, route, Ecn::NotEct, packet);
                touched.push(index);
            }
        }
        while let Some(&Reverse((at, index))) = self.timers.peek().filter(|it| it.0.0 <= now) {
            self.timers.pop();
            let phone = &mut self.phones[index];
            if phone.timer == at {
                phone.timer = Time::NEVER;
                phone.session.handle_timeout(now);
                touched.push(index);
            }
        }
        for index in touched {
            if self.phones[index].advance()? {
                self.idle.push_back(index);
            }
            self.transmit(now, index);
        }
        Ok(())
    }

    fn transmit(&mut self, now: Time, index: usize) {
        let phone = &mut self.phones[index];
        let [high, low] = self.socket.local_addr().port().to_be_bytes();
        let header = Header {
            kind: Kind::ToBackend,
            ecn: 0,
            epoch: 0,
            client: ([127, 1, high, low], index as u16).into(),
            public: PUBLIC,
            bridged: false,
        };
        while let space = self.out.space(MAX_DATAGRAM)
            && let Some(transmit) = phone.session.poll_transmit(now, &mut space[HEADER_LEN..])
        {
            let len = HEADER_LEN + transmit.len;
            header.seal_in_place(&self.view.tunnel_keys().current, &mut space[..len]);
            self.out.commit(Envelope::to(self.worker), len);
        }
        if let Some(at) = phone.session.next_timeout().filter(|&at| at < phone.timer) {
            phone.timer = at;
            self.timers.push(Reverse((at, index)));
        }
    }
}

impl Phone {
    /// True when it has just become idle.
    fn advance(&mut self) -> Result<bool> {
        while self.session.poll_event().is_some() {}
        ensure!(self.session.close_reason().is_none(), "a session ended");
        let Some(stream) = self.stream else {
            if self.session.is_established() {
                let stream = self.session.open(Dir::Bidi).context("no stream")?;
                self.session.write(stream, &[work::ECHO])?;
                self.stream = Some(stream);
            }
            return Ok(self.stream.is_some());
        };
        let Ok(bytes) = self.session.peek(stream) else {
            return Ok(false);
        };
        let len = bytes.len();
        self.expected = self
            .expected
            .strip_prefix(bytes)
            .context("a wrong answer")?;
        self.session.consume(stream, len);
        Ok(self.expected.is_empty())
    }
}
