//! Connection IDs, and the source that a server draws them from.

use std::fmt;
use std::ops::Deref;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use siphasher::sip128::SipHasher24;

/// A stateless reset token (RFC 9000 §10.3).
pub type ResetToken = [u8; 16];

/// A balancer's word that it cannot reach an ID's owner. It has the form of a stateless reset, whose
/// token cannot be worked out from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Doubt {
    /// It ends nothing.
    Plain,
    /// No balancer that this one hears has reached the owner for longer than a backend may pause.
    /// It is a plain doubt with a mark before its token, so a client that knows no other kind reads it as one.
    Long,
}

impl Doubt {
    /// Writes the answer to a datagram of `trigger_len` bytes, and returns its length.
    #[cfg(feature = "server")]
    pub fn write(
        self,
        trigger_len: usize,
        reset: &ResetToken,
        noise: &[u8; 32],
        buffer: &mut [u8],
    ) -> Option<usize> {
        let len = crate::stateless_reset(trigger_len, &doubt_token(reset), noise, buffer)?;
        let before_token = &mut buffer[1..len - reset.len()];
        if let (Self::Long, Some(mark)) = (self, before_token.last_chunk_mut()) {
            *mark = long_mark(reset);
        }
        Some(len)
    }

    /// The doubt that a datagram with this end is, for the ID with this reset token.
    pub(crate) fn read(end: &DoubtEnd, reset: &ResetToken) -> Option<Self> {
        let (mark, token) = end.split_at(MARK_LEN);
        verify_slices_are_equal(token, &doubt_token(reset)).ok()?;
        let is_long = verify_slices_are_equal(mark, &long_mark(reset)).is_ok();
        Some(if is_long { Self::Long } else { Self::Plain })
    }
}

const MARK_LEN: usize = 8;

/// The mark and the token. Every packet of our client is long enough to draw both.
pub(crate) type DoubtEnd = [u8; MARK_LEN + size_of::<ResetToken>()];

/// What a doubt has in place of the reset token.
pub fn doubt_token(reset: &ResetToken) -> ResetToken {
    SipHasher24::new_with_key(reset).hash(b"doubt").as_bytes()
}

fn long_mark(reset: &ResetToken) -> [u8; MARK_LEN] {
    let hash = SipHasher24::new_with_key(reset).hash(b"long doubt");
    hash.h1.to_le_bytes()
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
