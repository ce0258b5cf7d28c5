//! Emptying a worker before a planned stop.

use std::collections::BTreeMap;
use std::time::Duration;

use homing_quic::{SessionId, Time};

use super::Worker;
use crate::State;

/// The application error code of a session that a drain closed.
pub const DRAINED: u64 = 0;

pub(super) const STEP: Duration = Duration::from_millis(20);

/// For balancers to stop placing sessions here, before the first is asked to go elsewhere.
const HEAD_START: Duration = Duration::from_millis(60);

/// A client may answer a close with its own, and a reset in reply would hide the close's reason. So
/// a worker that is empty early stays this long (RFC 9000 §10.2).
const LINGER: Duration = Duration::from_millis(300);

/// Between passes over the sessions that remain.
const PASS: Duration = Duration::from_millis(250);

/// Sessions are asked at 500 a second, or faster if that would not end within this part of the
/// grace period. The rest of it is for their uploads.
pub(super) const ASKING_GAP: Duration = Duration::from_millis(2);
const ASKING_PART: u32 = 2;

/// A phone whose NAT rebinds before its turn cannot be asked, so each is first told when the turns
/// will end. That costs a small packet and no handshake, so 125,000 a second can be told.
const NOTICE_GAP: Duration = Duration::from_micros(8);
const NOTICE_STEP: Duration = Duration::from_millis(2);

/// An upload that has brought nothing for this long holds up no drain.
const STANDSTILL: Duration = Duration::from_secs(10);

/// Nothing marks a transfer to or from a service. It advances by this much at a time, so that chatter is not taken for one.
const RELAYED_STEP: u64 = 16 << 10;

/// Long streams to services are cut at ten sessions a second, ending at the deadline, so that their apps
/// do not all reconnect together. It is faster if that would begin in the part of the grace period that is for asking.
const CUTTING_GAP: Duration = Duration::from_millis(100);

pub(super) struct Drain {
    /// When sessions are closed, unless they are busy.
    deadline: Time,
    /// When all that remain are closed.
    limit: Time,
    /// How much each session with a stream to a service had carried at its last step, and when that stops counting.
    relayed: BTreeMap<u32, (u64, Time)>,
    next_step: Time,
    asking: Pass,
    next_pass: Time,
    cutting: Pass,
    next_cuts: Time,
    notifying: Pass,
    next_notice: Time,
    /// How many sessions had ever started when the last pass of notices began.
    notified: u64,
    closed: bool,
}

/// One visit to each session, at an even pace.
#[derive(Default)]
struct Pass {
    left: Vec<SessionId>,
    ends: Time,
}

impl Pass {
    fn take_step(&mut self, now: Time, step: Duration) -> Vec<SessionId> {
        let steps_left = 1 + ((self.ends - now).as_micros() / step.as_micros()) as usize;
        let keep = self.left.len() - self.left.len().div_ceil(steps_left);
        self.left.split_off(keep)
    }
}

impl Drain {
    pub fn new(now: Time, grace: Duration, limit: Duration) -> Self {
        let deadline = now + grace.saturating_sub(STEP);
        Self {
            deadline,
            limit: now + limit.max(grace).saturating_sub(STEP),
            relayed: BTreeMap::new(),
            next_step: deadline.min(now + HEAD_START),
            asking: Pass::default(),
            next_pass: now,
            cutting: Pass::default(),
            next_cuts: now + grace / ASKING_PART,
            notifying: Pass::default(),
            next_notice: now,
            notified: 0,
            closed: false,
        }
    }

    pub fn shorten(&mut self, now: Time, to: &Self) {
        if !self.closed {
            self.deadline = self.deadline.min(to.deadline);
            self.limit = self.limit.min(to.limit);
            self.next_step = self.next_step.min(self.deadline);
            self.asking.ends = self.asking.ends.min(self.asking_limit(now));
            self.next_pass = self.next_pass.min(self.asking.ends + PASS);
            self.notifying.ends = self.notifying.ends.min(self.asking.ends);
            self.next_cuts = self.next_cuts.min(to.next_cuts);
        }
    }

    pub fn next_step(&self) -> Time {
        self.next_step.min(self.next_notice)
    }

