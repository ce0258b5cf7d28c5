//! The events that JetStream's streams have yet to acknowledge. It does no I/O, and has no clock.
//!
//! A server takes events, and drops them, while a stream has no leader. So a copy of each stays here
//! until its stream has it, and a stream is sent a batch only when it has acknowledged the last.
//! Nothing can then overtake what it has missed. Each stream has queues of its own.
//!
//! Subscribers do not wait with a stream that is stalled. They are shown its events early, in
//! messages that it is told to refuse, and see them again in their turn.
//!
//! Only a listing says which stream keeps an event, and only that stream's answer settles it. Until
//! then the event is treated as owed to a stream, and a copy stays whoever answers it.

mod copies;
mod queue;

use std::collections::VecDeque;

use tokio::time::Instant;

use self::copies::Copies;
use self::queue::{Debt, KEPT_BYTES, MAX_SENT_BYTES, PROMPT, Queue, TEST_AFTER};
use crate::events::{Class, Record};
use crate::outbox::Weigh;
use crate::subject::{Prefix, matches};

const CLASSES: [Class; 3] = [Class::Ping, Class::Photo, Class::Visit];

/// A stream, as JetStream lists it.
#[derive(Clone, Debug, PartialEq)]
pub struct Listed {
    pub name: String,
    /// Its JetStream domain, if that is known. It may be empty.
    pub domain: Option<String>,
    /// What it keeps and acknowledges, with wildcards.
    pub subjects: Vec<String>,
    pub is_led: bool,
}

/// Who has answered an event. A stream beyond a leaf node can have the name of one on this side.
#[derive(Clone, Debug, PartialEq)]
pub struct Signer {
    pub name: String,
    /// A refusal does not give it.
    pub domain: Option<String>,
}

/// What a stream says of an event.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ack {
    Kept,
    /// For good, as when it is full.
    Refused,
    /// It has refused a live event, as it was told to.
    Skipped,
}

/// How to publish an event. A number is what its reply subject ends with.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ticket {
    /// No stream is to answer it.
    Plain,
    Awaited(u64),
    /// The stream is to refuse it, and will get it again in its turn.
    Early(u64),
}

/// What speaks for there being streams. Until JetStream is heard, a copy of every event stays.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sign {
    /// Nothing does. No event waits for its turn, and a drain does not wait for the copies.
    Absent,
    /// The server has JetStream, but perhaps not for this account. Only a drain waits.
    Faint,
    /// The first answer is not overdue yet, so events wait for their turn.
    Presumed,
    /// JetStream has answered, if only with an error.
    Heard,
}

pub struct Debts {
    prefix: Prefix,
    /// If there may be others, the last few have no name and stand for them.
    streams: Vec<Stream>,
    /// The names of those others, if JetStream has given them.
    missing: Vec<String>,
    copies: Copies,
    sign: Sign,
    is_ending: bool,
    /// What a stream that is gone had held up, and so many of those are on their way.
    /// Subscribers, or a stream in another account, may still lack them.
    orphans: (VecDeque<Debt>, usize),
    next_number: u64,
    /// Events that a stream should have kept, and will not get.
    pub unkept: u64,
}

struct Stream {
    name: Option<String>,
    domain: Option<String>,
    subjects: Vec<String>,
    state: State,
    /// How often it has been tested since it last answered.
    tests: u32,
    /// By [`Class`], so that pings never push a photo out.
    queues: [Queue; 3],
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It has had no leader, or has missed an event, and has not been heard of since this time.
    Lost(Instant),
    /// It seems to be back. Subscribers see what it is sent, so one event tests that.
    Led,
    Answered(Instant),
}

impl Debts {
    /// Until it learns otherwise, any event may have a stream.
    pub fn new(prefix: Prefix) -> Self {
        Self {
            streams: CLASSES
                .map(|it| Stream::unlisted(&prefix, it, State::Led))
                .into(),
            prefix,
            missing: Vec::new(),
            copies: Copies::default(),
            sign: Sign::Presumed,
            is_ending: false,
            orphans: Default::default(),
            next_number: 0,
            unkept: 0,
        }
    }

