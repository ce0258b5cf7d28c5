//! What backends say to each other, in postcard's encoding, and what they answer a dispatcher.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// One run of one backend. It is drawn at random at each start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackendId(pub u64);

impl fmt::Display for BackendId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A backend skips a message that it cannot decode, so a later release may add variants at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    Heartbeat(Heartbeat),
    /// To a driver's keeper: find the backend for this update.
    Route(Push),
    /// To a backend that may have the driver.
    Deliver(Push),
    /// To a keeper: the sender has these drivers.
    Here(Vec<(String, Since)>),
    /// To a keeper: the sender does not have this driver.
    Gone(String),
    /// To everyone: apply these revocations, and say which of these drivers you have.
    Call {
        number: u64,
        drivers: Vec<String>,
        revocations: Vec<Revocation>,
        /// Say also which of these another phone may yet show.
        #[serde(skip)]
        overtaken: Vec<Overtaken>,
    },
    /// The answer to a call. `fleet` is how many backends live, if the sender can tell.
    Present {
        number: u64,
        drivers: Vec<(String, Since)>,
        fleet: Option<u32>,
    },
    WantRevocations,
    Revocations(Vec<Revocation>),
    /// To everyone, with each heartbeat. The sender takes its own only when NATS brings it back.
    Tick(Tick),
    /// The answer to a tick of one who is catching up: the digest of a list that is whole.
    Vouch {
        asked: Duration,
        revocations: u64,
        clock_us: u64,
    },
    /// In place of `Present`, where `contrary` revocations stand and undo some of the call's,
    /// or where another phone has been sent some of its overtaken updates, and `holds` them.
    Dissent {
        number: u64,
        drivers: Vec<(String, Since)>,
        fleet: Option<u32>,
        contrary: Vec<Revocation>,
        holds: Vec<Overtaken>,
    },
    /// To a keeper: this driver's phone does not answer here, and may have another session.
    Unanswered(String),
    /// To a newcomer: the backends that have gone, with the oldest first.
    Estates(Vec<BackendId>),
    /// From a keeper, with each heartbeat: these drivers have newer sessions on other backends.
    Outranked(Vec<String>),
}

impl Message {
    /// An update that is `unnumbered` is followed by its `came_us`, and a call by its `overtaken`.
    /// Release 0.2 neither writes nor reads those, and takes the provisional sequence.
    pub fn encode(&self, from: BackendId) -> Vec<u8> {
        let mut bytes = postcard::to_allocvec(&(from, self)).expect("a Vec takes any write");
        if let Self::Route(push) | Self::Deliver(push) = self
            && push.unnumbered
        {
            bytes.extend(push.came_us.to_le_bytes());
        }
        if let Self::Call { overtaken, .. } = self {
            bytes = postcard::to_extend(overtaken, bytes).expect("a Vec takes any write");
        }
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<(BackendId, Self)> {
        let ((from, mut message), rest) = postcard::take_from_bytes(bytes).ok()?;
        if let Self::Route(push) | Self::Deliver(push) = &mut message
            && let Some(&came_us) = rest.first_chunk()
        {
            (push.unnumbered, push.came_us) = (true, u64::from_le_bytes(came_us));
        }
        if let Self::Call { overtaken, .. } = &mut message {
            *overtaken = postcard::from_bytes(rest).unwrap_or_default();
        }
        Some((from, message))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tick {
    /// By the sender's own count.
    pub sent: Duration,
    /// The fleet's clock, or the sender's wall clock if that is ahead.
    pub clock_us: u64,
    pub catching_up: bool,
    pub count: Count,
}

/// What the sender numbers updates by.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Count {
    pub own: Reading,
    /// The clocks that updates may have been numbered by. A newcomer may never have heard them.
    pub used: Vec<Reading>,
    /// It has picked a sequence lately, and may pick more before its next tick.
    pub is_numbering: bool,
}

/// What a wall clock reads, and the reading up to which it is followed at full speed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub time_us: u64,
    pub limit_us: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The next heartbeat is due within this time.
    pub every_ms: u32,
    /// The sender is about to exit, and keeps no shard.
    pub leaving: bool,
    /// A digest of the sender's revocations.
    pub revocations: u64,
    /// Those include every one that has been confirmed.
    pub caught_up: bool,
}

/// An update on its way to a phone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Push {
    pub driver: String,
    pub sender: u64,
    pub sequence: u64,
    pub body: Bytes,
    /// The subject that the dispatcher awaits its answer on.
    pub reply: Option<String>,
    /// Further backends that hold a session of the driver's, with the next to try last.
    pub others: Vec<BackendId>,
    /// How many backends have turned out not to have the driver.
    pub misses: u8,
    /// It was sent on some session, so the phone may have it.
    pub sent: bool,
    /// Its sequence is only provisional.
    #[serde(skip)]
    pub unnumbered: bool,
    /// When an update that is unnumbered came, by the fleet's clock.
    #[serde(skip)]
    pub came_us: u64,
    /// It came straight to this backend, so the keeper may know of other sessions.
    #[serde(skip)]
    pub direct: bool,
    /// In one roll call of this keeper's, every backend has denied having the driver.
    #[serde(skip)]
    pub denied: bool,
    /// This backend has picked its sequence, in this try.
    #[serde(skip)]
    pub picked: bool,
    /// The session that has answered it here.
    #[serde(skip)]
    pub answered_on: Option<Since>,
    /// The sequence that kept that session's phone from showing it.
    #[serde(skip)]
    pub highest: Option<u64>,
}

