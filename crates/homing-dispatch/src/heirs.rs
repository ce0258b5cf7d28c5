//! The `via` subjects of backends that have gone, which the others go on answering.

use std::collections::BTreeMap;

use async_nats::{Client, Message};
use futures_util::StreamExt;
use futures_util::stream::{self, AbortHandle, BoxStream, SelectAll};

use crate::message::BackendId;
use crate::subject::Prefix;

/// A backend is in the group for its own subject too, so one that was only unheard repeats nothing.
pub const GROUP: &str = "backends";

#[derive(Default)]
pub struct Heirs {
    gone: BTreeMap<BackendId, AbortHandle>,
    pub requests: SelectAll<BoxStream<'static, Message>>,
}

impl Heirs {
    /// Listens for these backends, and no others.
    pub fn follow(&mut self, gone: &[BackendId], client: &Client, prefix: &Prefix) {
        for (_, handle) in self.gone.extract_if(.., |it, _| !gone.contains(it)) {
            handle.abort();
        }
        for &backend in gone {
            if self.gone.contains_key(&backend) {
                continue;
            }
            let (client, subject) = (client.clone(), prefix.join(format!("via.{backend}.>")));
            let subscribe = async move {
                let subscribed = client.queue_subscribe(subject, GROUP.into()).await;
                subscribed.expect("the subject is valid")
            };
            let (requests, handle) = stream::abortable(stream::once(subscribe).flatten());
            self.requests.push(requests.boxed());
            self.gone.insert(backend, handle);
        }
    }
}
