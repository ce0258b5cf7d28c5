//! One phone and a few backends on a virtual clock, joined by a link of limited speed.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use homing::quic::dialer::{DialerEvent, SessionNumber};
use homing::quic::{
    ClientConfig, Connection, Dialer, Ecn, Event as Transport, Listener, LocalIssuer, MAX_DATAGRAM,
    Route, ServerConfig, SessionId, Time,
};
use homing::rustls::pki_types::PrivateKeyDer;
use homing_courier::protocol::{
    BackendSession, Contents, Outgoing, Phone, PhoneEvent, Report, Wait, test_photo,
};
use homing_courier::{
    ALPN, Config, Fault, Latest, Mark, Name, PingOutcome, Refusal, TokenKey, UpdateError, UpdateId,
    UpdateOutcome,
};

use crate::shelf::{Shelf, Tray};

pub const BACKENDS: usize = 3;
pub const ONE_WAY: Duration = Duration::from_millis(30);
const STEP: Duration = Duration::from_millis(1);
/// The uplink drops what would wait longer than this.
const QUEUE: Duration = Duration::from_millis(300);
const FLEET: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 443);

pub struct World {
    pub now: Time,
    pub dice: Dice,
    pub phone: Phone,
    pub dialer: Dialer,
    pub token: String,
    pub backends: Vec<Backend>,
    pub uplink_bits_per_s: u64,
    pub loss_percent: u64,
    pub is_reading: bool,
    /// The transport sends what it can before the app hears its events, as it does under a real driver.
    pub is_app_late: bool,
    /// Every backend's store fails these deliveries.
    pub unstorable: Vec<Name>,
    pub seen: Seen,
    pub pings_settled: u64,
    server: ServerConfig,
    client: Arc<ClientConfig>,
    uplink_free_at: Time,
    /// Each datagram with its time of arrival and the phone's port.
    up: VecDeque<(Time, u32, Vec<u8>)>,
    down: VecDeque<(Time, u32, Vec<u8>)>,
}

/// What the applications at both ends have been told.
#[derive(Default)]
pub struct Seen {
    pub events: Vec<(Time, PhoneEvent)>,
    pub read_updates: Vec<Vec<u8>>,
    pub outcomes: Vec<(UpdateId, UpdateOutcome)>,
    pub pings: Vec<(Mark, Arc<[u8]>)>,
    /// What any backend has said of each ping.
    pub ping_outcomes: Vec<(u64, PingOutcome)>,
    pub shelf: Shelf,
    pub waits: Vec<Wait>,
    /// Each with the microsecond at which a backend read it.
    pub latest: Vec<(u64, Latest)>,
    pub faults: Vec<Fault>,
    /// How many the phone has sent.
    pub datagrams: u64,
    pub bytes: usize,
    /// The most that a session has made at once.
    pub most_reports: usize,
}

pub struct Backend {
    listener: Listener<LocalIssuer>,
    sessions: BTreeMap<u32, Served>,
    pub paused_until: Time,
    pub store_fails: bool,
    pub store_hangs: bool,
    /// What it does with pings: it holds them until this is set, and takes none while it is full.
    pub ping_outcome: Option<PingOutcome>,
    pub is_full: bool,
    unstorable: Vec<Name>,
    stops_at: Option<Time>,
    inbox: Vec<(u32, Vec<u8>)>,
}

struct Served {
    protocol: BackendSession,
    photos: Tray,
    unanswered: VecDeque<UpdateId>,
    held_pings: Vec<(Mark, Arc<[u8]>)>,
}

pub struct Dice(pub u64);

impl Dice {
    pub fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
        (self.0 >> 33) % bound
    }
}

fn config() -> Config {
    Config::new(TokenKey::new(&[1; 32]))
}

pub fn token(driver: &str, expiry_s: u64) -> String {
    config().token_keys[0].sign(&driver.parse().unwrap(), expiry_s)
}

pub fn photo(delivery: u64, size: usize) -> Vec<u8> {
    test_photo(&Name::from(0), &delivery.into(), size)
}

fn dial(now: Time, client: &Arc<ClientConfig>, seed: [u8; 8]) -> Dialer {
    let mut dialer = Dialer::new(client.clone(), std::array::from_fn(|it| seed[it % 8]));
    dialer.migrate(now, 0);
    dialer.dial(now);
    dialer
}

