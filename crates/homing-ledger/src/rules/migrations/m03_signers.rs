//! The keys that tokens may be signed with. [`crate::rules::signers`] has the rules.

use super::Migration;

pub(super) const MIGRATION: Migration = Migration {
    number: 3,
    tables: "CREATE TABLE signers (
        source BYTEA PRIMARY KEY, -- empty for the token keys, or else what stands for the URL of a set of JWT keys
        fingerprints BYTEA NOT NULL, -- 8 bytes for each token key, or the set's SHA-256
        at_us BIGINT NOT NULL,
        body BYTEA NOT NULL -- the set
    )",
    ..Migration::EMPTY
};
