//! The courier over real sessions on loopback.

mod client;
mod clock;
mod depot;
mod load;
mod wire;
