//! Each lease's term, and the events that it has deposited. A lease that has no term is held by a backend of the release before.

use super::Migration;

pub(super) const MIGRATION: Migration = Migration {
    number: 2,
    tables: "CREATE TABLE terms (
        backend BIGINT PRIMARY KEY, -- wide
        term_us BIGINT NOT NULL,
        turn BIGINT NOT NULL DEFAULT 0 -- the highest that a renewal has had
    );
    CREATE TABLE deposits (
        backend BIGINT NOT NULL, -- wide
        number BIGINT NOT NULL,
        kind BYTEA NOT NULL,
        body BYTEA NOT NULL,
        PRIMARY KEY (backend, number)
    )",
    ..Migration::EMPTY
};
