//! Which of the fleet's addresses a new port sends to, and when the name is looked up again.
//!
//! The dialer decides when to try another port. Each new port takes the next address, so the dialer's
//! timers also pace lookups and retries. A driver keeps one [`AddressBook`], and [`PathAddresses`] for each path.

use std::net::{IpAddr, SocketAddr};

use crate::CloseReason;

/// What all of a phone's paths have shown of the fleet's addresses.
#[derive(Debug, Default)]
pub struct AddressBook {
    /// The addresses last found to work. A new path tries them while its own lookup is under way.
    latest: Turns,
    /// Where the current session was last heard, on any path.
    last_proven: Option<SocketAddr>,
    /// The fleet is known by an address, so a path needs no lookup before it can send.
    is_literal: bool,
    /// What the lookup for the present dial has taken away. No handshake goes there until a race has failed.
    dropped: Vec<SocketAddr>,
}

/// The fleet's addresses on one path.
#[derive(Debug)]
pub struct PathAddresses {
    turns: Turns,
    lookup: Lookup,
    is_looked_up: bool,
    /// Where its latest port sends.
    sent_to: Option<SocketAddr>,
    heard_from: Option<SocketAddr>,
    /// Where a session was last heard here. It keeps its turn, since a lookup may be a portal's.
    proven: Option<SocketAddr>,
    /// Ports asked for since the fleet was last heard here.
    unanswered: u32,
    /// The last port asked for got no socket, or no route of this network's own.
    is_stranded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lookup {
    Idle,
    Wanted,
    Running,
}

/// What a lookup's answer asks of the dialer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AfterLookup {
    Nothing,
    /// Call [`Dialer::try_more_ports`](crate::Dialer::try_more_ports).
    MorePorts,
    /// Give the path a new name, by [`Dialer::replace_path`](crate::Dialer::replace_path).
    StartAfresh,
}

impl AddressBook {
    /// For a fleet that is known by this address. The default is for one that is known by a name.
    pub fn of(address: SocketAddr) -> Self {
        let mut book = Self {
            is_literal: true,
            ..Self::default()
        };
        book.latest.replace(vec![address]);
        book
    }

    pub fn new_path(&self) -> PathAddresses {
        PathAddresses {
            turns: self.latest.clone(),
            lookup: match self.is_literal {
                true => Lookup::Idle,
                false => Lookup::Wanted,
            },
            is_looked_up: self.is_literal,
            sent_to: None,
            heard_from: None,
            proven: None,
            unanswered: 0,
            is_stranded: false,
        }
    }

    /// The addresses that a new path would try, in order.
    pub fn in_turn(&self) -> Vec<SocketAddr> {
        self.latest.in_turn()
    }

    /// The addresses for a new port, best first. Take the first that has a route, and call
    /// [`PathAddresses::on_port`]. A handshake takes each in turn, since the proven one may be draining.
    pub fn for_port(
        &self,
        path: &mut PathAddresses,
        is_session: bool,
        is_first_port: bool,
    ) -> Vec<SocketAddr> {
        path.keep(self.last_proven);
        let mut servers = path.turns.in_turn();
        servers.retain(|it| is_session || !self.has_dropped(*it));
        if is_session && (path.unanswered == 0 || is_first_port) {
            servers.sort_by_key(|it| Some(*it) != path.proven.or(self.last_proven));
        }
        servers
    }

    /// An authentic datagram has come from this address, which is then the one to try.
    pub fn on_heard(
        &mut self,
        path: &mut PathAddresses,
        server: SocketAddr,
        is_current_session: bool,
    ) {
        let is_news = path.unanswered > 0 || path.heard_from != Some(server);
        (path.unanswered, path.is_stranded) = (0, false);
        path.heard_from = Some(server);
        path.turns.answered(server);
        if is_current_session {
            (path.proven, self.last_proven) = (Some(server), Some(server));
        }
        if is_news {
            self.latest = path.turns.clone();
        }
    }

