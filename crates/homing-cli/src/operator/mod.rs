//! The commands that ask a running fleet, as any holder of its secret may.

mod census;
pub mod drain;
#[cfg(feature = "courier")]
pub mod driver;
#[cfg(feature = "courier")]
mod drops;
pub mod id;
pub mod keys;
mod link;
mod pools;
mod refusals;
#[cfg(feature = "courier")]
mod signers;
pub mod status;

/// The fleet understood a request, and it is not safe to carry out yet. The exit code is 1.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct NotYet(pub String);
