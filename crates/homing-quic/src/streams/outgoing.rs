//! Which stream frames go into a packet, and what their loss or acknowledgement does.

use std::ops::Range;

use super::receive::ReceiveState;
use super::send::SendState;
use super::uploads::{OPENING, Pile, Turn, is_pile};
use super::{Dir, Stream, Streams};
use crate::Event;
use crate::recovery::{Delivery, Fate, SentFrame, SentFrames};
use crate::wire::frame::kind;
use crate::wire::varint::Writer;

/// What is waiting to be sent.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backlog {
    /// Control frames or small messages.
    pub small: bool,
    pub bulk: bool,
}

/// Bulk data that only the network holds back.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transfer {
    /// What has been written or announced, and is not acknowledged.
    pub bytes: u64,
    /// A writer may add more.
    pub is_open: bool,
}

impl Streams {
    pub fn backlog(&self) -> Backlog {
        let small = self.control_pending
            || self.receive_credit.announcement().is_some()
            || self.ours.iter().any(|ours| ours.announces_wait)
            || self
                .theirs
                .iter()
                .any(|theirs| theirs.credit.announcement().is_some());
        let bulk = self.bulk_priority();
        Backlog {
            small: small || self.first_small(bulk).is_some(),
            bulk: bulk.is_some(),
        }
    }

    /// Whether small messages are ready to go. They are no less urgent for having piled up, but only
    /// a raised priority tells a pile from bulk data. An upload's request for a turn is a message too,
    /// once a large packet is unlikely to pass.
    pub fn has_messages(&self, is_full: bool) -> bool {
        let mut streams = self.ready().map(|(_, index)| &self.table[index]);
        streams.any(|Stream { turn, send, .. }| match turn {
            Turn::NotAnUpload => send.is_small() || (is_full && send.priority > 0),
            _ => send.held && (is_full || send.buffer.has_lost()),
        })
    }

    /// The unacknowledged bytes that a standby path would copy.
    pub fn awaited_bytes(&self) -> u64 {
        let ranges = self.table.iter().filter_map(|it| self.awaited(it));
        ranges.map(|it| it.end - it.start).sum()
    }

    /// Whether `frame` has some of those.
    pub fn is_awaited(&self, frame: &SentFrame) -> bool {
        let SentFrame::Stream {
            id, offset, len, ..
        } = *frame
        else {
            return false;
        };
        let awaited = self.find(id).and_then(|it| self.awaited(&self.table[it]));
        awaited.is_some_and(|it| it.start < offset + u64::from(len))
    }

    /// A client copies only its messages.
    fn awaited(&self, Stream { send, .. }: &Stream) -> Option<Range<u64>> {
        (send.is_live() && (self.is_server || send.is_small())).then(|| send.buffer.outstanding())
    }

    /// A stream that waits for its writer or for credit says nothing of the network.
    pub fn transfer(&self) -> Option<Transfer> {
        let sends = self.table.iter().map(|it| &it.send);
        let each = sends
            .filter(|it| it.is_live() && !it.is_small())
            .filter_map(|it| {
                let is_open = it.state == SendState::Open;
                let is_all_sent = !is_open && !it.held && it.buffer.unsent() == 0;
                let unwritten = u64::from(it.expected_length).saturating_sub(it.buffer.end());
                let bytes = it.buffer.unacknowledged() + unwritten;
                let is_open = is_open && unwritten == 0;
                (is_all_sent || it.is_ready(self.send_credit))
                    .then_some(Transfer { bytes, is_open })
            });
        each.reduce(|one, other| Transfer {
            bytes: one.bytes + other.bytes,
            is_open: one.is_open || other.is_open,
        })
    }

    /// Whether `frame` is of a transfer that could send new bytes now.
    pub fn has_bulk_after(&self, frame: &SentFrame) -> bool {
        let SentFrame::Stream { id, .. } = *frame else {
            return false;
        };
        let send = self.find(id).map(|index| &self.table[index].send);
        send.is_some_and(|send| !send.is_small() && send.has_new_bytes(self.send_credit))
    }

