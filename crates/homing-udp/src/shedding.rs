//! Decides what a packet thread that is past its capacity leaves out (P11).
//!
//! The thread keeps its queue short by having the kernel turn senders away: those of photos first,
//! then new clients, then handshakes under way, and those of moves and small messages last.
//! Before all of them go a balancer's junk and a sender that floods it. It remembers no other sender.
//! `journal/balancer-overload.md` compares this with a short queue alone.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::SockRef;

use crate::hogs::Hogs;
use crate::quota::Quota;
use crate::sieve::{Rank, is_junk, places};
use crate::{Framing, Sender, Sieve, Socket};

/// The thread measures for as long as its target before it decides, up to this.
const LONGEST_PERIOD: Duration = Duration::from_millis(20);
/// The periods in which it corrects a small difference from its target. A move's later packets come
/// a round trip after its first, so a quicker correction would swing.
const CALM_PERIODS: u32 = 8;
/// The same under a CPU quota, where a period is one of its cycles.
const CALM_CYCLES: u32 = 3;
/// The time over which it averages capacity and demand. A share that jumps about cuts exchanges off.
const MEMORY: Duration = Duration::from_millis(200);
/// How long a sender that is let in stays in, before others have their turn.
const TURN: Duration = Duration::from_secs(2);
/// Workers let in bulk work by credit, which is wasted if it is shed. So handshakes leave it this part of the room.
const KEPT_FOR_BULK: f32 = 0.2;
/// A queue that has grown in this many periods in a row is an overload. One period may be a stall.
const GROWTH_PERIODS: u8 = 2;
/// Under a CPU quota the wait leaps about, so a queue need only stand, but for longer.
const STANDING_CYCLES: u8 = 4;
/// Stalls in a row make a queue grow too, which then clears at once. So in a period that took twice
/// its length, a balancer's growth counts only from this wait on.
const WAIT_AFTER_STALLS: Duration = Duration::from_millis(400);
/// Senders of small packets are turned away only to hold the wait to this, or to the target.
const WAIT_FOR_SMALL: Duration = Duration::from_millis(30);
/// Nor are they while they need less than this part of the capacity.
const BEARABLE: f32 = 0.9;
/// Floods that do not fit leave this part of the capacity idle. A queue would have workers hold
/// uploads back, and the floods would take their room too.
const KEPT_FROM_HOGS: f32 = 0.3;
/// A wait of this many times the target shows that the load has changed, and the past is no guide.
const FAR_OFF: u32 = 4;
/// The kernel takes as long to compile a sieve as to forward thirty datagrams. So for this long a
/// sieve stays, unless the next would change the intake by this part of the capacity.
const WORTH_A_CHANGE: (Duration, f32) = (Duration::from_millis(60), 0.1);
/// What a client sends in all for each first packet that is let in.
const DATAGRAMS_A_HANDSHAKE: f32 = 4.0;
/// Clients that are put off are expected to find at least this part of the capacity when they return.
const LEAST_FOR_RETURNS: f32 = 0.3;
/// Handshakes under way that take this part of their room show that the new clients are not all forged.
const CROWD: f32 = 0.02;
/// No rank is shut out wholly, so that its demand can still be measured.
const LEAST_SHARE: f32 = 1.0 / 256.0;
/// A small share measures the demand badly, so it grows by this factor at most.
const MOST_GROWTH: f32 = 4.0;
/// A balancer spends at most these parts of the room for small packets, and for newcomers, on notices.
const FOR_NOTICES: [f32; 2] = [0.25, 0.8];
/// What a notice costs, as a part of a datagram that is forwarded and draws a reply.
const NOTICE_COST: f32 = 0.5;
const RANKS: usize = 5;
const OPEN: [f32; RANKS] = [1.0; RANKS];

/// Its times are counted from any origin.
pub struct Shedding {
    target: Duration,
    /// It is zero if the owner tells stalls from queues itself.
    wait_after_stalls: Duration,
    /// By rank, the share of senders that the thread has room for.
    shares: [f32; RANKS],
    for_notices: [f32; 2],
    /// As in [`Sieve::told`].
    told: [f32; 2],
    start: f32,
    /// When the sieve last changed. Datagrams that came earlier say nothing of its effect.
    changed: Duration,
    /// When the demand was last measured.
    measured: Duration,
    period: Period,
    growth: u8,
    /// What the thread takes while it has a queue.
    capacity: Rate,
    /// By rank, what would arrive if all were let in.
    demand: [Rate; RANKS],
    hogs: Hogs,
    /// Only a balancer knows what every ID looks like.
    knows_junk: bool,
    quota: Quota,
}

