//! The items that wait on the phone's disk for their receipts.
//!
//! Every step is one rename, so the application may die at any point: at worst a stored item is sent
//! again, and gets its receipt again. A file that ends in `.saved` says where its item can resume. It is
//! never synced, since the backend checks the whole item's digest.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};
use tokio::task::{JoinSet, spawn_blocking};

use super::driver::Command;
use super::entry::{Entry, Outcome, checksum};
use super::folder::{rename_durably, write_whole};
use super::gate::Gate;
use crate::item::Rank;
use crate::protocol::{Outgoing, Persistence, Saved};
use crate::{Item, ItemId, Refusal};

/// No item is read into memory while this much is there of its rank and higher ones.
const MAX_LOADED_BYTES: u64 = 8_000_000;
const MAX_LOADED_ITEMS: usize = 32;
/// Older receipts that the application has not taken are forgotten.
const MAX_RECEIPTS: usize = 1024;
/// A locked phone may refuse to read a file for a while.
const READ_PAUSE: Duration = Duration::from_secs(5);
const SAVED: &str = "saved";

/// Takes the news of the items that are in memory, by their numbers, in the order that it came.
pub(super) type Tray = mpsc::UnboundedSender<(u64, News)>;

#[derive(Debug)]
pub(super) enum News {
    Saved(Saved),
    Outcome(Outcome),
}

/// Chooses the items that a call is about.
pub(super) type Filter = fn(&ItemId) -> bool;

#[derive(Debug)]
pub(super) struct Queue {
    folder: PathBuf,
    gate: Arc<Gate>,
    state: Mutex<State>,
    changed: Notify,
    settled: Notify,
}

#[derive(Debug, Default)]
struct State {
    next_number: u64,
    /// The items that have no outcome, by number.
    waiting: BTreeMap<u64, Entry>,
    /// Those of them that may be read into memory, in turn. Only the oldest with one ID is ever here
    /// or in memory, because only their order ties their outcomes to them.
    unloaded: BTreeMap<(Reverse<Rank>, Place), Entry>,
    /// For each ID that has an item waiting, the items behind that one.
    retakes: HashMap<ItemId, VecDeque<Entry>>,
    put_back: u64,
    outcomes: VecDeque<(Entry, Outcome)>,
    /// The number of the item whose outcome was last given, and whether asking for another confirms it.
    given: Option<(u64, bool)>,
}

/// An item's number, or for one that was put back, the last number and a count of such items.
type Place = (u64, u64);

impl Queue {
    pub fn open(folder: PathBuf, gate: Arc<Gate>) -> io::Result<Self> {
        let mut found = Vec::new();
        for file in fs::read_dir(&folder)? {
            let path = file?.path();
            let ending = path.extension().unwrap_or_default();
            if ending == "draft" || ending == SAVED && !path.with_extension("").exists() {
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
            changed: Notify::new(),
            settled: Notify::new(),
        })
    }

    /// Waits for the disk.
    pub fn push(&self, item: Item) -> io::Result<()> {
        let number = {
            let next = &mut self.state.lock().next_number;
            std::mem::replace(next, next.saturating_add(1))
        };
        let (entry, contents) = Entry::of_item(number, item);
        (self.gate).pass_io(|| write_whole(&self.path(&entry, None), &contents))?;
        self.state.lock().add(entry);
        self.changed.notify_one();
        Ok(())
    }

    /// Takes every waiting item with this ID off the disk, and says whether there was one.
    pub fn cancel(&self, id: &ItemId) -> io::Result<bool> {
        let cancelled = self.gate.pass_io(|| {
            let mut state = self.state.lock();
            let entries = Vec::from_iter(state.waiting.values().filter(|it| it.id == *id).cloned());
            for entry in entries.iter().rev() {
                let path = self.path(entry, None);
                match fs::remove_file(&path) {
                    // It has just got its outcome.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                    removed => removed?,
                }
                _ = fs::remove_file(path.with_extension(SAVED));
                state.remove(entry);
            }
            let is_cancelled = entries
                .iter()
                .any(|it| !state.waiting.contains_key(&it.number));
            drop(state);
            File::open(&self.folder)?.sync_all().map(|()| is_cancelled)
        });
        self.changed.notify_one();
        cancelled
    }

