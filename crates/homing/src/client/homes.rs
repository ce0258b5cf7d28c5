//! Where each open session has been heard.
//!
//! A session lives in one fleet, but a name may list several, or another on each network. Only an
//! answer shows that an address leads to a session. See `journal/a-home-for-each-session.md`.

use std::net::{IpAddr, SocketAddr};

use homing_quic::Dialer;
use homing_quic::dialer::SessionNumber;

/// How many of each kind a session remembers.
const MOST_ADDRESSES: usize = 4;

#[derive(Default)]
pub(super) struct Homes(Vec<Home>);

struct Home {
    session: SessionNumber,
    /// The latest is first.
    heard: Vec<SocketAddr>,
    /// The other family's addresses that were listed with its first, for a network that has only that family.
    kin: Vec<SocketAddr>,
    /// Its last bridge, if those have a name of their own.
    bridge: Option<SocketAddr>,
}

impl Homes {
    /// `listed` is what the name gives on the network that it was heard on.
    pub fn hear(&mut self, session: SessionNumber, address: SocketAddr, listed: &[SocketAddr]) {
        let home = self.entry(session);
        if home.heard.is_empty() && listed.contains(&address) {
            let kin = listed.iter().filter(|it| it.is_ipv6() != address.is_ipv6());
            home.kin = kin.take(MOST_ADDRESSES).copied().collect();
        }
        if home.heard.first() != Some(&address) {
            home.heard.retain(|it| *it != address);
            home.heard.truncate(MOST_ADDRESSES - 1);
            home.heard.insert(0, address);
        }
    }

    pub fn hear_by_bridge(&mut self, session: SessionNumber, bridge: SocketAddr) {
        self.entry(session).bridge = Some(bridge);
    }

    pub fn heard(&self, session: SessionNumber) -> &[SocketAddr] {
        let home = self.0.iter().find(|it| it.session == session);
        home.map_or(&[], |it| &it.heard)
    }

    /// Where the newest session was heard, and its bridge.
    pub fn newest(&self, dialer: &Dialer) -> (&[SocketAddr], Option<SocketAddr>) {
        let sessions = self.0.iter().filter(|it| !dialer.is_dialing(it.session));
        let home = sessions.max_by_key(|it| it.session);
        home.map_or((&[], None), |it| (&it.heard, it.bridge))
    }

    /// The sessions' addresses that are worth a try on a network whose resolver gives `listed`. A
    /// private one is not if that gives only public ones, since it belongs to the network that was left.
    pub fn worth_trying(&self, listed: &[SocketAddr]) -> Vec<SocketAddr> {
        let is_outside = !listed.is_empty() && !listed.iter().any(is_private);
        let all = self.0.iter().flat_map(|it| {
            // What a network lists beside a session's own address is as likely to be its fleet's.
            let is_abroad = !it.heard.iter().any(|heard| listed.contains(heard));
            (it.heard.iter()).chain(it.kin.iter().filter(move |_| is_abroad))
        });
        Vec::from_iter(all.filter(|it| !(is_outside && is_private(it))).copied())
    }

    pub fn forget_ended(&mut self, dialer: &Dialer) {
        self.0.retain(|home| {
            (dialer.session(home.session)).is_some_and(|it| it.close_reason().is_none())
        });
    }

    fn entry(&mut self, session: SessionNumber) -> &mut Home {
        let place = self.0.iter().position(|it| it.session == session);
        let place = place.unwrap_or_else(|| {
            self.0.reserve_exact(1);
            self.0.push(Home {
                session,
                heard: Vec::new(),
                kin: Vec::new(),
                bridge: None,
            });
            self.0.len() - 1
        });
        &mut self.0[place]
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
        list.split_whitespace()
            .map(|it| it.parse().unwrap())
            .collect()
    }

    #[test]
    fn a_session_takes_along_the_addresses_that_may_work_on_the_next_network() {
        for (first, next, expected) in [
            ("1.0.0.1:1 [1::]:1", "[2::]:1", "1.0.0.1:1 [1::]:1"),
            ("1.0.0.1:1 [1::]:1", "1.0.0.1:1", "1.0.0.1:1"),
            ("1.0.0.1:1 1.0.0.2:1", "1.0.0.3:1", "1.0.0.1:1"),
            ("10.0.0.1:1", "10.0.0.2:1", "10.0.0.1:1"),
            ("10.0.0.1:1", "", "10.0.0.1:1"),
            ("10.0.0.1:1", "1.0.0.1:1", ""),
        ] {
            let (mut homes, first) = (Homes::default(), parse(first));
            homes.hear(SessionNumber(0), first[0], &first);
            assert_eq!(homes.worth_trying(&parse(next)), parse(expected));
        }
    }
}
