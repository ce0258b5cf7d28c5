//! Whether this machine has lost its way to phones. Linux drops a static route when its link flaps.
//!
//! A refused send does not show that, since anyone can write from an address that has no route, and
//! a private network may have no default route at all. So the way is lost only while there is no
//! default route, the last refused phone still has none, and a witness shows that a route has gone.
//! The witness is an address that was served, or the default route itself until one has been.
//!
//! Phones may not need a route that has gone, so its loss counts only for a while after a sign that
//! they do. A refusal is such a sign. Where none may come, the loss itself is one: IPv4's
//! reverse-path filter drops the packets of phones that have no route, and a machine that reaches
//! nobody may get no packets at all. That sign repeats only while the machine reaches nothing beyond
//! its own subnets, in either family.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::ops::AddAssign;
use std::time::{Duration, Instant};
use std::{fs, io};

use crate::Envelope;
use crate::sys::set_option;

/// One for IPv4 and one for IPv6.
type ByFamily<T> = [T; 2];

/// Addresses that are kept for documentation, so that only a default route leads to them.
const NOWHERE: ByFamily<IpAddr> = [
    IpAddr::V4(Ipv4Addr::new(198, 51, 100, 251)),
    IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0xfffe, 0, 0, 0, 0, 1)),
];
/// How many of the addresses that it has served are remembered, so that a nearby monitor is not the only one.
const SERVED_KEPT: usize = 8;
/// How many of the machine's addresses a route is looked up from.
const SOURCES_TRIED: usize = 32;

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
    /// When their loss began to count with no refusal, for as long as it does.
    went: Option<Instant>,
}

impl Family {
    fn is_lost(&self) -> bool {
        self.refused.is_some() || self.went.is_some()
    }
}

