//! The updates that this backend has handed to its phones, until each has a verdict.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use homing_courier::{Courier, Name, UpdateError, UpdateLabel, UpdateOutcome, Visit};
use tokio::time::{Instant, sleep, timeout_at};

use crate::agent::MAX_MISSES;
use crate::events::Events;
use crate::message::{KeptTry, Push, Since, Verdict};

/// How long all of a driver's phones get to read an update, before the dispatcher is told `unknown`.
const READ_PATIENCE: Duration = Duration::from_secs(5);
/// Between looks at whether a phone that has no room has been heard.
const GLANCE: Duration = Duration::from_millis(50);
const MAX_AWAITED_BYTES: usize = 64 << 20;

pub struct Deliveries {
    courier: Courier,
    events: Arc<Events>,
    /// Kept updates, each until its phone answers or its session ends, and watches for silence.
    unawaited: FuturesUnordered<BoxFuture<'static, Option<Settled>>>,
    awaited: FuturesUnordered<BoxFuture<'static, Try>>,
    awaited_bytes: usize,
    /// The updates that a phone has yet to answer, and the session that each went on. A retry waits
    /// for the same answer, so that an impatient dispatcher adds nothing to a slow phone's queue.
    unanswered: HashMap<(Name, UpdateLabel), (Visit, Pending)>,
}

/// An update, the session that it went on, and what came of it.
type Try = (Push, Option<(Name, Visit)>, Verdict);
type Pending = Shared<BoxFuture<'static, UpdateOutcome>>;

/// Why a try sent nothing.
enum Unsent {
    /// The phone has left too much unread. It has been nudged, to show whether it is still there.
    NoRoom,
    Because(Verdict),
}

pub enum Settled {
    Update(Push, Verdict),
    /// The update is to be delivered again, since its driver has another session here.
    Again(Push),
    Kept(Name, KeptTry, UpdateOutcome),
    /// The driver's session has fallen silent, and updates go on another.
    Moved(Name),
}

impl Deliveries {
    pub fn new(courier: Courier, events: Arc<Events>) -> Self {
        Self {
            courier,
            events,
            unawaited: FuturesUnordered::new(),
            awaited: FuturesUnordered::new(),
            awaited_bytes: 0,
            unanswered: HashMap::new(),
        }
    }

    pub fn begin(&mut self, mut push: Push) {
        self.awaited_bytes += push.weight();
        let driver = push.driver.parse().ok();
        let visit = driver
            .as_ref()
            .and_then(|driver| self.courier.visit(driver));
        // An update that has no ID found no session a moment ago.
        let (Some(driver), Some(visit), Some(label)) = (driver, visit, push.label()) else {
            return self
                .awaited
                .push(async { (push, None, Verdict::Offline) }.boxed());
        };
        let (courier, sent) = (
            self.courier.clone(),
            self.send(&driver, visit, label, &push),
        );
        let (began, patience) = (
            Instant::now(),
            READ_PATIENCE.saturating_sub(push.journey.waited),
        );
        if patience <= Courier::SILENCE {
            self.watch(&driver, visit);
        }
        let outcome = async move {
            let deadline = began + patience;
            let stays = || {
                Instant::now() < deadline
                    && courier.visit(&driver) == Some(visit)
                    && !goes_elsewhere(&courier, &driver, &push)
            };
            let verdict = match sent {
                Ok(mut pending) => loop {
                    let look_at = deadline.min(Instant::now() + Courier::SILENCE);
                    match timeout_at(look_at, &mut pending).await {
                        Ok(outcome) => break outcome.into(),
                        Err(_) if stays() => {}
                        Err(_) => break Verdict::Unknown,
                    }
                },
                Err(Unsent::NoRoom) => {
                    while courier.is_in_doubt(&driver) && stays() {
                        sleep(GLANCE).await;
                    }
                    Verdict::BackedUp
                }
                Err(Unsent::Because(verdict)) => verdict,
            };
            push.journey.waited += began.elapsed();
            (push, Some((driver, visit)), verdict)
        };
        self.awaited.push(outcome.boxed());
    }

    /// Gives `None` if it sent nothing.
    pub fn send_kept(&mut self, driver: &str, attempt: KeptTry, body: &[u8]) -> Option<()> {
        let driver = driver.parse().ok()?;
        let visit = (self.courier.visit(&driver)).filter(|&it| since(it) == attempt.session)?;
        let sent = (self.courier).send_update_on(&driver, visit, attempt.label(), body);
        self.watch(&driver, visit);
        let answer = sent.ok()?.answer();
        let settled = async move { Some(Settled::Kept(driver, attempt, answer.await?)) };
        self.unawaited.push(settled.boxed());
        Some(())
    }

    /// Notices a silence that no request will wait out.
    fn watch(&mut self, driver: &Name, visit: Visit) {
        let (name, courier) = (driver.clone(), self.courier.clone());
        self.unawaited.push(Box::pin(async move {
            sleep(Courier::SILENCE).await;
            (courier.visit(&name) != Some(visit)).then_some(Settled::Moved(name))
        }));
        let (name, courier, events) = (driver.clone(), self.courier.clone(), self.events.clone());
        self.unawaited.push(Box::pin(async move {
            sleep(READ_PATIENCE).await;
            events.announce_silence(&courier, &name);
            None
        }));
    }

    /// The next update to be settled, or `None` if none is awaited.
    pub async fn settled(&mut self) -> Option<Settled> {
        let mut unawaited = self.unawaited.by_ref().filter_map(std::future::ready);
        let (mut push, tried, verdict) = tokio::select! {
            biased;
            Some(tried) = self.awaited.next() => tried,
            Some(settled) = unawaited.next() => return Some(settled),
            else => return None,
        };
        self.awaited_bytes -= push.weight();
        let Some(((driver, tried), label)) = tried.zip(push.label()) else {
            return Some(Settled::Update(push, verdict));
        };
        let key = (driver, label);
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
        label: UpdateLabel,
        push: &Push,
    ) -> Result<Pending, Unsent> {
        if self.awaited_bytes > MAX_AWAITED_BYTES
            || push.session.is_some_and(|it| it != since(visit))
            || goes_elsewhere(&self.courier, driver, push)
        {
            return Err(Unsent::Because(Verdict::BackedUp));
        }
        let key = (driver.clone(), label);
        if let Some((_, pending)) = self.unanswered.get(&key).filter(|it| it.0 == visit) {
            return Ok(pending.clone());
        }
        let sent = self
            .courier
            .send_update_on(driver, visit, label, &push.body);
        let sent = sent.map_err(|error| match error {
            UpdateError::NoSession => Unsent::Because(Verdict::Offline),
            UpdateError::Backlog => Unsent::NoRoom,
            UpdateError::TooLarge => Unsent::Because(Verdict::Invalid),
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
