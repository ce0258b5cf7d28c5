//! A repeat needs no room. If the store or the spool cannot take an item that has a
//! receipt, its bytes are only counted and hashed, and its claim has no key.

use std::io;

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use homing_ledger::{Claim, Get};

use crate::rules::Services;
use crate::shelf;
use crate::spool::Spool;
use crate::threads::blocking;
use crate::upload::Job;

const READ_BYTES: u64 = 64 << 10;

pub(crate) struct Unwritten {
    hash: Box<Context>,
    bytes: u64,
}

impl Unwritten {
    /// Begins with whatever was spooled.
    pub async fn after(spool: Option<Spool>) -> io::Result<Self> {
        blocking(move || {
            let mut hash = Box::new(Context::new(&SHA256));
            let bytes = spool.as_ref().map_or(0, |it| it.bytes);
            if let Some(spool) = spool {
                let mut read = crc32fast::Hasher::new();
                for start in (0..bytes).step_by(READ_BYTES as usize) {
                    let piece = spool.reader().read(start, READ_BYTES.min(bytes - start))?;
                    hash.update(&piece);
                    read.update(&piece);
                }
                spool.expect(read.finalize())?;
            }
            Ok(Self { hash, bytes })
        })
        .await
    }

    pub fn and(mut self, pieces: &[Bytes]) -> Self {
        for piece in pieces {
            self.hash.update(piece);
            self.bytes += piece.len() as u64;
        }
        self
    }

    pub async fn claim(self, job: &Job) -> io::Result<Claim> {
        let store = &job.store.0;
        Ok(Claim {
            label: store.prove().await?.label,
            digest: shelf::finish(*self.hash),
            bytes: self.bytes,
            key: Claim::UNWRITTEN.into(),
            ..store.claim_for(&job.sender, &job.item, &[])
        })
    }
}

impl Job {
    pub async fn may_be_a_repeat(&self) -> bool {
        let (driver, item) = (self.sender.driver.clone(), self.item.id.clone());
        !self.item.is_small && matches!(self.store.0.run(&Get { driver, item }).await, Ok(Some(_)))
    }
}
