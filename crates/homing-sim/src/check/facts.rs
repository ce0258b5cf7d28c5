//! The words in which the simulated world tells the checkers what happened.

use std::fmt;
use std::net::SocketAddrV4;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::evidence::{Exit, millis};

/// One connection of one phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SessionId {
    /// The phone's index in its shard: 0, 1, 2… in the order of `Judge::add_phone`.
    pub phone: u32,
    /// Differs for each connection that the phone opens.
    pub serial: u32,
}

/// The path that a probe times.
#[derive(Clone, Copy, Debug)]
pub struct NewPath {
    /// As in `Judge::phone_sent`.
    pub path: u32,
    pub base_rtt: Duration,
    /// The most that jitter adds in one direction.
    pub jitter: Duration,
    /// The phone moved onto its standby path.
    pub standby: bool,
    /// The phone had an unconfirmed photo.
    pub mid_upload: bool,
}

/// Why the network did not deliver a datagram in its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Drawn from the network's `loss`.
    Random,
    /// The network's `loss` is 100%.
    Blackout,
    /// UDP is blocked or its flow is cut, or a NAT has forgotten its TCP connection.
    Firewall,
    QueueFull,
    /// A stall, a trace or a sleeping radio holds it. It arrives, but excuses as much as a loss.
    Held,
    TooBig,
    /// Its path or address was gone.
    PathGone,
    /// The attacker dropped it and sent a copy instead.
    Rewritten,
}

/// How a session ended, as its phone's application saw it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// A stateless reset.
    Reset,
    /// The backend sent a close with no transport error.
    ClosedByOwner,
    /// The phone closed it after the backend asked it to move.
    Drained,
    /// The application closed it by choice, having left it for a second session when it went silent.
    Left,
    TimedOut,
    OutOfIds,
    /// It ran out of IDs, though a port that the phone still has was answering it.
    OutOfIdsWithAPath,
    /// Anything else, such as a transport error from either end.
    Failed(String),
}

/// A node of the fleet, by its number in the scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Node {
    Balancer(u32),
    Backend(u32),
    Bridge(u32),
}

/// Stands for the balancer of a packet that crosses a bridge. Its way cannot be seen from outside,
/// so this one counts as having every fault of every bridge and balancer.
pub const BRIDGED: u32 = u32::MAX;

/// What is being done to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    /// Killed, or gone after a stop. Its port is closed.
    Dead,
    /// Asked to shut down.
    Stopping,
    Paused,
    Cut,
    /// Hears nothing of keys and membership; session traffic flows.
    CutFromConfig,
    /// A backend that exchanges nothing with this one balancer.
    CutFromBalancer(u32),
    /// Up and ready, but its traffic is delayed or lost in part.
    Degraded,
    /// Cut from other nodes, at least one way, and not from phones.
    Apart,
}

/// A rate that the scenario schedules.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Load {
    Connects,
    Pings,
    Updates,
    Photos,
    Moves,
    Attack,
}

/// Who put a datagram on the wire.
#[derive(Clone, Copy, Debug)]
pub enum Origin {
    Phone(Note),
    /// The attacker. An exact copy of a phone's datagram carries that datagram's note.
    Forged(Option<Note>),
}

/// What the checkers learnt when a datagram was sent. It travels with the datagram.
#[derive(Clone, Copy, Debug, Default)]
pub struct Note {
    pub(crate) session: Option<SessionId>,
    pub(super) sent: Duration,
    /// From a phone: the path that it took.
    pub(super) path: u32,
    /// From a phone: its packet number.
    pub(super) number: Option<u32>,
    /// From a phone: the addresses that it proves the phone can hear at.
    pub(super) proves: [Option<SocketAddrV4>; 3],
    /// From a phone: it asks for an acknowledgement.
    pub(crate) elicits: bool,
    /// It carries the probe of the handover in progress, or its echo.
    pub(super) has_probe: bool,
    /// From a phone: it is the first, or among the first, to carry a ping.
    pub(super) has_ping: bool,
    /// From the fleet: its way, and the bytes that it carries of the updates' stream.
    pub(super) way: u16,
    pub(super) updates: Option<(u32, u32)>,
    /// From the fleet: where it was sent.
    pub(super) to: Option<SocketAddrV4>,
    /// From the fleet: it may hold challenges or IDs, so it is read again if it arrives.
    pub(super) read_on_arrival: bool,
    /// From the fleet: no session's key opens it. Such a doubt or reset brings no IDs, so it is no answer.
    pub(crate) is_stateless: bool,
}

impl Note {
    pub(super) fn exit(&self) -> Exit {
        Exit {
            at: millis(self.sent),
            by: self.way,
        }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Balancer(BRIDGED) => f.write_str("a bridge"),
            Self::Balancer(number) => write!(f, "balancer {number}"),
            Self::Backend(number) => write!(f, "backend {number}"),
            Self::Bridge(number) => write!(f, "bridge {number}"),
        }
    }
}
