//! A worker's budget for buffers, and each account's part of it.
//!
//! Flow control cannot keep a budget, because credit cannot be taken back and thousands of quiet
//! sessions each hold some. So the listener counts what sessions really hold. Past half of the
//! budget it grants no more credit than they have, and past a limit it closes the worst of them.
//!
//! Holding credit back helps only against memory that is on its way to being freed. What silent peers
//! hold is stuck, as are the tables of streams that wait for credit. So the half is half of the rest.
//!
//! A session that is closed for memory keeps its acknowledged bytes until its application has read
//! them or let go. These remains have some room of their own. When that runs out, the worker stops
//! acknowledging what no reader is waiting for: first to the account that left them, and last to
//! everyone. Gateways wait for services, so they are stopped early and never stop the others.
//!
//! A gateway's clients are held back before any is closed, the largest first: their new work waits,
//! and then they are over their share. They then get only what a reader asks for, and the gateway
//! refuses new streams. Modest clients are held back only briefly, since the others may never let go.
//!
//! Handshakes from proven addresses borrow what is free. The loan counts as free for everyone else,
//! since handshakes are closed as it is needed.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use super::{Listener, Slot};
use crate::connection::{Intake, Restraint};
use crate::{Account, IdIssuer, Load, Time};

/// What an idle session costs, with its application's task. It counts against the session's
/// account, so that nobody can fill the table of sessions. `max_sessions` bounds the sum.
const SESSION_BYTES: usize = 4 << 10;

/// The parts of the budget that all strangers, and one named account, may hold.
const STRANGERS_PART: usize = 8;
const ACCOUNT_PART: usize = 4;
/// An account's part while memory is short, so that a few cannot keep it short for everyone.
const SHORT_ACCOUNT_PART: usize = 32;

/// Past this many eighths of the budget, streams get only awaited bytes, and past the next only
/// those that a reader has asked for.
const AWAITED_EIGHTHS: usize = 11;
const MOST_EIGHTHS: usize = 12;
/// An account whose remains pass this part of the budget is taken only what is asked for.
const REMAINS_PART: usize = 16;
/// So is a gateway's client that holds over this part, and an eighth early, if there are remains.
const MODEST_PART: usize = 256;

/// Handshakes are let in until they and the sessions hold this many eighths of the budget beside
/// the strangers' part, and are closed past the next.
const LENDING_EIGHTHS: usize = 5;
const RECALL_EIGHTHS: usize = 6;

/// Gateways' own buffers may take the worker past its budget by this many eighths of it, since the
/// windows of one session nearly fill the least budget.
const GATEWAYS_EIGHTHS: usize = 3;
/// A gateway's client that holds over this part of the budget is the first to be held back.
const LARGE_PART: usize = 16;
/// Past these sixteenths of the worker's room, large clients wait, and then all but modest ones.
const WAITING_SIXTEENTHS: [usize; 2] = [12, 14];
/// Past these, large clients are over their share, then all but modest ones, and then all.
const SHARE_SIXTEENTHS: [usize; 3] = [16, 17, 18];
/// After this long past the last of those, modest clients go on, though larger ones may be closed for it.
const MODEST_PATIENCE: Duration = Duration::from_secs(5);
/// Past these, such clients' busiest streams get no more than their others.
const BURST_SIXTEENTHS: [usize; 3] = [17, 18, 18];
/// So that those steps can work, sessions are closed this much later for what gateways' clients hold.
const RESPITE_SIXTEENTHS: usize = 3;

/// Once uploads hold this part of the budget, each account that has any may have an equal share of the next.
/// What was taken earlier cannot be taken back, so the sum grows with the logarithm of their number.
const CROWDED_UPLOADS_PART: usize = 4;
const SHARED_UPLOADS_PART: usize = 8;

/// What one packet can add to a gateway's stream, by doubling its buffer.
const LARGEST_GROWTH: usize = 128 << 10;

/// Past this part of the budget, the accounts are kept up to date at each step.
const FILLING_PART: usize = 4;

/// However much is stuck, memory is not short until the rest takes this part of the budget.
const WORKING_PART: usize = 8;
/// A peer that is unheard for this long is silent.
const SILENCE: Duration = Duration::from_secs(2);
/// How often the sessions are searched for silent ones, while memory is short or over a limit.
const ROLL_CALL: Duration = Duration::from_secs(1);

