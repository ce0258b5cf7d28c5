//! Says what each late handover of a run on many machines met: a troubled link, or only the product.
//!
//! It excuses nothing. Every late handover stays a violation, and stays in the percentiles.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::layout::Layout;
use super::weather::Trouble;
use crate::check::Node;
use crate::check::results::Late;
use crate::report::{Incident, LateHandovers};

/// How many of the product's late handovers are quoted.
const QUOTED: usize = 100;

pub struct Blame<'a> {
    layout: &'a Layout,
    balancer_hosts: BTreeSet<Ipv4Addr>,
    /// By the two ends of a link. They are in order, and each ends no sooner than those before it.
    troubles: FxHashMap<(Ipv4Addr, Ipv4Addr), Vec<(Duration, Duration)>>,
    found: LateHandovers,
}

#[derive(Debug, PartialEq, Eq)]
enum Cause {
    Product,
    /// The way through another balancer was clear.
    AvoidableLink,
    UnavoidableLink,
}

impl<'a> Blame<'a> {
    pub fn new<'b>(layout: &'a Layout, all: impl Iterator<Item = &'b Trouble>) -> Self {
        let mut troubles = FxHashMap::<_, Vec<_>>::default();
        for it in all {
            (troubles.entry((it.from, it.to)).or_default()).push((it.began, it.ended));
        }
        for times in troubles.values_mut() {
            times.sort_unstable();
            let mut latest = Duration::ZERO;
            for (_, ended) in times {
                latest = latest.max(*ended);
                *ended = latest;
            }
        }
        Self {
            layout,
            balancer_hosts: layout.balancer_hosts.iter().copied().collect(),
            troubles,
            found: LateHandovers::default(),
        }
    }

    /// Counts one late handover of a phone on the machine `phones`.
    pub fn add(&mut self, phones: Ipv4Addr, late: &Late) {
        match self.cause(phones, late) {
            Cause::AvoidableLink => self.found.avoidable_link += 1,
            Cause::UnavoidableLink => self.found.unavoidable_link += 1,
            Cause::Product => {
                self.found.product += 1;
                self.found.product_while_full += u64::from(late.was_told_full);
                let quoted = &mut self.found.first_of_product;
                quoted.extend((quoted.len() < QUOTED).then(|| Incident::from(&late.case)));
            }
        }
    }

    /// Counts one handover whose excess passed the bound.
    pub fn add_over_bound(&mut self, phones: Ipv4Addr, slow: &Late) {
        self.found.over_bound += 1;
        self.found.over_bound_untroubled += u64::from(self.cause(phones, slow) == Cause::Product);
    }

    /// Also finds how often a handover at any time and place of the run would have met trouble.
    pub fn finish(mut self, duration: Duration) -> LateHandovers {
        let (tries, mut met) = (2000, 0);
        let Layout {
            phone_hosts,
            balancers,
            backends,
            ..
        } = self.layout;
        for nth in 0..tries {
            let mut late = Late {
                balancers: vec![nth / 7 % balancers],
                owner: Some(nth % backends),
                ..Late::default()
            };
            late.case.at = duration * nth / tries;
            late.ended = late.case.at + Duration::from_millis(400);
            let phones = phone_hosts[nth as usize / 3 % phone_hosts.len()];
            met += u32::from(self.cause(phones, &late) != Cause::Product);
        }
        self.found.chance_of_trouble = f64::from(met) / f64::from(tries);
        self.found
    }

    fn cause(&self, phones: Ipv4Addr, late: &Late) -> Cause {
        let host = |node| *self.layout.tunnel(node).ip();
        let backend = late.owner.map_or(phones, |it| host(Node::Backend(it)));
        let troubled = |link: (Ipv4Addr, Ipv4Addr)| {
            let times = self.troubles.get(&link).map_or(&[][..], Vec::as_slice);
            let begun = &times[..times.partition_point(|(began, _)| *began <= late.ended)];
            begun.last().is_some_and(|it| it.1 >= late.case.at)
        };
        let blocks = |via: Ipv4Addr| {
            let way = [
                (phones, via),
                (via, via),
                (via, backend),
                (backend, via),
                (via, phones),
            ];
            way.into_iter().any(troubled)
        };
        let on_every_way = [(phones, phones), (backend, backend), (backend, phones)];
        let blocked = || self.balancer_hosts.iter().filter(|it| blocks(**it)).count();
        if on_every_way.into_iter().any(troubled) {
            Cause::UnavoidableLink
        } else if !(late.balancers.iter()).any(|it| blocks(host(Node::Balancer(*it)))) {
            Cause::Product
        } else if 2 * blocked() > self.balancer_hosts.len() {
            Cause::UnavoidableLink
        } else {
            Cause::AvoidableLink
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_trouble_on_its_own_way_and_in_its_own_time_explains_a_late_handover() {
        // Machines 1 to 3 are the balancers', 4 and 5 the backends', and 6 the phones'.
        let ip = |last: u8| Ipv4Addr::new(192, 0, 2, last);
        let layout = super::super::tests::three_roles();
        let mut late = Late {
            ended: Duration::from_secs(11),
            balancers: vec![0],
            owner: Some(0),
            ..Late::default()
        };
        late.case.at = Duration::from_secs(10);
        let cause = |links: &[(u8, u8)], second: u64| {
            let trouble = |&(from, to): &(u8, u8)| Trouble {
                from: ip(from),
                to: ip(to),
                began: Duration::from_millis(1000 * second + 100),
                ended: Duration::from_millis(1000 * second + 900),
            };
            let troubles: Vec<_> = links.iter().map(trouble).collect();
            Blame::new(&layout, troubles.iter()).cause(ip(6), &late)
        };
        assert_eq!(cause(&[(2, 4), (1, 5), (5, 5)], 10), Cause::Product);
        assert_eq!(cause(&[(1, 4)], 9), Cause::Product);
        assert_eq!(cause(&[(1, 4)], 11), Cause::Product);
        assert_eq!(cause(&[(1, 4)], 10), Cause::AvoidableLink);
        assert_eq!(cause(&[(6, 1)], 10), Cause::AvoidableLink);
        assert_eq!(cause(&[(1, 4), (2, 4)], 10), Cause::UnavoidableLink);
        assert_eq!(cause(&[(4, 4)], 10), Cause::UnavoidableLink);

        let within_a_longer = [(12, 13), (2, 3), (1, 10)].map(|(began, ended)| Trouble {
            from: ip(4),
            to: ip(4),
            began: Duration::from_secs(began),
            ended: Duration::from_secs(ended),
        });
        let blame = Blame::new(&layout, within_a_longer.iter());
        assert_eq!(blame.cause(ip(6), &late), Cause::UnavoidableLink);
    }
}
