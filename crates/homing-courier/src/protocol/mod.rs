//! The courier protocol, without I/O. `docs/courier.md` gives the bytes.
//!
//! A driver of either end, [`BackendSession`] or [`PhoneSession`], passes it each of the
//! transport's events, with the `Connection` that it came from. Times are
//! microseconds on the backend's clock: Unix time, or a simulator's virtual time.

mod backend;
mod lease;
mod load;
#[expect(dead_code, reason = "the phone does not use it yet")]
mod marks;
mod outbox;
mod pattern;
mod phone;
mod unanswered;
mod upload;
mod wire;

pub use backend::{BackendSession, Config, Desk, Load, Report, UpdateError};
pub use load::{LoadPlan, PlannedUpdate, Schedule, UpdateFlow};
pub use marks::{Mark, Origin, UpdateId, UpdateOutcome};
pub use pattern::{Flow, test_photo};
pub use phone::{Event, PhoneSession};
pub use wire::{
    ALPN, CONTROL_STREAM, Fault, MAX_MESSAGE_BYTES, Owner, PROBE_BYTES, PROBE_STREAM, Refusal,
};
