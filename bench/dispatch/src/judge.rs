//! Judges a run on many machines, by the shares' records and by what the ledger and the bucket hold afterwards.

use std::collections::HashMap;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use async_nats::Client;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use serde::Deserialize;
use serde_json::json;
use tokio::time::timeout;

use crate::record::{Label, PHOTO_BYTES, Record, Tally, Times, cells};
use crate::{dispatcher, report, shares};

/// How far apart the machines' clocks may be.
const SKEW_US: u64 = 100_000;
const READS_AT_ONCE: usize = 256;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: shares::Run,
    /// Those of the service that has the bucket `photos`
    #[arg(required = true)]
    endpoints: Vec<String>,
}

/// A line of a listing, or an event.
#[derive(Clone, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Photo {
    driver: String,
    delivery: String,
    key: String,
    sha256: String,
    #[serde(default)]
    seq: u64,
}

#[derive(Deserialize)]
struct Page {
    events: Vec<Photo>,
    last: usize,
}

#[tokio::main]
pub async fn run(homing: &Path, Args { run, endpoints }: Args) -> Result<()> {
    let (record, client) = (run.record(0), dispatcher::connect(run.nats.clone()).await);
    let heard = Arc::new(Mutex::new(HashMap::new()));
    let (mut published, hearing) = (client.subscribe("homing.photo.*").await?, heard.clone());
    tokio::spawn(async move {
        while let Some(event) = published.next().await {
            let photo: Photo = serde_json::from_slice(&event.payload).expect("it is an event");
            let earlier = hearing.lock().unwrap().insert(photo.seq, photo.clone());
            if earlier.is_some_and(|it| it != photo) {
                record.fault("events that share a seq");
            }
        }
    });
    shares::gather(&client, record, run.shares).await?;
    timeline(record);
    report::traffic(record, 2, 2);
    for (denied, arrived) in record.offline_us.iter().zip(&record.arrived_us) {
        if denied.load(Relaxed) > arrived.load(Relaxed) + SKEW_US {
            record.fault("answers of offline that no arrival followed");
        }
    }

    let events = tokio::spawn(fetch_events(client, record));
    let mut listed = list(homing, &run.fleet)?;
    read_back(record, &listed, &buckets(&run.fleet, &endpoints)?).await?;
    let (mut events, heard) = (events.await??, heard.lock().unwrap());
    let differ = (heard.values()).filter(|&it| events.get(it.seq as usize - 1) != Some(it));
    record.add_faults(
        "events that were published and are not in the ledger",
        differ.count() as u64,
    );
    println!(
        "The ledger has {} events, and a subscriber heard {}.",
        events.len(),
        heard.len()
    );
    events.iter_mut().for_each(|it| it.seq = 0);
    events.sort_unstable();
    listed.sort_unstable();
    if events != listed {
        record.fault("ledgers whose events are not one for each photo");
    }
    report::verdict(record)
}

/// Prints what ended in each second.
fn timeline(record: &Record) {
    println!("second  updates    pings receipts");
    let first = record.started_us / 1_000_000;
    for second in first..record.now_us() / 1_000_000 {
        let ended = |times: fn(&Tally) -> &Times| -> u64 {
            let tallies = record.tallies.iter();
            tallies
                .map(|it| times(it).in_second(second).load(Relaxed))
                .sum()
        };
        println!(
            "{:>6}{:>9}{:>9}{:>9}",
            second - first,
            ended(|it| &it.update_answered),
            ended(|it| &it.ping_heard),
            ended(|it| &it.photo_stored)
        );
    }
}

fn list(homing: &Path, fleet: &Path) -> Result<Vec<Photo>> {
    let mut command = Command::new(homing);
    let listing = command
        .args(["photos", "list"])
        .current_dir(fleet)
        .output()?;
    ensure!(listing.status.success(), String::from_utf8(listing.stderr)?);
    let lines = serde_json::Deserializer::from_slice(&listing.stdout);
    Ok(lines.into_iter().collect::<Result<_, _>>()?)
}

async fn fetch_events(client: Client, record: &Record) -> Result<Vec<Photo>> {
    let mut events = Vec::<Photo>::new();
    loop {
        let request = json!({"after": events.len()}).to_string();
        let answer = client.request("homing.photos", request.into());
        let answer = timeout(Duration::from_secs(30), answer).await??;
        let page: Page = serde_json::from_slice(&answer.payload)?;
        events.extend(page.events);
        if events.len() >= page.last || events.last().is_some_and(|it| it.seq == page.last as u64) {
            let misnumbered = events.iter().zip(1..).filter(|(it, seq)| it.seq != *seq);
            record.add_faults("events after a gap", misnumbered.count() as u64);
            return Ok(events);
        }
    }
}

fn buckets(fleet: &Path, endpoints: &[String]) -> Result<Vec<AmazonS3>> {
    let keys = std::fs::read_to_string(fleet.join("s3.keys"))?;
    let (id, secret) = keys.trim().split_once(' ').context("expected two words")?;
    let builder = AmazonS3Builder::new()
        .with_access_key_id(id)
        .with_secret_access_key(secret)
        .with_allow_http(true)
        .with_bucket_name("photos");
    let at = |endpoint| Ok(builder.clone().with_endpoint(endpoint).build()?);
    endpoints.iter().map(at).collect()
}

/// Reads each photo straight from the bucket, and compares every byte with what its phone sent.
async fn read_back(record: &Record, photos: &[Photo], buckets: &[AmazonS3]) -> Result<()> {
    let whole = cells(record.plan.phones);
    let check = async |(photo, bucket): (&Photo, &AmazonS3)| {
        let (key, bucket) = (photo.key.as_str().into(), bucket.clone());
        let bytes = tokio::spawn(async move { bucket.get(&key).await?.bytes().await });
        let bytes = match bytes.await? {
            Err(object_store::Error::NotFound { .. }) => Default::default(),
            read => read?,
        };
        let (phone, number) = (photo.driver.parse()?, photo.delivery.parse::<u64>()?);
        let label = Label::check(&bytes, phone, PHOTO_BYTES).filter(|it| it.number == number);
        match label {
            None => record.fault("photos that are missing or damaged"),
            Some(_) if whole[phone].fetch_or(1 << number, Relaxed) & (1 << number) > 0 => {
                record.fault("deliveries with two photos");
            }
            Some(it) if (1..it.sent_us).contains(&record.revoked_us[phone].load(Relaxed)) => {
                record.fault("receipts for revoked drivers");
            }
            Some(_) => {}
        }
        anyhow::Ok(())
    };
    let reads = stream::iter(photos.iter().zip(buckets.iter().cycle())).map(check);
    let () = reads.buffer_unordered(READS_AT_ONCE).try_collect().await?;
    let (mut given, mut lost) = (0, 0);
    for (receipts, whole) in record.receipts.iter().zip(&whole) {
        given += receipts.load(Relaxed).count_ones();
        lost += (receipts.load(Relaxed) & !whole.load(Relaxed)).count_ones();
    }
    println!(
        "Phones got {given} receipts, and {} read back whole. The ledger lists {}.",
        given - lost,
        photos.len()
    );
    record.add_faults("receipts that do not read back", lost.into());
    Ok(())
}
