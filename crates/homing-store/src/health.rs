//! Whether a backend may give receipts from its store, and if not, why not.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::StoreError;
use crate::pace::Pace;
use crate::shelf::Identity;

/// How long a photo waits for a store in trouble. Then it is refused, and waits on the phone.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub struct Trouble {
    pub cause: Cause,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The backend has not shown that its store is the fleet's.
    Unproven,
    Missing,
    Full,
    Stalled,
    Failed,
}

impl Cause {
    pub fn name(self) -> &'static str {
        match self {
            Self::Unproven => "unproven",
            Self::Missing => "missing",
            Self::Full => "full",
            Self::Stalled => "stalled",
            Self::Failed => "failed",
        }
    }

    pub(crate) fn of(error: &io::Error) -> Self {
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::Full,
            ErrorKind::NotFound => Self::Missing,
            _ => Self::Failed,
        }
    }

    pub(crate) fn because(self, detail: impl ToString) -> Trouble {
        Trouble {
            cause: self,
            detail: detail.to_string(),
        }
    }
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Self {
        Cause::of(&error).because(error)
    }
}

impl From<Trouble> for io::Error {
    fn from(trouble: Trouble) -> Self {
        let kind = match trouble.cause {
            Cause::Full => ErrorKind::StorageFull,
            _ => ErrorKind::Other,
        };
        Self::new(kind, trouble)
    }
}

/// Counts of uploads since the store was opened, and the memory that they hold now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub stored: u64,
    pub conflicts: u64,
    pub failures: u64,
    pub buffered_bytes: u64,
}

#[derive(Debug)]
pub(crate) struct Health {
    /// The store that photos may go to.
    pub verdict: watch::Sender<Result<Identity, Trouble>>,
    /// Asks the watch to test the store now, since a write has failed or is slow.
    pub suspicion: Notify,
    pub pace: Mutex<Pace>,
    pub stored: AtomicU64,
    pub conflicts: AtomicU64,
    pub failures: AtomicU64,
}

impl Health {
    pub fn new() -> Self {
        let unchecked = Cause::Unproven.because("the store has not been checked yet");
        Self {
            verdict: watch::Sender::new(Err(unchecked)),
            suspicion: Notify::new(),
            pace: Mutex::default(),
            stored: AtomicU64::new(0),
            conflicts: AtomicU64::new(0),
            failures: AtomicU64::new(0),
        }
    }

    pub fn count(&self, outcome: &Result<(), StoreError>) {
        let counter = match outcome {
            Ok(()) => &self.stored,
            Err(StoreError::Conflict) => &self.conflicts,
            Err(StoreError::Io(_)) => &self.failures,
        };
        counter.fetch_add(1, Relaxed);
    }

    /// Waits until photos may go to the store.
    pub async fn usable(&self) -> Identity {
        let mut verdict = self.verdict.subscribe();
        loop {
            if let Ok(identity) = *verdict.borrow_and_update() {
                return identity;
            }
            _ = verdict.changed().await;
        }
    }

    /// Gives up on `work` once the store has been in trouble for as long as a photo waits.
    pub async fn patiently<T, E: From<io::Error>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        tokio::select! {
            biased;
            outcome = work => outcome,
            trouble = self.lasting_trouble() => Err(io::Error::from(trouble).into()),
        }
    }

    async fn lasting_trouble(&self) -> Trouble {
        loop {
            _ = self.verdict.subscribe().wait_for(Result::is_err).await;
            if tokio::time::timeout(PATIENCE, self.usable()).await.is_err()
                && let Err(trouble) = &*self.verdict.borrow()
            {
                return trouble.clone();
            }
        }
    }
}
