//! What backends say to each other, in postcard's encoding, and what they answer a dispatcher.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use homing_courier::{Name, UpdateId, UpdateLabel, UpdateOutcome};
use homing_ledger::{Keep, KeptId, Retire, Revocation};
use serde::{Deserialize, Serialize};

/// The sequences that backends pick. JavaScript holds them exactly, and Unix time in microseconds
/// reaches them in the year 2219.
const PICKED: Range<u64> = (1 << 53) - (1 << 50)..1 << 53;

/// Begins each message, so that none of another format is misread. No `u64` begins so in postcard.
const FORMAT: [u8; 11] = *b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x02";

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
    /// To everyone: apply these revocations, read these mailboxes again, and say which of these drivers you have.
    Call {
        number: u64,
        drivers: Vec<String>,
        revocations: Vec<Revocation>,
        mailboxes: Vec<String>,
    },
    /// The answer to a call.
    Present {
        number: u64,
        drivers: Vec<(String, Since)>,
    },
    /// Send what you have in those of these groups that differ from yours.
    WantRevocations(#[serde(skip)] Summary),
    Revocations(Vec<Revocation>),
    /// To a keeper: this driver's phone does not answer here, and may have another session.
    Unanswered(String),
    /// To a newcomer: the backends that have gone, with the oldest first.
    Former(Vec<BackendId>),
    /// From a keeper, with each heartbeat: these drivers have newer sessions on other backends.
    Outranked(Vec<String>),
    /// Only backends of cf46680e send these three. Their contents are not read.
    Filler,
    WantPings,
    Pings,
    /// Only backends of cf46680e send it or heed it.
    Leaseless(Vec<BackendId>),
    /// To everyone: send this update to your drivers in this topic.
    Topic {
        number: u64,
        topic: String,
        push: Push,
    },
    /// A page of the answer to that. The last says how many there are.
    Reached {
        number: u64,
        drivers: Vec<(String, Verdict)>,
        pages: Option<u32>,
    },
    /// The answer to a [`Summary`], and where the next should begin, unless the list has ended.
    Compared {
        revocations: Vec<Revocation>,
        next: Option<u64>,
    },
}

impl Message {
    /// A [`Journey`] or a [`Summary`] follows its message, where a backend that knows of none ignores it.
    pub fn encode(&self, from: BackendId) -> Vec<u8> {
        let encoded = match self {
            Self::Route(push) | Self::Deliver(push) => {
                postcard::to_allocvec(&(FORMAT, from, self, &push.journey))
            }
            Self::WantRevocations(summary) => postcard::to_allocvec(&(FORMAT, from, self, summary)),
            _ => postcard::to_allocvec(&(FORMAT, from, self)),
        };
        encoded.expect("a Vec takes any write")
    }

    pub fn decode(bytes: &[u8]) -> Option<(BackendId, Self)> {
        let ((from, mut message), rest) =
            postcard::take_from_bytes(bytes.strip_prefix(&FORMAT)?).ok()?;
        if let Self::Route(push) | Self::Deliver(push) = &mut message {
            push.journey = postcard::from_bytes(rest).unwrap_or_default();
        } else if let Self::WantRevocations(summary) = &mut message {
            *summary = postcard::from_bytes(rest).unwrap_or_default();
        }
        Some((from, message))
    }
}

/// A stretch of a list of revocations, which is in the order of its drivers' hashes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// The hash at which the first group begins. Each other begins after the one before.
    pub from: u64,
    /// Each group's last hash, and its digest.
    pub groups: Vec<(u64, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// By the sender's own count.
    pub sent_at: Duration,
    /// The next heartbeat is due within this time.
    pub every_ms: u32,
    /// The sender is about to exit, and keeps no shard.
    pub leaving: bool,
    /// A digest of the sender's revocations, or 0 if it offers none.
    pub revocations: u64,
    /// It is always false. A backend of cf46680e would serve on this word with no lease, even if the ledger had shut it out.
    pub caught_up: bool,
    /// The ledger answers it, so it can say `offline`.
    pub has_roll: bool,
}

/// What a [`Push`] asks for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    #[default]
    Update,
    /// An update that is kept for so long if no phone reads it. `key` is the hash of its key.
    KeptUpdate { seconds: u32, key: Option<u64> },
    /// How the driver's session is doing. Nothing goes to the phone.
    Presence,
}

