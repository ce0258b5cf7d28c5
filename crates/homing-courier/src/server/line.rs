//! The part of a session that both its task and the operator's code reach.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use homing::quic::Connection;
use homing::{CloseReason, Session};
use parking_lot::Mutex;
use thin_vec::ThinVec;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::ledger_time::LedgerTime;
use super::mailbox::{Fate, Mailbox, Slip};
use super::observe::TimedUploads;
use super::task::SessionTask;
use super::{Courier, Departure, Presence, Visit};
use crate::protocol::BackendSession;
use crate::{Fault, UpdateError, UpdateId, UpdateLabel, UpdateOutcome};

pub(super) struct Line {
    pub session: Session,
    pub clock: Clock,
    pub state: Mutex<State>,
    /// It lies here so that one load brings all of a session. It is locked before `state`.
    pub task: Mutex<Option<SessionTask>>,
    pub mailbox: Arc<Mailbox>,
    is_revoked: AtomicBool,
    needs_new_alarm: AtomicBool,
}

pub(super) struct State {
    pub protocol: BackendSession,
    pub timed: TimedUploads,
    /// Those who wait for the phone's answers, in the order of their updates, and when each was sent.
    waiting: ThinVec<(Waiter, u64)>,
    unheard: Option<Box<Unheard>>,
    /// Why this end closed the session.
    closed_for: Option<Box<Departure>>,
}

/// Whoever awaits an update's answer.
pub(super) enum Waiter {
    Caller(oneshot::Sender<UpdateOutcome>),
    Slip(Slip),
}

impl Waiter {
    fn tell(self, fate: Fate) {
        match (self, fate) {
            (Self::Caller(caller), Ok(outcome)) => _ = caller.send(outcome),
            (Self::Caller(_), Err(_)) => {}
            (Self::Slip(slip), fate) => slip.settle(fate),
        }
    }
}

/// The first try of an update that the phone has not been heard since.
struct Unheard {
    sent_us: u64,
    /// The bytes that had come by then.
    bytes_heard: u64,
    is_announced: bool,
}

/// An update that has been sent. Await it to learn its outcome, or drop it.
///
/// It waits for as long as the session lasts, which is minutes for a phone that is out of reach.
#[derive(Debug)]
pub struct PendingUpdate {
    id: UpdateId,
    outcome: oneshot::Receiver<UpdateOutcome>,
}

impl PendingUpdate {
    /// The ID under which to send it again after [`UpdateOutcome::Unknown`].
    pub fn id(&self) -> UpdateId {
        self.id
    }

    /// The phone's own word, or `None` if the session ends without it. The phone may then still
    /// show the update. It is also `None` for a kept update if the application takes no updates.
    pub async fn answer(self) -> Option<UpdateOutcome> {
        self.outcome.await.ok()
    }
}

impl PartialEq for PendingUpdate {
    fn eq(&self, other: &Self) -> bool {
        self.id == other.id
    }
}

impl Future for PendingUpdate {
    type Output = UpdateOutcome;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<UpdateOutcome> {
        let outcome = Pin::new(&mut self.outcome).poll(cx);
        outcome.map(|answer| answer.unwrap_or(UpdateOutcome::Unknown))
    }
}

impl Line {
    pub fn new(session: Session, wall: &LedgerTime) -> Self {
        let clock = Clock::start(wall.unix_us());
        let state = Mutex::new(State {
            protocol: BackendSession::new(clock.now_us()),
            timed: TimedUploads::default(),
            waiting: ThinVec::new(),
            unheard: None,
            closed_for: None,
        });
        Self {
            session,
            clock,
            state,
            task: Mutex::new(None),
            mailbox: Mailbox::of_this_worker(),
            is_revoked: false.into(),
            needs_new_alarm: false.into(),
        }
    }

    /// Runs `act` with the protocol, the connection and the time.
    pub fn act<R>(&self, act: impl FnOnce(&mut BackendSession, &mut Connection, u64) -> R) -> R {
        let protocol = &mut self.state.lock().protocol;
        self.session
            .with_connection(|session| act(protocol, session, self.clock.now_us()))
    }

    /// Has the session's task look at the protocol's deadline, which another thread has moved.
    pub fn ask_for_new_alarm(&self) {
        self.needs_new_alarm.store(true, Ordering::SeqCst);
        self.session.set_alarm(Duration::ZERO);
    }

    pub fn take_request_for_alarm(&self) -> bool {
        self.needs_new_alarm.swap(false, Ordering::SeqCst)
    }

    /// Sends an update from the caller's thread, behind those that have been posted.
    pub fn send_update_now(
        &self,
        label: impl FnOnce() -> UpdateLabel,
        update: &[u8],
    ) -> Result<PendingUpdate, UpdateError> {
        self.mailbox.serve(usize::MAX);
        let (answer, outcome) = oneshot::channel();
        let id = self.send_update(label, update, Waiter::Caller(answer))?;
        Ok(PendingUpdate { id, outcome })
    }

