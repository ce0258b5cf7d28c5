//! The JetStream streams that the settings name, and what counts as a stream's answer.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::message::Kind;
use super::queue::Answer;

/// JetStream's code for a message that is over its stream's `max_msg_size`.
const TOO_LARGE: u32 = 10054;
/// Its words for one subject that has no room. The code is that of a full stream.
pub(super) const SUBJECT_FULL: &str = "maximum messages per subject exceeded";

/// The stream that keeps each kind of event, if one does.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Streams {
    pub ping: Option<StreamName>,
    pub arrived: Option<StreamName>,
    pub departed: Option<StreamName>,
    pub photo: Option<StreamName>,
    pub gone: Option<StreamName>,
    pub quiet: Option<StreamName>,
    /// Their JetStream domain, which tells them from namesakes beyond a leaf node.
    pub domain: Option<StreamName>,
}

/// The name of a stream or a domain. It is one token of a subject.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub struct StreamName(String);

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
    error: Option<Error>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub(super) struct Error {
    pub err_code: u32,
    pub description: String,
}

impl Streams {
    pub(super) fn of(&self, kind: Kind) -> Option<&str> {
        let name = match kind {
            Kind::Ping => &self.ping,
            Kind::Arrived => &self.arrived,
            Kind::Departed => &self.departed,
            Kind::Photo => &self.photo,
            Kind::Gone => &self.gone,
            Kind::Quiet => &self.quiet,
        };
        name.as_ref().map(|it| it.0.as_str())
    }

    pub(super) fn kinds_by_name(&self) -> BTreeMap<Option<&str>, Vec<Kind>> {
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        for kind in Kind::ALL {
            kinds.entry(self.of(kind)).or_default().push(kind);
        }
        kinds
    }

    pub(super) fn domain(&self) -> &str {
        self.domain.as_ref().map_or("", |it| &it.0)
    }

    /// Reads a reply to an event. Anyone who hears the event can reply, so only its own stream's
    /// word counts. The error says why this reply settles nothing.
    pub(super) fn read_reply(&self, kind: Kind, body: &[u8]) -> Result<Answer, String> {
        let reply = serde_json::from_slice::<Reply>(body);
        let reply = reply.map_err(|_| "no stream has answered")?;
        let name = &reply.stream;
        match reply.error {
            _ if Some(name.as_str()) != self.of(kind) => {
                Err(format!("the stream {name:?} has answered, and is another"))
            }
            Some(error) if error.err_code == TOO_LARGE => Ok(Answer::TooLarge),
            Some(error) => Err(format!("{name} says {:?}", error.description)),
            None if reply.domain != self.domain() => Err(format!(
                "a stream {name} has answered from the domain {:?}, and dispatch.streams.domain is {:?}",
                reply.domain,
                self.domain()
            )),
            None if reply.seq == 0 => Err(format!("{name} has given no sequence")),
            None => Ok(Answer::Kept),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_named_streams_own_word_settles_an_event() {
        let streams: Streams = serde_json::from_str(r#"{"ping": "E", "domain": "hub"}"#).unwrap();
        let read = |kind, body: &str| streams.read_reply(kind, body.as_bytes()).ok();
        let kept = r#"{"stream": "E", "domain": "hub", "seq": 7, "duplicate": true}"#;
        assert_eq!(read(Kind::Ping, kept), Some(Answer::Kept));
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
    fn a_name_that_is_not_one_token_is_refused() {
        for name in ["", "a.b", "a b", "*", ">", "a\r\nPUB"] {
            assert!(StreamName::try_from(name.to_owned()).is_err(), "{name}");
        }
    }
}
