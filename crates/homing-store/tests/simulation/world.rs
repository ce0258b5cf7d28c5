//! A modelled ledger and bucket, whose requests and answers are delayed and lost.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use fastrand::Rng;
use homing_ledger::{Digest, Model};
use homing_store::rules::{Request, Services};
use parking_lot::{Mutex, MutexGuard};

type Effect = Box<dyn FnOnce(&mut State) + Send>;

pub struct State {
    pub random: Rng,
    /// The real rules of the ledger, in SQL.
    pub ledger: Model,
    pub now_us: u64,
    pub bucket: BTreeMap<String, Digest>,
    /// Requests whose senders have given up, and which may yet arrive.
    pub in_flight: Vec<Effect>,
    pub is_ledger_down: bool,
    pub is_bucket_down: bool,
    /// Of a hundred requests, how many get no answer while the services are up.
    pub loss: u8,
}

#[derive(Clone)]
pub struct World(Arc<Mutex<State>>);

/// Lets any other task run first, for any length of time.
pub async fn pause() {
    let mut has_paused = false;
    poll_fn(|cx| match std::mem::replace(&mut has_paused, true) {
        true => Poll::Ready(()),
        false => {
            cx.waker().wake_by_ref();
            Poll::Pending
        }
    })
    .await;
}

impl World {
    pub fn new(state: State) -> Self {
        Self(Arc::new(Mutex::new(state)))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    /// A request that gets no answer is lost, has taken effect, or will later.
    async fn request<T: Send>(
        &self,
        is_down: fn(&State) -> bool,
        effect: impl FnOnce(&mut State) -> T + Send + 'static,
    ) -> io::Result<T> {
        pause().await;
        let answer = {
            let state = &mut *self.state();
            match is_down(state) || state.random.u8(..100) < state.loss {
                false => Some(effect(state)),
                true => {
                    match state.random.u8(..3) {
                        0 => drop(effect(state)),
                        1 => state.in_flight.push(Box::new(|it| drop(effect(it)))),
                        _ => {}
                    }
                    None
                }
            }
        };
        pause().await;
        answer.ok_or(io::ErrorKind::TimedOut.into())
    }

    /// As on Garage, a write that fails may erase what its key held.
    pub async fn put(&self, key: String, photo: Digest) -> io::Result<()> {
        let written = key.clone();
        let write = move |state: &mut State| _ = state.bucket.insert(written, photo);
        let outcome = self.request(|it| it.is_bucket_down, write).await;
        let mut state = self.state();
        if outcome.is_err() && state.random.bool() {
            state.bucket.remove(&key);
        }
        outcome
    }
}

impl Services for World {
    async fn run<T: Request>(&self, operation: &T) -> io::Result<T::Output> {
        let operation = operation.clone();
        let commit = move |state: &mut State| state.ledger.run(state.now_us, &operation);
        self.request(|it| it.is_ledger_down, commit).await
    }

    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        Ok(self.digest(key).await?.map(Bytes::from_owner))
    }

    async fn digest(&self, key: &str) -> io::Result<Option<Digest>> {
        let key = key.to_owned();
        let read = move |state: &mut State| state.bucket.get(&key).copied();
        self.request(|it| it.is_bucket_down, read).await
    }

    async fn delete(&self, key: &str) -> io::Result<()> {
        let key = key.to_owned();
        let delete = move |state: &mut State| _ = state.bucket.remove(&key);
        self.request(|it| it.is_bucket_down, delete).await
    }
}
