//! Notices: how a node that is past its capacity says so to a phone that it turns away.
//!
//! One looks like a stateless reset, so other clients ignore it. After a first byte come two that echo
//! the refused datagram, the milliseconds to wait, and then a tag over those. The wait is odd if the
//! session's owner names it. The tag's key is the reset token of the ID that the phone used, or for a
//! first packet the ID's first 16 bytes.

use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use siphasher::sip128::SipHasher24;

use super::header::{FIXED_BIT, LONG_FORM};

pub const LEN: usize = 21;

/// A new client that has been put off returns with this byte after its first ID. An ID as long as the fleet's
/// own ranks with the handshakes that are under way. Earlier releases add a zero, and heed no further notice.
pub(crate) const RETURNS: u8 = 1;

/// The key of a notice for a first packet with this ID, if its sender may heed one.
pub fn key_of_first(id: &[u8]) -> Option<&[u8; 16]> {
    let (key, rest) = id.split_first_chunk()?;
    matches!(rest, [] | [RETURNS]).then_some(key)
}

/// Who has refused a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum By {
    /// The session's own worker, which is therefore alive.
    Owner,
    Balancer,
}

/// What a datagram is for, and so what its refusal holds up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// A message or a challenge. Everything waits.
    Question,
    /// Only bulk data waits.
    Bulk,
    /// An acknowledgement. Nothing waits.
    Other,
}

/// Two bytes of a datagram's authentication tag, which nobody can foresee.
pub(crate) type Echo = [u8; 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Notice {
    pub echo: Echo,
    pub wait: Duration,
    pub by: By,
}

/// The notice that refuses this datagram, as it came off the wire.
pub fn refuse(key: &[u8; 16], datagram: &[u8], wait: Duration, by: By) -> [u8; LEN] {
    let millis = u16::from_be_bytes(to_millis(wait)) & !1 | u16::from(by == By::Owner);
    write(key, from_millis(millis.to_be_bytes()), noise(datagram))
}

pub(crate) fn echo(datagram: &[u8]) -> Echo {
    let [_, a, b, _] = noise(datagram).to_be_bytes();
    [a, b]
}

fn noise(datagram: &[u8]) -> u32 {
    datagram
        .last_chunk()
        .map_or(0, |it| u32::from_le_bytes(*it))
}

/// `noise` must look random, and its middle is the echo.
pub fn write(key: &[u8; 16], wait: Duration, noise: u32) -> [u8; LEN] {
    let [first, a, b, _] = noise.to_be_bytes();
    let [c, d] = to_millis(wait);
    let mut notice = [0; LEN];
    notice[..5].copy_from_slice(&[first & !LONG_FORM | FIXED_BIT, a, b, c, d]);
    notice[5..].copy_from_slice(&tag(key, [a, b, c, d]));
    notice
}

/// The wait, if the datagram is a notice under this key.
pub fn read(key: &[u8; 16], datagram: &[u8; LEN]) -> Option<Duration> {
    open(key, datagram).map(|it| it.wait)
}

pub(crate) fn open(key: &[u8; 16], datagram: &[u8; LEN]) -> Option<Notice> {
    let [_, a, b, c, d, ref tail @ ..] = *datagram;
    verify_slices_are_equal(tail, &tag(key, [a, b, c, d])).ok()?;
    Some(Notice {
        echo: [a, b],
        wait: from_millis([c, d]),
        by: if d & 1 == 1 { By::Owner } else { By::Balancer },
    })
}

fn tag(key: &[u8; 16], body: [u8; 4]) -> [u8; 16] {
    SipHasher24::new_with_key(key).hash(&body).as_bytes()
}

pub(super) fn to_millis(wait: Duration) -> [u8; 2] {
    (u16::try_from(wait.as_millis()).unwrap_or(u16::MAX)).to_be_bytes()
}

pub(super) fn from_millis(bytes: [u8; 2]) -> Duration {
    Duration::from_millis(u16::from_be_bytes(bytes).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_ids_of_clients_that_heed_a_notice_have_a_key() {
        for len in 0..=20 {
            for last in [0, RETURNS, 0xff] {
                let id = vec![last; len];
                let has_key = len == 16 || (len, last) == (17, RETURNS);
                assert_eq!(key_of_first(&id), has_key.then_some(&[last; 16]));
            }
        }
    }

    #[test]
    fn a_notice_opens_only_unchanged_and_under_its_key() {
        let wait = Duration::from_millis(1234);
        let notice = write(&[1; 16], wait, u32::MAX);
        assert_eq!(read(&[1; 16], &notice), Some(wait));
        assert_eq!(read(&[2; 16], &notice), None);
        for at in 1..LEN {
            let mut changed = notice;
            changed[at] ^= 1;
            assert_eq!(read(&[1; 16], &changed), None);
        }
    }
}
