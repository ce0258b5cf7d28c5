//! The streams that a dispatcher can follow, and the events that are kept until NATS has them.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use homing_courier::{Activity, ActivityKind, Relay, Visit};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::Notify;

use crate::message::BackendId;
use crate::nats::Headers;
use crate::outbox::{Lane, Weigh};
use crate::subject::{Prefix, escape};

const TIME: &str = "Homing-Time-Ms";
const ID: &str = "Nats-Msg-Id";
/// No phone is asked to repeat its pings while more than this waits.
const CROWDED_BYTES: usize = 2 << 20;

pub struct Events {
    pub backend: BackendId,
    pub prefix: Prefix,
    pub kept: Mutex<Kept>,
    pub filled: Notify,
}

/// Each lane fills by itself, so pings never push a photo out.
#[derive(Default)]
pub struct Kept {
    pub events: Lane<Record>,
    pub pings: Lane<Record>,
    /// How many are on their way to NATS.
    pub lent: usize,
    /// The last number given to an arrival, a departure and a photo.
    numbers: [u64; 3],
    /// Phones keep their pings until this has passed them.
    relay: Arc<Relay>,
    /// How many pings have come.
    taken: u64,
    /// How many dropped pings it has been told of.
    reported_drops: u64,
}

/// An [`Event`] in postcard's encoding, which takes little more room than its body.
#[derive(Clone)]
pub struct Record(Box<[u8]>);

/// The kinds of event that are kept apart.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Class {
    Ping,
    Photo,
    /// An arrival or a departure, which may not be published twice.
    Visit,
}

#[derive(Serialize, Deserialize)]
struct Event<'a> {
    driver: &'a str,
    kind: Kind,
    body: &'a [u8],
}

#[derive(Serialize, Deserialize)]
enum Kind {
    Ping {
        time_ms: u64,
        mark: Option<(u64, u64)>,
    },
    Arrived,
    Departed,
    Photo {
        number: u64,
    },
}

impl Record {
    fn new(activity: &Activity, kind: Kind, body: &[u8]) -> Self {
        let driver = activity.driver.as_str();
        let record = postcard::to_allocvec(&Event { driver, kind, body });
        Self(record.expect("a Vec takes any write").as_slice().into())
    }

    pub fn class(&self) -> Class {
        match self.event().kind {
            Kind::Ping { .. } => Class::Ping,
            Kind::Photo { .. } => Class::Photo,
            Kind::Arrived | Kind::Departed => Class::Visit,
        }
    }

    pub fn subject(&self, prefix: &Prefix) -> String {
        let event = self.event();
        let stream = match event.kind {
            Kind::Ping { .. } => "ping",
            Kind::Arrived => "arrived",
            Kind::Departed => "departed",
            Kind::Photo { .. } => "photo",
        };
        prefix.join(format_args!("{stream}.{}", escape(event.driver)))
    }

    pub fn body(&self) -> &[u8] {
        self.event().body
    }

    fn event(&self) -> Event<'_> {
        postcard::from_bytes(&self.0).expect("it was encoded here")
    }
}

impl Weigh for Record {
    fn weight(&self) -> usize {
        self.0.len() + 32
    }
}

impl Kept {
    pub fn len(&self) -> usize {
        self.events.len() + self.pings.len() + self.lent
    }

    /// How many pings came before those that wait.
    pub fn pings_before(&self) -> u64 {
        self.taken.saturating_sub(self.pings.len() as u64)
    }

    /// Takes out the oldest. Call [`Self::settle`] before the next.
    pub fn lend(
        &mut self,
        with_events: bool,
        with_pings: bool,
        allowed_bytes: usize,
    ) -> Vec<Record> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let events = with_events.then_some(&mut self.events);
        for lane in events
            .into_iter()
            .chain(with_pings.then_some(&mut self.pings))
        {
            while bytes < allowed_bytes
                && let Some(record) = lane.pop()
            {
                bytes += record.weight();
                batch.push(record);
            }
        }
        self.lent = batch.len();
        batch
    }

    /// Ends a loan, of which NATS may or may not have the `doubtful`. Pings and photos go again,
    /// since they may repeat. An arrival or a departure may not, so it counts as dropped.
    ///
    /// If a stream is owed pings, `owed_after` says how many came before. Phones keep the rest.
    pub fn settle(&mut self, doubtful: Vec<Record>, owed_after: Option<u64>) {
        self.lent = 0;
        for record in doubtful.into_iter().rev() {
            match record.class() {
                Class::Ping => self.pings.put_back(record),
                Class::Photo => self.events.put_back(record),
                Class::Visit => self.events.dropped += 1,
            }
        }
        self.report_room();
        let passed = self.pings_before().min(owed_after.unwrap_or(u64::MAX));
        self.relay.pass_all_but((self.taken - passed) as usize);
    }

    fn take_ping(&mut self, record: Record) {
        self.pings.put(record);
        self.taken += 1;
        self.relay.take();
        self.report_room();
    }

    fn report_room(&mut self) {
        if std::mem::replace(&mut self.reported_drops, self.pings.dropped) < self.pings.dropped {
            self.relay.drop_before(self.pings.len());
        }
        self.relay.set_crowded(self.pings.bytes > CROWDED_BYTES);
    }
}

