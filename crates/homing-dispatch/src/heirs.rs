//! The `via` subjects of backends that have gone, which the others go on answering.

use std::collections::{BTreeSet, VecDeque};

use async_nats::{Client, Message};
use futures_util::StreamExt;
use futures_util::stream::{self, AbortHandle, BoxStream, SelectAll};

use crate::message::BackendId;
use crate::subject::Prefix;

/// Each costs NATS a subscription for every backend.
const MAX_GONE: usize = 64;
/// A backend is in the group for its own subject too, so one that was only unheard repeats nothing.
pub const GROUP: &str = "backends";

#[derive(Default)]
pub struct Heirs {
    staying: BTreeSet<BackendId>,
    /// The oldest is first.
    gone: VecDeque<(BackendId, AbortHandle)>,
    pub requests: SelectAll<BoxStream<'static, Message>>,
}

impl Heirs {
    /// Takes the other backends that are heard, and are not leaving.
    pub fn follow(&mut self, staying: BTreeSet<BackendId>, client: &Client, prefix: &Prefix) {
        for &backend in self.staying.difference(&staying) {
            let (client, subject) = (client.clone(), prefix.join(format!("via.{backend}.>")));
            let subscribe = async move {
                let subscribed = client.queue_subscribe(subject, GROUP.into()).await;
                subscribed.expect("the subject is valid")
            };
            let (requests, handle) = stream::abortable(stream::once(subscribe).flatten());
            self.requests.push(requests.boxed());
            self.gone.push_back((backend, handle));
        }
        let mut left = self.gone.len();
        self.gone.retain(|(backend, handle)| {
            let is_kept = left <= MAX_GONE && !staying.contains(backend);
            left -= 1;
            if !is_kept {
                handle.abort();
            }
            is_kept
        });
        self.staying = staying;
    }
}
