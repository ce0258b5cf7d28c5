//! Visits every session once, at an even pace.

use crate::Time;

const STEP: u64 = 10_000;

/// It goes round the table from where it last stopped, so starting again starves no session.
#[derive(Debug, Default)]
pub(super) struct Renewal {
    cursor: usize,
    /// As it was at the start. Places added since are not visited.
    table_len: usize,
    left: usize,
    last_step: Time,
    until: Time,
}

impl Renewal {
    pub fn start(&mut self, now: Time, until: Time, table_len: usize) {
        (self.left, self.last_step, self.until) = (table_len, now, until);
        self.table_len = table_len;
    }

    pub fn deadline(&self) -> Option<Time> {
        let span = self.until.micros_since(self.last_step);
        let gap = span.checked_div(self.left as u64)?;
        Some(self.last_step.after(gap.max(STEP)).min(self.until))
    }

    /// The places to visit now.
    pub fn step(&mut self, now: Time) -> impl Iterator<Item = usize> + use<> {
        let (start, share, len) = (self.cursor, self.share(now), self.table_len);
        if share > 0 {
            (self.cursor, self.left, self.last_step) =
                ((start + share) % len, self.left - share, now);
        }
        (start..start + share).map(move |place| place % len)
    }

    fn share(&self, now: Time) -> usize {
        if self.deadline().is_none_or(|deadline| now < deadline) {
            return 0;
        }
        if now >= self.until {
            return self.left;
        }
        let elapsed = now.micros_since(self.last_step);
        (self.left as u64 * elapsed / self.until.micros_since(self.last_step)).max(1) as usize
    }
}
