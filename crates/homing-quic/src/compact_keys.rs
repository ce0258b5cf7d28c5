//! AES-128-GCM for QUIC with keys that are stored unexpanded.
//!
//! A session's four expanded keys take 2.5 kB, and fetching them from memory takes longer than
//! expanding them again. So a session holds 16 bytes for each, and a thread keeps the one that it
//! used last for each purpose in expanded form. The ciphers themselves are `ring`'s, which expands
//! a key without allocating, and uses VAES on processors that lack AVX-512.

use std::cell::{Cell, RefCell};
use std::ops::Deref;
use std::sync::LazyLock;

use ring::aead::quic::{AES_128, HeaderProtectionKey};
use ring::aead::{self, AES_128_GCM, Aad, LessSafeKey, UnboundKey};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::crypto::cipher::{AeadKey, Iv, Nonce};
use rustls::crypto::tls13::HkdfUsingHmac;
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::{Error, SupportedCipherSuite, Tls13CipherSuite, quic};

use crate::Direction;
use crate::hashes::Sha256;
use crate::key_cache::{Cache, Expanded, KEY_LEN, RawKey};
use crate::wire::header::{LONG_FORM, TAG_LEN};

const SAMPLE_LEN: usize = 16;

pub(crate) static SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
    let stock = cipher_suite::TLS13_AES_128_GCM_SHA256.tls13();
    let stock = stock.expect("it is a TLS 1.3 suite");
    Tls13CipherSuite {
        common: CipherSuiteCommon {
            hash_provider: &Sha256,
            ..stock.common
        },
        hkdf_provider: &HkdfUsingHmac(&Sha256),
        quic: Some(&Compact),
        ..*stock
    }
});

thread_local! {
    /// Indexed by `Direction`.
    static PACKET_KEYS: RefCell<[Cache<LessSafeKey>; 2]> = const { RefCell::new([Cache::EMPTY; 2]) };
    static HEADER_KEYS: RefCell<[Cache<HeaderProtectionKey>; 2]> = const { RefCell::new([Cache::EMPTY; 2]) };
    /// See [`recognise`].
    static ROLL_CALL: Cell<RollCall> = const { Cell::new(RollCall::Closed) };
}

/// A session's key. One of this module's lies in the session, and so is loaded with it.
pub(crate) enum Held<K, D: ?Sized> {
    Inline(K),
    Boxed(Box<D>),
}

pub(crate) type HeldPacketKey = Held<PacketKey, dyn quic::PacketKey>;
pub(crate) type HeldHeaderKey = Held<HeaderKey, dyn quic::HeaderProtectionKey>;

#[derive(Default)]
enum RollCall {
    #[default]
    Closed,
    /// For the key at this address, and not for one that it wraps.
    Open(usize),
    Packet(PacketKey),
    Header(HeaderKey),
}

/// rustls gives keys as trait objects that cannot be downcast. So `ask` calls a method of one, and
/// a key of this module's answers with a copy of itself.
fn recognise<D: ?Sized>(key: &D, ask: fn(&D) -> usize) -> RollCall {
    ROLL_CALL.set(RollCall::Open(std::ptr::from_ref(key).addr()));
    ask(key);
    ROLL_CALL.take()
}

fn answer<K: Clone>(key: &K, wrap: fn(K) -> RollCall) {
    if matches!(ROLL_CALL.take(), RollCall::Open(at) if at == std::ptr::from_ref(key).addr()) {
        ROLL_CALL.set(wrap(key.clone()));
    }
}

impl From<Box<dyn quic::PacketKey>> for HeldPacketKey {
    fn from(key: Box<dyn quic::PacketKey>) -> Self {
        match recognise(&*key, quic::PacketKey::tag_len) {
            RollCall::Packet(key) => Self::Inline(key),
            _ => Self::Boxed(key),
        }
    }
}

impl From<Box<dyn quic::HeaderProtectionKey>> for HeldHeaderKey {
    fn from(key: Box<dyn quic::HeaderProtectionKey>) -> Self {
        match recognise(&*key, quic::HeaderProtectionKey::sample_len) {
            RollCall::Header(key) => Self::Inline(key),
            _ => Self::Boxed(key),
        }
    }
}

impl Deref for HeldPacketKey {
    type Target = dyn quic::PacketKey;

