//! A store that is a folder. Every call here blocks.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, lchown};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use rustix::process::geteuid;
use tempfile::NamedTempFile;
use walkdir::WalkDir;

use crate::directory::Directory;
use crate::label::Written;
use crate::layout::{self, CONFLICTS, INCOMING, LABEL, LEDGER, MARKS, NAMED, PHOTOS};
use crate::shelf::Object;

/// Uploads are spread over this many directories, since writers in one directory wait for each other.
const LANES: u8 = 64;
/// Each other writer that finds a new directory in doubt can remove it once.
const TRIES: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct Folder {
    pub root: PathBuf,
}

const LEAST_DISK: u64 = 128 << 20;

impl Folder {
    pub fn new(root: &Path) -> io::Result<Self> {
        Ok(Self {
            root: std::path::absolute(root)?,
        })
    }

    /// Makes the directories that are missing, and shuts other users out of them all.
    pub fn create(&self) -> io::Result<()> {
        let named = self.root.join(NAMED);
        let missing = named.ancestors().position(Path::exists).unwrap_or(0);
        private().recursive(true).create(&named)?;
        // A volume that was made ready for the backends is theirs, whoever makes the store in it.
        if let Some(volume) = named.ancestors().nth(missing) {
            (named.ancestors().take(missing)).try_for_each(|it| give(it, volume))?;
        }
        self.expect_owner()?;
        for directory in ["v1", NAMED, "v2", PHOTOS, INCOMING].map(|it| self.root.join(it)) {
            self.make_directory(&directory)?;
            let mode = fs::metadata(&directory)?.mode();
            if mode & 0o007 != 0 {
                fs::set_permissions(&directory, fs::Permissions::from_mode(mode & !0o007))?;
            }
            sync(&directory)?;
        }
        named
            .ancestors()
            .take(missing.max(2) + 1)
            .try_for_each(sync)
    }

    /// SQLite gives its other files this one's owner and mode. Closing a file drops the process's locks
    /// on it, so one that exists is not opened.
    pub fn make_ledger_file(&self) -> io::Result<()> {
        let path = self.root.join(LEDGER);
        if !path.try_exists()? {
            self.expect_disk_for_ledger()?;
        }
        match (File::options().write(true).create_new(true).mode(0o600)).open(&path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => self.hand_over(&path)?,
        }
        sync(&self.root.join("v2"))
    }

    /// On a smaller disk the ballast is less than SQLite's log, so a deletion may find no room.
    pub fn expect_disk_for_ledger(&self) -> io::Result<()> {
        let space = rustix::fs::statvfs(&self.root)?;
        // Some file systems state no size.
        match space.f_blocks.saturating_mul(space.f_frsize) {
            bytes @ 1..LEAST_DISK => Err(io::Error::other(format!(
                "a folder's own ledger needs a disk of 128 MiB, and this has {} MiB: enlarge it, or name a database in courier.ledger",
                bytes >> 20
            ))),
            _ => Ok(()),
        }
    }

    /// What another user makes here is closed to the backends, so a tool must not write as one.
    pub fn expect_owner(&self) -> io::Result<()> {
        let (user, owner) = (geteuid(), fs::metadata(self.root.join(NAMED))?.uid());
        if user.is_root() || user.as_raw() == owner {
            return Ok(());
        }
        let remedy =
            format!("the store belongs to user {owner}: run this as that user, or as root");
        Err(io::Error::new(ErrorKind::PermissionDenied, remedy))
    }

    /// Gives the store's owner what root has made, here or in a run that was cut short.
    fn hand_over(&self, path: &Path) -> io::Result<()> {
        give(path, &self.root.join(NAMED))
    }

    /// Looks first, because making a directory locks its parent even if it is there already.
    fn make_directory(&self, path: &Path) -> io::Result<()> {
        match (!path.exists()).then(|| private().create(path)) {
            Some(Err(error)) if error.kind() != ErrorKind::AlreadyExists => Err(error),
            _ => self.hand_over(path),
        }
    }

