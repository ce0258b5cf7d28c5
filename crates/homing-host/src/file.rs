//! Files that are whole or absent, whenever the power fails.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

/// Replaces the file in one step. Only its writer can read it until `allow` has run.
pub fn replace_file(
    path: &Path,
    contents: &[u8],
    allow: impl FnOnce(&File) -> io::Result<()>,
) -> io::Result<()> {
    let folder = path.with_file_name(".");
    let mut file = tempfile::NamedTempFile::new_in(&folder)?;
    file.write_all(contents)?;
    allow(file.as_file())?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(folder)?.sync_all()
}

/// A node can learn its state again from other nodes, so a failure is only logged.
pub fn read_state(path: &Path) -> Option<Vec<u8>> {
    let stored = fs::read(path).inspect_err(|error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(path = %path.display(), %error, "cannot read the state file");
        }
    });
    stored.ok()
}

/// A failure is only logged, as in [`read_state`].
pub fn write_state(path: &Path, contents: &[u8]) {
    if let Err(error) = replace_file(path, contents, |_| Ok(())) {
        tracing::warn!(path = %path.display(), %error, "cannot write the state file");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_fails_leaves_the_old_file_and_nothing_else() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("node.state");
        assert_eq!(read_state(&path), None);
        write_state(&path, b"old");
        replace_file(&path, b"new", |_| Err(io::ErrorKind::Other.into())).unwrap_err();
        assert_eq!(read_state(&path).unwrap(), b"old");
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }
}
