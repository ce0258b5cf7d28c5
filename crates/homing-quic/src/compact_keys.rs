//! AES-128-GCM for QUIC with keys that are stored unexpanded.
//!
//! A session's four expanded keys take 2.5 kB, and fetching them from memory takes longer than
//! expanding them again. So a session holds 16 bytes for each, and a thread keeps the few that it
//! used last in expanded form. The ciphers themselves are `ring`'s, which expands
//! a key without allocating, and uses VAES on processors that lack AVX-512.

use std::cell::RefCell;
use std::sync::LazyLock;

use ring::aead::quic::{AES_128, HeaderProtectionKey};
use ring::aead::{self, AES_128_GCM, Aad, LessSafeKey, UnboundKey};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::crypto::cipher::{AeadKey, Iv, Nonce};
use rustls::crypto::tls13::HkdfUsingHmac;
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::{Error, SupportedCipherSuite, Tls13CipherSuite, quic};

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
    static PACKET_KEYS: RefCell<Cache<LessSafeKey>> = const { RefCell::new(Cache::EMPTY) };
    static HEADER_KEYS: RefCell<Cache<HeaderProtectionKey>> = const { RefCell::new(Cache::EMPTY) };
}

/// The provider to build rustls's settings with. Any other works too, with larger sessions.
pub fn provider() -> CryptoProvider {
    CryptoProvider {
        cipher_suites: vec![
            SupportedCipherSuite::Tls13(&SUITE),
            cipher_suite::TLS13_AES_256_GCM_SHA384,
            cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        // With P-384 listed, a server asks clients that sent an X25519 share to try again.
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

struct PacketKey {
    key: RawKey,
    iv: [u8; aead::NONCE_LEN],
}

impl PacketKey {
    #[inline]
    fn expanded<R>(&self, number: u64, act: impl FnOnce(&LessSafeKey, aead::Nonce) -> R) -> R {
        let nonce = aead::Nonce::assume_unique_for_key(Nonce::new(&self.iv.into(), number).0);
        PACKET_KEYS.with_borrow_mut(|cache| cache.with(&self.key, |key| act(key, nonce)))
    }
}

impl Drop for PacketKey {
    fn drop(&mut self) {
        PACKET_KEYS.with_borrow_mut(|cache| cache.forget(&self.key));
    }
}

impl quic::PacketKey for PacketKey {
    fn encrypt_in_place(
        &self,
        number: u64,
        header: &[u8],
        payload: &mut [u8],
    ) -> Result<quic::Tag, Error> {
        let tag = self.expanded(number, |key, nonce| {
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
        let plain = self.expanded(number, |key, nonce| {
            key.open_in_place(nonce, Aad::from(header), payload)
        });
        Ok(plain.map_err(|_| Error::DecryptError)?)
    }

    fn tag_len(&self) -> usize {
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

struct HeaderKey(RawKey);

impl Drop for HeaderKey {
    fn drop(&mut self) {
        HEADER_KEYS.with_borrow_mut(|cache| cache.forget(&self.0));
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
        protected: bool,
    ) -> Result<(), Error> {
        let mask =
            HEADER_KEYS.with_borrow_mut(|cache| cache.with(&self.0, |key| key.new_mask(sample)));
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
        self.toggle(sample, first, number, false)
    }

    fn decrypt_in_place(
        &self,
        sample: &[u8],
        first: &mut u8,
        number: &mut [u8],
    ) -> Result<(), Error> {
        self.toggle(sample, first, number, true)
    }

    fn sample_len(&self) -> usize {
        SAMPLE_LEN
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use rustls::Side;
    use rustls::quic::{Keys, Version};

    use super::*;
    use crate::protection::{open, seal};

    fn keys(suite: &'static Tls13CipherSuite, id: u8, side: Side) -> Keys {
        suite
            .quic_suite()
            .unwrap()
            .keys(&[id; 8], side, Version::V1)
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
