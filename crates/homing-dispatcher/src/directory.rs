//! Which doors are open, and which each driver was last read through.
//!
//! All of it is a guess. Any door takes any driver's update, so a wrong one costs only time.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use homing_door::{Answer, Verdict};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::link::Link;
use crate::{Error, Settings};

/// Backends are asked for their doors this often, and sooner when one is missed.
const ASK_EVERY: Duration = Duration::from_secs(60);
/// The least time between two such questions, and what each open door adds to it.
const GAP: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(10)];
/// How long `connect` waits for all doors once one is open, and how long for that one.
const OPENING: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];

pub(crate) struct Directory {
    pub settings: Settings,
    pub nats: async_nats::Client,
    state: Mutex<State>,
    missed: Notify,
    hasher: RandomState,
}

#[derive(Default)]
struct State {
    routes: HashMap<Box<str>, u64>,
    /// In the order of their backends.
    open: Vec<(u64, Arc<Link>)>,
    /// The size of the roll, by the latest answer.
    backends: Option<usize>,
    last_fault: Option<String>,
}

/// A backend's answer on `homing.doors`.
#[derive(serde::Deserialize)]
struct Notice {
    backend: String,
    address: Option<String>,
    backends: Option<usize>,
}

impl Directory {
    pub fn new(nats: async_nats::Client, mut settings: Settings) -> Self {
        settings.tls.alpn_protocols = vec![b"h2".into()];
        Self {
            settings,
            nats,
            state: Mutex::default(),
            missed: Notify::new(),
            hasher: RandomState::new(),
        }
    }

    /// Gives the task that keeps a link to every door.
    pub async fn follow(self: Arc<Self>) -> Result<impl Future<Output = ()>, Error> {
        let inbox = self.nats.new_inbox();
        let notices = self.nats.subscribe(inbox.clone()).await;
        let mut notices = notices.map_err(|it| Error::Nats(it.into()))?;
        Ok(async move {
            let (mut links, mut linked) = (JoinSet::new(), HashSet::new());
            let mut asking = std::pin::pin!(self.keep_asking(inbox));
            loop {
                tokio::select! {
                    () = &mut asking => {}
                    Some(Ok(backend)) = links.join_next() => drop(linked.remove(&backend)),
                    Some(notice) = notices.next() => {
                        if let Some((backend, address)) = self.read(&notice.payload)
                            && linked.insert(backend)
                        {
                            links.spawn(self.clone().keep_link(backend, address));
                        }
                    }
                }
            }
        })
    }

    async fn keep_asking(&self, inbox: String) {
        let subject = format!("{}.doors", self.settings.prefix);
        loop {
            let (subject, asked_at) = (subject.clone(), Instant::now());
            _ = (self
                .nats
                .publish_with_reply(subject, inbox.clone(), "".into()))
            .await;
            let open = self.state.lock().open.len() as u32;
            sleep(GAP[0] + GAP[1] * open).await;
            if !self.state.lock().open.is_empty() {
                tokio::select! {
                    () = self.missed.notified() => {}
                    () = sleep_until(asked_at + ASK_EVERY) => {}
                }
            }
        }
    }

    fn read(&self, notice: &[u8]) -> Option<(u64, String)> {
        let notice: Notice = serde_json::from_slice(notice).ok()?;
        let mut state = self.state.lock();
        state.backends = notice.backends;
        if notice.address.is_none() {
            (state.last_fault).get_or_insert("the backends have no `[dispatch.door]` table".into());
        }
        Some((backend(&notice.backend)?, notice.address?))
    }

    async fn keep_link(self: Arc<Self>, backend: u64, address: String) -> u64 {
        let link = Arc::<Link>::default();
        let on_open = || {
            let open = &mut self.state.lock().open;
            open.insert(
                open.partition_point(|it| it.0 < backend),
                (backend, link.clone()),
            );
        };
        let Err(cause) = link.run((backend, &address), &self.settings, on_open).await;
        tracing::info!(address, %cause, "a door is closed");
        let mut state = self.state.lock();
        state.open.retain(|it| it.0 != backend);
        state.last_fault = Some(format!("{address}: {cause}"));
        link.close();
        self.missed.notify_one();
        backend
    }

    pub async fn opened(&self) -> Result<(), Error> {
        let began = Instant::now();
        loop {
            sleep(Duration::from_millis(10)).await;
            let (state, waited) = (self.state.lock(), began.elapsed());
            let has_all = state.backends.is_some_and(|it| it <= state.open.len());
            if !state.open.is_empty() && (has_all || waited >= OPENING[0]) {
                return Ok(());
            } else if waited >= OPENING[1] {
                let silence = || format!("no backend answers on {}.doors", self.settings.prefix);
                return Err(Error::NoDoor(
                    state.last_fault.clone().unwrap_or_else(silence),
                ));
            }
        }
    }

    /// Without a route, a driver's first tries all take one way, which keeps their order, and retries take others.
    pub fn door_for(&self, driver: &str, tries: usize) -> Option<Arc<Link>> {
        let state = self.state.lock();
        let route = state.routes.get(driver);
        let own = route.and_then(|it| state.open.binary_search_by_key(it, |it| it.0).ok());
        let any =
            || (self.hasher.hash_one(driver) as usize / 2 + tries).checked_rem(state.open.len());
        Some(state.open[own.or_else(any)?].1.clone())
    }

    pub fn learn(&self, driver: &str, answer: &Answer) {
        let state = &mut *self.state.lock();
        if let Some(via) = backend(&answer.via) {
            match state.routes.get_mut(driver) {
                Some(route) => *route = via,
                None => _ = state.routes.insert(driver.into(), via),
            }
            if state.open.binary_search_by_key(&via, |it| it.0).is_err() {
                self.missed.notify_one();
            }
        } else if answer.verdict() == Verdict::Offline || !answer.error.is_empty() {
            state.routes.remove(driver);
        }
    }
}

pub(crate) fn backend(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok()
}
