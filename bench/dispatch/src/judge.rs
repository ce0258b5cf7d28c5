//! Judges a depot, by its streams as they fill, by the shares' records, and by what the ledger holds afterwards.

use std::collections::HashMap;
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use async_nats::Client;
use futures_util::{StreamExt, stream};
use homing_dispatcher::{Dispatcher, Event, Kind, Position, Verdict};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};

use crate::photos::{self, Stored};
use crate::record::{Label, PING_BYTES, Record, TOPIC, TOPIC_UPDATE};
use crate::{dispatcher, report, shares};

/// How far apart the machines' clocks may be.
const SKEW_US: u64 = 100_000;
const TOPIC_EVERY_US: u64 = 33_000_000;
/// The pause between two readings of the ledger, and how long it may go on growing.
const REST: Duration = Duration::from_secs(5);
const MOST_UNREST: Duration = Duration::from_secs(600);
const PAGES_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    run: shares::Run,
    /// Every stream of the fleet's
    #[arg(required = true)]
    streams: Vec<String>,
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
    last: u64,
}

struct Listener {
    record: &'static Record,
    /// By their `seq`.
    photos: Mutex<HashMap<u64, Photo>>,
    shares: Vec<UnboundedSender<Stored>>,
}

impl Listener {
    fn take(&self, event: Event) -> Option<()> {
        let (record, phone) = (self.record, event.name.parse::<usize>().ok());
        match event.kind {
            Kind::Ping => {
                let label = Label::check(&event.body, phone?, PING_BYTES)?;
                if record.pinged[label.phone].swap(label.number + 1, Relaxed) != label.number {
                    record.fault("pings lost, repeated or out of order");
                }
                if event.is_outdated {
                    record.fault("pings wrongly marked as outdated");
                }
                (record.tallies[label.phase].ping_heard).add(label.sent_us, record.now_us());
            }
            Kind::Arrived => {
                let arrival: Value = serde_json::from_slice(&event.body).ok()?;
                record.arrived_us[phone?].fetch_max(arrival["time_ms"].as_u64()? * 1000, Relaxed);
            }
            Kind::Photo => {
                let photo: Photo = serde_json::from_slice(&event.body).ok()?;
                let stored = (phone?, photo.delivery.parse().ok()?, photo.key.clone());
                self.shares[phone? / shares::STRIDE - 1].send(stored).ok()?;
                let earlier = self.photos.lock().unwrap().insert(photo.seq, photo.clone());
                if earlier.is_some_and(|it| it != photo) {
                    record.fault("events that share a seq");
                }
            }
            Kind::Missed => record.fault("gaps in the streams"),
            Kind::Departed | Kind::Quiet | Kind::Gone => {}
        }
        Some(())
    }
}

/// Gives how many it has pushed, and for each phone how many were said to be read.
async fn push_topics(record: &Record, library: Dispatcher) -> Result<(u64, Vec<u64>)> {
    let (measured, mut told) = (record.measured_us(), vec![0; record.plan.phones]);
    let mut count = 0;
    for due_us in (measured.start + TOPIC_EVERY_US / 4..).step_by(TOPIC_EVERY_US as usize) {
        let Some(phase) = record.wait_for(due_us).await else {
            break;
        };
        count += 1;
        let sent_us = record.now_us();
        let reached = library.push_topic(TOPIC, &TOPIC_UPDATE[..], None).await?;
        (record.tallies[phase].topic_answered).add(sent_us, record.now_us());
        let mut read = 0;
        for (driver, _) in reached.drivers.iter().filter(|it| *it.1 == Verdict::Read) {
            told[driver.parse::<usize>()?] += 1;
            read += 1;
        }
        println!(
            "A topic at {} s was answered in {} ms: {read} of {} read, and whole is {}.",
            (sent_us - record.started_us) / 1_000_000,
            (record.now_us() - sent_us) / 1000,
            reached.drivers.len(),
            reached.is_whole,
        );
    }
    Ok((count, told))
}

