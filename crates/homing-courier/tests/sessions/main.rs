//! The courier over real sessions on loopback.

mod client;
mod clock;
mod depot;
mod dispatch;
mod folder;
mod load;
mod tokens;
mod wire;
