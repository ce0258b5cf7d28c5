//! The items that have no receipt. They go one after another, by rank and then oldest first, so that
//! each receipt comes as early as the link allows and a session's end cuts off only one.
//! A backend stores one session's items in order, so none begins while one ahead of it is only on
//! another session.
//!
//! A refusal does not say whether the store has failed, or cannot take that one item. So a refused
//! item goes to the back, and its failures pause only the items that have failed too. The others
//! pause only when their own first tries fail.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use super::link::Link;
use super::{PhoneEvent, Sessions};
use crate::item::Rank;
use crate::protocol::pattern::mix;
use crate::protocol::{Contents, Refusal, Saved};
use crate::{Headers, Item, ItemId, Priority};

/// The next item begins when no more than this is left to send, so that the link never idles.
const LEAD_BYTES: u64 = 16 * 1024;
/// How many items may wait for their receipts at once.
const MAX_UNCONFIRMED: usize = 16;

/// An item is begun again elsewhere once its session has been silent for this long, or at once if it
/// is no larger than `LEAD_BYTES`, and so costs no more than a ping.
const PATIENCE_US: u64 = 2_000_000;

/// The pause after a store's first failure. It doubles with each further one.
const FIRST_PAUSE_US: u64 = 500_000;
const LONGEST_PAUSE_US: u64 = 60_000_000;
/// A [`Persistence::Brief`] item is given up at this many failures.
const BRIEF_TRIES: u32 = 5;

/// An item that a phone is to send.
#[derive(Clone, Debug, PartialEq)]
pub struct Outgoing {
    /// The caller's own name for this upload, since an item may be queued twice.
    pub ticket: u64,
    pub id: ItemId,
    pub headers: Headers,
    pub priority: Priority,
    pub contents: Contents,
    pub persistence: Persistence,
    /// Where it can resume.
    pub saved: Option<Saved>,
}

impl Outgoing {
    pub fn new(ticket: u64, id: impl Into<ItemId>, contents: Contents) -> Self {
        Self {
            ticket,
            id: id.into(),
            headers: Headers::default(),
            priority: Priority::Normal,
            contents,
            persistence: Persistence::UntilStored,
            saved: None,
        }
    }

    pub fn of_item(ticket: u64, item: Item) -> Self {
        Self {
            headers: item.headers,
            priority: item.priority,
            ..Self::new(ticket, item.id, Contents::Bytes(item.body))
        }
    }

    pub(crate) fn rank(&self) -> Rank {
        Rank {
            priority: self.priority,
            is_small: self.id.is_small(self.contents.size()),
        }
    }
}

/// How far an item has come that has no outcome yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    pub id: ItemId,
    /// The bytes that the fleet has. If a session ends, this falls back to where the item resumes.
    pub sent: u64,
    pub size: u64,
}

/// How long an item is tried while the backend's store fails or is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Persistence {
    /// A few times, because others are waiting on disk for its place in memory.
    Brief,
    UntilStored,
}

#[derive(Debug, Default)]
pub(super) struct Items {
    /// Each has a count of the times that a store has failed it. An answer names only an ID,
    /// so of two items with one ID, only the first is ever on a session.
    waiting: VecDeque<(Outgoing, u32)>,
    /// They are made when a store first fails, and [`pause_of`] says whose each is.
    pauses: Option<Box<[Pause; 3]>>,
    /// When the item whose turn it is stops waiting for a silent session.
    copy_at_us: Option<NonZeroU64>,
}

#[derive(Debug, Default)]
struct Pause {
    /// How many times it has begun since the last receipt.
    count: u32,
    until_us: Option<u64>,
}

const RETRIES: usize = 2;

/// Small items need no room in the store, so their first tries pause apart from others'.
fn pause_of(item: &Outgoing, failures: u32) -> usize {
    if failures > 0 {
        RETRIES
    } else {
        item.rank().is_small.into()
    }
}

