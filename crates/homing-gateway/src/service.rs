//! Where the service behind a gateway listens.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use http::uri::Authority;

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// The `HOST:PORT` of the service behind a gateway. A name is resolved at each connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Service(pub(crate) Authority);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0:?} is not of the form HOST:PORT")]
pub struct InvalidService(String);

impl FromStr for Service {
    type Err = InvalidService;

    fn from_str(text: &str) -> Result<Self, InvalidService> {
        let is_plain =
            |it: &Authority| it.port().is_some() && !it.host().is_empty() && !text.contains('@');
        let authority = text.parse().ok().filter(is_plain);
        authority
            .map(Self)
            .ok_or_else(|| InvalidService(text.to_owned()))
    }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
