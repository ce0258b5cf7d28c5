//! What a balancer does with each packet.

use std::net::SocketAddr;
use std::sync::Arc;

use homing_quic::{LATE_RESET_LEN, SMALL_DATAGRAM, Time, stateless_reset};
use homing_route::tunnel::{HEADER_LEN, Header, Kind, OpenError};
use homing_route::{ID_LEN, Owner, Route};
use rand_chacha::ChaCha12Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use rustc_hash::{FxHashMap, FxHashSet};

use super::View;
use super::guard::Guard;
use super::held::Held;
use super::recent::{Packet, Recent};
use super::view::Reach;
use crate::message::Stamp;
use crate::probe::{Hop, Probe};

/// Of each kind, between two calls of `take_sightings`.
const MAX_SIGHTINGS: usize = 1 << 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send the whole buffer from the balancer's address in the fleet.
    ToFleet {
        to: SocketAddr,
    },
    /// Send `buffer[HEADER_LEN..][..len]` from the public address.
    ToPhone {
        client: SocketAddr,
        public: SocketAddr,
        ecn: u8,
        len: usize,
    },
    /// Give the datagram to [`Balancer::handle_datagram`](super::Balancer::handle_datagram).
    Control,
    Drop(DropReason),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DropReason {
    Malformed,
    InvalidId,
    WrongMac,
    /// A first packet, while no worker takes sessions.
    NoBackend,
    /// Its owner is dead, and a reset would mean nothing to the sender.
    DeadOwner,
    /// Part of a flood at one ID.
    Flood,
    /// A worker's empty packet, whose only job was to be seen.
    SignOfLife,
}

impl DropReason {
    pub const ALL: [Self; 7] = [
        Self::Malformed,
        Self::InvalidId,
        Self::WrongMac,
        Self::NoBackend,
        Self::DeadOwner,
        Self::Flood,
        Self::SignOfLife,
    ];

    /// A label for metrics.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Malformed => "malformed",
            Self::InvalidId => "invalid_id",
            Self::WrongMac => "wrong_mac",
            Self::NoBackend => "no_backend",
            Self::DeadOwner => "dead_owner",
            Self::Flood => "flood",
            Self::SignOfLife => "sign_of_life",
        }
    }
}

/// What a forwarder has seen that the control part should know.
#[derive(Clone, Debug, Default)]
pub struct Sightings {
    pub(super) epoch: u32,
    pub(super) heard: FxHashSet<SocketAddr>,
    /// Owners that were neither heard nor known dead.
    pub(super) strangers: FxHashSet<Owner>,
    /// Workers whose signs of life came by way of another balancer, and the last stamp on those.
    pub(super) signs: FxHashMap<SocketAddr, Stamp>,
    /// An ID that no key opened.
    pub(super) unopened: Option<[u8; ID_LEN]>,
}

impl Sightings {
    fn note_stranger(&mut self, owner: Owner) {
        if self.strangers.len() < MAX_SIGHTINGS {
            self.strangers.insert(owner);
        }
    }
}

/// The answer to a packet that was forwarded just before its owner was declared dead.
#[derive(Clone, Copy, Debug)]
pub struct LateReset {
    pub client: SocketAddr,
    /// The address to send it from.
    pub public: SocketAddr,
    pub bytes: [u8; LATE_RESET_LEN],
}

/// One packet thread's share of a balancer. Losing it changes no routing.
pub struct Forwarder {
    view: Arc<View>,
    guard: Guard,
    /// Small packets, which need outlast only the report of their owner's closed port.
    recent: Recent,
    /// Packets for owners in doubt, kept apart so that the others' cannot push them out before a verdict.
    doubted: Recent,
    /// Since `poll_late_reset` was last called.
    new_doubts: bool,
    new_deaths: bool,
    held: Held,
    /// Since `retry_held` was last called.
    new_keys: bool,
    sightings: Sightings,
    rng: ChaCha12Rng,
}

