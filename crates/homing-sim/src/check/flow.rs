//! P8 for bulk data: follows a photo's bytes across the wire, and times its pauses after a move.
//!
//! A photo advances when the backend acknowledges the first byte that it lacked. Bytes that it
//! already has, or that lie beyond a gap, give its application nothing.

use std::ops::Range;
use std::time::Duration;

use homing_quic::frame::Ack;
use homing_quic::{StreamId, path_of};

use super::faults::FaultLog;
use super::handover::ALLOWANCE;
use super::results::Late;
use super::session::Session;
use super::{Loss, Millis, NewPath, Node, Note, Promise, Results};

/// Only the backend knows what the old path lost, so a repair takes a round trip and a half. This is
/// allowed beyond that, where it comes to more than P8 allows a message.
const REPAIR_ALLOWANCE: Duration = Duration::from_millis(150);

/// A session's photos.
#[derive(Default)]
pub(super) struct Flow {
    /// Those that the backend does not have whole.
    photos: Vec<Photo>,
    newest: Option<StreamId>,
    /// When one of them last advanced.
    advanced: Duration,
    /// When a packet was last lost, or the fleet last held uploads back.
    hindered: Option<Duration>,
    moved: Option<Move>,
}

struct Photo {
    stream: StreamId,
    /// The backend has every byte before this.
    delivered: u64,
    end: Option<u64>,
    /// The packets with later bytes.
    pieces: Vec<Piece>,
}

struct Piece {
    number: u64,
    bytes: Range<u64>,
    sent: Duration,
    path: u32,
    has_arrived: bool,
}

#[derive(Clone, Copy)]
struct Move {
    began: Duration,
    path: NewPath,
    /// The longest round trip that its packets have met.
    rtt: Duration,
    /// When the oldest byte that the backend lacked was sent. A loss since then may explain a pause.
    open_since: Duration,
}

/// A time in which a photo did not advance.
pub(super) struct Pause {
    of: Move,
    from: Duration,
    is_last: bool,
}

impl Flow {
    /// The phone sent packet `number` with these bytes of a photo.
    pub fn on_sent(
        &mut self,
        (number, note): (u64, &Note),
        (stream, bytes, is_end): (StreamId, Range<u64>, bool),
    ) {
        if self.newest < Some(stream) {
            self.newest = Some(stream);
            self.photos.push(Photo {
                stream,
                delivered: 0,
                end: None,
                pieces: Vec::new(),
            });
        }
        if let Some(photo) = self.photos.iter_mut().find(|it| it.stream == stream) {
            photo.end = photo.end.or(is_end.then_some(bytes.end));
            photo.pieces.push(Piece {
                number,
                bytes,
                sent: note.sent,
                path: note.path,
                has_arrived: false,
            });
        }
    }

    pub fn on_given_up(&mut self, stream: StreamId) {
        self.photos.retain(|photo| photo.stream != stream);
        self.moved.take_if(|_| self.photos.is_empty());
    }

    pub fn on_move(&mut self, at: Duration, path: NewPath) {
        let open_since = self.pieces().map(|it| it.sent).fold(at, Duration::min);
        self.moved = (!self.photos.is_empty()).then_some(Move {
            began: at,
            path,
            rtt: path.base_rtt + 2 * path.jitter,
            open_since,
        });
    }

    /// The next move has begun, and has a clock of its own.
    pub fn on_next_move(&mut self) -> Option<Pause> {
        // With nothing on its way, a photo may be waiting for credit.
        let pause = self.pause(true).filter(|_| self.pieces().next().is_some());
        self.moved = None;
        pause
    }

    pub fn on_loss(&mut self, at: Duration, why: Loss, note: &Note) {
        let is_piece = || {
            self.pieces()
                .any(|it| note.number == Some(it.number as u32))
        };
        let counts = match why {
            // That is the move itself, unless the old path of a soft one has died meanwhile.
            Loss::PathGone => self.moved.is_some_and(|it| note.sent > it.began) && is_piece(),
            Loss::TooBig => is_piece(),
            _ => true,
        };
        if counts {
            self.on_hindered(at);
        }
    }

