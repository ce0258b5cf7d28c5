//! Tells the paths what the active one delivers, so that they can judge it.

use super::Connection;
use crate::recovery::{Fate, SentFrame, Settled};
use crate::{Load, Time};

impl Connection {
    #[inline]
    pub(super) fn measure(&mut self, frame: SentFrame, fate: Fate) {
        if let (Some(paths), SentFrame::Stream { len, .. }) = (self.paths.client(), frame) {
            match fate {
                Fate::Acked => paths.meter.on_delivered(len),
                Fate::Lost => paths.meter.on_lost(len),
            }
        }
    }

    /// Whether data that a standby path would copy has arrived. A client copies only its messages.
    pub(super) fn ends_lateness(&self, settled: &Settled) -> bool {
        settled.iter().any(|it| match *it {
            (SentFrame::Stream { id, .. }, Fate::Acked) => {
                self.paths.is_server() || self.streams.is_message(id)
            }
            _ => false,
        })
    }

    /// Comes after an acknowledgement's frames have been settled.
    pub(super) fn follow_delivery(&mut self, now: Time, ends_lateness: bool) {
        let awaits_more = match self.paths.is_server() {
            false => self.streams.has_messages_in_flight(),
            true => !self.data.sent.packets.is_empty(),
        };
        if ends_lateness || !(awaits_more || self.paths.is_server()) {
            self.paths.on_data_delivered();
        }
        if ends_lateness && awaits_more {
            self.paths.on_data_sent(now, self.recovery.least_rtt());
        }
        self.follow_upload(now);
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
