//! The phone's end.

mod addresses;
mod destination;
mod driver;
mod greeter;
mod memory;
pub(crate) mod network;
mod older;
mod paths;
mod phone;
mod power;
mod socket;
mod tcp;

use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fmt, io};

use homing_quic::{CloseReason, ConnectionId, Dialer, PathEvent, Time};
use tokio::runtime::Handle;
use tokio::sync::{broadcast, watch};

pub use self::destination::Destination;
use self::destination::Host;
use self::driver::Driver;
pub use self::greeter::Greeter;
use self::memory::NetworksFile;
use self::network::Siblings;
pub use self::network::{DefaultRoute, Network};
pub use self::older::OlderSession;
use self::paths::{PathSockets, Source};
use self::phone::Phone;
pub use self::power::has_mains_power;
use self::socket::PathSocket;
pub use self::tcp::Proxy;
use crate::Session;
use crate::clock::{Clock, random_seed};
use crate::hub::Hub;

/// Keeps a session to one fleet open, over whichever networks the application tells it of. On each
/// it finds the fleet's address, and changes port or address, or goes by TCP, when no answer comes.
///
/// Clones share it. Its sessions live on once the last is dropped, and it then dials only to learn
/// whether a silent one is dead.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    hub: Arc<Hub<Phone>>,
    runtime: Handle,
    host: Host,
    patience: Duration,
    /// The application has said whether the standby is warm.
    is_warmth_set: AtomicBool,
    /// Its sender is dropped when the driver ends.
    running: watch::Receiver<()>,
}

/// Makes a path the active or the standby one.
type GiveRole = fn(&mut PathSockets, &mut Dialer, Time, PathId) -> bool;

/// Names one of a client's paths. It is the `local` of a [`PathEvent`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct PathId(pub u32);

/// What a client reports through [`Client::events`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ClientEvent {
    /// This session is now the one that [`Client::session`] returns.
    Connected(ConnectionId),
    /// A change in the paths of the newest session.
    Path(PathEvent),
    /// The session's backend is restarting. The next session is being opened.
    Draining(ConnectionId),
    Closed(ConnectionId, CloseReason),
    /// A handshake failed. Another follows, after a pause.
    DialFailed(CloseReason),
}

/// How a client's newest session is doing, for a status line.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkState {
    /// The [name](Network::name) of the network that carries it.
    pub network: Option<String>,
    /// It goes through a bridge.
    pub by_tcp: bool,
    /// How long ago the fleet's last packet came. It is `None` while no session is open.
    pub heard_ago: Option<Duration>,
}

impl Client {
    /// A client on the system's default route. It must be made inside a tokio runtime.
    pub fn new(destination: impl Into<Destination>) -> io::Result<Self> {
        let client = Self::without_path(destination)?;
        client.rebind()?;
        Ok(client)
    }

    /// A client that waits for [`switch_to`](Self::switch_to) or [`migrate`](Self::migrate) to
    /// give it its first path.
    pub fn without_path(destination: impl Into<Destination>) -> io::Result<Self> {
        let runtime = Handle::try_current().map_err(io::Error::other)?;
        let destination = destination.into();
        let config = destination.nominal_config();
        let (server, patience) = (config.server, config.transport.handshake_timeout);
        let mut dialer = Dialer::new(Arc::new(config), random_seed());
        if let Host::Name(_) = destination.host {
            dialer.look_up_before_dials();
        }
        let paths = PathSockets::new(&destination);
        let clock = Clock::start();
        let hub = Hub::new(clock, Phone::new(clock.now(), dialer, paths));
        let (alive, running) = watch::channel(());
        runtime.spawn(Driver::new(hub.clone(), server, alive).run());
        Ok(Self(Arc::new(Shared {
            hub,
            runtime,
            host: destination.host,
            patience,
            is_warmth_set: AtomicBool::new(false),
            running,
        })))
    }

    /// The newest session, dialled first if none is open. After its end, call this again.
    ///
    /// A session on which the server has opened a stream, or which it has closed with an error, is
    /// never skipped. If it ends or is followed by another while you hold no `Session` of it, it is
    /// returned once more, when the last of its streams that you hold has been dropped.
    ///
    /// # Errors
    /// If TLS fails, or the server refuses the client or breaks the protocol, as soon as every path has been tried;
    /// otherwise the last failure, after the handshake timeout. The client goes on dialling either way.
    pub async fn session(&self) -> Result<Session, CloseReason> {
        let mut events = self.events();
        let mut failure = CloseReason::HandshakeTimeout;
        let dialled = tokio::time::timeout(self.0.patience, async {
            loop {
                if let Some(session) = self.current_or_dial() {
                    return Some(session);
                }
                if let Ok(ClientEvent::DialFailed(reason)) = events.recv().await {
                    failure = reason;
                    let is_final = |phone: &Phone| phone.dialer.has_failed_on_every_path();
                    if !is_passing(&failure) && is_final(&self.0.hub.state.lock().core) {
                        return None;
                    }
                }
            }
        });
        dialled.await.ok().flatten().ok_or(failure)
    }

