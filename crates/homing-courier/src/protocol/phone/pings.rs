//! The pings that no backend is known to have.
//!
//! A ping needs no answer of its own. On a session that has been welcomed, the transport's
//! acknowledgement of its last byte shows that the backend has it.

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
            events.push(PhoneEvent::PingDropped(self.first));
            self.first += 1;
        }
        self.first + self.waiting.len() as u64 - 1
    }

    /// Writes on the newest session every ping that it has not had, and forgets those delivered.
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

    /// Forgets the pings that `link` has delivered.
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
        let delivered = self.waiting.iter().take_while(is_delivered).count();
        if delivered > 0 {
            self.waiting.drain(..delivered);
            self.waiting.shrink_to_fit();
            self.first += delivered as u64;
            events.push(PhoneEvent::PingDelivered(self.first - 1));
        }
    }
}
