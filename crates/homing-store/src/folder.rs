//! Writes to a store that is a folder. Every call here blocks.
//!
//! The local store of `object_store` does the reading. It cannot do the writing, because it would
//! make a deleted store anew, and it leaves files readable by other users.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{
    DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, chown, lchown,
};
use std::path::{Path, PathBuf};

use rustix::fs::{Timespec, Timestamps, UTIME_NOW, futimens};
use rustix::process::geteuid;
use tempfile::NamedTempFile;

use crate::StoreError;
use crate::directory::{self, Directory, is_in_doubt};
use crate::layout::{CHECKS, INCOMING, LABEL, PHOTOS};
use crate::listing::renewals::Written;
use crate::shelf::Identity;
use crate::trail::acceptance::OPERATOR;
use crate::trail::origin::Origin;

/// Uploads are spread over this many directories, since writers in one directory wait for each other.
const LANES: u8 = 64;
/// Each other writer that finds a new directory in doubt can remove it once.
const TRIES: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct Folder {
    pub root: PathBuf,
}

/// What a folder's label says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lineage {
    Original,
    /// It is not the folder that was created, or else its inodes differ between machines.
    Copy,
    /// A store of release 0.1, or a copy whose label has yet to arrive.
    Unlabelled,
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
        // A volume that was made ready for the backends is theirs, whoever makes the store in it.
        if let Some(volume) = photos.ancestors().nth(missing) {
            (photos.ancestors().take(missing)).try_for_each(|it| give(it, volume))?;
        }
        self.expect_owner()?;
        self.settle_birth();
        self.make_incoming()?;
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
        give(path, &self.root.join(PHOTOS))
    }

    /// Looks first, because making a directory locks its parent even if it is there already.
    fn make_directory(&self, path: &Path) -> io::Result<()> {
        match (!path.exists()).then(|| private().create(path)) {
            Some(Err(error)) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => self.hand_over(path),
        }
    }

    /// Overlayfs gives a directory a new time of birth at its first change. This empty change brings
    /// that on. Where it fails, no photo could bring it on either.
    pub fn settle_birth(&self) {
        _ = chown(self.root.join(PHOTOS), None, None);
    }

    /// Tells this folder from one that was put in its place.
    pub fn identity(&self) -> io::Result<Identity> {
        let photos = fs::metadata(self.root.join(PHOTOS))?;
        Ok(Identity::Folder {
            device: photos.dev(),
            inode: photos.ino(),
            origin: photos.created().ok().map(Origin::at),
        })
    }

    /// Unlike the device's number, this is the same on every machine that mounts the folder.
    fn inode(&self) -> io::Result<u64> {
        Ok(fs::metadata(self.root.join(PHOTOS))?.ino())
    }

    pub fn lineage(&self) -> io::Result<Lineage> {
        let inode = self.inode()?;
        match fs::read(self.root.join(LABEL)) {
            Ok(label) if label == label_for(inode).as_bytes() => Ok(Lineage::Original),
            Ok(_) => Ok(Lineage::Copy),
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            // `create` labels a folder before it accepts it.
            Err(_) if self.root.join(CHECKS).join(OPERATOR).try_exists()? => Ok(Lineage::Copy),
            Err(_) => Ok(Lineage::Unlabelled),
        }
    }

    /// Labels the folder `identity` if it has no label, and says whether it is the original.
    pub fn adopt(&self, identity: Identity) -> io::Result<bool> {
        let (inode, lineage) = (self.inode()?, self.lineage()?);
        identity.expect(self.identity()?)?;
        if lineage == Lineage::Unlabelled {
            self.label(inode)?;
        }
        Ok(lineage != Lineage::Copy)
    }

    /// Also shuts other users out of a store that was made readable to them.
    fn label(&self, inode: u64) -> io::Result<()> {
        for directory in ["v1", PHOTOS].map(|it| self.root.join(it)) {
            let mode = fs::metadata(&directory)?.mode();
            if mode & 0o007 != 0 {
                fs::set_permissions(directory, fs::Permissions::from_mode(mode & !0o007))?;
            }
        }
        self.write(LABEL, label_for(inode).as_bytes())
    }

    /// Removes the half-written files of dead processes.
    pub fn sweep(&self) -> io::Result<()> {
        self.make_incoming()?;
        sweep(&self.root.join(INCOMING))
    }

    /// A backup may have left out the directory, for being empty.
    pub fn make_incoming(&self) -> io::Result<()> {
        self.make_directory(&self.root.join(INCOMING))
    }

    /// Durably writes something other than a photo, in place of what is there.
    pub fn write(&self, key: &str, bytes: &[u8]) -> io::Result<()> {
        self.finish(self.new_file()?, key, bytes)
    }

    pub fn touch(&self, key: &str) -> io::Result<()> {
        let path = self.root.join(key);
        self.make_directory(path.parent().unwrap_or(&path))?;
        (File::options().append(true).create(true).mode(0o600)).open(&path)?;
        self.hand_over(&path)
    }

    /// Durably sets a file's time from the file system's own clock, which needs no space.
    /// Gives `false` if the time cannot be set, as on another user's file or a read-only mount.
    pub fn renew(&self, key: &str) -> io::Result<bool> {
        let now = Timespec {
            tv_sec: 0,
            tv_nsec: UTIME_NOW,
        };
        let times = Timestamps {
            last_access: now,
            last_modification: now,
        };
        let file = File::open(self.root.join(key))?;
        if futimens(&file, &times).is_err() {
            return Ok(false);
        }
        file.sync_all().map(|()| true)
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
        self.in_parent(key, |parent, name| parent.replace(&mut file, name))
    }

    pub fn begin(&self, key: String) -> io::Result<Draft> {
        let target = match File::open(self.root.join(&key)) {
            Ok(stored) if !is_in_doubt(&stored)? => Target::Stored(Comparison(stored)),
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => Target::New(self.new_file()?),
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
            let file = directory::new_file(&lane)?;
            file.as_file().lock()?;
            if file.path().try_exists()? {
                return self.hand_over(file.path()).map(|()| file);
            }
        }
    }

    /// Calls `write` with the directory that holds `key`, and the last part of `key`. The directories
    /// on the way are on the disk. Neither `v1` nor `v1/photos` is made, so a store that is gone stays gone.
    fn in_parent<T>(
        &self,
        key: &str,
        mut write: impl FnMut(&Directory, &str) -> io::Result<T>,
    ) -> io::Result<T> {
        let top = if key.starts_with(PHOTOS) {
            PHOTOS
        } else {
            "v1"
        };
        let parts = Vec::from_iter(key[top.len() + 1..].split('/'));
        let (name, parents) = parts.split_last().expect("a split gives a part");
        let top = Directory::open(&self.root.join(top))?;
        let mut attempt = |renew| {
            let mut parent = None;
            for part in parents {
                let child = parent.as_ref().unwrap_or(&top).child(part, renew)?;
                self.hand_over(&child.path)?;
                parent = Some(child);
            }
            write(parent.as_ref().unwrap_or(&top), name)
        };
        let mut outcome = attempt(true);
        for _ in 1..TRIES {
            match outcome {
                Err(error) if error.kind() == ErrorKind::NotFound => outcome = attempt(false),
                _ => break,
            }
        }
        // Release 0.2.0 marks no doubt, and may have died before it synced a directory that it made.
        outcome.and_then(|value| top.sync().map(|()| value))
    }
}

