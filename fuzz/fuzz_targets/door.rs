//! A dispatcher's call: no bytes panic, and where they are cut changes nothing that is read.
#![no_main]

use homing_door::{Batch, Bytes, Frames};

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let read = |piece_bytes: usize| {
        let (mut frames, mut batches) = (Frames::default(), Vec::new());
        for mut piece in input.1.chunks(piece_bytes).map(Bytes::copy_from_slice) {
            while let Some(message) = frames.next(&mut piece) {
                batches.push(message.and_then(|it| Batch::read(&it)));
            }
        }
        (batches, frames.is_between_messages())
    };
    assert_eq!(read(usize::from(input.0) + 1), read(usize::MAX));
});
