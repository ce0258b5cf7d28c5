//! The sessions that are still open behind the newest.

use homing_quic::dialer::SessionNumber;
use homing_quic::{Connection, ConnectionId, Dialer};

use super::Client;

/// A session that a newer one has replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OlderSession {
    pub id: ConnectionId,
    /// Its backend does not answer. Its streams go on if that wakes, and end when the fleet gives it up.
    pub is_stalled: bool,
}

impl Client {
    /// The oldest is first. There are none while no newer session is open.
    pub fn older_sessions(&self) -> Vec<OlderSession> {
        let state = self.0.hub.state.lock();
        Vec::from_iter(older(&state.core.dialer).map(|(_, it)| OlderSession {
            id: it.first_id(),
            is_stalled: it.is_silent(),
        }))
    }

    /// Closes those that are stalled, so that their streams fail now. What those have not delivered is lost.
    pub fn close_stalled_sessions(&self) {
        self.act(|phone, now| {
            let stalled = older(&phone.dialer).filter(|(_, it)| it.is_silent());
            for number in Vec::from_iter(stalled.map(|it| it.0)) {
                if let Some(session) = phone.dialer.session_mut(number) {
                    session.close(now, 0, "");
                }
            }
        });
    }
}

fn older(dialer: &Dialer) -> impl Iterator<Item = (SessionNumber, &Connection)> {
    dialer.connections().filter(|(number, it)| {
        Some(*number) < dialer.current() && it.is_established() && it.close_reason().is_none()
    })
}