#[derive(Default)]
struct Period {
    began: Duration,
    first_wait: Duration,
    /// By rank.
    taken: [u32; RANKS],
    /// Those of them that were only told to wait.
    told: u32,
}

impl Period {
    fn total(&self) -> u32 {
        self.taken.iter().sum()
    }
}

/// Datagrams a second, by counts that fade.
#[derive(Clone, Copy, Default)]
struct Rate {
    datagrams: f32,
    seconds: f32,
}

impl Rate {
    fn add(&mut self, kept: f32, datagrams: f32, seconds: f32) {
        self.datagrams = kept * self.datagrams + datagrams;
        self.seconds = kept * self.seconds + seconds;
    }

    fn get(self) -> f32 {
        self.datagrams / self.seconds.max(f32::MIN_POSITIVE)
    }
}

/// The part of a count that is left after this time.
fn kept_after(time: Duration) -> f32 {
    (-time.div_duration_f32(MEMORY)).exp()
}

impl Shedding {
    /// `target` is the wait in the queue that it aims at. With none the thread would idle at times.
    pub fn new(target: Duration) -> Self {
        Self {
            target,
            wait_after_stalls: Duration::ZERO,
            shares: OPEN,
            for_notices: [0.0; 2],
            told: [0.0; 2],
            start: 0.0,
            changed: Duration::ZERO,
            measured: Duration::ZERO,
            period: Period::default(),
            growth: 0,
            capacity: Rate::default(),
            demand: Default::default(),
            hogs: Hogs::default(),
            knows_junk: false,
            quota: Quota::default(),
        }
    }

    /// For a balancer's packet thread.
    pub fn of_balancer() -> Self {
        Self {
            wait_after_stalls: WAIT_AFTER_STALLS,
            for_notices: FOR_NOTICES,
            knows_junk: true,
            ..Self::new(Duration::from_millis(8))
        }
    }

    /// How much of a wait a CPU quota explains.
    pub fn quota_wait(&self) -> Duration {
        self.quota.wait()
    }

    /// It spends its quota early in each cycle. Workers must be told, since they probe when their
    /// packets come, which is while the thread runs, and so they find no queue.
    pub fn is_out_of_quota(&self) -> bool {
        self.quota.is_spent()
    }

    /// The sieve that the socket should have, if any.
    pub fn sieve(&self) -> Option<Sieve> {
        let [small, handshake, newcomer, bulk, _] = self.shares;
        (self.shares != OPEN).then(|| Sieve {
            shares: [small, handshake, bulk],
            start: self.start,
            newcomers: newcomer / handshake,
            told: self.told,
        })
    }

    /// Gives the socket that sieve, or takes its last one away.
    pub fn apply(&self, socket: &Socket, framing: Framing) -> io::Result<()> {
        let Some(mut sieve) = self.sieve() else {
            return socket.remove_sieve();
        };
        if framing == Framing::Tunnel {
            sieve.told = [0.0; 2];
        }
        let program = sieve.program(
            framing,
            self.hogs.senders(),
            self.shares[Rank::Hog as usize],
            self.knows_junk,
        );
        SockRef::from(socket).attach_filter(&program)
    }

    /// What the kernel then decides, as in [`Sieve::lets_in`].
    pub fn lets_in(&self, sender: SocketAddr, datagram: &[u8], random: u16) -> bool {
        match self.is_junk(datagram) || self.hogs.senders().any(|it| it == sender.into()) {
            true => u32::from(random) < places(self.shares[Rank::Hog as usize]),
            false => (self.sieve()).is_none_or(|it| it.lets_in(sender, datagram, random)),
        }
    }

    #[inline]
    fn is_junk(&self, datagram: &[u8]) -> bool {
        self.knows_junk && is_junk(datagram)
    }

    fn is_flooded(&self) -> bool {
        self.hogs.senders().len() > 0 || self.demand[Rank::Hog as usize].datagrams >= 1.0
    }

    /// The part of junk, and of what flooding senders send, that is let in.
    pub fn floods_share(&self) -> f32 {
        match self.is_flooded() {
            false => 1.0,
            true => self.shares[Rank::Hog as usize],
        }
    }

