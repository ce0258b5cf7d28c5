//! Whether this machine has lost its way to phones. Linux drops a static route when its link flaps.
//!
//! A refused send does not show that, since anyone can write from an address that has no route, and
//! a private network may have no default route at all. So the way is lost only while there is no
//! default route, the last refused phone still has none, and a witness shows that a route has gone.
//! The witness is an address that was served, or the default route itself until one has been.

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
        // Without its scope it would seem to have no route.
        if matches!(to, IpAddr::V6(to) if to.is_unicast_link_local()) {
            return;
        }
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
    needs_witness: bool,
}

#[derive(Debug, Default)]
struct Family {
    had_default_route: bool,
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
            needs_witness: true,
        }
    }

    /// For a node that a false alarm costs only a detour. A missing route needs no witness, and a
    /// refusal never lapses.
    pub fn with_detour(public: IpAddr) -> Self {
        Self {
            needs_witness: false,
            ..Self::new(public, Duration::MAX)
        }
    }

    /// Takes the ways since the last look. While idle or refused it asks the kernel, in a few system calls.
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
        look_up: impl Fn(IpAddr, IpAddr) -> Option<Result<(), NoRoute>>,
    ) {
        for (family, way) in self.families.iter_mut().zip(ways.served) {
            if let Some(way) = way {
                family.served.retain(|it| *it != way);
                family.served.push_front(way);
                family.served.truncate(SERVED_KEPT);
            }
        }
        let is_idle = self.families.iter().all(|it| it.served.is_empty());
        for (index, family) in self.families.iter_mut().enumerate() {
            let Some(source) = self.sources[index] else {
                continue;
            };
            let to = NOWHERE[index];
            family.had_default_route =
                is_idle && (family.had_default_route || look_up(source, to) == Some(Ok(())));
            let fault = |way: &Way| look_up(way.from.unwrap_or(source), way.to)?.err();
            let is_cut = |way: &Way| fault(way).is_some();
            let latest = ways.refused[index].map(|way| (way, now)).or(family.refused);
            family.refused = latest.filter(|&(way, at)| {
                let is_lost = match fault(&Way { to, ..way }) {
                    Some(NoRoute::Missing) if family.had_default_route || !self.needs_witness => {
                        true
                    }
                    // A list of reserved networks may hide a default route.
                    Some(_) => family.served.iter().any(is_cut),
                    None => false,
                };
                is_lost && is_cut(&way) && now - at < self.patience
            });
        }
    }
}

/// Why the kernel has no way to an address.
#[derive(Clone, Copy, PartialEq)]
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

