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
    /// The ledger's revocations, since a gateway or the backend's own code acts on what drivers send.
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use homing_courier::{Config, TokenKey};
    use homing_ledger::{Ledger, Location, Revoke, SetState, State};

    use super::*;

    async fn until(mut holds: impl AsyncFnMut() -> bool) {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    #[tokio::test]
    async fn each_hold_ends_with_what_it_waits_for_and_a_follower_is_on_the_roll_until_it_stops() {
        let folder = tempfile::tempdir().unwrap();
        let ledger = Ledger::new(Location::File(folder.path().join("ledger")));
        let [never, tried, read] = [Hold::Never, Hold::UntilTried, Hold::UntilRead].map(|hold| {
            let courier = Courier::new(Config::new(TokenKey::new(&[7; 32])), None);
            let membership = Membership {
                ledger: ledger.clone(),
                backend: crate::BackendId(hold as u64),
                name: format!("{hold:?}"),
            };
            (courier.clone(), Follower::start(courier, membership, hold))
        });
        let serving = || [&never, &tried, &read].map(|it| it.0.is_serving());
        assert_eq!(serving(), [true, false, false]);
        until(async || tried.0.is_serving()).await;
        assert_eq!(serving(), [true, true, false]);

        ledger.create().await.unwrap();
        ledger.run(&SetState(State::Open)).await.unwrap();
        until(async || read.0.is_serving()).await;
        let revoke = Revoke {
            driver: "ann".into(),
            sequence: None,
            until_s: 1,
        };
        let roll = async || ledger.revoke(&revoke).await.unwrap().roll.members.len();
        until(async || roll().await == 3).await;
        read.1.stop().await;
        until(async || roll().await == 2).await;
    }
}
