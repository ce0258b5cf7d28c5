//! The commands that ask a running fleet, as any holder of its secret may.

pub mod drain;
pub mod driver;
pub mod id;
pub mod keys;
mod link;
mod roll;
pub mod status;

pub use link::Link;

/// The fleet understood a request, and it is not safe to carry out yet. The exit code is 1.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NotYet(pub String);
