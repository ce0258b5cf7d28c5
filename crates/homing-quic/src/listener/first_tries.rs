//! First packets that were left unanswered once.
//!
//! A Retry for each packet of a flood doubles the flood's load on a link that is short of room. A
//! real client sends its first packet again, so a busy worker under a flood answers only repeats.
//! A forger who sends each packet twice gets half as many answers for its trouble.

use std::hash::Hasher;

use siphasher::sip::SipHasher13;

use super::HandshakeName;

/// A worker can take about this many first packets in the time that a client needs to repeat one.
const PLACES: usize = 1 << 16;

pub(super) struct FirstTries {
    key: u64,
    /// A part of each name's hash, at a place that the rest gives. It is empty until a flood.
    marks: Vec<u16>,
}

impl FirstTries {
    pub fn new(key: u64) -> Self {
        Self {
            key,
            marks: Vec::new(),
        }
    }

    /// Notes a first packet, and says whether it has come before.
    pub fn is_repeat(&mut self, name: &HandshakeName) -> bool {
        let mut hasher = SipHasher13::new_with_keys(self.key, 0);
        std::hash::Hash::hash(name, &mut hasher);
        let hash = hasher.finish();
        let (place, mark) = (hash as usize % PLACES, (hash >> 48) as u16 | 1);
        self.marks.resize(PLACES, 0);
        std::mem::replace(&mut self.marks[place], mark) == mark
    }
}
