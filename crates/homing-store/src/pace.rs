//! How promptly the store has taken this backend's writes of late.

use std::time::Duration;

use tokio::time::Instant;

/// A write that takes this long is slow.
pub(crate) const SLOW: Duration = Duration::from_secs(4);
/// The share of about the last eight writes that may be slow in a store that keeps up.
const MOST_SLOW: f32 = 0.25;
/// The most photos that a slow store is given at once. More would only wait there until they timed out.
const MOST_PLACES: f32 = 8.0;

/// How a service does for one backend, at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Nothing works.
    Failing,
    /// It is slow, or has not been tried lately.
    Uncertain,
    /// It has just been tried, and keeps up.
    Prompt,
}

#[derive(Debug)]
pub(crate) struct Pace {
    last_prompt: Option<Instant>,
    slow_share: f32,
    places: f32,
    /// About the shortest time that a photo has lately waited for its slowest request. So much is
    /// down to the store's distance, and fewer places would not shorten it.
    quickest: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            last_prompt: None,
            slow_share: 0.0,
            places: MOST_PLACES,
            quickest: Duration::ZERO,
        }
    }
}

impl Pace {
    /// Counts a photo or a trial. One that failed was not prompt.
    pub fn count(&mut self, was_prompt: bool) {
        self.slow_share += (f32::from(!was_prompt) - self.slow_share) / 8.0;
        self.last_prompt = self.last_prompt.max(was_prompt.then(Instant::now));
    }

    /// How long a request may go unanswered before sharing is taken for the cause.
    pub fn patience(&self, at_least: Duration) -> Duration {
        at_least.max(self.quickest.mul_f32(1.5))
    }

    /// Counts a stored photo, whose slowest request took `wait`.
    pub fn count_stored(&mut self, wait: Duration, was_late: bool) {
        let growth = match wait <= self.quickest.mul_f32(1.2) {
            _ if was_late => 0.0,
            true => 1.0,
            false => 1.0 / self.places,
        };
        self.places = MOST_PLACES.min(self.places + growth);
        self.quickest = wait.min(self.quickest.mul_f32(1.02) + Duration::from_millis(50));
    }

    /// No photo at all was stored during `wait`.
    pub fn count_silence(&mut self, wait: Duration) {
        self.quickest = self.quickest.max(wait);
    }

    /// Writes that share a narrow link all time out together, so the store must be given fewer.
    pub fn halve_places(&mut self) {
        self.places = (self.places / 2.0).max(1.0);
    }

    /// How many photos to give the store at once while it is slow.
    pub fn places(&self) -> u32 {
        self.places as u32
    }

    pub fn is_slow(&self) -> bool {
        self.slow_share >= MOST_SLOW
    }

    pub fn has_kept_up_within(&self, span: Duration) -> bool {
        !self.is_slow() && self.last_prompt.is_some_and(|at| at.elapsed() < span)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_store_keeps_up_while_few_writes_are_slow_and_one_was_prompt_lately() {
        let keeps_up = |slow_every: u32| {
            let mut pace = Pace::default();
            (1..100).for_each(|write| pace.count(write % slow_every != 0));
            pace
        };
        assert!(!Pace::default().has_kept_up_within(SLOW));
        assert!(!keeps_up(2).has_kept_up_within(SLOW));
        let pace = keeps_up(20);
        assert!(pace.has_kept_up_within(SLOW));
        tokio::time::advance(SLOW).await;
        assert!(!pace.has_kept_up_within(SLOW));
    }
}
