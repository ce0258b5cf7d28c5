//! What waits to be published. Putting never waits, and the memory is bounded.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

const MAX_BYTES: usize = 16 << 20;
/// No update is begun while this much waits for NATS.
const CROWDED_BYTES: usize = 512 << 10;

/// An answer to a dispatcher, or mail to other backends.
pub struct Letter {
    pub subject: String,
    pub reply: Option<String>,
    pub payload: Bytes,
}

impl Letter {
    pub fn new(subject: String, payload: impl Into<Bytes>) -> Self {
        Self {
            subject,
            reply: None,
            payload: payload.into(),
        }
    }

    /// About how much memory it holds.
    fn weight(&self) -> usize {
        self.payload.len() + 512
    }
}

/// Letters are written once and forgotten, since whoever awaits one tries again.
#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    emptied: Notify,
}

#[derive(Default)]
struct Queue {
    letters: VecDeque<Letter>,
    bytes: usize,
    dropped: u64,
}

impl Queue {
    fn pop(&mut self) -> Option<Letter> {
        let letter = self.letters.pop_front()?;
        self.bytes -= letter.weight();
        Some(letter)
    }
}

impl Outbox {
    /// Drops the oldest letters if it is full.
    pub fn put(&self, letter: Letter) {
        let mut queue = self.queue.lock();
        queue.bytes += letter.weight();
        queue.letters.push_back(letter);
        while queue.bytes > MAX_BYTES {
            queue.pop();
            queue.dropped += 1;
        }
        self.filled.notify_one();
    }

    pub async fn take(&self) -> Letter {
        loop {
            if let Some(letter) = self.queue.lock().pop() {
                self.emptied.notify_one();
                return letter;
            }
            self.filled.notified().await;
        }
    }

    /// Waits until NATS keeps up.
    pub async fn room(&self) {
        while self.is_crowded() {
            self.emptied.notified().await;
        }
    }

    pub fn is_crowded(&self) -> bool {
        self.bytes() > CROWDED_BYTES
    }

    pub fn bytes(&self) -> usize {
        self.queue.lock().bytes
    }

    pub fn dropped(&self) -> u64 {
        self.queue.lock().dropped
    }
}
