//! One connection's share of a dispatch system: it pushes updates, and takes pings in a queue group.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_nats::{Client, ConnectOptions, HeaderMap, Request, Subscriber};
use futures_util::StreamExt;
use tokio::time::{sleep, timeout};

use crate::record::{Label, PING_BYTES, Record, UPDATE_BYTES, UPDATE_EVERY_US};

/// A retry is safe at any time, so a dispatcher need not wait for the backend to give up.
const PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Serves every `step`th phone.
#[tokio::main(flavor = "current_thread")]
pub async fn run(
    servers: Vec<String>,
    record: &'static Record,
    first: usize,
    step: usize,
    via: bool,
) {
    let options = ConnectOptions::new()
        .retain_servers_order()
        .request_timeout(None);
    let client = options.connect(servers).await.expect("NATS is up");
    let pings = client.queue_subscribe("homing.ping.*", "dispatchers".into());
    tokio::spawn(take_pings(
        pings.await.expect("the subject is valid"),
        record,
    ));

    let (phones, start_us) = (record.read.len() as u64, record.now_us());
    for number in 1.. {
        for phone in (first as u64..phones).step_by(step) {
            let due_us =
                start_us + (number - 1) * UPDATE_EVERY_US + phone * UPDATE_EVERY_US / phones;
            while record.now_us() < due_us {
                sleep(Duration::from_millis(1)).await;
            }
            let Some(phase) = record.phase() else {
                return std::future::pending().await;
            };
            record.tallies[phase].updates.fetch_add(1, Relaxed);
            let label = Label {
                phone: phone as usize,
                number,
                phase,
                sent_us: record.now_us(),
            };
            tokio::spawn(push(client.clone(), record, label, via));
        }
    }
}

async fn push(client: Client, record: &Record, label: Label, via: bool) {
    let (tally, read) = (&record.tallies[label.phase], &record.read[label.phone]);
    // An update must not overtake the one before, if that is still being retried.
    while read.load(Relaxed) + 1 < label.number {
        sleep(RETRY_PAUSE).await;
    }
    for tries in 0.. {
        let mut headers = HeaderMap::new();
        headers.insert("Homing-Sequence", label.number.to_string());
        let request = Request::new()
            .headers(headers)
            .payload(label.message(UPDATE_BYTES).into());
        let subject = match record.via[label.phone].swap(0, Relaxed) {
            0 => format!("homing.update.{}", label.phone),
            backend => format!("homing.via.{backend:016x}.{}", label.phone),
        };
        let answer = client.send_request(subject, request);
        if let Ok(Ok(answer)) = timeout(PATIENCE, answer).await {
            let answer: serde_json::Value =
                serde_json::from_slice(&answer.payload).unwrap_or_default();
            match answer["result"].as_str() {
                Some("read") if read.load(Relaxed) >= label.number => {
                    let backend = answer["via"].as_str().filter(|_| via);
                    let backend = backend.and_then(|id| u64::from_str_radix(id, 16).ok());
                    record.via[label.phone].store(backend.unwrap_or(0), Relaxed);
                    return tally.update_answered.add(record.now_us() - label.sent_us);
                }
                Some("unknown" | "backed-up") => {}
                wrong => record.fault(format!("wrong answers of {wrong:?}")),
            }
        }
        tally.retries.fetch_add(1, Relaxed);
        sleep(RETRY_PAUSE * (1 << tries.min(5))).await;
    }
}

async fn take_pings(mut pings: Subscriber, record: &Record) {
    while let Some(ping) = pings.next().await {
        let phone = ping
            .subject
            .rsplit('.')
            .next()
            .and_then(|it| it.parse().ok());
        let Some(label) = phone.and_then(|phone| Label::check(&ping.payload, phone, PING_BYTES))
        else {
            record.fault("pings with a wrong byte");
            continue;
        };
        if record.pinged[label.phone].fetch_or(1 << label.number, Relaxed) >> label.number == 0 {
            record.tallies[label.phase]
                .ping_heard
                .add(record.now_us() - label.sent_us);
        } else if label.phase > 0 {
            record.fault("pings repeated or out of order");
        }
    }
}
