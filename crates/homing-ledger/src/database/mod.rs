//! The databases, which know no rule, and the worker that feeds one of them.

pub(crate) mod lanes;
pub(crate) mod memory;
mod metrics;
pub(crate) mod postgres;
pub(crate) mod sharing;
pub(crate) mod sqlite;
mod takeover;
pub(crate) mod worker;

use crate::script::{Rows, Script};
use crate::{Error, LedgerId, Part};

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    aws_lc_rs::rand::fill(&mut bytes).expect("the system has randomness");
    bytes
}

/// One connection. Its ledger has a thread to itself, so one that has a single part may block.
pub(crate) trait Database: Send + 'static {
    /// Its users run on one machine and own it, so none waits for the operator to migrate it.
    const MIGRATES_ITSELF: bool;
    /// Its `:each` may have many rows.
    const SHARES: bool;

    /// Names the database in messages, with no password.
    fn place(&self) -> String;

    fn is_connected(&self) -> bool;

    async fn connect(&mut self) -> Result<(), Error>;

    fn disconnect(&mut self);

    /// Makes the tables, unless they exist. It needs no connection, and leaves none.
    async fn found(&mut self, id: LedgerId, part: Part) -> Result<(), Error>;

    /// Runs the migrations that the ledger lacks, each in one transaction. It needs no connection, and leaves none.
    async fn migrate(&mut self) -> Result<(), Error>;

    /// Gives the rows of each statement that gives any, once the commit is sure to last.
    async fn transact(&mut self, script: &Script) -> Result<Vec<Rows>, Error>;
}
