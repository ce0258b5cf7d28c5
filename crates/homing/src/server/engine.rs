//! A worker's I/O-free core: a fleet's worker, or a listener on its own.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use homing_fleet::worker::DRAINED;
use homing_fleet::{State, Worker};
use homing_quic::{
    Addressees, Ecn, IdIssuer, Listener, LocalIssuer, Received, Route, ServerConfig, SessionId,
    Time,
};
use homing_udp::{Envelope, Passage};

use super::runs::Runs;
use super::sockets::Sockets;
use crate::clock::random_seed;

const TUNNEL_HEADER: usize = homing_fleet::MAX_DATAGRAM - homing_quic::MAX_DATAGRAM;
/// How often a draining server looks for sessions that are new or idle.
const DRAIN_STEP: Duration = Duration::from_millis(50);

pub(super) enum Engine {
    Alone(Box<Alone>),
    Member(Box<Worker>),
}

/// The two listeners differ in their type of issuer, so a closure will not do.
macro_rules! with_listener {
    (&mut $engine:expr, $listener:ident => $body:expr) => {
        with_listener!(@ &mut $engine, listener_mut, $listener => $body)
    };
    (&$engine:expr, $listener:ident => $body:expr) => {
        with_listener!(@ &$engine, listener, $listener => $body)
    };
    (@ $engine:expr, $get:ident, $listener:ident => $body:expr) => {
        match $engine {
            $crate::server::engine::Engine::Alone(alone) => {
                let $listener = alone.$get();
                $body
            }
            $crate::server::engine::Engine::Member(worker) => {
                let $listener = worker.$get();
                $body
            }
        }
    };
}
pub(super) use with_listener;

pub(super) struct Alone {
    listener: Listener<LocalIssuer>,
    /// On a wildcard socket, the addresses that clients have sent to, indexed by `Route::local`.
    /// A reply must leave from the same one.
    sources: Option<Vec<IpAddr>>,
    state: State,
    drain_step: Time,
    drain_deadline: Time,
}

impl Engine {
    pub fn alone(now: Time, config: ServerConfig, address: SocketAddr) -> Self {
        let issuer = LocalIssuer::new(random_seed());
        Self::Alone(Box::new(Alone {
            listener: Listener::new(now, config, issuer, random_seed()),
            sources: address.ip().is_unspecified().then(Vec::new),
            state: State::Ready,
            drain_step: Time::NEVER,
            drain_deadline: Time::NEVER,
        }))
    }

    /// What comes before the QUIC packet in a datagram.
    pub fn header_len(&self) -> usize {
        match self {
            Self::Alone(_) => 0,
            Self::Member(_) => TUNNEL_HEADER,
        }
    }

    /// See `Listener::look_ahead`.
    pub fn look_ahead(&self, runs: &Runs<'_>) -> Addressees {
        let header_len = self.header_len();
        let packets = runs.firsts().filter_map(|first| first.get(header_len..));
        with_listener!(&*self, it => it.look_ahead(packets))
    }

    pub fn receive(&mut self, now: Time, passage: &Passage, run: &mut [&mut [u8]]) {
        match self {
            Self::Alone(alone) => alone.receive(now, passage, run),
            Self::Member(worker) => worker.receive_run(now, passage.from, run),
        }
    }

    /// Queues one datagram. False if there was none.
    pub fn transmit(&mut self, now: Time, sockets: &mut Sockets) -> bool {
        match self {
            Self::Alone(alone) => {
                let Some(transmit) = alone.listener.poll_transmit(now, sockets.space()) else {
                    return false;
                };
                let Route { remote, local } = transmit.route;
                let from = alone.sources.as_ref().map(|ips| ips[local as usize]);
                let envelope = Envelope {
                    from,
                    ..Envelope::to(remote)
                };
                sockets.commit(envelope, transmit.len);
            }
            Self::Member(worker) => {
                let Some(transmit) = worker.poll_transmit(now, sockets.space()) else {
                    return false;
                };
                match transmit.source {
                    None => sockets.commit(Envelope::to(transmit.to), transmit.len),
                    Some(source) => sockets.commit_direct(source, transmit.to, transmit.len),
                }
            }
        }
        true
    }

