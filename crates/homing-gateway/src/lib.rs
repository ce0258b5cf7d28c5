//! Puts services that know nothing of Homing behind roaming sessions.
//!
//! On a backend, [`TcpGateway`] and [`HttpGateway`] each serve a session. On a client, [`connect`]
//! carries a local port's connections to a [`TcpGateway`]. Give both ends [`transport_config`].
//! A [`TcpGateway`] also serves the streams that drivers open to a named service.

mod caller;
mod connect;
mod http1;
mod http3;
mod identity;
mod line;
mod places;
mod probe;
mod relay;
mod rewrite;
mod service;
mod signature;
mod tab;
mod tcp;
mod windows;

pub use connect::{Standby, connect, connect_until, connect_with, open_forwarded};
pub use homing_courier::ServiceCode as StreamCode;
pub use http3::{Driver, Drivers, HTTP3_ALPN, HttpGateway, Tokens, Wait};
pub use identity::Identity;
pub use probe::{InvalidTarget, ProbeTarget};
#[doc(hidden)]
pub use rewrite::{Pulled, Rewriter};
pub use service::{InvalidService, Service};
pub use signature::{InvalidKey, SigningKey};
pub use tcp::{Outcome, TCP_ALPN, TcpGateway};
pub use windows::{set_memory_budget, transport_config};
