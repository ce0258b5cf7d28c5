//! The phone's [`Memory`] of the updates that it has handed over, as a file of bounded size.
//!
//! Each update takes one record, one for its digest, and one if its identity is not its ID. They are reused once
//! the memory has given that update up.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use super::update_record::{BLANK, Encoded, RECORD_BYTES, Record, Says};
use crate::protocol::{HandedOver, Memory, REMEMBERED_SENDERS, REMEMBERED_UPDATES};
use crate::{UpdateId, UpdateLabel};

const LOG_BYTES: usize = (REMEMBERED_UPDATES + REMEMBERED_SENDERS + 1) * 3 * RECORD_BYTES;

/// So many keys' unconfirmed updates are remembered. A run leaves one at most.
const UNCONFIRMED_KEYS: usize = 16;

#[derive(Debug)]
struct HandOver {
    /// The first is that of `record`.
    offsets: Vec<u64>,
    record: Record,
    was_shown: bool,
}

#[derive(Debug)]
pub(super) struct UpdateLog {
    /// A record survives the application at once, and a loss of power after [`Self::save`].
    file: Arc<File>,
    count: u64,
    memory: Memory,
    /// Where the records are of each update that has this ID. The oldest update is first.
    offsets: HashMap<UpdateId, VecDeque<Vec<u64>>>,
    free: Vec<u64>,
    end: u64,
    handing_over: Option<HandOver>,
    /// Records that the disk is not known to have, by offset.
    unsaved: BTreeMap<u64, Encoded>,
    /// Kept updates that earlier runs may have shown, and did not confirm. The latest is first.
    pub unconfirmed: Vec<UpdateId>,
    /// Why the last save failed, if it did.
    pub failure: Option<String>,
}

impl UpdateLog {
    /// Also gives the updates in the log, oldest first. A damaged record says nothing.
    pub fn open(path: &Path) -> io::Result<(Self, Vec<HandedOver>)> {
        let mut options = File::options();
        let mut file = options.read(true).write(true).create(true).open(path)?;
        // Queued photos may fill the disk, so the log takes all its room at once, if there is any.
        let length = file.metadata()?.len();
        _ = file.write_all_at(&vec![0; LOG_BYTES.saturating_sub(length as usize)], length);
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let stored = bytes.as_chunks::<RECORD_BYTES>().0;
        let mut log = Self {
            file: Arc::new(file),
            count: 0,
            memory: Memory::default(),
            offsets: HashMap::new(),
            free: Vec::new(),
            end: size_of_val(stored) as u64,
            handing_over: None,
            unsaved: BTreeMap::new(),
            unconfirmed: Vec::new(),
            failure: None,
        };
        let (mut records, mut unconfirmed, mut notes) = (Vec::new(), Vec::new(), HashMap::new());
        for (bytes, offset) in stored.iter().zip((0..).step_by(RECORD_BYTES)) {
            let Some(record) = Record::decode(bytes) else {
                log.free.push(offset);
                continue;
            };
            log.count = log.count.max(record.count);
            if Record::lacks_checksum(bytes) {
                log.write(offset, record.encode());
            }
            match record.says {
                Says::KeptAndUnconfirmed => unconfirmed.push((record, offset)),
                Says::Identity | Says::Digest => {
                    _ = notes.insert((record.count, record.says), (record.id, offset))
                }
                Says::Confirmed | Says::Unconfirmed => records.push((record, offset)),
            }
        }
        // An earlier run may have died short of this step, and its updates will be called read.
        log.file.sync_data()?;
        unconfirmed.sort_by_key(|(record, _)| Reverse(record.count));
        for (Record { id, .. }, offset) in unconfirmed {
            let is_known = log.unconfirmed.iter().any(|it| it.sender == id.sender);
            match is_known || log.unconfirmed.len() == UNCONFIRMED_KEYS {
                true => log.free.push(offset),
                false => log.unconfirmed.push(id),
            }
        }
        records.sort_by_key(|(record, _)| record.count);
        let mut updates = Vec::new();
        for (record, offset) in records {
            let (identity, second) = notes.remove(&(record.count, Says::Identity)).unzip();
            let (digest, third) = notes.remove(&(record.count, Says::Digest)).unzip();
            let update = HandedOver {
                id: record.id,
                identity: identity.unwrap_or(record.id),
                digest: digest.map(|it| it.sender),
                is_confirmed: record.says == Says::Confirmed,
            };
            log.place(
                update,
                [offset].into_iter().chain(second).chain(third).collect(),
            );
            updates.push(update);
        }
        log.free.extend(notes.into_values().map(|it| it.1));
        Ok((log, updates))
    }

