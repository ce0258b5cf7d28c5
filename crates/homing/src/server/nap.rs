//! Lets datagrams gather on a worker that many sessions keep waking.
//!
//! Waking a thread costs more than serving a datagram. So such a worker wakes at a steady beat and
//! serves what came meanwhile as one batch. Work that fills the beat leaves no nap, and a worker
//! with few active sessions takes none: it would save little, and slow their round trips.

use std::sync::Arc;
use std::time::Duration;

use homing_quic::Time;
use parking_lot::Mutex;

use crate::clock::Clock;

const BEATS_A_PERIOD: u32 = 64;
/// How many of the 64 bits make a period busy. About 64 sessions set this many.
const CROWD: u32 = 40;
/// A shorter nap is not worth its system call.
const SHORTEST: Duration = Duration::from_micros(100);

pub(super) struct Nap {
    /// A bit for each session heard in this period, by a hash of its key.
    heard: u64,
    period: Duration,
    period_ends: Time,
    beat: Arc<Mutex<Beat>>,
}

#[derive(Default)]
struct Beat {
    /// Naps are taken until then.
    busy_until: Time,
    woke: Time,
}

impl Nap {
    /// Sets up a runtime to sleep, whenever it runs out of tasks, until `beat` after it last woke.
    pub fn install(runtime: &mut tokio::runtime::Builder, clock: Clock, beat: Duration) -> Self {
        let shared = Arc::<Mutex<Beat>>::default();
        let state = shared.clone();
        runtime.on_thread_park(move || {
            let (mut state, now) = (state.lock(), clock.now());
            let rest = (state.woke + beat) - now;
            state.woke = now;
            if now < state.busy_until && rest >= SHORTEST {
                std::thread::sleep(rest);
                state.woke = clock.now();
            }
        });
        Self {
            heard: 0,
            period: beat * BEATS_A_PERIOD,
            period_ends: Time::ZERO,
            beat: shared,
        }
    }

    pub fn note(&mut self, now: Time, keys: impl Iterator<Item = u32>) {
        if now >= self.period_ends {
            if std::mem::take(&mut self.heard).count_ones() >= CROWD {
                self.beat.lock().busy_until = self.period_ends + 2 * self.period;
            }
            self.period_ends = now + self.period;
        }
        for key in keys {
            let mixed = key.wrapping_mul(0x9e37_79b9);
            self.heard |= 1 << ((mixed ^ mixed >> 15).wrapping_mul(0x85eb_ca6b) >> 26);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A packet comes every `gap` microseconds.
    fn naps_with(beat_ms: u64, gap: u64, sessions: u32) -> bool {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let mut nap = Nap::install(&mut runtime, Clock::start(), Duration::from_millis(beat_ms));
        let mut now = Time::ZERO;
        for key in 0..2000 {
            now += Duration::from_micros(gap);
            nap.note(now, std::iter::once(key % sessions));
        }
        now < nap.beat.lock().busy_until
    }

    #[test]
    fn only_a_crowd_brings_naps() {
        assert_eq!(
            [1, 32, 128, 5000].map(|sessions| naps_with(1, 100, sessions)),
            [false, false, true, true]
        );
    }

    #[test]
    fn a_longer_beat_gathers_thinner_traffic() {
        assert!(!naps_with(1, 4000, 5000));
        assert!(naps_with(8, 4000, 5000));
    }
}
