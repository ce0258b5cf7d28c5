//! Leases, which put backends on the roll.
//!
//! The ledger ends no lease by itself. Its clock only points out quiet leases. A backend that then
//! watches one go unrenewed for long enough, by its own clock, may [`Lapse`] it.
//!
//! Joining, leaving and revoking all lock the head, so they happen in one order. An ordinary
//! renewal locks only its own row.

use super::revocations::{ReadRevocations, RevocationPage};
use super::roll::{Lease, REMEMBERED_US, RollChanges};
use crate::script::{Operation, Results, Script, sql, wide};
use crate::{LedgerId, State};

/// Those that join or leave wait in this queue before they write. If a whole fleet waits for the head
/// with transactions open, each look at that row is slowed by all of them (`journal/ledger-at-scale.md`).
const QUEUE: i64 = 0;

/// Takes, keeps or regains a lease, and reads what has changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Renew {
    /// A random number that this run of this backend picked.
    pub backend: u64,
    /// Says which backend it is, to people.
    pub name: String,
    /// Is shown to the others in the roll.
    pub note: u16,
    /// For how long after a renewal the backend passes traffic to services.
    pub term_us: u64,
    /// Rises with each change of `note`. A renewal that arrives after one of a later turn changes nothing.
    pub turn: u64,
    /// It publishes events, so its lapse is to be announced.
    pub publishes: bool,
    /// The version of the roll that the caller has.
    pub roll_version: u64,
    /// The epoch of `revision`, or 0 at first.
    pub epoch: u64,
    /// The revision up to which the caller has the revocations.
    pub revision: u64,
    /// Leases that seem to have gone unrenewed for this long are reported as quiet. 0 reports all.
    pub quiet_us: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Renewed {
    pub ledger: LedgerId,
    /// Unless it is open, the ledger may lack revocations.
    pub state: State,
    pub epoch: u64,
    /// The version of the roll that the caller last joined. If it differs from that of the last
    /// answer, the lease was lost in between. It is `None` after the caller's goodbye.
    pub joined: Option<u64>,
    pub roll: RollChanges,
    pub revocations: RevocationPage,
    /// Other backends only.
    pub quiet: Vec<Quiet>,
}

/// A lease that may have been abandoned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Quiet {
    pub backend: u64,
    /// Rises with each renewal.
    pub renewals: u64,
}

impl Renew {
    fn revocations(&self) -> ReadRevocations {
        ReadRevocations {
            after: self.revision,
            epoch: self.epoch,
        }
    }
}

impl Operation for Renew {
    type Output = Renewed;

    fn write(&self, script: &mut Script) {
        // In dispatch a lease also draws requests that need every part, and revocations come by NATS too.
        script.ignores_parts = !self.publishes;
        sql!(
            script,
            "SELECT :queue WHERE NOT EXISTS (SELECT 1 FROM leases WHERE backend = :backend AND state = 0 AND note = :note)",
            "INSERT INTO terms (backend, term_us, turn) VALUES (:backend, :term, :turn)
             ON CONFLICT (backend) DO UPDATE SET turn = excluded.turn WHERE excluded.turn > terms.turn",
            // Renewals are counted from the clock, so that a lease that was forgotten repeats no count.
            "INSERT INTO leases (backend, name, state, note, owes_events, renewals, joined, at_us, applied)
             SELECT :backend, :name, 0, :note, :owes, :now, 0, :now, CASE epoch WHEN :epoch THEN :revision ELSE 0 END
             FROM head WHERE (SELECT turn FROM terms WHERE backend = :backend) = :turn
             ON CONFLICT (backend) DO UPDATE SET state = 0, renewals = leases.renewals + 1, at_us = excluded.at_us,
                 applied = excluded.applied, name = excluded.name, note = :note, owes_events = :owes,
                 joined = CASE leases.state WHEN 0 THEN leases.joined ELSE 0 END,
                 changed = CASE WHEN leases.state = 0 AND leases.note = :note THEN leases.changed ELSE 0 END
             WHERE leases.state <> 2",
            queue = QUEUE,
            backend = wide(self.backend),
            note = i64::from(self.note),
            term = self.term_us,
            turn = self.turn,
            name = &self.name,
            owes = self.publishes,
            epoch = self.epoch,
            revision = self.revision,
        );
        number_change(script, self.backend);
        sql!(
            script,
            "SELECT id, head.state, epoch, CASE leases.state WHEN 0 THEN joined ELSE 0 END FROM head, leases WHERE backend = :backend",
            backend = wide(self.backend),
        );
        // A join is committed before the long reads, so that a whole fleet can join at once.
        script.ends.push(script.statements.len());
        RollChanges::select(script, self.roll_version);
        self.revocations().write(script);
        // The clock may have been set back, so a renewal far in the future is quiet too.
        sql!(
            script,
            "SELECT backend, renewals FROM leases
             WHERE state = 0 AND backend <> :backend AND abs(at_us - (SELECT :now)) >= :quiet",
            backend = wide(self.backend),
            quiet = self.quiet_us,
        );
    }

