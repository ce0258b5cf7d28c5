//! Files that are whole or absent, and secrets that only their owner can read.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use homing_host::replace_file;
use nix::errno::Errno;
use nix::unistd::{AccessFlags, access};
use zeroize::Zeroizing;

#[derive(Clone, Copy)]
pub enum Readers {
    Owner = 0o600,
    Anyone = 0o644,
}

pub fn write(path: &Path, contents: impl AsRef<[u8]>, readers: Readers) -> Result<()> {
    let allow = |file: &File| file.set_permissions(Permissions::from_mode(readers as u32));
    replace_file(path, contents.as_ref(), allow)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Keeps the file's owner, group and mode, and any link to it: a node must still be able to read
/// what an operator has changed under `sudo`.
pub fn rewrite(path: &Path, contents: impl AsRef<[u8]>) -> Result<()> {
    let rewrite = || {
        let old = fs::metadata(path)?;
        replace_file(&fs::canonicalize(path)?, contents.as_ref(), |file| {
            fchown(file, Some(old.uid()), Some(old.gid()))?;
            file.set_permissions(old.permissions())
        })
    };
    rewrite().with_context(|| format!("cannot rewrite {} with its owner kept", path.display()))
}

/// Any other refusal to write may be this user's alone.
pub fn is_mounted_read_only(path: &Path) -> bool {
    access(path, AccessFlags::W_OK) == Err(Errno::EROFS)
}

/// Without the byte order mark that some editors put first.
pub fn unmarked(file: &[u8]) -> &[u8] {
    file.strip_prefix("\u{feff}".as_bytes()).unwrap_or(file)
}

pub fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Group access is allowed, since that is how systemd and Kubernetes hand a service its secrets.
pub fn read_secret(path: &Path) -> Result<Zeroizing<Vec<u8>>> {
    let contents = Zeroizing::new(read(path)?);
    let mode = fs::metadata(path)?.permissions().mode() & 0o777;
    let path = path.display();
    ensure!(
        mode & 0o007 == 0,
        "{path} is open to every user (mode {mode:o}): run `chmod 600 {path}`"
    );
    Ok(contents)
}