/// Lasting streams find memory tight for this long after it was. Each looks only now and then, and
/// the first to give way would otherwise spare those that have been stuck far longer.
const TIGHT_SPELL: Duration = Duration::from_secs(3);
/// A lasting stream that holds no more than this is not what has filled the memory.
const IDLE_STREAM_BYTES: usize = 8 << 10;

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
    /// The part of `in_gateway` that its service has put in the kernel.
    kernel_kib: u16,
    /// What its application holds for uploads.
    upload_kib: u16,
    is_established: bool,
    is_evicted: bool,
    /// It is a handshake from a proven address.
    may_borrow: bool,
}

impl Charge {
    fn remains(self) -> usize {
        usize::from(self.is_evicted) * self.buffers as usize
    }

    fn of_gateway(self) -> usize {
        usize::from(matches!(self.account, Account::Gateway(_))) * self.buffers as usize
    }

    /// Remains count apart, so that they have no other session closed.
    fn holder(self) -> Account {
        match self.is_evicted {
            true => Account::Own,
            false => self.account,
        }
    }

    fn handshake(self) -> usize {
        usize::from(self.may_borrow) * self.buffers as usize
    }

    fn handshake_excess(self) -> usize {
        self.handshake().saturating_sub(HANDSHAKE_BYTES)
    }

    fn bytes(self) -> usize {
        self.buffers as usize + usize::from(self.is_established) * SESSION_BYTES
    }
}

#[derive(Default)]
struct Holders(HashMap<Account, usize>);

impl Holders {
    fn held(&self, account: Account) -> usize {
        self.0.get(&account).copied().unwrap_or(0)
    }

    fn adjust(&mut self, account: Account, less: usize, more: usize) {
        if account != Account::Own && less != more {
            match self.held(account) - less + more {
                0 => self.0.remove(&account),
                held => self.0.insert(account, held),
            };
        }
    }
}

#[derive(Default)]
pub(super) struct Usage {
    /// The bytes in all sessions' buffers.
    pub buffers: usize,
    /// The part of `buffers` that evicted sessions hold.
    remains: usize,
    stuck: usize,
    in_gateways: usize,
    kernel_kib: usize,
    upload_kib: usize,
    /// The part of `buffers` that gateways' clients answer for, remains included.
    of_gateways: usize,
    /// The part of `buffers` that handshakes from proven addresses hold, and of that what is unusual.
    handshakes: usize,
    handshakes_excess: usize,
    /// When the sessions were last searched for silent ones.
    roll_called: Time,
    /// Those that have not been heard since are silent.
    silent_before: Time,
    /// When every gateway's client became over its share. It stands until only large ones are.
    all_held_since: Option<Time>,
    spares_modest: bool,
    /// When the worker was last nearly full, if that is within a `TIGHT_SPELL`.
    last_tight: Option<Time>,
    accounts: Holders,
    accounts_remains: Holders,
    accounts_upload_kib: Holders,
    pub evictions: u64,
    /// When handshakes were last searched for some to displace.
    pub handshakes_searched: Time,
    /// A session has grown past a limit since `keep_budget` last ran.
    is_overdrawn: bool,
}

impl Usage {
    /// What handshakes hold beyond the strangers' part.
    fn lent(&self, budget: usize) -> usize {
        self.handshakes.saturating_sub(budget / STRANGERS_PART)
    }

    /// How far what is not a handshake is below this many eighths of the budget.
    fn free_below(&self, eighths: usize, budget: usize) -> usize {
        (budget / 8 * eighths).saturating_sub(self.buffers - self.handshakes)
    }

    fn is_short(&self, budget: usize) -> bool {
        let room = budget.saturating_sub(self.stuck.saturating_sub(self.lent(budget))) / 2;
        self.buffers - self.stuck > room.max(budget / WORKING_PART)
    }

    /// What closing sessions could free or stop from growing, less what fits in the gateways' room.
    fn evictable(&self, budget: usize) -> usize {
        let in_gateways = self.in_gateways.min(budget / 8 * GATEWAYS_EIGHTHS);
        self.buffers - self.remains - in_gateways - self.lent(budget)
    }

    /// The same without what services have put in the kernel, for which nothing is closed or reset.
    fn pressing(&self, budget: usize) -> usize {
        let overflow = self
            .in_gateways
            .saturating_sub(budget / 8 * GATEWAYS_EIGHTHS);
        self.evictable(budget) - overflow.min(self.kernel_kib << 10)
    }

