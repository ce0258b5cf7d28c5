//! What a courier and a stream client have in common: a client, its paths and its events.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use homing::quic::ConnectionId;
use homing::{Client, ClientEvent, PathEvent, PathId};
use homing_courier::ClientError;
use parking_lot::Mutex;
use tokio::sync::{broadcast, watch};

use crate::networks::Reported;
use crate::runtime::{RUNTIME, apart, in_place};
use crate::{Ending, HomingError, Networks, Settings};

/// How long a shutdown waits for finished streams and the close to reach the fleet.
const GOODBYE: Duration = Duration::from_secs(2);

/// News for a status line, a log, or an app that keeps long connections. The library needs no answer to any of it.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Enum)]
pub enum LinkEvent {
    /// `session` is the name that the backend's log uses.
    Connected {
        session: String,
        network: String,
    },
    /// The provider's token is of no use, so nothing is sent until it gives another. It is asked
    /// again after a pause.
    TokenRefused {
        reason: String,
    },
    Closed {
        session: String,
        ending: Ending,
    },
    /// A handshake failed, and another follows.
    DialFailed {
        ending: Ending,
    },
    /// `network` is the name that the application gave. The default route's is empty.
    Moved {
        network: String,
    },
    StandbyReady {
        network: String,
    },
    Unresponsive {
        network: String,
    },
    /// The session's backend is stopping, and will cut the connections that are left on it. The next session is being opened.
    Draining {
        session: String,
    },
    /// New connections now go on a newer session, while this one is still open. So open long ones again.
    /// If it has `stalled`, its backend does not answer, and `close_stalled_sessions` ends the wait.
    Replaced {
        session: String,
        stalled: bool,
    },
}

/// How the session is doing now.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct LinkState {
    /// The name that the application gave the network that carries it.
    pub network: Option<String>,
    /// It goes through a bridge, because UDP fails on that network.
    pub by_tcp: bool,
    /// How long ago the fleet's last packet came. There is none while no session is open.
    pub heard_ago: Option<Duration>,
}

pub(crate) struct Link {
    /// It is `None` after a shutdown.
    client: watch::Sender<Option<Client>>,
    paths: Mutex<Vec<(String, PathId)>>,
    events: tokio::sync::Mutex<Events>,
    /// Hears that the phone has woken, or has a new network.
    pub on_wake: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// Why a courier has no token.
    pub rejection: OnceLock<tokio::sync::Mutex<watch::Receiver<Option<ClientError>>>>,
}

struct Events {
    source: broadcast::Receiver<ClientEvent>,
    /// The sessions of the last two `Connected`, until the earlier has been reported as replaced.
    earlier: Option<ConnectionId>,
    latest: Option<ConnectionId>,
}

impl Link {
    pub fn open(
        settings: Settings,
        protocol: &[u8],
        networks: Option<Arc<Networks>>,
    ) -> Result<Arc<Self>, HomingError> {
        let (destination, _entered) = (settings.destination(protocol)?, RUNTIME.enter());
        let client = match networks {
            Some(_) => Client::without_path(destination),
            None => Client::new(destination),
        };
        let client = client.map_err(HomingError::invalid)?;
        let link = Arc::new(Self {
            events: Events {
                source: client.events(),
                earlier: None,
                latest: None,
            }
            .into(),
            client: watch::Sender::new(Some(client)),
            paths: Mutex::default(),
            on_wake: OnceLock::new(),
            rejection: OnceLock::new(),
        });
        networks.inspect(|networks| networks.attach(&link));
        Ok(link)
    }

    pub fn client(&self) -> Result<Client, HomingError> {
        self.client.borrow().clone().ok_or(HomingError::ShutDown)
    }

    pub fn state(&self) -> LinkState {
        let state = self.client().map(|it| it.link()).unwrap_or_default();
        LinkState {
            network: state.network,
            by_tcp: state.by_tcp,
            heard_ago: state.heard_ago,
        }
    }

    pub fn wake(&self) {
        if let Ok(client) = self.client() {
            client.wake();
            self.on_wake.get().inspect(|hear| hear());
        }
    }

    /// Moves to the first of `up`. What is gone is reported last, so that a move has somewhere to go.
    pub fn use_networks(&self, up: &[Reported], standby: bool) {
        let Ok(client) = self.client() else { return };
        let mut paths = self.paths.lock();
        let roles = |paths: &[(String, PathId)]| {
            [0, usize::from(standby)].map(|place| Some(paths.get(place)?.1))
        };
        let (former, mut gone) = (roles(&paths), std::mem::take(&mut *paths));
        for network in up {
            paths.push(
                match gone.iter().position(|(name, _)| *name == network.name) {
                    Some(index) => gone.swap_remove(index),
                    None => {
                        self.on_wake.get().inspect(|hear| hear());
                        (network.name.clone(), client.add_network(network.clone()))
                    }
                },
            );
        }
        // A report that changes no role must not undo a move that the client made by itself.
        if let [Some(best), second] = roles(&paths)
            && roles(&paths) != former
        {
            client.switch_to(best);
            _ = (second.filter(|_| standby)).map(|path| client.stand_by(path));
        }
        gone.into_iter()
            .for_each(|(_, path)| client.path_lost(path));
    }

