//! Whether this machine has lost its way to phones. Linux drops a static route when its link flaps.
//!
//! A refused send does not show that, since anyone can write from an address that has no route, and
//! a private network may have no default route at all. So the way is lost only while a default route
//! that should be there is missing, and a send has been refused for want of it.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::Duration;

/// One for IPv4 and one for IPv6.
pub type ByFamily<T> = [T; 2];

/// Addresses that are kept for documentation, so that only a default route leads to them.
const NOWHERE: ByFamily<IpAddr> = [
    IpAddr::V4(Ipv4Addr::new(198, 51, 100, 251)),
    IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0xfffe, 0, 0, 0, 0, 1)),
];

/// The default routes from one public address.
#[derive(Debug)]
pub struct DefaultRoutes {
    sources: ByFamily<Option<IpAddr>>,
    families: ByFamily<Family>,
}

#[derive(Debug, Default)]
struct Family {
    is_expected: bool,
    is_lost: bool,
    unrouted: u64,
}

impl DefaultRoutes {
    pub const LOOK_EVERY: Duration = Duration::from_millis(500);

    pub fn from(public: IpAddr) -> Self {
        let sources = match public.to_canonical() {
            ip @ IpAddr::V4(_) => [Some(ip), None],
            ip => [
                ip.is_unspecified().then_some(Ipv4Addr::UNSPECIFIED.into()),
                Some(ip),
            ],
        };
        let families = Default::default();
        Self { sources, families }
    }

    /// Asks the kernel, which takes a few system calls. `unrouted` is the sum so far of
    /// [`Sent::unrouted`](crate::Sent::unrouted). A route is expected once it has been seen, or if `expected` says so.
    pub fn look(&mut self, unrouted: ByFamily<u64>, expected: ByFamily<bool>) {
        for (index, family) in self.families.iter_mut().enumerate() {
            let route = self.sources[index].and_then(|it| has_route(it, NOWHERE[index]));
            family.is_expected |= expected[index];
            family.note(route, unrouted[index]);
        }
    }

    pub fn is_lost(&self) -> bool {
        self.families.iter().any(|it| it.is_lost)
    }
}

impl Family {
    fn note(&mut self, route: Option<bool>, unrouted: u64) {
        let is_refused = std::mem::replace(&mut self.unrouted, unrouted) != unrouted;
        self.is_expected |= route == Some(true);
        self.is_lost = route == Some(false) && self.is_expected && (self.is_lost || is_refused);
    }
}

/// Connecting a UDP socket looks its route up, and sends nothing. There is no answer while the
/// machine lacks `from`: a floating address may be given back only to a node that is ready.
/// Nor is there one if a route rejects `to`, as a list of reserved networks does.
fn has_route(from: IpAddr, to: IpAddr) -> Option<bool> {
    let socket = UdpSocket::bind((from, 0)).ok()?;
    match socket.connect(SocketAddr::new(to, 9)) {
        Ok(()) => Some(true),
        Err(error) => (error.kind() == ErrorKind::NetworkUnreachable).then_some(false),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lost_after(looks: &[(Option<bool>, u64)]) -> bool {
        let mut family = Family::default();
        (looks.iter()).for_each(|&(route, unrouted)| family.note(route, unrouted));
        family.is_lost
    }

    #[test]
    fn the_way_is_lost_from_a_refusal_without_the_route_until_the_route_is_back() {
        let (there, gone) = (Some(true), Some(false));
        assert!(lost_after(&[(there, 0), (gone, 1), (gone, 1)]));
        assert!(!lost_after(&[(there, 0), (gone, 1), (there, 2)]));
        assert!(!lost_after(&[(there, 5), (gone, 5)]), "no phone needs it");
        assert!(!lost_after(&[(there, 0), (there, 1000)]), "some have none");
        assert!(!lost_after(&[(gone, 0), (gone, 1000)]), "a private network");
        assert!(
            !lost_after(&[(there, 0), (None, 1)]),
            "the address has moved"
        );
    }
}
