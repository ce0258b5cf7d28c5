//! Stateless reset tokens, which any node works out from an ID.

use core::hash::Hasher;

use siphasher::sip128::{Hasher128, SipHasher24};

use crate::ID_LEN;

/// The key to the tokens of one fleet secret's IDs.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(transparent)]
pub struct ResetKey([u8; 16]);

impl ResetKey {
    pub const fn new(bytes: [u8; 16]) -> Self {
        Self(bytes)
    }

    /// Over the whole wire ID, so that an altered ID never draws the token of a live one.
    #[inline(always)]
    pub fn token(&self, wire_id: &[u8; ID_LEN]) -> [u8; 16] {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        // A loop would stay one in the kernel program.
        let (words, last) = wire_id.as_chunks();
        hasher.write_u64(u64::from_le_bytes(words[0]));
        hasher.write_u64(u64::from_le_bytes(words[1]));
        hasher.write_u8(last[0]);
        hasher.finish128().as_bytes()
    }
}
