//! An item's heading: no bytes panic, and what is read is written back as the same heading.
#![no_main]

use homing_courier::protocol::Heading;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(heading) = Heading::decode(bytes) {
        assert!(heading.offset() <= heading.size);
        assert_eq!(Heading::decode(&heading.encode()), Some(heading));
    }
});
