//! An event as NATS carries it.

use std::sync::Arc;

use homing_courier::{Mark, Name};
use parking_lot::Mutex;

use super::fence::{self, Fence};
use crate::nats::Headers;
use crate::subject::{Prefix, escape};

/// No stream can have this name, so every stream refuses a message that expects it.
pub const EARLY_HEADER: &str = "Nats-Expected-Stream: not.yet\r\n";

/// A session's pings share one, and may outlive the session.
pub type SharedFence = Arc<Mutex<Fence>>;

/// The kinds of event. Each has its own subjects, and may have its own stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Kind {
    Ping,
    Arrived,
    Departed,
    Photo,
    /// A backend's lease has lapsed. The backend takes the driver's place in the subject.
    Gone,
    /// A phone has fallen silent with an update waiting.
    Quiet,
    /// Many drivers' pings. Its [part](super::packer) takes the driver's place in the subject.
    Pack,
}

/// What goes to one stream: a kind of event, or one part of the packs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Feed {
    pub kind: Kind,
    pub part: usize,
}

impl From<Kind> for Feed {
    fn from(kind: Kind) -> Self {
        Self { kind, part: 0 }
    }
}

impl Feed {
    pub fn subjects(self, prefix: &Prefix) -> String {
        match self.kind {
            Kind::Pack => prefix.join(self),
            kind => prefix.join(format_args!("{}.*", kind.name())),
        }
    }

    /// Its key in `dispatch.streams`.
    pub fn setting(self) -> &'static str {
        match self.kind {
            Kind::Pack => "packs",
            kind => kind.name(),
        }
    }
}

impl std::fmt::Display for Feed {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.kind {
            Kind::Pack => write!(f, "{}.{}", self.kind.name(), self.part),
            kind => f.write_str(kind.name()),
        }
    }
}

/// Events of one class and one driver stay in order. No class waits for another, or takes its room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Class {
    Pings,
    Sessions,
    Photos,
    Silences,
}

#[derive(Clone, Debug)]
pub struct Message {
    pub kind: Kind,
    pub driver: Name,
    pub headers: Headers,
    pub body: Arc<[u8]>,
    /// Set for a ping that its phone would send again, and whose stream keeps the order.
    pub fence: Option<SharedFence>,
}

impl Kind {
    pub const ALL: [Self; 7] = [
        Self::Ping,
        Self::Arrived,
        Self::Departed,
        Self::Photo,
        Self::Gone,
        Self::Quiet,
        Self::Pack,
    ];

    /// Its word in a subject.
    pub fn name(self) -> &'static str {
        [
            "ping", "arrived", "departed", "photo", "gone", "quiet", "pings",
        ][self as usize]
    }

    /// What its stream must take. A ping has no such size, since a phone can be told of a refusal.
    pub fn most_bytes(self) -> Option<usize> {
        match self {
            Self::Ping => None,
            Self::Pack => Some(super::packer::MAX_BYTES + 1024),
            Self::Photo => Some(16 << 10),
            _ => Some(2 << 10),
        }
    }

    pub fn class(self) -> Class {
        match self {
            Self::Ping | Self::Pack => Class::Pings,
            Self::Arrived | Self::Departed | Self::Gone => Class::Sessions,
            Self::Quiet => Class::Silences,
            Self::Photo => Class::Photos,
        }
    }
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Pings, Self::Sessions, Self::Photos, Self::Silences];

    /// How much of it a backend holds. Pings can also wait on their phones, and photos' events in
    /// the ledger, but an arrival has nowhere else.
    pub fn limit_bytes(self) -> usize {
        match self {
            Self::Pings | Self::Photos | Self::Silences => 16 << 20,
            Self::Sessions => 64 << 20,
        }
    }
}

impl Message {
    /// A stream drops repeats by `id`, so it must be the same in each copy, and in no other event.
    pub fn new(kind: Kind, driver: Name, id: impl std::fmt::Display, body: Arc<[u8]>) -> Self {
        let mut headers = Headers::default();
        headers.add("Nats-Msg-Id", id);
        Self {
            kind,
            driver,
            headers,
            body,
            fence: None,
        }
    }

    /// A ping is named by its mark, or else by the ID that its backend gave it.
    pub fn ping(driver: Name, name: Result<Mark, String>, time_ms: u64, body: Arc<[u8]>) -> Self {
        let marked = |it: Mark| {
            format!(
                "{}.{:x}.{}",
                escape(driver.as_str()),
                it.instance,
                it.sequence
            )
        };
        let id = name.map_or_else(|given| given, marked);
        let mut ping = Self::new(Kind::Ping, driver, id, body);
        ping.headers.add("Homing-Time-Ms", time_ms);
        ping
    }

    pub fn feed(&self) -> Feed {
        let part = (self.kind == Kind::Pack).then(|| self.driver.as_str().parse());
        let part = part.and_then(Result::ok).unwrap_or(0);
        Feed {
            kind: self.kind,
            part,
        }
    }

    pub fn subject(&self, prefix: &Prefix) -> String {
        let (kind, driver) = (self.kind.name(), escape(self.driver.as_str()));
        prefix.join(format_args!("{kind}.{driver}"))
    }

    /// The ping that it must name as its subject's last.
    pub fn expected(&self) -> Option<u64> {
        Some(self.fence.as_ref()?.lock().expected())
    }

    /// What NATS holds against its `max_payload`.
    pub fn size(&self) -> usize {
        let fence_bytes = self.fence.as_ref().map_or(0, |_| fence::HEADER_BYTES);
        self.headers.size() + fence_bytes + self.body.len()
    }

    /// About how much memory it takes while it is kept.
    pub fn weight(&self) -> usize {
        self.size() + 384
    }
}
