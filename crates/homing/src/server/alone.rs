//! A listener with no fleet, which phones reach directly.

use std::net::SocketAddr;
use std::time::Duration;

use homing_fleet::State;
use homing_fleet::worker::DRAINED;
use homing_quic::{Ecn, Listener, LocalIssuer, Route, ServerConfig, Time, for_each_run};
use homing_udp::{Envelope, Passage};

use super::sockets::Sockets;
use super::sources::Sources;
use crate::clock::random_seed;

/// How often a draining server looks for sessions that are new or idle.
const DRAIN_STEP: Duration = Duration::from_millis(50);

pub(super) struct Alone {
    pub listener: Listener<LocalIssuer>,
    pub state: State,
    /// Only a wildcard socket needs them.
    sources: Option<Sources>,
    drain_step: Time,
    drain_deadline: Time,
}

impl Alone {
    pub fn new(now: Time, config: ServerConfig, address: SocketAddr) -> Self {
        let issuer = LocalIssuer::new(random_seed());
        Self {
            listener: Listener::new(now, config, issuer, random_seed()),
            state: State::Ready,
            sources: address.ip().is_unspecified().then(Sources::default),
            drain_step: Time::NEVER,
            drain_deadline: Time::NEVER,
        }
    }

    pub fn receive_batch<'a>(
        &mut self,
        now: Time,
        batch: impl Iterator<Item = (&'a Passage, &'a mut [u8])>,
    ) -> usize {
        for_each_run(batch, 0, |passage, run| {
            let in_use = || self.listener.sessions().map(|(_, it)| it.route().local);
            let sources = self.sources.as_mut();
            let route = Route {
                remote: passage.from,
                local: sources.map_or(0, |it| it.name(passage.to.ip(), in_use)),
            };
            (self.listener).receive_run(now, route, Ecn::from_bits(passage.ecn), run);
        })
    }

    /// Queues one datagram. False if there was none.
    pub fn transmit(&mut self, now: Time, sockets: &mut Sockets) -> bool {
        let Some(transmit) = self.listener.poll_transmit(now, sockets.space()) else {
            return false;
        };
        let Route { remote, local } = transmit.route;
        let envelope = Envelope {
            from: self.sources.as_ref().map(|it| it.address(local)),
            ..Envelope::to(remote)
        };
        sockets.commit(envelope, transmit.len);
        true
    }

    pub fn next_timeout(&self) -> Time {
        let sessions = self.listener.next_timeout().unwrap_or(Time::NEVER);
        sessions.min(self.drain_step)
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.listener.handle_timeout(now);
        if self.drain_step <= now {
            self.step_drain(now);
        }
    }

    pub fn drain(&mut self, now: Time, grace: Duration) {
        if self.state != State::Stopped {
            self.listener.set_accepting(false);
            (self.state, self.drain_step) = (State::Draining, now);
            self.drain_deadline = self.drain_deadline.min(now + grace);
        }
    }

    /// With no other backend to spare, all sessions are asked at once.
    fn step_drain(&mut self, now: Time) {
        let sessions = self.listener.sessions();
        let open = sessions.filter(|(_, session)| session.close_reason().is_none());
        let open: Vec<_> = open.map(|(id, _)| id).collect();
        let over = now >= self.drain_deadline;
        // A closed session counts too, until its handler has done with it.
        let is_held = self.listener.sessions().next().is_some();
        if over || !(is_held || self.listener.stats().handshakes_in_progress > 0) {
            self.state = State::Stopped;
        }
        self.drain_step = self.drain_deadline.min(now + DRAIN_STEP);
        for id in open {
            if let Some(session) = self.listener.session_mut(id) {
                // Another vendor's client cannot be asked, and would stay to the end.
                let is_awaited = session.ask_to_move() && !session.is_only_streams();
                if over || (!is_awaited && session.open_streams() == 0) {
                    session.close(now, DRAINED, "the server is stopping");
                }
            }
        }
    }
}
