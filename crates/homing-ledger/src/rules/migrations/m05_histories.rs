//! Tables for [epochs](crate::rules::epochs), which were rows of `barred`, and for
//! [remnants](crate::rules::remnants), which were rows of `photos`.

use super::Migration;
use crate::rules::epochs::Record;
use crate::script::{Script, Value, sql};

pub(super) const MIGRATION: Migration = Migration {
    number: 5,
    tables: "
        -- A recovery passed over the epochs from `start` to just before `stop`.
        CREATE TABLE skipped_epochs (start BIGINT NOT NULL, stop BIGINT NOT NULL, PRIMARY KEY (start, stop));
        -- A move or a split carries these to parts that number their events anew, so each names its own.
        CREATE TABLE epoch_ends (
            ledger BYTEA NOT NULL,
            part BIGINT NOT NULL,
            epoch BIGINT NOT NULL,
            numbered BIGINT NOT NULL,
            PRIMARY KEY (ledger, part, epoch, numbered)
        );
        CREATE TABLE remnants (
            driver BYTEA NOT NULL,
            delivery BYTEA NOT NULL,
            at_us BIGINT NOT NULL, -- its event's
            object BYTEA NOT NULL,
            extras BYTEA NOT NULL,
            PRIMARY KEY (driver, delivery, at_us)
        );
        CREATE INDEX remnants_by_time ON remnants (at_us)",
    finish,
    convert,
    ..Migration::EMPTY
};

fn finish(script: &mut Script) {
    Record::select_old(script);
    sql!(
        script,
        "INSERT INTO remnants (driver, delivery, at_us, object, extras)
         SELECT driver, delivery, -1 - at_us, object, extras FROM photos WHERE at_us < 0 ORDER BY at_us, driver, delivery LIMIT 1000
         ON CONFLICT DO NOTHING",
        "DELETE FROM photos
         WHERE (driver, delivery) IN (SELECT driver, delivery FROM photos WHERE at_us < 0 ORDER BY at_us, driver, delivery LIMIT 1000)
           AND (SELECT count(*) FROM remnants
                WHERE remnants.driver = photos.driver AND remnants.delivery = photos.delivery AND remnants.at_us = -1 - photos.at_us) > 0
         RETURNING 1",
    );
}

fn convert(script: &mut Script, row: &[Value]) {
    if let [Value::Bytes(id)] = row {
        if let Some(record) = Record::from_old(id) {
            record.write(script);
        }
        sql!(script, "DELETE FROM barred WHERE id = :id", id = &id[..]);
    }
}
