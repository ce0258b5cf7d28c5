//! The value that the app has last set under each key, which every session is given.
//!
//! What has been written cannot be taken back. So a key has one value on its way at most, and the
//! next waits here, where a newer one replaces it.

use bytes::Bytes;
use homing::quic::{Connection, Dir, StreamId};

use super::Sessions;
use super::link::Link;
use crate::Name;
use crate::protocol::heading::LATEST;
use crate::protocol::outbox::Outbox;
use crate::protocol::wire::priority;
use crate::protocol::{Latest, MAX_LATEST_BYTES, MAX_LATEST_KEYS, Mark};

/// The phone took no value, and kept the one that it had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LatestError {
    #[error("a latest value may be at most {MAX_LATEST_BYTES} bytes")]
    TooLarge,
    #[error("latest values may have at most {MAX_LATEST_KEYS} keys")]
    TooManyKeys,
}

#[derive(Debug, Default)]
pub(super) struct Values {
    slots: Vec<Slot>,
    next_number: u64,
    /// A session has one such stream for life, and may become the newest again.
    carriers: Vec<Carrier>,
    /// The session that the slots speak of.
    session: Option<u32>,
}

#[derive(Debug)]
struct Slot {
    latest: Latest,
    is_written: bool,
    /// Where the last value of this key that was written ends in the carrier's stream.
    end: u64,
}

#[derive(Debug)]
struct Carrier {
    session: u32,
    stream: StreamId,
    outbox: Outbox,
}

impl Values {
    pub fn set(&mut self, instance: u64, key: Name, value: Bytes) -> Result<u64, LatestError> {
        if value.len() > MAX_LATEST_BYTES {
            return Err(LatestError::TooLarge);
        }
        let (sequence, is_full) = (self.next_number, self.slots.len() == MAX_LATEST_KEYS);
        let mark = Mark { instance, sequence };
        let latest = Latest { key, mark, value };
        match self.slots.iter_mut().find(|it| it.latest.key == latest.key) {
            Some(slot) => (slot.latest, slot.is_written) = (latest, false),
            None if is_full => return Err(LatestError::TooManyKeys),
            None => self.slots.push(Slot {
                latest,
                is_written: false,
                end: 0,
            }),
        }
        self.next_number += 1;
        Ok(sequence)
    }

    /// A silence has ended. What was on its way is stale and has yet to be sent again, so nothing waits for it.
    pub fn on_heard(&mut self) {
        self.slots.iter_mut().for_each(|it| it.end = 0);
    }

    /// Writes on the newest session each value that it has not had, and whose forerunner has arrived.
    pub fn advance(&mut self, sessions: &mut impl Sessions, links: &mut [Link]) {
        (self.carriers).retain(|it| links.iter().any(|link| link.session == it.session));
        let [older @ .., newest] = links else { return };
        let session = newest.session;
        if self.session.replace(session) != Some(session) {
            (older.iter_mut()).for_each(|link| link.act(sessions, |_, it| it.set_urgent(false)));
            (self.slots.iter_mut()).for_each(|it| (it.is_written, it.end) = (false, 0));
        }
        newest.act(sessions, |protocol, connection| {
            let has_none = self.carriers.iter().all(|it| it.session != session);
            if has_none && protocol.has_first_streams() && !self.slots.is_empty() {
                self.carriers.extend(Carrier::open(session, connection));
            }
            if let Some(carrier) = self.carriers.iter_mut().find(|it| it.session == session) {
                carrier.write(&mut self.slots, connection);
            }
        });
    }
}

impl Carrier {
    fn open(session: u32, connection: &mut Connection) -> Option<Self> {
        let (stream, mut outbox) = (connection.open(Dir::Bidi)?, Outbox::default());
        connection.set_priority(stream, priority::LATEST);
        // Nothing comes back.
        connection.stop(stream, 0);
        outbox.push(LATEST.to_vec());
        Some(Self {
            session,
            stream,
            outbox,
        })
    }

    fn write(&mut self, slots: &mut [Slot], connection: &mut Connection) {
        // A backend that knows no such stream has stopped it.
        let Some(outstanding) = connection.watch_delivery(self.stream) else {
            return connection.set_urgent(false);
        };
        let has_room = self.outbox.is_empty();
        let is_due = |it: &&mut Slot| has_room && !it.is_written && it.end <= outstanding.start;
        for slot in slots.iter_mut().filter(is_due) {
            self.outbox.push(slot.latest.encode());
            (slot.is_written, slot.end) = (true, self.outbox.end());
        }
        self.outbox.flush(connection, self.stream);
        connection.set_urgent(outstanding.start < self.outbox.end());
    }
}
