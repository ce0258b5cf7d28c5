//! The streams that a dispatcher can follow: pings, arrivals, departures and photos.

use std::time::UNIX_EPOCH;

use async_nats::{HeaderMap, HeaderName};
use bytes::Bytes;
use homing_courier::{Activity, ActivityKind, Mark, Name, Visit};
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::agent::PAGE;
use crate::message::BackendId;
use crate::outbox::{Lane, Letter, Outbox};
use crate::subject::{Prefix, escape};

const TIME: HeaderName = HeaderName::from_static("Homing-Time-Ms");

pub struct Events {
    pub backend: BackendId,
    pub prefix: Prefix,
    pub outbox: Outbox,
    /// The last number given in each stream. It is held until the event is queued, to keep the order.
    numbers: Mutex<[u64; 3]>,
}

impl Events {
    pub fn new(backend: BackendId, prefix: Prefix) -> Self {
        Self {
            backend,
            prefix,
            outbox: Outbox::default(),
            numbers: Mutex::default(),
        }
    }

    /// Runs on a session's own thread, and never waits for NATS.
    pub fn publish(&self, activity: &Activity) {
        let driver = activity.driver.as_str();
        let subject = |kind| self.prefix.join(format_args!("{kind}.{}", escape(driver)));
        let (stream, kind, mut event) = match &activity.kind {
            ActivityKind::Ping { ping, mark } => {
                let mut letter = Letter::new(subject("ping"), Bytes::from_owner(ping.clone()));
                let headers = letter.headers.insert(HeaderMap::new());
                headers.insert(TIME, (unix_micros() / 1000).to_string());
                if let Some(Mark { instance, sequence }) = mark {
                    // JetStream drops repeats by this header, so one driver's must not match another's.
                    let id = format!("{}.{instance:x}.{sequence}", escape(driver));
                    headers.insert(async_nats::header::NATS_MESSAGE_ID, id);
                }
                return self.outbox.put(Lane::Pings, letter);
            }
            ActivityKind::Arrived => (0, "arrived", json!({})),
            ActivityKind::Departed { cause, .. } => {
                (1, "departed", json!({"cause": cause.to_string()}))
            }
            ActivityKind::Photo { delivery, bytes } => (
                2,
                "photo",
                json!({"delivery": delivery.as_str(), "bytes": bytes}),
            ),
        };
        event["driver"] = driver.into();
        event["session"] = session(&activity.visit);
        event["backend"] = self.backend.to_string().into();
        event["time_ms"] = (unix_micros() / 1000).into();
        let mut numbers = self.numbers.lock();
        numbers[stream] += 1;
        event["number"] = numbers[stream].into();
        let letter = Letter::new(subject(kind), event.to_string());
        self.outbox.put(Lane::Events, letter);
    }

    /// Answers a request for who is online, in pages. `backends` is how many should answer.
    pub fn list(&self, reply: &str, sessions: &[(Name, Visit)], backends: Option<u32>) {
        let pages = sessions.len().div_ceil(PAGE).max(1);
        for page in 0..pages {
            let sessions = sessions.iter().skip(page * PAGE).take(PAGE);
            let sessions = sessions.map(
                |(driver, visit)| json!({"driver": driver.as_str(), "session": session(visit)}),
            );
            let answer = json!({
                "backend": self.backend.to_string(),
                "backends": backends,
                "page": page + 1,
                "pages": pages,
                "sessions": Vec::from_iter(sessions),
            });
            let letter = Letter::new(reply.to_owned(), answer.to_string());
            self.outbox.put(Lane::Events, letter);
        }
    }
}

fn session(visit: &Visit) -> Value {
    format!("{:?}", visit.session).into()
}

pub fn unix_micros() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