    /// Has [`Self::session`] skip the sessions that have ended by now, since an old refusal is no
    /// answer to a new request. `see` is shown each that is taken, for the streams that came on it.
    pub async fn pass_over_ended_sessions(&self, mut see: impl FnMut(&Session)) {
        let mut has_ended = |session: Session| {
            see(&session);
            session.close_reason().is_some()
        };
        while self.current_or_dial().is_some_and(&mut has_ended) {
            tokio::task::yield_now().await;
        }
    }

    /// Waits for a session other than `old`, which has ended or is draining by then. Move long
    /// streams to the new one, and drop `old` once its uploads are done.
    pub async fn session_after(&self, old: &Session) -> Session {
        let mut events = self.events();
        loop {
            match self.current_or_dial() {
                Some(session) if session.key != old.key => return session,
                _ => drop(events.recv().await),
            }
        }
    }

    /// Tells the client of a network, without using it yet. Its path is remembered until
    /// [`path_lost`](Self::path_lost).
    pub fn add_network(&self, network: impl Network) -> PathId {
        self.act(|phone, _| phone.paths.add(Arc::new(network), Source::Network))
    }

    /// Moves to a path. The old one carries data until this one has answered. False if the path
    /// is gone: one made from a socket lasts only while it is active, standby or the one last left.
    pub fn switch_to(&self, path: PathId) -> bool {
        self.act(|phone, now| phone.paths.switch_to(&mut phone.dialer, now, path))
    }

    /// Says whether the standby path is kept validated, which wakes its radio every 9 s. A cold one
    /// is left alone until the active path falters. By default it is warm if [`has_mains_power`].
    pub fn set_standby_warm(&self, is_warm: bool) {
        self.0.is_warmth_set.store(true, Ordering::Relaxed);
        self.act(|phone, now| phone.dialer.set_standby_warm(now, is_warm));
    }

    /// Says when a quiet client checks that the fleet can still reach it, which a NAT's rebinding or a
    /// backend's crash ends in silence. By default it does so only while that is cheap.
    pub fn set_watching(&self, watching: crate::Watching) {
        self.act(|phone, _| phone.dialer.set_watching(watching));
    }

    /// Holds a path in reserve, in place of any other standby path. Sessions move there when the
    /// active path is lost, silent or poor. False if it is gone.
    pub fn stand_by(&self, path: PathId) -> bool {
        self.set_default_warmth();
        self.act(|phone, now| phone.paths.stand_by(&mut phone.dialer, now, path))
    }

    /// Moves to a new path, made from a bound socket. When the client wants another port there, it
    /// binds one to the same address, interface and routing mark, if the process may.
    pub fn migrate(&self, socket: UdpSocket) -> io::Result<PathId> {
        self.add_socket(socket, PathSockets::switch_to)
    }

    /// Makes a standby path from a bound socket, as [`migrate`](Self::migrate) makes an active one.
    pub fn set_standby(&self, socket: UdpSocket) -> io::Result<PathId> {
        self.set_default_warmth();
        self.add_socket(socket, PathSockets::stand_by)
    }

    /// Moves to a new path on the system's default route.
    pub fn rebind(&self) -> io::Result<PathId> {
        Ok(self.add_path(DefaultRoute, None, PathSockets::switch_to))
    }

    /// Says that a path carries nothing any more. Sessions wait for another, up to the idle timeout.
    pub fn path_lost(&self, path: PathId) {
        self.act(|phone, now| phone.paths.lose(&mut phone.dialer, now, path));
    }

    /// Says that the device or the application has woken. Sessions that have expired close at once,
    /// and the others ask whether they still have a way to the fleet.
    pub fn wake(&self) {
        let mut state = self.0.hub.state.lock();
        let now = self.0.hub.clock.now();
        if !state.core.notice_sleep(now) {
            state.core.wake(now);
        }
        state.touch();
    }

    /// Keeps in `file` which networks let UDP through, so that the next run neither waits for it nor
    /// dials a bridge in vain. Call it before the first session.
    pub fn remember_networks_in(&self, file: impl Into<PathBuf>) {
        let file = NetworksFile::read(file.into());
        self.act(|phone, _| phone.networks_file.insert(file).tell(&mut phone.dialer));
    }

    /// The path last chosen, or the standby one if that was lost.
    pub fn active_path(&self) -> Option<PathId> {
        let phone = &self.0.hub.state.lock().core;
        phone.paths.id_of(phone.dialer.active_path()?)
    }

