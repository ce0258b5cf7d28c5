//! Which session takes a new stream to a service.

use homing::quic::{Connection, Dir, StreamId};

use super::{Phone, Sessions};
use crate::Name;
use crate::protocol::heading::encode_service;
use crate::protocol::wire::priority;

/// It leaves a third of a session's streams for items.
const MOST_STREAMS: usize = 64;

/// A stream that is the caller's from now on.
#[derive(Debug)]
pub struct ServiceOpening {
    pub session: u32,
    pub stream: StreamId,
    /// To be written first.
    pub heading: Vec<u8>,
}

impl Phone {
    /// Whether the newest session is welcomed and heard. A stream cannot be carried to another, so
    /// it waits for that.
    pub fn is_in_touch(&self) -> bool {
        (self.links.last()).is_some_and(|link| link.is_welcomed && !link.is_silent())
    }

    /// Opens a stream, if the phone is in touch and its session has room. No event says when one of
    /// these has ended, which makes room and may leave an older session spent.
    pub fn open_service(
        &self,
        sessions: &mut impl Sessions,
        service: &Name,
    ) -> Option<ServiceOpening> {
        let session = self.links.last().filter(|_| self.is_in_touch())?.session;
        Some(ServiceOpening {
            session,
            stream: sessions.with(session, open)?,
            heading: encode_service(service),
        })
    }
}

fn open(session: &mut Connection) -> Option<StreamId> {
    if !session.may_open_lasting(MOST_STREAMS) {
        return None;
    }
    let stream = session.open(Dir::Bidi)?;
    session.mark_lasting(stream);
    session.set_priority(stream, priority::SERVICE);
    Some(stream)
}
