//! Plays many backends against a ledger, and then checks every answer against what the ledger holds.
//!
//! Each backend has its own connections and renews a lease every second. Photos arrive at random,
//! are timed from when they were due, and are sent again until they get an answer, as a phone's are.
//! A tenth come from eight drivers. One in 50 is sent twice at once, and one in 50 races a rival.
//! A relay numbers and reads the events, and a driver is revoked ten times a second.

mod record;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use clap::Parser;
use futures_util::future::try_join_all;
use homing_ledger::*;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, sleep_until};

use crate::record::Record;

const LABEL: &str = "load";

#[derive(Parser)]
struct Options {
    /// As in `courier.ledger`, or the path of a SQLite file. It is created if it is missing.
    ledger: String,
    #[arg(long, default_value_t = 8)]
    backends: u32,
    /// Photos a second.
    #[arg(long, default_value_t = 1000.0)]
    rate: f64,
    #[arg(long, default_value_t = 2_000_000)]
    drivers: u32,
    /// Without it, the load runs until a line comes on standard input.
    #[arg(long)]
    seconds: Option<f64>,
    /// Photos of the first seconds are checked, but not timed.
    #[arg(long, default_value_t = 0.0)]
    warm_up: f64,
}

struct Fleet {
    backends: Vec<(u64, Ledger)>,
    record: Mutex<Record>,
    timed_from: Instant,
    arrivals_ended: AtomicBool,
    answered: AtomicBool,
}

impl Fleet {
    fn any(&self) -> &(u64, Ledger) {
        &self.backends[fastrand::usize(..self.backends.len())]
    }

    async fn upload(
        self: Arc<Self>,
        driver: String,
        delivery: String,
        digest: Digest,
        due: Instant,
    ) {
        let mut pause = Duration::from_millis(50);
        loop {
            let (backend, ledger) = self.any();
            let claim = Claim {
                key: format!("v2/photos/{driver}/{delivery}.{:016x}", fastrand::u64(..)),
                driver: driver.clone(),
                item: delivery.clone().into(),
                extras: Default::default(),
                digest,
                bytes: 250_000,
                label: LABEL.into(),
                token_expiry_s: 1 << 40,
                quota: Quota {
                    stored_bytes: 1 << 50,
                    daily_bytes: 1 << 50,
                },
                origin: Origin {
                    backend: *backend,
                    note: vec![0; 16],
                },
            };
            match ledger.run(&claim).await {
                Ok(answer) => {
                    let wait = (due >= self.timed_from).then(|| due.elapsed());
                    return self.record.lock().answer(claim, answer, wait);
                }
                Err(error) => self.record.lock().error(&error),
            }
            sleep(pause).await;
            pause = (pause * 2).min(Duration::from_secs(1));
        }
    }

    async fn renew(self: Arc<Self>, index: usize) {
        let (backend, ledger) = &self.backends[index];
        let mut renew = Renew {
            backend: *backend,
            name: format!("backend-{index}"),
            quiet_us: 3_000_000,
            ..Renew::default()
        };
        let second = Duration::from_secs(1);
        let mut ticks = interval_at(Instant::now() + second.mul_f64(fastrand::f64()), second);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        while !self.answered.load(Relaxed) {
            let due = ticks.tick().await;
            match ledger.run(&renew).await {
                Ok(renewed) => {
                    (renew.epoch, renew.revision) = (renewed.epoch, renewed.revocations.revision);
                    renew.roll_version = renewed.roll.version;
                    self.record
                        .lock()
                        .renewals
                        .extend((due >= self.timed_from).then(|| due.elapsed()));
                }
                Err(error) => self.record.lock().error(&error),
            }
        }
        let _ = ledger
            .run(&Goodbye {
                backend: *backend,
                owes_events: false,
            })
            .await;
    }

    async fn revoke(self: Arc<Self>) {
        while !self.answered.load(Relaxed) {
            sleep(Duration::from_millis(100)).await;
            let revoke = Revoke {
                driver: format!("gone-{:x}", fastrand::u64(..)),
                sequence: Some(1),
                until_s: u64::MAX,
            };
            if let Ok(revoked) = self.any().1.revoke(&revoke).await {
                self.record.lock().revocations.push(revoked.standing);
            }
        }
    }

