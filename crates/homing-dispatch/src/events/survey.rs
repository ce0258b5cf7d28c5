//! What a backend knows of its streams, and so what their answers are worth. No event waits for it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;

use super::Events;
use super::jetstream::{Api, CREATE, Config, Unanswered};
use super::message::{Feed, Kind};
use super::queue::Answer;

/// How often a stream is asked while it acknowledges nothing, or its answers are in doubt.
const ASK_SOON: Duration = Duration::from_secs(3);
/// How old a backend lets its note of the pings' progress grow. See [`super::fence`].
const NOTE_WITHIN: Duration = Duration::from_millis(500);
const ASK_LATER: Duration = Duration::from_secs(60);
/// Less than the time after which a backend that hears few others sends its phones away.
const IN_TOUCH: Duration = Duration::from_secs(8);
const DOUBTED: &str = "a stream of that name calls it too large, and the named one's max_msg_size is not known to: let backends ask JetStream for STREAM.INFO";

#[derive(Default)]
pub struct Survey(BTreeMap<String, Known>);

#[derive(Default)]
struct Known {
    config: Option<Config>,
    /// When its leader last answered.
    heard_at: Option<Duration>,
    /// Until then it is asked only if it falls silent and may be asked.
    rests_until: Duration,
    is_denied: bool,
    is_absent: bool,
}

impl Survey {
    pub fn of<'a>(names: impl Iterator<Item = &'a str>) -> Self {
        Self(names.map(|it| (it.into(), Known::default())).collect())
    }

    fn known(&mut self, name: &str) -> &mut Known {
        self.0.get_mut(name).expect("the settings name it")
    }
}

impl Known {
    fn is_heard_since(&self, now: Duration, ago: Duration) -> bool {
        self.heard_at.is_some_and(|at| now < at + ago)
    }
}

impl Events {
    /// Whether each stream has answered lately.
    pub fn reaches_its_streams(&self) -> bool {
        let streams = &self.state.lock().survey.0;
        (streams.values()).all(|it| it.is_heard_since(self.now(), IN_TOUCH))
    }

    /// Takes an answer in the name of an event's stream. The error says why it settles nothing.
    pub(super) fn weigh(&self, feed: Feed, bytes: usize, answer: Answer) -> Result<Answer, String> {
        let (state, stream) = (&mut *self.state.lock(), self.streams.of(feed));
        let known = (state.survey).known(stream.expect("its stream has answered"));
        match answer {
            Answer::TooLarge => {}
            Answer::Kept { number, was_repeat } => {
                known.heard_at = Some(self.now());
                if !was_repeat && stream == self.streams.of(Kind::Ping) {
                    state.progress.note(self.now(), number);
                }
                return Ok(answer);
            }
            Answer::Behind(_) | Answer::Busy => return Ok(answer),
        }
        // A refusal names no domain, so it may be a namesake's.
        let is_own = (known.config.as_ref())
            .map_or(self.streams.domain().is_empty(), |it| it.refuses(bytes));
        known.rests_until = Duration::ZERO;
        match feed.kind {
            _ if !is_own => Err(DOUBTED.into()),
            Kind::Ping => Ok(answer),
            _ => Err(format!(
                "it has {bytes} bytes: raise the stream's max_msg_size"
            )),
        }
    }

    pub(super) async fn survey_streams(&self) {
        loop {
            for (name, feeds) in self.streams.feeds_by_name() {
                if self.is_survey_due(name) {
                    self.survey(name, &feeds).await;
                }
            }
            sleep(ASK_SOON).await;
        }
    }

    /// A busy backend learns the same from the acknowledgements of its own pings.
    pub(super) async fn follow_progress(&self) {
        let Some(stream) = self.streams.of(Kind::Ping) else {
            return;
        };
        loop {
            sleep(NOTE_WITHIN).await;
            let is_due = {
                let (state, now) = (&mut *self.state.lock(), self.now());
                let is_stale =
                    (state.progress.noted_at()).is_some_and(|it| now >= it + NOTE_WITHIN);
                let known = state.survey.known(stream);
                is_stale && !known.is_denied && known.is_heard_since(now, IN_TOUCH)
            };
            if is_due && let Ok(config) = self.api().describe(stream).await {
                (self.state.lock().progress).note(self.now(), config.last_number);
            }
        }
    }

    fn api(&self) -> Api<'_> {
        Api {
            client: &self.client,
            prefix: &self.prefix,
            domain: self.streams.domain(),
        }
    }

    fn is_survey_due(&self, name: &str) -> bool {
        let (survey, now) = (&mut self.state.lock().survey, self.now());
        let known = survey.known(name);
        now >= known.rests_until || !known.is_denied && !known.is_heard_since(now, ASK_SOON)
    }

    async fn survey(&self, stream: &str, feeds: &[Feed]) {
        let answer = self.api().describe(stream).await;
        let (state, now) = (&mut *self.state.lock(), self.now());
        let known = state.survey.known(stream);
        match answer {
            Ok(config) => {
                let faults = |it: &Config| it.faults(feeds, &self.prefix);
                if known.config.as_ref().map(faults) != Some(faults(&config)) {
                    for cause in faults(&config) {
                        tracing::warn!(stream, cause, "a stream is unfit");
                    }
                }
                if feeds.contains(&Kind::Ping.into()) {
                    state.progress.note(now, config.last_number);
                }
                known.is_absent = false;
                known.heard_at = known.heard_at.max(config.has_leader.then_some(now));
                (known.config, known.is_denied) = (Some(config), false);
            }
            Err(Unanswered::Denied(_)) => (known.config, known.is_denied) = (None, true),
            Err(Unanswered::NoSuchStream) if !known.is_absent => {
                known.is_absent = true;
                return tracing::error!(
                    stream,
                    "there is no such stream, so events wait: {CREATE}"
                );
            }
            Err(_) => return,
        }
        known.rests_until = now + ASK_LATER;
    }
}
