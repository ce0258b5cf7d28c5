//! The items that wait on the phone's disk for their receipts. The [`Phone`](crate::protocol::Phone)
//! is told of them all, and decides their order.
//!
//! Every step is one rename, so the application may die at any point: at worst a stored item is sent
//! again, and gets its receipt again. A file that ends in `.saved` says where its item can resume. It is
//! never synced, since the backend checks the whole item's digest.

use std::collections::BTreeMap;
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
use super::folder::{rename_durably, write_draft};
use super::gate::Gate;
use super::outcomes::{Outcomes, Reader};
use crate::item::Rank;
use crate::protocol::{Outgoing, Saved};
use crate::{Item, ItemId, Refusal};

/// A locked phone may refuse to read a file for a while.
const READ_PAUSE: Duration = Duration::from_secs(5);
const SAVED: &str = "saved";

/// Takes the news of items, by their numbers, in the order that it came.
pub(super) type Tray = mpsc::UnboundedSender<(u64, News)>;

#[derive(Debug)]
pub(super) enum News {
    Wanted,
    Saved(Saved),
    Outcome(Outcome),
}

/// What the client's task is told of an item.
#[derive(Debug)]
pub(super) enum Change {
    Added(ItemId, Rank),
    Loaded(Outgoing),
    Readable(bool),
    Removed,
}

#[derive(Debug)]
pub(super) struct Queue {
    folder: PathBuf,
    gate: Arc<Gate>,
    /// The next item's number. It is locked while a waiting item's file comes or goes, so `state`
    /// changes in the same order as the disk.
    turn: Mutex<u64>,
    state: Mutex<State>,
    tray: Tray,
    news: tokio::sync::Mutex<mpsc::UnboundedReceiver<(u64, News)>>,
    changed: Notify,
    settled: Notify,
}

#[derive(Debug, Default)]
struct State {
    /// The items that have no outcome, by number.
    waiting: BTreeMap<u64, Entry>,
    /// What the client's task has yet to be told.
    changes: Vec<(u64, Change)>,
    outcomes: Outcomes,
}

impl Queue {
    pub fn open(folder: PathBuf, gate: Arc<Gate>) -> io::Result<Self> {
        let mut found = Vec::new();
        for file in fs::read_dir(&folder)? {
            let path = file?.path();
            let ending = path.extension().unwrap_or_default();
            if ending == "draft" || ending == SAVED && !path.with_extension("").exists() {
                _ = fs::remove_file(path);
            } else {
                found.extend(path.file_name().and_then(|it| Entry::parse(it.to_str()?)));
            }
        }
        found.sort_by_key(|(entry, _)| entry.number);
        let (mut state, mut next_number) = (State::default(), 0);
        for (entry, outcome) in found {
            next_number = entry.number.saturating_add(1);
            match outcome {
                Some(outcome) => state.outcomes.push(entry, outcome),
                None => state.add(seal(&folder, &entry).unwrap_or(entry)),
            }
        }
        let (tray, news) = mpsc::unbounded_channel();
        Ok(Self {
            tray,
            news: news.into(),
            folder,
            gate,
            turn: Mutex::new(next_number),
            state: Mutex::new(state),
            changed: Notify::new(),
            settled: Notify::new(),
        })
    }

    /// Waits for the disk.
    pub fn push(&self, item: Item) -> io::Result<()> {
        let (mut entry, contents) = Entry::of_item(crate::random_number(), item);
        self.gate.pass_io(|| {
            let draft = write_draft(&self.folder.join(entry.number.to_string()), &contents)?;
            let mut turn = self.turn.lock();
            entry.number = *turn;
            *turn = turn.saturating_add(1);
            let path = self.path(&entry, None);
            // No later run may send an item that was not called queued.
            rename_durably(&draft, &path)
                .inspect_err(|_| _ = [&draft, &path].map(fs::remove_file))?;
            self.state.lock().add(entry);
            Ok(())
        })?;
        self.changed.notify_one();
        Ok(())
    }

