//! The login service's addresses, and the order in which they are tried.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use reqwest::dns::{Addrs, Name, Resolve, Resolving};

use crate::host;

pub struct Addresses {
    /// Counts from a random start. A machine that takes connections and never answers costs a whole fetch, so
    /// the next fetch begins at the next address.
    passed: AtomicUsize,
}

impl Addresses {
    pub fn new() -> Self {
        Self {
            passed: usize::from(u16::from_le_bytes(host::random())).into(),
        }
    }

    pub fn pass_the_first(&self) {
        self.passed.fetch_add(1, Relaxed);
    }
}

impl Resolve for Addresses {
    fn resolve(&self, name: Name) -> Resolving {
        let passed = self.passed.load(Relaxed);
        Box::pin(async move {
            let mut addresses = homing_host::look_up(name.as_str(), 0).await?;
            // A name server may turn its answers, which could undo the passing.
            addresses.sort_unstable();
            let first = passed.checked_rem(addresses.len()).unwrap_or(0);
            addresses.rotate_left(first);
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}
