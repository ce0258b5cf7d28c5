//! The uploads and downloads that wait for a turn, and the order in which they get one.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use super::Listener;
use crate::{Account, IdIssuer, Load, StreamId, Time};

/// How often waiting work is looked at.
const STEP: Duration = Duration::from_millis(5);
/// The packets that an upload's turn is taken to cost. The allowance adapts to any error.
const UPLOAD_PACKETS: u32 = 200;
/// What one turn lets an upload send while others may be waiting: most photos whole.
const TURN_BYTES: u32 = 512 << 10;
/// No upload's window is a larger part of the memory budget, so that it fits in an account's part.
const WINDOWS_IN_BUDGET: usize = 64;
/// One account's uploads stand this far apart in the queue, however fast they come.
const SPACING: Duration = Duration::from_secs(2);
/// An upload that comes this soon after its account's last turn is taken to have waited behind that
/// one, on the phone. It gets the place that it would have had if it had asked at once.
const FOLLOWS: Duration = Duration::from_secs(2);
/// An upload on a jammed lane lets those behind it pass, from among this many.
const PASSING: usize = 32;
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

#[derive(Clone, Copy)]
struct Claim {
    last_place: Time,
    /// Until then the account's next upload goes by `last_place`, and not by the clock.
    lapses: Time,
}

#[derive(Default)]
pub(super) struct Turns {
    /// By place in the queue, which is the time of asking unless the account has others waiting.
    uploads: BTreeSet<(Time, Upload)>,
    /// The accounts that have uploads waiting, or have had a turn lately.
    claims: HashMap<Claimant, Claim>,
    swept_len: usize,
    /// The keys of sessions that have bulk data to send.
    downloads: VecDeque<u32>,
    next_step: Time,
    pub uploads_delayed: u64,
}

impl Turns {
    pub fn uploads_waiting(&self) -> usize {
        self.uploads.len()
    }

    fn enqueue(&mut self, now: Time, claimant: Claimant, upload: Upload) {
        let place = match self.claims.get(&claimant) {
            Some(claim) if now < claim.lapses => claim.last_place + SPACING,
            Some(claim) => now.max(claim.last_place + SPACING),
            None => now,
        };
        let claim = Claim {
            last_place: place,
            lapses: Time::ZERO,
        };
        self.claims.insert(claimant, claim);
        self.uploads.insert((place, upload));
        self.uploads_delayed += 1;
    }
}

impl<I: IdIssuer + ?Sized> Listener<I> {
    /// What this worker is holding back.
    #[inline]
    pub fn load(&self) -> Load {
        if self.is_short_of_memory() || !self.turns.uploads.is_empty() {
            self.governor.load().max(Load::Busy)
        } else {
            self.governor.load()
        }
    }

    /// Reports how long a packet has queued on its way here. `lane` names the way, as the upper 16
    /// bits of `Route::local` do. Without such reports, only memory limits the uploads.
    pub fn on_queue_delay(&mut self, now: Time, lane: u16, delay: Duration) {
        self.governor.on_delay(now, lane, delay);
    }

    /// Reports how long packets queue in the worker's own socket because it is short of CPU, and
    /// whether it is so short that it turns away small packets.
    pub fn on_own_queue(&mut self, now: Time, queue: Duration, is_swamped: bool) {
        self.governor.on_own_queue(now, queue, is_swamped);
    }

    /// Reports that a balancer is turning away uploads or handshakes, and nothing more urgent.
    pub fn on_large_turned_away(&mut self, now: Time) {
        self.governor.on_large_turned_away(now);
    }

    /// Whether the last delay reported was long enough that the next should come soon.
    pub fn wants_delay_reports(&self) -> bool {
        self.governor.wants_samples()
    }

    pub(super) fn turns_deadline(&self) -> Option<Time> {
        let is_active = self.load() > Load::Normal
            || !self.turns.downloads.is_empty()
            || self.deferred.has_unasked()
            || self.deferred.has_returns();
        is_active.then_some(self.turns.next_step)
    }

