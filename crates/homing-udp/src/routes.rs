//! Whether this machine has lost its way to phones. Linux drops a static route when its link flaps.
//!
//! A refused send does not show that, since anyone can write from an address that has no route, and
//! a private network may have no default route at all. So the way is lost only while there is no
//! default route, the last refused phone still has none, and those served before do not all have one.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::AddAssign;
use std::time::{Duration, Instant};

use crate::Envelope;

/// One for IPv4 and one for IPv6.
type ByFamily<T> = [T; 2];

/// Addresses that are kept for documentation, so that only a default route leads to them.
const NOWHERE: ByFamily<IpAddr> = [
    IpAddr::V4(Ipv4Addr::new(198, 51, 100, 251)),
    IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0xfffe, 0, 0, 0, 0, 1)),
];
/// How many of the addresses that it has served are remembered, so that a nearby monitor is not the only one.
const SERVED_KEPT: usize = 8;

/// What the kernel chooses a route by.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Way {
    from: Option<IpAddr>,
    to: IpAddr,
}

/// Where the latest datagrams went, and the latest that had no route.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Ways {
    served: ByFamily<Option<Way>>,
    refused: ByFamily<Option<Way>>,
}

impl Ways {
    pub(crate) fn note(&mut self, Envelope { from, to, .. }: Envelope, has_route: bool) {
        let (from, to) = (from.map(|it| it.to_canonical()), to.ip().to_canonical());
        let ways = match has_route {
            true => &mut self.served,
            false => &mut self.refused,
        };
        ways[usize::from(to.is_ipv6())] = Some(Way { from, to });
    }
}

impl AddAssign for Ways {
    fn add_assign(&mut self, later: Self) {
        self.served = [0, 1].map(|it| later.served[it].or(self.served[it]));
        self.refused = [0, 1].map(|it| later.refused[it].or(self.refused[it]));
    }
}

/// The routes from one public address.
#[derive(Debug)]
pub struct Routes {
    sources: ByFamily<Option<IpAddr>>,
    families: ByFamily<Family>,
    patience: Duration,
}

#[derive(Debug, Default)]
struct Family {
    served: VecDeque<Way>,
    /// The latest refusal and its time, for as long as the way is lost.
    refused: Option<(Way, Instant)>,
}

impl Routes {
    pub const LOOK_EVERY: Duration = Duration::from_millis(500);

    /// A node that stands aside sends nothing by which to see that it was wrong, so a refusal
    /// counts only for `patience`.
    pub fn new(public: IpAddr, patience: Duration) -> Self {
        let sources = match public.to_canonical() {
            ip @ IpAddr::V4(_) => [Some(ip), None],
            ip => [
                ip.is_unspecified().then_some(Ipv4Addr::UNSPECIFIED.into()),
                Some(ip),
            ],
        };
        Self {
            sources,
            families: Default::default(),
            patience,
        }
    }

    /// Takes the ways since the last look. After a refusal it asks the kernel, in a few system calls.
    pub fn look(&mut self, ways: Ways) {
        self.judge(Instant::now(), ways, look_up);
    }

    pub fn is_lost(&self) -> bool {
        self.families.iter().any(|it| it.refused.is_some())
    }

    fn judge(
        &mut self,
        now: Instant,
        ways: Ways,
        look_up: impl Fn(IpAddr, IpAddr) -> Option<NoRoute>,
    ) {
        for (index, Family { served, refused }) in self.families.iter_mut().enumerate() {
            let Some(source) = self.sources[index] else {
                continue;
            };
            if let Some(way) = ways.served[index] {
                served.retain(|it| *it != way);
                served.push_front(way);
                served.truncate(SERVED_KEPT);
            }
            let fault = |way: &Way| look_up(way.from.unwrap_or(source), way.to);
            let is_cut = |way: &Way| fault(way).is_some();
            let latest = ways.refused[index].map(|way| (way, now)).or(*refused);
            *refused = latest.filter(|&(way, at)| {
                let to = NOWHERE[index];
                let is_lost = match fault(&Way { to, ..way }) {
                    Some(NoRoute::Missing) if served.is_empty() => true,
                    // A list of reserved networks may hide a default route, so that takes a witness.
                    Some(_) => served.iter().any(is_cut),
                    None => false,
                };
                is_lost && is_cut(&way) && now - at < self.patience
            });
        }
    }
}

