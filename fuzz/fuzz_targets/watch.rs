//! Watches, as a balancer reads them, and words, as a phone does.
#![no_main]

use homing_route::watch::{LEN, Place, Watch, Word};

libfuzzer_sys::fuzz_target!(|datagram: &[u8]| {
    let token = [1; 16];
    if let Some(watch) = Watch::read(datagram) {
        assert_eq!(datagram.len(), LEN);
        assert_eq!(watch.to_bytes()[1..], datagram[1..]);
        let known = (Place::default(), watch.pace);
        let made = Watch::new(watch.id, &token, known, watch.nonce, watch.asks);
        assert_eq!(watch.proves(&token, Place::default()), watch == made);
        assert!(!made.proves(&token, Place::default().shifted()));

        let word = Word {
            nonce: watch.nonce,
            place: Place::default().shifted(),
            pace: watch.pace,
        };
        assert_eq!(Word::read(&token, &word.to_bytes(&token)), Some(word));
    }
    if let Some(word) = Word::read(&token, datagram) {
        assert_eq!(word.to_bytes(&token), datagram);
    }
});
