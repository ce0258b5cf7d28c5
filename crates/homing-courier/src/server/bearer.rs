//! A driver who shows her token with a request of another protocol, and has no courier's session.

use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use homing::ConnectionId;
use homing::quic::Valve;
use tokio::sync::Notify;
use tokio::sync::mpsc::Receiver;
use tokio::time::timeout;

use super::clerk::{Clerk, Progress};
use super::{Activity, ActivityKind, Courier, Visit, doubt, task};
use crate::protocol::{CONTROL_STREAM, Desk, Heading, Signer};
use crate::{Fault, Name, Refusal, token};

/// How long a request waits for a backend to take or renew its lease.
const LEASE_PATIENCE: Duration = Duration::from_secs(5);

/// A token that has been accepted. Revocations reach it for as long as it is kept.
pub struct Bearer {
    courier: Courier,
    driver: Name,
    key: Signer,
    validity: Arc<Validity>,
}

pub(super) struct Validity {
    expiry_s: u64,
    is_revoked: AtomicBool,
    changed: Notify,
}

/// Those of each driver.
#[derive(Default)]
pub(super) struct Bearers(HashMap<Name, Vec<Weak<Validity>>>);

impl Bearers {
    pub fn revoke(&self, driver: &Name, until_s: u64) {
        let all = self
            .0
            .get(driver)
            .into_iter()
            .flatten()
            .filter_map(Weak::upgrade);
        for validity in all.filter(|it| it.expiry_s <= until_s) {
            validity.is_revoked.store(true, Ordering::Release);
            validity.changed.notify_waiters();
        }
    }

    /// The keys or the time have changed.
    pub fn review(&self) {
        let all = self.0.values().flatten().filter_map(Weak::upgrade);
        all.for_each(|it| it.changed.notify_waiters());
    }
}

impl Courier {
    /// Judges a token as a session's hello is judged. [`Fault::Busy`] says that it cannot tell for now.
    pub async fn admit_bearer(&self, token: &str) -> Result<Bearer, Fault> {
        let shared = &self.0;
        (timeout(LEASE_PATIENCE, self.passing_traffic()).await).or(Err(Fault::Busy))?;
        let verify = || {
            let config = shared.config.load();
            config.accepts(None)?;
            config.verify(token, shared.time.unix_us())
        };
        let jwt = shared.config.load().jwt.clone();
        let jwt = jwt.filter(|it| it.has_keys() && token::claim(token).is_none());
        let ((driver, expiry_s), key) = match (verify(), jwt) {
            _ if token.len() > token::MAX_JWT_BYTES => return Err(Fault::InvalidToken),
            (Err(Fault::Busy), Some(jwt)) => {
                let fetched = jwt.prove_after_fetch(token, shared.time.unix_us() / 1_000_000);
                (timeout(doubt::FETCH_PATIENCE, fetched).await).or(Err(Fault::Busy))??;
                verify()
            }
            (verdict, _) => verdict,
        }?;
        let validity = Arc::new(Validity {
            expiry_s,
            is_revoked: false.into(),
            changed: Notify::new(),
        });
        // It is judged and listed under one lock, so that no revocation falls between the two.
        let mut roster = shared.roster.lock();
        if roster.is_revoked(&driver, expiry_s) {
            return Err(Fault::InvalidToken);
        }
        let listed = roster.bearers.0.entry(driver.clone()).or_default();
        listed.push(Arc::downgrade(&validity));
        Ok(Bearer {
            courier: self.clone(),
            driver,
            key,
            validity,
        })
    }
}

impl Bearer {
    pub fn driver(&self) -> &Name {
        &self.driver
    }

    /// It is shut outside the backend's lease's term.
    pub fn valve(&self) -> Arc<Valve> {
        self.courier.0.valve.clone()
    }

    /// Whether a new request may rest on it.
    pub fn is_in_force(&self) -> bool {
        self.time_left().is_ok() && self.courier.passes_traffic()
    }

