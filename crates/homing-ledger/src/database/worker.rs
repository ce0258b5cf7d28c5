//! Feeds one connection from a bounded queue, and checks the ledger whenever it connects.

use std::fs::File;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout};

use super::Database;
use super::lanes::{self, LANES, Lane, PLACES, Waiting};
use super::memory::Memory;
use super::sharing::Round;
use crate::rules::migrations::{self, stages::ReadMigrations};
use crate::rules::witness::{CommitCount, ReadCommitCount, Witness};
use crate::rules::{FIRST_FORMAT, FORMAT};
use crate::script::{Operation, Results, Rows, Script, sql};
use crate::{Error, LedgerId, Part, ReadHead, Refusal, SetState, State};

/// The longest that a caller waits for an answer.
const PATIENCE: Duration = Duration::from_secs(5);
/// After a failure to connect, requests get the same error for about as long as the try took, within these bounds.
/// So a slow server gets fewer logins. Each pause is cut by up to half at random, to spread a fleet's.
const PAUSES: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(1)];
/// The longest that a request waits for the claims that are [expected](Queue::expect_claim).
const LINGER: Duration = Duration::from_millis(15);

enum Task {
    Found(LedgerId),
    Migrate,
    Run(Script),
}

struct Request {
    task: Task,
    answer: oneshot::Sender<Result<Vec<Rows>, Error>>,
    _place: OwnedSemaphorePermit,
}

/// How a handle's requests wait.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Manner {
    pub lane: Lane,
    pub patience: Duration,
    /// They keep their places for all of that time, and not for half of it.
    pub keeps_place: bool,
}

impl Default for Manner {
    fn default() -> Self {
        Self {
            lane: Lane::default(),
            patience: PATIENCE,
            keeps_place: false,
        }
    }
}

type Requests = mpsc::UnboundedReceiver<Waiting<Request>>;

impl Request {
    fn script(&self) -> Option<&Script> {
        match &self.task {
            Task::Run(script) => Some(script),
            Task::Found(_) | Task::Migrate => None,
        }
    }

    fn may_be_shared(&self) -> bool {
        self.script().is_some_and(Script::may_be_shared)
    }

    fn is_a_claim(&self) -> bool {
        self.script()
            .is_some_and(|it| it.must_last && it.may_be_shared())
    }
}

/// What a handle tells the workers of all its parts.
#[derive(Debug, Default)]
pub(crate) struct Shared {
    /// Is set by the first part to connect, if nothing has set it.
    pub id: Mutex<Option<LedgerId>>,
    pub memory_file: OnceLock<File>,
    pub metrics: super::metrics::Metrics,
}

/// The worker ends when the last of these is dropped.
#[derive(Clone, Debug)]
pub(crate) struct Queue {
    requests: mpsc::UnboundedSender<Waiting<Request>>,
    /// They bound the requests of each lane.
    places: [Arc<Semaphore>; LANES],
    expected: Arc<AtomicUsize>,
    pub(crate) part: Part,
    pub(crate) place: Arc<str>,
}

impl Queue {
    /// Starts one thread for all the parts.
    pub(crate) fn start(parts: Vec<impl Database>, shared: &Arc<Shared>) -> Vec<Self> {
        let of = parts.len();
        let (queues, workers): (Vec<_>, Vec<_>) = (parts.into_iter().enumerate())
            .map(|(index, database)| {
                let (requests, queue) = mpsc::unbounded_channel();
                let (part, place) = (Part { index, of }, database.place().into());
                let expected = Arc::<AtomicUsize>::default();
                let worker = Worker {
                    expected: expected.clone(),
                    database,
                    part,
                    shared: shared.clone(),
                    memory: None,
                    failure: None,
                    split: None,
                };
                (
                    Self {
                        requests,
                        places: std::array::from_fn(|_| Arc::new(Semaphore::new(PLACES))),
                        expected,
                        part,
                        place,
                    },
                    (worker, queue),
                )
            })
            .unzip();
        let thread = std::thread::Builder::new()
            .name("ledger".into())
            .spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .build();
                let workers = workers
                    .into_iter()
                    .map(|(worker, queue)| worker.serve(queue));
                runtime
                    .expect("a runtime for the ledger")
                    .block_on(join_all(workers));
            });
        thread.expect("a thread for the ledger");
        queues
    }

    pub(crate) fn expect_claim(&self) {
        self.expected.fetch_add(1, Relaxed);
    }

    pub(crate) async fn found(&self, id: LedgerId) -> Result<(), Error> {
        self.ask(Task::Found(id), Manner::default()).await.map(drop)
    }

    pub(crate) async fn migrate(&self) -> Result<(), Error> {
        self.ask(Task::Migrate, Manner::default()).await.map(drop)
    }

    pub(crate) async fn run(&self, script: Script, manner: Manner) -> Result<Results, Error> {
        let mut parts = (script.drivers.iter()).map(|id| Part::of_fingerprint(id, self.part.of));
        if let Some(expected) = parts.find(|part| *part != self.part) {
            let place = self.place.to_string();
            return Err(Refusal::OtherPart {
                place,
                found: self.part,
                expected,
            }
            .into());
        }
        self.ask(Task::Run(script), manner).await.map(Results::new)
    }

    async fn ask(&self, task: Task, manner: Manner) -> Result<Vec<Rows>, Error> {
        let (lane, patience) = (manner.lane, manner.patience.min(PATIENCE));
        let place = self.places[lane as usize].clone().try_acquire_owned();
        let (answer, answered) = oneshot::channel();
        let request = Request {
            task,
            answer,
            _place: place.map_err(|_| crowded(&self.place))?,
        };
        let script = request.script();
        _ = self.requests.send(Waiting {
            lane,
            has_driver: script.is_some_and(|it| !it.drivers.is_empty()),
            statements: script.map_or(0, |it| it.statements.len()),
            bulk_bytes: script.map_or(0, Script::bulk_bytes),
            stale_at: Instant::now() + patience / if manner.keeps_place { 1 } else { 2 },
            request,
        });
        match timeout(patience, answered).await {
            Ok(Ok(answer)) => answer,
            _ => Err(Error::Unknown(format!(
                "{} gave no answer in {patience:?}",
                self.place
            ))),
        }
    }
}

