//! What a node's process does around its production core, without the sockets.

use std::collections::BTreeSet;
use std::net::{SocketAddr, SocketAddrV4};
use std::sync::Arc;

use homing_courier::protocol::{BackendSession, Config, Fault};
use homing_fleet::round::{Round, SEND_BATCH, Step};
use homing_fleet::{Action, Balancer, Event, Forwarder, MAX_DATAGRAM, Secrets, State, Worker};
use homing_quic::{Connection, Listener, SessionId, Time};
use homing_route::tunnel::HEADER_LEN;
use rustc_hash::FxHashMap;

use super::bridge::BridgeProcess;
use super::depot::{Photo, Tray};
use super::pieces::Pieces;
use super::processor::{Processor, Work};
use crate::scenario::Cpu;
use crate::world::FromBridge;

/// What a process does to the outside.
pub(super) enum Output {
    ToNode(SocketAddr, Vec<u8>),
    /// From this public address, to that phone.
    ToPhone(SocketAddr, SocketAddr, Vec<u8>),
    ByBridge(SocketAddrV4, FromBridge),
    /// The application was told of a session at this address.
    Saw(SocketAddr),
    Stored(Vec<u8>),
    /// A photo was written to the fleet's store.
    Photo(Photo),
    Logged(Event),
}

pub(super) enum Process {
    Balancer(Box<BalancerProcess>),
    Backend(Box<BackendProcess>),
    Bridge(Box<BridgeProcess>),
}

pub(super) struct BalancerProcess {
    pub control: Balancer,
    pub forwarder: Forwarder,
    pub notices: homing_fleet::Notices,
}

pub(super) struct BackendProcess {
    pub worker: Worker,
    processor: Processor,
    round: Round,
    /// The application has acted since the last send.
    is_dirty: bool,
    config: Config,
    sessions: FxHashMap<SessionId, Courier>,
    timers: BTreeSet<(u64, SessionId)>,
}

struct Courier {
    session: BackendSession,
    tray: Tray,
    deadline_us: Option<u64>,
}

impl Process {
    /// Takes a datagram at the node's address in the fleet.
    pub fn receive(
        &mut self,
        now: Time,
        from: SocketAddr,
        mut datagram: Vec<u8>,
        out: &mut Vec<Output>,
    ) {
        match self {
            Self::Backend(backend) => backend.processor.arrive(now, from, datagram),
            Self::Bridge(bridge) => bridge.receive(now, from, &datagram, out),
            Self::Balancer(balancer) => {
                match balancer.forwarder.fleet_packet(now, from, &mut datagram) {
                    Action::Control => balancer.control.handle_datagram(now, from, &datagram),
                    action => out.extend(carry_out(action, datagram)),
                }
            }
        }
    }

    pub fn port_closed(
        &mut self,
        now: Time,
        address: SocketAddr,
        quote: &[u8],
        out: &mut Vec<Output>,
    ) {
        if let Self::Balancer(balancer) = self {
            balancer.forwarder.came_back(now, quote);
            balancer.release(now, out);
            balancer.control.port_closed(now, address);
        }
    }

    pub fn drain(&mut self, now: Time, grace: std::time::Duration) {
        match self {
            Self::Balancer(balancer) => balancer.control.drain(now, grace),
            Self::Backend(backend) => backend.worker.drain(now, grace),
            Self::Bridge(bridge) => bridge.control.drain(now, grace),
        }
    }

    /// As on SIGHUP. False if it refuses the file.
    pub fn reload(&mut self, now: Time, secrets: Secrets) -> bool {
        let report = match self {
            Self::Balancer(balancer) => balancer.control.report(),
            Self::Backend(backend) => backend.worker.report(),
            Self::Bridge(bridge) => bridge.control.report(now),
        };
        if secrets.can_replace(report.secrets).is_err() {
            return false;
        }
        match self {
            Self::Balancer(balancer) => balancer.control.set_secrets(now, secrets),
            Self::Backend(backend) => backend.worker.set_secrets(now, secrets),
            Self::Bridge(bridge) => bridge.control.set_secrets(secrets),
        }
        true
    }

    pub fn state(&self) -> State {
        match self {
            Self::Balancer(balancer) => balancer.control.state(),
            Self::Backend(backend) => backend.worker.state(),
            Self::Bridge(bridge) => bridge.control.state(),
        }
    }

    /// Does all that is due, and says when more will be.
    pub fn run(&mut self, now: Time, pieces: &Pieces, out: &mut Vec<Output>) -> Time {
        match self {
            Self::Balancer(balancer) => balancer.run(now, out),
            Self::Backend(backend) => backend.run(now, pieces, out),
            Self::Bridge(bridge) => bridge.run(now, out),
        }
    }
}