    pub fn write_frames(&mut self, out: &mut Writer<'_>, sent: &mut SentFrames, with_bulk: bool) {
        self.write_control(out, sent);
        loop {
            let next = match with_bulk {
                true => self.ready().next(),
                false => self.first_small(self.bulk_priority()),
            };
            let Some((turn, index)) = next else { return };
            let Stream { id, send, .. } = &mut self.table[index];
            if !send.is_small() {
                self.download.on_packet();
            }
            let Some(frame) = send.write_frame(*id, out, &mut self.send_credit) else {
                return;
            };
            sent.push(frame);
            // `review` puts it back, behind its equals.
            send.queued = false;
            self.queue.remove(turn);
            self.review(index);
        }
    }

    /// Repeats the small messages that are in flight, the most urgent first.
    pub fn write_copies(&self, out: &mut Writer<'_>) -> SentFrames {
        let mut streams: Vec<_> = self.table.iter().filter(|s| s.send.is_live()).collect();
        streams.sort_by_key(|stream| std::cmp::Reverse(stream.send.priority));
        streams
            .iter()
            .filter_map(|stream| stream.send.write_copy(stream.id, out))
            .collect()
    }

    /// Repeats this `part` of the bytes in flight, which are counted from the most urgent and oldest.
    pub fn write_late(&self, out: &mut Writer<'_>, mut part: Range<u64>) -> SentFrames {
        let mut streams: Vec<_> = self.table.iter().filter(|s| s.send.is_live()).collect();
        streams.sort_by_key(|it| std::cmp::Reverse((it.send.priority, it.send.is_small())));
        let copies = streams.iter().filter_map(|stream| {
            let all = stream.send.buffer.outstanding();
            let len = all.end - all.start;
            let range = all.start + part.start.min(len)..all.start + part.end.min(len);
            part = part.start.saturating_sub(len)..part.end.saturating_sub(len);
            stream.send.write_part(stream.id, range, out)
        });
        copies.collect()
    }

    /// Repeats the short messages that are in flight.
    pub fn write_short_copies(&self, out: &mut Writer<'_>) {
        for stream in self.table.iter().filter(|it| it.send.is_short()) {
            stream.send.write_copy(stream.id, out);
        }
    }

    /// Frames that are not about streams or flow control are ignored.
    pub fn settle(&mut self, frame: SentFrame, fate: Fate) {
        let lost = fate == Fate::Lost;
        let id = match frame {
            SentFrame::Stream { id, .. } | SentFrame::ResetStream(id) | SentFrame::Release(id) => {
                id
            }
            SentFrame::MaxStreamData(id)
            | SentFrame::StopSending(id)
            | SentFrame::StreamDataBlocked(id)
                if lost =>
            {
                id
            }
            SentFrame::MaxData if lost => return self.receive_credit.set_announce(true),
            SentFrame::StreamsBlocked(dir) if lost => {
                let ours = &mut self.ours[dir as usize];
                return ours.announces_wait = ours.opener_waiting;
            }
            SentFrame::MaxStreams(dir) if lost => {
                return self.theirs[dir as usize].credit.set_announce(true);
            }
            _ => return,
        };
        let Some(index) = self.find(id) else { return };
        let Stream {
            send,
            receive,
            pile,
            ..
        } = &mut self.table[index];
        match frame {
            SentFrame::Stream {
                offset, len, fin, ..
            } => {
                let finished = send.settle(offset..offset + u64::from(len), fin, fate);
                if finished {
                    self.events.push(Event::Finished(id));
                } else if !lost && std::mem::take(&mut send.watched) {
                    self.events.push(Event::Writable(id));
                }
            }
            SentFrame::ResetStream(_) if lost => {
                send.state = SendState::Resetting(Delivery::Unsent)
            }
            SentFrame::ResetStream(_) => send.state = SendState::Done,
            SentFrame::StreamDataBlocked(_) => {
                if let Pile::Asked(packets) = *pile {
                    (*pile, self.control_pending) = (Pile::Wanted(packets), true);
                }
            }
            SentFrame::Release(_) if !lost => receive.end_release(),
            SentFrame::MaxStreamData(_) | SentFrame::Release(_) => {
                receive.credit.set_announce(true)
            }
            _ => {
                if let ReceiveState::Stopped { announce } = &mut receive.state {
                    *announce = true;
                }
            }
        }
        self.review(index);
    }

