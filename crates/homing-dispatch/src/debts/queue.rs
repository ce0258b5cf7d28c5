//! The events of one kind that one stream is owed.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;

use crate::events::Record;
use crate::outbox::Weigh;

/// A stream has missed an event if it leaves its oldest unanswered for this long.
pub const ACK_LIMIT: Duration = Duration::from_secs(2);
/// A stream that is well answers a batch within this time of NATS having it.
pub const PROMPT: Duration = Duration::from_millis(100);
/// Subscribers wait no longer than this for a stream that is not prompt.
pub const PATIENCE: Duration = Duration::from_millis(500);
/// A stream that is lost, and that JetStream says nothing of, is tested after this long.
pub const TEST_AFTER: Duration = Duration::from_secs(5);
/// What is on its way beyond this counts as missed.
pub const MAX_SENT_BYTES: usize = 8 << 20;
/// A stream that is away loses the oldest of what waits beyond this.
pub const KEPT_BYTES: usize = 16 << 20;
/// Those are published once more, unless so much has gathered that NATS cannot be keeping up.
const MAX_UNSENT_BYTES: usize = KEPT_BYTES + (4 << 20);

#[derive(Clone)]
pub struct Debt {
    pub record: Record,
    /// How many pings had left before its batch.
    pub after: u64,
    pub came: Instant,
    /// Its place among all debts, which is also its ticket's number if it goes at once.
    pub first: u64,
    /// The number that subscribers first saw it with.
    pub shown: Option<u64>,
}

impl Weigh for Debt {
    fn weight(&self) -> usize {
        self.record.weight() + 48
    }
}

#[derive(Default)]
pub struct Queue {
    /// By their tickets' numbers.
    pub sent: BTreeMap<u64, Debt>,
    pub sent_bytes: usize,
    /// Since when NATS has had those. No more can join them then.
    pub closed: Option<Instant>,
    /// Since when the oldest of those has been the oldest.
    awaited: Option<Instant>,
    /// The subjects of those that were sent to a stream that had not just answered.
    pub trials: HashSet<String>,
    /// In order. Those that subscribers have yet to see come last.
    pub unsent: VecDeque<Debt>,
    pub unsent_bytes: usize,
    pub dropped: u64,
}

impl Queue {
    pub fn len(&self) -> usize {
        self.sent.len() + self.unsent.len()
    }

    pub fn send(&mut self, number: u64, mut debt: Debt) {
        debt.shown.get_or_insert(number);
        self.sent_bytes += debt.weight();
        self.sent.insert(number, debt);
    }

    pub fn keep(&mut self, debt: Debt) {
        self.unsent_bytes += debt.weight();
        self.unsent.push_back(debt);
        self.trim();
    }

    pub fn pop(&mut self) -> Option<Debt> {
        let debt = self.unsent.pop_front()?;
        self.unsent_bytes -= debt.weight();
        Some(debt)
    }

    /// The oldest that subscribers have yet to see.
    pub fn unshown(&mut self) -> Option<&mut Debt> {
        let index = self.unsent.partition_point(|it| it.shown.is_some());
        self.unsent.get_mut(index)
    }

    /// Whether the stream has been slow for too long, and no replay is using the link meanwhile.
    pub fn is_stalled(&self, now: Instant) -> bool {
        let oldest = self.sent.values().next();
        self.closed.is_some_and(|it| now >= it + PROMPT)
            && oldest.is_some_and(|it| now >= it.came + PATIENCE)
    }

    /// Gives the debt, if the number was awaited here.
    pub fn settle(&mut self, number: u64) -> Option<Debt> {
        if self.sent.keys().next() == Some(&number) {
            self.awaited = None;
        }
        let debt = self.sent.remove(&number)?;
        self.sent_bytes -= debt.weight();
        self.reopen();
        Some(debt)
    }

    /// Forgets these events, if one has had its turn. Says how many of them were never published.
    pub fn forget(&mut self, is_refused: impl Fn(&Record) -> bool) -> u64 {
        let refused = self.sent.iter().filter(|it| is_refused(&it.1.record));
        let refused = Vec::from_iter(refused.map(|it| *it.0));
        if refused.is_empty() {
            return 0;
        }
        refused.into_iter().for_each(|it| _ = self.settle(it));
        let mut unpublished = 0;
        self.unsent.retain(|debt| {
            let goes = is_refused(&debt.record);
            if goes {
                self.unsent_bytes -= debt.weight();
                unpublished += u64::from(debt.shown.is_none());
            }
            !goes
        });
        unpublished
    }

    /// NATS has all that was sent. Says whether the stream has missed some, which then wait again.
    pub fn review(&mut self, now: Instant) -> bool {
        if self.sent.is_empty() {
            return false;
        }
        self.closed.get_or_insert(now);
        let is_missed = now >= *self.awaited.get_or_insert(now) + ACK_LIMIT;
        if is_missed {
            self.unsend(0);
        }
        is_missed
    }

    /// Undoes what was done from this number on.
    pub fn take_back(&mut self, first: u64) {
        self.unsend(first);
        while let Some(debt) = self.unsent.pop_back_if(|it| it.first >= first) {
            self.unsent_bytes -= debt.weight();
        }
        for debt in &mut self.unsent {
            debt.shown.take_if(|it| *it >= first);
        }
    }

    fn unsend(&mut self, first: u64) {
        for debt in self.sent.split_off(&first).into_values().rev() {
            self.sent_bytes -= debt.weight();
            self.unsent_bytes += debt.weight();
            let index = self.unsent.partition_point(|it| it.first < debt.first);
            self.unsent.insert(index, debt);
        }
        self.reopen();
        self.trim();
    }

    fn reopen(&mut self) {
        if self.sent.is_empty() {
            (self.closed, self.awaited) = (None, None);
            self.trials.clear();
        }
    }

    fn trim(&mut self) {
        while self.unsent_bytes > MAX_UNSENT_BYTES {
            self.pop();
            self.dropped += 1;
        }
    }
}
