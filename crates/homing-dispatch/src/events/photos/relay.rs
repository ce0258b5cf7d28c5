//! Moves one part's events from the ledger to the queue, while it is this backend's turn.

use std::collections::HashMap;
use std::time::Duration;

use homing_courier::Name;
use homing_ledger::{Error, Event, EventCursor, EventPage, NumberEvents, ReadEvents};
use tokio::time::{Instant, sleep, timeout};

use super::mark::{BEAT, Mark, RelayMonitor, has_work};
use super::places::Places;
use super::{PAGE, PAGE_BYTES, Parts, message, split};
use crate::events::message::{Class, Kind};
use crate::events::{Events, Source};

/// How often each other backend looks at the relay's progress.
const WATCH_EVERY: Duration = Duration::from_secs(1);
/// How often the relay looks for events. After a second with none, it looks five times less often.
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How often it records its progress. Its successor repeats what was published since.
const MARK_EVERY: Duration = Duration::from_millis(200);
/// How long a driver's stuck events stay out of a queue that needed their room.
const REST: Duration = Duration::from_secs(10);

/// Returns once the backend is finishing, and has no more to do here.
pub async fn run(events: &Events, ledger: &impl Parts, part: usize, is_joined: impl Fn() -> bool) {
    let relay = Relay {
        events,
        ledger,
        part,
    };
    let mut watch = RelayMonitor::default();
    loop {
        let is_finishing = *events.finishing.borrow();
        let may_relay = || events.client.is_connected() && is_joined();
        match relay.cursor().await {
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
            Err(_) => watch = RelayMonitor::default(),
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
    places: Places,
    /// Until when each driver rests who is behind for being stuck.
    rests: HashMap<Name, Instant>,
    /// Up to this number, events that found no room have been passed on to be shown early.
    shown: u64,
    /// How many events the next page may have.
    limit: u64,
    /// More are likely to have come.
    is_busy: bool,
    busy_at: Instant,
    marked_at: Instant,
    /// The last event that a backend which is finishing waits for.
    last_owed: Option<u64>,
    /// When it last found that earlier events of its drivers wait in another part.
    waits_since: Option<Instant>,
}

impl Turn {
    /// Whether the ledger is still the one in which this was a place.
    fn fits(&self, place: u64, cursor: &EventCursor) -> bool {
        cursor.epoch == self.epoch && cursor.numbered >= self.mark.skip_published(place)
    }

    fn unpublished<'a>(&mut self, page: &'a EventPage) -> Vec<(u64, Name, &'a Event)> {
        let mut events = Vec::new();
        for event in &page.events {
            match event.driver.parse() {
                _ if self.mark.is_published(event.number) => {}
                Ok(driver) => events.push((event.number, driver, event)),
                Err(_) => {
                    tracing::error!(seq = event.number, "a photo's event names no driver");
                    self.mark.publish(event.number);
                }
            }
        }
        events
    }
}

fn end(page: &EventPage) -> u64 {
    page.events
        .last()
        .map_or(page.cursor.numbered, |it| it.number)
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
            places: Places::at(mark.published()),
            rests: HashMap::new(),
            shown: mark.shown,
            limit: PAGE,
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
        self.make_room(turn);
        let may_queue = self.events.room(Class::Photos) > 0 && turn.waits_since.is_none();
        let front = turn.places.front;
        let page = self.page(turn, front, may_queue, turn.is_busy).await?;
        let (cursor, stored) = (page.cursor.clone(), Mark::of(&page.cursor));
        if stored.relay != turn.mark.relay || !turn.fits(front, &cursor) {
            return Ok(Step::End);
        }
        let was_busy =
            std::mem::replace(&mut turn.is_busy, cursor.pending || !page.events.is_empty());
        if turn.is_busy {
            turn.busy_at = Instant::now();
        }
        if may_queue {
            self.queue(turn, front, &page);
        }
        if turn.waits_since.is_none() && turn.places.rear() < cursor.numbered {
            self.catch_up(turn).await?;
            self.show_early(turn, cursor.numbered).await?;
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
        if page.has_more() {
            turn.mark.read = turn.places.front;
        }
        let age = turn.marked_at.elapsed();
        if turn.mark != stored && age >= MARK_EVERY
            || turn.mark.is_idle() && has_work(&cursor) && age >= BEAT
        {
            turn.marked_at = Instant::now();
            self.write(&turn.mark, &cursor).await?;
        }
        let has_more = page.has_more() || cursor.pending && !was_busy;
        Ok(if has_more { Step::Again } else { Step::Wait })
    }

    /// Reads on from a place, or only the cursor.
    async fn page(
        &self,
        turn: &mut Turn,
        place: u64,
        reads: bool,
        numbers: bool,
    ) -> Result<EventPage, Error> {
        let (after, limit) = (
            turn.mark.skip_published(place),
            turn.limit * u64::from(reads),
        );
        let read = ReadEvents { after, limit }.within(PAGE_BYTES);
        let page = match numbers {
            true => (self
                .ledger
                .run_on(self.part, &(NumberEvents { limit: PAGE }, read))
                .await)
                .map(|it| it.1),
            false => self.ledger.run_on(self.part, &read).await,
        };
        turn.limit = match &page {
            // It may have been too much for the link.
            Err(_) => turn.limit.div_ceil(8),
            Ok(page) if page.has_more() => PAGE.min(2 * page.events.len() as u64),
            Ok(_) => PAGE.min(2 * turn.limit),
        };
        let mut page = page?;
        self.events.see_cursor(self.part, &page.cursor);
        split::complete(self.ledger, self.part, &mut page.events).await?;
        Ok(page)
    }

    fn queue(&self, turn: &mut Turn, place: u64, page: &EventPage) {
        let unpublished = turn.unpublished(page);
        turn.places
            .advance((place, end(page)), unpublished, |driver, event| {
                let has_room = turn.rests.get(&driver) < Some(&Instant::now())
                    && self.events.state.lock().queue.has_room_for_photo(&driver);
                if has_room {
                    turn.rests.remove(&driver);
                    let source = Source::Ledger(self.part, event.number);
                    self.events.add(message(self.part, driver, event), source);
                }
                has_room
            });
    }

    /// Any number of drivers may be stuck, so a crowded queue leaves their events to the ledger.
    fn make_room(&self, turn: &mut Turn) {
        let queue = &mut self.events.state.lock().queue;
        if queue.room(Class::Photos) > Class::Photos.limit_bytes() / 8 {
            return;
        }
        let is_own = |it: &Source| matches!(*it, Source::Ledger(part, _) if part == self.part);
        for (driver, first) in queue.withdraw_stuck(is_own) {
            if let Source::Ledger(_, number) = first {
                turn.places.behind.insert(driver.clone(), number - 1);
                turn.rests.insert(driver, Instant::now() + REST);
            }
        }
    }

    /// Reads a page for the hindmost driver whose line has emptied. Those who were stuck come last, in turn.
    async fn catch_up(&self, turn: &mut Turn) -> Result<(), Error> {
        let place = {
            let queue = &self.events.state.lock().queue;
            let is_due = |it| queue.room(Class::Photos) > 0 && !queue.has_line(Class::Photos, it);
            turn.places
                .behind
                .iter()
                .filter(|it| is_due(it.0))
                .map(|(driver, &place)| (turn.rests.get(driver).copied(), place))
                .min()
        };
        if let Some((_, place)) = place.filter(|it| it.0 < Some(Instant::now())) {
            let page = self.page(turn, place, true, false).await?;
            if turn.fits(turn.places.front, &page.cursor) {
                self.queue(turn, place, &page);
                turn.busy_at = Instant::now();
            }
        }
        Ok(())
    }

    /// While the stream is late, gives subscribers a page of the events that found no room.
    async fn show_early(&self, turn: &mut Turn, numbered: u64) -> Result<(), Error> {
        if !self.events.state.lock().queue.wants_shown(Kind::Photo) {
            return Ok(());
        }
        turn.mark.shown = turn.shown;
        let from = turn.shown.max(turn.places.rear());
        let to = match self.events.room(Class::Photos) {
            0 => numbered,
            _ => turn.places.front,
        };
        if from < to {
            let page = self.page(turn, from, true, false).await?;
            for (number, driver, event) in turn.unpublished(&page) {
                if number <= to && number > turn.places.of(&driver) {
                    self.events.show(message(self.part, driver, event));
                }
            }
            (turn.shown, turn.busy_at) = (to.min(end(&page)), Instant::now());
        }
        Ok(())
    }

    async fn must_wait(&self) -> Option<Instant> {
        (split::must_wait(self.ledger, self.part).await != Ok(false)).then(Instant::now)
    }

    async fn cursor(&self) -> Result<EventCursor, Error> {
        let read = ReadEvents { after: 0, limit: 0 };
        let cursor = self.ledger.run_on(self.part, &read).await?.cursor;
        self.events.see_cursor(self.part, &cursor);
        Ok(cursor)
    }

    async fn write(&self, mark: &Mark, cursor: &EventCursor) -> Result<bool, Error> {
        self.ledger.run_on(self.part, &mark.replace(cursor)).await
    }
}
