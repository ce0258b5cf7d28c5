//! Which workers may get new sessions, and which balancer places them.
//!
//! A worker that only another balancer hears is as good as any. So each balancer tells the others what
//! it can offer, and passes new sessions to one that can offer better.

use std::net::{SocketAddr, SocketAddrV4};

use homing_quic::Time;

use super::Balancer;
use super::members::Member;
use crate::message::Offer;
use crate::timing::CATCH_UP;
use crate::{Report, State};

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
    /// The best that it can offer, and the workers that are as good as that.
    pub(super) fn best_takers(&self) -> (Offer, Vec<(SocketAddrV4, Report)>) {
        let keys = &self.node.keys;
        let offers = self.members.by_address.iter().filter_map(|(worker, it)| {
            let report = it.report.filter(|it| {
                it.secrets.holds(keys.in_use().fingerprint)
                    && keys.secrets.find(it.secrets.in_use()).is_some()
            })?;
            let (offer, weight) = (it.offer(&report), report.weight.max(1));
            (offer > Offer::Nothing).then_some((offer, (*worker, Report { weight, ..report })))
        });
        let best = offers.clone().map(|it| it.0).max().unwrap_or_default();
        let takers = offers.filter(|it| it.0 == best).map(|it| it.1);
        (best, takers.collect())
    }

    pub(super) fn choose_placer(&mut self, now: Time) {
        let placer = self.better_placer(now);
        self.changed |= std::mem::replace(&mut self.placer, placer) != placer;
    }

    fn better_placer(&self, now: Time) -> Option<SocketAddr> {
        let better = self.peers.iter().filter(|(_, it)| {
            let is_prompt = it.contact.reached.is_some_and(|at| now - at < CATCH_UP);
            it.offer > self.offer.max(Offer::Unheard) && it.is_heard(now) && is_prompt
        });
        match better.max_by_key(|(_, it)| it.offer) {
            Some((address, _)) => Some(address),
            None if self.offer > Offer::Unheard => None,
            None => self.members.by_address.values().find_map(Member::relay),
        }
    }
}
