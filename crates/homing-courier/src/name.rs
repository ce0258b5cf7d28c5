use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

/// A driver's identity or a delivery ID: any text of 1 to 64 bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Name(Arc<str>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a driver's name or a delivery ID must be 1 to 64 bytes of UTF-8")]
pub struct InvalidName;

impl Name {
    pub const MAX_BYTES: usize = 64;

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Self, InvalidName> {
        str::from_utf8(bytes).map_err(|_| InvalidName)?.parse()
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl FromStr for Name {
    type Err = InvalidName;

    fn from_str(text: &str) -> Result<Self, InvalidName> {
        match text.len() {
            1..=Self::MAX_BYTES => Ok(Self(text.into())),
            _ => Err(InvalidName),
        }
    }
}

impl From<u64> for Name {
    fn from(number: u64) -> Self {
        Self(number.to_string().into())
    }
}

/// Escapes control characters, so that a name cannot forge a log line.
impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // An apostrophe is left as it is, so that a search for O'Brien finds him.
        let parts = self.0.split('\'').map(|it| it.escape_debug().to_string());
        f.write_str(&Vec::from_iter(parts).join("'"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_is_shown_as_it_is_written_but_on_one_line() {
        let shown = |name: &str| name.parse::<Name>().unwrap().to_string();
        assert_eq!(shown("Zoë O'Brien"), "Zoë O'Brien");
        assert_eq!(shown("a\nb\\'"), r"a\nb\\'");
    }
}
