//! `courier.ledger`: no setting panics, and no password changes how a ledger is shown.
#![no_main]

use homing_ledger::Location;

libfuzzer_sys::fuzz_target!(|text: &str| {
    let _ = Location::postgres(&format!("postgres://{text}"));
    let setting = format!("postgres://user:{}@host/name", text.replace("//", "/ /"));
    if let Ok(location) = Location::postgres(&setting) {
        assert_eq!(format!("{location:?}"), "Postgres([postgres://host/name])");
    }
});
