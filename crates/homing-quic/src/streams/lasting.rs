//! Streams that stand for another program's connection, beside an application's own.
//!
//! One may stay open, idle or unread for as long as that program likes. So it takes nothing that the
//! session's other streams need: it borrows no window, and its bytes never make memory short.
//! When memory runs out, it is reset before any session is closed.

use super::receive::ReceiveState;
use super::{Dir, StreamId, Streams};

/// Lasting streams leave so many for others. A peer that opens any is allowed that many more.
const SPARE_STREAMS: u32 = 4;

/// What both ends are told of a stream that was reset for memory.
pub(super) const SHED_CODE: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Talk {
    Answered,
    /// The client's application has written since it last read.
    Asked,
    /// It was reset for memory, and is kept until the server's reader knows.
    Shed,
}

impl Streams {
    /// A stream that is over here may still hold one of the peer's, whose reader has paused. So only the peer's limit shows what is left.
    pub fn may_open_lasting(&self, most: usize) -> bool {
        let ours = &self.ours[Dir::Bidi as usize];
        let in_use = self.table.iter().filter(|it| {
            it.is_lasting
                && (it.owed() != super::Owed::Bytes || it.receive.state == ReceiveState::Open)
        });
        ours.limit - ours.opened > SPARE_STREAMS.into() && in_use.count() < most
    }

    pub fn mark_lasting(&mut self, id: StreamId) {
        let Some(index) = self.find(id) else { return };
        let stream = &mut self.table[index];
        if !std::mem::replace(&mut stream.is_lasting, true) {
            (self.windows).set_apart(&stream.receive.credit, &mut self.receive_credit);
        }
        let is_theirs = !self.is_ours(id);
        let theirs = &mut self.theirs[Dir::Bidi as usize];
        if is_theirs && !std::mem::replace(&mut theirs.has_spare, true) {
            theirs
                .credit
                .set_window(theirs.credit.window().saturating_add(SPARE_STREAMS));
            (0..SPARE_STREAMS).for_each(|_| self.windows.add_own(&mut self.receive_credit));
        }
    }

    /// Notes whether a lasting stream's client spoke last, and says whether that is a change.
    pub fn set_asked(&mut self, id: StreamId, has_asked: bool) -> bool {
        let talk = if has_asked {
            Talk::Asked
        } else {
            Talk::Answered
        };
        let index = self.find(id).filter(|&it| self.table[it].is_lasting);
        index.is_some_and(|it| std::mem::replace(&mut self.table[it].talk, talk) != talk)
    }

    pub fn has_asked(&self) -> bool {
        self.table.iter().any(|it| it.talk == Talk::Asked)
    }

    #[cfg(feature = "server")]
    pub fn set_outside_bytes(&mut self, id: StreamId, bytes: usize) {
        if let Some(index) = self.find(id) {
            self.table[index].outside_kib = (bytes >> 10).try_into().unwrap_or(u8::MAX);
        }
    }

    /// What [`Self::shed`] would free of each lasting stream.
    #[cfg(feature = "server")]
    pub fn sheddable(&self) -> impl Iterator<Item = (usize, StreamId)> {
        self.table.iter().filter(|it| it.is_lasting).map(|it| {
            let unread = usize::from(!it.receive.is_whole()) * it.receive.buffer.allocated();
            let outside = usize::from(it.outside_kib) << 10;
            (unread + it.send.buffer.allocated() + outside, it.id)
        })
    }

    /// Resets both halves, but for an upload that is whole, since its sender may have left.
    #[cfg(feature = "server")]
    pub fn shed(&mut self, id: StreamId) {
        let code = SHED_CODE;
        self.set_outside_bytes(id, 0);
        _ = self.on_frame(crate::frame::Frame::StopSending { id, code });
        if let Some(index) = self.find(id)
            && self.inflow(id) != crate::Inflow::Over
        {
            let stream = &mut self.table[index];
            stream.talk = Talk::Shed;
            stream.receive.stop(code, &mut self.receive_credit);
            self.events.push(crate::Event::Readable(id));
            self.review(index);
        }
    }

    /// Whether a stream was shed. Its reader knows from now on.
    pub(super) fn take_shed(&mut self, index: usize) -> bool {
        let is_shed = self.table[index].talk == Talk::Shed;
        if is_shed {
            self.table[index].talk = Talk::Answered;
        }
        is_shed
    }

    /// Ends the waits on lasting streams, and resets those that are not finished.
    pub fn leave(&mut self) {
        self.is_left = true;
        let lasting = self.table.iter().filter(|it| it.is_lasting);
        for (id, owed) in Vec::from_iter(lasting.map(|it| (it.id, it.owed()))) {
            if owed != super::Owed::Bytes {
                self.reset(id, 0);
            }
            self.events.push(crate::Event::Readable(id));
            self.events.push(crate::Event::Writable(id));
        }
    }

    /// Whether a lasting stream is finished, and not acknowledged in full.
    pub fn owes_lasting_bytes(&self) -> bool {
        (self.table.iter()).any(|it| it.is_lasting && it.owed() == super::Owed::Bytes)
    }

    /// How much has passed either way on all streams, if a lasting one is open. A gateway's two-way ones all count.
    #[cfg(feature = "server")]
    pub fn relayed_bytes(&self, is_gateway: bool) -> Option<u64> {
        let mut streams = self.table.iter();
        let relays = streams.any(|it| it.is_lasting || (is_gateway && it.id.dir() == Dir::Bidi));
        relays.then(|| self.receive_credit.used() + (self.send_limit - self.send_credit))
    }

    pub fn lasting(&self) -> usize {
        self.table.iter().filter(|it| it.is_lasting).count()
    }
}
