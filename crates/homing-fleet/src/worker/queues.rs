//! Measures the queues between the balancers and a worker, by the round trips of probes.
//!
//! A probe waits in the same queues as phones' packets: in front of the balancer, and in the
//! worker's own socket. What it takes over the least of recent round trips is their delay. The wait
//! in the worker's socket is left out, since only the worker's driver can tell that from a stall.
//! A balancer's packet thread answers, so its control thread has no work from them.

use std::time::Duration;

use homing_quic::{Load, Time};

use super::Worker;
use crate::Shed;
use crate::message::Stamp;
use crate::probe::Probe;
use crate::timing::UNANSWERED;

/// The least round trip is that of the last one or two such periods. It must outlast an overload.
const PERIOD: Duration = Duration::from_secs(60);
/// A probe goes by the link of every so many datagrams.
/// It is more often while the listener limits work, or is about to.
const DATAGRAMS_A_SOUNDING: u32 = 128;
const SHORTEST_GAP: Duration = Duration::from_millis(10);

/// Between the probes that the links get in turn: while phones' datagrams come, and otherwise.
const TURNS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];

#[derive(Default)]
pub(super) struct Queues {
    /// How many links have had a turn, when the last did, and whether a phone's datagram has come since.
    turns: usize,
    last_turn: Time,
    is_busy: bool,
    /// When the first probe left since anything last came to this worker.
    pub unanswered: Option<Time>,
    /// Indexed by link.
    bases: Vec<Base>,
    datagrams: u32,
    next_sounding: Time,
    own_wait: Duration,
}

/// The least round trips of the last period and of this one.
#[derive(Clone, Copy, Default)]
struct Base {
    least: [Duration; 2],
    period_ends: Time,
    last_timed: Time,
}

impl Queues {
    pub fn has_timed(&self, now: Time, link: u16) -> bool {
        (self.bases.get(usize::from(link))).is_some_and(|it| it.is_known(now))
    }

    pub fn is_deaf(&self, now: Time) -> bool {
        self.unanswered
            .is_some_and(|since| now - since >= UNANSWERED)
    }
}

impl Base {
    fn is_known(&self, now: Time) -> bool {
        self.period_ends != Time::ZERO && now < self.period_ends + PERIOD
    }

    fn excess(&mut self, now: Time, round_trip: Duration) -> Duration {
        if !self.is_known(now) {
            (self.least, self.period_ends) = ([round_trip; 2], now + PERIOD);
        } else if now >= self.period_ends {
            (self.least, self.period_ends) = ([self.least[1], round_trip], now + PERIOD);
        }
        self.least[1] = self.least[1].min(round_trip);
        round_trip - self.least[0].min(self.least[1])
    }
}

impl Worker {
    /// Says how long the datagrams of the next batch may have waited in the worker's own socket.
    pub fn set_own_wait(&mut self, wait: Duration) {
        self.queues.own_wait = wait;
    }

    /// Phones' datagrams have come by `link`.
    #[inline]
    pub(super) fn count_arrivals(&mut self, now: Time, link: u16, datagrams: usize) {
        let weight = match self.listener.load() {
            _ if self.listener.wants_delay_reports() => 8,
            Load::Normal => 1,
            Load::Busy | Load::Full => 2,
        };
        let queues = &mut self.queues;
        queues.is_busy = true;
        queues.datagrams = queues.datagrams.saturating_add(weight * datagrams as u32);
        if queues.datagrams >= DATAGRAMS_A_SOUNDING && now >= queues.next_sounding {
            (queues.datagrams, queues.next_sounding) = (0, now + SHORTEST_GAP);
            self.sound(now, link);
        }
    }

    /// Gives the next link its turn, if that is due.
    pub(super) fn sound_in_turn(&mut self, now: Time) {
        let queues = &mut self.queues;
        let is_urgent =
            queues.is_busy || queues.unanswered.is_some() || self.listener.load() != Load::Normal;
        if now - queues.last_turn >= TURNS[usize::from(!is_urgent)]
            && let Some(link) = self.links.in_turn(queues.turns)
        {
            (queues.turns, queues.last_turn, queues.is_busy) = (queues.turns + 1, now, false);
            self.sound(now, link);
        }
    }

    pub(super) fn sound(&mut self, now: Time, link: u16) {
        let stamp = Stamp {
            run: self.run,
            micros: now.as_micros(),
        };
        let to = self.links.address(link);
        self.queue(
            to,
            Probe::new(stamp, vec![self.config.address, to]).seal(&self.keys),
        );
        self.links.note_probe(now, link);
        self.queues.unanswered.get_or_insert(now);
    }

    /// The probe that was `sent` then has come back.
    pub(super) fn time_answer(&mut self, now: Time, link: u16, sent: Time, shed: Shed) {
        let bases = &mut self.queues.bases;
        bases.resize(bases.len().max(usize::from(link) + 1), Base::default());
        let base = &mut bases[usize::from(link)];
        // A replay is no news.
        if sent > base.last_timed {
            base.last_timed = sent;
            let delay = base.excess(now, now - sent);
            let delay = delay.saturating_sub(self.queues.own_wait);
            if matches!(shed, Shed::Large | Shed::OutOfQuota) {
                self.listener.on_large_turned_away(now);
            }
            self.listener
                .on_queue_delay(now, link, delay.max(shed.queue()));
        }
    }
}
