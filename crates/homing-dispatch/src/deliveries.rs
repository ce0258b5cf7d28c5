//! The updates that this backend has handed to its phones, until each has a verdict.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use homing_courier::{Courier, Name, UpdateError, UpdateId, UpdateOutcome, Visit};
use homing_ledger::KeptId;
use tokio::time::timeout;

use crate::agent::MAX_MISSES;
use crate::events::Events;
use crate::message::{Purpose, Push, Since, Verdict, update_id};

/// How long a phone gets to read an update before the dispatcher is told `unknown`.
const READ_PATIENCE: Duration = Duration::from_secs(5);
const MAX_AWAITED_BYTES: usize = 64 << 20;

pub struct Deliveries {
    courier: Courier,
    events: Arc<Events>,
    /// Kept updates, each until its phone answers or its session ends.
    kept: FuturesUnordered<BoxFuture<'static, Option<(Name, KeptId)>>>,
    awaited: FuturesUnordered<BoxFuture<'static, Try>>,
    awaited_bytes: usize,
    /// The updates that a phone has yet to answer, and the session that each went on. A retry waits
    /// for the same answer, so that an impatient dispatcher adds nothing to a slow phone's queue.
    unanswered: HashMap<(Name, UpdateId), (Visit, Pending)>,
}

/// An update, the session that it went on, and what came of it.
type Try = (Push, Option<(Name, Visit)>, Verdict);
type Pending = Shared<BoxFuture<'static, UpdateOutcome>>;

pub enum Settled {
    Update(Push, Verdict),
    /// The update is to be delivered again, since its driver has another session here.
    Again(Push),
    Kept(Name, KeptId),
}

impl Deliveries {
    pub fn new(courier: Courier, events: Arc<Events>) -> Self {
        Self {
            courier,
            events,
            kept: FuturesUnordered::new(),
            awaited: FuturesUnordered::new(),
            awaited_bytes: 0,
            unanswered: HashMap::new(),
        }
    }

    pub fn begin(&mut self, push: Push) {
        self.awaited_bytes += push.weight();
        let driver = push.driver.parse().ok();
        let visit = driver
            .as_ref()
            .and_then(|driver| self.courier.visit(driver));
        // An update that has no ID found no session a moment ago.
        let (Some(driver), Some(visit), Some(id)) = (driver, visit, push.id()) else {
            return self
                .awaited
                .push(async { (push, None, Verdict::Offline) }.boxed());
        };
        let (courier, sent) = (self.courier.clone(), self.send(&driver, visit, id, &push));
        let outcome = async move {
            let mut pending = match sent {
                Ok(pending) => pending,
                Err(verdict) => return (push, Some((driver, visit)), verdict),
            };
            let mut outcome = timeout(Courier::SILENCE, &mut pending).await;
            if outcome.is_err()
                && courier.visit(&driver) == Some(visit)
                && !goes_elsewhere(&courier, &driver, &push)
            {
                // One that was sent before has waited out a silence already.
                let waited = Courier::SILENCE * (1 + u32::from(push.sent));
                outcome = timeout(READ_PATIENCE - waited, pending).await;
            }
            let verdict = outcome.map_or(Verdict::Unknown, Verdict::from);
            (push, Some((driver, visit)), verdict)
        };
        self.awaited.push(outcome.boxed());
    }

    /// Gives `None` if it sent nothing.
    pub fn send_kept(
        &mut self,
        driver: &str,
        session: Since,
        id: KeptId,
        body: &[u8],
    ) -> Option<()> {
        let (driver, courier, events) = (
            driver.parse().ok()?,
            self.courier.clone(),
            self.events.clone(),
        );
        let visit = courier.visit(&driver).filter(|&it| since(it) == session)?;
        let pending = courier
            .send_update_on(&driver, visit, update_id(id), true, body)
            .ok()?;
        self.kept.push(Box::pin(async move {
            let mut answer = pin!(pending.answer());
            if let Ok(answer) = timeout(READ_PATIENCE, &mut answer).await {
                return answer.map(|_| (driver, id));
            }
            events.announce_silence(&courier, &driver);
            answer.await.map(|_| (driver, id))
        }));
        Some(())
    }

    /// The next update to be settled, or `None` if none is awaited.
    pub async fn settled(&mut self) -> Option<Settled> {
        let mut kept = self.kept.by_ref().filter_map(std::future::ready);
        let (mut push, tried, verdict) = tokio::select! {
            biased;
            Some(tried) = self.awaited.next() => tried,
            Some((driver, id)) = kept.next() => return Some(Settled::Kept(driver, id)),
            else => return None,
        };
        self.awaited_bytes -= push.weight();
        let Some(((driver, tried), id)) = tried.zip(push.id()) else {
            return Some(Settled::Update(push, verdict));
        };
        let key = (driver, id);
        self.unanswered.remove(&key);
        if let Verdict::Unknown | Verdict::BackedUp = verdict
            && let Some(visit) = self.courier.visit(&key.0)
        {
            if visit != tried && push.misses < MAX_MISSES {
                push.misses += 1;
                push.sent |= verdict == Verdict::Unknown;
                return Some(Settled::Again(push));
            }
            self.events.announce_silence(&self.courier, &key.0);
            // A phone that is heard keeps its updates, however slowly it reads them.
            if !self.courier.is_silent(&key.0) {
                push.others.clear();
                push.direct &= verdict == Verdict::BackedUp;
            }
        }
        Some(Settled::Update(push, verdict))
    }

    fn send(
        &mut self,
        driver: &Name,
        visit: Visit,
        id: UpdateId,
        push: &Push,
    ) -> Result<Pending, Verdict> {
        if self.awaited_bytes > MAX_AWAITED_BYTES
            || push.session.is_some_and(|it| it != since(visit))
            || goes_elsewhere(&self.courier, driver, push)
        {
            return Err(Verdict::BackedUp);
        }
        let key = (driver.clone(), id);
        if let Some((_, pending)) = self.unanswered.get(&key).filter(|it| it.0 == visit) {
            return Ok(pending.clone());
        }
        let is_kept = matches!(push.purpose, Purpose::KeptUpdate { .. });
        let sent = self
            .courier
            .send_update_on(driver, visit, id, is_kept, &push.body);
        let sent = sent.map_err(|error| match error {
            UpdateError::NoSession => Verdict::Offline,
            UpdateError::Backlog => Verdict::BackedUp,
            UpdateError::TooLarge => Verdict::Invalid,
        });
        let pending = sent?.boxed().shared();
        self.unanswered.insert(key, (visit, pending.clone()));
        Ok(pending)
    }
}

/// Whether the driver is silent here, and another backend may have a session that is not.
fn goes_elsewhere(courier: &Courier, driver: &Name, push: &Push) -> bool {
    (push.direct || !push.others.is_empty()) && courier.is_silent(driver)
}

pub fn since(visit: Visit) -> Since {
    Since {
        micros: visit.since_us,
        origin: visit.origin.map(|origin| (origin.instance, origin.session)),
    }
}
