//! Sends a request again, beside the first, when it is far later than the ones before it.
//!
//! Every answer waits for the watch's requests in turn, so one that is lost would hold them all.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const LEAST_PATIENCE: Duration = Duration::from_millis(500);
/// A request is late once it has taken this many times as long as the slowest of late.
const LATE: u32 = 4;
const REPEATS: u32 = 2;

tokio::task_local! {
    static IN_FORCE: Repeats;
}

/// How long the slowest of the recent requests took.
#[derive(Clone, Debug)]
pub(crate) struct Repeats(Arc<Mutex<Duration>>);

impl Repeats {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Duration::from_secs(1))))
    }

    /// Runs work whose reads, listings and empty writes may each take effect twice.
    pub fn allow<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        IN_FORCE.scope(self.clone(), work)
    }

    pub fn allowed() -> Option<Self> {
        IN_FORCE.try_with(Self::clone).ok()
    }

    /// A repeat counts only if it `is_answer`, since the first request may just be slow.
    pub async fn send<T, F>(&self, request: impl Fn() -> F, is_answer: impl Fn(&T) -> bool) -> T
    where
        F: Future<Output = T>,
    {
        let patience = LEAST_PATIENCE.max(*self.0.lock() * LATE);
        let timed = async |wait: Option<Duration>| {
            if let Some(wait) = wait {
                sleep(wait).await;
            }
            let asked = Instant::now();
            (request().await, asked.elapsed())
        };
        let mut repeats =
            FuturesUnordered::from_iter((1..=REPEATS).map(|n| timed(Some(patience * n * n))));
        let mut first = pin!(timed(None));
        let (outcome, took) = loop {
            tokio::select! {
                outcome = &mut first => break outcome,
                Some(outcome) = repeats.next() => if is_answer(&outcome.0) { break outcome },
            }
        };
        if is_answer(&outcome) {
            let mut slowest = self.0.lock();
            *slowest = took.max(*slowest * 7 / 8);
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Each try takes its milliseconds and gives its outcome. Also says how many were made.
    async fn send(repeats: &Repeats, tries: &[(u64, bool)]) -> (bool, u128, usize) {
        let (made, began) = (Cell::new(0), Instant::now());
        let request = || {
            let (millis, outcome) = tries[made.replace(made.get() + 1).min(tries.len() - 1)];
            async move {
                sleep(Duration::from_millis(millis)).await;
                outcome
            }
        };
        let outcome = repeats.send(request, |it| *it).await;
        (outcome, began.elapsed().as_millis(), made.get())
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_request_is_soon_repeated_and_those_of_a_slow_store_are_not() {
        let (repeats, prompt, lost) = (Repeats::new(), (10, true), (30_000, false));
        for _ in 0..30 {
            assert_eq!(send(&repeats, &[prompt]).await, (true, 10, 1));
        }
        assert_eq!(send(&repeats, &[lost, prompt]).await, (true, 510, 2));
        assert_eq!(send(&repeats, &[lost, lost, prompt]).await, (true, 2010, 3));
        assert_eq!(send(&repeats, &[lost]).await, (false, 30_000, 3));
        let (slow, refused) = ((3000, true), (10, false));
        assert_eq!(send(&repeats, &[slow, refused]).await, (true, 3000, 3));
        assert_eq!(send(&repeats, &[slow]).await, (true, 3000, 1));
    }
}
