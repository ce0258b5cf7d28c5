//! A handle to a real ledger.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use crate::database::memory::Memory;
use crate::database::postgres::Postgres;
use crate::database::sqlite::Sqlite;
use crate::database::worker::{Manner, Queue, Shared};
use crate::rules::migrations::MIGRATIONS;
use crate::rules::migrations::stages::{FinishStep, IsFinished, MarkFinished, ShutOut};
use crate::rules::trial::TryWrites;
use crate::script::{Operation, Results, Script};
use crate::{Error, Head, Lane, LedgerId, Part, PostgresUrl, ReadHead, Refusal, Revoke, Revoked};

#[derive(Clone, Debug)]
pub enum Location {
    /// A SQLite file. Every process that uses it must run on one machine.
    File(PathBuf),
    /// Such a file of another store's, which is never migrated.
    Source(PathBuf),
    /// A database for each part, in order. There must be at least one.
    Postgres(Vec<PostgresUrl>),
}

impl Location {
    /// Reads `courier.ledger`, which is one URL, or one for each part with white space between them.
    pub fn postgres(setting: &str) -> Result<Self, Refusal> {
        let urls: Vec<_> = setting
            .split_whitespace()
            .map(str::parse)
            .collect::<Result<_, _>>()?;
        match urls.is_empty() {
            true => Err(Refusal::Setting("it is empty".into())),
            false => Ok(Self::Postgres(urls)),
        }
    }
}

/// Clones share one connection to each part, so a process needs only one `Ledger`.
///
/// It connects when it is first used and after each failure. It then keeps to the ledger that it
/// first found, and refuses any other. A call takes 5 s at most, and needs a Tokio runtime.
#[derive(Clone, Debug)]
pub struct Ledger {
    parts: Arc<[Queue]>,
    shared: Arc<Shared>,
    manner: Manner,
}

impl Ledger {
    /// Does no I/O, and never creates a ledger.
    pub fn new(location: Location) -> Self {
        let shared = Arc::default();
        let parts = match location {
            Location::File(path) => Queue::start(vec![Sqlite::new(path)], &shared),
            Location::Source(path) => Queue::start(vec![Sqlite::source(path)], &shared),
            Location::Postgres(urls) => {
                Queue::start(urls.into_iter().map(Postgres::new).collect(), &shared)
            }
        };
        Self {
            parts: parts.into(),
            shared,
            manner: Manner::default(),
        }
    }

    /// A clone whose requests wait in this lane.
    #[must_use]
    pub fn in_lane(&self, lane: Lane) -> Self {
        let mut clone = self.clone();
        clone.manner.lane = lane;
        clone
    }

    /// A clone whose requests each fail after this time, if it is under the usual 5 s. While a queue stands, one
    /// that has spent half of it there is refused, and never sent.
    #[must_use]
    pub fn within(&self, patience: Duration) -> Self {
        let mut clone = self.clone();
        clone.manner.patience = patience;
        clone.manner.keeps_place = false;
        clone
    }

    /// A clone whose requests are not refused for having waited. It is for a caller that asks more only as it gets
    /// answers, so that its queue never stands, and that would have to begin again after a short stall.
    #[must_use]
    pub fn for_a_command(&self) -> Self {
        let mut clone = self.clone();
        clone.manner.keeps_place = true;
        clone
    }

