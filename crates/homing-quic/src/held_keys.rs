//! A session's keys, held inside it.
//!
//! rustls hands each key over in a box of its own, and four boxes are four more pages for a cold
//! session's packet to wait for. A boxed key cannot be asked what it is, so `compact_keys` leaves a
//! twin of each that it makes here. Another provider's keys stay in their boxes.

use std::cell::RefCell;
use std::ops::Deref;

use rustls::quic::{self, DirectionalKeys};

use crate::compact_keys::{HeaderKey, PacketKey};

thread_local! {
    /// Set only within `Twins::of`.
    static TWINS: RefCell<Option<Twins>> = const { RefCell::new(None) };
}

pub(crate) enum Held<Compact, Any: ?Sized> {
    Inline(Compact),
    Boxed(Box<Any>),
}

pub(crate) type HeldPacketKey = Held<PacketKey, dyn quic::PacketKey>;
pub(crate) type HeldHeaderKey = Held<HeaderKey, dyn quic::HeaderProtectionKey>;

/// The keys of one direction.
pub(crate) struct HeldKeys {
    pub header: HeldHeaderKey,
    pub packet: HeldPacketKey,
}

/// Copies of keys, by the addresses of their boxes.
#[derive(Default)]
pub(crate) struct Twins {
    packet: Vec<(usize, PacketKey)>,
    header: Vec<(usize, HeaderKey)>,
}

impl Twins {
    /// Runs `make`, and gathers the twins of the keys that it makes.
    pub fn of<R>(make: impl FnOnce() -> R) -> (R, Self) {
        TWINS.set(Some(Self::default()));
        (make(), TWINS.take().unwrap_or_default())
    }

    pub fn note_packet_key(key: &PacketKey) {
        TWINS.with_borrow_mut(|twins| twins.as_mut().map(|it| it.packet.push(twin(key))));
    }

    pub fn note_header_key(key: &HeaderKey) {
        TWINS.with_borrow_mut(|twins| twins.as_mut().map(|it| it.header.push(twin(key))));
    }

    pub fn hold(&self, keys: DirectionalKeys) -> HeldKeys {
        HeldKeys {
            header: Held::new(keys.header, &self.header),
            packet: self.hold_packet_key(keys.packet),
        }
    }

    pub fn hold_packet_key(&self, key: Box<dyn quic::PacketKey>) -> HeldPacketKey {
        Held::new(key, &self.packet)
    }
}

fn twin<K: Clone>(key: &K) -> (usize, K) {
    (std::ptr::from_ref(key).addr(), key.clone())
}

impl<Compact: Clone, Any: ?Sized> Held<Compact, Any> {
    fn new(key: Box<Any>, twins: &[(usize, Compact)]) -> Self {
        let address = std::ptr::from_ref(&*key).addr();
        match twins.iter().rfind(|twin| twin.0 == address) {
            Some((_, twin)) => Self::Inline(twin.clone()),
            None => Self::Boxed(key),
        }
    }
}

impl Deref for HeldPacketKey {
    type Target = dyn quic::PacketKey;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Inline(key) => key,
            Self::Boxed(key) => &**key,
        }
    }
}

impl Deref for HeldHeaderKey {
    type Target = dyn quic::HeaderProtectionKey;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Inline(key) => key,
            Self::Boxed(key) => &**key,
        }
    }
}

#[cfg(test)]
mod tests {
    use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
    use rustls::quic::Version;
    use rustls::{Side, Tls13CipherSuite};

    use super::*;
    use crate::compact_keys::SUITE;
    use crate::protection::{seal, seal_with};

    #[test]
    fn only_compact_keys_leave_their_boxes_and_all_seal_as_before() {
        let stock = TLS13_AES_128_GCM_SHA256.tls13().unwrap();
        let keys = |suite: &'static Tls13CipherSuite| {
            let suite = suite.quic_suite().unwrap();
            suite.keys(&[7; 8], Side::Client, Version::V1)
        };
        let mut expected = [0x40; 60];
        seal(&keys(stock), &mut expected, 9, 0x40);
        let (both, twins) = Twins::of(|| [&*SUITE, stock].map(keys));
        for (keys, is_compact) in both.into_iter().zip([true, false]) {
            let held = twins.hold(keys.local);
            assert_eq!(matches!(held.header, Held::Inline(_)), is_compact);
            assert_eq!(matches!(held.packet, Held::Inline(_)), is_compact);
            let mut sealed = [0x40; 60];
            seal_with((&*held.header, &*held.packet), &mut sealed, 9, 0x40);
            assert_eq!(sealed, expected);
        }
        assert!(TWINS.take().is_none());
    }
}
