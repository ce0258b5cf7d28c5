//! Databases on the server that `LEDGER_TEST_SERVER` names, as `postgres://USER@HOST:PORT`.

use std::sync::atomic::{AtomicU32, Ordering};

/// In memory where it can be, since a busy disk could outlast a call's patience.
pub fn new_folder() -> tempfile::TempDir {
    (tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())).unwrap()
}

/// Runs statements as the server's owner.
async fn administer(url: &str, statements: &str) {
    let plain = url.split('?').next().unwrap();
    let (client, connection) = tokio_postgres::connect(plain, tokio_postgres::NoTls)
        .await
        .unwrap();
    tokio::spawn(connection);
    client.batch_execute(statements).await.unwrap();
}

/// Gives the URL of an empty database.
pub async fn new_database() -> String {
    static MADE: AtomicU32 = AtomicU32::new(0);
    let server = std::env::var("LEDGER_TEST_SERVER").expect("LEDGER_TEST_SERVER");
    let name = format!(
        "test_{}_{}",
        std::process::id(),
        MADE.fetch_add(1, Ordering::Relaxed)
    );
    administer(
        &format!("{server}/postgres"),
        &format!("CREATE DATABASE {name}"),
    )
    .await;
    format!("{server}/{name}?standby=none")
}
