//! A worker that keeps a place in the fleet for another QUIC server, its *guest*.
//!
//! The guest's IDs name this worker's address and [an incarnation of its own](homing_route::Owner::is_guest), so the
//! death of this process ends none of its sessions. The worker cannot read those sessions. It learns which
//! keys they use, and about how many they are, from the IDs that pass. See `journal/the-sidecar.md`.

mod callers;

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_quic::{Route, Time, for_each_run};
use homing_route::tunnel::{HEADER_LEN, Header, Kind, TunnelKey};
use homing_route::{Decision, label_of};

use self::callers::Callers;
use super::Worker;
use crate::Fingerprint;
use crate::epoch::oldest_routable;
use crate::keys::Keys;

pub(super) struct Guest {
    idle_timeout: Duration,
    /// When the IDs of each epoch and secret were last seen, or the guest was last to mint them.
    used: BTreeMap<(u32, Fingerprint), Time>,
    /// Keys to count as in use at the next review, once it has caught up.
    inherited: Vec<[u8; 16]>,
    has_caught_up: bool,
    callers: Callers,
}

impl Guest {
    pub fn sessions(&self) -> u32 {
        self.callers.count()
    }

    /// The oldest first.
    pub fn keys_in_use(&self) -> impl Iterator<Item = (u32, Fingerprint)> {
        self.used.keys().copied()
    }

    /// The key that it was given for this epoch before the secret changed. Envoy refuses a second
    /// key under one label, and so mints under that one until the epoch changes.
    pub fn outworn_key(&self, keys: &Keys) -> Option<(u32, Fingerprint)> {
        let (epoch, in_use) = current(keys);
        self.keys_in_use()
            .find(|it| it.0 == epoch && it.1 != in_use && keys.secrets.find(it.1).is_some())
    }
}

/// What a guest needs, to mint IDs and to know its own.
#[derive(Clone, PartialEq, Eq)]
pub struct GuestIds {
    pub worker: SocketAddrV4,
    /// The one to mint under is first, and the others are still in use.
    pub keys: Vec<GuestKey>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct GuestKey {
    /// QUIC-LB's config ID.
    pub label: u8,
    pub id: [u8; 16],
    pub reset: [u8; 16],
}

/// A datagram's two ends outside the fleet, and its ECN bits there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    pub client: SocketAddr,
    pub public: SocketAddr,
    pub ecn: u8,
}

/// How a guest's datagrams for one phone go back.
pub struct Reply {
    pub balancer: SocketAddr,
    pub may_bundle: bool,
    header: Header,
    key: TunnelKey,
}

impl Reply {
    /// The bytes to put in front of `packet`.
    #[inline]
    pub fn seal(&self, packet: &[u8]) -> [u8; HEADER_LEN] {
        self.header.seal(&self.key, packet)
    }
}

impl Worker {
    /// From now on it serves a guest, and must get its datagrams by
    /// [`Self::receive_for_guest`]. `in_use` are the ID keys that the guest was last given.
    pub fn host(&mut self, idle_timeout: Duration, in_use: Vec<[u8; 16]>) {
        self.guest = Some(Box::new(Guest {
            idle_timeout,
            used: BTreeMap::new(),
            inherited: in_use,
            has_caught_up: false,
            callers: Callers::new(),
        }));
    }

    /// Counts these ID keys as in use now. It is for a guest that could not be given a newer one.
    pub fn keep_guest_keys(&mut self, keys: Vec<[u8; 16]>) {
        if let Some(guest) = &mut self.guest {
            guest.inherited = keys;
        }
    }

    /// A key counts as in use for this long after one of its IDs was last seen.
    pub fn set_guest_idle_timeout(&mut self, idle_timeout: Duration) {
        (self.guest.iter_mut()).for_each(|it| it.idle_timeout = idle_timeout);
    }

    /// Like [`Self::receive_batch`], but `hand_over` gets each run of phones' datagrams.
    pub fn receive_for_guest<'a>(
        &mut self,
        now: Time,
        batch: impl IntoIterator<Item = (SocketAddr, &'a mut [u8])>,
        mut hand_over: impl FnMut(Leg, &[&mut [u8]]),
    ) {
        for_each_run(batch, HEADER_LEN, |from, run| {
            self.open_run(now, from, run, &mut |it, route, header, packets| {
                let Header {
                    client,
                    public,
                    ecn,
                    ..
                } = *header;
                match it.is_for_guest(now, route, header, packets[0]) {
                    true => hand_over(
                        Leg {
                            client,
                            public,
                            ecn,
                        },
                        packets,
                    ),
                    false => it.stats.foreign += packets.len() as u64,
                }
            })
        });
    }

