//! Writes to a store that is a folder. Every call here blocks.
//!
//! The local store of `object_store` does the reading. It cannot do the writing, because it would
//! make a deleted store anew, and it leaves files readable by other users.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, lchown};
use std::path::{Path, PathBuf};

use rustix::process::geteuid;
use tempfile::NamedTempFile;

use crate::StoreError;
use crate::layout::{INCOMING, LABEL, PHOTOS};
use crate::shelf::Identity;

/// Uploads are spread over this many directories, since writers in one directory wait for each other.
const LANES: u8 = 64;

#[derive(Clone, Debug)]
pub(crate) struct Folder {
    pub root: PathBuf,
}

impl Folder {
    pub fn new(root: &Path) -> io::Result<Self> {
        Ok(Self {
            root: std::path::absolute(root)?,
        })
    }

    /// Makes the store if need be. A copy of a store becomes a store in its own right.
    pub fn create(&self) -> io::Result<()> {
        let photos = self.root.join(PHOTOS);
        let missing = photos.ancestors().position(Path::exists).unwrap_or(0);
        private().recursive(true).create(&photos)?;
        self.expect_owner()?;
        self.make_directory(&self.root.join(INCOMING))?;
        photos.ancestors().take(missing + 1).try_for_each(sync)?;
        self.label(self.inode()?)
    }

    /// What another user makes here is closed to the backends, so a tool must not write as one.
    pub fn expect_owner(&self) -> io::Result<()> {
        let (user, owner) = (geteuid(), fs::metadata(self.root.join(PHOTOS))?.uid());
        if user.is_root() || user.as_raw() == owner {
            return Ok(());
        }
        let remedy =
            format!("the store belongs to user {owner}: run this as that user, or as root");
        Err(io::Error::new(ErrorKind::PermissionDenied, remedy))
    }

    /// Gives the store's owner what root has made, here or in a run that was cut short.
    fn hand_over(&self, path: &Path) -> io::Result<()> {
        if geteuid().is_root() {
            let store = fs::metadata(self.root.join(PHOTOS))?;
            if store.uid() != 0 && path.symlink_metadata()?.uid() == 0 {
                lchown(path, Some(store.uid()), Some(store.gid()))?;
            }
        }
        Ok(())
    }

    /// Looks first, because making a directory locks its parent even if it is there already.
    fn make_directory(&self, path: &Path) -> io::Result<()> {
        match (!path.exists()).then(|| private().create(path)) {
            Some(Err(error)) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => self.hand_over(path),
        }
    }

    /// Tells this folder from one that was put in its place.
    pub fn identity(&self) -> io::Result<Identity> {
        let photos = fs::metadata(self.root.join(PHOTOS))?;
        let (device, inode) = (photos.dev(), photos.ino());
        Ok(Identity::Folder { device, inode })
    }

    /// Unlike the device's number, this is the same on every machine that mounts the folder.
    fn inode(&self) -> io::Result<u64> {
        Ok(fs::metadata(self.root.join(PHOTOS))?.ino())
    }

    /// Whether this is the folder that was created, and not a copy. A store with no label gets one.
    pub fn is_original(&self) -> io::Result<bool> {
        let inode = self.inode()?;
        match fs::read(self.root.join(LABEL)) {
            Ok(label) => Ok(label == label_for(inode).as_bytes()),
            Err(error) if error.kind() == ErrorKind::NotFound => self.label(inode).map(|()| true),
            Err(error) => Err(error),
        }
    }

    /// Also shuts other users out of a store that was made readable to them.
    fn label(&self, inode: u64) -> io::Result<()> {
        let photos = self.root.join(PHOTOS);
        let mode = fs::metadata(&photos)?.mode();
        if mode & 0o007 != 0 {
            fs::set_permissions(photos, fs::Permissions::from_mode(mode & !0o007))?;
        }
        self.write(LABEL, label_for(inode).as_bytes())
    }

    /// Removes the half-written files of dead processes.
    pub fn sweep(&self) -> io::Result<()> {
        // A backup may have left out the directory, for being empty.
        self.make_parents(&format!("{INCOMING}/"))?;
        sweep(&self.root.join(INCOMING))
    }

    /// Durably writes something other than a photo, in place of what is there.
    pub fn write(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        self.finish(self.new_file()?, key, bytes)
    }