/// A request on its way to a driver's backend.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Push {
    pub driver: String,
    pub purpose: Purpose,
    pub sender: u64,
    /// If the dispatcher gave none, it is picked just before the update first goes to a phone.
    pub sequence: Option<u64>,
    pub body: Bytes,
    /// The subject that the dispatcher awaits its answer on.
    pub reply: Option<String>,
    /// Further backends that hold a session of the driver's, with the next to try last.
    pub others: Vec<BackendId>,
    /// How many backends have turned out not to have the driver.
    pub misses: u8,
    /// It was sent on some session, so the phone may have it.
    pub sent: bool,
    /// It came straight to this backend, so the keeper may know of other sessions.
    #[serde(skip)]
    pub direct: bool,
    /// In one roll call of this keeper's, every backend has denied having the driver.
    #[serde(skip)]
    pub denied: bool,
    /// The only session here that it may go on.
    #[serde(skip)]
    pub session: Option<Since>,
    /// The topic's update here that it is part of. It then goes to no other backend.
    #[serde(skip)]
    pub spread: Option<u64>,
    /// It goes only on a session whose token names this.
    #[serde(skip)]
    pub topic: Option<Name>,
    /// Another backend has a newer session of the driver's, and sends it the topic's update too.
    #[serde(skip)]
    pub is_outranked: bool,
    #[serde(skip)]
    pub journey: Journey,
}

/// What a request has gathered on its way through the backends.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Journey {
    /// How long it has waited for phones.
    pub waited: Duration,
    /// The ledger has been asked whether it is replaced.
    pub is_checked: bool,
    /// The session that was heard last, of those that a request for presence has met.
    pub sighting: Option<Box<Sighting>>,
    pub search: Search,
    /// A backend of cf46680e reads no journey that lacks this place.
    unused: Option<u64>,
}

/// How the backends were found that a request for presence passes through.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Search {
    #[default]
    ByHints,
    PartOfRoll,
    WholeRoll,
}

/// How one session is doing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub heard_ago: Duration,
    /// The answer's fields, as a JSON object.
    pub json: String,
}

/// One sending of an update from a mailbox.
#[derive(Clone, Copy, Debug)]
pub struct KeptTry {
    pub id: KeptId,
    pub session: Since,
    /// How often the session's phone has said that it cannot tell whether the update was read.
    pub doubts: u32,
}

impl KeptTry {
    /// A phone that doubts an ID never shows it, so each further try has another.
    pub fn label(self) -> UpdateLabel {
        let mut label = kept_label(self.id);
        if self.doubts > 0 {
            let sender = mix(mix(self.id.slot ^ mix(self.id.sequence)) ^ u64::from(self.doubts));
            label.id = UpdateId {
                sender,
                sequence: 0,
            };
        }
        label
    }
}

impl Push {
    /// Whether the dispatcher has given it a place among the sender's updates.
    pub fn is_ordered(&self) -> bool {
        self.sequence.is_some_and(|it| !PICKED.contains(&it))
    }

    /// What the phone knows it by, once it has a sequence. An update without an order is its own
    /// sender, so the phone shows it once, and compares it with no other. The sequence 0 makes it the
    /// first that the phone forgets.
    pub fn label(&self) -> Option<UpdateLabel> {
        if let Some(id) = self.kept_id() {
            return Some(kept_label(id));
        }
        let sequence = self.sequence?;
        let (sender, sequence) = match self.is_ordered() {
            true => (self.sender, sequence),
            false => (self.sender ^ mix(sequence), 0),
        };
        Some(UpdateId { sender, sequence }.into())
    }

    /// What to ask of the ledger, if it is to be kept.
    pub fn to_keep(&self) -> Option<Keep> {
        Some(Keep {
            for_us: self.keep_us()?,
            driver: self.driver.clone(),
            id: self.kept_id()?,
            body: self.body.to_vec(),
        })
    }

    /// What to tell the ledger once a phone has read it, if it has a key.
    pub fn to_retire(&self) -> Option<Retire> {
        Some(Retire {
            id: self.keyed_id()?,
            driver: self.driver.clone(),
        })
    }

    fn keep_us(&self) -> Option<u64> {
        match self.purpose {
            Purpose::KeptUpdate { seconds, .. } => Some(u64::from(seconds) * 1_000_000),
            Purpose::Update | Purpose::Presence => None,
        }
    }

    /// What the ledger knows it by, if it has a key.
    pub fn keyed_id(&self) -> Option<KeptId> {
        self.kept_id().filter(|it| it.has_key)
    }

    fn kept_id(&self) -> Option<KeptId> {
        let (sequence, slot_of) = (self.sequence?, |key: u64| mix(mix(!self.sender) ^ key));
        let Purpose::KeptUpdate { key, .. } = self.purpose else {
            return None;
        };
        let keyed = key.map(slot_of);
        Some(KeptId {
            sequence,
            slot: keyed.unwrap_or(slot_of(sequence)),
            has_key: keyed.is_some(),
            sender: keyed.map(|_| self.sender),
        })
    }

    /// About how much memory it holds.
    pub fn weight(&self) -> usize {
        self.body.len() + 512
    }
}

/// To a phone each slot is a sender, so only an update with the same key can supersede a kept one.
/// Its identity is what a plain try would have as its ID.
fn kept_label(kept: KeptId) -> UpdateLabel {
    let KeptId { slot, sequence, .. } = kept;
    let (place, sender) = match kept.has_key {
        true => (sequence, kept.sender),
        false => (0, Some(!unmix(unmix(slot) ^ sequence))),
    };
    let id = UpdateId {
        sender: slot,
        sequence: place,
    };
    UpdateLabel {
        id,
        identity: sender.map_or(id, |sender| UpdateId { sender, sequence }),
        digest: None,
        is_kept: true,
    }
}