    /// A race of handshakes on these paths has failed.
    pub fn on_dial_failed<'a>(
        &mut self,
        paths: impl Iterator<Item = &'a mut PathAddresses>,
        reason: &CloseReason,
    ) {
        // The lookup may have been a portal's.
        self.dropped.clear();
        // One network's silence is no reason for the next to begin with another address.
        if *reason != CloseReason::HandshakeTimeout {
            self.latest.doubt();
        }
        for path in paths {
            path.turns.doubt();
            // That address is now somebody else's.
            for proven in [&mut path.proven, &mut self.last_proven] {
                proven.take_if(|it| reason.is_tls_failure() && path.heard_from == Some(*it));
            }
            path.want_lookup();
        }
    }

    /// A dial has waited for this answer. Call it before [`Self::on_lookup`].
    pub fn dial_only(&mut self, path: &PathAddresses, answer: &[SocketAddr]) {
        self.dropped = path.turns.in_turn();
        self.dropped.retain(|it| !answer.contains(it));
    }

    /// A dial has ended with a session, or another begins.
    pub fn forget_dropped(&mut self) {
        self.dropped.clear();
    }

    /// Whether no handshake may go to this address, even by a port that a session uses.
    pub fn has_dropped(&self, address: SocketAddr) -> bool {
        self.dropped.contains(&address)
    }

    /// A failed lookup has no `answer`, and leaves the addresses as they were. `has_ports` is the
    /// [path's](crate::Path::has_ports), and `has_route` says whether any of some addresses has a route on it.
    pub fn on_lookup(
        &mut self,
        path: &mut PathAddresses,
        answer: Option<Vec<SocketAddr>>,
        has_ports: bool,
        has_route: impl FnOnce(&[SocketAddr]) -> bool,
    ) -> AfterLookup {
        (path.lookup, path.is_looked_up) = (Lookup::Idle, true);
        if !answer.is_some_and(|it| path.turns.replace(it)) {
            return AfterLookup::Nothing;
        }
        self.latest.replace(path.turns.listed.clone());
        let kept = path.keep(self.last_proven);
        // What the dialer has sent here went nowhere, or to another network's address, and it
        // should not wait for a timeout.
        let is_unheard = has_ports && path.heard_from.is_none();
        let unlisted = (path.sent_to).filter(|it| is_unheard && !path.turns.lists(*it));
        let is_misled = unlisted.is_some_and(|it| !kept.contains(&it));
        if (path.is_stranded || is_misled) && has_route(&path.turns.listed) {
            AfterLookup::StartAfresh
        } else if unlisted.is_some() && path.unanswered > 1 {
            // The last network's address may yet answer, so its ports stay. Only a move's second port follows unasked.
            AfterLookup::MorePorts
        } else {
            AfterLookup::Nothing
        }
    }
}

impl PathAddresses {
    /// A new port sends to `server`, or has got no socket. `is_routed` if the route is the network's own.
    pub fn on_port(&mut self, server: Option<SocketAddr>, is_routed: bool) {
        server.inspect(|&it| self.turns.tried(it));
        self.sent_to = server.or(self.sent_to);
        self.is_stranded = !is_routed || server.is_none();
        self.unanswered = self.unanswered.saturating_add(1);
        if self.unanswered.is_power_of_two() && (self.is_stranded || self.unanswered > 1) {
            self.want_lookup();
        }
    }

    /// The path has a new name, and so no port yet.
    pub fn on_fresh_start(&mut self) {
        self.is_stranded = false;
    }

    /// Whether to look the name up now. Its answer goes to [`AddressBook::on_lookup`].
    pub fn take_lookup(&mut self) -> bool {
        let is_wanted = self.lookup == Lookup::Wanted;
        if is_wanted {
            self.lookup = Lookup::Running;
        }
        is_wanted
    }

    /// The addresses for a bridge, best first. Until its own lookup has ended, a path has only another network's.
    pub fn for_bridge(&self, is_native: impl Fn(SocketAddr) -> bool) -> Vec<SocketAddr> {
        let mut servers = self.turns.in_turn();
        servers.retain(|_| self.is_looked_up);
        servers.sort_by_key(|it| (Some(*it) != self.proven, !is_native(*it)));
        servers
    }

    /// Whether the last lookup gave this address.
    pub fn lists(&self, address: SocketAddr) -> bool {
        self.turns.lists(address)
    }

    pub fn heard_from(&self) -> Option<SocketAddr> {
        self.heard_from
    }

    /// Gives turns to the addresses that no lookup may take away, and returns them.
    fn keep(&mut self, last_proven: Option<SocketAddr>) -> Vec<SocketAddr> {
        let carried = last_proven.filter(|it| self.turns.may_reach(*it));
        let kept = Vec::from_iter(carried.into_iter().chain(self.proven));
        self.turns.keep(&kept);
        kept
    }