impl World {
    pub fn new(seed: u64) -> Self {
        // Its signatures have one length, so a seed always gives the same run.
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
        let names = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
        let chain = vec![names.self_signed(&key).unwrap().der().clone()];
        let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
        let server = homing::tls::server_config(chain.clone(), key, ALPN).unwrap();
        let server = ServerConfig::new(server.tls);
        let client = homing::tls::client_config(FLEET, "localhost", chain, ALPN).unwrap();
        let client = Arc::new(client);
        let dialer = dial(Time::ZERO, &client, [seed as u8; 8]);
        let mut dice = Dice(seed);
        Self {
            now: Time::ZERO,
            phone: Phone::new(seed),
            dialer,
            token: token("ann", u64::MAX),
            backends: (0..BACKENDS)
                .map(|_| Backend::new(Time::ZERO, &server, &mut dice))
                .collect(),
            uplink_bits_per_s: 5_000_000,
            loss_percent: 0,
            is_reading: true,
            is_app_late: false,
            unstorable: Vec::new(),
            seen: Seen::default(),
            pings_settled: 0,
            server,
            client,
            dice,
            uplink_free_at: Time::ZERO,
            up: VecDeque::new(),
            down: VecDeque::new(),
        }
    }

    pub fn run(&mut self, millis: u64) {
        (0..millis).for_each(|_| self.step());
    }

    pub fn send_photo(&mut self, delivery: u64, size: usize) {
        let item = Outgoing::new(
            delivery,
            Name::from(delivery),
            Contents::Bytes(photo(delivery, size).into()),
        );
        self.phone.send_item(item);
    }

    /// Ends the application without a word, and starts it again with nothing in its memory.
    pub fn kill_app(&mut self) {
        let seed = self.dice.below(u64::MAX);
        (self.phone, self.dialer) = (
            Phone::new(seed),
            dial(self.now, &self.client, seed.to_be_bytes()),
        );
    }

    /// The photos that have an outcome, by ticket, with its time.
    pub fn outcomes(&self) -> Vec<(u64, Result<(), Refusal>, Time)> {
        let outcome = |(at, event): &(Time, PhoneEvent)| match event {
            PhoneEvent::ItemDone(photo, outcome) => Some((photo.ticket, *outcome, *at)),
            _ => None,
        };
        self.seen.events.iter().filter_map(outcome).collect()
    }

    pub fn count(&self, counts: impl Fn(&PhoneEvent) -> bool) -> usize {
        let events = self.seen.events.iter();
        events.filter(|(_, event)| counts(event)).count()
    }

    /// The backend that has the phone's newest session.
    pub fn owner(&self) -> Option<usize> {
        let newest = |backend: &Backend| {
            let origins = backend.sessions.values().map(|it| it.protocol.origin());
            origins.flatten().map(|origin| origin.session).max()
        };
        let owners = self.backends.iter().map(newest).zip(0..);
        owners.max().and_then(|(newest, it)| newest.map(|_| it))
    }

    /// Sends an update whose contents are its sequence number.
    pub fn send_update(&mut self, backend: usize, id: UpdateId) -> Result<(), UpdateError> {
        let backend = &mut self.backends[backend];
        let (&key, served) = (backend.sessions.iter_mut())
            .max_by_key(|(_, it)| it.protocol.origin().map(|origin| origin.session))
            .ok_or(UpdateError::NoSession)?;
        let connection = backend.listener.session_mut(SessionId(key)).unwrap();
        let (update, now_us) = (id.sequence.to_be_bytes(), self.now.as_micros());
        if (served.protocol).send_update(connection, id.into(), &update, now_us)? {
            served.unanswered.push_back(id);
        }
        Ok(())
    }

    /// Replaces the backend without a word to its phones.
    pub fn kill(&mut self, backend: usize) {
        self.backends[backend] = Backend::new(self.now, &self.server, &mut self.dice);
    }

    pub fn drain(&mut self, backend: usize, grace: Duration) {
        let backend = &mut self.backends[backend];
        backend.stops_at.get_or_insert(self.now + grace);
        for &key in backend.sessions.keys() {
            let connection = backend.listener.session_mut(SessionId(key));
            connection.unwrap().ask_to_move();
        }
    }

