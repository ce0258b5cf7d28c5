//! The courier application on a phone: it writes what the schedule brings, tells the judge what it
//! reads, and carries its photos from one session to the next.

use std::time::Duration;

use homing_courier::Name;
use homing_courier::protocol::{Event, LoadPlan, Owner, PhoneSession, PlannedUpdate, UpdateFlow};
use homing_quic::dialer::{DialerEvent, SessionNumber};
use homing_quic::{CloseReason, Connection, ErrorCode, Event as Transport};

use super::Phone;
use crate::check::{Ending, NewPath, SessionId};
use crate::world::dice::Purpose;
use crate::world::stage::Stage;
use crate::world::trace::trace;

pub(super) struct Session {
    number: SessionNumber,
    courier: PhoneSession,
    tally: Tally,
}

/// What a session has written and read.
#[derive(Default)]
struct Tally {
    /// Known once the backend has greeted the phone.
    owner: Option<u32>,
    /// Our clock less the owner's, in microseconds.
    clock_offset: i64,
    probes_unechoed: u32,
    updates_read: u32,
    awaits_updates: bool,
    is_draining: bool,
    was_silent: bool,
}

impl Session {
    fn has_work_under_way(&self) -> bool {
        self.tally.probes_unechoed > 0 || self.courier.unconfirmed().len() > 0
    }
}

impl Phone {
    /// The backend that owns the phone's session, if it has one.
    pub fn owner(&self) -> Option<u32> {
        self.sessions
            .iter()
            .rev()
            .find_map(|session| session.tally.owner)
    }

    pub fn send_ping(&mut self, size: u32, stage: &mut Stage) {
        match self.newest_session() {
            Some((courier, connection)) => courier.send_test_ping(connection, size),
            None => self.backlog.get_or_insert_default().pings.push(size),
        }
        self.drive(stage);
    }

    pub fn take_photo(&mut self, size: u64, stage: &mut Stage) {
        stage.judge.photo_taken();
        self.last_photo_micros = stage.now.as_micros().max(self.last_photo_micros + 1);
        self.send_photo(Name::from(self.last_photo_micros), size, stage);
        self.drive(stage);
    }

    pub(super) fn is_waiting(&self) -> bool {
        let waits =
            |session: &Session| session.tally.awaits_updates || session.has_work_under_way();
        self.sessions.iter().any(waits)
            || self
                .backlog
                .as_ref()
                .is_some_and(|backlog| !backlog.photos.is_empty())
    }

    pub(super) fn write_probe(&mut self, onto_standby: bool, stage: &mut Stage) -> Option<()> {
        let greeted = self
            .sessions
            .iter()
            .rposition(|session| session.tally.owner.is_some())?;
        let path = self.current_path()?;
        let path = NewPath {
            path: path.name,
            base_rtt: path.rtt,
            jitter: stage.networks[path.network()].conditions.jitter,
            standby: onto_standby,
            mid_upload: self
                .sessions
                .iter()
                .any(|session| session.courier.unconfirmed().len() > 0),
        };
        let id = self.session_id(self.sessions[greeted].number);
        let session = &mut self.sessions[greeted];
        let probe = session
            .courier
            .send_probe(self.dialer.session_mut(session.number)?);
        session.tally.probes_unechoed += 1;
        trace!(
            self,
            stage, "PROBE {probe} on path {}, rtt {:?}", path.path, path.base_rtt
        );
        stage
            .judge
            .probe_written(stage.at(), id, probe_name(id, probe), path);
        Some(())
    }

