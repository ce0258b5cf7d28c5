//! The events that JetStream's streams have yet to acknowledge. It does no I/O, and has no clock.
//!
//! A server takes events, and drops them, while a stream has no leader. Every event is published at
//! once all the same, and a copy stays here until its stream has it. Each stream has queues of its
//! own, so one that is in trouble holds up no subscriber and no other stream.
//!
//! A stream that has missed an event is sent that one and all that followed it, in order, once it
//! has a leader. Meanwhile it is told to refuse the live ones, which would overtake them.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::events::{Class, Record};
use crate::outbox::{Lane, Weigh};
use crate::subject::{Prefix, matches};

/// A stream has missed an event if it leaves its oldest unanswered for this long.
const ACK_LIMIT: Duration = Duration::from_secs(2);
/// A stream that is this far behind is sent no more until it has caught up.
const MAX_SENT_BYTES: usize = 8 << 20;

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

/// How to publish an event that a stream may keep.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ticket {
    /// What its reply subject ends with.
    pub number: u64,
    /// The stream is to refuse it, and will get it again in its turn.
    pub is_early: bool,
}

pub struct Debts {
    prefix: Prefix,
    /// If there may be others, the last has no name and stands for them.
    streams: Vec<Stream>,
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
    Answering,
}

#[derive(Default)]
struct Queue {
    sent: BTreeMap<u64, Debt>,
    sent_bytes: usize,
    /// Since when the oldest of those has been the oldest.
    awaited: Option<Instant>,
    unsent: Lane<Debt>,
}

struct Debt {
    record: Record,
    /// How many pings had left before its batch.
    after: u64,
    /// The number that it was first published with.
    first: u64,
}

impl Weigh for Debt {
    fn weight(&self) -> usize {
        self.record.weight() + 16
    }
}

impl Debts {
    /// Until it learns otherwise, any event may have a stream.
    pub fn new(prefix: Prefix) -> Self {
        Self {
            prefix,
            streams: vec![Stream::unlisted()],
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
            let Queue {
                sent, mut unsent, ..
            } = queue;
            self.unkept += unsent.dropped;
            debts.extend(sent.into_iter().map(|(number, debt)| (Some(number), debt)));
            debts.extend(std::iter::from_fn(|| Some((None, unsent.pop()?))));
        }
        debts.sort_by_key(|(_, debt)| debt.first);
        for (number, debt) in debts {
            let subject = debt.record.subject(&self.prefix);
            if let Some(stream) = self.keeper(&subject) {
                stream.put(number, debt);
            }
        }
    }

    /// Whether news from JetStream would let something go.
    pub fn awaits_news(&self) -> bool {
        let waits = |it: &Stream| it.name.is_none() || matches!(it.state, State::Lost(_));
        (self.streams.iter()).any(|it| waits(it) && it.queues.iter().any(|it| it.len() > 0))
    }

    /// Notes an event that is about to be published, if a stream may keep it.
    pub fn add(&mut self, subject: &str, record: &Record, after: u64) -> Option<Ticket> {
        let number = self.next_number;
        let stream = self.keeper(subject)?;
        let debt = Debt {
            record: record.clone(),
            after,
            first: number,
        };
        let is_early = !stream.put(Some(number), debt);
        self.next_number += 1;
        Some(Ticket { number, is_early })
    }

    /// The number of the next ticket.
    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    /// Forgets the events that were added from this number on, which NATS itself may have missed.
    pub fn take_back(&mut self, first: u64) {
        self.take_back_if(first, |_| true);
    }

    /// Forgets only some kinds of those.
    pub fn take_back_if(&mut self, first: u64, is_missed: impl Fn(Class) -> bool) {
        let goes = |it: &Debt| it.first >= first && is_missed(it.record.class());
        for queue in self.streams.iter_mut().flat_map(|it| &mut it.queues) {
            let taken = queue.sent.extract_if(first.., |_, it| goes(it));
            queue.sent_bytes -= taken.map(|(_, it)| it.weight()).sum::<usize>();
            queue.unsent.retain(|it| !goes(it));
        }
    }

    /// Awaits no answer for an event that could not be published, since it would hold up the rest.
    pub fn cancel(&mut self, number: u64) {
        for queue in self.streams.iter_mut().flat_map(|it| &mut it.queues) {
            queue.settle(number);
        }
    }

