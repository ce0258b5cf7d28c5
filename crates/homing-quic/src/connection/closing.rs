//! The end of a session (RFC 9000 §10.2).

use super::Connection;
use crate::recovery::SentLog;
use crate::wire::frame::kind;
use crate::wire::varint::{VARINT_MAX, Writer};
use crate::{CloseReason, ErrorCode, Event, Space, Time, TransportError};

/// Longer reasons are cut, in both directions.
const MAX_REASON: usize = 256;

#[derive(Debug)]
pub(super) struct Closing {
    pub reason: CloseReason,
    /// What to tell the peer; `None` if nothing may be sent.
    farewell: Option<Farewell>,
    pub owed: bool,
    /// Each is answered only if its count is a power of two.
    packets_heard: u32,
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
        self.packets_heard = self.packets_heard.saturating_add(1);
        self.owed |=
            self.farewell.is_some() && !self.drained && self.packets_heard.is_power_of_two();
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

    pub(super) fn fail(&mut self, now: Time, error: TransportError) {
        let farewell = Farewell {
            application: false,
            code: error.code.0,
            text: cut(&error.reason),
        };
        self.end(now, CloseReason::Transport(error), Some(farewell), true);
    }

    /// Client: gives the session up for a newer one. Its backend is told, in case it wakes.
    pub(crate) fn close_as_superseded(&mut self, now: Time) {
        let farewell = Farewell {
            application: false,
            code: ErrorCode::NO_ERROR.0,
            text: "superseded".into(),
        };
        self.end(now, CloseReason::Superseded, Some(farewell), true);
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
            (closing.drained, closing.owed) = (true, false);
        }
    }

    fn end(&mut self, now: Time, reason: CloseReason, farewell: Option<Farewell>, lingers: bool) {
        if self.closing.is_some() {
            return;
        }
        let probe_timeout = self.recovery.probe_timeout(Space::Data);
        let until = now + 3 * probe_timeout.min(std::time::Duration::from_secs(1));
        let owed = farewell.is_some();
        let closing = Closing {
            reason,
            farewell,
            owed,
            packets_heard: 0,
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