    /// The budget, unless remains have left less. What sessions send can grow whatever they are taken.
    fn room(&self, budget: usize) -> usize {
        let left = (budget / 8 * (MOST_EIGHTHS + 1)).saturating_sub(self.remains);
        left.clamp(budget / WORKING_PART, budget)
    }

    /// Past this, sessions are closed.
    fn most(&self, budget: usize) -> usize {
        let room = self.room(budget);
        room + self.of_gateways.min(room / 16 * RESPITE_SIXTEENTHS)
    }

    fn is_past(&self, sixteenths: usize, budget: usize) -> bool {
        self.evictable(budget) > self.room(budget) / 16 * sixteenths
    }

    fn is_nearly_full(&self, budget: usize) -> bool {
        self.is_past(WAITING_SIXTEENTHS[0], budget)
    }

    /// What a session may hold for uploads, if that is limited. It does not depend on how much others hold.
    fn upload_share_kib(&self, charge: Charge, budget: usize) -> Option<usize> {
        let (holders, budget_kib) = (&self.accounts_upload_kib, budget >> 10);
        (self.upload_kib > budget_kib / CROWDED_UPLOADS_PART).then(|| {
            let share = budget_kib / SHARED_UPLOADS_PART / holders.0.len().max(1);
            (share + usize::from(charge.upload_kib)).saturating_sub(holders.held(charge.account))
        })
    }

    fn held_with_remains(&self, account: Account) -> usize {
        self.held(account) + self.accounts_remains.held(account)
    }

    /// Whether the worker is past the step of `sixteenths` that is for a client of this one's size.
    fn holds_back(&self, account: Account, sixteenths: &[usize], budget: usize) -> bool {
        let modest = budget / MODEST_PART;
        let sizes = [
            budget / LARGE_PART,
            modest,
            usize::from(self.spares_modest) * modest,
        ];
        let steps = (sixteenths.iter().zip(sizes)).take_while(|it| self.is_past(*it.0, budget));
        (steps.last()).is_some_and(|(_, size)| self.held_with_remains(account) > size)
    }

    fn time_holding(&mut self, now: Time, budget: usize) {
        let [_, most, all] = SHARE_SIXTEENTHS;
        let since = self.all_held_since.filter(|_| self.is_past(most, budget));
        self.all_held_since = since.or(self.is_past(all, budget).then_some(now));
        self.spares_modest = since.is_some_and(|it| now >= it + MODEST_PATIENCE);
    }

    fn restraint(&self, charge: Charge, budget: usize) -> Restraint {
        // One session's requests fit, so they never wait for each other alone.
        let is_alone = self.buffers - charge.buffers as usize <= budget / LARGE_PART;
        if self.holds_back(charge.account, &SHARE_SIXTEENTHS, budget) {
            Restraint::OverShare
        } else if !is_alone && self.holds_back(charge.account, &WAITING_SIXTEENTHS, budget) {
            Restraint::Wait
        } else {
            Restraint::None
        }
    }

    fn held(&self, account: Account) -> usize {
        self.accounts.held(account)
    }

    /// What a session's account may hold before that session is one to close.
    fn limit(&self, charge: Charge, budget: usize) -> usize {
        match charge.holder() {
            Account::Own | Account::Gateway(_) => usize::MAX,
            Account::Stranger if charge.may_borrow => self.strangers_most(budget),
            Account::Stranger => {
                (budget / STRANGERS_PART + self.handshakes).min(self.strangers_most(budget))
            }
            Account::Named(_) if self.is_short(budget) => budget / SHORT_ACCOUNT_PART,
            Account::Named(_) => budget / ACCOUNT_PART,
        }
    }

    fn strangers_most(&self, budget: usize) -> usize {
        budget / STRANGERS_PART + self.free_below(RECALL_EIGHTHS, budget)
    }

    fn intake_over_share(&self, account: Account, budget: usize) -> Option<Intake> {
        let is_over = self.holds_back(account, &SHARE_SIXTEENTHS, budget);
        is_over.then(
            || match self.holds_back(account, &BURST_SIXTEENTHS, budget) {
                true => Intake::AskedOrNew,
                false => Intake::AskedNewOrBusy,
            },
        )
    }

