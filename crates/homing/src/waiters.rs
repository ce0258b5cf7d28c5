//! The tasks that wait on one session.

use std::task::Waker;

use homing_quic::prefetch::prefetch_bytes;
use homing_quic::{Dir, Event, PathEvent, StreamId};
use smallvec::SmallVec;

/// How much of a task is loaded ahead of waking it. A waker's data is the start of its task.
const TASK_BYTES: usize = 256;

/// What a task waits for. The end of the session wakes them all.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Topic {
    Read(StreamId),
    Write(StreamId),
    Accept(Dir),
    Open(Dir),
    Move,
    Drain,
    Close,
    AnyEvent,
}

impl Topic {
    fn is_met_by(self, event: Event) -> bool {
        match (self, event) {
            (Self::AnyEvent, _)
            | (_, Event::Closed)
            | (Self::Drain, Event::Draining)
            | (Self::Move, Event::Path(PathEvent::Moved { .. })) => true,
            (Self::Read(waited), Event::Readable(id))
            | (
                Self::Write(waited),
                Event::Writable(id) | Event::Finished(id) | Event::Stopped(id, _),
            ) => waited == id,
            (Self::Accept(waited), Event::Acceptable(dir))
            | (Self::Open(waited), Event::Openable(dir)) => waited == dir,
            _ => false,
        }
    }
}

/// Tells apart the futures that wait on one topic, so that each can withdraw when it is dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ticket(u32);

impl Ticket {
    /// Held by whoever last called a `poll_` method.
    pub const POLL: Self = Self(0);
}

#[derive(Default)]
pub(crate) struct Waiters {
    list: SmallVec<[(Topic, Ticket, Waker); 2]>,
    last_ticket: Ticket,
}

impl Waiters {
    pub fn ticket(&mut self) -> Ticket {
        self.last_ticket.0 = self.last_ticket.0.checked_add(1).unwrap_or(1);
        self.last_ticket
    }

    pub fn add(&mut self, topic: Topic, ticket: Ticket, waker: &Waker) {
        match self.position(topic, ticket) {
            Some(index) => self.list[index].2.clone_from(waker),
            None => self.list.push((topic, ticket, waker.clone())),
        }
    }

    pub fn remove(&mut self, topic: Topic, ticket: Ticket) {
        if let Some(index) = self.position(topic, ticket) {
            self.list.swap_remove(index);
        }
    }

    /// Moves the wakers of those that `event` concerns to `woken`.
    pub fn notify(&mut self, event: Event, woken: &mut Vec<Waker>) {
        self.take(|topic| topic.is_met_by(event), woken);
    }

    /// The same for an event that `poll_event` will not give.
    pub fn notify_handles(&mut self, event: Event, woken: &mut Vec<Waker>) {
        self.take(|it| it != Topic::AnyEvent && it.is_met_by(event), woken);
    }

    fn take(&mut self, is_met: impl Fn(Topic) -> bool, woken: &mut Vec<Waker>) {
        let mut index = 0;
        while let Some((topic, _, waker)) = self.list.get(index) {
            if is_met(*topic) {
                prefetch_bytes(waker.data().cast(), TASK_BYTES);
                woken.push(self.list.swap_remove(index).2);
            } else {
                index += 1;
            }
        }
    }

    fn position(&self, topic: Topic, ticket: Ticket) -> Option<usize> {
        let mut list = self.list.iter();
        list.position(|waiter| (waiter.0, waiter.1) == (topic, ticket))
    }
}