impl Forwarder {
    /// `seed` must come from the operating system.
    pub fn new(view: Arc<View>, seed: [u8; 32]) -> Self {
        let mut rng = ChaCha12Rng::from_seed(seed);
        Self {
            view,
            guard: Guard::new(&mut rng),
            recent: Recent::new(),
            doubted: Recent::new(),
            new_doubts: false,
            new_deaths: false,
            held: Held::default(),
            new_keys: false,
            sightings: Sightings::default(),
            rng,
        }
    }

    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    /// Drain [`Forwarder::poll_late_reset`] next, and call [`Forwarder::retry_held`].
    pub fn set_view(&mut self, view: Arc<View>) {
        self.new_doubts |= view.has_doubts_since(&self.view);
        self.new_deaths |= view.has_deaths_since(&self.view);
        self.new_keys |= view.has_new_keys_since(&self.view);
        self.view = view;
    }

    /// Decides again on the packets lately dropped as [`DropReason::InvalidId`] that new keys open.
    /// `act` gets each decision and its buffer.
    pub fn retry_held(&mut self, now: Time, mut act: impl FnMut(Action, &[u8])) {
        if !std::mem::take(&mut self.new_keys) {
            return;
        }
        let view = &*self.view;
        let opened = self.held.take(now, |packet| {
            let routed = view.route(&packet.buffer[HEADER_LEN..]);
            matches!(routed, Route::Owner { .. })
        });
        for mut packet in opened {
            packet.header.epoch = self.view.epoch();
            let action = self.forward(now, packet.header, packet.relayed, &mut packet.buffer);
            act(action, &packet.buffer);
        }
    }

    pub fn poll_late_reset(&mut self, now: Time) -> Option<LateReset> {
        let view = &*self.view;
        let decode = |packet: &Packet| view.keys.ids.decode(&packet.id, &view.range);
        let new_deaths = std::mem::take(&mut self.new_deaths);
        if std::mem::take(&mut self.new_doubts) || new_deaths {
            self.recent.hand_over(now, &mut self.doubted, |packet| {
                let owner = decode(packet).map(|decoded| decoded.id.owner);
                let Some(owner) = owner.filter(|owner| !view.reaches(*owner)) else {
                    return false;
                };
                // A worker that was heard only through the tunnel never told its incarnation.
                self.sightings.note_stranger(owner);
                true
            });
        }
        if new_deaths {
            self.doubted.review();
        }
        self.doubted.answer_next(now, |packet| {
            let dead = decode(packet).filter(|decoded| view.dead.contains(&decoded.id.owner))?;
            // A reset on the heels of a close would hide that close's reason.
            if view.goodbyes.contains(&dead.id.owner) {
                return None;
            }
            let token = view.keys.reset_token(dead.attempt, &packet.id);
            let (mut noise, mut bytes) = ([0; 32], [0; LATE_RESET_LEN]);
            self.rng.fill_bytes(&mut noise);
            stateless_reset(LATE_RESET_LEN + 1, &token, &noise, &mut bytes)?;
            let [client, public] = packet.addresses();
            Some(LateReset {
                client,
                public,
                bytes,
            })
        })
    }

    /// For [`Balancer::absorb`](super::Balancer::absorb). `None` if there is nothing to tell.
    pub fn take_sightings(&mut self) -> Option<Sightings> {
        let Sightings {
            epoch,
            heard,
            strangers,
            signs,
            unopened,
        } = &self.sightings;
        let news = *epoch > self.view.epoch()
            || unopened.is_some()
            || !(heard.is_empty() && strangers.is_empty() && signs.is_empty());
        news.then(|| std::mem::take(&mut self.sightings))
    }

    /// `buffer` is `HEADER_LEN` spare bytes, then a datagram that came to the public address.
    pub fn phone_packet(
        &mut self,
        now: Time,
        client: SocketAddr,
        public: SocketAddr,
        ecn: u8,
        buffer: &mut [u8],
    ) -> Action {
        let header = Header {
            kind: Kind::ToBackend,
            ecn,
            epoch: self.view.epoch(),
            client,
            public,
        };
        self.forward(now, header, false, buffer)
    }

