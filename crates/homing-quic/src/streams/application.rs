//! What the application does to streams.

use super::receive::ReceiveState;
use super::send::SendState;
use super::uploads::Turn;
use super::{Dir, StreamId, Streams};
use crate::recovery::Delivery;
use crate::wire::varint::VARINT_MAX;
use crate::{ReadError, WriteError};

impl Streams {
    pub fn open(&mut self, dir: Dir) -> Option<StreamId> {
        let ours = &mut self.ours[dir as usize];
        let is_blocked = ours.opened == ours.limit;
        ours.announces_wait |= is_blocked && !ours.opener_waiting;
        ours.opener_waiting = is_blocked;
        if is_blocked {
            return None;
        }
        let id = StreamId::new(self.is_server, dir, ours.opened);
        ours.opened += 1;
        self.create(id);
        Some(id)
    }

    pub fn accept(&mut self, dir: Dir) -> Option<StreamId> {
        let theirs = &mut self.theirs[dir as usize];
        theirs.accepter_waiting = theirs.accepted == theirs.credit.used();
        if theirs.accepter_waiting {
            return None;
        }
        theirs.accepted += 1;
        Some(StreamId::new(!self.is_server, dir, theirs.accepted - 1))
    }

    pub fn write_room(&mut self, id: StreamId) -> Result<usize, WriteError> {
        self.writable(id).map(|(_, room)| room)
    }

    pub fn write(&mut self, id: StreamId, data: &[u8]) -> Result<usize, WriteError> {
        let (index, room) = self.writable(id)?;
        let len = room.min(data.len());
        let send = &mut self.table[index].send;
        send.buffer.push(&data[..len]);
        send.announce |= send.buffer.end() == 0;
        self.review(index);
        Ok(len)
    }

    pub fn watch(&mut self, id: StreamId) -> Option<std::ops::Range<u64>> {
        let index = self.find(id)?;
        let send = &mut self.table[index].send;
        send.watched = send.is_live();
        send.watched.then(|| send.buffer.outstanding())
    }

    pub fn awaits_network(&self, id: StreamId) -> bool {
        let send = self.find(id).map(|index| &self.table[index].send);
        (send.filter(|it| it.is_live()))
            .is_some_and(|it| !it.buffer.outstanding().is_empty() || it.is_ready(self.send_credit))
    }

    pub fn unacknowledged(&self, id: StreamId) -> usize {
        let send = self.find(id).map(|index| &self.table[index].send);
        (send.filter(|it| it.is_live())).map_or(0, |it| it.buffer.len())
    }

    pub fn finish(&mut self, id: StreamId) -> Result<(), WriteError> {
        let index = self.open_for_writing(id)?;
        let send = &mut self.table[index].send;
        send.state = SendState::Finishing(Delivery::Unsent);
        send.writer_waiting = false;
        self.review(index);
        Ok(())
    }

    pub fn reset(&mut self, id: StreamId, code: u64) {
        let Some(index) = self.find(id) else { return };
        let send = &mut self.table[index].send;
        if send.is_live() {
            send.reset(code.min(VARINT_MAX));
        }
        (send.stopped, send.writer_waiting) = (false, false);
        self.review(index);
    }

    pub fn set_priority(&mut self, id: StreamId, priority: i8) {
        let Some(index) = self.find(id) else { return };
        let send = &mut self.table[index].send;
        (send.priority, send.queued) = (priority, false);
        self.queue.retain(|(_, queued)| *queued != id);
        self.review(index);
    }

    pub fn expect_length(&mut self, id: StreamId, length: u64) {
        if let Some(index) = self.find(id) {
            self.table[index].send.expected_length = length.try_into().unwrap_or(u32::MAX);
        }
    }

    pub fn peek(&mut self, id: StreamId) -> Result<&[u8], ReadError> {
        let index = self.find(id).ok_or(ReadError::UnknownStream)?;
        if self.take_shed(index) {
            self.review(index);
            return Err(ReadError::Reset(super::lasting::SHED_CODE));
        }
        let receive = &mut self.table[index].receive;
        match receive.state {
            ReceiveState::Stopped { .. } | ReceiveState::Done => Err(ReadError::UnknownStream),
            ReceiveState::Reset if receive.buffer.readable().is_empty() => {
                let code = receive.code;
                receive.state = ReceiveState::Done;
                self.review(index);
                Err(ReadError::Reset(code))
            }
            _ if receive.has_news() => Ok(self.table[index].receive.buffer.readable()),
            _ => {
                receive.reader_waiting = true;
                Err(ReadError::Blocked)
            }
        }
    }

    pub fn consume(&mut self, id: StreamId, len: usize) {
        let Some(index) = self.find(id) else { return };
        let receive = &mut self.table[index].receive;
        if receive.state == ReceiveState::Open && receive.is_at_end() {
            receive.state = ReceiveState::Done;
            return self.review(index);
        }
        let len = receive.buffer.consume(len);
        #[cfg(feature = "server")]
        self.note_read(index, len);
        let receive = &mut self.table[index].receive;
        receive.credit.release(len);
        self.receive_credit.release(len);
        self.control_pending |= receive.announcement().is_some();
        if receive.credit.awaits_raise() && self.table[index].turn == Turn::Granted {
            self.table[index].turn = Turn::Wanted;
            self.turns_wanted = true;
        }
    }

    pub fn widen(&mut self, id: StreamId, wanted: u32) -> u32 {
        let Some(index) = self.find(id) else { return 0 };
        let stream = &mut self.table[index];
        let (before, receive) = (stream.receive.credit.window(), &mut stream.receive);
        let is_short = self.is_tight || (self.is_server && self.is_busy);
        if is_short || !receive.is_arriving() {
            return 0;
        }
        let (credit, session) = (&mut receive.credit, &mut self.receive_credit);
        match stream.is_lasting {
            true => self.windows.widen_apart_to(credit, wanted, session),
            false => self.windows.lend_up_to(credit, wanted),
        }
        let loan = receive.credit.window() - before;
        self.review(index);
        loan
    }

    pub fn stop(&mut self, id: StreamId, code: u64) {
        let Some(index) = self.find(id) else { return };
        self.take_shed(index);
        self.table[index]
            .receive
            .stop(code.min(VARINT_MAX), &mut self.receive_credit);
        self.review(index);
    }

    fn writable(&mut self, id: StreamId) -> Result<(usize, usize), WriteError> {
        let index = self.open_for_writing(id)?;
        let room = self.room(index);
        // Room can appear with no event, and asking about it must not strand a writer that waits.
        self.table[index].send.writer_waiting |= room == 0;
        if room == 0 {
            Err(WriteError::Blocked)
        } else {
            Ok((index, room))
        }
    }

    fn open_for_writing(&mut self, id: StreamId) -> Result<usize, WriteError> {
        let index = self.find(id).ok_or(WriteError::UnknownStream)?;
        let send = &mut self.table[index].send;
        if std::mem::take(&mut send.stopped) {
            let code = send.reset_code;
            self.review(index);
            return Err(WriteError::Stopped(code));
        }
        (send.state == SendState::Open)
            .then_some(index)
            .ok_or(WriteError::UnknownStream)
    }
}