    fn intake(&self, account: Account, budget: usize) -> Intake {
        let are_remains = self.remains > budget / REMAINS_PART;
        let has_remains =
            are_remains && self.accounts_remains.held(account) > budget / REMAINS_PART;
        let is_gateway = matches!(account, Account::Gateway(_));
        if is_gateway && !are_remains {
            return self
                .intake_over_share(account, budget)
                .unwrap_or(Intake::All);
        }
        let is_in_the_way = is_gateway
            && self.buffers > budget / 8 * (AWAITED_EIGHTHS - 1)
            && self.held_with_remains(account) > budget / MODEST_PART;
        // The room that gateways have beyond the budget is their own.
        let buffers =
            self.buffers - usize::from(!is_gateway) * self.of_gateways.saturating_sub(budget);
        // Strangers share an account, and a newcomer must be able to say who it is.
        if buffers > budget / 8 * MOST_EIGHTHS
            || is_in_the_way
            || (has_remains && account != Account::Stranger)
        {
            Intake::Asked
        } else if is_gateway && let Some(intake) = self.intake_over_share(account, budget) {
            intake
        } else if buffers > budget / 8 * AWAITED_EIGHTHS || has_remains {
            Intake::Awaited
        } else if self.is_nearly_full(budget) && self.is_short(budget) {
            Intake::AwaitedUploads
        } else {
            Intake::All
        }
    }

    fn replace(&mut self, old: Charge, new: Charge, budget: usize) {
        let was_short = self.is_short(budget);
        self.buffers = self.buffers - old.buffers as usize + new.buffers as usize;
        self.stuck = self.stuck - old.stuck as usize + new.stuck as usize;
        self.in_gateways = self.in_gateways - old.in_gateway as usize + new.in_gateway as usize;
        self.kernel_kib = self.kernel_kib - old.kernel_kib as usize + new.kernel_kib as usize;
        self.upload_kib = self.upload_kib - old.upload_kib as usize + new.upload_kib as usize;
        self.of_gateways = self.of_gateways - old.of_gateway() + new.of_gateway();
        self.remains = self.remains - old.remains() + new.remains();
        self.handshakes = self.handshakes - old.handshake() + new.handshake();
        self.handshakes_excess =
            self.handshakes_excess - old.handshake_excess() + new.handshake_excess();
        self.accounts.adjust(old.holder(), old.bytes(), 0);
        self.accounts.adjust(new.holder(), 0, new.bytes());
        self.accounts_remains.adjust(old.account, old.remains(), 0);
        self.accounts_remains.adjust(new.account, 0, new.remains());
        (self.accounts_upload_kib).adjust(old.account, old.upload_kib.into(), 0);
        (self.accounts_upload_kib).adjust(new.account, 0, new.upload_kib.into());
        self.is_overdrawn |= self.pressing(budget) > self.most(budget)
            || self.held(new.holder()) > self.limit(new, budget)
            || (self.handshakes > 0 && self.held(Account::Stranger) > self.strangers_most(budget))
            || (self.is_short(budget) && !was_short);
    }
}

impl<I: IdIssuer + ?Sized> Listener<I> {
    pub(super) fn is_short_of_memory(&self) -> bool {
        self.usage.is_short(self.config.memory)
    }

    /// The [`load`](Self::load) to tell operators. A worker that is holding back its
    /// gateways' clients is busy too, though its other sessions need not take turns.
    pub(super) fn reported_load(&self) -> Load {
        let budget = self.config.memory;
        match self.usage.is_nearly_full(budget) && self.usage.of_gateways > budget / 2 {
            true => self.load().max(Load::Busy),
            false => self.load(),
        }
    }

    /// The handshakes that fit in the strangers' part, beside those that are about to say who they are.
    pub(super) fn affordable_handshakes(&self) -> usize {
        (self.config.memory / STRANGERS_PART / 4 * 3 / HANDSHAKE_BYTES).max(1)
    }

    /// The further ones that fit in what is free now.
    pub(super) fn lendable_handshakes(&self) -> usize {
        let free = self.usage.free_below(LENDING_EIGHTHS, self.config.memory);
        free.saturating_sub(self.usage.handshakes_excess) / HANDSHAKE_BYTES
    }

    /// Whether so many packets could take a gateway's client past its share, so that each must be
    /// rationed by itself. A sender that serves its streams in turn doubles their buffers together.
    #[inline]
    pub(super) fn could_overfill(&self, key: u32, packets: usize) -> bool {
        let budget = self.config.memory;
        matches!(self.slots[key as usize].charge.account, Account::Gateway(_))
            && self.usage.evictable(budget) + packets * LARGEST_GROWTH > self.usage.room(budget)
    }

