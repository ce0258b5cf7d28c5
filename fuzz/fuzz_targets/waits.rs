//! A phone's report of waits: no bytes panic, and what is read is written back the same.
#![no_main]

use homing_courier::protocol::Wait;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let waits = Wait::decode_all(bytes);
    assert_eq!(Wait::decode_all(&Wait::encode_all(waits.clone())), waits);
});
