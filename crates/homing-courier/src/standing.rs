//! Whether a backend is impaired, and what it tells the others, given its store and its link to dispatch.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use homing::Server;
use homing::fleet::Note;
use homing_store::{Fleet, Peers};
use parking_lot::Mutex;

const LOOK: Duration = Duration::from_millis(250);
/// An outage that every backend shares has reached all their notes by this time.
const PATIENCE: Duration = Duration::from_secs(5);

/// The one writer of a server's note and of its impaired switch. [`crate::PhotoStore::watch`] makes it.
///
/// The note is one byte, which is 1 while the backend can reach dispatch, and then the store's note.
#[derive(Clone)]
pub struct Standing {
    server: Weak<Server>,
    facts: Arc<Mutex<Facts>>,
}

#[derive(Clone, Default, PartialEq)]
struct Facts {
    store_note: Option<Vec<u8>>,
    store_fails: bool,
    has_dispatch: bool,
    is_left_out: bool,
}

impl Standing {
    pub(crate) fn new(server: &Arc<Server>) -> Self {
        Self {
            server: Arc::downgrade(server),
            facts: Arc::default(),
        }
    }

    /// Impairs the server while it cannot reach dispatch and most other backends can. An outage that
    /// most of them share impairs none, so one whose store fails still has somewhere to send its phones.
    /// It ends with the server.
    pub async fn follow_dispatch(self, is_connected: impl Fn() -> bool) {
        let mut agreed_at = Instant::now();
        while !self.is_gone() {
            let has_dispatch = is_connected();
            let is_left_out = !has_dispatch && self.most_others_have_dispatch();
            self.change(|facts| {
                facts.has_dispatch = has_dispatch;
                if has_dispatch
                    || is_left_out == facts.is_left_out
                    || agreed_at.elapsed() >= PATIENCE
                {
                    if is_left_out && !facts.is_left_out {
                        tracing::warn!("other backends can reach dispatch; sending phones to them");
                    }
                    (facts.is_left_out, agreed_at) = (is_left_out, Instant::now());
                }
            });
            tokio::time::sleep(LOOK).await;
        }
    }

    fn most_others_have_dispatch(&self) -> bool {
        let neighbours = self.server.upgrade().and_then(|it| it.neighbours());
        let notes = neighbours.unwrap_or_default().notes;
        2 * notes.iter().filter(|note| note.starts_with(&[1])).count() > notes.len()
    }

    fn change(&self, change: impl FnOnce(&mut Facts)) {
        let mut facts = self.facts.lock();
        let before = facts.clone();
        change(&mut facts);
        if let Some(server) = self.server.upgrade().filter(|_| *facts != before) {
            let note =
                |store: &Vec<u8>| Note::new(&[&[facts.has_dispatch.into()], &store[..]].concat());
            server.set_note(facts.store_note.as_ref().and_then(note));
            server.set_impaired(facts.store_fails || facts.is_left_out);
        }
    }
}

impl Fleet for Standing {
    fn set_note(&self, note: Option<&[u8]>) {
        self.change(|facts| facts.store_note = note.map(Vec::from));
    }

    fn peers(&self) -> Option<Peers> {
        let neighbours = self.server.upgrade()?.neighbours()?;
        let store_part = |note: &Note| note.get(1..).map(Vec::from);
        Some(Peers {
            noted: neighbours.noted as usize,
            notes: neighbours.notes.iter().filter_map(store_part).collect(),
        })
    }

    fn set_impaired(&self, impaired: bool) {
        self.change(|facts| facts.store_fails = impaired);
    }

    fn is_gone(&self) -> bool {
        self.server.strong_count() == 0
    }
}
