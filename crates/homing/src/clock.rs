//! Real time and real randomness, for the I/O-free cores.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use homing_quic::Time;
use tokio::time::Sleep;

/// A clock that goes on while the device sleeps, as the peer's does. `Instant` and tokio's timers
/// stop.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    origin: Duration,
}

impl Clock {
    pub fn start() -> Self {
        Self {
            origin: since_boot(),
        }
    }

    pub fn now(self) -> Time {
        Time::ZERO + since_boot().saturating_sub(self.origin)
    }
}

#[cfg(unix)]
fn since_boot() -> Duration {
    use rustix::time::{ClockId, clock_gettime};
    #[cfg(any(target_os = "linux", target_os = "android"))]
    let now = clock_gettime(ClockId::Boottime);
    // On Apple's systems this is the one that counts sleep.
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    let now = clock_gettime(ClockId::Monotonic);
    Duration::new(now.tv_sec as u64, now.tv_nsec as u32)
}

/// On Windows `Instant` counts sleep.
#[cfg(not(unix))]
fn since_boot() -> Duration {
    static FIRST_CALL: std::sync::LazyLock<Instant> = std::sync::LazyLock::new(Instant::now);
    FIRST_CALL.elapsed()
}

/// Notices sleep, by how far [`Clock`] has run ahead of `Instant`.
pub(crate) struct SleepWatch {
    last: (Time, Instant),
}

impl SleepWatch {
    /// A shorter gap may only be the scheduler's, between the readings of the two clocks.
    const SHORTEST_SLEEP: Duration = Duration::from_millis(200);

    pub fn new(now: Time) -> Self {
        Self {
            last: (now, Instant::now()),
        }
    }

    /// Whether the device has slept since the last call.
    pub fn has_slept(&mut self, now: Time) -> bool {
        let (then, instant) = std::mem::replace(&mut self.last, (now, Instant::now()));
        now > then + (self.last.1 - instant) + Self::SHORTEST_SLEEP
    }
}

/// One timer for a deadline that changes with every packet.
pub(crate) struct Alarm {
    clock: Clock,
    sleep: Pin<Box<Sleep>>,
    set_for: Time,
}

impl Alarm {
    pub fn new(clock: Clock) -> Self {
        Self {
            clock,
            sleep: Box::pin(tokio::time::sleep(Duration::ZERO)),
            set_for: Time::NEVER,
        }
    }

    /// Forgets its deadline, so that the next one moves the timer. One that was set before a sleep
    /// would ring late by as long.
    pub fn clear(&mut self) {
        self.set_for = Time::NEVER;
    }

    /// Ready at `deadline`, or at an earlier one that was given before: waking early now and then
    /// costs less than moving the timer each time.
    pub fn poll(&mut self, cx: &mut Context<'_>, deadline: Option<Time>) -> Poll<()> {
        if let Some(deadline) = deadline.filter(|&deadline| deadline < self.set_for) {
            let now = self.clock.now();
            if deadline <= now {
                return Poll::Ready(());
            }
            let instant = Instant::now() + (deadline - now);
            self.sleep.as_mut().reset(instant.into());
            self.set_for = deadline;
        }
        if self.set_for == Time::NEVER {
            return Poll::Pending;
        }
        let rang = self.sleep.as_mut().poll(cx);
        rang.map(|()| self.set_for = Time::NEVER)
    }
}

pub(crate) fn random_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    aws_lc_rs::rand::fill(&mut seed).expect("the system has a source of randomness");
    seed
}
