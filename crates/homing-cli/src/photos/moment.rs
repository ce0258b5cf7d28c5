//! The value of `--since` or `--before`. An age stays an age until the ledger has been asked.

use std::io;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use homing_store::PhotoStore;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::config;

#[derive(Clone, Copy)]
pub enum Moment {
    At(SystemTime),
    Ago(Duration),
}

impl Moment {
    /// If clocks differ, the most items are since this time.
    pub async fn earliest(self, store: &PhotoStore) -> io::Result<SystemTime> {
        match self {
            Self::At(time) => Ok(time),
            Self::Ago(age) => store.ago(age).await,
        }
    }
}

impl FromStr for Moment {
    type Err = String;

    /// A time with no offset is in UTC.
    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |text: &str| OffsetDateTime::parse(text, &Rfc3339).map(SystemTime::from);
        match parse(text).or_else(|_| parse(&format!("{text}Z"))) {
            Ok(time) => Ok(Self::At(time)),
            Err(_) => config::parse_duration(text)
                .map(Self::Ago)
                .map_err(|error| {
                    format!("not a time like 2027-01-06T10:00:00Z, nor a duration: {error}")
                }),
        }
    }
}