    /// `label` is called under the session's lock, so that IDs drawn from a counter go out in order.
    /// A try that finds no room still finds out whether the phone is silent.
    pub fn send_update(
        &self,
        label: impl FnOnce() -> UpdateLabel,
        update: &[u8],
        waiter: Waiter,
    ) -> Result<UpdateId, UpdateError> {
        let state = &mut *self.state.lock();
        let (label, now_us, protocol) = (label(), self.clock.now_us(), &mut state.protocol);
        let (sent, heard) = self.session.with_connection(|it| {
            let sent = protocol.send_update(it, label, update, now_us);
            (sent, it.stats().bytes_received)
        });
        if matches!(sent, Ok(_) | Err(UpdateError::Backlog))
            && (state.unheard.as_ref()).is_none_or(|it| it.bytes_heard != heard)
        {
            if sent.is_err() {
                (self.session).with_connection(|it| protocol.nudge(it, now_us));
            }
            state.unheard = Some(Box::new(Unheard {
                sent_us: now_us,
                bytes_heard: heard,
                is_announced: false,
            }));
        }
        match sent {
            Ok(true) => state.waiting.push((waiter, now_us)),
            Ok(false) => {}
            Err(error) => waiter.tell(Err(error)),
        }
        sent.map(|_| label.id)
    }

    /// Whether it will be silent unless the phone is heard soon.
    pub fn is_in_doubt(&self) -> bool {
        (self.state.lock().unheard.as_ref())
            .is_some_and(|it| it.bytes_heard == self.bytes_heard() && !self.has_lasted(it))
    }

    pub fn is_silent(&self) -> bool {
        (self.state.lock().unheard.as_ref()).is_some_and(|it| self.has_lasted(it))
    }

    /// Is true once in each silence.
    pub fn take_new_silence(&self) -> bool {
        (self.state.lock().unheard.as_mut())
            .is_some_and(|it| self.has_lasted(it) && !std::mem::replace(&mut it.is_announced, true))
    }

    pub fn presence(&self, visit: Visit) -> Presence {
        let network = self.state.lock().protocol.network().cloned();
        Presence {
            visit,
            network,
            address: self.session.peer_address(),
            heard_ago: self.session.heard_ago(),
        }
    }

    fn has_lasted(&self, unheard: &Unheard) -> bool {
        Duration::from_micros(self.clock.now_us() - unheard.sent_us) >= Courier::SILENCE
            && unheard.bytes_heard == self.bytes_heard()
    }

    fn bytes_heard(&self) -> u64 {
        self.session.stats().bytes_received
    }

    /// Returns how long the answer took.
    pub fn answer(&self, answer: Option<UpdateOutcome>) -> Option<Duration> {
        let State {
            waiting, unheard, ..
        } = &mut *self.state.lock();
        let oldest = (!waiting.is_empty()).then(|| waiting.remove(0));
        if waiting.is_empty() {
            waiting.shrink_to_fit();
            *unheard = None;
        }
        let (waiter, sent_us) = oldest?;
        waiter.tell(Ok(answer?));
        Some(Duration::from_micros(self.clock.now_us() - sent_us))
    }

    /// Says whether that moves the protocol's deadline.
    pub fn follow_wall_clock(&self, protocol: &mut BackendSession, wall: &LedgerTime) -> bool {
        // In this order, a pause between the readings passes for no step.
        let least_us = wall.unix_us();
        protocol.follow_wall_clock(self.clock.now_us(), [least_us, wall.unix_us()])
    }

    /// Judges its token again, by these settings and the wall clock.
    pub fn review(&self, config: &crate::Config, wall: &LedgerTime) {
        let mut state = self.state.lock();
        state.protocol.renew(config, self.clock.now_us());
        let verdict = state.protocol.check_key(config);
        let has_stepped = self.follow_wall_clock(&mut state.protocol, wall);
        drop(state);
        match verdict {
            Err(Fault::InvalidToken) => self.dismiss(),
            Err(fault) => self.refuse(fault),
            Ok(()) if has_stepped => self.ask_for_new_alarm(),
            Ok(()) => {}
        }
    }

    pub fn refuse(&self, fault: Fault) {
        self.close(fault, Departure::Refused(fault));
    }

    /// Nothing more is then read from it, even if it had closed before.
    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Ordering::Acquire)
    }

    pub fn revoke(&self) {
        self.is_revoked.store(true, Ordering::Release);
        self.session.disown();
        self.dismiss();
    }

    /// Closes it as a revocation does, but what has been acknowledged is still read.
    fn dismiss(&self) {
        self.close(Fault::InvalidToken, Departure::Revoked);
    }

    pub fn departure(&self) -> Departure {
        if let Some(cause) = &self.state.lock().closed_for {
            return (**cause).clone();
        }
        match self.session.close_reason() {
            Some(CloseReason::Application { code: 0, .. }) if self.session.is_draining() => {
                Departure::Moved
            }
            Some(CloseReason::Application { code: 0, .. }) => Departure::Left,
            Some(CloseReason::Local { code: 0 }) | None => Departure::Stopped,
            Some(reason) => Departure::Lost(reason),
        }
    }

    fn close(&self, fault: Fault, cause: Departure) {
        let mut state = self.state.lock();
        if self.session.close_reason().is_none() {
            self.session.close(fault.code(), &cause.to_string());
            state.closed_for = Some(Box::new(cause));
        }
    }
}

/// Unix time, read once for each session, so that a step of the wall clock moves only its token's deadline.
pub(super) struct Clock {
    unix_us: u64,
    pub started: Instant,
}

impl Clock {
    pub fn start(unix_us: u64) -> Self {
        Self {
            unix_us,
            started: Instant::now(),
        }
    }

    pub fn now_us(&self) -> u64 {
        self.unix_us + self.started.elapsed().as_micros() as u64
    }
}