    /// Has [`Self::take_lookup`] ask for one, unless one is under way.
    pub fn want_lookup(&mut self) {
        if self.lookup == Lookup::Idle {
            self.lookup = Lookup::Wanted;
        }
    }
}

/// Addresses that take turns.
#[derive(Clone, Debug, Default)]
struct Turns {
    /// What the last lookup gave.
    listed: Vec<SocketAddr>,
    /// Those, and the ones that are kept. The one that has gone longest without a try is first.
    queue: Vec<SocketAddr>,
    /// The one that last answered. It gets the next try.
    answered: Option<SocketAddr>,
}

impl Turns {
    /// All of them, in the order to try them.
    fn in_turn(&self) -> Vec<SocketAddr> {
        let others = self.queue.iter().filter(|it| Some(**it) != self.answered);
        self.answered.iter().chain(others).copied().collect()
    }

    fn lists(&self, address: SocketAddr) -> bool {
        self.listed.contains(&address)
    }

    /// Whether another network's address is worth a try on this one. A private one is not if the
    /// name has only public ones here.
    fn may_reach(&self, address: SocketAddr) -> bool {
        !is_private(&address) || self.listed.is_empty() || self.listed.iter().any(is_private)
    }

    /// Gives these their turns too, whatever a lookup says, in place of those that were kept before.
    fn keep(&mut self, kept: &[SocketAddr]) {
        (self.queue).retain(|it| self.listed.contains(it) || kept.contains(it));
        for address in kept {
            if !self.queue.contains(address) {
                self.queue.push(*address);
            }
        }
    }

    fn tried(&mut self, address: SocketAddr) {
        self.answered = None;
        self.queue.sort_by_key(|it| *it == address);
    }

    fn answered(&mut self, address: SocketAddr) {
        self.answered = Some(address);
    }

    /// A handshake has failed, so an answer from its address counts for nothing.
    fn doubt(&mut self) {
        self.answered = None;
    }

    /// Takes a lookup's answer. New addresses come before known ones. True if there are any.
    fn replace(&mut self, answer: Vec<SocketAddr>) -> bool {
        let has_news = answer.iter().any(|it| !self.lists(*it));
        (self.queue).retain(|it| answer.contains(it) || !self.listed.contains(it));
        let new = Vec::from_iter(answer.iter().copied().filter(|it| !self.queue.contains(it)));
        self.queue.splice(..0, new);
        self.listed = answer;
        has_news
    }
}

fn is_private(address: &SocketAddr) -> bool {
    match address.ip() {
        IpAddr::V4(ip) => ip.is_private(),
        IpAddr::V6(ip) => ip.is_unique_local(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(list: &str) -> Vec<SocketAddr> {
        list.split(' ').map(|it| it.parse().unwrap()).collect()
    }

    #[test]
    fn a_private_address_is_left_behind_where_the_name_has_only_public_ones() {
        let last = parse("10.0.0.1:1 1.0.0.1:1");
        let mut addresses = Turns::default();
        assert!(addresses.may_reach(last[0]));
        addresses.replace(parse("10.0.0.2:1"));
        assert!(addresses.may_reach(last[0]) && addresses.may_reach(last[1]));
        addresses.replace(parse("1.0.0.2:1"));
        assert!(!addresses.may_reach(last[0]) && addresses.may_reach(last[1]));
    }

    #[test]
    fn a_lookup_does_not_cost_a_kept_address_its_turn() {
        let all = parse("10.0.0.1:1 10.0.0.2:1");
        let mut addresses = Turns::default();
        for turn in 0..4 {
            addresses.replace(all[..1].to_vec());
            addresses.keep(&all[1..]);
            assert_eq!(addresses.in_turn()[0], all[turn % 2]);
            addresses.tried(all[turn % 2]);
        }
        addresses.keep(&[]);
        assert_eq!(addresses.in_turn(), all[..1]);
    }

    #[test]
    fn every_address_gets_its_turn_however_often_the_name_is_looked_up() {
        let answer = parse("10.0.0.1:1 10.0.0.2:1 10.0.0.3:1");
        let mut addresses = Turns::default();
        for turn in 0..7 {
            assert_eq!(addresses.replace(answer.clone()), turn == 0);
            let next = addresses.in_turn()[0];
            assert_eq!(next, answer[turn % 3]);
            addresses.tried(next);
        }
        addresses.answered(answer[0]);
        assert_eq!(addresses.in_turn()[0], answer[0]);
    }
}