    fn read(&self, results: &mut Results) -> Renewed {
        let _queue = results.optional();
        let mut row = results.one();
        Renewed {
            ledger: LedgerId(row.bytes().try_into().unwrap_or_default()),
            state: State::from_column(row.int()),
            epoch: row.count(),
            joined: Some(row.count()).filter(|&joined| joined > 0),
            roll: RollChanges::read(results),
            revocations: self.revocations().read(results),
            quiet: (results.rows())
                .map(|mut row| Quiet {
                    backend: row.wide(),
                    renewals: row.count(),
                })
                .collect(),
        }
    }
}

/// Leaves the roll for good. A renewal that arrives late does not undo it.
#[derive(Clone, Copy, Debug)]
pub struct Goodbye {
    pub backend: u64,
    /// It has unpublished events, so its end is to be announced as a lapse is. Otherwise its deposits are stale.
    pub owes_events: bool,
}

impl Operation for Goodbye {
    type Output = ();

    fn write(&self, script: &mut Script) {
        script.ignores_parts = true;
        sql!(
            script,
            "SELECT :queue",
            "DELETE FROM deposits WHERE backend IN
                 (SELECT backend FROM leases WHERE state <> 0 AND owes_events = 0 AND at_us < :now - :remembered)",
            "DELETE FROM deposits WHERE backend = :backend AND :owes = 0",
            "DELETE FROM leases WHERE state <> 0 AND owes_events = 0 AND at_us < :now - :remembered",
            "DELETE FROM terms WHERE backend NOT IN (SELECT backend FROM leases)",
            "INSERT INTO leases (backend, name, state, renewals, joined, at_us, owes_events)
             VALUES (:backend, :none, 2, 0, 0, :now, :owes)
             ON CONFLICT (backend) DO UPDATE SET state = 2, at_us = excluded.at_us, owes_events = :owes, changed = 0",
            queue = QUEUE,
            remembered = REMEMBERED_US,
            backend = wide(self.backend),
            none = &b""[..],
            owes = self.owes_events,
        );
        number_change(script, self.backend);
    }

    fn read(&self, results: &mut Results) {
        let _queue = results.optional();
    }
}

/// The end of this lease has been announced, so no backend need do that again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Announced {
    pub backend: u64,
    pub joined: u64,
}

impl From<&Lease> for Announced {
    fn from(lease: &Lease) -> Self {
        Self {
            backend: lease.backend,
            joined: lease.joined,
        }
    }
}

impl Operation for Announced {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "UPDATE leases SET owes_events = 0, changed = 0
             WHERE backend = :backend AND joined = :joined AND state <> 0 AND owes_events = 1",
            backend = wide(self.backend),
            joined = self.joined,
        );
        number_change(script, self.backend);
    }

    fn read(&self, _: &mut Results) {}
}

/// Ends a lease, if it has not been renewed since it was seen. Gives `true` if the lease has lapsed
/// at that count, by this request or an earlier one.
#[derive(Clone, Copy, Debug)]
pub struct Lapse(pub Quiet);

impl Operation for Lapse {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        let (backend, renewals) = (wide(self.0.backend), self.0.renewals);
        sql!(
            script,
            "UPDATE leases SET state = 1, changed = 0, at_us = :now
             WHERE backend = :backend AND state = 0 AND renewals = :renewals",
            backend = backend.clone(),
            renewals = renewals,
        );
        number_change(script, self.0.backend);
        sql!(
            script,
            "SELECT 1 FROM leases WHERE backend = :backend AND state = 1 AND renewals = :renewals",
            backend = backend,
            renewals = renewals,
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_some()
    }
}

/// If the script has marked this lease by setting `changed` to 0, two statements give it the roll's
/// next version.
fn number_change(script: &mut Script, backend: u64) {
    sql!(
        script,
        "UPDATE head SET roll = roll + 1 WHERE EXISTS (SELECT 1 FROM leases WHERE backend = :backend AND changed = 0)",
        "UPDATE leases SET changed = (SELECT roll FROM head),
             joined = CASE joined WHEN 0 THEN (SELECT roll FROM head) ELSE joined END
         WHERE backend = :backend AND changed = 0",
        backend = wide(backend),
    );
}
