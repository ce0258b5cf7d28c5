//! A *mark* is a small object under a fresh key. The ledger names the latest, so a store that lacks it is a copy.
//!
//! A backend that serves tells the ledger that it begins the next one, writes it, proves that write as it would a
//! photo's, and then names it in the ledger, unless another was quicker. So a mark that the ledger has not heard of
//! shows a restore. A mark lists the [asks](super::joining) that its writer found.
//! The ledger keeps the name beside the label's time, so labelling a store starts its marks anew.

use std::io;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, future, stream};
use homing_ledger::{
    CountCommits, Error, Head, ReadClock, ReadHead, Remark, SetState, Site, State,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::health::Trouble;
use crate::label::{Accepted, Mismatch, Written};
use crate::layout::{self, MARKS};
use crate::store::Inner;
use crate::threads::RUNTIME;

/// The least time between one backend's marks.
const PAUSE: Duration = Duration::from_millis(250);
/// The writer of the last mark has this long to write the next, so that a large fleet does not race for each.
const HEAD_START: Duration = Duration::from_secs(1);
/// The time between marks while no receipt is given.
const IDLE: Duration = Duration::from_secs(15);
/// After this many more marks, one was surely begun later than now.
const SURELY_LATER: u64 = 2;
/// The writer of one mark in so many deletes old ones.
const SWEEP_EVERY: u64 = 64;
/// A reader that has just learned of a mark has a minute to find it.
const KEPT: u64 = 256;

/// What the ledger holds in [`Site::label_written`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Record {
    #[serde(flatten)]
    written: Written,
    pub mark: Option<MarkKey>,
    /// A backend waits for the next mark to list its ask.
    #[serde(default)]
    pub is_asked: bool,
    /// The store may have a mark with the next number.
    #[serde(default)]
    is_begun: bool,
    /// A photo whose receipt is no later was written before the mark, or else the operator has accepted its loss.
    #[serde(default)]
    pub covers_us: u64,
    /// How many commits each later part of a split ledger had at the mark.
    #[serde(default)]
    commits: Vec<u64>,
}

impl Record {
    fn text(&self) -> String {
        serde_json::to_string(self).expect("it is plain data")
    }

    fn commits_of(&self, part: usize) -> u64 {
        self.commits.get(part - 1).copied().unwrap_or(0)
    }

    pub fn number(&self) -> u64 {
        self.mark.as_ref().map_or(0, |it| it.number)
    }
}

/// Names a mark or an ask, under one label. An ask has the number of the mark that would follow it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MarkKey {
    pub number: u64,
    pub backend: u64,
    pub is_ask: bool,
    pub name: String,
}

impl MarkKey {
    pub fn under(&self, label: &str) -> String {
        let kind = if self.is_ask { "ask" } else { "mark" };
        let (number, backend, name) = (self.number, self.backend, &self.name);
        format!("{MARKS}/{label}.{number}.{backend}.{name}.{kind}")
    }

    fn parse(key: &str, label: &str) -> Option<Self> {
        let rest = layout::below(MARKS, key)?.strip_prefix(label)?;
        let ["", number, backend, name, kind] = Vec::from_iter(rest.split('.'))[..] else {
            return None;
        };
        Some(Self {
            number: number.parse().ok()?,
            backend: backend.parse().ok()?,
            is_ask: kind == "ask",
            name: name.into(),
        })
    }
}

/// The latest record that this process has read.
#[derive(Clone, Debug)]
pub(super) struct Seen {
    label: String,
    record: Record,
    /// When its mark was first seen.
    since: Instant,
    /// The number of a mark that is begun after all of this backend's receipts.
    owed: u64,
}

/// The ledger's first part at one moment, and what the store showed after that.
pub(crate) struct Sighting {
    pub(super) head: Head,
    /// The names of the asks that the ledger's mark lists.
    pub verdict: Result<Vec<String>, Mismatch>,
}

/// What a ledger records under this label.
pub(super) fn record_of<'a>(head: &'a Head, label: &str) -> Result<(&'a Site, Record), Mismatch> {
    let site = head.site.as_ref().filter(|it| it.label == label);
    let read = |site: &'a Site| Some((site, serde_json::from_str(&site.label_written).ok()?));
    site.and_then(read).ok_or(Mismatch::Closed)
}

impl Inner {
    /// Makes the site of a new label say that the store may lack any photo that has its receipt by now.
    pub async fn cover_receipts(&self, site: &mut Site) -> io::Result<()> {
        let mut record: Record = serde_json::from_str(&site.label_written)?;
        for part in 0..self.ledger.parts() {
            let last_us = self.ledger.last_receipt_us(part).await?;
            record.covers_us = record.covers_us.max(last_us.unwrap_or(0));
        }
        site.label_written = record.text();
        Ok(())
    }

