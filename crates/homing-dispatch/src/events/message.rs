//! An event as NATS carries it.

use std::sync::Arc;

use homing_courier::{Mark, Name};

use crate::nats::Headers;
use crate::subject::{Prefix, escape};

/// No stream can have this name, so every stream refuses a message that expects it.
pub const EARLY_HEADER: &str = "Nats-Expected-Stream: not.yet\r\n";

/// The kinds of event. Each has its own subjects, and may have a stream.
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
    /// A ping's mark, if it has one, and the Unix time at which a backend got it.
    pub mark: Option<Mark>,
    pub time_ms: u64,
}

impl Kind {
    pub const ALL: [Self; 6] = [
        Self::Ping,
        Self::Arrived,
        Self::Departed,
        Self::Photo,
        Self::Gone,
        Self::Quiet,
    ];

    /// Its word in a subject, and its key in `dispatch.streams`.
    pub fn name(self) -> &'static str {
        ["ping", "arrived", "departed", "photo", "gone", "quiet"][self as usize]
    }

    pub fn subjects(self, prefix: &Prefix) -> String {
        prefix.join(format_args!("{}.*", self.name()))
    }

    /// What its stream must take. A ping has no such size, since a phone can be told of a refusal.
    pub fn most_bytes(self) -> Option<usize> {
        match self {
            Self::Ping => None,
            Self::Photo => Some(16 << 10),
            _ => Some(2 << 10),
        }
    }

    pub fn class(self) -> Class {
        match self {
            Self::Ping => Class::Pings,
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
            mark: None,
            time_ms: 0,
        }
    }

    /// A ping is named by its mark, or else by the ID that its backend gave it.
    pub fn ping(driver: Name, name: Result<Mark, String>, time_ms: u64, body: Arc<[u8]>) -> Self {
        let mark = name.as_ref().ok().copied();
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
        Self {
            mark,
            time_ms,
            ..ping
        }
    }

    pub fn subject(&self, prefix: &Prefix) -> String {
        let (kind, driver) = (self.kind.name(), escape(self.driver.as_str()));
        prefix.join(format_args!("{kind}.{driver}"))
    }

    /// What NATS holds against its `max_payload`.
    pub fn size(&self) -> usize {
        self.headers.size() + self.body.len()
    }

    /// About how much memory it takes while it is kept.
    pub fn weight(&self) -> usize {
        self.size() + 384
    }
}
