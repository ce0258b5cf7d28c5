//! The folder in which a client keeps what must survive the application.
//!
//! `v1/lock` is locked while a client has the folder. `v1/driver` names its owner, `v1/updates`
//! lists the latest updates that were read, and `v1/photos/` is the queue.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::queue::Queue;
use crate::protocol::REMEMBERED_UPDATES;
use crate::{Name, UpdateId};

/// A record is a `u64` that counts the updates from 1, then an update's ID.
const RECORD_BYTES: usize = 8 + UpdateId::BYTES;

pub(super) struct Folder {
    pub lock: File,
    pub queue: Arc<Queue>,
    pub owner: Owner,
    pub update_log: UpdateLog,
    /// The oldest is first.
    pub read_updates: Vec<UpdateId>,
}

/// The driver to whom the folder belongs, once there is one.
pub(super) struct Owner {
    path: PathBuf,
    pub driver: Option<Name>,
}

/// A ring of records. It is not synced, so it survives the application but may not survive a loss
/// of power.
#[derive(Debug)]
pub(super) struct UpdateLog {
    file: File,
    count: u64,
}

impl Folder {
    pub fn open(root: &Path) -> io::Result<Self> {
        let layout = root.join("v1");
        let photos = layout.join("photos");
        (DirBuilder::new().recursive(true).mode(0o700)).create(&photos)?;
        for folder in [root, &layout] {
            File::open(folder)?.sync_all()?;
        }
        let lock = File::create(layout.join("lock"))?;
        lock.try_lock().map_err(|error| {
            let text = format!("cannot lock {}: {error}", root.display());
            io::Error::new(io::Error::from(error).kind(), text)
        })?;
        let (update_log, read_updates) = UpdateLog::open(&layout.join("updates"))?;
        Ok(Self {
            lock,
            queue: Arc::new(Queue::open(photos)?),
            owner: Owner::read(layout.join("driver"))?,
            update_log,
            read_updates,
        })
    }
}

impl Owner {
    fn read(path: PathBuf) -> io::Result<Self> {
        let driver = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            read => Name::from_bytes(&read?).ok(),
        };
        Ok(Self { path, driver })
    }

    /// If the write fails, the next run of the application makes it.
    pub fn claim(self, driver: Name) {
        tokio::task::spawn_blocking(move || write_whole(&self.path, driver.as_bytes()));
    }
}

impl UpdateLog {
    fn open(path: &Path) -> io::Result<(Self, Vec<UpdateId>)> {
        let mut options = File::options();
        let mut file = options.read(true).write(true).create(true).open(path)?;
        let mut ring = Vec::new();
        file.read_to_end(&mut ring)?;
        let decode = |record: &[u8; RECORD_BYTES]| {
            let (count, id) = record.split_first_chunk()?;
            Some((u64::from_be_bytes(*count), UpdateId::decode(id).ok()?))
        };
        let mut records: Vec<_> = ring.as_chunks().0.iter().filter_map(decode).collect();
        records.retain(|(count, _)| *count > 0);
        records.sort_by_key(|(count, _)| *count);
        let count = records.last().map_or(0, |(count, _)| *count);
        let ids = records.into_iter().map(|(_, id)| id).collect();
        Ok((Self { file, count }, ids))
    }

    pub fn record(&mut self, id: UpdateId) -> io::Result<()> {
        let slot = self.count % REMEMBERED_UPDATES as u64;
        self.count = self.count.saturating_add(1);
        let record = [&self.count.to_be_bytes()[..], &id.encode()].concat();
        (self.file).seek(SeekFrom::Start(slot * RECORD_BYTES as u64))?;
        self.file.write_all(&record)
    }
}

/// Makes a file durable under its name, whole or not at all.
pub(super) fn write_whole(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("draft");
    let written = File::create(&draft).and_then(|mut file| {
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(&draft, path)
    });
    written.inspect_err(|_| drop(fs::remove_file(&draft)))?;
    File::open(path.parent().unwrap_or(path))?.sync_all()
}