    /// Call it before recording a receipt of this time whose photo is lost.
    pub async fn cover_loss(&self, store: &Accepted, at_us: u64) -> Result<(), Trouble> {
        loop {
            let head = self.ledger.run(&ReadHead).await?;
            let (site, mut record) = record_of(&head, &store.label)?;
            if head.state != State::Open {
                return Err(Mismatch::Closed.into());
            }
            record.covers_us = record.covers_us.max(at_us);
            if self.change_record(site, &record).await? {
                return Ok(());
            }
        }
    }

    /// Asks the ledger for its mark, and then the store.
    pub async fn sight(&self) -> Result<Sighting, Trouble> {
        let earlier = self.proofs.seen.lock().clone();
        let head = self.ledger.run(&ReadHead).await?;
        let label = head.site.as_ref().map_or("", |it| &it.label);
        let earlier = earlier.filter(|it| it.label == label);
        let verdict = match record_of(&head, label) {
            Err(mismatch) => Err(mismatch),
            Ok(_) if head.state == State::Importing => Err(Mismatch::Closed),
            Ok((_, record)) if earlier.is_some_and(|it| it.record.number() > record.number()) => {
                Err(self.close_as_restored(&head).await?)
            }
            Ok((_, record)) => {
                self.note_record(label, &record);
                self.read_mark(label, &record).await?
            }
        };
        Ok(Sighting { head, verdict })
    }

    async fn read_mark(
        &self,
        label: &str,
        record: &Record,
    ) -> Result<Result<Vec<String>, Mismatch>, Trouble> {
        let Some(mark) = &record.mark else {
            return Ok(Ok(Vec::new()));
        };
        Ok(match self.shelf.get(&mark.under(label)).await? {
            Some(text) => Ok(Vec::from_iter(
                String::from_utf8_lossy(&text).lines().map(String::from),
            )),
            // It may be another ledger's store by now, so it is no reason to close this one.
            None => match self.lags(label, &self.list_marks(label).await?).await? {
                Some(_) => Err(Mismatch::Restored),
                None => Err(Mismatch::Copy),
            },
        })
    }

    /// Gives the ledger's head if it has gone back. Nobody writes a key's number before the ledger has confirmed
    /// the one below, nor a mark before the ledger knows that it is begun.
    pub(super) async fn lags(
        &self,
        label: &str,
        listed: &[MarkKey],
    ) -> Result<Option<Head>, Trouble> {
        let head = self.ledger.run(&ReadHead).await?;
        let is_behind = |(_, it): (_, Record)| {
            (listed.iter())
                .any(|key| key.number > it.number() + u64::from(key.is_ask || it.is_begun))
        };
        Ok(
            (head.state != State::Importing && record_of(&head, label).is_ok_and(is_behind))
                .then_some(head),
        )
    }

    pub(super) async fn close_as_restored(&self, head: &Head) -> Result<Mismatch, Trouble> {
        if head.state == State::Open {
            self.ledger.run(&SetState(State::Restored)).await?;
        }
        Ok(Mismatch::Restored)
    }

    /// Only `recover` may act on a restored ledger. A new label would even hide the restore, as it starts the marks anew.
    pub async fn expect_no_restore(&self) -> Result<(), Trouble> {
        if self.has_marks() {
            for part in 1..self.ledger.parts() {
                self.close_if_behind(part).await?;
            }
            let heads = self.ledger.run_everywhere(&ReadHead).await?;
            if heads.iter().any(|it| it.state == State::Restored) {
                return Err(Mismatch::Restored.into());
            }
        }
        self.expect_no_restore_of_first_part().await
    }

    pub async fn expect_no_restore_of_first_part(&self) -> Result<(), Trouble> {
        let is_restored = if self.has_marks() {
            let head = self.ledger.run(&ReadHead).await?;
            let label = head.site.unwrap_or_default().label;
            head.state == State::Restored
                || (self.lags(&label, &self.list_marks(&label).await?).await?).is_some()
        } else {
            self.lacks_commits().await?.is_some()
        };
        match is_restored {
            true => Err(Mismatch::Restored.into()),
            false => Ok(()),
        }
    }

    /// Closes a later part that has gone back since the latest mark.
    pub async fn close_if_behind(&self, part: usize) -> Result<(), Error> {
        let head = self.ledger.run(&ReadHead).await?;
        let label = head.site.as_ref().map_or("", |it| &it.label);
        match record_of(&head, label) {
            Ok((_, record)) => self.count_commits(label, &record, part).await.map(drop),
            Err(_) => Ok(()),
        }
    }

    /// Gives the most commits that a later part is known to have had, and closes it if it has fewer.
    async fn count_commits(&self, label: &str, record: &Record, part: usize) -> Result<u64, Error> {
        let (head, commits) = self.ledger.run_on(part, &(ReadHead, CountCommits)).await?;
        let known = record.commits_of(part);
        if head.state == State::Open && record_of(&head, label).is_ok() && commits < known {
            self.ledger.run_on(part, &SetState(State::Restored)).await?;
        }
        Ok(commits.max(known))
    }

    pub(super) async fn list_marks(&self, label: &str) -> io::Result<Vec<MarkKey>> {
        let objects = self.shelf.list(MARKS);
        let keys = objects.try_filter_map(|it| future::ok(MarkKey::parse(&it.key, label)));
        keys.try_collect().await
    }

