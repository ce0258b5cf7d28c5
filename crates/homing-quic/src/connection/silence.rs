//! What a client's session tells its dialer about silence, and what the dialer may ask of it.

use std::time::Duration;

use super::Connection;
use crate::paths::{ClientPaths, FLEET_IS_FULL, PathFrames};
use crate::planner::Ways;
use crate::planner::flow::Reading;
use crate::recovery::{Delivery, Fate, SentFrame, Settled};
use crate::wire::retry::RETRY_REQUEST;
use crate::{Doubt, DoubtEnd, Load, Path, Space, Time};

/// A frame with this many bytes of a stream fills a packet of the least size that QUIC needs.
const FULL_FRAME: u16 = 1100;
/// What jitter and delayed acknowledgements add to a steady path's round trip.
const STEADY_MARGIN: Duration = Duration::from_millis(15);
/// They do not explain a full packet's taking this much longer than a small one.
const VERY_SLOW_PACKET: Duration = Duration::from_millis(50);

impl Connection {
    /// Client: `Event::Silent` has been raised, and `Event::Heard` has not followed.
    pub fn is_silent(&self) -> bool {
        let paths = self.paths.as_client();
        self.closing.is_none() && paths.is_some_and(ClientPaths::is_silent)
    }

    /// Client: it has moved within a network on which a search has just found nothing.
    pub(crate) fn is_patient(&self) -> bool {
        self.paths.as_client().is_some_and(ClientPaths::is_patient)
    }

    /// Client: the application has woken, perhaps from a long sleep. A session that has expired
    /// closes, and any other finds out at once whether it still works.
    pub fn wake(&mut self, now: Time) {
        if let Some(paths) = self.paths.client() {
            paths.restart_searches();
        }
        self.handle_timeout(now);
        self.recovery.clear_backoff();
        self.ping();
    }

    /// Client: says whether the application is waiting for the server. Only a packet can draw a dead
    /// backend's reset, so a quiet session then pings every second, or every 5 s if the fleet is busy.
    pub fn set_awaiting_answer(&mut self, is_awaiting: bool) {
        self.idle.awaits_answer = is_awaiting && !self.paths.is_server();
    }

    /// Client: says whether data waits that is worth little once it is late. In an outage the session then
    /// sends a bare packet every 400 ms, in place of its data every 2 s, and so finds the end sooner. Bulk data then waits its turn.
    pub fn set_urgent(&mut self, is_urgent: bool) {
        if let Some(paths) = self.paths.client() {
            self.idle.is_urgent = is_urgent;
            paths.urgent_until = is_urgent.then(|| paths.urgent_until.unwrap_or(Time::ZERO));
        }
    }

    /// Server: says that the client stops each one-way stream that begins with this byte, as one of HTTP/3 does
    /// for a reserved type. Such streams then take the place of the challenges that keep a stock client
    /// probing if it moves in a download. Chromium forgets its responses to those.
    #[cfg(feature = "server")]
    pub fn nudge_by_streams(&mut self, stream_type: u8) {
        if let Some(paths) = self.paths.server().filter(|_| !self.homing) {
            paths.nudges.get_or_insert_default().stream_type = Some(stream_type);
        }
    }

    /// Server: opens such a stream if one is due, and finishes the last, which the client may not have stopped.
    #[cfg(feature = "server")]
    pub(super) fn nudge(&mut self, now: Time) {
        let Some(nudges) = self.paths.server().and_then(|it| it.nudges.as_mut()) else {
            return;
        };
        let is_flowing = self.recovery.in_flight() > 0;
        let due = is_flowing
            .then(|| nudges.take_stream(now, self.recovery.rtt()))
            .flatten();
        let last = nudges.stream.take_if(|_| due.is_some() || !is_flowing);
        last.inspect(|&it| _ = self.finish(it));
        if let Some(stream_type) = due
            && let Some(stream) = self.open(crate::Dir::Uni)
        {
            self.set_priority(stream, 1);
            _ = self.write(stream, &[stream_type]);
            let nudges = self.paths.server().and_then(|it| it.nudges.as_mut());
            nudges.into_iter().for_each(|it| it.stream = Some(stream));
        }
    }

