//! One connection's share of a dispatch system: it pushes updates, revokes drivers, and outside a depot takes events in a queue group.

use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use async_nats::{Client, ConnectOptions, HeaderMap, Message, Request};
use futures_util::StreamExt;
use homing_dispatcher::{Settings, Update, Verdict};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::record::{Label, PING_BYTES, Record, UPDATE_BYTES, UPDATE_EVERY_US};
use crate::updates::Kind;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A phone's updates begin this long after its first dial.
const GRACE_US: u64 = 2_000_000;
/// A dispatcher that never slows down makes this many tries, and none sooner than this after the last began.
const HEEDLESS: (u64, u64) = (3, 1_000_000);
const KEEP: Duration = Duration::from_secs(3600);
const KEY: &str = "route";
/// The manual allows this long for the answer to a kept update.
const KEPT_PATIENCE: Duration = Duration::from_secs(10);

pub async fn connect(servers: Vec<String>) -> Client {
    let options = ConnectOptions::new()
        .retain_servers_order()
        .ping_interval(Duration::from_secs(1))
        .connection_timeout(Duration::from_secs(1))
        .request_timeout(None);
    options.connect(servers).await.expect("NATS is up")
}

/// For the folder that `homing init` wrote.
pub fn settings(fleet: &Path) -> Result<Settings> {
    let files = ["ca.pem", "dispatcher.pem", "dispatcher.key"].map(|it| fleet.join(it));
    Ok(Settings::from_files("localhost".try_into()?, files)?)
}

pub enum Way {
    Name,
    Via,
    Door(Box<Settings>),
}

