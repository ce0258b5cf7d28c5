//! The one list of a ledger's tables, and what a move or a split does with each.

use std::sync::LazyLock;

use crate::Part;
use crate::script::{Operation, Results, Rows, Script, Statement, Value, fingerprint};

/// Which parts of a ledger hold a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Home {
    /// That of the driver whose name is the first column.
    Name,
    /// That of the driver whose fingerprint is the first column.
    Fingerprint,
    Every,
    /// The one that numbered it.
    First,
}

#[derive(Debug)]
pub(crate) struct Table {
    home: Home,
    /// How many columns its key has.
    keys: usize,
    first_page: String,
    next_page: String,
    insert: String,
    clear: String,
}

/// Each table's name, home, key, and the columns that a move copies.
#[rustfmt::skip]
const LIST: &[Entry] = &[
    ("drivers", Home::Fingerprint, "id", "id, stored_bytes, day, day_bytes, verdict"),
    ("photos", Home::Name, "driver, delivery", "driver, delivery, digest, bytes, object, at_us, erased, extras"),
    ("drafts", Home::Name, "driver, number", "driver, number, delivery, bytes, at_us, due_us, ended"),
    ("pieces", Home::Name, "driver, number, start, object", "driver, number, start, object, bytes, day"),
    ("barred", Home::Every, "id", "id, until_age"),
    ("pending", Home::Name, "id", "driver, delivery, digest, bytes, object, at_us, backend, note"),
    ("events", Home::First, "number",
     "number, epoch, pending_id, backend_number, driver, delivery, digest, bytes, object, at_us, backend, note"),
    ("origins", Home::First, "backend", "backend, numbered"),
    ("relay", Home::First, "numbered", "trimmed, published, numbered, version, note"),
    ("remnants", Home::First, "driver, delivery, at_us", "driver, delivery, at_us, object, extras"),
    ("skipped_epochs", Home::Every, "start, stop", "start, stop"),
    ("epoch_ends", Home::Every, "ledger, part, epoch, numbered", "ledger, part, epoch, numbered"),
    ("revocations", Home::Every, "driver", "driver, sequence, until_s, revision"),
    ("signers", Home::Every, "source", "source, fingerprints, at_us, body"),
    ("kept", Home::Fingerprint, "driver, slot", "driver, slot, sequence, has_key, body, expires_us"),
    ("key_marks", Home::Fingerprint, "driver, slot", "driver, slot, sequence, sender, at_us"),
];
/// `head` moves by [`Inherit`](super::moves::Inherit). The others are about one database, or the processes that used it.
const STAYING: &[&str] = &[
    "head",
    "migrations",
    "leases",
    "terms",
    "deposits",
    "witnesses",
];
const PARAMETERS: [&str; 12] = [
    ":a", ":b", ":c", ":d", ":e", ":f", ":g", ":h", ":i", ":j", ":k", ":l",
];
const PAGE: usize = 250;

pub(crate) static TABLES: LazyLock<Vec<Table>> =
    LazyLock::new(|| Vec::from_iter(LIST.iter().map(|it| Table::new(*it, "true", "NOTHING"))));

/// These join a ledger that may have rows of its own, so each says which of two rows stands.
pub(crate) static KEPT: LazyLock<Table> = LazyLock::new(|| {
    let higher = "UPDATE SET sequence = excluded.sequence, body = excluded.body, expires_us = excluded.expires_us
                  WHERE excluded.sequence > kept.sequence";
    Table::new(listed("kept"), "true", higher)
});
pub(crate) static KEY_MARKS: LazyLock<Table> = LazyLock::new(|| {
    let higher =
        "UPDATE SET sequence = excluded.sequence, sender = excluded.sender, at_us = excluded.at_us
                  WHERE excluded.sequence > key_marks.sequence";
    Table::new(listed("key_marks"), "true", higher)
});
/// Of JWT keys, with those that were undone.
pub(crate) static WITHDRAWALS: LazyLock<Table> =
    LazyLock::new(|| later_signers(super::signers::WITHDRAWAL_LEN));
/// The fetched sets of JWT keys, by their URLs' fingerprints. The shorter sources are for what only a fleet's own commands may state.
pub(crate) static KEY_SETS: LazyLock<Table> = LazyLock::new(|| later_signers(16));
/// With the rows that date a forgotten photo, in microseconds since 1970. Other bars are by one ledger's own age.
pub(crate) static LASTING_BARS: LazyLock<Table> = LazyLock::new(|| {
    let (never, is_date) = (i64::MAX, "until_age BETWEEN 1e15 AND 1e17");
    let of_keys = format!("(until_age = {never} OR {is_date}) AND length(id) = 16");
    let later =
        "UPDATE SET until_age = excluded.until_age WHERE barred.until_age < excluded.until_age";
    Table::new(listed("barred"), &of_keys, later)
});
/// The second has them as the release before keeps them.
pub(crate) static SKIPPED_EPOCHS: LazyLock<[Table; 2]> = LazyLock::new(|| {
    [("skipped_epochs", "true"), ("barred", "length(id) > 16")]
        .map(|(name, filter)| Table::new(listed(name), filter, "NOTHING"))
});
pub(crate) static DAILY_USE: LazyLock<Table> = LazyLock::new(|| {
    let greater = "UPDATE SET day = excluded.day, day_bytes = excluded.day_bytes
                   WHERE (excluded.day, excluded.day_bytes) > (drivers.day, drivers.day_bytes)";
    let (name, home, key, _) = listed("drivers");
    Table::new((name, home, key, "id, day, day_bytes"), "true", greater)
});

