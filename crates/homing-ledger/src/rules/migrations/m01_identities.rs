//! Starts the list of migrations, and lets PostgreSQL publish the two tables that have no key.

use super::Migration;

pub(super) const MIGRATION: Migration = Migration {
    number: 1,
    tables: "CREATE TABLE migrations (number BIGINT PRIMARY KEY, finished BIGINT NOT NULL)",
    tuning: "ALTER TABLE relay REPLICA IDENTITY FULL; ALTER TABLE head REPLICA IDENTITY FULL",
    ..Migration::EMPTY
};
