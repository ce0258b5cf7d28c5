//! The measure of a standby path's rate, taken while the session stays where it is.
//!
//! A few full packets of padding go at once, with a challenge behind them. Its answer is later than a
//! bare challenge's by the time that the link took over them, and its acknowledgement says how many arrived.

use std::time::Duration;

use crate::Time;
use crate::frame::Ack;
use crate::paths::challenge::Purpose;
use crate::paths::client::leg::Leg;
use crate::paths::client::meter::rate;
use crate::paths::{Context, PathFrames};
use crate::wire::header::MIN_DATAGRAM;

/// A train holds what the active way delivers in an eighth of a second, within these many packets.
const PACKETS: (u64, u64) = (8, 16);
/// A challenge follows it after each of these. Those that arrive together get one answer, which may be lost.
const TAILS_MS: [u64; 4] = [0, 2, 60, 200];
/// No shorter time is believed, since jitter can hide that much.
const SHORTEST_SPREAD: Duration = Duration::from_millis(10);
/// An answer that is later than a round trip and this shows a path that is of no use.
const PATIENCE: Duration = Duration::from_millis(700);

#[derive(Debug)]
pub(super) struct Train {
    /// The round trip of a bare challenge.
    base: Duration,
    packets: u64,
    /// The numbers of those that have left and are not acknowledged.
    missing: Vec<u64>,
    /// The number of the first challenge behind them, and whether an acknowledgement has reached it.
    tail: Option<u64>,
    is_tail_acked: bool,
    /// Packets that have left, challenges included.
    sent: u64,
    left_at: Time,
}

impl Train {
    pub fn new(now: Time, base: Duration, rate_to_beat: u64) -> Self {
        Self {
            base,
            packets: (rate_to_beat / 8 / MIN_DATAGRAM as u64).clamp(PACKETS.0, PACKETS.1),
            missing: Vec::new(),
            tail: None,
            is_tail_acked: false,
            sent: 0,
            left_at: now,
        }
    }

    /// When its next packet leaves, or it is given up.
    pub fn deadline(&self) -> Time {
        let tail = TAILS_MS.get(self.sent.saturating_sub(self.packets) as usize);
        self.left_at + tail.map_or(self.base + PATIENCE, |&ms| Duration::from_millis(ms))
    }

    pub fn take_probe(&mut self, leg: &mut Leg, context: &Context<'_>) -> Option<PathFrames> {
        if self.sent == self.packets + TAILS_MS.len() as u64 || context.now < self.deadline() {
            return None;
        }
        if self.sent == 0 {
            self.left_at = context.now;
        }
        self.sent += 1;
        let mut probe = PathFrames::default();
        if self.sent <= self.packets {
            self.missing.push(context.next_number);
            probe.padded = true;
        } else {
            self.tail.get_or_insert(context.next_number);
            leg.ask(Purpose::Check, &mut probe, context);
        }
        Some(probe)
    }

    /// Takes an acknowledgement that came by the path that is measured.
    pub fn on_ack(&mut self, ack: &Ack<'_>) {
        self.is_tail_acked |= self.tail.is_some_and(|tail| tail <= ack.largest);
        (self.missing).retain(|number| !ack.ranges().any(|range| range.contains(number)));
    }

    /// Bytes a second, once it is known.
    pub fn result(&self, now: Time) -> Option<u64> {
        if !self.is_tail_acked {
            return (now >= self.left_at + self.base + PATIENCE).then_some(0);
        }
        let lost = self.missing.len() as u64;
        let spread = (now - self.left_at).saturating_sub(self.base);
        let bytes = (self.packets - lost) * MIN_DATAGRAM as u64;
        // One loss may be chance. More are a bad radio or a short queue, which would slow a sender.
        let doubt = lost.max(1).pow(2);
        Some(rate(bytes, spread.max(SHORTEST_SPREAD)) / doubt)
    }
}
