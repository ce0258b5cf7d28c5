//! Takes the writes that wait for an answer through their three rounds, one batch at a time.

use std::time::{Duration, Instant};

use tokio::time::sleep_until;

use crate::health::{Cause, Trouble};
use crate::proof::Errand;
use crate::trail::{Batch, Trail};

/// Every post is work for every balancer, so a backend's batches are this far apart for each backend.
const GAP: Duration = Duration::from_millis(10);
const LONGEST_GAP: Duration = Duration::from_secs(1);

pub struct Answers {
    batch: Batch,
    /// How many of the batch's [`Errand::ANSWER`] have been run in a row.
    done: usize,
    /// The last round failed, or has not ended.
    is_interrupted: bool,
    next_batch: Instant,
}

impl Answers {
    pub fn new() -> Self {
        Self {
            batch: Batch::default(),
            done: 0,
            is_interrupted: false,
            next_batch: Instant::now(),
        }
    }

    /// Gives the errand of the round that begins now, in a fleet of this many `backends`.
    pub fn begin_round(&mut self, trail: &Trail, backends: usize) -> Option<Errand> {
        if std::mem::replace(&mut self.is_interrupted, true) {
            self.done = 0;
        }
        if self.done == 0 && Instant::now() >= self.next_batch {
            trail.hand_over_written(&mut self.batch);
            if !self.batch.is_empty() {
                self.next_batch = Instant::now() + LONGEST_GAP.min(GAP * backends.min(1000) as u32);
            }
        }
        (!self.batch.is_empty()).then(|| Errand::ANSWER[self.done])
    }

    /// Gives a batch that has passed all its rounds, and refuses one that has met a doubt.
    /// After a request has failed the batch begins again, since a phone would only send its photo anew.
    #[must_use]
    pub fn end_round(&mut self, trouble: Option<&Trouble>) -> Option<Batch> {
        self.is_interrupted = trouble.is_some_and(|it| it.cause != Cause::Unproven);
        self.done += 1;
        let is_over =
            trouble.is_some() || self.batch.is_empty() || self.done == Errand::ANSWER.len();
        if !is_over || self.is_interrupted {
            return None;
        }
        self.done = 0;
        let batch = std::mem::take(&mut self.batch);
        match trouble {
            Some(doubt) => batch.answer(Err(doubt.clone())),
            None if !batch.is_empty() => return Some(batch),
            None => {}
        }
        None
    }

    /// Returns when a round is wanted. None is while the store fails.
    pub async fn until_due(&self, trail: &Trail) {
        if self.is_interrupted {
            std::future::pending().await
        } else if self.batch.is_empty() {
            trail.until_written().await;
            if self.next_batch > Instant::now() {
                sleep_until(self.next_batch.into()).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;
    use crate::PhotoStore;

    #[tokio::test]
    async fn a_write_is_answered_after_three_rounds_in_a_row_or_refused_at_a_doubt() {
        let root = tempfile::tempdir().unwrap();
        let store = PhotoStore::open(root.path()).unwrap();
        let (shelf, trail) = (&store.0.shelf, &store.0.trail);
        let identity = shelf.identify().await.unwrap();
        let first = trail.prepare(shelf, identity).await.unwrap();
        trail.open(shelf, identity, first).await;
        let [failed, doubt] = [Cause::Failed, Cause::Unproven].map(|it| Some(it.because("")));
        for (rounds, is_answered) in [
            (vec![None, None, None], true),
            (vec![None, None, failed, None, None, None], true),
            (vec![None, None, doubt], false),
        ] {
            let (mut answers, mut write) = (Answers::new(), pin!(trail.answer(async { Ok(()) })));
            for (errand, trouble) in Errand::ANSWER.into_iter().cycle().zip(rounds) {
                assert!((&mut write).now_or_never().is_none());
                assert_eq!(answers.begin_round(trail, 1), Some(errand));
                if let Some(batch) = answers.end_round(trouble.as_ref()) {
                    batch.answer(Ok(Vec::new()));
                }
            }
            assert_eq!(write.now_or_never().unwrap().is_ok(), is_answered);
        }
    }
}
