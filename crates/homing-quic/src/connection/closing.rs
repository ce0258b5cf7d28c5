//! The end of a session (RFC 9000 §10.2).

use std::time::Duration;

use super::Connection;
use super::receive::Envelope;
use crate::frame::{Frame, Frames};
use crate::recovery::SentLog;
use crate::wire::frame::kind;
use crate::wire::varint::{VARINT_MAX, Writer};
use crate::{CloseReason, ErrorCode, Event, Space, Time, TransportError};

/// Longer reasons are cut, in both directions.
const MAX_REASON: usize = 256;
/// A client that goes on sending is told of the close at least this often.
const REPEAT_GAP: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Closing {
    pub reason: CloseReason,
    /// What to tell the peer; `None` if nothing may be sent.
    farewell: Option<Farewell>,
    pub owed: bool,
    /// The farewell has had no turn to be sent. That comes first, however late the driver is.
    pub is_unsaid: bool,
    /// Each is answered only if its count is a power of two.
    packets_heard: u32,
    /// When that count last began.
    counted_since: Time,
    pub until: Time,
    pub drained: bool,
}

#[derive(Debug)]
struct Farewell {
    application: bool,
    code: u64,
    text: String,
}

impl Closing {
    pub fn on_packet(&mut self) {
        if !self.drained {
            self.count_packet();
        }
    }

    fn count_packet(&mut self) {
        self.packets_heard = self.packets_heard.saturating_add(1);
        self.owed |= self.farewell.is_some() && self.packets_heard.is_power_of_two();
    }

    pub fn write_frame(&self, space: Space, out: &mut Writer<'_>) {
        let Some(Farewell {
            application,
            code,
            text,
        }) = &self.farewell
        else {
            return;
        };
        let (fields, text): (&[u64], &str) = match application {
            true if space == Space::Data => (&[kind::APPLICATION_CLOSE, *code], text),
            // The application's reason must not travel under the handshake's keys (§10.2.3).
            true => (
                &[kind::TRANSPORT_CLOSE, ErrorCode::APPLICATION_ERROR.0, 0],
                "",
            ),
            false => (&[kind::TRANSPORT_CLOSE, *code, 0], text),
        };
        // The caller leaves room for the fields and a length.
        out.try_varints(fields);
        let len = text.floor_char_boundary(out.room().saturating_sub(2));
        out.prefixed(&text.as_bytes()[..len]);
    }
}

impl Connection {
    /// Closes at once; unacknowledged data is lost. Does nothing to a closed session.
    pub fn close(&mut self, now: Time, code: u64, reason: &str) {
        let code = code.min(VARINT_MAX);
        let farewell = Farewell {
            application: true,
            code,
            text: cut(reason),
        };
        self.end(now, CloseReason::Local { code }, Some(farewell), true);
    }

    /// Closed, with nothing more to send: it can be dropped.
    pub fn is_drained(&self) -> bool {
        self.closing.as_ref().is_some_and(|closing| closing.drained)
    }

    /// Server: its application has closed it, and Homing's client may not know. It then answers
    /// for as long as its listener keeps it, even once it is drained.
    pub(crate) fn follows_with_close(&self) -> bool {
        let farewell = self.closing.as_ref().and_then(|it| it.farewell.as_ref());
        farewell.is_some_and(|it| it.application)
            && self.homing
            && self.confirmed
            && self.paths.is_server()
    }

    /// Reads only what a packet says of its path. A client that has moved is challenged as ever
    /// (P7), and gets the close at the address that it proves. Nothing is acknowledged.
    #[cold]
    pub(super) fn follow_with_close(&mut self, envelope: Envelope, packet: &mut [u8]) {
        let (now, expected) = (envelope.now, self.data.received.expected());
        self.unmask_short(&mut [&mut *packet]);
        let opened = self.open_short(now, packet, expected);
        let Some(opened) = opened.filter(|it| it.number >= expected) else {
            return;
        };
        let payload = &packet[opened.payload.clone()];
        self.show_received(envelope, Space::Data, opened.number, payload);
        let (mut arrival, mut has_closed) = (envelope.arrival(opened.number, true), false);
        arrival.is_newest = true;
        for frame in Frames::new(payload).flatten() {
            arrival.note(&frame);
            has_closed |= matches!(frame, Frame::Close { .. });
        }
        // `Closed` stays the last event.
        let events = std::mem::take(&mut self.streams.events);
        let change = self.with_paths(now, |paths, context| {
            paths.review(context);
            paths.on_arrival(&arrival, context)
        });
        self.streams.events = events;
        let is_validated = change.switched || self.route().remote == envelope.route.remote;
        let closing = self.closing.as_mut().expect("it is closed");
        if has_closed {
            (closing.farewell, closing.owed) = (None, false);
        } else if is_validated {
            if change.switched || now >= closing.counted_since + REPEAT_GAP {
                (closing.packets_heard, closing.counted_since) = (0, now);
            }
            closing.count_packet();
        }
    }

    pub(super) fn fail(&mut self, now: Time, error: TransportError) {
        let farewell = Farewell {
            application: false,
            code: error.code.0,
            text: cut(&error.reason),
        };
        self.end(now, CloseReason::Transport(error), Some(farewell), true);
    }

    /// Client: gives a silent session up. Its backend is told, in case it wakes.
    pub(crate) fn give_up(&mut self, now: Time, reason: CloseReason) {
        let farewell = Farewell {
            application: false,
            code: ErrorCode::NO_ERROR.0,
            text: "superseded".into(),
        };
        self.end(now, reason, Some(farewell), true);
    }

    pub(super) fn on_peer_close(&mut self, now: Time, application: bool, code: u64, reason: &[u8]) {
        let reason = cut(&String::from_utf8_lossy(reason));
        let reason = match application {
            true => CloseReason::Application { code, reason },
            false => CloseReason::PeerTransport(ErrorCode(code).because(reason)),
        };
        // A server lingers, so that late packets draw no reset. A client sends none.
        self.end(now, reason, None, self.paths.is_server());
    }

    /// Ends the session without a word to the peer.
    pub(crate) fn abandon(&mut self, now: Time, reason: CloseReason) {
        self.end(now, reason, None, false);
        if let Some(closing) = &mut self.closing {
            (closing.drained, closing.owed, closing.farewell) = (true, false, None);
        }
    }

    fn end(&mut self, now: Time, reason: CloseReason, farewell: Option<Farewell>, lingers: bool) {
        if self.closing.is_some() {
            return;
        }
        let probe_timeout = self.recovery.probe_timeout(Space::Data);
        let until = now + 3 * probe_timeout.min(Duration::from_secs(1));
        let owed = farewell.is_some();
        let closing = Closing {
            reason,
            farewell,
            owed,
            is_unsaid: owed,
            packets_heard: 0,
            counted_since: now,
            until,
            drained: !lingers,
        };
        self.closing = Some(Box::new(closing));
        drop(SentLog::take_all_frames(&mut self.data.sent));
        self.gate.cancel_copies();
        self.streams.on_close();
        self.streams.events.push(Event::Closed);
    }
}

fn cut(reason: &str) -> String {
    reason[..reason.floor_char_boundary(MAX_REASON)].to_owned()
}
