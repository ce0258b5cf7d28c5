//! A client's paths: the networks behind the dialer's names, and the way to the fleet on each.
//!
//! The dialer and its address book decide what to try. The only timer here renews dead sockets.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use homing_quic::addresses::{AddressBook, AfterLookup, PathAddresses};
use homing_quic::dialer::SessionNumber;
use homing_quic::{CloseReason, Dialer, PathEvent, Time, path_of};

use super::PathId;
use super::addresses::look_up;
use super::destination::{Destination, Host};
use super::memory::identify;
use super::network::{Exit, Network, is_native, source_address};
use super::socket::{PathSocket, Port};
use super::tcp::{Bridges, Errand, TcpPort};

/// The dialer keeps the bits above these for a path's ports.
const NAMES: u32 = 1 << 24;

/// Sockets that keep dying are replaced no faster than this, because each costs a connection ID.
const RENEWAL_GAP: Duration = Duration::from_secs(1);

pub(super) struct PathSockets {
    host: Host,
    port: u16,
    bridges: Arc<Bridges>,
    /// The bridges are at the fleet's own addresses.
    shares_addresses: bool,
    paths: Vec<Attachment>,
    book: AddressBook,
    /// Why the last lookup or socket failed. Any answer from the fleet clears it.
    udp_error: Option<io::Error>,
    next_id: u32,
    next_name: u32,
}

/// One of the application's paths, with its sockets and the fleet's addresses there.
struct Attachment {
    id: PathId,
    /// The dialer's name for it, which changes whenever the path starts afresh.
    name: u32,
    network: Arc<dyn Network>,
    /// What the dialer knows its network by.
    identity: u32,
    source: Source,
    /// The latest of its names under which a port has had a socket.
    sent_as: Option<u32>,
    /// Its network can make sockets.
    has_ports: bool,
    addresses: PathAddresses,
    /// How sockets with no address of their own have reached the fleet under this name.
    routes: Vec<Route>,
    /// A session has validated it. A wrong server or a narrow path is only heard.
    has_answered: bool,
    /// A socket has died under this name.
    wants_renewal: bool,
    may_renew_at: Time,
}

/// What the system chose for one of the fleet's addresses. Two networks may give the same `source`.
struct Route {
    server: SocketAddr,
    source: IpAddr,
    exit: Exit,
}

/// What the application gave, which also decides how long a path is remembered.
pub(super) enum Source {
    /// A network, which is remembered until the application says that it is lost.
    Network,
    /// A socket for the first port, or none. The path is forgotten when the dialer is done with it.
    Socket(Option<PathSocket>),
}

/// A question for one network's resolver.
pub(super) struct Lookup {
    pub path: PathId,
    network: Arc<dyn Network>,
    host: Host,
    port: u16,
}

impl Lookup {
    /// This blocks.
    pub fn run(&self) -> io::Result<Vec<SocketAddr>> {
        look_up(&*self.network, &self.host, self.port)
    }
}

impl PathSockets {
    pub fn new(destination: &Destination) -> Self {
        Self {
            book: match destination.host {
                Host::Name(_) => AddressBook::default(),
                Host::Address(address) => AddressBook::of(address),
            },
            host: destination.host.clone(),
            port: destination.port,
            bridges: Arc::new(Bridges::new(destination)),
            shares_addresses: destination.bridge.is_none(),
            paths: Vec::new(),
            udp_error: None,
            next_id: 0,
            next_name: 0,
        }
    }

    pub fn add(&mut self, network: Arc<dyn Network>, source: Source) -> PathId {
        let (id, name) = (PathId(self.next_id), self.fresh_name());
        self.next_id = self.next_id.wrapping_add(1);
        let has_ports = match &source {
            Source::Socket(Some(given)) => network.socket(given.address).is_ok(),
            _ => true,
        };
        self.paths.push(Attachment {
            has_ports,
            id,
            name,
            sent_as: None,
            network,
            identity: id.0,
            source,
            addresses: self.book.new_path(),
            routes: Vec::new(),
            has_answered: false,
            wants_renewal: false,
            may_renew_at: Time::ZERO,
        });
        id
    }