    /// Comes before a session is given packets.
    #[inline]
    pub(super) fn ration_intake(&mut self, key: u32) {
        let slot = &mut self.slots[key as usize];
        (slot.session).set_intake(self.usage.intake(slot.charge.account, self.config.memory));
        self.usage.is_overdrawn |= slot.session.starves_a_reader();
    }

    /// Sessions are charged when they have sent. Near the limits that is too late, since a batch of
    /// packets can double many buffers. Gateways' windows are so wide that it is too late anywhere.
    #[inline]
    pub(super) fn charge_if_filling(&mut self, key: u32) {
        let account = self.slots[key as usize].session.account();
        if self.is_filling() || matches!(account, Account::Gateway(_)) {
            self.charge(key);
        }
    }

    fn is_filling(&self) -> bool {
        self.usage.buffers > self.config.memory / FILLING_PART
    }

    /// A gateway's many tasks may all run before any session sends, and each must see what the others took.
    #[inline]
    pub(super) fn keep_up_with_gateway(&mut self, key: u32) {
        let Slot {
            session, charge, ..
        } = &self.slots[key as usize];
        if !matches!(session.account(), Account::Gateway(_)) {
            return;
        }
        let has_grown = session.application_bytes() > charge.buffers as usize + SESSION_BYTES;
        if has_grown || self.is_filling() {
            self.charge(key);
        }
    }

    /// Finds the sessions that have fallen silent, unless it has done so lately.
    pub(super) fn call_roll(&mut self, now: Time) {
        if now < self.usage.roll_called + ROLL_CALL {
            return;
        }
        self.usage.roll_called = now;
        self.usage.silent_before = Time::ZERO + (now - Time::ZERO).saturating_sub(SILENCE);
        let holders = (self.slots.iter()).filter(|(_, it)| it.charge.buffers > it.charge.stuck);
        for key in holders.map(|(key, _)| key as u32).collect::<Vec<_>>() {
            self.charge(key);
        }
    }

    /// Brings the accounts up to date with what a session holds now.
    #[inline]
    pub(super) fn charge(&mut self, key: u32) {
        let slot = &mut self.slots[key as usize];
        if !slot.held {
            if slot.stage == super::Stage::Kept {
                return;
            }
            slot.session.discard_if_closed();
        }
        let held = slot.session.footprint();
        let is_silent = slot.session.is_unheard_since(self.usage.silent_before);
        let units =
            |bytes| u32::try_from(bytes / SESSION_BYTES * SESSION_BYTES).unwrap_or(u32::MAX);
        let buffers = units(held.unread + held.in_transit + held.standing);
        let draining = match slot.session.account() {
            // A gateway waits for its client and its service for as long as they like.
            Account::Gateway(_) => 0,
            _ => units(held.unread + usize::from(!is_silent) * held.in_transit),
        };
        let (account, is_evicted) = (slot.session.account(), slot.session.is_evicted());
        let is_gateway = matches!(account, Account::Gateway(_));
        let charge = Charge {
            account,
            may_borrow: !is_evicted && slot.handshake.as_ref().is_some_and(|it| it.1.is_some()),
            is_evicted,
            buffers,
            stuck: buffers - draining,
            in_gateway: units(
                usize::from(is_gateway && !is_evicted) * slot.session.application_bytes(),
            ),
            kernel_kib: u16::from(is_gateway && !is_evicted) * slot.session.kernel_kib(),
            upload_kib: slot.session.upload_kib(),
            is_established: slot.session.is_established(),
        };
        if charge != slot.charge {
            let old = std::mem::replace(&mut slot.charge, charge);
            self.usage.replace(old, charge, self.config.memory);
        }
        let (usage, budget) = (&self.usage, self.config.memory);
        (slot.session).set_upload_share(usage.upload_share_kib(charge, budget));
        if is_gateway || slot.session.lasting_bytes() > 0 || slot.session.is_memory_tight() {
            let is_in_spell = !is_gateway && usage.last_tight.is_some();
            (slot.session.streams).set_tight(is_in_spell || usage.is_nearly_full(budget));
        }
        if is_gateway {
            slot.session.set_restraint(usage.restraint(charge, budget));
        }
    }

    pub(super) fn discharge(&mut self, key: u32) {
        let old = std::mem::take(&mut self.slots[key as usize].charge);
        (self.usage).replace(old, Charge::default(), self.config.memory);
    }

