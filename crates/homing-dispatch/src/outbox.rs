//! What waits to be published. Putting never waits, and the memory is bounded.

use std::collections::VecDeque;

use async_nats::HeaderMap;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

const MAX_LANE_BYTES: usize = 16 << 20;
/// No update is begun while this much of the first lane waits for NATS.
const CROWDED_BYTES: usize = 512 << 10;
/// About what a letter takes beyond its payload.
const OVERHEAD_BYTES: usize = 512;

/// Each lane is served before the next, and fills by itself, so pings never push a photo out.
#[derive(Clone, Copy)]
pub enum Lane {
    Requests,
    Events,
    Pings,
}

pub const LANE_NAMES: [&str; 3] = ["request", "event", "ping"];

pub struct Letter {
    pub subject: String,
    pub reply: Option<String>,
    pub headers: Option<HeaderMap>,
    pub payload: Bytes,
}

impl Letter {
    pub fn new(subject: String, payload: impl Into<Bytes>) -> Self {
        Self {
            subject,
            reply: None,
            headers: None,
            payload: payload.into(),
        }
    }

    fn weight(&self) -> usize {
        self.payload.len() + OVERHEAD_BYTES
    }
}

#[derive(Default)]
pub struct Outbox {
    lanes: Mutex<[Queue; 3]>,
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
    /// A full lane drops its oldest letters.
    pub fn put(&self, lane: Lane, letter: Letter) {
        let mut lanes = self.lanes.lock();
        let queue = &mut lanes[lane as usize];
        queue.bytes += letter.weight();
        queue.letters.push_back(letter);
        while queue.bytes > MAX_LANE_BYTES {
            queue.pop();
            queue.dropped += 1;
        }
        drop(lanes);
        self.filled.notify_one();
    }

    pub async fn take(&self) -> Letter {
        loop {
            if let Some(letter) = self.lanes.lock().iter_mut().find_map(Queue::pop) {
                self.emptied.notify_one();
                return letter;
            }
            self.filled.notified().await;
        }
    }

    /// Waits until NATS keeps up with the first lane.
    pub async fn room(&self) {
        while self.lanes.lock()[Lane::Requests as usize].bytes > CROWDED_BYTES {
            self.emptied.notified().await;
        }
    }

    pub fn bytes(&self) -> usize {
        self.lanes.lock().iter().map(|queue| queue.bytes).sum()
    }

    pub fn dropped(&self) -> [u64; 3] {
        self.lanes.lock().each_ref().map(|queue| queue.dropped)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_of_pings_is_bounded_and_leaves_a_photo_first() {
        let outbox = Outbox::default();
        outbox.put(Lane::Events, Letter::new("photo".into(), ""));
        for number in 0..1000 {
            outbox.put(
                Lane::Pings,
                Letter::new(number.to_string(), vec![0; 65_536]),
            );
        }
        assert!(outbox.bytes() <= MAX_LANE_BYTES + OVERHEAD_BYTES);
        let [0, 0, dropped] = outbox.dropped() else {
            panic!("only pings are dropped")
        };
        assert_eq!(outbox.take().await.subject, "photo");
        assert_eq!(outbox.take().await.subject, dropped.to_string());
    }
}