impl Events {
    pub fn new(backend: BackendId, prefix: Prefix, relay: Arc<Relay>) -> Self {
        Self {
            backend,
            prefix,
            kept: Mutex::new(Kept {
                relay,
                ..Kept::default()
            }),
            filled: Notify::new(),
        }
    }

    /// Runs on a session's own thread, and never waits for NATS.
    pub fn keep(&self, activity: &Activity) {
        let time_ms = unix_micros() / 1000;
        let (stream, mut event) = match &activity.kind {
            ActivityKind::Ping { ping, mark } => {
                let mark = mark.map(|mark| (mark.instance, mark.sequence));
                let record = Record::new(activity, Kind::Ping { time_ms, mark }, ping);
                self.kept.lock().take_ping(record);
                return self.filled.notify_one();
            }
            ActivityKind::Arrived => (0, json!({})),
            ActivityKind::Departed { cause, .. } => (1, json!({"cause": cause.to_string()})),
            ActivityKind::Photo { delivery, bytes } => {
                (2, json!({"delivery": delivery.as_str(), "bytes": bytes}))
            }
        };
        event["driver"] = activity.driver.as_str().into();
        event["session"] = session(&activity.visit);
        event["backend"] = self.backend.to_string().into();
        event["time_ms"] = time_ms.into();
        // The lock is held until the event is queued, to keep the numbers in order.
        let mut kept = self.kept.lock();
        kept.numbers[stream] += 1;
        let number = kept.numbers[stream];
        event["number"] = number.into();
        let kind = match stream {
            0 => Kind::Arrived,
            1 => Kind::Departed,
            _ => Kind::Photo { number },
        };
        let record = Record::new(activity, kind, event.to_string().as_bytes());
        kept.events.put(record);
        self.filled.notify_one();
    }

    /// JetStream drops repeats by `Nats-Msg-Id`, so one driver's must not match another's.
    pub fn headers(&self, record: &Record) -> Headers {
        let (event, mut headers) = (record.event(), Headers::default());
        match event.kind {
            Kind::Ping { time_ms, mark } => {
                headers.add(TIME, time_ms);
                if let Some((instance, sequence)) = mark {
                    let driver = escape(event.driver);
                    headers.add(ID, format_args!("{driver}.{instance:x}.{sequence}"));
                }
            }
            Kind::Photo { number } => {
                headers.add(ID, format_args!("{}.{number}", self.backend));
            }
            Kind::Arrived | Kind::Departed => {}
        }
        headers
    }
}

pub fn session(visit: &Visit) -> Value {
    format!("{:?}", visit.session).into()
}

pub fn unix_micros() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::allowance::MOST_BYTES;

    fn record(kind: Kind, body: &[u8]) -> Record {
        let driver = "ann";
        let record = postcard::to_allocvec(&Event { driver, kind, body });
        Record(record.unwrap().into())
    }

    pub fn arrival() -> Record {
        record(Kind::Arrived, b"arrived")
    }

    pub fn photo(body: &[u8]) -> Record {
        record(Kind::Photo { number: 1 }, body)
    }

    pub fn ping(body: &[u8]) -> Record {
        let (time_ms, mark) = (unix_micros() / 1000, Some((u64::MAX, 100_000)));
        record(Kind::Ping { time_ms, mark }, body)
    }

    #[test]
    fn a_flood_of_pings_is_bounded_and_leaves_a_photo_first() {
        let mut kept = Kept::default();
        kept.events.put(photo(b"photo"));
        (0..=255).for_each(|_| kept.pings.put(ping(&[0; 65_536])));
        (0..=255).for_each(|number| kept.pings.put(ping(&[number; 65_536])));
        assert!(kept.pings.bytes <= 16 << 20);
        assert_eq!((kept.events.dropped, kept.pings.dropped), (0, 257));
        let batch = kept.lend(true, true, MOST_BYTES);
        assert_eq!(batch[0].event().body, b"photo");
        assert_eq!(batch[1].event().body[0], 1);
    }

    #[test]
    fn small_pings_take_little_more_room_than_their_bytes() {
        let mut kept = Kept::default();
        (0..200_000).for_each(|_| kept.pings.put(ping(&[0; 16])));
        assert_eq!(kept.pings.dropped, 0);
    }

    #[test]
    fn what_is_in_doubt_goes_again_in_order_or_is_counted() {
        let mut kept = Kept::default();
        kept.events.put(arrival());
        kept.events.put(photo(b"photo"));
        kept.pings.put(ping(b"1"));
        kept.pings.put(ping(b"2"));
        let batch = kept.lend(true, true, MOST_BYTES);
        kept.pings.put(ping(b"3"));
        assert_eq!(kept.len(), 5);
        kept.settle(batch, None);
        let again = kept.lend(true, true, MOST_BYTES);
        let bodies = Vec::from_iter(again.iter().map(|it| it.event().body));
        assert_eq!(bodies, [&b"photo"[..], b"1", b"2", b"3"]);
        assert_eq!(kept.events.dropped, 1);
    }
}
