//! The backends that have gone, whose `via` subjects the others go on answering.

use std::collections::{BTreeSet, VecDeque};

use crate::message::BackendId;

/// Each costs NATS a subscription for every backend.
const MAX_GONE: usize = 64;

#[derive(Default)]
pub struct Estates {
    /// Those that share their subject with their heirs, so that one which is only unheard repeats
    /// nothing. A backend of release 0.2 does not, and counts as gone only once it says so.
    sharing: BTreeSet<BackendId>,
    /// The oldest is first.
    gone: VecDeque<BackendId>,
}

impl Estates {
    pub fn shares(&mut self, backend: BackendId) {
        self.sharing.insert(backend);
    }

    pub fn left(&mut self, backend: BackendId) {
        if !self.gone.contains(&backend) {
            self.gone.push_back(backend);
        }
    }

    /// Takes another backend's list. What is news in it went before this backend was there to see.
    pub fn learn(&mut self, gone: &[BackendId]) {
        for &backend in gone.iter().rev() {
            if self.gone.len() < MAX_GONE && !self.gone.contains(&backend) {
                self.gone.push_front(backend);
            }
        }
    }

    /// `staying` holds this backend, and the others that are heard and are not leaving.
    pub fn review(&mut self, staying: &BTreeSet<BackendId>) -> Vec<BackendId> {
        let unheard = self.sharing.extract_if(.., |it| !staying.contains(it));
        for backend in Vec::from_iter(unheard) {
            self.left(backend);
        }
        self.gone.retain(|it| !staying.contains(it));
        self.gone.drain(..self.gone.len().saturating_sub(MAX_GONE));
        self.gone.iter().copied().collect()
    }
}
