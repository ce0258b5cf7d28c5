//! The rules, which do no I/O. `schema.sql` has their tables.

pub(crate) mod bars;
pub(crate) mod dates;
pub(crate) mod deposits;
pub(crate) mod drafts;
pub(crate) mod epochs;
pub(crate) mod events;
pub(crate) mod head;
pub(crate) mod items;
pub(crate) mod kept;
pub(crate) mod keys;
pub(crate) mod leases;
pub(crate) mod marks;
pub(crate) mod migrations;
pub(crate) mod moves;
pub(crate) mod photos;
pub(crate) mod receipts;
pub(crate) mod remnants;
pub(crate) mod revocations;
pub(crate) mod roll;
pub(crate) mod room;
pub(crate) mod signers;
pub(crate) mod tables;
pub(crate) mod trial;
pub(crate) mod witness;

use crate::script::{Script, Value, fingerprint, sql};

/// The format of `schema.sql`, which is the only one that the release before accepts.
pub(crate) const FIRST_FORMAT: i64 = 1;
/// The format of a new ledger, and of one whose [migrations] are being finished.
pub(crate) const FORMAT: i64 = 2;

/// `serial` is the database's type for a key that counts up by itself.
pub(crate) fn schema(serial: &str) -> String {
    include_str!("schema.sql").replace("SERIAL", serial)
}

/// Makes every other transaction about this driver wait. Returns the driver's key in the table `drivers`.
fn lock_driver(script: &mut Script, driver: &str) -> Value {
    let id = fingerprint(driver);
    script.drivers.push(id);
    script.must_last = true;
    sql!(
        script,
        "INSERT INTO drivers (id) SELECT :id WHERE :queue IS NOT NULL ON CONFLICT (id) DO UPDATE SET verdict = 0",
        id = &id[..],
        queue = queue_of(id),
    );
    id[..].into()
}

fn queue_of(driver: [u8; 16]) -> i64 {
    i128::from_le_bytes(driver) as i64
}
