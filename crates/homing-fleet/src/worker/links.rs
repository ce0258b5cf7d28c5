//! The balancers that a worker knows, and which one each reply goes through.

use std::hash::BuildHasher;
use std::net::SocketAddr;

use homing_quic::{Route, Time};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::node::Contact;
use crate::timing::{MEMORY, SUSPECT_AFTER, UNANSWERED};
use crate::{Report, SecretUse, State};

const MAX_LINKS: usize = 1024;
/// Anyone inside the network can replay a tunnel packet from another address.
const MAX_HEARSAY: usize = 16;
const MAX_PUBLIC_ADDRESSES: usize = 1 << 16;

/// A [`Route::local`] is an index into `links` above an index into `publics`. Entries never move,
/// and a forgotten link's place is reused, which is harmless since any balancer can carry a reply.
#[derive(Default)]
pub(super) struct Links {
    links: Vec<Link>,
    by_address: FxHashMap<SocketAddr, u16>,
    publics: Vec<SocketAddr>,
    by_public: FxHashMap<SocketAddr, u16>,
    /// The links that replies may take.
    usable: Vec<u16>,
    /// The link that `next_in_turn` last gave.
    turn: u16,
    /// How many times it has been through them all.
    rounds: usize,
}

pub(super) struct Link {
    pub address: SocketAddr,
    pub contact: Contact,
    pub report: Option<Report>,
    /// When the first heartbeat that is still unanswered was sent.
    pub asked: Option<Time>,
    added: Time,
    /// Known only as the source of a tunnel packet.
    hearsay: bool,
    usable: bool,
    forgotten: bool,
}

impl Link {
    pub fn is_quiet(&self, now: Time) -> bool {
        self.asked.is_some_and(|asked| now - asked >= UNANSWERED)
    }
}

impl Links {
    /// The link to `address`, and whether it is new. `None` if there are too many.
    pub fn add(&mut self, now: Time, address: SocketAddr) -> Option<(u16, bool)> {
        if let Some(&index) = self.by_address.get(&address) {
            self.get_mut(index).hearsay = false;
            return Some((index, false));
        }
        let link = Link {
            address,
            contact: Contact::default(),
            report: None,
            asked: None,
            added: now,
            hearsay: false,
            usable: false,
            forgotten: false,
        };
        let index = match self.links.iter().position(|link| link.forgotten) {
            Some(index) => {
                self.links[index] = link;
                index
            }
            None if self.links.len() < MAX_LINKS => {
                self.links.push(link);
                self.links.len() - 1
            }
            None => return None,
        } as u16;
        self.by_address.insert(address, index);
        Some((index, true))
    }

    #[cold]
    fn add_hearsay(&mut self, now: Time, address: SocketAddr) -> Option<u16> {
        if self.known().filter(|(_, link)| link.hearsay).count() >= MAX_HEARSAY {
            return None;
        }
        let (index, _) = self.add(now, address)?;
        self.get_mut(index).hearsay = true;
        Some(index)
    }

    pub fn get_mut(&mut self, index: u16) -> &mut Link {
        &mut self.links[usize::from(index)]
    }

    pub fn contact(&self, address: SocketAddr) -> Contact {
        let link = self
            .by_address
            .get(&address)
            .map(|&index| &self.links[usize::from(index)]);
        link.map_or_else(Contact::default, |link| link.contact)
    }

    pub fn indexes(&self) -> Vec<u16> {
        self.known().map(|(index, _)| index).collect()
    }

    /// Up to two balancers, from a place that `random` picks.
    pub fn sample(&self, random: u32) -> Vec<SocketAddr> {
        let (before, after) = (self.links).split_at(random as usize % self.links.len().max(1));
        let known = after.iter().chain(before).filter(|link| !link.forgotten);
        known.take(2).map(|link| link.address).collect()
    }

