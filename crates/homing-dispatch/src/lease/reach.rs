//! Whether NATS fails for this backend alone, so that its phones would be better off elsewhere.
//!
//! Sending a phone away ends its session, so it takes evidence from both sides over one period. This
//! backend has been worse off throughout it, and half of the others have been better off throughout
//! it. Each says so in its lease's note.

use std::time::Duration;

/// A session must outlive a cut of eight seconds (P3).
const PERIOD: Duration = Duration::from_secs(10);
const RECONNECTION: Duration = Duration::from_secs(3);

/// How much of the roll NATS joins a backend to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// It has no connection.
    #[default]
    Nothing = 0,
    Minority = 1,
    HalfOrMore = 2,
}

impl Reach {
    pub fn of(heard: usize, roll: usize) -> Self {
        match heard {
            0 => Self::Nothing,
            _ if 2 * heard < roll => Self::Minority,
            _ => Self::HalfOrMore,
        }
    }

    pub fn from_note(note: u16) -> Self {
        match note as u8 {
            1 => Self::Minority,
            2 => Self::HalfOrMore,
            _ => Self::Nothing,
        }
    }
}

#[derive(Default)]
pub struct ReachHistory {
    current: Reach,
    /// When the reach last changed, and what had been steady until then.
    since: Duration,
    before: Reach,
    /// Since when it has missed a backend that has a connection of its own.
    parted_since: Option<Duration>,
}

impl ReachHistory {
    pub fn set(&mut self, now: Duration, reach: Reach) {
        if reach != self.current {
            (self.before, self.current, self.since) = (self.steady(now), reach, now);
        }
    }

    pub fn current(&self) -> Reach {
        self.current
    }

    /// Whether it has had no connection for longer than a reconnection takes.
    fn is_deaf(&self, now: Duration) -> bool {
        self.current == Reach::Nothing && now >= self.since + RECONNECTION
    }

    pub fn set_parted(&mut self, now: Duration, is_parted: bool) {
        self.parted_since = is_parted.then(|| self.parted_since.unwrap_or(now));
    }

    /// Whether some backend's calls cannot reach it, or nobody's.
    pub fn misses_calls(&self, now: Duration) -> bool {
        self.is_deaf(now) || self.parted_since.is_some_and(|it| now >= it + RECONNECTION)
    }

    /// No more than the least that it has reached in the last period.
    pub fn steady(&self, now: Duration) -> Reach {
        match now >= self.since + PERIOD {
            true => self.current,
            false => self.current.min(self.before),
        }
    }

    /// A backend that was cut from the ledger too gets a whole period to reconnect after the cut.
    /// It takes half of the others, or the last few that work would get the whole fleet's phones.
    pub fn is_left_out(
        &self,
        now: Duration,
        in_touch_since: Duration,
        others: impl Iterator<Item = Reach>,
    ) -> bool {
        if now < self.since.max(in_touch_since) + PERIOD || self.current == Reach::HalfOrMore {
            return false;
        }
        let (better, not_better): (Vec<_>, Vec<_>) = others.partition(|&it| it > self.current);
        better.len() >= not_better.len().max(1)
    }
}
