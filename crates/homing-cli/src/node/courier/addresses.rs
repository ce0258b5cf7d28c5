//! The login service's addresses, and the order in which they are tried.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::time::timeout;

use crate::host;

/// A silent name server can hold each lookup for longer than a fetch may take. After this, the last answer serves.
const PATIENCE: Duration = Duration::from_secs(1);
/// Redirects can lead to any number.
const MOST_NAMES: usize = 16;

pub struct Addresses {
    /// Counts from a random start. A machine that takes connections and never answers costs a whole fetch, so
    /// the next fetch begins at the next address.
    passed: AtomicUsize,
    answers: Answers,
}

impl Addresses {
    pub fn new() -> Self {
        Self {
            passed: usize::from(u16::from_le_bytes(host::random())).into(),
            answers: Answers::default(),
        }
    }

    pub fn pass_the_first(&self) {
        self.passed.fetch_add(1, Relaxed);
    }
}

impl Resolve for Addresses {
    fn resolve(&self, name: Name) -> Resolving {
        let (passed, answers) = (self.passed.load(Relaxed), self.answers.clone());
        Box::pin(async move {
            let last = answers.lock().get(name.as_str()).cloned();
            // It outlives the fetch, so that a late answer serves the next.
            let lookup = tokio::spawn(answers.look_up(name));
            let mut addresses = match last {
                Some(last) => (timeout(PATIENCE, lookup).await).unwrap_or(Ok(Ok(last)))??,
                None => lookup.await??,
            };
            let first = passed.checked_rem(addresses.len()).unwrap_or(0);
            addresses.rotate_left(first);
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

/// The last for each name.
#[derive(Clone, Default)]
struct Answers(Arc<Mutex<HashMap<String, Vec<SocketAddr>>>>);

impl Answers {
    async fn look_up(self, name: Name) -> io::Result<Vec<SocketAddr>> {
        let mut addresses = Vec::from_iter(tokio::net::lookup_host((name.as_str(), 0)).await?);
        // A name server may turn its answers, which could undo the passing.
        addresses.sort_unstable();
        let mut answers = self.lock();
        if answers.len() >= MOST_NAMES {
            answers.clear();
        }
        answers.insert(name.as_str().into(), addresses.clone());
        Ok(addresses)
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<String, Vec<SocketAddr>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
