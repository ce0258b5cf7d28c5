//! Keeps each event until its next owner has acknowledged it. It does no I/O.
//!
//! 1. An event is settled by its stream's acknowledgement. A ping that has no stream is
//!    settled once the NATS server has taken it. Nothing else removes an event, except that a ping
//!    which can never fit is refused, and one that is [overtaken](super::fence) goes back to its phone.
//! 2. A stream is sent a driver's event only when it has acknowledged the one before. So no
//!    election, lost answer or second sender can change their order.
//! 3. An event that is overdue goes again once a later try of its kind has succeeded. Until then
//!    one at a time goes again, as a probe, so an outage adds almost no load.
//! 4. Subscribers do not wait for a stream. Events behind an overdue one are shown to them early,
//!    in copies that every stream refuses.
//!
//! The caller writes one batch at a time: [`Queue::begin_batch`], and then [`Queue::end_batch`] when
//! the server has taken it or the connection has ended.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use homing_courier::Name;

use super::message::{Class, EARLY_HEADER, Feed, Kind, Message};

/// How long an event's first try may go unanswered. Each later try gets twice as long.
const FIRST_WAIT: Duration = Duration::from_millis(750);
const LONGEST_WAIT: Duration = Duration::from_secs(3);
const PROBE_EVERY: Duration = Duration::from_millis(500);
/// An event goes again without delay at most this often, however its stream answers.
const MAX_PROMPT_TRIES: u8 = 8;
/// A driver may fill this fraction of the room that is left, so no few drivers can take it all.
pub const SHARE: usize = 8;

/// Events are numbered as they are added.
pub type Serial = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Its stream has it.
    Saved,
    /// It is a ping that has no stream, and the NATS server has taken it.
    Sent,
    /// It is a ping that is too large for the server or for its stream.
    Refused,
    /// It is a ping that its phone must send again, as it must those that follow.
    Overtaken,
}

/// One publication of an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Try {
    pub event: Serial,
    /// Among all tries of all events.
    pub number: u64,
}

/// How one message of a batch is published.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Manner {
    Plain,
    /// Its stream's answer must be given to [`Queue::hear`].
    Awaited(Try),
    /// So that no stream keeps it.
    Early,
}

/// What an event's own stream says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// `number` is its place in the stream.
    Kept {
        number: u64,
        was_repeat: bool,
    },
    TooLarge,
    /// It is a ping that did not name this number as its subject's last.
    Behind(u64),
    /// It cannot be judged until another message has been.
    Busy,
}

/// `S` stands for an event's source, and is handed back with the event's fate.
pub struct Queue<S> {
    saves_pings: bool,
    events: BTreeMap<Serial, Event<S>>,
    lines: HashMap<(Class, Name), Line>,
    /// The events, each the first of its line, that go in the next batch.
    ready: BTreeSet<Serial>,
    early: BTreeSet<Serial>,
    /// Early copies of events that their source still keeps.
    passing: VecDeque<Arc<Message>>,
    /// The events whose latest try is unanswered, by the time at which it is overdue.
    awaited: BTreeSet<(Duration, Serial)>,
    overdue: [Overdue; Kind::ALL.len()],
    batch: Vec<Serial>,
    settled: Vec<(S, Fate)>,
    bytes: [usize; Class::ALL.len()],
    /// The size of the latest event that a batch has left waiting for being over `max_payload`.
    oversized: Option<usize>,
    last_serial: Serial,
    last_try: u64,
    /// How many tries were not an event's first.
    pub repeats: u64,
}

struct Event<S> {
    message: Arc<Message>,
    source: S,
    added_at: Duration,
    tries: u32,
    prompt_tries: u8,
    last_try: u64,
    due_at: Duration,
    /// The server would not take its latest try.
    is_denied: bool,
    /// Some stream has called it too large, or has no room for its subject.
    may_never_fit: bool,
}

impl<S> Event<S> {
    fn is_stuck(&self) -> bool {
        self.is_denied || self.may_never_fit
    }
}

