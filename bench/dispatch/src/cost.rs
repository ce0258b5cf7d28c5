//! CPU for each update and ping. Several ways of sending take turns on one fleet and one crowd of phones.
//!
//! A step is `WAY[,rate=N][,seconds=N]`, where the way is `door`, `via`, `name`, `idle` or `topic`. Updates come at
//! that rate however late the answers are, and a fifth of them are for one driver in a hundred.
//! Each phone has a round trip of its own, from 20 to 80 ms, which the printed waits leave out.
//! `topic` sends one update to every phone, and its times are whole.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Mutex, RwLock};
use std::thread::{Builder, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use async_nats::{Client, HeaderMap};
use futures_util::StreamExt;
use homing_dispatcher::{Dispatcher, Settings, Verdict};
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::dispatcher::{by_door, connect, settings, take_pack, take_ping};
use crate::phones::Crowd;
use crate::processes::Cluster;
use crate::record::{Label, Plan, Record, TOPIC, TOPIC_UPDATE, Times, UPDATE_BYTES, cells};
use crate::updates::Kind;

/// A dispatcher drops new updates while so many are unanswered, which is more than its library's window.
const MOST_UNANSWERED: usize = 50_000;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 20_000)]
    phones: usize,
    /// Threads that play them
    #[arg(long, default_value_t = 1)]
    crowds: usize,
    #[arg(long, default_value_t = 4)]
    backends: usize,
    /// Run the backends on these cores alone, in the form that `taskset` takes
    #[arg(long)]
    backend_cores: Option<String>,
    #[arg(long, default_value_t = 3)]
    dispatchers: usize,
    /// Updates a second
    #[arg(long, default_value_t = 3333)]
    rate: u64,
    /// Pings a second. No phone may come to send more than 64.
    #[arg(long, default_value_t = 2000)]
    pings: u64,
    /// The library's pace
    #[arg(long, default_value_t = 10)]
    pace_ms: u64,
    /// For `homing up`
    #[arg(long)]
    set: Vec<String>,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    #[arg(required = true)]
    steps: Vec<String>,
}

struct Step {
    way: String,
    rate: u64,
    seconds: u64,
    /// Each driver in turn, so that the dispatchers learn their backends.
    is_in_turn: bool,
}

#[derive(Default)]
struct Tally {
    read: Times,
    others: Mutex<BTreeMap<String, u64>>,
}

struct Run {
    record: &'static Record,
    step: RwLock<Step>,
    /// It takes the answers that come during the step.
    tally: RwLock<Tally>,
    numbers: Vec<AtomicU64>,
    vias: Vec<AtomicU64>,
    unanswered: Vec<AtomicUsize>,
}

impl Step {
    fn parse(text: &str, rate: u64) -> Result<Self> {
        let mut words = text.split(',');
        let way = words.next().unwrap_or_default().to_owned();
        ensure!(
            ["door", "via", "name", "idle", "topic"].contains(&&*way),
            "no way is called {way}"
        );
        let mut values = BTreeMap::from([("rate", rate), ("seconds", 4)]);
        for word in words {
            let (name, value) = word.split_once('=').context("expected NAME=NUMBER")?;
            *values.get_mut(name).context("expected rate or seconds")? = value.parse()?;
        }
        Ok(Self {
            rate: values["rate"] * u64::from(way != "idle" && way != "topic"),
            seconds: values["seconds"],
            way,
            is_in_turn: false,
        })
    }
}

