//! Times what the driver waits for, and tells the backend. A report has no timer of its own. It only
//! follows something else that the phone sends, so it never wakes the radio. Each new session is also told
//! how the last ones ended.

use homing::quic::{CloseReason, ConnectionId, Event as Transport, PathEvent};

use super::link::Link;
use super::{PhoneEvent, Sessions};
use crate::protocol::history::{MAX_PAST, PastSession};
use crate::protocol::waits::MAX_WAITS;
use crate::protocol::{Event, PhoneSession, Reason, Wait, WaitKind};

/// Waits that are not notable gather for this long.
const GATHER_US: u64 = 120_000_000;
/// One message is timed at once, and no more often than this.
const MESSAGE_GAP_US: u64 = 1_000_000;

#[derive(Debug, Default)]
pub(super) struct Stopwatch {
    /// The session that was welcomed last.
    session: Option<u32>,
    /// Its ID, and when that was.
    welcome: Option<(ConnectionId, u64)>,
    /// Those before it, the newest first. Each has the time at which it stopped working.
    history: Vec<(PastSession, u64)>,
    /// Why it needs a successor.
    reason: Option<Reason>,
    /// Since when no session has worked.
    cut_off_us: Option<u64>,
    rtt_ms: u16,
    /// The newest session, and how much has been written to its control stream.
    written: Option<(u32, u64)>,
    /// When the timed message was written, and the same for where it ends.
    message: Option<(u64, (u32, u64))>,
    next_message_us: u64,
    /// The items' tickets, and when each was taken on.
    items: Vec<(u64, Option<u64>)>,
    /// Each with the time at which it ended.
    unreported: Vec<(Wait, u64)>,
    report_us: u64,
    /// Where the last report ends, and its waits, until the backend has acknowledged it.
    reported: Option<(u64, Vec<(Wait, u64)>)>,
}

impl Stopwatch {
    pub fn take_item(&mut self, ticket: u64) {
        self.items.push((ticket, None));
    }

    /// Returns when the item was taken on.
    pub fn forget_item(&mut self, ticket: u64) -> Option<u64> {
        let index = self.items.iter().position(|it| it.0 == ticket)?;
        self.items.swap_remove(index).1
    }

    pub fn see(
        &mut self,
        sessions: &mut impl Sessions,
        session: u32,
        event: Transport,
        now_us: u64,
    ) {
        match event {
            _ if self.session != Some(session) => {}
            Transport::Path(PathEvent::Moved { took, .. }) => {
                self.note(WaitKind::Move, took.as_micros() as u64, now_us)
            }
            Transport::Draining => self.reason = Some(Reason::Drain),
            Transport::Heard => {
                if let Some(since_us) = self.cut_off_us.take() {
                    self.note(WaitKind::Silence, now_us.saturating_sub(since_us), now_us);
                }
            }
            Transport::Closed => {
                self.cut_off_us.get_or_insert(now_us);
                let reason = sessions.with(session, |it| it.close_reason().cloned());
                self.reason.get_or_insert(match reason {
                    Some(CloseReason::Reset) => Reason::Reset,
                    Some(CloseReason::Superseded) => Reason::Silence,
                    Some(CloseReason::IdleTimeout) => Reason::Idle,
                    Some(CloseReason::OutOfIds) => Reason::OutOfIds,
                    Some(CloseReason::Application { .. } | CloseReason::Local { .. }) => {
                        Reason::Closed
                    }
                    _ => Reason::Error,
                });
            }
            _ => {}
        }
    }

    /// Comes last in [`Phone::advance`](super::Phone::advance), with the events that it will return.
    pub fn advance(
        &mut self,
        sessions: &mut impl Sessions,
        links: &mut [Link],
        events: &[PhoneEvent],
        now_us: u64,
    ) {
        if self.session.is_none() {
            self.cut_off_us.get_or_insert(now_us);
            self.reason = Some(Reason::Start);
        }
        if let Some(link) = links.iter().find(|it| Some(it.session) == self.session) {
            self.cut_off_us = link.silent_since_us;
        }
        for (_, since_us) in &mut self.items {
            since_us.get_or_insert(now_us);
        }
        for event in events {
            if let PhoneEvent::Session(session, Event::Welcomed(_)) = event
                && let Some(link) = links.iter_mut().find(|it| it.session == *session)
            {
                self.tell_history(sessions, link, now_us);
            }
        }
        let mut is_sending = false;
        let mut newest = links.last_mut().filter(|it| it.is_welcomed);
        if let Some(link) = &mut newest {
            let rtt = sessions.with(link.session, |it| it.stats().rtt);
            self.rtt_ms = rtt.as_millis().try_into().unwrap_or(u16::MAX);
            is_sending = self.follow_messages(sessions, link, now_us);
        }
        for event in events {
            is_sending |= matches!(
                event,
                PhoneEvent::ItemBegan { .. } | PhoneEvent::ItemDone(..)
            );
            self.follow_event(event, now_us);
        }
        if let Some(link) = newest.filter(|it| !it.is_silent())
            && is_sending
            && self.reported.is_none()
            && !self.unreported.is_empty()
            && now_us >= self.report_us
        {
            let waits = self.unreported.iter().map(|&(wait, ended_us)| Wait {
                ago_s: (now_us.saturating_sub(ended_us) / 1_000_000)
                    .try_into()
                    .unwrap_or(u16::MAX),
                ..wait
            });
            let report = Wait::encode_all(waits);
            link.act(sessions, |protocol, it| protocol.report_waits(it, &report));
            let end = link.protocol.written();
            self.written = Some((link.session, end));
            self.reported = Some((end, std::mem::take(&mut self.unreported)));
        }
    }

