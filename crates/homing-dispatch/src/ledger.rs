//! Revocations at rest. Each is a name, `DRIVER.STAMP.UNTIL`, so one listing reads them all.

use std::io;

use crate::message::Revocation;
use crate::subject::{escape, unescape};

/// A set of names that the whole fleet shares, and that outlives every backend.
pub trait Ledger: Clone + Send + Sync + 'static {
    /// The name is durable when this returns.
    fn add(&self, name: &str) -> impl Future<Output = io::Result<()>> + Send;
    fn names(&self) -> impl Future<Output = io::Result<Vec<String>>> + Send;
}

pub(crate) async fn read(ledger: &impl Ledger) -> io::Result<Vec<Revocation>> {
    let names = ledger.names().await?;
    let revocations = names.iter().filter_map(|name| Revocation::from_name(name));
    Ok(revocations.collect())
}

impl Revocation {
    pub(crate) fn to_name(&self) -> String {
        format!("{}.{}.{}", escape(&self.driver), self.stamp, self.until_s)
    }

    pub(crate) fn from_name(name: &str) -> Option<Self> {
        let (rest, until_s) = name.rsplit_once('.')?;
        let (driver, stamp) = rest.rsplit_once('.')?;
        Some(Self {
            driver: unescape(driver).ok()?.as_str().to_owned(),
            stamp: stamp.parse().ok()?,
            until_s: until_s.parse().ok()?,
        })
    }
}
