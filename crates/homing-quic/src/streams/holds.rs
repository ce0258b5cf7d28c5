//! What a gateway's streams may send while its client is over its share of memory.
//!
//! The client has credit for more than the worker can hold, and repeats what is refused at the cost
//! of its other streams. So a refusal holds the session's streams a little ahead of their readers.
//! Homing's client is told of that by a MAX_STREAM_DATA below its limit, which other clients ignore.

use super::credit::NARROW;
use super::receive::{ReceiveHalf, ReceiveState};
use super::{Dir, Stream, StreamId, Streams};

/// How many of a session's streams count as busy, and get a narrow window.
const BUSY_STREAMS: usize = 4;

/// What any other held stream may send ahead of its reader. It fits in one packet.
const STEP: u16 = 1000;

/// When a stream's score passes this, all are halved, so that an idle stream loses its rank.
const MOST_SCORE: u32 = 128 << 10;

/// What the worker has room for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Leeway {
    /// A held stream is let go when it is next read.
    #[default]
    Any,
    Bursts,
    Steps,
}

/// What the peer has been told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Notice {
    #[default]
    None,
    /// It has been given a lower limit, so it must hear of every later one.
    Lowered,
    /// No more is wanted, but it may think that some is lost, and must be free to send that.
    /// The stream is kept until it has heard so.
    Releasing,
}

#[derive(Debug, Default)]
pub(super) struct Hold {
    /// What has been read lately, since the window narrowed.
    score: u32,
    /// How far the peer may send beyond the reader, or 0 if the stream is not held.
    ahead: u16,
    pub notice: Notice,
    /// The reader passes bytes to a service that has yet to take earlier ones.
    is_behind: bool,
    is_refused: bool,
}

impl Hold {
    /// Only a hold outlasts a narrow window.
    pub fn widen(&mut self) {
        (self.score, self.is_behind) = (0, false);
    }
}

impl ReceiveHalf {
    fn ceiling(&self) -> Option<u64> {
        (self.hold.ahead > 0).then(|| self.buffer.read_offset() + u64::from(self.hold.ahead))
    }

    /// Takes the place of `announcement` once the peer has been given a lower limit.
    pub(super) fn held_announcement(&self) -> Option<Option<u64>> {
        let lower = |limit: u64| self.ceiling().map_or(limit, |it| it.min(limit));
        (self.hold.notice != Notice::None).then(|| self.credit.announcement().map(lower))
    }

    fn is_flowing(&self) -> bool {
        self.state == ReceiveState::Open && !self.is_whole()
    }

    #[inline]
    pub(super) fn release_if_ended(&mut self) {
        let is_told = self.hold.notice == Notice::Lowered;
        if (is_told || self.hold.ahead > 0) && !self.is_flowing() {
            self.set_ahead(0);
            if is_told {
                self.hold.notice = Notice::Releasing;
            }
        }
    }

    fn set_ahead(&mut self, ahead: u16) {
        self.hold.ahead = ahead;
        if self.hold.notice == Notice::Lowered {
            self.credit.set_announce(true);
        }
    }
}

impl Streams {
    pub fn set_leeway(&mut self, leeway: Leeway) {
        self.leeway = leeway;
    }

    pub fn set_reader_behind(&mut self, id: StreamId, is_behind: bool) {
        if let Some(index) = self.find(id) {
            self.table[index].receive.hold.is_behind = is_behind && self.is_narrow;
        }
    }

    /// Whether the stream has been refused since the last call, while another's reader is waiting.
    pub fn take_hindrance(&mut self, id: StreamId) -> bool {
        let Some(index) = self.find(id) else {
            return false;
        };
        std::mem::take(&mut self.table[index].receive.hold.is_refused) && self.holds_up_a_reader(id)
    }

    /// Whether a stream may send up to `end`, though its reader has not asked for that.
    pub fn has_room_for(&self, id: StreamId, end: u64) -> bool {
        self.find(id).is_some_and(|index| {
            let receive = &self.table[index].receive;
            let fits = |ahead| end <= receive.buffer.read_offset() + u64::from(ahead);
            match self.leeway {
                Leeway::Bursts => fits(receive.hold.ahead) || fits(self.allowance(index)),
                _ => fits(receive.hold.ahead.min(STEP)),
            }
        })
    }

    /// Holds the refused stream anew, and all the others, or each would cost a loss of its own.
    pub fn hold_for(&mut self, refused: StreamId) {
        for index in 0..self.table.len() {
            let Stream { id, receive, .. } = &self.table[index];
            let is_refused = *id == refused;
            let is_sending = receive.is_flowing();
            if id.dir() == Dir::Bidi && is_sending && (is_refused || receive.hold.ahead == 0) {
                let ahead = self.allowance(index);
                let receive = &mut self.table[index].receive;
                receive.hold.is_refused |= is_refused;
                if self.is_peer_homing {
                    receive.hold.notice = Notice::Lowered;
                }
                receive.set_ahead(ahead);
                self.control_pending |= self.is_peer_homing;
            }
        }
    }

    #[inline]
    pub(super) fn note_read(&mut self, index: usize, len: u64) {
        if self.is_narrow || self.table[index].receive.hold.ahead > 0 {
            self.move_hold(index, len);
        }
    }

    #[cold]
    fn move_hold(&mut self, index: usize, len: u64) {
        let hold = &mut self.table[index].receive.hold;
        hold.score += len.min(MOST_SCORE.into()) as u32;
        let (ahead, score) = (u64::from(hold.ahead), hold.score);
        for stream in self.table.iter_mut().filter(|_| score > MOST_SCORE) {
            stream.receive.hold.score /= 2;
        }
        if ahead > 0 {
            let ahead = match self.leeway {
                Leeway::Any => 0,
                _ => self.allowance(index).max(ahead.saturating_sub(len) as u16),
            };
            self.table[index].receive.set_ahead(ahead);
        }
    }

    /// A stream whose service is behind is never busy, since it would stall with its window full.
    fn allowance(&self, index: usize) -> u16 {
        let rank = |Stream { id, receive, .. }: &Stream| {
            let counts = receive.is_flowing() && receive.hold.score > 0 && !receive.hold.is_behind;
            counts.then_some((receive.hold.score, id.0))
        };
        let own = rank(&self.table[index]);
        let is_busy = self.leeway == Leeway::Bursts
            && own.is_some()
            && self.table.iter().filter(|it| rank(it) > own).count() < BUSY_STREAMS;
        if is_busy { NARROW as u16 } else { STEP }
    }
}
