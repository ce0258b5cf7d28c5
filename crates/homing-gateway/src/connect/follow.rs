//! Keeps a client on the machine's current route to the fleet.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use homing::{Client, ClientEvent, DefaultRoute, Network, PathId};

use super::route::HostRoute;

/// Asking the kernel for its routes catches a lost link, a new address and a changed default route
/// alike. The interval is spent out of a handover's 200 ms.
const ROUTE_CHECK: Duration = Duration::from_millis(50);
/// How many earlier routes are remembered while the current one does not answer.
const MOST_FALLBACKS: usize = 8;

/// The routes to all of the fleet's addresses, as they were at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Uplink(BTreeSet<HostRoute>);

/// An uplink that the system has left. It has a path while the machine can send by it.
struct Fallback {
    uplink: Uplink,
    path: Option<PathId>,
    has_answered: bool,
}

/// Moves the client whenever the routes change. A network can take the default route and lead
/// nowhere, so earlier routes are remembered until the new one answers, and one is the standby.
pub(super) async fn follow_routes(client: &Client) {
    let mut current: Option<(Uplink, PathId)> = None;
    // The likeliest to work is first.
    let mut fallbacks: Vec<Fallback> = Vec::new();
    let (mut standby, mut events) = (None, client.events());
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
                remember(client, &mut fallbacks, old, old_path);
            }
        }
        if let Some((uplink, path)) = &current {
            if client.has_answered(*path) {
                fallbacks.drain(..).for_each(|mut it| it.lose(client));
            }
            for fallback in &mut fallbacks {
                fallback.review(client, uplink, &servers);
            }
        }
        let mut news = std::iter::from_fn(|| events.try_recv().ok());
        let has_failed = news.any(|event| matches!(event, ClientEvent::DialFailed(_)));
        let first_usable = |all: &[Fallback]| all.iter().position(|it| it.path.is_some());
        // Every failure passes the turn.
        if let Some(place) = first_usable(&fallbacks).filter(|_| has_failed) {
            fallbacks[place..].rotate_left(1);
        }
        let best = fallbacks.iter().find_map(|it| it.path);
        if let Some(path) = best.filter(|_| best != standby) {
            client.stand_by(path);
        }
        standby = best;
        tokio::time::sleep(ROUTE_CHECK).await;
    }
}

fn remember(client: &Client, fallbacks: &mut Vec<Fallback>, uplink: Uplink, mut path: PathId) {
    let mut has_answered = client.has_answered(path);
    if let Some(place) = fallbacks.iter().position(|it| it.uplink == uplink) {
        let mut twin = fallbacks.remove(place);
        // The older path of this uplink may be the one that carries the session.
        if let Some(older) = twin.path.as_mut()
            && !has_answered
            && client.has_answered(*older)
        {
            std::mem::swap(older, &mut path);
            has_answered = true;
        }
        has_answered |= twin.has_answered;
        twin.lose(client);
    }
    let fallback = Fallback {
        uplink,
        path: Some(path),
        has_answered,
    };
    let place = fallbacks
        .iter()
        .position(|it| has_answered || !it.has_answered);
    fallbacks.insert(place.unwrap_or(fallbacks.len()), fallback);
    if fallbacks.len() > MOST_FALLBACKS {
        let place = fallbacks.iter().rposition(|it| !it.has_answered);
        fallbacks
            .remove(place.unwrap_or(MOST_FALLBACKS))
            .lose(client);
    }
}

impl Fallback {
    /// Gives up its path while the link is down, and takes a new one when the link is back.
    fn review(&mut self, client: &Client, current: &Uplink, servers: &[SocketAddr]) {
        self.has_answered |= self.path.is_some_and(|path| client.has_answered(path));
        if !self.uplink.is_usable(servers) {
            self.lose(client);
        } else if self.path.is_none() && self.uplink != *current {
            self.path = Some(client.add_network(self.uplink.clone()));
        }
    }

    fn lose(&mut self, client: &Client) {
        if let Some(path) = self.path.take() {
            client.path_lost(path);
        }
    }
}

impl Uplink {
    fn to(servers: &[SocketAddr]) -> io::Result<Self> {
        let routes = servers.iter().map(|server| HostRoute::to(*server));
        let routes: io::Result<_> = routes.filter_map(Result::transpose).collect();
        routes.map(Self)
    }

    fn route_for(&self, server: SocketAddr) -> Option<HostRoute> {
        let newest = HostRoute::to(server).ok().flatten();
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

    fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        homing::resolve_through(self, host)
    }
}
