//! The steps that a proven backend takes, of which one follows every write before it is answered.
//!
//! Each step is made out of the one before, in one request. So it can be taken only in a store that
//! has everything that this backend has answered for, and no earlier state of the store has it.
//! The [watch](crate::watch) takes the step, and lets the write be answered once the fleet knows of it.

pub(crate) mod acceptance;
pub(crate) mod locate;
pub(crate) mod memory;
pub(crate) mod origin;
pub(crate) mod step;

use std::fs::File;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, future::try_join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

use crate::StoreError;
use crate::claims::Storage;
use crate::health::Trouble;
use crate::layout;
use crate::repeats::Repeats;
use crate::shelf::{Identity, Shelf};
use crate::threads::blocking;
use locate::Anchors;
use memory::Memory;
use origin::Origin;
use step::Step;

/// Every answer waits for a step, so its request is made again this often, in case it was lost.
/// The earlier ones go on, since the store may only be slow.
const TRY_EVERY: Duration = Duration::from_secs(3);
/// How far apart steps are while they are ahead of the clock. It leaves room for the step that is posted
/// beside each, and for acceptances of other stores, which count on from the latest step by ones.
const STRIDE: u64 = 100;

#[derive(Debug)]
pub(crate) struct Trail {
    /// Gives microseconds of Unix time.
    clock: fn() -> u64,
    state: Mutex<State>,
    /// Held for the whole of a step.
    turn: tokio::sync::Mutex<Memory>,
    has_written: Notify,
    repeats: Repeats,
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
    /// The latest steps that receipts are known to rest on, of this backend and of the others.
    required: Vec<Step>,
    written: Batch,
    /// Where a bucket's photos are copied to now, and how many have been.
    directory: String,
    samples: u64,
    /// Every new step has a greater number.
    floor: u64,
}

/// Writes that have ended and wait for their answer. They fail if it is dropped.
#[derive(Debug, Default)]
pub(crate) struct Batch(Vec<oneshot::Sender<Result<Arc<Anchors>, Trouble>>>);

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// A batch that passes is given the latest steps, of this backend and of the others.
    pub fn answer(self, verdict: Result<Vec<Step>, Trouble>) {
        let verdict = verdict.map(|steps| Arc::new(Anchors::new(steps)));
        (self.0.into_iter()).for_each(|write| _ = write.send(verdict.clone()));
    }
}

impl State {
    fn expect(&self, begun: u64) -> io::Result<()> {
        let is_unbroken = self.is_open && self.begun == begun;
        is_unbroken.then_some(()).ok_or_else(broken)
    }
}

impl Trail {
    pub fn new(clock: fn() -> u64) -> Self {
        Self {
            clock,
            state: Mutex::default(),
            turn: Default::default(),
            has_written: Notify::new(),
            repeats: Repeats::new(),
        }
    }

    /// Takes up what the backend remembers.
    pub async fn recall(&self, memory: Memory, last: Option<Step>) {
        *self.turn.lock().await = memory;
        self.go_on_from(last);
    }

    /// Only for a trail that has not begun.
    pub fn go_on_from(&self, last: Option<Step>) {
        self.stay_above(last.as_ref().map_or(0, |it| it.number));
        self.state.lock().last = last;
    }

    pub fn last(&self) -> Option<Step> {
        self.state.lock().last.clone()
    }

    pub fn is_open(&self) -> bool {
        self.state.lock().is_open
    }

    /// A tool's handle has none.
    pub fn has_begun(&self) -> bool {
        self.state.lock().begun > 0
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

    /// Adds the writes that have ended since the last call to `batch`.
    pub fn hand_over_written(&self, batch: &mut Batch) {
        batch.0.append(&mut self.state.lock().written.0);
    }

    pub async fn until_written(&self) {
        while self.state.lock().written.is_empty() {
            self.has_written.notified().await;
        }
    }

    fn next_number(&self) -> u64 {
        let mut state = self.state.lock();
        state.floor = (self.clock)().max(state.floor.saturating_add(STRIDE));
        state.floor
    }

    /// Writes the first step of a new trail, which counts for nothing until it is [opened](Self::open).
    /// No two processes share a trail, even if they start from one image of a disk.
    pub async fn prepare(&self, shelf: &Shelf, identity: Identity) -> io::Result<Step> {
        let first = Step {
            number: self.next_number(),
            trail: Origin::fresh_trail(identity.origin()),
        };
        shelf.write(&first.key(), Bytes::new()).await?;
        Ok(first)
    }

    pub async fn open(&self, shelf: &Shelf, identity: Identity, first: Step) {
        let mut memory = self.turn.lock().await;
        (memory.keep(&first, &shelf.location.to_string(), true)).await;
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

    /// From now on, a photo is put only into a store that has these steps.
    pub fn require(&self, steps: Vec<Step>) {
        self.state.lock().required = steps;
    }

    /// Fails unless the store is still `identity`, and has not gone back to before a known receipt.
    pub async fn confirm(&self, shelf: &Shelf, identity: Identity) -> io::Result<()> {
        let mut steps = self.state.lock().required.clone();
        steps.retain(|it| !it.may_be_swept());
        let lacks = try_join_all(steps.iter().map(|it| it.is_lacking(shelf, identity)));
        let reads = async { tokio::join!(shelf.confirm(identity), lacks) };
        let (is_same, lacks) = self.repeats.allow(reads).await;
        is_same?;
        let is_sound = !lacks?.contains(&true) && (self.is_open() || !self.has_begun());
        is_sound.then_some(()).ok_or_else(broken)
    }

    /// Runs a write, and gives its receipt or conflict only once its [`Batch`] is answered.
    pub async fn answer<T>(
        &self,
        write: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<(T, Arc<Anchors>), StoreError> {
        let begun = self.state.lock().begun;
        if begun == 0 {
            return Ok((write.await?, Arc::default()));
        }
        self.state.lock().expect(begun)?;
        let outcome = write.await;
        if let Err(StoreError::Io(error)) = outcome {
            return Err(error.into());
        }
        let (sender, verdict) = oneshot::channel();
        {
            let mut state = self.state.lock();
            state.expect(begun)?;
            state.written.0.push(sender);
        }
        self.has_written.notify_one();
        let anchors = (verdict.await.map_err(|_| broken())?).map_err(io::Error::from)?;
        self.state.lock().expect(begun)?;
        Ok((outcome?, anchors))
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
            self.state.lock().expect(begun)?;
        }
        Ok(value)
    }

    /// Takes a step, and names one to be [left](Step::leave) beside it, which stays for other backends to find.
    /// A listing could miss the step that moves.
    pub async fn post(&self, shelf: &Shelf, durable: bool) -> io::Result<Step> {
        let mut memory = self.turn.lock().await;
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
        Ok(next.numbered(next.number - 1))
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
        let next = insist(|| copy(last.numbered(self.next_number()))).await?;
        // What is left goes when later steps are posted.
        let (objects, last) = (shelf.objects.clone(), last.key());
        tokio::spawn(async move { objects.delete(&last).await });
        Ok(next)
    }
}

/// Gives the outcome of the first try to end, and begins another every [`TRY_EVERY`].
async fn insist<F: Future>(mut request: impl FnMut() -> F) -> F::Output {
    let mut tries = FuturesUnordered::new();
    loop {
        tries.push(request());
        if let Ok(Some(outcome)) = timeout(TRY_EVERY, tries.next()).await {
            return outcome;
        }
    }
}

fn broken() -> io::Error {
    io::Error::other("the store is not the one that this backend had proven")
}
