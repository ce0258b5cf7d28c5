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
    /// This worker's port was reported closed while it was silent, which counts as its death,
    /// so it has ended the sessions that it had, and goes on in a new incarnation.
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
    /// A quorum has not reached this worker for 12 s. This balancer resets its sessions while that lasts.
    Silent(SocketAddr),
    /// This worker was out of touch for so long that reset tokens may be out, so it replaces its IDs.
    Returned,
    /// This balancer's range leaves out a running worker, so it cannot route that worker's IDs.
    OutsideRange(SocketAddr),
    /// This backend takes no sessions, since that balancer could not route them.
    Unroutable(SocketAddr),
    /// This balancer hears this many, itself included, so two sides of a cut could each have a quorum.
    QuorumTooLow(u16),
    /// In a fleet that has pools, a new session came to this public address or bridge, and had no backend.
    Unserved(SocketAddr),
}

impl Event {
    /// Whether an operator should look into it.
    pub fn is_warning(&self) -> bool {
        *self == Self::State(State::Unfit)
            || !matches!(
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
    /// Another balancer had the proof.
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

                    Cause::Reported => "another balancer found it dead",
                };
                write!(f, "worker {worker} ({incarnation:08x}) is gone: {cause}")
            }
            Self::RotationWaits(wait) => write!(f, "the key rotation waits: {wait}"),
            Self::BalancerMissing(address) => write!(f, "balancer {address} is missing"),
            Self::BalancerBack(address) => write!(f, "balancer {address} is back"),
            Self::Silent(worker) => write!(
                f,
                "worker {worker} is silent: a quorum has not reached it for 12 s, so its phones are reset"
            ),
            Self::Returned => f.write_str("back after a long silence; replacing its sessions' IDs"),
            Self::OutsideRange(worker) => write!(
                f,
                "cannot route to worker {worker}; widen `fleet.backend_network` and `fleet.backend_ports` to hold it, and restart this balancer"
            ),
            Self::Unroutable(balancer) => write!(
                f,
                "taking no sessions, since balancer {balancer} cannot route to this backend; widen its `fleet.backend_network` and `fleet.backend_ports`"
            ),
            Self::Unserved(public) => write!(
                f,
                "a new session came to {public}, where no backend takes any; see `backend.serves`, or `bridge.serves` if that is a bridge"
            ),
            Self::QuorumTooLow(heard) => write!(
                f,
                "hearing {heard} balancers; raise `fleet.quorum` to over half of those that may run at once"
            ),
        }
    }
}