    /// A photo that has all arrived so far may have been waiting for this credit, which no address
    /// gets before it is validated (P7).
    pub fn on_credit(&mut self, at: Duration, stream: StreamId) {
        if (self.photos.iter()).any(|it| it.stream == stream && it.pieces.is_empty()) {
            self.on_hindered(at);
        }
    }

    pub fn on_hindered(&mut self, at: Duration) {
        self.hindered = Some(at);
    }

    /// The session's last packets have taken `rtt`.
    pub fn on_round_trip(&mut self, rtt: Duration) {
        self.moved
            .iter_mut()
            .for_each(|it| it.rtt = it.rtt.max(rtt));
    }

    /// The packets that take this path from now on need `rtt`.
    pub fn on_path_changed(&mut self, path: u32, rtt: Duration) {
        if self.moved.is_some_and(|it| it.path.path == path) {
            self.on_round_trip(rtt);
        }
    }

    /// An acknowledgement left the fleet. Gives the pause that it ends, if a move is being timed.
    pub fn on_ack(&mut self, at: Duration, ack: &Ack<'_>) -> Option<Pause> {
        let advances = self.photos.iter_mut().filter_map(|it| it.advance(ack));
        let (sent, path) = advances.max()?;
        self.photos.retain(|it| it.end != Some(it.delivered));
        // After two round trips both ends have switched.
        let is_over = |it: Move| path_of(path) == it.path.path && sent >= it.began + 2 * it.rtt;
        let is_last = self.photos.is_empty() || self.moved.is_some_and(is_over);
        let pause = self.pause(is_last);
        self.moved.take_if(|_| is_last);
        self.advanced = at;
        pause
    }

    fn pieces(&self) -> impl Iterator<Item = &Piece> {
        self.photos.iter().flat_map(|photo| &photo.pieces)
    }

    fn pause(&self, is_last: bool) -> Option<Pause> {
        let of = (self.moved).filter(|moved| self.hindered < Some(moved.open_since))?;
        let from = self.advanced.max(of.began);
        Some(Pause { of, from, is_last })
    }
}

impl Photo {
    /// When and by which path the phone sent the last bytes that this takes the photo over, if any.
    fn advance(&mut self, ack: &Ack<'_>) -> Option<(Duration, u32)> {
        for range in ack.ranges() {
            let first = (self.pieces).partition_point(|it| it.number < *range.start());
            let after = (self.pieces).partition_point(|it| it.number <= *range.end());
            (self.pieces[first..after].iter_mut()).for_each(|it| it.has_arrived = true);
        }
        let mut last = None;
        // A photo's end may come in a piece with no bytes.
        let follows = |it: &Piece, offset| it.has_arrived && it.bytes.start <= offset;
        while let Some(place) = (self.pieces.iter()).position(|it| follows(it, self.delivered)) {
            let piece = self.pieces.remove(place);
            if piece.bytes.end > self.delivered || self.end == Some(self.delivered) {
                self.delivered = self.delivered.max(piece.bytes.end);
                last = Some((piece.sent, piece.path));
            }
        }
        (self.pieces).retain(|it| it.bytes.end > self.delivered || self.end == Some(it.bytes.end));
        last
    }
}

impl Pause {
    pub fn judge(&self, at: Duration, session: &Session, faults: &FaultLog, results: &mut Results) {
        let Move { began, rtt, .. } = self.of;
        let since = self.of.open_since;
        let owner_failed = |owner| {
            faults.hit(Node::Backend(owner), since, at) || faults.lost(owner, session.opened, at)
        };
        if faults.lossy_links
            || session.may_lack_ids()
            || session.owner.is_none_or(owner_failed)
            || session.met_failed_balancer(faults, since, at)
        {
            return;
        }
        let pause = at.saturating_sub(self.from);
        if pause > rtt + ALLOWANCE.max(rtt / 2 + REPAIR_ALLOWANCE) {
            let mut late = Late {
                ended: at,
                balancers: session.balancer.into_iter().collect(),
                owner: session.owner,
                ..Late::default()
            };
            late.case.at = began;
            let (pause, after, rtt) = (Millis(pause), Millis(self.from - began), Millis(rtt));
            results.handover_was_late(late, || {
                format!("{session}: a photo paused for {pause}, from {after} after a move to a path of {rtt}")
            });
        } else if self.is_last {
            results.check(Promise::P8, began, true, String::new);
        }
    }
}
