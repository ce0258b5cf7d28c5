//! How a rule is written: as SQL statements that both databases understand, with no branch
//! between them. So a whole transaction can be sent at once, and each rule exists only once.
//!
//! SQLite runs one transaction at a time. PostgreSQL gives each statement a new snapshot, so a
//! script starts by writing the row that guards what it will read, or else reads in one statement all that
//! must agree. Rows are locked in the order of lease, driver and head, and drivers in the order of their fingerprints.
//!
//! A statement that selects `FROM :each` may be [shared](crate::database::sharing) with other drivers' requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use aws_lc_rs::digest::{SHA256, digest};

use crate::{Checkpoint, Error};

/// A small item's body.
const ORDINARY_VALUE_BYTES: usize = 4096;

/// Something that a ledger can do in one transaction.
pub trait Operation {
    type Output;

    #[doc(hidden)]
    fn write(&self, script: &mut Script);

    /// Takes the rows of each statement that `write` added, and that [gives any](Statement::gives_rows).
    #[doc(hidden)]
    fn read(&self, results: &mut Results) -> Self::Output;
}

/// One transaction of several operations. In a split ledger they must belong to one part.
impl<T: Operation> Operation for Vec<T> {
    type Output = Vec<T::Output>;

    fn write(&self, script: &mut Script) {
        self.iter().for_each(|operation| operation.write(script));
    }

    fn read(&self, results: &mut Results) -> Self::Output {
        self.iter()
            .map(|operation| operation.read(results))
            .collect()
    }
}

/// One transaction of two operations.
impl<A: Operation, B: Operation> Operation for (A, B) {
    type Output = (A::Output, B::Output);

    fn write(&self, script: &mut Script) {
        self.0.write(script);
        self.1.write(script);
    }

    fn read(&self, results: &mut Results) -> Self::Output {
        (self.0.read(results), self.1.read(results))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    Int(i64),
    Bytes(Vec<u8>),
}

impl From<i64> for Value {
    fn from(number: i64) -> Self {
        Self::Int(number)
    }
}

/// A count, size or time. None comes near the limit, except to mean that there is none.
impl From<u64> for Value {
    fn from(number: u64) -> Self {
        Self::Int(number.try_into().unwrap_or(i64::MAX))
    }
}

impl From<bool> for Value {
    fn from(flag: bool) -> Self {
        Self::Int(flag.into())
    }
}

impl From<&[u8]> for Value {
    fn from(bytes: &[u8]) -> Self {
        Self::Bytes(bytes.to_vec())
    }
}

/// Text is kept as bytes, since PostgreSQL's text refuses NUL and sorts by locale.
impl From<&String> for Value {
    fn from(text: &String) -> Self {
        text.as_bytes().into()
    }
}

/// Keeps all 64 bits of a number, and its order, in the databases' signed integers.
pub(crate) fn wide(number: u64) -> Value {
    Value::Int(number.cast_signed() ^ i64::MIN)
}

/// Stands for a name in a row that outlives it.
pub(crate) fn fingerprint(name: &str) -> [u8; 16] {
    let hash = digest(&SHA256, name.as_bytes());
    *hash.as_ref().first_chunk().expect("SHA-256 is longer")
}

#[derive(Clone, Debug)]
pub struct Statement {
    /// `:now` is the ledger's clock, in microseconds since 1970. Other names are in `values`.
    /// Transactions that use the same number for `:queue` go on one at a time, in order of arrival.
    pub sql: &'static str,
    /// `:each` is a table with one row, and no other name may be used outside its scope.
    pub values: Vec<(&'static str, Value)>,
    /// The values of further rows of `:each`.
    pub others: Vec<Vec<Value>>,
}

pub(crate) const EACH: &str = ":each";

impl Statement {
    /// Keeps those of the values that `sql` names.
    pub(crate) fn new(sql: &'static str, values: &[(&'static str, Value)]) -> Self {
        let goes_on =
            |rest: &str| rest.starts_with(|c: char| c.is_ascii_alphanumeric() || c == '_');
        let is_named = |name| !sql.split(name).skip(1).all(goes_on);
        let values = values.iter().filter(|it| is_named(it.0)).cloned().collect();
        Self {
            sql,
            values,
            others: Vec::new(),
        }
    }

    pub(crate) fn is_for_each(&self) -> bool {
        self.sql.contains(EACH)
    }

    pub(crate) fn gives_rows(&self) -> bool {
        self.sql.starts_with("SELECT") || self.sql.contains("RETURNING")
    }
}

#[derive(Clone, Debug, Default)]
pub struct Script {
    pub(crate) statements: Vec<Statement>,
    /// The drivers that the script concerns, which must all belong to the part that runs it.
    pub(crate) drivers: Vec<[u8; 16]>,
    /// A ledger that loses this counts as restored. The worker then ends it with a witness, which writes.
    pub(crate) must_last: bool,
    /// It means the same however the ledger is split, so a process whose setting is from before a split may run it.
    pub(crate) ignores_parts: bool,
    /// It follows the commit.
    pub(crate) checkpoint: Option<Checkpoint>,
    /// Where a database may commit and free its locks, as counts of statements.
    pub(crate) ends: Vec<usize>,
}