    /// How far apart the first packets that are put off should return, and whether real clients
    /// are among their senders.
    pub fn pace_of_returns(&self) -> (Duration, bool) {
        let [small, handshake, ..] = self.demand.map(Rate::get);
        let room = (self.capacity.get() - small).max(self.capacity.get() * LEAST_FOR_RETURNS);
        let gap = Duration::from_secs_f32((room / DATAGRAMS_A_HANDSHAKE).max(1.0).recip());
        (gap, handshake > room * CROWD)
    }

    #[inline]
    pub fn took(&mut self, datagram: &[u8], sender: impl FnOnce() -> Sender) {
        let mut rank = Rank::of(datagram);
        if self.is_pressed() {
            let sender = sender();
            if self.is_hogs(rank, sender) {
                rank = Rank::Hog;
            } else if !self.is_junk(datagram)
                && self.sieve().is_some_and(|it| it.tells(sender, datagram))
            {
                self.period.told += 1;
            }
        }
        if self.is_junk(datagram) {
            rank = Rank::Hog;
        }
        self.period.taken[rank as usize] += 1;
    }

    fn is_hogs(&mut self, rank: Rank, sender: Sender) -> bool {
        let arcs @ [small, .., hog] = self.shares;
        let is_bulk = matches!(rank, Rank::Bulk);
        // Bulk datagrams are thinned within the small ones' arc.
        let share = arcs[rank as usize] / if is_bulk { small } else { 1.0 };
        self.hogs.count(sender, is_bulk, (share, hog))
    }

    #[inline]
    fn is_pressed(&self) -> bool {
        self.growth > 0 || self.shares != OPEN
    }

    /// Call it after each turn, with how long the last datagram taken had been in the balancer.
    /// It says whether the sieve has changed.
    pub fn review(&mut self, now: Duration, wait: impl Fn() -> Duration) -> bool {
        if !self.wait_after_stalls.is_zero() {
            self.quota.on_turn(now, &wait);
        }
        let is_over = match self.quota.applies() {
            true => self.quota.ends_cycle(self.period.began),
            false => now - self.period.began >= self.period_len(),
        };
        if !is_over {
            return false;
        }
        let is_idle = self.period.total() == 0;
        let wait = if is_idle { Duration::ZERO } else { wait() };
        let next = Period {
            began: now,
            first_wait: wait,
            ..Period::default()
        };
        let period = std::mem::replace(&mut self.period, next);
        let is_stall = now - period.began > 2 * self.period_len() && wait < self.wait_after_stalls;
        let (is_rising, proof) = match self.quota.applies() {
            true => (true, STANDING_CYCLES),
            false => (wait > period.first_wait && !is_stall, GROWTH_PERIODS),
        };
        let grew = wait > self.target + self.quota.wait() && is_rising;
        self.growth = u8::from(grew) * self.growth.saturating_add(1);
        self.measure_capacity(&period);
        let is_flood_found = (self.hogs).review(now, period.total(), self.capacity.get());
        if is_flood_found && self.shares[Rank::Small as usize] < 1.0 {
            // Moves cannot wait for a new measure of the demand, which was mostly the hog's. Later
            // hogs open nothing, or one that kept changing its port would keep the queue long.
            self.shares[Rank::Small as usize] = 1.0;
            self.shares[Rank::Hog as usize] = LEAST_SHARE;
            (self.demand, self.changed) = (Default::default(), now);
            return true;
        }

        let is_news = now - self.changed >= wait + self.period_len() / 2;
        let is_needed = self.shares != OPEN || self.growth >= proof;
        if !is_news || !is_needed {
            return false;
        }
        let backlog = self.measure_demand(&period);
        let before = (self.shares, self.told);
        self.share_out(backlog);
        if now - self.changed < WORTH_A_CHANGE.0 && self.is_close_to(before.0) {
            (self.shares, self.told) = before;
            return false;
        }
        let arcs = self
            .shares
            .into_iter()
            .take(Rank::Bulk as usize)
            .filter(|it| *it > LEAST_SHARE);
        let turns = (now - self.changed).div_duration_f32(TURN);
        self.start = (self.start + arcs.fold(1.0, f32::min) * turns).fract();
        self.changed = now;
        true
    }

    /// The thread has dropped a part of its queue unserved, so the present period measures nothing.
    pub fn resume(&mut self, now: Duration, wait: Duration) {
        self.period = Period {
            began: now,
            first_wait: wait,
            ..Period::default()
        };
    }

