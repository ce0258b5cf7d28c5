//! How long to wait before a handshake, and for one.

use std::ops::Range;
use std::time::Duration;

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use crate::Time;

/// A dead backend's phones return spread over this long, which leaves time for a lost packet
/// within the two seconds that a new session may take.
const SPREAD: Duration = Duration::from_millis(500);
/// The phones of a machine that was lost in silence all get their resets at one verdict, which comes
/// after this long (P2). They return spread over half the time that each has already waited.
const VERDICT: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(15);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// Silence after which a first handshake is given up: its backend may have died midway.
const FIRST_PATIENCE: Duration = Duration::from_millis(1500);
/// A session that ends sooner counts as a failure, so that a server that turns the application
/// away is not asked again in a tight loop.
const SETTLED: Duration = Duration::from_secs(5);

/// A phone that sends after this long without doing so has chosen its own moment. If a reset comes
/// straight back, no crowd has had one with it.
const QUIET: Duration = Duration::from_secs(1);
const STRAIGHT_BACK: Duration = Duration::from_millis(250);

pub(super) struct Backoff {
    /// The generator's next key. A whole generator would be ten times the size.
    seed: [u8; 32],
    connected_at: Time,
    last_sent: Time,
    /// When it last sent after being quiet.
    woke: Time,
    /// How long the session that a reset has just ended had been asking for an answer.
    reset_after: Option<Duration>,
    failures: u8,
    timeouts: u8,
}

impl Backoff {
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            seed,
            connected_at: Time::ZERO,
            last_sent: Time::ZERO,
            woke: Time::ZERO,
            reset_after: None,
            failures: 0,
            timeouts: 0,
        }
    }

    pub fn draw<const N: usize>(&mut self) -> [u8; N] {
        let mut generator = ChaCha20Rng::from_seed(self.seed);
        let mut bytes = [0; N];
        generator.fill_bytes(&mut self.seed);
        generator.fill_bytes(&mut bytes);
        bytes
    }

    pub fn timeouts(&self) -> u8 {
        self.timeouts
    }

    /// It doubles, so that a slow path gets through in the end.
    pub fn patience(&self) -> Duration {
        FIRST_PATIENCE * (1 << self.timeouts.min(2))
    }

    pub fn connected(&mut self, now: Time) {
        self.connected_at = now;
        self.timeouts = 0;
    }

    pub fn forgive(&mut self) {
        self.failures = 0;
        self.timeouts = 0;
    }

    pub fn on_sent(&mut self, now: Time) {
        if now - std::mem::replace(&mut self.last_sent, now) >= QUIET {
            self.woke = now;
        }
    }

    pub fn on_reset(&mut self, unanswered_since: Option<Time>) {
        self.forgive();
        self.reset_after = Some(self.last_sent - unanswered_since.unwrap_or(self.last_sent));
    }

    pub fn pause_after_session(&mut self, now: Time) -> Duration {
        let spread = match self.reset_after.take() {
            Some(waited) if VERDICT.contains(&waited) => waited / 2,
            Some(_) if now - self.woke < STRAIGHT_BACK => return Duration::ZERO,
            _ => SPREAD,
        };
        if now - self.connected_at >= SETTLED {
            self.forgive();
        }
        let longest = self.next_pause().max(spread);
        self.up_to(longest)
    }

    pub fn pause_after_failure(&mut self, timed_out: bool) -> Duration {
        // 255 wraps to 2, which keeps both the patience and the turns of the paths.
        self.timeouts = self.timeouts.checked_add(timed_out.into()).unwrap_or(2);
        let half = self.next_pause() / 2;
        half + self.up_to(half)
    }

    fn next_pause(&mut self) -> Duration {
        let pause = FIRST_PAUSE * (1 << self.failures.min(8));
        self.failures = self.failures.saturating_add(1);
        pause.min(LONGEST_PAUSE)
    }

    fn up_to(&mut self, longest: Duration) -> Duration {
        longest * u32::from(u16::from_le_bytes(self.draw())) / u32::from(u16::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_reset_that_answers_a_quiet_phones_first_packet_brings_no_pause() {
        let pause = |sent: &[u64], reset: bool| {
            let at = |millis| Time::ZERO + Duration::from_millis(millis);
            let mut backoff = Backoff::new([1; 32]);
            sent.iter().for_each(|&millis| backoff.on_sent(at(millis)));
            if reset {
                backoff.on_reset(None);
            }
            backoff.pause_after_session(at(9100))
        };
        assert!(pause(&[5000, 9000], true).is_zero());
        assert!(!pause(&[5000, 9000], false).is_zero());
        assert!(!pause(&[5000, 8700], true).is_zero());
        assert!(!pause(&[8500, 9000], true).is_zero());
    }

    #[test]
    fn the_longer_the_wait_for_a_verdict_the_wider_the_spread() {
        let longest_pause = |waited: u64| {
            let at = |millis| Time::ZERO + Duration::from_millis(millis);
            let pauses = (0..=255).map(|seed| {
                let mut backoff = Backoff::new([seed; 32]);
                for millis in (0..=waited).step_by(100) {
                    backoff.on_sent(at(millis));
                }
                backoff.on_reset(Some(at(0)));
                backoff.pause_after_session(at(waited + 50))
            });
            pauses.max().unwrap().as_millis()
        };
        assert!((450..=500).contains(&longest_pause(900)));
        assert!((4500..=5000).contains(&longest_pause(10_000)));
        // That was the phone's own outage.
        assert!((450..=500).contains(&longest_pause(60_000)));
    }
}