impl Pause {
    /// Items that were sent together fail together, and begin only one pause.
    fn begin(&mut self, earlier_failures: u32, now_us: u64, luck: u64) {
        if self.until_us.is_none() {
            let doublings = self.count.max(earlier_failures).min(16);
            let pause_us = LONGEST_PAUSE_US.min(FIRST_PAUSE_US << doublings);
            self.until_us = Some(now_us + pause_us * 3 / 4 + mix(luck) % (pause_us / 2));
            self.count = doublings + 1;
        }
    }
}

impl Items {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, item: Outgoing) {
        self.insert(item, 0);
    }

    /// Returns the item's ticket, if this takes it further.
    pub fn note_saved(&mut self, id: &ItemId, saved: Saved) -> Option<u64> {
        let index = self.position(id)?;
        let (item, _) = &mut self.waiting[index];
        (item.saved.is_none_or(|it| it.bytes < saved.bytes)).then(|| {
            item.saved = Some(saved);
            item.ticket
        })
    }

    pub fn progress(&self, sessions: &mut impl Sessions, links: &mut [Link]) -> Vec<Progress> {
        let begun = self
            .waiting
            .iter()
            .enumerate()
            .filter_map(|(index, (item, _))| {
                let carriers = links.iter_mut().filter(|link| link.carries(&item.id));
                let delivered = carriers.filter_map(|link| {
                    link.act(sessions, |protocol, it| {
                        protocol.items.delivered_bytes(it, &item.id)
                    })
                });
                let sent = delivered.chain(item.saved.map(|it| it.bytes)).max()?;
                let (id, size) = (item.id.clone(), item.contents.size());
                (self.position(&id) == Some(index)).then_some(Progress {
                    id,
                    sent: sent.min(size),
                    size,
                })
            });
        begun.collect()
    }

    pub fn deadline_us(&self) -> Option<u64> {
        let pauses = self.pauses.as_deref().into_iter().flatten();
        let ends = pauses.filter_map(|pause| pause.until_us);
        ends.chain(self.copy_at_us.map(u64::from)).min()
    }

    /// Ends the pauses, because a new session may have a backend whose store works.
    pub fn resume(&mut self) {
        self.pauses_mut().for_each(|pause| pause.until_us = None);
    }

    pub fn is_carried(&self, links: &[Link], ticket: u64) -> bool {
        let mut waiting = self.waiting.iter().enumerate();
        waiting.any(|(index, (item, _))| {
            item.ticket == ticket
                && self.position(&item.id) == Some(index)
                && links.iter().any(|link| link.carries(&item.id))
        })
    }

    /// Begins on the newest session each item whose turn has come.
    pub fn advance(
        &mut self,
        sessions: &mut impl Sessions,
        links: &mut [Link],
        now_us: u64,
        events: &mut Vec<PhoneEvent>,
    ) {
        for pause in self.pauses_mut() {
            pause.until_us.take_if(|until_us| *until_us <= now_us);
        }
        self.copy_at_us = None;
        let [older @ .., newest] = links else { return };
        // What began there would probably have to begin again.
        if newest.is_draining || newest.is_silent() {
            return;
        }
        let waiting = self.waiting.iter().enumerate();
        let due = waiting.filter(|(_, (item, failures))| !self.is_paused(item, *failures));
        for (index, (item, _)) in due.take(MAX_UNCONFIRMED) {
            let id = &item.id;
            if self.position(id) != Some(index) || newest.carries(id) {
                continue;
            }
            let patience_us = PATIENCE_US * u64::from(item.contents.size() > LEAD_BYTES);
            let given_up_us = |link: &Link| link.silent_since_us.map(|it| it + patience_us);
            for carrier in older.iter().filter(|link| link.carries(id)) {
                if given_up_us(carrier).is_none_or(|at_us| now_us < at_us) {
                    self.copy_at_us = given_up_us(carrier).and_then(NonZeroU64::new);
                    return;
                }
            }
            if newest.act(sessions, |protocol, it| {
                protocol.items.unsent_bytes(it, item.rank())
            }) > LEAD_BYTES
            {
                return;
            }
            newest.act(sessions, |protocol, it| protocol.send_item(it, item));
            events.push(PhoneEvent::ItemBegan {
                id: id.clone(),
                is_copy: older.iter().any(|link| link.carries(id)),
                part: item.saved.map_or(0, |it| it.bytes)..item.contents.size(),
            });
            // If the silent session woke, the two would share a slow link to send the same bytes.
            for link in older.iter_mut().filter(|_| item.saved.is_some()) {
                link.act(sessions, |protocol, it| {
                    if !protocol.items.holds_back_another(id) {
                        protocol.items.abandon(it, id, false);
                    }
                });
            }
        }
    }

    /// Takes a session's receipt or refusal. Returns the item, unless it will be tried again.
    /// `luck` spreads the retries of phones whose store failed at the same moment.
    pub fn answer(
        &mut self,
        sessions: &mut impl Sessions,
        links: &mut [Link],
        id: &ItemId,
        outcome: Result<(), Refusal>,
        now_us: u64,
        luck: u64,
    ) -> Option<Outgoing> {
        let index = self.position(id)?;
        let (item, failures) = &mut self.waiting[index];
        if outcome == Err(Refusal::PiecesLost) {
            item.saved = None;
            return None;
        } else if let Err(Refusal::StoreFailed | Refusal::DiskFull) = outcome {
            let pauses = self.pauses.get_or_insert_default();
            pauses[RETRIES].begin(*failures, now_us, luck);
            if *failures == 0 {
                pauses[pause_of(item, 0)].begin(0, now_us, luck);
            }
            *failures = failures.saturating_add(1);
            if item.persistence == Persistence::UntilStored || *failures < BRIEF_TRIES {
                let (failed, others) = self.waiting.drain(..).partition(|(it, _)| it.id == *id);
                self.waiting = others;
                failed
                    .into_iter()
                    .for_each(|(item, failures)| self.insert(item, failures));
                return None;
            }
        } else if outcome.is_ok() {
            self.pauses_mut().for_each(|pause| pause.count = 0);
            self.pauses
                .take_if(|pauses| pauses.iter().all(|it| it.until_us.is_none()));
        }
        self.remove(sessions, links, index)
    }

    pub fn cancel(&mut self, sessions: &mut impl Sessions, links: &mut [Link], ticket: u64) {
        if let Some(index) = self.waiting.iter().position(|(it, _)| it.ticket == ticket) {
            self.remove(sessions, links, index);
        }
    }

    fn insert(&mut self, item: Outgoing, failures: u32) {
        let namesake = self.waiting.iter().rposition(|(it, _)| it.id == item.id);
        let mut places = namesake.map_or(0, |it| it + 1)..self.waiting.len();
        let place = places.find(|&place| self.waiting[place].0.rank() < item.rank());
        let place = place.unwrap_or(self.waiting.len());
        self.waiting.insert(place, (item, failures));
    }

    fn is_paused(&self, item: &Outgoing, failures: u32) -> bool {
        let pauses = self.pauses.as_deref();
        pauses.is_some_and(|pauses| pauses[pause_of(item, failures)].until_us.is_some())
    }

    fn pauses_mut(&mut self) -> impl Iterator<Item = &mut Pause> {
        self.pauses.as_deref_mut().into_iter().flatten()
    }

    fn position(&self, id: &ItemId) -> Option<usize> {
        (self.waiting.iter()).position(|(item, _)| item.id == *id)
    }

    fn remove(
        &mut self,
        sessions: &mut impl Sessions,
        links: &mut [Link],
        index: usize,
    ) -> Option<Outgoing> {
        let is_first = self.position(&self.waiting[index].0.id) == Some(index);
        let (item, _) = self.waiting.remove(index)?;
        for link in links.iter_mut().filter(|_| is_first) {
            link.act(sessions, |protocol, connection| {
                protocol.items.abandon(connection, &item.id, true)
            });
        }
        if self.waiting.is_empty() {
            self.waiting = VecDeque::new();
        }
        Some(item)
    }
}
