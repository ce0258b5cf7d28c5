//! How loaded the server is, as it tells its clients.

use std::time::Duration;

use super::Connection;
use crate::wire::frame::kind;
use crate::wire::varint::Writer;
use crate::{Time, notice};

/// A client believes a LOAD frame for this long, which outlasts its keep-alive interval. So a
/// server goes on sending the frame for as long after the load has passed.
const LASTS: Duration = Duration::from_secs(30);

/// A fleet that was full is spared standbys' extra packets for this long, or they would fill it again.
/// P12 excuses 25 s.
const RESPITE: Duration = Duration::from_secs(20);

/// The unit of a queue's length in a LOAD frame. A shorter queue counts as none, so that phones
/// still get round a failed node quickly.
const QUEUE_STEP: Duration = Duration::from_millis(64);
/// A packet is not sent again until it has had this many times the queue's length to be answered.
const QUEUES_WAITED: u32 = 3;
/// No news of a queue makes that wait longer.
const LONGEST_QUEUE_WAIT: Duration = Duration::from_secs(4);

/// The longest datagram that a node past its capacity does not take for a part of an upload.
const SMALL_DATAGRAM: usize = 999;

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
    /// When the last [`RESPITE`] ends.
    pub spared_until: Time,
    /// Server: what the last LOAD frame said.
    told: Load,
    /// The time that the fleet's queues add to a round trip, in `QUEUE_STEP`s.
    pub queue_steps: u8,
    /// Server: the next frame does not wait for a packet to ride on.
    pub is_urgent: bool,
    /// Both ends know the LOAD frame.
    pub is_understood: bool,
}

impl LoadNews {
    pub fn set(&mut self, now: Time, load: Load) {
        self.load = load;
        if load > Load::Normal {
            self.until = now + LASTS;
        }
        if load == Load::Full {
            self.spared_until = now + RESPITE;
        }
    }

    /// That is no news of being busy, so what was last heard still lapses in its own time.
    pub fn on_not_full(&mut self) {
        self.load = self.load.min(Load::Busy);
    }

    /// The frame rides on packets that leave anyway. The next one makes good its loss.
    pub fn write_frame(&mut self, now: Time, out: &mut Writer<'_>) {
        self.is_urgent = false;
        if self.is_understood && now < self.until {
            let code = u64::from(self.queue_steps) << 2 | self.load as u64;
            if out.try_varints(&[kind::LOAD, code]) {
                self.told = self.load;
            }
        }
    }
}

impl Connection {
    /// The size that a client's datagram must keep to, so that its messages are the last to be shed.
    /// Otherwise a phone that has fallen behind is never heard, and its search for another way
    /// keeps the node full. A pile goes in full packets while it is let in by credit.
    pub(super) fn message_size_limit(&self, now: Time) -> Option<usize> {
        let load = self.fleet_load(now);
        let is_ranked = load > Load::Normal && !self.paths.is_server();
        (is_ranked && self.streams.has_messages(load == Load::Full)).then_some(SMALL_DATAGRAM)
    }

    /// The server's load. A client knows what the server last told it.
    pub fn fleet_load(&self, now: Time) -> Load {
        if now < self.load.until {
            self.load.load
        } else {
            Load::Normal
        }
    }

    /// Client: whether the datagram is a balancer's notice that it has no room for this connection.
    pub(super) fn take_notice(&mut self, now: Time, datagram: &[u8]) -> bool {
        let (Ok(datagram), None) = (datagram.try_into(), &self.closing) else {
            return false;
        };
        let wait = (self.peer_ids.tokens()).find_map(|key| notice::read(&key, datagram));
        if let Some(wait) = wait {
            self.load.set(now, Load::Full);
            self.load.queue_steps = wait.div_duration_f32(QUEUE_STEP * QUEUES_WAITED) as u8;
            self.with_client_paths(now, |paths, _| paths.on_unheard(now));
        }
        wait.is_some() || self.take_first_notice(now, datagram).is_some()
    }

    /// Client: takes on what another session has heard, if that is a full fleet.
    pub(crate) fn learn_load(&mut self, now: Time, other: &Self) {
        if other.is_crowded(now) {
            (self.load.load, self.load.until) = (Load::Full, other.load.until);
        }
    }

    /// The least wait before anything is sent again. A packet that is in a queue needs no repeat.
    pub(crate) fn queue_wait(&self, now: Time) -> Duration {
        let told = QUEUE_STEP * u32::from(self.load.queue_steps) * QUEUES_WAITED;
        let shed = self.paths.as_client().and_then(|it| it.wait_if_shed(now));
        told.clamp(shed.unwrap_or_default(), LONGEST_QUEUE_WAIT) * self.is_crowded(now).into()
    }

    /// Marks a client's stream as one that may wait when the server is busy, such as a photo. Both
    /// ends must call it, as soon as they have opened or accepted the stream.
    pub fn mark_upload(&mut self, id: crate::StreamId) {
        self.streams.mark_upload(self.idle.since(), id);
    }

    /// Client: whether [a part](crate::BACKLOG_PART) of a backlog of messages may be written now. A busy
    /// server is asked for credit first, and `Event::Writable` tells when to call again.
    /// From then on, whatever piles up on this stream takes turns with an upload, despite its priority.
    pub fn take_backlog_credit(&mut self, id: crate::StreamId, bytes: u64) -> bool {
        self.streams.take_backlog_credit(id, bytes)
    }

    #[cfg(feature = "server")]
    pub(crate) fn owes_ack(&self) -> bool {
        self.data.received.has_unacked()
    }

    /// The load may have passed, with no packet since to say so.
    #[cfg(feature = "server")]
    pub(crate) fn has_told_of_load(&self, now: Time) -> bool {
        self.load.told > Load::Normal && now < self.load.until
    }

    /// Tells a client that has not heard of the load, in a packet that draws no answer.
    #[cfg(feature = "server")]
    pub(crate) fn warn_of_load(&mut self, now: Time) -> bool {
        self.load.is_urgent =
            self.confirmed && self.load.is_understood && !self.has_told_of_load(now);
        self.load.is_urgent
    }

    #[cfg(feature = "server")]
    pub(crate) fn set_fleet_load(&mut self, now: Time, load: Load) {
        self.load.set(now, load);
    }

    #[cfg(feature = "server")]
    pub(crate) fn set_fleet_queue(&mut self, queue: Duration) {
        self.load.queue_steps = queue.div_duration_f32(QUEUE_STEP) as u8;
    }
}
