//! Names in a folder that are known to be on the disk. Every call here blocks.
//!
//! Linux reports a failed write to those that had the directory open, and then counts the block as
//! clean, so a later `fsync` succeeds and writes nothing. Two rules follow. A directory is opened
//! before a name is written into it. And a new file or directory is *in doubt*, which its sticky bit
//! says to every process, until a sync of its name has succeeded. Whoever finds one in doubt writes
//! its name anew.

use std::fs::{File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags, RenameFlags};
use rustix::io::Errno;
use tempfile::NamedTempFile;

const IN_DOUBT: u32 = 0o1000;

#[derive(Debug)]
pub(crate) struct Directory {
    file: File,
    pub path: PathBuf,
}

/// A file for [`Directory::add`] or [`Directory::replace`], which only its owner can read.
pub(crate) fn new_file(directory: &Path) -> io::Result<NamedTempFile> {
    let permissions = Permissions::from_mode(0o600 | IN_DOUBT);
    (tempfile::Builder::new().permissions(permissions)).tempfile_in(directory)
}

pub(crate) fn is_in_doubt(file: &File) -> io::Result<bool> {
    Ok(file.metadata()?.mode() & IN_DOUBT != 0)
}

impl Directory {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self {
            file: File::open(path)?,
            path: path.to_owned(),
        })
    }

    pub fn read(&self, name: &str) -> io::Result<File> {
        let flags = OFlags::RDONLY | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.file, name, flags, Mode::empty())?.into())
    }

    /// A directory in this one, made if need be, whose name is on the disk.
    ///
    /// With `renew`, one that is in doubt is removed and made again. Nothing is put in such a
    /// directory, but another writer may be about to, and then fails with `NotFound`. That one
    /// calls again without `renew`, since the name is newer than its own opening of this directory.
    pub fn child(&self, name: &str, renew: bool) -> io::Result<Self> {
        let path = self.path.join(name);
        match self.read(name) {
            Ok(file) if !is_in_doubt(&file)? => return Ok(Self { file, path }),
            Ok(_) if renew => match rustix::fs::unlinkat(&self.file, name, AtFlags::REMOVEDIR) {
                Err(Errno::NOTEMPTY | Errno::EXIST | Errno::NOENT) => {}
                removed => removed?,
            },
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        match rustix::fs::mkdirat(&self.file, name, Mode::from_raw_mode(0o700 | IN_DOUBT)) {
            Err(Errno::EXIST) => {}
            made => made?,
        }
        let file = self.read(name)?;
        file.sync_all()?;
        self.confirm(&file)?;
        Ok(Self { file, path })
    }

    /// Durably gives a synced file `name`, unless that is taken. It says whether it did.
    pub fn add(&self, file: &mut NamedTempFile, name: &str) -> io::Result<bool> {
        let (from, flags) = (file.path(), RenameFlags::NOREPLACE);
        let added = match rustix::fs::renameat_with(CWD, from, &self.file, name, flags) {
            // NFS knows no such flag.
            Err(Errno::INVAL) => rustix::fs::linkat(CWD, from, &self.file, name, AtFlags::empty()),
            renamed => renamed.inspect(|()| file.disable_cleanup(true)),
        };
        if added == Err(Errno::EXIST) {
            return Ok(false);
        }
        added?;
        self.confirm(file.as_file()).map(|()| true)
    }

    /// Durably gives a synced file `name`, in place of what has it.
    pub fn replace(&self, file: &mut NamedTempFile, name: &str) -> io::Result<()> {
        rustix::fs::renameat(CWD, file.path(), &self.file, name)?;
        file.disable_cleanup(true);
        self.confirm(file.as_file())
    }

    pub fn sync(&self) -> io::Result<()> {
        #[cfg(test)]
        tests::fault()?;
        self.file.sync_all()
    }

    /// The mode need not reach the disk. If it does not, the name is only written once more.
    fn confirm(&self, entry: &File) -> io::Result<()> {
        self.sync()?;
        match entry.metadata()?.mode() {
            mode if mode & IN_DOUBT == 0 => Ok(()),
            mode => entry.set_permissions(Permissions::from_mode(mode & !IN_DOUBT)),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::StoreError;
    use crate::folder::Folder;

    thread_local!(static SYNCS_BEFORE_FAULT: Cell<i32> = const { Cell::new(-1) });

    pub fn fault() -> io::Result<()> {
        match SYNCS_BEFORE_FAULT.replace(SYNCS_BEFORE_FAULT.get() - 1) {
            0 => Err(Errno::IO.into()),
            _ => Ok(()),
        }
    }

    /// Each call has a handle of its own, as after a restart.
    fn store(root: &Path, delivery: &str, photo: &[u8]) -> Result<(), StoreError> {
        let mut draft = Folder::new(root)?.begin(crate::key("ann", delivery))?;
        draft.write(photo)?;
        draft.commit().map(drop)
    }

    #[test]
    fn a_name_whose_sync_failed_is_written_anew_before_a_receipt_rests_on_it() {
        for (syncs, entry) in [(0, "v1/photos/ann"), (1, "v1/photos/ann/1")] {
            let root = tempfile::tempdir().unwrap();
            let (root, entry) = (root.path(), root.path().join(entry));
            Folder::new(root).unwrap().create().unwrap();
            SYNCS_BEFORE_FAULT.set(syncs);
            store(root, "1", b"porch").unwrap_err();
            let doubted = File::open(&entry).unwrap();
            store(root, "1", b"porch").unwrap();
            assert_eq!(doubted.metadata().unwrap().nlink(), 0, "{entry:?}");

            let confirmed = entry.metadata().unwrap().ino();
            store(root, "1", b"porch").unwrap();
            assert_eq!(entry.metadata().unwrap().ino(), confirmed);
            assert!(matches!(
                store(root, "1", b"shed"),
                Err(StoreError::Conflict)
            ));
        }
    }

    #[test]
    fn a_photo_in_doubt_is_not_replaced_by_another() {
        let root = tempfile::tempdir().unwrap();
        Folder::new(root.path()).unwrap().create().unwrap();
        SYNCS_BEFORE_FAULT.set(1);
        store(root.path(), "1", b"porch").unwrap_err();
        let other = store(root.path(), "1", b"shed");
        assert!(matches!(other, Err(StoreError::Conflict)));
    }

    #[test]
    fn writers_that_race_to_make_a_drivers_directory_all_succeed() {
        for _ in 0..20 {
            let root = tempfile::tempdir().unwrap();
            let (root, start) = (root.path(), &std::sync::Barrier::new(16));
            Folder::new(root).unwrap().create().unwrap();
            std::thread::scope(|threads| {
                for writer in 0..16 {
                    threads.spawn(move || {
                        start.wait();
                        store(root, &(writer % 8).to_string(), b"porch").unwrap();
                    });
                }
            });
            assert_eq!(root.join("v1/photos/ann").read_dir().unwrap().count(), 8);
        }
    }
}
