//! Finds out whether a network's NAT forgets a quiet phone before its next keep-alive.
//!
//! NATs rebind at random too. So it takes several silences in a row that each end at a new address,
//! and the finding lapses, since the shorter keep-alive costs radio time.

use std::time::Duration;

use crate::Time;

/// No NAT is taken to forget sooner, and a shorter gap between packets is no silence.
const LEAST_SILENCE: Duration = Duration::from_secs(3);
/// A rebinding that the backend finds this soon after a silence is put down to it.
const FOUND_WITHIN: Duration = Duration::from_secs(2);
const STRIKES: u8 = 3;
/// The keep-alive is this many hundredths of the shortest silence that was too long. It is under half,
/// since timeouts and keep-alives are both round numbers.
const PERCENT: u32 = 45;
/// How long a finding stands: at first, and at most. That doubles each time that it is borne out.
const STANDS: (Duration, Duration) = (Duration::from_secs(120), Duration::from_secs(3840));

#[derive(Debug, Default)]
pub(super) struct Nat {
    network: u32,
    /// The last silence, while it is not known to have ended at a new address: its end and its length.
    silence: Option<(Time, Duration)>,
    /// The silences in a row that did, and the shortest of them.
    strikes: Option<(u8, Duration)>,
    finding: Option<Finding>,
}

#[derive(Clone, Copy, Debug)]
struct Finding {
    keep_alive: Duration,
    until: Time,
    stands: Duration,
}

impl Nat {
    pub fn on_new_port(&mut self) {
        self.silence = None;
    }

    /// A datagram has left, `quiet` after the last.
    pub fn on_sent(&mut self, now: Time, quiet: Duration) {
        if let Some((_, survived)) = self.silence.take_if(|it| now > it.0 + FOUND_WITHIN) {
            self.strikes.take_if(|it| it.1 <= survived);
            (self.finding).take_if(|it| now > it.until && 2 * it.keep_alive <= survived);
        }
        if quiet >= LEAST_SILENCE {
            self.silence = Some((now, quiet));
        }
    }

    pub fn on_rebound(&mut self, now: Time, network: u32) {
        if std::mem::replace(&mut self.network, network) != network {
            (self.strikes, self.finding) = (None, None);
        }
        let Some((_, silence)) = self.silence.take_if(|it| now <= it.0 + FOUND_WITHIN) else {
            return;
        };
        let (count, shortest) = self.strikes.map_or((1, silence), |(count, shortest)| {
            (count + 1, shortest.min(silence))
        });
        self.strikes = Some((count, shortest));
        let (keep_alive, stands) = match self.finding {
            Some(it) if now > it.until && silence > it.keep_alive => {
                (it.keep_alive, STANDS.1.min(2 * it.stands))
            }
            _ if count < STRIKES => return,
            _ => (LEAST_SILENCE.max(shortest * PERCENT / 100), STANDS.0),
        };
        self.strikes = None;
        self.finding = Some(Finding {
            keep_alive,
            until: now + stands,
            stands,
        });
    }

    /// When a phone that last sent at this time must send again to keep its address.
    pub fn keep_alive_at(&self, last_sent: Time, network: u32) -> Time {
        let stands = |it: &Finding| self.network == network && last_sent <= it.until;
        (self.finding.filter(stands)).map_or(Time::NEVER, |it| last_sent + it.keep_alive)
    }
}
