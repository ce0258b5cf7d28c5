//! The one order of the items that have no receipt, whether their bodies are in memory or on disk.
//!
//! They go one after another, by rank and then oldest first, so that each receipt comes as early as the
//! link allows and a session's end cuts off only one. A backend stores one session's items in order, so
//! none begins while one ahead of it is only on another session.
//!
//! An item *stands aside* only for a fault that may be its own, and may last: the store has failed it,
//! or its file cannot be read. The later items of its delivery stand aside with it. After such a
//! failure of a large item, all large ones stand aside while they pause, since small ones need no room.
//! Those that were refused for room take turns whatever their rank, so that none waits behind one that never fits.
//!
//! A body that was refused for room, or deferred, is not sent again until a backend has said that it can take it.

use std::collections::{HashSet, VecDeque};
use std::num::NonZeroU64;

use smallvec::SmallVec;

use super::link::Link;
use super::pauses::{Group, Pauses};
use super::{Outgoing, PhoneEvent, Progress, Sessions};
use crate::ItemId;
use crate::item::Rank;
use crate::protocol::{Contents, Refusal, Saved};

/// The next item begins when no more than this is left to send, so that the link never idles.
const LEAD_BYTES: u64 = 16 * 1024;
/// How many items may wait for their receipts at once.
const MAX_UNCONFIRMED: usize = 16;
/// An item is read from the disk once less than this is ahead of it.
const MAX_LOADED_BYTES: u64 = 8_000_000;
const MAX_LOADED_ITEMS: usize = 32;

/// An item is begun again elsewhere once its session has been silent for this long, or at once if it
/// is no larger than `LEAD_BYTES`, and so costs no more than a ping.
const PATIENCE_US: u64 = 2_000_000;

#[derive(Debug, Default)]
pub(super) struct Items {
    /// An answer names only an ID, so of two items with one ID, only the first is ever on a session.
    waiting: VecDeque<Waiting>,
    pauses: Pauses,
    /// The store failed the last large item's first try, and did not defer it.
    large_ones_fail: bool,
    /// When the item whose turn it is stops waiting for a silent session.
    copy_at_us: Option<NonZeroU64>,
    /// Other items may now be due in memory.
    has_changed: bool,
}

#[derive(Debug)]
struct Waiting {
    item: Outgoing,
    rank: Rank,
    /// It is 0 until the item has been in memory.
    size: u64,
    /// How often a store has failed it.
    failures: u32,
    /// Its next try [only asks](Outgoing::question) whether its body is wanted.
    asks: Option<Question>,
    body: Body,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Question {
    /// Whether there is room for it. Other deliveries go on meanwhile.
    Room,
    /// Whether the store is back. Whatever followed it would be deferred too.
    Store,
}

/// Where an item's body is.
#[derive(Clone, Copy, Debug, PartialEq)]
#[cfg_attr(not(feature = "client"), allow(dead_code))]
enum Body {
    OnlyInMemory,
    OnDisk,
    Wanted,
    Loaded,
    Unreadable,
}

impl Waiting {
    fn group(&self) -> Group {
        match self.rank.is_small {
            _ if self.failures > 0 => Group::Failed,
            true => Group::Small,
            false => Group::Large,
        }
    }

    fn is_in_memory(&self) -> bool {
        matches!(self.body, Body::OnlyInMemory | Body::Loaded)
    }
}

#[cfg(feature = "client")]
impl Items {
    pub fn push_on_disk(&mut self, ticket: u64, id: ItemId, rank: Rank) {
        self.insert(Waiting {
            item: Outgoing::new(ticket, id, Contents::NONE),
            rank,
            size: 0,
            failures: 0,
            asks: None,
            body: Body::OnDisk,
        });
    }

    pub fn loaded(&mut self, item: Outgoing) {
        if let Some(waiting) = self.change(item.ticket) {
            let saved = waiting.item.saved.or(item.saved);
            (waiting.size, waiting.body) = (item.contents.size(), Body::Loaded);
            waiting.item = Outgoing { saved, ..item };
        }
    }

    pub fn set_readable(&mut self, ticket: u64, is_readable: bool) {
        if let Some(waiting) = self.change(ticket) {
            waiting.body = if is_readable {
                Body::OnDisk
            } else {
                Body::Unreadable
            };
        }
    }

    fn change(&mut self, ticket: u64) -> Option<&mut Waiting> {
        self.has_changed = true;
        self.waiting.iter_mut().find(|it| it.item.ticket == ticket)
    }
}

impl Items {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, item: Outgoing) {
        self.insert(Waiting {
            rank: item.rank(),
            size: item.contents.size(),
            item,
            failures: 0,
            asks: None,
            body: Body::OnlyInMemory,
        });
    }

