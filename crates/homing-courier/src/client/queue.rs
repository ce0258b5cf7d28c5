//! The photos that wait on the phone's disk for their receipts.
//!
//! Each is a file named `NUMBER-DELIVERY-CHECKSUM`. The delivery is in hexadecimal, and so is the
//! checksum, which is the first 8 bytes of the photo's SHA-256. A file without one gains it at the start.
//! Its outcome is added to the name as `.CODE`, where 0 is a receipt. Every step is one rename, so
//! the application may die at any point: at worst a stored photo is sent again, and gets its receipt
//! again.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::task::{JoinSet, spawn_blocking};

use super::driver::Command;
use super::folder::{rename_durably, write_whole};
use super::gate::Gate;
use crate::{Name, Refusal};

/// No further photo is read into memory while this much is there.
const MAX_LOADED_BYTES: usize = 8_000_000;
const MAX_LOADED_PHOTOS: usize = 32;
/// Older receipts that the application has not taken are forgotten.
const MAX_RECEIPTS: usize = 1024;
/// A locked phone may refuse to read a file for a while.
const READ_PAUSE: Duration = Duration::from_secs(5);

type Outcome = Result<(), Refusal>;
/// Takes the outcomes of the photos that are in memory, by their numbers, in the order that they came.
pub(super) type Tray = mpsc::UnboundedSender<(u64, Outcome)>;

#[derive(Debug)]
pub(super) struct Queue {
    folder: PathBuf,
    gate: Arc<Gate>,
    state: Mutex<State>,
    pushed: Notify,
    settled: Notify,
}

#[derive(Debug, Default)]
struct State {
    next_number: u64,
    /// The photos that have no outcome, by number.
    waiting: BTreeMap<u64, Name>,
    /// Those of them that may be read into memory. Only a delivery's oldest photo is ever here or
    /// in memory, because only their order ties a delivery's outcomes to its photos.
    unloaded: VecDeque<Entry>,
    /// For each delivery that has a photo waiting, the photos behind that one.
    retakes: HashMap<Name, VecDeque<Entry>>,
    outcomes: VecDeque<(Entry, Outcome)>,
    /// The number of the photo whose outcome was last given, and whether asking for another confirms it.
    given: Option<(u64, bool)>,
}

#[derive(Clone, Debug)]
struct Entry {
    number: u64,
    delivery: Name,
    checksum: Option<String>,
}

