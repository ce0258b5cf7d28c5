//! What a backend tells the others about its store and its link to dispatch, and what it does when
//! one of them fails.

mod comparison;

use std::sync::{Arc, OnceLock, Weak};

use homing::Server;
use homing::fleet::{Neighbours, Note};
use homing_store::{Condition, Fleet, Peers};
use parking_lot::Mutex;

use comparison::Comparison;

const SERVICES: [&str; 2] = ["the photo store", "dispatch"];
const DISPATCH: usize = 1;
/// The bit of a backend whose link to dispatch joins it to fewer than half of the backends.
const MINORITY: usize = 2;
/// The bit of any other backend, unless it is of release 0.2, which cannot tell.
const MAJORITY: usize = 3;

type IsConnected = Box<dyn Fn() -> bool + Send + Sync>;

/// The one writer of a server's note and of its switches for trouble. [`crate::PhotoStore::watch`]
/// makes it.
///
/// The note is one byte, with a bit for each service that the backend vouches for and two for
/// [`Self::set_dispatch_minority`], and then the store's note, by which the balancers rank it.
#[derive(Clone)]
pub struct Standing {
    server: Weak<Server>,
    has_dispatch: Arc<OnceLock<IsConnected>>,
    comparisons: Arc<Mutex<[Comparison; SERVICES.len()]>>,
    facts: Arc<Mutex<Facts>>,
}

#[derive(Clone, Default, PartialEq)]
struct Facts {
    store_note: Vec<u8>,
    store_fails: bool,
    vouches: u8,
    is_minority: bool,
    /// A service that fails for this backend and works for the others.
    left_out_of: Option<&'static str>,
}

impl Standing {
    pub(crate) fn new(server: &Arc<Server>) -> Self {
        Self {
            server: Arc::downgrade(server),
            has_dispatch: Arc::default(),
            comparisons: Arc::default(),
            facts: Arc::default(),
        }
    }

    /// Has the server send its phones away if it cannot reach dispatch while the other backends can.
    pub fn follow_dispatch(&self, is_connected: impl Fn() -> bool + Send + Sync + 'static) {
        self.has_dispatch.get_or_init(|| Box::new(is_connected));
    }

    /// Says whether the link to dispatch joins this backend to fewer than half of the backends.
    pub fn set_dispatch_minority(&self, is_minority: bool) {
        self.change(|facts| facts.is_minority = is_minority);
    }

    /// Whether any other backend that this one hears of vouches for its link to dispatch, and does
    /// not say that it is of a minority.
    pub fn others_have_dispatch(&self) -> bool {
        let neighbours = self.server.upgrade().and_then(|it| it.neighbours());
        neighbours.is_some_and(|it| it.notes.iter().any(has_dispatch))
    }

    /// Whether some of those are surely of a part that holds at least half of the backends.
    pub fn majority_has_dispatch(&self) -> bool {
        let neighbours = self.server.upgrade().and_then(|it| it.neighbours());
        neighbours.is_some_and(|it| shows_majority(&it.notes))
    }

    fn change(&self, change: impl FnOnce(&mut Facts)) {
        let mut facts = self.facts.lock();
        let before = facts.clone();
        change(&mut facts);
        if let (None, Some(service)) = (before.left_out_of, facts.left_out_of) {
            tracing::warn!("other backends can use {service}; sending phones to them");
        }
        if let Some(server) = self.server.upgrade().filter(|_| *facts != before) {
            let part = if facts.is_minority {
                MINORITY
            } else {
                MAJORITY
            };
            let bits = facts.vouches | 1 << part;
            server.set_note(Note::new(&[&[bits], &facts.store_note[..]].concat()));
            server.set_impaired(facts.store_fails || facts.left_out_of.is_some());
            server.set_emptying(facts.left_out_of.is_some());
        }
    }
}

fn has_bit(note: &Note, bit: usize) -> bool {
    note.first().is_some_and(|bits| bits >> bit & 1 == 1)
}

fn has_dispatch(note: &Note) -> bool {
    has_bit(note, DISPATCH) && !has_bit(note, MINORITY)
}

/// The members of a minority must not give way to each other. One of release 0.2 may be of this
/// backend's own, so it takes half of the sample to show a majority of those.
fn shows_majority(sample: &[Note]) -> bool {
    let mut vouchers = sample.iter().filter(|it| has_dispatch(it));
    2 * vouchers.clone().count() >= sample.len().max(1) || vouchers.any(|it| has_bit(it, MAJORITY))
}