    /// Queues the heartbeats and signs of life that are due, and nothing for a phone.
    pub fn keep_in_touch(&mut self, now: Time, sockets: &mut Sockets) {
        let Self::Member(worker) = self else { return };
        worker.handle_fleet_timeout(now);
        while let Some(transmit) = worker.poll_fleet_transmit(sockets.space()) {
            sockets.commit(Envelope::to(transmit.to), transmit.len);
        }
    }

    pub fn next_timeout(&self) -> Time {
        match self {
            Self::Alone(alone) => {
                let sessions = alone.listener.next_timeout().unwrap_or(Time::NEVER);
                sessions.min(alone.drain_step)
            }
            Self::Member(worker) => worker.next_timeout(),
        }
    }

    pub fn handle_timeout(&mut self, now: Time) {
        match self {
            Self::Alone(alone) => {
                alone.listener.handle_timeout(now);
                if alone.drain_step <= now {
                    alone.step_drain(now);
                }
            }
            Self::Member(worker) => worker.handle_timeout(now),
        }
    }

    pub fn state(&self) -> State {
        match self {
            Self::Alone(alone) => alone.state,
            Self::Member(worker) => worker.state(),
        }
    }

    pub fn set_config(&mut self, config: ServerConfig) {
        match self {
            Self::Alone(alone) => alone.listener.set_config(config),
            Self::Member(worker) => worker.set_server_config(config),
        }
    }

    pub fn drain(&mut self, now: Time, grace: Duration) {
        match self {
            Self::Alone(alone) if alone.state == State::Stopped => {}
            Self::Alone(alone) => {
                alone.listener.set_accepting(false);
                alone.state = State::Draining;
                alone.drain_step = now;
                alone.drain_deadline = alone.drain_deadline.min(now + grace);
            }
            Self::Member(worker) => worker.drain(now, grace),
        }
    }
}

impl Alone {
    /// All of 127/8 is local, and anyone on the machine can send to it.
    const MAX_SOURCES: usize = 256;

    pub fn listener(&self) -> &Listener<LocalIssuer> {
        &self.listener
    }

    pub fn listener_mut(&mut self) -> &mut Listener<LocalIssuer> {
        &mut self.listener
    }

    fn receive(&mut self, now: Time, passage: &Passage, run: &mut [&mut [u8]]) {
        let Some(local) = self.source_index(passage.to.ip()) else {
            return;
        };
        let route = Route {
            remote: passage.from,
            local,
        };
        let ecn = Ecn::from_bits(passage.ecn);
        if !self.listener.receive_run(now, route, ecn, run) {
            for datagram in run {
                let _: Received = self.listener.receive(now, route, ecn, datagram);
            }
        }
    }

    fn source_index(&mut self, ip: IpAddr) -> Option<u32> {
        let Some(sources) = &mut self.sources else {
            return Some(0);
        };
        let index = sources.iter().position(|&source| source == ip).or_else(|| {
            (sources.len() < Self::MAX_SOURCES).then(|| {
                sources.push(ip);
                sources.len() - 1
            })
        });
        index.map(|index| index as u32)
    }

    /// With no other backend to spare, all sessions are asked at once.
    fn step_drain(&mut self, now: Time) {
        let open = open_sessions(&self.listener);
        let over = now >= self.drain_deadline;
        if over || (open.is_empty() && self.listener.stats().handshakes_in_progress == 0) {
            self.state = State::Stopped;
        }
        self.drain_step = self.drain_deadline.min(now + DRAIN_STEP);
        for id in open {
            if let Some(session) = self.listener.session_mut(id) {
                session.ask_to_move();
                if over || session.open_streams() == 0 {
                    session.close(now, DRAINED, "the server is stopping");
                }
            }
        }
    }
}

fn open_sessions(listener: &Listener<impl IdIssuer>) -> Vec<SessionId> {
    let sessions = listener.sessions();
    let open = sessions.filter(|(_, session)| session.close_reason().is_none());
    open.map(|(id, _)| id).collect()
}
