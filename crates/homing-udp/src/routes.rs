//! Whether this machine has lost its way to phones. Linux drops a static route when its link flaps.
//!
//! A refused send does not show that, since anyone can write from an address that has no route, and
//! a private network may have no default route at all. So the way is lost only while there is no
//! default route, the last refused phone still has none, and a witness shows that a route has gone.
//! The witness is an address that was served, or the default route itself until one has been.
//!
//! No send need be refused, since a reverse-path filter drops the packets of phones that have no
//! route. So on a machine that phones write to, a witness that loses its route is enough.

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
    /// The witnesses that had no route at the last look, with no default route either.
    cut: Vec<Way>,
    /// When the latest of them lost its route, for as long as that counts.
    went: Option<Instant>,
}

impl Family {
    fn is_lost(&self) -> bool {
        self.refused.is_some() || self.went.is_some()
    }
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

    /// Takes the ways since the last look. It asks the kernel, in a few system calls.
    pub fn look(&mut self, ways: Ways) {
        self.judge(Instant::now(), ways, look_up);
    }

    pub fn is_lost(&self) -> bool {
        self.families.iter().any(Family::is_lost)
    }

    /// Up to two witnesses from each family in which the way is lost.
    pub fn lost(&self) -> impl Iterator<Item = IpAddr> {
        let lost = self.families.iter().filter(|it| it.is_lost());
        lost.flat_map(|it| it.cut.iter().take(2).map(|way| way.to))
    }

    /// Whether the kernel says that it has no route to an address.
    pub fn lacks(&self, to: IpAddr) -> bool {
        let source = self.sources[usize::from(to.is_ipv6())];
        matches!(source.and_then(|from| look_up(from, to)), Some(Err(_)))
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
            let latest = ways.refused[index].map(|way| (way, now)).or(family.refused);
            if latest.is_none() && !self.needs_witness {
                continue;
            }
            let to = NOWHERE[index];
            let route = |way: &Way| look_up(way.from.unwrap_or(source), way.to);
            let default_fault = |way: &Way| route(&Way { to, ..*way })?.err();
            let is_cut = |way: &Way| matches!(route(way), Some(Err(_)));
            let is_routed = |way: &Way| route(way) == Some(Ok(()));

            let anywhere = Way { from: None, to };
            family.had_default_route = family.had_default_route || is_routed(&anywhere);
            let default_went = |way: &Way| {
                family.had_default_route && default_fault(way) == Some(NoRoute::Missing)
            };
            let mut cut = Vec::from(family.served.clone());
            // A list of reserved networks may hide a default route.
            cut.retain(|it| is_cut(it) && default_fault(it).is_some());
            if is_idle {
                let refused = latest.map(|(way, _)| Way { to, ..way });
                cut.extend([anywhere].into_iter().chain(refused).find(default_went));
            }

            let mut missed = (family.cut.iter()).chain(family.refused.iter().map(|(way, _)| way));
            if self.needs_witness && cut.iter().any(|it| !family.cut.contains(it)) {
                family.went = Some(now);
            } else if cut.is_empty() || missed.any(is_routed) {
                family.went = None;
            }
            family.refused = latest.filter(|&(way, at)| {
                let is_lost = default_fault(&way).is_some_and(|fault| {
                    !cut.is_empty() || fault == NoRoute::Missing && !self.needs_witness
                });
                is_lost && is_cut(&way) && now - at < self.patience
            });

            // One of several private networks may be gone for good. Any wider loss counts anew at
            // the next look, since no refusal may come to renew it.
            let is_over = |at: &mut Instant| now - *at >= self.patience;
            let has_lapsed = family.refused.is_none() && family.went.take_if(is_over).is_some();
            if has_lapsed && (default_went(&anywhere) || cut.len() == family.served.len()) {
                cut.clear();
            }
            family.cut = cut;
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
            let is_named = routes.lost().next().is_some();
            assert!(is_named == routes.is_lost() || !routes.needs_witness);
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
    }

    #[test]
    fn a_route_that_goes_needs_no_refusal() {
        let (served, quiet): (Look, Look) = ((ALL, &[PHONE]), (&[], &[]));
        assert!(lost_after(&[served, quiet]));
        assert!(lost_by(NoRoute::Rejected, &[served, quiet]));
        assert!(lost_after(&[(ALL, &[]), quiet]), "it was idle");
        assert!(!lost_after(&[served, (&[DEFAULT], &[])]), "one is barred");
        assert!(!lost_after(&[served, (&[PHONE], &[])]));
        assert!(!lost_after(&[(ALL, &[]), quiet, (&[PHONE], &[PHONE])]));
        let narrow: Look = (&[PHONE], &[]);
        assert!(!lost_after(&[served, (ALL, &[STRAY]), quiet, narrow]));
        let backend = Routes::with_detour(address(0));
        assert!(!judge(backend, NoRoute::Missing, &[served, quiet]));
    }

    #[test]
    fn a_loss_counts_again_after_it_lapses_unless_only_one_private_network_went() {
        let lost = |before: &'static [u8], after: &'static [u8]| {
            [3, 4, 5].map(|seconds| {
                let mut looks: Vec<Look> = vec![(before, &[PHONE]), (before, &[MONITOR])];
                looks.resize(2 + seconds, (after, &[]));
                lost_after(&looks)
            })
        };
        assert_eq!(lost(ALL, &[MONITOR]), [true, false, true]);
        assert_eq!(lost(&[PHONE, MONITOR], &[]), [true, false, true]);
        assert_eq!(lost(&[PHONE, MONITOR], &[MONITOR]), [true, false, false]);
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
