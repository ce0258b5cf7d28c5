//! P5 and P9: no ID is issued twice, resembles the one before it, or is sent on two paths.

use std::collections::hash_map::Entry;
use std::hash::BuildHasher;
use std::time::Duration;

use homing_quic::{ConnectionId, SERVER_ID_LEN};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Promise, Results, SessionId};

/// Two IDs that agree in this many of their 16 hidden bytes can be linked. Random ones do so once
/// in 6 × 10¹² pairs.
const LINKING_BYTES: usize = 7;

/// The IDs of one shard, by fingerprint.
#[derive(Default)]
pub(super) struct Ids {
    issued: Vec<u64>,
    /// The session and path on which each was first sent.
    used: FxHashMap<u64, (SessionId, u32)>,
}

/// What is remembered of one session's IDs.
#[derive(Default)]
pub(super) struct SessionIds {
    /// The fingerprint and path of the last packet sent.
    last_used: Option<(u64, u32)>,
    last_issued: ConnectionId,
    highest_sequence: u64,
    /// Bit n: sequence number `highest_sequence - n` has been seen.
    seen: u128,
}

impl Ids {
    pub fn reserve(&mut self, issued: usize, used: usize) {
        self.issued.reserve(issued);
        self.used.reserve(used);
    }

    /// A phone sent a datagram. Returns the other path on which its ID was sent, if there is one.
    pub fn used(
        &mut self,
        ids: &mut SessionIds,
        session: SessionId,
        path: u32,
        datagram: &[u8],
        results: &mut Results,
    ) -> Option<(ConnectionId, u32)> {
        let id = destination_id(datagram)?;
        let fingerprint = fingerprint(id);
        if ids.last_used.replace((fingerprint, path)) == Some((fingerprint, path)) {
            return None;
        }
        match self.used.entry(fingerprint) {
            Entry::Vacant(entry) => {
                entry.insert((session, path));
                results.verdicts[Promise::P9 as usize].checked += 1;
                None
            }
            Entry::Occupied(entry) => {
                let (first_session, first_path) = *entry.get();
                let same_phone = first_session.phone == session.phone;
                (same_phone && first_path != path).then_some((ConnectionId::new(id)?, first_path))
            }
        }
    }

    /// A phone was given an ID, perhaps not for the first time.
    pub fn issued(
        &mut self,
        at: Duration,
        ids: &mut SessionIds,
        sequence: u64,
        id: ConnectionId,
        results: &mut Results,
    ) {
        if !ids.first_sight(sequence) {
            return;
        }
        self.issued.push(fingerprint(&id));
        let before = std::mem::replace(&mut ids.last_issued, id);
        let alike = id
            .iter()
            .zip(before.iter())
            .skip(1)
            .filter(|(a, b)| a == b)
            .count();
        results.check(Promise::P5, at, alike < LINKING_BYTES, || {
            format!("one session's IDs {before:?} and {id:?} agree in {alike} bytes")
        });
    }

    pub fn finish(self, results: &mut Results) {
        results.issued_ids = self.issued;
        results.used_ids = self.used.into_keys().collect();
        results.used_ids.sort_unstable();
        results.traffic.ids_used = results.used_ids.len() as u64;
    }
}

impl SessionIds {
    pub fn any_issued(&self) -> bool {
        self.seen != 0
    }

    fn first_sight(&mut self, sequence: u64) -> bool {
        let shift = |by: u64| u32::try_from(by).unwrap_or(u32::MAX);
        if sequence > self.highest_sequence {
            self.seen = self
                .seen
                .unbounded_shl(shift(sequence - self.highest_sequence));
            self.highest_sequence = sequence;
        }
        let bit = 1u128.unbounded_shl(shift(self.highest_sequence - sequence));
        let new = bit & !self.seen != 0;
        self.seen |= bit;
        new
    }
}

pub(super) fn is_long_header(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|first| first & 0x80 != 0)
}

/// RFC 8999 §5.
fn destination_id(datagram: &[u8]) -> Option<&[u8]> {
    if is_long_header(datagram) {
        datagram.get(6..6 + usize::from(*datagram.get(5)?))
    } else {
        datagram.get(1..=SERVER_ID_LEN)
    }
}

/// Among 100 million IDs, two fingerprints agree by chance once in 3,700 runs.
fn fingerprint(id: &[u8]) -> u64 {
    FxBuildHasher.hash_one(id)
}
