//! All that a packet thread needs to know, frozen.

use std::net::{SocketAddr, SocketAddrV4};
use std::sync::Arc;

use homing_quic::Time;
use homing_route::tunnel::TunnelKeys;
use homing_route::{BackendRange, Decision, KeyTable, Owner, Unroutable, route};
use rustc_hash::{FxHashMap, FxHashSet};

use super::lost_epoch::Search;
use super::placement::Placement;
use super::way_out::WayOut;
use super::{Balancer, BalancerConfig};
use crate::Report;
use crate::keys::Keys;
use crate::shed::SharedShed;

/// Its size follows the number of workers, never of sessions. However stale it is, it sends an
/// ID to that ID's owner or nowhere.
pub struct View {
    pub(super) keys: Arc<Keys>,
    /// The keys around an epoch that is out of date, and that sessions still use.
    stranded: Option<Keys>,
    pub(super) search: Option<Arc<Search>>,
    pub(super) range: BackendRange,
    /// The balancer's own.
    pub(super) address: SocketAddr,
    pub(super) shedding: Arc<SharedShed>,
    /// Packets for a worker that is not here go straight to it too, and their IDs are reported.
    pub(super) reach: FxHashMap<SocketAddrV4, Reach>,
    /// The workers that have said that they take bundles.
    bundling: FxHashSet<SocketAddrV4>,
    /// The workers whose phones' packets wait for a verdict.
    pub(super) undecided: FxHashSet<SocketAddrV4>,
    /// The workers whose phones get doubts.
    pub(super) doubted: FxHashSet<SocketAddrV4>,
    /// The owners whose phones get resets.
    pub(super) dead: FxHashSet<Owner>,
    /// The workers that IDs name by another range than this balancer's, if it can reach them at all.
    aliases: FxHashMap<Owner, Option<SocketAddrV4>>,
    /// The public addresses that this balancer lacks, and another balancer that has each.
    pub(super) elsewhere: FxHashMap<SocketAddr, WayOut>,
    pub(super) placement: Placement,
    /// Another balancer that places new sessions for it, since that one hears better workers.
    pub(super) placer: Option<SocketAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    Direct,
    /// Through another balancer.
    Relay(SocketAddr),
}

impl View {
    pub(super) fn empty(
        config: &BalancerConfig,
        keys: Arc<Keys>,
        search: Option<Arc<Search>>,
    ) -> Self {
        Self {
            placement: Placement::new(keys.placement, &[]),
            keys,
            stranded: None,
            search,
            range: config.range,
            address: config.address,
            shedding: Arc::default(),
            reach: FxHashMap::default(),
            bundling: FxHashSet::default(),
            undecided: FxHashSet::default(),
            doubted: FxHashSet::default(),
            dead: FxHashSet::default(),
            aliases: FxHashMap::default(),
            elsewhere: FxHashMap::default(),
            placer: None,
        }
    }

    /// `takers` are the workers that get the sessions which this balancer places.
    pub(super) fn new(now: Time, balancer: &Balancer, takers: &[(SocketAddrV4, Report)]) -> Self {
        let (keys, members) = (&balancer.node.keys, &balancer.members);
        let mut view = Self {
            stranded: (balancer.stranded_epoch(now))
                .map(|epoch| Keys::new(keys.secrets.clone(), epoch)),
            shedding: balancer.view.shedding.clone(),

            dead: members.deaths.keys().copied().collect(),
            aliases: members
                .aliases
                .iter()
                .map(|(named, it)| (*named, it.worker))
                .collect(),
            placer: balancer.placer,
            elsewhere: balancer.ways_out.elsewhere.clone(),
            ..Self::empty(&balancer.config, keys.clone(), balancer.search.clone())
        };
        view.reach.reserve(members.by_address.len());
        for (&worker, member) in &members.by_address {
            let reach = member
                .is_direct()
                .then_some(Reach::Direct)
                .or(member.relay().map(Reach::Relay));
            view.reach.extend(reach.map(|it| (worker, it)));
            let may_bundle = member.takes_bundles && member.is_direct();
            view.bundling.extend(may_bundle.then_some(worker));
            if let Some(search) = &member.search {
                let since = search.port_closed.or(search.retried);
                view.undecided.extend(since.map(|_| worker));
                view.doubted.extend(search.is_doubted.then_some(worker));
                let silent = member.lives.iter().filter(|it| it.ballot.is_carried);
                view.dead.extend(silent.map(|it| Owner {
                    worker,
                    incarnation: it.incarnation,
                }));
            }
        }

        let zone = balancer.config.zone;
        let is_near = |it: &SocketAddrV4| zone.is_some() && members.by_address[it].zone == zone;
        view.placement = Placement::preferring(keys.placement, takers, is_near);
        view
    }

    pub fn epoch(&self) -> u32 {
        self.keys.epoch()
    }

    /// An epoch out of date, around which it opens IDs besides those of [`View::id_keys`].
    pub fn stranded_epoch(&self) -> Option<u32> {
        self.stranded.as_ref().map(Keys::epoch)
    }

    #[inline(always)]
    pub(super) fn route<'a>(&self, packet: &'a [u8]) -> Decision<'a> {
        let routed = self.route_under(&self.keys, packet);
        match (routed, &self.stranded) {
            (Decision::Owner { .. }, _) | (_, None) => routed,
            (_, Some(keys)) => self.route_under_other(keys, packet),
        }
    }

    #[cold]
    pub(super) fn route_under_other<'a>(&self, keys: &Keys, packet: &'a [u8]) -> Decision<'a> {
        self.route_under(keys, packet)
    }

    #[inline(always)]
    fn route_under<'a>(&self, keys: &Keys, packet: &'a [u8]) -> Decision<'a> {
        let mut routed = route(packet, &keys.ids, &self.range);
        if !self.aliases.is_empty()
            && let Decision::Owner { decoded, .. } = &mut routed
            && let Some(worker) = self.aliases.get(&decoded.id.owner)
        {
            let Some(worker) = worker else {
                return Decision::Drop(Unroutable::InvalidId);
            };
            decoded.id.owner.worker = *worker;
        }
        routed
    }

    pub(super) fn relay_for(&self, worker: SocketAddr) -> Option<SocketAddr> {
        match self.reach.get(&self.range.compress(worker)?)? {
            Reach::Relay(relay) => Some(*relay),
            Reach::Direct => None,
        }
    }

    /// Whether phones' packets for this node may share a datagram.
    #[inline]
    pub fn may_bundle(&self, to: SocketAddr) -> bool {
        (self.range.compress(to)).is_some_and(|it| self.bundling.contains(&it))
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
        let living = self.aliases.iter().filter(|(named, worker)| {
            worker.is_none_or(|worker| !self.dead.contains(&Owner { worker, ..**named }))
        });
        let ambiguous: FxHashSet<_> = living.map(|(named, _)| named.worker).collect();
        let direct = (self.reach.iter())
            .filter(move |(worker, reach)| **reach == Reach::Direct && !ambiguous.contains(worker));
        direct.map(|(worker, _)| *worker)
    }

    /// The worker that would get a session with this first ID.
    pub fn place(&self, first_id: &[u8]) -> Option<SocketAddr> {
        self.placement
            .place(first_id)
            .map(|worker| self.range.expand(worker))
    }
}
