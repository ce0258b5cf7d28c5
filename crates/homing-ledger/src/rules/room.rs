//! Whether a claim would find room on the database's disk.

use crate::script::{Operation, Results, Script, sql};

/// Writes a row of these bytes and deletes it, which fails if the tables have no room for them.
#[derive(Clone, Debug)]
pub struct TryRoom(pub Vec<u8>);

impl Operation for TryRoom {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "INSERT INTO photos (driver, delivery, digest, bytes, object, at_us, extras)
             VALUES (:nobody, :none, :none, 0, :none, 0, :filler)",
            "DELETE FROM photos WHERE driver = :nobody AND delivery = :none",
            filler = &self.0[..],
            nobody = &[0xff][..],
            none = &b""[..],
        );
    }

    fn read(&self, _: &mut Results) {}
}
