//! Calls that the simulator still makes, and that no longer do anything.

use std::net::SocketAddr;

use homing_quic::Time;

use super::{Action, Forwarder};

#[doc(hidden)]
pub struct LateReset {
    pub client: SocketAddr,
    pub bytes: [u8; 0],
}

#[doc(hidden)]
impl Forwarder {
    pub fn poll_late_reset(&mut self, _: Time) -> Option<LateReset> {
        None
    }

    pub fn retry_held(&mut self, _: Time, _: impl FnMut(Action, &[u8])) {}
}
