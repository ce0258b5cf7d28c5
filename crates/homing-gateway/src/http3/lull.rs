//! Finds a moment for a GOAWAY at which the client is unlikely to be starting a request.
//!
//! Chromium fails a request, with no retry, if a GOAWAY comes between its choice of a session and its opening
//! of a stream. Most requests follow an answer, so answers wait: see `journal/a-deploy-fails-no-request.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const LULL: Duration = Duration::from_millis(200);
/// For the GOAWAY to leave first.
const HEAD_START: Duration = Duration::from_millis(10);

pub(super) struct Lull(Mutex<State>);

struct State {
    /// Or the session's start.
    last_answer: Instant,
    has_begun: bool,
}

impl Lull {
    pub fn new() -> Self {
        Self(Mutex::new(State {
            last_answer: Instant::now(),
            has_begun: false,
        }))
    }

    /// Holds answers back, and ends when the last is long enough ago.
    pub async fn make(&self) {
        let last_answer = {
            let mut state = self.0.lock();
            state.has_begun = true;
            state.last_answer
        };
        sleep_until(last_answer + LULL).await;
    }

    /// Comes before each answer.
    pub async fn pass(&self) {
        let ends = {
            let mut state = self.0.lock();
            if !state.has_begun {
                state.last_answer = Instant::now();
                return;
            }
            state.last_answer + LULL + HEAD_START
        };
        Box::pin(sleep_until(ends)).await;
    }
}