    /// Says that the application is about to get this update. Unless it is kept, no later run shows it.
    pub fn begin(&mut self, label: UpdateLabel) {
        self.count = self.count.saturating_add(1);
        let record = |id, says| Record {
            count: self.count,
            id,
            says,
        };
        let first = match label.is_kept {
            true => record(label.id, Says::KeptAndUnconfirmed),
            false => record(label.id, Says::Unconfirmed),
        };
        let second = (label.identity != label.id).then(|| record(label.identity, Says::Identity));
        let third = label.digest.map(|sender| {
            record(
                UpdateId {
                    sender,
                    sequence: 0,
                },
                Says::Digest,
            )
        });
        let offsets = Vec::from_iter(
            [first]
                .into_iter()
                .chain(second)
                .chain(third)
                .map(|it| self.add(it)),
        );
        self.place(HandedOver::confirmed(label), offsets.clone());
        self.handing_over = Some(HandOver {
            offsets,
            record: first,
            was_shown: false,
        });
    }

    pub fn shown(&mut self) {
        if let Some(update) = &mut self.handing_over {
            update.was_shown = true;
        }
    }

    /// Says that the application has dealt with the update, so that a later run calls it read.
    pub fn confirm(&mut self) {
        if let Some(mut update) = self.handing_over.take() {
            update.record.says = Says::Confirmed;
            self.write(update.offsets[0], update.record.encode());
        }
    }

    /// An update that the application was never given is left for the next run to show.
    pub fn close(&mut self) {
        if let Some(unshown) = self.handing_over.take().filter(|it| !it.was_shown) {
            (self.unsaved).extend(unshown.offsets.into_iter().map(|it| (it, BLANK)));
        }
        for (offset, record) in std::mem::take(&mut self.unsaved) {
            self.write(offset, record);
        }
    }

    /// Says whether all that the log has been told will now survive a loss of power. The log is not
    /// locked while the disk is waited for.
    pub fn save(log: &Mutex<Self>) -> bool {
        let mut log = log.lock();
        let (file, records) = (log.file.clone(), log.unsaved.clone());
        // A sync that fails may drop what was written before it, so each try writes again.
        let saved = (records.iter())
            .try_for_each(|(offset, record)| file.write_all_at(record, *offset))
            .and_then(|()| parking_lot::MutexGuard::unlocked(&mut log, || file.sync_data()));
        if saved.is_ok() {
            (log.unsaved).retain(|offset, record| records.get(offset) != Some(record));
        }
        let explain =
            |error| format!("updates wait until the phone's disk has room and works: {error}");
        log.failure = saved.err().map(explain);
        log.failure.is_none()
    }

    fn add(&mut self, record: Record) -> u64 {
        let offset = self.free.pop().unwrap_or(self.end);
        self.end = self.end.max(offset + RECORD_BYTES as u64);
        self.write(offset, record.encode());
        offset
    }

    /// The next [`Self::save`] reports a failure.
    fn write(&mut self, offset: u64, record: Encoded) {
        _ = self.file.write_all_at(&record, offset);
        self.unsaved.insert(offset, record);
    }

