//! What an HTTP connection does while its backend drains: see `journal/a-deploy-fails-no-request.md`.

use std::convert::Infallible;
use std::time::Duration;

use homing::quic::Connection;
use homing::{Session, StreamId};
use tokio::time::{sleep, timeout};

use super::Requests;

const CHECK: Duration = Duration::from_millis(250);
/// An answer that has begun gets this long to arrive, and more only as a download that advances.
const ANSWER_TIME: Duration = Duration::from_secs(10);
/// One that has not grown for this long is whole, or else a long stream.
const PAUSE: Duration = Duration::from_secs(1);

/// The drain spares a session while one of these lives.
pub(crate) struct AnswerOwed<'a>(&'a Session);

impl<'a> AnswerOwed<'a> {
    pub fn new(session: &'a Session) -> Self {
        session.with_connection(|it| it.set_answer_owed(true));
        Self(session)
    }
}

impl Drop for AnswerOwed<'_> {
    fn drop(&mut self) {
        self.0.with_connection(|it| it.set_answer_owed(false));
    }
}

/// Sends the client away, and keeps its session open for each request that it still makes here.
pub(super) async fn see_out(requests: &Requests, session: &Session, id: StreamId) -> Infallible {
    requests.send_away();
    // An answer that has named its length is no endless stream, but only its service may hold it up.
    let has_room =
        |it: &mut Connection| it.watch_delivery(id).is_some() && it.write_room(id).is_ok();
    let awaits_service = || {
        requests.awaits_answer() || (requests.awaits_body() && session.with_connection(has_room))
    };
    loop {
        while requests.awaits_body() && !awaits_service() {
            sleep(CHECK).await;
        }
        if !requests.awaits_body() {
            requests.asked.notified().await;
        }
        let _owed = AnswerOwed::new(session);
        while awaits_service() {
            sleep(CHECK).await;
        }
        _ = timeout(ANSWER_TIME, delivered(session, id)).await;
    }
}

async fn delivered(session: &Session, id: StreamId) {
    let mut written = None;
    while let Some(in_flight) = session.with_connection(|it| it.watch_delivery(id))
        && (written.replace(in_flight.end) != Some(in_flight.end) || !in_flight.is_empty())
    {
        sleep(PAUSE).await;
    }
}