fn crowded(place: &str) -> Error {
    Error::Unavailable(format!("too many requests are waiting for {place}"))
}

struct Worker<D> {
    /// How many claims are about to come, counting those that wait.
    expected: Arc<AtomicUsize>,
    database: D,
    part: Part,
    shared: Arc<Shared>,
    /// Is of the ledger that the connection leads to.
    memory: Option<Memory>,
    /// When the pause after a failed try to connect ends, which ledger was then expected, and why it failed.
    failure: Option<(Instant, Option<LedgerId>, Error)>,
    /// The connection leads to the first part of a wider split, so most requests get this.
    split: Option<Refusal>,
}

impl<D: Database> Worker<D> {
    async fn serve(mut self, mut queue: Requests) {
        let (mut waiting, crowded) = (Vec::new(), crowded(&self.database.place()));
        while !waiting.is_empty() || queue.recv_many(&mut waiting, PLACES).await > 0 {
            _ = timeout(LINGER, self.gather(&mut queue, &mut waiting)).await;
            if waiting.iter().any(|it| it.request.is_a_claim()) {
                self.expected.store(0, Relaxed);
            }
            waiting.extend(std::iter::from_fn(|| queue.try_recv().ok()));
            waiting.retain(|it| !it.request.answer.is_closed());
            let round = lanes::take_round(&mut waiting);
            for stale in lanes::take_stale(&mut waiting, Instant::now()) {
                _ = stale.answer.send(Err(crowded.clone()));
            }
            self.answer(round).await;
        }
    }

    /// Only requests that can share their statements wait for others.
    async fn gather(&self, queue: &mut Requests, waiting: &mut Vec<Waiting<Request>>) {
        loop {
            let claims = waiting.iter().filter(|it| it.request.is_a_claim()).count();
            let is_due = claims >= self.expected.load(Relaxed)
                || waiting.len() >= PLACES
                || !waiting.iter().all(|it| it.request.may_be_shared());
            if is_due || queue.recv_many(waiting, PLACES).await == 0 {
                return;
            }
        }
    }

    /// Runs the requests whose callers still wait, in one round trip.
    async fn answer(&mut self, requests: Vec<Request>) {
        let mut round = Round::new(D::SHARES);
        for Request { task, answer, .. } in requests {
            match task {
                _ if answer.is_closed() => {}
                Task::Found(id) => {
                    self.failure = None;
                    let _ = answer.send(
                        self.database
                            .found(id, self.part)
                            .await
                            .map(|()| Vec::new()),
                    );
                }
                Task::Migrate => {
                    self.failure = None;
                    _ = answer.send(self.database.migrate().await.map(|()| Vec::new()));
                }
                Task::Run(script) => match self.admit(&script, round.is_empty()).await {
                    Ok(()) => round.add(script, answer),
                    Err(error) => _ = answer.send(Err(error)),
                },
            }
        }
        if round.is_empty() {
            return;
        }
        let (whole, groups) = round.join();
        let (mut results, error) = match self.transact(whole).await {
            Ok(results) => (results.into_iter(), None),
            Err(error) => (Vec::new().into_iter(), Some(error)),
        };
        for (answer, rows) in groups.into_iter().flat_map(|it| it.deal(&mut results)) {
            _ = answer.send(error.clone().map_or(Ok(rows), Err));
        }
    }

    /// Only a round trip's first request connects, so all are judged by the connection that runs them.
    async fn admit(&mut self, script: &Script, is_first: bool) -> Result<(), Error> {
        if is_first {
            self.stay_connected().await?;
        }
        match &self.split {
            Some(refusal) if !script.ignores_parts => Err(refusal.clone().into()),
            _ => Ok(()),
        }
    }