/// Why the kernel has no way to an address.
#[derive(Clone, Copy)]
pub(crate) enum NoRoute {
    Missing,
    /// Its route is of type `unreachable`, `blackhole` or `prohibit`.
    Rejected,
}

impl NoRoute {
    pub fn of(error: &io::Error) -> Option<Self> {
        match error.raw_os_error()? {
            libc::ENETUNREACH => Some(Self::Missing),
            libc::EHOSTUNREACH | libc::EINVAL | libc::EACCES => Some(Self::Rejected),
            _ => None,
        }
    }
}

/// Connecting a UDP socket looks its route up, and sends nothing. Nothing is wrong while the
/// machine lacks `from`: a floating address may be given back only to a node that is ready.
fn look_up(from: IpAddr, to: IpAddr) -> Option<NoRoute> {
    let socket = UdpSocket::bind((from, 0)).ok()?;
    NoRoute::of(&socket.connect(SocketAddr::new(to, 9)).err()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    const PHONE: u8 = 1;
    const STRAY: u8 = 2;
    const MONITOR: u8 = 3;
    /// The last byte of the address that tests the default route.
    const DEFAULT: u8 = 251;
    const ALL: &[u8] = &[PHONE, STRAY, MONITOR, DEFAULT];

    /// Looks are a second apart. Each has the hosts with a route, and those that were sent to.
    fn lost_after(looks: &[(&[u8], &[u8])]) -> bool {
        lost_by(NoRoute::Missing, looks)
    }

    fn lost_by(fault: NoRoute, looks: &[(&[u8], &[u8])]) -> bool {
        let mut routes = Routes::new([192, 0, 2, 1].into(), Duration::from_secs(3));
        let mut now = Instant::now();
        for (routed, sent) in looks {
            let mut ways = Ways::default();
            for host in *sent {
                let envelope = Envelope::to(([10, 0, 0, *host], 1).into());
                ways.note(envelope, routed.contains(host));
            }
            now += Duration::from_secs(1);
            routes.judge(now, ways, |_, to| {
                let is_routed = matches!(to, IpAddr::V4(to) if routed.contains(&to.octets()[3]));
                (!is_routed).then_some(fault)
            });
        }
        routes.is_lost()
    }

    #[test]
    fn the_way_is_lost_from_a_refusal_without_a_default_route() {
        assert!(lost_after(&[(ALL, &[PHONE]), (&[], &[STRAY]), (&[], &[])]));
        assert!(lost_after(&[(&[], &[PHONE])]), "it started without one");
        assert!(lost_after(&[(&[PHONE], &[PHONE]), (&[], &[PHONE])]));
        let near: &[u8] = &[MONITOR];
        let both: &[u8] = &[PHONE, MONITOR];
        assert!(lost_after(&[(ALL, &[PHONE]), (near, both), (near, near)]));
        assert!(!lost_after(&[(ALL, &[PHONE]), (&[], &[])]), "none needs it");
    }

    #[test]
    fn a_stray_source_does_not_count_against_a_machine_that_reaches_its_phones() {
        let private: &[u8] = &[PHONE];
        assert!(!lost_after(&[(&[DEFAULT], &[STRAY])]));
        assert!(!lost_after(&[(private, &[PHONE]), (private, &[STRAY])]));
        assert!(!lost_after(&[(ALL, &[PHONE]), (private, &[STRAY])]));
        assert!(!lost_after(&[(private, &[STRAY]), (private, &[PHONE])]));
    }

    #[test]
    fn a_rejecting_route_counts_once_it_cuts_off_a_phone_that_was_served() {
        let lost = |looks| lost_by(NoRoute::Rejected, looks);
        assert!(lost(&[(ALL, &[PHONE]), (&[], &[PHONE])]));
        assert!(!lost(&[(&[PHONE], &[STRAY])]));
        assert!(!lost(&[(ALL, &[PHONE]), (&[PHONE], &[STRAY])]));
    }

    #[test]
    fn the_loss_ends_with_any_route_to_the_phone_or_else_lapses() {
        let lost: (&[u8], &[u8]) = (&[], &[PHONE]);
        assert!(!lost_after(&[(ALL, &[PHONE]), lost, (ALL, &[])]));
        assert!(!lost_after(&[(ALL, &[STRAY]), lost, (&[PHONE], &[])]));
        assert!(!lost_after(&[lost, (&[], &[]), (&[], &[]), (&[], &[])]));
        assert!(lost_after(&[lost; 5]));
    }
}
