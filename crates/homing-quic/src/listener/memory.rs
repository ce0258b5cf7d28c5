//! A worker's budget for buffers, and each account's part of it.
//!
//! Flow control cannot keep a budget, because credit cannot be taken back and thousands of quiet
//! sessions each hold some. So the listener counts what sessions really hold. Past half of the
//! budget it grants no more credit than they have, and past a limit it closes the worst of them.
//!
//! Holding credit back helps only against memory that is on its way to being freed. What silent peers
//! hold is stuck, as are the tables of streams that wait for credit. So the half is half of the rest.
//!
//! A session that is closed for memory keeps the acknowledged bytes that its application is reading.
//! These remains can only shrink, so they close no other session, and have some room of their own.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use super::Listener;
use crate::{Account, IdIssuer, Time};

/// What an idle session costs, with its application's task. It counts against the session's
/// account, so that nobody can fill the table of sessions. `max_sessions` bounds the sum.
const SESSION_BYTES: usize = 4 << 10;

/// The parts of the budget that all strangers, and one named account, may hold.
const STRANGERS_PART: usize = 8;
const ACCOUNT_PART: usize = 4;
/// An account's part while memory is short, so that a few cannot keep it short for everyone.
const SHORT_ACCOUNT_PART: usize = 32;

/// The remains of evicted sessions may take the worker past its budget by this part of it.
const REMAINS_PART: usize = 2;

/// Gateways' own buffers may take the worker past its budget by this many eighths of it, since the
/// windows of one session nearly fill the least budget.
const GATEWAYS_EIGHTHS: usize = 3;
/// While the worker is nearly full, a gateway's client that holds over this part of the budget waits.
const WAITING_PART: usize = 16;

/// However much is stuck, memory is not short until the rest takes this part of the budget.
const WORKING_PART: usize = 8;
/// A peer that is unheard for this long is silent.
const SILENCE: Duration = Duration::from_secs(2);
/// How often the sessions are searched for silent ones, while memory is short or over a limit.
const ROLL_CALL: Duration = Duration::from_secs(1);

/// What an ordinary handshake counts for.
const HANDSHAKE_BYTES: usize = 20 << 10;

/// What one session counts for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Charge {
    account: Account,
    /// In whole units of `SESSION_BYTES`, so that a passing message changes nothing.
    buffers: u32,
    /// The part of `buffers` that waiting does not free.
    stuck: u32,
    /// The part of `buffers` that a gateway holds, outside the transport.
    in_gateway: u32,
    is_established: bool,
    is_evicted: bool,
}

impl Charge {
    fn remains(self) -> usize {
        usize::from(self.is_evicted) * self.buffers as usize
    }

    fn bytes(self) -> usize {
        self.buffers as usize + usize::from(self.is_established) * SESSION_BYTES
    }
}

#[derive(Default)]
pub(super) struct Ledger {
    /// The bytes in all sessions' buffers.
    pub buffers: usize,
    /// The part of `buffers` that evicted sessions hold.
    remains: usize,
    stuck: usize,
    in_gateways: usize,
    /// When the sessions were last searched for silent ones.
    roll_called: Time,
    /// Those that have not been heard since are silent.
    silent_before: Time,
    accounts: HashMap<Account, usize>,
    pub evictions: u64,
    /// When handshakes were last searched for some to displace.
    pub handshakes_searched: Time,
    /// A session has grown past a limit since `keep_budget` last ran.
    is_overdrawn: bool,
}

impl Ledger {
    fn is_short(&self, budget: usize) -> bool {
        let room = budget.saturating_sub(self.stuck) / 2;
        self.buffers - self.stuck > room.max(budget / WORKING_PART)
    }

    /// What closing sessions could free or stop from growing, less what fits in the gateways' room.
    fn evictable(&self, budget: usize) -> usize {
        self.buffers - self.remains - self.in_gateways.min(budget / 8 * GATEWAYS_EIGHTHS)
    }

    fn is_nearly_full(&self, budget: usize) -> bool {
        self.evictable(budget) > budget / 8 * 7
    }

    fn held(&self, account: Account) -> usize {
        self.accounts.get(&account).copied().unwrap_or(0)
    }

