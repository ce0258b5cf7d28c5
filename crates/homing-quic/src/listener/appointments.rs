//! When each new client that finds no room should return.
//!
//! Clients are given times one after another, so that they return as fast as they can be served.
//! Nothing is kept for any of them. Forged first packets take times too, and never return. So waits
//! may grow only for as long as real handshakes keep the node busy.

use std::time::Duration;

use crate::Time;

/// The longest wait while no real handshakes crowd the node, and how long a lull ends such a crowd.
const LULL: Duration = Duration::from_secs(1);
/// Waits grow at most this many times as fast as time passes, which suits as many times the capacity.
const GROWTH: u32 = 10;

pub struct Appointments {
    longest: Duration,
    next: Time,
    crowd_began: Time,
    crowd_ends: Time,
}

impl Appointments {
    pub fn new(longest: Duration) -> Self {
        Self {
            longest,
            next: Time::ZERO,
            crowd_began: Time::ZERO,
            crowd_ends: Time::ZERO,
        }
    }

    /// The wait for one first packet, of which the node can serve one in each `gap`.
    pub fn book(&mut self, now: Time, gap: Duration, is_crowded: bool) -> Duration {
        if now >= self.crowd_ends {
            self.crowd_began = now;
        }
        if is_crowded {
            self.crowd_ends = now + LULL;
        }
        let longest = (LULL + GROWTH * (now - self.crowd_began)).min(self.longest);
        self.next = self.next.max(now) + gap;
        if self.next > now + longest {
            // The later times are given out again, and those who then find no room are told anew.
            self.next = now + longest / 2;
        }
        self.next - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// When the clients of ten seconds at four times the capacity return.
    fn returns(is_crowded: bool) -> Vec<Duration> {
        let mut appointments = Appointments::new(60_000 * MS);
        let book = |ms| ms * MS + appointments.book(Time::ZERO + ms * MS, 4 * MS, is_crowded);
        (0..10_000).map(book).collect()
    }

    #[test]
    fn a_crowd_returns_in_order_and_as_fast_as_it_can_be_served() {
        assert!(returns(true).windows(2).all(|it| it[1] - it[0] == 4 * MS));
    }

    #[test]
    fn forged_packets_make_nobody_wait_long() {
        assert!((returns(false).into_iter().zip(0..)).all(|(at, ms)| at <= ms * MS + LULL));
    }
}
