//! The JetStream streams that the settings name, and what counts as a stream's answer.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::message::{Feed, Kind};
use super::queue::Answer;

/// JetStream's code for a message that is over its stream's `max_msg_size`.
const TOO_LARGE: u32 = 10054;
/// Its code for a message that names another as its subject's last. The right number ends the description.
const WRONG_LAST: u32 = 10071;
/// Its codes for a message whose ID, or whose subject's last message, is still being replicated.
const IN_PROCESS: [u32; 2] = [10158, 10164];
/// Its words for one subject that has no room. The code is that of a full stream.
pub(super) const SUBJECT_FULL: &str = "maximum messages per subject exceeded";

/// The stream of each kind for which the settings name none.
const DEFAULT: &str = "HOMING";
/// In place of the pings' stream, it has them only sent.
const NONE: &str = "none";
const MAX_PARTS: usize = 16;

/// The stream that keeps each kind of event.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Streams {
    ping: Option<StreamName>,
    arrived: Option<Required>,
    departed: Option<Required>,
    photo: Option<Required>,
    gone: Option<Required>,
    quiet: Option<Required>,
    /// Set, it has pings saved in packs, in place of `ping`. That saves ten times as many in one stream, for a
    /// third of the CPU. It is off since it changes their subject, and is for a fleet with over 15,000 pings a
    /// second (`journal/packs-of-pings.md`).
    #[serde(default)]
    packs: Parts,
    /// Their JetStream domain, which tells them from namesakes beyond a leaf node.
    domain: Option<StreamName>,
}

/// The stream of each part of the packs.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "Vec<StreamName>")]
struct Parts(Vec<StreamName>);

impl TryFrom<Vec<StreamName>> for Parts {
    type Error = &'static str;

    fn try_from(names: Vec<StreamName>) -> Result<Self, Self::Error> {
        match names.len() <= MAX_PARTS && names.iter().all(|it| it.0 != NONE) {
            true => Ok(Self(names)),
            false => Err("expected up to 16 streams' names, since packs are always saved"),
        }
    }
}

/// The stream of a kind that must have one.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "StreamName")]
struct Required(StreamName);

impl TryFrom<StreamName> for Required {
    type Error = &'static str;

    fn try_from(name: StreamName) -> Result<Self, Self::Error> {
        (name.0 != NONE)
            .then_some(Self(name))
            .ok_or("only pings can do without a stream")
    }
}

/// The name of a stream or a domain. It is one token of a subject.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
struct StreamName(String);

impl TryFrom<String> for StreamName {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_barred = |it: char| it.is_whitespace() || it.is_control() || ".*>/\\".contains(it);
        if (1..=255).contains(&text.len()) && !text.contains(is_barred) {
            Ok(Self(text))
        } else {
            Err("expected a name in JetStream, with no space, dot, slash, * or >")
        }
    }
}

/// What JetStream answers to a message.
#[derive(Deserialize)]
struct Reply {
    stream: String,
    #[serde(default)]
    domain: String,
    #[serde(default)]
    seq: u64,
    #[serde(default)]
    duplicate: bool,
    error: Option<Error>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Error {
    pub err_code: u32,
    pub description: String,
}

impl Streams {
    /// Into how many parts packs are split. It is 0 if pings go singly.
    pub(super) fn pack_parts(&self) -> usize {
        self.packs.0.len()
    }

    /// Only pings and their packs can have none.
    pub(super) fn of(&self, feed: impl Into<Feed>) -> Option<&str> {
        let Feed { kind, part } = feed.into();
        let name = match kind {
            Kind::Pack => Some(self.packs.0.get(part)?),
            Kind::Ping if self.pack_parts() > 0 => return None,
            Kind::Ping => self.ping.as_ref(),
            Kind::Arrived => self.arrived.as_ref().map(|it| &it.0),
            Kind::Departed => self.departed.as_ref().map(|it| &it.0),
            Kind::Photo => self.photo.as_ref().map(|it| &it.0),
            Kind::Gone => self.gone.as_ref().map(|it| &it.0),
            Kind::Quiet => self.quiet.as_ref().map(|it| &it.0),
        };
        Some(name.map_or(DEFAULT, |it| &it.0)).filter(|&it| it != NONE)
    }

