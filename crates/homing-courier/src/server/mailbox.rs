//! Each worker's mailbox, through which other threads have it send updates.
//!
//! To send one from outside, a thread must take the whole worker's lock, and pull the session into
//! its own cache. A [`Poster`] takes neither, and wakes a worker once for many updates.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::{Handle, Id};
use tokio::sync::Notify;

use super::Visit;
use super::line::{Line, Waiter};
use crate::{UpdateError, UpdateLabel, UpdateOutcome};

/// A worker reads its socket after so many, so it takes updates no faster than their answers.
const TURN: usize = 64;
/// A poster is crowded while so many of its updates wait for their workers.
const CROWD: usize = 1024;
/// So many fates pay for a wake-up, so they wait for no more.
const FULL_TRAY: usize = 96;

thread_local! {
    static OWN: RefCell<Option<(Id, Arc<Mailbox>)>> = const { RefCell::new(None) };
}

#[derive(Default)]
pub(super) struct Mailbox {
    queue: Mutex<Queue>,
    /// The posts that are being sent. Its lock keeps them in order.
    turn: Mutex<Vec<Post>>,
    bell: Notify,
}

#[derive(Default)]
struct Queue {
    posts: VecDeque<Post>,
    /// Its worker has stopped.
    is_closed: bool,
}

struct Post {
    line: Weak<Line>,
    label: UpdateLabel,
    update: Bytes,
    slip: Slip,
}

impl Mailbox {
    /// Call it on a worker's runtime.
    pub fn of_this_worker() -> Arc<Self> {
        let runtime = Handle::current();
        OWN.with_borrow_mut(|own| {
            own.take_if(|(id, it)| *id != runtime.id() || it.queue.lock().is_closed);
            let (_, mailbox) = own.get_or_insert_with(|| {
                let mailbox = Arc::<Self>::default();
                runtime.spawn(Attendant(mailbox.clone()).run());
                (runtime.id(), mailbox)
            });
            mailbox.clone()
        })
    }

    /// Sends up to so many updates, and says whether more wait. Hold no session's lock.
    pub fn serve(&self, most: usize) -> bool {
        let (mut turn, mut queue) = (self.turn.lock(), self.queue.lock());
        let count = most.min(queue.posts.len());
        turn.extend(queue.posts.drain(..count));
        let has_more = !queue.posts.is_empty();
        drop(queue);
        turn.drain(..).for_each(Post::send);
        has_more
    }
}

impl Post {
    fn send(self) {
        let tray = self.slip.tray.as_ref().expect("it is not settled");
        if tray.unserved.fetch_sub(1, Ordering::Relaxed) == CROWD / 2 {
            tray.bell.notify_one();
        }
        match self.line.upgrade() {
            Some(line) => {
                _ = line.send_update(|| self.label, &self.update, Waiter::Slip(self.slip))
            }
            None => self.slip.settle(Err(UpdateError::NoSession)),
        }
    }
}

/// The task that serves a mailbox on its worker.
struct Attendant(Arc<Mailbox>);

impl Attendant {
    async fn run(self) {
        loop {
            self.0.bell.notified().await;
            while self.0.serve(TURN) {
                tokio::task::yield_now().await;
            }
        }
    }
}

impl Drop for Attendant {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.serve(usize::MAX);
    }
}

/// The session that a driver's updates go on. Keep it only for a moment, since a session's end is
/// not seen while it is held.
pub struct Recipient {
    pub visit: Visit,
    pub(super) line: Arc<Line>,
}

impl Recipient {
    /// As [`Courier::is_silent`](super::Courier::is_silent).
    pub fn is_silent(&self) -> bool {
        self.line.is_silent()
    }

    /// As [`Courier::is_in_doubt`](super::Courier::is_in_doubt).
    pub fn is_in_doubt(&self) -> bool {
        self.line.is_in_doubt()
    }
}

/// What became of a posted update. After an error, nothing has been sent.
pub type Fate = Result<UpdateOutcome, UpdateError>;

/// Has workers send updates, and gathers the [`Fate`] of each. One session's go out in order.
#[derive(Default)]
pub struct Poster {
    tray: Arc<Tray>,
    /// The workers that have not been told of their latest posts.
    unrung: Vec<Arc<Mailbox>>,
}

#[derive(Default)]
struct Tray {
    fates: Mutex<Fates>,
    unserved: AtomicUsize,
    bell: Notify,
}

#[derive(Default)]
struct Fates {
    settled: Vec<(u64, Fate)>,
    /// The poster will look again by itself, so only an urgent fate or a full tray rings.
    is_pacing: bool,
}

impl Poster {
    /// Its fate comes under `tag`. Call [`Self::flush`] after the last of a batch.
    pub fn post(
        &mut self,
        to: &Recipient,
        (label, update): (UpdateLabel, Bytes),
        (tag, is_urgent): (u64, bool),
    ) {
        let (mailbox, tray) = (&to.line.mailbox, Some(self.tray.clone()));
        self.tray.unserved.fetch_add(1, Ordering::Relaxed);
        let mut queue = mailbox.queue.lock();
        queue.posts.push_back(Post {
            line: Arc::downgrade(&to.line),
            label,
            update,
            slip: Slip {
                tray,
                tag,
                is_urgent,
            },
        });
        let is_closed = queue.is_closed;
        drop(queue);
        if is_closed {
            mailbox.serve(usize::MAX);
        } else if !self.unrung.iter().any(|it| Arc::ptr_eq(it, mailbox)) {
            self.unrung.push(mailbox.clone());
        }
    }

    /// Wakes the workers that have new posts.
    pub fn flush(&mut self) {
        self.unrung.drain(..).for_each(|it| it.bell.notify_one());
    }

    /// Whether the workers are behind. [`Self::rung`] ends once they have caught up.
    pub fn is_crowded(&self) -> bool {
        self.tray.unserved.load(Ordering::Relaxed) >= CROWD
    }

    /// Adds the fates so far to `fates`, and says whether there were any. If so, only an urgent one
    /// or a full tray rings until the next call, so make that call soon.
    pub fn take_fates(&self, fates: &mut impl Extend<(u64, Fate)>) -> bool {
        let own = &mut *self.tray.fates.lock();
        own.is_pacing = !own.settled.is_empty();
        fates.extend(own.settled.drain(..));
        own.is_pacing
    }

    /// Waits until there may be a fate to take, or room again.
    pub async fn rung(&self) {
        self.tray.bell.notified().await;
    }
}

/// Takes an update's fate back to its poster. If it is dropped, the outcome is unknown.
pub(super) struct Slip {
    tray: Option<Arc<Tray>>,
    tag: u64,
    is_urgent: bool,
}

impl Slip {
    pub fn settle(mut self, fate: Fate) {
        self.hand_in(fate);
    }

    fn hand_in(&mut self, fate: Fate) {
        let Some(tray) = self.tray.take() else {
            return;
        };
        let mut fates = tray.fates.lock();
        fates.settled.push((self.tag, fate));
        let rings = self.is_urgent || !fates.is_pacing || fates.settled.len() == FULL_TRAY;
        drop(fates);
        if rings {
            tray.bell.notify_one();
        }
    }
}

impl Drop for Slip {
    fn drop(&mut self) {
        self.hand_in(Ok(UpdateOutcome::Unknown));
    }
}
