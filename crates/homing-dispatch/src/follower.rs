//! The lease of a backend that has no NATS, and so only the ledger to learn revocations from.

use std::sync::Arc;
use std::time::Duration;

use homing_courier::Courier;
use parking_lot::Mutex;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep_until};

use crate::lease::{Lease, Outcome};
use crate::queries::{Membership, Queries, enforce};

/// The longest time between looks at what the balancers say.
const LOOK: Duration = Duration::from_millis(100);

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

/// Until when the courier may serve drivers under each kind of hold.
struct Gate {
    courier: Courier,
    hold: Hold,
    once_read: Instant,
    in_touch_until: Instant,
}

impl Gate {
    fn apply(&self) {
        let limit = |until| (self.hold == Hold::UntilRead).then_some(until);
        self.courier.serve_until(limit(self.once_read));
        self.courier.set_in_touch_until(limit(self.in_touch_until));
    }
}

impl Follower {
    /// It needs a Tokio runtime.
    pub fn start(courier: Courier, membership: Membership, hold: Hold) -> Self {
        let lease = Lease::new(membership.backend, membership.name.clone(), false);
        Self::with_lease(courier, membership, hold, lease)
    }

    /// For a courier that only [guards](Courier::guard) gateways' sessions. A revocation waits for
    /// such a backend, but nobody looks for a driver there.
    pub fn of_gateway(courier: Courier, membership: Membership) -> Self {
        let lease = Lease::of_gateway(membership.backend, membership.name.clone());
        Self::with_lease(courier, membership, Hold::UntilRead, lease)
    }

    fn with_lease(courier: Courier, membership: Membership, hold: Hold, mut lease: Lease) -> Self {
        let (mut queries, started) = (Queries::new(membership.ledger.clone()), Instant::now());
        let gate = Gate {
            courier: courier.clone(),
            hold,
            once_read: started,
            in_touch_until: started,
        };
        gate.apply();
        let gate = Arc::new(Mutex::new(gate));
        let moved = Arc::clone(&gate);
        let task = tokio::spawn(async move {
            loop {
                while let Some(query) = lease.poll(started.elapsed()) {
                    queries.begin(query);
                }
                let look_at = started.elapsed() + LOOK;
                let due = lease.deadline().map_or(look_at, |it| it.min(look_at));
                let outcome = tokio::select! {
                    outcome @ Some(_) = queries.next() => outcome,
                    () = sleep_until(started + due) => None,
                };
                let now = started.elapsed();
                lease.hear_balancers(now, courier.ledger_unread_for());
                let news = match outcome {
                    Some(Outcome::Renewed(renewed)) => lease.renewed(now, renewed).to_enforce,
                    Some(Outcome::Mended(revoked)) => Vec::from_iter(lease.mended(now, revoked)),
                    _ => Vec::new(),
                };
                news.iter().for_each(|it| enforce(&courier, it));
                courier.set_lease(lease.number_for_events());
                if let Some(at) = lease.prompt_read_at() {
                    courier.note_ledger_read(started + at);
                }
                let mut gate = moved.lock();
                gate.once_read = started + lease.serves_until();
                gate.in_touch_until = started + lease.in_touch_until();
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
            };
            (courier.clone(), Follower::start(courier, membership, hold))
        });
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert!(never.0.is_serving() && !read.0.is_serving());

        ledger.create().await.unwrap();
        ledger.run(&SetState(State::Open)).await.unwrap();
        until(async || read.0.is_serving()).await;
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
