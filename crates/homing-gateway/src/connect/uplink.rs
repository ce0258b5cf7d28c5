//! The routes to all of a fleet's addresses, as one of a client's networks.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use homing::{DefaultRoute, Network};
use tokio::net::TcpSocket;
use tokio::sync::watch;

use super::route::HostRoute;

/// The routes as they were at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Uplink(pub BTreeSet<HostRoute>);

pub(super) struct UplinkNetwork {
    pub uplink: Uplink,
    /// The one that the system uses now.
    pub current: watch::Receiver<Uplink>,
}

impl Uplink {
    pub fn to(
        servers: &[SocketAddr],
        find: fn(SocketAddr) -> io::Result<Option<HostRoute>>,
    ) -> io::Result<Self> {
        let routes = servers.iter().map(|server| find(*server));
        let routes: io::Result<_> = routes.filter_map(Result::transpose).collect();
        routes.map(Self)
    }

    pub fn is_usable(&self, servers: &[SocketAddr]) -> bool {
        let is_usable = |&server| {
            self.route_for(server)
                .is_some_and(|it| it.is_usable(server))
        };
        let may_bypass_vpn = |server: &SocketAddr| {
            // A VPN may carry one family and bar the other.
            let judges = match HostRoute::to(*server) {
                Ok(Some(_)) => std::slice::from_ref(server),
                _ => servers,
            };
            let bypasses = |route: HostRoute| {
                judges
                    .iter()
                    .any(|&it| route.bypasses_vpn(it).unwrap_or(true))
            };
            self.route_for(*server).is_some_and(bypasses)
        };
        servers.iter().any(is_usable) && !servers.iter().any(may_bypass_vpn)
    }

    fn route_for(&self, server: SocketAddr) -> Option<HostRoute> {
        let newest = HostRoute::to(server).ok().flatten();
        let mut routes = self.0.iter().copied();
        let of_family = routes.find(|route| route.source.is_ipv6() == server.is_ipv6());
        newest.filter(|route| self.0.contains(route)).or(of_family)
    }
}

impl Network for UplinkNetwork {
    /// An address of a family that had no route is one that a lookup has found since.
    fn socket(&self, server: SocketAddr) -> io::Result<UdpSocket> {
        match self.uplink.route_for(server) {
            Some(route) => route.socket(server),
            None => DefaultRoute.socket(server),
        }
    }

    /// The system may route TCP, or a proxy, in another way than the fleet's UDP.
    fn tcp_socket(&self, server: SocketAddr) -> io::Result<TcpSocket> {
        let is_current = *self.current.borrow() == self.uplink;
        match self.uplink.route_for(server).filter(|_| !is_current) {
            Some(route) => route.tcp_socket(server),
            None => DefaultRoute.tcp_socket(server),
        }
    }

    fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        homing::resolve_through(self, host)
    }
}