/// One driver's events of one class.
#[derive(Default)]
struct Line {
    events: VecDeque<Serial>,
    bytes: usize,
    /// Its first event is overdue at its stream.
    is_late: bool,
    /// Those up to this one have been chosen to be shown early.
    shown: Serial,
}

/// The overdue events of one kind that no later try has overtaken.
#[derive(Default)]
struct Overdue {
    by_try: BTreeMap<u64, Serial>,
    last_success: u64,
    probe_at: Duration,
}

impl<S> Queue<S> {
    pub fn new(saves_pings: bool) -> Self {
        Self {
            saves_pings,
            events: BTreeMap::new(),
            lines: HashMap::new(),
            ready: BTreeSet::new(),
            early: BTreeSet::new(),
            passing: VecDeque::new(),
            awaited: BTreeSet::new(),
            overdue: Default::default(),
            batch: Vec::new(),
            settled: Vec::new(),
            bytes: Default::default(),
            oversized: None,
            last_serial: 0,
            last_try: 0,
            repeats: 0,
        }
    }

    /// Whether the driver's source may add another. It keeps what finds no room.
    pub fn has_room_for(&self, class: Class, driver: &Name) -> bool {
        let line = self.lines.get(&(class, driver.clone()));
        line.map_or(0, |it| it.bytes) * SHARE < self.room(class)
    }

    /// The same, but the last quarter is for drivers who have none here, since any number may be stuck.
    pub fn has_room_for_photo(&self, driver: &Name) -> bool {
        let class = Class::Photos;
        self.has_room_for(class, driver)
            && (self.room(class) > class.limit_bytes() / 4 || !self.has_line(class, driver))
    }

    pub fn has_line(&self, class: Class, driver: &Name) -> bool {
        self.lines.contains_key(&(class, driver.clone()))
    }

    /// Whether the kind's stream is late, and all that was given to [`Self::show`] has gone.
    pub fn wants_shown(&self, kind: Kind) -> bool {
        self.passing.is_empty()
            && (self.lines.iter()).any(|((class, _), line)| line.is_late && *class == kind.class())
    }

    /// Publishes an early copy once, and keeps nothing.
    pub fn show(&mut self, message: Message) {
        let line = self.lines.get(&line_of(&message));
        if line.is_none_or(|it| !self.events[&it.events[0]].is_denied) {
            self.passing.push_back(Arc::new(message));
        }
    }

    /// Whether one of the driver's events of this kind has yet to be published at all.
    pub fn has_untried(&self, kind: Kind, driver: &Name) -> bool {
        let line = self.lines.get(&(kind.class(), driver.clone()));
        let mut serials = line.into_iter().flat_map(|it| it.events.iter().rev());
        serials.any(|serial| {
            let event = &self.events[serial];
            event.message.kind == kind && event.tries == 0 && !self.batch.contains(serial)
        })
    }

    pub fn room(&self, class: Class) -> usize {
        class.limit_bytes().saturating_sub(self.bytes(class))
    }

    pub fn bytes(&self, class: Class) -> usize {
        self.bytes[class as usize]
    }

    pub fn count(&self, class: Class) -> usize {
        let classes = self.events.values().map(|it| it.message.kind.class());
        classes.filter(|&it| it == class).count()
    }

    /// The oldest event's feed, and when it was added.
    pub fn oldest(&self) -> Option<(Feed, Duration)> {
        (self.events.values().next()).map(|it| (it.message.feed(), it.added_at))
    }

    pub fn take_oversized(&mut self) -> Option<usize> {
        self.oversized.take()
    }

    pub fn doubt_fit(&mut self, serial: Serial) {
        self.events
            .entry(serial)
            .and_modify(|it| it.may_never_fit = true);
    }

