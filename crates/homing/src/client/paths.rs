//! A client's paths: the networks behind the dialer's names, and the way to the fleet on each.
//!
//! The dialer decides when to try another port. Each new port takes the fleet's next address, so
//! the dialer's timers also pace lookups and retries, and nothing here has a timer of its own.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use homing_quic::dialer::SessionNumber;
use homing_quic::{CloseReason, Dialer, PathEvent, Time, path_of};

use super::PathId;
use super::addresses::{Addresses, look_up};
use super::destination::{Destination, Host};
use super::homes::Homes;
use super::memory::identify;
use super::network::{Network, is_native, source_address};
use super::socket::{PathSocket, Port};
use super::tcp::{Bridges, TcpPort};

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
    /// The addresses last found to work. A new path tries them while its own lookup is under way.
    latest: Addresses,
    homes: Homes,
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
    addresses: Addresses,
    lookup: LookupState,
    is_looked_up: bool,
    /// Where its latest port sends.
    sent_to: Option<SocketAddr>,
    heard_from: Option<SocketAddr>,
    /// Where a session was last heard here. It keeps its turn, since a lookup may be a portal's.
    proven: Option<SocketAddr>,
    /// The fleet's addresses that sockets with no address of their own have sent to under this
    /// name, each with the device's address that the system then chose.
    routes: Vec<(SocketAddr, IpAddr)>,
    /// A session has validated it. A wrong server or a narrow path is only heard.
    has_answered: bool,
    /// Ports asked for since the fleet was last heard here.
    unanswered: u32,
    /// The last port asked for got no socket.
    is_stranded: bool,
    may_renew_at: Time,
}

