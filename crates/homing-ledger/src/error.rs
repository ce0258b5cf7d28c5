//! Why an operation has no answer. No message holds a password.

use std::io;

use crate::{LedgerId, Part};

/// An error has these words if PostgreSQL has no room.
pub const DISK_IS_FULL: &str = "the database's disk is full";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The operation may have been committed, or may yet be.
    #[error("the ledger did not confirm the request: {0}")]
    Unknown(String),
    /// The operation was not sent.
    #[error("the ledger cannot be reached: {0}")]
    Unavailable(String),
    /// The operation was not committed, and will not be until the operator acts.
    #[error(transparent)]
    Refused(#[from] Refusal),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error(
        "{0} holds no ledger. Correct the setting, or run `homing photos create` if this is a new store"
    )]
    Missing(String),
    #[error("{place} holds ledger {found}, and this fleet's is {expected}. Correct courier.ledger")]
    OtherLedger {
        place: String,
        found: LedgerId,
        expected: LedgerId,
    },
    #[error(
        "{place} holds {found} of the ledger, but the settings name it as {expected}. List every part in courier.ledger, in order. If this one was restored from before a split, run deploy/split-ledger.sql on it again"
    )]
    OtherPart {
        place: String,
        found: Part,
        expected: Part,
    },
    #[error(
        "{place} holds a ledger of format {found}, which this release cannot use. Upgrade Homing"
    )]
    Format { place: String, found: i64 },
    #[error(
        "{0} holds an earlier release's ledger. Run `homing photos migrate`, which running backends do not notice"
    )]
    Unmigrated(String),
    #[error(
        "backends of an earlier release hold leases: {0}. Upgrade or stop them, and repeat this. A running backend ends a dead one's lease within 15 s"
    )]
    OldBackends(String),
    #[error("{place} denied access: {cause}. {remedy}")]
    Denied {
        place: String,
        cause: String,
        remedy: &'static str,
    },
    #[error("{place} could lose a receipt that it has confirmed, because {cause}")]
    NotDurable { place: String, cause: &'static str },
    #[error("courier.ledger is not usable: {0}")]
    Setting(String),
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::other(error)
    }
}
