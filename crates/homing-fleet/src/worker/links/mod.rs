//! The balancers that a worker knows, and which one each reply goes through.

mod publics;

use std::hash::BuildHasher;
use std::net::SocketAddr;

use homing_quic::{Route, Time};
use rustc_hash::{FxBuildHasher, FxHashMap};

use self::publics::{PublicSet, Publics};
use crate::message::Beat;
use crate::node::Contact;
use crate::timing::{MEMORY, UNANSWERED, UNHEARD};
use crate::{Report, State};

const MAX_LINKS: usize = 1024;
/// Anyone inside the network can replay a tunnel packet from another address.
const MAX_HEARSAY: usize = 16;

/// A [`Route::local`] is an index into `links` above a number from `publics`. A forgotten link's
/// place is reused, and a session that still names it is set right by its phone's next packet.
#[derive(Default)]
pub(super) struct Links {
    links: Vec<Link>,
    by_address: FxHashMap<SocketAddr, u16>,
    publics: Publics,
    /// The links that replies may take.
    usable: Vec<u16>,
}

pub(super) struct Link {
    pub address: SocketAddr,
    pub contact: Contact,
    pub report: Option<Report>,
    /// It knows of another balancer that may lack the new secret.
    pub awaits_a_peer: bool,
    /// It is ready, in touch with the fleet and with phones, and knows of no living worker that it has no way to.
    pub is_sound: bool,
    /// It is of release 0.2 or earlier.
    pub is_older: bool,
    /// Its last word on a note for its disk, and when the heartbeat that asked was sent.
    pub keeping: Option<(Time, crate::note::Keeping)>,
    /// When the first heartbeat that is still unanswered was sent.
    pub asked: Option<Time>,
    /// The public addresses that it calls its own. One that names none is taken to have all.
    declared: Option<Vec<u16>>,
    /// Those, and the others that it has delivered packets for.
    publics: PublicSet,
    /// Whether it has delivered a packet since the last check, and between the two before.
    delivered: [bool; 2],
    added: Time,
    /// Known only as the source of a tunnel packet.
    hearsay: bool,
    /// It answers, and is neither leaving nor without a secret.
    is_running: bool,
    /// It is running, and has its routes to phones.
    usable: bool,
    forgotten: bool,
}

impl Link {
    pub fn is_quiet(&self, now: Time) -> bool {
        self.asked.is_some_and(|asked| now - asked >= UNANSWERED)
    }

