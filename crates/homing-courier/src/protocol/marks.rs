//! The numbers that tell a repeat from a new message, whichever session carries it.

use bytes::{Buf, BufMut};

use super::Fault;

/// Says which run of the phone's application opened a session, and in what order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Origin {
    /// A random number, drawn each time the application starts. Runs that share their memory of
    /// updates keep its top half.
    pub instance: u64,
    /// A later session of the same instance has a higher number.
    pub session: u32,
}

/// Names a ping. Two pings of a driver with the same mark are one ping, sent twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Mark {
    pub instance: u64,
    /// It counts the instance's pings from 0.
    pub sequence: u64,
}

/// What became of a ping. The phone keeps each ping until it is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PingOutcome {
    /// It was passed on to whoever was listening, and nothing keeps it.
    Sent = 0,
    /// Something that keeps it, such as a stream, has acknowledged it.
    Saved = 1,
    /// It was not passed on, and sending it again would not help.
    Refused = 2,
}

impl PingOutcome {
    /// An outcome that is missing or unknown promises the least.
    pub(super) fn decode(body: &[u8]) -> Self {
        match body {
            [1, ..] => Self::Saved,
            [2, ..] => Self::Refused,
            _ => Self::Sent,
        }
    }
}

/// Names an update. A phone shows each to its application at most once, and one sender's in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct UpdateId {
    /// Any number that tells this sender from others.
    pub sender: u64,
    /// It rises with each of the sender's updates to a driver, and may leave gaps.
    pub sequence: u64,
}

/// All that a phone is told of an update beside its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct UpdateLabel {
    /// Its place in an order. If it is kept, only a higher sequence of this sender overtakes it.
    pub id: UpdateId,
    /// What all its tries share, whichever order each is in. A phone shows one of them.
    pub identity: UpdateId,
    /// The phone works this out from the bytes. Tries in different orders must share it too.
    pub digest: Option<u64>,
    /// Each run of the application is shown it, until one confirms it.
    pub is_kept: bool,
}

/// A plain update.
impl From<UpdateId> for UpdateLabel {
    fn from(id: UpdateId) -> Self {
        Self {
            id,
            identity: id,
            digest: None,
            is_kept: false,
        }
    }
}

/// What became of an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpdateOutcome {
    /// The phone's application has read it, now or when it was sent before.
    Read = 0,
    /// The application has read a later update of the same sender, and will never read this one.
    Overtaken = 1,
    /// Nobody can say. It is safe to send the update again under the same ID, through any backend.
    Unknown = 2,
}

impl Origin {
    pub(super) const BYTES: usize = 12;

    pub(super) fn encode(self) -> Vec<u8> {
        let mut body = Vec::new();
        body.put_u64(self.instance);
        body.put_u32(self.session);
        body
    }

    pub(super) fn decode(mut body: &[u8]) -> Result<Self, Fault> {
        Ok(Self {
            instance: body.try_get_u64()?,
            session: body.try_get_u32()?,
        })
    }
}

impl UpdateId {
    pub(crate) const BYTES: usize = 16;

    pub(crate) fn encode(self) -> [u8; Self::BYTES] {
        (u128::from(self.sender) << 64 | u128::from(self.sequence)).to_be_bytes()
    }

    pub(crate) fn decode(mut body: &[u8]) -> Result<Self, Fault> {
        Ok(Self {
            sender: body.try_get_u64()?,
            sequence: body.try_get_u64()?,
        })
    }
}

impl UpdateLabel {
    pub(super) fn encode(self) -> Vec<u8> {
        let mut body = self.id.encode().to_vec();
        if self != self.id.into() {
            body.put_u8(self.is_kept.into());
            body.put_slice(&self.identity.encode());
        }
        body
    }

    pub(super) fn decode(body: &[u8]) -> Result<Self, Fault> {
        let id = UpdateId::decode(body)?;
        let identity = body.get(UpdateId::BYTES + 1..).unwrap_or_default();
        Ok(Self {
            id,
            identity: UpdateId::decode(identity).unwrap_or(id),
            digest: None,
            is_kept: body.get(UpdateId::BYTES) == Some(&1),
        })
    }
}

impl UpdateOutcome {
    /// `None` leaves a kept update for a later run of the application.
    pub(super) fn encode(answer: Option<Self>) -> u8 {
        answer.map_or(3, |it| it as u8)
    }

    pub(super) fn decode(mut body: &[u8]) -> Result<Option<Self>, Fault> {
        Ok(match body.try_get_u8()? {
            0 => Some(Self::Read),
            1 => Some(Self::Overtaken),
            3 => None,
            _ => Some(Self::Unknown),
        })
    }
}
