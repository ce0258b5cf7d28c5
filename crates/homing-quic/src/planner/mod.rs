//! What a phone tries next. Moves and dials share it, it outlives sessions, and it does no I/O.
//!
//! | Part | Holds |
//! |---|---|
//! | [`ways`] | The table of ways to the fleet, with each one's connection to a [`bridge`] |
//! | [`addresses`] | Which of the fleet's addresses each new port sends to |
//! | [`firewalls`], [`flow`] | What each network has shown of UDP |
//! | [`budget`] | What pays for every datagram that is sent on a guess |
//! | [`plan`] | The pace that all evidence adds up to, and what it allows: ports in a round, a second session, a bridge |
//! | [`rounds`] | When a session's answer is overdue, and when each round of its search comes |
//! | [`dial`], [`backoff`] | When each handshake begins and by which way, and when a race is given up |
//! | [`vigil`] | When a silent session is checked, and when it is given up |
//!
//! Nothing here touches a connection. Sessions and the dialer say what they see, and carry the plan out. See `journal/one-planner.md`.

pub mod addresses;
mod backoff;
mod bridge;
mod budget;
pub(crate) mod dial;
mod firewalls;
pub(crate) mod flow;
pub(crate) mod plan;
pub(crate) mod rounds;
pub(crate) mod vigil;
mod ways;

pub(crate) use self::firewalls::Udp;
pub(crate) use self::ways::{PortStatus, Turns, Way, Ways};
