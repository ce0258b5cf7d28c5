//! How a node describes itself, to other nodes and to an operator.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::Fingerprint;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub role: Role,
    pub state: State,
    pub epoch: u32,
    /// The oldest epoch of any ID in use: on a worker its own, on a balancer of all that it hears.
    pub oldest_epoch: Option<u32>,
    /// A worker's sessions. A balancer has none.
    pub sessions: u32,
    /// A worker is getting new sessions fast, and wants no more than an even share of them.
    pub busy: bool,
    pub secrets: SecretUse,
}

impl Report {
    /// Stands for the report of a balancer that has given none.
    pub(crate) const UNHEARD: Self = Self {
        role: Role::Balancer { workers: 0 },
        state: State::Stopped,
        epoch: 0,
        oldest_epoch: None,
        sessions: 0,
        busy: false,
        secrets: SecretUse {
            old: Fingerprint([0; 4]),
            new: None,
            uses_new: false,
            needs_old: false,
            needs_new: false,
        },
    };

    /// Adds to the secrets that it needs. A node that takes no traffic needs none.
    pub(crate) fn needing(mut self, secrets: impl IntoIterator<Item = Fingerprint>) -> Self {
        if !matches!(self.state, State::Starting | State::LacksSecret) {
            for secret in secrets {
                self.secrets.needs_old |= secret == self.secrets.old;
                self.secrets.needs_new |= Some(secret) == self.secrets.new;
            }
        }
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Balancer {
        /// How many workers it hears.
        workers: u32,
    },
    Worker {
        incarnation: u32,
        /// The same on every worker of one process.
        backend: u32,
        /// How many workers that process has.
        workers: u16,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum State {
    /// Catching up from other nodes.
    Starting,
    Ready,
    /// A worker at its limit of sessions.
    Full,
    /// A balancer that hears no other node, or that the rest of the fleet runs on without.
    Isolated,
    /// It takes no traffic for lack of a fleet secret that others use, or its newest has been retired.
    LacksSecret,
    Draining,
    /// Drained. The process may exit once it has sent what is queued.
    Stopped,
    /// A worker whose application cannot do all of its job. It gets sessions only while no worker
    /// is ready.
    Impaired,
}

impl State {
    /// A node can be told to drain before it has caught up, so draining shows nothing.
    pub(crate) fn has_caught_up(self) -> bool {
        !matches!(self, Self::Starting | Self::Draining | Self::Stopped)
    }

    /// No newcomer is told of such a balancer, since it might never learn that it had drained.
    pub(crate) fn is_leaving(self) -> bool {
        matches!(self, Self::Draining | Self::Stopped)
    }

    /// Whether a worker in this state keeps its sessions and is not about to stop.
    pub(crate) fn is_serving(self) -> bool {
        matches!(
            self,
            Self::Ready | Self::Full | Self::Impaired | Self::LacksSecret
        )
    }

    pub const fn name(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Ready => "ready",
            Self::Full => "full",
            Self::Isolated => "isolated",
            Self::LacksSecret => "lacks-secret",
            Self::Draining => "draining",
            Self::Stopped => "stopped",
            Self::Impaired => "impaired",
        }
    }
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// How far a node has got in replacing the fleet secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SecretUse {
    /// The only secret, or the older of two.
    pub old: Fingerprint,
    pub new: Option<Fingerprint>,
    pub uses_new: bool,
    /// It uses the old secret, or a phone may hold an ID from it: on a worker one of its own, on a
    /// balancer any. The old secret may be removed when this is false on every node.
    pub needs_old: bool,
    /// The same for the new secret.
    pub needs_new: bool,
}

impl SecretUse {
    pub fn holds(&self, fingerprint: Fingerprint) -> bool {
        self.old == fingerprint || self.new == Some(fingerprint)
    }

    /// The secrets that a balancer must hold to serve all of this node's phones.
    pub fn needed(&self) -> impl Iterator<Item = Fingerprint> + use<> {
        let old = self.needs_old.then_some(self.old);
        old.into_iter().chain(self.new.filter(|_| self.needs_new))
    }

    pub fn newest(&self) -> Fingerprint {
        self.new.unwrap_or(self.old)
    }

    pub fn in_use(&self) -> Fingerprint {
        self.new.filter(|_| self.uses_new).unwrap_or(self.old)
    }
}

/// Why a rotation cannot happen yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Wait {
    #[error(
        "this balancer is not in step with most of the fleet; if the absent nodes are gone for good, run `homing forget-absent`"
    )]
    OutOfTouch,
    #[error("it would drop the key of epoch {epoch}, which sessions reported by {node} still use")]
    InUse { epoch: u32, node: SocketAddr },
    #[error(
        "it would drop the key of epoch {epoch}, which a lost node's phones may use for {secs} s more"
    )]
    Held { epoch: u32, secs: u32 },
}
