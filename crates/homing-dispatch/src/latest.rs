//! Publishes phones' latest values. One waits here until a NATS server has read it, or a newer one has replaced it.
//!
//! No stream is asked, so a value never waits for one, nor for pings. `docs/events.md` says what readers get.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use homing_courier::{Courier, Latest, MAX_LATEST_KEYS, Name, Visit};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::events::unix_micros;
use crate::nats::{Client, Outgoing};
use crate::subject::{Prefix, escape};

/// The least time between batches, which bounds what one phone can cost NATS.
const PACE: Duration = Duration::from_millis(10);
/// What a backend holds while NATS is away. A value weighs its bytes and `WEIGHT` more.
const LIMIT_BYTES: usize = 64 << 20;
const WEIGHT: usize = 512;

#[derive(Default)]
pub struct Board {
    waiting: Mutex<Waiting>,
    added: Notify,
}

#[derive(Default)]
struct Waiting {
    drivers: BTreeMap<Name, Vec<Entry>>,
    bytes: usize,
    dropped: u64,
}

#[derive(Clone, Debug, PartialEq)]
struct Entry {
    latest: Latest,
    session_ms: u64,
    time_ms: u64,
}

impl Board {
    /// Takes the courier's latest values from now on.
    pub fn serve(courier: &Courier) -> Arc<Self> {
        let board = Arc::<Self>::default();
        let own = Arc::clone(&board);
        courier.set_latest_reader(move |driver, visit, latest| own.take(driver, visit, latest));
        board
    }

    fn take(&self, driver: &Name, visit: &Visit, latest: Latest) {
        let entry = Entry {
            latest,
            session_ms: visit.since_us / 1000,
            time_ms: unix_micros() / 1000,
        };
        self.waiting.lock().add(driver, entry);
        self.added.notify_one();
    }

    /// Publishes for ever.
    pub async fn publish(self: Arc<Self>, client: Client, prefix: Prefix) {
        loop {
            sleep(PACE).await;
            if self.waiting.lock().drivers.is_empty() {
                self.added.notified().await;
            }
            let connection = client.connections();
            if !client.is_connected() {
                continue;
            }
            let batch = std::mem::take(&mut *self.waiting.lock());
            if batch.dropped > 0 {
                let values = batch.dropped;
                tracing::warn!(values, "dropped latest values while NATS was behind");
            }
            for (driver, entry) in batch.entries() {
                let (driver, key) = (escape(driver.as_str()), escape(entry.latest.key.as_str()));
                let subject = prefix.join(format_args!("latest.{driver}.{key}"));
                client.publish(entry.message(&subject)).await;
            }
            if !client.has_read(connection).await {
                let waiting = &mut *self.waiting.lock();
                (batch.entries()).for_each(|(driver, it)| waiting.add(driver, it.clone()));
            }
        }
    }
}

impl Waiting {
    fn add(&mut self, driver: &Name, entry: Entry) {
        let has_room = self.bytes + entry.weight() <= LIMIT_BYTES;
        let entries = self.drivers.get(driver).map_or(&[][..], |it| it);
        match (entries.iter()).position(|it| it.latest.key == entry.latest.key) {
            Some(index) if !entry.replaces(&entries[index]) => {}
            Some(index) => {
                self.bytes = self.bytes + entry.weight() - entries[index].weight();
                self.drivers.entry(driver.clone()).or_default()[index] = entry;
            }
            // One run's keys, and those of the run before it.
            None if has_room && entries.len() < 2 * MAX_LATEST_KEYS => {
                self.bytes += entry.weight();
                self.drivers.entry(driver.clone()).or_default().push(entry);
            }
            None => self.dropped += 1,
        }
    }

    fn entries(&self) -> impl Iterator<Item = (&Name, &Entry)> {
        (self.drivers.iter()).flat_map(|(driver, all)| all.iter().map(move |it| (driver, it)))
    }
}

impl Entry {
    /// The rule that readers follow too.
    fn replaces(&self, other: &Self) -> bool {
        let (own, others) = (self.latest.mark, other.latest.mark);
        match own.instance == others.instance {
            true => own.sequence > others.sequence,
            false => self.session_ms >= other.session_ms,
        }
    }

    fn weight(&self) -> usize {
        self.latest.value.len() + WEIGHT
    }

    fn message<'a>(&'a self, subject: &'a str) -> Outgoing<'a> {
        let (mut message, mark) = (Outgoing::new(subject, &self.latest.value), self.latest.mark);
        let headers = &mut message.headers;
        headers.add("Homing-Run", format_args!("{:x}", mark.instance));
        headers.add("Homing-Number", mark.sequence);
        headers.add("Homing-Session-Ms", self.session_ms);
        headers.add("Homing-Time-Ms", self.time_ms);
        message
    }
}

#[cfg(test)]
mod tests {
    use homing_courier::Mark;

    use super::*;

    fn entry(key: u64, (instance, sequence): (u64, u64), session_ms: u64) -> Entry {
        let latest = Latest {
            key: key.into(),
            mark: Mark { instance, sequence },
            value: vec![0; 512].into(),
        };
        Entry {
            latest,
            session_ms,
            time_ms: 0,
        }
    }

    #[test]
    fn a_late_value_of_an_older_session_or_run_replaces_nothing() {
        let (mut waiting, ann) = (Waiting::default(), Name::from(1));
        for (entry, is_newest) in [
            (entry(0, (7, 5), 200), true),
            (entry(0, (7, 4), 300), false),
            (entry(0, (7, 6), 100), true),
            (entry(0, (8, 0), 400), true),
            (entry(0, (7, 9), 300), false),
        ] {
            waiting.add(&ann, entry.clone());
            assert_eq!(waiting.drivers[&ann] == [entry], is_newest);
        }
    }

    #[test]
    fn one_driver_cannot_take_the_room_and_all_together_are_bounded() {
        let mut waiting = Waiting::default();
        (0..100).for_each(|key| waiting.add(&0.into(), entry(key, (7, key), 0)));
        assert_eq!((waiting.entries().count(), waiting.dropped), (32, 68));
        (1..70_000).for_each(|driver| waiting.add(&driver.into(), entry(0, (7, 0), 0)));
        assert_eq!(waiting.entries().count(), LIMIT_BYTES / 1024);
        waiting.add(&1.into(), entry(0, (7, 1), 0));
        assert_eq!(waiting.drivers[&1.into()], [entry(0, (7, 1), 0)]);
    }
}
