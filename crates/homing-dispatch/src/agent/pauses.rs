//! Whether what an agent reads may have waited for it through a pause of its process.

use std::time::Duration;

use crate::backlog;

/// An agent that has not run for this long was paused.
pub const PAUSE: Duration = Duration::from_millis(450);

#[derive(Default)]
pub struct Pauses {
    ran_at: Duration,
    /// When it woke, until NATS has brought back a heartbeat that it sent since.
    woke_at: Option<Duration>,
    clear_at: Duration,
}

impl Pauses {
    /// Says whether the agent has just woken.
    pub fn run(&mut self, now: Duration) -> bool {
        let ran_at = std::mem::replace(&mut self.ran_at, now);
        let has_woken = now > ran_at + PAUSE;
        if has_woken {
            self.woke_at = Some(now);
        }
        has_woken
    }

    /// NATS keeps the order, so all that waited has come by now, and it soon leaves the backlog.
    pub fn hear_echo(&mut self, now: Duration, sent_at: Duration) {
        if self.woke_at.take_if(|woke| *woke <= sent_at).is_some() {
            self.clear_at = now + backlog::STALE;
        }
    }

    pub fn is_clear(&self, now: Duration) -> bool {
        self.woke_at.is_none() && now >= self.clear_at
    }
}
