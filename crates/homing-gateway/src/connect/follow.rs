//! Keeps a client on the machine's current route to the fleet.

use std::collections::BTreeSet;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use homing::{Client, DefaultRoute, Network, PathId};

use super::route::HostRoute;

/// Asking the kernel for its routes catches a lost link, a new address and a changed default route
/// alike. The interval is spent out of a handover's 200 ms.
const ROUTE_CHECK: Duration = Duration::from_millis(50);

/// The routes to all of the fleet's addresses, as they were at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Uplink(BTreeSet<HostRoute>);

/// Moves the client whenever the routes change. The path that last worked stays as the standby
/// until the new one answers, since a network can take the default route and lead nowhere.
pub(super) async fn follow_routes(client: &Client) {
    let mut current: Option<(Uplink, PathId)> = None;
    let mut fallback: Option<(Uplink, PathId)> = None;
    loop {
        let servers = client.server_addresses();
        // A failed check says nothing of the routes, and the next one follows shortly.
        if let Ok(uplink) = Uplink::to(&servers)
            && current.as_ref().is_none_or(|(known, _)| *known != uplink)
        {
            let sources: Vec<_> = uplink.0.iter().map(|route| route.source).collect();
            tracing::info!(?sources, "using the system's current route to the server");
            let path = client.add_network(uplink.clone());
            client.switch_to(path);
            if let Some((old, old_path)) = current.replace((uplink, path)) {
                if fallback.is_none() || client.has_answered(old_path) {
                    lose(client, fallback.replace((old, old_path)));
                    client.stand_by(old_path);
                } else {
                    client.path_lost(old_path);
                }
            }
        }
        let has_answered = |(_, path): &(Uplink, PathId)| client.has_answered(*path);
        let is_settled = current.as_ref().is_some_and(has_answered);
        let done_with = fallback.take_if(|(old, _)| is_settled || !old.is_usable(&servers));
        lose(client, done_with);
        tokio::time::sleep(ROUTE_CHECK).await;
    }
}

fn lose(client: &Client, way: Option<(Uplink, PathId)>) {
    if let Some((_, path)) = way {
        client.path_lost(path);
    }
}

impl Uplink {
    fn to(servers: &[SocketAddr]) -> io::Result<Self> {
        let routes = servers.iter().map(|server| HostRoute::to(server.ip()));
        let routes: io::Result<_> = routes.filter_map(Result::transpose).collect();
        routes.map(Self)
    }

    fn route_for(&self, server: SocketAddr) -> Option<HostRoute> {
        let newest = HostRoute::to(server.ip()).ok().flatten();
        let mut routes = self.0.iter().copied();
        let of_family = routes.find(|route| route.source.is_ipv6() == server.is_ipv6());
        newest.filter(|route| self.0.contains(route)).or(of_family)
    }

    fn is_usable(&self, servers: &[SocketAddr]) -> bool {
        let is_usable = |&server| {
            self.route_for(server)
                .is_some_and(|it| it.is_usable(server))
        };
        servers.iter().any(is_usable)
    }
}

impl Network for Uplink {
    /// An address of a family that had no route is one that a lookup has found since.
    fn socket(&self, server: SocketAddr) -> io::Result<UdpSocket> {
        match self.route_for(server) {
            Some(route) => route.socket(server),
            None => DefaultRoute.socket(server),
        }
    }
}
