//! What a session shows to a trace or an operator.

use super::Connection;
use crate::{Observer, RecoveryFigures, Time};

impl Connection {
    pub fn set_observer(&mut self, observer: Box<dyn Observer>) {
        self.observer = Some(observer);
    }

    pub fn recovery_figures(&self) -> RecoveryFigures {
        self.recovery.figures(&self.data)
    }

    /// Server: the client's other addresses that have answered lately, with their round trips.
    #[cfg(feature = "server")]
    pub fn standby_routes(&self, now: Time) -> Vec<(crate::Route, std::time::Duration)> {
        match &self.paths {
            crate::paths::Paths::Server(paths) => paths.proven(now).collect(),
            crate::paths::Paths::Client(_) => Vec::new(),
        }
    }

    #[inline]
    pub(super) fn show_recovery(&mut self, now: Time) {
        (self.observer).take_if(|it| !it.recovery(now, &self.recovery.figures(&self.data)));
    }
}
