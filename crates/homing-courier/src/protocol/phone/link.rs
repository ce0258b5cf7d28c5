//! One of the phone's sessions, and what the phone knows of its health.

use homing::quic::Connection;

use super::Sessions;
use crate::ItemId;
use crate::protocol::{PhoneSession, UpdateOutcome};

/// Without a balancer's doubt, the transport reports a silence only once it has lasted this long.
const UNDOUBTED_SILENCE_US: u64 = 900_000;

#[derive(Debug)]
pub(super) struct Link {
    pub session: u32,
    pub protocol: PhoneSession,
    pub is_welcomed: bool,
    pub is_draining: bool,
    pub silent_since_us: Option<u64>,
    /// Updates were left in the stream, because the application had not read earlier ones.
    pub has_unread: bool,
    /// The number under which this session carries the latest probe, until that is echoed.
    pub probe: Option<u32>,
    /// Where the last answer to an update ends in the control stream.
    answers_end: u64,
    /// What the transport was last told.
    awaits_answer: bool,
}

impl Link {
    pub fn new(session: u32, protocol: PhoneSession) -> Self {
        Self {
            session,
            protocol,
            is_welcomed: false,
            is_draining: false,
            silent_since_us: None,
            has_unread: false,
            probe: None,
            answers_end: 0,
            awaits_answer: false,
        }
    }

    pub fn act<R>(
        &mut self,
        sessions: &mut impl Sessions,
        act: impl FnOnce(&mut PhoneSession, &mut Connection) -> R,
    ) -> R {
        sessions.with(self.session, |it| act(&mut self.protocol, it))
    }

    pub fn send_probe(&mut self, sessions: &mut impl Sessions) -> (u32, u32) {
        let number = self.act(sessions, PhoneSession::send_probe);
        self.probe = Some(number);
        (self.session, number)
    }

    pub fn answer_update(&mut self, sessions: &mut impl Sessions, answer: Option<UpdateOutcome>) {
        self.answers_end = self.act(sessions, |protocol, it| protocol.answer_update(it, answer));
    }

    pub fn fall_silent(&mut self, sessions: &mut impl Sessions, now_us: u64) {
        let is_doubted = sessions.with(self.session, |it| it.is_doubted());
        let lasted_us = if is_doubted { 0 } else { UNDOUBTED_SILENCE_US };
        (self.silent_since_us).get_or_insert(now_us.saturating_sub(lasted_us));
    }

    pub fn is_silent(&self) -> bool {
        self.silent_since_us.is_some()
    }

    pub fn carries(&self, id: &ItemId) -> bool {
        (self.protocol.unconfirmed()).any(|carried| carried == id)
    }

    pub fn has_items(&self) -> bool {
        self.protocol.unconfirmed().len() > 0
    }

    /// Has the transport watch the backend for as long as a receipt or an awaited outcome is owed.
    pub fn watch_backend(&mut self, sessions: &mut impl Sessions, awaits_pings: bool) {
        let awaits = awaits_pings || self.has_items();
        if std::mem::replace(&mut self.awaits_answer, awaits) != awaits {
            sessions.with(self.session, |it| it.set_awaiting_answer(awaits));
        }
    }

    /// Whether closing it would lose nothing that a newer session cannot do as well.
    pub fn is_spent(&mut self, sessions: &mut impl Sessions) -> bool {
        !self.has_items()
            && self.probe.is_none()
            && sessions.with(self.session, |it| it.lasting_streams()) == 0
            && (self.is_silent()
                || self.act(sessions, PhoneSession::acknowledged) >= self.answers_end)
    }
}
