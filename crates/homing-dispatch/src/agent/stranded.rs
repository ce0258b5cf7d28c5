//! Keeps a driver's pings in order across runs of its app.
//!
//! Within a run, a phone sends its unsettled pings again on each session. A new run cannot, so its
//! backend asks the others for copies of those that they have yet to save, and saves those first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Agent, FIRST_DIAL, Host, PAGE};
use crate::lease::{TERM, publishers};
use crate::message::{BackendId, Message, Run, Stranded};

/// Inquiries are this far apart for each backend, so that each hears no more of them than of heartbeats.
const GAP_PER_BACKEND: Duration = Duration::from_millis(5);
/// An answer is taken for lost if a heartbeat comes without it, this long after the question.
const LOST: Duration = Duration::from_millis(500);
/// So many of the largest pings fit in a message.
const PINGS_PER_MESSAGE: usize = 8;

#[derive(Default)]
pub struct Inquiries {
    /// They are numbered down from the top, and roll calls up from 0.
    open: BTreeMap<u64, Inquiry>,
    made: u64,
    next_at: Duration,
    /// When this backend was last without NATS, other than while it first dialled.
    unconnected_at: Option<Duration>,
}

struct Inquiry {
    runs: Vec<Run>,
    made_at: Duration,
    asked_again_at: BTreeMap<BackendId, Duration>,
    answered: BTreeSet<BackendId>,
    has_probed: bool,
}

impl Inquiry {
    /// The answer to the call follows the pings, and comes from a backend of 0.3.0 too.
    fn questions(&self, number: u64) -> [Message; 2] {
        let call = Message::Call {
            number,
            drivers: Vec::new(),
            revocations: Vec::new(),
            mailboxes: Vec::new(),
        };
        [Message::WantPings(self.runs.clone()), call]
    }
}

impl Inquiries {
    pub fn answer(&mut self, number: u64, from: BackendId) {
        if let Some(inquiry) = self.open.get_mut(&number) {
            inquiry.answered.insert(from);
        }
    }
}

impl<H: Host> Agent<H> {
    pub(super) fn review_inquiries(&mut self, now: Duration) {
        let is_connected = self.host.is_connected();
        if !is_connected && (self.echo_at.is_some() || now >= FIRST_DIAL) {
            self.inquiries.unconnected_at = Some(now);
        }
        // NATS says that it has dropped a backend only to one who writes to it.
        for it in self.inquiries.open.values_mut().filter(|it| !it.has_probed) {
            it.has_probed = true;
            for silent in self
                .roster
                .reachable()
                .filter(|id| !it.answered.contains(id))
            {
                self.host.send(Some(silent), &Message::Here(Vec::new()));
            }
        }
        self.conclude_inquiries(now);
        let may_ask = is_connected && now >= self.inquiries.next_at;
        let runs = self.host.take_new_runs(if may_ask { PAGE } else { 0 });
        if runs.is_empty() {
            return;
        }
        let number = !self.inquiries.made;
        self.inquiries.made += 1;
        self.inquiries.next_at = now + GAP_PER_BACKEND * self.roster.count() as u32;
        let inquiry = Inquiry {
            runs,
            made_at: now,
            asked_again_at: BTreeMap::new(),
            answered: BTreeSet::new(),
            has_probed: false,
        };
        for question in inquiry.questions(number) {
            self.host.send(None, &question);
            self.own_mail.push_back(question);
        }
        self.inquiries.open.insert(number, inquiry);
    }

    /// Takes a backend's heartbeat. A slow NATS delays that too, so lateness repeats few questions.
    pub(super) fn inquire_again(&mut self, now: Duration, backend: BackendId) {
        let open = self.inquiries.open.iter_mut();
        for (&number, inquiry) in open.filter(|it| !it.1.answered.contains(&backend)) {
            let asked_at = inquiry
                .asked_again_at
                .entry(backend)
                .or_insert(inquiry.made_at);
            if now >= *asked_at + LOST {
                *asked_at = now;
                for question in inquiry.questions(number) {
                    self.host.send(Some(backend), &question);
                }
            }
        }
    }

    /// Pings may have waited in this backend's sockets through a pause. It leaves an inquiry's call
    /// unanswered then, so that the question comes again when they have been read.
    pub(super) fn puts_off(&mut self, now: Duration, from: BackendId, call: u64) -> bool {
        self.notice_pause(now);
        call > u64::MAX / 2 && from != self.id && !self.pauses.is_clear(now)
    }

    pub(super) fn send_stranded(&mut self, now: Duration, to: BackendId, runs: &[Run]) {
        self.notice_pause(now);
        let mut pings = self.host.stranded_pings(runs);
        let waited = |ping: &Stranded| {
            let read_at = now.saturating_sub(ping.age);
            read_at - self.pauses.earliest(read_at)
        };
        // These runs may have begun after the pause, so only a session can show that their pings waited.
        let firsts = pings
            .iter()
            .filter(|it| it.sequence == 0 && !waited(it).is_zero());
        let new = BTreeSet::from_iter(firsts.map(|it| it.instance));
        for ping in &mut pings {
            let is_new = new.contains(&ping.instance);
            let most = self.session_age(ping).or(is_new.then_some(Duration::ZERO));
            ping.age += waited(ping).min(most.unwrap_or(Duration::MAX));
        }
        for page in pings.chunks(PINGS_PER_MESSAGE) {
            self.send(to, Message::Pings(page.to_vec()));
        }
    }

    /// How long the ping's run had had its session here when it was read. It cannot have waited for longer.
    fn session_age(&self, ping: &Stranded) -> Option<Duration> {
        let since = self.host.session(&ping.driver)?;
        // A wall clock that is behind the session's says nothing.
        let age = Duration::from_millis(ping.time_ms.checked_sub(since.micros / 1000)?);
        (since.origin?.0 == ping.instance).then_some(age)
    }

    /// After an outage of NATS, the backends that have yet to return to it are waited for too.
    pub(super) fn conclude_inquiries(&mut self, now: Duration) {
        let outage = self.inquiries.unconnected_at.filter(|&it| now < it + TERM);
        self.inquiries.open.retain(|_, inquiry| {
            let returning = publishers(self.lease.last_roll()).filter(|_| outage.is_some());
            let mut awaited = self.roster.reachable().chain(returning);
            let is_whole = awaited.all(|it| inquiry.answered.contains(&it));
            let waited = now
                - inquiry
                    .made_at
                    .max(self.inquiries.unconnected_at.unwrap_or_default());
            let is_over = is_whole || waited >= TERM;
            if is_over {
                inquiry
                    .runs
                    .iter()
                    .for_each(|it| self.host.release_pings(it));
            }
            !is_over
        });
    }
}
