//! Each key's mark, which the release before keeps among the updates. See [`crate::rules::kept`].

use super::Migration;
use crate::rules::kept::move_old_marks;

pub(super) const MIGRATION: Migration = Migration {
    number: 4,
    tables: "CREATE TABLE key_marks (
        driver BYTEA NOT NULL, -- as in drivers
        slot BIGINT NOT NULL, -- wide
        sequence BIGINT NOT NULL, -- wide
        sender BYTEA NOT NULL, -- empty if it is not known
        at_us BIGINT NOT NULL,
        PRIMARY KEY (driver, slot)
    )",
    finish: move_old_marks,
    ..Migration::EMPTY
};
