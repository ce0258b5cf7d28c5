//! The threads that talk to stores, so that hashing, HTTP and disks never hold up a packet.

use std::io;
use std::sync::LazyLock;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

/// A store that hangs holds up a stop for no longer than this. A sweep does what is left.
const CHORES_LIMIT: Duration = Duration::from_secs(3);

/// Each chore holds a receiver.
static CHORES: LazyLock<watch::Sender<()>> = LazyLock::new(watch::Sender::default);

pub(crate) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    Builder::new_multi_thread()
        .worker_threads(cores.div_ceil(2).min(4))
        .thread_name("store")
        .enable_all()
        .build()
        .expect("the system can start threads")
});

/// Runs `work` to its end, even if the caller stops waiting.
pub(crate) async fn detached<T, E>(
    work: impl Future<Output = Result<T, E>> + Send + 'static,
) -> Result<T, E>
where
    T: Send + 'static,
    E: From<io::Error> + Send + 'static,
{
    RUNTIME.spawn(work).await.map_err(io::Error::from)?
}

/// Runs calls that may wait for a disk.
pub(crate) async fn blocking<T, E>(
    work: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> Result<T, E>
where
    T: Send + 'static,
    E: From<io::Error> + Send + 'static,
{
    RUNTIME
        .spawn_blocking(work)
        .await
        .map_err(io::Error::from)?
}

/// Runs work that no answer waits for, but a process's stop does.
pub(crate) fn chore(work: impl Future + Send + 'static) {
    let unfinished = CHORES.subscribe();
    RUNTIME.spawn(async move {
        work.await;
        drop(unfinished);
    });
}

/// Waits a little for the deletion of ended uploads' pieces. Call it before the process exits.
pub async fn finish_chores() {
    _ = tokio::time::timeout(CHORES_LIMIT, CHORES.closed()).await;
}
