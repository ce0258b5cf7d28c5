//! The one owner of a silent session's fate.
//!
//! While its phone has a path, a silent session is searching by itself, has a working successor that
//! finds it ports and bears witness in its [vigil](super::vigil), or has a dial for one under way.
//! None of that waits for the application. See `journal/liveness.md`.

use super::race::Goal;
use super::vigil::Vigil;
use super::{Dialer, Dialled, FALSE_ALARM_DELAY, Role};
use crate::ways::budget::FALSE_ALARM;
use crate::{Kind, Time};

impl Dialer {
    /// Whether an older session is silent. If the current one is closed then, another is dialled.
    pub fn needs_witness(&self) -> bool {
        (self.slots.iter()).any(|it| it.role == Role::Former && it.connection.is_silent())
    }

    /// The place of the session that speaks for the paths: the newest that is open.
    pub(super) fn leader(&self) -> Option<usize> {
        let is_open = |it: &Dialled| it.is_held() && it.connection.close_reason().is_none();
        self.slots.iter().rposition(is_open)
    }

    /// The place of the newest session that is silent and has no current one after it.
    pub(super) fn unaided(&self) -> Option<usize> {
        let is_silent = |it: &Dialled| it.is_held() && it.connection.is_silent();
        let place = (self.slots.iter()).rposition(|it| it.role == Role::Current || is_silent(it));
        place.filter(|&it| is_silent(&self.slots[it]))
    }

    /// Dials while a silent session has no successor, and stops if it is heard again.
    pub(super) fn mind_silence(&mut self, now: Time) {
        self.is_doubt_heeded &= self.is_for_silence;
        let Some(slot) = self.unaided().map(|place| &self.slots[place]) else {
            return self.end_silence(now);
        };
        let silent = &slot.connection;
        let due = match self.goal {
            // Its successor has ended, perhaps because the fleet turns the application away.
            Goal::Satisfied if slot.role == Role::Former => {
                self.is_doubt_heeded = silent.is_doubted();
                now + self.backoff.pause_after_session(now)
            }
            // That dial is the application's own.
            Goal::DialAt(_) if slot.role == Role::Former && !self.is_for_silence => return,
            // A doubt shows that the network works, so earlier silences and failures say nothing.
            Goal::Satisfied | Goal::DialAt(_) if silent.is_doubted() && !self.is_doubt_heeded => {
                self.is_doubt_heeded = true;
                self.backoff.forgive();
                now
            }
            Goal::Satisfied => {
                let is_ample = self.ways.budget.is_ample() && !silent.is_patient();
                // Searches that find nothing are no cause to wait, since a dead balancer brings those too.
                let has_cause = self.ways.is_wary(now) || self.is_crowded(now);
                let is_wary = has_cause && !(is_ample || silent.awaits_a_port());
                self.backoff.forgive();
                if is_wary {
                    self.put_off_until = now + FALSE_ALARM_DELAY;
                }
                now + FALSE_ALARM_DELAY * u32::from(is_wary)
            }
            _ => return,
        };
        (self.goal, self.is_for_silence) = (Goal::DialAt(due), true);
    }

    fn end_silence(&mut self, now: Time) {
        if !self.is_for_silence {
            return;
        }
        let has_current = self.slots.iter().any(|it| it.role == Role::Current);
        match self.current().and_then(|number| self.session(number)) {
            // It has just closed, and its successor may be nearly there.
            None if has_current => return,
            None => {}
            Some(current) => {
                let is_by_udp = current.active_port().is_some_and(|it| {
                    Kind::of(it.1) == Kind::Udp
                        && self.networks_without_udp().all(|id| id != it.0.network)
                });
                if is_by_udp && !self.is_doubt_heeded {
                    self.ways.be_wary(now);
                    self.ways.budget.spend(FALSE_ALARM);
                }
            }
        }
        self.stop_dialing(now);
    }

    pub(super) fn keep_vigils(&mut self, now: Time) {
        let current = self.slots.iter().position(|it| it.role == Role::Current);
        for index in 0..self.slots.len() {
            let (older, newer) = self.slots.split_at_mut(index + 1);
            let slot = &mut older[index];
            if !slot.connection.is_silent() {
                slot.vigil = None;
                continue;
            }
            let witness = current
                .and_then(|current| newer.get_mut(current.checked_sub(index + 1)?))
                .map(|slot| &mut *slot.connection)
                .filter(|witness| witness.is_established());
            if slot.role == Role::Former {
                slot.connection.set_superseded(now, witness.is_some());
                slot.vigil.get_or_insert(Vigil::new(now));
            }
            if let Some(vigil) = &mut slot.vigil {
                vigil.keep(now, &mut slot.connection, witness, &mut self.ways);
            }
        }
    }
}