    fn note_record(&self, label: &str, record: &Record) {
        let mut seen = self.proofs.seen.lock();
        let (since, owed) = match seen.as_ref().filter(|it| it.label == label) {
            Some(it) if it.record.number() > record.number() => return,
            Some(it) if it.record.number() == record.number() => (it.since, it.owed),
            earlier => (Instant::now(), earlier.map_or(0, |it| it.owed)),
        };
        *seen = Some(Seen {
            label: label.into(),
            record: record.clone(),
            since,
            owed,
        });
    }

    /// Call it once a receipt is committed.
    pub fn owe_marks(&self) {
        if let Some(seen) = &mut *self.proofs.seen.lock() {
            seen.owed = seen.record.number() + SURELY_LATER;
        }
        self.proofs.wants_mark.notify_one();
    }

    fn is_mark_due(&self) -> bool {
        self.proofs.seen.lock().as_ref().is_some_and(|seen| {
            let Seen { record, .. } = seen;
            let is_own = (record.mark.iter()).any(|it| it.backend == self.settings.backend);
            let is_idle = record.number() >= seen.owed;
            let wait = IDLE * u32::from(is_idle) + HEAD_START * u32::from(!is_own);
            record.is_asked || seen.since.elapsed() >= wait
        })
    }

    pub async fn keep_marking(&self) {
        if !self.has_marks() {
            return self.keep_counting().await;
        }
        loop {
            _ = timeout(PAUSE, self.proofs.wants_mark.notified()).await;
            let (store, began) = (self.health.usable().await, Instant::now());
            if !self.is_mark_due() {
                continue;
            }
            let mark = || async {
                let sighting = self.sight().await?;
                io::Result::Ok(self.is_mark_due() && self.write_mark(&store, sighting).await?)
            };
            let pause = match self.with_company(4 * super::LATE, mark).await.1 {
                Ok(_) => PAUSE,
                Err(error) => {
                    tracing::debug!(%error, "cannot write a mark");
                    HEAD_START
                }
            };
            // Marks take no more than a share of a slow store.
            sleep((2 * began.elapsed()).clamp(pause, 2 * HEAD_START)).await;
        }
    }

    pub(super) fn next_key(&self, record: &Record, is_ask: bool) -> MarkKey {
        MarkKey {
            number: record.number() + 1,
            backend: self.settings.backend,
            is_ask,
            name: layout::fresh_name(),
        }
    }

    /// Says whether the mark became the ledger's.
    pub(super) async fn write_mark(&self, store: &Accepted, last: Sighting) -> io::Result<bool> {
        let ((site, mut record), mut asks) = (record_of(&last.head, &store.label)?, last.verdict?);
        let now_us = self.ledger.run(&ReadClock).await?;
        if !std::mem::replace(&mut record.is_begun, true)
            && !self.change_record(site, &record).await?
        {
            return Ok(false);
        }
        let site = &Site {
            label_written: record.text(),
            ..site.clone()
        };
        let (mark, mut old) = (self.next_key(&record, false), Vec::new());
        if record.is_asked || mark.number.is_multiple_of(SWEEP_EVERY) {
            asks.clear();
            let mut objects = self.shelf.list(MARKS);
            while let Some(object) = objects.try_next().await? {
                match MarkKey::parse(&object.key, &store.label) {
                    Some(key) if key.number.saturating_add(KEPT) > mark.number => {
                        asks.extend(key.is_ask.then_some(key.name));
                    }
                    _ => old.push(object.key),
                }
            }
        }
        let (key, text) = (mark.under(&store.label), asks.join("\n"));
        let bytes = text.len() as u64;
        self.shelf.put_mark(&key, text.into()).await?;
        self.prove_write(store, &key, bytes).await?;
        let known = &record;
        // A part that is away holds up no mark.
        let count = |part| async move {
            let counted = timeout(HEAD_START, self.count_commits(&store.label, known, part)).await;
            (counted.ok().and_then(Result::ok)).unwrap_or(known.commits_of(part))
        };
        record.commits = future::join_all((1..self.ledger.parts()).map(count)).await;
        (record.mark, record.is_asked, record.is_begun) = (Some(mark), false, false);
        record.covers_us = record.covers_us.max(now_us);
        let has_won = self.change_record(site, &record).await?;
        // Only a win shows that the listing held nothing of a later label.
        let (shelf, spare) = (self.shelf.clone(), if has_won { old } else { vec![key] });
        RUNTIME.spawn(stream::iter(spare).for_each_concurrent(4, move |key| {
            let shelf = shelf.clone();
            async move { _ = shelf.delete(&key).await }
        }));
        Ok(has_won)
    }

    pub(super) async fn change_record(&self, old: &Site, new: &Record) -> Result<bool, Trouble> {
        let change = Remark {
            old: old.clone(),
            label_written: new.text(),
        };
        let is_changed = self.ledger.run(&change).await?;
        if is_changed {
            self.note_record(&old.label, new);
        }
        Ok(is_changed)
    }
}
