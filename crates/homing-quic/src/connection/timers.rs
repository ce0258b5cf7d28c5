//! Every deadline of a session, and what happens when it passes.

use super::Connection;
use super::idle::OUTAGE;
use crate::paths::ClientPaths;
use crate::recovery::{Fate, Settled};
use crate::{CloseReason, Space, Time};

impl Connection {
    /// Right only after `poll_transmit` has given `None`.
    pub fn next_timeout(&self) -> Option<Time> {
        if let Some(closing) = &self.closing {
            return (!closing.drained).then_some(closing.until);
        }
        let mut next = self
            .idle_deadline()
            .min(self.paths.deadline())
            .min(self.gate.deadline())
            .min(self.drain.deadline())
            .min(self.issued_ids.deadline());
        if let Some(handshake) = &self.handshake {
            next = next.min(handshake.deadline);
        }
        // Nothing can be done about these without a path, and an ID to send under there.
        let active = self.paths.active();
        if active.is_some_and(|active| self.peer_ids.get(active.id).is_some()) {
            next = next
                .min(self.recovery_deadline().0)
                .min(self.data.received.ack_due())
                .min(self.recovery.paced_until)
                .min(self.ping_at())
                .min(self.follow_up_at());
        }
        (next != Time::NEVER).then_some(next)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if let Some(closing) = &mut self.closing {
            closing.drained |= closing.until <= now;
            closing.owed &= !closing.drained;
            return;
        }
        if self
            .handshake
            .as_ref()
            .is_some_and(|handshake| handshake.deadline <= now)
        {
            if !self.confirmed {
                return self.abandon(now, CloseReason::HandshakeTimeout);
            }
            // Only the ticket was left, and the session can do without one.
            self.handshake = None;
        }
        if self.idle_deadline() <= now {
            return self.abandon(now, CloseReason::IdleTimeout);
        }
        if let Err(error) = self.issued_ids.check_deadline(now) {
            return self.fail(now, error);
        }
        if self.drain.deadline() <= now {
            self.on_asked_to_move();
        }
        if self.paths.deadline() <= now {
            self.review_paths(now);
        }
        if self.ping_at() <= now {
            self.ping_owed = true;
        }
        let (deadline, space) = self.recovery_deadline();
        if deadline <= now && self.paths.active().is_some() {
            self.on_recovery_timeout(now, space);
        }
    }

    /// A fresh packet has come by the active path. After an outage, what it has not acknowledged is
    /// lost, and may be filling the window.
    pub(super) fn on_peer_heard(&mut self, now: Time, silence: u64) {
        if silence >= OUTAGE && self.recovery.is_backing_off() && !self.data.sent.packets.is_empty()
        {
            self.owe_probes(now, Space::Data, 1);
        }
        self.recovery.clear_backoff();
    }

    fn idle_deadline(&self) -> Time {
        self.idle.deadline(self.recovery.probe_timeout(Space::Data))
    }

    fn ping_at(&self) -> Time {
        if self.confirmed && !self.ping_owed {
            self.idle.ping_at()
        } else {
            Time::NEVER
        }
    }

    pub(super) fn follow_up_at(&self) -> Time {
        if self.confirmed {
            self.idle.follow_up_at(&self.data.sent)
        } else {
            Time::NEVER
        }
    }

    /// RFC 9002 §6.2.1 and §6.2.2.1.
    fn recovery_deadline(&self) -> (Time, Space) {
        let Some(handshake) = self.handshake.as_ref().filter(|_| !self.confirmed) else {
            // Until a new path answers, its challenges are the probes, and carry the small messages.
            if !self.paths.is_answered() {
                return (Time::NEVER, Space::Data);
            }
            return (
                self.recovery.deadline(Space::Data, &self.data.sent),
                Space::Data,
            );
        };
        let spaces = [Space::Initial, Space::Handshake]
            .into_iter()
            .zip(&handshake.spaces);
        let deadlines = spaces.filter_map(|(space, long)| {
            let log = &long.as_ref()?.packets.sent;
            Some(match self.recovery.deadline(space, log) {
                // A client keeps probing, in case the server is held by its budget.
                Time::NEVER if !self.paths.is_server() => (
                    self.recovery.probe_deadline(space, handshake.last_probe),
                    space,
                ),
                deadline => (deadline, space),
            })
        });
        deadlines.min().unwrap_or((Time::NEVER, Space::Data))
    }

    fn on_recovery_timeout(&mut self, now: Time, space: Space) {
        let mut settled = Settled::new();
        let long = self
            .handshake
            .as_mut()
            .and_then(|handshake| handshake.space(space));
        let log = long.map_or(&mut self.data.sent, |long| &mut long.packets.sent);
        if log.loss_time.is_some() {
            self.recovery.on_loss_timer(now, space, log, &mut settled);
            self.note_full_packets(now, &settled);
            return settled
                .into_iter()
                .for_each(|(frame, fate)| self.settle(space, frame, fate));
        }
        // A server that has probed in vain may have thousands of sessions doing the same, behind a
        // link that is full. A bare packet's acknowledgement shows what to send again.
        let is_bare = self.paths.is_server() && self.recovery.is_backing_off();
        self.recovery.on_probe_timeout();
        if space == Space::Data {
            self.with_client_paths(now, ClientPaths::on_probe_timeout);
            return self.owe_probes(now, space, if is_bare { 0 } else { 2 });
        }
        // A handshake's flight is short, so all of it goes again.
        self.owe_probes(now, Space::Initial, usize::MAX);
        self.owe_probes(now, Space::Handshake, usize::MAX);
        if let Some(handshake) = &mut self.handshake {
            handshake.last_probe = now;
        }
        // If the server has finished, only a 1-RTT packet can tell it of a new address.
        self.ping_owed |= self.is_tls_complete();
    }

    /// Sends the frames of the oldest `count` packets again, without giving the packets up.
    fn owe_probes(&mut self, now: Time, space: Space, count: usize) {
        let is_server = self.paths.is_server();
        let Some(packets) = self.packet_space(space) else {
            return;
        };
        let log = &mut packets.sent;
        if is_server && log.packets.is_empty() {
            return;
        }
        let laden = log
            .packets
            .iter()
            .filter(|packet| !packet.frames.is_empty())
            .count();
        log.probes_owed = if count == 0 {
            1
        } else {
            laden.clamp(1, 2) as u8
        };
        // Also when the probe is held by the budget, or the timer would fire without end.
        log.last_eliciting = now;
        let frames = log.take_oldest_frames(count);
        let lost: Settled = frames.map(|frame| (frame, Fate::Lost)).collect();
        self.note_full_packets(now, &lost);
        lost.into_iter()
            .for_each(|(frame, fate)| self.settle(space, frame, fate));
    }
}