    pub fn ids(&self) -> Vec<ItemId> {
        self.state
            .lock()
            .waiting
            .values()
            .map(|it| it.id.clone())
            .collect()
    }

    /// It gives `None` once the gate is shut, as the next two do.
    pub async fn next_outcome(&self, filter: Filter) -> Option<(ItemId, Outcome)> {
        (self.gate).pass(|| self.forget_given_if(|by_asking| by_asking))?;
        self.wait_for(|| self.give_outcome(filter, true)).await
    }

    pub async fn peek_outcome(&self, filter: Filter) -> Option<(ItemId, Outcome)> {
        self.wait_for(|| self.give_outcome(filter, false)).await
    }

    pub fn confirm_outcome(&self) -> Option<()> {
        self.gate.pass(|| self.forget_given_if(|_| true))
    }

    fn give_outcome(
        &self,
        filter: Filter,
        is_confirmed_by_asking: bool,
    ) -> Option<(ItemId, Outcome)> {
        let mut state = self.state.lock();
        let (entry, outcome) = state
            .outcomes
            .iter()
            .find(|(it, _)| filter(&it.id))?
            .clone();
        state.given = Some((entry.number, is_confirmed_by_asking));
        Some((entry.id, outcome))
    }

    fn forget_given_if(&self, is_due: fn(bool) -> bool) {
        let mut state = self.state.lock();
        let given = state.given.take_if(|(_, by_asking)| is_due(*by_asking));
        let is_given = |(entry, _): &(Entry, _)| given.is_some_and(|it| it.0 == entry.number);
        let index = state.outcomes.iter().position(is_given);
        if let Some((entry, outcome)) = index.and_then(|it| state.outcomes.remove(it)) {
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

    /// Hands the items to the client's task in turn, for as long as it takes them.
    pub async fn send_all(self: Arc<Self>, commands: mpsc::Sender<Command>) {
        let (tray, mut news) = mpsc::unbounded_channel();
        let (mut loaded, mut unreadable) = (HashMap::<u64, (Entry, u64)>::new(), JoinSet::new());
        loop {
            let cancelled: Vec<_> = loaded
                .extract_if(|number, _| !self.state.lock().waiting.contains_key(number))
                .collect();
            for (number, _) in cancelled {
                _ = commands.send(Command::Cancel(number)).await;
            }
            let has_room = |rank| {
                let ahead = || loaded.values().filter(|(entry, _)| entry.rank() >= rank);
                ahead().count() < MAX_LOADED_ITEMS
                    && ahead().map(|(_, size)| size).sum::<u64>() < MAX_LOADED_BYTES
            };
            tokio::select! {
                Some(entry) = async { self.state.lock().next_unloaded(has_room) } => match self.load(&entry).await {
                    Ok(Some(item)) => {
                        loaded.insert(entry.number, (entry, item.contents.size()));
                        _ = commands.send(Command::Queued(item, tray.clone())).await;
                    }
                    Ok(None) => self.settle(entry, Err(Refusal::Malformed)).await,
                    Err(_) => _ = unreadable.spawn(async {
                        tokio::time::sleep(READ_PAUSE).await;
                        entry
                    }),
                },
                () = self.changed.notified() => {}
                Some(Ok(entry)) = unreadable.join_next() => self.state.lock().put_back(entry),
                Some((number, news)) = news.recv() => match news {
                    News::Saved(saved) => self.note_saved(number, saved).await,
                    News::Outcome(outcome) => match (loaded.remove(&number), outcome) {
                        // It gives up its place in memory, in case the fault is its own.
                        (Some((entry, _)), Err(Refusal::StoreFailed | Refusal::DiskFull)) => {
                            self.state.lock().put_back(entry)
                        }
                        (Some((entry, _)), _) => self.settle(entry, outcome).await,
                        (None, _) => {}
                    },
                },
            }
        }
    }

    async fn note_saved(self: &Arc<Self>, number: u64, saved: Saved) {
        let Some(entry) = self.state.lock().waiting.get(&number).cloned() else {
            return;
        };
        let (gate, path) = (
            self.gate.clone(),
            self.path(&entry, None).with_extension(SAVED),
        );
        // It is written in place, so a death at any instant leaves the old word or the new.
        let write = move || {
            File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(path)?
                .write_all(&saved.encode())
        };
        _ = spawn_blocking(move || gate.pass_io(write)).await;
    }

    /// It gives `None` for an item that is damaged or gone, and an error if it cannot tell.
    async fn load(self: &Arc<Self>, entry: &Entry) -> io::Result<Option<Outgoing>> {
        let (queue, entry) = (self.clone(), entry.clone());
        spawn_blocking(move || queue.gate.pass_io(|| queue.read(&entry))).await?
    }

    fn read(&self, entry: &Entry) -> io::Result<Option<Outgoing>> {
        let path = self.path(entry, None);
        match fs::read(&path) {
            Ok(file) => {
                let saved = fs::read(path.with_extension(SAVED)).unwrap_or_default();
                Ok(entry.item(file.into()).map(|item| Outgoing {
                    persistence: Persistence::Brief,
                    saved: Saved::decode(&mut &saved[..]),
                    ..Outgoing::of_item(entry.number, item)
                }))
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

    /// If a step fails, the next run of the application sends the item again or repeats the outcome.
    async fn settle(self: &Arc<Self>, entry: Entry, outcome: Outcome) {
        let queue = self.clone();
        let record = move || {
            queue.gate.pass(|| {
                let settled = queue.path(&entry, Some(outcome));
                // A loss of power must not leave an emptied file under the name of a waiting item.
                if rename_durably(&queue.path(&entry, None), &settled).is_ok() && outcome.is_ok() {
                    _ = File::create(settled);
                }
                _ = fs::remove_file(queue.path(&entry, None).with_extension(SAVED));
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

impl State {
    fn add(&mut self, entry: Entry) {
        self.waiting.insert(entry.number, entry.clone());
        match self.retakes.get_mut(&entry.id) {
            Some(retakes) => retakes.push_back(entry),
            None => {
                self.retakes.insert(entry.id.clone(), VecDeque::new());
                self.line_up((entry.number, 0), entry);
            }
        }
    }

    fn line_up(&mut self, place: Place, entry: Entry) {
        self.unloaded.insert((Reverse(entry.rank()), place), entry);
    }

    fn put_back(&mut self, entry: Entry) {
        if self.waiting.contains_key(&entry.number) {
            self.put_back += 1;
            self.line_up((self.next_number - 1, self.put_back), entry);
        }
    }

    fn next_unloaded(&mut self, has_room: impl Fn(Rank) -> bool) -> Option<Entry> {
        let next = self.unloaded.first_entry()?;
        has_room(next.get().rank()).then(|| next.remove())
    }

    /// Says whether it was waiting.
    fn remove(&mut self, entry: &Entry) -> bool {
        let (Some(_), Some(retakes)) = (
            self.waiting.remove(&entry.number),
            self.retakes.get_mut(&entry.id),
        ) else {
            return false;
        };
        if let Some(index) = retakes.iter().position(|it| it == entry) {
            return retakes.remove(index).is_some();
        }
        self.unloaded.retain(|_, it| it.number != entry.number);
        match retakes.pop_front() {
            Some(next) => self.line_up((next.number, 0), next),
            None => _ = self.retakes.remove(&entry.id),
        }
        true
    }

    /// Returns a receipt that must make room.
    fn settle(&mut self, entry: Entry, outcome: Outcome) -> Option<Entry> {
        self.remove(&entry).then_some(())?;
        self.outcomes.push_back((entry, outcome));
        let is_receipt = |(_, outcome): &(Entry, Outcome)| outcome.is_ok();
        let receipts = self.outcomes.iter().filter(|it| is_receipt(it)).count();
        let oldest = self.outcomes.iter().position(is_receipt);
        let (entry, _) = (self.outcomes).remove(oldest.filter(|_| receipts > MAX_RECEIPTS)?)?;
        Some(entry)
    }
}
