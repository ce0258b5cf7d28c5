//! The client's share of the hub: its dialer and paths, and the events that come of them.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::task::Waker;

use homing_quic::dialer::{DialerEvent, SessionNumber};
use homing_quic::{CloseReason, Connection, Dialer, Event, Time};
use tokio::sync::broadcast;

use super::ClientEvent;
use super::greeter::Greeters;
use super::memory::NetworksFile;
use super::paths::PathSockets;
use crate::clock::SleepWatch;
use crate::hub::{Core, State};

/// With this many sessions unclaimed, the client takes no more until the application asks for one.
const MOST_UNCLAIMED: usize = 4;

pub(super) struct Phone {
    pub dialer: Dialer,
    pub paths: PathSockets,
    pub networks_file: Option<NetworksFile>,
    pub greeters: Greeters,
    pub events: broadcast::Sender<ClientEvent>,
    /// The newest session. The client counts as one of its handles.
    pub held: Option<u32>,
    /// Earlier sessions that the application does not hold, and that have something for it. The
    /// oldest is first, and each counts as a handle.
    pub unclaimed: VecDeque<u32>,
    /// Every `Client` is gone.
    pub abandoned: bool,
    /// The device has slept since the driver set its timer.
    pub timer_is_late: bool,
    sleep: SleepWatch,
}

impl Phone {
    pub fn new(now: Time, dialer: Dialer, paths: PathSockets) -> Self {
        Self {
            dialer,
            paths,
            networks_file: None,
            events: broadcast::Sender::new(16),
            greeters: Greeters::default(),
            held: None,
            unclaimed: VecDeque::new(),
            abandoned: false,
            timer_is_late: false,
            sleep: SleepWatch::new(now),
        }
    }

    /// Wakes the dialer if the device has slept, and says whether it has. This comes before
    /// anything else that the dialer is told, so that no expired session is trusted.
    pub fn notice_sleep(&mut self, now: Time) -> bool {
        let has_slept = self.sleep.has_slept(now);
        if has_slept {
            self.wake(now);
        }
        has_slept
    }

    pub fn wake(&mut self, now: Time) {
        self.timer_is_late = true;
        self.dialer.wake(now);
        self.paths.follow_routes(&mut self.dialer, now);
    }

    pub fn announce(&self, event: ClientEvent) {
        // Nobody need be listening.
        let _ = self.events.send(event);
    }
}

impl Core for Phone {
    fn connection(&self, key: u32) -> &Connection {
        let connection = self.dialer.session(SessionNumber(key));
        connection.expect("the session is not released")
    }

    fn connection_mut(&mut self, key: u32) -> &mut Connection {
        let connection = self.dialer.session_mut(SessionNumber(key));
        connection.expect("the session is not released")
    }

    fn release(&mut self, now: Time, key: u32) {
        self.dialer.release(now, SessionNumber(key));
    }

    fn leave(&mut self, now: Time, key: u32) {
        self.dialer.leave(now, SessionNumber(key));
    }

    fn takes_back(&mut self, key: u32) -> bool {
        let session = self.connection(key);
        let is_refused = matches!(
            session.close_reason(),
            Some(CloseReason::Application { code: 1.., .. })
        );
        let is_owed = !self.abandoned && (session.has_unaccepted() || is_refused);
        self.unclaimed.extend(is_owed.then_some(key));
        is_owed
    }

    fn peer_address(&self, key: u32) -> SocketAddr {
        let route = self.connection(key).route();
        self.paths.server_of(route.local).unwrap_or(route.remote)
    }

    fn ended(&mut self, key: u32, _: Time, _: Time) {
        let connection = self.connection(key);
        let reason = connection.close_reason().cloned();
        let reason = reason.unwrap_or(CloseReason::Local { code: 0 });
        self.announce(ClientEvent::Closed(connection.first_id(), reason));
    }
}

/// Makes `key` the session that the client holds, and lets go of the one before. If the application
/// is not attending to that one, the client takes it back rather than lose what the server has said.
fn hold(state: &mut State<Phone>, now: Time, key: Option<u32>) {
    let Some(former) = std::mem::replace(&mut state.core.held, key) else {
        return;
    };
    let entry = state.entry(former);
    entry.is_unattended = entry.handles == 1 + entry.bystanders + entry.stream_handles;
    let_go(state, now, former);
}

/// The last `Client` is gone.
pub(super) fn abandon(state: &mut State<Phone>, now: Time) {
    state.core.abandoned = true;
    state.core.dialer.stop_dialing(now);
    dismiss_witness(state, now);
    while let Some(key) = state.core.unclaimed.pop_front() {
        let_go(state, now, key);
    }
}

/// With no `Client` left, the newest session is held only while an older one's fate depends on it.
fn dismiss_witness(state: &mut State<Phone>, now: Time) {
    if state.core.abandoned && !state.core.dialer.needs_witness() {
        hold(state, now, None);
    }
}

fn let_go(state: &mut State<Phone>, now: Time, key: u32) {
    state.entry(key).handles -= 1;
    state.release_if_done(now, key);
}

pub(super) fn dispatch(state: &mut State<Phone>, now: Time, woken: &mut Vec<Waker>) {
    state.core.greeters.greet(&mut state.core.dialer);
    while let Some(event) = state.core.dialer.poll_event() {
        let (key, event) = match event {
            DialerEvent::Session(number, Event::Path(event)) => {
                match state.core.paths.translate(event) {
                    Some(event) => (number.0, Event::Path(event)),
                    None => continue,
                }
            }
            DialerEvent::Session(number, event) => (number.0, event),
            DialerEvent::DialFailed(reason) => {
                state.core.paths.dial_failed(&state.core.dialer, &reason);
                state.core.announce(ClientEvent::DialFailed(reason));
                continue;
            }
        };
        let phone = &mut state.core;
        let id = || phone.connection(key).first_id();
        match event {
            Event::Connected if phone.unclaimed.len() >= MOST_UNCLAIMED => {
                phone.release(now, key);
            }
            Event::Connected => {
                phone.announce(ClientEvent::Connected(id()));
                phone.paths.connected();
                state.admit(now, key);
                hold(state, now, Some(key));
                continue;
            }
            Event::Draining if phone.abandoned => phone.dialer.stop_dialing(now),
            Event::Draining => phone.announce(ClientEvent::Draining(id())),
            Event::Path(path) if phone.held == Some(key) => phone.announce(ClientEvent::Path(path)),
            _ => {}
        }
        state.deliver(now, key, event, woken);
        if event == Event::Closed && state.core.held == Some(key) {
            hold(state, now, None);
        }
    }
    dismiss_witness(state, now);
}
