//! The subjects in use, and how a driver's name stays text in one.

use std::fmt::Display;

use homing_courier::Name;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');

/// A name as one token of a subject, in which it can be neither a wildcard nor a separator.
pub fn escape(name: &str) -> impl Display {
    utf8_percent_encode(name, ESCAPED)
}

/// Takes a name in any spelling that decodes, so `ann.lee@example.com` needs no escapes.
pub(crate) fn unescape(tokens: &str) -> Result<Name, String> {
    let has_digits = |rest: &str| rest.bytes().take(2).filter(u8::is_ascii_hexdigit).count() == 2;
    if !tokens.split('%').skip(1).all(has_digits) {
        return Err("a % in a driver's name must be written %25".into());
    }
    let name = percent_decode_str(tokens).decode_utf8().unwrap_or_default();
    name.parse().map_err(|error| format!("{error}"))
}

/// Whether a pattern with wildcards names all that `subject` does, which may have a `*` too.
pub(crate) fn covers(pattern: &str, subject: &str) -> bool {
    let mut tokens = subject.split('.');
    for wanted in pattern.split('.') {
        match tokens.next() {
            Some(_) if wanted == ">" => return true,
            Some(token) if wanted == "*" || wanted == token => {}
            _ => return false,
        }
    }
    tokens.next().is_none()
}

/// Whether some subject matches both patterns.
pub(crate) fn overlaps(one: &str, other: &str) -> bool {
    let (mut one, mut other) = (one.split('.'), other.split('.'));
    loop {
        match (one.next(), other.next()) {
            (None, None) | (Some(">"), Some(_)) | (Some(_), Some(">")) => return true,
            (Some(one), Some(other)) if one == other || one == "*" || other == "*" => {}
            _ => return false,
        }
    }
}

/// What all of one fleet's subjects start with.
#[derive(Clone, Debug, PartialEq, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct Prefix(String);

impl Default for Prefix {
    fn default() -> Self {
        Self("homing".into())
    }
}

impl TryFrom<String> for Prefix {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_plain = |token: &str| !token.is_empty() && escape(token).to_string() == token;
        if text.len() <= 64 && text.split('.').all(is_plain) {
            Ok(Self(text))
        } else {
            Err("expected up to 64 letters, digits, - and _, with dots between words")
        }
    }
}

impl Prefix {
    pub(crate) fn join(&self, rest: impl Display) -> String {
        format!("{}.{rest}", self.0)
    }

    pub(crate) fn strip<'a>(&self, subject: &'a str) -> Option<&'a str> {
        subject.strip_prefix(&self.0)?.strip_prefix('.')
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_name_is_one_plain_token_and_comes_back_whole() {
        let mut rng = fastrand::Rng::with_seed(1);
        let alphabet = [
            'a', '2', '.', '*', '>', '%', ' ', '\r', '\n', '\0', 'é', '🚚',
        ];
        for _ in 0..2000 {
            let length = rng.usize(1..16);
            let name: String = (0..length).filter_map(|_| rng.choice(alphabet)).collect();
            let token = escape(&name).to_string();
            assert!(
                token
                    .bytes()
                    .all(|b| b.is_ascii_alphanumeric() || b == b'%')
            );
            assert_eq!(unescape(&token).unwrap().as_str(), name);
        }
    }

    #[test]
    fn a_stream_keeps_only_the_subjects_that_it_names() {
        for kept in ["homing.ping.*", "homing.*.*", "homing.ping.>", "homing.>"] {
            assert!(covers(kept, "homing.ping.*"), "{kept}");
        }
        for other in [
            "homing.ping.bob",
            "homing.*",
            "homing.ping.ann.>",
            "*.photo.*",
        ] {
            assert!(!covers(other, "homing.ping.*"), "{other}");
        }
    }

    #[test]
    fn patterns_overlap_if_any_subject_matches_both() {
        for (one, other, is_shared) in [
            ("homing.*.*", "homing.update.>", true),
            ("*.update.ann", "homing.*.*", true),
            (">", "homing.online", true),
            ("homing.photo.*", "homing.photos", false),
            ("homing.update", "homing.update.>", false),
        ] {
            assert_eq!([overlaps(one, other), overlaps(other, one)], [is_shared; 2]);
        }
    }

    #[test]
    fn a_name_that_could_be_read_two_ways_or_none_is_refused() {
        for tokens in ["100%", "a%2", "%zz", "%FF", &"a".repeat(65)] {
            assert!(unescape(tokens).is_err(), "{tokens}");
        }
        assert_eq!(unescape("a.b@c").unwrap().as_str(), "a.b@c");
    }
}