    /// The radio is awake for the welcome.
    fn tell_history(&mut self, sessions: &mut impl Sessions, link: &mut Link, now_us: u64) {
        let newest = sessions.with(link.session, |it| it.first_id());
        let Some((id, began_us)) = self.welcome.replace((newest, now_us)) else {
            return;
        };
        let ended_us = self.cut_off_us.unwrap_or(now_us);
        let span = |from_us: u64, to_us: u64, unit_us: u64| {
            (to_us.saturating_sub(from_us) / unit_us)
                .try_into()
                .unwrap_or(u32::MAX)
        };
        let past = PastSession {
            id,
            reason: self.reason.unwrap_or(Reason::Silence),
            lasted_s: span(began_us, ended_us, 1_000_000),
            ago_s: 0,
            gap_ms: span(ended_us, now_us, 1000),
        };
        self.history.truncate(MAX_PAST - 1);
        self.history.insert(0, (past, ended_us));
        let history =
            PastSession::encode_all(self.history.iter().map(|&(past, ended_us)| PastSession {
                ago_s: span(ended_us, now_us, 1_000_000),
                ..past
            }));
        link.act(sessions, |protocol, it| protocol.send_history(it, &history));
    }

    /// Says whether a message has been written on this link since the last call.
    fn follow_messages(
        &mut self,
        sessions: &mut impl Sessions,
        link: &mut Link,
        now_us: u64,
    ) -> bool {
        let written = (link.session, link.protocol.written());
        let before = (self.written.replace(written)).filter(|it| it.0 == link.session);
        let has_written = before.is_some_and(|it| it != written);
        if before.is_none() {
            // The new session has repeated what the old one left.
            self.message.iter_mut().for_each(|(_, end)| *end = written);
            if let Some((_, waits)) = self.reported.take() {
                self.unreported.splice(..0, waits);
                self.unreported.truncate(MAX_WAITS);
            }
        } else if has_written && self.message.is_none() && now_us >= self.next_message_us {
            self.message = Some((now_us, written));
            self.next_message_us = now_us + MESSAGE_GAP_US;
        }
        if let Some((since_us, (_, end))) = self.message
            && link.act(sessions, PhoneSession::acknowledged) >= end
        {
            self.message = None;
            self.note(WaitKind::Message, now_us.saturating_sub(since_us), now_us);
        }
        (self.reported).take_if(|(end, _)| link.act(sessions, PhoneSession::acknowledged) >= *end);
        has_written
    }

    fn follow_event(&mut self, event: &PhoneEvent, now_us: u64) {
        let (kind, since_us) = match event {
            PhoneEvent::Session(session, Event::Welcomed(_)) => {
                self.session = Some(*session);
                let reason = self.reason.take().unwrap_or(Reason::Silence);
                (
                    WaitKind::Connect(reason),
                    self.cut_off_us.take().or(Some(now_us)),
                )
            }
            PhoneEvent::ItemDone(item, outcome) => (
                WaitKind::Photo,
                self.forget_item(item.ticket).filter(|_| outcome.is_ok()),
            ),
            _ => return,
        };
        if let Some(since_us) = since_us {
            self.note(kind, now_us.saturating_sub(since_us), now_us);
        }
    }

    fn note(&mut self, kind: WaitKind, micros: u64, now_us: u64) {
        let mut wait = Wait {
            kind,
            count: 1,
            millis: (micros / 1000).try_into().unwrap_or(u32::MAX),
            ago_s: 0,
            rtt_ms: self.rtt_ms,
        };
        if self.unreported.is_empty() {
            self.report_us = now_us + GATHER_US;
        }
        let is_alike = |(it, _): &(Wait, u64)| {
            it.kind == kind && it.bucket() == wait.bucket() && it.count < u8::MAX
        };
        if wait.is_notable() {
            self.report_us = now_us;
        } else if let Some(index) = self.unreported.iter().position(is_alike) {
            let (Wait { count, millis, .. }, _) = self.unreported.remove(index);
            wait.count += count;
            wait.millis = (wait.millis + millis * u32::from(count) + u32::from(count / 2))
                / u32::from(wait.count);
        }
        if self.unreported.len() < MAX_WAITS {
            self.unreported.push((wait, now_us));
        }
    }
}