#[tokio::main]
pub async fn run(homing: &Path, Args { run, streams }: Args) -> Result<()> {
    let (record, client) = (run.record(0)?, dispatcher::connect(run.nats.clone()).await);
    let tell = |share| {
        let (sender, events) = unbounded_channel();
        tokio::spawn(photos::tell(client.clone(), share, events));
        sender
    };
    let listener: &Listener = Box::leak(Box::new(Listener {
        record,
        photos: Mutex::default(),
        shares: (0..run.shares).map(tell).collect(),
    }));
    let mut settings = dispatcher::settings(&run.fleet)?;
    settings.sender = "topics".into();
    let library = Dispatcher::connect(client.clone(), settings).await?;
    for stream in &streams {
        let mut events = library.events(stream, Some(Position::START)).await?;
        tokio::spawn(async move {
            loop {
                let taken = listener.take(events.next().await);
                taken.unwrap_or_else(|| record.fault("events with a wrong byte"));
            }
        });
    }
    let topics = tokio::spawn(push_topics(record, library));
    shares::gather(&client, record, run.shares).await?;
    let gathered = Instant::now();
    while record.left_over() > 0 && gathered.elapsed() < 4 * REST {
        sleep(REST / 10).await;
    }
    let (pushed, told) = topics.await??;
    for (phone, (told, read)) in told.into_iter().zip(&record.topics_read).enumerate() {
        let most = pushed * u64::from(phone.is_multiple_of(record.plan.members));
        if !(told..=most).contains(&read.load(Relaxed)) {
            record.fault("phones whose topics were answered wrongly");
        }
    }
    report::traffic(record);
    for (denied, arrived) in record.offline_us.iter().zip(&record.arrived_us) {
        if denied.load(Relaxed) > arrived.load(Relaxed) + SKEW_US {
            record.fault("answers of offline that no arrival followed");
        }
    }

    let (mut listed, mut events) = read_at_rest(&client, homing, &run.fleet).await?;
    let mut unnumbered = Vec::from_iter(events.iter().map(|it| Photo {
        seq: 0,
        ..it.clone()
    }));
    unnumbered.sort_unstable();
    listed.sort_unstable();
    if unnumbered != listed {
        record.fault("ledgers whose events are not one for each photo");
    }
    let is_second =
        |it: &[Photo; 2]| it[0].driver == it[1].driver && it[0].delivery == it[1].delivery;
    let seconds = listed.array_windows().filter(|it| is_second(it));
    record.add_faults("deliveries with two photos", seconds.count() as u64);

    // Whatever has been heard by now is in a fetch that begins later. Each receipt has been matched with one of those.
    let heard = listener.photos.lock().unwrap().clone();
    let unpublished = events.iter().filter(|it| !heard.contains_key(&it.seq));
    record.add_faults("events that no stream has", unpublished.count() as u64);
    fetch_events(&client, &mut events).await?;
    let misnumbered = events.iter().zip(1..).filter(|(it, seq)| it.seq != *seq);
    record.add_faults("events after a gap", misnumbered.count() as u64);
    let differ = (heard.values()).filter(|&it| events.get(it.seq as usize - 1) != Some(it));
    record.add_faults(
        "events that were published and are not in the ledger",
        differ.count() as u64,
    );
    println!(
        "The ledger has {} events, and their stream had {}.",
        events.len(),
        heard.len()
    );
    report::verdict(record)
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

/// Gives a listing and the events that agree in time. Backends go on committing what they hold after the phones
/// have gone, and neither reading is of one instant. So the listing is repeated until no event has come since before it.
async fn read_at_rest(
    client: &Client,
    homing: &Path,
    fleet: &Path,
) -> Result<(Vec<Photo>, Vec<Photo>)> {
    let (mut events, began) = (Vec::new(), Instant::now());
    fetch_events(client, &mut events).await?;
    loop {
        let before = events.len();
        println!("{before} events after {:.0?}", began.elapsed());
        let listed = list(homing, fleet)?;
        sleep(REST).await;
        fetch_events(client, &mut events).await?;
        if events.len() == before {
            return Ok((listed, events));
        }
        ensure!(
            began.elapsed() < MOST_UNREST,
            "the ledger does not come to rest"
        );
    }
}

/// Asks again after `unknown` or no answer, as the manual says.
async fn fetch_page(client: &Client, after: u64) -> Result<Page> {
    let fetch = async || -> Result<Page> {
        let request = json!({ "after": after }).to_string();
        let answer = client.request("homing.photos", request.into());
        Ok(serde_json::from_slice(
            &timeout(REST, answer).await??.payload,
        )?)
    };
    for _ in 0..5 {
        match fetch().await {
            Ok(page) => return Ok(page),
            Err(_) => sleep(REST / 5).await,
        }
    }
    fetch().await
}

/// Adds those that follow `events`, until it has caught up.
async fn fetch_events(client: &Client, events: &mut Vec<Photo>) -> Result<()> {
    let seen = |events: &[Photo]| events.last().map_or(0, |it| it.seq);
    loop {
        let page = fetch_page(client, seen(events)).await?;
        let has_ended = page.events.last().is_none_or(|it| it.seq >= page.last);
        let size = page.events.len();
        events.extend(page.events);
        if has_ended {
            return Ok(());
        }
        // It asks ahead for as long as the pages are of one size.
        let places = (seen(events)..page.last).step_by(size);
        let fetch = async |after| (after, fetch_page(client, after).await);
        let mut pages = stream::iter(places).map(fetch).buffered(PAGES_AT_ONCE);
        while let Some((after, page)) = pages.next().await
            && after == seen(events)
        {
            events.extend(page?.events);
        }
    }
}
