//! Tells the paths what the active one delivers, so that they can judge it.

use super::Connection;
use crate::paths::{Awaited, COPY_BYTES};
use crate::recovery::{Fate, SentFrame};
use crate::{Load, Route, Time};

/// The largest update that P12 covers, with its headers.
const UPDATE_BYTES: u64 = 4800;

impl Connection {
    #[inline]
    pub(super) fn measure(&mut self, frame: SentFrame, fate: Fate) {
        if fate == Fate::Lost && self.streams.is_awaited(&frame) {
            self.recovery.oldest.on_lost();
        }
        if let (Some(paths), SentFrame::Stream { len, .. }) = (self.paths.client(), frame) {
            match fate {
                Fate::Acked => paths.meter.on_delivered(len),
                // A probe of the path's width says nothing of a policer.
                Fate::Lost if usize::from(len) > self.recovery.mtu() => {}
                Fate::Lost => paths.meter.on_lost(len),
            }
        }
    }

    /// Comes before a fresh packet is read. One that came by another port may follow the active one's death.
    #[inline]
    pub(super) fn watch_peers_loss(&mut self, route: Route, number: u64) {
        if self.paths.active().is_some_and(|it| it.route == route) {
            (self.recovery).on_peer_packet(number.cmp(&self.data.received.expected()));
        }
    }

    /// An acknowledgement's frames have been settled, and so many bytes were awaited `before`.
    /// A transfer may wait in its own queue, so it is late only if it does not advance.
    pub(super) fn follow_delivery(&mut self, now: Time, before: u64) {
        let left = self.streams.awaited_bytes();
        if left == 0 {
            self.recovery.oldest.clear();
        } else if left < before {
            let is_awaited = |frame| self.streams.is_awaited(frame);
            let mut flight = (self.data.sent.packets.iter()).take_while(|_| left <= COPY_BYTES);
            let first = flight.find(|it| it.frames.iter().any(is_awaited));
            let since = first.map_or(now, |it| it.time);
            self.recovery.oldest.advance(before - left, since);
        }
        self.follow_upload(now);
    }

    /// The data that a standby path would copy. A busy fleet is late for its own reasons, so it
    /// copies only as much as one update, which a quiet phone would otherwise never ask after.
    #[inline]
    pub(super) fn awaited(&self, now: Time) -> Option<Awaited> {
        let since = self.recovery.oldest.since()?;
        let may_copy = match self.fleet_load(now) {
            Load::Normal => true,
            Load::Busy if now >= self.load.spared_until => {
                self.paths.is_server() && self.streams.awaited_bytes() <= UPDATE_BYTES
            }
            Load::Busy | Load::Full => false,
        };
        (self.homing && may_copy).then(|| Awaited {
            since,
            least_rtt: self.recovery.least_rtt(),
            ack_wait: self.recovery.ack_wait(),
        })
    }

    #[inline]
    pub(super) fn follow_messages(&mut self, now: Time) {
        let awaited = self.paths.as_client().and_then(|_| self.awaited(now));
        if let Some(paths) = self.paths.client() {
            paths.follow_messages(awaited);
        }
    }

    /// A busy fleet is slow for its own reasons.
    #[inline]
    pub(super) fn follow_upload(&mut self, now: Time) {
        let is_normal = self.fleet_load(now) == Load::Normal;
        if let Some(paths) = self.paths.client() {
            let transfer = self.streams.transfer().filter(|_| is_normal);
            paths.meter.follow(now, transfer, self.recovery.least_rtt());
        }
    }
}
