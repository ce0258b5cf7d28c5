//! The Retry packet's integrity tag (RFC 9001 §5.8).

use std::sync::LazyLock;
use std::time::Duration;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use super::header::TAG_LEN;

const KEY: u128 = 0xbe0c690b9f66575a1d766b54e368c84e;
const NONCE: [u8; 12] = [
    0x46, 0x15, 0x99, 0xd3, 0x5d, 0x63, 0x2b, 0xf2, 0x23, 0x98, 0x25, 0xbb,
];

/// The tag that follows `packet`, which answers an Initial sent to `original_id`.
pub(crate) fn integrity_tag(original_id: &[u8], packet: &[u8]) -> [u8; TAG_LEN] {
    static CIPHER: LazyLock<LessSafeKey> = LazyLock::new(|| {
        let key = UnboundKey::new(&AES_128_GCM, &KEY.to_be_bytes());
        LessSafeKey::new(key.expect("the key has 16 bytes"))
    });
    let pseudo_packet = [&[original_id.len() as u8], original_id, packet].concat();
    let nonce = Nonce::assume_unique_for_key(NONCE);
    let tag = CIPHER
        .seal_in_place_separate_tag(nonce, Aad::from(pseudo_packet), &mut [])
        .expect("an empty message is not too long");
    tag.as_ref().try_into().expect("GCM tags have 16 bytes")
}

/// With this as its token, Homing's client asks for a Retry. Other servers ignore it (RFC 9000 §8.1.3).
pub(crate) const RETRY_REQUEST: &[u8] = b"?";

/// A Retry's token that starts so goes on with the milliseconds that its client should wait.
const LATER: &[u8] = b"homing later";

/// What goes before a token whose client should wait so long.
#[cfg(feature = "server")]
pub(crate) fn wait_prefix(wait: Duration) -> Vec<u8> {
    match wait.is_zero() {
        true => Vec::new(),
        false => [LATER, &super::notice::to_millis(wait)].concat(),
    }
}

/// The wait that a token asks for, and the rest of it.
pub(crate) fn split_wait(token: &[u8]) -> (Duration, &[u8]) {
    match token
        .strip_prefix(LATER)
        .and_then(<[u8]>::split_first_chunk)
    {
        Some((millis, rest)) => (super::notice::from_millis(*millis), rest),
        None => (Duration::ZERO, token),
    }
}
