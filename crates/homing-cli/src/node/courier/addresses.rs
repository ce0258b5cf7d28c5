//! The order in which the login service's addresses are tried.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use reqwest::dns::{Addrs, Name, Resolve, Resolving};

use crate::host;

/// Counts from a random start. A machine that takes connections and never answers costs a whole fetch, so
/// the next fetch begins at the next address.
pub struct Addresses(AtomicUsize);

impl Addresses {
    pub fn new() -> Self {
        Self(usize::from(u16::from_le_bytes(host::random())).into())
    }

    pub fn pass_the_first(&self) {
        self.0.fetch_add(1, Relaxed);
    }
}

impl Resolve for Addresses {
    fn resolve(&self, name: Name) -> Resolving {
        let passed = self.0.load(Relaxed);
        Box::pin(async move {
            let mut addresses = Vec::from_iter(tokio::net::lookup_host((name.as_str(), 0)).await?);
            // A name server may turn its answers too, which could undo this.
            addresses.sort_unstable();
            let first = passed.checked_rem(addresses.len()).unwrap_or(0);
            addresses.rotate_left(first);
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}
