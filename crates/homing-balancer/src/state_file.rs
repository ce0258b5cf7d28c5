//! The state file, written on a thread of its own so that a slow disk delays no heartbeat.

use std::path::{Path, PathBuf};

use std::sync::mpsc::{self, Sender};
use std::thread::{self, JoinHandle};
use std::{fs, iter};

use homing_host::{read_state, replace_file};

use tempfile::NamedTempFile;

use crate::Error;

const NAME: &str = "balancer.state";

pub(crate) struct StateFile {
    versions: Sender<Vec<u8>>,

    writer: JoinHandle<()>,
}

/// Whether the file exists, in a folder that this process may change.
pub(crate) fn is_removable(file: &Path) -> bool {
    file.exists() && NamedTempFile::new_in(file.with_file_name(".")).is_ok()
}

impl StateFile {
    /// Also returns the contents, if there is a file that can be read. The first write removes `outdated`.
    pub fn open(
        dir: &Path,
        mut outdated: Option<PathBuf>,
    ) -> Result<(Self, Option<Vec<u8>>), Error> {
        let writable = fs::create_dir_all(dir).and_then(|()| NamedTempFile::new_in(dir));
        writable.map_err(|cause| Error::State {
            path: dir.into(),
            cause,
        })?;
        let path = dir.join(NAME);
        let stored = read_state(&path);

        let (versions, queue) = mpsc::channel::<Vec<u8>>();
        let writer = thread::Builder::new().name("state".into()).spawn(move || {
            let mut has_failed = false;
            while let Some(newest) = queue
                .recv()
                .ok()
                .and_then(|first| iter::once(first).chain(queue.try_iter()).last())
            {
                let outcome = replace_file(&path, &newest, |_| Ok(()));
                if let (Err(error), false) = (&outcome, has_failed) {
                    tracing::warn!(path = %path.display(), %error, "cannot write the state file");
                }
                has_failed = outcome.is_err();

                // Another balancer may have removed it already.
                let _ = outdated.take().map(fs::remove_file);
            }
        })?;
        Ok((Self { versions, writer }, stored))
    }

    pub fn write(&self, contents: Vec<u8>) {
        // Every node can do without its state, so losing the writer stops nothing.
        let _ = self.versions.send(contents);
    }

    /// Waits for the last write.
    pub fn close(self) {
        drop(self.versions);
        let _ = self.writer.join();
    }
}
