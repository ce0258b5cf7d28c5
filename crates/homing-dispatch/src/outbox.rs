//! What waits to be published. Putting never waits, and the memory is bounded.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

const MAX_LANE_BYTES: usize = 16 << 20;
/// No update is begun while this much waits for NATS.
const CROWDED_BYTES: usize = 512 << 10;

pub trait Weigh {
    /// About how much memory it holds.
    fn weight(&self) -> usize;
}

/// A queue that drops its oldest items when it is full.
pub struct Lane<T> {
    items: VecDeque<T>,
    pub bytes: usize,
    pub dropped: u64,
}

impl<T> Default for Lane<T> {
    fn default() -> Self {
        Self {
            items: VecDeque::new(),
            bytes: 0,
            dropped: 0,
        }
    }
}

impl<T: Weigh> Lane<T> {
    pub fn put(&mut self, item: T) {
        self.bytes += item.weight();
        self.items.push_back(item);
        self.trim();
    }

    pub fn pop(&mut self) -> Option<T> {
        let item = self.items.pop_front()?;
        self.bytes -= item.weight();
        Some(item)
    }

    fn trim(&mut self) {
        while self.bytes > MAX_LANE_BYTES {
            self.pop();
            self.dropped += 1;
        }
    }
}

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
}

impl Weigh for Letter {
    fn weight(&self) -> usize {
        self.payload.len() + 512
    }
}

/// Letters are written once and forgotten, since whoever awaits one tries again.
#[derive(Default)]
pub struct Outbox {
    pub letters: Mutex<Lane<Letter>>,
    filled: Notify,
    emptied: Notify,
}

impl Outbox {
    pub fn put(&self, letter: Letter) {
        self.letters.lock().put(letter);
        self.filled.notify_one();
    }

    pub async fn take(&self) -> Letter {
        loop {
            if let Some(letter) = self.letters.lock().pop() {
                self.emptied.notify_one();
                return letter;
            }
            self.filled.notified().await;
        }
    }

    /// Waits until NATS keeps up.
    pub async fn room(&self) {
        while self.bytes() > CROWDED_BYTES {
            self.emptied.notified().await;
        }
    }

    pub fn bytes(&self) -> usize {
        self.letters.lock().bytes
    }
}
