//! Requests to revoke, and what an agent does with the ledger's answers.
//!
//! A request is committed, and then every backend of the roll must show that it has enforced it. A
//! backend shows that by answering a roll call, or else by its next renewal.

use std::time::Duration;

use homing_ledger::{Renewed, Revocation, Revoked};

use super::{Agent, Host};
use crate::lease::{Outcome, Query};
use crate::message::{Answer, BackendId, Message, Verdict};
use crate::request::RevokeRequest;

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
    pub fn revoke(&mut self, now: Duration, request: RevokeRequest) {
        if self.revoking.committing + self.revoking.committed.len() >= MAX_OPEN {
            return (self.host).answer(request.reply.as_deref(), Verdict::BackedUp.into());
        }
        let standing = self.lease.revocations.get(&request.driver);
        let (passed, refused_until_s) = standing.map_or((0, 1), |it| (it.sequence, it.until_s));
        let refuses_less = request.until_s < refused_until_s.max(1);
        // A request may have been held up for any time, so only a sequence lets it refuse less.
        let picked = match refuses_less {
            true => 0,
            false => self.host.unix_micros().max(passed.saturating_add(1)),
        };
        let revocation = Revocation {
            driver: request.driver.clone(),
            sequence: request.sequence.unwrap_or(picked),
            until_s: request.until_s,
        };
        if !refuses_less {
            // It takes effect even while the ledger is away, and some backend commits it later.
            self.merge(now, std::slice::from_ref(&revocation));
            let news = Message::Revocations(vec![revocation.clone()]);
            self.host.send(None, &news);
        }
        self.revoking.committing += 1;
        self.host.query(Query::Revoke(revocation, Some(request)));
    }

    /// Takes what came of a [`Host::query`].
    pub fn outcome(&mut self, now: Duration, outcome: Outcome) {
        match outcome {
            Outcome::Renewed(renewed) => self.renewed(now, renewed),
            Outcome::Lapsed => self.lease.renew_soon(),
            Outcome::Revoked(revoked, request) => {
                if let Some(news) = self.lease.revoked(now, revoked.as_ref(), request.is_none()) {
                    self.host.enforce(&news);
                }
                if let Some(request) = request {
                    self.revoking.committing -= 1;
                    self.committed(now, request, revoked);
                }
            }
        }
    }

    pub(super) fn merge(&mut self, now: Duration, revocations: &[Revocation]) {
        for revocation in revocations {
            if self.lease.revocations.merge(now, revocation) {
                self.host.enforce(revocation);
            }
        }
    }

    /// Every backend of the roll has answered this call. Those of `lapsed` have not.
    pub(super) fn confirm_call(&mut self, call: u64, lapsed: &[BackendId]) {
        self.confirm(|it| it.call == call, lapsed);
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
        if news.is_granted {
            self.host.announce_again();
        }
        for lapse in news.lapses {
            self.roster.suspect(lapse.backend);
            if self.lease.is_leader() {
                self.host.announce_lapse(&lapse);
            }
        }
        self.conclude_calls(now);
        if let Some(roll) = self.lease.recent_roll(now) {
            let (lapsed, applied) = (self.beyond(roll, |_| false), self.lease.least_applied());
            let read = self.revoking.committed.iter().map(|it| it.at);
            let read_by = read
                .take_while(|&at| self.lease.roll_since(at).is_some())
                .last();
            self.confirm(
                |it| Some(it.at) <= read_by && it.revision <= applied,
                &lapsed,
            );
        }
    }

    fn committed(&mut self, now: Duration, request: RevokeRequest, revoked: Option<Revoked>) {
        let reply = request.reply.as_deref();
        let Some(Revoked {
            standing,
            revision,
            superseded,
            ..
        }) = revoked
        else {
            return self.host.answer(reply, Verdict::Unknown.into());
        };
        let has_its_effect = request.sequence.is_none() && standing.until_s == request.until_s;
        if superseded && !has_its_effect {
            let answer = Answer::numbered(Verdict::Superseded, Some(standing.sequence));
            return self.host.answer(reply, answer);
        }
        let call = self.calls.spread(now, standing.clone());
        self.lease.renew_soon();
        self.revoking
            .committed
            .extend(request.reply.map(|reply| Committed {
                reply,
                revocation: standing,
                revision,
                at: now,
                call,
            }));
    }

    fn confirm(&mut self, is_enforced: impl Fn(&Committed) -> bool, lapsed: &[BackendId]) {
        for it in self.revoking.committed.extract_if(.., |it| is_enforced(it)) {
            // Another request may have overridden it meanwhile. A retry then learns which stands.
            let in_force = self.lease.revocations.get(&it.revocation.driver);
            let answer = match in_force.is_some_and(|own| own.until_s == it.revocation.until_s) {
                true => Answer {
                    lapsed: lapsed.to_vec(),
                    ..Answer::numbered(Verdict::Revoked, Some(it.revocation.sequence))
                },
                false => Verdict::Unknown.into(),
            };
            self.host.answer(Some(&it.reply), answer);
        }
    }
}
