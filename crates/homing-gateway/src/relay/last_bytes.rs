//! The bytes that came before a failure go ahead of its reset, as they would on one TCP connection.
//!
//! There too, a receiver loses what it has no room for. So each wait here ends once nothing is taken.

use std::time::Duration;

use homing::{Session, StreamId};
use tokio::time::{Instant, sleep};

use super::socket::{FIRST_CHECK, PROGRESS_CHECK, STALL, Socket};

/// How long a reset waits for a receiver that has no room.
const PATIENCE: Duration = Duration::from_secs(1);

/// What a wait sees at one look.
struct Look<T> {
    /// It changes as the receiver takes bytes.
    progress: T,
    is_empty: bool,
    patience: Duration,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Until {
    /// The receiver has all that was written, or has stalled.
    Taken,
    /// More may yet be written, so only a stall ends the wait.
    Stalled,
}

/// Requests may have arrived whole although their stream has not, and are owed as a whole stream is.
pub(super) async fn of_socket(socket: &Socket, has_requests: bool, until: Until) {
    let look = |still| {
        let progress = socket.progress().unwrap_or_default();
        Look {
            progress,
            is_empty: progress.1 == 0,
            patience: match has_requests && socket.keeps_unanswered(still) {
                true => STALL,
                false => PATIENCE,
            },
        }
    };
    Box::pin(wait(look, until)).await;
}

/// Bytes that wait for the network and not for room get longer, as when a phone has no coverage.
pub(super) async fn of_stream(session: &Session, id: StreamId, until: Until) {
    let look = |_| {
        session.with_connection(|it| Look {
            progress: it.watch_delivery(id),
            is_empty: it.unacknowledged(id) == 0,
            patience: if it.awaits_network(id) {
                STALL
            } else {
                PATIENCE
            },
        })
    };
    Box::pin(wait(look, until)).await;
}

async fn wait<T: PartialEq>(look: impl Fn(Duration) -> Look<T>, until: Until) {
    let (mut last, mut since, mut pause) = (None, Instant::now(), FIRST_CHECK);
    loop {
        let seen = look(since.elapsed());
        if last.as_ref() != Some(&seen.progress) {
            (last, since) = (Some(seen.progress), Instant::now());
        }
        if (seen.is_empty && until == Until::Taken) || since.elapsed() >= seen.patience {
            return;
        }
        sleep(pause).await;
        pause = PROGRESS_CHECK.min(pause * 2);
    }
}
