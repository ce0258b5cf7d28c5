//! The fleet's photo store: an S3 bucket or a folder, with one photo for each delivery.
//!
//! [`PhotoStore`] is the handle. Its calls may be awaited on any runtime, because the work runs on
//! threads of this crate's own, away from those that carry packets. `docs/photo-store.md` is the
//! manual.

mod answer;
mod bucket;
mod budget;
mod claims;
mod client;
mod directory;
mod folder;
mod health;
mod import;
mod layout;
mod listing;
mod objects;
mod pace;
mod places;
mod proof;
mod races;
mod registry;
mod repeats;
#[cfg(test)]
mod service;
mod shelf;
mod spool;
mod store;
mod threads;
mod trail;
mod trial;
mod upload;
mod watch;

use std::io;

pub use bucket::{Bucket, Credentials, Races};
pub use health::{Cause, Stats, Trouble};
pub use import::Imported;
pub use layout::key;
pub use listing::Entry;
pub use pace::Condition;
pub use proof::Peers;
pub use shelf::Location;
pub use store::PhotoStore;
pub use upload::{Progress, Upload};
pub use watch::{Fleet, REVIEW_EVERY};

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("a different photo is already stored for this delivery")]
    Conflict,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl StoreError {
    /// Whether no space or quota is left.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::Io(error) if Cause::of(error) == Cause::Full)
    }
}
