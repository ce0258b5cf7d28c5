//! How much of an upload a TCP port may hold.
//!
//! TCP sets the pace, but it would fill its socket and then the link's queue, and a message can pass
//! neither. So an upload keeps no more under way than TCP delivers in about two round trips.

use std::time::Duration;

use crate::Time;

/// This much more keeps the socket from running dry, and lets the rate grow.
const SLACK_BYTES: u64 = 32 << 10;
/// What delayed acknowledgements add to those round trips.
const SLACK_TIME: Duration = Duration::from_millis(60);

#[derive(Debug, Default)]
pub(crate) struct TcpRoom {
    /// The ports whose sockets have enough waiting to be sent.
    full_ports: Vec<u32>,
    /// When the present span of two round trips began, and what had been delivered by then.
    span: (Time, u64),
    /// The most that a recent span has delivered.
    peak: u64,
}

impl TcpRoom {
    pub fn set_writable(&mut self, port: u32, is_writable: bool) {
        self.full_ports.retain(|&it| it != port);
        self.full_ports.extend((!is_writable).then_some(port));
    }

    /// The bytes that may be in flight by this port, which has `delivered` so many in all.
    pub fn window(&mut self, now: Time, port: u32, delivered: u64, least_rtt: Duration) -> u64 {
        let (began, before) = self.span;
        if now >= began + 2 * least_rtt + SLACK_TIME {
            (self.span, self.peak) = ((now, delivered), self.peak / 8 * 7);
        }
        self.peak = self.peak.max(delivered.saturating_sub(before));
        (self.peak + SLACK_BYTES) * u64::from(!self.full_ports.contains(&port))
    }
}