    fn can_send_from(&self, public: u16) -> bool {
        self.declared.as_ref().is_none_or(Vec::is_empty) || self.publics.contains(public)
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
            awaits_a_peer: false,
            is_sound: false,
            is_older: false,
            keeping: None,
            asked: None,
            declared: None,
            publics: PublicSet::EMPTY,
            delivered: [false; 2],
            added: now,
            hearsay: false,
            is_running: false,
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

    /// Up to two balancers that answer it, from a place that `random` picks.
    pub fn sample(&self, now: Time, random: u32) -> Vec<SocketAddr> {
        let (before, after) = (self.links).split_at(random as usize % self.links.len().max(1));
        let heard = after
            .iter()
            .chain(before)
            .filter(|it| it.contact.is_heard(now) && !it.is_quiet(now))
            .filter(|it| it.report.is_none_or(|it| !it.state.is_leaving()));
        heard.take(2).map(|link| link.address).collect()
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
        let public = self.number(public)?;
        let through = self.get_mut(link);
        through.delivered[0] = true;
        if through.address == balancer {
            through.publics.insert(public);
        }
        Some(u32::from(link) << 16 | u32::from(public))
    }

    #[inline]
    fn number(&mut self, public: SocketAddr) -> Option<u16> {
        self.publics
            .find(public)
            .or_else(|| self.add_public(public))
    }

    #[cold]
    fn add_public(&mut self, public: SocketAddr) -> Option<u16> {
        let declared = || {
            self.links
                .iter()
                .flat_map(|it| it.declared.iter().flatten())
        };
        let number = (self.publics).add(public, |number| declared().any(|it| *it == number))?;
        for link in &mut self.links {
            link.publics.remove(number);
        }
        Some(number)
    }

    /// The balancer and the public address for a reply: those that it came by, unless that
    /// balancer is quiet or leaving and a better one has the address.
    ///
    /// A balancer may not know that its link to phones is dead, and a phone that only listens sends
    /// nothing by another. So the others take turns to carry the probe that follows an even number of
    /// `timeouts`. Only probes go that way, since the other balancer may be the worse one.
    #[inline]
    pub fn way_out(&self, route: Route, timeouts: u8) -> (SocketAddr, SocketAddr) {
        let (mut link, public) = (
            &self.links[(route.local >> 16) as usize],
            route.local as u16,
        );
        if !link.usable {
            link = self.stand_in_for(link, route);
        }
        if timeouts > 0 && timeouts.is_multiple_of(2) {
            let others = (self.usable_for(route)).filter(|it| it.address != link.address);
            let turn = usize::from(timeouts / 2) % others.clone().count().max(1);
            link = others.clone().nth(turn).unwrap_or(link);
        }
        (link.address, self.publics.address(public))
    }

    /// The usable links that have a route's public address, in an order of that phone's own.
    fn usable_for(&self, route: Route) -> impl Iterator<Item = &Link> + Clone {
        let first = FxBuildHasher.hash_one(route.remote) as usize % self.usable.len().max(1);
        let (before, after) = self.usable.split_at(first);
        let links = (after.iter().chain(before)).map(|&it| &self.links[usize::from(it)]);
        links.filter(move |it| it.can_send_from(route.local as u16))
    }

    /// A balancer that has no route to some phones is still better than one that is quiet or leaving.
    fn stand_in_for<'a>(&'a self, link: &'a Link, route: Route) -> &'a Link {
        let mut all = std::iter::once(link).chain(&self.links);
        (self.usable_for(route).next())
            .or_else(|| all.find(|it| it.is_running && it.can_send_from(route.local as u16)))
            .unwrap_or(link)
    }

    pub fn heard(&mut self, index: u16, contact: Contact) {
        let link = self.get_mut(index);
        // A new process may listen on other addresses.
        if std::mem::replace(&mut link.contact, contact).stamp.run != contact.stamp.run {
            link.publics = PublicSet::EMPTY;
        }
    }

    /// Gives the links to send a heartbeat at once. If all were quiet, the fault was probably the
    /// worker's own, and the first to answer must not be left with every reply.
    pub fn answered(&mut self, now: Time, index: u16, beat: &Beat) -> Vec<u16> {
        let report = beat.report;
        let declared: Option<Vec<_>> = (beat.extras.publics.as_ref())
            .map(|publics| publics.iter().filter_map(|it| self.number(*it)).collect());
        let link = self.get_mut(index);
        declared
            .iter()
            .flatten()
            .for_each(|it| link.publics.insert(*it));
        (link.report, link.asked, link.declared) = (Some(report), None, declared);
        link.is_older = beat.tail.is_none();
        let can_reply = !beat.tail.as_ref().is_some_and(|it| it.cannot_reply);
        link.is_sound = report.state == State::Ready
            && can_reply
            && (beat.tail.as_ref()).is_some_and(|it| !it.misses_a_worker && !it.out_of_touch);
        link.awaits_a_peer = beat.tail.as_ref().is_some_and(|it| it.awaits_a_peer);
        link.is_running = !matches!(
            report.state,
            State::Draining | State::Stopped | State::LacksSecret
        );
        let usable = can_reply && link.is_running;
        let is_first = usable && self.usable.is_empty();
        self.set_usable(index, usable);
        if !is_first {
            return Vec::new();
        }
        let quiet = self.known().filter(|(_, link)| link.is_quiet(now));
        quiet.map(|(index, _)| index).collect()
    }

    fn set_usable(&mut self, index: u16, usable: bool) {
        if std::mem::replace(&mut self.get_mut(index).usable, usable) != usable {
            self.usable.retain(|other| *other != index);
            self.usable.extend(usable.then_some(index));
        }
    }

    /// When the next link will be quiet, unless it answers.
    pub fn next_quiet(&self, now: Time) -> Time {
        let due = self
            .links
            .iter()
            .filter_map(|it| Some(it.asked? + UNANSWERED));
        due.filter(|due| *due > now).min().unwrap_or(Time::NEVER)
    }

    /// Stops replying through quiet balancers, and forgets long-silent ones if others are heard.
    ///
    /// Gives the links to send a heartbeat at once: those that have just stopped delivering, which
    /// may be dead, and those that have just gone quiet, which most often lost one datagram.
    pub fn check(&mut self, now: Time, seeds: &[SocketAddr]) -> Vec<u16> {
        let mut to_ask = Vec::new();
        for index in self.indexes() {
            let link = self.get_mut(index);
            let stopped = link.delivered == [false, true];
            link.delivered = [false, link.delivered[0]];
            if !link.is_quiet(now) {
                to_ask.extend((stopped && link.asked.is_none()).then_some(index));
                continue;
            }
            let (address, last) = (link.address, link.contact.heard.unwrap_or(link.added));
            to_ask.extend(link.usable.then_some(index));
            link.is_running = false;
            self.set_usable(index, false);
            if now - last > MEMORY && !self.usable.is_empty() && !seeds.contains(&address) {
                let link = self.get_mut(index);
                (link.forgotten, link.declared) = (true, None);
                self.by_address.remove(&address);
            }
        }
        to_ask
    }

    /// The balancers that are heard, or are yet to answer.
    pub fn current(&self, now: Time) -> impl Iterator<Item = &Link> {
        self.known()
            .filter(|(_, link)| !link.hearsay)
            .filter(move |(_, link)| link.asked.is_none_or(|asked| now - asked < UNHEARD))
            .map(|(_, link)| link)
    }

    /// Those that have ever answered.
    pub fn proven(&self) -> Vec<SocketAddr> {
        let proven = self.known().filter(|(_, link)| link.report.is_some());
        proven.map(|(_, link)| link.address).collect()
    }
}
