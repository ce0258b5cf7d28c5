//! A worker that holds more than its share asks idle sessions to move, one by one.
//!
//! Placement favours the emptier workers of a region, so most of them land there.
//! See `journal/evening-out.md`.

use std::time::Duration;

use homing_quic::{SessionId, Time};

use super::Worker;
use super::drain::ASKING_GAP;
use crate::{Serves, State};

/// An excess must last this long, so that a restart or a failover has settled first.
const PATIENCE: Duration = Duration::from_secs(60);
/// A worker may exceed its share by this part of it, or by this many sessions.
const TOLERATED_PART: u64 = 20;
const TOLERATED_SESSIONS: u64 = 4;
/// It looks at a hundredth of its sessions each second, and at one at least.
const ROUND: Duration = Duration::from_secs(100);
const LONGEST_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Evening {
    /// When the next session's turn comes, while there is an excess.
    next_turn: Option<Time>,
    /// The sessions that have not had a turn in this round.
    left: Vec<SessionId>,
}

impl Worker {
    /// Sets this worker's part of the fleet's sessions, relative to the others' weights. At 0 it gets none
    /// while another worker takes them.
    pub fn set_weight(&mut self, now: Time, weight: u16) {
        if std::mem::replace(&mut self.config.weight, weight) != weight {
            self.announce(now);
        }
    }

    /// Replaces [`WorkerConfig::serves`](super::WorkerConfig::serves). Its sessions stay, wherever they began.
    pub fn set_serves(&mut self, now: Time, serves: &Serves) {
        if self.config.serves != *serves {
            self.config.serves = serves.clone();
            self.heartbeat().serves = serves.clone();
            self.announce(now);
        }
    }

    pub(super) fn even_out(&mut self, now: Time) {
        let mut evening = std::mem::take(&mut self.evening);
        let pool = self
            .heartbeat()
            .sharing_pool(now)
            .filter(|it| it.weight > 0);
        let (Some(pool), State::Ready | State::Full) = (pool, self.state) else {
            return;
        };
        let (sessions, share) = (self.sessions(), pool.share(self.weight()));
        let mut excess = u64::from(sessions).saturating_sub(share);
        let tolerated = match (self.weight(), evening.next_turn) {
            (0, _) => 0,
            // Once it has begun it goes on to its share, which was rounded down.
            (_, Some(turn)) if turn <= now + LONGEST_GAP => 1,
            _ => TOLERATED_SESSIONS.max(share / TOLERATED_PART),
        };
        if excess <= tolerated {
            return;
        }
        let turn = evening.next_turn.get_or_insert(now + PATIENCE);
        if pool.is_busy || now - *turn > LONGEST_GAP {
            *turn = (*turn).max(now + LONGEST_GAP);
        }
        while *turn <= now && excess > 0 {
            *turn += (ROUND / sessions).clamp(ASKING_GAP, LONGEST_GAP);
            if evening.left.is_empty() {
                evening.left = self.open_sessions().collect();
            }
            let session = (evening.left.pop()).and_then(|id| self.listener.session_mut(id));
            excess -= u64::from(session.is_some_and(|it| it.is_movable() && it.ask_to_move()));
        }
        self.evening = evening;
    }
}