    /// Takes JetStream's answer to a question that was put at `asked`. Of the `missing` streams it
    /// gave only the names, and they keep no events of the `spared` kinds.
    pub fn learn(
        &mut self,
        mut listed: Vec<Listed>,
        missing: &[String],
        spared: &[Class],
        asked: Instant,
    ) {
        (self.missing, self.sign) = (Vec::new(), Sign::Heard);
        for name in missing {
            match (self.streams.iter()).find(|it| it.name.as_ref() == Some(name)) {
                Some(known) => listed.push(Listed {
                    name: name.clone(),
                    domain: known.domain.clone(),
                    subjects: known.subjects.clone(),
                    is_led: false,
                }),
                None => self.missing.push(name.clone()),
            }
        }
        let mut before = std::mem::take(&mut self.streams);
        for it in listed {
            let is_same = |old: &mut Stream| {
                old.name.as_ref() == Some(&it.name) && old.subjects == it.subjects
            };
            let same = before.extract_if(.., is_same).next();
            let mut stream = same.unwrap_or(Stream {
                name: Some(it.name),
                domain: None,
                subjects: it.subjects,
                state: State::Lost(asked),
                tests: 0,
                queues: Default::default(),
            });
            stream.domain = it.domain;
            if it.is_led && matches!(stream.state, State::Lost(since) if since <= asked) {
                stream.state = State::Led;
            }
            self.streams.push(stream);
        }
        if !self.missing.is_empty() {
            let classes = CLASSES.into_iter().filter(|it| !spared.contains(it));
            let unlisted = |it| Stream::unlisted(&self.prefix, it, State::Lost(asked));
            self.streams.extend(classes.map(unlisted));
        }
        self.sort_out(before, asked);
    }

    /// Whether a listing has given this stream's subjects.
    pub fn knows(&self, name: &str) -> bool {
        (self.streams.iter()).any(|it| it.name.as_deref() == Some(name))
    }

    /// Says, before any listing, what sign of JetStream there is. No event is forgotten.
    pub fn expect_streams(&mut self, sign: Sign, now: Instant) {
        self.sign = sign;
        self.hold(&CLASSES, matches!(sign, Sign::Presumed | Sign::Heard), now);
    }

    /// The same, but only in place of the sign `old`.
    pub fn replace_sign(&mut self, old: Sign, new: Sign, now: Instant) {
        if self.sign == old {
            self.expect_streams(new, now);
        }
    }

    /// Stops presuming that this kind of event has a stream. Its copies stay.
    pub fn doubt(&mut self, class: Class, now: Instant) {
        if self.sign == Sign::Presumed {
            self.hold(&[class], false, now);
        }
    }

    /// The backend is stopping, so a mere presumption must keep nothing from another account's stream.
    pub fn end(&mut self, now: Instant) {
        self.is_ending = true;
        self.replace_sign(Sign::Presumed, Sign::Faint, now);
    }

    /// Sets, before any listing, whether these kinds of event wait for their turn. They change
    /// together, since [`Self::sort_out`] may forget the copies of a kind that has no stream.
    fn hold(&mut self, classes: &[Class], waits: bool, now: Instant) {
        let (count, mut before) = (self.streams.len(), Vec::new());
        for &class in classes {
            let stream = Stream::unlisted(&self.prefix, class, State::Lost(now));
            match (self.streams.iter()).position(|it| it.subjects == stream.subjects) {
                None if waits => self.streams.push(stream),
                Some(index) if !waits => before.push(self.streams.remove(index)),
                _ => {}
            }
        }
        if self.streams.len() != count {
            self.sort_out(before, now);
        }
    }

