//! The phone's [`Memory`] of the updates that were read, as a file of bounded size.
//!
//! Each ID takes one record, which is reused once the memory has given that ID up.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use crate::UpdateId;
use crate::protocol::{Memory, REMEMBERED_SENDERS, REMEMBERED_UPDATES};

/// A record is a `u64` that counts the updates from 1, an update's ID, unused bytes, and a last
/// byte that is 1 while the update is being handed over. For a kept update that byte is 2, and a
/// later run ignores the record.
/// Its size keeps it inside one sector, so a loss of power cannot tear it.
const RECORD_BYTES: usize = 32;
const LOG_BYTES: usize = (REMEMBERED_UPDATES + REMEMBERED_SENDERS + 1) * RECORD_BYTES;

const KEPT_AND_UNCONFIRMED: u8 = 2;

type Record = [u8; RECORD_BYTES];

/// An update that an earlier run of the application handed over.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Logged {
    pub id: UpdateId,
    /// The application may have got it, but never confirmed it.
    pub is_doubtful: bool,
}

#[derive(Debug)]
struct HandOver {
    offset: u64,
    /// The update's record once it has been read.
    record: Record,
    was_shown: bool,
}

#[derive(Debug)]
pub(super) struct UpdateLog {
    /// A record survives the application at once, and a loss of power once this is synced.
    pub file: Arc<File>,
    count: u64,
    memory: Memory,
    offsets: HashMap<UpdateId, u64>,
    free: Vec<u64>,
    end: u64,
    handing_over: Option<HandOver>,
    /// Records that the disk has not taken, by offset. Each write tries them again.
    unwritten: BTreeMap<u64, Record>,
}

impl UpdateLog {
    /// Also gives the updates in the log, oldest first.
    pub fn open(path: &Path) -> io::Result<(Self, Vec<Logged>)> {
        let mut options = File::options();
        let mut file = options.read(true).write(true).create(true).open(path)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        // Queued photos may fill the disk, so the log takes all its room at once, if there is any.
        let room = vec![0; LOG_BYTES.saturating_sub(bytes.len())];
        if file.write_all_at(&room, bytes.len() as u64).is_ok() {
            bytes.extend(room);
        }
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
            handing_over: None,
            unwritten: BTreeMap::new(),
        };
        let offsets = (0..).step_by(RECORD_BYTES);
        let mut records: Vec<_> = records.iter().map(decode).zip(offsets).collect();
        records.sort_by_key(|(record, _)| record.map(|(count, _)| count));
        let mut ids = Vec::new();
        for (record, offset) in records {
            match record {
                Some((count, logged)) => {
                    log.count = count;
                    log.place(logged.id, offset);
                    ids.push(logged);
                }
                None => log.free.push(offset),
            }
        }
        Ok((log, ids))
    }

    /// Says that the application is about to get this update. Unless it is kept, no later run shows it.
    pub fn begin(&mut self, id: UpdateId, is_kept: bool) {
        let offset = self.free.pop().unwrap_or(self.end);
        self.end = self.end.max(offset + RECORD_BYTES as u64);
        self.count = self.count.saturating_add(1);
        self.place(id, offset);
        let mut record = [0; RECORD_BYTES];
        let fields = [&self.count.to_be_bytes()[..], &id.encode()].concat();
        record[..fields.len()].copy_from_slice(&fields);
        self.handing_over = Some(HandOver {
            offset,
            record,
            was_shown: false,
        });
        record[RECORD_BYTES - 1] = if is_kept { KEPT_AND_UNCONFIRMED } else { 1 };
        self.unwritten.insert(offset, record);
        self.write();
    }

    pub fn shown(&mut self) {
        if let Some(update) = &mut self.handing_over {
            update.was_shown = true;
        }
    }

    /// Says that the application has dealt with the update, so that a later run calls it read.
    pub fn confirm(&mut self) {
        let read = self.handing_over.take().map(|it| (it.offset, it.record));
        self.unwritten.extend(read);
        self.write();
    }

    /// An update that the application was never given is left for the next run to show.
    pub fn close(&mut self) {
        let unshown = self.handing_over.take().filter(|it| !it.was_shown);
        (self.unwritten).extend(unshown.map(|it| (it.offset, [0; RECORD_BYTES])));
        self.write();
    }

    fn write(&mut self) {
        (self.unwritten).retain(|offset, record| self.file.write_all_at(record, *offset).is_err());
    }

    fn place(&mut self, id: UpdateId, offset: u64) {
        self.free.extend(self.offsets.insert(id, offset));
        let forgotten = self.memory.remember(id);
        (self.free).extend(forgotten.and_then(|id| self.offsets.remove(&id)));
    }
}

fn decode(record: &Record) -> Option<(u64, Logged)> {
    let (count, id) = record.split_first_chunk()?;
    let count = u64::from_be_bytes(*count);
    let logged = Logged {
        id: UpdateId::decode(id).ok()?,
        is_doubtful: record[RECORD_BYTES - 1] != 0,
    };
    (count > 0 && record[RECORD_BYTES - 1] != KEPT_AND_UNCONFIRMED).then_some((count, logged))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_the_disk_refused_is_written_later() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("updates");
        let (mut log, _) = UpdateLog::open(&path).unwrap();
        let read_only = Arc::new(File::open(&path).unwrap());
        let writable = std::mem::replace(&mut log.file, read_only);
        let id = UpdateId {
            sender: 1,
            sequence: 2,
        };
        log.begin(id, false);
        log.confirm();
        assert_eq!(UpdateLog::open(&path).unwrap().1, []);
        log.file = writable;
        log.close();
        let is_doubtful = false;
        assert_eq!(
            UpdateLog::open(&path).unwrap().1,
            [Logged { id, is_doubtful }]
        );
    }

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
                    log.begin(id, false);
                    log.confirm();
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
