//! Folders, and databases on the server that `LEDGER_TEST_SERVER` names as `postgres://USER@HOST:PORT`.
#![allow(dead_code, reason = "each test program uses a part")]

use std::sync::atomic::{AtomicU32, Ordering};

/// In memory where it can be, since a busy disk could outlast a call's patience.
pub fn new_folder() -> tempfile::TempDir {
    (tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())).unwrap()
}

fn without_parameters(url: &str) -> &str {
    url.split('?').next().unwrap()
}

pub async fn administer(url: &str, statements: &str) -> Result<(), tokio_postgres::Error> {
    let (client, connection) =
        tokio_postgres::connect(without_parameters(url), tokio_postgres::NoTls).await?;
    tokio::spawn(connection);
    client.batch_execute(statements).await
}

/// Gives the URL of an empty database.
pub async fn new_database() -> String {
    copy_database("/template0").await
}

pub async fn copy_database(url: &str) -> String {
    static MADE: AtomicU32 = AtomicU32::new(0);
    let server = std::env::var("LEDGER_TEST_SERVER").expect("LEDGER_TEST_SERVER");
    let name = format!(
        "test_{}_{}",
        std::process::id(),
        MADE.fetch_add(1, Ordering::Relaxed)
    );
    let (_, source) = without_parameters(url).rsplit_once('/').unwrap();
    let create = format!("CREATE DATABASE {name} TEMPLATE {source}");
    administer(&format!("{server}/postgres"), &create)
        .await
        .unwrap();
    format!("{server}/{name}?standby=none")
}