    /// The thread cannot even drop its queue as fast as it fills, and measures nothing meanwhile.
    /// The first call shuts out all but small packets, and each later one most of those.
    pub fn clamp_down(&mut self, now: Duration) {
        let [small, rest @ ..] = &mut self.shares;
        if std::mem::replace(rest, [LEAST_SHARE; RANKS - 1]) == *rest {
            *small = (*small / MOST_GROWTH).max(LEAST_SHARE);
        }
        self.changed = now;
    }

    fn is_close_to(&self, shares: [f32; RANKS]) -> bool {
        let changes: [_; RANKS] = std::array::from_fn(|rank| {
            (self.shares[rank] - shares[rank]).abs() * self.demand[rank].get()
        });
        let [small, handshake, newcomer, bulk, hog] = changes;
        small + handshake + newcomer * DATAGRAMS_A_HANDSHAKE + bulk + hog
            < WORTH_A_CHANGE.1 * self.capacity.get()
    }

    fn period_len(&self) -> Duration {
        self.target.min(LONGEST_PERIOD).max(self.quota.wait())
    }

    /// `last` is the period that has just ended.
    fn measure_capacity(&mut self, last: &Period) {
        let lasted = self.period.began - last.began;
        let rate =
            (last.total() as f32 - last.told as f32 * (1.0 - NOTICE_COST)) / lasted.as_secs_f32();
        // A stall counts for no more than two periods.
        let weight = lasted.min(2 * self.period_len());
        let (kept, seconds) = (kept_after(weight), weight.as_secs_f32());
        if self.period.first_wait.min(last.first_wait) > self.target / 2 + self.quota.wait() {
            self.capacity.add(kept, rate * seconds, seconds);
        } else if self.shares == OPEN {
            self.capacity = Rate::default();
        } else {
            let at_least = rate.max(self.capacity.get());
            self.capacity.add(kept, at_least * seconds, seconds);
        }
    }

    /// Returns how long the queue will take to serve.
    fn measure_demand(&mut self, last: &Period) -> Duration {
        let (now, wait) = (self.period.began, self.period.first_wait);
        let lasted = now - last.began;
        // What it took in this period had arrived over a shorter time, if the queue grew.
        let arrived_over = (lasted + last.first_wait).saturating_sub(wait);
        let arrived_over = arrived_over.max(lasted / 100).as_secs_f32();
        let is_afresh = self.shares == OPEN || wait > FAR_OFF * self.target + 2 * self.quota.wait();
        let kept = f32::from(!is_afresh) * kept_after(now - self.measured);
        self.measured = now;
        let told = [self.told[0], 0.0, self.told[1], 0.0, 0.0];
        for (rank, arc) in self.shares.into_iter().enumerate() {
            let arc = arc + (1.0 - arc) * told[rank];
            // A rank that is nearly shut out may have shown nothing yet.
            let unseen = f32::from(is_afresh) * (1.0 - arc) / 2.0;
            self.demand[rank].add(kept, last.taken[rank] as f32 + unseen, arc * arrived_over);
        }
        // More has come in behind the last datagram than it had met.
        let growth = lasted.as_secs_f32() / arrived_over;
        wait.mul_f32(if is_afresh { growth.max(1.0) } else { 1.0 })
    }

    /// The datagrams a second that would bring this backlog to `target`.
    fn room(&self, backlog: Duration, target: Duration) -> f32 {
        let calm = match self.quota.applies() {
            true => CALM_CYCLES,
            false => CALM_PERIODS,
        } * self.period_len();
        self.capacity.get() * (target + self.quota.wait() + calm).div_duration_f32(backlog + calm)
    }

