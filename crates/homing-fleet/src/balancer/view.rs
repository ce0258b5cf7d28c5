//! All that a packet thread needs to know, frozen.

use std::net::{SocketAddr, SocketAddrV4};
use std::sync::Arc;

use homing_quic::{Doubt, Time};
use homing_route::tunnel::{Header, TunnelKeys};
use homing_route::watch::Pace;
use homing_route::{BackendRange, Decision, KeyTable, Owner, ResetKey, Unroutable, route};
use rustc_hash::{FxHashMap, FxHashSet};

use super::lost_epoch::Search;
use super::placement::Placement;
use super::pools::ByPool;
use super::way_out::WayOut;
use super::{Balancer, BalancerConfig};
use crate::keys::Keys;
use crate::message::Offer;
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
    pub(super) known_as: Option<SocketAddr>,
    pub(super) shedding: Arc<SharedShed>,
    /// Packets for a worker that is not here go straight to it too, and their IDs are reported.
    pub(super) reach: FxHashMap<SocketAddrV4, Reach>,
    /// The running lives of the workers that are reached directly.
    pub(super) sound: FxHashSet<Owner>,
    pub(super) pace: Pace,
    /// The workers that have said that they take bundles.
    bundling: FxHashSet<SocketAddrV4>,
    /// The workers whose phones' packets wait for a verdict.
    pub(super) undecided: FxHashSet<SocketAddrV4>,
    /// The workers whose phones get doubts.
    pub(super) doubted: FxHashMap<SocketAddrV4, Doubt>,
    /// The owners whose phones get resets.
    pub(super) dead: FxHashSet<Owner>,
    /// The workers that IDs name by another range than this balancer's, if it can reach them at all.
    aliases: FxHashMap<Owner, Option<SocketAddrV4>>,
    /// The public addresses that this balancer lacks, and another balancer that has each.
    pub(super) elsewhere: FxHashMap<SocketAddr, WayOut>,
    placements: ByPool<Arc<Placement>>,
    /// It hears a worker that admits somebody. One that it has lost is placed too, but only as a last resort.
    is_served: ByPool<bool>,
    /// Another balancer that places new sessions for it, since that one hears better workers.
    placers: ByPool<Option<SocketAddr>>,
    peers_with_pools: Vec<SocketAddr>,
    /// The public address that each bridge's socket stands for.
    entrances: FxHashMap<SocketAddr, SocketAddr>,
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
            placements: ByPool::same(Arc::new(Placement::new(keys.placement, &[]))),
            keys,
            stranded: None,
            search,
            range: config.range,
            address: config.address,
            known_as: config.known_as,
            shedding: Arc::default(),
            reach: FxHashMap::default(),
            sound: FxHashSet::default(),
            pace: Pace::default(),
            bundling: FxHashSet::default(),
            undecided: FxHashSet::default(),
            doubted: FxHashMap::default(),
            dead: FxHashSet::default(),
            aliases: FxHashMap::default(),
            elsewhere: FxHashMap::default(),
            is_served: ByPool::default(),
            placers: ByPool::default(),
            peers_with_pools: Vec::new(),
            entrances: FxHashMap::default(),
        }
    }

    pub(super) fn new(now: Time, balancer: &Balancer, placements: ByPool<Arc<Placement>>) -> Self {
        let (keys, members) = (&balancer.node.keys, &balancer.members);
        let mut view = Self {
            stranded: (balancer.stranded_epoch(now))
                .map(|epoch| Keys::new(keys.secrets.clone(), epoch)),
            shedding: balancer.view.shedding.clone(),
            pace: balancer.pacer.pace,
            dead: members.deaths.keys().copied().collect(),
            aliases: members
                .aliases
                .iter()
                .map(|(named, it)| (*named, it.worker))
                .collect(),
            placements,
            is_served: balancer
                .offers
                .map(|it| *it > Offer::Unheard && *it != Offer::Holding),
            placers: balancer.placers.clone(),
            peers_with_pools: balancer.peers_with_pools.clone(),
            entrances: balancer.bridges.entrances(),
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
            let life = member.lives.iter().rfind(|it| it.is_reported);
            let owner = life.map(|it| Owner {
                worker,
                incarnation: it.incarnation,
            });
            view.sound.extend(owner.filter(|_| member.is_direct()));
            let may_bundle = member.takes_bundles && member.is_direct();
            view.bundling.extend(may_bundle.then_some(worker));
            if let Some(search) = &member.search {
                let since = search.port_closed.or(search.retried);
                view.undecided.extend(since.map(|_| worker));
                view.doubted.extend(search.doubt.map(|it| (worker, it)));
                let silent = member.lives.iter().filter(|it| it.ballot.is_carried);
                view.dead.extend(silent.map(|it| Owner {
                    worker,
                    incarnation: it.incarnation,
                }));
            }
        }

        view.sound.retain(|owner| !view.dead.contains(owner));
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

    /// That of the secret in use, and that of any other.
    pub fn reset_keys(&self) -> [ResetKey; 2] {
        self.keys.reset
    }

    /// The owners whose phones' watches need only their proofs checked. No two share a worker.
    pub fn sound(&self) -> impl Iterator<Item = Owner> {
        self.sound.iter().copied()
    }

    /// The pace that it asks of watches.
    pub fn pace(&self) -> Pace {
        self.pace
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

    /// The worker that would get a session with this first ID, at this public address. `None` is any that no backend names.
    pub fn place(&self, public: Option<SocketAddr>, first_id: &[u8]) -> Option<SocketAddr> {
        let worker = self.placements.get(public).place(first_id)?;
        Some(self.range.expand(worker))
    }

    /// The balancer that should place this first packet instead, if any, and the worker that this one would choose.
    pub(super) fn place_or_pass(
        &self,
        header: &Header,
        first_id: &[u8],
    ) -> (Option<SocketAddr>, Option<SocketAddr>) {
        let public = match header.bridged {
            true => self.entrances.get(&header.public).copied(),
            false => Some(header.public),
        };
        // No worker can check a bridged session's pool, so whoever places it must know of pools.
        let placer = self.placers.get(public).filter(|it| {
            !header.bridged || self.placers.named.is_empty() || self.peers_with_pools.contains(it)
        });
        (placer, self.place(public, first_id))
    }

    /// The public addresses that backends have named, to this balancer or to one that it hears.
    pub fn pools(&self) -> impl Iterator<Item = SocketAddr> {
        self.placers.named.keys().copied()
    }

    /// Whether it has anywhere to send a new session that comes to this address, but for workers that are lost or admit nobody.
    pub fn can_place(&self, public: SocketAddr) -> bool {
        let public = Some(public);
        self.placers.get(public).is_some() || *self.is_served.get(public)
    }
}
