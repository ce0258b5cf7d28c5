//! Lets an application stop a session from acknowledging bytes that it could not act on.

use std::sync::Arc;

use super::Connection;
use crate::frame::{Frame, Frames};

/// While it is shut, a server's session takes no stream's bytes. To the peer that is loss, and it
/// sends them again. Many sessions can share one.
pub struct Valve(Box<dyn Fn() -> bool + Send + Sync>);

impl Valve {
    /// `is_open` is asked as packets arrive, so a limit in time holds even just after a pause of
    /// the process. It must be quick, and must not use any session.
    pub fn new(is_open: impl Fn() -> bool + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self(Box::new(is_open)))
    }

    pub fn is_open(&self) -> bool {
        self.0()
    }
}

impl std::fmt::Debug for Valve {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Valve").field(&self.is_open()).finish()
    }
}

impl Connection {
    pub fn set_valve(&mut self, valve: Arc<Valve>) {
        self.valve = Some(valve);
    }

    /// Whether it has a valve, and that is shut.
    #[inline]
    pub fn is_shut(&self) -> bool {
        self.valve.as_ref().is_some_and(|valve| !valve.is_open())
    }

    #[inline]
    pub(super) fn shuts_out(&self, payload: &[u8]) -> bool {
        let is_data = |frame| matches!(frame, Frame::Stream { .. });
        self.is_shut() && Frames::new(payload).flatten().any(is_data)
    }
}