    /// That of the most urgent bulk data which only congestion control holds back.
    fn bulk_priority(&self) -> Option<i8> {
        let mut ready = self.ready();
        let (turn, index) = ready.find(|&(_, index)| !self.table[index].send.is_small())?;
        let may_send = self.download.may_send() || is_pile(&self.table[index].send);
        may_send.then_some(self.queue[turn].0)
    }

    /// Messages wait for more urgent bulk data, since they could keep the window too full for it.
    fn first_small(&self, bulk_priority: Option<i8>) -> Option<(usize, usize)> {
        self.ready()
            .take_while(|&(turn, _)| Some(self.queue[turn].0) >= bulk_priority)
            .find(|&(_, index)| self.table[index].send.is_small())
    }

    /// The place in the queue and in the table of each stream that can send now.
    pub(super) fn ready(&self) -> impl Iterator<Item = (usize, usize)> {
        let places = self.queue.iter().enumerate();
        places
            .filter_map(|(turn, &(_, id))| Some((turn, self.find(id)?)))
            .filter(|&(_, index)| self.table[index].send.is_ready(self.send_credit))
    }

    fn write_control(&mut self, out: &mut Writer<'_>, sent: &mut SentFrames) {
        let mut all_fit = true;
        let mut put = |fields: &[u64], frame: SentFrame| {
            let fits = out.try_varints(fields);
            sent.extend(fits.then_some(frame));
            all_fit &= fits;
            fits
        };
        let [bidi, uni] = &mut self.theirs;
        for (credit, kind, frame) in [
            (&mut self.receive_credit, kind::MAX_DATA, SentFrame::MaxData),
            (
                &mut bidi.credit,
                kind::MAX_STREAMS_BIDI,
                SentFrame::MaxStreams(Dir::Bidi),
            ),
            (
                &mut uni.credit,
                kind::MAX_STREAMS_UNI,
                SentFrame::MaxStreams(Dir::Uni),
            ),
        ] {
            if let Some(limit) = credit.announcement() {
                credit.set_announce(!put(&[kind, limit], frame));
            }
        }
        for (dir, kind) in [
            (Dir::Bidi, kind::STREAMS_BLOCKED_BIDI),
            (Dir::Uni, kind::STREAMS_BLOCKED_UNI),
        ] {
            let ours = &mut self.ours[dir as usize];
            ours.announces_wait =
                ours.announces_wait && !put(&[kind, ours.limit], SentFrame::StreamsBlocked(dir));
        }
        if !self.control_pending {
            return;
        }
        for Stream {
            id,
            send,
            receive,
            pile,
            ..
        } in &mut self.table
        {
            if let (Pile::Wanted(packets), false) = (*pile, self.is_server) {
                let end = send.buffer.end() + u64::from(packets) * OPENING;
                if put(
                    &[kind::STREAM_DATA_BLOCKED, id.0, end],
                    SentFrame::StreamDataBlocked(*id),
                ) {
                    *pile = Pile::Asked(packets);
                }
            }
            if let Some(limit) = receive.announcement() {
                let frame = match receive.is_releasing() {
                    true => SentFrame::Release(*id),
                    false => SentFrame::MaxStreamData(*id),
                };
                let fit = put(&[kind::MAX_STREAM_DATA, id.0, limit], frame);
                receive.credit.set_announce(!fit);
            }
            if let ReceiveState::Stopped {
                announce: announce @ true,
            } = &mut receive.state
            {
                *announce = !put(
                    &[kind::STOP_SENDING, id.0, receive.code],
                    SentFrame::StopSending(*id),
                );
            }
            if send.state == SendState::Resetting(Delivery::Unsent) {
                let fields = [kind::RESET_STREAM, id.0, send.reset_code, send.buffer.end()];
                if put(&fields, SentFrame::ResetStream(*id)) {
                    send.state = SendState::Resetting(Delivery::InFlight);
                }
            }
        }
        self.control_pending = !all_fit;
    }
}