/// An update that one phone will not show, since it has read a later one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Overtaken {
    pub driver: String,
    pub sender: u64,
    pub sequence: u64,
    /// The one that has refused it.
    pub phone: Option<u32>,
}

impl Push {
    /// The sequence under which it may be tried again, once it has one.
    pub fn number(&self) -> Option<u64> {
        (!self.unnumbered).then_some(self.sequence)
    }

    pub fn overtaken(&self) -> Overtaken {
        Overtaken {
            driver: self.driver.clone(),
            sender: self.sender,
            sequence: self.sequence,
            phone: self.answered_on.and_then(Since::phone),
        }
    }

    /// About how much memory it holds.
    pub fn weight(&self) -> usize {
        self.body.len() + 512
    }
}

/// When a session began, which tells a driver's newest from the others.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Since {
    /// Unix time, by its backend's clock.
    pub micros: u64,
    /// The run of the phone's application, and the session's number in that run.
    pub origin: Option<(u64, u32)>,
}

impl Since {
    /// It is the same for runs of an application that share their memory of updates.
    pub fn phone(self) -> Option<u32> {
        self.origin.map(|(run, _)| (run >> 32) as u32)
    }

    pub fn is_after(self, other: Self) -> bool {
        match (self.origin, other.origin) {
            (Some(one), Some(other)) if one.0 == other.0 => one.1 > other.1,
            _ => self.micros > other.micros,
        }
    }
}

/// Tokens of this driver that expire at or before `until_s` are refused.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Revocation {
    pub driver: String,
    /// Of two revocations for one driver, the one with the higher stamp stands.
    pub stamp: u64,
    pub until_s: u64,
}

/// The `result` of a dispatcher's request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Read,
    Offline,
    BackedUp,
    Superseded,
    Unknown,
    Invalid,
    Revoked,
}

impl Verdict {
    pub const ALL: [Self; 7] = [
        Self::Read,
        Self::Offline,
        Self::BackedUp,
        Self::Superseded,
        Self::Unknown,
        Self::Invalid,
        Self::Revoked,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Offline => "offline",
            Self::BackedUp => "backed-up",
            Self::Superseded => "superseded",
            Self::Unknown => "unknown",
            Self::Invalid => "invalid",
            Self::Revoked => "revoked",
        }
    }
}

/// FNV-1a with SplitMix64's finish. Every backend, of any release, must get the same value.
pub fn hash(bytes: &[u8]) -> u64 {
    let fold = |hash: u64, &byte: &u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    mix(bytes.iter().fold(0xcbf2_9ce4_8422_2325, fold))
}

pub fn mix(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
