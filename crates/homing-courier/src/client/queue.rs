//! The photos that wait on the phone's disk for their receipts.
//!
//! Each is a file named `NUMBER-DELIVERY`, with the delivery in hexadecimal. Its outcome is added to
//! the name as `.CODE`, where 0 is a receipt. Every step is one rename, so the application may die
//! at any point: at worst a stored photo is sent again, and gets its receipt again.

use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::{JoinSet, spawn_blocking};

use super::ClientError;
use super::driver::Command;
use super::folder::write_whole;
use crate::protocol::Persistence;
use crate::{Name, Refusal};

/// No further photo is read into memory while this much is there.
const MAX_LOADED_BYTES: usize = 8_000_000;
const MAX_LOADED_PHOTOS: usize = 32;
/// Older receipts that the application has not taken are forgotten.
const MAX_RECEIPTS: usize = 1024;
/// A locked phone may refuse to read a file for a while.
const READ_PAUSE: Duration = Duration::from_secs(5);

type Outcome = Result<(), Refusal>;

#[derive(Debug)]
pub(super) struct Queue {
    folder: PathBuf,
    state: Mutex<State>,
    pushed: Notify,
    settled: Notify,
}

#[derive(Debug, Default)]
struct State {
    next_number: u64,
    /// The photos that have no outcome, by number.
    waiting: BTreeMap<u64, Name>,
    /// Those of them that have not been read into memory.
    unloaded: VecDeque<Entry>,
    outcomes: VecDeque<(Entry, Outcome)>,
}

#[derive(Clone, Debug)]
struct Entry {
    number: u64,
    delivery: Name,
}

impl Queue {
    pub fn open(folder: PathBuf) -> io::Result<Self> {
        let mut found = Vec::new();
        for file in fs::read_dir(&folder)? {
            let path = file?.path();
            if path.extension().is_some_and(|ending| ending == "draft") {
                fs::remove_file(path)?;
            } else {
                found.extend(path.file_name().and_then(|it| Entry::parse(it.to_str()?)));
            }
        }
        found.sort_by_key(|(entry, _)| entry.number);
        let mut state = State::default();
        for (entry, outcome) in found {
            state.next_number = entry.number.saturating_add(1);
            match outcome {
                Some(outcome) => state.outcomes.push_back((entry, outcome)),
                None => state.add(entry),
            }
        }
        Ok(Self {
            folder,
            state: Mutex::new(state),
            pushed: Notify::new(),
            settled: Notify::new(),
        })
    }

    pub async fn push(self: &Arc<Self>, delivery: Name, photo: Bytes) -> io::Result<()> {
        let number = {
            let next = &mut self.state.lock().next_number;
            std::mem::replace(next, next.saturating_add(1))
        };
        let (queue, entry) = (self.clone(), Entry { number, delivery });
        let write = move || {
            write_whole(&queue.path(&entry, None), &photo)?;
            queue.state.lock().add(entry);
            queue.pushed.notify_one();
            Ok(())
        };
        spawn_blocking(write).await?
    }

    pub fn deliveries(&self) -> Vec<Name> {
        self.state.lock().waiting.values().cloned().collect()
    }

    pub async fn next_outcome(&self) -> (Name, Outcome) {
        loop {
            let settled = self.settled.notified();
            let next = self.state.lock().outcomes.pop_front();
            if let Some((entry, outcome)) = next {
                // If this fails, the next run of the application hears of the outcome again.
                _ = fs::remove_file(self.path(&entry, Some(outcome)));
                return (entry.delivery, outcome);
            }
            settled.await;
        }
    }

