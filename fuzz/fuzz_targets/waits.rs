//! A phone's report of waits, and its history: no bytes panic, and what is read is written back the same.
#![no_main]

use homing_courier::protocol::{PastSession, Wait};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let waits = Wait::decode_all(bytes);
    assert_eq!(Wait::decode_all(&Wait::encode_all(waits.clone())), waits);
    let history = PastSession::decode_all(bytes);
    let again = PastSession::encode_all(history.clone());
    assert_eq!(PastSession::decode_all(&again), history);
});
