//! The numbered changes to `rules/schema.sql`, each in its own file.
//!
//! A migration only adds tables, in one transaction, and leaves the format as it is. So backends of the release
//! before run beside this one's, whose rules keep the old rows true. *Finishing* raises the format, which shuts
//! those backends out, and then runs each migration's last step.

mod m01_identities;
mod m02_terms;
mod m03_signers;
mod m04_key_marks;
mod m05_histories;
mod m08_fence;
pub(crate) mod stages;

use crate::script::{Script, Value};

/// A ledger gets whichever of these it lacks.
pub(crate) const MIGRATIONS: &[Migration] = &[
    // One a line, by number.
    m01_identities::MIGRATION,
    m02_terms::MIGRATION,
    m03_signers::MIGRATION,
    m04_key_marks::MIGRATION,
    m05_histories::MIGRATION,
    m08_fence::MIGRATION,
];

pub(crate) struct Migration {
    pub number: i64,
    /// Statements for both databases. Each table needs a key, and a place in [`crate::rules::tables`].
    pub tables: &'static str,
    /// Statements for PostgreSQL alone, which follow them.
    pub tuning: &'static str,
    /// The same for SQLite.
    pub sqlite: &'static str,
    /// A short step that is safe to repeat. It runs in each part once old backends are shut out, and again until
    /// none of its statements gives a row.
    pub finish: fn(&mut Script),
    /// Gets each of those rows before the next round, to do what SQL cannot. Its statements give no rows.
    pub convert: fn(&mut Script, &[Value]),
}

impl Migration {
    const EMPTY: Self = Self {
        number: 0,
        tables: "",
        tuning: "",
        sqlite: "",
        finish: |_| {},
        convert: |_, _| {},
    };

    /// Makes its tables and records that. A ledger that is being made has nothing to finish.
    pub fn text(&self, is_new: bool) -> String {
        let (tables, number, finished) = (self.tables, self.number, i64::from(is_new));
        format!(
            "{tables};\nINSERT INTO migrations (number, finished) VALUES ({number}, {finished});"
        )
    }
}

/// Those whose numbers are not among these.
pub(crate) fn lacking(had: &[i64]) -> impl Iterator<Item = &'static Migration> {
    MIGRATIONS.iter().filter(|it| !had.contains(&it.number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_rise() {
        assert!(MIGRATIONS.is_sorted_by(|a, b| a.number < b.number));
    }

    /// PostgreSQL refuses to change a published table that has neither.
    #[test]
    fn every_table_has_a_key_or_a_replica_identity() {
        let model = crate::Model::new(crate::LedgerId([1; 16]));
        let keyless = "SELECT name FROM sqlite_schema t WHERE type = 'table'
                       AND NOT EXISTS (SELECT 1 FROM pragma_table_info(t.name) WHERE pk > 0)";
        let mut keyless = model.0.prepare(keyless).unwrap();
        for table in keyless.query_map([], |it| it.get::<_, String>(0)).unwrap() {
            let identity = format!("ALTER TABLE {} REPLICA IDENTITY FULL", table.unwrap());
            let is_given = MIGRATIONS.iter().any(|it| it.tuning.contains(&identity));
            assert!(is_given, "add a PRIMARY KEY, or {identity}");
        }
    }
}