pub fn run(homing: &Path, args: Args) -> Result<()> {
    let steps = args.steps.iter().map(|it| Step::parse(it, args.rate));
    let has_doors = steps
        .collect::<Result<Vec<_>>>()?
        .iter()
        .any(|it| it.way == "door" || it.way == "topic");
    let cluster = Cluster::start(homing, args.backends, 1, &args.set)?;
    let record = Record::new(Plan {
        phones: args.phones,
        own: 0..args.phones,
        dial_gap_us: 600,
        depot: None,
        delay_us: 20_000,
        spread_us: 60_000,
        ping_every_us: (args.phones as u64 * 1_000_000)
            .checked_div(args.pings)
            .unwrap_or(1 << 50),
        is_open_loop: true,
        members: has_doors.into(),
        patience: Duration::from_secs(6),
        periods: Vec::new(),
    });
    let run: &Run = Box::leak(Box::new(Run {
        record,
        step: Step::parse("idle", 0)?.into(),
        tally: RwLock::default(),
        numbers: cells(args.phones),
        vias: cells(args.phones),
        unanswered: (0..args.dispatchers).map(|_| 0.into()).collect(),
    }));
    let fleet = cluster.entrance()?.0;
    let settings = has_doors.then(|| settings(fleet));
    let mut settings = settings.transpose()?;
    (settings.iter_mut()).for_each(|it| it.pace = Duration::from_millis(args.pace_ms));
    for index in 0..args.dispatchers {
        let (mut servers, settings) = (cluster.nats_urls.clone(), settings.clone());
        servers.rotate_left(index % 3);
        (Builder::new().name("dispatcher".into()))
            .spawn(move || run.dispatch(index, servers, settings))?;
    }
    sleep(Duration::from_secs(1));
    for first in 0..args.crowds {
        let crowd = Crowd::new(cluster.entrance()?, record, first, args.crowds)?;
        std::thread::spawn(move || crowd.run());
    }
    let deadline = Instant::now() + Duration::from_secs(120);
    while record.welcomed.load(Relaxed) < args.phones {
        ensure!(Instant::now() < deadline, "the phones did not all connect");
        sleep(Duration::from_millis(100));
    }
    if let Some(cores) = &args.backend_cores {
        cluster.pin_backends(cores)?;
    }
    *run.step.write().unwrap() = Step {
        is_in_turn: true,
        ..Step::parse(if has_doors { "door" } else { "name" }, 4000)?
    };
    sleep(Duration::from_millis(args.phones as u64 / 4 + 500));
    if has_doors && args.steps.iter().any(|it| it.starts_with("via")) {
        run.step.write().unwrap().way = "name".into();
        sleep(Duration::from_millis(args.phones as u64 / 4 + 500));
    }
    for text in (0..args.rounds).flat_map(|_| &args.steps) {
        match (Step::parse(text, args.rate)?, &settings) {
            (step, Some(settings)) if step.way == "topic" => {
                *run.step.write().unwrap() = step;
                println!("{}", run.push_to_all(&cluster, settings.clone())?);
            }
            (step, _) => println!("{}", run.measure(&cluster, text, step)?),
        }
    }
    *run.step.write().unwrap() = Step::parse("idle", 0)?;
    record.periods_us.get_or_init(|| (record.now_us(), 1));
    sleep(Duration::from_secs(3));
    let sent = record.tallies[0].pings.iter().zip(&record.pinged);
    let lost = sent.map(|(sent, heard)| (sent.load(Relaxed) & !heard.load(Relaxed)).count_ones());
    record.add_faults("pings lost", lost.map(u64::from).sum());
    crate::report::verdict(record)
}

impl Run {
    fn measure(&self, cluster: &Cluster, text: &str, step: Step) -> Result<Value> {
        let (seconds, pings) = (step.seconds, &self.record.tallies[0].ping_heard);
        *self.step.write().unwrap() = step;
        sleep(Duration::from_millis(500));
        *self.tally.write().unwrap() = Tally::default();
        let (before, pinged, began) = (cluster.cpu_by_role()?, pings.count(), Instant::now());
        sleep(Duration::from_secs(seconds));
        let tally = std::mem::take(&mut *self.tally.write().unwrap());
        let (after, seconds) = (cluster.cpu_by_role()?, began.elapsed().as_secs_f64());
        let (updates, pings) = (tally.read.count() as f64, (pings.count() - pinged) as f64);
        let round = |it: f64| (it * 10.0).round() / 10.0;
        let each = |(role, used): (&&'static str, &f64)| {
            (
                *role,
                round((used - before[role]) * 1e6 / (updates + pings).max(seconds)),
            )
        };
        Ok(json!({
            "step": text,
            "read_a_second": (updates / seconds).round(),
            "pings_a_second": (pings / seconds).round(),
            "p50_p99_ms": ([0.5, 0.99].map(|it| round(tally.read.quantile_ms(it)))),
            "not_read": *tally.others.lock().unwrap(),
            "us_a_message": BTreeMap::from_iter(after.iter().map(each)),
        }))
    }

    #[tokio::main(flavor = "current_thread")]
    async fn push_to_all(&self, cluster: &Cluster, mut settings: Settings) -> Result<Value> {
        settings.sender = "topics".into();
        let library =
            Dispatcher::connect(connect(cluster.nats_urls.clone()).await, settings).await?;
        tokio::time::sleep(Duration::from_secs(1)).await;
        let (record, [shown, last_us]) = (self.record, &self.record.topic_read);
        shown.store(0, Relaxed);
        let (before, began_us) = (cluster.cpu_by_role()?, record.now_us());
        let reached = library.push_topic(TOPIC, &TOPIC_UPDATE[..], None).await?;
        let (answered_us, after) = (record.now_us(), cluster.cpu_by_role()?);
        let read = reached
            .drivers
            .values()
            .filter(|&&it| it == Verdict::Read)
            .count();
        record.add_faults(
            "false answers for a topic",
            (read as u64).saturating_sub(shown.load(Relaxed)),
        );
        record.add_faults(
            "a topic's updates read twice",
            shown
                .load(Relaxed)
                .saturating_sub(record.plan.phones as u64),
        );
        Ok(json!({
            "step": "topic",
            "named": reached.drivers.len(),
            "read": read,
            "whole": reached.is_whole,
            "last_shown_ms": last_us.load(Relaxed).saturating_sub(began_us) / 1000,
            "answered_ms": (answered_us - began_us) / 1000,
            "cpu_ms": BTreeMap::from_iter(after.iter().map(|(role, it)| (role, ((it - before[role]) * 1e3).round()))),
        }))
    }

