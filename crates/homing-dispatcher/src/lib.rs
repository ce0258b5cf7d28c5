//! A dispatcher's library. It pushes updates through backends' doors, and reads the fleet's events.
//!
//! It finds the doors through NATS, remembers each driver's backend, numbers and batches updates, and
//! retries them unchanged. `docs/doors.md` is its manual, and `examples/dispatcher.rs` a whole program.

mod directory;
mod events;
mod link;
mod settings;
mod topics;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, UNIX_EPOCH};

pub use async_nats;
use bytes::Bytes;
pub use homing_door::Verdict;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::directory::Directory;
pub use self::events::{Event, Events, Kind, Position};
use self::link::{BATCH_BYTES, Reply};
pub use self::settings::Settings;
pub use self::topics::Reached;

/// The pause before a retry doubles from the first to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(2)];
/// What an update counts for in the window, beside its bytes.
const WEIGHT: usize = 512;

type Cause = Box<dyn std::error::Error + Send + Sync>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use {path}: {cause}")]
    File { path: String, cause: Cause },
    #[error("no door is open: {0}")]
    NoDoor(String),
    #[error(transparent)]
    Nats(Cause),
}

/// Clones share the connections, the window and what is known of drivers.
#[derive(Clone)]
pub struct Dispatcher(Arc<Shared>);

struct Shared {
    directory: Arc<Directory>,
    window: Semaphore,
    last_sequence: AtomicU64,
    _tasks: JoinSet<()>,
}

/// An update, with all that may be said of it.
#[derive(Clone, Debug, Default)]
pub struct Update {
    pub driver: String,
    pub body: Bytes,
    /// By default it is the time, in Unix microseconds. Give an earlier outcome's to try that update again.
    pub sequence: Option<u64>,
    /// If no phone reads it now, it is kept for this long.
    pub keep: Option<Duration>,
    /// A kept update replaces an earlier one of the same key.
    pub key: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// It is `Unknown` or `BackedUp` only once the library has given up. After `BackedUp`, no try has sent anything.
    pub verdict: Verdict,
    pub sequence: u64,
    /// Some try's fate is unknown, so a phone may have shown the update, even if it is now `Offline` or `Superseded`.
    pub is_in_doubt: bool,
    /// Why the last try was refused, if that is known.
    pub error: Option<String>,
}

impl Dispatcher {
    /// Opens every backend's door that answers, and fails if none does.
    pub async fn connect(nats: async_nats::Client, settings: Settings) -> Result<Self, Error> {
        let window = Semaphore::new(settings.window_bytes.max(BATCH_BYTES + WEIGHT));
        let (directory, mut tasks) = (Arc::new(Directory::new(nats, settings)), JoinSet::new());
        tasks.spawn(directory.clone().follow().await?);
        directory.opened().await?;
        Ok(Self(Arc::new(Shared {
            directory,
            window,
            last_sequence: 0.into(),
            _tasks: tasks,
        })))
    }

    /// As [`Self::push_update`], for an update that is not to be kept.
    pub async fn push(&self, driver: &str, body: impl Into<Bytes>) -> Outcome {
        let update = Update {
            driver: driver.into(),
            body: body.into(),
            ..Update::default()
        };
        self.push_update(update).await
    }

    /// Waits for room in the window, and tries until the answer is final or the patience is spent.
    /// Run many at once. Dropping it ends the retries.
    ///
    /// A driver's updates can overtake each other, so await each if every one must be read.
    pub async fn push_update(&self, update: Update) -> Outcome {
        let (directory, settings) = (&self.0.directory, &self.0.directory.settings);
        let seconds = |it: Duration| u32::try_from(it.as_secs().max(1)).unwrap_or(u32::MAX);
        let update = homing_door::Update {
            tag: 0,
            driver: update.driver,
            sequence: update.sequence.unwrap_or_else(|| self.next_sequence()),
            body: update.body,
            sender: settings.sender.clone(),
            keep_seconds: update.keep.map_or(0, seconds),
            key: update.key.unwrap_or_default(),
        };
        let mut outcome = Outcome {
            verdict: Verdict::BackedUp,
            sequence: update.sequence,
            is_in_doubt: false,
            error: None,
        };
        let len = update.batched_len();
        if len > BATCH_BYTES {
            outcome.verdict = Verdict::Invalid;
            outcome.error = Some("the update is too large".into());
            return outcome;
        }
        let _room = self.0.window.acquire_many((len + WEIGHT) as u32).await;
        let (deadline, mut pause) = (Instant::now() + settings.patience, PAUSES[0]);
        for tries in 0.. {
            let reply = match directory.door_for(&update.driver, tries) {
                Some(link) => link.send(update.clone()).await,
                None => Reply::Unsent("no door is open"),
            };
            let is_stale = matches!(reply, Reply::Stale);
            (outcome.verdict, outcome.error) = match reply {
                Reply::Answer(answer) => {
                    directory.learn(&update.driver, &answer);
                    (
                        answer.verdict(),
                        Some(answer.error).filter(|it| !it.is_empty()),
                    )
                }
                Reply::Unsent(cause) => (Verdict::BackedUp, Some(cause.into())),
                Reply::Stale => (Verdict::BackedUp, Some("its backend is too busy".into())),
            };
            if !matches!(outcome.verdict, Verdict::Unknown | Verdict::BackedUp) {
                return outcome;
            }
            outcome.is_in_doubt |= outcome.verdict == Verdict::Unknown;
            if is_stale || Instant::now() + pause >= deadline {
                break;
            }
            sleep(pause.mul_f32(0.5 + fastrand::f32() / 2.0)).await;
            pause = PAUSES[1].min(2 * pause);
        }
        if outcome.is_in_doubt {
            outcome.verdict = Verdict::Unknown;
        }
        outcome
    }

    fn next_sequence(&self) -> u64 {
        let now_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        self.0.last_sequence.fetch_max(now_us, Ordering::Relaxed);
        self.0.last_sequence.fetch_add(1, Ordering::Relaxed)
    }
}
