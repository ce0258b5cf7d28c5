//! Measures the queues between the balancers and a worker, by the round trips of heartbeats.
//!
//! A heartbeat waits in the same queues as phones' packets: in front of the balancer, and in the
//! worker's own socket. What it takes over the least of recent round trips is their delay. The wait
//! in the worker's socket is left out, since only the worker's driver can tell that from a stall.

use std::time::Duration;

use homing_quic::{Load, Time};

use super::Worker;
use crate::Shed;

/// The least round trip is that of the last one or two such periods. It must outlast an overload.
const PERIOD: Duration = Duration::from_secs(60);
/// An extra heartbeat goes by the link of every so many datagrams, so a quiet worker sends none.
/// It is more often while the listener limits work, or is about to.
const DATAGRAMS_A_SOUNDING: u32 = 128;
const SHORTEST_GAP: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Queues {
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

impl Base {
    fn excess(&mut self, now: Time, round_trip: Duration) -> Duration {
        if self.period_ends == Time::ZERO || now >= self.period_ends + PERIOD {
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
        queues.datagrams = queues.datagrams.saturating_add(weight * datagrams as u32);
        if queues.datagrams >= DATAGRAMS_A_SOUNDING && now >= queues.next_sounding {
            (queues.datagrams, queues.next_sounding) = (0, now + SHORTEST_GAP);
            self.send_beat(now, link);
        }
    }

    /// A balancer has answered the heartbeat that was sent at `sent`.
    pub(super) fn time_answer(&mut self, now: Time, link: u16, sent: Time, shed: Shed) {
        let bases = &mut self.queues.bases;
        bases.resize(bases.len().max(usize::from(link) + 1), Base::default());
        let base = &mut bases[usize::from(link)];
        // A balancer that speaks unasked echoes a heartbeat that it has answered already.
        if sent > base.last_timed {
            base.last_timed = sent;
            let delay = base.excess(now, now - sent);
            let delay = delay.saturating_sub(self.queues.own_wait);
            if shed == Shed::Large {
                self.listener.on_large_turned_away(now);
            }
            self.listener
                .on_queue_delay(now, link, delay.max(shed.queue()));
        }
    }
}
