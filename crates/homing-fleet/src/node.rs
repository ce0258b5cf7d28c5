//! What workers and balancers have in common: keys, the epoch, and replay-proof messages.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use homing_quic::Time;
use homing_route::tunnel::{Header, Kind, TunnelKeys};
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use crate::acquaintances::Acquaintances;
use crate::epoch::Epoch;
use crate::keys::Keys;
use crate::message::{Beat, Body, Extras, Message, Stamp, Tail};
use crate::replacement::SecretHolds;
use crate::roll::Hearsay;
use crate::stored::{Later, Stored};
use crate::timing::{FRESH, UNHEARD};
use crate::{AddressError, Event, Fingerprint, Report, Role, SecretUse, Secrets, State};

const MAX_QUEUED_DATAGRAMS: usize = 1 << 16;
const MAX_QUEUED_EVENTS: usize = 1 << 12;

/// The epoch's age is written to disk this often.
const STORED_AGE_STEP_SECS: u32 = 3600;

pub(crate) struct Node {
    pub address: SocketAddr,
    pub keys: Arc<Keys>,
    pub epoch: Epoch,
    pub secret_holds: SecretHolds,
    pub rng: ChaCha12Rng,
    /// The latest time that any other node has echoed.
    pub reached: Option<Time>,
    pub told: Hearsay,
    pub acquaintances: Acquaintances,
    state: State,
    /// The fleet has retired the newest secret that this node holds.
    pub is_retired: bool,
    had_state: bool,
    /// Its state file was of release 0.2 or earlier, which shows a fleet but not its size.
    pub is_upgraded: bool,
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
}

impl Contact {
    pub fn is_heard(&self, now: Time) -> bool {
        self.heard.is_some_and(|heard| now - heard < UNHEARD)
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
        let uses_new = stored.later.in_use == Some(secrets.newest().fingerprint);
        let node = Self {
            address,
            keys: Arc::new(Keys::new(secrets, uses_new, stored.epoch)),
            epoch: Epoch::new(now, stored.epoch, stored.epoch_age_secs),
            secret_holds: SecretHolds::default(),
            state: State::Starting,
            is_retired: false,
            had_state: file.is_some(),
            is_upgraded: stored.is_older,
            is_balancer,
            run: rng.next_u64() | 1,
            rng,
            reached: None,
            told: Hearsay::remembered(stored.later.roll, stored.later.workers),
            acquaintances: Acquaintances::new(now, is_balancer, &stored.later.acquaintances),
            serial: 0,
            outbox: VecDeque::new(),
            events: damage.into_iter().collect(),
            on_disk: None,
            to_store: None,
        };
        Ok((node, stored))
    }

    pub fn state(&self) -> State {
        self.state
    }

    /// Whether that is a change.
    pub fn set_state(&mut self, state: State) -> bool {
        let changed = std::mem::replace(&mut self.state, state) != state;
        if changed {
            self.emit(Event::State(state));
        }
        changed
    }

