//! Tries the writes that a backend needs, and changes nothing.

use std::sync::LazyLock;

use crate::script::{Operation, Results, Script, Statement, sql};

static DELETIONS: LazyLock<Vec<String>> = LazyLock::new(|| {
    Vec::from_iter(super::tables::names().map(|it| format!("DELETE FROM {it} WHERE false")))
});

/// PostgreSQL judges a table's rights and replica identity even if no row is touched.
pub(crate) struct TryWrites;

impl Operation for TryWrites {
    type Output = ();

    fn write(&self, script: &mut Script) {
        for sql in DELETIONS.iter() {
            script.statements.push(Statement::new(sql, &[]));
        }
        sql!(script, "UPDATE relay SET version = version");
        script.ends.push(script.statements.len());
        sql!(script, "UPDATE head SET roll = roll");
    }

    fn read(&self, _: &mut Results) {}
}
