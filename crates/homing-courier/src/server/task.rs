//! The task that serves one session.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use homing::Session;
use homing::quic::Event;
use tokio::time::{Instant, Sleep};

use super::clerk::{Clerk, Progress};
use super::line::Line;
use super::{Activity, ActivityKind, Departure, Shared, Visit};
use crate::protocol::Report;
use crate::{Fault, Name};

/// A token may last longer than a timer can count.
const LONGEST_SLEEP: Duration = Duration::from_secs(24 * 3600);

pub(super) struct SessionTask {
    shared: Arc<Shared>,
    line: Arc<Line>,
    clerk: Clerk,
    /// Set while the session is on the roster.
    listed: Option<(Name, Visit)>,
    /// The deadline that the timer is set for.
    armed_us: Option<u64>,
}

impl SessionTask {
    pub fn new(shared: Arc<Shared>, session: Session) -> Self {
        Self {
            clerk: Clerk::new(shared.store.clone()),
            line: Arc::new(Line::new(session)),
            listed: None,
            armed_us: None,
            shared,
        }
    }

    pub async fn run(&mut self) {
        let mut timer = pin!(tokio::time::sleep(Duration::ZERO));
        _ = self.handle(Event::Connected);
        if let Err(fault) = poll_fn(|cx| self.poll(cx, timer.as_mut())).await {
            self.line.refuse(fault);
            // The phone counts a ping as delivered once the transport has acknowledged it.
            if fault == Fault::ExpiredToken && self.listed.is_some() {
                _ = self.handle(Event::Closed);
            }
        }
    }

    fn poll(
        &mut self,
        cx: &mut Context<'_>,
        mut timer: Pin<&mut Sleep>,
    ) -> Poll<Result<(), Fault>> {
        loop {
            if let Poll::Ready(event) = self.line.session.poll_event(cx) {
                match event {
                    Event::Closed => return Poll::Ready(self.handle(event)),
                    Event::Path(_) | Event::Finished(_) => {}
                    _ => self.handle(event)?,
                }
            } else if let Poll::Ready((stream, progress)) = self.clerk.poll(cx) {
                match progress {
                    Progress::Room => self.handle(Event::Readable(stream))?,
                    Progress::Done(outcome) => {
                        let reports = self.line.act(|protocol, session, _| {
                            protocol.photo_stored(session, stream, outcome);
                            protocol.take_reports()
                        });
                        self.pass_on(reports);
                    }
                }
            } else if self.poll_deadline(cx, timer.as_mut()).is_ready() {
                (self.line)
                    .act(|protocol, session, now_us| protocol.handle_timeout(session, now_us))?;
            } else {
                return Poll::Pending;
            }
        }
    }

    fn handle(&mut self, event: Event) -> Result<(), Fault> {
        let config = self.shared.config.load();
        let (outcome, reports) = self.line.act(|protocol, session, now_us| {
            let outcome = protocol.handle_event(session, &mut self.clerk, &config, event, now_us);
            (outcome, protocol.take_reports())
        });
        if self.listed.is_none() {
            self.arrive()?;
        }
        self.pass_on(reports);
        outcome
    }

    /// Puts the session on the roster, if its hello has been accepted.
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
        if !(self.shared.roster.lock()).admit(&driver, expiry_s, visit, &self.line) {
            self.line.revoke();
            return Err(Fault::InvalidToken);
        }
        self.listed = Some((driver, visit));
        self.announce(ActivityKind::Arrived);
        Ok(())
    }

    fn pass_on(&self, reports: Vec<Report>) {
        for report in reports {
            match report {
                Report::Answer(outcome) => self.line.answer(outcome),
                Report::Ping(ping, mark) => self.announce(ActivityKind::Ping { ping, mark }),
                Report::Photo(delivery, bytes) => {
                    self.announce(ActivityKind::Photo { delivery, bytes })
                }
            }
        }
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

    fn poll_deadline(&mut self, cx: &mut Context<'_>, mut timer: Pin<&mut Sleep>) -> Poll<()> {
        let Some(deadline_us) = self.line.state.lock().protocol.deadline_us() else {
            return Poll::Pending;
        };
        if self.armed_us.replace(deadline_us) != Some(deadline_us) {
            let wait = Duration::from_micros(deadline_us.saturating_sub(self.line.clock.now_us()));
            timer
                .as_mut()
                .reset(Instant::now() + wait.min(LONGEST_SLEEP));
        }
        timer.poll(cx).map(|()| self.armed_us = None)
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
        self.log_close(&cause);
        if let Some((driver, _)) = &self.listed {
            let last = self.shared.roster.lock().remove(driver, &self.line);
            self.announce(ActivityKind::Departed { cause, last });
        }
    }
}
