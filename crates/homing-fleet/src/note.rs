//! What backends' applications tell each other through heartbeats.

use serde::{Deserialize, Serialize};

/// A few bytes that a backend's application publishes to the other backends. The fleet
/// authenticates a note, and does not encrypt it.
///
/// Notes are ordered by their bytes from the second on, and the second is a note's *kind*.
/// The first is free for flags.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Note(Vec<u8>);

impl Note {
    pub const MAX_LEN: usize = 64;

    /// `None` if `bytes` is longer than [`Note::MAX_LEN`].
    pub fn new(bytes: &[u8]) -> Option<Self> {
        (bytes.len() <= Self::MAX_LEN).then(|| Self(bytes.to_vec()))
    }

    pub(crate) fn rank(&self) -> &[u8] {
        self.get(1..).unwrap_or_default()
    }

    /// The order of [`Neighbours::greatest_ever`].
    pub(crate) fn weight(&self) -> (usize, Option<&[u8]>) {
        (self.len(), self.rank().get(1..))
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
    /// Up to [`Neighbours::SAMPLE`] of their notes, drawn afresh for each heartbeat from the backends
    /// that are heard. Only a backend that has a note itself is sent any.
    pub notes: Vec<Note>,
    /// What no sample can show: the greatest note of each kind, for the greatest
    /// [`Neighbours::SAMPLE`] kinds, among the backends that the balancer hears now.
    /// `None` if the balancer did not say.
    #[serde(skip)]
    pub greatest: Option<Vec<Note>>,
    /// The greatest note, leaving its kind aside, among the backends that have fallen silent and are
    /// not yet known to be dead.
    #[serde(skip)]
    pub greatest_silent: Option<Note>,
    /// Of the longest notes that the balancer has been told, the greatest, leaving its kind aside.
    /// It outlasts its backend, is kept in the balancer's state, and may be this backend's own.
    #[serde(skip)]
    pub greatest_ever: Option<Note>,
}

/// A balancer's answer to a worker that wants a note on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Keeping {
    Writing,
    Done,
    Unable,
}

/// How many balancers have a note on their disks, and how many others that answer do not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Keepers {
    pub done: usize,
    pub writing: usize,
    /// Their last write failed, or they are of a release that keeps no note.
    pub unable: usize,
}

impl Neighbours {
    pub const SAMPLE: usize = 4;
}