/// What the application gave, which also decides how long a path is remembered.
pub(super) enum Source {
    /// A network, which is remembered until the application says that it is lost.
    Network,
    /// A socket for the first port, or none. The path is forgotten when the dialer is done with it.
    Socket(Option<PathSocket>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum LookupState {
    Idle,
    Wanted,
    Running,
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
            latest: Addresses::of(&destination.host),
            homes: Homes::default(),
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
            addresses: self.latest.clone(),
            lookup: match self.host {
                Host::Name(_) => LookupState::Wanted,
                Host::Address(_) => LookupState::Idle,
            },
            is_looked_up: matches!(self.host, Host::Address(_)),
            sent_to: None,
            heard_from: None,
            proven: None,
            routes: Vec::new(),
            has_answered: false,
            unanswered: 0,
            is_stranded: false,
            may_renew_at: Time::ZERO,
        });
        id
    }

    pub fn switch_to(&mut self, dialer: &mut Dialer, now: Time, id: PathId) -> bool {
        let path = self.describe(dialer, id);
        path.inspect(|path| dialer.migrate(now, *path));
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
        for index in 0..self.paths.len() {
            let path = &self.paths[index];
            if !(dialer.uses_path(path.name) && path.is_rerouted()) {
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
        self.homes.forget_ended(dialer);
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
            .and_then(|at| self.paths[at].heard_from);
        heard.or_else(|| self.servers().first().copied())
    }

    pub fn has_answered(&self, id: PathId) -> bool {
        self.index_of(id)
            .is_some_and(|index| self.paths[index].has_answered)
    }

    pub fn servers(&self) -> Vec<SocketAddr> {
        self.latest.in_turn()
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
        self.paths[index].keep(&self.homes);
        let servers = self.servers_for(dialer, session, &self.paths[index], local);
        let path = &mut self.paths[index];
        let (port, is_routed) = path.open(local, &servers);
        if port.is_ok() {
            path.sent_as = Some(path.name);
        }
        dialer.set_unsent(path.name, path.sent_as != Some(path.name));
        path.is_stranded = !is_routed || port.is_err();
        path.unanswered = path.unanswered.saturating_add(1);
        if path.unanswered.is_power_of_two() && (path.is_stranded || path.unanswered > 1) {
            path.want_lookup();
        }
        // With no address to try, the lookup's error is the one to report.
        let has_addresses = !path.addresses.in_turn().is_empty();
        port.map_err(|error| has_addresses.then(|| self.udp_error = Some(error)))
            .ok()
    }

    /// The addresses for a session's new port, the best first.
    fn servers_for(
        &self,
        dialer: &Dialer,
        session: SessionNumber,
        path: &Attachment,
        local: u32,
    ) -> Vec<SocketAddr> {
        let (heard, mut servers) = (self.homes.heard(session), path.addresses.in_turn());
        if self.is_in_reserve(dialer, session, path) {
            // It keeps a port for long, and its silence is no sign against an address that answers elsewhere.
            let has_worked = path.proven.is_some_and(|it| heard.contains(&it));
            let is_needless = |other: &SocketAddr| {
                let mut listed = heard.iter().filter(|it| path.addresses.lists(**it));
                has_worked || listed.any(|it| it.is_ipv6() == other.is_ipv6())
            };
            servers.sort_by_key(|it| !heard.contains(it) && is_needless(it));
        }
        if path.unanswered == 0 || local == path.name {
            servers.sort_by_key(|it| !heard.contains(it));
        }
        servers
    }

    /// Whether this is the standby path of a session that is being answered on another.
    fn is_in_reserve(&self, dialer: &Dialer, session: SessionNumber, path: &Attachment) -> bool {
        let session = dialer.session(session).filter(|it| !it.is_silent());
        let carrier = session.and_then(|it| self.index_of_port(it.route().local));
        dialer.standby_path() == Some(path.name)
            && (carrier.map(|index| &self.paths[index]))
                .is_some_and(|it| it.id != path.id && it.unanswered == 0)
    }

    /// Begins the connection of a TCP port that the dialer has asked for.
    pub fn open_tcp(&self, dialer: &mut Dialer, local: u32) -> Option<TcpPort> {
        let path = &self.paths[self.index_of_port(local)?];
        let (heard, mut home) = self.homes.newest(dialer);
        let mut addresses = Vec::new();
        if self.shares_addresses {
            let kept = self.homes.worth_trying(path.addresses.listed());
            let may_work = |it: &SocketAddr| kept.contains(it) && is_native(&*path.network, *it);
            home = (path.proven.filter(|it| heard.contains(it)))
                .or_else(|| heard.iter().copied().find(may_work));
            // Until its own lookup has ended, a path has another network's addresses.
            if path.is_looked_up {
                addresses = path.addresses.in_turn();
            }
        }
        let (bridges, network) = (self.bridges.clone(), path.network.clone());
        let is_proxied = bridges.is_proxied_on(&*network);
        if is_proxied {
            dialer.let_tcp_run(local);
        }
        let is_brief = !is_proxied && dialer.tcp_is_brief_on(path.identity);
        Some(TcpPort::open(
            local, bridges, network, addresses, home, is_brief,
        ))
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
    fn heard(&mut self, dialer: &Dialer, local: u32) {
        (self.udp_error, *self.bridges.failure.lock()) = (None, None);
        self.bridges.unproven.lock().clear();
        if let Some(index) = self.index_of_port(local) {
            let path = &mut self.paths[index];
            path.has_answered = path.has_answered || dialer.has_validated(path.name);
        }
    }

    /// The same, for a TCP port. Behind a proxy, its bridge's address is not known.
    pub fn heard_by_tcp(
        &mut self,
        dialer: &Dialer,
        session: SessionNumber,
        local: u32,
        bridge: Option<SocketAddr>,
    ) {
        self.heard(dialer, local);
        match bridge.zip(self.index_of_port(local)) {
            Some((bridge, index)) if self.shares_addresses => {
                (self.homes).hear(session, bridge, self.paths[index].addresses.listed())
            }
            Some((bridge, _)) => self.homes.hear_by_bridge(session, bridge),
            None => {}
        }
    }

    /// The same, for a UDP port, whose address is then the one to try.
    pub fn heard_at(&mut self, dialer: &Dialer, session: SessionNumber, port: &Port) {
        self.heard(dialer, port.local);
        if let Some(index) = self.index_of_port(port.local) {
            let path = &mut self.paths[index];
            let is_news = path.unanswered > 0 || path.heard_from != Some(port.server);
            (path.unanswered, path.is_stranded) = (0, false);
            path.heard_from = Some(port.server);
            path.addresses.answered(port.server);
            (self.homes).hear(session, port.server, path.addresses.listed());
            if dialer.current() == Some(session) {
                path.proven = Some(port.server);
            }
            if is_news {
                self.latest = path.addresses.clone();
            }
        }
    }

    /// The system has killed this port's socket. Its network may be fine.
    pub fn socket_died(&mut self, dialer: &mut Dialer, now: Time, local: u32) {
        if let Some(index) = self.index_of_port(local)
            && self.paths[index].may_renew_at <= now
        {
            self.paths[index].may_renew_at = now + RENEWAL_GAP;
            self.start_afresh(dialer, now, index);
        }
    }

    pub fn dial_failed(&mut self, dialer: &Dialer, reason: &CloseReason) {
        // One network's silence is no reason for the next to begin with another address.
        if *reason != CloseReason::HandshakeTimeout {
            self.latest.doubt();
        }
        for path in self.paths.iter_mut().filter(|it| dialer.uses_path(it.name)) {
            path.addresses.doubt();
            // That address is now somebody else's.
            (path.proven).take_if(|it| reason.is_tls_failure() && path.heard_from == Some(*it));
            path.want_lookup();
        }
    }

    pub fn next_lookup(&mut self) -> Option<Lookup> {
        let mut paths = self.paths.iter_mut();
        let path = paths.find(|path| path.lookup == LookupState::Wanted)?;
        path.lookup = LookupState::Running;
        Some(Lookup {
            path: path.id,
            network: path.network.clone(),
            host: self.host.clone(),
            port: self.port,
        })
    }

    /// A failed lookup leaves the addresses as they were.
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
        (path.lookup, path.is_looked_up) = (LookupState::Idle, true);
        match answer.map(|answer| path.addresses.replace(answer)) {
            Err(error) => self.udp_error = Some(error),
            Ok(false) => {}
            Ok(true) => {
                self.latest.replace(path.addresses.listed().to_vec());
                let kept = path.keep(&self.homes);
                // What the dialer has sent here went nowhere, or to another network's address, and it
                // should not wait for a timeout.
                let is_unheard = path.has_ports && path.heard_from.is_none();
                let unlisted = (path.sent_to).filter(|it| is_unheard && !path.addresses.lists(*it));
                let is_misled = unlisted.is_some_and(|it| !kept.contains(&it));
                let has_route = || path.routed_address(path.addresses.listed()).is_ok();
                if (path.is_stranded || is_misled) && has_route() {
                    self.start_afresh(dialer, now, index);
                } else if unlisted.is_some() && path.unanswered > 1 {
                    // The home may yet answer, so its ports stay. Only a move's second port follows unasked.
                    dialer.try_more_ports(path.name);
                }
            }
        }
    }

    /// Gives a path a new name in the same role, so that sessions take it under a fresh ID (P9).
    fn start_afresh(&mut self, dialer: &mut Dialer, now: Time, index: usize) {
        let old = self.rename(index);
        let path = &mut self.paths[index];
        path.is_stranded = false;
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

    /// Gives turns to the addresses that no lookup may take away, and returns them.
    fn keep(&mut self, homes: &Homes) -> Vec<SocketAddr> {
        let mut kept = homes.worth_trying(self.addresses.listed());
        kept.extend(self.proven);
        self.addresses.keep(&kept);
        kept
    }

    /// Also says whether the network has a route of its own for the port.
    fn open(&mut self, local: u32, servers: &[SocketAddr]) -> (io::Result<Port>, bool) {
        let routed = self.routed_address(servers);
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
            self.addresses.tried(port.server);
            self.sent_to = Some(port.server);
            let is_known = self.routes.iter().any(|it| it.0 == port.server);
            let follows_routes = port.socket.address.ip().is_unspecified();
            (self.routes).extend(route.filter(|_| follows_routes && !is_known));
        }
        (
            port,
            route.is_some_and(|it| is_native(&*self.network, it.0)),
        )
    }

    /// A route that is gone counts too, since the next may be another network's.
    fn is_rerouted(&self) -> bool {
        use io::ErrorKind::{HostUnreachable, NetworkUnreachable};
        let has_changed = |&(server, source): &_| match source_address(&*self.network, server) {
            Ok(chosen) => chosen != source,
            Err(error) => matches!(error.kind(), NetworkUnreachable | HostUnreachable),
        };
        self.routes.iter().any(has_changed)
    }

    /// The first address that the system has a route to on this network, and the device's address
    /// on that route. One that is not [native](is_native) comes last. No packet is sent.
    fn routed_address(&self, servers: &[SocketAddr]) -> io::Result<(SocketAddr, IpAddr)> {
        let mut failure = io::Error::from(io::ErrorKind::NotFound);
        let native = servers.iter().find(|it| is_native(&*self.network, **it));
        for &server in native.into_iter().chain(servers) {
            match source_address(&*self.network, server) {
                Ok(source) => return Ok((server, source)),
                Err(error) => {
                    failure =
                        io::Error::new(error.kind(), format!("cannot reach {server}: {error}"));
                }
            }
        }
        Err(failure)
    }

    fn want_lookup(&mut self) {
        if self.lookup == LookupState::Idle {
            self.lookup = LookupState::Wanted;
        }
    }
}
