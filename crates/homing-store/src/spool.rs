//! The first part of a bucket's photo, kept in a local file with no name.

use std::fs::File;
use std::io::{self, Read, Seek, Write};

use bytes::Bytes;

/// Linux reports a failed write-back only to `fsync`, and then reads zeros. A checksum finds that
/// with no wait for the disk, and also finds a disk that returns the wrong bytes.
#[derive(Debug)]
pub(crate) struct Spool {
    file: File,
    written: crc32fast::Hasher,
    pub bytes: u64,
}

impl Spool {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            file: tempfile::tempfile().map_err(local)?,
            written: crc32fast::Hasher::new(),
            bytes: 0,
        })
    }

    pub fn write(&mut self, piece: &[u8]) -> io::Result<()> {
        self.written.update(piece);
        self.bytes += piece.len() as u64;
        self.file.write_all(piece).map_err(local)
    }

    /// Gives exactly what was written, or an error.
    pub fn read(mut self) -> io::Result<Bytes> {
        let mut bytes = Vec::new();
        self.file.rewind()?;
        self.file.read_to_end(&mut bytes).map_err(local)?;
        if (bytes.len() as u64, crc32fast::hash(&bytes)) != (self.bytes, self.written.finalize()) {
            let fault = "the photo was damaged in $TMPDIR: check that disk";
            return Err(io::Error::new(io::ErrorKind::InvalidData, fault));
        }
        Ok(bytes.into())
    }
}

/// A full or missing `$TMPDIR` is no full or missing store.
fn local(error: io::Error) -> io::Error {
    let place = std::env::temp_dir();
    let remedy = "free or mend that disk, or set $TMPDIR";
    io::Error::other(format!(
        "cannot keep a photo in {}: {error}; {remedy}",
        place.display()
    ))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_spool_gives_back_what_was_written_or_nothing() {
        let photo = Vec::from_iter((0..100_000).map(|it| (it % 251 + 1) as u8));
        let read_after = |fault: fn(&File) -> io::Result<()>| {
            let mut spool = Spool::new().unwrap();
            photo.chunks(30_000).try_for_each(|it| spool.write(it))?;
            fault(&spool.file).unwrap();
            spool.read()
        };
        assert!(read_after(|_| Ok(())).unwrap() == photo);
        read_after(|file| file.write_all_at(&[0; 4096], 8192)).unwrap_err();
        read_after(|file| file.set_len(90_000)).unwrap_err();
    }
}