    fn has_relayed(&mut self, now: Time, id: SessionId, relayed: Option<u64>) -> bool {
        relayed.is_some_and(|bytes| {
            let step = self.relayed.entry(id.0).or_insert((bytes, now));
            if bytes >= step.0 + RELAYED_STEP {
                *step = (bytes, now + STANDSTILL);
            }
            now < step.1
        })
    }

    fn asking_limit(&self, now: Time) -> Time {
        now + (self.deadline - now) / ASKING_PART
    }

    /// When a pass of requests that began now would end.
    fn asking_ends(&self, now: Time, sessions: usize) -> Time {
        (now + ASKING_GAP * sessions as u32).min(self.asking_limit(now))
    }
}

impl Worker {
    pub(super) fn step_drain(&mut self, now: Time) {
        let Some(mut drain) = self.drain.take() else {
            return;
        };
        if now >= drain.next_notice {
            self.notify_some(now, &mut drain);
        }
        if now >= drain.next_step {
            self.advance_drain(now, &mut drain);
        }
        self.drain = Some(drain);
    }

    fn advance_drain(&mut self, now: Time, drain: &mut Drain) {
        drain.next_step = now + STEP;
        if drain.closed {
            // The closes have been sent. Balancers now reset the phones that missed theirs.
            self.listener.abandon_all(now);
            self.set_state(State::Stopped);
            self.announce(now);
            drain.next_step = Time::NEVER;
        } else if now >= drain.limit
            || self.is_empty(now)
            || now >= drain.deadline && !self.keep_only_busy(now, drain)
        {
            self.listener.set_accepting(false);
            self.close_all(now, self.open_sessions().collect());
            (drain.closed, drain.next_notice) = (true, Time::NEVER);
            if self.listener.stats().sessions > 0 {
                drain.next_step = drain.next_step.max(drain.deadline.min(now + LINGER));
            }
        } else if now >= drain.deadline {
            drain.next_step = drain.limit.min(now + PASS);
        } else {
            self.ask_some(now, drain);
            self.cut_some(now, drain);
            drain.next_step = drain.next_step.min(drain.deadline);
        }
    }

    /// Later passes find the sessions that were still shaking hands during the first.
    fn ask_some(&mut self, now: Time, drain: &mut Drain) {
        if drain.asking.left.is_empty() && now >= drain.next_pass {
            drain.asking.left = self.open_sessions().collect();
            drain.asking.ends = drain.asking_ends(now, drain.asking.left.len());
            drain.next_pass = drain.asking.ends + PASS;
        }
        for id in drain.asking.take_step(now, STEP) {
            self.is_busy(now, drain, id);
            self.send_away(now, id, false);
        }
    }

    /// Sessions come and go, so each pass takes its share of those that are left.
    fn cut_some(&mut self, now: Time, drain: &mut Drain) {
        if drain.cutting.left.is_empty() && now >= drain.next_cuts {
            let all = self.open_sessions();
            let mut left = Vec::from_iter(all.filter(|&id| self.may_cut(now, drain, id)));
            let (count, time) = (left.len() as u32, drain.deadline - now);
            let is_due = CUTTING_GAP * count >= time;
            let share = (PASS * count).as_micros().div_ceil(time.as_micros().max(1));
            left.truncate(if is_due { share as usize } else { 0 });
            drain.next_cuts = now + PASS;
            let ends = drain.deadline.min(now + (PASS - STEP));
            drain.cutting = Pass { left, ends };
        }
        let mut due = drain.cutting.take_step(now, STEP);
        due.retain(|&id| self.may_cut(now, drain, id));
        if !due.is_empty() {
            self.close_all(now, due);
        }
    }

    /// Its app has been warned, and only long streams keep it here.
    fn may_cut(&self, now: Time, drain: &mut Drain, id: SessionId) -> bool {
        self.listener.session(id).is_some_and(|it| {
            it.knows_to_move() && it.relayed_bytes().is_some() && it.uploaded_bytes().is_none()
        }) && !self.is_busy(now, drain, id)
    }

