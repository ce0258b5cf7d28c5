//! One value for each pool, found by the address that a phone has dialled. See `journal/pools.md`.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use crate::serves::canonical;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct ByPool<T> {
    pub named: BTreeMap<SocketAddr, T>,
    /// For the addresses that no backend names.
    pub rest: T,
}

impl<T> ByPool<T> {
    pub fn same(rest: T) -> Self {
        let named = BTreeMap::new();
        Self { named, rest }
    }

    /// `value` is given each address, and `None` for the rest.
    pub fn new(
        addresses: impl IntoIterator<Item = SocketAddr>,
        mut value: impl FnMut(Option<SocketAddr>) -> T,
    ) -> Self {
        Self {
            rest: value(None),
            named: (addresses.into_iter().map(|it| (it, value(Some(it))))).collect(),
        }
    }

    /// That of the narrowest name which covers the address, whose pool includes any wider one's.
    pub fn get(&self, public: Option<SocketAddr>) -> &T {
        let named = public.map(canonical).and_then(|public| {
            let any_v4 = (public.is_ipv4()).then(|| (Ipv4Addr::UNSPECIFIED, public.port()).into());
            let any = (Ipv6Addr::UNSPECIFIED, public.port()).into();
            let names = [Some(public), any_v4, Some(any)];
            names.iter().flatten().find_map(|it| self.named.get(it))
        });
        named.unwrap_or(&self.rest)
    }

    pub fn map<U>(&self, value: impl Fn(&T) -> U) -> ByPool<U> {
        ByPool::new(self.named.keys().copied(), |it| value(self.get(it)))
    }

    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.named.values().chain([&self.rest])
    }
}

#[test]
fn a_lookup_gives_exactly_the_backends_that_serve_the_address() {
    let ips = [
        "192.0.2.1",
        "192.0.2.2",
        "::ffff:192.0.2.1",
        "2001:db8::1",
        "0.0.0.0",
        "::",
    ];
    let all = ips.map(|ip| [443, 8443].map(|port| SocketAddr::new(ip.parse().unwrap(), port)));
    let all = all.as_flattened();
    for seed in 0..500 {
        let mut random = fastrand::Rng::with_seed(seed);
        let backends = [(); 4].map(|()| {
            let count = random.usize(..3);
            crate::Serves::new((0..count).map(|_| all[random.usize(..all.len())])).unwrap()
        });
        let pool = |public| backends.each_ref().map(|it| it.has(public));
        let named = backends.iter().flat_map(|it| it.named().iter().copied());
        let pools = ByPool::new(named, pool);
        for public in all.iter().copied().map(Some).chain([None]) {
            assert_eq!(*pools.get(public), pool(public), "seed {seed}: {public:?}");
            for (one, other) in backends.iter().zip(backends.iter().rev()) {
                assert!(!one.covers(other) || one.has(public) || !other.has(public));
            }
        }
    }
}