/// Connecting a UDP socket looks its route up, and sends nothing. There is no answer while the
/// machine lacks `from`: a floating address may be given back only to a node that is ready.
fn look_up(from: IpAddr, to: IpAddr) -> Option<Result<(), NoRoute>> {
    let socket = UdpSocket::bind((from, 0)).ok()?;
    match socket.connect(SocketAddr::new(to, 9)) {
        Ok(()) => Some(Ok(())),
        Err(error) => NoRoute::of(&error).map(Err),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PHONE: u8 = 1;
    const STRAY: u8 = 2;
    const MONITOR: u8 = 3;
    /// The last byte of the address that tests the default route.
    const DEFAULT: u8 = 251;
    /// These have IPv6 addresses.
    const PHONE6: u8 = 101;
    const STRAY6: u8 = 102;
    const LINK_LOCAL: u8 = 103;
    const DEFAULT6: u8 = 104;
    /// Among the routed, it says that the machine lacks its public address.
    const MOVED: u8 = 200;
    const ALL: &[u8] = &[PHONE, STRAY, MONITOR, DEFAULT];
    const ALL6: &[u8] = &[PHONE6, STRAY6, DEFAULT6];

    /// Looks are a second apart. Each has the hosts with a route, and those that were sent to.
    type Looks<'a> = &'a [Look<'a>];
    type Look<'a> = (&'a [u8], &'a [u8]);

    fn address(host: u8) -> IpAddr {
        match host {
            DEFAULT => NOWHERE[0],
            DEFAULT6 => NOWHERE[1],
            PHONE6 | STRAY6 => [0xfd00, 0, 0, 0, 0, 0, 0, u16::from(host)].into(),
            LINK_LOCAL => [0xfe80, 0, 0, 0, 0, 0, 0, 1].into(),
            _ => [10, 0, 0, host].into(),
        }
    }

    fn lost_after(looks: Looks) -> bool {
        lost_by(NoRoute::Missing, looks)
    }

    fn lost_by(fault: NoRoute, looks: Looks) -> bool {
        let routes = Routes::new(Ipv6Addr::UNSPECIFIED.into(), Duration::from_secs(3));
        judge(routes, fault, looks)
    }

    fn judge(mut routes: Routes, fault: NoRoute, looks: Looks) -> bool {
        let mut now = Instant::now();
        for (routed, sent) in looks {
            let mut ways = Ways::default();
            for host in *sent {
                let has_route = routed.contains(host) || *host == LINK_LOCAL;
                ways.note(Envelope::to((address(*host), 1).into()), has_route);
            }
            now += Duration::from_secs(1);
            routes.judge(now, ways, |_, to| {
                let is_routed = routed.iter().any(|it| address(*it) == to);
                (!routed.contains(&MOVED)).then_some(is_routed.then_some(()).ok_or(fault))
            });
        }
        routes.is_lost()
    }

    #[test]
    fn the_way_is_lost_from_a_refusal_without_a_default_route() {
        assert!(lost_after(&[(ALL, &[PHONE]), (&[], &[STRAY]), (&[], &[])]));
        assert!(lost_after(&[(ALL, &[]), (&[], &[PHONE])]), "it was idle");
        assert!(lost_after(&[(ALL6, &[PHONE6]), (ALL, &[PHONE, PHONE6])]));
        assert!(lost_after(&[(ALL6, &[]), (&[], &[PHONE6])]));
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
        assert!(!lost_after(&[(private, &[]), (private, &[STRAY])]), "idle");
    }

    #[test]
    fn a_stray_source_does_not_count_in_a_family_that_the_machine_does_not_route() {
        assert!(!lost_after(&[(ALL, &[PHONE]), (ALL, &[STRAY6])]));
        assert!(!lost_after(&[(ALL6, &[PHONE6]), (ALL6, &[STRAY])]));
        assert!(!lost_after(&[(ALL, &[]), (ALL, &[STRAY6])]), "idle");
        assert!(!lost_after(&[(ALL6, &[]), (ALL, &[PHONE, STRAY6])]));
        assert!(!lost_after(&[(ALL, &[LINK_LOCAL]), (ALL, &[STRAY6])]));
    }

    #[test]
    fn nothing_is_concluded_while_the_public_address_has_moved() {
        let moved: &[u8] = &[MOVED];
        assert!(!lost_after(&[(ALL, &[PHONE]), (moved, &[PHONE])]));
        assert!(!lost_after(&[
            (ALL, &[PHONE]),
            (&[], &[PHONE]),
            (moved, &[])
        ]));
        assert!(!lost_after(&[(moved, &[]), (ALL, &[STRAY6])]));
        let (elsewhere, phone) = (IpAddr::from([192, 0, 2, 77]), address(PHONE));
        // A machine may be set to bind any address.
        let can_bind = UdpSocket::bind((elsewhere, 0)).is_ok();
        assert!(can_bind || look_up(elsewhere, phone).is_none());
    }

    #[test]
    fn a_node_with_a_detour_needs_a_witness_only_for_a_rejecting_route() {
        let lost = |fault, looks| judge(Routes::with_detour(address(0)), fault, looks);
        let near: &[u8] = &[MONITOR];
        let looks: Looks = &[(ALL, near), (near, &[PHONE])];
        assert!(lost(NoRoute::Missing, looks));
        assert!(
            lost(NoRoute::Missing, &looks[1..]),
            "it started without one"
        );
        assert!(!lost(NoRoute::Rejected, looks));
        assert!(!lost(NoRoute::Missing, &[(&[DEFAULT], &[STRAY])]));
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
        let (served, quiet): (Look, Look) = ((ALL, &[PHONE]), (&[], &[]));
        assert!(!lost_after(&[served, lost, quiet, quiet, quiet]));
        assert!(lost_after(&[served, lost, lost, lost, lost, lost]));
    }
}
