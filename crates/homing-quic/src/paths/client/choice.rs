//! What the application has said about its paths, and the names of their ports.

/// The bits of a port's name that name its path. The rest number the port, from 0.
const PATH_BITS: u32 = 24;
/// Ports with lower numbers are UDP sockets, and the rest are TCP connections.
const FIRST_TCP_PORT: u32 = 224;

/// What carries a port's datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Udp,
    /// A connection to a bridge.
    Tcp,
}

impl Kind {
    /// The kind of a client's port.
    pub const fn of(local: u32) -> Self {
        match local >> PATH_BITS {
            ..FIRST_TCP_PORT => Self::Udp,
            _ => Self::Tcp,
        }
    }
}

/// One attachment of a phone to a network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    /// The driver's name for the path and its first port. It is below 2^24, and is not used again
    /// while any session may remember it.
    pub name: u32,
    /// Paths with the same number share a network, and so what has been learned there. It
    /// should stay the same across starts, as a hash of the network's name does.
    pub network: u32,
    /// The driver makes a socket on this network for any port that a [`Transmit`](crate::Transmit)
    /// names. Routers hash the source port, so another port leads to another balancer.
    pub has_ports: bool,
    /// The driver connects to a bridge on this network when
    /// [`poll_tcp_dial`](crate::Dialer::poll_tcp_dial) asks.
    pub has_tcp: bool,
}

impl From<u32> for Path {
    /// A path with one port, on a network of its own.
    fn from(name: u32) -> Self {
        Self {
            name,
            network: name,
            has_ports: false,
            has_tcp: false,
        }
    }
}

impl Path {
    /// The name of one of its further UDP ports. Any 223 counts in a row give different names.
    pub(crate) fn port(self, count: u32) -> u32 {
        self.name | (count % (FIRST_TCP_PORT - 1) + 1) << PATH_BITS
    }

    /// The name of the TCP port that follows this port. Any 32 in a row differ.
    pub(crate) fn tcp_port_after(self, local: u32) -> u32 {
        self.name | (((local >> PATH_BITS) + 1) % 256).max(FIRST_TCP_PORT) << PATH_BITS
    }
}

/// The name of the path that a client's port belongs to.
pub const fn path_of(local: u32) -> u32 {
    local & ((1 << PATH_BITS) - 1)
}

/// A port's number on its path.
pub(crate) const fn number_of(local: u32) -> u8 {
    (local >> PATH_BITS) as u8
}

/// The paths that the application wants used. A dialer holds one, and its sessions follow it.
///
/// A wish proves nothing, so a path that has worked is forgotten only when another has.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Choice {
    /// The path to be on.
    pub chosen: Option<Path>,
    /// The path to keep validated whenever the session is on another.
    pub standby: Option<Path>,
    /// That path is left untouched until the active one shows trouble.
    pub is_standby_cold: bool,
    /// The path that last carried a session, if it has not been lost since.
    proven: Option<Path>,
    /// The path that was chosen before, if it has not been lost since.
    earlier: Option<Path>,
    /// The chosen path has carried a session since it was chosen.
    is_settled: bool,
}

impl Choice {
    pub fn choose(&mut self, path: Path) {
        let path = self.find(path.name).unwrap_or(path);
        if self.chosen != Some(path) {
            self.earlier.take_if(|earlier| *earlier == path);
            self.earlier = self.chosen.replace(path).or(self.earlier);
            self.is_settled = false;
        }
    }

    pub fn set_standby(&mut self, path: Path) {
        self.standby = self.find(path.name).or(Some(path));
    }

    /// A session runs on this path, and has been answered there. It takes another path's place only
    /// if it has carried full packets too, or if the other keeps its turn as the chosen one.
    pub fn on_carried(&mut self, path: Path, is_wide: bool) {
        if is_wide || self.proven.is_none() || self.proven == self.chosen {
            self.proven = Some(path);
        }
        self.is_settled |= is_wide && self.chosen == Some(path);
    }

    /// The standby path, if it is to be left untouched while another may work.
    pub fn cold_standby(&self) -> Option<Path> {
        (self.standby).filter(|_| self.is_standby_cold && self.standby != self.chosen)
    }

    pub fn is_proven(&self, path: Path) -> bool {
        self.proven == Some(path)
    }

    /// The standby path takes the place of a chosen one that is lost.
    pub fn lose(&mut self, name: u32) {
        for slot in self.slots() {
            slot.take_if(|path| path.name == name);
        }
        self.chosen = self.chosen.or(self.standby);
    }

    /// `path` takes every role of the one with this name.
    pub fn replace(&mut self, name: u32, path: Path) {
        let known = self.slots().into_iter().flatten();
        (known.filter(|it| it.name == name)).for_each(|it| *it = path);
    }

    pub fn find(&self, name: u32) -> Option<Path> {
        let mut known = [self.chosen, self.standby, self.proven, self.earlier].into_iter();
        known.find_map(|slot| slot.filter(|path| path.name == name))
    }

    /// The paths that handshakes take turns on, each once, with the chosen one first.
    pub fn for_dials(&self) -> impl Iterator<Item = Path> + use<> {
        let is_last_resort = self.chosen.or(self.proven).is_none();
        let earlier = self.earlier.filter(|_| !self.is_settled || is_last_resort);
        let all = [self.chosen, self.proven, self.standby, earlier];
        (0..all.len()).filter_map(move |at| all[at].filter(|_| !all[..at].contains(&all[at])))
    }

    fn slots(&mut self) -> [&mut Option<Path>; 4] {
        [
            &mut self.chosen,
            &mut self.standby,
            &mut self.proven,
            &mut self.earlier,
        ]
    }
}
