//! Routable connection IDs, the tunnel header, and the decision that a balancer takes on each packet.
//!
//! There is no I/O and no allocation here, so the socket balancer, the backends and the kernel
//! program all run the same code. `docs/wire-formats.md` describes the bytes.

#![no_std]
#![forbid(unsafe_code)]

mod endpoint;
mod id;
#[cfg(feature = "aes")]
mod keys;
mod range;
mod reset;
mod route;
pub mod tunnel;
pub mod watch;

pub use endpoint::Endpoint;
pub use id::{
    ATTEMPTS, Attempt, Decoded, ID_LEN, Id, IdKeys, LABELS, Owner, decode, label_in, label_of,
};
#[cfg(feature = "aes")]
pub use keys::{IdKey, KeyTable, OpeningKey};
pub use range::{BackendRange, RangeError};
pub use reset::ResetKey;
pub use route::{Decision, MIN_INITIAL_LEN, MIN_SHORT_LEN, Unroutable, route};
