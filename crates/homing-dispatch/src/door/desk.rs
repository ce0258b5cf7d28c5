//! The updates that have come through the door, until each is answered.
//!
//! Each has a ticket, whose number is in its reply subject. So one that has to go to another backend is
//! answered there like any request, and that answer comes back here through NATS.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::call::Call;
use crate::message::{Purpose, Push, Verdict};

/// NATS or another backend may lose an update. It is `unknown` after this, or the second if it is to be kept.
const PATIENCE: [Duration; 2] = [Duration::from_millis(6500), Duration::from_secs(10)];
/// The most that a door has on its way through NATS, which has no credit of its own.
const MAX_AWAY_BYTES: usize = 4 << 20;

pub struct Desk {
    /// The start of each reply subject.
    inbox: String,
    /// By their patience, which a number's lowest bit gives. The oldest are first.
    tickets: [BTreeMap<u64, Ticket>; 2],
    issued: u64,
    away_bytes: usize,
}

pub struct Ticket {
    call: Arc<Call>,
    tag: u64,
    came_at: Duration,
    weight: usize,
    /// It has been sent to another backend.
    is_away: bool,
}

impl Ticket {
    pub fn answer(self, verdict: Verdict, via: Option<String>, error: Option<String>) {
        let verdict = match verdict {
            Verdict::Read => homing_door::Verdict::Read,
            Verdict::Offline => homing_door::Verdict::Offline,
            Verdict::BackedUp => homing_door::Verdict::BackedUp,
            Verdict::Superseded => homing_door::Verdict::Superseded,
            Verdict::Invalid => homing_door::Verdict::Invalid,
            Verdict::Kept => homing_door::Verdict::Kept,
            Verdict::Unknown | Verdict::Revoked | Verdict::Online => homing_door::Verdict::Unknown,
        };
        self.call.answer(homing_door::Answer {
            tag: self.tag,
            verdict: verdict.into(),
            via: via.unwrap_or_default(),
            error: error.unwrap_or_default(),
        });
    }
}

impl Desk {
    pub fn new(inbox: String) -> Self {
        Self {
            inbox,
            tickets: Default::default(),
            issued: 0,
            away_bytes: 0,
        }
    }

    /// Gives the update's reply subject.
    pub fn issue(&mut self, now: Duration, (call, tag): (&Arc<Call>, u64), push: &Push) -> String {
        self.issued += 2;
        let number = self.issued + u64::from(push.purpose != Purpose::Update);
        let ticket = Ticket {
            call: call.clone(),
            tag,
            came_at: now,
            weight: push.weight(),
            is_away: false,
        };
        self.tickets[number as usize & 1].insert(number, ticket);
        [&self.inbox, itoa::Buffer::new().format(number)].concat()
    }

    /// The ticket's number, if this reply subject is one of the desk's.
    pub fn number(&self, reply: Option<&str>) -> Option<u64> {
        reply?.strip_prefix(&self.inbox)?.parse().ok()
    }

    /// Gives `None` if it has been answered already.
    pub fn redeem(&mut self, number: u64) -> Option<Ticket> {
        let ticket = self.tickets[number as usize & 1].remove(&number)?;
        self.away_bytes -= ticket.weight * usize::from(ticket.is_away);
        Some(ticket)
    }

    pub fn note_away(&mut self, number: u64) {
        if let Some(ticket) = self.tickets[number as usize & 1].get_mut(&number)
            && !std::mem::replace(&mut ticket.is_away, true)
        {
            self.away_bytes += ticket.weight;
        }
    }

    pub fn may_pass_on(&self) -> bool {
        self.away_bytes < MAX_AWAY_BYTES
    }

    /// The number of a ticket that has waited too long.
    pub fn overdue(&self, now: Duration) -> Option<u64> {
        let mut kinds = self.tickets.iter().zip(PATIENCE);
        kinds.find_map(|(tickets, patience)| {
            let (number, oldest) = tickets.first_key_value()?;
            (now >= oldest.came_at + patience).then_some(*number)
        })
    }
}