    /// Asks the peer for an acknowledgement.
    pub(crate) fn ping(&mut self) {
        self.ping_owed |= self.confirmed;
        if let Some(paths) = self.paths.client() {
            paths.hasten();
        }
    }

    pub(crate) fn least_rtt(&self) -> Duration {
        self.recovery.least_rtt()
    }

    #[cfg(test)]
    pub(crate) fn last_answer(&self) -> Time {
        let paths = self.paths.as_client();
        paths.map_or(Time::ZERO, ClientPaths::last_answer)
    }

    /// Client: tells the list what the active port has carried, if it is answered.
    pub(crate) fn report_to(&self, now: Time, ways: &mut Ways) {
        let paths = self.paths.as_client().filter(|_| self.closing.is_none());
        let Some((paths, (path, port))) = paths.zip(self.answered_port()) else {
            return;
        };
        // A fading radio loses packets too, but it also delays them.
        let least_rtt = self.recovery.least_rtt();
        let is_steady = self.recovery.rtt() <= least_rtt * 3 / 2 + STEADY_MARGIN;
        let is_busy = self.fleet_load(now) > Load::Normal;
        if is_busy {
            ways.budget.be_wary(now);
        }
        let reading = Reading {
            path,
            port,
            upload: &paths.meter,
            packets_expected: self.data.received.expected(),
            least_rtt,
            time_of_full_packet: self.recovery.time_of_full_packet(),
            is_narrow: !is_busy && paths.is_narrow(),
            is_busy,
            is_steady,
            has_bad_radio: self.recovery.has_bad_radio(),
        };
        ways.on_carried(now, &reading);
    }

    /// How much longer an answer takes on a very slow link, behind two full packets.
    pub(super) fn slow_packets_wait(&self) -> Duration {
        let each = self.recovery.time_of_full_packet();
        2 * each
            .filter(|&it| it >= VERY_SLOW_PACKET)
            .unwrap_or_default()
    }

    /// Client: whether a last search for the server has left no ID for another port.
    pub(crate) fn has_spent_all_ids(&self) -> bool {
        self.peer_ids.is_reserve_spent && self.peer_ids.spare() == 0
    }

    /// Client: challenges once from this port. Returns false if it cannot.
    pub(crate) fn check_by(&mut self, now: Time, (path, local): (Path, u32)) -> bool {
        let checks = self.with_client_paths(now, |it, context| it.check_by(path, local, context))
            == Some(true);
        // A session with no other way runs on this one from now on.
        if checks && self.active_port().is_none() {
            self.review_paths(now);
        }
        checks
    }

    /// Client: challenges from a few more ports of a path, or from many if it is the last search.
    pub(crate) fn check_ports(&mut self, now: Time, search: (Path, Option<u8>), ways: &mut Ways) {
        self.with_client_paths(now, |it, context| it.check_ports(search, ways, context));
    }

    /// Client: the doubt about this session's backend that a datagram with this end is, if any.
    pub(crate) fn take_doubt(&mut self, now: Time, end: &DoubtEnd) -> Option<Doubt> {
        let doubt = (self.peer_ids.read_doubt(end)).filter(|_| self.closing.is_none())?;
        self.with_client_paths(now, ClientPaths::on_doubt);
        self.review_paths(now);
        Some(doubt)
    }

    /// Client: a balancer has said that it cannot reach the backend, which has not answered since.
    pub fn is_doubted(&self) -> bool {
        let paths = self.paths.as_client();
        paths.and_then(ClientPaths::wait_in_doubt).is_some()
    }