    /// Closes sessions until every limit is kept.
    #[inline]
    pub(super) fn keep_budget(&mut self, now: Time) {
        if self.usage.of_gateways > 0 || self.usage.all_held_since.is_some() {
            self.usage.time_holding(now, self.config.memory);
        }
        self.usage.last_tight = match self.usage.is_nearly_full(self.config.memory) {
            true => Some(now),
            false => self.usage.last_tight.filter(|&it| now < it + TIGHT_SPELL),
        };
        if self.usage.is_overdrawn {
            self.call_roll(now);
            self.shed_lasting();
            self.evict_starving(now);
            self.evict_worst(now);
            self.usage.is_overdrawn = false;
        }
    }

    /// Resets the largest lasting streams of those who are past a limit, until an eighth of it is free.
    #[cold]
    fn shed_lasting(&mut self) {
        let (budget, usage) = (self.config.memory, &self.usage);
        let room = usage.most(budget);
        let is_worker_over = usage.pressing(budget) > room;
        let mut streams = Vec::new();
        for (key, slot) in self.slots.iter().filter(|it| it.1.charge.stuck > 0) {
            let (account, limit) = (slot.charge.holder(), usage.limit(slot.charge, budget));
            if is_worker_over || usage.held(account) > limit {
                let large =
                    (slot.session.streams.sheddable()).filter(|it| it.0 > IDLE_STREAM_BYTES);
                streams.extend(large.map(|(bytes, id)| (bytes, key as u32, id, account, limit)));
            }
        }
        streams.sort_by_key(|it| Reverse(it.0));
        for (_, key, id, account, limit) in streams {
            if self.usage.held(account) > limit / 8 * 7
                || (is_worker_over && self.usage.pressing(budget) > room / 8 * 7)
            {
                self.slots[key as usize].session.streams.shed(id);
                self.charge(key);
                self.touch(key);
            }
        }
    }

    /// A service may read no remains until it has finished with a stream whose bytes are held up
    /// behind refused ones. Ending that stream lets it go on.
    #[cold]
    fn evict_starving(&mut self, now: Time) {
        let starving = (self.slots.iter()).filter(|(_, it)| it.session.starves_a_reader());
        for key in starving.map(|(key, _)| key as u32).collect::<Vec<_>>() {
            self.evict(now, key);
        }
    }

    /// It frees an eighth more than it must, so that it seldom has to look through the sessions.
    #[cold]
    fn evict_worst(&mut self, now: Time) {
        let (budget, usage) = (self.config.memory, &self.usage);
        let room = usage.most(budget);
        let is_worker_over = usage.pressing(budget) > room;
        let is_clogged = is_worker_over && usage.stuck > budget / 2;
        // While most of the budget is stuck, those that are making progress are not the cause.
        let weight = |charge: Charge| match is_clogged {
            true => charge.stuck as usize,
            false => charge.bytes(),
        };
        let mut weights = Holders::default();
        for (_, slot) in self.slots.iter().filter(|_| is_clogged) {
            weights.adjust(slot.charge.holder(), 0, weight(slot.charge));
        }
        let weights = if is_clogged {
            &weights
        } else {
            &usage.accounts
        };
        let mut suspects = Vec::new();
        for (key, slot) in self
            .slots
            .iter()
            .filter(|(_, slot)| !slot.charge.is_evicted)
        {
            let Charge { account, .. } = slot.charge;
            let (bytes, limit) = (slot.charge.bytes(), usage.limit(slot.charge, budget));
            let held = usage.held(account).max(bytes);
            if (held > limit && bytes > 0) || (is_worker_over && slot.charge.buffers > 0) {
                let bytes = weight(slot.charge);
                let held = weights.held(account).max(bytes);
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
            let most = match account {
                // Their limit moves with the loan.
                Account::Stranger => {
                    let limit = self.usage.limit(self.slots[key as usize].charge, budget);
                    limit - budget / STRANGERS_PART / 8
                }
                _ => limit / 8 * 7,
            };
            if self.usage.held(account) > most
                || (is_worker_over && self.usage.pressing(budget) > room / 8 * 7)
            {
                self.evict(now, key);
            }
        }
    }

    pub(crate) fn evict(&mut self, now: Time, key: u32) {
        let session = &mut self.slots[key as usize].session;
        self.usage.evictions += u64::from(session.close_reason().is_none());
        session.evict(now);
        self.charge(key);
        self.touch(key);
    }
}