    pub fn label(&self) -> io::Result<Option<(Bytes, Written)>> {
        let Some(mut file) = self.open(LABEL)? else {
            return Ok(None);
        };
        let mut text = Vec::new();
        file.read_to_end(&mut text)?;
        Ok(Some((text.into(), Written::of_file(&file.metadata()?))))
    }

    /// Fails if another folder has taken the place of the one with this label.
    pub fn expect(&self, label: Written) -> io::Result<()> {
        let found = Written::of_file(&fs::metadata(self.root.join(LABEL))?);
        let replaced = || io::Error::other("another store has taken this one's place");
        found.is(label).then_some(()).ok_or_else(replaced)
    }

    /// The size of the file system, or 0 if it tells none.
    pub fn capacity(&self) -> io::Result<u64> {
        let space = rustix::fs::statvfs(&self.root)?;
        Ok(space.f_blocks.saturating_mul(space.f_frsize))
    }

    /// Removes the half-written files of dead processes. A backup may have left their directory out.
    pub fn sweep(&self) -> io::Result<()> {
        for directory in [PHOTOS, INCOMING] {
            self.make_directory(&self.root.join(directory))?;
        }
        self.clear_abandoned()
    }

    /// Like [`sweep`](Self::sweep), but it needs no room.
    pub fn clear_abandoned(&self) -> io::Result<()> {
        let incoming = self.root.join(INCOMING);
        match incoming.try_exists()? {
            true => sweep(&incoming),
            false => Ok(()),
        }
    }

    /// Once this returns, `key` holds the pieces through a power loss. It never holds a part of them.
    pub fn write(&self, key: &str, pieces: &[Bytes]) -> io::Result<()> {
        let mut file = self.new_file()?;
        write_all(file.as_file(), pieces)?;
        file.as_file().sync_all()?;
        self.in_parent(key, |parent, name| parent.take(&mut file, name))
    }

    /// Writes in place, since nobody reads a mark before this has returned.
    pub fn write_mark(&self, key: &str, text: &[u8]) -> io::Result<()> {
        let (marks, path) = (self.root.join(MARKS), self.root.join(key));
        self.make_directory(&marks)?;
        let mut file = (File::options().write(true).create_new(true).mode(0o600)).open(&path)?;
        self.hand_over(&path)?;
        let written = file.write_all(text).and_then(|()| file.sync_all());
        (written.and_then(|()| marks.ancestors().take(2).try_for_each(sync)))
            .inspect_err(|_| _ = fs::remove_file(&path))
    }

    /// Durably gives the file at `key` the name `link` too. A file of that name is set aside if it has other bytes, or cannot be read.
    pub fn link(&self, key: &str, link: &str) -> io::Result<()> {
        let (file, named) = (self.root.join(key), self.root.join(link));
        // A copy of the folder may have made two files of one.
        if let Ok(other) = fs::metadata(&named)
            && other.ino() != fs::metadata(&file)?.ino()
            && fs::read(&named).ok() != Some(fs::read(&file)?)
        {
            let names = layout::below(NAMED, link).unwrap_or(link);
            let aside = format!("{CONFLICTS}/{names}/{}", layout::fresh_name());
            self.in_parent(&aside, |parent, name| parent.link(&named, name))?;
            self.delete(link)?;
        }
        // Whoever made a link that is there may have died before it synced that.
        self.in_parent(link, |parent, name| parent.link(&file, name))
    }

    /// Durably gives the file at `key` the name `other` in its place.
    pub fn move_to(&self, key: &str, other: &str) -> io::Result<()> {
        let file = self.root.join(key);
        self.in_parent(other, |parent, name| parent.link(&file, name))?;
        self.delete(key)
    }