    /// The guest gets no other worker's ID, since it might answer with that ID's reset token.
    #[inline]
    fn is_for_guest(&mut self, now: Time, route: Route, header: &Header, packet: &[u8]) -> bool {
        let Some(guest) = self.guest.as_deref_mut() else {
            return false;
        };
        if header.bridged || !self.config.serves.has(Some(header.public)) {
            return false;
        }
        let (keys, link) = (&*self.keys, (route.local >> 16) as u16);
        match homing_route::route(packet, &keys.ids, &self.config.range) {
            Decision::New { .. } => guest.callers.note_way(header.client, link),
            Decision::Owner { decoded, .. }
                if decoded.id.owner.worker == self.listener.issuer().owner().worker =>
            {
                // It is of a backend that had this address before.
                if !decoded.id.owner.is_guest() {
                    self.reset(route, packet);
                    return false;
                }
                guest.callers.note_session(header.client, link);
                let (attempt, in_use) = (decoded.attempt, keys.in_use().fingerprint);
                let mut secrets = keys.secrets.fingerprints();
                let secret = secrets.find(|it| (*it != in_use) == attempt.second_secret);
                if let Some(key) = attempt.epoch(decoded.label, keys.epoch()).zip(secret) {
                    guest.used.insert(key, now);
                }
            }
            _ => return false,
        }
        true
    }

    /// `None` until it knows a balancer.
    #[inline]
    pub fn reply_for_guest(
        &mut self,
        Leg {
            client,
            public,
            ecn,
        }: Leg,
    ) -> Option<Reply> {
        let route = self.route_back(client, public)?;
        let (balancer, public) = self.links.way_out(route, 0);
        Some(Reply {
            balancer,
            may_bundle: self.links.may_bundle(balancer),
            header: Header {
                kind: Kind::ToPhone,
                ecn,
                epoch: self.keys.epoch(),
                client,
                public,
                bridged: false,
            },
            key: self.keys.tunnel.current,
        })
    }

    fn route_back(&mut self, client: SocketAddr, public: SocketAddr) -> Option<Route> {
        let link = self.guest.as_ref()?.callers.way_of(client);
        self.links.route_back(link, client, public)
    }

    /// The guest's port was closed to a datagram that began with `quote`. So its session is over,
    /// and so are all the others.
    pub fn guest_was_closed(&mut self, leg: Leg, quote: &[u8]) {
        (self.guest.iter_mut()).for_each(|it| it.callers.forget_sessions());
        if let ([..0x80, ..], Some(route)) = (quote, self.route_back(leg.client, leg.public)) {
            self.reset(route, quote);
        }
    }

    /// `None` until it has caught up.
    pub fn guest_ids(&self) -> Option<GuestIds> {
        let current = current(&self.keys);
        let used = &self.guest.as_ref().filter(|it| it.has_caught_up)?.used;
        let others = used.keys().rev().filter(|it| **it != current);
        let key = |&(epoch, secret): &(u32, Fingerprint)| {
            let secret = self.keys.secrets.find(secret)?;
            Some(GuestKey {
                label: label_of(epoch),
                id: secret.id_key_bytes(epoch),
                reset: secret.derive("reset", &[]),
            })
        };
        Some(GuestIds {
            worker: self.listener.issuer().owner().worker,
            keys: std::iter::once(&current)
                .chain(others)
                .filter_map(key)
                .collect(),
        })
    }

    pub(super) fn review_guest(&mut self, now: Time) {
        let (Some(guest), keys) = (self.guest.as_deref_mut(), &*self.keys) else {
            return;
        };
        guest.callers.age(now);
        let epochs = oldest_routable(keys.epoch())..=keys.epoch();
        let idle_timeout = guest.idle_timeout;
        let outworn = guest.outworn_key(keys);
        guest.used.extend(outworn.map(|it| (it, now)));
        (guest.used).retain(|key, seen| now - *seen < idle_timeout && key.0 >= *epochs.start());
        guest.has_caught_up |= self.state.is_serving();
        if guest.has_caught_up {
            guest.used.insert(current(keys), now);
            for key in std::mem::take(&mut guest.inherited) {
                let all = keys
                    .secrets
                    .iter()
                    .flat_map(|it| epochs.clone().map(move |at| (at, it)));
                let same = all.filter(|(epoch, secret)| secret.id_key_bytes(*epoch) == key);
                (guest.used).extend(same.map(|(epoch, it)| ((epoch, it.fingerprint), now)));
            }
        }
    }
}

fn current(keys: &Keys) -> (u32, Fingerprint) {
    (keys.epoch(), keys.in_use().fingerprint)
}
