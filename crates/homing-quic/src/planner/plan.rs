//! The rules by which a silence is met: further ports, then a second session, then a bridge.

use std::time::Duration;

use super::budget::Budget;
use super::{PortStatus, Udp};
use crate::{Kind, Path, Time};

/// A session is silent once nothing has answered for this long, at the least.
pub(crate) const SILENCE: Duration = Duration::from_millis(900);
/// A quick round tries this many ports.
pub(crate) const QUICK_PORTS: usize = 2;
/// A phone that is wary lets a silence last this long before it dials a second session or a bridge.
/// A dead backend does not wait for that, since it draws a doubt.
pub(crate) const WARY_WAIT: Duration = Duration::from_secs(8);

/// A dial gives UDP this long to answer before it tries TCP too.
pub(super) const UDP_HEAD_START: Duration = Duration::from_millis(250);
/// TCP on each further path waits this much longer.
const TCP_TURN: Duration = Duration::from_secs(1);
/// Where UDP has worked, a silence is more likely a stall or lost coverage than a new firewall.
pub(super) const FIREWALL_SILENCE: Duration = Duration::from_secs(5);
/// But one early attempt is cheap, once a session's ports and handshakes have had this long, and so
/// many round trips.
const EARLY_SILENCE: (Duration, u32) = (Duration::from_millis(1200), 12);

/// How freely a phone guesses. The slowest that any evidence calls for holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Pace {
    Quick,
    /// Its credit is spent, or this network has just been searched in vain.
    Thrifty,
    /// The fleet has said that it is full, so a late answer probably waits in a queue.
    Crowded,
}

impl Pace {
    pub fn of(is_thrifty: bool, is_crowded: bool) -> Self {
        match (is_thrifty, is_crowded) {
            (_, true) => Self::Crowded,
            (true, false) => Self::Thrifty,
            (false, false) => Self::Quick,
        }
    }
}

/// One round of a session's search.
pub(crate) struct Round {
    /// It counts from 1.
    pub number: u8,
    /// The quick rounds are over.
    pub is_late: bool,
    /// Of the port that is silent.
    pub kind: Kind,
    pub pace: Pace,
    /// How long the fleet has asked that repeats wait.
    pub queue_wait: Duration,
}

impl Round {
    pub fn ports(&self) -> usize {
        match self.pace {
            // TCP mends its own losses, and a bridge gets round dead balancers.
            _ if self.kind == Kind::Tcp && !self.is_late => 0,
            // The port's own repeat is due then, and a full fleet has no room for both.
            _ if self.queue_wait > SILENCE && self.number == 1 => 0,
            _ if self.is_late => 1,
            Pace::Crowded => 1,
            Pace::Thrifty => usize::from(self.number == 1),
            Pace::Quick => QUICK_PORTS,
        }
    }
}

/// What a dialer's sessions show.
#[derive(Clone, Copy)]
pub(crate) struct Sight {
    /// The newest session that is silent and has no successor.
    pub silent: Option<Silent>,
    pub has_session: bool,
    pub is_crowded: bool,
    pub cold_standby: Option<Path>,
}

#[derive(Clone, Copy)]
pub(crate) struct Silent {
    /// It had a successor, which has ended.
    pub is_former: bool,
    pub is_doubted: bool,
    /// It has moved within a network on which a search has just found nothing.
    pub is_in_vain: bool,
    /// Its move gets an ID only once a handshake has found it a port.
    pub awaits_a_port: bool,
}

impl Silent {
    /// A doubt shows that the session's own port works.
    pub(super) fn is_searching(self) -> bool {
        !self.is_doubted
    }
}

impl Sight {
    pub(super) fn pace(self, budget: &Budget) -> Pace {
        let is_in_vain = self.silent.is_some_and(|it| it.is_in_vain);
        Pace::of(budget.is_spent() || is_in_vain, self.is_crowded)
    }

    /// Searches that find nothing are no cause alone to wait, since a dead balancer brings those too.
    pub(super) fn wait_for_second_session(self, now: Time, budget: &Budget) -> Duration {
        let has_wasted = |it: Silent| !it.awaits_a_port && (it.is_in_vain || !budget.is_ample());
        let is_wary = self.is_crowded || budget.is_wary(now);
        WARY_WAIT * u32::from(is_wary && self.silent.is_some_and(has_wasted))
    }
}

/// How long a dial leaves a path to UDP. `rank` is the path's place among those that it may use.
/// Where UDP `is_likely`, a late answer means a sleeping radio, a long way or a dead balancer.
pub(super) fn udp_head_start(rank: u32, is_likely: bool) -> Duration {
    TCP_TURN * rank + if is_likely { SILENCE } else { UDP_HEAD_START }
}

/// How long a UDP port's silence must last to be a firewall's.
pub(super) fn firewall_silence(status: &PortStatus, udp: Udp, budget: &Budget) -> Duration {
    let least = match (udp, status.searched_at_rtt) {
        (Udp::Works, _) if budget.is_wary(status.since) => WARY_WAIT,
        (Udp::Works, Some(rtt)) => (rtt * EARLY_SILENCE.1).clamp(EARLY_SILENCE.0, FIREWALL_SILENCE),
        (Udp::Works, None) => FIREWALL_SILENCE,
        _ => Duration::ZERO,
    };
    least.max(status.limit)
}
