//! One machine's share of a run on many, and how its record reaches the judge.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::spawn;
use std::time::Duration;

use anyhow::{Context, Result};
use async_nats::Client;
use futures_util::StreamExt;
use tokio::time::sleep;

use crate::record::{Plan, Record};
use crate::{dispatcher, phones};

const PERIODS: [&str; 4] = ["steady", "power cut", "zone cut", "healed"];
/// The end of the ramp, in which every phone has dialled and gets its first update.
const WARM_UP_S: u64 = 10;
/// A share that still has work this long after the last period leaves it over.
const SETTLE_US: u64 = 40_000_000;
/// Pings may be on their way from other shares' phones for this long.
const LINGER_US: u64 = 10_000_000;
const PHONES_PER_THREAD: usize = 42_000;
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
    /// Seconds until the first period
    #[arg(long, value_parser = clap::value_parser!(u64).range(WARM_UP_S..=200))]
    ramp: u64,
    /// The length of each of the four periods
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100))]
    seconds: u64,
}

impl Run {
    pub fn record(&self, share: usize) -> &'static Record {
        let own = self.phones * share / self.shares..self.phones * (share + 1) / self.shares;
        let record = Record::new(Plan {
            phones: self.phones,
            dial_gap_us: (self.ramp - WARM_UP_S) * 1_000_000 / own.len() as u64,
            own,
            has_photos: true,
            delay_us: 50_000,
            // A backend gives up after 5 s, so no retry meets a try that is still being served.
            patience: Duration::from_secs(6),
            periods: &PERIODS,
        });
        let periods_us = (
            record.started_us + self.ramp * 1_000_000,
            self.seconds * 1_000_000,
        );
        record.periods_us.get_or_init(|| periods_us);
        record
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
}

#[tokio::main(flavor = "current_thread")]
pub async fn play(Args { run, share, public }: Args) -> Result<()> {
    let record = run.record(share);
    let threads = record.plan.own.len().div_ceil(PHONES_PER_THREAD);
    for first in 0..threads {
        let (fleet, mut servers) = (run.fleet.clone(), run.nats.clone());
        servers.rotate_left((share * threads + first) % run.nats.len());
        fastrand::shuffle(&mut servers[1..]);
        spawn(move || dispatcher::run(servers, record, first, threads, true));
        let crowd = move || phones::Crowd::new((&fleet, public), record, first, threads);
        spawn(move || crowd().expect("the fleet's files can be read").run());
    }
    let end_us = record.measured_us().end;
    let left_over = || -> u64 {
        let rows = record.tallies.iter().flat_map(|it| it.rows());
        rows.map(|(_, times)| times.left_over()).sum()
    };
    while record.now_us()
        < end_us
            + if left_over() > 0 {
                SETTLE_US
            } else {
                LINGER_US
            }
    {
        sleep(Duration::from_secs(2)).await;
        println!(
            "{} s: {} welcomed, {} waits, retries {:?}, faults {:?}",
            (record.now_us() - record.started_us) / 1_000_000,
            record.welcomed.load(Relaxed),
            left_over(),
            record.retries.lock().unwrap(),
            record.faults.lock().unwrap(),
        );
    }
    send(&dispatcher::connect(run.nats).await, record).await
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
