//! The hello, which goes with the handshake's last flight if the token is known by then.

use std::sync::Arc;

use homing::quic::Connection;
use homing::{Client, ConnectionId, Greeter, Session};
use parking_lot::Mutex;

use crate::Origin;
use crate::protocol::PhoneSession;

pub(super) struct Hello {
    /// The client's own lock is never taken under this one.
    state: Arc<Mutex<State>>,
    _greeter: Greeter,
}

struct State {
    origin: Origin,
    token: Option<String>,
    early: Option<(ConnectionId, Greeted)>,
}

/// A session's protocol, and the token in its hello.
type Greeted = (PhoneSession, String);

impl Hello {
    pub fn new(client: &Client, instance: u64) -> Self {
        let origin = Origin {
            instance,
            session: 0,
        };
        let state = Arc::new(Mutex::new(State {
            origin,
            token: None,
            early: None,
        }));
        Self {
            state: state.clone(),
            _greeter: client.greet_with(move |connection| {
                let mut state = state.lock();
                state.early = state
                    .greet(connection)
                    .map(|it| (connection.first_id(), it));
            }),
        }
    }

    pub fn set_token(&self, token: Option<&str>) {
        let held = &mut self.state.lock().token;
        if held.as_deref() != token {
            *held = token.map(str::to_owned);
        }
    }

    /// Greets a session, unless that is done. Gives `None` if it is another courier's, or there is no token.
    pub fn greet(&self, session: &Session) -> Option<Greeted> {
        session.with_connection(|connection| {
            let mut state = self.state.lock();
            let early = state.early.take_if(|(id, _)| *id == connection.first_id());
            early.map(|(_, it)| it).or_else(|| state.greet(connection))
        })
    }
}

impl State {
    fn greet(&mut self, connection: &mut Connection) -> Option<Greeted> {
        let token = self.token.clone()?;
        let protocol = PhoneSession::greet(connection, &mut self.origin, &token, None);
        Some((protocol.ok()?, token))
    }
}
