//! Has the stream keep a driver's pings in order across runs of the app. It does no I/O.
//!
//! Within a run, a phone repeats its unsettled pings in order on each session. A dead run's pings
//! may still wait anywhere, and must not be saved after those of the next run. So:
//!
//! 1. Each ping names the last one of its subject, and the stream refuses it if another has come since.
//! 2. If the stream had that other one while this run was known to live, it is no later run's, and
//!    the ping goes again under the new number. The same holds once the stream has dropped it.
//! 3. Otherwise the session's pings are forgotten, and its phone is asked for them. Only a living
//!    run answers, which makes rule 2 hold for that number.
//! 4. If that happens twice with no ping saved, another phone is sending under the same name, and
//!    could pass this one for ever. The session then claims a [turn](super::turns).
//!
//! `journal/order-of-pings.md` has the reasons.

use std::collections::VecDeque;
use std::time::Duration;

use homing_quic::ConnectionId;

pub const HEADER: &str = "Nats-Expected-Last-Subject-Sequence";
/// The most that the header adds to a message.
pub const HEADER_BYTES: usize = HEADER.len() + ": \r\n".len() + 20;
const NOTE_EVERY: Duration = Duration::from_millis(50);
const MAX_NOTES: usize = 8192;

/// What one session knows of its driver's subject.
#[derive(Debug)]
pub struct Fence {
    pub session: ConnectionId,
    /// The stream's number for the subject's last ping, or 0 for none.
    last: u64,
    /// The stream had all up to this number while the run lived.
    floor: u64,
    awaits_repeat: bool,
    /// When the phone was last asked, unless a ping has been saved since.
    asked_at: Option<Duration>,
}

impl Fence {
    pub fn new(session: ConnectionId, floor: u64) -> Self {
        Self {
            session,
            last: 0,
            floor,
            awaits_repeat: false,
            asked_at: None,
        }
    }

    /// It declines a ping that was on its way here when those before it were forgotten. `leads` says
    /// that no earlier ping of the session awaits an outcome.
    pub fn admits(&mut self, leads: bool) -> bool {
        self.awaits_repeat &= !leads;
        !self.awaits_repeat
    }

    /// The header's value.
    pub fn expected(&self) -> u64 {
        self.last
    }

    /// The stream has one of this run's pings under this number.
    pub fn saved(&mut self, number: u64, was_repeat: bool) {
        self.asked_at = None;
        (self.last, self.floor) = match was_repeat {
            true => (self.last.max(number), self.floor.max(number)),
            false => (number, number),
        };
    }

    /// Takes the number from a refusal, and says whether the session's pings must be forgotten.
    pub fn refused(&mut self, last: u64) -> bool {
        self.last = last;
        let is_overtaken = last > self.floor;
        if is_overtaken {
            (self.floor, self.awaits_repeat) = (last, true);
        }
        is_overtaken
    }

    /// The wait for another's turn is no part of the phone's round trip.
    pub fn give_way(&mut self) {
        self.asked_at = None;
    }

    /// Notes that the phone is being asked. If its last answer came too late, it gives how long that took.
    pub fn ask(&mut self, now: Duration) -> Option<Duration> {
        self.asked_at.replace(now).map(|it| now - it)
    }
}

/// How far the pings' stream had come, by this backend's own count of time. Older notes are sparser.
#[derive(Default)]
pub struct Progress(VecDeque<(Duration, u64)>);

impl Progress {
    pub fn note(&mut self, now: Duration, number: u64) {
        // The latest note always stays, since no other may follow for long.
        if (self.0.iter().nth_back(1)).is_some_and(|it| now < it.0 + NOTE_EVERY) {
            self.0.pop_back();
        }
        if self.0.len() == MAX_NOTES {
            let mut places = 0..;
            (self.0).retain(|_| {
                places
                    .next()
                    .is_some_and(|it| it % 2 == 0 || it >= MAX_NOTES / 2)
            });
        }
        self.0.push_back((now, number));
    }

    pub fn noted_at(&self) -> Option<Duration> {
        self.0.back().map(|it| it.0)
    }

