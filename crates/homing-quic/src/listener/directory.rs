//! Which session each issued ID belongs to.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::ids::IdSource;
use crate::{ID_BLOCK, IdIssuer, ResetToken, SERVER_ID_LEN, Serial};

pub(super) struct Directory<I: ?Sized> {
    /// By the first serial of each block. The keys are ours, so the hash needs no secret.
    blocks: FxHashMap<Serial, u32>,
    /// How many blocks of each generation clients hold IDs of.
    held: BTreeMap<u32, u64>,
    pub issuer: I,
}

impl<I: IdIssuer> Directory<I> {
    pub fn new(issuer: I) -> Self {
        Self {
            issuer,
            blocks: FxHashMap::default(),
            held: BTreeMap::new(),
        }
    }
}

impl<I: IdIssuer + ?Sized> Directory<I> {
    /// The key of the session that holds the ID's block, and the ID's serial.
    pub fn find(&self, id: &[u8]) -> Option<(u32, Serial)> {
        let serial = self.issuer.recognise(id.try_into().ok()?)?;
        Some((self.owner(serial)?, serial))
    }

    pub fn owner(&self, serial: Serial) -> Option<u32> {
        let block = Serial {
            counter: serial.counter - serial.counter % ID_BLOCK,
            ..serial
        };
        self.blocks.get(&block).copied()
    }

    pub fn oldest_generation(&self) -> Option<u32> {
        self.held.keys().next().copied()
    }

    pub fn forget(&mut self, block: Serial) {
        self.blocks.remove(&block);
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty() && self.held.is_empty()
    }

    /// `first` is the session's first block, which stays listed for as long as the session lives:
    /// some clients honour the handshake's reset token even after they have retired its ID.
    pub fn for_session(&mut self, key: u32, first: Option<Serial>) -> SessionDirectory<'_, I> {
        SessionDirectory {
            directory: self,
            key,
            first,
        }
    }
}

pub(super) struct SessionDirectory<'a, I: ?Sized> {
    directory: &'a mut Directory<I>,
    key: u32,
    first: Option<Serial>,
}

impl<I: IdIssuer + ?Sized> IdSource for SessionDirectory<'_, I> {
    fn generation(&self) -> u32 {
        self.directory.issuer.generation()
    }

    fn reserve(&mut self) -> Option<Serial> {
        let block = self.directory.issuer.reserve()?;
        self.directory.blocks.insert(block, self.key);
        *self.directory.held.entry(block.generation).or_default() += 1;
        Some(block)
    }

    fn forget(&mut self, block: Serial) {
        if Some(block) != self.first {
            self.directory.forget(block);
        }
    }

    fn release(&mut self, block: Serial) {
        if let Some(count) = self.directory.held.get_mut(&block.generation) {
            *count -= 1;
            if *count == 0 {
                self.directory.held.remove(&block.generation);
            }
        }
    }

    fn mint(&self, serial: Serial) -> Option<([u8; SERVER_ID_LEN], ResetToken)> {
        self.directory.issuer.mint(serial)
    }
}