    pub fn switch_to(&mut self, dialer: &mut Dialer, now: Time, id: PathId) -> bool {
        let path = self.describe(dialer, id);
        if let Some(path) = path {
            dialer.migrate(now, path);
            self.give_up(dialer, now, |it| it.id != id && it.has_unknown_exit());
        }
        self.tell_if_unsent(dialer, id)
    }

    pub fn stand_by(&mut self, dialer: &mut Dialer, now: Time, id: PathId) -> bool {
        let path = self.describe(dialer, id);
        path.inspect(|path| dialer.set_standby(now, *path));
        self.tell_if_unsent(dialer, id)
    }

    /// A path that is lost before the driver's next turn then costs no ID. False if it is gone.
    fn tell_if_unsent(&self, dialer: &mut Dialer, id: PathId) -> bool {
        let path = self.index_of(id).map(|index| &self.paths[index]);
        path.map(|it| dialer.set_unsent(it.name, it.sent_as != Some(it.name)))
            .is_some()
    }

    pub fn lose(&mut self, dialer: &mut Dialer, now: Time, id: PathId) {
        if let Some(index) = self.index_of(id) {
            dialer.path_lost(now, self.paths.remove(index).name);
        }
    }

    /// Gives up the ports, and so the IDs, of each path that the system would now route by another
    /// network (P9). Call it at any news of the device's networks, before more is sent.
    pub fn follow_routes(&mut self, dialer: &mut Dialer, now: Time) {
        self.give_up(dialer, now, Attachment::is_rerouted);
        let known = |it: &Attachment| Some((it.identity, it.network.is_metered()?));
        dialer.set_metered(self.paths.iter().filter_map(known));
    }

    fn give_up(&mut self, dialer: &mut Dialer, now: Time, is_unsafe: impl Fn(&Attachment) -> bool) {
        for index in 0..self.paths.len() {
            let path = &self.paths[index];
            if !(dialer.uses_path(path.name) && is_unsafe(path)) {
                continue;
            }
            if [dialer.active_path(), dialer.standby_path()].contains(&Some(path.name)) {
                self.start_afresh(dialer, now, index);
            } else {
                dialer.path_lost(now, self.rename(index));
            }
        }
    }

    pub fn forget_unused(&mut self, dialer: &Dialer) {
        let is_needed =
            |it: &Attachment| matches!(it.source, Source::Network) || dialer.uses_path(it.name);
        self.paths.retain(is_needed);
    }

    /// False once a port's socket may be closed. The dialer keeps a path's first port for later
    /// handshakes, which must not go to an address that the name has left.
    pub fn needs(&self, dialer: &Dialer, port: &Port) -> bool {
        let path = self
            .index_of_port(port.local)
            .map(|index| &self.paths[index]);
        let is_stale = path.is_some_and(|it| it.has_ports && !it.addresses.lists(port.server));
        let mut live = dialer
            .connections()
            .filter(|(_, it)| it.close_reason().is_none());
        dialer.uses_path(port.local) && (!is_stale || live.any(|(_, it)| it.uses_path(port.local)))
    }

    /// The path that a port belongs to, unless it was lost or has started afresh.
    pub fn id_of(&self, local: u32) -> Option<PathId> {
        Some(self.paths[self.index_of_port(local)?].id)
    }

    pub fn network_name(&self, local: u32) -> Option<String> {
        self.paths[self.index_of_port(local)?].network.name()
    }

    /// The fleet's address as a port's path last heard it, or else as any path did.
    pub fn server_of(&self, local: u32) -> Option<SocketAddr> {
        let heard = self
            .index_of_port(local)
            .and_then(|at| self.paths[at].addresses.heard_from());
        heard.or_else(|| self.servers().first().copied())
    }

    pub fn has_answered(&self, id: PathId) -> bool {
        self.index_of(id)
            .is_some_and(|index| self.paths[index].has_answered)
    }

    pub fn servers(&self) -> Vec<SocketAddr> {
        self.book.in_turn()
    }