    /// Each balancer that has ever answered, in turn, and with it another. Every pair comes up.
    pub fn next_in_turn(&mut self) -> Option<(SocketAddr, Option<SocketAddr>)> {
        let later = self.known().filter(|(index, _)| *index > self.turn);
        let (index, link) = (later.chain(self.known())).find(|(_, link)| link.report.is_some())?;
        let address = link.address;
        self.rounds += usize::from(index <= self.turn);
        self.turn = index;
        let later = self.known().filter(|(other, _)| *other > index);
        let mut others = later.chain(self.known().filter(|(other, _)| *other < index));
        let other = others.nth(self.rounds % (self.by_address.len() - 1).max(1));
        Some((address, other.map(|(_, link)| link.address)))
    }

    fn known(&self) -> impl Iterator<Item = (u16, &Link)> {
        (0..).zip(&self.links).filter(|(_, link)| !link.forgotten)
    }

    /// The `Route::local` of a packet that came through `balancer`.
    #[inline]
    pub fn name(&mut self, now: Time, balancer: SocketAddr, public: SocketAddr) -> Option<u32> {
        let link = match self.by_address.get(&balancer) {
            Some(&index) => index,
            None => self.add_hearsay(now, balancer).unwrap_or(0),
        };
        let public = match self.by_public.get(&public) {
            Some(&index) => index,
            None if self.publics.len() < MAX_PUBLIC_ADDRESSES => {
                let index = self.publics.len() as u16;
                self.publics.push(public);
                self.by_public.insert(public, index);
                index
            }
            None => return None,
        };
        Some(u32::from(link) << 16 | u32::from(public))
    }

    /// The balancer and the public address for a reply: those that it came by, unless that
    /// balancer has gone quiet and another has not.
    #[inline]
    pub fn way_out(&self, route: Route) -> (SocketAddr, SocketAddr) {
        let mut link = &self.links[(route.local >> 16) as usize];
        if !link.usable && !self.usable.is_empty() {
            let pick = FxBuildHasher.hash_one(route.remote) as usize % self.usable.len();
            link = &self.links[usize::from(self.usable[pick])];
        }
        (link.address, self.publics[usize::from(route.local as u16)])
    }

    pub fn answered(&mut self, index: u16, report: Report) {
        let link = self.get_mut(index);
        (link.report, link.asked) = (Some(report), None);
        let usable = !matches!(
            report.state,
            State::Draining | State::Stopped | State::LacksSecret
        );
        self.set_usable(index, usable);
    }

    fn set_usable(&mut self, index: u16, usable: bool) {
        if std::mem::replace(&mut self.get_mut(index).usable, usable) != usable {
            self.usable.retain(|other| *other != index);
            self.usable.extend(usable.then_some(index));
        }
    }

    /// Stops replying through quiet balancers. Forgets long-silent ones, if others are heard.
    /// Gives those that have only now gone quiet.
    pub fn check(&mut self, now: Time, seeds: &[SocketAddr]) -> Vec<u16> {
        let mut newly_quiet = Vec::new();
        for index in self.indexes() {
            let link = self.get_mut(index);
            if !link.is_quiet(now) {
                continue;
            }
            let (address, last) = (link.address, link.contact.heard.unwrap_or(link.added));
            newly_quiet.extend(link.usable.then_some(index));
            self.set_usable(index, false);
            if now - last > MEMORY && !self.usable.is_empty() && !seeds.contains(&address) {
                self.get_mut(index).forgotten = true;
                self.by_address.remove(&address);
            }
        }
        newly_quiet
    }

    /// What each balancer that is heard, or is yet to answer, holds.
    pub fn secrets(&self, now: Time) -> impl Iterator<Item = Option<SecretUse>> {
        self.known()
            .filter(|(_, link)| !link.hearsay)
            .filter(move |(_, link)| link.asked.is_none_or(|asked| now - asked < SUSPECT_AFTER))
            .map(|(_, link)| link.report.map(|report| report.secrets))
    }

    /// Those that have ever answered.
    pub fn proven(&self) -> Vec<SocketAddr> {
        let proven = self.known().filter(|(_, link)| link.report.is_some());
        proven.map(|(_, link)| link.address).collect()
    }
}
