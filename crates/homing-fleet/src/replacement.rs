//! Replacing the fleet secret in three stages: every node holds the new one, every node uses it, and
//! every node drops the old one. The secret file gives the stage, so nodes decide nothing.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use homing_quic::Time;

use crate::admin::{NodeStatus, Status};
use crate::epoch::whole_secs;
use crate::timing::{MEMORY, PHONE_MEMORY};
use crate::{Fingerprint, Report, Role, SecretUse, Secrets, State, Wait};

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
        "the secret file drops {0}, which is still in use: install the file that uses the new secret, and wait until this node has no need of the old"
    )]
    TooEarly(Fingerprint),
    #[error(
        "the secret file lacks {0}, the new secret: a replacement only goes forward, \
         so install the file that holds both and finish it"
    )]
    Backwards(Fingerprint),
    #[error(
        "the secret file lacks {0}, which is in use: replace it with `homing keys new-secret`, \
         or restart this node if it has missed a replacement"
    )]
    Unrelated(Fingerprint),
    #[error(
        "the secret file goes back to {0}, which this node has left: a replacement only goes forward, \
         so install the latest file"
    )]
    Stale(Fingerprint),
}

impl Secrets {
    /// Whether a running node that reports `held` can take this file, and end no session.
    pub fn can_replace(&self, held: SecretUse) -> Result<(), DroppedSecret> {
        let lacks = |secret| self.find(secret).is_none();
        if lacks(held.newest()) && !lacks(held.old) {
            return Err(DroppedSecret::Backwards(held.newest()));
        }
        let older = self.old.fingerprint;
        let revives = !held.holds(older) && held.holds(self.newest().fingerprint);
        let undoes_use = held.uses_new && self.in_use().fingerprint == held.old;
        if revives || undoes_use {
            return Err(DroppedSecret::Stale(older));
        }
        let dropped = held.needed().find(|secret| lacks(*secret));
        match dropped {
            None => Ok(()),
            Some(secret) if lacks(held.newest()) => Err(DroppedSecret::Unrelated(secret)),
            Some(secret) => Err(DroppedSecret::TooEarly(secret)),
        }
    }
}

/// How far the fleet has got with the stage in the operator's file, by one balancer's account.
#[derive(Clone, Debug)]
pub struct Replacement {
    pub lack_newest: Vec<SocketAddr>,
    /// The nodes that use another secret than the file says.
    pub use_another: Vec<SocketAddr>,
    pub need_old: Vec<SocketAddr>,
    /// The nodes that hold a secret which the file lacks.
    pub hold_another: Vec<SocketAddr>,
    uses_new: bool,
    witness: Status,
}

impl Replacement {
    /// `witness` and `nodes` are a balancer's answers, and `secrets` is the operator's file. A silent
    /// node counts for as long as its phones may last.
    pub fn new(secrets: &Secrets, witness: Status, nodes: &[NodeStatus]) -> Self {
        let (newest, in_use) = (secrets.newest().fingerprint, secrets.in_use().fingerprint);
        let which = |is_named: &dyn Fn(Report) -> bool| -> Vec<_> {
            let may_run = |it: &&NodeStatus| {
                it.report.state != State::Stopped
                    && Duration::from_millis(it.silent_millis.into()) < PHONE_MEMORY
            };
            let named = nodes
                .iter()
                .filter(may_run)
                .filter(|it| is_named(it.report));
            named.map(|it| it.address).collect()
        };
        let needs_old = |it: Report| it.secrets.needed().any(|it| it != newest);
        // Every balancer repeats its workers' needs, so naming it as well would say nothing.
        let workers = which(&|it| needs_old(it) && matches!(it.role, Role::Worker { .. }));
        Self {
            lack_newest: which(&|it| !it.secrets.holds(newest)),
            use_another: which(&|it| it.secrets.in_use() != in_use),
            need_old: if workers.is_empty() {
                which(&needs_old)
            } else {
                workers
            },
            hold_another: which(&|it| {
                let held = [it.secrets.old, it.secrets.newest()];
                held.iter().any(|it| secrets.find(*it).is_none())
            }),
            uses_new: secrets.uses_new,
            witness,
        }
    }

    /// Why the next stage cannot begin yet.
    pub fn waits(&self) -> Option<String> {
        let Status {
            address, report, ..
        } = self.witness;
        const SILENT: &str = "A node that is gone counts for 200 s";
        Some(if report.state != State::Ready {
            format!(
                "the best balancer that answers, {address}, is {}",
                report.state
            )
        } else if let Some(wait @ (Wait::NoQuorum | Wait::Behind)) = self.witness.rotation_waits {
            // It stays ready a little longer, for the router's sake.
            format!("{address} cannot speak for the fleet: {wait}")
        } else if !self.lack_newest.is_empty() {
            format!(
                "the new secret has not reached {}: install the file there. {SILENT}",
                Addresses(&self.lack_newest)
            )
        } else if !self.uses_new {
            return self.witness.has_just_started.then(|| {
                format!("{address} has just started, and may not know of a paused backend: try again in 12 s")
            });
        } else if !self.use_another.is_empty() {
            format!(
                "the old secret is still in use on {}: install the file there. {SILENT}",
                Addresses(&self.use_another)
            )
        } else if !self.need_old.is_empty() {
            format!(
                "the old secret is still in use on {}, for phones that have yet to take new IDs. Those of a lost backend count for 200 s",
                Addresses(&self.need_old)
            )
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