/// What a balancer sends when it has decided on a packet.
pub(super) fn carry_out(action: Action, buffer: Vec<u8>) -> Option<Output> {
    match action {
        Action::ToFleet { to } | Action::Doubted { to } | Action::Probe { to } => {
            Some(Output::ToNode(to, buffer))
        }
        Action::ToPhone {
            client,
            public,
            len,
            ..
        } => Some(Output::ToPhone(
            public,
            client,
            buffer[HEADER_LEN..][..len].to_vec(),
        )),
        Action::ToBridge { to, len } => Some(Output::ToNode(to, buffer[..len].to_vec())),
        Action::Control | Action::Held | Action::Watch(_) | Action::Drop(_) => None,
    }
}

impl BalancerProcess {
    fn release(&mut self, now: Time, out: &mut Vec<Output>) {
        let released = self.forwarder.release(now).into_iter();
        out.extend(released.filter_map(|(action, buffer)| carry_out(action, buffer)));
    }

    fn run(&mut self, now: Time, out: &mut Vec<Output>) -> Time {
        let Self {
            control, forwarder, ..
        } = self;
        if now >= control.next_timeout() {
            if let Some(sightings) = forwarder.take_sightings() {
                control.absorb(now, sightings);
            }
            control.handle_timeout(now);
        }
        if !Arc::ptr_eq(control.view(), forwarder.view()) {
            forwarder.set_view(control.view().clone());
            self.release(now, out);
        }
        let control = &mut self.control;
        while let Some((to, datagram)) = control.poll_transmit() {
            out.push(Output::ToNode(to, datagram));
        }
        out.extend(std::iter::from_fn(|| control.poll_event()).map(Output::Logged));
        out.extend(control.take_stored().map(Output::Stored));
        control.next_timeout()
    }
}

impl BackendProcess {
    pub fn new(mut worker: Worker, config: Config, cpu: Option<Cpu>) -> Self {
        worker.listener_mut().put_sessions_first();
        Self {
            worker,
            processor: Processor::new(cpu),
            round: Round::default(),
            is_dirty: false,
            config,
            sessions: FxHashMap::default(),
            timers: BTreeSet::new(),
        }
    }

    /// Takes the steps of the worker's loop that begin now.
    fn run(&mut self, now: Time, pieces: &Pieces, out: &mut Vec<Output>) -> Time {
        while self.processor.free_at() <= now {
            match self.round.next(now, self.processor.inlet()) {
                Step::KeepInTouch => {
                    self.worker.handle_fleet_timeout(now);
                    let mut buffer = [0; MAX_DATAGRAM];
                    while let Some(it) = self.worker.poll_fleet_transmit(&mut buffer) {
                        out.push(Output::ToNode(it.to, buffer[..it.len].to_vec()));
                    }
                }
                Step::Receive => self.receive(now, pieces, out),
                Step::Send => self.send(now, pieces, out),
                Step::Yield => {}
                Step::Rest if self.is_dirty => {}
                Step::Rest => {
                    self.worker.listener_mut().on_rest();
                    let application = self.timers.first().map(|it| Time::from_micros(it.0));
                    return application
                        .unwrap_or(Time::NEVER)
                        .min(self.round.deadline());
                }
            }
        }
        self.processor.free_at()
    }

    fn receive(&mut self, now: Time, pieces: &Pieces, out: &mut Vec<Output>) {
        let (mut turn, wait) = self.processor.read(now);
        self.worker.listener_mut().begin_turn(now, wait);
        let unread = self.unread();
        let touched = self.worker.listener().touched().len();
        self.worker.set_own_wait(wait + self.round.last_length());
        let batch = turn.iter_mut().map(|(from, bytes)| (*from, &mut bytes[..]));
        self.round
            .on_received(self.worker.receive_batch(now, batch));
        let opened = turn.len().saturating_sub((self.unread() - unread) as usize);
        let bytes: usize = turn.iter().map(|it| it.1.len()).sum();
        self.processor.charge(now, Work::Opened, opened);
        (self.processor).charge(now, Work::Byte, bytes * opened / turn.len().max(1));
        if self.round.deadline() <= now {
            self.worker.handle_timeout(now);
        }
        while let Some(&(due_us, id)) = self.timers.first()
            && due_us <= now.as_micros()
        {
            self.timers.pop_first();
            self.serve(now, id, |Courier { session, .. }, connection, config| {
                session.handle_timeout(connection, config, now.as_micros())
            });
        }
        self.dispatch(now, pieces, out);
        let touched = self.worker.listener().touched().len() - touched;
        self.processor.charge(now, Work::Session, touched);
    }

