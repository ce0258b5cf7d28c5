//! Replacing the fleet secret: which secrets lost workers' phones may hold, when the old one can be
//! retired, and which files a running node can take.
//!
//! A balancer keeps a secret while any worker may need it, and a replacement only goes forward.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use homing_quic::Time;

use crate::admin::{NodeStatus, Status};
use crate::epoch::whole_secs;
use crate::timing::MEMORY;
use crate::{Fingerprint, Role, SecretUse, Secrets, State, Wait};

/// Until when each secret must be kept, so that a lost worker's phones can be reset. Holds travel in
/// heartbeats and merge by maximum, as those of epochs do.
#[derive(Default)]
pub(crate) struct SecretHolds(BTreeMap<Fingerprint, Time>);

impl SecretHolds {
    pub fn hold(&mut self, own: &Secrets, secret: Fingerprint, until: Time) {
        let held = self.0.entry(secret).or_default();
        *held = until.max(*held);
        self.0.retain(|secret, _| own.find(*secret).is_some());
    }

    /// Each held secret, and the seconds left. Rounding down keeps gossip from prolonging them.
    pub fn news(&self, now: Time) -> Vec<(Fingerprint, u32)> {
        let left = (self.0.iter()).map(|(secret, until)| (*secret, whole_secs(*until - now)));
        left.filter(|(_, secs)| *secs > 0).collect()
    }

    pub fn merge(&mut self, now: Time, own: &Secrets, news: &[(Fingerprint, u32)]) {
        for &(secret, secs) in news {
            // Whoever has a leaked secret can send this too.
            let left = Duration::from_secs(secs.into()).min(MEMORY);
            self.hold(own, secret, now + left);
        }
    }
}

/// Why a running node cannot take a secret file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DroppedSecret {
    #[error(
        "the secret file retires {0}, which is still in use: send SIGHUP again in 200 s, \
         after restarting with this file any backend that has missed the new secret"
    )]
    TooEarly(Fingerprint),
    #[error(
        "the secret file lacks {0}, the new secret: a replacement only goes forward, \
         so install the file that holds both and finish it"
    )]
    Backwards(Fingerprint),
    #[error(
        "the secret file lacks {0}, which is in use: replace it with `homing keys new-secret`, \
         or restart this node if that is the wrong secret"
    )]
    Unrelated(Fingerprint),
}

impl Secrets {
    /// Whether a running node that reports `held` can take this file, and end no session.
    pub fn can_replace(&self, held: SecretUse) -> Result<(), DroppedSecret> {
        let lacks = |secret| self.find(secret).is_none();
        let retires = |secret| self.retired.iter().any(|it| it.fingerprint == secret);
        // Workers may move to the new secret at any moment, on the word that this node holds it.
        let newest = held.newest();
        if lacks(newest) && !retires(newest) {
            return Err(if lacks(held.old) {
                DroppedSecret::Unrelated(held.in_use())
            } else {
                DroppedSecret::Backwards(newest)
            });
        }
        let dropped = held.needed().find(|secret| lacks(*secret));
        dropped.map_or(Ok(()), |secret| Err(DroppedSecret::TooEarly(secret)))
    }
}

/// How far the fleet has got in moving to a secret, by one balancer's account.
#[derive(Clone, Debug)]
pub struct Replacement {
    pub lack_newest: Vec<SocketAddr>,
    pub need_old: Vec<SocketAddr>,
    /// No worker is among `need_old`.
    only_balancers_need_old: bool,
    /// Some worker holds the new secret, and mints under the old.
    a_worker_waits: bool,
    witness: Status,
}

impl Replacement {
    /// `witness` and `nodes` are a balancer's answers, and `secrets` is the operator's file.
    pub fn new(secrets: &Secrets, witness: Status, nodes: &[NodeStatus]) -> Self {
        let newest = secrets.newest().fingerprint;
        let running = nodes.iter().filter(|it| it.report.state != State::Stopped);
        let lacking = running
            .clone()
            .filter(|it| !it.report.secrets.holds(newest));
        let needing =
            running.filter(|it| it.report.secrets.old != newest && it.report.secrets.needs_old);
        // Every balancer repeats its workers' needs, so naming it as well would say nothing.
        let (workers, balancers): (Vec<&NodeStatus>, _) =
            needing.partition(|it| matches!(it.report.role, Role::Worker { .. }));
        let only_balancers_need_old = workers.is_empty();
        let a_worker_waits = workers.iter().any(|it| !it.report.secrets.uses_new);
        let needing = if workers.is_empty() {
            balancers
        } else {
            workers
        };
        Self {
            lack_newest: lacking.map(|it| it.address).collect(),
            need_old: needing.iter().map(|it| it.address).collect(),
            only_balancers_need_old,
            a_worker_waits,
            witness,
        }
    }

    /// Why the old secret cannot be retired yet.
    pub fn waits(&self) -> Option<String> {
        let (state, witness) = (self.witness.report.state, self.witness.address);
        let (lacking, needing) = (Addresses(&self.lack_newest), Addresses(&self.need_old));
        Some(if state != State::Ready {
            format!("the only balancer that answers is {state}")
        } else if !self.lack_newest.is_empty() {
            format!(
                "the new one has not reached {lacking}: install it there, or run `homing forget-absent` for a node that is gone for good"
            )
        } else if self.a_worker_waits {
            format!(
                "it is still in use on {needing}: backends wait up to 10 minutes for a silent balancer, \
                 so if this lasts, see which one `homing status` calls missing"
            )
        } else if !self.only_balancers_need_old {
            format!("it is still in use on {needing}")
        } else if !self.need_old.is_empty() {
            format!(
                "it is still in use on {needing}: balancers keep it for up to 200 s after a backend \
                 that used it was lost, so that its phones can be told"
            )
        } else if self.witness.rotation_waits == Some(Wait::OutOfTouch) {
            format!("{witness}, the balancer that answered, is not in step with most of the fleet")
        } else {
            return None;
        })
    }
}

/// Shows the first few of some nodes.
pub struct Addresses<'a>(pub &'a [SocketAddr]);

impl fmt::Display for Addresses<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 5;
        let shown: Vec<_> = (self.0.iter().take(SHOWN).map(SocketAddr::to_string)).collect();
        f.write_str(&shown.join(", "))?;
        match self.0.len().saturating_sub(SHOWN) {
            0 => Ok(()),
            more => write!(f, " and {more} more"),
        }
    }
}