    fn limit(&self, account: Account, budget: usize) -> usize {
        match account {
            Account::Own | Account::Gateway(_) => usize::MAX,
            Account::Stranger => budget / STRANGERS_PART,
            Account::Named(_) if self.is_short(budget) => budget / SHORT_ACCOUNT_PART,
            Account::Named(_) => budget / ACCOUNT_PART,
        }
    }

    fn replace(&mut self, old: Charge, new: Charge, budget: usize) {
        let was_short = self.is_short(budget);
        self.buffers = self.buffers - old.buffers as usize + new.buffers as usize;
        self.stuck = self.stuck - old.stuck as usize + new.stuck as usize;
        self.in_gateways = self.in_gateways - old.in_gateway as usize + new.in_gateway as usize;
        self.remains = self.remains - old.remains() + new.remains();
        self.adjust(old.account, |held| held - old.bytes());
        self.adjust(new.account, |held| held + new.bytes());
        self.is_overdrawn |= self.evictable(budget) > budget
            || self.buffers > budget + budget / REMAINS_PART
            || self.held(new.account) > self.limit(new.account, budget)
            || (self.is_short(budget) && !was_short);
    }

    fn adjust(&mut self, account: Account, change: impl FnOnce(usize) -> usize) {
        if account != Account::Own {
            match change(self.held(account)) {
                0 => self.accounts.remove(&account),
                held => self.accounts.insert(account, held),
            };
        }
    }
}

impl<I: IdIssuer + ?Sized> Listener<I> {
    pub(super) fn is_short_of_memory(&self) -> bool {
        self.ledger.is_short(self.config.memory)
    }

    /// The handshakes that fit in the strangers' part, beside those that are about to say who they are.
    pub(super) fn affordable_handshakes(&self) -> usize {
        (self.config.memory / STRANGERS_PART / 4 * 3 / HANDSHAKE_BYTES).max(1)
    }

    /// Finds the sessions that have fallen silent, unless it has done so lately.
    pub(super) fn call_roll(&mut self, now: Time) {
        if now < self.ledger.roll_called + ROLL_CALL {
            return;
        }
        self.ledger.roll_called = now;
        self.ledger.silent_before = Time::ZERO + (now - Time::ZERO).saturating_sub(SILENCE);
        let holders = (self.slots.iter()).filter(|(_, it)| it.charge.buffers > it.charge.stuck);
        for key in holders.map(|(key, _)| key as u32).collect::<Vec<_>>() {
            self.charge(key);
        }
    }

    /// Brings the ledger up to date with what a session holds now.
    #[inline]
    pub(super) fn charge(&mut self, key: u32) {
        let slot = &mut self.slots[key as usize];
        if !slot.held {
            slot.session.discard_if_closed();
        }
        let held = slot.session.footprint();
        let is_silent = slot.session.is_unheard_since(self.ledger.silent_before);
        let units =
            |bytes| u32::try_from(bytes / SESSION_BYTES * SESSION_BYTES).unwrap_or(u32::MAX);
        let buffers = units(held.unread + held.in_transit + held.standing);
        let draining = match slot.session.account() {
            // A gateway waits for its client and its service for as long as they like.
            Account::Gateway(_) => 0,
            _ => units(held.unread + usize::from(!is_silent) * held.in_transit),
        };
        let is_evicted = slot.session.is_evicted();
        let is_gateway = !is_evicted && matches!(slot.session.account(), Account::Gateway(_));
        let charge = Charge {
            account: if is_evicted {
                Account::Own
            } else {
                slot.session.account()
            },
            is_evicted,
            buffers,
            stuck: buffers - draining,
            in_gateway: units(usize::from(is_gateway) * slot.session.application_bytes()),
            is_established: slot.session.is_established(),
        };
        if charge != slot.charge {
            let old = std::mem::replace(&mut slot.charge, charge);
            self.ledger.replace(old, charge, self.config.memory);
        }
        if is_gateway {
            let (ledger, budget) = (&self.ledger, self.config.memory);
            // One session's requests fit, so they never wait for each other alone.
            let others = ledger.buffers - charge.buffers as usize;
            slot.session.set_should_wait(
                ledger.is_nearly_full(budget)
                    && others > budget / WAITING_PART
                    && ledger.held(charge.account) > budget / WAITING_PART,
            );
        }
    }

