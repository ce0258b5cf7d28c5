//! An item's heading, and a latest value: no bytes panic, and what is read is written back the same.
#![no_main]

use homing_courier::protocol::{Heading, Latest};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(heading) = Heading::decode(bytes) {
        assert!(heading.offset() <= heading.size);
        assert_eq!(Heading::decode(&heading.encode()), Some(heading));
    }
    let mut rest = bytes;
    if let Ok(Some(latest)) = Latest::decode(&mut rest) {
        assert_eq!([&latest.encode(), rest].concat(), bytes);
    }
});