    async fn stay_connected(&mut self) -> Result<(), Error> {
        let found = self.memory.map(|it| it.ledger);
        let expected = *self.shared.id.lock();
        if !self.database.is_connected() || expected != found {
            if let Some((until, sought, error)) = &self.failure
                && *sought == expected
                && Instant::now() < *until
            {
                return Err(error.clone());
            }
            let began = Instant::now();
            if let Err(error) = self.connect().await {
                self.database.disconnect();
                let error = match error {
                    Error::Unknown(cause) => Error::Unavailable(cause),
                    other => other,
                };
                let pause = began.elapsed().clamp(PAUSES[0], PAUSES[1]);
                let pause = pause - pause * u32::from(super::random::<1>()[0]) / 512;
                self.failure = Some((Instant::now() + pause, expected, error.clone()));
                return Err(error);
            }
        }
        Ok(())
    }

    async fn transact(&mut self, script: Script) -> Result<Vec<Rows>, Error> {
        self.witnessed(script).await.map_err(|error| match error {
            // Some of it may have been committed. The next request is refused when it connects.
            Error::Refused(refusal) => Error::Unknown(refusal.to_string()),
            other => other,
        })
    }

    async fn witnessed(&mut self, mut script: Script) -> Result<Vec<Rows>, Error> {
        if !script.must_last {
            return self.database.transact(&script).await;
        }
        let memory = self.memory.expect("connected first");
        let (process, asked) = (memory.process, script.results());
        let witness = Witness { process };
        witness.write(&mut script);
        let mut rows = self.database.transact(&script).await?;
        let [before, after] = Results::new(rows.split_off(asked)).read(&witness)?;
        // Tables can be restored under an open connection. The next connection then finds the loss.
        if memory.confirmed.is_lost_in(before) {
            self.database.disconnect();
            self.remember(memory, memory.confirmed.and_one_more());
            return Err(Error::Unknown(format!(
                "{} has lost commits",
                self.database.place()
            )));
        }
        self.remember(memory, after);
        Ok(rows)
    }

    async fn connect(&mut self) -> Result<(), Error> {
        self.database.connect().await?;
        let place = self.database.place();
        let mut script = Script::default();
        sql!(script, "SELECT format FROM head");
        let format = Results::new(self.database.transact(&script).await?).optional();
        match format.map(|mut row| row.int()) {
            Some(FIRST_FORMAT..=FORMAT) => {}
            Some(found) => return Err(Refusal::Format { place, found }.into()),
            None => return Err(Refusal::Missing(place).into()),
        }
        let head = self.run(&ReadHead).await?;
        self.split = (head.part != self.part).then(|| Refusal::OtherPart {
            place: place.clone(),
            found: head.part,
            expected: self.part,
        });
        let is_still_first =
            head.part.index + self.part.index == 0 && head.part.of.is_multiple_of(self.part.of);
        if let Some(refusal) = self.split.take_if(|_| !is_still_first) {
            return Err(refusal.into());
        }
        let expected = *self.shared.id.lock().get_or_insert(head.id);
        if head.id != expected {
            return Err(Refusal::OtherLedger {
                place,
                found: head.id,
                expected,
            }
            .into());
        }
        self.expect_migrations().await?;
        let saved = || Memory::load(self.shared.memory_file.get()?, self.part.index);
        let memory = (self.memory.or_else(saved)).filter(|it| it.ledger == head.id);
        let memory @ Memory { process, .. } = memory.unwrap_or_else(|| Memory::new(head.id));
        let count = self.run(&ReadCommitCount { process }).await?;
        if memory.confirmed.is_lost_in(count) {
            self.run(&SetState(State::Restored)).await?;
            tracing::error!(
                ledger = place,
                "the ledger has lost commits that it had confirmed, and gives no receipts until it is mended"
            );
        }
        self.remember(memory, count);
        Ok(())
    }

    async fn expect_migrations(&mut self) -> Result<(), Error> {
        let had = match self.run(&ReadMigrations).await {
            Err(Error::Refused(Refusal::Missing(_))) => Vec::new(),
            had => had?,
        };
        if migrations::lacking(&had).next().is_none() {
            return Ok(());
        }
        if !D::MIGRATES_ITSELF {
            return Err(Refusal::Unmigrated(self.database.place()).into());
        }
        self.database.migrate().await?;
        self.database.connect().await
    }

    fn remember(&mut self, mut memory: Memory, confirmed: CommitCount) {
        memory.confirmed = confirmed;
        self.memory = Some(memory);
        if let Some(file) = self.shared.memory_file.get() {
            memory.save(file, self.part.index);
        }
    }

    async fn run<T: Operation>(&mut self, operation: &T) -> Result<T::Output, Error> {
        let rows = self.database.transact(&Script::of(operation)).await?;
        Results::new(rows).read(operation)
    }
}
