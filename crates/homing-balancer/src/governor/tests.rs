use std::collections::VecDeque;
use std::net::SocketAddr;

use homing_udp::{Framing, Verdict};

use super::*;

const MS: Duration = Duration::from_millis(1);
/// Datagrams that the thread forwards in a millisecond.
const CAPACITY: usize = 100;
/// A small datagram, a handshake's and an upload's.
const DATAGRAMS: [&[u8]; 3] = [&[0x50; 100], &HANDSHAKE, &[0x50; 1200]];
const HANDSHAKE: [u8; 1200] = {
    let mut bytes = [17; 1200];
    bytes[0] = 0xc0;
    bytes
};

/// A thread and its socket, on a virtual clock. Its senders ignore notices.
pub(crate) struct Model {
    pub governor: Governor,
    /// Each of them sends twice the capacity, of this class.
    pub floods: (Vec<SocketAddr>, usize),
    queue: VecDeque<(Time, SocketAddr, usize)>,
    now: Time,
    random: fastrand::Rng,
}

/// By class, and without the floods.
#[derive(Debug, Default)]
pub(crate) struct Outcome {
    forwarded: [usize; 3],
    told: [usize; 3],
    longest_wait: Duration,
}

impl Model {
    pub fn new(seed: u64) -> Self {
        Self {
            governor: Governor::default(),
            floods: Default::default(),
            queue: VecDeque::new(),
            now: Time::ZERO,
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// Offers so many of each class in each millisecond. With no `capacity`, the thread stands still.
    pub fn run(&mut self, millis: u32, offered: [usize; 3], capacity: usize) -> Outcome {
        let mut outcome = Outcome::default();
        for _ in 0..millis {
            self.arrive(offered);
            if capacity > 0 {
                self.turn(capacity, &mut outcome);
            }
            self.now += MS;
        }
        outcome
    }

    fn arrive(&mut self, offered: [usize; 3]) {
        let classes = (0..3).flat_map(|class| std::iter::repeat_n(class, offered[class]));
        let phone = |class| ((self.random.u32(..).to_be_bytes(), 9).into(), class);
        let mut all = Vec::from_iter(classes.map(phone));
        let floods = self.floods.0.repeat(2 * CAPACITY);
        all.extend(floods.into_iter().map(|it| (it, self.floods.1)));
        self.random.shuffle(&mut all);
        for (sender, class) in all {
            let (shedding, random) = (&self.governor.shedding, self.random.u16(..));
            if shedding.lets_in(Framing::Bare, sender, DATAGRAMS[class], random) {
                self.queue.push_back((self.now, sender, class));
            }
        }
    }

    fn turn(&mut self, capacity: usize, outcome: &mut Outcome) {
        let wait = self
            .queue
            .front()
            .map_or(Duration::ZERO, |it| self.now - it.0);
        self.governor.begin_turn(self.now);
        self.governor.begin_batch(self.now, wait);
        let (mut tenths, most) = (0, 10 * capacity as u32);
        while tenths < most
            && let Some((came, sender, class)) = self.queue.pop_front()
        {
            let count = usize::from(!self.floods.0.contains(&sender));
            tenths += match (self.governor.shedding).judge(DATAGRAMS[class], || sender.into()) {
                Verdict::Serve => {
                    outcome.forwarded[class] += count;
                    outcome.longest_wait = outcome.longest_wait.max(self.now - came);
                    10
                }
                Verdict::Tell(_) => {
                    outcome.told[class] += count;
                    5
                }
                Verdict::Drop => 1,
            };
        }
        let ended = self.now + MS * tenths.min(most) / most;
        self.governor.end_turn(ended, self.queue.is_empty());
    }

    fn is_open(&self) -> bool {
        self.governor.shedding.sieve().is_none()
    }
}

#[test]
fn past_capacity_the_thread_stays_busy_and_the_most_urgent_goes_first() {
    for seed in 0..40 {
        let mut model = Model::new(seed);
        let mut offered = [(); 3].map(|()| model.random.usize(..25));
        let excess = seed as usize % 3;
        offered[excess] = model.random.usize(150..800);
        model.run(3500, offered, CAPACITY);
        let outcome = model.run(1000, offered, CAPACITY);
        let case = format!("{offered:?} gave {outcome:?}");
        assert!(outcome.longest_wait <= 60 * MS, "{case}");
        assert!(
            outcome.forwarded.iter().sum::<usize>() > 850 * CAPACITY,
            "{case}"
        );
        for (forwarded, offered) in outcome.forwarded.iter().zip(offered).take(excess) {
            assert!(forwarded + 1000 >= 1000 * offered, "{case}");
        }
        let [_, handshakes, uploads] = outcome.forwarded;
        assert!(
            excess != 1 || uploads + 5000 >= 1000 * offered[2].min(20),
            "{case}"
        );
        assert!(excess != 0 || handshakes + uploads <= 5000, "{case}");
        // A handshake under way has no key for a notice.
        assert_eq!(outcome.told[excess] > 1000, excess != 1, "{case}");
        model.run(1000, [20; 3], CAPACITY);
        assert!(model.is_open(), "{case}");
    }
}

#[test]
fn a_thread_that_is_a_little_short_refuses_only_a_little_however_it_loses_its_time() {
    for (stall, every) in [(0, 1), (4, 8), (25, 50), (90, 100), (100, 300)] {
        let mut model = Model::new(0);
        // It can do 20 in a mean millisecond, and is offered 23.
        let capacity = 20 * every / (every - stall);
        let mut cycles = |millis: u32| {
            let cycle = |_| {
                model.run(stall, [8, 0, 15], 0);
                model
                    .run(every - stall, [8, 0, 15], capacity as usize)
                    .forwarded
            };
            let all = Vec::from_iter((0..millis / every).map(cycle));
            [0, 2].map(|class| all.iter().map(|it| it[class]).sum::<usize>() / millis as usize)
        };
        cycles(3000);
        let [small, bulk] = cycles(6000);
        assert!(
            small >= 7 && bulk >= 9,
            "{stall} of {every} ms: {small}, {bulk}"
        );
        let told = model.governor.shed();
        assert!(
            told > Shed::of(false, 1.0) && told < Shed::Small,
            "{told:?}"
        );
        model.run(4000, [4, 0, 4], CAPACITY);
        assert_eq!(model.governor.shed(), Shed::Nothing);
    }
}

#[test]
fn while_small_packets_fit_no_flood_of_large_ones_keeps_handshakes_out() {
    for offered in [[55, 20, 1000], [50, 20, 400], [15, 55, 1000]] {
        let mut model = Model::new(0);
        model.run(3000, offered, CAPACITY);
        let [small, handshakes, _] = model.run(1000, offered, CAPACITY).forwarded;
        assert!(small.abs_diff(1000 * offered[0]) <= 1000, "{offered:?}");
        assert!(
            handshakes.abs_diff(1000 * offered[1]) <= 1000,
            "{offered:?}"
        );
    }
}

#[test]
fn a_rush_of_uploads_takes_nothing_from_small_messages() {
    let mut model = Model::new(0);
    model.run(500, [80, 0, 0], CAPACITY);
    for _ in 0..500 {
        model.run(1, [80, 0, 60], CAPACITY);
        assert_ne!(model.governor.shed(), Shed::Small);
    }
    assert!(!model.is_open());
}

#[test]
fn floods_of_any_kind_from_a_few_senders_crowd_nobody_out() {
    for (seed, class) in (0..12).flat_map(|seed| [0, 1, 2].map(|it| (seed, it))) {
        let mut model = Model::new(seed.into());
        let floods = (0..=seed % 4).map(|it| ([127, 0, 0, 1], 5000 + 7 * seed + it).into());
        model.floods = (floods.collect(), class);
        let offered = [0, 1, 2].map(|it| 40 * usize::from(it == class));
        model.run(2000, offered, CAPACITY);
        let outcome = model.run(2000, offered, CAPACITY);
        assert!(
            outcome.forwarded[class] > 77_600,
            "seed {seed}: {outcome:?}"
        );
        assert!(outcome.longest_wait < 60 * MS, "seed {seed}: {outcome:?}");
        assert!(model.governor.shedding.floods_share() < 0.5, "seed {seed}");
        model.floods.0.clear();
        model.run(1000, [0; 3], CAPACITY);
        assert!(model.is_open() && model.governor.shedding.floods_share() == 1.0);
    }
}

#[test]
fn a_queue_with_no_phones_datagram_in_it_sheds_nothing() {
    let mut governor = Governor::default();
    for ms in 0..1000 {
        let now = Time::ZERO + MS * ms;
        governor.begin_batch(now, MS * ms / 2);
        assert!(!governor.end_turn(now, false));
        assert_eq!(governor.shed(), Shed::Nothing);
    }
}

#[test]
fn stalls_shed_nothing_while_the_thread_has_room_to_spare() {
    for (stall, every) in [(700, 3700), (49, 50), (90, 100), (200, 400)] {
        let mut model = Model::new(0);
        let offered = [70 * (every - stall) as usize / every as usize, 0, 0];
        let mut forwarded = 0;
        for _ in 0..8000 / every {
            model.run(stall, offered, 0);
            forwarded += model.run(every - stall, offered, CAPACITY).forwarded[0];
        }
        assert_eq!(forwarded, offered[0] * (8000 / every * every) as usize);
    }
}

#[test]
fn workers_hear_of_a_quota_that_runs_out_early_though_the_thread_rests_and_refuses_nothing() {
    for (stall, every, told) in [
        (70, 100, Shed::OutOfQuota),
        (90, 100, Shed::OutOfQuota),
        (40, 100, Shed::Nothing),
        (70, 140, Shed::Nothing),
        (200, 400, Shed::Nothing),
    ] {
        let mut model = Model::new(0);
        for _ in 0..10 {
            model.run(stall, [1, 0, 3], 0);
            model.run(every - stall, [1, 0, 3], CAPACITY);
        }
        assert!(model.is_open(), "{stall} of {every} ms");
        assert_eq!(model.governor.shed(), told, "{stall} of {every} ms");
        assert_eq!(Shed::from_code(told.code()), told);
        model.run(120, [1, 0, 3], CAPACITY);
        assert_eq!(model.governor.shed(), Shed::Nothing);
    }
}
