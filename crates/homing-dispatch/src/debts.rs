//! The events that JetStream's streams have yet to acknowledge. It does no I/O, and has no clock.
//!
//! A server takes events, and drops them, while a stream has no leader. So a copy of each stays here
//! until its stream has it, and a stream is sent a batch only when it has acknowledged the last.
//! Nothing can then overtake what it has missed. Each stream has queues of its own.
//!
//! Subscribers do not wait with a stream that is stalled. They are shown its events early, in
//! messages that it is told to refuse, and see them again in their turn.

mod queue;

use std::collections::VecDeque;

use tokio::time::Instant;

use self::queue::{Debt, KEPT_BYTES, MAX_SENT_BYTES, PROMPT, Queue};
use crate::events::{Class, Record};
use crate::outbox::Weigh;
use crate::subject::{Prefix, matches};

/// A stream, as JetStream lists it.
#[derive(Clone, Debug, PartialEq)]
pub struct Listed {
    pub name: String,
    /// What it keeps and acknowledges, with wildcards.
    pub subjects: Vec<String>,
    pub is_led: bool,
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

pub struct Debts {
    prefix: Prefix,
    /// If there may be others, the last has no name and stands for them.
    streams: Vec<Stream>,
    /// What a stream that is gone had held up, and so many of those are on their way.
    /// Subscribers, or a stream in another account, may still lack them.
    orphans: (VecDeque<Debt>, usize),
    next_number: u64,
    /// Events that a stream should have kept, and will not get.
    pub unkept: u64,
}

struct Stream {
    name: Option<String>,
    subjects: Vec<String>,
    state: State,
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
            prefix,
            streams: vec![Stream::unlisted()],
            orphans: Default::default(),
            next_number: 0,
            unkept: 0,
        }
    }

    /// Takes JetStream's answer to a question that was put at `asked`. Of the `missing` streams it
    /// gave only the names.
    pub fn learn(&mut self, mut listed: Vec<Listed>, missing: &[String], asked: Instant) {
        let mut is_whole = true;
        for name in missing {
            match (self.streams.iter()).find(|it| it.name.as_ref() == Some(name)) {
                Some(known) => listed.push(Listed {
                    name: name.clone(),
                    subjects: known.subjects.clone(),
                    is_led: false,
                }),
                None => is_whole = false,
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
                subjects: it.subjects,
                state: State::Lost(asked),
                queues: Default::default(),
            });
            if it.is_led && matches!(stream.state, State::Lost(since) if since <= asked) {
                stream.state = State::Led;
            }
            self.streams.push(stream);
        }
        self.streams.extend((!is_whole).then(Stream::unlisted));
        // Whatever was owed to a stream that is unlisted, changed or gone goes to its present one.
        let mut debts = Vec::new();
        for queue in before.into_iter().flat_map(|it| it.queues) {
            self.unkept += queue.dropped;
            debts.extend((queue.sent.into_iter()).map(|(number, debt)| (Some(number), debt)));
            debts.extend(queue.unsent.into_iter().map(|debt| (None, debt)));
        }
        debts.sort_by_key(|(_, debt)| debt.first);
        for (number, debt) in debts {
            let Some(stream) = self.keeper(&debt.record.subject(&self.prefix)) else {
                let was_held = debt.shown != Some(debt.first);
                self.orphans.0.extend(was_held.then_some(debt));
                continue;
            };
            let queue = &mut stream.queues[debt.record.class() as usize];
            match number.filter(|_| queue.unsent.is_empty()) {
                Some(number) => queue.send(number, debt),
                None => queue.keep(debt),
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
        (self.streams.iter()).any(|it| waits(it) && it.queues.iter().any(|it| it.len() > 0))
    }

    /// Whether an acknowledgement, or room in the next batch, would let something go.
    pub fn is_busy(&self) -> bool {
        let is_up = |it: &&Stream| it.name.is_some() && !matches!(it.state, State::Lost(_));
        let mut queues = self.streams.iter().filter(is_up).flat_map(|it| &it.queues);
        !self.orphans.0.is_empty() || queues.any(|it| !it.unsent.is_empty())
    }

    /// Whether a new event of this kind could push out one that subscribers have yet to see.
    pub fn is_full(&self, class: Class) -> bool {
        let mut queues = self.streams.iter().map(|it| &it.queues[class as usize]);
        queues.any(|it| {
            it.unsent_bytes > KEPT_BYTES && it.unsent.back().is_some_and(|it| it.shown.is_none())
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
        let number = self.next_number;
        let Some(stream) = self.keeper(subject) else {
            return Some(Ticket::Plain);
        };
        let mut debt = Debt {
            record: record.clone(),
            after,
            came: now,
            first: number,
            shown: None,
        };
        // Only what can be repeated waits for its turn. Unlisted streams may be well, and many.
        let is_in_order = stream.name.is_some() && record.class() != Class::Visit;
        let (state, queue) = (stream.state, &mut stream.queues[record.class() as usize]);
        let goes = !is_in_order
            || (queue.unsent.is_empty() && state.admits(queue, now, || subject.to_owned()));
        debt.shown = goes.then_some(number);
        match goes && (is_in_order || queue.sent_bytes < MAX_SENT_BYTES) {
            true => queue.send(number, debt),
            false => queue.keep(debt),
        }
        self.next_number += 1;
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
        for stream in self.streams.iter_mut().filter(|it| it.name.is_some()) {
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

    pub fn hear(&mut self, number: u64, name: &str, ack: Ack, now: Instant) {
        for stream in &mut self.streams {
            let is_own = stream.name.as_deref() == Some(name);
            if ack == Ack::Skipped {
                if is_own && matches!(stream.state, State::Lost(_)) {
                    stream.state = State::Led;
                }
            } else if stream.queues.iter_mut().any(|it| it.settle(number)) {
                stream.state = State::Answered(now);
                self.unkept += u64::from(ack == Ack::Refused);
            }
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
        oldest.flatten().chain(orphan).map(|it| it.after).min()
    }

    pub fn len(&self) -> usize {
        self.queues().map(Queue::len).sum::<usize>() + self.orphans.0.len()
    }

    pub fn bytes(&self) -> usize {
        let queues = self.queues().map(|it| it.sent_bytes + it.unsent_bytes);
        queues.chain(self.orphans.0.iter().map(Debt::weight)).sum()
    }

    fn queues(&self) -> impl Iterator<Item = &Queue> {
        self.streams.iter().flat_map(|it| &it.queues)
    }

    fn keeper(&mut self, subject: &str) -> Option<&mut Stream> {
        let keeps = |it: &&mut Stream| it.subjects.iter().any(|it| matches(it, subject));
        self.streams.iter_mut().find(keeps)
    }
}

impl Stream {
    fn unlisted() -> Self {
        Self {
            name: None,
            subjects: vec![">".into()],
            state: State::Led,
            queues: Default::default(),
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
