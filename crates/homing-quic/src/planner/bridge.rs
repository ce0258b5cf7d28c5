//! The connection to a bridge on one path: when it is opened, given up, and opened again.
//!
//! An attempt may lose its first packet or meet a hung bridge. So further ones join it, as
//! handshakes do, and the first that opens wins.

use std::time::Duration;

use super::firewalls::Udp;
use super::plan::{FIREWALL_SILENCE, UDP_HEAD_START};
use crate::Time;

/// So many attempts are left to run, and the gap between them doubles after as many.
const ATTEMPTS: u8 = 3;
/// This ends an attempt before its first packet is repeated. It doubles, for slow paths.
const BRIEF_ATTEMPT: Duration = Duration::from_millis(900);
/// No attempt is ended sooner than a lookup, TCP, TLS and the upgrade can take.
const ROUND_TRIPS_TO_OPEN: u32 = 4;
/// An attempt is an early one if it comes this long before the usual time.
const EARLY_BY: Duration = Duration::from_secs(1);
/// A connection that ends sooner than this counts as a failed attempt.
const SETTLED: Duration = Duration::from_secs(5);

/// What the sessions and the dial need of a bridge.
#[derive(Clone, Copy)]
pub(super) struct Need {
    /// From when, and since when UDP has been silent.
    pub at: Time,
    pub silent_since: Time,
    /// When an open connection is taken for dead.
    pub dead_at: Time,
}

#[derive(Default)]
pub(crate) struct Bridge {
    /// The open connection, or else the attempts under way.
    pub(super) ports: Vec<u32>,
    pub(super) is_open: bool,
    /// When it opened, or the latest attempt began.
    since: Time,
    attempts: u8,
    /// The latest attempt was an early one, which counts as none. The first is due then.
    first_due: Option<Time>,
    /// The driver has yet to be asked for that attempt.
    pub(super) owes_attempt: bool,
    /// When that attempt begins, while UDP has its last try.
    begins: Option<Time>,
    /// The latest attempt waits for something other than coverage, and so cannot be brief.
    pub is_left_to_run: bool,
    pub(super) due: Option<Time>,
}

impl Bridge {
    pub fn on_opened(&mut self, now: Time, port: u32) {
        self.ports.retain(|&it| it == port);
        (self.is_open, self.since, self.owes_attempt) = (true, now, false);
    }

    /// This port has failed, or soon will. Sessions may use it until another is open.
    pub fn give_up(&mut self, now: Time, port: u32) {
        self.ports.retain(|&it| it != port);
        if std::mem::take(&mut self.is_open) && now >= self.since + SETTLED {
            self.attempts = 0;
        }
    }

    pub(super) fn add_attempt(&mut self, port: u32) {
        self.is_left_to_run = false;
        self.ports.insert(0, port);
        self.ports.truncate(ATTEMPTS.into());
    }

    /// Where UDP has worked, the silence is probably lost coverage, and TCP must not be the first to
    /// find its end. So attempts there are brief, and this returns true when UDP should go ahead of one.
    pub(super) fn tend(&mut self, now: Time, udp: Udp, rtt: Duration, need: Need) -> bool {
        let (needed_at, dead_at) = (need.at, need.dead_at);
        if needed_at > now {
            *self = Self::default();
        } else if self.is_open && dead_at <= now {
            self.give_up(now, self.ports[0]);
            // If TCP has never done better than UDP here, the fleet is probably full.
            if !udp.has_failed() {
                self.attempts = self.attempts.saturating_add(3 * ATTEMPTS);
            }
        }
        let is_wary = udp == Udp::Works;
        let is_due = !self.is_open && needed_at.max(self.next_attempt(udp, rtt)) <= now;
        if is_due {
            self.since = now + UDP_HEAD_START * u32::from(is_wary);
            self.begins = Some(self.since);
            let usual = need.silent_since + FIREWALL_SILENCE;
            let is_early = is_wary && self.attempts == 0 && self.first_due.is_none();
            self.first_due = Some(usual).filter(|&it| is_early && now + EARLY_BY <= it);
            self.attempts = (self.attempts).saturating_add(self.first_due.is_none().into());
        }
        self.owes_attempt |= self.begins.take_if(|at| *at <= now).is_some();
        let next = (self.begins).unwrap_or(needed_at.max(self.next_attempt(udp, rtt)));
        let brief = BRIEF_ATTEMPT * (1 << (self.attempts / ATTEMPTS).min(3));
        let ends = self.since + brief.max(rtt * ROUND_TRIPS_TO_OPEN);
        let is_brief = is_wary && !self.is_left_to_run;
        let due = match (self.is_open, is_brief && self.begins.is_none()) {
            (true, _) => dead_at,
            (false, true) if now < ends && self.since > Time::ZERO => ends.min(next),
            (false, is_over) => {
                self.ports.retain(|_| !is_over);
                next
            }
        };
        self.due = Some(due).filter(|&at| at != Time::NEVER);
        is_due && is_wary
    }

