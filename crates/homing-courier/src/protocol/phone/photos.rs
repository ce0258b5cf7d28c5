//! The photos that have no receipt. They go one after another, oldest first, so that each receipt
//! comes as early as the link allows and a session's end cuts off only one.
//! A backend stores one session's photos in order, so none begins while an earlier one is only on
//! another session.
//!
//! A refusal does not say whether the store has failed, or cannot take that one photo. So a refused
//! photo goes to the back, and its failures pause only the photos that have failed too. The others
//! pause only when their own first tries fail.

use std::collections::VecDeque;
use std::num::NonZeroU64;

use super::link::Link;
use super::{PhoneEvent, Sessions};
use crate::Name;
use crate::protocol::pattern::mix;
use crate::protocol::{Contents, PhoneSession, Refusal};

/// The next photo begins when no more than this is left to send, so that the link never idles.
const LEAD_BYTES: u64 = 16 * 1024;
/// How many photos may wait for their receipts at once.
const MAX_UNCONFIRMED: usize = 16;

/// A photo is begun again elsewhere once its session has been silent for this long, or at once if it
/// is no larger than `LEAD_BYTES`, and so costs no more than a ping.
const PATIENCE_US: u64 = 2_000_000;

/// The pause after a store's first failure. It doubles with each further one.
const FIRST_PAUSE_US: u64 = 500_000;
const LONGEST_PAUSE_US: u64 = 60_000_000;
/// A [`Persistence::Brief`] photo is given up at this many failures.
const BRIEF_TRIES: u32 = 5;

#[derive(Clone, Debug, PartialEq)]
pub struct Photo {
    /// The caller's own name for this upload, since a delivery may be queued twice.
    pub ticket: u64,
    pub delivery: Name,
    pub contents: Contents,
    pub persistence: Persistence,
}

/// How long a photo is tried while the backend's store fails or is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Persistence {
    /// A few times, because others are waiting on disk for its place in memory.
    Brief,
    UntilStored,
}

#[derive(Debug, Default)]
pub(super) struct Photos {
    /// Each has a count of the times that a store has failed it. An answer names only a delivery,
    /// so of two photos for one delivery, only the first is ever on a session.
    waiting: VecDeque<(Photo, u32)>,
    /// The pause of first tries, and that of retries. They are made when a store first fails.
    pauses: Option<Box<[Pause; 2]>>,
    /// When the photo whose turn it is stops waiting for a silent session.
    copy_at_us: Option<NonZeroU64>,
}

#[derive(Debug, Default)]
struct Pause {
    /// How many times it has begun since the last receipt.
    count: u32,
    until_us: Option<u64>,
}

impl Pause {
    /// Photos that were sent together fail together, and begin only one pause.
    fn begin(&mut self, earlier_failures: u32, now_us: u64, luck: u64) {
        if self.until_us.is_none() {
            let doublings = self.count.max(earlier_failures).min(16);
            let pause_us = LONGEST_PAUSE_US.min(FIRST_PAUSE_US << doublings);
            self.until_us = Some(now_us + pause_us * 3 / 4 + mix(luck) % (pause_us / 2));
            self.count = doublings + 1;
        }
    }
}

impl Photos {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, photo: Photo) {
        self.waiting.push_back((photo, 0));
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
        waiting.any(|(index, (photo, _))| {
            photo.ticket == ticket
                && self.position(&photo.delivery) == Some(index)
                && links.iter().any(|link| link.carries(&photo.delivery))
        })
    }

    /// Begins on the newest session each photo whose turn has come.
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
        let due = waiting.filter(|(_, (_, failures))| !self.is_paused(*failures));
        for (index, (photo, _)) in due.take(MAX_UNCONFIRMED) {
            let delivery = &photo.delivery;
            if self.position(delivery) != Some(index) || newest.carries(delivery) {
                continue;
            }
            let patience_us = PATIENCE_US * u64::from(photo.contents.size() > LEAD_BYTES);
            let given_up_us = |link: &Link| link.silent_since_us.map(|it| it + patience_us);
            for carrier in older.iter().filter(|link| link.carries(delivery)) {
                if given_up_us(carrier).is_none_or(|at_us| now_us < at_us) {
                    self.copy_at_us = given_up_us(carrier).and_then(NonZeroU64::new);
                    return;
                }
            }
            if newest.act(sessions, PhoneSession::unsent_photo_bytes) > LEAD_BYTES {
                return;
            }
            newest.act(sessions, |protocol, connection| {
                protocol.send_photo(connection, delivery.clone(), &photo.contents)
            });
            events.push(PhoneEvent::PhotoBegan {
                delivery: delivery.clone(),
                is_copy: older.iter().any(|link| link.carries(delivery)),
            });
        }
    }

    /// Takes a session's receipt or refusal. Returns the photo, unless it will be tried again.
    /// `luck` spreads the retries of phones whose store failed at the same moment.
    pub fn answer(
        &mut self,
        sessions: &mut impl Sessions,
        links: &mut [Link],
        delivery: &Name,
        outcome: Result<(), Refusal>,
        now_us: u64,
        luck: u64,
    ) -> Option<Photo> {
        let index = self.position(delivery)?;
        let (photo, failures) = &mut self.waiting[index];
        if let Err(Refusal::StoreFailed | Refusal::DiskFull) = outcome {
            let [first_tries, retries] = &mut **self.pauses.get_or_insert_default();
            retries.begin(*failures, now_us, luck);
            if *failures == 0 {
                first_tries.begin(0, now_us, luck);
            }
            *failures = failures.saturating_add(1);
            if photo.persistence == Persistence::UntilStored || *failures < BRIEF_TRIES {
                let waiting = self.waiting.make_contiguous();
                waiting.sort_by_key(|(photo, _)| photo.delivery == *delivery);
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

    fn is_paused(&self, failures: u32) -> bool {
        let pauses = self.pauses.as_deref();
        pauses.is_some_and(|pauses| pauses[usize::from(failures > 0)].until_us.is_some())
    }

    fn pauses_mut(&mut self) -> impl Iterator<Item = &mut Pause> {
        self.pauses.as_deref_mut().into_iter().flatten()
    }

    fn position(&self, delivery: &Name) -> Option<usize> {
        (self.waiting.iter()).position(|(photo, _)| photo.delivery == *delivery)
    }

    fn remove(
        &mut self,
        sessions: &mut impl Sessions,
        links: &mut [Link],
        index: usize,
    ) -> Option<Photo> {
        let is_first = self.position(&self.waiting[index].0.delivery) == Some(index);
        let (photo, _) = self.waiting.remove(index)?;
        for link in links.iter_mut().filter(|_| is_first) {
            link.act(sessions, |protocol, connection| {
                protocol.cancel_photo(connection, &photo.delivery)
            });
        }
        if self.waiting.is_empty() {
            self.waiting = VecDeque::new();
        }
        Some(photo)
    }
}
