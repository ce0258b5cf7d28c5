//! How much of a delay is the machines' own, and would stay whatever the worker held back.
//!
//! A queue lifts a lane's delays together, and moves them one way for many samples in a row. Where
//! threads wait for a core at each wake-up, every delay is a new draw, so they zigzag by about as much
//! as they last. A queue adds nothing to that, so it can be learnt while one stands.
//! See `journal/updates-on-robbed-machines.md`.

/// The mean is over about this many samples.
const SAMPLES: f64 = 32.0;
/// Bursts of uploads make a queue that is near its target zigzag by this much.
const ORDINARY: f64 = 0.002;
/// No turn counts for more than so many times the mean, and this much.
const LARGEST_TURN: (f64, f64) = (3.0, 0.02);
/// With more, a queue that draws phones' repeats would be excused.
const MOST: f64 = 0.06;

/// Its times are in seconds.
#[derive(Clone, Copy, Default)]
pub(super) struct Jitter {
    mean_turn: f64,
}

impl Jitter {
    /// A lane's delay has changed by these two steps in a row.
    pub fn on_sample(&mut self, steps: [f64; 2]) {
        let turn = f64::from(steps[0] * steps[1] < 0.0) * steps[0].abs().min(steps[1].abs());
        let turn = turn.min(LARGEST_TURN.0 * self.mean_turn + LARGEST_TURN.1);
        self.mean_turn += (turn - self.mean_turn) / SAMPLES;
    }

    /// It is about a third of the mean delay that the machines add, and zero on calm ones.
    pub fn get(self) -> f64 {
        (self.mean_turn - ORDINARY).clamp(0.0, MOST)
    }
}
