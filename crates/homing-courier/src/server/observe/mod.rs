//! What an operator learns of drivers: lines in the log, histograms, and answers to questions.
//!
//! Each line is written when its event happens, since a backend that crashes writes nothing at the end.

mod allowance;
mod drops;
pub mod inquiry;
mod metrics;
mod traces;
mod uploads;

use std::time::Duration;

use homing::Session;
use prometheus_client::registry::Registry;

use self::allowance::Allowance;
use self::drops::Drops;
use self::metrics::Metrics;
use self::traces::Traces;
pub(super) use self::uploads::TimedUploads;
use self::uploads::{Party, TimedUpload};
use super::Courier;
use super::line::{Line, State};
use crate::Name;
use crate::protocol::{BackendSession, Wait, WaitKind};

/// An update or a stored item gets a line if it took this long. A line for each would add a twentieth to a
/// worker's cost for a photo.
const NOTABLE: Duration = Duration::from_secs(1);

/// Logs a line about a driver's session, with its path, if the driver's allowance has room.
macro_rules! log {
    ($level:ident, $records:expr, $session:expr, $protocol:expr, $($fields:tt)*) => {
        if tracing::enabled!(tracing::Level::$level)
            && let Some(driver) = $protocol.driver()
            && $records.allows(&$records.lines, driver, 1)
        {
            let (route, path) = $session.look(|it, _| (it.route(), it.recovery_figures()));
            tracing::event!(
                tracing::Level::$level,
                %driver,
                session = ?$session.id(),
                peer = %route.peer(),
                tcp = route.is_reliable().then_some(true),
                network = $protocol.network().map(tracing::field::display),
                rtt_ms = path.latest_rtt.as_millis() as u64,
                $($fields)*
            );
        }
    };
}

pub(super) struct Records {
    metrics: Metrics,
    lines: Allowance,
    waits: Allowance,
    drops: Drops,
    /// For what goes into `drops`.
    endings: Allowance,
    pub traces: Traces,
}

impl Courier {
    /// Adds the histograms of photos, updates and phones' waits.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.0.records.metrics.register(registry);
    }
}

impl Records {
    pub fn new() -> Self {
        Self {
            metrics: Metrics::new(),
            lines: Allowance::new(2, 64),
            waits: Allowance::new(4, 512),
            drops: Drops::default(),
            endings: Allowance::new(1, 16),
            traces: Traces::default(),
        }
    }

    pub fn on_arrival(&self, line: &Line, driver: &Name) {
        self.traces.follow(driver, &line.session);
        let protocol = &line.state.lock().protocol;
        log!(INFO, self, line.session, protocol, "a session began");
    }

    /// A fleet sees several moves for each photo, so a quick one is not worth a line by default.
    pub fn on_move(&self, line: &Line, took: Duration) {
        if tracing::enabled!(tracing::Level::DEBUG) {
            let (protocol, ms) = (&line.state.lock().protocol, took.as_millis() as u64);
            log!(DEBUG, self, line.session, protocol, ms, "a session moved");
        }
    }

    pub fn on_update_answered(&self, line: &Line, took: Duration) {
        self.metrics.updates.observe(took.as_secs_f64());
        if took >= NOTABLE {
            let (protocol, ms) = (&line.state.lock().protocol, took.as_millis() as u64);
            log!(
                INFO,
                self,
                line.session,
                protocol,
                ms,
                "an update was answered late"
            );
        }
    }

    pub fn on_waits(&self, line: &Line, waits: &[Wait]) {
        let protocol = &line.state.lock().protocol;
        let Some(driver) = protocol.driver() else {
            return;
        };
        for wait in (waits.iter()).filter(|it| self.allows(&self.waits, driver, it.count)) {
            self.metrics.count_wait(wait);
            if wait.is_notable() {
                if wait.kind == WaitKind::Silence && self.endings.take(driver, 1) {
                    self.drops.note_silence(line, protocol, wait);
                }
                let previous = protocol
                    .history()
                    .first()
                    .filter(|_| wait.kind.reason().is_some());
                log!(
                    INFO,
                    self,
                    line.session,
                    protocol,
                    kind = wait.kind.name(),
                    reason = wait.kind.reason(),
                    previous = previous.map(|it| tracing::field::debug(it.id)),
                    ms = wait.millis,
                    ago_s = wait.ago_s,
                    phone_rtt_ms = wait.rtt_ms,
                    "a phone waited"
                );
            }
        }
    }

    /// Call it before the session's task sleeps. Returns when to call it again at the latest.
    pub fn follow_uploads(&self, line: &Line, state: &mut State) -> Option<u64> {
        let State {
            protocol, timed, ..
        } = state;
        if timed.is_empty() && protocol.uploads().next().is_none() {
            return None;
        }
        let now_us = line.clock.now_us();
        for upload in timed.follow(&line.session, protocol, now_us) {
            self.log_upload(&line.session, protocol, &upload, Some("given_up"));
        }
        for upload in timed.take_overdue(now_us) {
            self.log_upload(&line.session, protocol, upload, None);
        }
        timed.deadline_us()
    }

    /// Comes before the protocol is told of the outcome.
    pub fn on_outcome(&self, line: &Line, stream: homing::StreamId, is_stored: bool) {
        let state = &mut *line.state.lock();
        self.follow_uploads(line, state);
        let Some(upload) = state.timed.remove(stream) else {
            return;
        };
        for party in Party::ALL.into_iter().filter(|_| is_stored) {
            (self.metrics.photos(party)).observe(upload.waited_for(party).as_secs_f64());
        }
        let took: Duration = Party::ALL.map(|it| upload.waited_for(it)).iter().sum();
        if !is_stored || took >= NOTABLE || tracing::enabled!(tracing::Level::DEBUG) {
            let outcome = if is_stored { "stored" } else { "refused" };
            self.log_upload(&line.session, &state.protocol, &upload, Some(outcome));
        }
    }

    pub fn on_end(&self, line: &Line) {
        let cause = line.departure();
        let state = &mut *line.state.lock();
        if (state.protocol.driver()).is_some_and(|it| self.endings.take(it, 1)) {
            self.drops
                .note_end(line, &state.protocol, cause.to_string());
        }
        self.follow_uploads(line, state);
        for upload in state.timed.iter() {
            self.log_upload(&line.session, &state.protocol, upload, Some("cut_off"));
        }
    }

    fn log_upload(
        &self,
        session: &Session,
        protocol: &BackendSession,
        upload: &TimedUpload,
        outcome: Option<&str>,
    ) {
        let it = upload.describe(session);
        log!(
            INFO, self, session, protocol,
            delivery = %upload.id.delivery,
            name = upload.id.name.as_ref().map(tracing::field::display),
            outcome,
            waiting_for = (outcome != Some("stored")).then_some(it.waiting_for),
            bytes = it.bytes,
            received = it.received,
            resumed_at = it.resumed_at,
            network_ms = it.network_ms,
            backend_ms = it.backend_ms,
            store_ms = it.store_ms,
            longest_gap_ms = it.longest_gap_ms,
            packets = it.packets,
            packets_lost = it.packets_lost,
            moves = it.moves,
            "an upload {}",
            if outcome.is_some() { "ended" } else { "is slow" }
        );
    }

    fn allows(&self, allowance: &Allowance, driver: &Name, count: u8) -> bool {
        let has_room = allowance.take(driver, count.into());
        if !has_room {
            self.metrics.left_out.inc_by(count.into());
        }
        has_room
    }
}