    /// Writes an empty file into the store `identity`, and into no folder that has taken its place.
    /// The file is made before the check, so it cannot be renamed in a folder that comes after it.
    pub fn sign(&self, identity: Identity, key: &str) -> io::Result<()> {
        let file = self.new_file()?;
        identity.expect(self.identity()?)?;
        self.finish(file, key, &[])
    }

    fn finish(&self, mut file: NamedTempFile, key: &str, bytes: &[u8]) -> io::Result<()> {
        file.as_file_mut().write_all(bytes)?;
        file.as_file().sync_all()?;
        self.make_parents(key)?;
        file.persist(self.root.join(key))?;
        self.sync_parents(key)
    }

    pub fn begin(&self, key: String) -> io::Result<Draft> {
        let target = match File::open(self.root.join(&key)) {
            Ok(stored) => Target::Stored(Comparison(stored)),
            Err(error) if error.kind() == ErrorKind::NotFound => Target::New(self.new_file()?),
            Err(error) => return Err(error),
        };
        Ok(Draft {
            folder: self.clone(),
            key,
            target,
        })
    }

    /// Until it is locked, a process that sweeps may take the file for a dead one's.
    fn new_file(&self) -> io::Result<NamedTempFile> {
        let lane = self
            .root
            .join(INCOMING)
            .join(fastrand::u8(..LANES).to_string());
        self.make_directory(&lane)?;
        loop {
            let file = NamedTempFile::new_in(&lane)?;
            file.as_file().lock()?;
            if file.path().try_exists()? {
                return self.hand_over(file.path()).map(|()| file);
            }
        }
    }

    /// The directories that hold `key`, innermost first, up to but without the root.
    fn parents(&self, key: &str) -> impl DoubleEndedIterator<Item = PathBuf> {
        key.rmatch_indices('/')
            .map(|(end, _)| self.root.join(&key[..end]))
    }

    /// Leaves out `v1`, so that a store that is gone stays gone.
    fn make_parents(&self, key: &str) -> io::Result<()> {
        let wanted = self.parents(key).rev().skip(1);
        let mut wanted = wanted.filter(|parent| *parent != self.root.join(PHOTOS));
        wanted.try_for_each(|parent| self.make_directory(&parent))
    }

    fn sync_parents(&self, key: &str) -> io::Result<()> {
        self.parents(key).try_for_each(|parent| sync(&parent))
    }
}

fn sweep(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        // NFS grants an exclusive lock only on a file that is open for writing.
        match File::options().write(true).open(&path) {
            // Another process may be quicker to remove it.
            Ok(file) if file.try_lock().is_ok() => _ = fs::remove_file(path),
            Err(error) if error.kind() == ErrorKind::IsADirectory => sweep(&path)?,
            _ => {}
        }
    }
    Ok(())
}

fn label_for(inode: u64) -> String {
    format!("inode {inode}\n")
}

fn private() -> DirBuilder {
    let mut builder = DirBuilder::new();
    builder.mode(0o700);
    builder
}

fn sync(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// A photo on its way into a folder. Dropping it leaves nothing behind.
#[derive(Debug)]
pub(crate) struct Draft {
    folder: Folder,
    key: String,
    target: Target,
}

#[derive(Debug)]
enum Target {
    New(NamedTempFile),
    /// A repeat is compared and not written, so it needs no space.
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
            Target::New(file) => publish(file, &self.folder, &self.key)?,
            Target::Stored(stored) => stored.expect_end()?,
        }
        // For a repeat too: whoever stored it may have died, or still be, short of this step.
        let mut parents = self.folder.parents(&self.key).take(2);
        Ok(parents.try_for_each(|parent| sync(&parent))?)
    }
}

fn publish(file: NamedTempFile, folder: &Folder, key: &str) -> Result<(), StoreError> {
    file.as_file().sync_all()?;
    folder.make_parents(key)?;
    let path = folder.root.join(key);
    match file.persist_noclobber(&path) {
        Ok(_) => Ok(()),
        Err(lost_race) if lost_race.error.kind() == ErrorKind::AlreadyExists => {
            let (mut stored, mut ours) = (Comparison(File::open(path)?), lost_race.file.reopen()?);
            let mut piece = vec![0; 64 * 1024];
            while let length @ 1.. = ours.read(&mut piece)? {
                stored.expect(&piece[..length])?;
            }
            stored.expect_end()
        }
        Err(failure) => Err(failure.error.into()),
    }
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
