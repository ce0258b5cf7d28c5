//! What a backend knows that one part has confirmed, kept in a file so that it outlasts a restart.
//!
//! It is written after each commit, and never synced. One that is old, damaged or gone only lets a restore go unseen.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use crate::LedgerId;
use crate::rules::witness::CommitCount;
use crate::script::fingerprint;

/// Each part has a line of this length.
const LINE_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Memory {
    pub ledger: LedgerId,
    pub process: u64,
    pub confirmed: CommitCount,
}

impl Memory {
    pub fn new(ledger: LedgerId) -> Self {
        Self {
            ledger,
            process: u64::from_le_bytes(super::random()),
            confirmed: CommitCount::default(),
        }
    }

    pub fn load(file: &File, part: usize) -> Option<Self> {
        let mut line = [0; LINE_BYTES];
        (file.read_exact_at(&mut line, (part * LINE_BYTES) as u64)).ok()?;
        let mut words = str::from_utf8(&line).ok()?.split(' ');
        let memory = Self {
            ledger: words.next()?.parse().ok()?,
            process: words.next()?.parse().ok()?,
            confirmed: CommitCount {
                epoch: words.next()?.parse().ok()?,
                commits: words.next()?.parse().ok()?,
            },
        };
        (memory.line().as_bytes() == line).then_some(memory)
    }

    /// Gives the file a line for each part. One that a split has made must hold what its source had confirmed.
    pub fn widen(file: &File, parts: usize) -> io::Result<()> {
        let known = file.metadata()?.len() as usize / LINE_BYTES;
        if known >= parts {
            return Ok(());
        }
        for part in (known..parts).filter(|_| parts.is_multiple_of(known)) {
            Self::load(file, part % known).inspect(|it| it.save(file, part));
        }
        file.set_len((parts * LINE_BYTES) as u64)
    }

    pub fn save(&self, file: &File, part: usize) {
        _ = file.write_all_at(self.line().as_bytes(), (part * LINE_BYTES) as u64);
    }

    fn line(&self) -> String {
        let CommitCount { epoch, commits } = self.confirmed;
        let facts = format!("{} {} {epoch} {commits}", self.ledger, self.process);
        let checked = format!("{facts} {}", hex::encode(&fingerprint(&facts)[..8]));
        format!("{checked:0$}\n", LINE_BYTES - 1)
    }
}