    /// Gives the copies, and what was owed to streams that are unlisted, changed or gone, to their
    /// present streams.
    fn sort_out(&mut self, before: Vec<Stream>, now: Instant) {
        let (mut debts, is_in_doubt) = (Vec::new(), self.sign != Sign::Heard);
        for mut copy in std::mem::take(&mut self.copies).drain() {
            let subject = copy.debt.record.subject(&self.prefix);
            let stays = match self.streams.iter().find(|it| it.keeps(&subject)) {
                None => is_in_doubt,
                Some(stream)
                    if (copy.signers.iter()).any(|it| stream.may_be(it, &self.missing)) =>
                {
                    stream.name.is_none()
                }
                Some(_) => {
                    self.unkept += copy.dropped;
                    debts.push((Some(copy.number), copy.debt));
                    continue;
                }
            };
            if stays {
                // This keeps it ahead of those that have had no ticket.
                copy.number = copy.debt.first;
                self.copies.put_back(copy);
            }
        }
        for queue in before.into_iter().flat_map(|it| it.queues) {
            self.unkept += queue.dropped;
            debts.extend((queue.sent.into_iter()).map(|(number, debt)| (Some(number), debt)));
            debts.extend(queue.unsent.into_iter().map(|debt| (None, debt)));
        }
        debts.sort_by_key(|(_, debt)| debt.first);
        for (number, mut debt) in debts {
            let Some(stream) = self.keeper(&debt.record.subject(&self.prefix)) else {
                if debt.shown.replace(debt.first) != Some(debt.first) {
                    self.orphans.0.push_back(debt.clone());
                }
                if is_in_doubt {
                    self.copies.keep(debt.first, debt);
                }
                continue;
            };
            let queue = &mut stream.queues[debt.record.class() as usize];
            match number.filter(|_| queue.unsent.is_empty()) {
                Some(number) => {
                    queue.send(number, debt);
                    queue.closed.get_or_insert(now);
                }
                None => queue.keep(debt),
            }
        }
    }

    /// Has one event test each listed stream that has been lost for a while. Without a
    /// listing, only a new event would show that it is back.
    ///
    /// Subscribers see each test, and the stream may be gone for good, so the pause doubles.
    pub fn test_lost(&mut self, now: Instant) {
        for stream in self.streams.iter_mut().filter(|it| it.name.is_some()) {
            let doublings = if self.is_ending { 0 } else { stream.tests };
            let pause = TEST_AFTER * 2_u32.saturating_pow(doublings);
            if matches!(stream.state, State::Lost(since) if now.duration_since(since) >= pause) {
                stream.state = State::Led;
                stream.tests += 1;
            }
        }
    }

    /// What streams said over an earlier connection is stale.
    pub fn reconnected(&mut self) {
        for stream in &mut self.streams {
            if let State::Answered(_) = stream.state {
                stream.state = State::Led;
            }
        }
    }

    /// Whether news from JetStream would let something go.
    pub fn awaits_news(&self) -> bool {
        let waits = |it: &Stream| it.name.is_none() || matches!(it.state, State::Lost(_));
        self.copies.len() > 0
            || (self.streams.iter()).any(|it| waits(it) && it.queues.iter().any(|it| it.len() > 0))
    }

    /// Whether an acknowledgement, or room in the next batch, would let something go.
    pub fn is_busy(&self) -> bool {
        let is_up = |it: &&Stream| !matches!(it.state, State::Lost(_));
        let mut queues = (self.streams.iter().filter(is_up))
            .flat_map(|it| [Class::Ping, Class::Photo].map(|class| &it.queues[class as usize]));
        !self.orphans.0.is_empty() || queues.any(|it| !it.unsent.is_empty())
    }

    /// Whether a new event of this kind could push out one that subscribers have yet to see, or
    /// would only wait behind the orphans.
    pub fn is_full(&self, class: Class) -> bool {
        let mut queues = self.streams.iter().map(|it| &it.queues[class as usize]);
        !self.orphans.0.is_empty()
            || queues.any(|it| {
                it.unsent_bytes > KEPT_BYTES
                    && it.unsent.back().is_some_and(|it| it.shown.is_none())
            })
    }

    /// Takes a new event. Unless it can go at once, [`Self::due`] gives it later.
    pub fn add(
        &mut self,
        subject: &str,
        record: &Record,
        after: u64,
        now: Instant,
    ) -> Option<Ticket> {
        let (number, is_in_doubt) = (self.next_number, self.sign != Sign::Heard);
        let is_held = !self.orphans.0.is_empty() && record.class() != Class::Visit;
        let keeper = self.streams.iter_mut().find(|it| it.keeps(subject));
        if keeper.is_none() && !is_held && !is_in_doubt {
            return Some(Ticket::Plain);
        }
        let mut debt = Debt {
            record: record.clone(),
            after,
            came: now,
            first: number,
            shown: Some(number),
        };
        self.next_number += 1;
        let Some(stream) = keeper else {
            self.orphans.0.extend(is_held.then(|| debt.clone()));
            if is_in_doubt {
                self.copies.keep(number, debt);
            }
            return (!is_held).then_some(Ticket::Awaited(number));
        };
        // Only what can be repeated waits for its turn.
        let is_in_order = record.class() != Class::Visit;
        let (state, queue) = (stream.state, &mut stream.queues[record.class() as usize]);
        let goes = !is_in_order
            || (queue.unsent.is_empty() && state.admits(queue, now, || subject.to_owned()));
        debt.shown = goes.then_some(number);
        match goes && (is_in_order || queue.sent_bytes < MAX_SENT_BYTES) {
            true => queue.send(number, debt),
            false => queue.keep(debt),
        }
        goes.then_some(Ticket::Awaited(number))
    }

