//! The *roll* is the backends that hold a lease. Each backend has a copy, and reads only what has
//! changed. A checksum shows a copy that has gone astray, as after a restore.

use std::collections::BTreeMap;

use crate::script::{Results, Script, sql};

/// An ended lease is remembered for this long by the ledger's clock, and until it is announced.
pub(super) const REMEMBERED_US: u64 = 3_600_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Roll {
    /// Rises with each change to a lease, other than its renewal.
    pub version: u64,
    pub members: BTreeMap<u64, Lease>,
    /// Those that lapsed in the last hour, and have neither returned nor said goodbye.
    pub lapsed: BTreeMap<u64, Lease>,
    /// Those that have ended with events unpublished, until they are [`Announced`](crate::Announced).
    pub unannounced: BTreeMap<u64, Lease>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lease {
    pub backend: u64,
    pub name: String,
    /// The version of the roll that it joined, which tells it from the backend's other leases.
    pub joined: u64,
    pub note: u16,
    /// As [`Renew::term_us`](crate::Renew::term_us). A backend of cf46680e records none.
    pub term_us: Option<u64>,
    /// The version of the roll at its last change.
    changed: u64,
    state: i64,
    owes_events: bool,
    at_us: u64,
}

/// What has changed since some version of the roll.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RollChanges {
    pub version: u64,
    pub leases: Vec<Lease>,
    /// Every member has said that it has the revocations up to this revision.
    pub least_applied: u64,
    checksum: i64,
    now_us: u64,
}

impl Lease {
    pub fn has_lapsed(&self) -> bool {
        self.state == 1
    }
}

impl Roll {
    /// Takes the changes since this copy's version, and says whether it then equals the ledger's.
    /// If not it is left empty, so that the next changes are the whole roll.
    #[must_use]
    pub fn apply(&mut self, changes: &RollChanges) -> bool {
        for lease in &changes.leases {
            for (list, belongs) in [
                (&mut self.members, lease.state == 0),
                (&mut self.lapsed, lease.has_lapsed()),
                (&mut self.unannounced, lease.state != 0 && lease.owes_events),
            ] {
                match belongs {
                    true => list.insert(lease.backend, lease.clone()),
                    false => list.remove(&lease.backend),
                };
            }
        }
        (self.lapsed).retain(|_, it| it.at_us + REMEMBERED_US > changes.now_us);
        self.version = changes.version;
        let summed = self.members.values().chain(self.unannounced.values());
        let terms = summed.map(|it| (it.backend & 0xffff_ffff) + it.changed);
        let is_right = terms.sum::<u64>() == changes.checksum.cast_unsigned();
        if !is_right {
            *self = Self::default();
        }
        is_right
    }
}

impl RollChanges {
    /// One statement, so that all of it is from one moment.
    pub(super) fn select(script: &mut Script, after: u64) {
        sql!(
            script,
            "SELECT -1 AS state, roll, id, coalesce(least_applied, revision), checksum, :now, 0, 0, 0 FROM head, (
                 SELECT min(CASE state WHEN 0 THEN applied END) AS least_applied,
                        CAST(coalesce(sum((backend & 4294967295) + changed), 0) AS BIGINT) AS checksum
                 FROM leases WHERE state = 0 OR owes_events = 1) AS sums
             UNION ALL
             SELECT state, backend, name, joined, note, changed, owes_events, at_us,
                 coalesce((SELECT term_us FROM terms WHERE terms.backend = leases.backend), 0)
             FROM leases
             WHERE (SELECT roll > :after FROM head) AND changed > :after
             ORDER BY state",
            after = after,
        );
    }

    pub(super) fn read(results: &mut Results) -> Self {
        let mut rows = results.rows();
        let mut head = rows.next().expect("the head has a row");
        let (_, version, _) = (head.int(), head.count(), head.bytes());
        Self {
            version,
            least_applied: head.count(),
            checksum: head.int(),
            now_us: head.count(),
            leases: Vec::from_iter(rows.map(|mut row| Lease {
                state: row.int(),
                backend: row.wide(),
                name: row.text(),
                joined: row.count(),
                note: row.count() as u16,
                changed: row.count(),
                owes_events: row.int() == 1,
                at_us: row.count(),
                term_us: Some(row.count()).filter(|&it| it > 0),
            })),
        }
    }
}