    #[inline]
    fn deref(&self) -> &Self::Target {
        match self {
            Self::Inline(key) => key,
            Self::Boxed(key) => &**key,
        }
    }
}

impl Deref for HeldHeaderKey {
    type Target = dyn quic::HeaderProtectionKey;

    #[inline]
    fn deref(&self) -> &Self::Target {
        match self {
            Self::Inline(key) => key,
            Self::Boxed(key) => &**key,
        }
    }
}

/// The provider to build rustls's settings with. Any other works too, with larger sessions.
pub fn provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![
            SupportedCipherSuite::Tls13(&SUITE),
            cipher_suite::TLS13_AES_256_GCM_SHA384,
            cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        // With P-384 listed, a server asks clients that sent an X25519 share to try again. See `last_resort`.
        kx_groups: vec![
            kx_group::X25519MLKEM768,
            kx_group::X25519,
            kx_group::SECP256R1,
        ],
        ..default_provider()
    }
}

struct Compact;

impl quic::Algorithm for Compact {
    fn packet_key(&self, key: AeadKey, iv: Iv) -> Box<dyn quic::PacketKey> {
        let (key, iv) = (raw(&key), Nonce::new(&iv, 0).0);
        Box::new(PacketKey { key, iv })
    }

    fn header_protection_key(&self, key: AeadKey) -> Box<dyn quic::HeaderProtectionKey> {
        Box::new(HeaderKey(raw(&key)))
    }

    fn aead_key_len(&self) -> usize {
        KEY_LEN
    }
}

impl Expanded for LessSafeKey {
    fn expand(bytes: &[u8; KEY_LEN]) -> Self {
        Self::new(UnboundKey::new(&AES_128_GCM, bytes).expect("the key has the right length"))
    }
}

impl Expanded for HeaderProtectionKey {
    fn expand(bytes: &[u8; KEY_LEN]) -> Self {
        Self::new(&AES_128, bytes).expect("the key has the right length")
    }
}

fn raw(key: &AeadKey) -> RawKey {
    RawKey::new(
        key.as_ref()
            .try_into()
            .expect("rustls follows `aead_key_len`"),
    )
}

#[derive(Clone)]
pub(crate) struct PacketKey {
    key: RawKey,
    iv: [u8; aead::NONCE_LEN],
}

impl PacketKey {
    #[inline]
    fn expanded<R>(
        &self,
        direction: Direction,
        number: u64,
        act: impl FnOnce(&LessSafeKey, aead::Nonce) -> R,
    ) -> R {
        let nonce = aead::Nonce::assume_unique_for_key(Nonce::new(&self.iv.into(), number).0);
        PACKET_KEYS.with_borrow_mut(|caches| act(caches[direction as usize].get(&self.key), nonce))
    }
}

impl Drop for PacketKey {
    fn drop(&mut self) {
        PACKET_KEYS.with_borrow_mut(|caches| caches.iter_mut().for_each(|it| it.forget(&self.key)));
    }
}

impl quic::PacketKey for PacketKey {
    fn encrypt_in_place(
        &self,
        number: u64,
        header: &[u8],
        payload: &mut [u8],
    ) -> Result<quic::Tag, Error> {
        let tag = self.expanded(Direction::Sent, number, |key, nonce| {
            key.seal_in_place_separate_tag(nonce, Aad::from(header), payload)
        });
        Ok(tag.map_err(|_| Error::EncryptError)?.as_ref().into())
    }

    fn decrypt_in_place<'a>(
        &self,
        number: u64,
        header: &[u8],
        payload: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        let plain = self.expanded(Direction::Received, number, |key, nonce| {
            key.open_in_place(nonce, Aad::from(header), payload)
        });
        Ok(plain.map_err(|_| Error::DecryptError)?)
    }

    fn tag_len(&self) -> usize {
        answer(self, RollCall::Packet);
        TAG_LEN
    }

    /// RFC 9001 §6.6.
    fn confidentiality_limit(&self) -> u64 {
        1 << 23
    }

    fn integrity_limit(&self) -> u64 {
        1 << 52
    }
}

#[derive(Clone)]
pub(crate) struct HeaderKey(RawKey);

impl Drop for HeaderKey {
    fn drop(&mut self) {
        HEADER_KEYS.with_borrow_mut(|caches| caches.iter_mut().for_each(|it| it.forget(&self.0)));
    }
}

