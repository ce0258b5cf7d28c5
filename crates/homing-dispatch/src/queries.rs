//! Runs a lease's queries in the ledger.

use std::time::Duration;

use homing_courier::Courier;
use homing_ledger::{ClearExpired, Error, Goodbye, Lapse, Ledger, Revocation};
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::lease::{Outcome, Query, RENEWAL_LIMIT};
use crate::message::BackendId;

const GOODBYE_LIMIT: Duration = Duration::from_secs(1);

/// What a backend needs to hold a lease.
#[derive(Clone)]
pub struct Membership {
    pub ledger: Ledger,
    pub backend: BackendId,
    /// Tells people which backend this is.
    pub name: String,
}

impl Membership {
    /// Leaves the roll. Call it only once every session is closed. If it fails, the lease lapses.
    pub(crate) async fn say_goodbye(&self, owes_events: bool) {
        let goodbye = Goodbye {
            backend: self.backend.0,
            owes_events,
        };
        if let Err(error) = within(GOODBYE_LIMIT, self.ledger.run(&goodbye)).await {
            tracing::warn!(%error, "cannot give up this backend's lease");
        }
    }
}

pub struct Queries {
    ledger: Ledger,
    /// The ledger's connection is shared with receipts, so it is kept off the dispatch thread.
    runtime: Handle,
    running: JoinSet<(Outcome, Option<Error>)>,
    is_failing: bool,
}

impl Queries {
    /// The queries will run on the caller's runtime.
    pub fn new(ledger: Ledger) -> Self {
        Self {
            ledger,
            runtime: Handle::current(),
            running: JoinSet::new(),
            is_failing: false,
        }
    }

    pub fn begin(&mut self, query: Query) {
        self.running
            .spawn_on(run(self.ledger.clone(), query), &self.runtime);
    }

    /// The next outcome, or `None` if no query is running. It is cancel-safe.
    pub async fn next(&mut self) -> Option<Outcome> {
        let (outcome, error) = self.running.join_next().await?.ok()?;
        match (&outcome, error) {
            (Outcome::Renewed(_), Some(error)) if !self.is_failing => {
                self.is_failing = true;
                tracing::warn!(%error, "cannot renew this backend's lease");
            }
            (Outcome::Renewed(_), None) if self.is_failing => {
                self.is_failing = false;
                tracing::info!("this backend's lease is renewed again");
            }
            (Outcome::Revoked(..), Some(error)) => {
                tracing::error!(%error, "cannot commit a revocation");
            }
            _ => {}
        }
        Some(outcome)
    }
}

pub fn enforce(courier: &Courier, revocation: &Revocation) {
    if let Ok(driver) = revocation.driver.parse() {
        courier.revoke(&driver, revocation.until_s);
    }
}

async fn run(ledger: Ledger, query: Query) -> (Outcome, Option<Error>) {
    let mut error = None;
    let note = |it| error = Some(it);
    let outcome = match query {
        Query::Renew(renew) => {
            let renewed = within(RENEWAL_LIMIT, ledger.run(&renew)).await;
            Outcome::Renewed(renewed.map_err(note).ok())
        }
        Query::Revoke(revoke, reply) => {
            Outcome::Revoked(ledger.revoke(&revoke).await.map_err(note).ok(), reply)
        }
        Query::Mend(revocation) => Outcome::Mended(ledger.revoke(&revocation.into()).await.ok()),
        Query::Keep(keep, push) => Outcome::Kept(ledger.run(&keep).await.ok(), push),
        Query::Collect(mailboxes) => Outcome::Collected(ledger.run_all(mailboxes).await.ok()),
        Query::Lapse(quiet) => changed(ledger.run(&Lapse(quiet)).await),
        Query::Announced(end) => changed(ledger.run(&end).await),
        Query::ClearExpired => changed(ledger.run_everywhere(&ClearExpired).await),
    };
    (outcome, error)
}

/// If such a query fails, a later renewal has it made again.
fn changed<T>(_: Result<T, Error>) -> Outcome {
    Outcome::Changed
}

async fn within<T>(
    limit: Duration,
    answer: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let answer = timeout(limit, answer).await;
    answer.unwrap_or_else(|late| Err(Error::Unknown(late.to_string())))
}