    /// Ends once it has read the event of every photo.
    async fn relay(self: Arc<Self>, part: usize, mut after: u64) {
        let ledger = &self.any().1;
        loop {
            let last_round = self.answered.load(Relaxed);
            let round = async {
                let limit = 8192;
                let both = (NumberEvents { limit }, ReadEvents { after, limit });
                let (_, EventPage { events, cursor }) = ledger.run_on(part, &both).await?;
                after = events.last().map_or(after, |event| event.number);
                self.record
                    .lock()
                    .relayed(part, events, Instant::now() >= self.timed_from);
                let mark = MarkRelay {
                    epoch: cursor.epoch,
                    version: cursor.version,
                    published: after,
                    note: Vec::new(),
                };
                ledger.run_on(part, &mark).await?;
                let is_stuck =
                    last_round && ledger.run_on(part, &ReadHead).await?.state != State::Open;
                Ok::<_, Error>(is_stuck || (!cursor.pending && cursor.numbered <= after))
            };
            if round.await == Ok(true) && last_round {
                return;
            }
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn arrive(self: &Arc<Self>, options: &Options) {
        let end = options
            .seconds
            .map(|seconds| self.timed_from + Duration::from_secs_f64(seconds));
        let (mut due, mut uploads) = (Instant::now(), JoinSet::new());
        while !self.arrivals_ended.load(Relaxed) && end.is_none_or(|end| due < end) {
            sleep_until(due).await;
            let among = if fastrand::u8(..10) == 0 {
                8
            } else {
                options.drivers
            };
            let (driver, delivery) = (
                format!("driver-{:07}", fastrand::u32(..among)),
                format!("{:016x}", fastrand::u64(..)),
            );
            let digest: Digest = std::array::from_fn(|_| fastrand::u8(..));
            let second = [digest, digest.map(|byte| !byte)]
                .get(fastrand::usize(..50))
                .copied();
            for digest in second.into_iter().chain([digest]) {
                uploads.spawn(
                    self.clone()
                        .upload(driver.clone(), delivery.clone(), digest, due),
                );
            }
            while uploads.try_join_next().is_some() {}
            due += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / options.rate);
        }
        uploads.join_all().await;
        self.answered.store(true, Relaxed);
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let location = match options.ledger.contains("://") {
        true => Location::postgres(&options.ledger)?,
        false => Location::File(options.ledger.clone().into()),
    };
    let operator = Ledger::new(location.clone());
    operator.create().await?;
    operator
        .run_everywhere(&SetSite(Site {
            label: LABEL.into(),
            ..Site::default()
        }))
        .await?;
    operator.run_everywhere(&SetState(State::Open)).await?;
    let before = operator
        .run_everywhere(&ReadEvents { after: 0, limit: 0 })
        .await?;
    let backends =
        (0..options.backends).map(|_| (fastrand::u64(..), Ledger::new(location.clone())));
    let backends = Vec::from_iter(backends);
    for some in backends.chunks(8) {
        try_join_all(some.iter().map(|it| it.1.run_everywhere(&ReadHead))).await?;
    }
    let fleet = Arc::new(Fleet {
        backends,
        record: Mutex::new(Record::new(before.iter().map(|page| page.cursor.numbered))),
        timed_from: Instant::now() + Duration::from_secs_f64(options.warm_up),
        arrivals_ended: false.into(),
        answered: false.into(),
    });
    if options.seconds.is_none() {
        let fleet = fleet.clone();
        std::thread::spawn(move || {
            let _ = std::io::stdin().read_line(&mut String::new());
            fleet.arrivals_ended.store(true, Relaxed);
        });
    }
    let mut duties = JoinSet::new();
    duties.spawn(fleet.clone().revoke());
    for index in 0..fleet.backends.len() {
        duties.spawn(fleet.clone().renew(index));
    }
    for (part, page) in before.iter().enumerate() {
        duties.spawn(fleet.clone().relay(part, page.cursor.numbered));
    }
    println!("started");
    fleet.arrive(&options).await;
    let record = || std::mem::take(&mut *fleet.record.lock());
    println!(
        "{}",
        fleet.record.lock().timings(fleet.timed_from.elapsed())
    );
    duties.join_all().await;
    let verdict = record().check(&Ledger::new(location)).await?;
    println!("{verdict}");
    anyhow::ensure!(verdict.is_clean(), "the ledger gave wrong answers");
    Ok(())
}