    pub fn random_bytes<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.rng.fill_bytes(&mut bytes);
        bytes
    }

    /// Any authentic datagram may raise the epoch, even a replay, since the epoch only rises.
    pub fn raise_epoch(&mut self, now: Time, epoch: u32) {
        if self.epoch.raise(now, epoch) {
            self.emit(Event::Epoch(epoch));
            self.derive_keys(self.keys.secrets.clone(), self.keys.uses_new);
        }
    }

    pub fn set_secrets(&mut self, secrets: Secrets) {
        if secrets != self.keys.secrets {
            let uses_new = secrets.new.as_ref() == Some(self.keys.in_use());
            self.on_disk = None;
            self.is_retired &= secrets.newest() == self.keys.secrets.newest();
            self.derive_keys(secrets, uses_new);
        }
    }

    /// Does nothing unless it holds two secrets.
    pub fn use_new_secret(&mut self, uses_new: bool) {
        if self.keys.secrets.new.is_some() && uses_new != self.keys.uses_new {
            self.derive_keys(self.keys.secrets.clone(), uses_new);
        }
    }

    /// Has the fleet's balancers keep these secrets.
    pub fn hold_secrets(&mut self, secrets: impl IntoIterator<Item = Fingerprint>, until: Time) {
        for secret in secrets {
            self.secret_holds.hold(&self.keys.secrets, secret, until);
        }
    }

    fn derive_keys(&mut self, secrets: Secrets, uses_new: bool) {
        let before = self.keys.in_use().fingerprint;
        self.keys = Arc::new(Keys::new(secrets, uses_new, self.epoch.number()));
        let in_use = self.keys.in_use().fingerprint;
        if in_use != before {
            self.emit(Event::SecretInUse(in_use));
        }
    }

    /// A report with no sessions in it.
    pub fn report(&self, role: Role) -> Report {
        let secrets = &self.keys.secrets;
        Report {
            role,
            state: self.state,
            epoch: self.epoch.number(),
            oldest_epoch: None,
            sessions: 0,
            busy: false,
            secrets: SecretUse {
                old: secrets.old.fingerprint,
                new: secrets.new.as_ref().map(|new| new.fingerprint),
                uses_new: self.keys.uses_new,
                needs_old: false,
                needs_new: false,
            },
        }
        .needing([self.keys.in_use().fingerprint])
    }

    pub fn beat(&self, now: Time, report: Report) -> Beat {
        Beat {
            report,
            news: self.epoch.news(now),
            veteran: self.had_state || self.state != State::Starting,
            balancers: Vec::new(),
            urgent: false,
            condemned: None,
            extras: Extras::default(),
            tail: Some(Tail {
                roll: self.told.retold(now),
                secret_holds: self.secret_holds.news(now),
                ..Tail::default()
            }),
        }
    }

    /// Takes what any node's heartbeat says of the whole fleet.
    pub fn learn(&mut self, now: Time, beat: &Beat) {
        self.epoch.merge(now, beat.report.epoch, &beat.news);
        let Some(tail) = &beat.tail else { return };
        (self.secret_holds).merge(now, &self.keys.secrets, &tail.secret_holds);
        if let Some(told) = tail.roll {
            if told.roll.is_presumed && self.told.roll.is_none_or(|it| !it.is_presumed) {
                // Those may live on beside a balancer that this count leaves out.
                self.acquaintances.clear();
            }
            self.told.take(now, told, beat.report.state.is_leaving());
        }
    }

    /// Authenticates a control datagram, and takes its epoch.
    pub fn open(&mut self, now: Time, datagram: &[u8]) -> Option<Message> {
        let (header, payload) = Header::open(&self.keys.tunnel, datagram).ok()?;
        self.raise_epoch(now, header.epoch);
        let message = (header.kind == Kind::Control).then(|| Message::parse(payload))??;
        // Retirement is for good, so a replay is as true as the original. The word counts only under
        // the newest secret, since whoever has an older one could forge it.
        if matches!(message.body, Body::Retired)
            && !self.is_retired
            && self.keys.is_under_newest(datagram)
        {
            self.is_retired = true;
            self.emit(Event::OwnSecretRetired(
                self.keys.secrets.newest().fingerprint,
            ));
        }
        Some(message)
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
        if same_run && message.serial <= contact.serial {
            return false;
        }
        let echoed = Time::from_micros(message.echo.micros);
        // Runs are random, so they have no order. But only one process has an address at a time,
        // so the one that has answered since the other was last heard is the later.
        let fresh = message.echo.run == self.run
            && now - echoed <= FRESH
            && (same_run || Some(echoed) >= contact.heard);
        if fresh {
            *contact = Contact {
                stamp: message.stamp,
                serial: message.serial,
                heard: Some(now),
                reached: Some(echoed),
            };
            self.reached = self.reached.max(message.from.and(Some(echoed)));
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

    /// Sends a copy under each secret held, so that a node with either one hears it.
    pub fn send(&mut self, now: Time, to: SocketAddr, echo: Stamp, body: Body) {
        self.send_under(self.keys.tunnel, now, to, echo, body);
    }

    pub fn send_under(
        &mut self,
        keys: TunnelKeys,
        now: Time,
        to: SocketAddr,
        echo: Stamp,
        body: Body,
    ) {
        self.serial += 1;
        let message = Message {
            from: Some(self.address),
            stamp: self.stamp(now),
            serial: self.serial,
            echo,
            body,
        };
        for datagram in message.seal(&keys, self.epoch.number()) {
            self.queue(to, datagram);
        }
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
    pub fn store(&mut self, now: Time, mut balancers: Vec<SocketAddr>, later: Later) {
        if self.state == State::Starting {
            return;
        }
        balancers.sort_unstable();
        let stored = Stored {
            epoch: self.epoch.number(),
            epoch_age_secs: self.epoch.age_secs(now) / STORED_AGE_STEP_SECS * STORED_AGE_STEP_SECS,
            balancers,
            later: Later {
                in_use: Some(self.keys.in_use().fingerprint),
                ..later
            },
            is_older: false,
        };
        if self.on_disk.as_ref() != Some(&stored) {
            self.to_store = Some(stored.to_file(&self.keys.secrets));
            self.on_disk = Some(stored);
        }
    }

    /// Offers the last state file again if its note is not this one, since a backend may be waiting for it.
    pub fn store_note(&mut self, note: Option<&crate::Note>) {
        if let Some(stored) = &mut self.on_disk
            && stored.later.greatest_note.as_ref() != note
        {
            stored.later.greatest_note = note.cloned();
            self.to_store = Some(stored.to_file(&self.keys.secrets));
        }
    }

    pub fn take_stored(&mut self) -> Option<Vec<u8>> {
        self.to_store.take()
    }
}
