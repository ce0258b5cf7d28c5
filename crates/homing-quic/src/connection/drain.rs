//! A server's request that the client open another session.

use std::time::Duration;

use super::Connection;
use crate::recovery::{Delivery, Fate, SentFrame, SentFrames};
use crate::wire::frame::kind;
use crate::wire::varint::Writer;
use crate::{Event, Time};

/// The server's last answers must arrive within its grace period, even if a NAT rebinds first.
const LAST_KEEP_ALIVE: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(super) struct Drain {
    request: Option<Delivery>,
    notice: Option<Delivery>,
    /// The time that the notice names.
    due: Time,
    /// See [`Connection::allow_moving`].
    lasting_streams: Option<u8>,
    is_only_streams: bool,
    /// See [`Connection::set_answer_owed`].
    answers_owed: u16,
}

impl Drain {
    pub fn new() -> Self {
        Self {
            request: None,
            notice: None,
            due: Time::NEVER,
            lasting_streams: None,
            is_only_streams: false,
            answers_owed: 0,
        }
    }

    pub fn has_unsent(&self) -> bool {
        self.request.or(self.notice) == Some(Delivery::Unsent)
    }

    /// The request makes a notice needless.
    pub fn write_frame(&mut self, now: Time, out: &mut Writer<'_>, sent: &mut SentFrames) {
        if !self.has_unsent() {
            return;
        }
        if self.request.is_some() {
            if out.try_varints(&[kind::DRAIN]) {
                self.request = Some(Delivery::InFlight);
                sent.push(SentFrame::Drain);
            }
        } else if out.try_varints(&[kind::DRAIN_NOTICE, self.due.micros_since(now) / 1000]) {
            self.notice = Some(Delivery::InFlight);
            sent.push(SentFrame::DrainNotice);
        }
    }

    pub fn settle(&mut self, frame: SentFrame, fate: Fate) {
        match frame {
            SentFrame::DrainNotice => self.notice = Some(fate.into()),
            _ => self.request = Some(fate.into()),
        }
    }

    pub fn on_notice(&mut self, now: Time, millis: u64) {
        let wait = Duration::from_millis(millis.min(u32::MAX.into()));
        self.due = self.due.min(now + wait);
    }

    /// When a client that has had notice stops waiting to be asked.
    pub fn deadline(&self) -> Time {
        match (self.request, self.notice) {
            (None, None) => self.due,
            _ => Time::NEVER,
        }
    }
}

impl Connection {
    /// Server: asks the client to open another session, and raises `Event::Draining` here. False
    /// if the client is not Homing's, and so cannot be told.
    pub fn ask_to_move(&mut self) -> bool {
        if self.drain.request.is_none() && self.is_established() && self.paths.is_server() {
            self.drain.request = Some(if self.homing {
                Delivery::Unsent
            } else {
                Delivery::Acked
            });
            self.streams.events.push(Event::Draining);
        }
        self.homing
    }

    /// Server: lets a fleet ask the client to move in order to even out its load, whenever no more than
    /// `lasting_streams` are open. Those are the ones that the application would simply open again.
    pub fn allow_moving(&mut self, lasting_streams: u8) {
        self.drain.lasting_streams = Some(lasting_streams);
    }

    /// Server: says that the application owes nothing while no stream is open, so a drain need not wait for it then.
    pub fn set_only_streams(&mut self) {
        self.drain.is_only_streams = true;
    }

    pub fn is_only_streams(&self) -> bool {
        self.drain.is_only_streams
    }

    /// Server: counts one more or one fewer answer that the application owes, and that a fleet's drain should wait for.
    pub fn set_answer_owed(&mut self, is_owed: bool) {
        let owed = &mut self.drain.answers_owed;
        *owed = owed.saturating_add_signed(if is_owed { 1 } else { -1 });
    }

    pub fn owes_answer(&self) -> bool {
        self.drain.answers_owed > 0
    }

    /// Server: whether the client has acknowledged the request to move.
    pub fn knows_to_move(&self) -> bool {
        self.homing && self.drain.request == Some(Delivery::Acked)
    }

    /// Whether moving is allowed now, and the client can be asked.
    pub fn is_movable(&self) -> bool {
        let lasting = self.drain.lasting_streams.map(usize::from);
        self.homing && lasting >= Some(self.open_streams())
    }

    /// Server: has the client move at `due` even if no request reaches it, as none will once its
    /// NAT has rebound. Does nothing if it has had notice, or is not Homing's.
    pub fn give_notice(&mut self, due: Time) {
        let drain = &mut self.drain;
        if self.homing && self.paths.is_server() && drain.notice.is_none() {
            (drain.notice, drain.due) = (Some(Delivery::Unsent), due);
        }
    }

    /// Server: how much has come on the open streams that are marked as uploads, if there are any.
    pub fn uploaded_bytes(&self) -> Option<u64> {
        self.streams.uploaded_bytes()
    }

    /// Server: when an upload last began or brought new bytes, if any is open.
    pub fn upload_advanced(&self) -> Option<Time> {
        self.streams.upload_advanced()
    }

    /// Server: how much has passed on the session's streams, if one that is open leads to a service.
    #[cfg(feature = "server")]
    pub fn relayed_bytes(&self) -> Option<u64> {
        let is_gateway = matches!(self.account(), super::Account::Gateway(_));
        self.streams.relayed_bytes(is_gateway)
    }

    /// Server: whether the application still has a connection to a service for this session, even if that has closed.
    #[cfg(feature = "server")]
    pub fn is_relaying(&self) -> bool {
        /// A gateway reports at least this for each.
        const CONNECTION_BYTES: usize = 4 << 10;
        let bytes = match self.account() {
            super::Account::Gateway(_) => self.application_bytes(),
            _ => self.lasting_bytes(),
        };
        bytes >= CONNECTION_BYTES
    }

    /// Client: the request has come, or its notice has run out.
    pub(super) fn on_asked_to_move(&mut self) {
        if self.drain.request.replace(Delivery::Acked).is_none() {
            self.idle.ping_at_least_every(LAST_KEEP_ALIVE);
            self.streams.events.push(Event::Draining);
        }
    }
}