    /// The event, with the application's name for its path.
    pub fn translate(&self, mut event: PathEvent) -> Option<PathEvent> {
        let (PathEvent::Moved { local, .. }
        | PathEvent::StandbyReady { local }
        | PathEvent::Rebound { local }
        | PathEvent::Unresponsive { local }) = &mut event;
        *local = self.id_of(*local)?.0;
        Some(event)
    }

    /// Makes the socket for a port that the dialer has just sent from.
    pub fn open(
        &mut self,
        dialer: &mut Dialer,
        session: SessionNumber,
        local: u32,
    ) -> Option<Port> {
        let index = self.index_of_port(local)?;
        let path = &mut self.paths[index];
        let is_session = (dialer.session(session)).is_some_and(|it| it.is_established());
        let servers = (self.book).for_port(&mut path.addresses, is_session, local == path.name);
        let (port, is_routed) = path.open(local, &servers);
        if port.is_ok() {
            path.sent_as = Some(path.name);
        }
        dialer.set_unsent(path.name, path.sent_as != Some(path.name));
        (path.addresses).on_port(port.as_ref().ok().map(|it| it.server), is_routed);
        // With no address to try, the lookup's error is the one to report.
        let has_addresses = !servers.is_empty();
        port.map_err(|error| has_addresses.then(|| self.udp_error = Some(error)))
            .ok()
    }

    /// Begins the connection of a TCP port that the dialer has asked for.
    pub fn open_tcp(&self, dialer: &mut Dialer, local: u32) -> Option<TcpPort> {
        let path = &self.paths[self.index_of_port(local)?];
        let mut addresses = match self.shares_addresses {
            true => (path.addresses).for_bridge(|it| is_native(&*path.network, it)),
            false => Vec::new(),
        };
        addresses.retain(|it| !self.book.has_dropped(*it));
        let (bridges, network) = (self.bridges.clone(), path.network.clone());
        let is_proxied = bridges.is_proxied_on(&*network);
        if is_proxied {
            dialer.let_tcp_run(local);
        }
        let errand = Errand {
            is_brief: !is_proxied && dialer.tcp_is_brief_on(path.identity),
            is_move: dialer.current().is_some()
                && dialer.networks_without_udp().all(|it| it != path.identity),
        };
        Some(TcpPort::open(local, bridges, network, addresses, errand))
    }

    pub fn tcp_opened(&mut self, dialer: &mut Dialer, now: Time, local: u32) {
        if let Some(index) = self.index_of_port(local) {
            let path = &mut self.paths[index];
            path.sent_as = Some(path.name);
            dialer.set_unsent(path.name, false);
        }
        dialer.tcp_opened(now, local);
    }

    pub fn tcp_failed(&mut self, dialer: &mut Dialer, now: Time, local: u32, error: io::Error) {
        *self.bridges.failure.lock() = Some(error);
        dialer.tcp_closed(now, local);
    }

    /// What has gone wrong since the fleet was last heard.
    pub fn error(&self) -> Option<io::Error> {
        let tcp_error = self.bridges.failure.lock();
        let errors = Vec::from_iter(self.udp_error.iter().chain(&*tcp_error));
        let mut texts = Vec::from_iter(errors.iter().map(ToString::to_string));
        texts.dedup_by(|by_tcp, by_udp| by_tcp.ends_with(&*by_udp));
        Some(io::Error::new(errors.first()?.kind(), texts.join("; ")))
    }

    /// An authentic datagram has come to a port of either kind.
    pub fn heard(&mut self, dialer: &Dialer, local: u32) {
        (self.udp_error, *self.bridges.failure.lock()) = (None, None);
        self.bridges.unproven.lock().clear();
        if let Some(index) = self.index_of_port(local) {
            let path = &mut self.paths[index];
            path.has_answered = path.has_answered || dialer.has_validated(path.name);
        }
    }

    /// The same, for a UDP port, whose address is then the one to try.
    pub fn heard_at(&mut self, dialer: &Dialer, session: SessionNumber, port: &Port) {
        self.heard(dialer, port.local);
        if let Some(index) = self.index_of_port(port.local) {
            let is_current = dialer.current() == Some(session);
            (self.book).on_heard(&mut self.paths[index].addresses, port.server, is_current);
        }
    }

