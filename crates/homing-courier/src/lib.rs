//! The courier application: route updates down, pings, photos and other items up.
//!
//! [`Courier`] serves sessions on a backend and [`CourierClient`] runs on a phone. Both are thin
//! shells around the state machines in [`protocol`], which the simulator runs as they are.

#[cfg(feature = "client")]
mod client;
mod item;
#[cfg(feature = "server")]
mod jwt;
mod name;
pub mod protocol;
#[cfg(feature = "server")]
mod server;
mod service;
#[cfg(feature = "server")]
mod standing;
#[cfg(feature = "server")]
mod store;
mod token;

#[cfg(feature = "client")]
pub use client::*;
pub use item::{Headers, HeadersTooLarge, Item, ItemId, Priority, SMALL_ITEM_BYTES};
#[cfg(feature = "server")]
pub use jwt::JwtVerifier;
pub use name::{InvalidName, Name};
pub use protocol::{
    ALPN, Config, Fault, Latest, LatestError, Load, MAX_LATEST_BYTES, MAX_LATEST_KEYS, Mark,
    Origin, PingBacklog, PingOutcome, Progress, Refusal, UpdateError, UpdateId, UpdateLabel,
    UpdateOutcome,
};
#[cfg(feature = "server")]
pub use server::{
    Activity, ActivityKind, Bearer, Courier, Departure, Fate, Guard, LedgerTime, Notice,
    PendingUpdate, Permit, Ping, PingOwner, PingTicket, Poster, Presence, Recipient, Tunnel, Visit,
    inquiry,
};
pub use service::{ServiceCode, ServiceStream};
#[cfg(feature = "server")]
pub use standing::Standing;
#[cfg(feature = "server")]
pub use store::{PhotoStore, StoreError};
pub use token::{TokenError, TokenKey};

/// Tells one run of a program from every other.
#[cfg(any(feature = "client", feature = "server"))]
fn random_number() -> u64 {
    let mut bytes = [0; 8];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has a source of randomness");
    u64::from_le_bytes(bytes)
}

/// Compiles the manual's examples.
#[cfg(all(doctest, feature = "client", feature = "server"))]
#[doc = include_str!("../../../docs/courier.md")]
struct Manual;
