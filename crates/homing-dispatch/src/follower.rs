//! The lease of a backend that has no NATS, and so only the ledger to learn revocations from.

use std::sync::Arc;

use homing_courier::Courier;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

use crate::lease::{Lease, Outcome};
use crate::queries::{Membership, Queries, enforce};

/// What sessions wait for when a backend starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// The ledger's revocations, since the backend's own code acts on what drivers send.
    UntilRead,
    /// The first try at reading them. The ledger itself refuses a revoked driver's photos, and its
    /// outage must hold up nothing else.
    UntilTried,
    /// Nothing, as in a load test that may have no ledger.
    Never,
}

/// Keeps a backend on the roll, and enforces the ledger's revocations. Clones share it.
#[derive(Clone)]
pub struct Follower(Arc<(Membership, AbortHandle)>);

impl Follower {
    /// It needs a Tokio runtime.
    pub fn start(courier: Courier, membership: Membership, hold: Hold) -> Self {
        let mut lease = Lease::new(membership.backend, membership.name.clone());
        if hold != Hold::UntilRead {
            lease.catch_up();
        }
        let (mut queries, started) = (Queries::new(membership.ledger.clone()), Instant::now());
        courier.serve_until((hold != Hold::Never).then_some(started));
        let task = tokio::spawn(async move {
            loop {
                while let Some(query) = lease.poll(started.elapsed()) {
                    queries.begin(query);
                }
                let due = lease.deadline();
                let outcome = tokio::select! {
                    Some(outcome) = queries.next() => outcome,
                    () = sleep_until(started + due.unwrap_or_default()), if due.is_some() => continue,
                    else => return,
                };
                let now = started.elapsed();
                let news = match outcome {
                    Outcome::Renewed(renewed) => lease.renewed(now, renewed).to_enforce,
                    Outcome::Mended(revoked) => Vec::from_iter(lease.mended(now, revoked)),
                    Outcome::Lapsed | Outcome::Revoked(..) => Vec::new(),
                };
                news.iter().for_each(|it| enforce(&courier, it));
                courier.serve_until((hold != Hold::Never).then(|| started + lease.serves_until()));
            }
        });
        Self(Arc::new((membership, task.abort_handle())))
    }

    /// Gives up the lease, within a second. Call it once every session is closed.
    pub async fn stop(&self) {
        let (membership, task) = &*self.0;
        membership.say_goodbye().await;
        task.abort();
    }
}
