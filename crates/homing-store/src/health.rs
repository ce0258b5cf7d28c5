//! Whether a backend may give receipts from its store, and if not, why not.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use crate::StoreError;
use crate::label::{Accepted, Mismatch};

/// How long a photo waits for a store in trouble. Then it is refused, and waits on the phone.
const PATIENCE: Duration = Duration::from_secs(5);
/// The same for a store that is only stalled, where sending the photo again would add to the load.
const STALL_PATIENCE: Duration = Duration::from_secs(30);
/// The same where phones are being sent away, since a phone leaves only once its photos are answered.
const LEAVING_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub struct Trouble {
    pub cause: Cause,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// Nothing is known yet.
    Unchecked,
    /// The folder or bucket does not go with the ledger.
    Wrong,
    Ledger,
    Missing,
    Full,
    Stalled,
    Failed,
}

impl Cause {
    pub fn name(self) -> &'static str {
        match self {
            Self::Unchecked => "unchecked",
            Self::Wrong => "wrong",
            Self::Ledger => "ledger",
            Self::Missing => "missing",
            Self::Full => "full",
            Self::Stalled => "stalled",
            Self::Failed => "failed",
        }
    }

    pub fn of(error: &io::Error) -> Self {
        if let Some(trouble) = error.get_ref().and_then(|it| it.downcast_ref::<Trouble>()) {
            return trouble.cause;
        }
        match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Self::Full,
            ErrorKind::NotFound => Self::Missing,
            _ => Self::Failed,
        }
    }

    pub(crate) fn is_a_failed_write(self) -> bool {
        matches!(self, Self::Full | Self::Failed)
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

impl From<Mismatch> for Trouble {
    fn from(mismatch: Mismatch) -> Self {
        match mismatch {
            Mismatch::NoLabel => Cause::Missing.because(mismatch),
            _ => Cause::Wrong.because(mismatch),
        }
    }
}

impl From<homing_ledger::Error> for Trouble {
    fn from(error: homing_ledger::Error) -> Self {
        Cause::Ledger.because(error)
    }
}

impl From<Mismatch> for io::Error {
    fn from(mismatch: Mismatch) -> Self {
        Trouble::from(mismatch).into()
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
    /// For a revocation or a quota.
    pub refusals: u64,
    pub failures: u64,
    pub buffered_bytes: u64,
}

#[derive(Debug, Default)]
pub(crate) struct Health {
    /// The store that photos may go to.
    pub accepted: watch::Sender<Option<Accepted>>,
    /// The label that small items may be claimed under, which is known before photos may go.
    pub label: watch::Sender<Option<String>>,
    /// What is wrong with the store. A failed trial shows here, and holds no photo back.
    pub trouble: watch::Sender<Option<Trouble>>,
    /// That trouble is only a part's, and so concerns only its drivers.
    pub is_a_parts_trouble: AtomicBool,
    /// Changes when a write has failed or is slow, so that the watch tests the store now.
    pub suspicion: watch::Sender<()>,
    /// The backend is sending its phones to others, so no photo should wait here.
    pub is_emptying: AtomicBool,
    pub stored: AtomicU64,
    pub conflicts: AtomicU64,
    pub refusals: AtomicU64,
    pub failures: AtomicU64,
}

impl Health {
    pub fn new() -> Self {
        let unchecked = Cause::Unchecked.because("the store has not been checked yet");
        Self {
            trouble: watch::Sender::new(Some(unchecked)),
            ..Self::default()
        }
    }

    pub fn count(&self, outcome: &Result<(), StoreError>) {
        let counter = match outcome {
            Ok(()) => &self.stored,
            Err(StoreError::Conflict) => &self.conflicts,
            Err(StoreError::Revoked | StoreError::OverQuota) => &self.refusals,
            Err(StoreError::PiecesLost) => return,
            Err(StoreError::Io(_)) => &self.failures,
        };
        counter.fetch_add(1, Relaxed);
    }

    pub fn suspect(&self) {
        self.suspicion.send_replace(());
    }

    /// Waits until photos may go to the store.
    pub async fn usable(&self) -> Accepted {
        until_some(&self.accepted).await
    }

    /// Waits until small items may go to the ledger.
    pub async fn label(&self) -> String {
        tokio::select! {
            biased;
            store = self.usable() => store.label,
            label = until_some(&self.label) => label,
        }
    }

    /// Waits until the store goes with the ledger, but fails writes.
    pub async fn until_unwritable(&self) {
        self.label().await;
        let fails = |it: &Trouble| it.cause.is_a_failed_write();
        _ = self
            .trouble
            .subscribe()
            .wait_for(|it| it.iter().any(fails))
            .await;
    }

    pub async fn until_well(&self) {
        _ = self.trouble.subscribe().wait_for(Option::is_none).await;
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
            _ = self.trouble.subscribe().wait_for(Option::is_some).await;
            let began = Instant::now();
            while timeout(LEAVING_PATIENCE, self.until_well()).await.is_err() {
                if let Some(trouble) = &*self.trouble.borrow() {
                    let patience = match trouble.cause {
                        _ if self.is_emptying.load(Relaxed) => LEAVING_PATIENCE,
                        Cause::Stalled => STALL_PATIENCE,
                        _ => PATIENCE,
                    };
                    if began.elapsed() >= patience {
                        return trouble.clone();
                    }
                }
            }
        }
    }
}

async fn until_some<T: Clone>(sender: &watch::Sender<Option<T>>) -> T {
    let mut held = sender.subscribe();
    loop {
        if let Some(value) = held.borrow_and_update().clone() {
            return value;
        }
        _ = held.changed().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_photo_waits_longer_for_a_stalled_store_unless_its_phone_can_go_elsewhere() {
        for (cause, is_emptying, patience) in [
            (Cause::Stalled, false, STALL_PATIENCE),
            (Cause::Stalled, true, LEAVING_PATIENCE),
            (Cause::Full, false, PATIENCE),
        ] {
            let (health, began) = (Health::new(), Instant::now());
            _ = health.trouble.send_replace(Some(cause.because("")));
            health.is_emptying.store(is_emptying, Relaxed);
            health.lasting_trouble().await;
            assert_eq!(began.elapsed(), patience);
        }
    }
}
