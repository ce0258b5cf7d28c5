//! The library through its public API, on loopback.
#![cfg(all(feature = "client", feature = "server"))]

mod attendants;
mod endings;
mod fleet;
mod handshakes;
mod networks;
mod reconnect;
mod rig;
mod roaming;
mod streams;