    /// Removes `link` if it is only another name of the file at `key`.
    pub fn unlink(&self, key: &str, link: &str) -> io::Result<()> {
        match [key, link].map(|it| fs::metadata(self.root.join(it))) {
            [Ok(file), Ok(named)] if key != link && file.ino() == named.ino() => self.delete(link),
            _ => Ok(()),
        }
    }

    pub fn open(&self, key: &str) -> io::Result<Option<File>> {
        match File::open(self.root.join(key)) {
            Err(_) if is_absent(&self.root.join(key)) => Ok(None),
            opened => opened.map(Some),
        }
    }

    pub fn delete(&self, key: &str) -> io::Result<()> {
        match fs::remove_file(self.root.join(key)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            deleted => deleted,
        }
    }

    /// Every file below `parent`, in order. An error stands for files that may be missing, and the walk goes on.
    pub fn walk(&self, parent: &str) -> impl Iterator<Item = io::Result<Object>> + use<> {
        let (root, entries) = (self.root.clone(), WalkDir::new(self.root.join(parent)));
        let entries = entries.sort_by_file_name();
        (entries.follow_links(true).min_depth(1).into_iter()).filter_map(move |entry| {
            let (metadata, entry) = match entry.and_then(|entry| Ok((entry.metadata()?, entry))) {
                Ok(found) => found,
                Err(error) if error.path().is_some_and(is_absent) => return None,
                Err(error) => return Some(Err(error.into())),
            };
            let key = entry.path().strip_prefix(&root).expect("it is in the root");
            (!metadata.is_dir()).then(|| {
                Ok(Object {
                    key: key.to_string_lossy().into_owned(),
                    bytes: metadata.len(),
                    stored: metadata.modified()?,
                })
            })
        })
    }

    /// Until it is locked, a process that sweeps may take the file for a dead one's.
    fn new_file(&self) -> io::Result<NamedTempFile> {
        let lane = (self.root.join(INCOMING)).join(fastrand::u8(..LANES).to_string());
        self.make_directory(&lane)?;
        loop {
            let file = NamedTempFile::new_in(&lane)?;
            file.as_file().lock()?;
            if file.path().try_exists()? {
                return self.hand_over(file.path()).map(|()| file);
            }
        }
    }

    /// Calls `write` with the directory that holds `key`, and the last part of `key`. The directories
    /// on the way are on the disk. Those that `create` makes are not made, so a store that is gone stays gone.
    fn in_parent<T>(
        &self,
        key: &str,
        mut write: impl FnMut(&Directory, &str) -> io::Result<T>,
    ) -> io::Result<T> {
        let split = |top| Some((top, layout::below(top, key)?));
        let (top, rest) = ([PHOTOS, NAMED, "v1"].into_iter().find_map(split))
            .expect("every key is in a known area");
        let parts = Vec::from_iter(rest.split('/'));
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
        outcome
    }
}

/// One call lets the system use large pages of its cache.
fn write_all(mut file: &File, pieces: &[Bytes]) -> io::Result<()> {
    let pieces = pieces.iter().filter(|it| !it.is_empty());
    let mut rest = &mut Vec::from_iter(pieces.map(|it| IoSlice::new(it)))[..];
    while !rest.is_empty() {
        match file.write_vectored(rest)? {
            0 => return Err(ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut rest, written),
        }
    }
    Ok(())
}

/// A link that leads nowhere is not absent: its target may be on a disk that is not mounted.
fn is_absent(path: &Path) -> bool {
    for (height, ancestor) in path.ancestors().enumerate() {
        // Each is looked at once, since another writer may remove a directory that is in doubt.
        match ancestor.symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            found => return height > 0 && found.is_ok_and(|it| it.is_dir() || ancestor.is_dir()),
        }
    }
    false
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

fn private() -> DirBuilder {
    let mut builder = DirBuilder::new();
    builder.mode(0o700);
    builder
}

pub(crate) fn sync(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}
