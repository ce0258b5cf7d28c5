//! Serves one session.
//!
//! Its worker calls it for each event of the steady state. A task polls it for all that waits or is
//! rare: the hello, the store's progress, a backlog and the end.

use std::num::NonZeroU64;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use homing::quic::Event;
use homing::{Attendant, PathEvent, Session, StreamId};
use thin_vec::ThinVec;

use super::clerk::{Clerk, Progress};
use super::line::Line;
use super::vetting::{Vetting, Wait};
use super::{Activity, ActivityKind, Departure, Ping, PingTicket, Shared, Visit, doubt};
use crate::protocol::{CONTROL_STREAM, Report};
use crate::{Fault, Mark, Name, PingOutcome, ServiceCode, ServiceStream};

/// A token may last longer than a timer can count.
pub(super) const LONGEST_SLEEP: Duration = Duration::from_secs(24 * 3600);

/// Ready when the session has ended. Dropping it ends the service.
pub(super) struct Serving(Arc<Line>);

impl Serving {
    /// Unless it `is_direct`, nothing happens but when this is polled.
    pub fn new(shared: Arc<Shared>, session: Session, is_direct: bool) -> Self {
        let line = Arc::new(Line::new(session, &shared.time));
        *line.task.lock() = Some(SessionTask::new(shared, line.clone(), is_direct));
        Self(line)
    }
}

impl Future for Serving {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let mut task = self.0.task.lock();
        let task = task.as_mut().expect("it lasts as long as this");
        task.waker.clone_from(cx.waker());
        task.poll(cx)
    }
}

impl Drop for Serving {
    fn drop(&mut self) {
        let task = self.0.task.lock().take();
        drop(task);
    }
}

impl Attendant for Line {
    fn attend(&self, event: Event) -> bool {
        (self.task.lock().as_mut()).is_some_and(|task| task.attend(event))
    }

    fn load(&self) {
        (self.state.try_lock()).inspect(|state| state.protocol.prefetch());
    }
}

pub(super) struct SessionTask {
    shared: Arc<Shared>,
    line: Arc<Line>,
    clerk: Clerk,
    /// Set while the session is on the roster.
    listed: Option<(Name, Visit)>,
    /// The deadline that the session's alarm is set for.
    armed_us: Option<NonZeroU64>,
    /// The backend has held a lease.
    is_vetted: bool,
    /// It has let the worker's other tasks go first, with messages left to read.
    has_backlog: bool,
    /// Its hello has not been accepted, and all that is left is to say why.
    is_doubted: bool,
    /// Set while the hello waits for the backend to learn who is revoked, or what to say of its token.
    held: Option<Wait<()>>,
    /// Its worker is to call it, once it is on the roster.
    is_direct: bool,
    /// The task's.
    waker: Waker,
    /// What its worker brought while there was a backlog.
    put_off: ThinVec<Event>,
    /// What its worker's call found, for the task to close the session with.
    fault: Option<Fault>,
}

impl SessionTask {
    fn new(shared: Arc<Shared>, line: Arc<Line>, is_direct: bool) -> Self {
        let mut task = Self {
            clerk: Clerk::new(shared.clone(), line.session.id()),
            line,
            listed: None,
            armed_us: None,
            is_vetted: false,
            has_backlog: false,
            is_doubted: false,
            held: None,
            is_direct,
            waker: Waker::noop().clone(),
            put_off: ThinVec::new(),
            fault: None,
            shared,
        };
        _ = task.handle(Event::Connected);
        task
    }