    /// Ends when the token has expired or been revoked, or its key has been withdrawn.
    pub async fn lapse(&self) -> Fault {
        loop {
            let changed = self.validity.changed.notified();
            match self.time_left() {
                Ok(left) => _ = timeout(left.min(task::LONGEST_SLEEP), changed).await,
                Err(fault) => return fault,
            }
        }
    }

    fn time_left(&self) -> Result<Duration, Fault> {
        let shared = &self.courier.0;
        if self.validity.is_revoked.load(Ordering::Acquire) {
            return Err(Fault::InvalidToken);
        }
        shared.config.load().accepts(Some(self.key))?;
        let now = Duration::from_micros(shared.time.unix_us());
        let left = Duration::from_secs(self.validity.expiry_s).checked_sub(now);
        left.filter(|it| !it.is_zero()).ok_or(Fault::ExpiredToken)
    }

    /// Stores an item as a session's clerk does, and gives the same receipt. Its `body` must have the heading's size.
    pub async fn store(
        &self,
        session: ConnectionId,
        heading: Heading,
        body: Receiver<Vec<u8>>,
    ) -> Result<[u8; 32], Refusal> {
        let shared = &self.courier.0;
        if heading.size > shared.config.load().max_photo_bytes {
            return Err(Refusal::TooLarge);
        }
        let mut clerk = Clerk::new(shared.clone(), session);
        clerk.token_expiry_s = self.validity.expiry_s;
        clerk.begin_item(CONTROL_STREAM, &self.driver, &heading)?;
        let mut upload = Upload {
            clerk,
            body: Some(body),
            piece: Vec::new(),
            taken: 0,
            missing: heading.size,
        };
        poll_fn(|cx| upload.poll(cx)).await?;
        let receipt = heading.receipt(&self.driver);
        shared.announce(Activity {
            driver: self.driver.clone(),
            visit: Visit {
                session,
                since_us: shared.time.unix_us(),
                origin: None,
            },
            kind: ActivityKind::of_item(heading.id, heading.size),
        });
        Ok(receipt)
    }
}

impl Drop for Bearer {
    fn drop(&mut self) {
        let Bearers(all) = &mut self.courier.0.roster.lock().bearers;
        let listed = all.entry(self.driver.clone()).or_default();
        listed.retain(|it| it.as_ptr() != Arc::as_ptr(&self.validity));
        if listed.is_empty() {
            all.remove(&self.driver);
        }
    }
}

/// The clerk's only item, so any stream's ID will do for it.
struct Upload {
    clerk: Clerk,
    /// Until its end.
    body: Option<Receiver<Vec<u8>>>,
    piece: Vec<u8>,
    taken: usize,
    missing: u64,
}

impl Upload {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), Refusal>> {
        loop {
            self.feed(cx)?;
            if let (_, Progress::Done(outcome)) = ready!(self.clerk.poll(cx, |_| true)) {
                return Poll::Ready(outcome);
            }
        }
    }

    fn feed(&mut self, cx: &mut Context<'_>) -> Result<(), Refusal> {
        while let Some(body) = &mut self.body {
            if let rest @ [_, ..] = &self.piece[self.taken..] {
                let length @ 1.. = rest.len().min(self.clerk.item_room(CONTROL_STREAM)) else {
                    break;
                };
                self.clerk.item_bytes(CONTROL_STREAM, &rest[..length]);
                self.taken += length;
                continue;
            }
            match body.poll_recv(cx) {
                Poll::Pending => break,
                Poll::Ready(Some(piece)) => {
                    let missing = self.missing.checked_sub(piece.len() as u64);
                    (self.missing, self.piece, self.taken) =
                        (missing.ok_or(Refusal::Malformed)?, piece, 0);
                }
                Poll::Ready(None) if self.missing > 0 => return Err(Refusal::Malformed),
                Poll::Ready(None) => {
                    (self.body, self.piece) = (None, Vec::new());
                    self.clerk.end_item(CONTROL_STREAM);
                }
            }
        }
        Ok(())
    }
}