struct Dispatcher {
    library: Option<homing_dispatcher::Dispatcher>,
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
    way: Way,
) {
    let (client, uses_via) = (connect(servers).await, matches!(way, Way::Via));
    let mut library = None;
    if let Way::Door(settings) = way {
        let opened = homing_dispatcher::Dispatcher::connect(client.clone(), *settings);
        library = Some(opened.await.expect("a door is open"));
    }
    let dispatcher: &Dispatcher = Box::leak(Box::new(Dispatcher {
        library,
        client,
        record,
        uses_via,
    }));
    if !record.plan.is_depot() {
        dispatcher.follow("homing.ping.*", take_ping).await;
    }
    for phone in record.plan.own.clone().skip(first).step_by(step) {
        match record.will_be_revoked(phone) {
            true => tokio::spawn(dispatcher.revoke(phone)),
            false => tokio::spawn(dispatcher.serve(phone)),
        };
    }
    if record.plan.is_depot() {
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
    async fn ask(&self, subject: String, sequence: u64, kind: Kind, body: Vec<u8>) -> Value {
        let mut headers = HeaderMap::new();
        headers.insert("Homing-Sequence", sequence.to_string());
        let mut patience = self.record.plan.patience;
        if kind != Kind::Plain {
            headers.insert("Homing-Keep", KEEP.as_secs().to_string());
            patience = KEPT_PATIENCE;
        }
        if kind == Kind::Keyed {
            headers.insert("Homing-Key", KEY);
        }
        let request = Request::new().headers(headers).payload(body.into());
        let answer = self.client.send_request(subject, request);
        match timeout(patience, answer).await {
            Ok(Ok(answer)) => serde_json::from_slice(&answer.payload).unwrap_or_default(),
            _ => Value::Null,
        }
    }

    fn note_retry(&self, result: &str) {
        let mut retries = self.record.retries.lock().unwrap();
        *retries.entry(result.into()).or_default() += 1;
    }

    async fn insist(&self, subject: String, result: &str) -> Value {
        let mut tries = 0;
        loop {
            let answer = self.ask(subject.clone(), 1, Kind::Plain, Vec::new()).await;
            if answer["result"] == result {
                return answer;
            }
            match answer["result"].as_str().unwrap_or("none") {
                result @ ("none" | "unknown" | "backed-up" | "offline") => self.note_retry(result),
                wrong => self.record.fault(format!("wrong answers of {wrong}")),
            }
            back_off(tries).await;
            tries += 1;
        }
    }

    /// An update waits for the answer to the one before, and that wait counts as its own. A heedless dispatcher's does not wait.
    async fn serve(&'static self, phone: usize) {
        let (record, via): (_, &_) = (self.record, Box::leak(Box::default()));
        sleep(record.until(record.dials_at_us(phone) + GRACE_US)).await;
        while record.welcomed_us[phone].load(Relaxed) == 0 {
            sleep(Duration::from_micros(GRACE_US)).await;
        }
        let every_us = record.plan.every_us(phone, UPDATE_EVERY_US);
        let mut due_us = record.after(record.now_us(), fastrand::u64(..every_us));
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
            record.driver(phone).send(label);
            let push = Box::pin(self.push(label, via));
            due_us = record.after(due_us, every_us);
            if record.plan.is_heedless() {
                tokio::spawn(push);
                continue;
            }
            push.await;
            // What a surge had no time for is not made up afterwards.
            while record.surge_us().contains(&due_us) && due_us < record.now_us() {
                due_us = record.after(due_us, every_us);
            }
        }
    }

    /// `via` is the backend that the driver's last answer named.
    async fn push(&self, mut label: Label, via: &Mutex<Option<String>>) {
        let (record, phone) = (self.record, label.phone);
        let (times, kind) = (
            &record.tallies[label.phase].update_answered,
            record.plan.kind(phone),
        );
        times.owed.fetch_add(1, Relaxed);
        loop {
            let (asked_us, body) = (record.now_us(), label.message(UPDATE_BYTES));
            let (result, is_in_doubt) = match &self.library {
                Some(library) => by_door(library, label, kind, body).await,
                None => (Box::pin(self.by_nats(label, body, via)).await, false),
            };
            *(record.counts.answers.lock().unwrap().entry(result.clone())).or_default() += 1;
            if result == "offline" {
                record.offline_us[phone].fetch_max(asked_us, Relaxed);
            }
            let is_last = (record.driver(phone)).answer(record, label, &result, is_in_doubt);
            if is_last || record.plan.is_heedless() && label.tries + 1 == HEEDLESS.0 {
                return times.add(label.sent_us, record.now_us());
            }
            self.note_retry(&result);
            match record.plan.is_heedless() {
                true => sleep(record.until(asked_us + HEEDLESS.1)).await,
                false => back_off(label.tries).await,
            }
            label.tries += 1;
        }
    }

    async fn by_nats(&self, label: Label, body: Vec<u8>, via: &Mutex<Option<String>>) -> String {
        let subject = match &*via.lock().unwrap() {
            None => format!("homing.update.{}", label.phone),
            Some(backend) => format!("homing.via.{backend}.{}", label.phone),
        };
        let kind = self.record.plan.kind(label.phone);
        let answer = self.ask(subject, label.number, kind, body).await;
        *via.lock().unwrap() = (answer["via"].as_str().filter(|_| self.uses_via)).map(Into::into);
        answer["result"].as_str().unwrap_or("none").into()
    }

    async fn revoke(&self, phone: usize) {
        let (record, measured) = (self.record, self.record.measured_us());
        // A run may end early, so the earlier of two times is taken.
        let due_us = fastrand::u64(measured.clone()).min(fastrand::u64(measured));
        let Some(phase) = record.wait_for(due_us).await else {
            return;
        };
        let times = &record.tallies[phase].revoked;
        times.owed.fetch_add(1, Relaxed);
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

async fn back_off(tries: u64) {
    sleep(RETRY_PAUSE * (1 << tries.min(5))).await;
}

/// Gives the result as NATS would name it, and whether an earlier try is in doubt.
pub async fn by_door(
    library: &homing_dispatcher::Dispatcher,
    label: Label,
    kind: Kind,
    body: Vec<u8>,
) -> (String, bool) {
    let outcome = library.push_update(Update {
        driver: label.phone.to_string(),
        body: body.into(),
        sequence: Some(label.number),
        keep: (kind != Kind::Plain).then_some(KEEP),
        key: (kind == Kind::Keyed).then(|| KEY.into()),
    });
    let outcome = outcome.await;
    let result = match outcome.verdict {
        Verdict::Read => "read".into(),
        Verdict::BackedUp => "backed-up".into(),
        other => format!("{other:?}").to_lowercase(),
    };
    (result, outcome.is_in_doubt)
}

fn phone_of(event: &Message) -> Option<usize> {
    event.subject.rsplit('.').next()?.parse().ok()
}

pub fn take_ping(record: &Record, ping: &Message) -> Option<()> {
    hear_ping(record, phone_of(ping)?, &ping.payload)
}

pub fn take_pack(record: &Record, pack: &Message) -> Option<()> {
    let pings = homing_packs::Pack::read(pack.payload.clone()).ok()?.pings;
    (pings.iter()).try_for_each(|it| hear_ping(record, it.driver.parse().ok()?, &it.body))
}

fn hear_ping(record: &Record, phone: usize, ping: &[u8]) -> Option<()> {
    let label = Label::check(ping, phone, PING_BYTES)?;
    let earlier = record.pinged[label.phone].fetch_or(1 << label.number, Relaxed);
    let (now_us, last) = (record.now_us(), record.tallies.len() - 1);
    let current = &record.tallies[record.phase(now_us).unwrap_or(last)];
    let times = match earlier >> label.number {
        0 => &record.tallies[label.phase].ping_heard,
        // Any event may be published again, and only a stream drops the repeat.
        bits if bits & 1 == 1 => &current.ping_repeated,
        _ => &current.ping_out_of_turn,
    };
    times.add(label.sent_us, now_us);
    Some(())
}