    /// The system has killed this port's socket. Its network may be fine.
    pub fn socket_died(&mut self, local: u32) {
        if let Some(index) = self.index_of_port(local) {
            self.paths[index].wants_renewal = true;
        }
    }

    /// Starts afresh each path whose socket has died, once its turn has come.
    pub fn renew(&mut self, dialer: &mut Dialer, now: Time) {
        for index in 0..self.paths.len() {
            let path = &mut self.paths[index];
            if path.wants_renewal && path.may_renew_at <= now {
                path.may_renew_at = now + RENEWAL_GAP;
                self.start_afresh(dialer, now, index);
            }
        }
    }

    pub fn next_renewal(&self) -> Option<Time> {
        let waiting = self.paths.iter().filter(|it| it.wants_renewal);
        waiting.map(|it| it.may_renew_at).min()
    }

    pub fn dial_failed(&mut self, dialer: &Dialer, reason: &CloseReason) {
        let dialled = self.paths.iter_mut().filter(|it| dialer.uses_path(it.name));
        (self.book).on_dial_failed(dialled.map(|it| &mut it.addresses), reason);
    }

    pub fn connected(&mut self) {
        self.book.forget_dropped();
    }

    /// Whether a session's datagram may leave by this port. A path's first port serves each later handshake too.
    pub fn may_carry(&self, dialer: &Dialer, session: SessionNumber, port: &Port) -> bool {
        !(self.book.has_dropped(port.server) && dialer.is_dialing(session))
    }

    pub fn next_lookup(&mut self, dialer: &mut Dialer) -> Option<Lookup> {
        if dialer.take_lookup() {
            self.book.forget_dropped();
            let mut paths = self.paths.iter_mut();
            match paths.find(|it| Some(it.name) == dialer.active_path()) {
                Some(path) => path.addresses.want_lookup(),
                None => _ = dialer.looked_up(),
            }
        }
        let index = (self.paths.iter_mut()).position(|it| it.addresses.take_lookup())?;
        let path = &self.paths[index];
        Some(Lookup {
            path: path.id,
            network: path.network.clone(),
            host: self.host.clone(),
            port: self.port,
        })
    }

    pub fn looked_up(
        &mut self,
        dialer: &mut Dialer,
        now: Time,
        id: PathId,
        answer: io::Result<Vec<SocketAddr>>,
    ) {
        let Some(index) = self.index_of(id) else {
            return;
        };
        let path = &mut self.paths[index];
        let answer = answer.map_err(|error| self.udp_error = Some(error)).ok();
        // A path with one socket can send nowhere else.
        if dialer.active_path() == Some(path.name)
            && dialer.looked_up()
            && let Some(answer) = answer.as_ref().filter(|_| path.has_ports)
        {
            self.book.dial_only(&path.addresses, answer);
        }
        let has_route = |servers: &[SocketAddr]| routed_address(&*path.network, servers).is_ok();
        match (self.book).on_lookup(&mut path.addresses, answer, path.has_ports, has_route) {
            AfterLookup::StartAfresh => self.start_afresh(dialer, now, index),
            AfterLookup::MorePorts => dialer.try_more_ports(path.name),
            AfterLookup::Nothing => {}
        }
    }

    /// Gives a path a new name in the same role, so that sessions take it under a fresh ID (P9).
    fn start_afresh(&mut self, dialer: &mut Dialer, now: Time, index: usize) {
        let old = self.rename(index);
        let path = &mut self.paths[index];
        path.addresses.on_fresh_start();
        dialer.replace_path(now, old, path.description());
    }

    /// A name that the dialer has let go of never serves again.
    fn describe(&mut self, dialer: &Dialer, id: PathId) -> Option<homing_quic::Path> {
        let index = self.index_of(id)?;
        if !dialer.uses_path(self.paths[index].name) {
            self.rename(index);
        }
        Some(self.paths[index].description())
    }

