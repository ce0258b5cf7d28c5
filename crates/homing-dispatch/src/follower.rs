//! The lease of a backend that has no NATS, and so only the ledger to learn revocations from.

use std::sync::Arc;

use homing_courier::{Courier, Permit};
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

use crate::lease::{Lease, Outcome};
use crate::queries::{Membership, Queries, enforce, permit};

/// What sessions wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// The ledger's revocations.
    UntilRead,
    /// Nothing, as in a load test that may have no ledger.
    Never,
}

/// Keeps a backend on the roll, and enforces the ledger's revocations. Clones share it.
#[derive(Clone)]
pub struct Follower {
    membership: Membership,
    gate: Arc<Mutex<Gate>>,
    task: AbortHandle,
}

struct Gate {
    courier: Courier,
    hold: Hold,
    /// What the lease allows.
    permit: Permit,
}

impl Gate {
    fn apply(&self) {
        self.courier.set_permit(match self.hold {
            Hold::UntilRead => self.permit,
            Hold::Never => Permit::Unlimited,
        });
    }
}

impl Follower {
    /// It needs a Tokio runtime.
    pub fn start(courier: Courier, membership: Membership, hold: Hold) -> Self {
        let lease = Lease::new(
            membership.backend,
            membership.name.clone(),
            membership.term,
            false,
        );
        Self::with_lease(courier, membership, hold, lease)
    }

    /// For a courier that only [guards](Courier::guard) gateways' sessions. A revocation waits for
    /// such a backend, but nobody looks for a driver there.
    pub fn of_gateway(courier: Courier, membership: Membership) -> Self {
        let lease = Lease::of_gateway(membership.backend, membership.name.clone(), membership.term);
        Self::with_lease(courier, membership, Hold::UntilRead, lease)
    }

    fn with_lease(courier: Courier, membership: Membership, hold: Hold, mut lease: Lease) -> Self {
        let (mut queries, started) = (Queries::new(&membership), Instant::now());
        let gate = Gate {
            courier: courier.clone(),
            hold,
            permit: Permit::Pending,
        };
        gate.apply();
        let gate = Arc::new(Mutex::new(gate));
        let moved = Arc::clone(&gate);
        let task = tokio::spawn(async move {
            loop {
                while let Some(query) = lease.poll(started.elapsed()) {
                    queries.begin(query);
                }
                let due = lease.deadline();
                let outcome = tokio::select! {
                    outcome @ Some(_) = queries.next() => outcome,
                    () = sleep_until(started + due.unwrap_or_default()), if due.is_some() => None,
                    // The runtime is ending, and has dropped the renewal.
                    else => return,
                };
                let now = started.elapsed();
                let news = match outcome {
                    Some(Outcome::Renewed(renewed)) => lease.renewed(now, renewed).to_enforce,
                    Some(Outcome::Mended(revoked)) => Vec::from_iter(lease.mended(now, revoked)),
                    _ => Vec::new(),
                };
                news.iter().for_each(|it| enforce(&courier, it));
                courier.set_lease(lease.number().unwrap_or(0));
                let mut gate = moved.lock();
                gate.permit = permit(&lease, started);
                gate.apply();
            }
        });
        Self {
            membership,
            gate,
            task: task.abort_handle(),
        }
    }

    /// Applies at once, to open sessions too.
    pub fn set_hold(&self, hold: Hold) {
        let mut gate = self.gate.lock();
        gate.hold = hold;
        gate.apply();
    }

    /// Gives up the lease, within a second. Call it once every session is closed.
    pub async fn stop(&self) {
        self.membership.say_goodbye(false).await;
        self.task.abort();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use homing_courier::{Config, TokenKey};
    use homing_ledger::{Ledger, Location, Renew, Roll, SetState, State};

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
        let [never, read] = [Hold::Never, Hold::UntilRead].map(|hold| {
            let courier = Courier::new(Config::new(TokenKey::new(&[7; 32])), None);
            let membership = Membership {
                ledger: ledger.clone(),
                backend: crate::BackendId(hold as u64),
                name: format!("{hold:?}"),
                term: Duration::from_secs(300),
                on_signers: Arc::new(|_, _| {}),
            };
            (courier.clone(), Follower::start(courier, membership, hold))
        });
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert!(never.0.admits() && !read.0.admits());

        ledger.create().await.unwrap();
        ledger.run(&SetState(State::Open)).await.unwrap();
        until(async || read.0.admits()).await;
        let roll = async || {
            let (mut roll, reader) = (
                Roll::default(),
                Renew {
                    backend: 9,
                    ..Renew::default()
                },
            );
            assert!(roll.apply(&ledger.run(&reader).await.unwrap().roll));
            roll.members.len() - 1
        };
        until(async || roll().await == 2).await;
        read.1.stop().await;
        until(async || roll().await == 1).await;
    }
}
