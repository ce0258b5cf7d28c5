//! The library's one thread, and the way that Kotlin's and Swift's tasks reach it.

use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::LazyLock;
use std::task::Poll;
use std::thread;

use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;

use crate::HomingError;

pub(crate) static RUNTIME: LazyLock<Handle> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("the system can make an event queue");
    let handle = runtime.handle().clone();
    let thread = thread::Builder::new().name("homing".into());
    let started = thread.spawn(move || runtime.block_on(pending::<()>()));
    started.expect("the system can start a thread");
    handle
});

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