    pub fn link(&self) -> LinkState {
        let Phone { dialer, paths, .. } = &self.0.hub.state.lock().core;
        let session = dialer.current().and_then(|number| dialer.session(number));
        session.map_or_else(LinkState::default, |session| LinkState {
            network: paths.network_name(session.route().local),
            by_tcp: session.goes_by_tcp(),
            heard_ago: Some(session.heard_ago(self.0.hub.clock.now())),
        })
    }

    /// Whether a session has ever been answered on this path.
    pub fn has_answered(&self, path: PathId) -> bool {
        self.0.hub.state.lock().core.paths.has_answered(path)
    }

    /// The fleet's addresses as far as they are known, with the one that last answered first.
    pub fn server_addresses(&self) -> Vec<SocketAddr> {
        self.0.hub.state.lock().core.paths.servers()
    }

    /// Why the name did not resolve, no socket could be made or no bridge was reached, if that has
    /// happened since the fleet was last heard. It explains a [`CloseReason::HandshakeTimeout`].
    pub fn path_error(&self) -> Option<Arc<io::Error>> {
        self.0.hub.state.lock().core.paths.error().map(Arc::new)
    }

    /// Events from now on. A receiver that falls behind loses the oldest.
    pub fn events(&self) -> broadcast::Receiver<ClientEvent> {
        self.0.hub.state.lock().core.events.subscribe()
    }

    /// Drops this client, and waits until its clones and sessions are gone too, their finished
    /// streams acknowledged and their closes sent. Call it before the process exits.
    pub async fn shutdown(self) {
        let mut running = self.0.running.clone();
        drop(self);
        let _ = running.changed().await;
    }

    fn current_or_dial(&self) -> Option<Session> {
        let hub = &self.0.hub;
        let (mut state, now) = (hub.state.lock(), hub.clock.now());
        if state.core.notice_sleep(now) {
            state.touch();
        }
        if let Some(key) = state.core.unclaimed.pop_front() {
            return Some(Session::new(hub.clone(), key));
        }
        let open = state.core.dialer.current().map(|number| number.0);
        if open.is_none() {
            state.core.dialer.dial(now);
            state.touch();
        }
        let key = open.filter(|&key| state.core.held == Some(key))?;
        state.entry(key).handles += 1;
        Some(Session::new(hub.clone(), key))
    }

    fn set_default_warmth(&self) {
        if !self.0.is_warmth_set.load(Ordering::Relaxed) {
            let is_warm = has_mains_power();
            self.act(|phone, now| phone.dialer.set_standby_warm(now, is_warm));
        }
    }

    fn add_socket(&self, socket: UdpSocket, give_role: GiveRole) -> io::Result<PathId> {
        let _entered = self.0.runtime.enter();
        let (siblings, socket) = (Siblings::of(&socket)?, PathSocket::new(socket)?);
        match self.0.host {
            Host::Address(server) if !socket.suits(server) => {
                let message = format!("an IPv4 socket cannot reach {server}");
                Err(io::Error::new(io::ErrorKind::InvalidInput, message))
            }
            _ => Ok(self.add_path(siblings, Some(socket), give_role)),
        }
    }

    fn add_path(
        &self,
        network: impl Network,
        socket: Option<PathSocket>,
        give_role: GiveRole,
    ) -> PathId {
        self.act(|phone, now| {
            let path = phone.paths.add(Arc::new(network), Source::Socket(socket));
            give_role(&mut phone.paths, &mut phone.dialer, now, path);
            path
        })
    }

    fn act<R>(&self, act: impl FnOnce(&mut Phone, Time) -> R) -> R {
        let mut state = self.0.hub.state.lock();
        state.touch();
        let now = self.0.hub.clock.now();
        state.core.notice_sleep(now);
        let phone = &mut state.core;
        let outcome = act(phone, now);
        phone.paths.follow_routes(&mut phone.dialer, now);
        outcome
    }
}

/// Whether the next handshake may well succeed.
fn is_passing(failure: &CloseReason) -> bool {
    use homing_quic::ErrorCode;
    match failure {
        CloseReason::PeerTransport(error) => matches!(
            error.code,
            ErrorCode::CONNECTION_REFUSED
                | ErrorCode::INVALID_TOKEN
                | ErrorCode::APPLICATION_ERROR
                | ErrorCode::NO_ERROR
        ),
        CloseReason::Application { code: 1.., .. } => false,
        CloseReason::Transport(_) | CloseReason::VersionMismatch => false,
        _ => true,
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        let (now, mut state) = (self.hub.clock.now(), self.hub.state.lock());
        phone::abandon(&mut state, now);
        state.touch();
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Client").field(&self.0.host).finish()
    }
}
