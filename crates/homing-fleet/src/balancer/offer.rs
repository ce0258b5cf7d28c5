//! Which workers may get new sessions, and which balancer places them.
//!
//! A worker that only another balancer hears is as good as any. So each balancer tells the others what
//! it can offer for each pool, and passes new sessions to one that can offer better.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::sync::Arc;

use homing_quic::Time;

use super::Balancer;
use super::members::Member;
use super::placement::Placement;
use super::pools::ByPool;
use crate::message::{Entrance, Neighbours, Offer, Offers, PAGE, tag};
use crate::timing::{CATCH_UP, MEMORY};
use crate::{Region, Report, Serves, State};

type Taker = (SocketAddrV4, Report);

/// What another balancer can offer.
#[derive(Default)]
pub(super) struct PeerOffers {
    by_pool: ByPool<Offer>,
    /// When it last named its pools.
    listed: Option<Time>,
}

impl PeerOffers {
    /// Takes a heartbeat's offer, which is for every address unless that balancer knows of pools.
    pub fn hear_best(&mut self, now: Time, best: Offer) {
        if self.listed.is_none_or(|at| now - at >= CATCH_UP) {
            self.by_pool = ByPool::same(best);
        }
    }

    /// A balancer of cf46680e never does, and would give a session to a worker of any pool.
    pub fn names_pools(&self) -> bool {
        !self.by_pool.named.is_empty()
    }

    pub fn hear(&mut self, now: Time, page: &Offers) {
        if let Some(rest) = page.rest {
            (self.by_pool, self.listed) = (ByPool::same(rest), Some(now));
        }
        let room = Serves::MOST_IN_A_FLEET - self.by_pool.named.len();
        (self.by_pool.named).extend(page.named.iter().take(room).copied());
    }
}

impl Member {
    fn offer(&self, report: &Report) -> Offer {
        match (self.is_direct(), report.state, report.weight) {
            (true, State::Ready, 1..) if self.refuses_some => Offer::RefusesSome,
            (true, State::Ready | State::Impaired, _) if self.refuses_some => Offer::Full,
            (true, State::Ready, 1..) => Offer::Ready,
            (true, State::Impaired, _) if self.is_holding => Offer::Holding,
            (true, State::Impaired, 1..) => Offer::Impaired,
            (true, State::Ready, 0) => Offer::Cordoned,
            (true, State::Impaired, 0) => Offer::CordonedAndImpaired,
            (true, State::Full, _) => Offer::Full,
            _ if self.port_closed().is_some() => Offer::Nothing,
            (false, State::Ready, _) => Offer::Unheard,
            (false, State::Impaired, _) => Offer::UnheardAndImpaired,
            _ => Offer::Nothing,
        }
    }
}

impl Balancer {
    /// A backend has named these addresses.
    pub(super) fn note_pools(&mut self, now: Time, serves: &Serves) {
        for address in serves.named() {
            if self.pools.len() < Serves::MOST_IN_A_FLEET || self.pools.contains_key(address) {
                self.changed |= self.pools.insert(*address, now).is_none();
            }
        }
    }

    pub(super) fn forget_pools(&mut self, now: Time) {
        let before = self.pools.len();
        self.pools.retain(|_, named| now - *named < MEMORY);
        self.changed |= self.pools.len() != before;
    }

    /// For each pool, the best that it can offer, and the placement among the workers that are as good as that.
    /// It also says how many workers it has placed in all.
    pub(super) fn place_pools(&self) -> (ByPool<(Offer, Arc<Placement>)>, usize) {
        let groups = self.best_of_groups();
        // Addresses that have the same backends, as a name's two families do, share a placement.
        let (mut made, mut placed) = (BTreeMap::new(), 0);
        let pools = ByPool::new(self.pools.keys().copied(), |public| {
            let mut pool = Vec::from_iter(groups.iter().filter(|(serves, _)| serves.has(public)));
            let best = pool.iter().map(|(_, it)| it.0).max().unwrap_or_default();
            pool.retain(|(_, it)| it.0 == best);
            let names = Vec::from_iter(pool.iter().map(|(serves, _)| **serves));
            let placement = made.entry(names).or_insert_with(|| {
                let takers = Vec::from_iter(pool.iter().flat_map(|(_, it)| &it.1).copied());
                placed += takers.len();
                Arc::new(self.placement(takers))
            });
            (best, placement.clone())
        });
        (pools, placed)
    }

