//! Lets datagrams gather on a worker that many sessions keep waking.
//!
//! Waking a thread costs more than serving a datagram. So such a worker wakes at a steady beat and
//! serves what came meanwhile as one batch. The beat is as long as a batch takes to gather, within
//! limits. Work that fills the beat leaves no nap, and a worker with few active sessions takes
//! none: it would save little, and slow their round trips.
//!
//! A move does not wait for the beat. The kernel puts brief datagrams in a second socket, the
//! express, and one that arrives there ends the nap. See `journal/fewer-cores.md`.

use std::sync::{Arc, Weak};
use std::time::Duration;

use homing_quic::Time;
use homing_udp::{Framing, Socket};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};

use crate::clock::Clock;

const BEATS_A_PERIOD: u32 = 64;
/// How many of the 64 bits make a period busy. About 64 sessions set this many.
const CROWD: u32 = 40;
/// This many datagrams share a wake-up nearly as well as more would, and fit in any socket.
const BATCH: u32 = 64;
const SHORTEST_BEAT: Duration = Duration::from_millis(1);
/// A shorter nap is not worth its system call.
const SHORTEST: Duration = Duration::from_micros(100);
/// This many brief datagrams in a period cut enough naps short for the others to last two thirds
/// longer. The worker then wakes about as often as without them.
const STRETCHING_BRIEFS: u32 = BEATS_A_PERIOD / 2;

pub(super) struct Nap {
    /// A bit for each session heard in this period, by a hash of its key.
    heard: u64,
    datagrams: u32,
    briefs: u32,
    longest_beat: Duration,
    period_ends: Time,
    beat: Arc<Mutex<Beat>>,
    express: Arc<Socket>,
    framing: Framing,
    is_diverting: bool,
}

#[derive(Default)]
struct Beat {
    /// Naps are taken until then.
    busy_until: Time,
    length: Duration,
    woke: Time,
}

impl Nap {
    /// Sets up a runtime to sleep, whenever it runs out of tasks, until a beat after it last woke.
    pub fn install(
        runtime: &mut tokio::runtime::Builder,
        clock: Clock,
        longest_beat: Duration,
        (express, framing): (Arc<Socket>, Framing),
    ) -> Self {
        let shared = Arc::<Mutex<Beat>>::default();
        // The runtime outlives the worker, and must not keep its port.
        let (state, bell) = (shared.clone(), Arc::downgrade(&express));
        runtime.on_thread_park(move || {
            let (mut state, now) = (state.lock(), clock.now());
            let rest = (state.woke + state.length) - now;
            state.woke = now;
            if now < state.busy_until && rest >= SHORTEST {
                sleep_until_readable(&bell, rest);
                state.woke = clock.now();
            }
        });
        Self {
            heard: 0,
            datagrams: 0,
            briefs: 0,
            longest_beat,
            period_ends: Time::ZERO,
            beat: shared,
            express,
            framing,
            is_diverting: false,
        }
    }

    /// A datagram of this length has come.
    #[inline]
    pub fn count(&mut self, len: usize) {
        self.datagrams = self.datagrams.saturating_add(1);
        self.briefs = (self.briefs).saturating_add(self.framing.is_brief(len).into());
    }

    /// A turn has ended, which served the sessions with these keys.
    pub fn note(&mut self, now: Time, keys: impl Iterator<Item = u32>) {
        let period = self.longest_beat * BEATS_A_PERIOD;
        // A worker with more to do naps only briefly, and must be able to shed from one socket.
        let is_light = self.datagrams <= BATCH * BEATS_A_PERIOD
            && SHORTEST_BEAT * self.briefs.saturating_add(1) <= period;
        self.divert(self.is_diverting && is_light);
        if now >= self.period_ends {
            let batch_takes = period * BATCH / std::mem::take(&mut self.datagrams).max(1);
            let is_crowd = std::mem::take(&mut self.heard).count_ones() >= CROWD;
            self.divert(is_crowd && is_light);
            let stretches = std::mem::take(&mut self.briefs) >= STRETCHING_BRIEFS;
            if is_crowd {
                let longest = match stretches && self.is_diverting {
                    true => self.longest_beat * 5 / 3,
                    false => self.longest_beat,
                };
                let mut beat = self.beat.lock();
                beat.busy_until = self.period_ends + 2 * period;
                beat.length = batch_takes.max(SHORTEST_BEAT).min(longest);
            }
            self.period_ends = now + period;
        }
        for key in keys {
            let mixed = key.wrapping_mul(0x9e37_79b9);
            self.heard |= 1 << ((mixed ^ mixed >> 15).wrapping_mul(0x85eb_ca6b) >> 26);
        }
    }

