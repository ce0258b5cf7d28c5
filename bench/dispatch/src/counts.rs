//! What a depot's load has done so far. The script that runs it reads that from one file, and ends the load by another.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;

use crate::record::{Record, Tally, Times};

const EVERY: Duration = Duration::from_millis(100);

type Row = fn(&Tally) -> &Times;

#[derive(Default)]
pub struct Counts {
    pub answers: Mutex<BTreeMap<String, u64>>,
    pub handshakes: AtomicU64,
    /// In phones' datagrams.
    pub bytes_sent: AtomicU64,
    pub uploads_begun: AtomicU64,
    /// In photos that have their receipts.
    pub bytes_stored: AtomicU64,
    /// The phones' timers, and by how much they were late in all. It shows whether the load itself keeps up.
    pub timers: AtomicU64,
    pub timers_late_us: AtomicU64,
}

pub fn publish(record: &'static Record) {
    std::thread::spawn(move || {
        loop {
            exchange(record).expect("the working folder can be written");
            std::thread::sleep(EVERY);
        }
    });
}

fn exchange(record: &Record) -> Result<()> {
    let it = &record.counts;
    let mut counts = BTreeMap::from_iter(
        [
            ("handshakes", &it.handshakes),
            ("bytes sent", &it.bytes_sent),
            ("uploads begun", &it.uploads_begun),
            ("bytes stored", &it.bytes_stored),
            ("timers", &it.timers),
            ("timers late us", &it.timers_late_us),
        ]
        .map(|(name, it)| (name.to_owned(), it.load(Relaxed))),
    );
    counts.extend(it.answers.lock().unwrap().clone());
    let waits: [(_, Row); 5] = [
        ("updates", |it| &it.update_answered),
        ("kept updates", |it| &it.kept_shown),
        ("pings", |it| &it.ping_heard),
        ("photos", |it| &it.photo_stored),
        ("events", |it| &it.photo_read_back),
    ];
    for (name, times) in waits {
        let times = || record.tallies.iter().map(times);
        let begun = times().map(|it| it.owed.load(Relaxed)).sum();
        counts.insert(format!("{name} begun"), begun);
        counts.insert(format!("{name} ended"), times().map(Times::count).sum());
    }
    fs::write("counts.new", serde_json::to_vec(&counts)?)?;
    fs::rename("counts.new", "counts.json")?;
    if let Ok(second) = fs::read_to_string("end").unwrap_or_default().parse::<u64>() {
        record.ends_us.store(second * 1_000_000, Relaxed);
    }
    Ok(())
}