    /// The datagrams that the worker has dropped without opening them.
    fn unread(&self) -> u64 {
        let refusals = self.worker.listener().stats().overload.refusals;
        refusals.unread + refusals.uploads + refusals.newcomers
    }

    fn send(&mut self, now: Time, pieces: &Pieces, out: &mut Vec<Output>) {
        let (processor, listener) = (&mut self.processor, self.worker.listener_mut());
        let (mut begun, inlet) = (listener.stats().handshakes_in_progress, processor.inlet());
        let mut clock = |listener: &Listener<_>| {
            let before = std::mem::replace(&mut begun, listener.stats().handshakes_in_progress);
            processor.charge(now, Work::Handshake, begun.saturating_sub(before) as usize);
            processor.free_at()
        };
        let waiting = Round::admit_waiting(listener, now, inlet, &mut clock);
        clock(listener);
        let (mut buffer, mut sent) = ([0; MAX_DATAGRAM], 0);
        while sent < SEND_BATCH
            && let Some(transmit) = self.worker.poll_transmit(now, &mut buffer)
        {
            out.push(Output::ToNode(transmit.to, buffer[..transmit.len].to_vec()));
            self.processor.charge(now, Work::Byte, transmit.len);
            sent += 1;
        }
        self.processor.charge(now, Work::Call, sent.min(1));
        self.processor.charge(now, Work::Sent, sent);
        let has_more = waiting || sent == SEND_BATCH;
        let deadline = if has_more {
            now
        } else {
            self.worker.next_timeout()
        };
        self.round.on_sent(deadline, sent == SEND_BATCH);
        self.is_dirty = self.dispatch(now, pieces, out);
        out.extend(std::iter::from_fn(|| self.worker.poll_event()).map(Output::Logged));
        out.extend(self.worker.take_stored().map(Output::Stored));
    }

    /// Runs the application on the sessions' events, and says whether there were any.
    fn dispatch(&mut self, now: Time, pieces: &Pieces, out: &mut Vec<Output>) -> bool {
        let (mut events, before) = (0, out.len());
        while let Some((id, event)) = self.worker.listener_mut().poll_event() {
            self.handle_event(now, id, event, pieces, out);
            events += 1;
        }
        self.processor.charge(now, Work::Event, events);
        for output in &out[before..] {
            if let Output::Photo(photo) = output {
                self.processor.charge(now, Work::Stored, photo.len as usize);
            }
        }
        events > 0
    }

    fn handle_event(
        &mut self,
        now: Time,
        id: SessionId,
        event: homing_quic::Event,
        pieces: &Pieces,
        out: &mut Vec<Output>,
    ) {
        use homing_quic::Event::{Closed, Connected, Path};
        if matches!(event, Connected | Path(_))
            && let Some(connection) = self.worker.listener().session(id)
        {
            out.push(Output::Saw(connection.route().peer()));
        }
        if event == Connected {
            let session = BackendSession::new(now.as_micros());
            self.sessions.insert(
                id,
                Courier {
                    session,
                    tray: Tray::default(),
                    deadline_us: None,
                },
            );
        }
        self.serve(
            now,
            id,
            |Courier { session, tray, .. }, connection, config| {
                let outcome =
                    session.handle_event(connection, tray, config, event, now.as_micros());
                let stored = tray.store(session, connection, pieces, now.as_micros());
                out.extend(stored.into_iter().map(Output::Photo));
                outcome
            },
        );
        if event == Closed {
            if let Some(Courier {
                deadline_us: Some(due_us),
                ..
            }) = self.sessions.remove(&id)
            {
                self.timers.remove(&(due_us, id));
            }
            self.worker.listener_mut().release(now, id);
        }
    }

    fn serve(
        &mut self,
        now: Time,
        id: SessionId,
        act: impl FnOnce(&mut Courier, &mut Connection, &Config) -> Result<(), Fault>,
    ) {
        let (Some(courier), Some(connection)) = (
            self.sessions.get_mut(&id),
            self.worker.listener_mut().session_mut(id),
        ) else {
            return;
        };
        if let Some(due_us) = courier.deadline_us.take() {
            self.timers.remove(&(due_us, id));
        }
        match act(courier, connection, &self.config) {
            Ok(()) => courier.deadline_us = courier.session.deadline_us(),
            Err(fault) => connection.close(now, fault.code(), &fault.to_string()),
        }
        self.timers
            .extend(courier.deadline_us.map(|due_us| (due_us, id)));
    }
}
