//! Photos on disk, at `ROOT/v1/photos/DRIVER/DELIVERY`. Every call here blocks.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use tempfile::NamedTempFile;

use crate::{Name, Refusal};

/// With dots and slashes escaped, a name cannot leave its directory.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

/// Several processes may share one store. A delivery is stored once in each store that it reaches.
#[derive(Clone, Debug)]
pub struct PhotoStore(Arc<Directories>);

#[derive(Debug)]
struct Directories {
    photos: PathBuf,
    incoming: PathBuf,
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("a different photo is already stored for this delivery")]
    Conflict,
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl StoreError {
    pub fn refusal(&self) -> Refusal {
        match self {
            Self::Conflict => Refusal::Conflict,
            Self::Io(error) => match error.kind() {
                ErrorKind::StorageFull | ErrorKind::QuotaExceeded => Refusal::DiskFull,
                _ => Refusal::StoreFailed,
            },
        }
    }
}

impl PhotoStore {
    /// Creates the store if need be, and removes the half-written files of dead processes.
    pub fn open(root: &Path) -> io::Result<Self> {
        let version = std::path::absolute(root)?.join("v1");
        let (photos, incoming) = (version.join("photos"), version.join("incoming"));
        let existing = version.ancestors().position(Path::exists).unwrap_or(0);
        fs::create_dir_all(&photos)?;
        fs::create_dir_all(&incoming)?;
        version.ancestors().take(existing + 1).try_for_each(sync)?;

        for entry in fs::read_dir(&incoming)? {
            let path = entry?.path();
            if let Ok(file) = File::open(&path)
                && file.try_lock().is_ok()
            {
                // Another process that is starting may have been quicker.
                _ = fs::remove_file(path);
            }
        }
        Ok(Self(Arc::new(Directories { photos, incoming })))
    }

    /// Where a photo is, or would be. A file there is always whole.
    pub fn path(&self, driver: &Name, delivery: &Name) -> PathBuf {
        let escape = |name: &Name| utf8_percent_encode(name.as_str(), ESCAPED).to_string();
        self.0.photos.join(escape(driver)).join(escape(delivery))
    }

    pub fn begin(&self, driver: &Name, delivery: &Name) -> io::Result<Draft> {
        let path = self.path(driver, delivery);
        let target = match File::open(&path) {
            Ok(stored) => Target::Stored(Comparison(stored)),
            Err(error) if error.kind() == ErrorKind::NotFound => Target::New(self.new_draft()?),
            Err(error) => return Err(error),
        };
        Ok(Draft { path, target })
    }

    /// Until it is locked, a process that opens the store may take the file for a dead one's.
    fn new_draft(&self) -> io::Result<NamedTempFile> {
        loop {
            let file = tempfile::Builder::new()
                .make_in(&self.0.incoming, |path| File::create_new(path))?;
            file.as_file().lock()?;
            if file.path().try_exists()? {
                return Ok(file);
            }
        }
    }
}

/// A photo on its way in. Dropping it leaves nothing behind.
#[derive(Debug)]
pub struct Draft {
    path: PathBuf,
    target: Target,
}

#[derive(Debug)]
enum Target {
    New(NamedTempFile),
    /// A repeat is compared and not written, so it is confirmed even when the disk is full.
    Stored(Comparison),
}

impl Draft {
    pub fn write(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        match &mut self.target {
            Target::New(file) => Ok(file.as_file_mut().write_all(bytes)?),
            Target::Stored(stored) => stored.expect(bytes),
        }
    }

    /// Once this returns, the photo survives a power loss.
    pub fn commit(self) -> Result<(), StoreError> {
        match self.target {
            Target::New(file) => publish(file, &self.path)?,
            Target::Stored(stored) => stored.expect_end()?,
        }
        // For a repeat too: whoever stored it may have died, or still be, short of this step.
        Ok(self.path.ancestors().skip(1).take(2).try_for_each(sync)?)
    }
}

fn publish(file: NamedTempFile, path: &Path) -> Result<(), StoreError> {
    file.as_file().sync_all()?;
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    match file.persist_noclobber(path) {
        Ok(_) => Ok(()),
        Err(lost_race) if lost_race.error.kind() == ErrorKind::AlreadyExists => {
            let mut stored = Comparison(File::open(path)?);
            stored.expect(&fs::read(lost_race.file.path())?)?;
            stored.expect_end()
        }
        Err(failure) => Err(failure.error.into()),
    }
}

fn sync(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

#[derive(Debug)]
struct Comparison(File);

impl Comparison {
    fn expect(&mut self, bytes: &[u8]) -> Result<(), StoreError> {
        let mut stored = Vec::with_capacity(bytes.len());
        (&self.0)
            .take(bytes.len() as u64)
            .read_to_end(&mut stored)?;
        (stored == bytes).then_some(()).ok_or(StoreError::Conflict)
    }

    fn expect_end(mut self) -> Result<(), StoreError> {
        (self.0.read(&mut [0])? == 0)
            .then_some(())
            .ok_or(StoreError::Conflict)
    }
}