    pub(super) fn feeds_by_name(&self) -> BTreeMap<&str, Vec<Feed>> {
        let (mut feeds, kind) = (BTreeMap::<_, Vec<_>>::new(), Kind::Pack);
        let later_parts = (1..self.pack_parts()).map(|part| Feed { kind, part });
        for feed in Kind::ALL.map(Feed::from).into_iter().chain(later_parts) {
            if let Some(name) = self.of(feed) {
                feeds.entry(name).or_default().push(feed);
            }
        }
        feeds
    }

    pub(super) fn domain(&self) -> &str {
        self.domain.as_ref().map_or("", |it| &it.0)
    }

    /// Reads a reply to an event. Anyone who hears the event can reply, so only its own stream's
    /// word counts. The error says why this reply settles nothing.
    pub(super) fn read_reply(&self, feed: Feed, body: &[u8]) -> Result<Answer, String> {
        let reply = serde_json::from_slice::<Reply>(body);
        let reply = reply.map_err(|_| "no stream has answered")?;
        let name = &reply.stream;
        match reply.error {
            _ if Some(name.as_str()) != self.of(feed) => {
                Err(format!("the stream {name:?} has answered, and is another"))
            }
            Some(error) if error.err_code == TOO_LARGE => Ok(Answer::TooLarge),
            Some(error) if IN_PROCESS.contains(&error.err_code) => Ok(Answer::Busy),
            Some(error) if error.err_code == WRONG_LAST => {
                let last = error.description.rsplit(' ').next();
                Ok((last.and_then(|it| it.parse().ok())).map_or(Answer::Busy, Answer::Behind))
            }
            Some(error) => Err(format!("{name} says {:?}", error.description)),
            None if reply.domain != self.domain() => Err(format!(
                "a stream {name} has answered from the domain {:?}, and dispatch.streams.domain is {:?}",
                reply.domain,
                self.domain()
            )),
            None if reply.seq == 0 => Err(format!("{name} has given no sequence")),
            None => Ok(Answer::Kept {
                number: reply.seq,
                was_repeat: reply.duplicate,
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_streams_own_word_settles_an_event() {
        let streams: Streams = serde_json::from_str(r#"{"ping": "E", "domain": "hub"}"#).unwrap();
        let read = |kind: Kind, body: &str| streams.read_reply(kind.into(), body.as_bytes()).ok();
        let kept = r#"{"stream": "E", "domain": "hub", "seq": 7, "duplicate": true}"#;
        let (number, was_repeat) = (7, true);
        assert_eq!(
            read(Kind::Ping, kept),
            Some(Answer::Kept { number, was_repeat })
        );
        for (last, answer) in [
            (": 41", Answer::Behind(41)),
            (": -1", Answer::Busy),
            ("", Answer::Busy),
        ] {
            let error = serde_json::json!({"err_code": WRONG_LAST, "description": format!("wrong last sequence{last}")});
            let refusal = serde_json::json!({"stream": "E", "error": error}).to_string();
            assert_eq!(read(Kind::Ping, &refusal), Some(answer));
        }
        assert_eq!(read(Kind::Photo, kept), None);
        let large = r#"{"stream": "E", "seq": 0, "error": {"code": 400, "err_code": 10054}}"#;
        assert_eq!(read(Kind::Ping, large), Some(Answer::TooLarge));
        for other in [
            r#"{"stream": "F", "domain": "hub", "seq": 7}"#,
            r#"{"stream": "E", "domain": "leaf", "seq": 7}"#,
            r#"{"stream": "E", "seq": 7}"#,
            r#"{"stream": "E", "domain": "hub"}"#,
            r#"{"stream": "E", "domain": "hub", "seq": 7, "error": {"err_code": 10077}}"#,
            r#"{"stream": "F", "error": {"err_code": 10054}}"#,
            "+OK",
            "",
        ] {
            assert_eq!(read(Kind::Ping, other), None, "{other}");
        }
    }

    #[test]
    fn every_kind_has_a_stream_and_only_pings_may_go_without() {
        for kind in Kind::ALL.into_iter().filter(|&it| it != Kind::Pack) {
            assert_eq!(Streams::default().of(kind), Some(DEFAULT));
            let table = serde_json::json!({kind.name(): NONE});
            let streams = serde_json::from_value::<Streams>(table).ok();
            let is_unkept = streams.map(|it| it.of(kind).is_none());
            assert_eq!(is_unkept, (kind == Kind::Ping).then_some(true));
        }
    }

    #[test]
    fn a_name_that_is_not_one_token_is_refused() {
        for name in ["", "a.b", "a b", "*", ">", "a\r\nPUB"] {
            assert!(StreamName::try_from(name.to_owned()).is_err(), "{name}");
        }
    }
}
