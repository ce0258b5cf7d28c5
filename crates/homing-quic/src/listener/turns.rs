//! The queue of uploads that wait for a turn.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use super::{Listener, Load};
use crate::{Account, IdIssuer, StreamId, Time};

/// What one turn lets an upload send while others may be waiting: most photos whole.
const TURN_BYTES: u32 = 512 << 10;
/// An upload stops counting as running after this long, so that a slow one keeps nobody waiting.
const LEASE: Duration = Duration::from_secs(1);
/// One account's uploads stand this far apart in the queue, however fast they come.
const SPACING: Duration = Duration::from_secs(1);
/// Uploads that have ended are swept out when the queue has doubled, from this length up.
const SHORTEST_SWEEP: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Upload {
    key: u32,
    stream: StreamId,
    /// With the key, it names the session even after its place has been reused.
    session_started: Time,
}

/// An account, or the key of a session that answers for itself.
type Claimant = (Account, u32);

#[derive(Default)]
pub(super) struct Turns {
    /// By place in the queue, which is the time of asking unless the account has others waiting.
    waiting: BTreeSet<(Time, Upload)>,
    /// The last place given to each account that may still be ahead of the clock.
    last_places: HashMap<Claimant, Time>,
    swept_len: usize,
    /// With the time of each one's grant, oldest first.
    running: VecDeque<(Time, Upload)>,
    pub delayed: u64,
}

impl Turns {
    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }

    pub fn granted_lately(&self, now: Time) -> usize {
        self.running.iter().filter(|it| now - it.0 < LEASE).count()
    }

    fn enqueue(&mut self, now: Time, claimant: Claimant, upload: Upload) {
        let last = self.last_places.get(&claimant);
        let place = last.map_or(now, |&last| now.max(last + SPACING));
        self.last_places.insert(claimant, place);
        self.waiting.insert((place, upload));
        self.delayed += 1;
    }
}

impl<I: IdIssuer> Listener<I> {
    /// Grants or queues the turns that a session's uploads have come to want.
    #[inline]
    pub(super) fn take_requests(&mut self, now: Time, key: u32) {
        while let Some(stream) = self.slots[key as usize].session.streams.poll_turn_wanted() {
            let slot = &self.slots[key as usize];
            let upload = Upload {
                key,
                stream,
                session_started: slot.started,
            };
            if !self.is_arriving(upload) {
                continue;
            }
            if self.load() == Load::Normal {
                self.grant(now, upload, u32::MAX);
                continue;
            }
            let account = slot.session.account();
            let claimant = (account, if account == Account::Own { key } else { 0 });
            self.turns.enqueue(now, claimant, upload);
            self.sweep(now);
            self.governor.on_request(now);
        }
    }

    /// Grants as many turns as the governor allows, to those that have waited longest.
    pub(super) fn grant_turns(&mut self, now: Time) {
        let mut running = self.running_uploads(now);
        while !self.ledger.is_short(self.config.memory)
            && self.governor.has_room(running)
            && let Some(&next) = self.turns.waiting.iter().take(16).find(|(_, upload)| {
                !self.is_arriving(*upload)
                    || self.governor.is_open(now, self.slots[upload.key as usize].session.route())
            })
        {
            self.turns.waiting.remove(&next);
            let upload = next.1;
            if self.is_arriving(upload) {
                self.grant(now, upload, TURN_BYTES);
                self.governor.on_grant();
                self.touch(upload.key);
                running += 1;
            }
        }
        if self.turns.waiting.is_empty() {
            (self.turns.last_places, self.turns.swept_len) = Default::default();
        }
    }

    pub(super) fn running_uploads(&self, now: Time) -> usize {
        let running = self.turns.running.iter();
        running
            .filter(|&&(since, upload)| now - since < LEASE && self.is_arriving(upload))
            .count()
    }

    fn grant(&mut self, now: Time, upload: Upload, most: u32) {
        let session = &mut self.slots[upload.key as usize].session;
        session.streams.grant_turn(upload.stream, most);
        let running = &mut self.turns.running;
        while running.pop_front_if(|it| now - it.0 >= LEASE).is_some() {}
        // A large upload asks for its next turn before the last is over.
        if most == TURN_BYTES {
            running.retain(|&(_, other)| other != upload);
        }
        running.push_back((now, upload));
    }

    fn is_arriving(&self, upload: Upload) -> bool {
        self.slots.get(upload.key as usize).is_some_and(|slot| {
            slot.started == upload.session_started
                && slot.session.is_established()
                && slot.session.streams.is_arriving(upload.stream)
        })
    }

    /// Bounds the queue by the streams that are open, whatever peers open and reset.
    fn sweep(&mut self, now: Time) {
        let len = self.turns.waiting.len().max(self.turns.last_places.len());
        if len < SHORTEST_SWEEP.max(2 * self.turns.swept_len) {
            return;
        }
        let mut waiting = std::mem::take(&mut self.turns.waiting);
        waiting.retain(|&(_, upload)| self.is_arriving(upload));
        let turns = &mut self.turns;
        turns.last_places.retain(|_, last| *last + SPACING > now);
        turns.swept_len = waiting.len().max(turns.last_places.len());
        turns.waiting = waiting;
    }
}
