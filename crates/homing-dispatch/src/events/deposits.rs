//! Keeps copies in the ledger of the arrivals and departures that NATS is slow to take, and publishes
//! those that other backends have left there. `journal/speaking-through-the-lease.md` gives the reasons.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use homing_ledger::{ChangeDeposits, Deposit, Ledger, ReadAbandoned};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use super::message::{Kind, Message};
use super::{Events, Source};
use crate::message::BackendId;

/// With a look every [`LOOK`], an event's copy is on its way within a second.
const WAIT: Duration = Duration::from_millis(750);
const LOOK: Duration = Duration::from_millis(250);
/// How often a leader looks for deposits whose `gone` a backend of cf46680e has announced without them.
const SWEEP: Duration = Duration::from_secs(2);
/// The most rows that one transaction adds, removes or reads.
const BATCH: usize = 500;

/// This backend's arrivals and departures that NATS has yet to take. It does no I/O.
#[derive(Default)]
pub struct Owed {
    /// Those that the ledger is not known to have, by their numbers, with when each happened.
    uncopied: BTreeMap<u64, (Duration, Kind, Arc<[u8]>)>,
    count: usize,
    last: u64,
    /// The ledger may have any up to this one.
    tried: u64,
    /// Those of them that NATS has since taken.
    stale: Vec<u64>,
}

impl Owed {
    /// Gives the number for [`Self::settle`].
    pub fn add(&mut self, now: Duration, message: &Message) -> u64 {
        (self.count, self.last) = (self.count + 1, self.last + 1);
        (self.uncopied).insert(self.last, (now, message.kind, message.body.clone()));
        self.last
    }

    pub fn settle(&mut self, number: u64) {
        self.count -= 1;
        self.uncopied.remove(&number);
        self.stale.extend((number <= self.tried).then_some(number));
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// How many would be lost with this backend.
    pub fn uncopied(&self) -> usize {
        self.uncopied.len()
    }

    /// What to ask of the ledger next. Nothing is added while many wait to be removed, which bounds both.
    fn plan(&mut self, now: Duration, backend: u64) -> ChangeDeposits {
        let due = self.uncopied.iter().take_while(|it| now >= it.1.0 + WAIT);
        let due = due.take(if self.stale.len() < BATCH { BATCH } else { 0 });
        let add = Vec::from_iter(due.map(|(&number, (_, kind, body))| Deposit {
            backend,
            number,
            kind: kind.name().into(),
            body: body.to_vec(),
        }));
        self.tried = self.tried.max(add.last().map_or(0, |it| it.number));
        let remove = self.stale.iter().take(BATCH).map(|&it| (backend, it));
        let remove = remove.collect();
        ChangeDeposits { add, remove }
    }

    /// The ledger has committed the latest plan.
    fn committed(&mut self, change: &ChangeDeposits) {
        self.stale.drain(..change.remove.len());
        (change.add.iter()).for_each(|it| _ = self.uncopied.remove(&it.number));
    }
}

impl Events {
    pub async fn keep_deposits(self: Arc<Self>, ledger: Ledger) {
        loop {
            let change = self.state.lock().owed.plan(self.now(), self.backend.0);
            if change != ChangeDeposits::default() && ledger.run(&change).await.is_ok() {
                self.state.lock().owed.committed(&change);
                if change.add.len().max(change.remove.len()) == BATCH {
                    continue;
                }
            }
            sleep(LOOK).await;
        }
    }

    /// Publishes what ended leases have left, a batch at a time, and then each one's `gone`.
    pub async fn publish_abandoned(self: Arc<Self>, ledger: Ledger, is_leader: impl Fn() -> bool) {
        let (mut ends, mut batch) = (Vec::new(), ChangeDeposits::default());
        loop {
            let pause = if ends.is_empty() { SWEEP } else { LOOK };
            _ = timeout(pause, self.relayed.notified()).await;
            ends.append(&mut self.state.lock().ends);
            let is_published = self.state.lock().relaying == 0;
            if is_published && !batch.remove.is_empty() && ledger.run(&batch).await.is_ok() {
                batch.remove.clear();
            }
            let limit = (BATCH * usize::from(batch.remove.is_empty())) as u64;
            if ends.is_empty() && (limit == 0 || !is_leader()) {
                continue;
            }
            let Ok(abandoned) = ledger.run(&ReadAbandoned { limit }).await else {
                continue;
            };
            for end in ends.extract_if(.., |it| !abandoned.backends.contains(&it.backend)) {
                self.announce_gone(&end);
            }
            for deposit in abandoned.deposits {
                batch.remove.push((deposit.backend, deposit.number));
                if let Some(message) = restore(deposit) {
                    self.state.lock().relaying += 1;
                    self.add(message, Source::Deposit);
                }
            }
        }
    }
}

/// The event as its own backend would have published it, so that a stream drops a repeat.
fn restore(deposit: Deposit) -> Option<Message> {
    let kinds = [Kind::Arrived, Kind::Departed];
    let kind = kinds.into_iter().find(|it| it.name() == deposit.kind)?;
    let body: Value = serde_json::from_slice(&deposit.body).ok()?;
    let id = super::event_id(BackendId(deposit.backend), kind, body["number"].as_u64()?);
    let driver = body["driver"].as_str()?.parse().ok()?;
    Some(Message::new(kind, driver, id, deposit.body.into()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use homing_ledger::{Goodbye, LedgerId, Model};

    use super::*;

    /// Events come and are settled while changes are under way, and a change may fail before or after its commit.
    #[test]
    fn the_ledger_comes_to_hold_exactly_the_events_that_still_wait() {
        let event = Message::new(Kind::Arrived, "ann".parse().unwrap(), "", [].into());
        for seed in 0..20 {
            let (mut dice, mut owed) = (fastrand::Rng::with_seed(seed), Owed::default());
            let (mut ledger, mut waiting) = (Model::open(LedgerId([1; 16]), ""), BTreeSet::new());
            for step in 0..80 {
                let (now, is_stormy) = (LOOK * step, step < 60);
                let change = owed.plan(now, 7);
                for _ in 0..dice.u32(..200) * u32::from(is_stormy) {
                    match dice.choice(waiting.iter().take(900).copied().collect::<Vec<_>>()) {
                        Some(number) if dice.u8(..5) < 2 => {
                            waiting.remove(&number);
                            owed.settle(number);
                        }
                        _ => _ = waiting.insert(owed.add(now, &event)),
                    }
                }
                let fate = if is_stormy { dice.u8(..3) } else { 2 };
                if fate > 0 {
                    ledger.run(0, &change);
                }
                if fate > 1 {
                    owed.committed(&change);
                }
            }
            assert_eq!((owed.count(), owed.uncopied()), (waiting.len(), 0));
            let goodbye = |owes_events| Goodbye {
                backend: 7,
                owes_events,
            };
            ledger.run(0, &goodbye(true));
            let left = ledger.run(0, &ReadAbandoned { limit: 1 << 20 }).deposits;
            assert!(left.iter().map(|it| it.number).eq(waiting), "seed {seed}");
            ledger.run(0, &goodbye(false));
            assert_eq!(
                ledger.run(0, &ReadAbandoned { limit: 1 }),
                Default::default()
            );
        }
    }
}