    /// Keeps count of this process's commits in a file, so that its next run notices a restore that
    /// came between the two. Call it before any request.
    pub fn remember_in(&self, path: &Path) -> io::Result<()> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        let file = options.open(path)?;
        Memory::widen(&file, self.parts())?;
        _ = self.shared.memory_file.set(file);
        Ok(())
    }

    /// Refuses any ledger but this one from now on, whichever was found first.
    pub fn expect(&self, id: LedgerId) {
        *self.shared.id.lock() = Some(id);
    }

    /// Makes whichever parts do not exist, in the state [`Importing`](crate::State::Importing), and
    /// gives the head of the first. A new ledger takes the ID that is [expected](Self::expect), or a random
    /// one. It is safe to repeat.
    pub async fn create(&self) -> Result<Head, Error> {
        let id = self
            .shared
            .id
            .lock()
            .unwrap_or_else(|| LedgerId(crate::database::random()));
        self.parts[0].found(id).await?;
        let head = self.run(&ReadHead).await?;
        for (index, part) in self.parts.iter().enumerate().skip(1) {
            part.found(head.id).await?;
            self.run_on(index, &ReadHead).await?;
        }
        Ok(head)
    }

    /// Adds the tables that each part lacks. It is safe to repeat, and backends of the release before go on.
    pub async fn migrate(&self) -> Result<(), Error> {
        for part in self.parts.iter() {
            part.migrate().await?;
        }
        Ok(())
    }

    /// Shuts out the backends of the release before, unless one holds a lease, and ends each migration.
    pub async fn finish_migrations(&self) -> Result<(), Error> {
        // No part is shut before all are known to be migrated.
        self.is_finished().await?;
        // The first part has the leases.
        for part in 0..self.parts() {
            let old = self.run_on(part, &ShutOut).await?;
            if !old.is_empty() {
                return Err(Refusal::OldBackends(old.join(", ")).into());
            }
        }
        for migration in MIGRATIONS {
            for part in 0..self.parts() {
                let mut next = FinishStep::first(migration);
                while let Some(step) = next {
                    next = self.run_on(part, &step).await?;
                }
                self.run_on(part, &MarkFinished(migration.number)).await?;
            }
        }
        Ok(())
    }

    /// Whether every part has shut out the release before, and ended every migration.
    pub async fn is_finished(&self) -> Result<bool, Error> {
        Ok(!self.run_everywhere(&IsFinished).await?.contains(&false))
    }

    /// Fails if a part would refuse a backend's writes. It changes nothing.
    pub async fn try_writes(&self) -> Result<(), Error> {
        self.run_everywhere(&TryWrites).await.map(drop)
    }

    /// How many databases the ledger is split into.
    pub fn parts(&self) -> usize {
        self.parts.len()
    }

    /// Names a part in messages, with no password.
    pub fn place(&self, part: usize) -> &str {
        &self.parts[part].place
    }

    /// Runs the operation in its driver's part, or in the first part if it has no driver.
    pub async fn run<T: Operation>(&self, operation: &T) -> Result<T::Output, Error> {
        let script = Script::of(operation);
        let part = self.part_of(script.drivers.first());
        self.transact(part, script).await?.read(operation)
    }

    /// Says that a claim of this driver's is about to come. Others wait a moment for it, to share its commit.
    pub fn expect_claim(&self, driver: &str) {
        self.parts[Part::of_driver(driver, self.parts()).index].expect_claim();
    }

    /// Runs the operation in one part, which refuses drivers that are not its own.
    pub async fn run_on<T: Operation>(
        &self,
        part: usize,
        operation: &T,
    ) -> Result<T::Output, Error> {
        self.transact(part, Script::of(operation))
            .await?
            .read(operation)
    }

    async fn transact(&self, part: usize, script: Script) -> Result<Results, Error> {
        let began = std::time::Instant::now();
        let results = self.parts[part].run(script, self.manner).await;
        self.shared.metrics.count(began.elapsed(), results.is_err());
        results
    }

    pub fn register_metrics(&self, registry: &mut prometheus_client::registry::Registry) {
        self.shared.metrics.register(registry);
    }

    /// Runs the operation in every part, one after another.
    pub async fn run_everywhere<T: Operation>(
        &self,
        operation: &T,
    ) -> Result<Vec<T::Output>, Error> {
        let mut outputs = Vec::new();
        for part in 0..self.parts() {
            outputs.push(self.run_on(part, operation).await?);
        }
        Ok(outputs)
    }

    /// Runs any number of operations, in few commits, and gives their outputs in the same order.
    /// After an error, any of them may have been committed.
    pub async fn run_all<T: Operation>(&self, operations: Vec<T>) -> Result<Vec<T::Output>, Error> {
        let driver = |operation| Script::of(operation).drivers.first().copied();
        let drivers: Vec<_> = operations.iter().map(driver).collect();
        let mut sorted: Vec<_> = operations.into_iter().enumerate().collect();
        // Drivers are locked in the order of their fingerprints.
        sorted.sort_by_key(|(position, _)| drivers[*position]);
        let mut shares: Vec<Vec<_>> = self.parts.iter().map(|_| Vec::new()).collect();
        for (position, operation) in sorted {
            let part = self.part_of(drivers[position].as_ref());
            shares[part].push((position, operation));
        }
        let mut outputs = Vec::new();
        for (part, mut share) in shares.into_iter().enumerate() {
            while !share.is_empty() {
                let (positions, batch): (Vec<_>, Vec<_>) =
                    share.drain(..share.len().min(256)).unzip();
                outputs.extend(positions.into_iter().zip(self.run_on(part, &batch).await?));
            }
        }
        outputs.sort_by_key(|(position, _)| *position);
        Ok(outputs.into_iter().map(|(_, output)| output).collect())
    }

    /// Commits a revocation or lift in the fleet's list, and then copies whichever stands to the
    /// part that gives the driver's receipts.
    pub async fn revoke(&self, revoke: &Revoke) -> Result<Revoked, Error> {
        let revoked = self.run_on(0, revoke).await?;
        let part = Part::of_driver(&revoke.driver, self.parts()).index;
        if part != 0 {
            let copy = Revoke::from(revoked.standing.clone());
            // The list has it already, so no failure here means that nothing was committed.
            (self.run_on(part, &copy).await).map_err(|error| Error::Unknown(error.to_string()))?;
        }
        Ok(revoked)
    }

    fn part_of(&self, driver: Option<&[u8; 16]>) -> usize {
        driver.map_or(0, |it| Part::of_fingerprint(it, self.parts()).index)
    }
}
