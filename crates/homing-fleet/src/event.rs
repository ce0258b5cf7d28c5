//! What a node tells its driver.

use std::fmt;
use std::net::SocketAddr;

use crate::{Fingerprint, State, StoredError, Wait};

/// Each is worth a log line. Only [`Event::DrainRequested`] calls for action.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    State(State),
    Epoch(u32),
    /// The node now seals and mints under this secret.
    SecretInUse(Fingerprint),
    /// The state file was set aside, and is being rebuilt from other nodes.
    DamagedState(StoredError),
    /// An operator asks for a drain. Call `drain`: on a backend, for each of its workers.
    DrainRequested,
    /// This worker was declared dead, so it has ended the sessions that it had, and goes on in a new incarnation.
    Condemned,
    /// This balancer now resets the sessions of one incarnation of a worker.
    Died {
        worker: SocketAddr,
        incarnation: u32,
        cause: Cause,
    },
    /// The scheduled rotation is overdue.
    RotationWaits(Wait),
    /// Another balancer has stopped answering, and had not begun a drain.
    BalancerMissing(SocketAddr),
    /// A balancer that was missing answers again.
    BalancerBack(SocketAddr),
    /// An operator has said that the nodes which this balancer does not hear are gone.
    AbsentForgotten,
    /// Phones hold IDs of this later epoch, so the rest of the fleet runs on without this balancer.
    CutOff {
        epoch: u32,
    },
    /// A running worker's address is not in this balancer's range, so its phones' packets are lost here.
    OutsideRange(SocketAddr),
    /// The fleet has said that this node's only secret is retired. The node takes no traffic.
    OwnSecretRetired(Fingerprint),
    /// Another node holds nothing but a retired secret, and has been told so.
    RetiredSecretSeen {
        node: SocketAddr,
        secret: Fingerprint,
    },
}

impl Event {
    /// Whether an operator should look into it.
    pub fn is_warning(&self) -> bool {
        !matches!(
            self,
            Self::State(_)
                | Self::Epoch(_)
                | Self::SecretInUse(_)
                | Self::DrainRequested
                | Self::Died { .. }
                | Self::BalancerBack(_)
        )
    }
}

/// How a balancer knows of a death.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Goodbye,
    /// Another process has its address.
    Replaced,
    PortClosed,
    Silence,
    /// Another balancer reached the verdict.
    Reported,
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::State(state) => write!(f, "now {state}"),
            Self::Epoch(epoch) => write!(f, "now in key epoch {epoch}"),
            Self::SecretInUse(secret) => write!(f, "now using fleet secret {secret}"),
            Self::DamagedState(error) => write!(f, "{error}; rebuilding it from other nodes"),
            Self::DrainRequested => f.write_str("an operator asked for a drain"),
            Self::Condemned => {
                f.write_str("declared dead; ended the sessions that it had, and began anew")
            }
            Self::Died {
                worker,
                incarnation,
                cause,
            } => {
                let cause = match cause {
                    Cause::Goodbye => "it said goodbye",
                    Cause::Replaced => "it has restarted",
                    Cause::PortClosed => "its port is closed",
                    Cause::Silence => "no balancer hears it",
                    Cause::Reported => "another balancer found it dead",
                };
                write!(f, "worker {worker} ({incarnation:08x}) is gone: {cause}")
            }
            Self::RotationWaits(wait) => write!(f, "the key rotation waits: {wait}"),
            Self::BalancerMissing(address) => write!(f, "balancer {address} is missing"),
            Self::BalancerBack(address) => write!(f, "balancer {address} is back"),
            Self::AbsentForgotten => f.write_str("an operator said that the absent nodes are gone"),
            Self::CutOff { epoch } => write!(
                f,
                "cut off from the rest of the fleet, which has moved on to key epoch {epoch}"
            ),
            Self::OutsideRange(worker) => write!(
                f,
                "cannot route to worker {worker}; widen `fleet.backend_network` and `fleet.backend_ports` to hold it, and restart this balancer"
            ),
            Self::OwnSecretRetired(secret) => write!(
                f,
                "the fleet has retired secret {secret}; install its present secret file and send SIGHUP"
            ),
            Self::RetiredSecretSeen { node, secret } => {
                write!(f, "{node} holds only the retired fleet secret {secret}")
            }
        }
    }
}