    /// Returns the item's ticket, if this takes it further.
    pub fn note_saved(&mut self, id: &ItemId, saved: Saved) -> Option<u64> {
        let index = self.position(id)?;
        let item = &mut self.waiting[index].item;
        (item.saved.is_none_or(|it| it.bytes < saved.bytes)).then(|| {
            item.saved = Some(saved);
            item.ticket
        })
    }

    pub fn progress(&self, sessions: &mut impl Sessions, links: &mut [Link]) -> Vec<Progress> {
        let may_have_begun = |it: &Waiting| it.is_in_memory() || it.item.saved.is_some();
        let waiting = self
            .waiting
            .iter()
            .enumerate()
            .filter(|it| may_have_begun(it.1));
        let begun = waiting.filter_map(
            |(
                index,
                &Waiting {
                    ref item,
                    size,
                    asks,
                    ..
                },
            )| {
                let carriers = links
                    .iter_mut()
                    .filter(|link| asks.is_none() && link.carries(&item.id));
                let delivered = carriers.filter_map(|link| {
                    link.act(sessions, |protocol, it| {
                        protocol.items.delivered_bytes(it, &item.id)
                    })
                });
                let sent = delivered.chain(item.saved.map(|it| it.bytes)).max()?;
                (self.position(&item.id) == Some(index)).then(|| Progress {
                    id: item.id.clone(),
                    sent: sent.min(size),
                    size,
                })
            },
        );
        begun.collect()
    }

    pub fn deadline_us(&self) -> Option<u64> {
        let ends = self.pauses.deadline_us().into_iter();
        ends.chain(self.copy_at_us.map(u64::from)).min()
    }

    /// Ends the pauses, because a new session may have a backend whose store works.
    pub fn resume(&mut self) {
        self.has_changed |= self.pauses.end_by(u64::MAX);
    }

