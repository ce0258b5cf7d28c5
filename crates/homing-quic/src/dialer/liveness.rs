//! The one owner of a silent session's fate.
//!
//! While its phone has a path, a silent session is searching by itself, has a working successor that
//! finds it ports for its [vigil](crate::planner::vigil), or has a dial for one under way.
//! None of that waits for the application. See `journal/liveness.md`.

use super::{Dialer, Dialled, Role};
use crate::planner::Ways;
use crate::planner::vigil::{Step, Vigil};
use crate::{CloseReason, Connection, Kind, Time};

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
        let sight = self.sight(now);
        self.dial.mind_silence(now, sight, &self.ways);
        if sight.silent.is_none() {
            self.end_silence(now);
        }
    }

    fn end_silence(&mut self, now: Time) {
        if !self.dial.is_for_silence() {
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
                if is_by_udp {
                    self.dial.on_heard_by_udp(now, &mut self.ways);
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
            let successor = current
                .and_then(|current| newer.get_mut(current.checked_sub(index + 1)?))
                .map(|slot| &mut *slot.connection)
                .filter(|successor| successor.is_established());
            if slot.role == Role::Former {
                slot.connection.set_superseded(now, successor.is_some());
                slot.vigil.get_or_insert(Vigil::new(now));
            }
            if let Some(vigil) = &mut slot.vigil {
                keep(
                    now,
                    vigil,
                    (&mut slot.connection, successor),
                    &mut self.ways,
                );
            }
        }
    }
}

/// Challenges `silent` again or closes it, if that is due. `successor` is the newer session, if that is open.
fn keep(
    now: Time,
    vigil: &mut Vigil,
    (silent, successor): (&mut Connection, Option<&mut Connection>),
    ways: &mut Ways,
) {
    let is_successor_heard = successor.as_ref().is_some_and(|it| !it.is_silent());
    let check = match vigil.poll(now, is_successor_heard, silent.has_spent_all_ids(), ways) {
        Some(Step::Check(check)) => check,
        Some(Step::GiveUp) => return silent.give_up(now, CloseReason::Superseded),
        None => return,
    };
    // A full fleet sheds padded challenges first, so none may be padded.
    if let Some(successor) = &successor {
        silent.learn_load(now, successor);
    }
    let shared = successor.as_ref().and_then(|it| it.answered_port());
    let shared = shared.filter(|&port| silent.check_by(now, port));
    let own = silent.active_port().filter(|_| shared.is_none());
    if let Some(port) = own {
        silent.check_by(now, port);
    }
    if check
        .doubting_port
        .is_some_and(|port| silent.check_by(now, port))
    {
        vigil.on_returned(&check);
    }
    if let Some((path, _)) = shared.or(own)
        && (check.is_doubt_recent || successor.is_some())
    {
        silent.check_ports(now, (path, check.last_rounds), ways);
    }
    // An idle successor must notice if its own way fails, since it looks for another for both.
    if let Some(successor) = successor.filter(|_| is_successor_heard) {
        successor.ping();
    }
}
