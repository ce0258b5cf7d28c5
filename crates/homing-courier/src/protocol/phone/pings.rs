//! The pings that have no outcome yet. They go on one session after another until a backend says what
//! became of them. The transport's acknowledgement is no such word, since the backend may yet die.

use std::collections::VecDeque;

use homing::quic::BACKLOG_PART;

use super::link::Link;
use super::{PhoneEvent, Sessions};
use crate::protocol::custody::{MAX_BYTES, MAX_PINGS};
use crate::protocol::{CONTROL_STREAM, Contents, PhoneSession, PingOutcome};

/// So many pings may go in a row, and then one in each interval. More are a backlog, which waits for
/// a busy fleet's credit as a photo does.
const PROMPT_PINGS: u64 = 3;
const PROMPT_INTERVAL_US: u64 = 2_000_000;

/// The phone took no ping, because it keeps as many as it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{MAX_PINGS} pings or {MAX_BYTES} bytes of them are already waiting for the fleet")]
pub struct PingBacklog;

#[derive(Debug, Default)]
pub(super) struct Pings {
    waiting: VecDeque<Ping>,
    /// The number of the first that is waiting.
    first: u64,
    /// The pings below this number have been written on `carrier`.
    written: u64,
    carrier: Option<u32>,
    /// When the recent pings would all have gone, at one in each interval.
    paced_until_us: u64,
    awaits_credit: bool,
}

#[derive(Debug)]
struct Ping {
    contents: Contents,
    is_awaited: bool,
    /// Where it ends in the control stream, once it has been written.
    end: u64,
}

impl Pings {
    pub fn push(&mut self, contents: Contents, is_awaited: bool) -> Result<u64, PingBacklog> {
        let held: usize = self.waiting.iter().map(|it| it.contents.held_bytes()).sum();
        if self.waiting.len() == MAX_PINGS || held + contents.held_bytes() > MAX_BYTES {
            return Err(PingBacklog);
        }
        self.waiting.push_back(Ping {
            contents,
            is_awaited,
            end: 0,
        });
        Ok(self.next() - 1)
    }

    pub fn is_awaited(&self) -> bool {
        self.waiting.iter().any(|ping| ping.is_awaited)
    }

    /// Takes a backend's word on the pings below this number.
    pub fn settle(&mut self, below: u64, outcome: PingOutcome, events: &mut Vec<PhoneEvent>) {
        let below = below.min(self.next());
        if below > self.first {
            self.waiting.drain(..(below - self.first) as usize);
            self.waiting.shrink_to_fit();
            (self.first, self.written) = (below, self.written.max(below));
            events.push(PhoneEvent::PingsSettled(below, outcome));
        }
    }

    /// Has them all written again, unless they have moved to another session.
    pub fn repeat(&mut self, session: u32) {
        if self.carrier == Some(session) {
            self.written = self.first;
        }
    }

    /// Writes on the newest session every ping that it has not had.
    pub fn advance(
        &mut self,
        sessions: &mut impl Sessions,
        newest: &mut Link,
        now_us: u64,
        events: &mut Vec<PhoneEvent>,
    ) {
        if self.carrier.replace(newest.session) != Some(newest.session) {
            self.written = self.first;
        }
        let unwritten = self
            .waiting
            .iter()
            .skip((self.written - self.first) as usize);
        let bytes = unwritten.map(|it| it.contents.size()).sum();
        // Where the credit that this call has taken ends in the stream.
        let mut credit_end = None;
        while let Some(ping) = self.waiting.get_mut((self.written - self.first) as usize)
            && newest.protocol.has_room_for_pings()
        {
            let latest_us = now_us + PROMPT_PINGS * PROMPT_INTERVAL_US;
            let paced_until_us = self.paced_until_us.max(now_us) + PROMPT_INTERVAL_US;
            let is_backlog = self.awaits_credit || paced_until_us > latest_us;
            if is_backlog && credit_end.is_none() {
                self.awaits_credit = !newest.act(sessions, |_, it| {
                    it.take_backlog_credit(CONTROL_STREAM, bytes)
                });
                if self.awaits_credit {
                    break;
                }
            }
            self.paced_until_us = if is_backlog {
                latest_us
            } else {
                paced_until_us
            };
            newest.act(sessions, |protocol, connection| {
                ping.end = protocol.send_ping(connection, self.written, &ping.contents);
                if ping.is_awaited {
                    protocol.await_pings(connection);
                }
            });
            let end = credit_end.unwrap_or(ping.end + BACKLOG_PART);
            credit_end = (is_backlog && ping.end < end).then_some(end);
            self.written += 1;
        }
        self.end_test_pings(sessions, newest, events);
    }

    /// A load test's ping has nowhere to go beyond the backend, and only times the way there.
    fn end_test_pings(
        &mut self,
        sessions: &mut impl Sessions,
        link: &mut Link,
        events: &mut Vec<PhoneEvent>,
    ) {
        let is_test = |ping: &Ping| matches!(ping.contents, Contents::Test(_));
        if link.is_welcomed && self.waiting.front().is_some_and(is_test) {
            let acknowledged = link.act(sessions, PhoneSession::acknowledged);
            let written = (self.waiting.iter()).take((self.written - self.first) as usize);
            let arrived = written.take_while(|ping| is_test(ping) && ping.end <= acknowledged);
            let below = self.first + arrived.count() as u64;
            self.settle(below, PingOutcome::Sent, events);
        }
    }

    fn next(&self) -> u64 {
        self.first + self.waiting.len() as u64
    }
}
