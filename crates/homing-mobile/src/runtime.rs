//! The library's one thread, and the way that Kotlin's and Swift's tasks reach it.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{LazyLock, OnceLock, mpsc};
use std::task::Poll;
use std::time::Duration;
use std::{process, thread};

use tokio::runtime::{Builder, Handle};
use tokio::sync::SetOnce;
use tokio::task::JoinSet;

use crate::HomingError;

/// A disk may hang.
const LONGEST_STOP: Duration = Duration::from_secs(10);

/// Ends the thread, which then answers here.
static STOP: SetOnce<mpsc::Sender<()>> = SetOnce::const_new();

/// The process that has the thread. A child that it forks has none.
static OWNER: OnceLock<u32> = OnceLock::new();

pub(crate) static RUNTIME: LazyLock<Handle> = LazyLock::new(|| {
    OWNER.get_or_init(process::id);
    let runtime = Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("the system can make an event queue");
    let handle = runtime.handle().clone();
    let thread = thread::Builder::new().name("homing".into());
    let started = thread.spawn(move || {
        let stopped = runtime.block_on(STOP.wait());
        // This waits for the threads that write files.
        drop(runtime);
        stopped.send(())
    });
    started.expect("the system can start a thread");
    handle
});

/// Stops the library's threads for good. Python's module calls this as the program ends, because
/// Python then kills any thread that calls back into it, which aborts the process.
#[unsafe(no_mangle)]
extern "C" fn homing_stop_threads() {
    LazyLock::force(&RUNTIME);
    let (stopped, has_stopped) = mpsc::channel();
    if OWNER.get() == Some(&process::id()) && STOP.set(stopped).is_ok() {
        _ = has_stopped.recv_timeout(LONGEST_STOP);
    }
}

/// Polls `future` on the caller's thread, so that a call that is cancelled goes no further.
/// The first poll leaves it alone, because Kotlin makes that one even for a coroutine that
/// is cancelled already, and discards the outcome.
pub(crate) async fn in_place<T>(future: impl Future<Output = T>) -> T {
    let (mut future, mut is_first) = (pin!(future), true);
    poll_fn(|cx| {
        if std::mem::take(&mut is_first) {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        let _entered = RUNTIME.enter();
        future.as_mut().poll(cx)
    })
    .await
}

/// Runs `future` on the library's thread until the call is cancelled. This is for what waits on a
/// client's events: they wake their readers under its lock, and Kotlin may resume a caller at once.
pub(crate) async fn apart<T: Send + 'static>(
    future: impl Future<Output = Result<T, HomingError>> + Send + 'static,
) -> Result<T, HomingError> {
    let mut task = JoinSet::new();
    task.spawn_on(future, &RUNTIME);
    let outcome = task.join_next().await.and_then(Result::ok);
    outcome.unwrap_or(Err(HomingError::ShutDown))
}
