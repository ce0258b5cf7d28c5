//! Sessions that survive a change of network, for tokio.
//!
//! A [`Client`] keeps a phone connected and is told of its networks. A [`Server`] runs a handler for
//! each [`Session`], alone or as a backend of a fleet. Sessions carry streams, which are
//! `AsyncRead` and `AsyncWrite`. Every handle is `Send`.
//!
//! The features `client` and `server` are independent, so a phone links no server code.
#![cfg_attr(not(all(feature = "client", feature = "server")), allow(dead_code))]

mod attendant;
#[cfg(feature = "client")]
mod client;
mod clock;
mod entries;
mod error;
mod hub;
mod recv_stream;
mod send_stream;
#[cfg(feature = "server")]
mod server;
mod session;
pub mod tls;
mod waiters;

pub use attendant::Attendant;
#[cfg(feature = "client")]
#[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
pub use client::network::Interface;
#[cfg(feature = "client")]
pub use client::network::resolve_through;
#[cfg(feature = "client")]
pub use client::{
    Client, ClientEvent, DefaultRoute, Destination, Greeter, LinkState, Network, OlderSession,
    PathId, Proxy, has_mains_power,
};
pub use error::StreamError;
/// Secrets, the backend range and a worker's settings, for [`FleetConfig`].
#[cfg(feature = "server")]
pub use homing_fleet as fleet;
/// The transport underneath, for [`Session::with_connection`].
pub use homing_quic as quic;
#[cfg(feature = "server")]
pub use homing_quic::ServerConfig;
pub use homing_quic::{
    ClientConfig, CloseReason, ConnectionId, Dir, LONGEST_KEEP_ALIVE, PathEvent, SessionStats,
    StreamId, TransportConfig, Watching,
};
pub use recv_stream::RecvStream;
pub use rustls;
pub use send_stream::SendStream;
#[cfg(feature = "server")]
pub use server::{
    FleetConfig, MOVE_BUCKETS, Server, ServerBuilder, ServerStats, StartError, Trace, WorkerFailed,
};
pub use session::{Bystander, Session};