    pub fn add(&mut self, now: Duration, message: Message, source: S) {
        self.last_serial += 1;
        let serial = self.last_serial;
        let line = self.lines.entry(line_of(&message)).or_default();
        if line.events.is_empty() {
            self.ready.insert(serial);
        } else if line.is_late {
            self.early.insert(serial);
            line.shown = serial;
        }
        line.events.push_back(serial);
        line.bytes += message.weight();
        self.bytes[message.kind.class() as usize] += message.weight();
        let event = Event {
            message: Arc::new(message),
            source,
            added_at: now,
            tries: 0,
            prompt_tries: 0,
            last_try: 0,
            due_at: now,
            is_denied: false,
            may_never_fit: false,
        };
        self.events.insert(serial, event);
    }

    /// Forgets events that their source has taken back. That must be all of a line, or none.
    pub fn withdraw(&mut self, is_withdrawn: impl Fn(&S) -> bool) {
        let events = self.events.iter().filter(|it| is_withdrawn(&it.1.source));
        for serial in Vec::from_iter(events.map(|it| *it.0)) {
            self.remove(serial);
        }
    }

    /// Forgets each of a source's lines whose first event has been refused, and gives those events' sources.
    pub fn withdraw_stuck(&mut self, is_own: impl Fn(&S) -> bool) -> Vec<(Name, S)> {
        let goes = |first: &Event<S>| first.is_stuck() && is_own(&first.source);
        let stuck = self
            .lines
            .iter()
            .filter(|(_, line)| goes(&self.events[&line.events[0]]));
        let stuck = Vec::from_iter(stuck.map(|(key, line)| (key.1.clone(), line.events.clone())));
        let mut firsts = Vec::new();
        for (driver, serials) in stuck {
            firsts.push((driver, self.remove(serials[0]).source));
            (serials.iter().skip(1)).for_each(|&it| drop(self.remove(it)));
        }
        firsts
    }

    /// When [`Self::begin_batch`] next has something to do, unless more is added or heard.
    pub fn due_at(&self) -> Option<Duration> {
        if !self.ready.is_empty() || !self.early.is_empty() || !self.passing.is_empty() {
            return Some(Duration::ZERO);
        }
        let probes = self.overdue.iter().filter(|it| !it.by_try.is_empty());
        let timeout = self.awaited.first().map(|it| it.0);
        probes.map(|it| it.probe_at).chain(timeout).min()
    }

    /// Gives what must be written next, in order and to one connection. That is about
    /// `allowed_bytes` at most, and no message that is over `max_payload`.
    pub fn begin_batch(
        &mut self,
        now: Duration,
        allowed_bytes: usize,
        max_payload: usize,
    ) -> Vec<(Arc<Message>, Manner)> {
        self.expire(now);
        let (mut batch, mut bytes) = (Vec::new(), 0);
        // With no stream, the connection keeps the order, so an event may follow in the same batch.
        let mut followers = BTreeSet::new();
        while bytes < allowed_bytes
            && let Some(&serial) = (self.ready.first().into_iter().chain(followers.first())).min()
        {
            let is_first = !followers.remove(&serial);
            let event = &self.events[&serial];
            let (message, was_denied) = (Arc::clone(&event.message), event.is_denied);
            let has_stream = self.saves_pings || message.kind != Kind::Ping;
            if message.size() > max_payload {
                if is_first {
                    self.note_try(now, serial);
                    self.event(serial).is_denied = true;
                    self.refuse(serial);
                    if self.events.contains_key(&serial) {
                        self.oversized = Some(message.size());
                    }
                }
                continue;
            }
            if is_first {
                self.note_try(now, serial);
            }
            let manner = if has_stream {
                let (event, number) = (serial, self.last_try);
                Manner::Awaited(Try { event, number })
            } else {
                // NATS logs each denial, so one event at a time tests a permission.
                followers.extend(
                    self.next_in_line(serial)
                        .filter(|_| !(is_first && was_denied)),
                );
                Manner::Plain
            };
            bytes += message.weight();
            self.batch.push(serial);
            batch.push((message, manner));
        }
        while bytes < allowed_bytes
            && let Some(message) = self.next_early()
        {
            bytes += message.weight();
            let fits = message.size() + EARLY_HEADER.len() <= max_payload;
            batch.extend(fits.then_some((message, Manner::Early)));
        }
        batch
    }

