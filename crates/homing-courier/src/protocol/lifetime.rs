//! How long a session's token lasts, and when to ask the phone for a fresh one.

/// The first request comes this long before the expiry, which outlasts a spell without coverage.
const NOTICE_US: u64 = 300_000_000;
/// The requests stop once they would come faster than this.
const LEAST_GAP_US: u64 = 250_000;

#[derive(Clone, Copy, Debug)]
pub(super) struct TokenLifetime {
    expiry_s: u64,
    /// By the wall clock.
    ask_at_us: u64,
    /// How far the session's time, which every method takes and gives, is behind the wall clock.
    lag_us: i64,
}

impl TokenLifetime {
    pub fn new(expiry_s: u64, now_us: u64) -> Self {
        let expiry_us = expiry_s.saturating_mul(1_000_000);
        Self {
            expiry_s,
            ask_at_us: expiry_us
                .saturating_sub(NOTICE_US)
                .max(now_us)
                .min(expiry_us),
            lag_us: 0,
        }
    }

    /// Takes the session's first token.
    pub fn begin(&mut self, expiry_s: u64, now_us: u64) {
        *self = Self {
            lag_us: self.lag_us,
            ..Self::new(expiry_s, self.wall_us(now_us))
        };
    }

    /// Brings it within these bounds. Says whether it has changed by more than two readings of one clock differ.
    pub fn bound_lag(&mut self, [least_us, most_us]: [i64; 2]) -> bool {
        let lag_us = self.lag_us.max(least_us).min(most_us);
        let has_stepped = lag_us.abs_diff(self.lag_us) > LEAST_GAP_US;
        if has_stepped {
            self.lag_us = lag_us;
        }
        has_stepped
    }

    pub fn wall_us(&self, now_us: u64) -> u64 {
        now_us.saturating_add_signed(self.lag_us)
    }

    pub fn expiry_s(&self) -> u64 {
        self.expiry_s
    }

    pub fn extend(&mut self, expiry_s: u64, now_us: u64) {
        if expiry_s > self.expiry_s {
            // Asking at once would never end, if the login service gives short tokens.
            self.expiry_s = expiry_s;
            self.plan_request(now_us);
        }
    }

    pub fn has_expired(&self, now_us: u64) -> bool {
        self.wall_us(now_us) >= self.expiry_us()
    }

    /// The time of the next request, or else of the expiry.
    pub fn deadline_us(&self) -> Option<u64> {
        (self.expiry_us() < u64::MAX)
            .then_some(self.ask_at_us.saturating_sub_signed(self.lag_us).max(1))
    }

    /// Says whether to ask for a fresh token now.
    pub fn take_request(&mut self, now_us: u64) -> bool {
        let is_due = self.wall_us(now_us) >= self.ask_at_us;
        if is_due {
            self.plan_request(now_us);
        }
        is_due
    }

    /// Each request halves the time that is left, so a login service that fails is tried again.
    fn plan_request(&mut self, now_us: u64) {
        let left_us = self.expiry_us().saturating_sub(self.wall_us(now_us));
        let notice_us = Some(NOTICE_US.min(left_us / 2)).filter(|&gap| gap >= LEAST_GAP_US);
        self.ask_at_us = self.expiry_us() - notice_us.unwrap_or(0);
    }

    fn expiry_us(&self) -> u64 {
        self.expiry_s.saturating_mul(1_000_000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_request_is_five_minutes_before_the_expiry_or_at_once() {
        for (left_s, wait_s) in [(3600, 3300), (310, 10), (180, 0)] {
            let lifetime = TokenLifetime::new(1000 + left_s, 1_000_000_000);
            assert_eq!(lifetime.deadline_us(), Some((1000 + wait_s) * 1_000_000));
        }
    }
}