    fn step(&mut self) {
        self.now += STEP;
        let now = self.now;
        while let Some((_, port, datagram)) = self.up.pop_front_if(|it| it.0 <= now) {
            // Only a session's owner can read its packets, so all may have them.
            let takers = if datagram[0] & 0x80 == 0 { BACKENDS } else { 1 };
            let accepts = |it: &&mut Backend| it.paused_until <= now && it.stops_at.is_none();
            let backends = self.backends.iter_mut();
            for backend in backends.filter(|it| takers > 1 || accepts(it)).take(takers) {
                backend.inbox.push((port, datagram.clone()));
            }
        }
        for index in 0..BACKENDS {
            if self.backends[index].paused_until <= now {
                self.run_backend(index);
            }
        }
        self.run_phone();
    }

    fn run_backend(&mut self, index: usize) {
        let (now, backend) = (self.now, &mut self.backends[index]);
        backend.unstorable.clone_from(&self.unstorable);
        backend.serve(now, &mut self.seen);
        let has_stopped = backend.stops_at.is_some_and(|at| at <= now);
        for &key in backend.sessions.keys().filter(|_| has_stopped) {
            let connection = backend.listener.session_mut(SessionId(key));
            connection.unwrap().close(now, 0, "");
        }
        let mut buffer = [0; MAX_DATAGRAM];
        while let Some(sent) = backend.listener.poll_transmit(now, &mut buffer) {
            if let (SocketAddr::V4(to), true) =
                (sent.route.remote, self.dice.below(100) >= self.loss_percent)
            {
                let datagram = buffer[..sent.len].to_vec();
                (self.down).push_back((now + ONE_WAY, to.ip().to_bits(), datagram));
            }
        }
        if has_stopped {
            self.kill(index);
        }
    }

    fn run_phone(&mut self) {
        let (now, dialer) = (self.now, &mut self.dialer);
        while let Some((_, local, mut datagram)) = self.down.pop_front_if(|it| it.0 <= now) {
            let route = Route {
                remote: FLEET,
                local,
            };
            _ = dialer.receive(now, route, Ecn::NotEct, &mut datagram);
        }
        if self.is_app_late {
            self.transmit();
        }
        let dialer = &mut self.dialer;
        if dialer.next_timeout().is_some_and(|at| at <= now) {
            dialer.handle_timeout(now);
        }
        while let Some(event) = dialer.poll_event() {
            match event {
                DialerEvent::Session(number, Transport::Connected) => {
                    (self.phone.open(dialer, number.0, &self.token, None)).unwrap()
                }
                DialerEvent::Session(number, event) => {
                    (self.phone).handle_event(dialer, number.0, event, now.as_micros())
                }
                _ => {}
            }
        }
        while self.is_reading
            && let Some((.., update)) = self.phone.next_update(dialer)
        {
            self.seen.read_updates.push(update.to_vec());
            self.phone.finish_update(dialer, true);
        }
        for event in self.phone.advance(dialer, now.as_micros()) {
            match event {
                PhoneEvent::Ended(number, _) => {
                    dialer.release(now, SessionNumber(number));
                    dialer.dial(now);
                }
                PhoneEvent::PingsSettled(below, outcome) => {
                    for number in std::mem::replace(&mut self.pings_settled, below)..below {
                        let said = &self.seen.ping_outcomes;
                        assert!(said.contains(&(number, outcome)), "ping {number}");
                    }
                }
                PhoneEvent::ItemDone(ref photo, Ok(())) => {
                    let (headers, stored) = self.seen.shelf.stored[&photo.id].clone();
                    assert_eq!(headers, photo.headers);
                    assert!(photo.contents == Contents::Bytes(stored.into()));
                }
                PhoneEvent::Broken(_, fault) => panic!("{fault}"),
                _ => {}
            }
            self.seen.events.push((now, event));
        }
        self.transmit();
    }

    fn transmit(&mut self) {
        let (now, dialer) = (self.now, &mut self.dialer);
        let mut buffer = [0; MAX_DATAGRAM];
        while let Some((_, sent)) = dialer.poll_transmit(now, &mut buffer) {
            self.seen.datagrams += 1;
            self.seen.bytes += sent.len;
            let takes = Duration::from_micros(sent.len as u64 * 8_000_000 / self.uplink_bits_per_s);
            let leaves_at = self.uplink_free_at.max(now) + takes;
            if leaves_at <= now + QUEUE && self.dice.below(100) >= self.loss_percent {
                self.uplink_free_at = leaves_at;
                let datagram = buffer[..sent.len].to_vec();
                (self.up).push_back((leaves_at + ONE_WAY, sent.route.local, datagram));
            }
        }
    }
}

