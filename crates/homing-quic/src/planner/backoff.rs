//! How long to wait before a handshake, and for one.

use std::time::Duration;

use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use crate::{CloseReason, Time};

/// A dead backend's phones return spread over this long, which leaves time for a lost packet
/// within the two seconds that a new session may take.
const SPREAD: Duration = Duration::from_millis(500);
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// Silence after which a first handshake is given up: its backend may have died midway.
const FIRST_PATIENCE: Duration = Duration::from_millis(1500);
/// A longer round trip was probably a stall, and says little of the next handshake.
const LONGEST_RTT: Duration = Duration::from_secs(1);
/// An answered handshake is given this many round trips for each step, which covers one loss.
const PATIENT_RTTS: u32 = 6;
/// A path that has proved slow gets this many races that allow for it, in case that was a stall.
const SLOW_RACES: u8 = 2;
/// A session that ends sooner counts as a failure, so that a server that turns the application
/// away is not asked again in a tight loop.
const SETTLED: Duration = Duration::from_secs(5);

pub(crate) struct Backoff {
    /// The generator's next key. A whole generator would be ten times the size.
    seed: [u8; 32],
    connected_at: Time,
    /// The round trip of the last handshake that succeeded.
    rtt: Option<Duration>,
    /// How long an answer took that came after its race, and how many races may yet fail on that ground.
    slow: Option<(Duration, u8)>,
    /// If the last session ended in silence, since when other phones can have gathered to hear
    /// of it at the same moment.
    crowd_since: Option<Time>,
    failed_races: u8,
    failures: u8,
    timeouts: u8,
}

impl Backoff {
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            seed,
            connected_at: Time::ZERO,
            rtt: None,
            slow: None,
            crowd_since: None,
            failed_races: 0,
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

    /// Whether the last race failed.
    pub fn has_failed(&self) -> bool {
        self.failed_races > 0
    }

    pub fn failed_races(&self) -> u8 {
        self.failed_races
    }

    pub fn timeouts(&self) -> u8 {
        self.timeouts
    }

    pub fn slow_rtt(&self) -> Option<Duration> {
        self.slow.map(|it| it.0)
    }

    /// The race under way goes on as it is, since after a mere stall it is about to be answered too.
    pub fn on_late_answer(&mut self, took: Duration) {
        self.slow = Some((took, SLOW_RACES + 1));
    }

    pub fn on_answer(&mut self, rtt: Duration) {
        self.slow.take_if(|_| rtt <= FIRST_PATIENCE);
    }

    pub fn forget_slowness(&mut self) {
        self.slow = None;
    }

    /// It doubles twice. A path that is slower still shows that by a late answer, and on a narrow one
    /// the next handshake waits behind those that were given up.
    pub fn patience(&self) -> Duration {
        let slow = self.slow_rtt().unwrap_or_default() * PATIENT_RTTS;
        slow.max(FIRST_PATIENCE * (1 << self.timeouts.min(2)))
    }

    /// The same for a handshake that has been answered, and has found this round trip.
    pub fn patience_at(&self, rtt: Duration) -> Duration {
        self.patience().max(rtt.min(LONGEST_RTT) * PATIENT_RTTS)
    }

    /// Whether no handshake has succeeded yet, so that a slow path cannot be told from a dead node.
    pub fn is_blind(&self) -> bool {
        self.rtt.is_none()
    }

    /// How long a handshake's answer should take, and at least this long.
    pub fn answer_wait(&self, least: Duration) -> Duration {
        least.max(self.rtt.unwrap_or_default() * 5 / 4)
    }

    pub fn connected(&mut self, now: Time, rtt: Duration) {
        (self.connected_at, self.rtt) = (now, Some(rtt.min(LONGEST_RTT)));
        self.slow = (self.slow.filter(|_| rtt > FIRST_PATIENCE)).map(|_| (rtt, SLOW_RACES));
        (self.timeouts, self.failed_races) = (0, 0);
    }

    pub fn forgive(&mut self) {
        self.failures = 0;
        (self.timeouts, self.failed_races) = (0, 0);
    }

    /// A reset that comes straight back comes at a moment of the phone's own choosing. One that was
    /// held for a verdict comes to all who sent meanwhile.
    pub fn on_closed(&mut self, reason: &CloseReason, unanswered_since: Option<Time>) {
        let answer_due = unanswered_since.map(|it| it + self.rtt.unwrap_or_default());
        self.crowd_since = match reason {
            CloseReason::Reset => Some(answer_due.unwrap_or(Time::NEVER)),
            CloseReason::IdleTimeout => Some(Time::NEVER),
            _ => None,
        };
        if self.crowd_since.is_some() {
            self.forgive();
        }
    }

    /// A crowd returns no faster than it gathered, up to `SPREAD`.
    pub fn pause_after_session(&mut self, now: Time) -> Duration {
        let is_settled = now - self.connected_at >= SETTLED;
        if is_settled {
            self.forgive();
        }
        let longest = match self.crowd_since.take() {
            Some(since) if is_settled => (now - since).min(SPREAD),
            _ => self.next_pause().max(SPREAD),
        };
        self.up_to(longest)
    }

    pub fn pause_after_failure(&mut self, timed_out: bool) -> Duration {
        self.failed_races = self.failed_races.saturating_add(1);
        self.timeouts = self.timeouts.saturating_add(timed_out.into());
        self.slow = (self.slow.filter(|it| it.1 > 1)).map(|(rtt, races)| (rtt, races - 1));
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
    fn the_pause_after_a_reset_is_no_longer_than_the_reset_was_held() {
        let millis = Duration::from_millis;
        let longest = |reason, unanswered_for, age| {
            let pauses = (0..200).map(|seed| {
                let mut backoff = Backoff::new([seed; 32]);
                backoff.connected(Time::ZERO, millis(80));
                backoff.on_closed(&reason, Some(Time::ZERO + millis(age - unanswered_for)));
                backoff.pause_after_session(Time::ZERO + millis(age))
            });
            pauses.max().unwrap().as_millis().next_multiple_of(50)
        };
        assert_eq!(longest(CloseReason::Reset, 80, 9000), 0);
        assert_eq!(longest(CloseReason::Reset, 280, 9000), 200);
        assert_eq!(longest(CloseReason::Reset, 3000, 9000), 500);
        assert_eq!(longest(CloseReason::Reset, 80, 100), 500);
    }
}