/// How far the default routes and the routes to served addresses still lead.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reach {
    Nobody,
    OwnSubnets,
    Beyond,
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
        self.judge(Instant::now(), ways, &Linux);
    }

    pub fn is_lost(&self) -> bool {
        self.families.iter().any(Family::is_lost)
    }

    /// Up to two witnesses from each family in which the way is lost.
    pub fn lost(&self) -> impl Iterator<Item = IpAddr> {
        let lost = self.families.iter().filter(|it| it.is_lost());
        lost.flat_map(|it| it.cut.iter().take(2).map(|way| way.to))
    }

    /// Whether the kernel has no route to an address from any source that a reply may have. Rules
    /// may choose a route by its source, so this takes the machine's `own` addresses.
    pub fn lacks(&self, to: IpAddr, own: &[IpAddr]) -> bool {
        self.lacks_by(&Linux, to, own)
    }

    fn lacks_by(&self, kernel: &impl Kernel, to: IpAddr, own: &[IpAddr]) -> bool {
        let index = usize::from(to.is_ipv6());
        let used = self.families[index].served.iter().filter_map(|it| it.from);
        let own = own.iter().filter(|it| it.is_ipv6() == to.is_ipv6());
        let sources =
            (self.sources[index].into_iter().chain(used)).chain(own.copied().take(SOURCES_TRIED));
        let mut routes = sources.filter_map(|it| kernel.look_up(it, to)).peekable();
        routes.peek().is_some() && routes.all(|it| it.is_err())
    }

    /// Also notes which families have a default route.
    fn survey(&mut self, kernel: &impl Kernel) -> Reach {
        let mut reach = Reach::Nobody;
        for (index, family) in self.families.iter_mut().enumerate() {
            let Some(source) = self.sources[index] else {
                continue;
            };
            let is_routed = |&(from, to): &_| kernel.look_up(from, to) == Some(Ok(()));
            let served = (family.served.iter()).map(|it| (it.from.unwrap_or(source), it.to));
            let mut sources = served.clone().map(|(from, _)| from).chain([source]);
            if sources.any(|from| is_routed(&(from, NOWHERE[index]))) {
                (family.had_default_route, reach) = (true, Reach::Beyond);
                continue;
            }
            for (from, to) in served.filter(is_routed) {
                reach = match kernel.is_nearby(from, to) {
                    true => reach.max(Reach::OwnSubnets),
                    false => Reach::Beyond,
                };
            }
        }
        reach
    }

    fn judge(&mut self, now: Instant, ways: Ways, kernel: &impl Kernel) {
        for (family, way) in self.families.iter_mut().zip(ways.served) {
            if let Some(way) = way {
                family.served.retain(|it| *it != way);
                family.served.push_front(way);
                family.served.truncate(SERVED_KEPT);
            }
        }
        let is_idle = self.families.iter().all(|it| it.served.is_empty());
        let reach = (self.needs_witness && !is_idle).then(|| self.survey(kernel));
        for (index, family) in self.families.iter_mut().enumerate() {
            let Some(source) = self.sources[index] else {
                continue;
            };
            let latest = ways.refused[index].map(|way| (way, now)).or(family.refused);
            if latest.is_none() && !self.needs_witness {
                continue;
            }
            let to = NOWHERE[index];
            let route = |way: &Way| kernel.look_up(way.from.unwrap_or(source), way.to);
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

            // A subnet's route returns with its link, and says nothing of the others.
            let is_restored =
                |way: &Way| is_routed(way) && !kernel.is_nearby(way.from.unwrap_or(source), way.to);
            let mut missed = (family.cut.iter()).chain(family.refused.iter().map(|(way, _)| way));
            let is_back = missed.any(is_restored);
            family.refused = latest.filter(|&(way, at)| {
                let is_lost = default_fault(&way).is_some_and(|fault| {
                    !cut.is_empty() || fault == NoRoute::Missing && !self.needs_witness
                });
                is_lost && is_cut(&way) && now - at < self.patience
            });

            let is_stranded = reach == Some(Reach::Nobody);
            let needs_no_refusal = self.needs_witness
                && !cut.is_empty()
                && (is_stranded || source.is_ipv4() && kernel.filters_ipv4());
            let repeats =
                is_stranded || reach == Some(Reach::OwnSubnets) && family.had_default_route;
            family.went = match family.went {
                _ if !needs_no_refusal => None,
                _ if cut.iter().any(|it| !family.cut.contains(it)) => Some(now),
                Some(at) if is_back || family.refused.is_none() && now - at >= self.patience => {
                    None
                }
                went => went.or(repeats.then_some(now)),
            };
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

trait Kernel {
    /// There is no answer while the machine lacks `from`: a floating address may be given back only
    /// to a node that is ready.
    fn look_up(&self, from: IpAddr, to: IpAddr) -> Option<Result<(), NoRoute>>;
    /// Whether an address is known to need no gateway.
    fn is_nearby(&self, from: IpAddr, to: IpAddr) -> bool;
    /// Whether any link may have the reverse-path filter on.
    fn filters_ipv4(&self) -> bool;
}

/// Connecting a UDP socket looks its route up, and sends nothing.
struct Linux;

impl Kernel for Linux {
    fn look_up(&self, from: IpAddr, to: IpAddr) -> Option<Result<(), NoRoute>> {
        let socket = UdpSocket::bind((from, 0)).ok()?;
        match socket.connect(SocketAddr::new(to, 9)) {
            Ok(()) => Some(Ok(())),
            Err(error) => NoRoute::of(&error).map(Err),
        }
    }

    fn is_nearby(&self, from: IpAddr, to: IpAddr) -> bool {
        let connect = || {
            let socket = UdpSocket::bind((from, 0))?;
            set_option(&socket, libc::SOL_SOCKET, libc::SO_DONTROUTE, 1)?;
            socket.connect(SocketAddr::new(to, 9))
        };
        // IPv6 ignores the option.
        to.is_ipv4() && connect().is_ok()
    }

    fn filters_ipv4(&self) -> bool {
        let Ok(links) = fs::read_dir("/proc/sys/net/ipv4/conf") else {
            return true;
        };
        let mut links = links.flatten().filter(|it| it.file_name() != "default");
        links.any(|it| fs::read(it.path().join("rp_filter")).is_ok_and(|mode| mode != b"0\n"))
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
    const LOOPBACK6: u8 = 105;
    /// Among the routed, it is an address of the machine from which every host has a route.
    const MANAGEMENT: u8 = 199;
    /// Among the routed, it says that the machine lacks its public address.
    const MOVED: u8 = 200;
    const PUBLIC: ByFamily<IpAddr> = [
        IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)),
        IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 1, 0, 0, 0, 0, 1)),
    ];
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
            LOOPBACK6 => Ipv6Addr::LOCALHOST.into(),
            _ => [10, 0, 0, host].into(),
        }
    }

    #[derive(Clone, Copy)]
    struct Machine<'a> {
        routed: &'a [u8],
        fault: NoRoute,
        filters: bool,
        /// Only packets from `PUBLIC` have routes.
        by_source: bool,
    }

    impl Kernel for Machine<'_> {
        fn look_up(&self, from: IpAddr, to: IpAddr) -> Option<Result<(), NoRoute>> {
            let is_routed = self.routed.iter().any(|it| address(*it) == to)
                && (!self.by_source || PUBLIC.contains(&from))
                || from == address(MANAGEMENT) && self.routed.contains(&MANAGEMENT);
            (!self.routed.contains(&MOVED)).then_some(is_routed.then_some(()).ok_or(self.fault))
        }

        fn is_nearby(&self, _: IpAddr, to: IpAddr) -> bool {
            to == address(MONITOR) || to.is_loopback() && Linux.is_nearby(to, to)
        }

        fn filters_ipv4(&self) -> bool {
            self.filters
        }
    }

    impl Machine<'_> {
        fn look(&self, routes: &mut Routes, now: Instant, sent: &[u8]) {
            let mut ways = Ways::default();
            for host in sent {
                let has_route = self.routed.contains(host) || *host == LINK_LOCAL;
                let mut envelope = Envelope::to((address(*host), 1).into());
                envelope.from = Some(PUBLIC[usize::from(envelope.to.is_ipv6())]);
                ways.note(envelope, has_route);
            }
            routes.judge(now, ways, self);
            let is_named = routes.lost().next().is_some();
            assert!(is_named == routes.is_lost() || !routes.needs_witness);
        }
    }

    fn balancer() -> Routes {
        Routes::new(Ipv6Addr::UNSPECIFIED.into(), Duration::from_secs(3))
    }

    fn lost_after(looks: Looks) -> bool {
        lost_by(NoRoute::Missing, looks)
    }

    fn lost_by(fault: NoRoute, looks: Looks) -> bool {
        judge(balancer(), fault, looks)
    }

    fn judge(mut routes: Routes, fault: NoRoute, looks: Looks) -> bool {
        let mut now = Instant::now();
        for (routed, sent) in looks {
            now += Duration::from_secs(1);
            let machine = Machine {
                routed,
                fault,
                filters: true,
                by_source: false,
            };
            machine.look(&mut routes, now, sent);
        }
        routes.is_lost()
    }

    /// A balancer has every route and serves some hosts. Then come `changes`, the last of which stays.
    /// Each look from that one on gives an `x` if the way is lost.
    fn verdicts<'a>(mut machine: Machine<'a>, served: &'a [u8], changes: Looks<'a>) -> String {
        let (mut routes, start) = (balancer(), Instant::now());
        let before = [&[][..]].into_iter().chain(served.chunks(1));
        let mut looks: Vec<Look> = before.map(|it| (machine.routed, it)).collect();
        looks.extend(changes);
        let last = looks.len() - 1;
        looks.resize(last + 9, (looks[last].0, &[]));
        let verdicts = (0..).zip(looks).map(|(second, (routed, sent))| {
            machine.routed = routed;
            machine.look(&mut routes, start + Duration::from_secs(second), sent);
            if routes.is_lost() { 'x' } else { '.' }
        });
        verdicts.collect::<String>().split_off(last)
    }

    #[test]
    fn a_loss_counts_only_after_a_sign_that_phones_need_the_route() {
        const NEVER: &str = ".........";
        const ONCE: &str = "xxx......";
        const REPEATS: &str = "xxx.xxx.x";
        const DOWN: Look = (&[], &[]);
        // Who was served, what changes, and the verdicts without the filter and with it.
        let table: &[(&[u8], Looks, [&str; 2])] = &[
            // One family goes.
            (&[], &[(ALL, &[])], [NEVER, NEVER]),
            (&[PHONE], &[(ALL, &[])], [NEVER, NEVER]),
            (&[PHONE6], &[(ALL, &[])], [NEVER, NEVER]),
            (&[PHONE6, PHONE], &[(ALL, &[])], [NEVER, NEVER]),
            (&[PHONE6, PHONE], &[(&[PHONE], &[])], [NEVER, NEVER]),
            (&[PHONE6, MONITOR], &[(&[MONITOR], &[])], [NEVER, NEVER]),
            (&[], &[(ALL6, &[])], [NEVER, ONCE]),
            (&[PHONE], &[(ALL6, &[])], [NEVER, ONCE]),
            (&[PHONE6], &[(ALL6, &[])], [NEVER, NEVER]),
            (&[PHONE6, PHONE], &[(ALL6, &[])], [NEVER, ONCE]),
            // A reply is refused in it.
            (&[PHONE6, PHONE], &[(ALL, &[PHONE6])], [ONCE, ONCE]),
            (&[PHONE6, PHONE], &[(ALL6, &[PHONE])], [ONCE, ONCE]),
            // Both go.
            (&[], &[DOWN], [NEVER, ONCE]),
            (&[PHONE], &[DOWN], [REPEATS, REPEATS]),
            (&[PHONE6], &[DOWN], [REPEATS, REPEATS]),
            (&[PHONE6], &[(ALL, &[]), DOWN], [REPEATS, REPEATS]),
            (&[PHONE6, PHONE], &[(ALL, &[]), DOWN], [REPEATS, REPEATS]),
            // A link flaps, and some routes return.
            (&[PHONE6, PHONE], &[DOWN, (ALL, &[])], [NEVER, NEVER]),
            (&[PHONE6, PHONE], &[DOWN, (ALL6, &[])], [NEVER, "xx......."]),
            (
                &[MONITOR, PHONE],
                &[DOWN, (&[MONITOR], &[])],
                [NEVER, "xx.xxx.xx"],
            ),
            (&[STRAY, PHONE], &[DOWN, (&[PHONE], &[])], [NEVER, NEVER]),
            // Narrower routes replace the default one.
            (&[PHONE], &[(&[PHONE], &[])], [NEVER, NEVER]),
            (&[STRAY, PHONE], &[(&[PHONE], &[])], [NEVER, ONCE]),
        ];
        let all = [ALL, ALL6].concat();
        for row @ &(served, changes, expected) in table {
            for (filters, expected) in [false, true].into_iter().zip(expected) {
                // A route that is chosen by source is seen only in a family that has served somebody.
                let is_seen = |host: &u8| {
                    (served.iter()).any(|it| address(*it).is_ipv6() == address(*host).is_ipv6())
                };
                let sees_all =
                    !served.is_empty() && changes.iter().flat_map(|it| it.0).all(is_seen);
                for by_source in [false, sees_all] {
                    let machine = Machine {
                        routed: &all,
                        fault: NoRoute::Missing,
                        filters,
                        by_source,
                    };
                    let seen = verdicts(machine, served, changes);
                    assert_eq!(seen, expected, "{row:?}, {filters}, {by_source}");
                }
            }
        }
    }

    #[test]
    fn a_route_is_lacking_only_if_no_source_has_it() {
        for (phone, own_family, other_family) in [(PHONE, ALL, ALL6), (PHONE6, ALL6, ALL)] {
            for by_source in [false, true] {
                let with = |routed| Machine {
                    routed,
                    fault: NoRoute::Missing,
                    filters: false,
                    by_source,
                };
                let (mut veteran, restarted) = (balancer(), balancer());
                with(own_family).look(&mut veteran, Instant::now(), &[phone]);
                for (routes, own) in [(veteran, &[][..]), (restarted, &PUBLIC)] {
                    let lacks = |routed| routes.lacks_by(&with(routed), address(phone), own);
                    let seen = [own_family, other_family, &[MOVED]].map(lacks);
                    assert_eq!(seen, [false, true, false], "{phone}, {by_source}, {own:?}");
                }
            }
        }
    }

    /// It has every route, and no filter.
    const WHOLE: Machine = Machine {
        routed: &[PHONE, MONITOR, DEFAULT, PHONE6, LOOPBACK6, DEFAULT6],
        fault: NoRoute::Missing,
        filters: false,
        by_source: false,
    };

    /// An open bug: journal/bugs/local-client-hides-a-downed-link.md.
    #[test]
    #[should_panic(expected = "a nearby client hides the loss")]
    fn a_downed_public_link_counts_though_a_client_came_over_another() {
        let is_lost = |served| verdicts(WHOLE, served, &[(&[MONITOR], &[])]).contains('x');
        assert!(is_lost(&[PHONE]));
        assert!(is_lost(&[MONITOR, PHONE]), "a nearby client hides the loss");
    }

    /// An open bug: journal/bugs/nearby-ipv6-client-ends-a-loss.md.
    #[test]
    #[should_panic(expected = "a nearby IPv6 client ends the loss")]
    fn a_loss_repeats_whichever_family_a_nearby_client_used() {
        let machine = Machine {
            filters: true,
            ..WHOLE
        };
        let seen = |near| verdicts(machine, &[near, PHONE], &[(&[near], &[])]);
        assert_eq!(seen(MONITOR), "xxx.xxx.x");
        assert_eq!(
            seen(LOOPBACK6),
            seen(MONITOR),
            "a nearby IPv6 client ends the loss"
        );
    }

    /// An open bug: journal/bugs/ipv6-visitor-strands-a-healthy-spare.md.
    #[test]
    #[should_panic(expected = "the way is lost with IPv4 intact")]
    fn a_spare_that_routes_ipv4_by_source_can_lose_an_unused_ipv6_route() {
        let is_lost = |by_source| {
            verdicts(Machine { by_source, ..WHOLE }, &[PHONE6], &[(ALL, &[])]).contains('x')
        };
        assert!(!is_lost(false));
        assert!(!is_lost(true), "the way is lost with IPv4 intact");
    }

    /// An open bug: journal/bugs/management-route-makes-a-peer-seem-better.md.
    #[test]
    #[should_panic(expected = "a route that no reply takes counts")]
    fn a_route_is_lacking_though_the_management_address_has_it() {
        let mut routes = balancer();
        WHOLE.look(&mut routes, Instant::now(), &[PHONE]);
        let own = [PUBLIC[0], address(MANAGEMENT)];
        let lacks = |routed| routes.lacks_by(&Machine { routed, ..WHOLE }, address(STRAY), &own);
        assert!(lacks(&[PHONE]));
        assert!(
            lacks(&[PHONE, MANAGEMENT]),
            "a route that no reply takes counts"
        );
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
        assert!(can_bind || Linux.look_up(elsewhere, phone).is_none());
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