    pub fn is_carried(&self, links: &[Link], ticket: u64) -> bool {
        let mut waiting = self.waiting.iter().enumerate();
        waiting.any(|(index, Waiting { item, .. })| {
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
        if self.pauses.end_by(now_us) | std::mem::take(&mut self.has_changed) {
            self.choose_loaded(links, events);
        }
        self.copy_at_us = None;
        let [older @ .., newest] = links else { return };
        // What began there would probably have to begin again.
        if newest.is_draining || newest.is_silent() {
            return;
        }
        let due: SmallVec<[_; MAX_UNCONFIRMED]> = self.due().take(MAX_UNCONFIRMED).collect();
        for index in due {
            let waiting @ Waiting { item, .. } = &self.waiting[index];
            let id = &item.id;
            if newest.carries(id) {
                continue;
            }
            if !waiting.is_in_memory() || self.pauses.holds(waiting.group()) {
                return;
            }
            let patience_us = PATIENCE_US * u64::from(waiting.size > LEAD_BYTES);
            let given_up_us = |link: &Link| link.silent_since_us.map(|it| it + patience_us);
            for carrier in older.iter().filter(|link| link.carries(id)) {
                if given_up_us(carrier).is_none_or(|at_us| now_us < at_us) {
                    self.copy_at_us = given_up_us(carrier).and_then(NonZeroU64::new);
                    return;
                }
            }
            if newest.act(sessions, |protocol, it| {
                protocol.items.unsent_bytes(it, waiting.rank)
            }) > LEAD_BYTES
                || newest.protocol.items.lacks_stream()
            {
                return;
            }
            let question = waiting.asks.map(|_| item.question());
            let item = question.as_ref().unwrap_or(item);
            newest.act(sessions, |protocol, it| protocol.send_item(it, item));
            events.push(PhoneEvent::ItemBegan {
                id: id.clone(),
                is_copy: older.iter().any(|link| link.carries(id)),
                part: item.saved.map_or(0, |it| it.bytes)..waiting.size,
            });
            // If the silent session woke, the two would share a slow link to send the same bytes.
            for link in older.iter_mut().filter(|_| item.saved.is_some()) {
                link.act(sessions, |protocol, it| protocol.items.abandon(it, id));
            }
        }
    }

    /// Takes a session's receipt or refusal. Returns the item, unless it will be tried again.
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
        let waiting = &mut self.waiting[index];
        self.has_changed = true;
        if waiting.group() == Group::Large {
            self.large_ones_fail = matches!(outcome, Err(Refusal::StoreFailed | Refusal::DiskFull));
        }
        let is_worth_asking = waiting.size > LEAD_BYTES;
        match outcome {
            Err(Refusal::PiecesLost) if waiting.asks.is_some() => waiting.asks = None,
            Err(Refusal::PiecesLost) => waiting.item.saved = None,
            Err(Refusal::Deferred) => {
                self.pauses.begin(waiting.group(), 0, now_us, luck);
                waiting.asks = is_worth_asking.then_some(Question::Store);
            }
            Err(Refusal::StoreFailed | Refusal::DiskFull) => {
                for group in [Group::Failed, waiting.group()] {
                    self.pauses.begin(group, waiting.failures, now_us, luck);
                }
                waiting.failures = waiting.failures.saturating_add(1);
                let lacks_room = outcome == Err(Refusal::DiskFull);
                waiting.asks = (lacks_room && is_worth_asking).then_some(Question::Room);
                // It goes to the back, so that those which have failed take turns.
                let behind = self.waiting.split_off(index).into_iter();
                let (delivery, others): (VecDeque<_>, _) =
                    behind.partition(|it| it.item.id.delivery == id.delivery);
                self.waiting.extend(others);
                delivery.into_iter().for_each(|it| self.insert(it));
            }
            Ok(()) => {
                self.pauses.take_receipt();
                return self.remove(sessions, links, index);
            }
            Err(_) => return self.remove(sessions, links, index),
        }
        None
    }

    pub fn cancel(&mut self, sessions: &mut impl Sessions, links: &mut [Link], ticket: u64) {
        if let Some(index) = self.waiting.iter().position(|it| it.item.ticket == ticket) {
            self.remove(sessions, links, index);
        }
    }

    /// The places of the items that do not stand aside. They end at one that waits for its namesake,
    /// and after one that asks for the store.
    fn due(&self) -> impl Iterator<Item = usize> {
        let mut aside = HashSet::new();
        let due = (self.waiting.iter().enumerate()).filter(move |(_, it)| {
            let may_fail = it.failures > 0 || self.large_ones_fail && !it.rank.is_small;
            if it.body == Body::Unreadable || may_fail && self.pauses.holds(it.group()) {
                aside.insert(&it.item.id.delivery);
            }
            // Its delivery's later items would follow a question in vain, or an earlier release would store them first.
            !aside.contains(&it.item.id.delivery)
                && (it.asks.is_none() || aside.insert(&it.item.id.delivery))
        });
        let mut is_held = false;
        let due = due.take_while(move |(_, it)| {
            !std::mem::replace(&mut is_held, it.asks == Some(Question::Store))
        });
        due.map_while(|(index, it)| self.position(&it.item.id).filter(|&first| first == index))
    }

    /// Asks for the next body that will soon be needed, and lets go of those that will not.
    fn choose_loaded(&mut self, links: &[Link], events: &mut Vec<PhoneEvent>) {
        let mut ahead_bytes = 0;
        let needed = Vec::from_iter(self.due().take(MAX_LOADED_ITEMS).take_while(|&index| {
            let has_room = ahead_bytes < MAX_LOADED_BYTES;
            ahead_bytes += self.waiting[index].size;
            has_room
        }));
        // They are read one at a time, since only that shows their sizes.
        let mut is_reading = false;
        for (index, waiting) in self.waiting.iter_mut().enumerate() {
            let is_needed = needed.binary_search(&index).is_ok();
            if waiting.body == Body::OnDisk && is_needed && !is_reading {
                waiting.body = Body::Wanted;
                events.push(PhoneEvent::ItemWanted(waiting.item.ticket));
            } else if waiting.body == Body::Loaded
                && !is_needed
                && !links.iter().any(|link| link.carries(&waiting.item.id))
            {
                (waiting.item.contents, waiting.body) = (Contents::NONE, Body::OnDisk);
            }
            is_reading |= waiting.body == Body::Wanted;
        }
    }

    fn insert(&mut self, new: Waiting) {
        let stays_ahead = |it: &Waiting| {
            it.item.id == new.item.id
                || it.item.id.delivery == new.item.id.delivery && !new.rank.passes(it.rank)
                || [it.asks, new.asks] == [Some(Question::Room); 2]
        };
        let last_ahead = self.waiting.iter().rposition(stays_ahead);
        let mut places = last_ahead.map_or(0, |it| it + 1)..self.waiting.len();
        let place = places.find(|&place| new.rank.passes(self.waiting[place].rank));
        self.waiting
            .insert(place.unwrap_or(self.waiting.len()), new);
        self.has_changed = true;
    }

    fn position(&self, id: &ItemId) -> Option<usize> {
        self.waiting.iter().position(|it| it.item.id == *id)
    }

    fn remove(
        &mut self,
        sessions: &mut impl Sessions,
        links: &mut [Link],
        index: usize,
    ) -> Option<Outgoing> {
        let is_first = self.position(&self.waiting[index].item.id) == Some(index);
        let item = self.waiting.remove(index)?.item;
        for link in links.iter_mut().filter(|_| is_first) {
            link.act(sessions, |protocol, it| protocol.items.cancel(it, &item.id));
        }
        if self.waiting.is_empty() {
            self.waiting = VecDeque::new();
        }
        self.has_changed = true;
        Some(item)
    }
}
