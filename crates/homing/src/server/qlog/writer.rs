//! The thread that writes traces, so that a slow disk holds up no worker.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, OnceLock, mpsc};

const MAX_QUEUED_BYTES: usize = 16 << 20;

static QUEUED_BYTES: AtomicUsize = AtomicUsize::new(0);
static QUEUE: LazyLock<mpsc::Sender<(Arc<TraceFile>, String)>> = LazyLock::new(|| {
    let (queue, records) = mpsc::channel::<(Arc<TraceFile>, String)>();
    let write = move || {
        for (file, record) in records {
            file.write_now(&record);
            QUEUED_BYTES.fetch_sub(record.len(), Ordering::Relaxed);
        }
    };
    // Without the thread the queue is closed, and takes no record.
    _ = std::thread::Builder::new().name("qlog".into()).spawn(write);
    queue
});

pub(super) struct TraceFile {
    path: PathBuf,
    file: OnceLock<std::io::Result<File>>,
    failed: OnceLock<()>,
}

impl TraceFile {
    /// The file is made for the first record.
    pub fn new(path: &Path) -> Arc<Self> {
        Arc::new(Self {
            path: path.into(),
            file: OnceLock::new(),
            failed: OnceLock::new(),
        })
    }

    /// False if the disk has failed or is too far behind. The trace must then end, so that it has no hole.
    pub fn queue(self: &Arc<Self>, record: String) -> bool {
        let add = |queued| Some(queued + record.len()).filter(|it| *it <= MAX_QUEUED_BYTES);
        let has_room =
            || (QUEUED_BYTES.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add)).is_ok();
        let is_queued =
            self.failed.get().is_none() && has_room() && QUEUE.send((self.clone(), record)).is_ok();
        if !is_queued {
            tracing::warn!(file = %self.path.display(), "a qlog ends early, since its disk is slow or has failed");
        }
        is_queued
    }

    fn write_now(&self, record: &str) {
        let written = match self.file.get_or_init(|| File::create(&self.path)).as_ref() {
            _ if self.failed.get().is_some() => return,
            Ok(mut file) => file
                .write_all(record.as_bytes())
                .map_err(|it| it.to_string()),
            Err(error) => Err(error.to_string()),
        };
        if let Err(error) = written {
            tracing::warn!(file = %self.path.display(), error, "cannot write a qlog");
            _ = self.failed.set(());
        }
    }
}