    /// The number of the next ticket.
    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    /// Undoes a batch that began at this number, and that NATS itself may have missed.
    /// The events that were added since are forgotten.
    pub fn take_back(&mut self, first: u64) {
        self.orphans.1 = 0;
        self.orphans.0.retain(|it| it.first < first);
        self.copies.take_back(first);
        for queue in self.streams.iter_mut().flat_map(|it| &mut it.queues) {
            queue.take_back(first);
        }
    }

    /// Awaits no answer for an event that could not be published, since it would hold up the rest.
    pub fn cancel(&mut self, number: u64) {
        for queue in self.streams.iter_mut().flat_map(|it| &mut it.queues) {
            queue.settle(number);
        }
    }

    /// Forgets the events that NATS has refused, and those that wait behind them with the same
    /// subjects, since they would hold up the rest. Says how many of those were never published.
    pub fn refused(&mut self, is_refused: impl Fn(&Record) -> bool) -> u64 {
        let queues = self.streams.iter_mut().flat_map(|it| &mut it.queues);
        queues.map(|it| it.forget(&is_refused)).sum()
    }

    /// Gives what has waited and is to be published now, of about so many bytes.
    ///
    /// A stream that answers promptly gets all of its share, and subscribers see each new event in
    /// its turn. If they saw it early too, a link that is more than half full would never catch up.
    pub fn due(&mut self, bytes: usize, now: Instant) -> Vec<(Ticket, Record)> {
        let waiting = self.queues().filter(|it| !it.unsent.is_empty()).count();
        let share = bytes / (waiting + usize::from(!self.orphans.0.is_empty())).max(1);
        let (mut due, mut used) = (Vec::new(), 0);
        while let Some(debt) = self.orphans.0.get(self.orphans.1).filter(|_| used <= share) {
            used += debt.record.weight();
            due.push((Ticket::Plain, debt.record.clone()));
            self.orphans.1 += 1;
        }
        for stream in &mut self.streams {
            let (state, is_lost) = (stream.state, matches!(stream.state, State::Lost(_)));
            for class in [Class::Photo, Class::Ping] {
                let (queue, mut used) = (&mut stream.queues[class as usize], 0);
                while used <= share {
                    let number = self.next_number;
                    let is_test = state == State::Led;
                    let has_turn = !is_lost && (!is_test || queue.sent.is_empty());
                    let oldest = queue.unsent.front().filter(|_| has_turn);
                    let (ticket, record) = if let Some((record, came)) =
                        oldest.map(|it| (it.record.clone(), it.came))
                        && state.admits(queue, came, || record.subject(&self.prefix))
                        && let Some(debt) = queue.pop()
                    {
                        queue.send(number, debt);
                        (Ticket::Awaited(number), record)
                    } else if (is_lost || queue.is_stalled(now))
                        && let Some(debt) = queue.unshown()
                    {
                        debt.shown = Some(number);
                        (Ticket::Early(number), debt.record.clone())
                    } else if queue.sent.is_empty()
                        && queue.unsent_bytes > KEPT_BYTES
                        && let Some(debt) = queue.pop()
                    {
                        // A stream in another account has refused it too, and may now take it.
                        queue.dropped += 1;
                        (Ticket::Plain, debt.record)
                    } else {
                        break;
                    };
                    self.next_number += 1;
                    used += record.weight();
                    due.push((ticket, record));
                }
            }
        }
        due
    }

    pub fn hear(&mut self, number: u64, signer: &Signer, ack: Ack, now: Instant) {
        let mut is_ours = self.sign == Sign::Faint;
        for stream in (self.streams.iter_mut()).filter(|it| it.may_be(signer, &self.missing)) {
            if ack == Ack::Skipped {
                if matches!(stream.state, State::Lost(_)) {
                    stream.state = State::Led;
                }
            } else if let Some(debt) = stream.queues.iter_mut().find_map(|it| it.settle(number)) {
                (stream.state, stream.tests, is_ours) = (State::Answered(now), 0, true);
                if stream.name.is_none() {
                    self.copies.keep(number, debt);
                }
            }
        }
        self.unkept += u64::from(is_ours && ack == Ack::Refused);
        if ack != Ack::Skipped {
            self.copies.sign(number, signer);
        }
    }

