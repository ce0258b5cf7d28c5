//! When the packets that a move waits on are sent again. See `journal/repeat-policy.md`.
//!
//! Each has a copy, since one loss is common and a timeout would pass the handover bound. Losing
//! both is rare, but not rare enough, so between Homing's ends each has a last chance too. That
//! waits for the answer as long as the bound allows, and so on quick paths is seldom sent.

/// Far enough apart to escape a short burst of loss.
const COPY_GAP: u64 = 2_000;
/// A server's copy of data waits this long at most for the acknowledgement that makes it needless.
const AFFORDABLE_WAIT: u64 = 60_000;
/// The excess that a last chance aims at: a round trip and its wait. The bound is 200 ms.
const LAST_CHANCE_EXCESS: u64 = 150_000;
const SHORTEST_LAST_WAIT: u64 = 10_000;
/// A slower path misses the bound whatever is sent, and may be a queue that repeats would lengthen.
const HOPELESS_RTT: u64 = 200_000;
/// Stands for the round trip of a path that has not been timed: a cellular one's.
pub(super) const UNTIMED_RTT: u64 = 90_000;

/// How long after a packet, or its copy, its last chance comes if no answer has.
pub(super) fn last_chance(rtt: u64) -> Option<u64> {
    let wait = LAST_CHANCE_EXCESS.saturating_sub(rtt);
    (rtt <= HOPELESS_RTT).then_some(wait.max(SHORTEST_LAST_WAIT))
}

/// When a datagram's copies leave.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Schedule {
    /// How many there are, not counting the last chance.
    pub copies: u8,
    pub gap: u64,
    /// How long after the others one more goes.
    pub last_chance: Option<u64>,
}

impl Schedule {
    pub fn prompt(copies: u8) -> Self {
        Self {
            copies,
            gap: COPY_GAP,
            last_chance: None,
        }
    }

    /// For a client's first packet on its only path. Until one arrives, nothing can answer.
    pub fn opening(copies: u8) -> Self {
        Self {
            last_chance: last_chance(UNTIMED_RTT),
            ..Self::prompt(copies)
        }
    }

    /// For a server's first messages on a new path, whose acknowledgement takes `ack_wait` at most.
    pub fn first_messages(copies: u8, rtt: u64, ack_wait: u64, homing: bool) -> Self {
        let gap = if ack_wait <= AFFORDABLE_WAIT {
            ack_wait
        } else {
            COPY_GAP
        };
        Self {
            copies,
            gap,
            // A stock client sends its own packets once, and their losses make its tail.
            last_chance: last_chance(rtt + gap)
                .filter(|_| homing)
                .map(|wait| wait.min(ack_wait)),
        }
    }

    /// The wait for the next copy.
    pub(super) fn wait(&self) -> Option<u64> {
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