impl Backend {
    fn new(now: Time, server: &ServerConfig, dice: &mut Dice) -> Self {
        let secret = std::array::from_fn(|_| dice.below(256) as u8);
        Self {
            listener: Listener::new(now, server.clone(), LocalIssuer::new(secret), secret),
            sessions: BTreeMap::new(),
            paused_until: Time::ZERO,
            store_fails: false,
            store_hangs: false,
            ping_outcome: Some(PingOutcome::Saved),
            is_full: false,
            unstorable: Vec::new(),
            stops_at: None,
            inbox: Vec::new(),
        }
    }

    fn serve(&mut self, now: Time, seen: &mut Seen) {
        for (port, mut datagram) in std::mem::take(&mut self.inbox) {
            let remote = (std::net::Ipv4Addr::from_bits(port), 5000).into();
            let route = Route { remote, local: 0 };
            (self.listener).receive(now, route, Ecn::NotEct, &mut datagram);
        }
        self.listener.handle_timeout(now);
        let now_us = now.as_micros();
        while let Some((id, event)) = self.listener.poll_event() {
            self.sessions.entry(id.0).or_insert_with(|| Served {
                protocol: BackendSession::new(now_us),
                photos: Tray::default(),
                unanswered: VecDeque::new(),
                held_pings: Vec::new(),
            });
            let mut next = Some(event);
            while let Some(event) = next.take() {
                self.act(id.0, now, seen, |protocol, connection, photos| {
                    next = protocol.handle_part(connection, photos, &config(), event, now_us)?;
                    Ok(())
                });
            }
            if event == Transport::Closed {
                self.sessions.remove(&id.0);
                self.listener.release(now, id);
            }
        }
        let is_due = |it: &Served| it.protocol.deadline_us().is_some_and(|at| at <= now_us);
        let (has_room, settles) = (!self.is_full, self.ping_outcome.is_some());
        let has_work = |it: &Served| is_due(it) || settles && !it.held_pings.is_empty();
        let due = self.sessions.iter().filter(|(_, served)| has_work(served));
        for key in due.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.act(key, now, seen, |protocol, connection, _| {
                protocol.ask_for_pings(connection, now_us, |_, _| has_room);
                protocol.handle_timeout(connection, &config(), now_us)
            });
        }
    }

    fn act(
        &mut self,
        key: u32,
        now: Time,
        seen: &mut Seen,
        act: impl FnOnce(&mut BackendSession, &mut Connection, &mut Tray) -> Result<(), Fault>,
    ) {
        let served = self.sessions.get_mut(&key).unwrap();
        let connection = self.listener.session_mut(SessionId(key)).unwrap();
        if let Err(fault) = act(&mut served.protocol, connection, &mut served.photos)
            && connection.close_reason().is_none()
        {
            connection.close(now, fault.code(), "");
            seen.faults.push(fault);
        }
        let now_us = now.as_micros();
        if !self.store_hangs {
            let fails = |delivery: &Name| self.store_fails || self.unstorable.contains(delivery);
            (served.photos).store(
                (&mut served.protocol, connection),
                &mut seen.shelf,
                fails,
                now_us,
            );
        }
        for (count, report) in (1..).zip(served.protocol.take_reports()) {
            seen.most_reports = seen.most_reports.max(count);
            match report {
                Report::Ping(ping, mark) => {
                    let (protocol, mark) = (&mut served.protocol, mark.unwrap());
                    if protocol.take_ping(connection, (mark.sequence, ping.len()), now_us) {
                        match self.is_full {
                            true => protocol.give_back_ping(mark.sequence, now_us),
                            false => served.held_pings.push((mark, ping)),
                        }
                    }
                }
                Report::Answer(answer) => {
                    let id = served.unanswered.pop_front().unwrap();
                    seen.outcomes.push((id, answer.unwrap()));
                }
                Report::Waits(waits) => seen.waits.extend(waits),
                Report::Latest(latest) => seen.latest.push((now_us, *latest)),
                Report::Item(..) => {}
            }
        }
        let Some(outcome) = self.ping_outcome else {
            return;
        };
        for (mark, ping) in served.held_pings.drain(..) {
            (served.protocol).settle_ping(connection, (mark.sequence, outcome), now_us);
            seen.ping_outcomes.push((mark.sequence, outcome));
            seen.pings.push((mark, ping));
        }
    }
}
