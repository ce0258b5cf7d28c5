//! Connection IDs, and the source that a server draws them from.

use std::fmt;
use std::ops::Deref;

use siphasher::sip128::SipHasher24;

/// A stateless reset token (RFC 9000 §10.3).
pub type ResetToken = [u8; 16];

/// What a balancer puts in place of the reset token, to say that it cannot reach the ID's owner
/// just now. It ends nothing, and the reset token cannot be worked out from it.
pub fn doubt_token(reset: &ResetToken) -> ResetToken {
    SipHasher24::new_with_key(reset).hash(b"doubt").as_bytes()
}

/// A connection ID of up to 20 bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct ConnectionId {
    len: u8,
    bytes: [u8; Self::MAX_LEN],
}

impl ConnectionId {
    pub const MAX_LEN: usize = 20;

    /// `None` if `bytes` is longer than QUIC version 1 allows.
    pub fn new(bytes: &[u8]) -> Option<Self> {
        let mut id = Self::default();
        id.bytes.get_mut(..bytes.len())?.copy_from_slice(bytes);
        id.len = bytes.len() as u8;
        Some(id)
    }
}

impl Deref for ConnectionId {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..usize::from(self.len)]
    }
}

impl fmt::Debug for ConnectionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// The length of every ID that a server issues.
pub const SERVER_ID_LEN: usize = 17;

/// How many IDs a session reserves at a time.
pub const ID_BLOCK: u32 = 32;

/// The plain name of a server's connection ID. A session stores these, not the IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Serial {
    /// Which key the ID is under. It only rises.
    pub generation: u32,
    pub counter: u32,
}

/// Mints a server's connection IDs, and recognises them when they come back.
pub trait IdIssuer {
    /// The generation that `reserve` uses now.
    fn generation(&self) -> u32;

    /// The first of [`ID_BLOCK`] consecutive serials that were never given out before. Its counter
    /// is a multiple of `ID_BLOCK`. `None` if no ID may be minted now.
    fn reserve(&mut self) -> Option<Serial>;

    /// The ID of a reserved serial and its reset token; `None` once its key is gone.
    fn mint(&self, serial: Serial) -> Option<([u8; SERVER_ID_LEN], ResetToken)>;

    /// The inverse of `mint`; `None` unless `id` is bit for bit one of this issuer's.
    fn recognise(&self, id: &[u8; SERVER_ID_LEN]) -> Option<Serial>;
}
