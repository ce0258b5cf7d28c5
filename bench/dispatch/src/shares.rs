//! One machine's share of a run on many, and how its record reaches the judge.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Builder;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_nats::Client;
use futures_util::StreamExt;
use tokio::time::sleep;

use crate::dispatcher::{self, Way};
use crate::record::{Depot, PING_EVERY_US, Plan, Record};
use crate::{counts, phones, photos};

/// Share N has the drivers from N + 1 times this, so that a photo's key shows its share.
pub const STRIDE: usize = 100_000;
/// A small depot has fewer, since no more than a sixth of its phones are.
const TOPIC_MEMBERS: usize = 40_000;
/// The end of the ramp, in which every phone has dialled and gets its first update.
const WARM_UP_S: u64 = 12;
/// A share that still has work this long after the last period leaves it over.
const SETTLE_US: u64 = 60_000_000;
/// Phones stay for this long, since their last pings may be unsaved.
const LINGER_US: u64 = 5_000_000;
const PHONES_PER_THREAD: usize = 10_000;
const CELLS_PER_MESSAGE: usize = 1 << 16;

/// What every share and the judge must agree on.
#[derive(clap::Args)]
pub struct Run {
    /// The folder that `homing init` wrote
    #[arg(long)]
    pub fleet: PathBuf,
    #[arg(long, value_delimiter = ',')]
    pub nats: Vec<String>,
    #[arg(long)]
    phones: usize,
    #[arg(long)]
    pub shares: usize,
    /// When the ramp begins, in Unix seconds
    #[arg(long)]
    pub start: u64,
    /// Seconds until the first period
    #[arg(long, value_parser = clap::value_parser!(u64).range(WARM_UP_S..=200))]
    ramp: u64,
    /// The length of each period
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=110))]
    seconds: u64,
    /// Their names
    #[arg(long, value_delimiter = ',')]
    periods: Vec<String>,
    #[command(flatten)]
    depot: Depot,
}

impl Run {
    pub fn record(&self, share: usize) -> Result<&'static Record> {
        let (first, each) = ((share + 1) * STRIDE, self.phones / self.shares);
        ensure!(each <= STRIDE, "a machine plays {STRIDE} phones at most");
        let record = Record::new(Plan {
            phones: (self.shares + 1) * STRIDE,
            dial_gap_us: (self.ramp - WARM_UP_S) * 1_000_000 / each as u64,
            own: first..first + each,
            depot: Some(self.depot.clone()),
            delay_us: 20_000,
            spread_us: 60_000,
            ping_every_us: PING_EVERY_US,
            is_open_loop: false,
            members: (self.phones / TOPIC_MEMBERS).max(6),
            // A backend gives up after 5 s, so no retry meets a try that is still being served.
            patience: Duration::from_secs(6),
            periods: self.periods.clone(),
        });
        let periods_us = [self.start + self.ramp, self.seconds].map(|it| it * 1_000_000);
        record.periods_us.get_or_init(|| periods_us.into());
        counts::publish(record);
        Ok(record)
    }
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: Run,
    /// Its number, from 0
    share: usize,
    /// The address of a balancer, on loopback
    public: SocketAddr,
    /// That of the service which has its drivers' photos, in the bucket `photos`
    endpoint: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn play(
    Args {
        run,
        share,
        public,
        endpoint,
    }: Args,
) -> Result<()> {
    let (record, mut servers) = (run.record(share)?, run.nats.clone());
    servers.rotate_left(share % run.nats.len());
    fastrand::shuffle(&mut servers[1..]);
    let client = dispatcher::connect(servers.clone()).await;
    let way = match run.depot.heedless {
        true => Way::Via,
        false => Way::Door(dispatcher::settings(&run.fleet)?.into()),
    };
    (Builder::new().name("dispatcher".into()))
        .spawn(move || dispatcher::run(servers, record, 0, 1, way))?;
    let threads = record.plan.own.len().div_ceil(PHONES_PER_THREAD);
    for first in 0..threads {
        let fleet = run.fleet.clone();
        let crowd = move || phones::Crowd::new((&fleet, public), record, first, threads);
        (Builder::new().name("phones".into()))
            .spawn(move || crowd().expect("the fleet's files can be read").run())?;
    }
    let bucket = photos::bucket(&run.fleet, &endpoint)?;
    tokio::spawn(photos::hear(client.clone(), share, record));
    tokio::spawn(photos::read_back(record, bucket.clone()));
    loop {
        sleep(Duration::from_secs(2)).await;
        // The judge hears the pings.
        let pings = record.tallies.iter().map(|it| it.ping_heard.left_over());
        let pings: u64 = pings.sum();
        let waits = record.left_over().saturating_sub(pings);
        println!(
            "{} s: {} welcomed, {waits} waits, retries {:?}, faults {:?}",
            record.now_us() / 1_000_000 - run.start,
            record.welcomed.load(Relaxed),
            record.retries.lock().unwrap(),
            record.faults.lock().unwrap(),
        );
        let end_us = record.measured_us().end;
        if record.now_us() >= end_us + if waits > 0 { SETTLE_US } else { LINGER_US } {
            break;
        }
    }
    let absent = record.plan.own.len() - record.welcomed.load(Relaxed);
    record.add_faults("phones that never connected", absent as u64);
    photos::read_again(record, &bucket).await?;
    send(&client, record).await
}

async fn send(client: &Client, record: &Record) -> Result<()> {
    for (column, (cells, _)) in record.columns().into_iter().enumerate() {
        for (page, cells) in cells.chunks(CELLS_PER_MESSAGE).enumerate() {
            if cells.iter().any(|it| it.load(Relaxed) > 0) {
                let body = cells.iter().flat_map(|it| it.load(Relaxed).to_le_bytes());
                (client.request(format!("record.{column}.{page}"), body.collect())).await?;
            }
        }
    }
    let counts = serde_json::to_vec(&[&record.faults, &record.retries])?;
    client.request("record.end", counts.into()).await?;
    Ok(())
}

/// Merges the record of each share into this one.
pub async fn gather(client: &Client, record: &Record, mut shares: usize) -> Result<()> {
    let (mut messages, columns) = (client.subscribe("record.>").await?, record.columns());
    while shares > 0 {
        let message = messages.next().await.context("NATS is gone")?;
        if let [_, column, page] = Vec::from_iter(message.subject.split('.'))[..] {
            let (cells, merge) = columns[column.parse::<usize>()?];
            let cells = &cells[page.parse::<usize>()? * CELLS_PER_MESSAGE..];
            for (cell, value) in cells.iter().zip(message.payload.as_chunks().0) {
                merge(cell, u64::from_le_bytes(*value), Relaxed);
            }
        } else {
            let counts: [std::collections::BTreeMap<String, u64>; 2] =
                serde_json::from_slice(&message.payload)?;
            for (own, counts) in [&record.faults, &record.retries].into_iter().zip(counts) {
                for (what, count) in counts {
                    *own.lock().unwrap().entry(what).or_default() += count;
                }
            }
            shares -= 1;
        }
        let reply = message.reply.context("a record's message has no reply")?;
        client.publish(reply, "".into()).await?;
    }
    Ok(())
}
