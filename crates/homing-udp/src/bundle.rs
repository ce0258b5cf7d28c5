//! Bundles: several short datagrams of the tunnel inside one.
//!
//! Only datagrams of one length can share a trip through the kernel, and short ones come in every
//! length. So they are packed into bundles, and all but the last of those are padded to one length.
//! Every tunnel carries that length, so no MTU need be known. See `journal/bundles.md`.

use std::ops::Range;

use crate::Framing;

/// It stands where the tunnel's header has its version. The kind of the first datagram follows, so
/// that a packet filter can still tell phones' traffic from the nodes' own.
pub(crate) const MARK: u8 = 2;
pub(crate) const HEAD_LEN: usize = 2;
/// Each datagram follows its length.
pub(crate) const PREFIX_LEN: usize = 2;
/// That of a tunnelled Initial (RFC 9000 §14.1).
pub(crate) const FULL_LEN: usize = Framing::Tunnel.packet_at() + 1200;

pub(crate) fn can_hold(len: usize) -> bool {
    (Framing::Tunnel.packet_at()..=FULL_LEN - HEAD_LEN - PREFIX_LEN).contains(&len)
}

pub(crate) fn is_bundle(datagram: &[u8]) -> bool {
    datagram.first() == Some(&MARK)
}

/// Where the datagrams lie in a bundle, or all of a datagram that is none. Of a bundle that was cut
/// short, the last one is cut short too.
pub fn unbundle(datagram: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let after = |at: usize| {
        let len = usize::from(u16::from_be_bytes(*datagram.get(at..)?.first_chunk()?));
        let start = at + PREFIX_LEN;
        (can_hold(len) && start < datagram.len()).then(|| start..datagram.len().min(start + len))
    };
    let first = match is_bundle(datagram) {
        true => after(HEAD_LEN),
        false => Some(0..datagram.len()),
    };
    std::iter::successors(first, move |last| after(last.end))
}
