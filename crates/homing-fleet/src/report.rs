//! How a node describes itself, to other nodes and to an operator.

use std::fmt;
use std::net::SocketAddr;
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};

use crate::keys::Keys;
use crate::{Fingerprint, Secrets};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub role: Role,
    pub state: State,
    pub epoch: u32,
    /// The oldest epoch of any ID in use: on a worker its own, on a balancer of all that it hears.
    pub oldest_epoch: Option<u32>,
    /// A worker's sessions, or a bridge's connections. A balancer has none.
    pub sessions: u32,
    /// A worker is getting new sessions fast, and wants no more than an even share of them.
    pub busy: bool,
    /// A worker's `backend.weight`.
    pub weight: u16,
    pub secrets: SecretUse,
}

impl Report {
    /// A report with no sessions in it.
    pub(crate) fn new(keys: &Keys, role: Role, state: State) -> Self {
        let report = Self {
            role,
            state,
            epoch: keys.epoch(),
            oldest_epoch: None,
            sessions: 0,
            busy: false,
            weight: 0,
            secrets: SecretUse::of(&keys.secrets),
        };
        report.needing([keys.in_use().fingerprint])
    }

    /// Whether it is of a balancer that hears a quorum.
    pub fn has_quorum(&self) -> bool {
        matches!(self.role, Role::Balancer { balancers, quorum: Some(quorum), .. } if balancers >= quorum.get())
    }

    /// Adds to the secrets that it needs. A node that takes no traffic needs none.
    pub(crate) fn needing(mut self, secrets: impl IntoIterator<Item = Fingerprint>) -> Self {
        if !matches!(self.state, State::Starting | State::Unfit) {
            secrets.into_iter().for_each(|it| self.secrets.need(it));
        }
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Balancer {
        /// How many workers it hears.
        workers: u32,
        /// How many balancers it hears, itself included.
        balancers: u16,
        /// Its `fleet.quorum`.
        quorum: Option<NonZeroU16>,
    },
    Worker {
        incarnation: u32,
        /// The same on every worker of one process.
        backend: u32,
        /// How many workers that process has.
        workers: u16,
    },
    Bridge {
        /// How many fit balancers it hears.
        balancers: u16,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum State {
    /// Catching up from other nodes.
    Starting,
    Ready,
    /// A worker at its limit of sessions.
    Full,
    /// A balancer that can route, and hears less than a quorum. It may be on the smaller side of a cut.
    Degraded,
    /// A balancer that reaches no backend, has no route to phones, or cannot route a backend's IDs.
    Unfit,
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

    pub(crate) fn is_leaving(self) -> bool {
        matches!(self, Self::Draining | Self::Stopped)
    }

    /// Whether a worker in this state keeps its sessions and is not about to stop.
    pub fn is_serving(self) -> bool {
        matches!(self, Self::Ready | Self::Full | Self::Impaired)
    }

    /// A router sends traffic to the balancers of the highest grade present, and none to one that has none.
    pub const fn grade(self) -> Option<u8> {
        match self {
            Self::Ready => Some(3),
            Self::Degraded => Some(2),
            Self::Unfit => Some(1),
            _ => None,
        }
    }

    /// Whether a balancer in this state passes its health check.
    pub const fn is_fit(self) -> bool {
        matches!(self, Self::Ready | Self::Degraded)
    }

    pub const fn name(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Ready => "ready",
            Self::Full => "full",
            Self::Degraded => "degraded",
            Self::Unfit => "unfit",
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

/// Counts of the workers that a balancer reaches, and that are neither starting nor draining.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Takers {
    pub workers: u32,
    /// Those that refuse no address, and are not impaired.
    pub ready: u32,
    pub impaired: u32,
}

impl Takers {
    pub(crate) fn count(&mut self, state: State, is_impaired: bool) {
        self.workers += u32::from(state.is_serving());
        self.ready += u32::from(state == State::Ready);
        self.impaired += u32::from(state.is_serving() && is_impaired);
    }

    pub(crate) fn without(self, some: Self) -> Self {
        Self {
            workers: self.workers.saturating_sub(some.workers),
            ready: self.ready.saturating_sub(some.ready),
            impaired: self.impaired.saturating_sub(some.impaired),
        }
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
    pub(crate) fn of(secrets: &Secrets) -> Self {
        Self {
            old: secrets.old.fingerprint,
            new: secrets.new.as_ref().map(|new| new.fingerprint),
            uses_new: secrets.uses_new,
            needs_old: false,
            needs_new: false,
        }
    }

    pub(crate) fn need(&mut self, secret: Fingerprint) {
        self.needs_old |= secret == self.old;
        self.needs_new |= Some(secret) == self.new;
    }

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
    #[error("this balancer does not hear a quorum of balancers; check `fleet.quorum`")]
    NoQuorum,
    #[error("this balancer has not caught up with the fleet")]
    Behind,
    #[error("it would drop the key of epoch {epoch}, which sessions reported by {node} still use")]
    InUse { epoch: u32, node: SocketAddr },
    #[error(
        "it would drop the key of epoch {epoch}, which a lost node's phones may use for {secs} s more"
    )]
    Held { epoch: u32, secs: u32 },
}