impl Queue {
    pub fn open(folder: PathBuf, gate: Arc<Gate>) -> io::Result<Self> {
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
                None => state.add(seal(&folder, &entry).unwrap_or(entry)),
            }
        }
        Ok(Self {
            folder,
            gate,
            state: Mutex::new(state),
            pushed: Notify::new(),
            settled: Notify::new(),
        })
    }

    /// Waits for the disk.
    pub fn push(&self, delivery: Name, photo: &[u8]) -> io::Result<()> {
        let number = {
            let next = &mut self.state.lock().next_number;
            std::mem::replace(next, next.saturating_add(1))
        };
        let entry = Entry {
            number,
            delivery,
            checksum: Some(checksum(photo)),
        };
        (self.gate).pass_io(|| write_whole(&self.path(&entry, None), photo))?;
        self.state.lock().add(entry);
        self.pushed.notify_one();
        Ok(())
    }

    pub fn deliveries(&self) -> Vec<Name> {
        self.state.lock().waiting.values().cloned().collect()
    }

    /// It gives `None` once the gate is shut, as the next two do.
    pub async fn next_outcome(&self) -> Option<(Name, Outcome)> {
        (self.gate).pass(|| self.forget_given_if(|by_asking| by_asking))?;
        self.wait_for(|| self.give_outcome(true)).await
    }

    pub async fn peek_outcome(&self) -> Option<(Name, Outcome)> {
        self.wait_for(|| self.give_outcome(false)).await
    }

    pub fn confirm_outcome(&self) -> Option<()> {
        self.gate.pass(|| self.forget_given_if(|_| true))
    }

    fn give_outcome(&self, is_confirmed_by_asking: bool) -> Option<(Name, Outcome)> {
        let mut state = self.state.lock();
        let (entry, outcome) = state.outcomes.front()?.clone();
        state.given = Some((entry.number, is_confirmed_by_asking));
        Some((entry.delivery, outcome))
    }

    fn forget_given_if(&self, is_due: fn(bool) -> bool) {
        let mut state = self.state.lock();
        let given = state.given.take_if(|(_, by_asking)| is_due(*by_asking));
        let is_given = |(entry, _): &mut (Entry, _)| given.is_some_and(|it| it.0 == entry.number);
        if let Some((entry, outcome)) = state.outcomes.pop_front_if(is_given) {
            drop(state);
            // If this fails, the next run of the application hears of the outcome again.
            _ = fs::remove_file(self.path(&entry, Some(outcome)));
        }
    }

    async fn wait_for<T>(&self, step: impl Fn() -> Option<T>) -> Option<T> {
        loop {
            let settled = self.settled.notified();
            if let Some(next) = self.gate.pass(&step)? {
                return Some(next);
            }
            settled.await;
        }
    }

    pub fn wake_readers(&self) {
        self.settled.notify_waiters();
    }

    /// Hands the photos to the client's task, oldest first, for as long as it takes them.
    pub async fn send_all(self: Arc<Self>, commands: mpsc::Sender<Command>) {
        let (tray, mut outcomes) = mpsc::unbounded_channel();
        let (mut loaded, mut unreadable) = (HashMap::<u64, (Entry, usize)>::new(), JoinSet::new());
        loop {
            let loaded_bytes: usize = loaded.values().map(|(_, size)| size).sum();
            let has_room = loaded_bytes < MAX_LOADED_BYTES && loaded.len() < MAX_LOADED_PHOTOS;
            tokio::select! {
                entry = self.next_unloaded(), if has_room => {
                    let photo = match self.load(&entry).await {
                        Ok(Some(photo)) => photo,
                        Ok(None) => {
                            self.settle(entry, Err(Refusal::Malformed)).await;
                            continue;
                        }
                        Err(_) => {
                            unreadable.spawn(async {
                                tokio::time::sleep(READ_PAUSE).await;
                                entry
                            });
                            continue;
                        }
                    };
                    let (number, delivery) = (entry.number, entry.delivery.clone());
                    loaded.insert(number, (entry, photo.len()));
                    _ = commands.send(Command::Queued(delivery, photo, number, tray.clone())).await;
                }
                Some(Ok(entry)) = unreadable.join_next() => self.state.lock().unloaded.push_back(entry),
                Some((number, outcome)) = outcomes.recv() => {
                    let Some((entry, _)) = loaded.remove(&number) else { continue };
                    match outcome {
                        // It gives up its place in memory, in case the fault is its own.
                        Err(Refusal::StoreFailed | Refusal::DiskFull) => {
                            self.state.lock().unloaded.push_back(entry)
                        }
                        _ => self.settle(entry, outcome).await,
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

    /// It gives `None` for a photo that is damaged or gone, and an error if it cannot tell.
    async fn load(self: &Arc<Self>, entry: &Entry) -> io::Result<Option<Bytes>> {
        let (queue, entry) = (self.clone(), entry.clone());
        spawn_blocking(move || queue.gate.pass_io(|| queue.read(&entry))).await?
    }

    fn read(&self, entry: &Entry) -> io::Result<Option<Bytes>> {
        let path = self.path(entry, None);
        match fs::read(&path) {
            Ok(photo) => {
                let is_whole = (entry.checksum.as_ref()).is_none_or(|it| *it == checksum(&photo));
                Ok(is_whole.then(|| photo.into()))
            }
            // The whole folder may be away for a moment. Only its listing shows that a file is gone.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                for file in fs::read_dir(&self.folder)? {
                    if file?.path() == path {
                        return Err(error);
                    }
                }
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// If a step fails, the next run of the application sends the photo again or repeats the outcome.
    async fn settle(self: &Arc<Self>, entry: Entry, outcome: Outcome) {
        let queue = self.clone();
        let record = move || {
            queue.gate.pass(|| {
                let settled = queue.path(&entry, Some(outcome));
                // A loss of power must not leave an emptied file under the name of a waiting photo.
                if rename_durably(&queue.path(&entry, None), &settled).is_ok() && outcome.is_ok() {
                    _ = File::create(settled);
                }
                let forgotten = queue.state.lock().settle(entry, outcome);
                if let Some(entry) = forgotten {
                    _ = fs::remove_file(queue.path(&entry, Some(Ok(()))));
                }
            });
            queue.wake_readers();
        };
        _ = spawn_blocking(record).await;
    }

    fn path(&self, entry: &Entry, outcome: Option<Outcome>) -> PathBuf {
        self.folder.join(entry.file_name(outcome))
    }
}

/// Gives a file that has no checksum that of its present bytes, so that later damage shows.
fn seal(folder: &Path, entry: &Entry) -> io::Result<Entry> {
    let (mut sealed, path) = (entry.clone(), folder.join(entry.file_name(None)));
    if entry.checksum.is_none() {
        sealed.checksum = Some(checksum(&fs::read(&path)?));
        fs::rename(path, folder.join(sealed.file_name(None)))?;
    }
    Ok(sealed)
}

fn checksum(photo: &[u8]) -> String {
    hex::encode(&digest(&SHA256, photo).as_ref()[..8])
}

impl State {
    fn add(&mut self, entry: Entry) {
        self.waiting.insert(entry.number, entry.delivery.clone());
        match self.retakes.get_mut(&entry.delivery) {
            Some(retakes) => retakes.push_back(entry),
            None => {
                self.retakes.insert(entry.delivery.clone(), VecDeque::new());
                self.unloaded.push_back(entry);
            }
        }
    }

    /// Returns a receipt that must make room.
    fn settle(&mut self, entry: Entry, outcome: Outcome) -> Option<Entry> {
        self.waiting.remove(&entry.number);
        match (self.retakes.get_mut(&entry.delivery)).and_then(VecDeque::pop_front) {
            Some(next) => {
                let older = self
                    .unloaded
                    .iter()
                    .take_while(|it| it.number < next.number);
                self.unloaded.insert(older.count(), next);
            }
            None => _ = self.retakes.remove(&entry.delivery),
        }
        self.outcomes.push_back((entry, outcome));
        let is_receipt = |(_, outcome): &(Entry, Outcome)| outcome.is_ok();
        let receipts = self.outcomes.iter().filter(|it| is_receipt(it)).count();
        let oldest = self.outcomes.iter().position(is_receipt);
        let (entry, _) = (self.outcomes).remove(oldest.filter(|_| receipts > MAX_RECEIPTS)?)?;
        Some(entry)
    }
}

impl Entry {
    fn file_name(&self, outcome: Option<Outcome>) -> String {
        let delivery = hex::encode(self.delivery.as_bytes());
        let code = outcome.map(|outcome| outcome.err().map_or(0, Refusal::code));
        let ending = code.map(|code| format!(".{code}")).unwrap_or_default();
        let checksum = self.checksum.as_ref().map(|it| format!("-{it}"));
        let checksum = checksum.unwrap_or_default();
        format!("{}-{delivery}{checksum}{ending}", self.number)
    }

    fn parse(name: &str) -> Option<(Self, Option<Outcome>)> {
        let (name, outcome) = match name.split_once('.') {
            None => (name, None),
            Some((name, "0")) => (name, Some(Ok(()))),
            Some((name, code)) => (name, Some(Err(Refusal::from_code(code.parse().ok()?)))),
        };
        let mut fields = name.splitn(3, '-');
        let (number, delivery) = (fields.next()?, fields.next()?);
        let entry = Self {
            number: number.parse().ok()?,
            delivery: Name::from_bytes(&hex::decode(delivery).ok()?).ok()?,
            checksum: fields.next().map(str::to_owned),
        };
        Some((entry, outcome))
    }
}
