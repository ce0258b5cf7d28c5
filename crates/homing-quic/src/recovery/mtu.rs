//! Finds the largest packet that a path carries (RFC 9000 §14.3).
//!
//! A probe is an ordinary packet of bulk data, only larger, so a session that sends none spends
//! nothing on the search, however often it moves.

use crate::Time;
use crate::wire::header::MIN_DATAGRAM;

const SAFE: u16 = MIN_DATAGRAM as u16;
/// Tried in turn below the configured size: common tunnels, and a 1,280-byte link.
const LADDER: [u16; 4] = [1400, 1350, 1252, 1232];
const TRIES: u8 = 2;
/// Packets between a lost probe and the next, so that its data is not risked again.
const PAUSE: u8 = 8;
/// Separate losses of large packets, with none acknowledged between, that mean a black hole.
const BLACK_HOLE_LOSSES: u8 = 3;
const SEARCH_AGAIN: u64 = 30_000_000;

/// Whether this is one of the sizes that a sender fills its packets to.
pub(crate) fn is_full_size(len: usize) -> bool {
    len == MIN_DATAGRAM || LADDER.contains(&(len as u16))
}

#[derive(Clone, Debug)]
pub(super) struct Mtu {
    pub current: u16,
    ceiling: u16,
    next: u16,
    failures: u8,
    pause: u8,
    probe_in_flight: bool,
    large_losses: u8,
    /// When the newest large packet that arrived was sent. Losses before it show no black hole.
    large_passed: Time,
    search_from: Time,
}

impl Mtu {
    pub fn new(ceiling: u16) -> Self {
        Self {
            current: SAFE,
            ceiling,
            next: ceiling,
            failures: 0,
            pause: 0,
            probe_in_flight: false,
            large_losses: 0,
            large_passed: Time::ZERO,
            search_from: Time::ZERO,
        }
    }

    /// Begins on a new path, whose first data is what a move waits on and is not risked in a probe.
    pub fn restart(&mut self) {
        *self = Self::new(self.ceiling);
        self.pause = PAUSE;
    }

    /// Falls back to the safe size, but remembers which sizes have failed. A lost probe may be
    /// why the port was left, and would otherwise be sent again for ever.
    pub fn on_new_port(&mut self) {
        self.current = SAFE;
        self.on_lost(self.next);
    }

    pub fn probe_size(&self, now: Time) -> Option<u16> {
        (self.next > self.current
            && !self.probe_in_flight
            && self.pause == 0
            && now >= self.search_from)
            .then_some(self.next)
    }

    pub fn on_sent(&mut self, size: u16) {
        self.probe_in_flight |= size > self.current;
        self.pause = self.pause.saturating_sub(1);
    }

    pub fn on_acked(&mut self, now: Time, sent: Time, size: u16) {
        if size > self.current && now >= self.search_from {
            (self.current, self.probe_in_flight, self.failures) = (size, false, 0);
        }
        if size > SAFE {
            (self.large_losses, self.large_passed) = (0, self.large_passed.max(sent));
        }
    }

    /// Returns whether the packet was over the proven size, so that its loss is not congestion.
    pub fn on_lost(&mut self, size: u16) -> bool {
        if size > self.current && std::mem::take(&mut self.probe_in_flight) {
            (self.failures, self.pause) = (self.failures + 1, PAUSE);
            if self.failures == TRIES {
                self.failures = 0;
                self.next = LADDER
                    .into_iter()
                    .find(|&rung| rung < self.next)
                    .unwrap_or(SAFE);
            }
        }
        size > self.current
    }

    /// Whether the loss of a packet within the proven size may be a black hole's doing.
    pub fn is_suspect(&self, sent: Time, size: u16) -> bool {
        size > SAFE && sent >= self.large_passed
    }

    /// Call once for a batch of losses that has a suspect among them.
    pub fn on_suspect_loss(&mut self, now: Time) {
        self.large_losses += 1;
        if self.large_losses == BLACK_HOLE_LOSSES {
            self.restart();
            self.search_from = now.after(SEARCH_AGAIN);
        }
    }
}