    /// Gives what is to be published again now, of about so many bytes, with the tickets' numbers.
    pub fn repeats(&mut self, mut bytes: usize) -> Vec<(u64, Record)> {
        let mut repeats = Vec::new();
        for stream in self.streams.iter_mut().filter(|it| it.name.is_some()) {
            let most = match stream.state {
                State::Lost(_) => 0,
                State::Led => 1,
                State::Answering => usize::MAX,
            };
            for class in [Class::Photo, Class::Ping] {
                let queue = &mut stream.queues[class as usize];
                for _ in 0..if queue.sent.is_empty() { most } else { 0 } {
                    let Some(debt) = (bytes > 0).then(|| queue.unsent.pop()).flatten() else {
                        break;
                    };
                    bytes = bytes.saturating_sub(debt.record.weight());
                    repeats.push((self.next_number, debt.record.clone()));
                    queue.send(self.next_number, debt);
                    self.next_number += 1;
                }
            }
        }
        repeats
    }

    pub fn hear(&mut self, number: u64, name: &str, ack: Ack) {
        for stream in &mut self.streams {
            let is_own = stream.name.as_deref() == Some(name);
            if ack == Ack::Skipped {
                if is_own && matches!(stream.state, State::Lost(_)) {
                    stream.state = State::Led;
                }
            } else if stream.queues.iter_mut().any(|it| it.settle(number)) {
                stream.state = State::Answering;
                self.unkept += u64::from(ack == Ack::Refused);
            }
        }
    }

    /// Finds what has been missed. Call it just after a round trip to the server, so that the time
    /// that NATS or this process stood still is not held against a stream.
    pub fn review(&mut self, now: Instant) {
        for stream in &mut self.streams {
            for (index, queue) in stream.queues.iter_mut().enumerate() {
                if queue.sent.is_empty() {
                    queue.awaited = None;
                } else if now >= *queue.awaited.get_or_insert(now) + ACK_LIMIT {
                    if let (Some(name), State::Led | State::Answering) =
                        (&stream.name, stream.state)
                    {
                        tracing::warn!(stream = name, "a JetStream stream is missing events");
                    }
                    queue.miss();
                    stream.state = State::Lost(now);
                }
                // These may not repeat. An unlisted stream's wait, since it may prove to be none.
                if index == Class::Visit as usize && stream.name.is_some() {
                    self.unkept += std::mem::take(&mut queue.unsent).len() as u64;
                }
                self.unkept += std::mem::take(&mut queue.unsent.dropped);
            }
        }
    }

    /// How many pings had left before any that is owed.
    pub fn pings_before(&self) -> Option<u64> {
        let queues = (self.streams.iter()).map(|it| &it.queues[Class::Ping as usize]);
        let oldest = queues.flat_map(|it| [it.sent.values().next(), it.unsent.first()]);
        oldest.flatten().map(|it| it.after).min()
    }

    pub fn len(&self) -> usize {
        self.queues().map(Queue::len).sum()
    }

    pub fn bytes(&self) -> usize {
        (self.queues().map(|it| it.sent_bytes + it.unsent.bytes)).sum()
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

    /// Takes a debt, with its number if it is on its way. Says whether the stream may keep it now.
    fn put(&mut self, number: Option<u64>, debt: Debt) -> bool {
        let class = debt.record.class();
        let queue = &mut self.queues[class as usize];
        // Only what can be repeated waits for its turn. Unlisted streams may be well, and many.
        let is_in_order = self.name.is_some() && class != Class::Visit;
        let must_wait = is_in_order && queue.unsent.len() > 0;
        match number.filter(|_| !must_wait && queue.sent_bytes < MAX_SENT_BYTES) {
            Some(number) => queue.send(number, debt),
            None => queue.unsent.put(debt),
        }
        !is_in_order || queue.unsent.len() == 0
    }
}

impl Queue {
    fn len(&self) -> usize {
        self.sent.len() + self.unsent.len()
    }

    fn send(&mut self, number: u64, debt: Debt) {
        self.sent_bytes += debt.weight();
        self.sent.insert(number, debt);
    }

    /// Says whether the number was awaited here.
    fn settle(&mut self, number: u64) -> bool {
        if self.sent.keys().next() == Some(&number) {
            self.awaited = None;
        }
        let debt = self.sent.remove(&number);
        debt.map(|it| self.sent_bytes -= it.weight()).is_some()
    }

    fn miss(&mut self) {
        let sent = std::mem::take(&mut self.sent).into_values();
        let newest = self.unsent.last().map(|it| it.first);
        let (older, newer): (Vec<_>, _) = sent.partition(|it| Some(it.first) < newest);
        (older.into_iter().rev()).for_each(|it| self.unsent.put_back(it));
        newer.into_iter().for_each(|it| self.unsent.put(it));
        (self.sent_bytes, self.awaited) = (0, None);
    }
}

#[cfg(test)]
mod tests;