    /// The server has read the whole batch, and has taken all that it has not denied.
    pub fn end_batch(&mut self, is_denied: impl Fn(&Message) -> bool) {
        for serial in std::mem::take(&mut self.batch) {
            let Some(event) = self.events.get_mut(&serial) else {
                continue;
            };
            if is_denied(&event.message) {
                event.is_denied = true;
                let line = self.lines.get_mut(&line_of(&event.message));
                line.expect("each event is in a line").is_late = false;
            } else if !self.saves_pings && event.message.kind == Kind::Ping {
                let number = event.last_try;
                self.settle(serial, number, Fate::Sent);
            }
        }
    }

    /// The connection has ended, and the server may have any first part of the batch.
    pub fn lose_batch(&mut self) {
        for serial in std::mem::take(&mut self.batch) {
            if let Some(event) = self.events.get(&serial)
                && self.awaited.remove(&(event.due_at, serial))
            {
                self.ready.insert(serial);
            }
        }
    }

    /// An event, and when it was added, if it is still kept.
    pub fn find(&self, serial: Serial) -> Option<(Arc<Message>, Duration)> {
        (self.events.get(&serial)).map(|it| (Arc::clone(&it.message), it.added_at))
    }

    /// Takes the answer to any of an event's tries, and says whether that lets another event go.
    pub fn hear(&mut self, Try { event, number }: Try, answer: Answer) -> bool {
        let ready = self.ready.len() - usize::from(self.ready.contains(&event));
        if (self.events.get(&event)).is_some_and(|it| (1..=it.last_try).contains(&number)) {
            match answer {
                Answer::Kept {
                    number: place,
                    was_repeat,
                } => {
                    if let Some(fence) = &self.events[&event].message.fence {
                        fence.lock().saved(place, was_repeat);
                    }
                    self.settle(event, number, Fate::Saved);
                }
                Answer::Behind(last) => self.fall_behind(event, number, last),
                Answer::Busy => self.hurry(event, number),
                Answer::TooLarge => self.refuse(event),
            }
        }
        self.ready.len() > ready
    }

    /// The events that have been settled since the last call, with each driver's in order.
    pub fn take_settled(&mut self) -> Vec<(S, Fate)> {
        std::mem::take(&mut self.settled)
    }

    fn next_early(&mut self) -> Option<Arc<Message>> {
        let kept = self
            .early
            .pop_first()
            .map(|it| Arc::clone(&self.events[&it].message));
        kept.or_else(|| self.passing.pop_front())
    }

    fn note_try(&mut self, now: Duration, serial: Serial) {
        self.last_try += 1;
        let number = self.last_try;
        let event = self.event(serial);
        let wait = LONGEST_WAIT.min(FIRST_WAIT * (1 << event.tries.min(8)));
        (event.last_try, event.due_at, event.is_denied) = (number, now + wait, false);
        event.tries = event.tries.saturating_add(1);
        self.repeats += u64::from(event.tries > 1);
        self.ready.remove(&serial);
        self.awaited.insert((now + wait, serial));
    }

    fn expire(&mut self, now: Duration) {
        while let Some(&(due_at, serial)) = self.awaited.first()
            && due_at <= now
        {
            self.awaited.pop_first();
            let event = &self.events[&serial];
            let overdue = &mut self.overdue[event.message.kind as usize];
            if event.last_try < overdue.last_success {
                self.ready.insert(serial);
            } else {
                overdue.by_try.insert(event.last_try, serial);
            }
            if !event.is_denied {
                let line = self.lines.get_mut(&line_of(&event.message));
                let line = line.expect("each event is in a line");
                let unshown = line.events.iter().rev();
                (self.early).extend(unshown.take_while(|&&it| it > line.shown.max(serial)));
                (line.is_late, line.shown) = (true, self.last_serial);
            }
        }
        for overdue in self.overdue.iter_mut().filter(|it| it.probe_at <= now) {
            if let Some((_, serial)) = overdue.by_try.pop_first() {
                overdue.probe_at = now + PROBE_EVERY;
                self.ready.insert(serial);
            }
        }
    }