    /// Runs a call, and ends it at a shutdown. Swift cannot cancel one in any other way.
    pub async fn run<T, E: Into<HomingError>>(
        &self,
        call: impl Future<Output = Result<T, E>>,
    ) -> Result<T, HomingError> {
        let mut client = self.client.subscribe();
        let is_shut_down = async { drop(client.wait_for(Option::is_none).await) };
        tokio::select! {
            biased;
            () = is_shut_down => Err(HomingError::ShutDown),
            outcome = in_place(call) => outcome.map_err(Into::into),
        }
    }

    pub async fn next_event(self: &Arc<Self>) -> Result<LinkEvent, HomingError> {
        let link = self.clone();
        self.run(apart(async move {
            let mut events = link.events.lock().await;
            if let Some(event) = events.earlier.take().and_then(|it| link.replacement(it)) {
 return Ok(event); }
            loop {
                let event = tokio::select! {
                    biased;
                    event = events.source.recv() => event,
                    Some(reason) = link.next_rejection() => return Ok(LinkEvent::TokenRefused { reason }),
                };
                if let Ok(ClientEvent::Connected(id)) = event {
                    events.earlier = events.latest.replace(id);
                }
                match event.map(|event| link.describe(event)) {
                    Ok(Some(event)) => return Ok(event),
                    Err(broadcast::error::RecvError::Closed) => return Err(HomingError::ShutDown),
                    _ => {}
                }
            }
        }))
        .await
    }

    fn replacement(&self, id: ConnectionId) -> Option<LinkEvent> {
        let older = self.client().ok()?.older_sessions();
        Some(LinkEvent::Replaced {
            session: format!("{id:?}"),
            stalled: older.iter().find(|it| it.id == id)?.is_stalled,
        })
    }

    async fn next_rejection(&self) -> Option<String> {
        let mut rejection = self.rejection.get()?.lock().await;
        loop {
            rejection.changed().await.ok()?;
            if let Some(error) = &*rejection.borrow_and_update() {
                return Some(error.to_string());
            }
        }
    }

    /// Ends every call, and says goodbye. Only the wait for that is lost if it is cancelled.
    pub async fn shutdown(&self) {
        let client = self.client.send_replace(None);
        if let Some(client) = client {
            let goodbye = async { tokio::time::timeout(GOODBYE, client.shutdown()).await };
            let _ = in_place(goodbye).await;
        }
    }

    /// Why no session could be opened, with what the network said if it said anything.
    pub fn dial_failure(&self, reason: homing::CloseReason) -> Ending {
        let cause = self.client().ok().and_then(|client| client.path_error());
        match (reason.into(), cause) {
            (Ending::Unreachable { .. }, Some(cause)) => Ending::Unreachable {
                reason: cause.to_string(),
            },
            (ending, _) => ending,
        }
    }

    fn describe(&self, event: ClientEvent) -> Option<LinkEvent> {
        let name = |local| {
            let paths = self.paths.lock();
            let path = paths.iter().find(|(_, path)| *path == PathId(local));
            path.map(|(name, _)| name.clone()).unwrap_or_default()
        };
        Some(match event {
            ClientEvent::Connected(id) => {
                // The standby's handshake may have won. A session that has ended since has no network.
                let client = self.client().ok()?;
                let chosen = || client.active_path().map(|it| name(it.0));
                LinkEvent::Connected {
                    session: format!("{id:?}"),
                    network: client.link().network.or_else(chosen).unwrap_or_default(),
                }
            }
            ClientEvent::Closed(id, reason) => LinkEvent::Closed {
                session: format!("{id:?}"),
                ending: reason.into(),
            },
            ClientEvent::Draining(id) => LinkEvent::Draining {
                session: format!("{id:?}"),
            },
            ClientEvent::DialFailed(reason) => LinkEvent::DialFailed {
                ending: self.dial_failure(reason),
            },
            ClientEvent::Path(PathEvent::Moved { local, .. }) => LinkEvent::Moved {
                network: name(local),
            },
            ClientEvent::Path(PathEvent::StandbyReady { local }) => LinkEvent::StandbyReady {
                network: name(local),
            },
            ClientEvent::Path(PathEvent::Unresponsive { local }) => LinkEvent::Unresponsive {
                network: name(local),
            },
            _ => return None,
        })
    }
}