    /// `buffer` is a datagram that came to the balancer's address in the fleet.
    pub fn fleet_packet(&mut self, now: Time, from: SocketAddr, buffer: &mut [u8]) -> Action {
        let (header, len) = match Header::open(&self.view.keys.tunnel, buffer) {
            Ok((header, payload)) => (header, payload.len()),
            Err(OpenError::WrongMac) => return Action::Drop(DropReason::WrongMac),
            Err(OpenError::Malformed) => return Action::Drop(DropReason::Malformed),
        };
        self.sightings.epoch = self.sightings.epoch.max(header.epoch);
        match header.kind {
            Kind::Control => Action::Control,
            Kind::Probe => match Probe::pass_on(&self.view.keys, None, buffer) {
                Some(Hop::To(to)) => Action::ToFleet { to },
                Some(Hop::Home) => Action::Control,
                Some(Hop::End { sender, stamp }) => {
                    if self.sightings.signs.len() < MAX_SIGHTINGS {
                        self.sightings.signs.insert(sender, stamp);
                    }
                    Action::Drop(DropReason::SignOfLife)
                }
                None => Action::Drop(DropReason::Malformed),
            },
            Kind::Relayed => {
                let (kind, epoch) = (Kind::ToBackend, self.view.epoch());
                self.forward(
                    now,
                    Header {
                        kind,
                        epoch,
                        ..header
                    },
                    true,
                    buffer,
                )
            }
            Kind::ToPhone => {
                if self.sightings.heard.len() < MAX_SIGHTINGS {
                    self.sightings.heard.insert(from);
                }
                if len == 0 {
                    return Action::Drop(DropReason::SignOfLife);
                }
                to_phone(&header, header.ecn, len)
            }
            Kind::ToBackend => Action::Drop(DropReason::Malformed),
        }
    }

    #[inline]
    fn forward(
        &mut self,
        now: Time,
        mut header: Header,
        relayed: bool,
        buffer: &mut [u8],
    ) -> Action {
        let view = &*self.view;
        let packet = buffer.get(HEADER_LEN..).unwrap_or_default();
        let routed = view.route(packet);
        let id = match routed {
            Route::Owner { wire_id, .. } => wire_id,
            Route::New { first_id } => first_id,
            Route::Drop(homing_route::DropReason::InvalidId) => {
                if self.held.keep(now, header, relayed, buffer)
                    && let [..0x80, rest @ ..] = packet
                {
                    self.sightings.unopened = rest.first_chunk().copied();
                }
                return Action::Drop(DropReason::InvalidId);
            }
            Route::Drop(_) => return Action::Drop(DropReason::Malformed),
        };
        if !self.guard.admit(now, id, header.client, packet) {
            return Action::Drop(DropReason::Flood);
        }
        let to = match routed {
            Route::Owner {
                decoded,
                wire_id,
                long_header,
            } if view.dead.contains(&decoded.id.owner) => {
                let token = view.keys.reset_token(decoded.attempt, wire_id);
                let mut noise = [0; 32];
                self.rng.fill_bytes(&mut noise);
                return (!long_header)
                    .then(|| {
                        stateless_reset(
                            buffer.len() - HEADER_LEN,
                            &token,
                            &noise,
                            &mut buffer[HEADER_LEN..],
                        )
                    })
                    .flatten()
                    .map_or(Action::Drop(DropReason::DeadOwner), |len| {
                        to_phone(&header, 0, len)
                    });
            }
            Route::Owner {
                decoded,
                wire_id,
                long_header,
            } => match view.reach.get(&decoded.id.owner.worker) {
                Some(Reach::Relay(peer)) if !relayed => {
                    header.kind = Kind::Relayed;
                    *peer
                }
                reach => {
                    if reach.is_none() {
                        self.sightings.note_stranger(decoded.id.owner);
                    }
                    // Uploads would fill the record, so they are noted only for an owner in doubt.
                    if !long_header && reach.is_none() {
                        self.doubted
                            .note(now, wire_id, header.client, header.public);
                    } else if !long_header && packet.len() <= SMALL_DATAGRAM {
                        self.recent.note(now, wire_id, header.client, header.public);
                    }
                    view.range.expand(decoded.id.owner.worker)
                }
            },
            _ => match view.place(id) {
                Some(worker) => worker,
                None => return Action::Drop(DropReason::NoBackend),
            },
        };
        header.seal_in_place(&view.keys.tunnel.current, buffer);
        Action::ToFleet { to }
    }
}

fn to_phone(header: &Header, ecn: u8, len: usize) -> Action {
    Action::ToPhone {
        client: header.client,
        public: header.public,
        ecn,
        len,
    }
}