    fn divert(&mut self, is_wanted: bool) {
        let framing = is_wanted.then_some(self.framing);
        if is_wanted != self.is_diverting && self.express.divert_brief(framing).is_ok() {
            self.is_diverting = is_wanted;
            let mut beat = self.beat.lock();
            beat.length = beat.length.min(self.longest_beat);
        }
    }
}

fn sleep_until_readable(socket: &Weak<Socket>, longest: Duration) {
    if let (Some(socket), Ok(longest)) = (socket.upgrade(), longest.try_into()) {
        // A signal only ends the nap early.
        _ = poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&longest));
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use homing_udp::Options;

    use super::*;

    const BRIEF: usize = 80;

    struct Rig {
        nap: Nap,
        now: Time,
        runtime: tokio::runtime::Builder,
        main: Socket,
    }

    impl Rig {
        fn new(beat_ms: u64) -> Self {
            let main = Socket::bind(([127, 0, 0, 1], 0).into(), Options::default()).unwrap();
            let express = main.bind_express(Options::default()).unwrap();
            let mut runtime = tokio::runtime::Builder::new_current_thread();
            let (beat, express) = (Duration::from_millis(beat_ms), Arc::new(express));
            Self {
                nap: Nap::install(&mut runtime, Clock::start(), beat, (express, Framing::Bare)),
                now: Time::ZERO,
                runtime,
                main,
            }
        }

        /// A packet comes every `gap` microseconds, and one in `brief_every` is brief.
        fn feed(&mut self, packets: u32, gap: u64, sessions: u32, brief_every: u32) {
            for key in 1..=packets {
                self.now += Duration::from_micros(gap);
                (self.nap).count(if key % brief_every == 0 { BRIEF } else { 1000 });
                self.nap.note(self.now, std::iter::once(key % sessions));
            }
        }

        fn beat(&self) -> Option<Duration> {
            let beat = self.nap.beat.lock();
            (self.now < beat.busy_until).then_some(beat.length)
        }
    }

    fn beat_with(beat_ms: u64, gap: u64, sessions: u32) -> Option<Duration> {
        let mut rig = Rig::new(beat_ms);
        rig.feed(100_000, gap, sessions, u32::MAX);
        rig.beat()
    }

    fn naps_with(beat_ms: u64, gap: u64, sessions: u32) -> bool {
        beat_with(beat_ms, gap, sessions).is_some()
    }

    #[test]
    fn the_busier_the_worker_the_shorter_the_beat() {
        let beats = [200, 40, 10].map(|gap| beat_with(4, gap, 5000).unwrap().as_micros());
        assert_eq!(beats, [4000, 2560, 1000]);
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

    #[test]
    fn naps_stretch_only_while_moves_can_cut_them_short() {
        let outcomes = [(200, 1000), (200, 15), (200, 2), (20, 150)].map(|(gap, brief_every)| {
            let mut rig = Rig::new(3);
            rig.feed(100_000, gap, 5000, brief_every);
            (rig.nap.is_diverting, rig.beat().unwrap().as_micros())
        });
        let expected = [(true, 3000), (true, 5000), (false, 3000), (false, 1280)];
        assert_eq!(outcomes, expected);
    }

    #[test]
    fn a_flood_closes_the_express_within_a_few_turns() {
        let mut rig = Rig::new(3);
        rig.feed(10_000, 200, 5000, 15);
        assert!(rig.nap.is_diverting);
        rig.feed(3 * BATCH, 1, 5000, 1);
        assert!(!rig.nap.is_diverting);
        assert_eq!(rig.beat(), Some(Duration::from_millis(3)));
    }

    /// Without the datagram this would sleep for an hour.
    #[test]
    fn a_brief_datagram_ends_a_nap() {
        let mut rig = Rig::new(3);
        rig.feed(10_000, 200, 5000, 15);
        let (runtime, hour) = (rig.runtime.enable_time().build().unwrap(), 3600);
        let mut beat = rig.nap.beat.lock();
        (beat.busy_until, beat.length) = (Time::NEVER, Duration::from_secs(hour));
        drop(beat);
        let phone = UdpSocket::bind("127.0.0.1:0").unwrap();
        phone.send_to(&[0; BRIEF], rig.main.local_addr()).unwrap();
        let (done, is_done) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            runtime.block_on(async { tokio::time::sleep(Duration::from_millis(20)).await });
            done.send(()).unwrap();
        });
        is_done.recv_timeout(Duration::from_secs(60)).unwrap();
    }
}
