//! A worker's budget for buffers, and each account's part of it.
//!
//! Flow control cannot keep a budget, because credit cannot be taken back and thousands of quiet
//! sessions each hold some. So the listener counts what sessions really hold. Past half of the
//! budget it grants no more credit than they have, and past a limit it closes the worst of them.
//!
//! A session that is closed for memory keeps the acknowledged bytes that its application is reading.
//! These remains can only shrink, so they close no other session, and have some room of their own.

use std::cmp::Reverse;
use std::collections::HashMap;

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

/// What one session counts for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Charge {
    account: Account,
    /// In whole units of `SESSION_BYTES`, so that a passing message changes nothing.
    buffers: u32,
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
    accounts: HashMap<Account, usize>,
    pub evictions: u64,
    /// A session has grown past a limit since `keep_budget` last ran.
    is_overdrawn: bool,
}

impl Ledger {
    fn is_short(&self, budget: usize) -> bool {
        self.buffers > budget / 2
    }

    /// What closing sessions could free or stop from growing.
    fn evictable(&self) -> usize {
        self.buffers - self.remains
    }

    fn held(&self, account: Account) -> usize {
        self.accounts.get(&account).copied().unwrap_or(0)
    }

    fn limit(&self, account: Account, budget: usize) -> usize {
        match account {
            Account::Own => usize::MAX,
            Account::Stranger => budget / STRANGERS_PART,
            Account::Named(_) if self.is_short(budget) => budget / SHORT_ACCOUNT_PART,
            Account::Named(_) => budget / ACCOUNT_PART,
        }
    }

    fn replace(&mut self, old: Charge, new: Charge, budget: usize) {
        let was_short = self.is_short(budget);
        self.buffers = self.buffers - old.buffers as usize + new.buffers as usize;
        self.remains = self.remains - old.remains() + new.remains();
        self.adjust(old.account, |held| held - old.bytes());
        self.adjust(new.account, |held| held + new.bytes());
        self.is_overdrawn |= self.evictable() > budget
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

    /// Brings the ledger up to date with what a session holds now.
    #[inline]
    pub(super) fn charge(&mut self, key: u32) {
        let slot = &mut self.slots[key as usize];
        let buffers = slot.session.buffered_bytes() / SESSION_BYTES * SESSION_BYTES;
        let is_evicted = slot.session.is_evicted();
        let charge = Charge {
            account: if is_evicted {
                Account::Own
            } else {
                slot.session.account()
            },
            is_evicted,
            buffers: buffers.try_into().unwrap_or(u32::MAX),
            is_established: slot.session.is_established(),
        };
        if charge != slot.charge {
            let old = std::mem::replace(&mut slot.charge, charge);
            self.ledger.replace(old, charge, self.config.memory);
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
            self.evict_worst(now);
            self.discard_remains();
            self.ledger.is_overdrawn = false;
        }
    }

    /// It frees an eighth more than it must, so that it seldom has to look through the sessions.
    #[cold]
    fn evict_worst(&mut self, now: Time) {
        let (budget, ledger) = (self.config.memory, &self.ledger);
        let is_worker_over = ledger.evictable() > budget;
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
                // A newcomer that is about to say who it is has held little, and only briefly.
                let burden = bytes as u128 * u128::from(now.micros_since(slot.started) + 1000);
                suspects.push((Reverse((held, burden)), key as u32, account, limit));
            }
        }
        suspects.sort_unstable_by_key(|&(rank, key, ..)| (rank, key));
        for (_, key, account, limit) in suspects {
            if self.ledger.held(account) > limit / 8 * 7
                || (is_worker_over && self.ledger.evictable() > budget / 8 * 7)
            {
                self.slots[key as usize].session.evict(now);
                self.ledger.evictions += 1;
                self.charge(key);
                self.touch(key);
            }
        }
    }

    /// The last resort against running out of memory. Those that are not being read go first.
    #[cold]
    fn discard_remains(&mut self) {
        let most = self.config.memory + self.config.memory / REMAINS_PART;
        if self.ledger.buffers <= most {
            return;
        }
        let holders = self.slots.iter().filter(|(_, it)| it.charge.remains() > 0);
        let mut holders: Vec<_> = holders.map(|(key, _)| key).collect();
        holders.sort_by_cached_key(|&key| {
            let slot = &mut self.slots[key];
            (slot.session.was_read(), Reverse(slot.charge.buffers))
        });
        for key in holders {
            if self.ledger.buffers > most / 8 * 7 {
                self.slots[key].session.discard_unread();
                self.charge(key as u32);
            }
        }
    }
}
