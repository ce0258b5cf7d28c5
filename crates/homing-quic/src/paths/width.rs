//! What is known of whether a path carries full packets. One that does not is as good as dead,
//! though small packets pass. See `journal/bugs/narrow-path-stalls-download.md`.

use std::time::Duration;

use crate::Time;

/// Padded challenges that get no answer are this far apart at least, once there have been so many.
const LATE_GAP: Duration = Duration::from_secs(16);
const PROMPT_TESTS: u8 = 32;
/// Before that, the gap grows by this much each time, up to ten times as much.
const GAP_STEP: Duration = Duration::from_millis(50);
/// Once this many are known to be lost, the path is probably narrow.
const SUSPECT_AFTER: u8 = 4;
/// After this many losses of full packets in a row, the path may be too narrow for them.
const NARROW_AFTER: u8 = 3;
/// The same for the server's signs of loss, each of which follows several losses.
const NARROW_AFTER_SIGNS: u8 = 2;
const SIGN_LASTS: Duration = Duration::from_secs(10);

/// How often full packets have been lost since one arrived.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FullLosses {
    count: u8,
    /// Losses that are found at one moment count once.
    last: u16,
}

impl FullLosses {
    pub fn note(&mut self, now: Time, arrived: bool) {
        let now = now.as_micros() as u16;
        let is_new = std::mem::replace(&mut self.last, now) != now;
        self.count = match arrived {
            true => 0,
            false => self.count.saturating_add(is_new.into()),
        };
    }

    pub fn any(&self) -> bool {
        self.count > 0
    }

    pub fn are_many(&self) -> bool {
        self.count >= NARROW_AFTER
    }
}

/// The pace of padded challenges. Small ones go between them, and the next waits for the answer to
/// such a one, which shows that the last was lost. So a slow path queues one, and a dead path gets one.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Tests {
    last: Time,
    count: u8,
    is_last_lost: bool,
    /// A small challenge has been answered, so the path leads to a working balancer.
    pub passes_small: bool,
}

impl Tests {
    pub fn is_due(&self, now: Time) -> bool {
        let gap = match self.count < PROMPT_TESTS {
            true => GAP_STEP * self.count.min(10).into(),
            false => LATE_GAP,
        };
        self.count == 0 || (self.is_last_lost && now >= self.last + gap)
    }

    pub fn on_sent(&mut self, now: Time) {
        (self.last, self.count, self.is_last_lost) = (now, self.count.saturating_add(1), false);
    }

    pub fn on_small_answer(&mut self, asked: Time) {
        self.is_last_lost |= asked > self.last;
        self.passes_small = true;
    }

    pub fn keep_failing(&self) -> bool {
        self.count.saturating_sub((!self.is_last_lost).into()) >= SUSPECT_AFTER
    }
}

/// A server's bare PING says that its packets go unacknowledged. That is a sign of loss only if one
/// has lately gone missing, since a stalled uplink draws them too.
#[derive(Debug, Default)]
pub(crate) struct Signs {
    /// The packet that is being read has such a PING.
    pub has_ping: bool,
    expected_number: u64,
    /// When a packet last went missing, until a sign has counted that, and when one last did.
    gap: Option<Time>,
    last: Time,
}

impl Signs {
    /// Takes the number of the packet that has been read. If it is a sign, says whether it follows another.
    pub(super) fn read(&mut self, now: Time, number: u64) -> Option<bool> {
        if number > self.expected_number {
            self.gap = Some(now);
        }
        self.expected_number = self.expected_number.max(number + 1);
        let has_ping = std::mem::take(&mut self.has_ping);
        self.gap.take_if(|at| has_ping && now < *at + SIGN_LASTS)?;
        Some(now < std::mem::replace(&mut self.last, now) + SIGN_LASTS)
    }
}

/// A client's doubts about a path. All its ports share them, and a padded challenge's answer ends them.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Width {
    pub up: FullLosses,
    /// The server's signs of loss since a full packet came.
    pub signs: u8,
    /// A session would leave another path for this one, so it must prove its width first.
    pub is_on_trial: bool,
    pub tests: Tests,
}

impl Width {
    pub fn may_be_narrow(&self) -> bool {
        self.up.are_many() || self.signs >= NARROW_AFTER_SIGNS
    }

    /// Whether only the answer to a padded challenge counts. A full fleet
    /// sheds large packets first, so their loss then says nothing of the path.
    pub fn needs_proof(&self, crowded: bool) -> bool {
        !crowded && (self.is_on_trial || self.may_be_narrow())
    }
}
