//! The folder in which a client keeps what must survive the application.
//!
//! `v1/lock` is locked while a client has the folder. `v1/driver` names its owner, `v1/updates`
//! lists the updates that were read, and `v1/photos/` is the queue.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::queue::Queue;
use super::update_log::UpdateLog;
use crate::{Name, UpdateId};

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

impl Folder {
    pub fn open(root: &Path) -> io::Result<Self> {
        let layout = root.join("v1");
        let photos = layout.join("photos");
        (DirBuilder::new().recursive(true).mode(0o700)).create(&photos)?;
        let lock = File::create(layout.join("lock"))?;
        lock.try_lock().map_err(|error| {
            let text = format!("cannot lock {}: {error}", root.display());
            io::Error::new(io::Error::from(error).kind(), text)
        })?;
        let (update_log, read_updates) = UpdateLog::open(&layout.join("updates"))?;
        for folder in [root, &layout] {
            File::open(folder)?.sync_all()?;
        }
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
