//! What backends' applications tell each other through heartbeats.

use serde::{Deserialize, Serialize};

/// A few bytes that a backend's application publishes to the other backends. The fleet
/// authenticates a note, and neither reads nor encrypts it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Note(Vec<u8>);

impl Note {
    pub const MAX_LEN: usize = 64;

    /// `None` if `bytes` is longer than [`Note::MAX_LEN`].
    pub fn new(bytes: &[u8]) -> Option<Self> {
        (bytes.len() <= Self::MAX_LEN).then(|| Self(bytes.to_vec()))
    }
}

impl std::ops::Deref for Note {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

/// The other backends, as a balancer hears them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Neighbours {
    /// How many other backend processes are alive, with or without a note.
    pub backends: u32,
    /// How many of those have a note.
    pub noted: u32,
    /// Up to [`Neighbours::SAMPLE`] of their notes, drawn afresh for each heartbeat. Only a backend
    /// that has a note itself is sent any.
    pub notes: Vec<Note>,
}

impl Neighbours {
    pub const SAMPLE: usize = 4;
}
