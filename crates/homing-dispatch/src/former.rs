//! The `via` subjects of backends that have gone, which the others go on answering.

use std::collections::BTreeMap;

use futures_util::stream::{self, AbortHandle, Abortable, SelectAll};

use crate::message::BackendId;
use crate::nats::{Client, Subscriber};
use crate::subject::Prefix;

/// A backend is in the group for its own subject too, so one that was only unheard repeats nothing.
pub const GROUP: &str = "backends";

#[derive(Default)]
pub struct FormerSubjects {
    gone: BTreeMap<BackendId, AbortHandle>,
    pub requests: SelectAll<Abortable<Subscriber>>,
}

impl FormerSubjects {
    /// Listens for these backends, and no others.
    pub fn follow(&mut self, gone: &[BackendId], client: &Client, prefix: &Prefix) {
        for (_, handle) in self.gone.extract_if(.., |it, _| !gone.contains(it)) {
            handle.abort();
        }
        for &backend in gone {
            if self.gone.contains_key(&backend) {
                continue;
            }
            let subject = prefix.join(format!("via.{backend}.>"));
            let (requests, handle) = stream::abortable(client.subscribe(&subject, Some(GROUP)));
            self.requests.push(requests);
            self.gone.insert(backend, handle);
        }
    }
}
