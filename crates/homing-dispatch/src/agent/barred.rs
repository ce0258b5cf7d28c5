//! The updates that a roll call has asked about.
//!
//! A backend's denial that it holds an update must stay true, though a copy may still wait in its
//! backlog or be on its way to it. So from then on it sends that update to no phone
//! but the one that has refused it.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use crate::message::{Overtaken, Push, Since};

const MAX_BARRED: usize = 65_536;

/// A driver, a sender and a sequence.
type Key = (String, u64, u64);

#[derive(Default)]
pub struct Barred {
    /// Each with the phone that has refused it.
    keys: HashMap<Arc<Key>, Option<u32>>,
    oldest_first: VecDeque<Arc<Key>>,
}

impl Barred {
    pub fn add(&mut self, update: &Overtaken) {
        let key = Arc::new((update.driver.clone(), update.sender, update.sequence));
        if self.keys.insert(key.clone(), update.phone).is_none() {
            self.oldest_first.push_back(key);
        }
        if self.keys.len() > MAX_BARRED
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.keys.remove(&oldest);
        }
    }

    /// `session` gives the one that the update would go on.
    pub fn bars(&self, push: &Push, session: impl FnOnce() -> Option<Since>) -> bool {
        if self.keys.is_empty() {
            return false;
        }
        let refuser = (self.keys).get(&(push.driver.clone(), push.sender, push.sequence));
        refuser.is_some_and(|&refuser| {
            session().is_some_and(|it| refuser.is_none() || it.phone() != refuser)
        })
    }
}
