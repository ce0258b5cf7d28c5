//! The moments at which a busy dispatch thread does all that can wait.
//!
//! To wake it costs as much as ten updates do, so whatever is gathered is due at the same moments.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::Instant;

pub const BEAT: Duration = Duration::from_millis(20);

/// The first beat after this time.
pub fn after(time: Instant) -> Instant {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    let past_ns = time.duration_since(*FIRST).as_nanos() % BEAT.as_nanos();
    time + BEAT - Duration::from_nanos(past_ns as u64)
}
