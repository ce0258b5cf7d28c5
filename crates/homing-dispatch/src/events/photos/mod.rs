//! Photos' events, which are committed in the ledger with their receipts.

mod fetch;
mod mark;
mod places;
mod relay;
mod split;

use std::sync::Arc;

use aws_lc_rs::digest::{SHA256, digest};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::future::join_all;
use homing_courier::Name;
use homing_ledger::{Error, Event, Ledger, Operation};
use serde::Serialize;

#[cfg(test)]
pub use self::fetch::answer;
pub use self::mark::Standstill;
use super::Events;
use super::message::{Kind, Message};
use crate::message::BackendId;

/// A page and a mark take two commits, so this keeps up with the target while a commit takes under half a second.
const PAGE: u64 = 8192;
/// As much as a page of plain photos' events. Receipts and leases wait behind it.
const PAGE_BYTES: u64 = 2 << 20;

/// A ledger, which may be split into parts, or a simulator's model of one.
pub trait Parts {
    fn parts(&self) -> usize;

    fn run_on<T: Operation<Output: Send> + Sync>(
        &self,
        part: usize,
        operation: &T,
    ) -> impl Future<Output = Result<T::Output, Error>> + Send;
}

impl Parts for Ledger {
    fn parts(&self) -> usize {
        self.parts()
    }

    fn run_on<T: Operation<Output: Send> + Sync>(
        &self,
        part: usize,
        operation: &T,
    ) -> impl Future<Output = Result<T::Output, Error>> + Send {
        self.run_on(part, operation)
    }
}

impl Events {
    /// Takes this backend's turns at publishing photos' events, and answers requests for old ones.
    ///
    /// `is_joined` says whether NATS is likely to join this backend to most subscribers.
    pub async fn relay_photos(self: Arc<Self>, ledger: impl Parts, is_joined: impl Fn() -> bool) {
        let relay = async {
            let _unfinished = self.finishing.subscribe();
            let parts = 0..ledger.parts();
            join_all(parts.map(|part| relay::run(&self, &ledger, part, &is_joined))).await;
        };
        tokio::join!(biased; relay, fetch::serve(&self, &ledger));
    }
}

#[derive(Serialize)]
struct Body<'a> {
    driver: &'a str,
    session: &'a str,
    backend: String,
    lease: u64,
    time_ms: u64,
    number: u64,
    delivery: &'a str,
    #[serde(skip_serializing_if = "str::is_empty")]
    name: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    headers: Option<serde_json::Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    body_base64: Option<String>,
    bytes: u64,
    key: Option<&'a str>,
    sha256: Option<String>,
    part: usize,
    epoch: u64,
    seq: u64,
}

fn body(part: usize, event: &Event) -> Body<'_> {
    let extras = event.extras.as_ref();
    let small_body = extras.and_then(|it| it.body.as_ref());
    let note = str::from_utf8(&event.origin.note).unwrap_or_default();
    let (session, lease) = note.split_once(' ').unwrap_or((note, ""));
    Body {
        driver: &event.driver,
        session,
        lease: lease.parse().unwrap_or(0),
        backend: BackendId(event.origin.backend).to_string(),
        time_ms: event.at_us / 1000,
        number: event.backend_number,
        delivery: &event.item.delivery,
        name: &event.item.name,
        headers: extras.and_then(|it| serde_json::from_slice(&it.headers).ok()),
        body_base64: small_body.map(|it| BASE64_STANDARD.encode(it)),
        bytes: event.bytes,
        key: small_body.is_none().then_some(&event.key),
        sha256: event.digest.map(hex::encode),
        part,
        epoch: event.epoch,
        seq: event.number,
    }
}

fn message(part: usize, driver: Name, event: &Event) -> Message {
    // A restored ledger gives its numbers again, but no two photos ever have one key.
    let mut id = hex::encode(&digest(&SHA256, event.key.as_bytes()).as_ref()[..16]);
    // One that was recovered with no headers is announced again once they are known.
    if event.origin.backend == 0 && event.extras.iter().any(|it| !it.headers.is_empty()) {
        id.push_str("-headers");
    }
    let body = serde_json::to_vec(&body(part, event)).expect("text and numbers are JSON");
    Message::new(Kind::Photo, driver, id, body.into())
}
