//! Frames from a sidecar's device, and the file that it keeps for its server.
#![no_main]

use homing_ids::Settings;
use homing_sidecar::frame::{self, Frame, LONGEST_HEAD};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(Frame::Replies { leg, each, bytes }) = Frame::read(input) {
        let mut head = [0; LONGEST_HEAD];
        let again = [
            frame::head(leg, each, bytes.len(), &mut head).unwrap(),
            bytes,
        ]
        .concat();
        match Frame::read(&again) {
            Some(Frame::Replies {
                leg: back,
                bytes: same,
                ..
            }) => {
                assert_eq!((back.public, back.ecn, same), (leg.client, leg.ecn, bytes))
            }
            other => assert!(other.is_none() && bytes.is_empty()),
        }
    }
    if let Some(settings) = str::from_utf8(input).ok().and_then(Settings::parse) {
        assert!(Settings::parse(&settings.to_file()) == Some(settings));
    }
});
