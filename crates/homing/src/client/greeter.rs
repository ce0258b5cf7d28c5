//! Lets an application's first words leave with the handshake's last flight, which saves a round trip.

use std::sync::Arc;

use homing_quic::dialer::SessionNumber;
use homing_quic::{Connection, Dialer};

use super::Client;
use super::phone::Phone;
use crate::hub::Hub;

/// See [`Client::greet_with`]. Dropping it [leaves](crate::Session::leave) the last session that it greeted.
pub struct Greeter {
    hub: Arc<Hub<Phone>>,
    number: u64,
}

/// Only the oldest is called.
#[derive(Default)]
pub(super) struct Greeters(Vec<Entry>);

struct Entry {
    number: u64,
    greet: Box<dyn FnMut(&mut Connection) + Send>,
    greeted: Option<SessionNumber>,
}

impl Client {
    /// While the client has no session, calls `greet` as each handshake's last flight is about to
    /// leave. It may open streams and write, and must neither block nor call the client. That
    /// handshake can still fail.
    pub fn greet_with(&self, greet: impl FnMut(&mut Connection) + Send + 'static) -> Greeter {
        let hub = self.0.hub.clone();
        let entries = &mut self.0.hub.state.lock().core.greeters.0;
        let number = entries.last().map_or(0, |it| it.number + 1);
        entries.push(Entry {
            number,
            greet: Box::new(greet),
            greeted: None,
        });
        Greeter { hub, number }
    }
}

impl Greeters {
    pub fn greet(&mut self, dialer: &mut Dialer) {
        let Some(entry) = self.0.first_mut().filter(|_| dialer.current().is_none()) else {
            return;
        };
        let early = dialer
            .connections()
            .find_map(|(number, it)| it.may_speak_early().then_some(number));
        if let Some(connection) = early.and_then(|number| dialer.session_mut(number)) {
            (entry.greet)(connection);
            entry.greeted = early;
        }
    }
}

impl Drop for Greeter {
    fn drop(&mut self) {
        let (mut state, now) = (self.hub.state.lock(), self.hub.clock.now());
        let entry = (state.core.greeters.0)
            .extract_if(.., |it| it.number == self.number)
            .next();
        if let Some(session) = entry.and_then(|it| it.greeted) {
            state.leave(now, session.0);
        }
    }
}
