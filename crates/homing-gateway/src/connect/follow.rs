//! Keeps a client on the machine's current route to the fleet.

mod first_link;

use std::net::SocketAddr;
use std::time::Duration;

use homing::{Client, ClientEvent, PathId, has_mains_power};
use tokio::sync::watch;

use self::first_link::FirstLink;
use super::route::HostRoute;
use super::uplink::{Uplink, UplinkNetwork};

/// Asking the kernel for its routes catches a lost link, a new address and a changed default route
/// alike. The interval is spent out of a handover's 200 ms.
const ROUTE_CHECK: Duration = Duration::from_millis(50);
/// The spare route and the power are looked at in one of this many checks, and after a move.
const CHECKS_FOR_A_SPARE: u32 = 40;
/// How many earlier routes are remembered while the current one does not answer.
const MOST_FALLBACKS: usize = 8;

/// An uplink that the system has left. It has a path while the machine can send by it, and no VPN is on.
struct Fallback {
    uplink: Uplink,
    path: Option<PathId>,
    has_answered: bool,
}

/// Moves the client whenever the routes change. A network can take the default route and lead
/// nowhere, so earlier routes are remembered until the new one answers, and one is the standby.
/// At other times the system's next default route is, if `uses_spare`.
pub(super) async fn follow_routes(client: &Client, uses_spare: bool) {
    let (mut current, mut spare) = (None::<(Uplink, PathId)>, None::<(Uplink, PathId)>);
    // The likeliest to work is first.
    let mut fallbacks: Vec<Fallback> = Vec::new();
    let (mut standby, mut events) = (None, client.events());
    let announced = watch::Sender::new(Uplink::default());
    let mut first_link = None::<FirstLink>;
    let network = |uplink: &Uplink| UplinkNetwork {
        uplink: uplink.clone(),
        current: announced.subscribe(),
    };
    let add = |uplink: &Uplink| client.add_network(network(uplink));
    for check in (0..CHECKS_FOR_A_SPARE).cycle() {
        let (servers, mut is_spare_due) = (client.server_addresses(), check == 0);
        // A failed check says nothing of the routes, and the next one follows shortly.
        if let Ok(uplink) = Uplink::to(&servers, HostRoute::to)
            && current.as_ref().is_none_or(|(known, _)| *known != uplink)
        {
            let sources: Vec<_> = uplink.0.iter().map(|route| route.source).collect();
            tracing::info!(?sources, "using the system's current route to the server");
            announced.send_replace(uplink.clone());
            let promoted = spare.take_if(|(known, _)| *known == uplink);
            let path = promoted.map_or_else(|| add(&uplink), |(_, path)| path);
            client.switch_to(path);
            if let Some(link) = first_link.take() {
                link.end(client);
            }
            if let Some((old, old_path)) = current.replace((uplink, path)) {
                remember(client, &mut fallbacks, old, old_path);
            }
            is_spare_due = true;
        }
        if is_spare_due
            && uses_spare
            && let Ok(uplink) = Uplink::to(&servers, HostRoute::spare_to)
        {
            if let Some((_, path)) = spare.take_if(|(known, _)| *known != uplink) {
                client.path_lost(path);
            }
            client.set_standby_warm(uplink.0.is_empty() || has_mains_power());
            if spare.is_none() && !uplink.0.is_empty() {
                spare = Some((uplink.clone(), add(&uplink)));
            }
        }
        if let Some((uplink, path)) = &current {
            if client.has_answered(*path) {
                fallbacks.drain(..).for_each(|mut it| it.lose(client));
                if is_spare_due && !uses_spare && uplink.0.len() > 1 {
                    if let Some(link) = first_link.take_if(|it| it.is_first_no_more(&servers)) {
                        client.switch_to(*path);
                        link.end(client);
                    } else if first_link.is_none() {
                        first_link = FirstLink::seek(client, &servers, network(uplink));
                    }
                }
            }
            for fallback in &mut fallbacks {
                fallback.review(client, uplink, &servers, add);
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
        let reserve = if first_link.is_some() {
            &current
        } else {
            &spare
        };
        let best = best.or(reserve.as_ref().map(|(_, path)| *path));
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
    fn review(
        &mut self,
        client: &Client,
        current: &Uplink,
        servers: &[SocketAddr],
        add: impl Fn(&Uplink) -> PathId,
    ) {
        self.has_answered |= self.path.is_some_and(|path| client.has_answered(path));
        if !self.uplink.is_usable(servers) {
            self.lose(client);
        } else if self.path.is_none() && self.uplink != *current {
            self.path = Some(add(&self.uplink));
        }
    }

    fn lose(&mut self, client: &Client) {
        if let Some(path) = self.path.take() {
            client.path_lost(path);
        }
    }
}
