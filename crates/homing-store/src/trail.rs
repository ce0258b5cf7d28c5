//! The steps that a proven backend takes, of which one follows every write before it is answered.
//!
//! Each step is made out of the one before, in one request. So it can be taken only in a store that
//! has everything that this backend has answered for, and no earlier state of the store has it.

pub(crate) mod memory;
pub(crate) mod origin;
pub(crate) mod step;

use std::fs::File;
use std::io::{self, ErrorKind};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::StoreError;
use crate::claims::Storage;
use crate::health::Trouble;
use crate::layout;
use crate::shelf::{Identity, Shelf};
use crate::threads::blocking;
use memory::Memory;
use origin::Origin;
use step::Step;

/// Every answer waits for a step, so its request is made again this often, in case it was lost.
/// The earlier ones go on, since the store may only be slow.
const TRY_EVERY: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) struct Trail {
    /// Gives microseconds of Unix time.
    clock: fn() -> u64,
    state: Mutex<State>,
    /// Held for the whole of a step.
    turn: tokio::sync::Mutex<Turn>,
}

#[derive(Debug, Default)]
struct State {
    last: Option<Step>,
    /// Only while this is so are steps taken.
    is_open: bool,
    /// The store that the trail was begun in.
    identity: Option<Identity>,
    /// How many trails have been begun. A tool's handle has none, and its answers need no step.
    begun: u64,
    /// How many writes have asked for a step.
    asked: u64,
    /// Every new step has a greater number.
    floor: u64,
    has_answered: bool,
}

#[derive(Debug, Default)]
struct Turn {
    memory: Memory,
    /// The writes that the last step was for, and its error.
    served: u64,
    failure: Option<Trouble>,
}

impl Trail {
    pub fn new(clock: fn() -> u64) -> Self {
        Self {
            clock,
            state: Mutex::default(),
            turn: Default::default(),
        }
    }

    /// Takes up what the backend remembers.
    pub async fn recall(&self, memory: Memory, last: Option<Step>) {
        self.turn.lock().await.memory = memory;
        self.stay_above(last.as_ref().map_or(0, |it| it.number));
        self.state.lock().last = last;
    }

    pub fn last(&self) -> Option<Step> {
        self.state.lock().last.clone()
    }

    pub fn is_open(&self) -> bool {
        self.state.lock().is_open
    }

    /// No write that is under way will be answered.
    pub fn close(&self) {
        self.state.lock().is_open = false;
    }

    /// Keeps later steps later than `number`, whatever this machine's clock says.
    pub fn stay_above(&self, number: u64) {
        let mut state = self.state.lock();
        state.floor = state.floor.max(number);
    }

    /// Whether a write has been answered since the last [`post`](Self::post).
    pub fn has_answered(&self) -> bool {
        self.state.lock().has_answered
    }

    /// Leaves room for the step that is posted beside it.
    fn next_number(&self) -> u64 {
        let mut state = self.state.lock();
        state.floor = (self.clock)().max(state.floor.saturating_add(2));
        state.floor
    }

    /// Writes the first step of a new trail, which counts for nothing until it is [opened](Self::open).
    /// No two processes share a trail, even if they start from one image of a disk.
    pub async fn prepare(&self, shelf: &Shelf, identity: Identity) -> io::Result<Step> {
        let first = Step {
            number: self.next_number(),
            trail: (identity.origin()).map_or_else(layout::fresh_name, Origin::fresh_trail),
        };
        shelf.write(&first.key(), Bytes::new()).await?;
        Ok(first)
    }

    pub async fn open(&self, shelf: &Shelf, identity: Identity, first: Step) {
        let mut turn = self.turn.lock().await;
        (turn.memory.keep(&first, &shelf.location.to_string(), true)).await;
        let mut state = self.state.lock();
        state.identity = Some(identity);
        (state.last, state.is_open, state.begun) = (Some(first), true, state.begun + 1);
    }

    /// Whether the trail is open, and the store still has its last step.
    pub async fn leads_to(&self, shelf: &Shelf) -> io::Result<bool> {
        let Some(last) = self.last().filter(|_| self.is_open()) else {
            return Ok(false);
        };
        if shelf.objects.exists(&last.key()).await? {
            return Ok(true);
        }
        // It may just have been made into the next one.
        let _turn = self.turn.lock().await;
        let mut state = self.state.lock();
        state.is_open &= state.last != Some(last);
        Ok(state.is_open)
    }

