//! How loaded the server is, as it tells its clients.

use super::Connection;
use crate::Time;
use crate::wire::frame::kind;
use crate::wire::varint::Writer;

/// A client believes a LOAD frame for this long, which outlasts its keep-alive interval. So a
/// server goes on sending the frame for as long after the load has passed.
const LASTS: u64 = 30_000_000;

/// What a server is holding back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Load {
    #[default]
    Normal,
    /// Uploads take turns, which keeps the queues short.
    Busy,
    /// Queues stand although uploads have stopped, so silence does not mean a dead node.
    Full,
}

impl Load {
    pub(crate) fn from_code(code: u64) -> Self {
        match code {
            0 => Self::Normal,
            1 => Self::Busy,
            _ => Self::Full,
        }
    }
}

/// The load that this end last heard of, or last told.
#[derive(Debug, Default)]
pub(super) struct LoadNews {
    load: Load,
    until: Time,
    /// Both ends know the LOAD frame.
    pub is_understood: bool,
}

impl LoadNews {
    pub fn set(&mut self, now: Time, load: Load) {
        self.load = load;
        if load > Load::Normal {
            self.until = now.after(LASTS);
        }
    }

    /// The frame rides on packets that leave anyway. The next one makes good its loss.
    pub fn write_frame(&self, now: Time, out: &mut Writer<'_>) {
        if self.is_understood && now < self.until {
            out.try_varints(&[kind::LOAD, self.load as u64]);
        }
    }
}

impl Connection {
    /// The server's load. A client knows what the server last told it.
    pub fn fleet_load(&self, now: Time) -> Load {
        if now < self.load.until {
            self.load.load
        } else {
            Load::Normal
        }
    }

    /// Marks a client's stream as one that may wait when the server is busy, such as a photo. Both
    /// ends must call it, as soon as they have opened or accepted the stream.
    pub fn mark_upload(&mut self, id: crate::StreamId) {
        self.streams.mark_upload(id);
    }

    #[cfg(feature = "server")]
    pub(crate) fn set_fleet_load(&mut self, now: Time, load: Load) {
        self.load.set(now, load);
    }
}