    #[tokio::main(flavor = "current_thread")]
    async fn dispatch(
        &'static self,
        index: usize,
        servers: Vec<String>,
        settings: Option<Settings>,
    ) {
        let (nats, record, count) = (connect(servers).await, self.record, self.unanswered.len());
        let takers: [fn(&_, &_) -> _; 2] = [take_ping, take_pack];
        for (subject, take) in ["homing.ping.*", "homing.pings.*"].into_iter().zip(takers) {
            let pings = nats.queue_subscribe(subject, "all".into()).await;
            tokio::spawn(pings.expect("NATS is up").for_each(move |it| async move {
                take(record, &it).unwrap_or_else(|| record.fault("pings with a wrong byte"));
            }));
        }
        let mut library = None;
        if let Some(settings) = settings {
            library = Some(
                Dispatcher::connect(nats.clone(), settings)
                    .await
                    .expect("a door is open"),
            );
        }
        let ways: &_ = Box::leak(Box::new((nats, library)));
        let own = Vec::from_iter((index..record.plan.phones).step_by(count));
        let (mut last_us, mut owed, mut turns) = (record.now_us(), 0.0, own.iter().cycle());
        loop {
            tokio::time::sleep(Duration::from_millis(1)).await;
            let (step, now_us) = (self.step.read().unwrap(), record.now_us());
            owed += (now_us - last_us) as f64 * step.rate as f64 / count as f64 / 1e6;
            last_us = now_us;
            while owed >= 1.0 {
                owed -= 1.0;
                let phone = match fastrand::u8(..5) {
                    _ if step.is_in_turn => *turns.next().expect("there are phones"),
                    0 => own[fastrand::usize(..own.len().div_ceil(100))],
                    _ => own[fastrand::usize(..own.len())],
                };
                if self.unanswered[index].load(Relaxed) >= MOST_UNANSWERED {
                    self.count_other("not offered".into());
                    continue;
                }
                self.unanswered[index].fetch_add(1, Relaxed);
                let label = Label {
                    phone,
                    number: self.numbers[phone].fetch_add(1, Relaxed) + 1,
                    sent_us: now_us,
                    ..Label::default()
                };
                let (is_door, is_via) = (step.way == "door", step.way == "via");
                tokio::spawn(async move {
                    let result = match ways.1.as_ref().filter(|_| is_door) {
                        Some(library) => push(library, label).await,
                        None => Box::pin(self.request(&ways.0, label, is_via)).await,
                    };
                    self.unanswered[index].fetch_sub(1, Relaxed);
                    self.judge(label, result);
                });
            }
        }
    }

    async fn request(&self, nats: &Client, label: Label, uses_via: bool) -> String {
        let (phone, mut headers) = (label.phone, HeaderMap::new());
        let subject = match self.vias[phone].load(Relaxed) {
            via if via > 0 && uses_via => format!("homing.via.{via:016x}.{phone}"),
            _ => format!("homing.update.{phone}"),
        };
        headers.insert("Homing-Sequence", label.number.to_string());
        let answer =
            nats.request_with_headers(subject, headers, label.message(UPDATE_BYTES).into());
        let Ok(Ok(answer)) = timeout(self.record.plan.patience, answer).await else {
            return "none".into();
        };
        let answer: Value = serde_json::from_slice(&answer.payload).unwrap_or_default();
        let via = answer["via"]
            .as_str()
            .and_then(|it| u64::from_str_radix(it, 16).ok());
        self.vias[phone].store(via.unwrap_or(0), Relaxed);
        answer["result"].as_str().unwrap_or("none").into()
    }

    fn judge(&self, label: Label, result: String) {
        let record = self.record;
        let was_read = record.has_read(label.phone, label.number);
        match &*result {
            "read" if was_read == Some(false) => record.fault("false answers of read"),
            "read" => {
                let due_us = label.sent_us + record.plan.round_trip_us(label.phone);
                self.tally.read().unwrap().read.add(due_us, record.now_us());
            }
            "superseded" | "backed-up" if was_read == Some(true) => {
                record.fault(format!("false answers of {result}"));
            }
            "offline" | "invalid" => record.fault(format!("false answers of {result}")),
            _ => self.count_other(result),
        }
    }

    fn count_other(&self, result: String) {
        let tally = self.tally.read().unwrap();
        *tally.others.lock().unwrap().entry(result).or_default() += 1;
    }
}

async fn push(library: &Dispatcher, label: Label) -> String {
    match by_door(library, label, Kind::Plain, label.message(UPDATE_BYTES)).await {
        (result, true) if result != "read" => "unknown".into(),
        (result, _) => result,
    }
}