    /// Closes each session but those that are busy, and says whether there are any. A closed session's
    /// connection to a service counts as one, since it lasts only while the service is owed something.
    fn keep_only_busy(&mut self, now: Time, drain: &mut Drain) -> bool {
        self.listener.set_accepting(false);
        let (kept, idle): (Vec<_>, _) = self
            .open_sessions()
            .partition(|&id| self.is_busy(now, drain, id));
        let goes_on = !kept.is_empty() || self.listener.sessions().any(|it| it.1.is_relaying());
        if goes_on && !idle.is_empty() {
            self.close_all(now, idle);
        }
        kept.iter().for_each(|&id| self.send_away(now, id, false));
        goes_on
    }

    /// A transfer advances, or a request waits for its answer.
    fn is_busy(&self, now: Time, drain: &mut Drain, id: SessionId) -> bool {
        self.listener.session(id).is_some_and(|it| {
            it.upload_advanced().is_some_and(|at| now < at + STANDSTILL)
                | drain.has_relayed(now, id, it.relayed_bytes())
                | it.owes_answer()
        })
    }

    fn close_all(&mut self, now: Time, sessions: Vec<SessionId>) {
        // A phone without coverage misses its close, and needs its key kept for a reset.
        if let Some(oldest) = self.report().oldest_epoch {
            let until = now + self.server.transport.idle_timeout;
            self.heartbeat().node.epoch.hold(oldest, until);
        }
        sessions
            .into_iter()
            .for_each(|id| self.close_drained(now, id));
    }

    /// Asks a session to move. Another vendor's client cannot be asked, so its session is closed
    /// if it is idle, or `is_overdue`.
    pub(super) fn send_away(&mut self, now: Time, id: SessionId, is_overdue: bool) {
        let session = self.listener.session_mut(id);
        if session.is_some_and(|it| !it.ask_to_move() && (is_overdue || it.open_streams() == 0)) {
            self.close_drained(now, id);
        }
    }

    fn notify_some(&mut self, now: Time, drain: &mut Drain) {
        let stats = self.listener.stats();
        if drain.notifying.left.is_empty() && drain.notified != stats.sessions_started {
            drain.notified = stats.sessions_started;
            drain.notifying.left = self.open_sessions().collect();
            // Every phone sends within its keep-alive, so a longer grace leaves time to spare.
            let keep_alive = self.server.transport.keep_alive.unwrap_or(Duration::MAX);
            let spare = (drain.deadline - now).saturating_sub(keep_alive) / 2;
            drain.notifying.ends = now + spare.max(NOTICE_GAP * drain.notifying.left.len() as u32);
        }
        let turns_end = if drain.asking.left.is_empty() {
            drain.asking_ends(now + HEAD_START, stats.sessions as usize)
        } else {
            drain.asking.ends
        };
        for id in drain.notifying.take_step(now, NOTICE_STEP) {
            if let Some(session) = self.listener.session_mut(id) {
                session.give_notice(turns_end + STEP);
            }
        }
        let done = drain.notifying.left.is_empty();
        drain.next_notice = now + if done { 5 * STEP } else { NOTICE_STEP };
    }

    /// A closed session counts until it is released, since its acknowledged bytes may be unread.
    fn is_empty(&self, now: Time) -> bool {
        self.listener.stats().handshakes_in_progress == 0
            && !self.listener.awaits_retried(now)
            && self.listener.sessions().next().is_none()
            && self.guest.as_ref().is_none_or(|it| it.sessions() == 0)
    }

    pub(super) fn open_sessions(&self) -> impl Iterator<Item = SessionId> {
        let open = self
            .listener
            .sessions()
            .filter(|(_, session)| session.close_reason().is_none());
        open.map(|(id, _)| id)
    }

    pub(super) fn close_drained(&mut self, now: Time, id: SessionId) {
        // If its phone misses the close, only these secrets can reset it.
        let secrets: Vec<_> = self.secrets_of_ids().collect();
        let until = now + self.server.transport.idle_timeout;
        self.heartbeat().node.hold_secrets(secrets, until);
        if let Some(session) = self.listener.session_mut(id) {
            session.close(now, DRAINED, "the backend is stopping");
        }
    }
}