    /// Says whether there was anything to do.
    pub(super) fn run_application(&mut self, stage: &mut Stage) -> bool {
        let mut acted = false;
        while let Some(event) = self.dialer.poll_event() {
            acted = true;
            trace!(self, stage, "{event:?}");
            match event {
                DialerEvent::DialFailed(_) => {}
                DialerEvent::Session(number, Transport::Connected) => {
                    self.start_session(number, stage)
                }
                DialerEvent::Session(number, Transport::Closed) => {
                    let reason = self
                        .dialer
                        .session(number)
                        .and_then(Connection::close_reason);
                    self.end_session(number, reason.map_or(Ending::TimedOut, ending), stage);
                }
                DialerEvent::Session(number, event) => self.pass_event(number, event, stage),
            }
        }
        if let [older @ .., newest] = &self.sessions[..]
            && let Some(drained) = older.iter().find(|session| !session.has_work_under_way())
            && newest.tally.owner.is_some()
        {
            let ending = match drained.tally.was_silent && !drained.tally.is_draining {
                true => Ending::Left,
                false => Ending::Drained,
            };
            self.end_session(drained.number, ending, stage);
            acted = true;
        }
        acted
    }

    fn newest_session(&mut self) -> Option<(&mut PhoneSession, &mut Connection)> {
        let current = self.dialer.current()?;
        let session = self
            .sessions
            .last_mut()
            .filter(|session| session.number == current)?;
        Some((&mut session.courier, self.dialer.session_mut(current)?))
    }

    /// Like the courier's client, it starts none on a draining session.
    fn send_photo(&mut self, delivery: Name, size: u64, stage: &mut Stage) {
        let phone = self.index;
        let draining = self.sessions.last().is_some_and(|it| it.tally.is_draining);
        match self.newest_session().filter(|_| !draining) {
            Some((courier, connection)) => {
                stage.judge.photo_began(stage.at(), phone, &delivery);
                courier.send_test_photo(connection, delivery, size);
            }
            None => self
                .backlog
                .get_or_insert_default()
                .photos
                .push((delivery, size)),
        }
    }

    fn start_session(&mut self, number: SessionNumber, stage: &mut Stage) {
        let token = stage.token_key.sign(&self.driver(), u64::MAX);
        let plan = self.plan_updates(number, stage);
        let courier = PhoneSession::new(&token, Some(&plan)).expect("the token was just signed");
        let awaits_updates = plan.updates.is_some() || !plan.extra_updates.is_empty();
        let tally = Tally {
            awaits_updates,
            ..Tally::default()
        };
        self.sessions.push(Session {
            number,
            courier,
            tally,
        });
        self.pass_event(number, Transport::Connected, stage);

        let Some(backlog) = self.backlog.take() else {
            return;
        };
        if let Some((courier, connection)) = self.newest_session() {
            backlog
                .pings
                .iter()
                .for_each(|size| courier.send_test_ping(connection, *size));
        }
        for (delivery, size) in backlog.photos {
            self.send_photo(delivery, size, stage);
        }
    }

    /// The backend counts the plan's times from when it reads it, half a round trip from now.
    fn plan_updates(&self, number: SessionNumber, stage: &Stage) -> LoadPlan {
        let rtt = self.current_path().map_or(Duration::ZERO, |path| path.rtt);
        let read_at = stage.now + rtt / 2;
        let flow = stage.scenario.groups[self.group()]
            .update
            .filter(|_| read_at < stage.end());
        let extras = stage.extra_updates.get(&self.index).into_iter().flatten();
        LoadPlan {
            session: number.0,
            seed: stage
                .dice_for(Purpose::Client, self.number, number.0.into())
                .word(),
            updates: flow.map(|flow| UpdateFlow {
                every_us: flow.every.as_micros() as u64,
                min_bytes: flow.size.low as u32,
                max_bytes: flow.size.high as u32,
                lasting_us: (stage.end() - read_at).as_micros() as u64,
            }),
            extra_updates: extras
                .filter(|(due, _)| *due >= stage.now)
                .map(|&(due, bytes)| PlannedUpdate {
                    after_us: (due - read_at).as_micros() as u64,
                    bytes,
                })
                .collect(),
        }
    }

