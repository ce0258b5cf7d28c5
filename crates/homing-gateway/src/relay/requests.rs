//! Runs a [`Rewriter`] between the two directions of a relay.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::caller::Vouched;
use crate::http1::NotHttp;
use crate::line::Line;
use crate::places::Place;
use crate::rewrite::{LastAnswer, Pulled, Rewriter};
use crate::smuggling::SMALL_BODY_PATIENCE;
use crate::tab::{Charge, Tab};
use crate::{Service, SigningKey};

/// Where requests go by the settings that are now in force, and their key.
pub(crate) type Route = Box<dyn Fn() -> Option<(Service, Option<SigningKey>)> + Send + Sync>;

pub(crate) struct Requests {
    state: Mutex<State>,
    route: Route,
    answered: Notify,
}

struct State {
    rewriter: Rewriter,
    vouched: Vouched,
    charge: Charge,
    /// Where the connection leads.
    service: Service,
}

impl Requests {
    pub fn new(vouched: Vouched, service: Service, route: Route, tab: &Tab) -> Self {
        let state = State {
            rewriter: Rewriter::default(),
            vouched,
            charge: tab.charge(0),
            service,
        };
        Self {
            state: Mutex::new(state),
            route,
            answered: Notify::new(),
        }
    }

    pub(super) fn push(&self, chunk: Vec<u8>) {
        self.state.lock().rewriter.push(chunk);
    }

    /// Waits for any answer that the next bytes depend on.
    pub(super) async fn pull(&self) -> io::Result<Pulled> {
        loop {
            match self.try_pull()? {
                Pulled::NeedsAnswer => self.answered.notified().await,
                pulled => return Ok(pulled),
            }
        }
    }

    /// Ends once a head has waited long enough for its body, and may be pulled.
    pub(super) async fn lose_patience(&self) {
        if !self.state.lock().rewriter.awaits_body() {
            std::future::pending().await
        }
        Box::pin(tokio::time::sleep(SMALL_BODY_PATIENCE)).await;
        self.state.lock().rewriter.hurry();
    }

    pub(super) fn end(&self) -> io::Result<()> {
        self.state.lock().rewriter.end().map_err(refusal)
    }

    /// Makes the connection for the next request, unless the service is no longer listed or reached.
    pub(super) async fn reconnect(&self, place: Arc<Place>) -> Option<Line> {
        let (service, _) = (self.route)()?;
        let warn =
            |error: &io::Error| tracing::warn!(%service, %error, "cannot connect to the service");
        let grant = service.grant(place);
        let tcp = service.connect(grant).await.inspect_err(warn).ok()?;
        super::prepare(&tcp).ok()?;
        let mut state = self.state.lock();
        state.rewriter.reconnect();
        state.service = service;
        Some(tcp)
    }

    /// No bytes mean that no more will be read from the service.
    pub(super) fn note_answer(&self, bytes: &mut Vec<u8>) {
        let State {
            rewriter, charge, ..
        } = &mut *self.state.lock();
        rewriter.note_answer(bytes);
        charge.set(rewriter.held_bytes());
        self.answered.notify_one();
    }

    pub(super) fn is_complete(&self) -> bool {
        self.state.lock().rewriter.is_complete()
    }

    pub(super) fn last_answer(&self) -> LastAnswer {
        self.state.lock().rewriter.last_answer()
    }

    fn try_pull(&self) -> io::Result<Pulled> {
        let State {
            rewriter,
            vouched,
            charge,
            service,
        } = &mut *self.state.lock();
        let (current, key) = (self.route)().unzip();
        key.into_iter().for_each(|it| rewriter.set_key(it));
        if current.as_ref() != Some(service) {
            rewriter.retire();
        }
        let pulled = rewriter.pull(vouched.headers(charge.tab().session()));
        charge.set(rewriter.held_bytes());
        pulled.map_err(refusal)
    }
}

fn refusal(cause: NotHttp) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}
