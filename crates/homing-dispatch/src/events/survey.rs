//! What a backend knows of its streams, and so what their answers are worth. No event waits for it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;

use super::Events;
use super::jetstream::{Api, Config, LOSES, Unanswered, loses};
use super::message::Kind;
use super::queue::Answer;

/// How often a stream is asked while it acknowledges nothing, or its answers are in doubt.
const ASK_SOON: Duration = Duration::from_secs(3);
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
    /// Whether streams are named, and each has answered lately.
    pub fn reaches_its_streams(&self) -> bool {
        let streams = &self.state.lock().survey.0;
        !streams.is_empty()
            && streams
                .values()
                .all(|it| it.is_heard_since(self.now(), IN_TOUCH))
    }

    /// With no stream of their own, photos' events would reach only this backend's side of a cut.
    pub fn can_save_photos(&self) -> bool {
        self.streams.of(Kind::Photo).is_some() && self.reaches_its_streams()
    }

    /// Takes an answer in the name of an event's stream. The error says why it settles nothing.
    pub(super) fn weigh(&self, kind: Kind, bytes: usize, answer: Answer) -> Result<Answer, String> {
        let survey = &mut self.state.lock().survey;
        let known = survey.known(self.streams.of(kind).expect("its stream has answered"));
        if answer != Answer::TooLarge {
            known.heard_at = Some(self.now());
            let is_unsafe = loses(known.config.as_ref(), &self.client);
            return Ok(if is_unsafe { Answer::Taken } else { answer });
        }
        // A refusal names no domain, so it may be a namesake's.
        let is_own =
            (known.config.as_ref()).map_or(self.streams.domain.is_none(), |it| it.refuses(bytes));
        known.rests_until = Duration::ZERO;
        match kind {
            _ if !is_own => Err(DOUBTED.into()),
            Kind::Ping => Ok(answer),
            _ => Err(format!(
                "it has {bytes} bytes: raise the stream's max_msg_size"
            )),
        }
    }

    pub(super) async fn survey_streams(&self) {
        loop {
            for (name, kinds) in self.streams.kinds_by_name() {
                if let Some(name) = name.filter(|it| self.is_survey_due(it)) {
                    self.survey(name, &kinds).await;
                }
            }
            sleep(ASK_SOON).await;
        }
    }

    fn is_survey_due(&self, name: &str) -> bool {
        let (survey, now) = (&mut self.state.lock().survey, self.now());
        let known = survey.known(name);
        now >= known.rests_until || !known.is_denied && !known.is_heard_since(now, ASK_SOON)
    }

    async fn survey(&self, stream: &str, kinds: &[Kind]) {
        let api = Api {
            client: &self.client,
            prefix: &self.prefix,
            domain: self.streams.domain(),
        };
        let answer = api.describe(stream).await;
        let (survey, now) = (&mut self.state.lock().survey, self.now());
        let known = survey.known(stream);
        match answer {
            Ok(config) => {
                if known.config.as_ref() != Some(&config) {
                    for cause in config.faults(kinds, &self.prefix) {
                        tracing::warn!(stream, cause, "a stream is unfit");
                    }
                }
                known.heard_at = known.heard_at.max(config.has_leader.then_some(now));
                (known.config, known.is_denied) = (Some(config), false);
            }
            Err(Unanswered::Denied(_)) => {
                if !known.is_denied && loses(None, &self.client) {
                    tracing::warn!(stream, cause = LOSES, "a stream is unfit");
                }
                (known.config, known.is_denied) = (None, true);
            }
            Err(_) => return,
        }
        known.rests_until = now + ASK_LATER;
    }
}
