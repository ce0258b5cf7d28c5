//! Answers a hello whose token the keys at hand cannot judge.
//!
//! A good token is never called bad, so such a phone is told to come again. It is first asked for a
//! fresh token, since the one that it has may well be dead.

use std::future::{pending, poll_fn};
use std::sync::Arc;
use std::time::Duration;

use homing::quic::Event;

use super::Shared;
use super::line::Line;
use crate::{Fault, token};

/// The fetch that is under way, the pause after it and the next may each take 5 s.
pub(super) const FETCH_PATIENCE: Duration = Duration::from_secs(15);
/// The request for a fresh token has this long to arrive, since a close would drop it.
const LAST_WORDS: Duration = Duration::from_secs(1);

/// Closes a session whose token no valid key at hand fits, though another key may.
pub(super) async fn refuse(shared: Arc<Shared>, line: Arc<Line>, token: Box<str>) {
    (line.session).with_connection(|it| it.set_application_bytes(token.len()));
    let verdict = judge(&shared, &line, &token).await;
    if verdict.is_none() {
        line.act(|protocol, session, _| protocol.ask_for_token(session));
        within(&line, LAST_WORDS, pending::<()>()).await;
    }
    line.refuse(verdict.unwrap_or(Fault::Busy));
}

/// Gives `None` if the backend cannot tell whether the token is good.
async fn judge(shared: &Shared, line: &Line, token: &str) -> Option<Fault> {
    let jwt = shared.config.load().jwt.clone();
    let jwt = jwt.filter(|it| it.has_keys() && token::claim(token).is_none())?;
    let fetched = jwt.prove_after_fetch(token, shared.time.unix_us() / 1_000_000);
    match within(line, FETCH_PATIENCE, fetched).await? {
        Ok(()) => Some(Fault::Busy),
        Err(Fault::Busy) => None,
        Err(fault) => Some(fault),
    }
}

/// Gives `None` once the time is up or the session has ended.
async fn within<T>(line: &Line, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    line.session.set_alarm(limit);
    let end = async {
        while line.session.close_reason().is_none()
            && poll_fn(|cx| line.session.poll_event(cx)).await != Event::Alarm
        {}
    };
    tokio::select! {
        biased;
        outcome = work => Some(outcome),
        () = end => None,
    }
}
