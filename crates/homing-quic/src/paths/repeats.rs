//! The one rule for what a move waits on. See `journal/repeat-policy.md`.
//!
//! It is sent at once and again after 2 ms, since one loss is common and a timeout would pass the
//! handover bound. If no answer comes, it has a last chance as late as the bound allows, which on
//! quick paths is seldom needed. After that it backs off. While the fleet is full it only backs off.
//!
//! The copy after 2 ms is the same datagram. A later challenge is a new one, so that its answer
//! times the path.

use std::time::Duration;

/// This is long enough to escape a short burst of loss.
const COPY_GAP: Duration = Duration::from_millis(2);
/// A server's copy of data waits this long at most for the acknowledgement that makes it needless.
const AFFORDABLE_WAIT: Duration = Duration::from_millis(60);
/// The excess that a last chance aims at: a round trip and its wait. The bound is 200 ms.
const LAST_CHANCE_EXCESS: Duration = Duration::from_millis(150);
const SHORTEST_LAST_WAIT: Duration = Duration::from_millis(10);
/// A slower path misses the bound whatever is sent, and may be a queue that repeats would lengthen.
const SLOW_RTT: Duration = Duration::from_millis(200);
/// This stands for the round trip of a path that has not been timed. It is a cellular one's.
pub(super) const UNTIMED_RTT: Duration = Duration::from_millis(90);
/// The first and the longest wait of the back-off. A move cannot afford the second that
/// RFC 9000 §8.2.1 allows between challenges. Each comes soon enough to follow up the last (P2).
const BACK_OFF: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(880)];
const CROWDED_BACK_OFF: [Duration; 2] = [Duration::from_millis(500), Duration::from_secs(2)];

/// How long after a packet its last chance comes, if the path is quick enough for one.
pub(super) fn last_chance(rtt: Duration, crowded: bool) -> Option<Duration> {
    let wait = LAST_CHANCE_EXCESS.saturating_sub(rtt);
    (rtt <= SLOW_RTT && !crowded).then_some(wait.max(SHORTEST_LAST_WAIT))
}

/// How long a challenge waits for its answer, if `retries` earlier ones have had none.
pub(super) fn back_off(retries: u8, rtt: Duration, crowded: bool) -> Duration {
    let [least, longest] = if crowded { CROWDED_BACK_OFF } else { BACK_OFF };
    let first = (rtt * 3 / 2).max(least);
    (first * (1 << retries.min(4))).min(longest.max(first))
}

/// When a datagram's copies leave.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Schedule {
    /// How many there are, not counting the last chance.
    pub copies: u8,
    gap: Duration,
    /// How long after the others one more goes.
    last_chance: Option<Duration>,
}

impl Schedule {
    pub fn prompt(copies: u8) -> Self {
        Self {
            copies,
            gap: COPY_GAP,
            last_chance: None,
        }
    }

    /// For a server's first messages on a new path, whose acknowledgement takes `ack_wait` at most.
    pub fn first_messages(copies: u8, rtt: Duration, ack_wait: Duration, homing: bool) -> Self {
        let gap = if ack_wait <= AFFORDABLE_WAIT {
            ack_wait
        } else {
            COPY_GAP
        };
        Self {
            copies,
            gap,
            // A stock client sends its own packets once, and their losses make its tail.
            last_chance: last_chance(rtt + gap, false)
                .filter(|_| homing)
                .map(|wait| wait.min(ack_wait)),
        }
    }

    /// The wait for the next copy.
    pub(super) fn wait(&self) -> Option<Duration> {
        (self.copies > 0).then_some(self.gap).or(self.last_chance)
    }

    /// What is left when the next copy has gone.
    pub(super) fn rest(self) -> Self {
        match self.copies.checked_sub(1) {
            Some(copies) => Self { copies, ..self },
            None => Self::default(),
        }
    }
}