    /// Ends a batch, and finds what has been missed. Call it just after a round trip to the server,
    /// so that the time that NATS or this process stood still is not held against a stream.
    pub fn review(&mut self, now: Instant) {
        self.orphans.0.drain(..std::mem::take(&mut self.orphans.1));
        for stream in &mut self.streams {
            for (index, queue) in stream.queues.iter_mut().enumerate() {
                if queue.review(now) {
                    if let (Some(name), State::Led | State::Answered(_)) =
                        (&stream.name, stream.state)
                    {
                        tracing::warn!(stream = name, "a JetStream stream is missing events");
                    }
                    stream.state = State::Lost(now);
                }
                // These may not repeat. An unlisted stream's wait, since it may prove to be none.
                while index == Class::Visit as usize
                    && stream.name.is_some()
                    && queue.pop().is_some()
                {
                    self.unkept += 1;
                }
                self.unkept += std::mem::take(&mut queue.dropped);
            }
        }
    }

    /// How many pings had left before any that is owed.
    pub fn pings_before(&self) -> Option<u64> {
        let queues = (self.streams.iter()).map(|it| &it.queues[Class::Ping as usize]);
        let oldest = queues.flat_map(|it| [it.sent.values().next(), it.unsent.front()]);
        let orphan = (self.orphans.0.iter()).find(|it| it.record.class() == Class::Ping);
        let others = orphan.into_iter().chain(self.copies.oldest_ping());
        oldest.flatten().chain(others).map(|it| it.after).min()
    }

    /// Copies count only if there is a sign of JetStream.
    pub fn len(&self) -> usize {
        let copies = if self.sign == Sign::Absent {
            0
        } else {
            self.copies.len()
        };
        self.queues().map(Queue::len).sum::<usize>() + self.orphans.0.len() + copies
    }

    pub fn bytes(&self) -> usize {
        let queues = self.queues().map(|it| it.sent_bytes + it.unsent_bytes);
        let orphans = self.orphans.0.iter().map(Debt::weight);
        queues.chain(orphans).sum::<usize>() + self.copies.bytes()
    }

    fn queues(&self) -> impl Iterator<Item = &Queue> {
        self.streams.iter().flat_map(|it| &it.queues)
    }

    fn keeper(&mut self, subject: &str) -> Option<&mut Stream> {
        self.streams.iter_mut().find(|it| it.keeps(subject))
    }
}

impl Stream {
    /// Pings may have a stream that is well while photos have none, so each kind waits by itself.
    fn unlisted(prefix: &Prefix, class: Class, state: State) -> Self {
        let subjects: &[&str] = match class {
            Class::Ping => &["ping.*"],
            Class::Photo => &["photo.*"],
            Class::Visit => &["arrived.*", "departed.*"],
        };
        Self {
            name: None,
            domain: None,
            subjects: subjects.iter().map(|it| prefix.join(it)).collect(),
            state,
            tests: 0,
            queues: Default::default(),
        }
    }

    fn keeps(&self, subject: &str) -> bool {
        self.subjects.iter().any(|it| matches(it, subject))
    }

    fn may_be(&self, signer: &Signer, missing: &[String]) -> bool {
        let domains = self.domain.as_ref().zip(signer.domain.as_ref());
        match &self.name {
            Some(name) => *name == signer.name && domains.is_none_or(|(own, its)| own == its),
            None => missing.is_empty() || missing.contains(&signer.name),
        }
    }
}

impl State {
    /// Whether an event may join the batch. A stream that has not answered since about when it `came`
    /// may get its leader in the middle of one, so it is sent only one event of each driver.
    fn admits(self, queue: &mut Queue, came: Instant, subject: impl FnOnce() -> String) -> bool {
        let has_just_answered = matches!(self, Self::Answered(at) if came < at + PROMPT);
        queue.closed.is_none() && (has_just_answered || queue.trials.insert(subject()))
    }
}

#[cfg(test)]
mod tests;
