//! Where the time of a session's uploads goes. A session with none holds nothing.

use std::time::Duration;

use homing::quic::{Connection, Inflow, Load};
use homing::{Session, StreamId};
use thin_vec::ThinVec;

use super::inquiry::UploadView;
use crate::ItemId;
use crate::protocol::{BackendSession, UploadProgress};

/// An upload is logged as slow at this age, and again each time that its age doubles.
const SLOW_US: u64 = 5_000_000;

/// What an upload waits for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Party {
    Network,
    /// It holds uploads back, or has no room for this one's bytes.
    Backend,
    /// The item is whole, and needs the store and the ledger.
    Store,
}

impl Party {
    pub const ALL: [Self; 3] = [Self::Network, Self::Backend, Self::Store];

    pub fn name(self) -> &'static str {
        ["network", "backend", "store"][self as usize]
    }
}

#[derive(Default)]
pub(crate) struct TimedUploads(ThinVec<TimedUpload>);

pub(super) struct TimedUpload {
    stream: StreamId,
    pub id: ItemId,
    bytes: u64,
    resumed_at: u64,
    received: u64,
    party: Party,
    waited_us: [u64; Party::ALL.len()],
    looked_us: u64,
    /// How long the network has brought nothing, and the longest such time.
    gap_us: u64,
    longest_gap_us: u64,
    began_us: u64,
    slow_at_us: u64,
    counts_before: Counts,
}

#[derive(Clone, Copy)]
struct Counts {
    packets: u64,
    lost: u64,
    moves: u32,
}

impl Counts {
    fn of(session: &Session) -> Self {
        let (path, moves) = session.look(|it, _| (it.recovery_figures(), it.stats().moves));
        Self {
            packets: path.peer_packets,
            lost: path.peer_packets_lost,
            moves,
        }
    }
}

impl TimedUploads {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &TimedUpload> {
        self.0.iter()
    }

    /// Catches up with the protocol's uploads, and returns those that it no longer has.
    pub(super) fn follow(
        &mut self,
        session: &Session,
        protocol: &BackendSession,
        now_us: u64,
    ) -> Vec<TimedUpload> {
        self.0.iter_mut().for_each(|it| it.pass_time(now_us));
        for progress in protocol.uploads() {
            let known = self.0.iter().position(|it| it.stream == progress.stream);
            let index = known.unwrap_or_else(|| {
                self.0.push(TimedUpload::new(session, &progress, now_us));
                self.0.len() - 1
            });
            self.0[index].update(session, &progress);
        }
        let is_gone = |stream: &StreamId| protocol.uploads().all(|it| it.stream != *stream);
        let gone = Vec::from_iter(self.0.iter().map(|it| it.stream).filter(is_gone));
        gone.into_iter().filter_map(|it| self.remove(it)).collect()
    }

    pub(super) fn remove(&mut self, stream: StreamId) -> Option<TimedUpload> {
        let index = self.0.iter().position(|it| it.stream == stream)?;
        let upload = self.0.remove(index);
        self.0.shrink_to_fit();
        Some(upload)
    }

    pub(super) fn take_overdue(&mut self, now_us: u64) -> impl Iterator<Item = &TimedUpload> {
        let overdue = self.0.iter_mut().filter(move |it| it.slow_at_us <= now_us);
        overdue.map(move |it| {
            it.slow_at_us = now_us + (now_us - it.began_us);
            &*it
        })
    }

    pub(super) fn deadline_us(&self) -> Option<u64> {
        self.0.iter().map(|it| it.slow_at_us).min()
    }
}

impl TimedUpload {
    fn new(session: &Session, progress: &UploadProgress<'_>, now_us: u64) -> Self {
        Self {
            stream: progress.stream,
            id: progress.heading.id.clone(),
            bytes: progress.heading.size,
            resumed_at: progress.heading.offset(),
            received: 0,
            party: Party::Network,
            waited_us: [0; _],
            looked_us: now_us,
            gap_us: 0,
            longest_gap_us: 0,
            began_us: now_us,
            slow_at_us: now_us + SLOW_US,
            counts_before: Counts::of(session),
        }
    }

    fn pass_time(&mut self, now_us: u64) {
        let passed_us = now_us - std::mem::replace(&mut self.looked_us, now_us);
        self.waited_us[self.party as usize] += passed_us;
        if self.party == Party::Network {
            self.gap_us += passed_us;
            self.longest_gap_us = self.longest_gap_us.max(self.gap_us);
        }
    }

    fn update(&mut self, session: &Session, progress: &UploadProgress<'_>) {
        if std::mem::replace(&mut self.received, progress.received) != progress.received {
            self.gap_us = 0;
        }
        // A reset is reported only once, and is the protocol's to see.
        let is_unread = |it: &mut Connection| {
            !matches!(it.inflow(self.stream), Inflow::Reset(_))
                && it.peek(self.stream).is_ok_and(|it| !it.is_empty())
        };
        let is_held = || {
            session.look(|it, now| it.fleet_load(now) != Load::Normal)
                || session.with_connection(is_unread)
        };
        self.party = match progress.is_whole {
            true => Party::Store,
            false if is_held() => Party::Backend,
            false => Party::Network,
        };
    }

    pub fn waited_for(&self, party: Party) -> Duration {
        Duration::from_micros(self.waited_us[party as usize])
    }

    pub fn describe(&self, session: &Session) -> UploadView {
        let (counts, before) = (Counts::of(session), self.counts_before);
        let [network_ms, backend_ms, store_ms] = self.waited_us.map(|it| it / 1000);
        UploadView {
            delivery: self.id.delivery.as_str().into(),
            name: self.id.name.as_ref().map(|it| it.as_str().into()),
            bytes: self.bytes,
            received: self.received,
            resumed_at: Some(self.resumed_at).filter(|it| *it > 0),
            waiting_for: self.party.name().into(),
            network_ms,
            backend_ms,
            store_ms,
            longest_gap_ms: self.longest_gap_us / 1000,
            packets: counts.packets - before.packets,
            packets_lost: counts.lost.saturating_sub(before.lost),
            moves: counts.moves.wrapping_sub(before.moves),
        }
    }
}
