//! All that a packet thread needs to know, frozen.

use std::net::{SocketAddr, SocketAddrV4};
use std::sync::Arc;

use homing_quic::Time;
use homing_route::tunnel::{TunnelKey, TunnelKeys};
use homing_route::{BackendRange, Decision, KeyTable, Owner, route};
use rustc_hash::{FxHashMap, FxHashSet};

use super::lost_epoch::Search;
use super::members::{Member, Members};
use super::placement::Placement;
use crate::keys::Keys;
use crate::node::Node;
use crate::timing::UNHEARD;
use crate::{SecretUse, State};

/// Its size follows the number of workers, never of sessions. However stale it is, it sends an
/// ID to that ID's owner or nowhere.
pub struct View {
    pub(super) keys: Arc<Keys>,
    /// The keys around an epoch that is out of date, and that sessions still use.
    stranded: Option<Keys>,
    pub(super) search: Option<Arc<Search>>,
    pub(super) range: BackendRange,
    /// Packets for a worker that is not here go straight to it too, and their IDs are reported.
    pub(super) reach: FxHashMap<SocketAddrV4, Reach>,
    /// The workers whose ports are reported closed, and that await a verdict.
    pub(super) closed: FxHashSet<SocketAddrV4>,
    pub(super) dead: FxHashSet<Owner>,
    /// The workers that lack the secret in use, and open only what is sealed under the other.
    lagging: FxHashSet<SocketAddr>,
    /// The workers that IDs name by another range than this balancer's.
    aliases: FxHashMap<Owner, SocketAddrV4>,
    /// The public addresses that this balancer lacks, and another balancer that has each.
    pub(super) elsewhere: FxHashMap<SocketAddr, SocketAddr>,
    pub(super) placement: Placement,
    /// A relay that places new sessions for it, while it hears no worker that takes any.
    pub(super) placer: Option<SocketAddr>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reach {
    Direct,
    /// Through another balancer.
    Relay(SocketAddr),
}

impl View {
    pub(super) fn new(
        now: Time,
        node: &Node,
        range: BackendRange,
        members: &Members,
        stranded: Option<u32>,
        search: Option<Arc<Search>>,
        elsewhere: FxHashMap<SocketAddr, SocketAddr>,
    ) -> Self {
        let keys = &node.keys;
        let reach = members.by_address.iter().filter_map(|(worker, member)| {
            // One late heartbeat must not move a worker's packets out of the kernel: under
            // overload, that would lose more heartbeats.
            let only_late = |heard| member.is_only_silent() && now - heard < UNHEARD;
            let reach = match member.relay() {
                Some(relay) => Reach::Relay(relay),
                // Only phones' IDs can say which incarnation this is.
                None if !member.is_identified() => return None,
                None if member.is_heard() || member.heard.is_some_and(only_late) => Reach::Direct,
                None => return None,
            };
            Some((*worker, reach))
        });
        // New sessions go to the first of these sorts that there is any of. A full worker refuses
        // a session, which is better than silence. Hearing nobody says more about this balancer
        // than about the workers.
        let in_doubt = |it: &Member| it.doubt.is_some() && it.port_closed().is_none();
        let shares_secrets = |worker: SecretUse| {
            worker.holds(keys.in_use().fingerprint) && keys.secrets.find(worker.in_use()).is_some()
        };
        let sorts = [
            (State::Ready, Member::is_heard as fn(&Member) -> bool),
            (State::Impaired, Member::is_heard),
            (State::Full, Member::is_heard),
            (State::Ready, in_doubt),
            (State::Impaired, in_doubt),
        ];
        let mut sorts = sorts.into_iter().map(|(state, fit)| -> Vec<_> {
            let fit = members.by_address.iter().filter(|(_, member)| fit(member));
            fit.filter_map(|(worker, it)| {
                let report = it.report.filter(|it| it.state == state)?;
                shares_secrets(report.secrets).then_some((*worker, report))
            })
            .collect()
        });
        let workers = sorts.find(|workers| !workers.is_empty() && !node.is_retired);
        let workers = workers.unwrap_or_default();
        let hears_one = (workers.first()).is_some_and(|(it, _)| members.by_address[it].is_heard());
        let mut relays = members.by_address.values().filter_map(Member::relay);
        let placer = (!hears_one && !node.is_retired)
            .then(|| relays.next())
            .flatten();
        Self {
            placement: Placement::new(keys.placement, &workers),
            keys: keys.clone(),
            stranded: stranded.map(|epoch| Keys::new(keys.secrets.clone(), keys.uses_new, epoch)),
            search,
            placer,
            range,
            reach: reach.collect(),
            closed: (members.by_address.iter())
                .filter_map(|(worker, it)| it.port_closed().map(|_| *worker))
                .collect(),
            lagging: (members.by_address.iter())
                .filter(|(_, it)| {
                    it.report
                        .is_some_and(|it| !it.secrets.holds(keys.in_use().fingerprint))
                })
                .map(|(worker, _)| range.expand(*worker))
                .collect(),
            dead: members.deaths.keys().copied().collect(),
            aliases: members.aliases.clone().into_iter().collect(),
            elsewhere,
        }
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
            decoded.id.owner.worker = *worker;
        }
        routed
    }

    /// The key to seal a packet for this node under.
    #[inline(always)]
    pub(super) fn tunnel_key_for(&self, node: &SocketAddr) -> &TunnelKey {
        match &self.keys.tunnel.other {
            Some(other) if self.lagging.contains(node) => other,
            _ => &self.keys.tunnel.current,
        }
    }

    pub(super) fn is_direct(&self, worker: SocketAddrV4) -> bool {
        self.reach.get(&worker) == Some(&Reach::Direct)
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
            !self.dead.contains(&Owner {
                worker: **worker,
                ..**named
            })
        });
        let ambiguous: FxHashSet<_> = living.map(|(named, _)| named.worker).collect();
        let direct = (self.reach.iter())
            .filter(move |(worker, reach)| **reach == Reach::Direct && !ambiguous.contains(worker));
        let workers = direct.map(|(worker, _)| *worker);
        workers.filter(|worker| !self.lagging.contains(&self.range.expand(*worker)))
    }

    /// The worker that would get a session with this first ID.
    pub fn place(&self, first_id: &[u8]) -> Option<SocketAddr> {
        self.placement
            .place(first_id)
            .map(|worker| self.range.expand(worker))
    }
}
