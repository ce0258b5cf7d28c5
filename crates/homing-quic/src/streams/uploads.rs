//! Streams that can wait for their turn when the server is short of something.
//!
//! The server raises an upload's limit only when its listener grants a turn, which holds back any
//! client. Homing's client does more: while the server says that it is busy, an upload sends only
//! its opening until MAX_STREAM_DATA comes. The opening is its request for a turn. Messages that have
//! piled up ask with STREAM_DATA_BLOCKED, and get the same answer.

use super::send::SendHalf;
use super::{StreamId, Streams};

/// What an upload may send before its first turn when the server is busy. It fits in one packet.
pub(super) const OPENING: u64 = 1000;

/// What an upload may send before its first turn otherwise, between Homing's ends. Most photos
/// then leave without waiting for credit, however long the path.
pub(crate) const HEAD_START: u32 = 512 << 10;

/// An upload's turn is due when this part of its head start has come, so that slow start, which
/// doubles what is sent in each round trip, never waits for it.
#[cfg(feature = "server")]
const EARLY_DIVISOR: u32 = 4;

/// Where a stream stands in taking turns. A client's upload needs only its first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Turn {
    NotAnUpload,
    Wanted,
    /// The listener has it in its queue.
    #[cfg(feature = "server")]
    Queued,
    Granted,
}

/// Where a stream's backlog of messages stands in getting credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Pile {
    None,
    /// The request for so many packets has yet to be passed on: to the server, or to its listener.
    Wanted(u8),
    Asked(u8),
    Granted,
}

impl Pile {
    pub fn wanted(bytes: u64) -> Self {
        Self::Wanted(bytes.min(BACKLOG_PART).div_ceil(OPENING) as u8)
    }
}

/// What one grant of credit lets a client write of a backlog.
pub const BACKLOG_PART: u64 = 32 << 10;

/// What a stream wants credit for.
#[cfg(feature = "server")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Want {
    /// So many bytes of messages.
    Backlog(u32),
    Turn,
}

/// The most packets in one turn of a server's bulk data.
const DOWNLOAD_TURN: u64 = 32;

/// A server's bulk data takes turns too, one queue place for the whole session.
#[derive(Debug, Default)]
pub(super) struct Download {
    is_rationed: bool,
    #[cfg(feature = "server")]
    is_queued: bool,
    packets_left: u8,
}

/// Whether a server's stream holds messages that have piled up. They are no download for that.
pub(super) fn is_pile(send: &SendHalf) -> bool {
    send.priority > 0 && send.buffer.len() as u64 <= DOWNLOAD_TURN * OPENING
}

impl Download {
    pub fn may_send(&self) -> bool {
        !self.is_rationed || self.packets_left > 0
    }

    pub fn on_packet(&mut self) {
        self.packets_left = self.packets_left.saturating_sub(1);
    }
}

impl Streams {
    pub fn mark_upload(&mut self, begun: crate::Time, id: StreamId) {
        let Some(index) = self.find(id) else { return };
        // The session's window has room for one head start beside the other streams' windows.
        let is_alone = self.table.iter().all(|it| it.turn != Turn::Wanted);
        let stream = &mut self.table[index];
        if stream.turn != Turn::NotAnUpload {
            return;
        }
        stream.turn = Turn::Wanted;
        if self.is_server {
            stream.receive.credit.freeze();
            self.turns_wanted = true;
            self.upload_advanced = begun;
        } else {
            stream.send.held = self.is_busy;
            if is_alone {
                stream.send.limit = stream.send.limit.max(self.head_start.into());
            }
        }
        self.review(index);
    }

    /// Client: whether a backlog of messages may be written now. If not, it asks for credit, and the
    /// stream is reported writable when that has come.
    pub fn take_backlog_credit(&mut self, id: StreamId, bytes: u64) -> bool {
        let Some(index) = self.find(id) else {
            return true;
        };
        self.table[index].has_backlogs = true;
        let pile = &mut self.table[index].pile;
        *pile = match *pile {
            Pile::None if self.is_busy => Pile::wanted(bytes),
            Pile::None | Pile::Granted => Pile::None,
            waiting => waiting,
        };
        self.control_pending |= matches!(pile, Pile::Wanted(_));
        *pile == Pile::None
    }

    /// The priority of a stream's next turn. A backlog takes turns with the first upload in the queue.
    pub(super) fn priority_now(&self, index: usize) -> i8 {
        let stream = &self.table[index];
        let own = stream.send.priority;
        if !stream.has_backlogs || stream.send.is_small() {
            return own;
        }
        let mut ready = self.ready();
        let upload = ready.find(|&(_, other)| self.table[other].turn != Turn::NotAnUpload);
        upload.map_or(own, |(place, _)| own.min(self.queue[place].0))
    }

