//! Brings a session back from the system's second link, when `homing connect` has no standby.
//!
//! Each family has its own default route, so one uplink can span two links, and a search for another
//! port can cross to the costly one. Nothing is barred, since that may be the only one that works.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use homing::{Client, Network, PathId, has_mains_power};

use crate::connect::route::HostRoute;

/// A path by the first link alone. While it lasts, the whole uplink must be the standby.
pub(super) struct FirstLink {
    path: PathId,
    route: HostRoute,
}

/// One family's route, with the uplink's names.
struct Narrowed<N> {
    route: HostRoute,
    whole: N,
}

impl FirstLink {
    /// Moves to the first link, if the first of `servers`, which answered last, is reached by the second.
    pub fn seek(client: &Client, servers: &[SocketAddr], whole: impl Network) -> Option<Self> {
        let (route, second) = HostRoute::first_and_second(servers).ok()??;
        if HostRoute::to(*servers.first()?).ok()? != Some(second) {
            return None;
        }
        tracing::info!(source = %route.source, "returning to the system's first link");
        let path = client.add_network(Narrowed { route, whole });
        client.set_standby_warm(false);
        client.switch_to(path);
        Some(Self { path, route })
    }

    /// Metrics can change while the uplink stays the same. A failed check says nothing of them.
    pub fn is_first_no_more(&self, servers: &[SocketAddr]) -> bool {
        HostRoute::first_and_second(servers)
            .is_ok_and(|links| links.is_none_or(|(first, _)| first != self.route))
    }

    pub fn end(self, client: &Client) {
        client.path_lost(self.path);
        client.set_standby_warm(has_mains_power());
    }
}

impl<N: Network> Network for Narrowed<N> {
    fn socket(&self, server: SocketAddr) -> io::Result<UdpSocket> {
        match server.is_ipv6() == self.route.source.is_ipv6() {
            true => self.route.socket(server),
            false => Err(io::ErrorKind::NetworkUnreachable.into()),
        }
    }

    fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        self.whole.resolve(host)
    }
}