    /// Runs a write, and gives its receipt or conflict only after a step. Writes that end while
    /// one step is taken share the next. Do not drop the future.
    pub async fn answer(
        &self,
        shelf: &Shelf,
        write: impl Future<Output = Result<(), StoreError>>,
    ) -> Result<(), StoreError> {
        let begun = self.state.lock().begun;
        if begun == 0 {
            return write.await;
        }
        self.expect(begun)?;
        let outcome = write.await;
        if let Err(StoreError::Io(_)) = outcome {
            return outcome;
        }
        let ticket = {
            let mut state = self.state.lock();
            state.asked += 1;
            state.asked
        };
        let mut turn = self.turn.lock().await;
        self.expect(begun)?;
        if turn.served < ticket {
            let asked = self.state.lock().asked;
            let taken = self.take_step(shelf, &mut turn.memory, false).await;
            (turn.served, turn.failure) = (asked, taken.err().map(Trouble::from));
        }
        if let Some(trouble) = turn.failure.clone() {
            return Err(io::Error::from(trouble).into());
        }
        self.state.lock().has_answered = true;
        outcome
    }

    /// Runs a read, and gives its result only if the store is still the proven one.
    pub async fn read<T>(
        &self,
        shelf: &Shelf,
        read: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let begun = self.state.lock().begun;
        let value = read.await?;
        if begun > 0 {
            self.leads_to(shelf).await?;
            self.expect(begun)?;
        }
        Ok(value)
    }

    fn expect(&self, begun: u64) -> io::Result<()> {
        let state = self.state.lock();
        let is_unbroken = state.is_open && state.begun == begun;
        is_unbroken.then_some(()).ok_or_else(broken)
    }

    /// Takes a step, and names one to be written beside it, which stays for other backends to find.
    /// A listing could miss the step that moves.
    pub async fn post(&self, shelf: &Shelf) -> io::Result<Step> {
        let mut turn = self.turn.lock().await;
        let step = self.take_step(shelf, &mut turn.memory, true).await?;
        self.state.lock().has_answered = false;
        Ok(step.numbered(step.number - 1))
    }

    async fn take_step(
        &self,
        shelf: &Shelf,
        memory: &mut Memory,
        durable: bool,
    ) -> io::Result<Step> {
        let last = self.last().filter(|_| self.is_open()).ok_or_else(broken)?;
        let next = match self.move_on(shelf, &last).await {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.close();
                return Err(broken());
            }
            next => next?,
        };
        self.state.lock().last = Some(next.clone());
        (memory.keep(&next, &shelf.location.to_string(), durable)).await;
        Ok(next)
    }

    /// Fails with `NotFound` if the store lacks `last`.
    async fn move_on(&self, shelf: &Shelf, last: &Step) -> io::Result<Step> {
        if let Some(folder) = shelf.folder.clone() {
            let (last, next) = (last.clone(), last.numbered(self.next_number()));
            let identity = self.state.lock().identity.ok_or_else(broken)?;
            return blocking(move || {
                // The step is taken through this handle, so not in a copy that is mounted after the check.
                let trail = File::open(folder.root.join(layout::CHECKS).join(&last.trail))?;
                if folder.identity()? != identity {
                    return Err(ErrorKind::NotFound.into());
                }
                let (from, to) = (last.number.to_string(), next.number.to_string());
                rustix::fs::renameat(&trail, from, &trail, to)?;
                trail.sync_all().map(|()| next)
            })
            .await;
        }
        let copy = async |next: Step| {
            let copied = shelf.objects.copy(&last.key(), &next.key()).await;
            copied.map(|()| next)
        };
        let mut tries = FuturesUnordered::new();
        let next = loop {
            tries.push(copy(last.numbered(self.next_number())));
            if let Ok(Some(outcome)) = timeout(TRY_EVERY, tries.next()).await {
                break outcome?;
            }
        };
        // What is left goes when later steps are posted.
        let (objects, last) = (shelf.objects.clone(), last.key());
        tokio::spawn(async move { objects.delete(&last).await });
        Ok(next)
    }
}

fn broken() -> io::Error {
    io::Error::other("the store is not the one that this backend had proven")
}
