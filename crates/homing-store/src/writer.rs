//! Writes photos to the store in turn, as the [`Window`] allows.

use std::io;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use homing_ledger::Digest;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::label::Written;
use crate::store::Inner;
use crate::window::{SLOW, Window};

/// A write that takes this long has the store tested, unless others are getting through.
const SUSPECT: Duration = Duration::from_secs(2);
/// How often a write that has not ended is looked at.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// The share of about the last eight writes that may be slow in a store that keeps up.
const MOST_SLOW: f32 = 0.25;

#[derive(Debug)]
pub(crate) struct Writer {
    window: Mutex<Window>,
    /// Held by the next photo in line.
    queue: tokio::sync::Mutex<()>,
    has_room: Notify,
    pace: Mutex<Pace>,
}

/// How promptly the store has taken photos and trials of late.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Pace {
    pub last_write: Option<Instant>,
    slow_share: f32,
}

impl Pace {
    pub fn is_slow(&self) -> bool {
        self.slow_share >= MOST_SLOW
    }

    pub fn has_written_within(&self, span: Duration) -> bool {
        self.last_write.is_some_and(|at| at.elapsed() < span)
    }
}

/// A write's place in the window.
pub(crate) struct Turn<'a>(&'a Writer, u64);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.window.lock().cancel(Instant::now(), self.1);
        self.0.has_room.notify_one();
    }
}

impl Writer {
    pub fn new() -> Self {
        Self {
            window: Mutex::new(Window::new(Instant::now())),
            queue: Default::default(),
            has_room: Notify::new(),
            pace: Mutex::default(),
        }
    }

    pub fn pace(&self) -> Pace {
        *self.pace.lock()
    }

    /// Whether the store is slow, or writes wait for their turns.
    pub fn is_strained(&self) -> bool {
        self.pace().is_slow() || self.queue.try_lock().is_err()
    }

    /// Counts a trial that began at `began`, and has just passed.
    pub fn count_trial(&self, began: Instant, bytes: u64) {
        self.window.lock().overtake(Instant::now(), began, bytes);
        self.count(began);
    }

    fn count(&self, began: Instant) {
        let (mut pace, now) = (self.pace.lock(), Instant::now());
        pace.slow_share += (f32::from(now - began >= SLOW) - pace.slow_share) / 8.0;
        pace.last_write = Some(now);
    }

    pub async fn turn(&self, bytes: u64) -> Turn<'_> {
        let _next = self.queue.lock().await;
        loop {
            if let Some(number) = self.window.lock().begin(Instant::now(), bytes) {
                return Turn(self, number);
            }
            self.has_room.notified().await;
        }
    }
}

impl Inner {
    /// Gives the photo's digest, or `None` if the write was taken for lost, or gave way in a jam. Its key is then spent.
    pub async fn write_in_turn(
        &self,
        turn: Turn<'_>,
        key: &str,
        (photo, content_type): (&[Bytes], Option<&str>),
        label: Written,
    ) -> io::Result<Option<Digest>> {
        let writer = &self.writer;
        self.spare_ballast(photo.iter().map(|it| it.len() as u64).sum())
            .await?;
        let (began, mut write) = (
            Instant::now(),
            pin!(self.shelf.put_typed(key, photo, content_type, Some(label))),
        );
        loop {
            if let Ok(outcome) = timeout(LOOK_EVERY, &mut write).await {
                let digest = outcome?;
                writer.window.lock().confirm(Instant::now(), turn.1);
                writer.count(began);
                return Ok(Some(digest));
            }
            if began.elapsed() >= SUSPECT && !writer.pace().has_written_within(SUSPECT) {
                self.health.suspect();
            }
            // A write to a folder cannot be called back, so those of a stalled disk would pile up.
            let can_repeat = self.shelf.folder().is_none();
            if can_repeat && writer.window.lock().should_repeat(Instant::now(), turn.1) {
                return Ok(None);
            }
        }
    }
}
