//! Bulk data: packets that only continue one stream are acted on together.
//!
//! Each is authenticated by itself. The rest of what a packet does is done once for them all.

use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;

use super::Connection;
use super::receive::Envelope;
use crate::frame::{Frame, Frames};
use crate::paths::Arrival;
use crate::protection::Opened;
use crate::wire::header::MIN_DATAGRAM;
use crate::{DropReason, Ecn, Load, Route, StreamId, Time};

/// How long a busy server lets an upload wait for an acknowledgement, if a round trip is no shorter.
/// Uploads are slow then, and at the usual pace their acknowledgements take a fifth of the link.
const BUSY_ACK_DELAY: Duration = Duration::from_millis(22);

/// Packets with consecutive numbers, each with nothing but the next bytes of one stream.
struct Streak<'a> {
    numbers: Range<u64>,
    stream: StreamId,
    offsets: Range<u64>,
    pieces: SmallVec<[&'a [u8]; 64]>,
    datagram_bytes: usize,
}

impl<'a> Streak<'a> {
    fn starting_at(number: u64) -> Self {
        Self {
            numbers: number..number,
            stream: StreamId(0),
            offsets: 0..0,
            pieces: SmallVec::new(),
            datagram_bytes: 0,
        }
    }

    /// False if the packet does not belong.
    fn extend(&mut self, opened: &Opened, packet: &'a [u8]) -> bool {
        let mut frames = Frames::new(&packet[opened.payload.clone()]);
        let Some(Ok(Frame::Stream {
            id,
            offset,
            data,
            fin: false,
        })) = frames.next()
        else {
            return false;
        };
        if self.pieces.is_empty() {
            (self.stream, self.offsets) = (id, offset..offset);
        }
        let belongs = (opened.number, id, offset)
            == (self.numbers.end, self.stream, self.offsets.end)
            && frames.is_empty()
            && opened.check_form().is_ok();
        if belongs {
            self.numbers.end += 1;
            self.offsets.end += data.len() as u64;
            self.pieces.push(data);
            self.datagram_bytes += packet.len();
        }
        belongs
    }
}

impl Connection {
    /// Like `receive_under` for each of these datagrams, which have short headers.
    pub(crate) fn receive_run(
        &mut self,
        now: Time,
        route: Route,
        ecn: Ecn,
        id: u64,
        run: &mut [&mut [u8]],
        mut dropped: impl FnMut(DropReason),
    ) {
        let envelope = |len| Envelope {
            now,
            route,
            ecn,
            len,
            id,
        };
        if !self.is_established() {
            let each = |datagram: &mut &mut [u8]| self.receive_under(now, route, ecn, id, datagram);
            return run
                .iter_mut()
                .map(each)
                .filter_map(Result::err)
                .for_each(dropped);
        }
        self.unmask_short(run);
        let mut run = run.iter_mut();
        while run.len() > 0 {
            let is_steady = self.takes_streaks(route);
            let mut streak = Streak::starting_at(self.data.received.expected());
            let mut other = None;
            for packet in &mut run {
                match self.open_short(now, packet, streak.numbers.end) {
                    Some(opened) if is_steady && streak.extend(&opened, packet) => {}
                    opened => {
                        other = Some((opened, &**packet));
                        break;
                    }
                }
            }
            self.read_streak(envelope(streak.datagram_bytes), &streak);
            if let Some((opened, packet)) = other {
                let outcome = self.unless_closed().and_then(|()| {
                    let opened = opened.ok_or(DropReason::Unauthentic)?;
                    self.read_short(envelope(packet.len()), &opened, packet)
                });
                outcome.map_or_else(&mut dropped, |()| self.on_datagram_used(packet.len()));
            }
        }
    }

    /// Any other address earns its budget and its challenges packet by packet.
    fn takes_streaks(&self, route: Route) -> bool {
        let is_plain = self.closing.is_none() && self.observer.is_none() && self.takes_all();
        is_plain && self.paths.route() == route
    }

    fn read_streak(&mut self, envelope: Envelope, streak: &Streak<'_>) {
        if streak.pieces.is_empty() || self.closing.is_some() {
            return;
        }
        let (now, numbers) = (envelope.now, streak.numbers.clone());
        self.idle.on_received(now);
        self.on_datagram_used(envelope.len);
        let (stream, offset) = (streak.stream, streak.offsets.start);
        if let Err(error) = self
            .streams
            .on_data(now, stream, offset, &streak.pieces, false)
        {
            return self.fail(now, error);
        }
        let arrival = Arrival {
            non_probing: true,
            ..envelope.arrival(numbers.end - 1, true)
        };
        self.data.received.age(now, true);
        let ack_due = self.data.received.ack_due();
        self.log_fresh(envelope, numbers, true);
        if self.fleet_load(now) > Load::Normal && envelope.len >= MIN_DATAGRAM {
            let due = ack_due.min(now + self.stats().rtt.min(BUSY_ACK_DELAY));
            self.data.received.put_off_ack(due);
        }
        self.on_arrival(now, &arrival);
    }
}