    /// A number that the stream had reached by then.
    pub fn at(&self, time: Duration) -> u64 {
        let earlier = self.0.partition_point(|it| it.0 <= time);
        earlier.checked_sub(1).map_or(0, |it| self.0[it].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A run of an app, with its session at a backend.
    struct Run {
        fence: Fence,
        is_alive: bool,
        made: u32,
        saved: u32,
        /// The next ping that the phone writes.
        written: u32,
        on_their_way: VecDeque<u32>,
        held: VecDeque<u32>,
        /// It is set from a refusal until the phone has heard the request.
        is_asked: bool,
    }

    #[derive(Default)]
    struct Subject {
        /// By run and ping. The number of each is one more than its place.
        kept: Vec<(usize, u32)>,
        is_emptied: bool,
    }

    impl Run {
        fn new(floor: u64) -> Self {
            Self {
                fence: Fence::new(ConnectionId::default(), floor),
                is_alive: true,
                made: 0,
                saved: 0,
                written: 0,
                on_their_way: VecDeque::new(),
                held: VecDeque::new(),
                is_asked: false,
            }
        }

        fn write(&mut self) {
            if self.is_alive {
                if std::mem::take(&mut self.is_asked) {
                    self.on_their_way.clear();
                    self.written = self.saved;
                }
                self.on_their_way.extend(self.written..self.made);
                self.written = self.made;
            }
        }

        fn read(&mut self) {
            while let Some(ping) = self.on_their_way.pop_front() {
                if self.fence.admits(self.held.is_empty() && !self.is_asked) {
                    self.held.push_back(ping);
                }
            }
        }

        fn publish(&mut self, own: usize, subject: &mut Subject) {
            let Some(&ping) = self.held.front() else {
                return;
            };
            let last = subject.kept.len() as u64 * u64::from(!subject.is_emptied);
            if self.fence.expected() == last {
                subject.kept.push((own, ping));
                subject.is_emptied = false;
                self.fence.saved(subject.kept.len() as u64, false);
                self.held.pop_front();
                self.saved += 1;
            } else if self.fence.refused(last) {
                self.held.clear();
                self.is_asked = true;
            }
        }
    }

    /// One phone's app restarts at any moment, and any run's pings wait for any time.
    #[test]
    fn no_ping_follows_a_later_runs_and_a_living_run_loses_none() {
        let (mut late, mut dropped) = (0, 0);
        for seed in 0..2000 {
            let (mut dice, mut subject) = (fastrand::Rng::with_seed(seed), Subject::default());
            let mut runs = vec![Run::new(0)];
            for _ in 0..200 {
                let (newest, any) = (runs.len() - 1, dice.usize(..runs.len()));
                match dice.u8(..40) {
                    0 => {
                        runs[newest].is_alive = false;
                        runs.push(Run::new(dice.u64(..=subject.kept.len() as u64)));
                    }
                    1..8 => runs[newest].made += 1,
                    8..16 => runs[newest].write(),
                    16..24 => runs[any].read(),
                    _ => {
                        let before = subject.kept.len();
                        runs[any].publish(any, &mut subject);
                        late += usize::from(any != newest && subject.kept.len() > before);
                    }
                }
            }
            let own = runs.len() - 1;
            let run = &mut runs[own];
            for _ in 0..run.made + 2 {
                run.write();
                run.read();
                run.publish(own, &mut subject);
            }
            assert_eq!(run.saved, run.made, "seed {seed}");
            dropped += runs.iter().filter(|it| it.is_asked).count();
            for (place, ping) in subject.kept.iter().enumerate() {
                let earlier = &subject.kept[..place];
                let own = earlier.iter().filter(|it| it.0 == ping.0);
                assert!(own.map(|it| it.1).eq(0..ping.1), "seed {seed}");
                let is_late = earlier.iter().any(|it| it.0 > ping.0);
                assert!(!is_late, "seed {seed}");
            }
        }
        assert!(late > 1000 && dropped > 1000, "{late} {dropped}");
    }

    #[test]
    fn no_phone_is_asked_because_the_stream_has_old_pings_or_has_dropped_its_own() {
        let (mut subject, mut run) = (Subject::default(), Run::new(5));
        subject.kept.extend([(0, 0); 5]);
        run.made = 10;
        run.write();
        run.read();
        run.is_alive = false;
        for _ in 0..20 {
            subject.is_emptied = run.saved % 2 == 1;
            run.publish(1, &mut subject);
        }
        assert_eq!(run.saved, 10);
    }

    #[test]
    fn progress_is_never_overstated_and_takes_little_memory() {
        let (mut progress, time) = (Progress::default(), Duration::from_millis);
        for now in (100..10_000_000).step_by(100) {
            progress.note(time(now), now);
        }
        assert!(progress.0.len() <= MAX_NOTES);
        assert!(
            (0..10_000_000)
                .step_by(7777)
                .all(|it| progress.at(time(it)) <= it)
        );
        assert!(progress.at(time(9_950_000)) >= 9_949_000);
    }
}
