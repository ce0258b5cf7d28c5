//! What a backend knows of the updates that the ledger keeps for its drivers.
//!
//! A mailbox is read when its driver arrives, and whenever a roll call says that it has news.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use homing_ledger::{Collect, KeptId, KeptPage};

use crate::message::Since;

/// One query reads this many mailboxes, so its answer holds 16 MiB at most.
const BATCH: usize = 64;
const RETRY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Mailboxes {
    drivers: BTreeMap<String, Mailbox>,
    /// When each is to be read.
    due: BTreeSet<(Duration, String)>,
    /// The one query that is under way.
    reading: Vec<Collect>,
    may_read_at: Duration,
}

#[derive(Default)]
struct Mailbox {
    session: Option<Since>,
    /// The last reading found nothing that has not been sent on `session`.
    is_sent: bool,
    /// It may have gained an update since the last reading began.
    has_news: bool,
    /// Sent on `session`, and not answered.
    awaited: Vec<KeptId>,
    /// Answered, and still in the ledger.
    answered: Vec<KeptId>,
    due_at: Option<Duration>,
}

impl Mailboxes {
    /// Takes the session that a driver's updates go on.
    pub fn follow(&mut self, now: Duration, driver: &str, session: Option<Since>) {
        if self.drivers.get(driver).and_then(|it| it.session) != session {
            let mailbox = self.drivers.entry(driver.into()).or_default();
            (mailbox.session, mailbox.awaited) = (session, Vec::new());
            self.hear_news(now, driver);
        }
    }

    pub fn hear_news(&mut self, now: Duration, driver: &str) {
        if let Some(mailbox) = self.drivers.get_mut(driver) {
            (mailbox.is_sent, mailbox.has_news) = (false, true);
            self.read_by(now, driver);
        }
    }

    pub fn drivers(&self) -> Vec<String> {
        self.drivers.keys().cloned().collect()
    }

    /// Whether a new update would follow all those that are kept.
    pub fn is_sent(&self, driver: &str) -> bool {
        self.drivers.get(driver).is_some_and(|it| it.is_sent)
    }

    /// Takes a phone's answer. Whatever it is, that phone will not show the update again.
    pub fn answered(&mut self, now: Duration, driver: &str, id: KeptId) {
        let mailbox = self.drivers.entry(driver.into()).or_default();
        mailbox.awaited.retain(|it| *it != id);
        mailbox.answered.push(id);
        let wait = RETRY * u32::from(!mailbox.awaited.is_empty());
        self.read_by(now + wait, driver);
    }

    /// The next query, if one is due. Its outcome goes to [`Self::collected`].
    pub fn poll(&mut self, now: Duration) -> Option<Vec<Collect>> {
        if !self.reading.is_empty() || now < self.may_read_at {
            return None;
        }
        while self.reading.len() < BATCH && self.due.first().is_some_and(|it| it.0 <= now) {
            let (_, driver) = self.due.pop_first()?;
            let mailbox = self.drivers.get_mut(&driver)?;
            (mailbox.due_at, mailbox.has_news) = (None, false);
            let answered = mailbox.answered.clone();
            match mailbox.session.is_none() && answered.is_empty() {
                true => drop(self.drivers.remove(&driver)),
                false => self.reading.push(Collect { driver, answered }),
            }
        }
        (!self.reading.is_empty()).then(|| self.reading.clone())
    }

    /// `send` puts an update on a session, and says whether that had room.
    pub fn collected(
        &mut self,
        now: Duration,
        pages: Option<Vec<KeptPage>>,
        mut send: impl FnMut(&str, Since, KeptId, &[u8]) -> bool,
    ) {
        let reading = std::mem::take(&mut self.reading);
        let Some(pages) = pages else {
            self.may_read_at = now + RETRY;
            return (reading.iter()).for_each(|it| self.read_by(now, &it.driver));
        };
        for (Collect { driver, answered }, page) in reading.into_iter().zip(pages) {
            let mailbox = self.drivers.entry(driver.clone()).or_default();
            mailbox.answered.drain(..answered.len());
            let Some(session) = mailbox.session else {
                self.read_by(now, &driver);
                continue;
            };
            let is_whole = page.updates.iter().all(|(id, body)| {
                let is_new = !mailbox.awaited.contains(id) && !mailbox.answered.contains(id);
                let goes = is_new && send(&driver, session, *id, body);
                mailbox.awaited.extend(goes.then_some(id));
                goes || !is_new
            }) && !page.more;
            mailbox.is_sent = is_whole && !mailbox.has_news;
            if !is_whole && mailbox.awaited.is_empty() {
                self.read_by(now + RETRY, &driver);
            }
        }
    }

    fn read_by(&mut self, time: Duration, driver: &str) {
        if let Some(mailbox) = self.drivers.get_mut(driver)
            && mailbox.due_at.is_none_or(|it| time < it)
        {
            if let Some(later) = mailbox.due_at.replace(time) {
                self.due.remove(&(later, driver.into()));
            }
            self.due.insert((time, driver.into()));
        }
    }
}