/// A sequence that names an update, and gives it no order. Each of 65,536 `picker`s has its own.
pub fn picked_sequence(picker: u64, count: u64) -> u64 {
    const SHARE: u64 = (PICKED.end - PICKED.start) >> 16;
    PICKED.start + picker % (1 << 16) * SHARE + count % SHARE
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
    pub fn is_after(self, other: Self) -> bool {
        match (self.origin, other.origin) {
            (Some(one), Some(other)) if one.0 == other.0 => one.1 > other.1,
            _ => self.micros > other.micros,
        }
    }
}

/// What a dispatcher is told.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub verdict: Verdict,
    pub sequence: Option<u64>,
    /// With `revoked`: backends whose leases have lapsed, and that did not confirm it.
    pub lapsed: Vec<BackendId>,
    /// The time within which their terms end.
    pub terms_end_in: Option<Duration>,
    /// With `invalid`: what is wrong.
    pub error: Option<String>,
    /// With `online`.
    pub presence: Option<Box<Sighting>>,
}

impl Answer {
    pub fn invalid(error: String) -> Self {
        Self {
            error: Some(error),
            ..Verdict::Invalid.into()
        }
    }

    pub fn numbered(verdict: Verdict, sequence: Option<u64>) -> Self {
        Self {
            verdict,
            sequence,
            lapsed: Vec::new(),
            terms_end_in: None,
            error: None,
            presence: None,
        }
    }
}

impl From<Verdict> for Answer {
    fn from(verdict: Verdict) -> Self {
        Self::numbered(verdict, None)
    }
}

/// The `result` of a dispatcher's request. Backends of different releases read it, so add only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Read,
    Offline,
    BackedUp,
    Superseded,
    Unknown,
    Invalid,
    Revoked,
    Kept,
    Online,
}

impl From<UpdateOutcome> for Verdict {
    fn from(outcome: UpdateOutcome) -> Self {
        match outcome {
            UpdateOutcome::Read => Self::Read,
            UpdateOutcome::Overtaken => Self::Superseded,
            UpdateOutcome::Unknown => Self::Unknown,
        }
    }
}

impl Verdict {
    pub const ALL: [Self; 9] = [
        Self::Read,
        Self::Offline,
        Self::BackedUp,
        Self::Superseded,
        Self::Unknown,
        Self::Invalid,
        Self::Revoked,
        Self::Kept,
        Self::Online,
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
            Self::Kept => "kept",
            Self::Online => "online",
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

/// The inverse of [`mix`].
fn unmix(value: u64) -> u64 {
    let value = (value ^ (value >> 31) ^ (value >> 62)).wrapping_mul(0x3196_42b2_d24d_8ec3);
    let value = (value ^ (value >> 27) ^ (value >> 54)).wrapping_mul(0x96de_1b17_3f11_9089);
    value ^ (value >> 30) ^ (value >> 60)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_update_has_one_identity_whatever_its_headers() {
        let mut dice = fastrand::Rng::with_seed(1);
        for _ in 0..1000 {
            let (sender, sequence) = (dice.u64(..), dice.u64(..PICKED.start));
            let kept = |key| Purpose::KeptUpdate { seconds: 1, key };
            for purpose in [Purpose::Update, kept(None), kept(Some(dice.u64(..)))] {
                let push = Push {
                    purpose,
                    sender,
                    sequence: Some(sequence),
                    ..Push::default()
                };
                assert_eq!(
                    push.label().unwrap().identity,
                    UpdateId { sender, sequence }
                );
            }
        }
    }

    #[test]
    fn mail_of_any_bytes_is_skipped_or_can_be_written_again() {
        let mut dice = fastrand::Rng::with_seed(1);
        for _ in 0..50_000 {
            let mut bytes = [&FORMAT[..], &[1, dice.u8(..20)]].concat();
            bytes.extend((0..dice.usize(..40)).map(|_| dice.u8(..) >> dice.u8(..8)));
            if let Some((from, message)) = Message::decode(&bytes) {
                let written = message.encode(from);
                assert_eq!(Message::decode(&written).unwrap().1.encode(from), written);
            }
        }
    }

    #[test]
    fn a_request_is_read_with_its_journey_or_without() {
        let (mut push, from) = (Push::default(), BackendId(1));
        push.journey.waited = Duration::from_secs(3);
        let message = Message::Deliver(push);
        let bare = postcard::to_allocvec(&(FORMAT, from, &message)).unwrap();
        assert!(message.encode(from).starts_with(&bare));
        for (bytes, waited) in [(message.encode(from), 3), (bare, 0)] {
            let decoded = Message::decode(&bytes).unwrap().1;
            assert!(
                matches!(decoded, Message::Deliver(it) if it.journey.waited.as_secs() == waited)
            );
        }
    }
}
