//! What a bare packet would have taken across several hops, from the [delays](super::delays) of each.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use rustc_hash::FxHashMap;

use super::casebook::Casebook;
use super::delays::Delays;
use super::layout::Layout;
use super::share::Share;
use super::vitals::Vitals;
use super::weather::Trouble;
use crate::check::Node;

/// Stands for the balancer of a reply that came straight from its backend's machine.
pub const STRAIGHT: u16 = u16::MAX;

/// What all the machines of a run recorded.
pub struct Ways<'a> {
    /// `None` on one machine, where no hop is probed but a shard's own thread.
    layout: Option<&'a Layout>,
    links: FxHashMap<(Ipv4Addr, Ipv4Addr), &'a Delays>,
    /// When each machine had a core withheld or a card's queue overflow, in order.
    robbed: FxHashMap<Ipv4Addr, Vec<&'a Trouble>>,
    pub vitals: Vitals,
    /// By the second of their readings.
    strangers: BTreeMap<u32, u64>,
    clear: Delays,
}

impl<'a> Ways<'a> {
    pub fn new(shares: &'a [Share]) -> Self {
        let of_machine = |share: &'a Share| {
            let own = share.weather.troubles.iter().filter(|it| it.from == it.to);
            Some((share.place.as_ref()?.0, own.collect()))
        };
        let links = shares.iter().flat_map(|it| &it.weather.links);
        let readings = shares.iter().flat_map(|it| it.vitals.values().flatten());
        let mut strangers = BTreeMap::new();
        for it in readings {
            let count = it.dropped.get("foreign_id").unwrap_or(&0);
            *strangers.entry(it.at / 1000).or_default() += count;
        }
        Self {
            strangers,
            layout: shares.iter().find_map(|it| Some(&it.place.as_ref()?.1)),
            links: links.map(|(ends, delays)| (*ends, delays)).collect(),
            robbed: shares.iter().filter_map(of_machine).collect(),
            vitals: shares.iter().flat_map(|it| it.vitals.clone()).collect(),
            clear: Delays::default(),
        }
    }

    pub fn are_probed(&self) -> bool {
        self.layout.is_some()
    }

    pub fn host(&self, node: Node) -> Option<Ipv4Addr> {
        Some(*self.layout?.tunnel(node).ip())
    }

    /// A shard's thread, the link to a balancer's machine, and that to a backend's.
    pub fn up<'b>(&'b self, book: &'b Casebook, balancer: u32, owner: u32) -> [&'b Delays; 3] {
        let [phones, balancer, backend] = self.hosts(book, balancer as u16, owner);
        let links = [(phones, balancer), (balancer, backend)].map(|it| self.link(it));
        [&book.turns, links[0], links[1]]
    }

    /// The link to a balancer's machine, that to the phones', and a shard's thread.
    pub fn down<'b>(&'b self, book: &'b Casebook, balancer: u16, owner: u32) -> [&'b Delays; 3] {
        let [phones, balancer, backend] = self.hosts(book, balancer, owner);
        let links = [(backend, balancer), (balancer, phones)].map(|it| self.link(it));
        [links[0], links[1], &book.turns]
    }

    /// Whether a node's machine had a core withheld, or its card dropped packets, in this span.
    pub fn was_robbed(&self, node: Node, from: u32, until: u32) -> bool {
        let Some(times) = self.host(node).and_then(|it| self.robbed.get(&it)) else {
            return false;
        };
        let later = times.partition_point(|it| it.ended.as_millis() < from.into());
        (times.get(later)).is_some_and(|it| it.began.as_millis() <= until.into())
    }

    /// How many packets for others all backends counted, in the seconds that cover this span.
    pub fn strangers(&self, from: u32, until: u32) -> u64 {
        let seconds = self.strangers.range(from / 1000 + 1..=until / 1000 + 1);
        seconds.map(|it| it.1).sum()
    }

    fn hosts(&self, book: &Casebook, balancer: u16, owner: u32) -> [Option<Ipv4Addr>; 3] {
        let backend = self.host(Node::Backend(owner));
        [
            (self.layout).map(|it| it.phone_hosts[it.shard_host(book.shard)]),
            match balancer {
                STRAIGHT => backend,
                number => self.host(Node::Balancer(number.into())),
            },
            backend,
        ]
    }

    fn link(&self, (from, to): (Option<Ipv4Addr>, Option<Ipv4Addr>)) -> &Delays {
        let found = from.zip(to).and_then(|it| self.links.get(&it));
        found.map_or(&self.clear, |it| it)
    }
}

/// When a bare packet that set out at this time had crossed each hop.
pub fn cross(hops: [&Delays; 3], mut at: u32) -> [u32; 3] {
    hops.map(|hop| {
        at = hop.arrival(at);
        at
    })
}

/// When one that had crossed them all at this time came to each.
pub fn cross_back(hops: [&Delays; 3], at: u32) -> [u32; 3] {
    let third = hops[2].departure(at);
    let second = hops[1].departure(third);
    [hops[0].departure(second), second, third]
}

/// Whether a bare packet that set out at this time may have been lost.
pub fn loses(hops: [&Delays; 3], at: u32) -> bool {
    let [first, second, _] = cross(hops, at);
    let mut spans = hops.iter().zip([at, first, second]);
    spans.any(|(hop, latest)| hop.lost_one(at, latest))
}