    /// Client: once it has searched for another balancer, a silent session sends only the checks
    /// that it is asked for, until its server is heard or its successor ends.
    pub(crate) fn set_superseded(&mut self, now: Time, has_successor: bool) {
        if let Some(paths) = self.paths.client()
            && (!has_successor || paths.has_searched(now))
        {
            paths.set_superseded(has_successor);
        }
    }

    /// Client: a handshake that has not begun asks for a Retry, so that it costs the server no
    /// state and no signature unless it goes on.
    pub(crate) fn ask_for_retry(&mut self) {
        if let Some(handshake) = &mut self.handshake {
            handshake.token = RETRY_REQUEST.to_vec();
        }
    }

    /// The fleet is full, so this end sends less: a late answer probably waits in a queue.
    pub(crate) fn is_crowded(&self, now: Time) -> bool {
        self.fleet_load(now) == Load::Full
    }

    /// Client: remembers the challenge, if any, in the packet that was just sealed.
    pub(super) fn note_challenge(&mut self, now: Time, probe: &PathFrames) {
        if probe.challenge.is_some() {
            let number = self.data.sent.next_number - 1;
            if let Some(paths) = self.paths.client() {
                paths.on_challenge_sent(now, number);
            }
        }
    }

    /// Homing's server pings only when its packets go unacknowledged, which a client that has
    /// nothing to send would not otherwise notice. A client pings if its handshake goes unconfirmed.
    pub(super) fn on_ping(&mut self, now: Time) {
        if self.homing && self.handshake_done == Some(Delivery::InFlight) {
            self.owe_probes(now, Space::Data, usize::MAX);
        }
        let load = self.fleet_load(now);
        let is_sign_of_loss =
            self.homing && self.confirmed && load < Load::Full && !self.paths.is_reliable();
        if let Some(paths) = self.paths.client().filter(|_| is_sign_of_loss) {
            paths.signs.has_ping = true;
            self.ping_owed |= load == Load::Normal && paths.search_at_once(now);
        }
    }

    /// Server: whether this is a client's follow-up of a packet that never came. It is acknowledged in
    /// that one's place, since it may be all that a full node lets through. It holds only padding, so
    /// no acknowledgement can draw another. See `journal/bugs/overload-outlasts-its-cause.md`.
    #[cfg(feature = "server")]
    pub(super) fn follows_up_a_loss(&self, number: u64, payload: &[u8]) -> bool {
        let is_after_gap = number > self.data.received.expected();
        is_after_gap && self.homing && self.paths.is_server() && payload.iter().all(|&it| it == 0)
    }

    pub(super) fn read_load_in_challenge(&mut self, now: Time, data: u64) {
        if self.load.is_understood && !self.paths.is_server() {
            match data & FLEET_IS_FULL {
                0 => self.load.on_not_full(),
                _ => self.load.set(now, Load::Full),
            }
        }
    }

    /// A server's later probes give up no frame, and are full themselves if data waits to be sent.
    fn has_probed_in_full(&self) -> bool {
        let log = &self.data.sent;
        self.paths.is_server()
            && log.probes_owed > 0
            && (log.packets.iter().last()).is_some_and(|packet| packet.size >= FULL_FRAME)
    }

    /// A path that loses every full packet is as good as dead, though small ones pass.
    pub(super) fn note_full_packets(&mut self, now: Time, settled: &Settled) {
        // Several small frames fill a packet too. A false suspicion costs one padded challenge.
        let mut lost = 0;
        for (frame, fate) in settled.iter() {
            match (*frame, *fate) {
                (SentFrame::Stream { len, .. }, Fate::Lost) => lost += usize::from(len),
                (SentFrame::Stream { len, .. }, _) if len >= FULL_FRAME => {
                    return self.paths.on_full_packet(now, true);
                }
                _ => {}
            }
        }
        let is_lost =
            lost >= FULL_FRAME.into() || (settled.is_empty() && self.has_probed_in_full());
        // A full fleet sheds large packets first.
        if is_lost && !self.is_crowded(now) {
            self.paths.on_full_packet(now, false);
        }
    }
}