    /// Of the workers that serve the same addresses, the best offer and those that make it.
    fn best_of_groups(&self) -> BTreeMap<&Serves, (Offer, Vec<Taker>)> {
        let (keys, mut groups) = (&self.node.keys, BTreeMap::<_, (Offer, Vec<_>)>::new());
        for (worker, member) in &self.members.by_address {
            let Some(report) = member.report.filter(|it| {
                it.secrets.holds(keys.in_use().fingerprint)
                    && keys.secrets.find(it.secrets.in_use()).is_some()
            }) else {
                continue;
            };
            let (offer, weight) = (member.offer(&report), report.weight.max(1));
            let (best, takers) = groups.entry(&member.serves).or_default();
            if offer > *best {
                *best = offer;
                takers.clear();
            }
            if offer == *best && offer > Offer::Nothing {
                takers.push((*worker, Report { weight, ..report }));
            }
        }
        groups
    }

    /// Workers of other regions count only if its own has none, however uneven that leaves the regions.
    fn placement(&self, mut takers: Vec<Taker>) -> Placement {
        let (members, config) = (&self.members.by_address, &self.config);
        let is_near =
            |(worker, _): &Taker| !Region::are_apart(config.region, members[worker].region);
        if config.region.is_some() && takers.iter().any(is_near) {
            takers.retain(is_near);
        }
        let in_zone = |it: &SocketAddrV4| config.zone.is_some() && members[it].zone == config.zone;
        Placement::preferring(self.node.keys.placement, &takers, in_zone)
    }

    pub(super) fn best_offer(&self) -> Offer {
        self.offers.values().copied().max().unwrap_or_default()
    }

    /// There are none in a fleet that has no pools.
    pub(super) fn pages_of_offers(&self) -> Vec<Offers> {
        let named = Vec::from_iter(self.offers.named.iter().map(|(at, it)| (*at, *it)));
        let pages = named.chunks(PAGE).enumerate().map(|(index, page)| Offers {
            rest: (index == 0).then_some(self.offers.rest),
            named: page.to_vec(),
        });
        pages.collect()
    }

    /// `None` if pools are nothing to this bridge. The lists are empty while no backend of its pool is heard here.
    pub(super) fn neighbours_of(&self, bridge: &Entrance) -> Option<Neighbours> {
        let named = self.placers.named.keys();
        if named.len() == 0 && !bridge.is_of_a_pool {
            return None;
        }
        let lists = self.members.lists();
        let pool = Vec::from_iter(lists.filter(|it| it.has(Some(bridge.public))));
        let near = named.filter(|it| it.port() == bridge.public.port() && !pool.is_empty());
        let mut neighbours = Neighbours::default();
        for address in near.take(Serves::MOST_IN_A_FLEET) {
            match pool.iter().all(|it| it.has(Some(*address))) {
                true => neighbours.own.push(tag(address.ip())),
                false => neighbours.foreign.push(tag(address.ip())),
            }
        }
        Some(neighbours)
    }

    pub(super) fn choose_placers(&mut self, now: Time) {
        let prompt = self.peers.iter().filter(|(_, it)| {
            it.is_heard(now) && it.contact.reached.is_some_and(|at| now - at < CATCH_UP)
        });
        let prompt = Vec::from_iter(prompt);
        let placer = |public| {
            let own = *self.offers.get(public);
            let offers = prompt.iter().map(|(address, it)| {
                let is_near = !Region::are_apart(self.config.region, it.region);
                (*address, *it.offers.by_pool.get(public), is_near)
            });
            let better = offers.filter(|it| it.1 > own.max(Offer::Unheard));
            match better.max_by_key(|it| (it.1, it.2)) {
                Some((address, ..)) => Some(address),
                None if own > Offer::Unheard => None,
                None => (self.members.by_address.values())
                    .find_map(|it| it.relay().filter(|_| it.serves.has(public))),
            }
        };
        // It may hear no backend of a pool that another does.
        let theirs = prompt
            .iter()
            .flat_map(|(_, it)| it.offers.by_pool.named.keys());
        let theirs = theirs.filter(|it| !self.offers.named.contains_key(it));
        let placers = ByPool::new(self.offers.named.keys().chain(theirs).copied(), placer);
        self.changed |= self.placers != placers;
        self.placers = placers;
        let aware = self.peers.iter().filter(|(_, it)| it.offers.names_pools());
        let aware = Vec::from_iter(aware.map(|(address, _)| address));
        self.changed |= self.peers_with_pools != aware;
        self.peers_with_pools = aware;
    }
}