type Entry = (&'static str, Home, &'static str, &'static str);

pub(super) fn names() -> impl Iterator<Item = &'static str> {
    LIST.iter().map(|it| it.0).chain(STAYING.iter().copied())
}

fn later_signers(source_len: usize) -> Table {
    let later =
        "UPDATE SET fingerprints = excluded.fingerprints, at_us = excluded.at_us, body = excluded.body
                 WHERE excluded.at_us > signers.at_us";
    let filter = format!("length(source) = {source_len}");
    Table::new(listed("signers"), &filter, later)
}

fn listed(name: &str) -> Entry {
    *(LIST.iter().find(|it| it.0 == name)).expect("a table of the list")
}

impl Table {
    fn new((name, home, key, columns): Entry, filter: &str, on_conflict: &str) -> Self {
        let parameters = |list: &str| PARAMETERS[..list.split(',').count()].join(", ");
        let (after, values) = (parameters(key), parameters(columns));
        let select = format!("SELECT {key}, {columns} FROM {name} WHERE {filter}");
        Self {
            home,
            keys: key.split(',').count(),
            first_page: format!("{select} ORDER BY {key} LIMIT {PAGE}"),
            next_page: format!("{select} AND ({key}) > ({after}) ORDER BY {key} LIMIT {PAGE}"),
            insert: match on_conflict {
                "NOTHING" => format!(
                    "INSERT INTO {name} ({columns}) VALUES ({values}) ON CONFLICT DO NOTHING"
                ),
                _ => format!(
                    "INSERT INTO {name} ({columns}) VALUES ({values}) ON CONFLICT ({key}) DO {on_conflict}"
                ),
            },
            clear: format!(
                "DELETE FROM {name} WHERE ({key}) IN (SELECT {key} FROM {name} LIMIT 5000) RETURNING 1"
            ),
        }
    }

    pub fn belongs(&self, row: &[Value], part: Part) -> bool {
        match (self.home, &row[0]) {
            (Home::Name, Value::Bytes(name)) => {
                Part::of_fingerprint(&fingerprint(&String::from_utf8_lossy(name)), part.of) == part
            }
            (Home::Fingerprint, Value::Bytes(id)) => {
                (id.first_chunk()).is_some_and(|id| Part::of_fingerprint(id, part.of) == part)
            }
            (home, _) => home == Home::Every || part.index == 0,
        }
    }
}

fn add(script: &mut Script, sql: &'static str, values: &[Value]) {
    let values = PARAMETERS.into_iter().zip(values.iter().cloned()).collect();
    script.statements.push(Statement {
        sql,
        values,
        others: Vec::new(),
    });
}

/// Gives the rows after a key, or the first ones if that is empty, and the key of the last.
pub(crate) struct ReadRows(pub &'static Table, pub Vec<Value>);

impl Operation for ReadRows {
    type Output = (Rows, Option<Vec<Value>>);

    fn write(&self, script: &mut Script) {
        match &self.1[..] {
            [] => add(script, &self.0.first_page, &[]),
            after => add(script, &self.0.next_page, after),
        }
    }

    fn read(&self, results: &mut Results) -> Self::Output {
        let (mut rows, mut last) = (Vec::new(), None);
        for row in results.rows() {
            rows.push(last.insert(row.rest()).split_off(self.0.keys));
        }
        (rows, last)
    }
}

pub(crate) struct WriteRows(pub &'static Table, pub Rows);

impl Operation for WriteRows {
    type Output = ();

    fn write(&self, script: &mut Script) {
        (self.1.iter()).for_each(|row| add(script, &self.0.insert, row));
    }

    fn read(&self, _: &mut Results) {}
}

/// Deletes some rows, and says whether there were any.
pub(crate) struct ClearRows(pub &'static Table);

impl Operation for ClearRows {
    type Output = bool;

    fn write(&self, script: &mut Script) {
        add(script, &self.0.clear, &[]);
    }

    fn read(&self, results: &mut Results) -> bool {
        results.optional().is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_move_carries_every_column_of_the_schema() {
        let database = crate::Model::new(crate::LedgerId([1; 16])).0;
        let columns =
            "SELECT t.name || '.' || c.name FROM sqlite_schema t, pragma_table_info(t.name) c
                       WHERE t.type = 'table'";
        let mut columns = database.prepare(columns).unwrap();
        let columns = columns.query_map([], |row| row.get::<_, String>(0));
        let listed = LIST.iter().flat_map(|(name, _, key, columns)| {
            (key.split(", ").chain(columns.split(", "))).map(move |it| format!("{name}.{it}"))
        });
        assert_eq!(
            BTreeSet::from_iter(listed),
            (columns.unwrap().map(Result::unwrap))
                .filter(|it| !STAYING.contains(&it.split('.').next().unwrap()))
                .collect()
        );
    }

    #[test]
    fn a_split_leaves_each_row_where_a_move_would_put_it() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/split-ledger.sql");
        let split = std::fs::read_to_string(path).unwrap();
        for &(name, home, _, columns) in LIST {
            let starts = [format!("DELETE FROM {name} "), format!("UPDATE {name} ")];
            let line = (split.lines()).find(|line| starts.iter().any(|it| line.starts_with(it)));
            let first = columns.split(',').next().unwrap();
            let wanted = match home {
                Home::Name => Some(format!("pg_temp.slot(sha256({first})) % parts <> part;")),
                Home::Fingerprint => Some(format!("pg_temp.slot({first}) % parts <> part;")),
                Home::First => Some("part <> old_part;".into()),
                Home::Every => None,
            };
            let condition = line.and_then(|it| it.split_once(" WHERE ")).map(|it| it.1);
            assert_eq!(condition, wanted.as_deref(), "{name}");
        }
    }
}