    /// Grants or queues the turns that a session has come to want.
    #[inline]
    pub(super) fn take_requests(&mut self, now: Time, key: u32) {
        let load = self.load();
        // A client that is told of any load holds its upload, and then needs a turn.
        let slot = &self.slots[key as usize];
        let is_busy =
            slot.standing.load(now, load) > Load::Normal || slot.session.has_told_of_load(now);
        while let Some(stream) =
            (self.slots[key as usize].session.streams).poll_turn_wanted(is_busy)
        {
            let slot = &self.slots[key as usize];
            let upload = Upload {
                key,
                stream,
                session_started: slot.started,
            };
            if !self.is_arriving(upload) {
                continue;
            }
            if load == Load::Normal {
                self.grant(now, upload, u32::MAX);
                continue;
            }
            self.turns.enqueue(now, self.claimant(key), upload);
            self.sweep(now);
        }
        // Sending frees memory, so downloads wait only for the queues.
        let is_rationed = self.governor.bulk.is_limited();
        let streams = &mut self.slots[key as usize].session.streams;
        if streams.ration_downloads(is_rationed) {
            self.turns.downloads.push_back(key);
        }
    }

    /// Grants as many turns as the governor affords, to those that have waited longest.
    pub(super) fn grant_turns(&mut self, now: Time) {
        if self.turns_deadline().is_none_or(|due| now < due) {
            return;
        }
        self.turns.next_step = now + STEP;
        if self.is_short_of_memory() {
            self.call_roll(now);
        }
        let is_bulk_waiting = !self.turns.downloads.is_empty()
            || self.deferred.has_returns()
            || !(self.turns.uploads.is_empty() || self.is_short_of_memory());
        let is_rest_waiting = self.deferred.has_unasked();
        let oldest = self.turns.uploads.first().map_or(now, |it| it.0);
        let bulk_wait = is_bulk_waiting.then(|| now - oldest);
        self.governor.step(now, bulk_wait, is_rest_waiting);
        self.release_deferred(now);
        while self.governor.bulk.has_room()
            && let Some(key) = self.turns.downloads.pop_front()
        {
            if let Some(slot) = self.slots.get_mut(key as usize) {
                let packets = slot.session.streams.grant_download();
                self.governor.bulk.spend(now, packets);
                self.touch(key);
            }
        }
        while self.governor.bulk.has_room()
            && !self.is_short_of_memory()
            && let Some(upload) = self.next_upload(now)
        {
            if self.is_arriving(upload) {
                self.grant(now, upload, TURN_BYTES);
                let claimant = self.claimant(upload.key);
                if let Some(claim) = self.turns.claims.get_mut(&claimant) {
                    claim.lapses = now + FOLLOWS;
                }
                self.touch(upload.key);
            }
        }
        if self.turns.uploads.is_empty() {
            (self.turns.claims, self.turns.swept_len) = Default::default();
        }
    }

    fn next_upload(&mut self, now: Time) -> Option<Upload> {
        let mut first = self.turns.uploads.iter().take(PASSING).copied();
        let may_go = |&(_, upload): &(Time, Upload)| {
            let session = self.slots.get(upload.key as usize).map(|it| &it.session);
            session.is_none_or(|it| !self.governor.is_jammed(now, it.route()))
        };
        let next = first.clone().find(may_go).or(first.next())?;
        self.turns.uploads.take(&next).map(|(_, upload)| upload)
    }

    fn grant(&mut self, now: Time, upload: Upload, most: u32) {
        let session = &mut self.slots[upload.key as usize].session;
        let affordable = (self.config.memory / WINDOWS_IN_BUDGET).min(most as usize);
        session.streams.grant_turn(upload.stream, affordable as u32);
        self.governor.bulk.spend(now, UPLOAD_PACKETS);
    }

    fn claimant(&self, key: u32) -> Claimant {
        match self.slots[key as usize].session.account() {
            Account::Own => (Account::Own, key),
            shared => (shared, 0),
        }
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
        let len = self.turns.uploads.len().max(self.turns.claims.len());
        if len < SHORTEST_SWEEP.max(2 * self.turns.swept_len) {
            return;
        }
        let mut uploads = std::mem::take(&mut self.turns.uploads);
        uploads.retain(|&(_, upload)| self.is_arriving(upload));
        let turns = &mut self.turns;
        let first_place = uploads.first().map_or(now, |it| it.0);
        (turns.claims).retain(|_, it| it.last_place >= first_place || now < it.lapses);
        turns.swept_len = uploads.len().max(turns.claims.len());
        turns.uploads = uploads;
    }
}