    fn pass_event(&mut self, number: SessionNumber, event: Transport, stage: &mut Stage) {
        let id = self.session_id(number);
        let session = self
            .sessions
            .iter_mut()
            .find(|session| session.number == number);
        let (Some(session), Some(connection)) = (session, self.dialer.session_mut(number)) else {
            return;
        };
        session.tally.is_draining |= event == Transport::Draining;
        session.tally.was_silent |= event == Transport::Silent;
        let mut sizes = Vec::new();
        if stage.receipts.is_some() {
            sizes.extend(
                session
                    .courier
                    .unconfirmed()
                    .map(|(delivery, size)| (delivery.clone(), size)),
            );
        }
        let outcome = session.courier.handle_event(connection, event, |event| {
            trace!(self, stage, "{event:?}");
            if let (Event::Confirmed(confirmed), Some(receipts)) = (&event, &mut stage.receipts) {
                let photos = sizes.extract_if(.., |(delivery, _)| delivery == confirmed);
                receipts.extend(photos.map(|(delivery, size)| (id.phone, delivery, size)));
            }
            session.tally.report(id, event, stage);
        });
        if let Err(fault) = outcome {
            stage
                .judge
                .wrong_data(stage.at(), id, format!("unreadable message: {fault}"));
            connection.close(stage.now, fault.code(), "");
        }
    }

    fn end_session(&mut self, number: SessionNumber, ending: Ending, stage: &mut Stage) {
        trace!(self, stage, "session {} ended: {ending:?}", number.0);
        stage
            .judge
            .session_ended(stage.at(), self.session_id(number), ending);
        let client = self.client(stage);
        client.release(stage.now, number);
        client.dial(stage.now);
        if let Some(position) = self
            .sessions
            .iter()
            .position(|session| session.number == number)
        {
            let session = self.sessions.remove(position);
            self.sessions.shrink_to_fit();
            for (delivery, size) in session.courier.unconfirmed() {
                stage.judge.photo_restarted(self.index, delivery);
                self.send_photo(delivery.clone(), size, stage);
            }
        }
    }
}

impl Tally {
    fn report(&mut self, id: SessionId, event: Event, stage: &mut Stage) {
        let at = stage.at();
        match event {
            Event::Welcomed(Some(Owner {
                backend, clock_us, ..
            })) => {
                self.owner = Some(backend);
                self.clock_offset = stage.clock_offset(backend, clock_us);
                stage.judge.session_started(at, id, backend);
            }
            Event::TestUpdate { written_us, .. } => {
                let written = written_us.saturating_add_signed(self.clock_offset);
                let written = Duration::from_micros(written).min(at);
                stage
                    .judge
                    .update_read(at, id, self.updates_read.into(), written);
                self.updates_read += 1;
            }
            Event::UpdatesEnded => self.awaits_updates = false,
            Event::Echo { number, .. } => {
                self.probes_unechoed = self.probes_unechoed.saturating_sub(1);
                stage.judge.probe_echoed(at, id, probe_name(id, number));
            }
            Event::Confirmed(delivery) => {
                stage.judge.photo_confirmed(at, id.phone, &delivery);
                if let Ok(taken) = delivery.as_str().parse() {
                    stage
                        .judge
                        .photo_took(at.saturating_sub(Duration::from_micros(taken)));
                }
            }
            // The report counts it as unfinished.
            Event::Refused(..) => {}
            Event::WrongByte { flow, offset } => {
                stage.judge.wrong_data(
                    at,
                    id,
                    format!("wrong byte in {flow:?} at offset {offset}"),
                );
            }
            Event::Welcomed(None) | Event::Update(_) => {
                stage
                    .judge
                    .wrong_data(at, id, "a message that no load test sends".into());
            }
        }
    }
}

fn probe_name(session: SessionId, number: u32) -> u64 {
    u64::from(session.serial) << 32 | u64::from(number)
}

fn ending(reason: &CloseReason) -> Ending {
    match reason {
        CloseReason::Reset | CloseReason::Superseded => Ending::Reset,
        CloseReason::Application { .. } => Ending::ClosedByOwner,
        CloseReason::PeerTransport(error) if error.code == ErrorCode::NO_ERROR => {
            Ending::ClosedByOwner
        }
        CloseReason::IdleTimeout | CloseReason::HandshakeTimeout => Ending::TimedOut,
        CloseReason::OutOfIds => Ending::OutOfIds,
        other => Ending::Failed(other.to_string()),
    }
}
