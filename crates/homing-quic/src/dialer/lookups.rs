//! Holds a dial back until the fleet's name has been looked up again, since its last address may be another service's by now.
//!
//! The lookup runs during the pause that comes before most dials. See `journal/bugs/running-client-never-follows-dns.md`.

use std::time::Duration;

use super::Dialer;
use crate::Time;

/// How long a dial waits for the resolver, beside a session that still works and with none.
const PATIENCE: [Duration; 2] = [Duration::from_secs(2), Duration::from_millis(200)];

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Gate {
    /// The fleet is known by its address.
    #[default]
    Absent,
    /// No session is wanted.
    Idle,
    Shut {
        until: Time,
        is_asked: bool,
    },
    Open,
}

impl Gate {
    pub fn opens_at(self) -> Option<Time> {
        match self {
            Self::Shut { until, .. } => Some(until),
            _ => None,
        }
    }
}

impl Dialer {
    /// From now on each session but the first waits a little for [`Self::looked_up`].
    pub fn look_up_before_dials(&mut self) {
        self.gate = Gate::Idle;
    }

    /// True once for each dial that waits. Look the fleet's name up on the active path then.
    pub fn take_lookup(&mut self) -> bool {
        match &mut self.gate {
            Gate::Shut { is_asked, .. } => !std::mem::replace(is_asked, true),
            _ => false,
        }
    }

    /// A lookup on the active path has ended, well or badly. True if a dial was waiting for it.
    pub fn looked_up(&mut self) -> bool {
        let was_shut = self.gate.opens_at().is_some();
        if was_shut {
            self.gate = Gate::Open;
        }
        was_shut
    }

    /// False while a dial must wait.
    pub(super) fn mind_gate(&mut self, now: Time) -> bool {
        self.gate = match self.gate {
            Gate::Absent => Gate::Absent,
            _ if !self.dial.is_wanted() => Gate::Idle,
            Gate::Idle if self.next_number == 0 => Gate::Open,
            Gate::Idle => {
                let is_urgent = self.current().is_none() || self.dial.is_for_silence();
                Gate::Shut {
                    until: now + PATIENCE[usize::from(is_urgent)],
                    is_asked: false,
                }
            }
            Gate::Shut { until, .. } if until <= now => Gate::Open,
            gate => gate,
        };
        self.gate.opens_at().is_none()
    }
}
