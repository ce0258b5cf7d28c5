//! A scenario's traces: no file panics the reader, and time in one that it accepts only goes forward.
#![no_main]

use std::time::Duration;

use homing_sim::scenario::Recording;

libfuzzer_sys::fuzz_target!(|input: (u32, &str)| {
    let at = Duration::from_micros(input.0.into());
    match Recording::parse(input.1) {
        Ok(Recording::Chances(trace)) => {
            let next = trace.before(at);
            assert!(trace.time(next) >= at);
            assert!(next == 0 || trace.time(next - 1) < at);
        }
        Ok(Recording::Echoes(trace)) => _ = trace.hold(at),
        Err(_) => {}
    }
});
