//! Requests to revoke, and what an agent does with the ledger's answers.
//!
//! A request is committed, and then every backend of the roll must show that it has enforced it. A
//! backend shows that by answering a roll call, or else by its next renewal.

use std::time::Duration;

use homing_ledger::{Announced, Renewed, Revocation, Revoke, Revoked};

use super::{Agent, Host};
use crate::lease::{Outcome, Query};
use crate::message::{Answer, BackendId, Message, Verdict};

/// Time for a backend that NATS does not reach to read a revocation, and to say so to the ledger.
const CONFIRM_LIMIT: Duration = Duration::from_millis(3500);
/// The most requests that wait for the ledger or for the backends.
const MAX_OPEN: usize = 16_384;

#[derive(Default)]
pub struct Revoking {
    /// How many requests the ledger has yet to answer.
    committing: usize,
    /// Oldest first.
    committed: Vec<Committed>,
}

struct Committed {
    reply: String,
    revocation: Revocation,
    revision: u64,
    at: Duration,
    /// The roll call that carries it.
    call: u64,
}

impl<H: Host> Agent<H> {
    /// Takes a dispatcher's request to revoke or to lift.
    pub fn revoke(&mut self, now: Duration, revoke: Revoke, reply: Option<String>) {
        if self.revoking.committing + self.revoking.committed.len() >= MAX_OPEN {
            return (self.host).answer(reply.as_deref(), Verdict::BackedUp.into());
        }
        // It takes effect at once, even while the ledger is away, and some backend commits it later.
        // Without a sequence it ties with the one that stands, and wins only by its limit.
        let standing = self.lease.revocations.get(&revoke.driver);
        let (sequence, until_s) = standing.map_or((0, 0), |it| (it.sequence, it.until_s));
        // The ledger gives such a request the highest sequence, so it must first have all that is known.
        let unsaved = self.lease.revocations.begin_commit(&revoke.driver);
        let first = unsaved.filter(|_| revoke.sequence.is_none());
        if (revoke.sequence.unwrap_or(sequence), revoke.until_s) > (sequence, until_s) {
            let revocations = vec![Revocation {
                driver: revoke.driver.clone(),
                sequence: revoke.sequence.unwrap_or(sequence),
                until_s: revoke.until_s,
            }];
            self.merge(now, &revocations);
            self.host.send(None, &Message::Revocations(revocations));
        }
        self.revoking.committing += 1;
        self.host.query(Query::Revoke(first, revoke, reply));
    }

    /// Takes what came of a [`Host::query`].
    pub fn outcome(&mut self, now: Duration, outcome: Outcome) {
        match outcome {
            Outcome::Renewed(renewed) => self.renewed(now, renewed),
            Outcome::Changed => self.lease.renew_soon(),
            Outcome::Mended(revoked) => {
                let news = self.lease.mended(now, revoked);
                news.iter().for_each(|it| self.host.enforce(it));
            }
            Outcome::Kept(kept, push) => self.kept(now, kept, push),
            Outcome::Checked(found, push) => self.checked(now, found, push),
            Outcome::Retired(retired, push) => self.retired(now, retired, push),
            Outcome::Collected(part, pages) => self.collected(now, part, pages),
            Outcome::Revoked(revoked, reply) => self.committed(now, revoked, reply),
        }
    }

    /// Takes the outcome of a [`Host::announce_end`].
    pub fn announced(&mut self, end: Announced) {
        self.lease.announced(end);
    }

    pub(super) fn merge(&mut self, now: Duration, revocations: &[Revocation]) {
        for revocation in revocations {
            if self.lease.revocations.merge(now, revocation) {
                self.host.enforce(revocation);
            }
        }
    }

    /// Every backend of the roll has answered this call. Those of `lapsed` have not.
    pub(super) fn confirm_call(&mut self, now: Duration, call: u64, lapsed: &[BackendId]) {
        self.confirm(now, |it| it.call == call, lapsed);
    }

    pub(super) fn expire_revocations(&mut self, now: Duration) {
        let committed = &mut self.revoking.committed;
        let expired = committed.partition_point(|it| it.at + CONFIRM_LIMIT <= now);
        for it in committed.drain(..expired) {
            self.host.answer(Some(&it.reply), Verdict::Unknown.into());
        }
    }

    fn renewed(&mut self, now: Duration, renewed: Option<Renewed>) {
        let news = self.lease.renewed(now, renewed);
        news.to_enforce.iter().for_each(|it| self.host.enforce(it));
        if news.reopens {
            self.host.reopen();
        }
        if let Some(lease) = news.granted {
            self.host.announce_again(lease);
        }
        if news.granted.is_some() || news.listens_again {
            self.read_all_mailboxes(now);
        }
        self.keeping.may_have_missed_news &= self.lease.recent_roll(now).is_none();
        news.lapsed.iter().for_each(|&it| self.roster.suspect(it));
        (news.to_announce.iter()).for_each(|it| self.host.announce_end(it));
        self.conclude_calls(now);
        if let Some(roll) = self.lease.recent_roll(now) {
            let lapsed = Vec::from_iter(roll.lapsed.keys().copied().map(BackendId));
            let applied = self.lease.least_applied();
            let read = self.revoking.committed.iter().map(|it| it.at);
            let read_by = read
                .take_while(|&at| self.lease.roll_since(at).is_some())
                .last();
            self.confirm(
                now,
                |it| Some(it.at) <= read_by && it.revision <= applied,
                &lapsed,
            );
        }
    }

    fn committed(&mut self, now: Duration, revoked: Option<Revoked>, reply: Option<String>) {
        self.revoking.committing -= 1;
        let Some(revoked) = revoked else {
            return self.host.answer(reply.as_deref(), Verdict::Unknown.into());
        };
        let standing = revoked.standing;
        if self.lease.revocations.merge_committed(now, &standing) {
            self.host.enforce(&standing);
        }
        if revoked.superseded {
            let answer = Answer::numbered(Verdict::Superseded, Some(standing.sequence));
            return self.host.answer(reply.as_deref(), answer);
        }
        let call = self.calls.spread(now, standing.clone());
        self.revoking.committed.extend(reply.map(|reply| Committed {
            reply,
            revocation: standing,
            revision: revoked.revision,
            at: now,
            call,
        }));
    }

    fn confirm(
        &mut self,
        now: Duration,
        is_enforced: impl Fn(&Committed) -> bool,
        lapsed: &[BackendId],
    ) {
        let terms_end_in = self.lease.terms_end_within(now, lapsed);
        for it in self.revoking.committed.extract_if(.., |it| is_enforced(it)) {
            // Another request may have overridden it meanwhile. A retry then learns which stands.
            let in_force = self.lease.revocations.get(&it.revocation.driver);
            let stands = in_force.is_some_and(|own| own.until_s == it.revocation.until_s);
            let answer = match stands {
                true => Answer {
                    lapsed: lapsed.to_vec(),
                    terms_end_in,
                    ..Answer::numbered(Verdict::Revoked, Some(it.revocation.sequence))
                },
                false => Verdict::Unknown.into(),
            };
            self.host.answer(Some(&it.reply), answer);
        }
    }
}