    pub(super) fn on_backlog_credit(&mut self, index: usize) {
        let stream = &mut self.table[index];
        if matches!(stream.pile, Pile::Wanted(_) | Pile::Asked(_)) && !self.is_server {
            stream.pile = Pile::Granted;
            self.events.push(crate::Event::Writable(stream.id));
        }
    }

    /// How much has come on the uploads that are open, if any is.
    pub fn uploaded_bytes(&self) -> Option<u64> {
        let uploads = self.table.iter().filter(|it| it.turn != Turn::NotAnUpload);
        uploads
            .map(|it| it.receive.credit.used())
            .reduce(u64::saturating_add)
    }

    pub fn upload_advanced(&self) -> Option<crate::Time> {
        self.uploaded_bytes().map(|_| self.upload_advanced)
    }

    /// While the server is busy, it lends no stream a wider window, and a client's uploads wait.
    #[inline]
    pub fn set_busy(&mut self, is_busy: bool) {
        if std::mem::replace(&mut self.is_busy, is_busy) == is_busy || self.is_server {
            return;
        }
        for index in (0..self.table.len()).rev() {
            let stream = &mut self.table[index];
            stream.send.held = is_busy && stream.turn == Turn::Wanted;
            self.on_backlog_credit(index);
            self.review(index);
        }
    }
}

#[cfg(feature = "server")]
impl Streams {
    /// A stream that wants credit and is not yet in the listener's queue.
    #[inline]
    pub fn poll_want(&mut self, is_busy: bool) -> Option<(StreamId, Want)> {
        if !self.turns_wanted {
            return None;
        }
        for stream in &mut self.table {
            if let Pile::Wanted(packets) = stream.pile {
                stream.pile = Pile::Asked(packets);
                return Some((
                    stream.id,
                    Want::Backlog(u32::from(packets) * OPENING as u32),
                ));
            }
        }
        if !is_busy && self.runs_on_head_start() {
            return None;
        }
        let wanting = self.table.iter_mut().find(|it| it.turn == Turn::Wanted);
        self.turns_wanted = wanting.is_some();
        wanting.map(|stream| {
            stream.turn = Turn::Queued;
            (stream.id, Want::Turn)
        })
    }

    /// Whether the session's only upload is early in its head start. It is left without a turn for
    /// so long, because a turn cannot be taken back. If many uploads begin at once, news of the
    /// load then stops them, and those that go on have the worker to themselves.
    fn runs_on_head_start(&self) -> bool {
        let mut uploads = self.table.iter().filter(|it| it.turn != Turn::NotAnUpload);
        let (Some(upload), None) = (uploads.next(), uploads.next()) else {
            return false;
        };
        // One that began beside another has no head start, and stops where its last turn ends.
        if upload.receive.credit.has_had_turn {
            return false;
        }
        let sent = upload.receive.credit.used();
        // A client that stops at either of these is waiting for its turn.
        let may_be_held = [OPENING, self.windows.reserve.into()].contains(&sent);
        sent < u64::from(self.head_start / EARLY_DIVISOR) && !may_be_held
    }

    /// Says whether bulk data needs turns. Returns true if the session must join the queue for one.
    #[inline]
    pub fn ration_downloads(&mut self, is_rationed: bool) -> bool {
        self.download.is_rationed = is_rationed;
        let joins = !self.download.may_send() && !self.download.is_queued && self.bulk_bytes() > 0;
        self.download.is_queued |= joins;
        joins
    }

    /// Gives the session's bulk data a turn, and returns about how many bytes that is.
    pub fn grant_download(&mut self) -> u32 {
        let packets = self.bulk_bytes().div_ceil(OPENING).min(DOWNLOAD_TURN);
        (self.download.is_queued, self.download.packets_left) = (false, packets as u8);
        (packets * OPENING) as u32
    }

    /// What the streams that are ready and not small hold.
    fn bulk_bytes(&self) -> u64 {
        let sends = self.table.iter().map(|stream| &stream.send);
        let bulk = sends.filter(|send| send.queued && !send.is_small() && !is_pile(send));
        bulk.map(|send| send.buffer.len() as u64).sum()
    }

    /// How much of the stream has come, if more is to.
    pub fn arriving(&self, id: StreamId) -> Option<u64> {
        let receive = &self.table[self.find(id)?].receive;
        receive.is_arriving().then(|| receive.credit.used())
    }

    /// Lets an upload send up to `most` bytes ahead of its reader.
    pub fn grant_turn(&mut self, id: StreamId, most: u32) {
        let Some(index) = self.find(id) else { return };
        let stream = &mut self.table[index];
        stream.turn = Turn::Granted;
        self.windows.resize(&mut stream.receive.credit, most);
        stream.receive.credit.raise();
        self.review(index);
    }

    pub fn grant_backlog(&mut self, id: StreamId) {
        let Some(index) = self.find(id) else { return };
        self.table[index].pile = Pile::None;
        self.table[index].receive.credit.set_announce(true);
        self.review(index);
    }
}
