//! One thread's phones, all on one wildcard socket.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::BytesMut;
use homing_udp::{Envelope, RecvBatch, SendBatch, Socket};
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{ClientConfig, ConnectionHandle, DatagramEvent, EcnCodepoint, Endpoint};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustls::client::Resumption;

use super::phone::Phone;
use super::tickets::{CountingVerifier, Tickets};
use super::{Pace, Phase, Tally, Work};
use crate::identity::Identity;
use crate::servers;
use crate::work::{self, NOISE};

/// The thread polls instead of waiting on its socket, so that no server pays to wake it.
const NAP: Duration = Duration::from_micros(20);
/// After the last answer, for the acknowledgements and timers that follow it.
const TRAILING: Duration = Duration::from_millis(400);
/// After this long without an answer, the rest count as unanswered.
const PATIENCE: Duration = Duration::from_secs(3);
const PHOTO_LEN: std::ops::Range<usize> = 100_000..400_000;

pub struct Crowd {
    server: SocketAddr,
    socket: Socket,
    batch: RecvBatch,
    round_trip: Duration,
    /// The server's datagrams wait out the round trip here, with their address and ECN bits.
    on_the_way: VecDeque<(Instant, IpAddr, u8, BytesMut)>,
    out: SendBatch,
    scratch: Vec<u8>,
    endpoint: Endpoint,
    config: ClientConfig,
    tickets: Arc<Tickets>,
    verifier: Arc<CountingVerifier>,
    /// Indexed by connection handle. None is ever removed.
    phones: Vec<Phone>,
    /// The phones below this have an echo stream.
    streaming: usize,
    next_mover: usize,
    timers: BinaryHeap<Reverse<(Instant, usize)>>,
    touched: Vec<usize>,
    rng: SmallRng,
}

impl Crowd {
    pub fn new(
        server: SocketAddr,
        identity: &Identity,
        round_trip: Duration,
        seed: u64,
    ) -> Result<Self> {
        let (tickets, mut tls) = (Arc::<Tickets>::default(), identity.client_tls()?);
        let verifier = Arc::new(CountingVerifier {
            inner: identity.verifier()?,
            checked: 0.into(),
        });
        tls.resumption = Resumption::store(tickets.clone());
        tls.dangerous().set_certificate_verifier(verifier.clone());
        let mut transport = servers::quinn::transport()?;
        transport.initial_mtu(work::DATAGRAM);
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
        config.transport_config(Arc::new(transport));
        let options = homing_udp::Options {
            ecn: true,
            ..Default::default()
        };
        Ok(Self {
            server,
            socket: Socket::bind(([0, 0, 0, 0], 0).into(), options)?,
            batch: RecvBatch::new(64),
            round_trip,
            on_the_way: VecDeque::new(),
            out: SendBatch::new(),
            scratch: Vec::new(),
            endpoint: Endpoint::new(Arc::default(), None, false, None),
            config,
            tickets,
            verifier,
            phones: Vec::new(),
            streaming: 0,
            next_mover: 0,
            timers: BinaryHeap::new(),
            touched: Vec::new(),
            rng: SmallRng::seed_from_u64(seed),
        })
    }

    pub fn run(&mut self, phase: Phase) -> Result<Tally> {
        let (start, mut tally) = (Instant::now(), Tally::default());
        let (mut started, mut next_start, mut last_news) = (0, start, start);
        let resume = phase.work == Work::Connect { resume: true };
        self.tickets.offered.store(resume, Relaxed);
        self.verifier.checked.store(0, Relaxed);
        loop {
            let now = Instant::now();
            let offering = started < phase.count && now - start < phase.lasts;
            let waiting = started - tally.delays.len();
            let due = match phase.pace {
                Pace::Rate(_) => usize::from(next_start <= now),
                Pace::AtOnce(count) => count - waiting,
            };
            let due = if offering {
                due.min(phase.count - started)
            } else {
                0
            };
            for _ in 0..due {
                self.start(now, phase.work)?;
                started += 1;
                if let Pace::Rate(rate) = phase.pace {
                    let gap = -(1.0 - self.rng.random::<f64>()).ln() / rate;
                    next_start += Duration::from_secs_f64(gap);
                }
            }
            let answers = tally.delays.len();
            let busy = self.turn(phase.work, start, &mut tally)?;
            if due > 0 || tally.delays.len() > answers {
                last_news = now;
            } else if now - last_news
                > if waiting > 0 || offering {
                    PATIENCE
                } else {
                    TRAILING
                }
            {
                tally.unanswered = waiting;
                tally.not_resumed = if resume {
                    self.verifier.checked.load(Relaxed)
                } else {
                    0
                };
                return Ok(tally);
            } else if !busy {
                std::thread::sleep(NAP);
            }
        }
    }

