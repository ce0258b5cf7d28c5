//! Leases. The *roll* is the backends that hold one.
//!
//! The ledger ends no lease by itself. Its clock only points out quiet leases. A backend that then
//! watches one go unrenewed for a whole term, by its own clock, may [`Lapse`] it.
//!
//! Joining, leaving and revoking all lock the head, so they happen in one order. An ordinary
//! renewal locks only its own row.

use super::revocations::{ReadRevocations, RevocationPage};
use crate::script::{Operation, Results, Script, sql, wide};
use crate::{LedgerId, State};

/// An ended lease is remembered for this long, by the ledger's clock.
const REMEMBERED_US: u64 = 3_600_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roll {
    /// Rises whenever a backend joins, leaves or changes its note, within one epoch.
    pub version: u64,
    /// In order of ID.
    pub members: Vec<Member>,
    /// Those whose leases lapsed in the last hour, and that have neither returned nor said goodbye.
    pub lapsed: Vec<Lapsed>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub backend: u64,
    pub name: String,
    /// The version of the roll that it last joined.
    pub joined: u64,
    pub note: u8,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lapsed {
    pub backend: u64,
    pub name: String,
    /// How long before this answer it lapsed, by the ledger's clock.
    pub ago_us: u64,
}

/// One statement, so that all of it is from one moment. It leaves out the backends if the caller
/// knows this epoch and version.
pub(super) fn select_roll(script: &mut Script, known: Option<(u64, u64)>) {
    let (epoch, version) = known.unwrap_or_default();
    sql!(
        script,
        "SELECT -1 AS state, roll AS backend, id, epoch,
                coalesce((SELECT min(applied) FROM leases WHERE leases.state = 0), revision), roll
         FROM head
         UNION ALL
         SELECT state, backend, name, joined, :now - at_us, note FROM leases
         WHERE (SELECT epoch <> :epoch OR roll <> :version FROM head)
           AND (state = 0 OR (state = 1 AND at_us > :now - :remembered))
         ORDER BY state, backend",
        epoch = epoch,
        version = version,
        remembered = REMEMBERED_US,
    );
}

/// Gives the roll, unless it is the known one, and the least revision that its members have.
pub(super) fn read_roll(results: &mut Results, known: Option<(u64, u64)>) -> (Option<Roll>, u64) {
    let mut rows = results.rows();
    let mut head = rows.next().expect("the head has a row");
    let (_, version, _, epoch, least_applied) = (
        head.int(),
        head.count(),
        head.bytes(),
        head.count(),
        head.count(),
    );
    let mut roll = Roll {
        version,
        ..Roll::default()
    };
    for mut row in rows {
        let (state, backend, name, joined, ago_us) =
            (row.int(), row.wide(), row.text(), row.count(), row.count());
        match state {
            0 => roll.members.push(Member {
                backend,
                name,
                joined,
                note: row.count() as u8,
            }),
            _ => roll.lapsed.push(Lapsed {
                backend,
                name,
                ago_us,
            }),
        }
    }
    (
        (known != Some((epoch, version))).then_some(roll),
        least_applied,
    )
}

/// Takes, keeps or regains a lease, and reads what has changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Renew {
    /// A random number that this run of this backend picked.
    pub backend: u64,
    /// Says which backend it is, to people.
    pub name: String,
    /// Is shown to the others in the roll.
    pub note: u8,
    /// The epoch of the next two fields, or 0 at first.
    pub epoch: u64,
    /// The version of the roll that the caller has.
    pub roll_version: u64,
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
    /// `None` if the caller's roll is still the present one.
    pub roll: Option<Roll>,
    /// Every backend of the roll has said that it has the revocations up to this revision.
    pub least_applied: u64,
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
        // Between these statements, a lease that has just been taken has joined roll 0. Renewals
        // are counted from the clock, so that a lease that was forgotten repeats no count.
        sql!(
            script,
            "INSERT INTO leases (backend, name, state, note, renewals, joined, at_us, applied)
             SELECT :backend, :name, 0, :note, :now, 0, :now, CASE epoch WHEN :epoch THEN :revision ELSE 0 END
             FROM head WHERE true
             ON CONFLICT (backend) DO UPDATE SET state = 0, renewals = leases.renewals + 1, at_us = excluded.at_us,
                 applied = excluded.applied, joined = CASE leases.state WHEN 0 THEN leases.joined ELSE 0 END
             WHERE leases.state <> 2",
            backend = wide(self.backend),
            name = &self.name, note = i64::from(self.note), epoch = self.epoch, revision = self.revision,
        );
        sql!(
            script,
            "UPDATE head SET roll = roll + 1
             WHERE EXISTS (SELECT 1 FROM leases WHERE backend = :backend AND state = 0 AND (joined = 0 OR note <> :note))", backend = wide(self.backend), note = i64::from(self.note),
        );
        sql!(
            script,
            "UPDATE leases SET note = :note, joined = CASE joined WHEN 0 THEN (SELECT roll FROM head) ELSE joined END
             WHERE backend = :backend AND state = 0 AND (joined = 0 OR note <> :note)", backend = wide(self.backend), note = i64::from(self.note),
        );
        sql!(
            script,
            "SELECT id, head.state, epoch, CASE leases.state WHEN 0 THEN joined ELSE 0 END FROM head, leases WHERE backend = :backend",
            backend = wide(self.backend),
        );
        // A join is committed before the long reads, so that a whole fleet can join at once.
        script.ends.push(script.statements.len());
        select_roll(script, Some((self.epoch, self.roll_version)));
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
        results.skip(3);
        let mut row = results.one();
        let (roll, least_applied) = read_roll(results, Some((self.epoch, self.roll_version)));
        Renewed {
            ledger: LedgerId(row.bytes().try_into().unwrap_or_default()),
            state: State::from_column(row.int()),
            epoch: row.count(),
            joined: Some(row.count()).filter(|&joined| joined > 0),
            roll,
            least_applied,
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
}

impl Operation for Goodbye {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "DELETE FROM leases WHERE state <> 0 AND at_us < :now - :remembered",
            remembered = REMEMBERED_US
        );
        sql!(
            script,
            "INSERT INTO leases (backend, name, state, renewals, joined, at_us) VALUES (:backend, :none, 2, 0, 0, :now)
             ON CONFLICT (backend) DO UPDATE SET state = 2, at_us = excluded.at_us",
            backend = wide(self.backend),
            none = &b""[..],
        );
        sql!(script, "UPDATE head SET roll = roll + 1");
    }

    fn read(&self, results: &mut Results) {
        results.skip(3);
    }
}

/// Ends a lease, if it has not been renewed since it was seen. Gives `true` if the lease has lapsed
/// at that count, by this request or an earlier one.
#[derive(Clone, Copy, Debug)]
pub struct Lapse(pub Quiet);

impl Operation for Lapse {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        let (backend, renewals) = (wide(self.0.backend), self.0.renewals);
        // State 3 lasts only until the third statement.
        sql!(
            script,
            "UPDATE leases SET state = 3, at_us = :now WHERE backend = :backend AND state = 0 AND renewals = :renewals",
            backend = backend.clone(),
            renewals = renewals,
        );
        sql!(
            script,
            "UPDATE head SET roll = roll + 1 WHERE EXISTS (SELECT 1 FROM leases WHERE backend = :backend AND state = 3)",
            backend = backend.clone(),
        );
        sql!(
            script,
            "UPDATE leases SET state = 1 WHERE backend = :backend AND state = 3",
            backend = backend.clone()
        );
        sql!(
            script,
            "SELECT 1 FROM leases WHERE backend = :backend AND state = 1 AND renewals = :renewals",
            backend = backend,
            renewals = renewals,
        );
    }

    fn read(&self, results: &mut Results) -> bool {
        results.skip(3);
        results.optional().is_some()
    }
}