    /// Only a ping has a source that can be told. Any other event waits for the limit to be raised.
    fn refuse(&mut self, serial: Serial) {
        if self.events[&serial].message.kind == Kind::Ping {
            let event = self.remove(serial);
            self.settled.push((event.source, Fate::Refused));
        }
    }

    fn fall_behind(&mut self, serial: Serial, by_try: u64, last: u64) {
        let message = Arc::clone(&self.events[&serial].message);
        let Some(fence) = &message.fence else {
            return;
        };
        self.note_success(message.kind, by_try);
        if !fence.lock().refused(last) {
            return self.hurry(serial, by_try);
        }
        let is_own = |it: &Serial| {
            let other = self.events[it].message.fence.as_ref();
            other.is_some_and(|it| Arc::ptr_eq(it, fence))
        };
        let line = self.lines[&line_of(&message)].events.iter();
        // The first comes last, so that its phone is asked only once all are given back.
        for serial in Vec::from_iter(line.rev().copied().filter(is_own)) {
            let event = self.remove(serial);
            self.settled.push((event.source, Fate::Overtaken));
        }
    }

    /// Sends an event again without waiting until this try is overdue.
    fn hurry(&mut self, serial: Serial, by_try: u64) {
        let event = self.event(serial);
        if event.last_try == by_try && event.prompt_tries < MAX_PROMPT_TRIES {
            event.prompt_tries += 1;
            let (due_at, kind) = (event.due_at, event.message.kind);
            self.awaited.remove(&(due_at, serial));
            self.overdue[kind as usize].by_try.remove(&by_try);
            self.ready.insert(serial);
        }
    }

    fn settle(&mut self, serial: Serial, by_try: u64, fate: Fate) {
        let event = self.remove(serial);
        self.note_success(event.message.kind, by_try);
        self.settled.push((event.source, fate));
    }

    /// The kind's stream has judged this try, so earlier ones that are overdue were lost.
    fn note_success(&mut self, kind: Kind, by_try: u64) {
        let overdue = &mut self.overdue[kind as usize];
        overdue.last_success = overdue.last_success.max(by_try);
        while let Some(first) = overdue.by_try.first_entry()
            && *first.key() < overdue.last_success
        {
            self.ready.insert(first.remove());
        }
    }

    fn remove(&mut self, serial: Serial) -> Event<S> {
        let event = self.events.remove(&serial).expect("it is kept");
        let (message, key) = (&event.message, line_of(&event.message));
        self.ready.remove(&serial);
        self.awaited.remove(&(event.due_at, serial));
        (self.overdue[message.kind as usize].by_try).remove(&event.last_try);
        self.bytes[message.kind.class() as usize] -= message.weight();
        let line = self.lines.get_mut(&key).expect("each event is in a line");
        let place = line
            .events
            .binary_search(&serial)
            .expect("it is in its line");
        line.events.remove(place);
        line.bytes -= message.weight();
        if place > 0 {
            self.early.remove(&serial);
            return event;
        }
        line.is_late = false;
        match line.events.front() {
            Some(&next) => {
                self.early.remove(&next);
                self.ready.insert(next);
            }
            None => drop(self.lines.remove(&key)),
        }
        event
    }

    fn next_in_line(&self, serial: Serial) -> Option<Serial> {
        let message = &self.events[&serial].message;
        let line = &self.lines[&line_of(message)].events;
        line.get(line.partition_point(|&it| it <= serial)).copied()
    }

    fn event(&mut self, serial: Serial) -> &mut Event<S> {
        self.events.get_mut(&serial).expect("it is kept")
    }
}

fn line_of(message: &Message) -> (Class, Name) {
    (message.kind.class(), message.driver.clone())
}
