//! The updates that were given up on a session whose phone may yet show them.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use futures_util::future::{BoxFuture, Shared};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use homing_courier::UpdateAnswer;
use tokio::time::Instant;

use crate::message::Since;

/// A phone keeps the unread updates of a session that has ended. This many are remembered.
const MAX_ORPHANS: usize = 65_536;
/// And for this long. The app has most likely ended, and its dispatcher may be waiting for an answer.
const ORPHAN_LIFE: Duration = Duration::from_secs(600);

/// An update's driver, sender and sequence.
pub type Key = (String, u64, u64);
/// It is `None` if the session ends first.
pub type Answer = Shared<BoxFuture<'static, Option<UpdateAnswer>>>;

#[derive(Default)]
pub struct Stranded {
    sessions: HashMap<Key, Vec<Since>>,
    /// Each says whether its phone answered before its session ended.
    awaited: FuturesUnordered<BoxFuture<'static, (Key, Since, bool)>>,
    orphans: VecDeque<(Instant, Key, Since)>,
}

impl Stranded {
    /// It does nothing if the phone has answered.
    pub fn add(&mut self, key: Key, (session, answer): (Since, Answer)) {
        if let Some(Some(_)) = answer.peek() {
            return;
        }
        let sessions = self.sessions.entry(key.clone()).or_default();
        if !sessions.contains(&session) {
            sessions.push(session);
            let end = answer.map(move |answer| (key, session, answer.is_some()));
            self.awaited.push(end.boxed());
        }
    }

    pub fn sessions(&self, key: &Key) -> &[Since] {
        self.sessions.get(key).map_or(&[], Vec::as_slice)
    }

    /// Takes the next late answer or end of a session, if any is awaited. It is cancel-safe.
    pub async fn advance(&mut self) -> Option<()> {
        while let Some((_, key, session)) = self.orphans.pop_front_if(|it| it.0 <= Instant::now()) {
            self.forget(&key, session);
        }
        let (key, session, is_answered) = self.awaited.next().await?;
        if is_answered {
            self.forget(&key, session);
        } else {
            (self.orphans).push_back((Instant::now() + ORPHAN_LIFE, key, session));
        }
        let is_full = self.orphans.len() > MAX_ORPHANS;
        if let Some((_, key, session)) = self.orphans.pop_front_if(|_| is_full) {
            self.forget(&key, session);
        }
        Some(())
    }

    fn forget(&mut self, key: &Key, session: Since) {
        if let Some(sessions) = self.sessions.get_mut(key) {
            sessions.retain(|it| *it != session);
            if sessions.is_empty() {
                self.sessions.remove(key);
            }
        }
    }
}
