//! Runs scripts in SQLite, for one machine and for the model.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, OpenFlags, TransactionBehavior};

use super::Database;
use crate::rules::{head, schema};
use crate::script::{Rows, Script, Statement, Value};
use crate::{Error, LedgerId, Part, Refusal};

/// Waits about 4 s for another process's transaction. SQLite's own handler sleeps for up to 100 ms at a
/// time, and a busy neighbour takes the lock again meanwhile.
fn wait_for_lock(tries: i32) -> bool {
    std::thread::sleep(Duration::from_micros(500));
    tries < 7000
}

pub(crate) struct Sqlite {
    path: PathBuf,
    /// With the device and inode that it was opened at.
    open: Option<(Connection, (u64, u64))>,
}

impl Sqlite {
    pub(crate) fn new(path: PathBuf) -> Self {
        Self { path, open: None }
    }

    fn connection(&self, flags: OpenFlags) -> rusqlite::Result<Connection> {
        let mut connection =
            Connection::open_with_flags(&self.path, flags | OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        connection.busy_handler(Some(wait_for_lock))?;
        connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA fullfsync = ON")?;
        prepare(&connection);
        Ok(connection)
    }

    fn explain(&self, error: rusqlite::Error, otherwise: fn(String) -> Error) -> Error {
        let (place, cause) = (self.place(), error.to_string());
        match error.sqlite_error_code() {
            Some(ErrorCode::ReadOnly | ErrorCode::PermissionDenied | ErrorCode::CannotOpen) => {
                let remedy = "Let the backends' user write that file and its folder";
                Refusal::Denied {
                    place,
                    cause,
                    remedy,
                }
                .into()
            }
            _ if cause.starts_with("no such table") => Refusal::Missing(place).into(),
            _ => otherwise(format!("{place}: {cause}")),
        }
    }
}

impl Database for Sqlite {
    fn place(&self) -> String {
        self.path.display().to_string()
    }

    /// A file that was moved away or replaced is not the ledger any more.
    fn is_connected(&self) -> bool {
        (self.open.as_ref())
            .is_some_and(|(_, opened)| inode(&self.path).is_ok_and(|now| now == *opened))
    }

    async fn connect(&mut self) -> Result<(), Error> {
        self.open = None;
        let opened = inode(&self.path).map_err(|error| match error.kind() {
            std::io::ErrorKind::NotFound => Refusal::Missing(self.place()).into(),
            _ => Error::Unavailable(format!("{}: {error}", self.place())),
        })?;
        let connection = self.connection(OpenFlags::empty());
        self.open = Some((
            connection.map_err(|error| self.explain(error, Error::Unavailable))?,
            opened,
        ));
        Ok(())
    }

    fn disconnect(&mut self) {
        self.open = None;
    }

    async fn found(&mut self, id: LedgerId, part: Part) -> Result<(), Error> {
        let made = self
            .connection(OpenFlags::SQLITE_OPEN_CREATE)
            .and_then(|mut connection| {
                connection.pragma_update(None, "journal_mode", "WAL")?;
                found(&mut connection, id, part)
            });
        made.map_err(|error| self.explain(error, Error::Unknown))
    }

    async fn transact(&mut self, script: &Script) -> Result<Vec<Rows>, Error> {
        let (connection, _) = self.open.as_mut().expect("connected first");
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let rows = transact(connection, script, now.as_micros() as u64);
        let rows = rows.map_err(|error| self.explain(error, Error::Unknown))?;
        match self.is_connected() {
            true => Ok(rows),
            false => Err(Error::Unknown(format!("{} was replaced", self.place()))),
        }
    }
}

fn inode(path: &Path) -> std::io::Result<(u64, u64)> {
    fs::metadata(path).map(|file| (file.dev(), file.ino()))
}

pub(crate) fn prepare(connection: &Connection) {
    connection.set_prepared_statement_cache_capacity(128);
}

/// Makes the tables, unless they exist.
pub(crate) fn found(connection: &mut Connection, id: LedgerId, part: Part) -> rusqlite::Result<()> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    if !(transaction.prepare("SELECT 1 FROM sqlite_schema WHERE name = 'head'")?).exists([])? {
        transaction.execute_batch(&schema("INTEGER"))?;
        for statement in &head::found(id, part).statements {
            execute(&transaction, statement, 0)?;
        }
    }
    transaction.commit()
}

pub(crate) fn transact(
    connection: &mut Connection,
    script: &Script,
    now_us: u64,
) -> rusqlite::Result<Vec<Rows>> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let rows = (script.statements.iter()).map(|statement| execute(&transaction, statement, now_us));
    let rows = rows.collect::<Result<_, _>>()?;
    transaction.commit()?;
    Ok(rows)
}

fn execute(connection: &Connection, statement: &Statement, now_us: u64) -> rusqlite::Result<Rows> {
    let mut prepared = connection.prepare_cached(statement.sql)?;
    if let Some(index) = prepared.parameter_index(":now")? {
        prepared.raw_bind_parameter(index, now_us.cast_signed())?;
    }
    for (name, value) in &statement.values {
        match value {
            Value::Int(number) => prepared.raw_bind_parameter(*name, number)?,
            Value::Bytes(bytes) => prepared.raw_bind_parameter(*name, bytes)?,
        }
    }
    let columns = prepared.column_count();
    let rows = prepared.raw_query().mapped(|row| {
        (0..columns)
            .map(|column| match row.get_ref(column)? {
                ValueRef::Blob(bytes) => Ok(bytes.into()),
                _ => row.get(column).map(Value::Int),
            })
            .collect()
    });
    rows.collect()
}
