//! How a backend learns from another the revocations that it has missed, without the ledger.
//!
//! Each heartbeat has a digest of its sender's list. A backend whose own differs goes through the two lists with that
//! one, a stretch at a time, and is sent only the groups that differ. It asks for more only once it has the answer.
//! `journal/comparing-revocations.md` gives the reasons.

use std::time::Duration;

use super::{Agent, HEARTBEAT, Host, PAGE};
use crate::message::{BackendId, Heartbeat, Message, Summary};
use crate::pace::Pace;

/// After a comparison, a backend rests for a heartbeat, and for one more with each of so many revocations.
const COMPARED_EACH_HEARTBEAT: usize = 200_000;
/// A backend answers no more often, however many others ask it.
const ANSWER_GAP: Duration = Duration::from_millis(5);
/// For so many heartbeats after a backend that reads the ledger has had the same list, differences from
/// such backends are left to the ledger.
const HEARTBEATS_OF_PATIENCE: u32 = 3;

#[derive(Default)]
pub struct Comparing {
    /// Whose answer is awaited.
    asked: Option<BackendId>,
    /// Where the next stretch begins.
    from: u64,
    may_ask_at: Duration,
    /// Until then it is in the middle of a long comparison.
    busy_until: Duration,
    patient_until: Duration,
    answers: Pace,
}

impl<H: Host> Agent<H> {
    /// Whether its list is still filling. It then offers none, since everyone would fetch that part of it.
    pub(super) fn is_catching_up(&self, now: Duration) -> bool {
        self.lease.is_reading(now) || now < self.comparing.busy_until
    }

    pub(super) fn compare_digests(&mut self, now: Duration, from: BackendId, theirs: &Heartbeat) {
        let both_read = theirs.has_roll && self.lease.recent_roll(now).is_some();
        if theirs.revocations == self.lease.revocations.digest() {
            if both_read {
                self.comparing.patient_until =
                    now + self.heartbeat_interval() * HEARTBEATS_OF_PATIENCE;
            }
        } else if theirs.revocations != 0
            && now >= self.comparing.may_ask_at
            && !(both_read && now < self.comparing.patient_until)
        {
            self.ask_to_compare(now, from, self.rest());
        }
    }

    pub(super) fn answer_summary(&mut self, now: Duration, from: BackendId, summary: &Summary) {
        if summary.groups.is_empty() {
            // A backend of cf46680e sends no summary, and serves on a copy only once a heartbeat has followed it.
            for page in self.lease.revocations.all().chunks(PAGE) {
                self.send(from, Message::Revocations(page.to_vec()));
            }
            self.send(from, Message::Heartbeat(self.heartbeat(now)));
        } else if self.comparing.answers.take(now, ANSWER_GAP) {
            let (revocations, next) = self.lease.revocations.beyond(summary, PAGE);
            self.send(from, Message::Compared { revocations, next });
        }
    }

    /// Takes where the next stretch begins, unless that was the last.
    pub(super) fn go_on_comparing(&mut self, now: Duration, from: BackendId, next: Option<u64>) {
        if self.comparing.asked.take_if(|it| *it == from).is_none() {
            return;
        }
        self.comparing.from = next.unwrap_or(0);
        if next.is_some() {
            self.comparing.busy_until = now + HEARTBEAT;
            self.ask_to_compare(now, from, HEARTBEAT);
        } else {
            self.comparing.may_ask_at = now + self.rest();
        }
    }

    fn ask_to_compare(&mut self, now: Duration, other: BackendId, patience: Duration) {
        if !self.lease.is_reading(now) {
            (self.comparing.asked, self.comparing.may_ask_at) = (Some(other), now + patience);
            let summary = self.lease.revocations.summarize(self.comparing.from);
            self.send(other, Message::WantRevocations(summary));
        }
    }

    fn rest(&self) -> Duration {
        HEARTBEAT * (1 + self.lease.revocations.count() / COMPARED_EACH_HEARTBEAT) as u32
    }
}
