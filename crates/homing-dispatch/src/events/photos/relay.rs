//! Moves one part's events from the ledger to the queue, while it is this backend's turn.

use std::time::Duration;

use homing_ledger::{Error, EventCursor, EventPage, NumberEvents, ReadEvents};
use tokio::time::{Instant, sleep, timeout};

use super::mark::{Mark, Watch, has_work};
use super::{Parts, message, split};
use crate::events::message::Class;
use crate::events::{Events, Source};

/// How often each other backend looks at the relay's progress.
const WATCH_EVERY: Duration = Duration::from_secs(1);
/// How often the relay looks for events. After a second with none, it looks five times less often.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How often it records its progress. Its successor repeats what was published since.
const MARK_EVERY: Duration = Duration::from_millis(200);
/// A page and a mark take two commits, so this keeps up with the target while a commit takes under half a second.
pub(super) const PAGE: u64 = 8192;

/// Returns once the backend is finishing, and has no more to do here.
pub async fn run(events: &Events, ledger: &impl Parts, part: usize, is_joined: impl Fn() -> bool) {
    let relay = Relay {
        events,
        ledger,
        part,
    };
    let mut watch = Watch::default();
    loop {
        let is_finishing = *events.finishing.borrow();
        let may_relay = || events.client.is_connected() && is_joined();
        match relay.read(0, 0).await.map(|it| it.cursor) {
            Ok(cursor) => {
                let is_turn = watch.sees(events.now(), &cursor, events.backend);
                if is_turn && may_relay() {
                    let is_done = relay.take_turn(cursor, may_relay).await;
                    events.withdraw_photos(part);
                    if is_done {
                        return;
                    }
                } else if is_finishing && !(is_turn && has_work(&cursor)) {
                    return;
                }
            }
            // The events are safe, and whoever next reaches the ledger publishes them.
            Err(_) if is_finishing => return,
            Err(_) => watch = Watch::default(),
        }
        // A backend that has just started or lost NATS looks as soon as it could take a turn.
        let (until, could_relay) = (Instant::now() + WATCH_EVERY, may_relay());
        while Instant::now() < until
            && (could_relay || !may_relay())
            && is_finishing == *events.finishing.borrow()
        {
            sleep(LOOK_EVERY * 5).await;
        }
    }
}

struct Relay<'a, L> {
    events: &'a Events,
    ledger: &'a L,
    part: usize,
}

/// What a relay knows beyond the ledger's copy of its mark.
struct Turn {
    mark: Mark,
    epoch: u64,
    /// The unpublished events up to this one are in the queue.
    queued: u64,
    /// More are likely to have come.
    is_busy: bool,
    busy_at: Instant,
    marked_at: Instant,
    /// The last event that a backend which is finishing waits for.
    last_owed: Option<u64>,
    /// When it last found that earlier events of its drivers wait in another part.
    waits_since: Option<Instant>,
}

enum Step {
    Again,
    Wait,
    /// The turn is over.
    End,
    /// It is over, and the backend may stop.
    Finish,
}

impl<L: Parts> Relay<'_, L> {
    /// Says whether the backend has finished.
    async fn take_turn(&self, cursor: EventCursor, may_relay: impl Fn() -> bool) -> bool {
        let mut mark = Mark::of(&cursor);
        mark.take_over(self.events.backend);
        if self.write(&mark, &cursor).await != Ok(true) {
            return false;
        }
        tracing::info!(part = self.part, "publishing photos' events");
        let mut turn = Turn {
            queued: mark.published(),
            mark,
            epoch: cursor.epoch,
            is_busy: true,
            busy_at: Instant::now(),
            marked_at: Instant::now(),
            last_owed: None,
            waits_since: match cursor.published {
                0 => self.must_wait().await,
                _ => None,
            },
        };
        loop {
            let began = Instant::now();
            let pause = match self.step(&mut turn, may_relay()).await {
                Ok(Step::Again) => continue,
                Ok(Step::Wait) if turn.busy_at.elapsed() < WATCH_EVERY => LOOK_EVERY,
                Ok(Step::End) => return false,
                Ok(Step::Finish) => return true,
                Err(_) if *self.events.finishing.borrow() => return true,
                Ok(Step::Wait) | Err(_) => LOOK_EVERY * 5,
            };
            sleep(LOOK_EVERY.saturating_sub(began.elapsed())).await;
            _ = timeout(pause - LOOK_EVERY, self.events.receipted.notified()).await;
        }
    }

    async fn step(&self, turn: &mut Turn, may_relay: bool) -> Result<Step, Error> {
        let is_finishing = *self.events.finishing.borrow();
        if turn
            .waits_since
            .is_some_and(|it| it.elapsed() >= WATCH_EVERY)
        {
            turn.waits_since = self.must_wait().await;
        }
        if turn.waits_since.is_some() && is_finishing {
            turn.last_owed = Some(0);
        }
        let has_room = self.events.room(Class::Photos) > 0 && turn.waits_since.is_none();
        let after = turn.mark.skip_published(turn.queued);
        let limit = PAGE * u64::from(has_room);
        let both = (NumberEvents { limit }, ReadEvents { after, limit });
        let EventPage { mut events, cursor } = match turn.is_busy && has_room {
            true => self.ledger.run_on(self.part, &both).await?.1,
            false => self.read(after, limit).await?,
        };
        let stored = Mark::of(&cursor);
        if stored.relay != turn.mark.relay || cursor.epoch != turn.epoch || cursor.numbered < after
        {
            return Ok(Step::End);
        }

        split::complete(self.ledger, self.part, &mut events).await?;
        for event in &events {
            turn.queued = event.number;
            if turn.mark.is_published(event.number) {
                continue;
            }
            match message(self.part, event) {
                Some(message) => self
                    .events
                    .add(message, Source::Ledger(self.part, event.number)),
                None => {
                    tracing::error!(seq = event.number, "a photo's event names no driver");
                    turn.mark.publish(event.number);
                }
            }
        }
        let was_busy = std::mem::replace(&mut turn.is_busy, cursor.pending || !events.is_empty());
        if !events.is_empty() {
            turn.busy_at = Instant::now();
        }
        for number in self.events.take_published(self.part) {
            turn.mark.publish(number);
        }

        if is_finishing && (was_busy || !cursor.pending) {
            turn.last_owed.get_or_insert(cursor.numbered);
        }
        let is_done = (turn.last_owed).is_some_and(|it| it <= turn.mark.published());
        if is_done || !may_relay {
            let mut mark = turn.mark.clone();
            mark.relay = None;
            self.write(&mark, &cursor).await?;
            return Ok(if is_done { Step::Finish } else { Step::End });
        }
        if turn.mark != stored && turn.marked_at.elapsed() >= MARK_EVERY {
            turn.marked_at = Instant::now();
            self.write(&turn.mark, &cursor).await?;
        }
        let has_more = events.len() as u64 == PAGE || cursor.pending && !was_busy;
        Ok(if has_more { Step::Again } else { Step::Wait })
    }

    async fn must_wait(&self) -> Option<Instant> {
        (split::must_wait(self.ledger, self.part).await != Ok(false)).then(Instant::now)
    }

    async fn read(&self, after: u64, limit: u64) -> Result<EventPage, Error> {
        let read = ReadEvents { after, limit };
        self.ledger.run_on(self.part, &read).await
    }

    async fn write(&self, mark: &Mark, cursor: &EventCursor) -> Result<bool, Error> {
        self.ledger.run_on(self.part, &mark.replace(cursor)).await
    }
}
