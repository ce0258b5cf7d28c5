//! Replies that keep no state. Each is smaller than the datagram that drew it.

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use rustls::quic::Keys;
use siphasher::sip128::{Hasher128, SipHasher24};

use crate::protection::seal;
use crate::wire::frame::kind;
use crate::wire::header::{
    FIXED_BIT, LONG_FORM, LongHeader, TAG_LEN, VERSION_1, set_long_length, write_long,
};
use crate::wire::retry::{integrity_tag, split_wait, wait_prefix};
use crate::wire::varint::{Reader, Writer};
use crate::{ConnectionId, ErrorCode, ResetToken, Space, Time};

const TOKEN_MARK: &[u8] = b"homing";
pub(super) const TOKEN_LIFETIME: u64 = 10_000_000;

/// Writes a stateless reset, shorter than its trigger (RFC 9000 §10.3), and returns its length:
/// at most 43. `None` if the trigger is too short to answer. `noise` must look random.
pub fn stateless_reset(
    trigger_len: usize,
    token: &ResetToken,
    noise: &[u8; 32],
    buffer: &mut [u8],
) -> Option<usize> {
    let len = trigger_len.checked_sub(1).filter(|&len| len >= 21)?.min(43);
    let (head, tail) = buffer.get_mut(..len)?.split_at_mut(len - token.len());
    head.copy_from_slice(&noise[..head.len()]);
    head[0] = head[0] & !LONG_FORM | FIXED_BIT;
    tail.copy_from_slice(token);
    Some(len)
}

/// RFC 9000 §17.2.1. The IDs are those of the client's packet.
pub(super) fn version_negotiation(destination: &[u8], source: &[u8]) -> Vec<u8> {
    let lens = [source.len() as u8, destination.len() as u8];
    let head = [LONG_FORM | FIXED_BIT, 0, 0, 0, 0, lens[0]];
    [
        &head,
        source,
        &lens[1..],
        destination,
        &VERSION_1.to_be_bytes(),
    ]
    .concat()
}

/// An Initial packet that closes the connection.
pub(super) fn refusal(keys: &Keys, initial: &LongHeader, code: ErrorCode) -> Vec<u8> {
    let mut packet = vec![0; 96];
    let mut out = Writer::new(&mut packet);
    write_long(
        &mut out,
        Space::Initial,
        &initial.source,
        &initial.destination,
        &[],
    );
    let number_offset = out.len();
    out.byte(0);
    out.try_varints(&[kind::TRANSPORT_CLOSE, code.0, 0, 0]);
    let len = out.len() + TAG_LEN;
    packet.truncate(len);
    set_long_length(&mut packet, number_offset);
    seal(keys, &mut packet, number_offset, 0);
    packet
}

/// What a client's token proves.
pub(super) enum Token {
    /// There is none, or it is another server's.
    Absent,
    Invalid,
    /// With the destination of the client's first Initial packet, and when it was told to return.
    Valid(ConnectionId, Time),
}

/// Makes and checks Retry tokens (RFC 9000 §8.1.2). A Retry's ID names this worker, so the token
/// comes back here, and needs neither a shared key nor a shared clock.
pub(super) struct RetryKey(pub [u8; 16]);

impl RetryKey {
    pub fn retry(
        &self,
        (now, wait): (Time, Duration),
        client: SocketAddr,
        initial: &LongHeader,
        id: &[u8],
    ) -> Vec<u8> {
        let prefix = wait_prefix(wait);
        let due = now + split_wait(&prefix).0;
        let mut packet = vec![0; 160];
        let mut out = Writer::new(&mut packet);
        out.byte(LONG_FORM | FIXED_BIT | 0x30);
        out.bytes(&VERSION_1.to_be_bytes());
        out.byte_prefixed(&initial.source);
        out.byte_prefixed(id);
        out.bytes(&prefix);
        // The clock is masked, or tokens would tell workers apart.
        out.bytes(TOKEN_MARK);
        out.bytes(&(due.as_micros() ^ self.mask(id)).to_be_bytes());
        out.byte_prefixed(&initial.destination);
        out.bytes(&self.tag(due, client, &initial.destination, id));
        let len = out.len();
        packet.truncate(len);
        packet.extend(integrity_tag(&initial.destination, &packet));
        packet
    }

    /// `id` is the destination of the packet that holds the token.
    pub fn check(&self, now: Time, client: SocketAddr, id: &[u8], token: &[u8]) -> Token {
        let Some(token) = split_wait(token).1.strip_prefix(TOKEN_MARK) else {
            return Token::Absent;
        };
        let mut reader = Reader(token);
        let valid = (|| {
            let due = Time::from_micros(u64::from_be_bytes(reader.array()?) ^ self.mask(id));
            let original = ConnectionId::new(reader.byte_prefixed()?)?;
            verify_slices_are_equal(reader.rest(), &self.tag(due, client, &original, id)).ok()?;
            (now <= due.after(TOKEN_LIFETIME)).then_some(Token::Valid(original, due))
        })();
        valid.unwrap_or(Token::Invalid)
    }

    fn mask(&self, id: &[u8]) -> u64 {
        self.hasher(("mask", id)).finish()
    }

    fn tag(&self, due: Time, client: SocketAddr, original: &[u8], id: &[u8]) -> [u8; 16] {
        self.hasher(("tag", due, client, original, id))
            .finish128()
            .as_bytes()
    }

    fn hasher(&self, input: impl Hash) -> SipHasher24 {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        input.hash(&mut hasher);
        hasher
    }
}