    pub(super) fn discharge(&mut self, key: u32) {
        let old = self.slots[key as usize].charge;
        (self.ledger).replace(old, Charge::default(), self.config.memory);
    }

    /// Closes sessions until every limit is kept.
    #[inline]
    pub(super) fn keep_budget(&mut self, now: Time) {
        if self.ledger.is_overdrawn {
            self.call_roll(now);
            self.evict_worst(now);
            self.discard_remains();
            self.ledger.is_overdrawn = false;
        }
    }

    /// It frees an eighth more than it must, so that it seldom has to look through the sessions.
    #[cold]
    fn evict_worst(&mut self, now: Time) {
        let (budget, ledger) = (self.config.memory, &self.ledger);
        let is_worker_over = ledger.evictable(budget) > budget;
        let is_clogged = is_worker_over && ledger.stuck > budget / 2;
        // While most of the budget is stuck, those that are making progress are not the cause.
        let weight = |charge: Charge| match is_clogged {
            true => charge.stuck as usize,
            false => charge.bytes(),
        };
        let mut weights = HashMap::<Account, usize>::new();
        for (_, slot) in self.slots.iter().filter(|_| is_clogged) {
            if slot.charge.account != Account::Own {
                *weights.entry(slot.charge.account).or_default() += weight(slot.charge);
            }
        }
        let weights = if is_clogged {
            &weights
        } else {
            &ledger.accounts
        };
        let mut suspects = Vec::new();
        for (key, slot) in self
            .slots
            .iter()
            .filter(|(_, slot)| !slot.charge.is_evicted)
        {
            let Charge { account, .. } = slot.charge;
            let (bytes, limit) = (slot.charge.bytes(), ledger.limit(account, budget));
            let held = ledger.held(account).max(bytes);
            if (held > limit && bytes > 0) || (is_worker_over && slot.charge.buffers > 0) {
                let bytes = weight(slot.charge);
                let held = weights.get(&account).copied().unwrap_or(bytes);
                // A newcomer that is about to say who it is has held little, and only briefly.
                let burden = bytes as u128 * u128::from(now.micros_since(slot.started) + 1000);
                // Ordinary handshakes are admitted only as they fit, so longer ones are the cause.
                let excess = (slot.handshake.as_ref())
                    .map_or(0, |_| bytes.saturating_sub(HANDSHAKE_BYTES + SESSION_BYTES));
                suspects.push((Reverse((held, excess, burden)), key as u32, account, limit));
            }
        }
        suspects.sort_unstable_by_key(|&(rank, key, ..)| (rank, key));
        for (_, key, account, limit) in suspects {
            if self.ledger.held(account) > limit / 8 * 7
                || (is_worker_over && self.ledger.is_nearly_full(budget))
            {
                self.evict(now, key);
            }
        }
    }

    pub(super) fn evict(&mut self, now: Time, key: u32) {
        let session = &mut self.slots[key as usize].session;
        self.ledger.evictions += u64::from(session.close_reason().is_none());
        session.evict(now);
        self.charge(key);
        self.touch(key);
    }

    /// The last resort against running out of memory. Those that are not being read go first.
    #[cold]
    fn discard_remains(&mut self) {
        let most = self.config.memory + self.config.memory / REMAINS_PART;
        if self.ledger.buffers <= most {
            return;
        }
        // Open sessions are asked too, so that a read long before an eviction does not pass for a late one.
        let holders = self.slots.iter().filter(|(_, it)| it.charge.buffers > 0);
        let mut holders: Vec<_> = holders.map(|(key, _)| key).collect();
        holders.sort_by_cached_key(|&key| {
            let slot = &mut self.slots[key];
            (slot.session.was_read(), Reverse(slot.charge.buffers))
        });
        for key in holders {
            if self.slots[key].charge.is_evicted && self.ledger.buffers > most / 8 * 7 {
                self.slots[key].session.discard_unread();
                self.charge(key as u32);
            }
        }
    }
}
