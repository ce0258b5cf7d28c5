//! What the operator's code hears of drivers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use homing::{CloseReason, ConnectionId};

use crate::{Fault, ItemId, Mark, Name, Origin};

/// Something that happened on one session. See [`Courier::set_observer`](super::Courier::set_observer).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Activity {
    pub driver: Name,
    pub visit: Visit,
    pub kind: ActivityKind,
}

/// One session of a driver with this backend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Visit {
    pub session: ConnectionId,
    /// When its token was accepted, in Unix microseconds.
    pub since_us: u64,
    /// Only a phone that gives its origin marks its pings and answers updates.
    pub origin: Option<Origin>,
}

/// How a driver's session is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Presence {
    pub visit: Visit,
    /// The app's own name for its network, if it has given one.
    pub network: Option<Name>,
    pub address: SocketAddr,
    /// How long ago the phone's last packet came.
    pub heard_ago: Duration,
}

/// A session's first activity is `Arrived`, and its last is `Departed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ActivityKind {
    Arrived,
    Departed {
        cause: Departure,
        /// The driver has no other session with this backend.
        last: bool,
    },
    Ping {
        ping: Arc<[u8]>,
        mark: Option<Mark>,
    },
    /// The photo is durable. A repeat is announced again.
    Photo {
        delivery: Name,
        bytes: u64,
    },
    /// The same, for an item that has a name.
    Item {
        id: ItemId,
        bytes: u64,
    },
}

/// Why a session ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Departure {
    #[error("the phone closed it")]
    Left,
    #[error("the phone left this backend, which is draining")]
    Moved,
    #[error("this backend stopped")]
    Stopped,
    #[error("the driver's token was revoked")]
    Revoked,
    #[error(transparent)]
    Refused(Fault),
    #[error(transparent)]
    Lost(CloseReason),
}

/// The short form of [`Activity`], which [`Courier::notices`](super::Courier::notices) queues.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notice {
    /// The driver has a new session here. Updates sent to an earlier one may not have arrived.
    Connected { driver: Name },
    /// A ping may come twice when its phone changes sessions. Only an `Activity` has its mark.
    Ping { driver: Name, ping: Arc<[u8]> },
    /// The photo is durable. A repeat is announced again.
    Photo { driver: Name, delivery: Name },
}

impl ActivityKind {
    pub(super) fn of_item(id: ItemId, bytes: u64) -> Self {
        match id.name {
            None => Self::Photo {
                delivery: id.delivery,
                bytes,
            },
            Some(_) => Self::Item { id, bytes },
        }
    }
}

impl Activity {
    pub(super) fn into_notice(self) -> Option<Notice> {
        let driver = self.driver;
        match self.kind {
            ActivityKind::Arrived => Some(Notice::Connected { driver }),
            ActivityKind::Ping { ping, .. } => Some(Notice::Ping { driver, ping }),
            ActivityKind::Photo { delivery, .. } => Some(Notice::Photo { driver, delivery }),
            ActivityKind::Item { .. } | ActivityKind::Departed { .. } => None,
        }
    }
}
