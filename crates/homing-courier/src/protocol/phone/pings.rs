//! The pings that no backend is known to have, or to have passed on.
//!
//! A ping needs no answer of its own. On a session that has been welcomed, the transport's
//! acknowledgement of its last byte shows that the backend has it. A backend that passes pings on may
//! yet die with it, so the ping is kept until that backend's word, and goes again on the next session.

use std::collections::VecDeque;

use super::link::Link;
use super::{PhoneEvent, Sessions};
use crate::protocol::{Contents, PhoneSession};

/// At a ping every ten seconds, this is nearly three hours without coverage.
const MAX_PINGS: usize = 1024;
const MAX_BYTES: usize = 512 * 1024;

#[derive(Debug, Default)]
pub(super) struct Pings {
    /// Each has the offset at which it ends on `carrier`, once it has been written there.
    waiting: VecDeque<(Contents, Option<u64>)>,
    /// The number of the first that is waiting.
    first: u64,
    /// The pings below this number have been confirmed or dropped.
    settled: u64,
    /// Those below this need not be kept once they are.
    released: u64,
    carrier: Option<u32>,
}

impl Pings {
    pub fn push(&mut self, ping: Contents, events: &mut Vec<PhoneEvent>) -> u64 {
        self.waiting.push_back((ping, None));
        let mut held: usize = self.waiting.iter().map(|(it, _)| it.held_bytes()).sum();
        while (self.waiting.len() > MAX_PINGS || held > MAX_BYTES)
            && let Some((oldest, _)) = self.waiting.pop_front()
        {
            held -= oldest.held_bytes();
            if self.first == self.settled {
                events.push(PhoneEvent::PingDropped(self.first));
                self.settled += 1;
            }
            self.first += 1;
        }
        self.first + self.waiting.len() as u64 - 1
    }

    /// Takes a backend's word that it has passed on the pings below this number.
    pub fn release(&mut self, below: u64) {
        let next = self.first + self.waiting.len() as u64;
        self.released = self.released.max(below.min(next));
        let spent = self.released.min(self.settled).saturating_sub(self.first);
        if spent > 0 {
            self.waiting.drain(..spent as usize);
            self.waiting.shrink_to_fit();
            self.first += spent;
        }
    }

    /// Has the pings below this number written again, unless they have moved to another session.
    /// The latest follows them, so that it is still heard last and the backend always has an answer.
    pub fn repeat(&mut self, session: u32, below: u64) {
        if self.carrier != Some(session) {
            return;
        }
        let latest = self.waiting.iter().rposition(|(_, end)| end.is_some());
        for (index, (_, end)) in self.waiting.iter_mut().enumerate() {
            if self.first + (index as u64) < below || Some(index) == latest {
                *end = None;
            }
        }
    }

    /// Writes on the newest session every ping that it has not had, and confirms those delivered.
    pub fn advance(
        &mut self,
        sessions: &mut impl Sessions,
        newest: &mut Link,
        events: &mut Vec<PhoneEvent>,
    ) {
        if self.waiting.is_empty() {
            return;
        }
        if self.carrier.replace(newest.session) != Some(newest.session) {
            self.waiting.iter_mut().for_each(|(_, end)| *end = None);
        }
        for (number, (ping, end)) in (self.first..).zip(&mut self.waiting) {
            if end.is_none() && newest.protocol.has_room_for_pings() {
                let send = |protocol: &mut PhoneSession, connection: &mut _| {
                    protocol.send_ping(connection, number, ping)
                };
                *end = Some(newest.act(sessions, send));
            }
        }
        self.confirm(sessions, newest, events);
    }

    /// Confirms the pings that `link` has delivered.
    fn confirm(
        &mut self,
        sessions: &mut impl Sessions,
        link: &mut Link,
        events: &mut Vec<PhoneEvent>,
    ) {
        if !link.is_welcomed {
            return;
        }
        let acknowledged = link.act(sessions, PhoneSession::acknowledged);
        let is_delivered = |(_, end): &&(_, Option<u64>)| end.is_some_and(|it| it <= acknowledged);
        let delivered = self.first + self.waiting.iter().take_while(is_delivered).count() as u64;
        if delivered > self.settled {
            self.settled = delivered;
            events.push(PhoneEvent::PingDelivered(delivered - 1));
        }
        self.release(if link.relays_pings { 0 } else { delivered });
    }
}
