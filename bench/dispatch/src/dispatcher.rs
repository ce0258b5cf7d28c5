//! One connection's share of a dispatch system: it pushes updates, revokes drivers, and takes events in a queue group.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_nats::{Client, ConnectOptions, HeaderMap, Message, Request};
use futures_util::StreamExt;
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::record::{Label, PING_BYTES, Record, UPDATE_BYTES, UPDATE_EVERY_US};

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A phone's updates begin this long after its first dial.
const GRACE_US: u64 = 2_000_000;
/// The golden section of the period, which spreads any run of phones evenly over it.
const STRIDE_US: u64 = 3_708_203;

pub async fn connect(servers: Vec<String>) -> Client {
    let options = ConnectOptions::new()
        .retain_servers_order()
        .ping_interval(Duration::from_secs(1))
        .connection_timeout(Duration::from_secs(1))
        .request_timeout(None);
    options.connect(servers).await.expect("NATS is up")
}

struct Dispatcher {
    client: Client,
    record: &'static Record,
    uses_via: bool,
}

/// Serves every `step`th phone.
#[tokio::main(flavor = "current_thread")]
pub async fn run(
    servers: Vec<String>,
    record: &'static Record,
    first: usize,
    step: usize,
    uses_via: bool,
) {
    let dispatcher: &Dispatcher = Box::leak(Box::new(Dispatcher {
        client: connect(servers).await,
        record,
        uses_via,
    }));
    dispatcher.follow("homing.ping.*", take_ping).await;
    dispatcher.follow("homing.arrived.*", take_arrival).await;
    for phone in record.plan.own.clone().skip(first).step_by(step) {
        match record.will_be_revoked(phone) {
            true => tokio::spawn(dispatcher.revoke(phone)),
            false => tokio::spawn(dispatcher.serve(phone)),
        };
    }
    if record.plan.has_photos {
        dispatcher.ask_for_nobody().await;
    }
    std::future::pending().await
}

impl Dispatcher {
    async fn follow(&self, subject: &'static str, take: fn(&Record, &Message) -> Option<()>) {
        let events = self.client.queue_subscribe(subject, "dispatchers".into());
        let (mut events, record) = (events.await.expect("the subject is valid"), self.record);
        tokio::spawn(async move {
            while let Some(event) = events.next().await {
                take(record, &event).unwrap_or_else(|| record.fault("events with a wrong byte"));
            }
        });
    }

    /// The answer is null if none comes in time.
    async fn ask(&self, subject: String, sequence: u64, body: Vec<u8>) -> Value {
        let mut headers = HeaderMap::new();
        headers.insert("Homing-Sequence", sequence.to_string());
        let request = Request::new().headers(headers).payload(body.into());
        let answer = self.client.send_request(subject, request);
        match timeout(self.record.plan.patience, answer).await {
            Ok(Ok(answer)) => serde_json::from_slice(&answer.payload).unwrap_or_default(),
            _ => Value::Null,
        }
    }

    /// Takes an answer that is not the last, and waits before the next try.
    async fn back_off(&self, answer: &Value, tries: u64) {
        match answer["result"].as_str().unwrap_or("none") {
            result @ ("none" | "unknown" | "backed-up" | "offline") => {
                let mut retries = self.record.retries.lock().unwrap();
                *retries.entry(result.into()).or_default() += 1;
            }
            wrong => self.record.fault(format!("wrong answers of {wrong}")),
        }
        sleep(RETRY_PAUSE * (1 << tries.min(5))).await;
    }

    async fn insist(&self, subject: String, result: &str) -> Value {
        let mut tries = 0;
        loop {
            let answer = self.ask(subject.clone(), 1, Vec::new()).await;
            if answer["result"] == result {
                return answer;
            }
            self.back_off(&answer, tries).await;
            tries += 1;
        }
    }

