//! Names in a folder that are known to be on the disk. Every call here blocks.
//!
//! Linux reports a failed write to those that had the directory open, and then counts the block as
//! clean, so a later `fsync` succeeds and writes nothing. Two rules follow. A directory is opened
//! before a name is written into it. And a new directory is *in doubt*, which its sticky bit
//! says to every process, until a sync of its name has succeeded. Whoever finds one in doubt writes
//! its name anew.

use std::fs::{File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, Mode, OFlags};
use rustix::io::Errno;
use tempfile::NamedTempFile;

const IN_DOUBT: u32 = 0o1000;

#[derive(Debug)]
pub(crate) struct Directory {
    file: File,
    pub path: PathBuf,
}

fn is_in_doubt(directory: &File) -> io::Result<bool> {
    Ok(directory.metadata()?.mode() & IN_DOUBT != 0)
}

impl Directory {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self {
            file: File::open(path)?,
            path: path.to_owned(),
        })
    }

    fn read(&self, name: &str) -> io::Result<File> {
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

    /// Durably gives a synced file `name`, in place of what has it.
    pub fn take(&self, file: &mut NamedTempFile, name: &str) -> io::Result<()> {
        rustix::fs::renameat(CWD, file.path(), &self.file, name)?;
        file.disable_cleanup(true);
        self.sync()
    }

    /// Durably gives `file` one more name, unless that is taken.
    pub fn link(&self, file: &Path, name: &str) -> io::Result<()> {
        match rustix::fs::linkat(CWD, file, &self.file, name, AtFlags::empty()) {
            Err(Errno::EXIST) => {}
            linked => linked?,
        }
        self.sync()
    }

    fn sync(&self) -> io::Result<()> {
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
    use crate::folder::Folder;
    use crate::layout;

    thread_local!(static SYNCS_BEFORE_FAULT: Cell<i32> = const { Cell::new(-1) });

    pub fn fault() -> io::Result<()> {
        match SYNCS_BEFORE_FAULT.replace(SYNCS_BEFORE_FAULT.get() - 1) {
            0 => Err(Errno::IO.into()),
            _ => Ok(()),
        }
    }

    /// Each call has a handle of its own, as after a restart.
    fn store(root: &Path) -> io::Result<()> {
        Folder::new(root)?.write(
            &layout::fresh_key("ann", &"1".into(), 0, 0),
            &["porch".into()],
        )
    }

    #[test]
    fn a_directory_whose_sync_failed_is_made_anew_before_a_receipt_rests_on_it() {
        let root = tempfile::tempdir().unwrap();
        let (root, entry) = (root.path(), root.path().join("v2/photos/ann"));
        Folder::new(root).unwrap().create().unwrap();
        SYNCS_BEFORE_FAULT.set(0);
        store(root).unwrap_err();
        let doubted = File::open(&entry).unwrap();
        store(root).unwrap();
        assert_eq!(doubted.metadata().unwrap().nlink(), 0);

        let confirmed = entry.metadata().unwrap().ino();
        store(root).unwrap();
        assert_eq!(entry.metadata().unwrap().ino(), confirmed);
        SYNCS_BEFORE_FAULT.set(0);
        store(root).unwrap_err();
    }

    #[test]
    fn a_link_that_is_there_already_is_synced_again() {
        let root = tempfile::tempdir().unwrap();
        let (folder, key) = (
            Folder::new(root.path()).unwrap(),
            layout::fresh_key("ann", &"1".into(), 0, 0),
        );
        folder.create().unwrap();
        folder.write(&key, &[]).unwrap();
        folder.link(&key, "v1/photos/ann/1").unwrap();
        SYNCS_BEFORE_FAULT.set(0);
        folder.link(&key, "v1/photos/ann/1").unwrap_err();
    }

    #[test]
    fn writers_that_race_to_make_a_drivers_directory_all_succeed() {
        for _ in 0..20 {
            let root = tempfile::tempdir().unwrap();
            let (root, start) = (root.path(), &std::sync::Barrier::new(16));
            Folder::new(root).unwrap().create().unwrap();
            std::thread::scope(|threads| {
                for _ in 0..16 {
                    threads.spawn(move || {
                        start.wait();
                        store(root).unwrap();
                    });
                }
            });
            assert_eq!(root.join("v2/photos/ann").read_dir().unwrap().count(), 16);
        }
    }
}
