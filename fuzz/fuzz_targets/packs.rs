//! Packs of pings: no bytes panic, a pack is written as it was read, and a restarted reader goes on alike.
#![no_main]

use homing_packs::{Bytes, Pack, Reader};

libfuzzer_sys::fuzz_target!(|packs: Vec<&[u8]>| {
    let (mut running, mut memory) = (Reader::default(), Bytes::new());
    for bytes in packs.into_iter().map(Bytes::copy_from_slice) {
        let Ok(pack) = Pack::read(bytes.clone()) else {
            continue;
        };
        let mut again = Vec::new();
        pack.pings.iter().for_each(|it| it.pack_into(&mut again));
        assert_eq!(
            again.len(),
            pack.pings.iter().map(|it| it.packed_len()).sum::<usize>()
        );
        assert_eq!(Pack::read(again.into()), Ok(pack));
        let mut restarted = Reader::default();
        restarted.read(memory).expect("a memory is a pack");
        assert_eq!(running.read(bytes.clone()), restarted.read(bytes));
        memory = restarted.memory();
    }
});
