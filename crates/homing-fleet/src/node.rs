//! What all nodes have in common: keys, the epoch, and replay-proof messages.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;

use homing_quic::Time;
use homing_route::tunnel::{Header, Kind};
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use crate::epoch::Epoch;
use crate::keys::Keys;
use crate::message::{Body, Message, News, Stamp};
use crate::replacement::SecretHolds;

use crate::stored::Stored;
use crate::timing::{FRESH, UNHEARD};
use crate::{AddressError, Event, Fingerprint, Secrets};

const MAX_QUEUED_DATAGRAMS: usize = 1 << 16;
const MAX_QUEUED_EVENTS: usize = 1 << 12;

/// The epoch's age is written to disk this often.
const STORED_AGE_STEP_SECS: u32 = 3600;

pub(crate) struct Node {
    /// Where its messages are to be answered. On a backend, the worker that is sending them.
    pub address: SocketAddr,
    pub keys: Arc<Keys>,
    pub epoch: Epoch,
    pub secret_holds: SecretHolds,
    pub rng: ChaCha12Rng,
    /// The latest time that any balancer or backend has echoed.
    pub reached: Option<Time>,
    /// The balancers that lack the new secret. Messages to them are sealed with the old, so that they learn of it.
    pub lagging: BTreeSet<SocketAddr>,
    is_balancer: bool,
    run: u64,
    serial: u64,
    outbox: VecDeque<(SocketAddr, Vec<u8>)>,
    events: VecDeque<Event>,
    /// What the state file holds, if it is sound and under the newest secret.
    on_disk: Option<Stored>,
    to_store: Option<Vec<u8>>,
}

/// The last message accepted from one address.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Contact {
    pub stamp: Stamp,
    serial: u64,
    pub heard: Option<Time>,
    /// The time that it echoed: what was sent to it then has arrived.
    pub reached: Option<Time>,
    /// When a message last echoed something new.
    pub echo_moved: Option<Time>,
}

impl Contact {
    /// Whether it has not been seen before, fresh or not.
    pub fn is_new(&self, message: &Message) -> bool {
        message.stamp.run != self.stamp.run || message.serial > self.serial
    }

    /// Whether both directions work. A slow node's echoes are old, but they move on.
    pub fn is_heard(&self, now: Time) -> bool {
        self.echo_moved.is_some_and(|at| now - at < UNHEARD)
    }
}

impl Node {
    /// Also gives what the state file holds.
    pub fn new(
        now: Time,
        address: SocketAddr,
        is_balancer: bool,
        secrets: Secrets,
        file: Option<&[u8]>,
        seed: [u8; 32],
    ) -> Result<(Self, Stored), AddressError> {
        if address.ip().is_unspecified() || address.port() == 0 {
            return Err(AddressError::Unspecified(address));
        }
        let (stored, damage) = match file.map(|file| Stored::parse(file, &secrets)) {
            Some(Ok(stored)) => (stored, None),
            Some(Err(error)) => (Stored::default(), Some(Event::DamagedState(error))),
            None => (Stored::default(), None),
        };
        let mut rng = ChaCha12Rng::from_seed(seed);

        let node = Self {
            address,
            keys: Arc::new(Keys::new(secrets, stored.epoch)),
            epoch: Epoch::new(now, stored.epoch, stored.epoch_age_secs),
            secret_holds: SecretHolds::default(),
            lagging: BTreeSet::new(),
            is_balancer,
            run: rng.next_u64() | 1,
            rng,
            reached: None,
            serial: 0,
            outbox: VecDeque::new(),
            events: damage.into_iter().collect(),
            on_disk: None,
            to_store: None,
        };
        Ok((node, stored))
    }

    /// Any authentic datagram may raise the epoch, even a replay, since the epoch only rises.
    pub fn raise_epoch(&mut self, now: Time, epoch: u32) {
        if self.epoch.raise(now, epoch) {
            self.emit(Event::Epoch(epoch));
            self.derive_keys(self.keys.secrets.clone());
        }
    }

    pub fn set_secrets(&mut self, secrets: Secrets) {
        if secrets != self.keys.secrets {
            self.on_disk = None;
            self.lagging.clear();
            self.derive_keys(secrets);
        }
    }

    /// Has the fleet's balancers keep these secrets.
    pub fn hold_secrets(&mut self, secrets: impl IntoIterator<Item = Fingerprint>, until: Time) {
        for secret in secrets {
            self.secret_holds.hold(&self.keys.secrets, secret, until);
        }
    }

