//! The fleet's photo store: an S3 bucket or a folder for the bytes, and a ledger that keeps each
//! delivery to one photo. A receipt is one write, its proof and one commit, by the [`rules`].
//!
//! [`PhotoStore`] is the handle. Its calls may be awaited on any runtime, because the work runs on
//! threads of this crate's own, away from those that carry packets. `docs/photo-store.md` is the
//! manual.

mod answer;
mod ballast;
mod bucket;
mod budget;
mod client;
mod credentials;
mod directory;
pub mod drafts;
mod folder;
mod health;
mod item;
mod label;
mod layout;
mod links;
mod parts;
mod pieces;
mod proof;
mod receipt;
mod reconcile;
mod registry;
pub mod rules;
mod shelf;
mod skew;
mod spool;
mod store;
mod threads;
mod tools;
mod trial;
mod unwritten;
mod upload;
mod watch;
mod window;
mod writer;

use std::io;

pub use bucket::Bucket;
pub use credentials::{Credentials, Keys};
pub use health::{Cause, Stats, Trouble};
pub use homing_ledger::{Draft, ItemId, Ledger, Photo};
pub use item::{Item, headers};
pub use receipt::Sender;
pub use shelf::Location;
pub use store::{Limits, PhotoStore, Settings, read_ledger_id};
pub use threads::finish_chores;
pub use tools::{Created, Finding, Imported, Selection};
pub use upload::{Progress, Upload};
pub use watch::{Condition, Outlook, REVIEW_EVERY};

/// For `fuzz/`.
#[doc(hidden)]
pub mod parsers {
    pub use crate::label::Label;
    pub use crate::layout::{draft_of, fresh_key, names};
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("a different photo is already stored for this delivery")]
    Conflict,
    #[error("the driver's token is revoked")]
    Revoked,
    #[error("the photo would take the driver over its quota")]
    OverQuota,
    #[error("the start of a resumed upload is lost or wrong")]
    PiecesLost,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl StoreError {
    /// Whether no space or quota is left.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Io(error) if Cause::of(error) == Cause::Full)
    }
}
