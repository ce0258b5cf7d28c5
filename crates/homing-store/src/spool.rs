//! The first part of a slow or large photo, kept in a file with no name.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;

/// Linux reports a failed write-back only to `fsync`, and then reads zeros. A checksum finds that
/// with no wait for the disk, and also finds a disk that returns the wrong bytes.
#[derive(Debug)]
pub(crate) struct Spool {
    file: Arc<File>,
    /// Where the file is, unless that is `$TMPDIR`.
    directory: Option<PathBuf>,
    written: crc32fast::Hasher,
    pub bytes: u64,
}

impl Spool {
    pub fn new(directory: Option<PathBuf>) -> io::Result<Self> {
        let file = tempfile::tempfile_in(directory.clone().unwrap_or_else(std::env::temp_dir));
        Ok(Self {
            file: file.map_err(|error| blame(&directory, error))?.into(),
            directory,
            written: crc32fast::Hasher::new(),
            bytes: 0,
        })
    }

    /// If it fails, none of the pieces counts.
    pub fn write(&mut self, pieces: &[impl AsRef<[u8]>]) -> io::Result<()> {
        let written = (pieces.iter()).try_for_each(|it| self.file.write_all(it.as_ref()));
        written.map_err(|error| blame(&self.directory, error))?;
        for piece in pieces {
            self.written.update(piece.as_ref());
            self.bytes += piece.as_ref().len() as u64;
        }
        Ok(())
    }

    pub fn reader(&self) -> SpoolReader {
        SpoolReader(self.file.clone())
    }

    /// Gives exactly what was written, or an error.
    pub fn read(self) -> io::Result<Bytes> {
        let bytes = self.reader().read(0, self.bytes);
        let bytes = bytes.map_err(|error| blame(&self.directory, error))?;
        self.expect(crc32fast::hash(&bytes)).map(|()| bytes)
    }

    /// Fails unless what was written has this CRC-32.
    pub fn expect(self, checksum: u32) -> io::Result<()> {
        if checksum != self.written.finalize() {
            let fault = io::Error::other("the disk gave back other bytes");
            return Err(blame(&self.directory, fault));
        }
        Ok(())
    }
}

/// Reads parts of a spool that is still growing, and checks nothing.
#[derive(Clone)]
pub(crate) struct SpoolReader(Arc<File>);

impl SpoolReader {
    pub fn read(&self, start: u64, length: u64) -> io::Result<Bytes> {
        let mut bytes = vec![0; length as usize];
        self.0.read_exact_at(&mut bytes, start)?;
        Ok(bytes.into())
    }
}

/// A full or missing `$TMPDIR` is no full or missing store.
fn blame(directory: &Option<PathBuf>, error: io::Error) -> io::Error {
    if directory.is_some() {
        return error;
    }
    let place = std::env::temp_dir();
    let remedy = "free or mend that disk, or set $TMPDIR";
    io::Error::other(format!(
        "cannot keep a photo in {}: {error}; {remedy}",
        place.display()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_spool_gives_back_what_was_written_or_nothing() {
        let photo = Vec::from_iter((0..100_000).map(|it| (it % 251 + 1) as u8));
        let read_after = |fault: fn(&File) -> io::Result<()>| {
            let mut spool = Spool::new(None).unwrap();
            photo.chunks(30_000).try_for_each(|it| spool.write(&[it]))?;
            fault(&spool.file).unwrap();
            spool.read()
        };
        assert!(read_after(|_| Ok(())).unwrap() == photo);
        read_after(|file| file.write_all_at(&[0; 4096], 8192)).unwrap_err();
        read_after(|file| file.set_len(90_000)).unwrap_err();
    }
}
