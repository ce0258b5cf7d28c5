//! A share reads each of its photos straight from the bucket, by the key in its event, and compares every byte.
//!
//! No machine has room for them all, so most are then deleted. That waits for the receipt, or a phone that sent
//! one again would mend it. So would the copy of a slow photo that is on its way on a second session, so that waits longer.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use async_nats::Client;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{sleep, timeout};

use crate::record::{Label, Record};

const PHOTO_BYTES: Range<usize> = 100_000..400_000;
/// Each photo is a part of these bytes, so that waiting photos take no memory.
static FILM: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut film = vec![0; 64 << 20];
    fastrand::fill(&mut film);
    film
});
const AT_ONCE: usize = 16;
/// One photo in this many is kept, and read again at the end.
const KEPT: usize = 64;
/// A photo that has taken the first is deleted only after the second.
const SLOW_US: [u64; 2] = [2_000_000, 30_000_000];
const BATCH: usize = 4000;
const PAUSE: Duration = Duration::from_millis(100);

/// A phone, the number of its photo, and that photo's key.
pub type Stored = (usize, u64, String);

#[derive(Default)]
pub struct Photos(Mutex<State>);

#[derive(Default)]
struct State {
    /// Those that lack their event, and those that lack their receipt.
    receipts: HashMap<(usize, u64), Label>,
    keys: HashMap<(usize, u64), String>,
    announced: HashSet<(usize, u64)>,
    unread: Vec<(Label, String)>,
    kept: Vec<Stored>,
    /// The keys of those that have been read, and when each may be deleted.
    spent: Vec<(u64, String)>,
    /// Those that were taken after their drivers had been answered `revoked`.
    forbidden: HashSet<(usize, u64)>,
}

fn photo(phone: usize, number: u64) -> &'static [u8] {
    let mut luck = fastrand::Rng::with_seed((phone as u64) << 20 | number);
    &FILM[luck.usize(..FILM.len() - PHOTO_BYTES.end)..][..luck.usize(PHOTO_BYTES)]
}

impl Photos {
    pub fn take(&self, record: &Record, phone: usize, number: u64) -> &'static [u8] {
        if record.revoked_us[phone].load(Relaxed) > 0 {
            self.0.lock().unwrap().forbidden.insert((phone, number));
        }
        photo(phone, number)
    }

    pub fn add_receipt(&self, record: &Record, label: Label) {
        (record.tallies[label.phase].photo_read_back.owed).fetch_add(1, Relaxed);
        let (state, id) = (&mut *self.0.lock().unwrap(), (label.phone, label.number));
        match state.keys.remove(&id) {
            Some(key) => state.unread.push((label, key)),
            None => drop(state.receipts.insert(id, label)),
        }
    }

    fn add_event(&self, (phone, number, key): Stored) {
        let (state, id) = (&mut *self.0.lock().unwrap(), (phone, number));
        if state.announced.insert(id) {
            match state.receipts.remove(&id) {
                Some(label) => state.unread.push((label, key)),
                None => drop(state.keys.insert(id, key)),
            }
        }
    }
}

/// The judge passes on each of a share's events, through any cut.
pub async fn tell(client: Client, share: usize, mut events: UnboundedReceiver<Stored>) {
    let mut batch = Vec::new();
    while events.recv_many(&mut batch, BATCH).await > 0 {
        let body = serde_json::to_vec(&std::mem::take(&mut batch)).expect("it is JSON");
        loop {
            let answer = client.request(format!("stored.{share}"), body.clone().into());
            let answer = timeout(10 * PAUSE, answer).await;
            sleep(PAUSE).await;
            if let Ok(Ok(_)) = answer {
                break;
            }
        }
    }
}

pub async fn hear(client: Client, share: usize, record: &Record) -> Result<()> {
    let mut batches = client.subscribe(format!("stored.{share}")).await?;
    while let Some(batch) = batches.next().await {
        let events: Vec<Stored> = serde_json::from_slice(&batch.payload)?;
        (events.into_iter()).for_each(|it| record.photos.add_event(it));
        (client.publish(batch.reply.context("no reply")?, "".into())).await?;
    }
    Ok(())
}

pub fn bucket(fleet: &Path, endpoint: &str) -> Result<AmazonS3> {
    let keys = std::fs::read_to_string(fleet.join("s3.keys"))?;
    let (id, secret) = keys.trim().split_once(' ').context("expected two words")?;
    let builder = AmazonS3Builder::new()
        .with_access_key_id(id)
        .with_secret_access_key(secret)
        .with_allow_http(true)
        .with_bucket_name("photos");
    Ok(builder.with_endpoint(endpoint).build()?)
}

pub async fn read_back(record: &Record, bucket: AmazonS3) {
    let read = async |(label, key): (Label, String)| {
        let stored = (label.phone, label.number, key);
        check(record, &bucket, &stored).await?;
        let (state, now_us) = (&mut record.photos.0.lock().unwrap(), record.now_us());
        (record.tallies[label.phase].photo_read_back).add(label.sent_us, now_us);
        let wait_us = SLOW_US[1] * u64::from(now_us > label.sent_us + SLOW_US[0]);
        match fastrand::usize(..KEPT) {
            0 => state.kept.push(stored),
            _ => state.spent.push((now_us + wait_us, stored.2)),
        }
        anyhow::Ok(())
    };
    let delete = async |(_, key): (u64, String)| Ok(bucket.delete(&key.into()).await?);
    loop {
        sleep(PAUSE).await;
        let (unread, spent) = {
            let (state, now_us) = (&mut record.photos.0.lock().unwrap(), record.now_us());
            let spent = Vec::from_iter(state.spent.extract_if(.., |it| it.0 <= now_us));
            (std::mem::take(&mut state.unread), spent)
        };
        let reads = stream::iter(Vec::from_iter(unread.into_iter().map(&read)));
        let mut outcomes: Vec<_> = reads.buffer_unordered(AT_ONCE).collect().await;
        let deletions = stream::iter(Vec::from_iter(spent.into_iter().map(&delete)));
        outcomes.extend::<Vec<_>>(deletions.buffer_unordered(AT_ONCE).collect().await);
        for error in outcomes.into_iter().filter_map(Result::err) {
            println!("{error:#}");
            record.fault("requests to the bucket that failed");
        }
    }
}

/// Reads those that were kept, and those whose phones got no receipt.
pub async fn read_again(record: &Record, bucket: &AmazonS3) -> Result<()> {
    let left = {
        let state = &mut *record.photos.0.lock().unwrap();
        let unconfirmed = state.keys.drain().map(|(id, key)| (id.0, id.1, key));
        Vec::from_iter(unconfirmed.chain(state.kept.drain(..)))
    };
    let reads = stream::iter(&left).map(|it| check(record, bucket, it));
    reads.buffer_unordered(AT_ONCE).try_collect().await
}

async fn check(record: &Record, bucket: &AmazonS3, (phone, number, key): &Stored) -> Result<()> {
    let bytes = match bucket.get(&key.as_str().into()).await {
        Err(object_store::Error::NotFound { .. }) => Default::default(),
        found => found?.bytes().await?,
    };
    if bytes != photo(*phone, *number) {
        record.fault("photos that are missing or damaged");
    }
    if (record.photos.0.lock().unwrap().forbidden).contains(&(*phone, *number)) {
        record.fault("receipts for revoked drivers");
    }
    Ok(())
}
