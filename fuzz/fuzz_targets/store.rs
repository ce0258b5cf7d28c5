//! A store's label and keys: nothing panics, and whatever is read is read again from how we would write it.
#![no_main]

use homing_store::parsers::{Label, draft_of, fresh_key, names};

libfuzzer_sys::fuzz_target!(|text: &str| {
    let id = "0".repeat(32);
    for start in ["", &format!("homing photo store 2\nledger {id}\nlabel ")] {
        if let Some(label) = Label::parse(format!("{start}{text}").as_bytes()) {
            assert_eq!(Label::parse(label.text().as_bytes()), Some(label));
        }
    }
    draft_of(&format!("v2/pieces/{text}"));
    for area in ["", "v1/photos/", "v2/photos/"] {
        for ending in ["", ".0123456789abcdef01234567"] {
            if let Some((driver, item)) = names(&format!("{area}{text}{ending}")) {
                assert_eq!(
                    names(&fresh_key(&driver, &item, 0, 0)),
                    Some((driver, item))
                );
            }
        }
    }
});
