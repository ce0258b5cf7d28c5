//! All that a packet thread needs to know, frozen.

use std::net::{SocketAddr, SocketAddrV4};
use std::sync::Arc;

use homing_quic::Time;
use homing_route::tunnel::TunnelKeys;
use homing_route::{BackendRange, KeyTable, Owner, Route, route};
use rustc_hash::{FxHashMap, FxHashSet};

use super::members::{Member, Members};
use super::placement::Placement;
use crate::State;
use crate::keys::Keys;
use crate::timing::SUSPECT_AFTER;

/// Its size follows the number of workers, never of sessions. However stale it is, it sends an
/// ID to that ID's owner or nowhere.
pub struct View {
    pub(super) keys: Arc<Keys>,
    /// The keys around an epoch that is out of date and that sessions still use. That happens when
    /// a part of the fleet has lost the epoch with its disks, and served before it learnt better.
    pub(super) stranded: Option<Keys>,
    pub(super) range: BackendRange,
    pub(super) reach: FxHashMap<SocketAddrV4, Reach>,
    /// Workers against which there is only silence, and when each was last heard.
    silent: Vec<(SocketAddrV4, Time)>,
    pub(super) dead: FxHashSet<Owner>,
    /// Those of the dead that closed their own sessions.
    pub(super) goodbyes: FxHashSet<Owner>,
    deaths_ever: u64,
    pub(super) placement: Placement,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    Direct,
    /// Through another balancer.
    Relay(SocketAddr),
}

impl View {
    pub(super) fn new(
        keys: Arc<Keys>,
        range: BackendRange,
        members: &Members,
        stranded: Option<u32>,
    ) -> Self {
        let reach = members.by_address.iter().filter_map(|(worker, member)| {
            let reach = match &member.doubt {
                None => member.heard.map(|_| Reach::Direct)?,
                Some(doubt) => Reach::Relay(doubt.relay?.0),
            };
            Some((*worker, reach))
        });
        let silent = members.by_address.iter().filter_map(|(worker, member)| {
            let doubt = member.doubt.as_ref()?;
            let only_silence = doubt.port_closed.is_none() && doubt.relay.is_none();
            Some((*worker, member.heard.filter(|_| only_silence)?))
        });
        let in_state = |state, fit: fn(&Member) -> bool| -> Vec<_> {
            let fit = members.by_address.iter().filter(|(_, member)| fit(member));
            fit.filter_map(|(worker, member)| {
                let report = member.report.filter(|report| report.state == state)?;
                Some((*worker, report))
            })
            .collect()
        };
        let mut workers = in_state(State::Ready, Member::is_heard);
        if workers.is_empty() {
            workers = in_state(State::Impaired, Member::is_heard);
        }
        if workers.is_empty() {
            // A full worker refuses a session, which is better than silence.
            workers = in_state(State::Full, Member::is_heard);
        }
        if workers.is_empty() {
            // Hearing nobody says more about this balancer than about the workers.
            workers = in_state(State::Ready, |member| {
                member
                    .doubt
                    .as_ref()
                    .is_some_and(|doubt| doubt.port_closed.is_none())
            });
        }
        Self {
            placement: Placement::new(keys.placement, &workers),
            stranded: stranded.map(|epoch| Keys::new(keys.secrets.clone(), keys.uses_new, epoch)),
            keys,
            range,
            reach: reach.collect(),
            silent: silent.collect(),
            dead: members.deaths.keys().copied().collect(),
            goodbyes: members.goodbyes.iter().copied().collect(),
            deaths_ever: members.deaths_ever,
        }
    }

    pub fn epoch(&self) -> u32 {
        self.keys.epoch()
    }

    /// Whether a forwarder that goes from `earlier` to this view may have late resets to send.
    pub fn has_deaths_since(&self, earlier: &Self) -> bool {
        self.deaths_ever != earlier.deaths_ever
    }

    /// Whether such a forwarder may hold packets that it can now route.
    pub fn has_new_keys_since(&self, earlier: &Self) -> bool {
        !Arc::ptr_eq(&self.keys, &earlier.keys) || self.stranded_epoch() != earlier.stranded_epoch()
    }

    /// An epoch out of date, around which it opens IDs besides those of [`View::id_keys`].
    pub fn stranded_epoch(&self) -> Option<u32> {
        self.stranded.as_ref().map(Keys::epoch)
    }

    #[inline(always)]
    pub(super) fn route<'a>(&self, packet: &'a [u8]) -> Route<'a> {
        let routed = route(packet, &self.keys.ids, &self.range);
        match (routed, &self.stranded) {
            (Route::Owner { .. }, _) | (_, None) => routed,
            (_, Some(keys)) => self.route_under(keys, packet),
        }
    }

    #[cold]
    fn route_under<'a>(&self, keys: &Keys, packet: &'a [u8]) -> Route<'a> {
        route(packet, &keys.ids, &self.range)
    }

    /// Whether a worker that `earlier` could reach is out of reach in this view.
    pub(super) fn has_doubts_since(&self, earlier: &Self) -> bool {
        (earlier.reach.keys()).any(|worker| !self.reach.contains_key(worker))
    }

    pub(super) fn reaches(&self, owner: Owner) -> bool {
        self.reach.contains_key(&owner.worker) && !self.dead.contains(&owner)
    }

    pub fn id_keys(&self) -> &KeyTable {
        &self.keys.ids
    }

    pub fn tunnel_keys(&self) -> &TunnelKeys {
        &self.keys.tunnel
    }

    pub fn range(&self) -> &BackendRange {
        &self.range
    }

    /// The workers that a packet may be sent straight to, with no further thought.
    pub fn direct(&self) -> impl Iterator<Item = SocketAddrV4> {
        let direct = self
            .reach
            .iter()
            .filter(|(_, reach)| **reach == Reach::Direct);
        direct.map(|(worker, _)| *worker)
    }

    /// The workers in doubt for one missed heartbeat and nothing else. Packets still go straight to them.
    pub fn overdue(&self, now: Time) -> impl Iterator<Item = SocketAddrV4> {
        let lately = move |(_, heard): &&(_, Time)| now - *heard < SUSPECT_AFTER;
        self.silent.iter().filter(lately).map(|(worker, _)| *worker)
    }

    /// The worker that would get a session with this first ID.
    pub fn place(&self, first_id: &[u8]) -> Option<SocketAddr> {
        self.placement
            .place(first_id)
            .map(|worker| self.range.expand(worker))
    }
}
