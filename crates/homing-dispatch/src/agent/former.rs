//! The backends that have gone, whose `via` subjects the others go on answering.

use std::collections::{BTreeSet, VecDeque};

use crate::message::BackendId;

/// Each costs NATS a subscription for every backend.
const MAX_GONE: usize = 64;

#[derive(Default)]
pub struct Former {
    staying: BTreeSet<BackendId>,
    /// The oldest is first.
    gone: VecDeque<BackendId>,
}

impl Former {
    /// Takes another backend's list. What is news in it went before this backend was there to see.
    pub fn learn(&mut self, gone: &[BackendId]) {
        for &backend in gone.iter().rev() {
            if self.gone.len() < MAX_GONE && !self.gone.contains(&backend) {
                self.gone.push_front(backend);
            }
        }
    }

    /// `staying` holds this backend, and the others that are heard and are not leaving.
    pub fn review(&mut self, staying: BTreeSet<BackendId>) -> Vec<BackendId> {
        let went = Vec::from_iter(self.staying.difference(&staying).copied());
        self.gone
            .retain(|it| !staying.contains(it) && !went.contains(it));
        self.gone.extend(went);
        self.gone.drain(..self.gone.len().saturating_sub(MAX_GONE));
        self.staying = staying;
        self.gone.iter().copied().collect()
    }
}
