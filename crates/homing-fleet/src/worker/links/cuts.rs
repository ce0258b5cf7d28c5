//! Finds the links that fail for this worker alone, as one flow can behind a bad cable of a bundle.
//!
//! A backend's heartbeat leaves by one worker's port, and shows nothing of the others'. So each worker
//! counts its own unanswered probes of each link.

use std::net::SocketAddr;

use homing_quic::Time;

use super::Links;
use crate::timing::PROBE_WAIT;

/// A link is cut once this many probes in a row have had no answer in their time.
const MISSES: u8 = 3;

#[derive(Clone, Copy, Default)]
pub(super) struct Unanswered {
    /// Since when the probe that is being timed has waited.
    since: Option<Time>,
    misses: u8,
}

impl Unanswered {
    pub fn is_cut(self) -> bool {
        self.misses == MISSES
    }
}

impl Links {
    pub fn cut(&self) -> &[SocketAddr] {
        &self.cut
    }

    pub fn note_probe(&mut self, now: Time, link: u16) {
        let unanswered = &mut self.links[usize::from(link)].unanswered;
        unanswered.since.get_or_insert(now);
    }

    /// Something has gone from this worker's port to the balancer and back.
    pub fn note_answer(&mut self, balancer: SocketAddr) {
        if let Some(link) = self.find(balancer)
            && std::mem::take(&mut self.links[usize::from(link)].unanswered).is_cut()
        {
            self.cut.retain(|it| *it != balancer);
        }
    }

    /// Counts a miss for the usable link that has waited the longest, which must then be probed again.
    /// It is only one, so that many late links make no more probes than one does.
    pub fn take_overdue(&mut self, now: Time) -> Option<u16> {
        let waiting = |it: &u16| Some((self.links[usize::from(*it)].unanswered.since?, *it));
        let longest = self.usable.iter().filter_map(waiting).min();
        let (_, index) = longest.filter(|(since, _)| now - *since >= PROBE_WAIT)?;
        let link = &mut self.links[usize::from(index)];
        link.unanswered.since = None;
        if !link.unanswered.is_cut() {
            link.unanswered.misses += 1;
            (self.cut).extend(link.unanswered.is_cut().then_some(link.address));
        }
        Some(index)
    }
}
