//! The phone's [`Memory`] of the updates that were read, as a file of bounded size.
//!
//! Each ID takes one record, which is reused once the memory has given that ID up.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use crate::UpdateId;
use crate::protocol::Memory;

/// A record is a `u64` that counts the updates from 1, an update's ID, and padding. Its size keeps it
/// inside one sector, so a loss of power cannot tear it.
const RECORD_BYTES: usize = 32;

#[derive(Debug)]
pub(super) struct UpdateLog {
    /// A record survives the application at once, and a loss of power once this is synced.
    pub file: Arc<File>,
    count: u64,
    memory: Memory,
    offsets: HashMap<UpdateId, u64>,
    free: Vec<u64>,
    end: u64,
}

impl UpdateLog {
    /// Also gives the IDs in the log, oldest first.
    pub fn open(path: &Path) -> io::Result<(Self, Vec<UpdateId>)> {
        let mut options = File::options();
        let mut file = options.read(true).write(true).create(true).open(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        // An earlier run may have died short of this step, and its updates will be called read.
        file.sync_data()?;
        let records = bytes.as_chunks::<RECORD_BYTES>().0;
        let mut log = Self {
            file: Arc::new(file),
            count: 0,
            memory: Memory::default(),
            offsets: HashMap::new(),
            free: Vec::new(),
            end: size_of_val(records) as u64,
        };
        let offsets = (0..).step_by(RECORD_BYTES);
        let mut records: Vec<_> = records.iter().map(decode).zip(offsets).collect();
        records.sort_by_key(|(record, _)| record.map(|(count, _)| count));
        let mut ids = Vec::new();
        for (record, offset) in records {
            match record {
                Some((count, id)) => {
                    log.count = count;
                    log.place(id, offset);
                    ids.push(id);
                }
                None => log.free.push(offset),
            }
        }
        Ok((log, ids))
    }

    pub fn record(&mut self, id: UpdateId) -> io::Result<()> {
        let offset = self.free.pop().unwrap_or(self.end);
        self.end = self.end.max(offset + RECORD_BYTES as u64);
        self.count = self.count.saturating_add(1);
        self.place(id, offset);
        let mut record = [&self.count.to_be_bytes()[..], &id.encode()].concat();
        record.resize(RECORD_BYTES, 0);
        self.file.write_all_at(&record, offset)
    }

    fn place(&mut self, id: UpdateId, offset: u64) {
        self.free.extend(self.offsets.insert(id, offset));
        let forgotten = self.memory.remember(id);
        (self.free).extend(forgotten.and_then(|id| self.offsets.remove(&id)));
    }
}

fn decode(record: &[u8; RECORD_BYTES]) -> Option<(u64, UpdateId)> {
    let (count, id) = record.split_first_chunk()?;
    let count = u64::from_be_bytes(*count);
    (count > 0).then_some((count, UpdateId::decode(id).ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::{REMEMBERED_SENDERS, REMEMBERED_UPDATES};

    #[test]
    fn a_reopened_log_recalls_what_an_unbroken_memory_does_and_stays_bounded() {
        for senders in [3, 1500, 20_000] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("updates");
            let mut dice = 1_u64;
            let ids = Vec::from_iter((0..8000).map(|sequence| {
                dice = dice.wrapping_mul(0x5851_f42d_4c95_7f2d).wrapping_add(1);
                let sender = (dice >> 33) % senders;
                UpdateId { sender, sequence }
            }));
            let mut unbroken = Memory::default();
            for run in ids.chunks(900) {
                let (mut log, _) = UpdateLog::open(&path).unwrap();
                for &id in run {
                    log.record(id).unwrap();
                    unbroken.remember(id);
                }
            }
            let (log, _) = UpdateLog::open(&path).unwrap();
            assert!(
                log.end as usize <= (REMEMBERED_UPDATES + REMEMBERED_SENDERS + 1) * RECORD_BYTES
            );
            for &id in ids.iter().step_by(7) {
                assert_eq!(log.memory.recall(id), unbroken.recall(id));
                assert!(unbroken.recall(id).is_some() || senders > REMEMBERED_SENDERS as u64);
            }
        }
    }
}