    fn derive_keys(&mut self, secrets: Secrets) {
        let before = self.keys.in_use().fingerprint;
        self.keys = Arc::new(Keys::new(secrets, self.epoch.number()));
        let in_use = self.keys.in_use().fingerprint;
        if in_use != before {
            self.emit(Event::SecretInUse(in_use));
        }
    }

    /// `balancers` are some that it hears.
    pub fn news(&self, now: Time, balancers: Vec<SocketAddr>) -> News {
        News {
            epoch_number: self.epoch.number(),
            epoch: self.epoch.news(now),
            secret_holds: self.secret_holds.news(now),
            balancers,
        }
    }

    pub fn learn(&mut self, now: Time, news: &News) {
        self.epoch.merge(now, news.epoch_number, &news.epoch);
        (self.secret_holds).merge(now, &self.keys.secrets, &news.secret_holds);
    }

    /// Authenticates a control datagram, and takes its epoch.
    pub fn open(&mut self, now: Time, datagram: &[u8]) -> Option<Message> {
        let (header, payload) = Header::open(&self.keys.tunnel, datagram).ok()?;
        self.raise_epoch(now, header.epoch);
        (header.kind == Kind::Control).then(|| Message::parse(payload))?
    }

    /// Whether `message` was written lately, and after the last one from its address.
    /// If it may just have lacked a recent stamp to echo, its sender gets one.
    pub fn admit(
        &mut self,
        now: Time,
        sender: SocketAddr,
        message: &Message,
        contact: &mut Contact,
    ) -> bool {
        let same_run = message.stamp.run == contact.stamp.run;
        if !contact.is_new(message) {
            return false;
        }
        let echoed = Time::from_micros(message.echo.micros);
        // Runs are random, so they have no order. But only one process has an address at a time,
        // so the one that has answered since the other was last heard is the later.
        let fresh = message.echo.run == self.run
            && now - echoed <= FRESH
            && (same_run || Some(echoed) >= contact.heard);
        if fresh {
            let has_moved = !same_run || contact.reached < Some(echoed);
            *contact = Contact {
                echo_moved: if has_moved {
                    Some(now)
                } else {
                    contact.echo_moved
                },
                stamp: message.stamp,
                serial: message.serial,
                heard: Some(now),
                reached: Some(echoed),
            };
            if message.from.is_some() && !matches!(message.body, Body::Bridge(_) | Body::Outdated) {
                self.reached = self.reached.max(Some(echoed));
            }
        } else if !matches!(message.body, Body::Challenge { .. } | Body::Response(_)) {
            let from_balancer = self.is_balancer;
            self.send(
                now,
                sender,
                message.stamp,
                Body::Challenge { from_balancer },
            );
        }
        fresh
    }

    pub fn stamp(&self, now: Time) -> Stamp {
        Stamp {
            run: self.run,
            micros: now.as_micros(),
        }
    }

    pub fn send(&mut self, now: Time, to: SocketAddr, echo: Stamp, body: Body) {
        let datagram = self.seal(now, to, echo, body);
        self.queue(to, datagram);
    }

    pub fn seal(&mut self, now: Time, to: SocketAddr, echo: Stamp, body: Body) -> Vec<u8> {
        self.serial += 1;
        let message = Message {
            from: Some(self.address),
            stamp: self.stamp(now),
            serial: self.serial,
            echo,
            body,
        };
        let keys = &self.keys.tunnel;
        let old = keys.other.as_ref().filter(|_| self.lagging.contains(&to));
        message.seal(old.unwrap_or(&keys.current), self.epoch.number())
    }

    pub fn queue(&mut self, to: SocketAddr, datagram: Vec<u8>) {
        if self.outbox.len() < MAX_QUEUED_DATAGRAMS {
            self.outbox.push_back((to, datagram));
        }
    }

    pub fn poll_transmit(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        self.outbox.pop_front()
    }

    pub fn emit(&mut self, event: Event) {
        if self.events.len() < MAX_QUEUED_EVENTS {
            self.events.push_back(event);
        }
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Offers the driver a new state file if the last one is out of date.
    pub fn store(&mut self, now: Time, mut balancers: Vec<SocketAddr>) {
        balancers.sort_unstable();
        let stored = Stored {
            epoch: self.epoch.number(),
            epoch_age_secs: self.epoch.age_secs(now) / STORED_AGE_STEP_SECS * STORED_AGE_STEP_SECS,
            balancers,
        };
        if self.on_disk.as_ref() != Some(&stored) {
            self.to_store = Some(stored.to_file(&self.keys.secrets));
            self.on_disk = Some(stored);
        }
    }

    pub fn take_stored(&mut self) -> Option<Vec<u8>> {
        self.to_store.take()
    }
}