    fn start(&mut self, now: Instant, work: Work) -> Result<()> {
        let index = match work {
            Work::Connect { .. } => {
                let config = self.config.clone();
                let (_, connection) =
                    self.endpoint
                        .connect(now, config, self.server, "localhost")?;
                self.phones.push(Phone::connecting(now, connection));
                self.touch(self.phones.len() - 1);
                return Ok(());
            }
            Work::FirstEcho => {
                self.streaming += 1;
                self.streaming - 1
            }
            _ => self.pick(work)?,
        };
        let len = match work {
            Work::Upload { .. } => self.rng.random_range(PHOTO_LEN),
            _ => work::ECHO_LEN,
        };
        let message = &NOISE[self.rng.random_range(..NOISE.len() - len)..][..len];
        let phone = self.touch(index);
        if matches!(work, Work::Rebind | Work::Move) {
            phone.address_generation += 1;
        }
        match work {
            Work::Upload { .. } => return phone.upload(now, message),
            Work::Move => phone.connection.local_address_changed(),
            _ => {}
        }
        phone.echo(now, message)
    }

    /// A tenth of the phones have over a third of the traffic. Moves go round them all instead,
    /// because some servers survive only a few.
    fn pick(&mut self, work: Work) -> Result<usize> {
        let free = (0..1000).find_map(|_| {
            let index = if matches!(work, Work::Rebind | Work::Move) {
                // A prime stride keeps neighbours in memory apart in time.
                self.next_mover += 7919;
                self.next_mover % self.streaming
            } else if self.rng.random_bool(0.3) {
                self.rng.random_range(..self.streaming.div_ceil(10))
            } else {
                self.rng.random_range(..self.streaming)
            };
            self.phones[index].is_free().then_some(index)
        });
        free.context("every session is busy or closed")
    }

    /// True if a datagram came.
    fn turn(&mut self, work: Work, phase_start: Instant, tally: &mut Tally) -> Result<bool> {
        let busy = self.socket.recv(&mut self.batch).is_ok();
        let now = Instant::now();
        for datagram in self.batch.iter_mut() {
            tally.datagrams += 1;
            let (to, bytes) = (datagram.to.ip(), (&*datagram.bytes).into());
            self.on_the_way
                .push_back((now + self.round_trip, to, datagram.ecn, bytes));
        }
        while let Some((_, to, ecn, bytes)) = self.on_the_way.pop_front_if(|it| it.0 <= now) {
            let ecn = EcnCodepoint::from_bits(ecn);
            let event = self
                .endpoint
                .handle(now, self.server, None, ecn, bytes, &mut self.scratch);
            if let Some(DatagramEvent::ConnectionEvent(ConnectionHandle(index), event)) = event
                && let phone = &mut self.phones[index]
                && to == address(index, phone)
            {
                phone.connection.handle_event(event);
                mark(phone, index, &mut self.touched);
            }
        }
        while let Some(&Reverse((at, index))) = self.timers.peek().filter(|it| it.0.0 <= now) {
            self.timers.pop();
            if self.phones[index].timer.take_if(|set| *set == at).is_some() {
                self.touch(index).connection.handle_timeout(now);
            }
        }
        while let Some(index) = self.touched.pop() {
            // An answer to an earlier phase was written off then.
            if let Some(request) = self.phones[index].advance()?
                && request.started >= phase_start
            {
                tally.units += request.units;
                tally.delays.push(now - request.started);
                tally.busy = now - phase_start;
            }
            tally.datagrams_to_server +=
                self.transmit(now, index, work == Work::Upload { runs: true });
        }
        self.socket.send(&mut self.out);
        Ok(busy)
    }

    /// Returns how many datagrams it sent.
    fn transmit(&mut self, now: Instant, index: usize, runs: bool) -> usize {
        let phone = &mut self.phones[index];
        phone.touched = false;
        // A drained connection is never reported, so that its handle is never reused.
        while let Some(event) = phone.connection.poll_endpoint_events() {
            if !event.is_drained()
                && let Some(answer) = self.endpoint.handle_event(ConnectionHandle(index), event)
            {
                phone.connection.handle_event(answer);
            }
        }
        let envelope = Envelope {
            from: Some(address(index, phone)),
            ..Envelope::to(self.server)
        };
        let mut count = 0;
        loop {
            self.scratch.clear();
            if phone
                .connection
                .poll_transmit(now, 1, &mut self.scratch)
                .is_none()
            {
                break;
            }
            // The batch would join this datagram to the one before.
            if count > 0 && !runs {
                self.socket.send(&mut self.out);
            }
            self.out.push(envelope, &[&self.scratch]);
            count += 1;
        }
        if let Some(at) = phone.connection.poll_timeout()
            && phone.timer.is_none_or(|set| at < set)
        {
            phone.timer = Some(at);
            self.timers.push(Reverse((at, index)));
        }
        count
    }

    fn touch(&mut self, index: usize) -> &mut Phone {
        mark(&mut self.phones[index], index, &mut self.touched);
        &mut self.phones[index]
    }
}

fn mark(phone: &mut Phone, index: usize, touched: &mut Vec<usize>) {
    if !std::mem::replace(&mut phone.touched, true) {
        touched.push(index);
    }
}

fn address(index: usize, phone: &Phone) -> IpAddr {
    let [high, low] = u16::try_from(index)
        .expect("a thread has under 65,536 phones")
        .to_be_bytes();
    [127, phone.address_generation, high, low].into()
}