    /// Takes every waiting item with this ID off the disk, and says whether there was one.
    pub fn cancel(&self, id: &ItemId) -> io::Result<bool> {
        let cancelled = self.gate.pass_io(|| {
            let _turn = self.turn.lock();
            let mut state = self.state.lock();
            let entries = Vec::from_iter(state.waiting.values().filter(|it| it.id == *id).cloned());
            let folder = File::open(&self.folder)?;
            for entry in entries.iter().rev() {
                let path = self.path(entry, None);
                match fs::remove_file(&path) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    removed => removed?,
                }
                _ = fs::remove_file(path.with_extension(SAVED));
                state.remove(entry.number);
            }
            drop(state);
            folder.sync_all().map(|()| !entries.is_empty())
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

    /// It gives `None` once the gate is shut, as the next does.
    pub async fn give_outcome(&self, reader: Reader) -> Option<(ItemId, Outcome)> {
        self.wait_for(|| self.state.lock().outcomes.give(reader))
            .await
    }

    /// Has `confirm` confirm outcomes, and takes those out of the folder.
    pub fn confirm<T>(&self, confirm: impl FnOnce(&mut Outcomes) -> T) -> Option<T> {
        self.gate.pass(|| {
            let answer = confirm(&mut self.state.lock().outcomes);
            self.delete_spent();
            answer
        })
    }

    fn delete_spent(&self) {
        let spent = self.state.lock().outcomes.take_spent();
        for (entry, outcome) in spent {
            // If this fails, the next run of the application hears of the outcome again.
            if fs::remove_file(self.path(&entry, Some(outcome))).is_err() {
                // A full disk may have refused the outcome's name.
                _ = fs::remove_file(self.path(&entry, None));
            }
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

    /// Returns once a later command would follow every change so far. It is cancel-safe.
    pub async fn tell_changes(&self, commands: &mpsc::Sender<Command>) {
        if let Ok(place) = commands.reserve().await {
            let changes = &mut self.state.lock().changes;
            if !changes.is_empty() {
                place.send(Command::Folder(std::mem::take(changes), self.tray.clone()));
            }
        }
    }

    /// Tells the client's task of the items, and does what it asks, for as long as it runs.
    pub async fn send_all(self: Arc<Self>, commands: mpsc::Sender<Command>) {
        let mut news = self.news.lock().await;
        let mut unreadable = JoinSet::new();
        loop {
            self.tell_changes(&commands).await;
            let note = |number, change| self.state.lock().changes.push((number, change));
            let (number, news) = tokio::select! {
                Some(news) = news.recv() => news,
                () = self.changed.notified() => continue,
                Some(Ok(number)) = unreadable.join_next() => {
                    note(number, Change::Readable(true));
                    continue;
                }
            };
            let Some(entry) = self.state.lock().waiting.get(&number).cloned() else {
                continue;
            };
            match news {
                News::Saved(saved) => self.note_saved(&entry, saved).await,
                News::Outcome(outcome) => self.settle(entry, outcome).await,
                News::Wanted => match self.load(&entry).await {
                    Ok(Some(item)) => note(number, Change::Loaded(item)),
                    Ok(None) => self.settle(entry, Err(Refusal::Malformed)).await,
                    Err(_) => {
                        note(number, Change::Readable(false));
                        unreadable.spawn(async move {
                            tokio::time::sleep(READ_PAUSE).await;
                            number
                        });
                    }
                },
            }
        }
    }

    async fn note_saved(self: &Arc<Self>, entry: &Entry, saved: Saved) {
        let (gate, path) = (
            self.gate.clone(),
            self.path(entry, None).with_extension(SAVED),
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
                let _turn = queue.turn.lock();
                if queue.state.lock().waiting.contains_key(&entry.number) {
                    _ = queue.record(&entry, outcome);
                    _ = fs::remove_file(queue.path(&entry, None).with_extension(SAVED));
                    let state = &mut *queue.state.lock();
                    state.remove(entry.number);
                    state.outcomes.push(entry, outcome);
                }
                queue.delete_spent();
            });
            queue.wake_readers();
        };
        _ = spawn_blocking(record).await;
    }

    fn record(&self, entry: &Entry, outcome: Outcome) -> io::Result<()> {
        let settled = self.path(entry, Some(outcome));
        // A loss of power must not leave an emptied file under the name of a waiting item.
        match rename_durably(&self.path(entry, None), &settled) {
            Ok(()) if outcome.is_ok() => File::create(settled).map(drop),
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                File::create(settled)?;
                File::open(&self.folder)?.sync_all()
            }
            renamed => renamed,
        }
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
        let added = Change::Added(entry.id.clone(), entry.rank());
        self.changes.push((entry.number, added));
        self.waiting.insert(entry.number, entry);
    }

    fn remove(&mut self, number: u64) {
        self.waiting.remove(&number);
        self.changes.push((number, Change::Removed));
    }
}
