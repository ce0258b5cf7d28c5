//! Notices a restore. Nothing in a database shows that it was restored, so each process counts its own
//! commits there, and remembers the count.

use crate::script::{Operation, Results, Script, sql, wide};

/// A process's count, and the epoch that it was read in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CommitCount {
    pub epoch: u64,
    pub commits: u64,
}

impl CommitCount {
    pub(crate) fn and_one_more(self) -> Self {
        Self {
            commits: self.commits + 1,
            ..self
        }
    }

    /// Whether a ledger that shows `found` has lost commits that this count was confirmed for. A later
    /// epoch means that the operator knows.
    pub(crate) fn is_lost_in(self, found: Self) -> bool {
        found.epoch < self.epoch || (found.epoch == self.epoch && found.commits < self.commits)
    }
}

/// Counts one commit, and gives the count before it and after it.
pub(crate) struct Witness {
    pub process: u64,
}

impl Operation for Witness {
    type Output = [CommitCount; 2];

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "INSERT INTO witnesses (process, commits) VALUES (:process, 1)
             ON CONFLICT (process) DO UPDATE SET commits = witnesses.commits + 1
             RETURNING (SELECT epoch FROM head), commits",
            process = wide(self.process),
        );
    }

    fn read(&self, results: &mut Results) -> [CommitCount; 2] {
        let mut row = results.one();
        let (epoch, commits) = (row.count(), row.count());
        [commits.saturating_sub(1), commits].map(|commits| CommitCount { epoch, commits })
    }
}

pub(crate) struct ReadCommitCount {
    pub process: u64,
}

impl Operation for ReadCommitCount {
    type Output = CommitCount;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT epoch, coalesce((SELECT commits FROM witnesses WHERE process = :process), 0) FROM head",
            process = wide(self.process),
        );
    }

    fn read(&self, results: &mut Results) -> CommitCount {
        let mut row = results.one();
        CommitCount {
            epoch: row.count(),
            commits: row.count(),
        }
    }
}

/// How many lasting commits a part has had, by all processes. Only a restore lowers it.
#[derive(Clone, Copy, Debug)]
pub struct CountCommits;

impl Operation for CountCommits {
    type Output = u64;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT CAST(coalesce(sum(commits), 0) AS BIGINT) FROM witnesses"
        );
    }

    fn read(&self, results: &mut Results) -> u64 {
        results.one().count()
    }
}
