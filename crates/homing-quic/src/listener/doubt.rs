//! How far a long delay can be trusted to be a queue.
//!
//! A queue grows and shrinks by small steps. The delay of a balancer that is kept from running
//! leaps, and falls to nothing as soon as it runs. So the more that delays have lately fallen, the
//! longer one must last before it is believed, and the sooner it is forgotten.
//! See `journal/stalls.md`.

use std::time::Duration;

/// The mean is over about this many samples.
const SAMPLES: f64 = 64.0;
/// No fall counts for more than this, in seconds.
const LARGEST_FALL: f64 = 0.04;
/// A queue that stays near its target falls by this much in the mean, in seconds.
const ORDINARY_FALL: f64 = 0.0008;
/// The patience is this many times what the mean fall is over the ordinary one.
const PATIENCE: f64 = 300.0;
const LONGEST_PATIENCE: Duration = Duration::from_millis(400);
/// At this patience, restraints linger half as long.
const HALVING: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, Default)]
pub(super) struct Doubt {
    mean_fall: f64,
}

impl Doubt {
    /// A sample was shorter than its lane's last one by `fall` seconds, or longer if that is negative.
    pub fn on_sample(&mut self, fall: f64) {
        self.mean_fall += (fall.clamp(0.0, LARGEST_FALL) - self.mean_fall) / SAMPLES;
    }

    /// How long every sample must meet a queue before it is believed.
    pub fn patience(self) -> Duration {
        let seconds = PATIENCE * (self.mean_fall - ORDINARY_FALL).max(0.0);
        Duration::from_secs_f64(seconds).min(LONGEST_PATIENCE)
    }

    /// Whether the delay is most likely not a queue at all.
    pub fn is_strong(self) -> bool {
        self.patience() >= LONGEST_PATIENCE / 2
    }

    /// How long a restraint outlasts its cause, if it would do so by `linger` without any doubt.
    pub fn shorten(self, linger: Duration) -> Duration {
        linger.div_f64(1.0 + self.patience().div_duration_f64(HALVING))
    }
}