impl Script {
    pub(crate) fn of(operation: &impl Operation) -> Self {
        let mut script = Self::default();
        operation.write(&mut script);
        script
    }

    /// The server keeps its locks while it sends rows, and a caller that is lost behind a pooler may not read
    /// them for many minutes. So whatever came before is committed here.
    pub(crate) fn commit_before_a_long_read(&mut self) {
        self.ends.push(self.statements.len());
    }

    /// The size of its values that are larger than any receipt's.
    pub(crate) fn bulk_bytes(&self) -> usize {
        let values = self.statements.iter().flat_map(|it| &it.values);
        let sizes = values.map(|(_, value)| match value {
            Value::Bytes(bytes) if bytes.len() > ORDINARY_VALUE_BYTES => bytes.len(),
            _ => 0,
        });
        sizes.sum()
    }

    /// How many of its statements give rows.
    pub(crate) fn results(&self) -> usize {
        self.statements.iter().filter(|it| it.gives_rows()).count()
    }
}

/// Adds statements to a script, and their values: `sql!(script, "SELECT :a", "SELECT :a + :b", a = 1, b = 2)`.
macro_rules! sql {
    ($script:expr $(, $sql:literal)+ $(, $name:ident = $value:expr)* $(,)?) => {{
        let values = [$((concat!(":", stringify!($name)), $value.into())),*];
        $($script.statements.push($crate::script::Statement::new($sql, &values));)+
    }};
}
pub(crate) use sql;

pub type Rows = Vec<Vec<Value>>;

/// The rows of each statement that gives any, in order. Their shape follows from our own SQL, unless the
/// tables are being restored. Whatever is then lacking reads as zero, and [`Self::read`] gives no answer.
#[derive(Debug)]
pub struct Results(std::vec::IntoIter<Rows>, IsShort);

type IsShort = Arc<AtomicBool>;

impl Results {
    pub(crate) fn new(statements: Vec<Rows>) -> Self {
        Self(statements.into_iter(), IsShort::default())
    }

    pub(crate) fn read<T: Operation>(mut self, operation: &T) -> Result<T::Output, Error> {
        let output = operation.read(&mut self);
        match self.1.load(Relaxed) {
            true => Err(Error::Unknown(
                "its tables lack rows, as during a restore".into(),
            )),
            false => Ok(output),
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.as_slice().is_empty()
    }

    pub(crate) fn rows(&mut self) -> impl Iterator<Item = Row> + use<> {
        let rows = self.0.next().expect("a result for each statement");
        let is_short = self.1.clone();
        rows.into_iter()
            .map(move |row| Row(row.into_iter(), is_short.clone()))
    }

    pub(crate) fn optional(&mut self) -> Option<Row> {
        self.rows().next()
    }

    pub(crate) fn one(&mut self) -> Row {
        self.optional().unwrap_or_else(|| self.lacking())
    }

    /// Stands for a row that should have been there.
    pub(crate) fn lacking(&self) -> Row {
        Row(Vec::new().into_iter(), self.1.clone())
    }
}

/// Gives its columns from left to right.
pub(crate) struct Row(std::vec::IntoIter<Value>, IsShort);

impl Row {
    fn lacking<T: Default>(&self) -> T {
        self.1.store(true, Relaxed);
        T::default()
    }

    /// Passes over the fingerprint with which a row of a statement for `:each` begins.
    pub(crate) fn without_driver(mut self) -> Self {
        self.bytes();
        self
    }

    pub(crate) fn starts_with_zero(&self) -> bool {
        self.0.as_slice().first() == Some(&Value::Int(0))
    }

    /// Passes over a column.
    pub(crate) fn skip(&mut self) -> &mut Self {
        self.0.next();
        self
    }

    pub(crate) fn rest(self) -> Vec<Value> {
        self.0.collect()
    }

    pub(crate) fn int(&mut self) -> i64 {
        match self.0.next() {
            Some(Value::Int(number)) => number,
            None => self.lacking(),
            other => panic!("the schema has a number here, not {other:?}"),
        }
    }

    pub(crate) fn count(&mut self) -> u64 {
        self.int().max(0).cast_unsigned()
    }

    pub(crate) fn wide(&mut self) -> u64 {
        (self.int() ^ i64::MIN).cast_unsigned()
    }

    pub(crate) fn bytes(&mut self) -> Vec<u8> {
        match self.0.next() {
            Some(Value::Bytes(bytes)) => bytes,
            None => self.lacking(),
            other => panic!("the schema has bytes here, not {other:?}"),
        }
    }

    pub(crate) fn text(&mut self) -> String {
        String::from_utf8_lossy(&self.bytes()).into_owned()
    }
}
