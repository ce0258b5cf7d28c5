//! What crosses the boundary between a session and its driver.

use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::time::Duration;

use crate::{Dir, StreamId, Time};

/// The largest datagram that is ever sent. A buffer for `poll_transmit` must hold this much.
pub const MAX_DATAGRAM: usize = 1472;

/// The two ends of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    pub remote: SocketAddr,
    /// The driver's name for this end. On a client it names a port of a [`Path`](crate::Path).
    /// On a server it is opaque: what is sent to an address carries the value that last
    /// came with an authentic packet from there.
    pub local: u32,
}

/// No interface's index has this bit.
const BRIDGE_SCOPE: u32 = 1 << 31;

impl Route {
    /// A server's route to a client behind a bridge. Its address means nothing outside that bridge, so
    /// `remote` is scoped to it, as a link-local address is to its link. It therefore equals no address
    /// on UDP or on another bridge, and shares no validation, token or budget with one.
    pub fn bridged(client: SocketAddr, bridge: u16, local: u32) -> Self {
        let ip = match client.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        let scope = BRIDGE_SCOPE | u32::from(bridge);
        let remote = SocketAddrV6::new(ip, client.port(), 0, scope).into();
        Self { remote, local }
    }

    /// Whether it is by TCP, through a bridge. The fleet behind the bridge can still lose datagrams.
    #[inline]
    pub fn is_reliable(&self) -> bool {
        matches!(self.remote, SocketAddr::V6(it) if it.scope_id() & BRIDGE_SCOPE != 0)
    }

    /// The remote address, with no bridge's scope.
    #[inline]
    pub fn peer(&self) -> SocketAddr {
        match self.is_reliable() {
            true => (self.remote.ip().to_canonical(), self.remote.port()).into(),
            false => self.remote,
        }
    }
}

/// A datagram that was written to the caller's buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    pub route: Route,
    pub len: usize,
}

/// The ECN bits of a received IP packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Ecn {
    #[default]
    NotEct = 0,
    Ect1 = 1,
    Ect0 = 2,
    Ce = 3,
}

impl Ecn {
    pub const fn from_bits(bits: u8) -> Self {
        match bits & 3 {
            0 => Self::NotEct,
            1 => Self::Ect1,
            2 => Self::Ect0,
            _ => Self::Ce,
        }
    }
}

/// Something for the application to act on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The handshake is confirmed: streams can be opened and paths changed. The first event.
    Connected,
    /// The peer opened streams: call `accept` until it gives `None`.
    Acceptable(Dir),
    /// `open` gave `None`, and would not now.
    Openable(Dir),
    /// A read that was blocked, or the first read of a stream, would make progress.
    Readable(StreamId),
    /// A write that was blocked would make progress, or report `Stopped`.
    Writable(StreamId),
    /// The peer has acknowledged all of a finished stream.
    Finished(StreamId),
    /// The peer wants no more of a stream. The stream has been reset in answer.
    Stopped(StreamId, u64),
    Path(PathEvent),
    /// The server asks the client to move to a new session. Both ends get it.
    Draining,
    /// Client: nothing has answered for about a second, by any port or path, or an answer is overdue
    /// and a balancer cannot reach the backend. The session stays open.
    Silent,
    /// Client: a silent session's server has answered again.
    Heard,
    /// The time that was given to `set_alarm` has come.
    Alarm,
    /// The last event. `close_reason` says why.
    Closed,
}

/// A change in the session's paths. Only validated addresses appear here.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathEvent {
    /// The session now runs on the path that `route` returns. `took` is the time from first
    /// hearing of the path until it was validated.
    Moved { local: u32, took: Duration },
    /// A client's standby path has been validated.
    StandbyReady { local: u32 },
    /// A client's NAT gave its active path a new address.
    Rebound { local: u32 },
    /// A client's path has never answered, or has stopped. It is tried until it is lost or replaced.
    Unresponsive { local: u32 },
}

/// A packet number space (RFC 9000 §12.3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Space {
    Initial,
    Handshake,
    Data,
}

/// Which way a packet went, as seen by the session that is asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Sent,
    Received,
}

/// A packet in the clear. `frame::Frames::new(payload)` parses it.
#[derive(Clone, Copy, Debug)]
pub struct Plaintext<'a> {
    pub space: Space,
    pub number: u64,
    pub payload: &'a [u8],
}

/// Sees each packet of one session, for traces.
pub trait Observer: Send {
    fn packet(&mut self, now: Time, direction: Direction, route: Route, packet: Plaintext<'_>);

    /// Follows each packet, once it has had its effect. After a `false` the observer is dropped.
    fn recovery(&mut self, _now: Time, _figures: &crate::RecoveryFigures) -> bool {
        true
    }
}

/// One session's figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SessionStats {
    pub rtt: Duration,
    pub congestion_window: u64,
    pub mtu: u16,
    pub packets_sent: u64,
    pub packets_lost: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub moves: u32,
    /// On a client, unused IDs in hand. On a server, IDs that the client holds, less one.
    pub spare_ids: u32,
    /// Moves that had to wait for a connection ID.
    pub id_waits: u32,
    /// Further ports that a client has tried because an answer was overdue. Each took an ID.
    pub ports_tried: u32,
}
