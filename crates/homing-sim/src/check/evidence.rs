//! What the checkers saw of each update, and of each breach of P2, P4 or P12, for an engine that sets
//! it beside what its machines did. Times are in milliseconds since time 0.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Judge, Results, SessionId};

#[derive(Clone, Debug)]
pub enum Evidence {
    Update(Journey),
    /// One that broke P12, with its limit. It is also given as an `Update`.
    LateUpdate(Journey, u32),
    /// One whose session ended first. It counts as read when the phone has another.
    Stranded(Journey),
    Silence(Silence),
    LateClose(LateClose),
}

/// A packet that came out of the fleet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exit {
    /// When the phone's shard took it.
    pub at: u32,
    /// What the engine said of its way, in [`Judge::comes_by`].
    pub by: u16,
}

/// One update, from its writing to its reading.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Journey {
    pub phone: u32,
    pub owner: u32,
    /// The one that the phone's packets last went to.
    pub balancer: u32,
    pub written: u32,
    pub read: u32,
    /// The packet that completed it. `None` if the run ended first.
    pub last: Option<Exit>,
    /// How late the simulator gave that packet to the phone.
    pub lateness: u32,
    /// If the session's packet numbers have shown a hole since its writing, the way of the packet before.
    pub hole: Option<u16>,
    /// What it, or the bytes before it, waited for. The first may have begun before its writing.
    pub marks: Vec<Mark>,
}

/// From this time on, a session's updates wait for something else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub at: u32,
    /// The way of the packet whose fate this is, if it is one's.
    pub by: Option<u16>,
    /// `None` once nothing that left the fleet is missing.
    pub hindrance: Option<Hindrance>,
}

/// Why bytes that have left the fleet are not at the phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hindrance {
    Radio,
    NoCoverage,
    /// Their address has gone, and the phone has not spoken since.
    Unnoticed,
    /// The same, and a balancer had slowed its watches.
    WatchesSlowed,
    /// It has sent a watch since, and nothing else.
    AwaitsWord,
    /// The phone has spoken from a new address, and the move is not over.
    Moving,
    /// The move is over, and they have not come again.
    Moved,
    /// Their session has ended, and the phone has no other.
    NoSession,
}

/// One breach of P4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Silence {
    pub phone: u32,
    pub owner: u32,
    pub questions: [Question; 2],
    /// When the third came, and broke the promise.
    pub at: u32,
    /// The first answer or notice.
    pub answer: Option<Exit>,
    /// If that came after a hole in the numbers, the way of the packet before.
    pub hole: Option<u16>,
    /// When the session or the run ended, if that was before any answer.
    pub ended: u32,
}

/// A packet that asked for an answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Question {
    /// When the router gave it to this balancer.
    pub at: u32,
    pub balancer: u32,
    pub number: Option<u32>,
    pub is_from_new_address: bool,
    pub fate: Fate,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    #[default]
    Unknown,
    /// The worker has acknowledged a later packet, and not this one.
    Missing,
    /// By this packet, which the worker says that it sent this long after it had the newest in it.
    Acknowledged(Exit, u32),
}

/// One breach of P2.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LateClose {
    pub phone: u32,
    pub owner: u32,
    pub balancer: Option<u32>,
    pub since: u32,
    pub limit: u32,
    pub closed: u32,
}

pub fn millis(time: Duration) -> u32 {
    time.as_millis() as u32
}

impl Judge {
    /// From now on, evidence is gathered, and kept until it is taken.
    pub fn keep_evidence(&mut self) {
        self.results.evidence = Some(Vec::new());
    }

    pub fn take_evidence(&mut self) -> impl Iterator<Item = Evidence> {
        self.results.take_evidence()
    }

    pub fn keeps_evidence(&self) -> bool {
        self.results.evidence.is_some()
    }

    /// A session is about to end, and has not read an update that was due at `written`.
    pub fn update_stranded(&mut self, at: Duration, id: SessionId, written: Duration) {
        let phone = &mut self.phones[id.phone as usize];
        let greeted = phone.sessions.iter().filter(|it| it.owner.is_some());
        let has_another = greeted.count() > 1;
        let Some((session, _)) = phone.watch(id.serial) else {
            return;
        };
        let mut journey = session.journey(written, at);
        journey.marks.push(Mark {
            at: millis(at),
            by: None,
            hindrance: Some(Hindrance::NoSession),
        });
        match has_another {
            true => self.results.submit([Evidence::Stranded(journey)]),
            false => self.stranded.entry(id.phone).or_default().push(journey),
        }
    }

    /// The phone has a session again, or the run is over.
    pub(super) fn end_stranding(&mut self, at: Duration, phone: u32) {
        let (all, read) = (self.stranded.remove(&phone), millis(at));
        let all = all.into_iter().flatten();
        (self.results).submit(all.map(|it| Evidence::Stranded(Journey { read, ..it })));
    }

    /// Names the way by which the next datagrams leave the fleet.
    pub fn comes_by(&mut self, way: u16) {
        self.way = way;
    }
}

impl Results {
    pub fn take_evidence(&mut self) -> impl Iterator<Item = Evidence> {
        self.evidence.iter_mut().flat_map(|it| it.drain(..))
    }

    pub(super) fn submit(&mut self, evidence: impl IntoIterator<Item = Evidence>) {
        if let Some(kept) = &mut self.evidence {
            kept.extend(evidence);
        }
    }
}
