//! What the peer's frames do to streams.

use super::receive::ReceiveState;
use super::send::SendState;
use super::uploads::{Pile, Turn};
use super::{Dir, Stream, StreamId, Streams};
use crate::frame::Frame;
use crate::{ErrorCode, Event, TransportError};

/// Which half of our stream a frame is about.
#[derive(Clone, Copy, PartialEq)]
enum Half {
    Sending,
    Receiving,
}

impl Streams {
    /// The data of STREAM frames, each piece following the one before.
    pub fn on_data(
        &mut self,
        now: crate::Time,
        id: StreamId,
        offset: u64,
        pieces: &[&[u8]],
        fin: bool,
    ) -> Result<(), TransportError> {
        let Some(index) = self.find_or_create(id, Half::Receiving)? else {
            return Ok(());
        };
        let is_lasting = self.table[index].is_lasting;
        let is_upload = self.table[index].turn != super::uploads::Turn::NotAnUpload;
        let receive = &mut self.table[index].receive;
        let before = receive.credit.used();
        receive.on_data(offset, pieces, fin, &mut self.receive_credit)?;
        if is_upload && receive.credit.used() > before {
            self.upload_advanced = now;
        }
        // A lasting stream that filled its first window in a moment's queue would keep that for as long as its reader paused.
        let is_spared = is_lasting && !self.is_tight;
        let is_lending = !(self.is_server && self.is_busy) || is_spared;
        if receive.state == ReceiveState::Open && !receive.size_known && is_lending {
            let (stream, session) = (&mut receive.credit, &mut self.receive_credit);
            match is_lasting {
                true => self.windows.widen_apart(stream, self.is_server, session),
                false => self.windows.lend(stream),
            }
        }
        self.review(index);
        Ok(())
    }

    /// Takes the other frames about streams and flow control, and ignores the rest.
    pub fn on_frame(&mut self, frame: Frame<'_>) -> Result<(), TransportError> {
        let (id, half) = match frame {
            Frame::ResetStream { id, .. } | Frame::StreamDataBlocked { id, .. } => {
                (id, Half::Receiving)
            }
            Frame::StopSending { id, .. } | Frame::MaxStreamData { id, .. } => (id, Half::Sending),
            Frame::MaxData(limit) => {
                self.send_credit += limit.saturating_sub(self.send_limit);
                self.send_limit = self.send_limit.max(limit);
                return Ok(());
            }
            Frame::MaxStreams { dir, limit } => {
                let ours = &mut self.ours[dir as usize];
                if limit > ours.limit && std::mem::take(&mut ours.opener_waiting) {
                    ours.announces_wait = false;
                    self.events.push(Event::Openable(dir));
                }
                ours.limit = ours.limit.max(limit);
                return Ok(());
            }
            Frame::StreamsBlocked { dir, limit } => {
                self.theirs[dir as usize].credit.on_blocked(limit);
                return Ok(());
            }
            _ => return Ok(()),
        };
        let Some(index) = self.find_or_create(id, half)? else {
            return Ok(());
        };
        let stream = &mut self.table[index];
        match frame {
            Frame::ResetStream {
                code, final_size, ..
            } => {
                stream
                    .receive
                    .on_reset(code, final_size, &mut self.receive_credit)?;
            }
            Frame::MaxStreamData { limit, .. } => {
                (stream.send.limit, stream.send.withdrawn) = (stream.send.limit.max(limit), 0);
                if stream.turn == Turn::Wanted && !self.is_server {
                    (stream.turn, stream.send.held) = (Turn::Granted, false);
                }
                self.on_backlog_credit(index);
            }
            Frame::StreamDataBlocked { limit, .. }
                if self.is_server && self.is_peer_homing && stream.pile == Pile::None =>
            {
                let bytes = limit.saturating_sub(stream.receive.credit.used());
                (stream.pile, self.turns_wanted) = (Pile::wanted(bytes), true);
            }
            Frame::StopSending { code, .. } if stream.send.is_live() => {
                stream.send.stopped = stream.send.state == SendState::Open;
                stream.send.reset(code);
                self.events.push(Event::Stopped(id, code));
            }
            _ => {}
        }
        self.review(index);
        Ok(())
    }

    /// MAX_STREAM_DATA in the latest packet. Homing's server can lower a two-way stream's limit with it.
    pub fn on_latest_limit(&mut self, id: StreamId, limit: u64) -> Result<(), TransportError> {
        self.on_frame(Frame::MaxStreamData { id, limit })?;
        let may_fall = self.is_peer_homing && !self.is_server && id.dir() == Dir::Bidi;
        if let Some(index) = self.find(id).filter(|_| may_fall)
            && let Stream { send, turn, .. } = &mut self.table[index]
            && (*turn == Turn::NotAnUpload && limit < send.limit)
        {
            send.withdrawn = (send.limit - limit).try_into().unwrap_or(0);
            self.review(index);
        }
        Ok(())
    }

    /// `None` for a stream that has come and gone.
    fn find_or_create(
        &mut self,
        id: StreamId,
        half: Half,
    ) -> Result<Option<usize>, TransportError> {
        let ours = self.is_ours(id);
        if id.dir() == Dir::Uni && ours != (half == Half::Sending) {
            return Err(ErrorCode::STREAM_STATE_ERROR.because("wrong way on a one-way stream"));
        }
        if ours && id.index() >= self.ours[id.dir() as usize].opened {
            return Err(ErrorCode::STREAM_STATE_ERROR.because("a stream that was never opened"));
        }
        let theirs = &mut self.theirs[id.dir() as usize];
        let first_new = theirs.credit.used();
        if !ours && id.index() >= first_new {
            if !theirs.credit.spend(id.index() + 1 - first_new) {
                return Err(ErrorCode::STREAM_LIMIT_ERROR.because("too many streams"));
            }
            if std::mem::take(&mut theirs.accepter_waiting) {
                self.events.push(Event::Acceptable(id.dir()));
            }
            // Opening a stream opens all below it (RFC 9000 §3.2).
            for index in first_new..=id.index() {
                self.create(StreamId::new(!self.is_server, id.dir(), index));
            }
        }
        Ok(self.find(id))
    }
}

#[cfg(all(test, feature = "server"))]
#[test]
fn a_busy_server_widens_only_lasting_streams_and_only_while_it_has_memory() {
    let window = |is_lasting: bool, is_tight| {
        let mut streams = Streams::new(true, &crate::TransportConfig::default());
        let (id, now) = (StreamId::new(false, crate::Dir::Bidi, 0), crate::Time::ZERO);
        streams.on_data(now, id, 0, &[b"a"], false).unwrap();
        if is_lasting {
            streams.mark_lasting(id);
        }
        streams.set_busy(true);
        streams.set_tight(is_tight);
        streams.on_data(now, id, 1, &[&[7; 60_000]], false).unwrap();
        streams.table[0].receive.credit.window() >> 10
    };
    let windows = [
        window(true, false),
        window(true, true),
        window(false, false),
    ];
    assert_eq!(windows, [256, 70, 70]);
}
