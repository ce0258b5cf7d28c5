//! The session's side of sending a move's packets more than once.

use super::Connection;
use crate::frame::Ack;
use crate::paths::{PathFrames, Repeat, Schedule};
use crate::recovery::{Fate, SentFrames};
use crate::{Space, Time};

/// How many packets of copies a client remembers.
const COPIES_KEPT: usize = 8;

impl Connection {
    /// When to send copies of the 1-RTT packet that was just sealed.
    pub(super) fn repeat_last(&self, now: Time, repeated: bool, probe: &PathFrames) -> Repeat {
        let copies = self.config.move_copies.saturating_sub(1);
        if !repeated || copies == 0 || self.is_crowded(now) {
            return Repeat::default();
        }
        let schedule = if self.paths.is_server() && !probe.repeated {
            let (rtt, ack_wait) = (self.recovery.rtt(), self.recovery.ack_wait());
            Schedule::first_messages(copies, rtt, ack_wait, self.homing)
        } else {
            Schedule::prompt(copies)
        };
        Repeat {
            schedule,
            number: self.data.sent.next_number.saturating_sub(1),
            challenge: probe.challenge,
        }
    }

    /// Client: the packet that is being written takes these copies by a leg other than the active one.
    pub(super) fn note_copies(&mut self, frames: SentFrames) {
        if let Some(paths) = self.paths.client().filter(|_| !frames.is_empty()) {
            if paths.copies.len() == COPIES_KEPT {
                paths.copies.remove(0);
            }
            paths.copies.push((self.data.sent.next_number, frames));
        }
    }

    /// A message has arrived if its copy has, so its sender need not wait for the move to finish.
    pub(super) fn settle_copies(&mut self, ack: &Ack<'_>) {
        let Some(paths) = self.paths.client().filter(|paths| !paths.copies.is_empty()) else {
            return;
        };
        let (passed, rest): (Vec<_>, _) = std::mem::take(&mut paths.copies)
            .into_iter()
            .partition(|(number, _)| *number <= ack.largest);
        paths.copies = rest;
        for (number, frames) in passed {
            if ack.ranges().any(|range| range.contains(&number)) {
                for frame in frames {
                    self.settle(Space::Data, frame, Fate::Acked);
                }
            }
        }
    }
}
