//! Revocations and lifts. Each change gets the next *revision*, in the order of the commits, so a
//! backend that has read up to one revision has missed nothing before it.

use crate::script::{Operation, Results, Script, fingerprint, sql, wide};

/// Tokens of this driver that expire at or before `until_s` are refused. An `until_s` of 0 is a lift.
///
/// Of two for one driver, the greater stands: the higher sequence, or else the later `until_s`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct Revocation {
    pub driver: String,
    pub sequence: u64,
    pub until_s: u64,
}

/// Revokes or lifts, unless a greater revocation stands. It also imports an older store's.
///
/// Run it with [`Ledger::revoke`](crate::Ledger::revoke), which reaches both parts of a split ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revoke {
    pub driver: String,
    /// Without one, the ledger takes its clock in microseconds, or one more than the standing
    /// sequence if that is higher. Such a request may have been held up for any time, so it is
    /// superseded if it would refuse less.
    pub sequence: Option<u64>,
    pub until_s: u64,
}

impl From<Revocation> for Revoke {
    fn from(revocation: Revocation) -> Self {
        Self {
            driver: revocation.driver,
            sequence: Some(revocation.sequence),
            until_s: revocation.until_s,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revoked {
    pub standing: Revocation,
    /// A greater revocation than the one asked for stands.
    pub superseded: bool,
    /// The revision of `standing`.
    pub revision: u64,
}

impl Operation for Revoke {
    type Output = Revoked;

    fn write(&self, script: &mut Script) {
        script.must_last = true;
        // Any part may keep any driver's revocation, so the driver is not listed in the script.
        sql!(
            script,
            "INSERT INTO drivers (id) VALUES (:id) ON CONFLICT (id) DO UPDATE SET verdict = 0",
            "UPDATE head SET revision = revision + 1",
            "INSERT INTO revocations (driver, sequence, until_s, revision)
             SELECT :driver, CASE WHEN :pick = 1 THEN :now + :zero ELSE :sequence END, :until, revision FROM head WHERE true
             ON CONFLICT (driver) DO UPDATE SET until_s = excluded.until_s, revision = excluded.revision,
                 sequence = CASE WHEN :pick = 1 AND revocations.sequence >= excluded.sequence
                            THEN revocations.sequence + 1 ELSE excluded.sequence END
             WHERE (:pick = 1 AND revocations.sequence < :highest AND excluded.until_s >= revocations.until_s)
                OR (:pick = 0 AND (excluded.sequence, excluded.until_s) > (revocations.sequence, revocations.until_s))",
            "SELECT sequence, until_s, revision FROM revocations WHERE driver = :driver",
            id = &fingerprint(&self.driver)[..],
            driver = &self.driver,
            pick = self.sequence.is_none(),
            zero = wide(0),
            highest = wide(u64::MAX),
            sequence = wide(self.sequence.unwrap_or(0)),
            until = wide(self.until_s),
        );
    }

    fn read(&self, results: &mut Results) -> Revoked {
        let mut row = results.one();
        let standing = Revocation {
            driver: self.driver.clone(),
            sequence: row.wide(),
            until_s: row.wide(),
        };
        Revoked {
            superseded: standing.until_s != self.until_s
                || self
                    .sequence
                    .is_some_and(|asked| asked != standing.sequence),
            standing,
            revision: row.count(),
        }
    }
}

/// Gives the revocations and lifts that changed after a revision, in order.
#[derive(Clone, Copy, Debug)]
pub struct ReadRevocations {
    /// 0 reads from the start.
    pub after: u64,
    /// The epoch that `after` belongs to. In any other, the reading is from the start.
    pub epoch: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RevocationPage {
    pub revocations: Vec<Revocation>,
    /// With this page, the reader has everything up to this revision of this epoch.
    pub revision: u64,
    pub epoch: u64,
    /// More are waiting, so read on from `revision`.
    pub more: bool,
}

impl ReadRevocations {
    /// How many it gives at most.
    pub const PAGE: usize = 500;

    /// The same, with a page of another size.
    pub fn at_most(self, count: usize) -> impl Operation<Output = RevocationPage> {
        ReadAtMost(self, count)
    }
}

impl Operation for ReadRevocations {
    type Output = RevocationPage;

    fn write(&self, script: &mut Script) {
        self.at_most(Self::PAGE).write(script);
    }

    fn read(&self, results: &mut Results) -> RevocationPage {
        self.at_most(Self::PAGE).read(results)
    }
}

struct ReadAtMost(ReadRevocations, usize);

impl Operation for ReadAtMost {
    type Output = RevocationPage;

    fn write(&self, script: &mut Script) {
        // The head is read first, so that the page has all that its revision covers.
        sql!(
            script,
            "SELECT revision, epoch FROM head",
            "SELECT driver, sequence, until_s, revision FROM revocations
             WHERE revision > (SELECT CASE WHEN epoch = :epoch THEN :after ELSE 0 END FROM head)
             ORDER BY revision LIMIT :limit",
            after = self.0.after,
            epoch = self.0.epoch,
            limit = self.1 as u64,
        );
    }

    fn read(&self, results: &mut Results) -> RevocationPage {
        let mut head = results.one();
        let (latest, epoch) = (head.count(), head.count());
        let mut last = 0;
        let revocations: Vec<_> = (results.rows())
            .map(|mut row| {
                let revocation = Revocation {
                    driver: row.text(),
                    sequence: row.wide(),
                    until_s: row.wide(),
                };
                last = row.count();
                revocation
            })
            .collect();
        let more = revocations.len() == self.1;
        RevocationPage {
            revocations,
            revision: if more { last } else { latest.max(last) },
            epoch,
            more,
        }
    }
}
