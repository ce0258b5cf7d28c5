//! The watch over a silent session that a newer one has replaced.
//!
//! Silence alone cannot tell a dead backend from lost coverage. Silence while another session is
//! answered on the same port can, once it has outlasted any pause that a backend may take (P3).

use std::time::Duration;

use crate::{Connection, Time};

/// The gap between challenges. A backend that is awake for a second is sure to get one.
const CHECK_EVERY: Duration = Duration::from_millis(900);
/// The longest that a living backend may be silent, and a margin.
const LONGEST_PAUSE: Duration = Duration::from_millis(8300);
/// After that, the newer session must answer this many times while the old one does not.
const STRIKES: u8 = 3;

#[derive(Clone, Copy)]
pub(super) struct Vigil {
    pub due: Time,
    /// Since when the network is known to have worked.
    since: Time,
    /// When both sessions were last asked by the same port.
    paired_at: Option<Time>,
    strikes: u8,
}

impl Vigil {
    pub fn new(now: Time) -> Self {
        Self {
            due: now + CHECK_EVERY,
            since: now,
            paired_at: None,
            strikes: 0,
        }
    }

    /// Challenges `silent` again or closes it. `witness` is the newer session, if that is open.
    pub fn check(&mut self, now: Time, silent: &mut Connection, witness: Option<&mut Connection>) {
        self.due = now + CHECK_EVERY;
        let paired_at = self.paired_at.take();
        let heard = witness.as_ref().map(|witness| witness.last_answer());
        let is_strike = paired_at.is_some_and(|asked| heard > Some(asked));
        // A lost ping proves nothing either way. A witness that is silent too may mean lost coverage,
        // during which the backend may have woken and paused again.
        if witness.as_ref().is_none_or(|witness| witness.is_silent()) {
            (self.since, self.strikes) = (now, 0);
        }
        self.strikes += u8::from(is_strike);
        if self.strikes == STRIKES {
            return silent.close_as_superseded(now);
        }
        // A full fleet sheds padded challenges and passes the witness's pings, so none may be padded.
        if let Some(witness) = &witness {
            silent.learn_load(now, witness);
        }
        let port = witness.as_ref().and_then(|witness| witness.active_port());
        let is_paired = port.is_some_and(|port| silent.check_by(now, port));
        if !is_paired && let Some(own) = silent.active_port() {
            silent.check_by(now, own);
        }
        if let Some(witness) = witness.filter(|_| is_paired && now >= self.since + LONGEST_PAUSE) {
            witness.ping();
            self.paired_at = Some(now);
        }
    }
}