    fn place(&mut self, update: HandedOver, offsets: Vec<u64>) {
        self.offsets
            .entry(update.id)
            .or_default()
            .push_back(offsets);
        if let Some(forgotten) = self.memory.remember(update)
            && let Some(places) = self.offsets.get_mut(&forgotten)
        {
            self.free.extend(places.pop_front().into_iter().flatten());
            if places.is_empty() {
                self.offsets.remove(&forgotten);
            }
        }
    }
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
        log.begin(id.into());
        log.confirm();
        let log = Mutex::new(log);
        assert!(!UpdateLog::save(&log) && log.lock().failure.is_some());
        assert_eq!(UpdateLog::open(&path).unwrap().1, []);
        log.lock().file = writable;
        log.lock().close();
        assert_eq!(
            UpdateLog::open(&path).unwrap().1,
            [HandedOver::confirmed(id.into())]
        );
        assert!(UpdateLog::save(&log) && log.lock().failure.is_none());
    }

    #[test]
    fn a_kept_updates_identity_outlasts_its_run_once_it_is_confirmed() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("updates");
        let label = |sequence| UpdateLabel {
            id: UpdateId {
                sender: 9,
                sequence,
            },
            identity: UpdateId {
                sender: 1,
                sequence,
            },
            digest: Some(sequence),
            is_kept: true,
        };
        UpdateLog::open(&path).unwrap().0.begin(label(1));
        let labels = [label(2).identity.into(), label(3)];
        let (mut log, _) = UpdateLog::open(&path).unwrap();
        for label in labels {
            log.begin(label);
            log.confirm();
        }
        assert_eq!(
            UpdateLog::open(&path).unwrap().1,
            labels.map(HandedOver::confirmed)
        );
    }

    #[test]
    fn each_keys_latest_unconfirmed_update_outlasts_any_number_of_runs() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("updates");
        let mut latest = Vec::<UpdateId>::new();
        let mut dice = fastrand::Rng::with_seed(1);
        for sequence in 1..100 {
            let (mut log, _) = UpdateLog::open(&path).unwrap();
            assert_eq!(log.unconfirmed, latest);
            let sender = dice.u64(..24);
            let id = UpdateId { sender, sequence };
            log.begin(UpdateLabel {
                is_kept: true,
                ..id.into()
            });
            if dice.bool() {
                log.confirm();
                continue;
            }
            latest.retain(|it| it.sender != sender);
            latest.insert(0, id);
            latest.truncate(UNCONFIRMED_KEYS);
        }
    }

    #[test]
    fn records_that_have_no_checksum_are_read_and_get_one() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("updates");
        // The last two bytes are who chose the sequence, which one release noted, and the stage.
        let records = [[1, 7, 5, 0x0200], [2, 7, 6, 0x0001], [3, 8, 0, 0x0002]];
        let bytes = records
            .as_flattened()
            .iter()
            .flat_map(|it: &u64| it.to_be_bytes());
        std::fs::write(&path, Vec::from_iter(bytes)).unwrap();
        for _ in 0..2 {
            let updates = UpdateLog::open(&path).unwrap().1.into_iter();
            let updates = updates.map(|it| (it.id.sender, it.id.sequence, it.is_confirmed));
            assert!(updates.eq([(7, 5, true), (7, 6, false)]));
            let bytes = std::fs::read(&path).unwrap();
            assert!(!Record::lacks_checksum(bytes.first_chunk().unwrap()));
        }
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
                    log.begin(id.into());
                    log.confirm();
                    unbroken.remember(HandedOver::confirmed(id.into()));
                }
            }
            let (log, _) = UpdateLog::open(&path).unwrap();
            assert!(log.end as usize <= LOG_BYTES);
            let used = log.end as usize / RECORD_BYTES - log.free.len();
            assert!(used <= REMEMBERED_UPDATES + REMEMBERED_SENDERS + 1);
            for &id in ids.iter().step_by(7) {
                assert_eq!(log.memory.recall(id.into()), unbroken.recall(id.into()));
                assert!(
                    unbroken.recall(id.into()).is_some() || senders > REMEMBERED_SENDERS as u64
                );
            }
        }
    }
}
