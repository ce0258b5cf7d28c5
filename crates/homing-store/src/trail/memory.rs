//! The steps that a backend remembers across restarts, in its state directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use crate::threads::blocking;
use crate::trail::step::Step;

/// The file in a backend's state directory that holds its own last step.
pub(crate) const NOTE_FILE: &str = "photo-store";
/// Holds a step that it heard of from another backend.
pub(crate) const HEARD_FILE: &str = "photo-store-heard";

/// A file that holds `TRAIL NUMBER LOCATION`.
#[derive(Debug, Default)]
pub(crate) struct Memory {
    file: Option<PathBuf>,
    /// The length of what this process last saved there.
    len: Option<usize>,
    has_warned: bool,
}

impl Memory {
    /// Also gives the step that the file holds, and where the store was then. A file that is
    /// missing or damaged holds none, but one that cannot be read is an error.
    pub async fn open(
        dir: Option<&Path>,
        name: &str,
    ) -> io::Result<(Self, Option<(Step, String)>)> {
        let file = dir.map(|dir| dir.join(name));
        let path = file.clone().unwrap_or_default();
        let bytes = blocking(move || match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            Err(error) => Err(io::Error::other(format!("{}: {error}", path.display()))),
            read => read,
        });
        let memory = Self {
            file,
            ..Self::default()
        };
        Ok((memory, parse(&bytes.await?)))
    }

    /// Once this returns, the step outlives the process. The first one of a process also outlives
    /// a power loss, and so does the latest at each call that is `durable`.
    pub async fn keep(&mut self, step: &Step, location: &str, durable: bool) {
        let Some(file) = self.file.clone() else {
            return;
        };
        let text = format!("{} {} {location}", step.trail, step.number);
        let (len, fits) = (text.len(), self.len.take() == Some(text.len()));
        let kept = blocking(move || {
            if !fits {
                return save(&file, &text);
            }
            // All that differs lies in the first sector, which a disk writes whole.
            let file = File::options().write(true).open(file)?;
            file.write_all_at(text.as_bytes(), 0)?;
            if durable { file.sync_data() } else { Ok(()) }
        });
        match kept.await {
            Ok(()) => (self.len, self.has_warned) = (Some(len), false),
            Err(error) if !std::mem::replace(&mut self.has_warned, true) => {
                tracing::warn!(%error, "cannot note which photo store is in use");
            }
            Err(_) => {}
        }
    }
}

fn parse(bytes: &[u8]) -> Option<(Step, String)> {
    let (trail, rest) = str::from_utf8(bytes).ok()?.split_once(' ')?;
    let (number, location) = rest.split_once(' ')?;
    let step = Step {
        number: number.parse().ok()?,
        trail: hex::encode(<[u8; 12] as hex::FromHex>::from_hex(trail).ok()?),
    };
    Some((step, location.into()))
}

fn save(file: &Path, text: &str) -> io::Result<()> {
    let dir = file.parent().unwrap_or(file);
    let mut draft = NamedTempFile::new_in(dir)?;
    draft.write_all(text.as_bytes())?;
    draft.as_file().sync_all()?;
    draft.persist(file)?;
    File::open(dir)?.sync_all()
}
