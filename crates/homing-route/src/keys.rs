//! ID keys in user space.

use core::{array, fmt};

use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};
use aes::{Aes128, Aes128Dec};

use crate::id::first_byte;
use crate::{ATTEMPTS, Attempt, BackendRange, Decoded, ID_LEN, Id, IdKeys, LABELS, label_of};

/// The key that IDs are minted under in one epoch.
#[derive(Clone)]
pub struct IdKey {
    epoch: u32,
    bytes: [u8; 16],
    cipher: Aes128,
}

impl IdKey {
    pub fn new(epoch: u32, bytes: [u8; 16]) -> Self {
        Self {
            epoch,
            bytes,
            cipher: Aes128::new(&bytes.into()),
        }
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// The raw key, for the kernel's copy of the table.
    pub fn bytes(&self) -> &[u8; 16] {
        &self.bytes
    }

    /// The wire form of `id`.
    pub fn encode(&self, id: &Id) -> [u8; ID_LEN] {
        self.encode_block(id.to_block())
    }

    /// Opens an ID minted under this very key. The caller must check whose it is.
    pub fn decode(&self, wire: &[u8; ID_LEN]) -> Option<Id> {
        let [first, block @ ..] = wire;
        (*first == first_byte(label_of(self.epoch)))
            .then(|| Id::from_block(&self.decrypt(block)))?
    }

    /// The wire form of any server ID and nonce that fill one block, as QUIC-LB defines it.
    pub fn encode_block(&self, block: [u8; 16]) -> [u8; ID_LEN] {
        let mut block = block.into();
        self.cipher.encrypt_block(&mut block);
        let mut wire = [first_byte(label_of(self.epoch)); ID_LEN];
        wire[1..].copy_from_slice(&block);
        wire
    }

    #[inline]
    fn decrypt(&self, block: &[u8; 16]) -> [u8; 16] {
        let mut block = (*block).into();
        self.cipher.decrypt_block(&mut block);
        block.into()
    }
}

impl fmt::Debug for IdKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("IdKey")
            .field("epoch", &self.epoch)
            .finish_non_exhaustive()
    }
}

/// An [`IdKey`] that only opens IDs, in half the memory.
pub struct OpeningKey {
    epoch: u32,
    cipher: Aes128Dec,
}

impl OpeningKey {
    pub fn new(epoch: u32, bytes: [u8; 16]) -> Self {
        let cipher = Aes128Dec::new(&bytes.into());
        Self { epoch, cipher }
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// Opens an ID that has this key's label. The caller must check whose it is.
    pub fn decode(&self, [_, block @ ..]: &[u8; ID_LEN]) -> Option<Id> {
        let mut block = (*block).into();
        self.cipher.decrypt_block(&mut block);
        Id::from_block(&block.into())
    }
}

/// Every key that a node in one epoch accepts: those of the last seven epochs and the next seven,
/// under one or two fleet secrets. It is some 20 kB, so share it rather than copy it.
#[derive(Clone, Debug)]
pub struct KeyTable {
    epoch: u32,
    keys: [[Option<IdKey>; ATTEMPTS.len()]; LABELS as usize],
}

impl KeyTable {
    /// Builds the table for `epoch`. `derive(second_secret, epoch)` gives each key, or `None` for
    /// one that is retired or whose secret is not held.
    pub fn new(epoch: u32, mut derive: impl FnMut(bool, u32) -> Option<[u8; 16]>) -> Self {
        let keys = array::from_fn(|label| {
            ATTEMPTS.map(|attempt| {
                let epoch = attempt.epoch(label as u8, epoch)?;
                Some(IdKey::new(epoch, derive(attempt.second_secret, epoch)?))
            })
        });
        Self { epoch, keys }
    }

    pub fn epoch(&self) -> u32 {
        self.epoch
    }

    /// One of a label's keys. Given a [`Decoded`]'s label and attempt, the key that minted it.
    pub fn key(&self, label: u8, attempt: Attempt) -> Option<&IdKey> {
        self.keys.get(usize::from(label))?[attempt.index()].as_ref()
    }

    /// [`decode`](crate::decode), for bytes of any length.
    pub fn decode(&self, wire: &[u8], range: &BackendRange) -> Option<Decoded> {
        crate::decode(wire.try_into().ok()?, self, range)
    }
}

impl IdKeys for KeyTable {
    #[inline]
    fn decrypt(&self, label: u8, attempt: Attempt, block: &[u8; 16]) -> Option<[u8; 16]> {
        Some(self.key(label, attempt)?.decrypt(block))
    }
}