    /// An update waits for the answer to the one before, and that wait counts as its own.
    async fn serve(&self, phone: usize) {
        let (record, mut via) = (self.record, None);
        let from_us = record.now_us().max(record.dials_at_us(phone) + GRACE_US);
        let mut due_us =
            from_us + (u64::MAX - from_us - phone as u64 * STRIDE_US) % UPDATE_EVERY_US;
        for number in 1.. {
            let mut sent_us = due_us;
            if record.now_us() < due_us {
                sleep(record.until(due_us)).await;
                sent_us = record.now_us();
            }
            let Some(phase) = record.phase(due_us) else {
                return;
            };
            let label = Label {
                phone,
                number,
                phase,
                sent_us,
                tries: 0,
            };
            via = Box::pin(self.push(label, via)).await;
            due_us += UPDATE_EVERY_US;
        }
    }

    /// Gives the backend to send the next one by.
    async fn push(&self, mut label: Label, mut via: Option<String>) -> Option<String> {
        let (record, phone, mut unsent) = (self.record, label.phone, Vec::new());
        let tally = &record.tallies[label.phase];
        tally.update_answered.owed.fetch_add(1, Relaxed);
        tally.update_read.owed.fetch_add(1, Relaxed);
        loop {
            let subject = match via.take() {
                None => format!("homing.update.{phone}"),
                Some(backend) => format!("homing.via.{backend}.{phone}"),
            };
            let (asked_us, body) = (record.now_us(), label.message(UPDATE_BYTES));
            let answer = self.ask(subject, label.number, body).await;
            match answer["result"].as_str() {
                Some("read") if record.read[phone].load(Relaxed) >= label.number => {
                    if unsent.contains(&record.read_try[phone].load(Relaxed)) {
                        record.fault("tries that were read though they were said to send nothing");
                    }
                    tally.update_answered.add(label.sent_us, record.now_us());
                    let via = answer["via"].as_str().filter(|_| self.uses_via);
                    return via.map(Into::into);
                }
                Some("offline") => {
                    record.offline_us[phone].store(asked_us, Relaxed);
                    unsent.push(label.tries);
                }
                Some("backed-up") => unsent.push(label.tries),
                _ => {}
            }
            self.back_off(&answer, label.tries).await;
            label.tries += 1;
        }
    }

    async fn revoke(&self, phone: usize) {
        let (record, due_us) = (self.record, fastrand::u64(self.record.measured_us()));
        let times = &record.tallies[record.phase(due_us).expect("it is measured")].revoked;
        times.owed.fetch_add(1, Relaxed);
        sleep(record.until(due_us)).await;
        let subject = format!("homing.revoke.{phone}");
        let (answer, now_us) = (self.insist(subject, "revoked").await, record.now_us());
        record.revoked_us[phone].store(now_us, Relaxed);
        if answer["lapsed"].as_array().is_none_or(Vec::is_empty) {
            record.closed_us[phone].store(now_us, Relaxed);
        }
        times.add(due_us, now_us);
    }

    /// Each second, pushes to a driver who has no phone.
    async fn ask_for_nobody(&'static self) {
        while let Some(phase) = self.record.phase(self.record.now_us()) {
            let (sent_us, times) = (
                self.record.now_us(),
                &self.record.tallies[phase].absent_denied,
            );
            times.owed.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                let subject = format!("homing.update.nobody-{sent_us}");
                self.insist(subject, "offline").await;
                times.add(sent_us, self.record.now_us());
            });
            sleep(Duration::from_secs(1)).await;
        }
    }
}

fn phone_of(event: &Message) -> Option<usize> {
    event.subject.rsplit('.').next()?.parse().ok()
}

fn take_ping(record: &Record, ping: &Message) -> Option<()> {
    let label = Label::check(&ping.payload, phone_of(ping)?, PING_BYTES)?;
    let earlier = record.pinged[label.phone].fetch_or(1 << label.number, Relaxed);
    let (now_us, last) = (record.now_us(), record.tallies.len() - 1);
    let times = match earlier >> label.number {
        0 => &record.tallies[label.phase].ping_heard,
        _ => &record.tallies[record.phase(now_us).unwrap_or(last)].ping_out_of_turn,
    };
    times.add(label.sent_us, now_us);
    Some(())
}

fn take_arrival(record: &Record, arrival: &Message) -> Option<()> {
    record.arrived_us[phone_of(arrival)?].fetch_max(record.now_us(), Relaxed);
    Some(())
}