/// Gives a path of root's to the owner of `model`.
fn give(path: &Path, model: &Path) -> io::Result<()> {
    if geteuid().is_root() {
        let model = fs::metadata(model)?;
        if model.uid() != 0 && path.symlink_metadata()?.uid() == 0 {
            lchown(path, Some(model.uid()), Some(model.gid()))?;
        }
    }
    Ok(())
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
    pub fn commit(self) -> Result<Written, StoreError> {
        let (folder, key) = (&self.folder, &self.key);
        match self.target {
            Target::New(mut file) => {
                file.as_file().sync_all()?;
                let written = folder.in_parent(key, |to, name| publish(&mut file, to, name))?;
                written.ok_or(StoreError::Conflict)
            }
            Target::Stored(stored) => {
                stored.expect_end()?;
                folder.in_parent(key, |parent, _| parent.sync())?;
                Ok(Written::Earlier)
            }
        }
    }
}

/// Sees that `name` durably holds the file's bytes, and gives `None` if it holds others.
fn publish(
    file: &mut NamedTempFile,
    directory: &Directory,
    name: &str,
) -> io::Result<Option<Written>> {
    // This fails if a copy has taken the store's place, even one that has a file of this name.
    let ours = file.reopen()?;
    if directory.add(file, name)? {
        return Ok(Some(Written::Now));
    }
    let stored = directory.read(name)?;
    match Comparison(stored.try_clone()?).expect_file(ours) {
        Err(StoreError::Conflict) => return Ok(None),
        Err(StoreError::Io(error)) => return Err(error),
        Ok(()) if is_in_doubt(&stored)? => directory.replace(file, name)?,
        Ok(()) => directory.sync()?,
    }
    Ok(Some(Written::Earlier))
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

    fn expect_file(mut self, mut ours: File) -> Result<(), StoreError> {
        let mut piece = vec![0; 64 * 1024];
        while let length @ 1.. = ours.read(&mut piece)? {
            self.expect(&piece[..length])?;
        }
        self.expect_end()
    }

    fn expect_end(mut self) -> Result<(), StoreError> {
        (self.0.read(&mut [0])? == 0)
            .then_some(())
            .ok_or(StoreError::Conflict)
    }
}
