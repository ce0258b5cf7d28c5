//! What backends say to each other, in postcard's encoding, and what they answer a dispatcher.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use homing_courier::{UpdateId, UpdateLabel, UpdateOutcome};
use homing_ledger::{Keep, KeptId, Retire, Revocation, Trace};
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
    WantRevocations,
    Revocations(Vec<Revocation>),
    /// To a keeper: this driver's phone does not answer here, and may have another session.
    Unanswered(String),
    /// To a newcomer: the backends that have gone, with the oldest first.
    Former(Vec<BackendId>),
    /// From a keeper, with each heartbeat: these drivers have newer sessions on other backends.
    Outranked(Vec<String>),
    /// Padding, for a hung backend's socket.
    Filler(Bytes),
    /// These runs have begun, so send the unsaved pings of their drivers' other runs.
    WantPings(Vec<Run>),
    Pings(Vec<Stranded>),
    /// To a newcomer: the backends that have been heard with no lease, which the ledger has yet to learn of.
    Leaseless(Vec<BackendId>),
}

impl Message {
    /// A request's [`Journey`] or a heartbeat's last fields follow the message, where a backend that knows of none ignores them.
    pub fn encode(&self, from: BackendId) -> Vec<u8> {
        let encoded = match self {
            Self::Route(push) | Self::Deliver(push) => {
                postcard::to_allocvec(&(FORMAT, from, self, &push.journey))
            }
            Self::Heartbeat(beat) => postcard::to_allocvec(&(
                FORMAT,
                from,
                self,
                &beat.fleet,
                beat.previous,
                beat.old_server,
            )),
            _ => postcard::to_allocvec(&(FORMAT, from, self)),
        };
        encoded.expect("a Vec takes any write")
    }

    pub fn decode(bytes: &[u8]) -> Option<(BackendId, Self)> {
        let ((from, mut message), rest) =
            postcard::take_from_bytes(bytes.strip_prefix(&FORMAT)?).ok()?;
        if let Self::Route(push) | Self::Deliver(push) = &mut message {
            push.journey = postcard::from_bytes(rest).unwrap_or_default();
        } else if let Self::Heartbeat(beat) = &mut message {
            (beat.fleet, beat.previous, beat.old_server) =
                postcard::from_bytes(rest).unwrap_or_default();
        }
        Some((from, message))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// By the sender's own count.
    pub sent_at: Duration,
    /// The next heartbeat is due within this time.
    pub every_ms: u32,
    /// The sender is about to exit, and keeps no shard.
    pub leaving: bool,
    /// A digest of the sender's revocations.
    pub revocations: u64,
    /// It knows who is revoked, so another may copy its list.
    pub caught_up: bool,
    /// The ledger answers it, so it can say `offline`.
    pub has_roll: bool,
    #[serde(skip)]
    pub fleet: FleetName,
    /// The `sent_at` of the last one that went to everyone. Released backends give none.
    #[serde(skip)]
    pub previous: Option<Duration>,
    /// Names the sender's NATS server, if that is of 2.9 or older.
    #[serde(skip)]
    pub old_server: Option<u64>,
}

/// The fingerprints of a fleet's one or two secrets. Released backends give none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FleetName(pub Vec<[u8; 4]>);

impl FleetName {
    pub fn differs_from(&self, other: &Self) -> bool {
        !self.0.is_empty() && !other.0.is_empty() && !self.0.iter().any(|it| other.0.contains(it))
    }
}

/// One run of a driver's app.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Run {
    pub driver: String,
    pub instance: u64,
}

/// A copy of a ping that a backend has yet to save.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stranded {
    pub driver: String,
    pub instance: u64,
    pub sequence: u64,
    pub time_ms: u64,
    pub age: Duration,
    pub body: Bytes,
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
    /// Its place among the plain updates that wait here for the ledger's word.
    #[serde(skip)]
    pub turn: u64,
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
    /// The slot of the key that an earlier try had. It stands in if this try has none.
    pub former_slot: Option<u64>,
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
            trace: self.trace()?,
            body: self.body.to_vec(),
        })
    }

    /// What to tell the ledger once a phone has read it, if it has a key.
    pub fn to_retire(&self) -> Option<Retire> {
        Some(Retire {
            id: self.keyed_id()?,
            driver: self.driver.clone(),
            trace: self.trace()?,
            for_us: self.keep_us().unwrap_or(0),
        })
    }

    fn keep_us(&self) -> Option<u64> {
        match self.purpose {
            Purpose::KeptUpdate { seconds, .. } => Some(u64::from(seconds) * 1_000_000),
            Purpose::Update | Purpose::Presence => None,
        }
    }

    pub fn trace(&self) -> Option<Trace> {
        Some(Trace::new(self.sender, self.sequence?, &self.body))
    }

    /// What the ledger knows it by, if it has a key.
    pub fn keyed_id(&self) -> Option<KeptId> {
        self.kept_id().filter(|it| it.has_key)
    }

    fn kept_id(&self) -> Option<KeptId> {
        let (sequence, slot_of) = (self.sequence?, |key: u64| mix(mix(!self.sender) ^ key));
        let keyed = match self.purpose {
            Purpose::KeptUpdate { key, .. } => key.map(slot_of).or(self.journey.former_slot),
            Purpose::Update => Some(self.journey.former_slot?),
            Purpose::Presence => return None,
        };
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
    /// With `revoked`: backends that hold no lease and may be running, and did not confirm it.
    pub lapsed: Vec<BackendId>,
    /// With `invalid`: what is wrong.
    pub error: Option<String>,
    /// With `online`.
    pub presence: Option<Box<Sighting>>,
}

impl Answer {
    pub fn numbered(verdict: Verdict, sequence: Option<u64>) -> Self {
        Self {
            verdict,
            sequence,
            lapsed: Vec::new(),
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

    /// This bug is open: see `journal/bugs/released-app-loses-a-kept-update.md`.
    #[test]
    #[should_panic(expected = "the replaced route is shown")]
    fn a_doubted_route_never_follows_its_replacement() {
        use homing_courier::protocol::{HandedOver, Memory};
        let route = |sequence, doubts| {
            let id = KeptId {
                sequence,
                slot: 1,
                has_key: true,
                sender: None,
            };
            let session = Since {
                micros: 0,
                origin: None,
            };
            KeptTry {
                id,
                session,
                doubts,
            }
            .label()
        };
        let mut memory = Memory::default();
        memory.remember(HandedOver::confirmed(route(2, 0)));
        assert!(
            memory.recall(route(1, 1)).is_some(),
            "the replaced route is shown"
        );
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