    /// The less is to be hoped of UDP, the sooner.
    fn next_attempt(&self, udp: Udp, rtt: Duration) -> Time {
        let (first_ms, longest_ms) = match udp {
            Udp::Silent | Udp::Barred => (400, 3200),
            Udp::Unknown => (1500, 12_000),
            Udp::Works => (16_000, 32_000),
        };
        let first = self.first_due.filter(|_| udp == Udp::Works);
        (self.attempts.checked_sub(1)).map_or(first.unwrap_or(Time::ZERO), |earlier| {
            let gap_ms: u64 = first_ms << (earlier / ATTEMPTS).min(3);
            // A newer attempt ends the oldest, which must have had time to open.
            let least = rtt * ROUND_TRIPS_TO_OPEN / u32::from(ATTEMPTS);
            self.since + Duration::from_millis(gap_ms.min(longest_ms)).max(least)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTT: Duration = Duration::from_millis(100);
    /// UDP has been silent for long enough when the clock shows `START`.
    const START: u64 = FIREWALL_SILENCE.as_millis() as u64;
    const NEED: Need = Need {
        at: Time::ZERO,
        silent_since: Time::ZERO,
        dead_at: Time::NEVER,
    };

    /// When, in a minute of need, UDP is asked and attempts begin, and for how long one is under way.
    fn silence(udp: Udp) -> (Vec<u64>, Vec<u64>, usize) {
        let (mut bridge, mut asked, mut began) = (Bridge::default(), Vec::new(), Vec::new());
        let under_way = (0..60_000).filter(|&ms| {
            let now = Time::from_micros(1000 * (START + ms));
            asked.extend(bridge.tend(now, udp, RTT, NEED).then_some(ms));
            if std::mem::take(&mut bridge.owes_attempt) {
                bridge.add_attempt(ms as u32);
                began.push(ms);
            }
            assert!(bridge.due > Some(now) && bridge.ports.len() <= ATTEMPTS.into());
            !bridge.ports.is_empty()
        });
        let under_way = under_way.count();
        (asked, began, under_way)
    }

    #[test]
    fn where_udp_has_worked_attempts_are_few_and_brief_and_udp_goes_first() {
        let (asked, began, under_way_ms) = silence(Udp::Works);
        assert!(began.len() == 4 && under_way_ms < 6000);
        assert!(asked.iter().map(|at| at + 250).eq(began));
    }

    #[test]
    fn an_attempt_through_a_proxy_is_left_to_run() {
        for is_left_to_run in [false, true] {
            let mut bridge = Bridge::default();
            for ms in 0..15_000 {
                let now = Time::from_micros(1000 * (START + ms));
                bridge.tend(now, Udp::Works, RTT, NEED);
                if std::mem::take(&mut bridge.owes_attempt) {
                    bridge.add_attempt(1);
                    bridge.is_left_to_run = is_left_to_run;
                }
                assert!(bridge.due > Some(now));
            }
            assert_eq!(bridge.ports.len(), usize::from(is_left_to_run));
        }
    }

    #[test]
    fn the_first_attempt_has_time_to_open_at_any_round_trip() {
        for rtt_ms in [30, 300, 500, 1000, 3000] {
            let (mut bridge, rtt) = (Bridge::default(), Duration::from_millis(rtt_ms));
            for ms in 0..=250 + 3 * rtt_ms {
                let now = Time::from_micros(1000 * (START + ms));
                bridge.tend(now, Udp::Works, rtt, NEED);
                if std::mem::take(&mut bridge.owes_attempt) {
                    bridge.add_attempt(1);
                }
            }
            assert_eq!(bridge.ports, [1], "{rtt:?}");
        }
    }

    #[test]
    fn where_udp_has_failed_attempts_begin_quickly_and_back_off() {
        let (_, began, _) = silence(Udp::Silent);
        assert_eq!(began[..3], [0, 400, 800]);
        assert!(began.len() < 30);
    }
}
