//! The run's clock, shared by all its threads, and the signal to stop.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

/// How long a thread that has nothing to do sleeps. Waking on a tick, and not for each datagram,
/// keeps batches full and spares the fleet's processes the cost of waking the simulator.
pub const TICK: Duration = Duration::from_micros(800);

#[derive(Default)]
pub struct Clock {
    zero: OnceLock<Instant>,
    stopped: AtomicBool,
}

impl Clock {
    /// Sets time 0.
    pub fn start(&self, zero: Instant) {
        self.zero.get_or_init(|| zero);
    }

    /// The time since time 0, or zero before it.
    pub fn now(&self) -> Duration {
        self.zero.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// How long after time 0 this instant is, or before it if negative.
    pub fn seconds_at(&self, instant: Instant) -> f64 {
        (self.zero.get()).map_or(0.0, |zero| seconds_between(*zero, instant))
    }

    pub fn stop(&self) {
        self.stopped.store(true, Ordering::Relaxed);
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.load(Ordering::Relaxed)
    }

    /// Sleeps until just after `time`. Returns false if the run stopped first.
    pub fn sleep_until(&self, time: Duration) -> bool {
        while !self.is_stopped() {
            if self.now() > time {
                return true;
            }
            thread::sleep(Duration::from_millis(2));
        }
        false
    }
}

/// Negative if `to` is the earlier.
pub fn seconds_between(from: Instant, to: Instant) -> f64 {
    let forward = to.saturating_duration_since(from);
    forward.as_secs_f64() - from.saturating_duration_since(to).as_secs_f64()
}