/// A backend's first heartbeats have no note, so their answers bring none, and say nothing of the others.
fn peers_among(neighbours: &Neighbours) -> Option<Peers> {
    if neighbours.noted > 0 && neighbours.notes.is_empty() && neighbours.greatest.is_none() {
        return None;
    }
    let store_part = |note: &Note| (note.len() > 1).then(|| note[1..].to_vec());
    let noted = neighbours.noted as usize;
    let notes = neighbours
        .greatest
        .iter()
        .flatten()
        .chain(&neighbours.notes);
    Some(Peers {
        noted,
        notes: notes.filter_map(store_part).collect(),
        has_greatest: neighbours.greatest.is_some() || neighbours.notes.len() >= noted,
        silent: neighbours.greatest_silent.as_ref().and_then(store_part),
        ever: neighbours.greatest_ever.as_ref().and_then(store_part),
    })
}

impl Fleet for Standing {
    fn set_note(&self, note: &[u8]) {
        self.change(|facts| facts.store_note = note.into());
    }

    fn peers(&self) -> Option<Peers> {
        peers_among(&self.server.upgrade()?.neighbours()?)
    }

    async fn exchange_notes(&self) {
        if let Some(server) = self.server.upgrade() {
            server.exchange_notes().await;
        }
    }

    async fn keep_note(&self, note: &[u8]) -> bool {
        match (self.server.upgrade(), Note::new(&[&[0], note].concat())) {
            (Some(server), Some(note)) => server.keep_note(&note).await,
            _ => false,
        }
    }

    fn set_impaired(&self, impaired: bool) {
        self.change(|facts| facts.store_fails = impaired);
    }

    fn is_any_impaired(&self) -> bool {
        self.server.upgrade().is_some_and(|it| it.is_any_impaired())
    }

    fn review(&self, store: Condition) -> bool {
        let dispatch = Condition::Uncertain;
        let neighbours = self.server.upgrade().and_then(|it| it.neighbours());
        let (mut vouches, mut left_out_of) = (
            0,
            (self.has_dispatch.get().is_some_and(|has| !has())).then_some(SERVICES[DISPATCH]),
        );
        let mut comparisons = self.comparisons.lock();
        for (service, own) in [store, dispatch].into_iter().enumerate() {
            let comparison = &mut comparisons[service];
            let vouch = |note: &Note| has_bit(note, service);
            comparison.look(
                own,
                neighbours.as_ref().map(|it| it.notes.iter().map(vouch)),
            );
            vouches |= u8::from(comparison.vouches()) << service;
            left_out_of = left_out_of.or(comparison.is_left_out().then_some(SERVICES[service]));
        }
        // Each change of a note costs the balancers work, so the store's bit waits until it is wanted.
        if !self.is_any_impaired() {
            vouches &= !1;
        }
        self.change(|facts| (facts.vouches, facts.left_out_of) = (vouches, left_out_of));
        left_out_of.is_some()
    }

    fn is_gone(&self) -> bool {
        self.server.strong_count() == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_backend_of_release_0_2_is_no_majority_to_give_way_to() {
        let (cut, old) = (1 << MAJORITY, 1 << DISPATCH);
        let (few, many) = (old | 1 << MINORITY, old | 1 << MAJORITY);
        let shows = |bits: [u8; 4]| shows_majority(&bits.map(|it| Note::new(&[it]).unwrap()));
        assert!(!shows([old, cut, cut, cut]));
        assert!(!shows([few, few, few, cut]));
        assert!(shows([old, old, old, few]));
        assert!(shows([many, few, few, cut]));
        assert!(!shows_majority(&[]));
    }

    #[test]
    fn only_a_whole_account_of_the_fleet_shows_that_no_backend_is_proven() {
        let founder = Note::new(b"\0\x01ab").unwrap();
        let shows_it = |noted, sampled, greatest| {
            let neighbours = Neighbours {
                noted,
                notes: vec![founder.clone(); sampled],
                greatest,
                ..Neighbours::default()
            };
            peers_among(&neighbours).map(|it| it.shows_none_proven())
        };
        assert_eq!(shows_it(1, 0, None), None);
        assert_eq!(shows_it(9, 4, None), Some(false));
        assert_eq!(shows_it(9, 4, Some(vec![founder.clone()])), Some(true));
        assert_eq!(shows_it(1, 1, None), Some(true));
        assert_eq!(shows_it(1, 0, Some(Vec::new())), Some(true));
        assert_eq!(shows_it(0, 0, None), Some(true));
    }
}