    /// Ready when the session has ended.
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if let (true, Some(refusal)) = (self.is_doubted, &mut self.held) {
            return refusal.as_mut().poll(cx);
        }
        if let Err(fault) = ready!(self.serve(cx)) {
            if let Some(token) = self.clerk.doubted_token.take() {
                let refusal = doubt::refuse(self.shared.clone(), self.line.clone(), token);
                self.held = Some(Box::pin(refusal));
                self.is_doubted = true;
                return self.poll(cx);
            }
            self.line.refuse(fault);
            // A phone that keeps no pings has forgotten those that the transport acknowledged.
            if matches!(
                fault,
                Fault::ExpiredToken | Fault::InvalidToken | Fault::OtherDriver | Fault::Busy
            ) && self.listed.is_some()
                && !self.line.is_revoked()
            {
                _ = self.handle(Event::Closed);
            }
        }
        Poll::Ready(())
    }

    /// Holds a new session until the backend has held a lease. It has no welcome yet, so its phone
    /// counts nothing as delivered.
    fn vet(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        let vetting = &self.shared.vetting;
        if !self.is_vetted && !vetting.admits() {
            let admitting = || Box::pin(vetting.clone().until(Vetting::admits)) as _;
            ready!(self.held.get_or_insert_with(admitting).as_mut().poll(cx));
        }
        (self.is_vetted, self.held) = (true, None);
        Poll::Ready(())
    }

    /// Says whether the rest is left to the task.
    fn attend(&mut self, event: Event) -> bool {
        if self.needs_its_task() {
            self.put_off.push(event);
        } else {
            self.fault = self.take(event).and_then(|()| self.settle()).err();
        }
        let needs_its_task = self.needs_its_task();
        if needs_its_task {
            self.waker.wake_by_ref();
        }
        needs_its_task
    }

    fn needs_its_task(&self) -> bool {
        self.has_backlog
            || self.fault.is_some()
            || self.line.is_revoked()
            || !self.put_off.is_empty()
    }

    /// Does what the task would before it slept.
    fn settle(&mut self) -> Result<(), Fault> {
        if self.clerk.has_uploads() {
            let waker = self.waker.clone();
            while !self.needs_its_task() && self.follow_item(&mut Context::from_waker(&waker))? {}
        }
        self.set_alarm();
        Ok(())
    }

    fn serve(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Fault>> {
        ready!(self.vet(cx));
        self.fault.map_or(Ok(()), Err)?;
        while !self.line.is_revoked() {
            match self.next_event(cx) {
                Poll::Ready(Event::Closed) => return Poll::Ready(self.handle(Event::Closed)),
                Poll::Ready(event) => self.take(event)?,
                Poll::Pending if self.follow_item(cx)? => {}
                Poll::Pending => {
                    self.set_alarm();
                    return Poll::Pending;
                }
            }
            if self.has_backlog {
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
        }
        Poll::Ready(Ok(()))
    }

    fn next_event(&mut self, cx: &mut Context<'_>) -> Poll<Event> {
        if std::mem::take(&mut self.has_backlog) {
            return Poll::Ready(Event::Readable(CONTROL_STREAM));
        }
        if self.put_off.is_empty() {
            self.put_off.shrink_to_fit();
            return self.line.session.poll_event(cx);
        }
        Poll::Ready(self.put_off.remove(0))
    }

    fn take(&mut self, event: Event) -> Result<(), Fault> {
        match event {
            Event::Path(PathEvent::Moved { took, .. }) => {
                self.shared.records.on_move(&self.line, took)
            }
            Event::Path(_) | Event::Finished(_) => {}
            Event::Alarm => {
                self.armed_us = None;
                let config = self.shared.config.load();
                self.clerk.token_expiry_s = self.line.act(|it, session, now_us| {
                    self.line.follow_wall_clock(it, &self.shared.time);
                    it.handle_timeout(session, &config, now_us)
                        .map(|()| it.expiry_s())
                })?;
                self.ask_for_pings();
            }
            _ => self.has_backlog = self.handle_part(event)?.is_some(),
        }
        Ok(())
    }

    /// Acts on one step of the store's, and says whether there was any.
    fn follow_item(&mut self, cx: &mut Context<'_>) -> Result<bool, Fault> {
        let Poll::Ready((stream, progress)) = self.poll_items(cx) else {
            return Ok(false);
        };
        match progress {
            Progress::Room => self.handle(Event::Readable(stream))?,
            Progress::Saved(saved) => self
                .line
                .act(|it, session, now_us| it.piece_saved(session, stream, saved, now_us)),
            Progress::Done(outcome) => {
                (self.shared.records).on_outcome(&self.line, stream, outcome.is_ok());
                let reports = self.line.act(|protocol, session, _| {
                    protocol.item_stored(session, &mut self.clerk, stream, outcome);
                    protocol.take_reports()
                });
                self.pass_on(reports);
            }
        }
        Ok(true)
    }

    fn poll_items(&mut self, cx: &mut Context<'_>) -> Poll<(StreamId, Progress)> {
        (self.clerk).poll(cx, |it| self.line.state.lock().protocol.may_commit(it))
    }

    fn handle(&mut self, mut event: Event) -> Result<(), Fault> {
        while let Some(next) = self.handle_part(event)? {
            event = next;
        }
        Ok(())
    }

    fn handle_part(&mut self, event: Event) -> Result<Option<Event>, Fault> {
        let config = self.shared.config.load();
        let (outcome, reports) = self.line.act(|protocol, session, now_us| {
            self.line.follow_wall_clock(protocol, &self.shared.time);
            let outcome = protocol.handle_part(session, &mut self.clerk, &config, event, now_us);
            self.clerk.token_expiry_s = protocol.expiry_s();
            (outcome, protocol.take_reports())
        });
        if self.clerk.met_revocation {
            self.line.revoke();
        } else if self.listed.is_none() {
            self.arrive()?;
        }
        self.pass_on(reports);
        if outcome.is_ok() {
            self.hand_on_service_streams();
        }
        outcome
    }

    /// Only a session on the roster has any, since a revocation reaches no other.
    fn hand_on_service_streams(&mut self) {
        let Some((driver, _)) = &self.listed else {
            return;
        };
        for (stream, service) in std::mem::take(&mut self.clerk.service_streams) {
            let (mut send, mut recv) = self.line.session.handles(stream);
            // Holding a stream would leave its bytes in the way of the session's others.
            send.set_fuse(self.shared.valve.clone(), ServiceCode::Broken as u64);
            recv.set_fuse(self.shared.valve.clone(), ServiceCode::Broken as u64);
            match &*self.shared.services.load() {
                Some(_) if !self.shared.vetting.passes_traffic() => {
                    ServiceCode::Unreachable.abort(&mut send, &mut recv)
                }
                Some(serve) => serve(ServiceStream {
                    driver: driver.clone(),
                    service,
                    send,
                    recv,
                }),
                None => ServiceCode::Unknown.abort(&mut send, &mut recv),
            }
        }
    }

    /// Puts the session on the roster, if its hello has been accepted.
    #[cold]
    fn arrive(&mut self) -> Result<(), Fault> {
        let state = self.line.state.lock();
        let Some(driver) = state.protocol.driver().cloned() else {
            return Ok(());
        };
        let (expiry_s, origin) = (state.protocol.expiry_s(), state.protocol.origin());
        drop(state);
        let visit = Visit {
            session: self.line.session.id(),
            since_us: self.line.clock.now_us(),
            origin,
        };
        let mut roster = self.shared.roster.lock();
        if roster.is_closed {
            return Err(Fault::Busy);
        }
        let is_admitted = roster.admit(&driver, expiry_s, visit, &self.line);
        drop(roster);
        if !is_admitted {
            self.line.revoke();
            return Err(Fault::InvalidToken);
        }
        self.shared.records.on_arrival(&self.line, &driver);
        self.listed = Some((driver, visit));
        if self.is_direct {
            self.line.session.set_attendant(&self.line);
        }
        self.announce(ActivityKind::Arrived);
        // A review of the roster may have passed since the token was verified.
        self.line
            .review(&self.shared.config.load(), &self.shared.time);
        Ok(())
    }

    fn pass_on(&mut self, reports: impl IntoIterator<Item = Report>) {
        for report in reports {
            match report {
                Report::Answer(answer) => {
                    if let Some(took) = self.line.answer(answer) {
                        self.shared.records.on_update_answered(&self.line, took);
                    }
                }
                Report::Waits(waits) => self.shared.records.on_waits(&self.line, &waits),
                Report::Latest(latest) => {
                    if let Some(read) = &*self.shared.latest_reader.load()
                        && let Some((driver, visit)) = &self.listed
                    {
                        read(driver, visit, *latest);
                    }
                }
                Report::Ping(ping, mark) => self.take_ping(ping, mark),
                Report::Item(id, bytes) => self.announce(ActivityKind::of_item(id, bytes)),
            }
        }
    }

    fn take_ping(&mut self, bytes: Arc<[u8]>, mark: Option<Mark>) {
        let number = mark.map_or(0, |mark| mark.sequence);
        let Some((driver, _)) = &self.listed else {
            return;
        };
        let ping = (number, bytes.len());
        if !(self.line).act(|it, session, now_us| it.take_ping(session, ping, now_us)) {
            return;
        }
        let (ping, ticket) = (bytes.clone(), PingTicket::new(&self.line, number));
        self.announce(ActivityKind::Ping { ping, mark });
        match &*self.shared.outlet.load() {
            Some(outlet) => outlet.owner.take(Ping {
                driver: driver.clone(),
                bytes,
                mark,
                ticket,
            }),
            None => ticket.settle(PingOutcome::Sent),
        }
    }

    fn ask_for_pings(&self) {
        // The owner is asked outside the session's lock, since it may settle tickets under its own.
        let outlet = self.shared.outlet.load();
        let has_room = outlet.as_ref().is_none_or(|it| it.owner.has_room());
        let has_room = |pings, bytes| {
            has_room
                && outlet
                    .as_ref()
                    .is_none_or(|it| it.admits_repeat(pings, bytes))
        };
        (self.line).act(|it, session, now_us| it.ask_for_pings(session, now_us, has_room));
    }

    fn announce(&self, kind: ActivityKind) {
        if let Some((driver, visit)) = self.listed.clone() {
            self.shared.announce(Activity {
                driver,
                visit,
                kind,
            });
        }
    }

    fn set_alarm(&mut self) {
        let mut state = self.line.state.lock();
        let slow_us = self.shared.records.follow_uploads(&self.line, &mut state);
        let deadline_us = slow_us
            .into_iter()
            .chain(state.protocol.deadline_us())
            .min();
        drop(state);
        if let Some(deadline_us) = deadline_us.and_then(NonZeroU64::new)
            && self.armed_us.replace(deadline_us) != Some(deadline_us)
        {
            let wait_us = deadline_us.get().saturating_sub(self.line.clock.now_us());
            let wait = Duration::from_micros(wait_us).min(LONGEST_SLEEP);
            self.line.session.set_alarm(wait);
            // That may have replaced an alarm that another thread had just set.
            if self.line.take_request_for_alarm() {
                self.line.session.set_alarm(Duration::ZERO);
            }
        }
    }

    fn log_close(&self, cause: &Departure) {
        let state = self.line.state.lock();
        let session = self.line.session.id();
        // The cause may quote the phone's own words, which its Display escapes.
        match (state.protocol.driver(), state.protocol.claimant()) {
            (Some(driver), _) => tracing::info!(%driver, ?session, %cause, "a session ended"),
            (_, Some(driver)) => tracing::info!(%driver, ?session, %cause, "refused a session"),
            _ if matches!(cause, Departure::Refused(_)) => {
                tracing::info!(?session, %cause, "refused a session")
            }
            _ => tracing::debug!(?session, %cause, "a session ended before its hello"),
        }
    }
}

impl Drop for SessionTask {
    fn drop(&mut self) {
        let cause = self.line.departure();
        self.shared.records.on_end(&self.line);
        self.log_close(&cause);
        if let Some((driver, _)) = &self.listed {
            let last = self.shared.roster.lock().remove(driver, &self.line);
            self.announce(ActivityKind::Departed { cause, last });
        }
    }
}