    /// Sets the shares so that the queue comes to its target, with the most urgent let in first.
    fn share_out(&mut self, backlog: Duration) {
        let [small, handshake, newcomer, bulk, hog] = self.demand.map(|it| it.get().max(1.0));
        let most = self.room(backlog, self.target.max(WAIT_FOR_SMALL));
        let mut room = self.room(backlog, self.target).max(most.min(small));
        // If small packets alone leave the thread some time, the backlog will go without cutting them.
        if small < BEARABLE * self.capacity.get() {
            room = room.max(small);
        }
        // A phone that is told to wait stops repeating itself, so notices come before its kind's work.
        for (kind, (demand, above)) in [(small, 0.0), (newcomer, small + handshake)]
            .into_iter()
            .enumerate()
        {
            let spare = (room - above).max(0.0);
            let unserved = ((demand - spare) / (1.0 - NOTICE_COST)).clamp(0.0, demand);
            let most = spare * self.for_notices[kind];
            self.told[kind] = (most / NOTICE_COST / unserved.max(1.0)).min(1.0);
            room -= most.min(unserved * NOTICE_COST);
        }
        let kept_for_bulk = (bulk.min(KEPT_FOR_BULK * room)).min((room - small).max(0.0));
        let mut left = room - kept_for_bulk;
        let total = small + handshake + newcomer + bulk + hog;
        let idle = f32::from(total > room.min(BEARABLE * self.capacity.get())) * KEPT_FROM_HOGS;
        let kept_from_hogs = f32::from(self.is_flooded()) * idle * self.capacity.get();
        let claims = [
            (small, 0.0),
            (handshake, 0.0),
            (newcomer, 0.0),
            (bulk, kept_for_bulk),
            (hog, -kept_from_hogs),
        ];
        for (share, (demand, kept)) in self.shares.iter_mut().zip(claims) {
            // Rounding must not turn anyone away.
            *share = ((left + kept) / demand * 1.001)
                .clamp(LEAST_SHARE, (MOST_GROWTH * *share).min(1.0));
            left = (left + kept - demand).max(0.0);
        }
        let [_, handshake, newcomer, ..] = &mut self.shares;
        *newcomer = newcomer.min(*handshake);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::net::UdpSocket;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const TARGET: Duration = Duration::from_millis(20);
    /// Datagrams that the thread forwards in a millisecond.
    const CAPACITY: usize = 100;
    const DATAGRAMS: [&[u8]; 3] = [&[0x50; 100], &[0xc0; 1200], &[0x50; 1200]];

    /// A thread and its socket, on a virtual clock.
    struct Model {
        shedding: Shedding,
        queue: VecDeque<(Duration, usize)>,
        now: Duration,
        random: fastrand::Rng,
    }

    #[derive(Debug, Default)]
    struct Outcome {
        forwarded: [usize; 3],
        longest_wait: Duration,
    }

    impl Model {
        fn new(seed: u64) -> Self {
            Self {
                shedding: Shedding::new(TARGET),
                queue: VecDeque::new(),
                now: Duration::ZERO,
                random: fastrand::Rng::with_seed(seed),
            }
        }

        /// Offers so many of each class in each millisecond.
        fn run(&mut self, millis: u32, offered: [usize; 3], capacity: usize) -> Outcome {
            let mut outcome = Outcome::default();
            for _ in 0..millis {
                self.now += MS;
                let shares = self.shedding.sieve().map_or([1.0; 3], |it| {
                    [it.shares[0], it.shares[1] * it.newcomers, it.shares[2]]
                });
                for (class, count) in offered.into_iter().enumerate() {
                    let let_in = (0..count).filter(|_| self.random.f32() < shares[class]);
                    self.queue.extend(let_in.map(|_| (self.now, class)));
                }
                let mut wait = Duration::ZERO;
                for (arrived, class) in self.queue.drain(..capacity.min(self.queue.len())) {
                    let sender = SocketAddr::from(([10, 0, 0, 1], self.random.u16(..)));
                    self.shedding.took(DATAGRAMS[class], || sender.into());
                    outcome.forwarded[class] += 1;
                    wait = self.now - arrived;
                }
                outcome.longest_wait = outcome.longest_wait.max(wait);
                if capacity > 0 {
                    self.shedding.review(self.now, || wait);
                }
            }
            outcome
        }
    }

    #[test]
    fn past_capacity_the_work_stays_near_its_peak_and_the_most_urgent_goes_first() {
        for seed in 0..40 {
            let mut model = Model::new(seed);
            let mut offered = [(); 3].map(|()| model.random.usize(..40));
            offered[seed as usize % 3] = model.random.usize(150..800);
            model.run(1500, offered, CAPACITY);
            let outcome = model.run(1000, offered, CAPACITY);
            let case = format!("{offered:?} gave {outcome:?}");
            assert!(outcome.longest_wait <= 3 * TARGET, "{case}");
            let [small, handshakes, bulk] = offered;
            let kept = bulk.min(CAPACITY / 5).min(CAPACITY.saturating_sub(small));
            let small = small.min(CAPACITY - kept);
            let handshakes = handshakes.min(CAPACITY - kept - small);
            let dues = [small, handshakes, CAPACITY - small - handshakes];
            for (due, forwarded) in dues.into_iter().zip(outcome.forwarded) {
                assert!(forwarded.abs_diff(1000 * due) <= 50 * CAPACITY, "{case}");
            }
            model.run(1000, [20; 3], CAPACITY);
            assert_eq!(model.shedding.sieve(), None, "{case}");
        }
    }

    #[test]
    fn while_small_packets_fit_no_flood_of_large_ones_keeps_handshakes_out() {
        for offered in [[60, 20, 1000], [50, 20, 400], [20, 60, 1000]] {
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
            assert!(model.shedding.sieve().is_none_or(|it| it.shares[0] == 1.0));
        }
        assert!(model.shedding.sieve().is_some());
    }

    fn address(port: u16) -> SocketAddr {
        ([127, 0, 0, 1], port).into()
    }

    /// Phones need 40% of the thread, and each of `floods` sends twice its capacity. Returns the
    /// part of the phones' datagrams that passed in the last two seconds of four.
    fn flood(shedding: &mut Shedding, floods: &[SocketAddr], datagram: &[u8], seed: u64) -> f64 {
        let (mut queue, mut random) = (VecDeque::new(), fastrand::Rng::with_seed(seed));
        let mut passed = 0;
        for ms in 1..=4000 {
            let now = MS * ms;
            let phones = [(); 40].map(|()| ([10, 0, 0, random.u8(..)], random.u16(..)).into());
            let mut senders = [&phones, &floods.repeat(2 * CAPACITY)[..]].concat();
            random.shuffle(&mut senders);
            senders.retain(|&it| shedding.lets_in(it, datagram, random.u16(..)));
            queue.extend(senders.into_iter().map(|it| (now, it)));
            let mut wait = Duration::ZERO;
            for (arrived, sender) in queue.drain(..CAPACITY.min(queue.len())) {
                shedding.took(datagram, || sender.into());
                wait = now - arrived;
                passed += u32::from(ms > 2000 && wait < 3 * TARGET && !floods.contains(&sender));
            }
            shedding.review(now, || wait);
        }
        f64::from(passed) / 80_000.0
    }

    #[test]
    fn floods_of_any_kind_from_a_few_senders_crowd_nobody_out() {
        for (seed, datagram) in (0..12).flat_map(|seed| DATAGRAMS.map(|it| (seed, it))) {
            let floods = Vec::from_iter((0..=seed % 4).map(|it| address(5000 + 7 * seed + it)));
            let mut shedding = Shedding::new(TARGET);
            let passed = flood(&mut shedding, &floods, datagram, seed.into());
            assert!(passed > 0.97, "seed {seed}: {passed}");
            assert!(shedding.floods_share() < 0.5);
            for ms in 4001..5000 {
                shedding.review(MS * ms, Duration::default);
            }
            assert_eq!((shedding.sieve(), shedding.hogs.senders().len()), (None, 0));
        }
    }

    #[test]
    fn a_fast_upload_that_meets_some_loss_is_no_flood() {
        let mut shedding = Shedding::new(TARGET);
        shedding.shares[Rank::Bulk as usize] = 0.9;
        (0..10_000).for_each(|_| shedding.took(DATAGRAMS[2], || address(5000).into()));
        shedding.hogs.review(MS, 10_000, 0.0);
        assert_eq!(shedding.hogs.senders().len(), 0);
    }

    /// A socket at another address, whose place on the circle is the same.
    fn twin_of(sender: SocketAddr) -> UdpSocket {
        let twins = (2..=254).map(|host| ([127, 0, 0, host], sender.port() ^ 1 ^ u16::from(host)));
        let mut sockets = twins.filter_map(|it| UdpSocket::bind(SocketAddr::from(it)).ok());
        sockets.next().unwrap()
    }

    #[test]
    fn the_kernel_thins_only_what_hogs_send() {
        let mut senders = Vec::from([(); 4].map(|()| UdpSocket::bind(address(0)).unwrap()));
        let hogs = [0, 1, 2].map(|it| senders[it].local_addr().unwrap());
        senders.extend(hogs.map(twin_of));
        let mut shedding = Shedding::new(TARGET);
        flood(&mut shedding, &hogs, DATAGRAMS[0], 0);
        shedding.shares = [1.0, 1.0, 1.0, 1.0, 0.0];
        let socket = Socket::bind(address(0), crate::Options::default()).unwrap();
        shedding.apply(&socket, Framing::Bare).unwrap();
        let mut expected = Vec::new();
        for (sender, datagram) in senders
            .iter()
            .flat_map(|it| DATAGRAMS.map(|bytes| (it, bytes)))
        {
            sender.send_to(datagram, socket.local_addr()).unwrap();
            let from = sender.local_addr().unwrap();
            assert_eq!(shedding.lets_in(from, datagram, 0), !hogs.contains(&from));
            if !hogs.contains(&from) {
                expected.push((from, datagram.len()));
            }
        }
        let (mut batch, mut heard) = (crate::RecvBatch::new(16), Vec::new());
        while heard.len() + (socket.kernel_drops().unwrap() as usize) < 3 * senders.len() {
            _ = socket.recv(&mut batch);
            heard.extend(batch.iter_mut().map(|it| (it.from, it.bytes.len())));
        }
        heard.sort();
        expected.sort();
        assert_eq!(heard, expected);
    }

    #[test]
    fn the_kernel_and_the_thread_agree_on_what_is_junk() {
        let mut shedding = Shedding::of_balancer();
        shedding.shares[Rank::Hog as usize] = 0.0;
        let socket = Socket::bind(address(0), crate::Options::default()).unwrap();
        let sender = UdpSocket::bind(address(0)).unwrap();
        let (mut batch, mut random) = (crate::RecvBatch::new(1), fastrand::Rng::with_seed(1));
        for framing in [Framing::Bare, Framing::Tunnel] {
            shedding.apply(&socket, framing).unwrap();
            for len in [1, 5, 6, 38, 999, 1000, 1199, 1200, 1400].repeat(100) {
                let byte = |_| [17, 0x50, random.u8(..), random.u8(..)][random.usize(..4)];
                let packet = Vec::from_iter((0..len).map(byte));
                let datagram = [&vec![0; framing.packet_at()], &packet[..]].concat();
                let drops = socket.kernel_drops().unwrap();
                sender.send_to(&datagram, socket.local_addr()).unwrap();
                while socket.recv(&mut batch).is_err() && socket.kernel_drops().unwrap() == drops {}
                let is_dropped = socket.kernel_drops().unwrap() > drops;
                assert_eq!(is_dropped, is_junk(&packet), "{packet:02x?}");
            }
        }
    }

    /// The thread runs for 1 ms in each 50, and takes half of what came meanwhile.
    #[test]
    fn stalls_in_a_row_shed_nothing_unless_they_go_on() {
        let mut model = Model::new(0);
        model.shedding = Shedding::of_balancer();
        let mut stall = |times| {
            model.run(500, [4, 0, 0], CAPACITY);
            (0..times).any(|_| {
                model.run(49, [4, 0, 0], 0);
                model.run(1, [4, 0, 0], CAPACITY);
                model.shedding.sieve().is_some()
            })
        };
        assert!(!stall(2) && !stall(4) && !stall(10));
        assert!(stall(20));
    }

    /// The thread runs for 10 ms in each 100, and so forwards ten datagrams in a mean millisecond.
    #[test]
    fn under_a_quota_the_work_stays_near_its_peak_and_small_packets_pass() {
        let mut model = Model::new(0);
        model.shedding = Shedding::of_balancer();
        let cycle = |_| {
            model.run(90, [4, 0, 30], 0);
            model.run(10, [4, 0, 30], CAPACITY)
        };
        let cycles = &Vec::from_iter((0..100).map(cycle))[30..];
        let mean = |class: usize| cycles.iter().map(|it| it.forwarded[class]).sum::<usize>() / 70;
        assert!(mean(0) > 390 && mean(2) > 500, "{cycles:?}");
        assert!(cycles.iter().all(|it| it.longest_wait < 200 * MS));
        assert!(model.shedding.is_out_of_quota());
        model.run(2000, [4, 0, 30], CAPACITY);
        assert!(model.shedding.sieve().is_none() && !model.shedding.is_out_of_quota());
    }

    #[test]
    fn a_stall_sheds_nothing() {
        let mut model = Model::new(0);
        model.run(500, [25; 3], CAPACITY);
        model.run(700, [25; 3], 0);
        let outcome = model.run(3000, [25; 3], CAPACITY);
        assert_eq!(outcome.forwarded, [25 * 3700; 3]);
    }
}