    /// Returns the old name. The network may be another by now, as the default route's can be.
    fn rename(&mut self, index: usize) -> u32 {
        let name = self.fresh_name();
        let path = &mut self.paths[index];
        path.identity = identify(&*path.network, &self.host).unwrap_or(path.id.0);
        path.routes.clear();
        path.wants_renewal = false;
        std::mem::replace(&mut path.name, name)
    }

    fn fresh_name(&mut self) -> u32 {
        loop {
            let name = self.next_name;
            self.next_name = (name + 1) % NAMES;
            if self.index_of_port(name).is_none() {
                return name;
            }
        }
    }

    fn index_of(&self, id: PathId) -> Option<usize> {
        self.paths.iter().position(|path| path.id == id)
    }

    fn index_of_port(&self, local: u32) -> Option<usize> {
        let name = path_of(local);
        self.paths.iter().position(|path| path.name == name)
    }
}

impl Attachment {
    fn description(&self) -> homing_quic::Path {
        homing_quic::Path {
            name: self.name,
            network: self.identity,
            has_ports: self.has_ports,
            has_tcp: self.has_ports,
        }
    }

    /// Also says whether the network has a route of its own for the port.
    fn open(&mut self, local: u32, servers: &[SocketAddr]) -> (io::Result<Port>, bool) {
        let routed = routed_address(&*self.network, servers);
        let route = routed.as_ref().ok().copied();
        let routed = routed.map(|(server, _)| server);
        let port = match &mut self.source {
            // The application's own socket may reach what the sockets that we can make do not.
            Source::Socket(given @ Some(_)) => {
                let suits =
                    |server: &SocketAddr| given.as_ref().is_some_and(|it| it.suits(*server));
                let any = servers.iter().copied().find(suits);
                let server = routed.or_else(|error| any.ok_or(error));
                server.map(|server| Port::new(local, given.take().expect("it is there"), server))
            }
            _ => routed.and_then(|server| {
                let socket = PathSocket::new(self.network.socket(server)?)?;
                Ok(Port::new(local, socket, server))
            }),
        };
        if let Ok(port) = &port {
            let is_known = self.routes.iter().any(|it| it.server == port.server);
            let follows_routes = port.socket.address.ip().is_unspecified();
            if let Some((server, source)) = route.filter(|_| follows_routes && !is_known) {
                let exit = self.exit_to(server);
                self.routes.push(Route {
                    server,
                    source,
                    exit,
                });
            }
        }
        (
            port,
            route.is_some_and(|it| is_native(&*self.network, it.0)),
        )
    }

    /// A route that is gone counts too, since the next may be another network's.
    fn is_rerouted(&self) -> bool {
        use io::ErrorKind::{HostUnreachable, NetworkUnreachable};
        let has_changed = |route: &Route| match source_address(&*self.network, route.server) {
            Ok(source) => source != route.source || self.exit_to(route.server) != route.exit,
            Err(error) => matches!(error.kind(), NetworkUnreachable | HostUnreachable),
        };
        self.routes.iter().any(has_changed)
    }

    /// Any move may then have taken it along to the new network.
    fn has_unknown_exit(&self) -> bool {
        self.routes.iter().any(|it| it.exit == Exit::Unknown)
    }

    fn exit_to(&self, server: SocketAddr) -> Exit {
        let socket = self.network.socket(server);
        socket.map_or(Exit::Unknown, |it| Exit::of(&it, server.ip()))
    }
}

/// The first address that the system has a route to on a network, and the device's address
/// on that route. One that is not [native](is_native) comes last. No packet is sent.
fn routed_address(
    network: &dyn Network,
    servers: &[SocketAddr],
) -> io::Result<(SocketAddr, IpAddr)> {
    let mut failure = io::Error::from(io::ErrorKind::NotFound);
    let native = servers.iter().find(|it| is_native(network, **it));
    for &server in native.into_iter().chain(servers) {
        match source_address(network, server) {
            Ok(source) => return Ok((server, source)),
            Err(error) => {
                failure = io::Error::new(error.kind(), format!("cannot reach {server}: {error}"));
            }
        }
    }
    Err(failure)
}