impl HeaderKey {
    /// RFC 9001 §5.4.1 and §5.4.3. The length of the number is in the unprotected first byte.
    #[inline]
    fn toggle(
        &self,
        sample: &[u8],
        first: &mut u8,
        number: &mut [u8],
        direction: Direction,
    ) -> Result<(), Error> {
        let mask = HEADER_KEYS
            .with_borrow_mut(|caches| caches[direction as usize].get(&self.0).new_mask(sample));
        let protected = direction == Direction::Received;
        let mask = mask.map_err(|_| Error::General("a short sample".into()))?;
        let before = *first;
        *first ^= mask[0] & if before & LONG_FORM == 0 { 0x1f } else { 0x0f };
        let len = usize::from(if protected { *first } else { before } & 3) + 1;
        number
            .iter_mut()
            .zip(&mask[1..=len])
            .for_each(|(byte, mask)| *byte ^= mask);
        Ok(())
    }
}

impl quic::HeaderProtectionKey for HeaderKey {
    fn encrypt_in_place(
        &self,
        sample: &[u8],
        first: &mut u8,
        number: &mut [u8],
    ) -> Result<(), Error> {
        self.toggle(sample, first, number, Direction::Sent)
    }

    fn decrypt_in_place(
        &self,
        sample: &[u8],
        first: &mut u8,
        number: &mut [u8],
    ) -> Result<(), Error> {
        self.toggle(sample, first, number, Direction::Received)
    }

    fn sample_len(&self) -> usize {
        answer(self, RollCall::Header);
        SAMPLE_LEN
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rustls::Side;
    use rustls::quic::{Keys, Version};

    use super::*;
    use crate::protection::{open, seal, seal_with};

    fn keys(suite: &'static Tls13CipherSuite, id: u8, side: Side) -> Keys {
        suite
            .quic_suite()
            .unwrap()
            .keys(&[id; 8], side, Version::V1)
    }

    #[test]
    fn a_session_holds_these_keys_inline_and_any_other_in_its_box() {
        let stock = cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap();
        let sealed =
            [(&*SUITE, true), (stock, false), (&*SUITE, true)].map(|(suite, is_inline)| {
                let local = keys(suite, 7, Side::Client).local;
                let header = HeldHeaderKey::from(local.header);
                let key = HeldPacketKey::from(local.packet);
                assert_eq!(matches!(header, Held::Inline(_)), is_inline);
                assert_eq!(matches!(key, Held::Inline(_)), is_inline);
                let mut packet = [0x40; 60];
                seal_with((&*header, &*key), &mut packet, 9, 0x40);
                // Nobody has asked, so it leaves no copy.
                key.tag_len();
                assert!(matches!(ROLL_CALL.take(), RollCall::Closed));
                packet
            });
        assert!(sealed.iter().all(|it| *it == sealed[1]));
    }

    #[test]
    fn many_keys_in_turn_agree_with_the_stock_cipher() {
        let stock = cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().unwrap();
        let all = |id| {
            let [ours, theirs] = [&*SUITE, stock].map(|suite| keys(suite, id, Side::Client));
            (ours, theirs, keys(&SUITE, id, Side::Server))
        };
        let sessions: Vec<_> = (0..200).map(all).collect();
        let mut rng = StdRng::seed_from_u64(0);
        for _ in 0..5000 {
            let (ours, theirs, reader) = sessions.choose(&mut rng).unwrap();
            let (number, mut plain) = (rng.random::<u8>(), vec![0; rng.random_range(40..1400)]);
            rng.fill_bytes(&mut plain);
            let number_len = usize::from(plain[0] & 3) + 1;
            plain[9..9 + number_len].fill(0);
            plain[8 + number_len] = number;
            let (mut sealed, mut expected) = (plain.clone(), plain.clone());
            seal(ours, &mut sealed, 9, number.into());
            seal(theirs, &mut expected, 9, number.into());
            assert_eq!(sealed, expected);

            let end = open(reader, &mut sealed, 9, number.into())
                .unwrap()
                .payload
                .end;
            assert_eq!(sealed[..end], plain[..end]);
            *expected.choose_mut(&mut rng).unwrap() ^= 1;
            assert!(open(reader, &mut expected, 9, number.into()).is_none());
        }
    }
}