    /// Hands the photos to the client's task, oldest first, for as long as it takes them.
    pub async fn send_all(self: Arc<Self>, commands: mpsc::WeakSender<Command>) {
        let (mut uploads, mut loaded_bytes) = (JoinSet::new(), 0);
        loop {
            let has_room = loaded_bytes < MAX_LOADED_BYTES && uploads.len() < MAX_LOADED_PHOTOS;
            tokio::select! {
                entry = self.next_unloaded(), if has_room => {
                    let Some(photo) = self.load(&entry).await else { continue };
                    let Some(commands) = commands.upgrade() else { return };
                    let (size, (reply, outcome)) = (photo.len(), oneshot::channel());
                    let delivery = entry.delivery.clone();
                    let upload = Command::Upload(delivery, photo, Persistence::Brief, reply);
                    _ = commands.send(upload).await;
                    loaded_bytes += size;
                    uploads.spawn(async move { (entry, size, outcome.await) });
                }
                Some(Ok((entry, size, outcome))) = uploads.join_next() => {
                    loaded_bytes -= size;
                    match outcome {
                        Ok(Ok(())) => self.settle(entry, Ok(())).await,
                        // It gives up its place in memory, in case the fault is its own.
                        Ok(Err(ClientError::Refused(Refusal::StoreFailed | Refusal::DiskFull))) => {
                            self.state.lock().unloaded.push_back(entry)
                        }
                        Ok(Err(ClientError::Refused(why))) => self.settle(entry, Err(why)).await,
                        _ => return,
                    }
                }
            }
        }
    }

    async fn next_unloaded(&self) -> Entry {
        loop {
            if let Some(entry) = self.state.lock().unloaded.pop_front() {
                return entry;
            }
            self.pushed.notified().await;
        }
    }

    /// A photo that cannot be read goes to the back, and one that is gone is refused.
    async fn load(self: &Arc<Self>, entry: &Entry) -> Option<Bytes> {
        let path = self.path(entry, None);
        match spawn_blocking(|| fs::read(path)).await {
            Ok(Ok(photo)) => return Some(photo.into()),
            Ok(Err(error)) if error.kind() == io::ErrorKind::NotFound => {
                self.settle(entry.clone(), Err(Refusal::Malformed)).await
            }
            _ => {
                self.state.lock().unloaded.push_back(entry.clone());
                tokio::time::sleep(READ_PAUSE).await;
            }
        }
        None
    }

    /// If a step fails, the next run of the application sends the photo again or repeats the outcome.
    async fn settle(self: &Arc<Self>, entry: Entry, outcome: Outcome) {
        let queue = self.clone();
        let record = move || {
            let settled = queue.path(&entry, Some(outcome));
            if fs::rename(queue.path(&entry, None), &settled).is_ok() && outcome.is_ok() {
                _ = File::create(settled);
            }
            let forgotten = queue.state.lock().settle(entry, outcome);
            queue.settled.notify_waiters();
            if let Some(entry) = forgotten {
                _ = fs::remove_file(queue.path(&entry, Some(Ok(()))));
            }
        };
        _ = spawn_blocking(record).await;
    }

    fn path(&self, entry: &Entry, outcome: Option<Outcome>) -> PathBuf {
        let delivery = hex::encode(entry.delivery.as_bytes());
        let code = outcome.map(|outcome| outcome.err().map_or(0, Refusal::code));
        let ending = code.map(|code| format!(".{code}")).unwrap_or_default();
        (self.folder).join(format!("{}-{delivery}{ending}", entry.number))
    }
}

impl State {
    fn add(&mut self, entry: Entry) {
        self.waiting.insert(entry.number, entry.delivery.clone());
        self.unloaded.push_back(entry);
    }

    /// Returns a receipt that must make room.
    fn settle(&mut self, entry: Entry, outcome: Outcome) -> Option<Entry> {
        self.waiting.remove(&entry.number);
        self.outcomes.push_back((entry, outcome));
        let is_receipt = |(_, outcome): &(Entry, Outcome)| outcome.is_ok();
        let receipts = self.outcomes.iter().filter(|it| is_receipt(it)).count();
        let oldest = self.outcomes.iter().position(is_receipt);
        let (entry, _) = (self.outcomes).remove(oldest.filter(|_| receipts > MAX_RECEIPTS)?)?;
        Some(entry)
    }
}

impl Entry {
    fn parse(name: &str) -> Option<(Self, Option<Outcome>)> {
        let (name, outcome) = match name.split_once('.') {
            None => (name, None),
            Some((name, "0")) => (name, Some(Ok(()))),
            Some((name, code)) => (name, Some(Err(Refusal::from_code(code.parse().ok()?)))),
        };
        let (number, delivery) = name.split_once('-')?;
        let entry = Self {
            number: number.parse().ok()?,
            delivery: Name::from_bytes(&hex::decode(delivery).ok()?).ok()?,
        };
        Some((entry, outcome))
    }
}
