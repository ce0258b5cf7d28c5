//! Shares out the room of a packet thread that is past its capacity (P11).
//!
//! Its owner's pace says whether it is, and how old each datagram is. This measures what the thread
//! can do and what each rank asks, and lets in whole senders in that proportion: those of moves and
//! small messages first, then handshakes, new clients and uploads, and last a balancer's junk and
//! watches, and any sender that floods it. The kernel drops what the others send, but for a sample,
//! whose senders are told their turn. It remembers no sender but the floods'.
//! See `journal/a-governor-for-balancers.md`.

use std::collections::VecDeque;
use std::io;
use std::mem::{replace, take};
use std::net::SocketAddr;
use std::time::Duration;

use socket2::SockRef;

use crate::hogs::Hogs;
use crate::sieve::{Rank, WATCH_LEN, is_junk, places};
use crate::{Framing, Sender, Sieve, Socket};

/// The shares are set this often, which is a CPU quota's cycle. While the queue is far too long, more often.
const PERIOD: Duration = Duration::from_millis(100);
const SHORT_PERIOD: Duration = Duration::from_millis(25);
/// They hold the least wait of a period at this. Stalls lengthen the other waits, and shedding would not mend that.
const TARGET: Duration = Duration::from_millis(5);
/// The time in which they correct a difference from it, and the longest wait that they heed.
const CALM: Duration = Duration::from_millis(300);
const LONGEST_HEEDED: Duration = Duration::from_millis(100);
/// The time over which it averages demand, and capacity.
const MEMORY: [Duration; 2] = [Duration::from_millis(200), Duration::from_millis(500)];
/// A stall costs capacity like any other work, but for no longer than this.
const LONGEST_STALL: Duration = Duration::from_millis(120);
/// No step of work takes this long, so a thread that meets one is taken to wait for its core, for so long.
const ROBBED: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(3));
/// A strained thread is pressed from this age on, and until it has turned nothing away for so long.
const PRESSED: (Duration, Duration) = (Duration::from_millis(20), Duration::from_secs(2));
/// By rank, the age from which a rank that has too little room is refused, whatever the sender's turn.
const OLDEST_MS: [u128; RANKS] = [70, 70, 30, 50, 15];
const FAR_OFF: Duration = Duration::from_millis(70);
/// How long a sender that is let in stays in, before others have their turn.
const TURN: Duration = Duration::from_secs(2);
/// Workers let in bulk work by credit, which is wasted if it is shed. So handshakes leave it this part of the room.
const KEPT_FOR_BULK: f32 = 0.2;
/// Workers are told of this much more pressure than there is, and a thread that still rests lets this
/// much more of the uploads in than it has room for. So their credit acts before anything is lost.
const MARGIN: f32 = 1.2;
const SLACK: f32 = 1.4;
/// While new clients wait, workers are asked to hold sessions' work to this part of the room.
const CROWDING: f32 = 0.6;
/// Small packets are not turned away while they need less than this part of the capacity.
const BEARABLE: f32 = 0.9;
/// Floods and watches that do not fit leave this part of the capacity idle, so that they make no queue.
const KEPT_FROM_HOGS: f32 = 0.3;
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
/// The ranks whose senders are told to wait, and the most of the room that is left to each that its notices may take.
const TOLD: [(Rank, f32); 3] = [(Rank::Small, 0.1), (Rank::Newcomer, 0.8), (Rank::Bulk, 0.1)];
/// When an overload begins no phone knows of it, and one that is not told dials. So the small
/// packets' notices get this part for this long, if the load is over so many times the capacity.
const ONSET: (f32, Duration, f32) = (0.6, Duration::from_secs(2), 2.0);
/// An upload sends many datagrams in a row, and one notice stops it.
const MOST_BULK_TOLD: f32 = 0.5;
/// An overload may be a short one, so no phone is told to wait for longer than it has lasted, and this.
const FIRST_WAIT: Duration = Duration::from_millis(500);
/// A phone that has been told stays patient for longer than this.
const PHONES_REMEMBER: Duration = Duration::from_secs(20);
/// What a notice and a drop cost, as parts of a datagram that is forwarded and draws a reply.
const NOTICE_COST: f32 = 0.5;
const DROP_COST: f32 = 0.1;
const MOST_FORMER: usize = 64;
const RANKS: usize = 5;

/// How a thread stands with the datagrams that it has just read.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reading {
    pub wait: Duration,
    /// The part of that wait which was no stall.
    pub age: Duration,
    /// The thread has neither rested nor gained on its queue: for a while, and for long.
    pub is_strained: bool,
    pub is_behind: bool,
}

/// What to do with a datagram that has passed the kernel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Serve,
    /// Its sender's turn is so far off.
    Tell(Duration),
    Drop,
}

/// What the kernel lets in.
#[derive(Clone, Copy, PartialEq)]
struct Setting {
    /// By rank.
    shares: [f32; RANKS],
    sieve: Sieve,
}

const OPEN: Setting = Setting {
    shares: [1.0; RANKS],
    sieve: Sieve::OPEN,
};

/// Its times are counted from any origin.
pub struct Shedding {
    /// Only a balancer knows what every ID looks like, and tells senders their turns.
    is_balancers: bool,
    setting: Setting,
    changed: Duration,
    /// The earlier ones that waiting datagrams have met, oldest first, and when each ended.
    former: VecDeque<(Setting, Duration)>,
    reading: Reading,
    /// When the last datagram read had come.
    arrived: Duration,
    /// When it was last called, whether it had then emptied its socket, and how long it has just rested.
    stepped: Duration,
    is_resting: bool,
    rested: Duration,
    decided: Duration,
    least_wait: Duration,
    pressed_until: Duration,
    robbed_until: Duration,
    /// When the present overloads of small packets and of uploads began, and when each was last cut.
    spells: [(Duration, Option<Duration>); 2],
    /// What the thread does while it is not at rest.
    capacity: Rate,
    /// By rank, what would arrive if all were let in, and what comes from senders that are not.
    demand: [Rate; RANKS],
    unserved: [Rate; RANKS],
    /// By rank, the chances that have not yet let a datagram pass.
    luck: [f32; RANKS],
    pressure: f32,
    /// The fading count of the lowest rank's datagrams that were no watches.
    junk: f32,
    hogs: Hogs,
    /// Since the hogs were last reviewed.
    taken: u32,
}

/// Datagrams a second, by counts that fade.
#[derive(Clone, Copy, Default)]
struct Rate {
    datagrams: f32,
    seconds: f32,
}

impl Rate {
    fn fade(&mut self, kept: f32) {
        (self.datagrams, self.seconds) = (kept * self.datagrams, kept * self.seconds);
    }

    fn get(self) -> f32 {
        self.datagrams / self.seconds.max(1e-6)
    }
}

impl Setting {
    /// The chance that the kernel passes a datagram, and whether its sender has its turn.
    fn chance(&self, rank: Rank, sender: Sender) -> (f32, bool) {
        match rank {
            Rank::Hog => (self.shares[rank as usize], true),
            _ => self.sieve.chance(rank, sender),
        }
    }
}

impl Shedding {
    /// For a server that serves all that passes the kernel.
    pub fn of_server() -> Self {
        Self {
            is_balancers: false,
            setting: OPEN,
            changed: Duration::ZERO,
            former: VecDeque::new(),
            reading: Reading::default(),
            arrived: Duration::ZERO,
            stepped: Duration::ZERO,
            is_resting: true,
            rested: Duration::ZERO,
            decided: Duration::ZERO,
            least_wait: Duration::MAX,
            pressed_until: Duration::ZERO,
            robbed_until: Duration::ZERO,
            spells: Default::default(),
            capacity: Rate::default(),
            demand: Default::default(),
            unserved: Default::default(),
            luck: [0.0; RANKS],
            pressure: 0.0,
            junk: 0.0,
            hogs: Hogs::default(),
            taken: 0,
        }
    }

    /// For a balancer's packet thread.
    pub fn of_balancer() -> Self {
        Self {
            is_balancers: true,
            ..Self::of_server()
        }
    }

    /// The sieve that the socket should have, if any.
    pub fn sieve(&self) -> Option<Sieve> {
        self.is_cutting().then_some(self.setting.sieve)
    }

    fn is_cutting(&self) -> bool {
        self.setting.shares != OPEN.shares
    }

    /// It is short of room, or has lately been.
    #[inline]
    pub fn is_pressed(&self) -> bool {
        self.stepped < self.pressed_until
    }

    /// What uploads ask over the room that is left for them, or 0 if it is not pressed.
    pub fn pressure(&self) -> f32 {
        (self.pressure * MARGIN).max(f32::EPSILON) * f32::from(self.is_pressed())
    }

    /// Gives the socket that sieve, or takes its last one away.
    pub fn apply(&self, socket: &Socket, framing: Framing) -> io::Result<()> {
        let Some(sieve) = self.sieve() else {
            return socket.remove_sieve();
        };
        let program = sieve.framed(framing).program(
            framing,
            self.hogs.senders(),
            self.setting.shares[Rank::Hog as usize],
            self.is_balancers,
        );
        SockRef::from(socket).attach_filter(&program)
    }

    /// What the kernel then decides, as in [`Sieve::lets_in`].
    pub fn lets_in(
        &self,
        framing: Framing,
        sender: SocketAddr,
        datagram: &[u8],
        random: u16,
    ) -> bool {
        match self.is_junk(datagram) || self.hogs.senders().any(|it| it == sender.into()) {
            true => u32::from(random) < places(self.setting.shares[Rank::Hog as usize]),
            false => {
                (self.sieve()).is_none_or(|it| it.framed(framing).lets_in(sender, datagram, random))
            }
        }
    }

    /// A watch has junk's rank.
    #[inline]
    fn is_junk(&self, datagram: &[u8]) -> bool {
        self.is_balancers && (is_junk(datagram) || datagram.len() == WATCH_LEN)
    }

    fn is_flooded(&self) -> bool {
        self.hogs.senders().len() > 0 || self.junk >= 1.0
    }

    /// The part of junk, and of what flooding senders send, that is let in.
    pub fn floods_share(&self) -> f32 {
        match self.is_flooded() {
            false => 1.0,
            true => self.setting.shares[Rank::Hog as usize],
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

    /// Call it when the thread wakes, and whenever it has done some work.
    pub fn step(&mut self, now: Duration) {
        let lasted = now.saturating_sub(replace(&mut self.stepped, now));
        if !self.is_resting && lasted >= ROBBED.0 {
            self.robbed_until = now + ROBBED.1;
        }
        match take(&mut self.is_resting) {
            true => self.rested = lasted,
            false => self.capacity.seconds += lasted.min(LONGEST_STALL).as_secs_f32(),
        }
    }

    /// Call it before each batch of datagrams.
    pub fn on_batch(&mut self, now: Duration, reading: Reading) {
        self.step(now);
        // It was no rest while datagrams waited.
        let stalled = take(&mut self.rested).min(reading.wait).min(LONGEST_STALL);
        self.capacity.seconds += stalled.as_secs_f32();
        (self.reading, self.least_wait) = (reading, self.least_wait.min(reading.wait));
        self.count_arrivals_until(now.saturating_sub(reading.wait));
    }

    fn count_arrivals_until(&mut self, at: Duration) {
        loop {
            let (met, ended) = self
                .former
                .front()
                .map_or((&self.setting, Duration::MAX), |it| (&it.0, it.1));
            let span = at.min(ended).saturating_sub(self.arrived);
            self.arrived += span;
            for rank in 0..RANKS {
                // A balancer counts only the senders that it would still let in.
                let most = if self.is_balancers {
                    self.setting.shares[rank]
                } else {
                    1.0
                };
                self.demand[rank].seconds += span.as_secs_f32() * met.shares[rank].min(most);
                self.unserved[rank].seconds += span.as_secs_f32();
            }
            if self.former.pop_front_if(|it| it.1 <= at).is_none() {
                return;
            }
        }
    }

    /// Counts a datagram that will be served whatever its age.
    #[inline]
    pub fn took(&mut self, datagram: &[u8], sender: impl FnOnce() -> Sender) {
        let mut rank = self.rank_of(datagram);
        if self.is_pressed() {
            let share = self.setting.shares[rank as usize];
            // Such uploads are thinned at random. A fast one slows down then, so only what it loses counts.
            let weight = if rank == Rank::Bulk {
                share.recip() - 1.0
            } else {
                1.0
            };
            rank = self.among_hogs(rank, sender(), weight);
        }
        self.count(rank, datagram);
        self.capacity.datagrams += 1.0;
    }

    /// Judges a datagram of the batch.
    #[inline]
    pub fn judge(&mut self, datagram: &[u8], sender: impl Fn() -> Sender) -> Verdict {
        if !self.is_pressed() {
            self.took(datagram, sender);
            return Verdict::Serve;
        }
        let verdict = self.judge_pressed(datagram, sender());
        self.capacity.datagrams += match verdict {
            Verdict::Serve => 1.0,
            Verdict::Tell(_) => NOTICE_COST,
            Verdict::Drop => DROP_COST,
        };
        verdict
    }

    fn judge_pressed(&mut self, datagram: &[u8], sender: Sender) -> Verdict {
        let rank = self.rank_of(datagram);
        let met = self.former.front().map_or(self.setting, |it| it.0);
        let is_too_old = |rank: Rank| self.reading.age.as_millis() >= OLDEST_MS[rank as usize];
        let is_too_old = [rank, Rank::Hog].map(is_too_old);
        // An upload is no flood unless it goes on out of its turn.
        let is_due = self.setting.chance(rank, sender).1 && !is_too_old[0];
        let weight = match rank {
            Rank::Bulk => f32::from(!is_due) / met.chance(rank, sender).0.max(MOST_BULK_TOLD),
            _ => 1.0,
        };
        let rank = self.among_hogs(rank, sender, weight);
        let (passed, (chance, has_turn)) = (
            met.chance(rank, sender).0,
            self.setting.chance(rank, sender),
        );
        // What came before the last change meets the present sieve here.
        let mut chance = (chance / passed.max(LEAST_SHARE)).min(1.0);
        if !has_turn {
            self.unserved[rank as usize].datagrams +=
                if passed > 0.0 { passed.recip() } else { 1.0 };
        } else {
            if !self.is_lucky(rank, chance) {
                return Verdict::Drop;
            }
            self.count(rank, datagram);
            if self.setting.shares[rank as usize] == 1.0
                || !is_too_old[usize::from(rank == Rank::Hog)]
            {
                return Verdict::Serve;
            }
            chance = self.setting.sieve.told_of(rank);
        }
        match self.is_lucky(rank, chance) {
            true => Verdict::Tell(self.wait_of(rank, sender)),
            false => Verdict::Drop,
        }
    }

    fn is_lucky(&mut self, rank: Rank, chance: f32) -> bool {
        let luck = &mut self.luck[rank as usize];
        *luck += chance * f32::from(chance < 1.0);
        let is_lucky = *luck >= 1.0;
        *luck -= f32::from(is_lucky);
        is_lucky || chance >= 1.0
    }

    fn wait_of(&self, rank: Rank, sender: Sender) -> Duration {
        let began = self.spells[usize::from(rank == Rank::Bulk)].0;
        let longest = FIRST_WAIT + self.stepped.saturating_sub(began);
        self.setting.sieve.wait_of(rank, sender, TURN).min(longest)
    }

    #[inline]
    fn rank_of(&self, datagram: &[u8]) -> Rank {
        match self.is_junk(datagram) {
            true => Rank::Hog,
            false => Rank::of(datagram),
        }
    }

    fn among_hogs(&mut self, rank: Rank, sender: Sender, weight: f32) -> Rank {
        let [.., hogs_share] = self.setting.shares;
        let has_crowded = self.setting.shares[rank as usize] < 1.0;
        self.taken += 1;
        match self.hogs.count(
            sender,
            (weight, hogs_share.recip() - f32::from(rank == Rank::Bulk)),
            has_crowded,
        ) {
            true => Rank::Hog,
            false => rank,
        }
    }

    #[inline]
    fn count(&mut self, rank: Rank, datagram: &[u8]) {
        self.demand[rank as usize].datagrams += 1.0;
        self.junk += f32::from(rank == Rank::Hog && datagram.len() != WATCH_LEN);
    }

    /// Call it after each turn. It says whether the sieve has changed.
    pub fn review(&mut self, now: Duration, is_emptied: bool) -> bool {
        let was_pressed = self.is_pressed();
        self.step(now);
        if is_emptied {
            (self.is_resting, self.least_wait) = (true, Duration::ZERO);
            self.reading = Reading::default();
            self.count_arrivals_until(now);
        }
        let is_long = self.reading.is_strained && self.reading.age >= PRESSED.0;
        // No sieve can shorten a queue of other nodes' datagrams.
        let has_phones = self.demand.iter().any(|it| it.datagrams > 0.0);
        if (is_long && has_phones) || self.is_cutting() {
            self.pressed_until = now + PRESSED.1;
        }
        let is_flood_found = self.is_pressed()
            && (self.hogs).review(now, take(&mut self.taken), self.capacity.get());
        let period = if self.reading.age >= FAR_OFF {
            SHORT_PERIOD
        } else {
            PERIOD
        };
        let is_due =
            now.as_millis() / period.as_millis() > self.decided.as_millis() / period.as_millis();
        let (before, is_onset) = (self.setting, self.is_pressed() && !was_pressed);
        if is_flood_found {
            // Moves cannot wait for a new measure of the demand, which was mostly the hog's. Later
            // hogs open nothing, or one that kept changing its port would keep the queue long.
            self.set(now, [1.0, 1.0, 1.0, 1.0, LEAST_SHARE], [0.0; 3]);
            (self.demand, self.unserved) = Default::default();
        } else if is_due || is_onset {
            self.decide(now, period);
        }
        if is_emptied && !self.is_pressed() {
            (self.demand, self.unserved, self.junk, self.hogs) = Default::default();
        }
        self.setting != before && (self.is_cutting() || before.shares != OPEN.shares)
    }

    fn decide(&mut self, now: Duration, period: Duration) {
        let wait = replace(&mut self.least_wait, Duration::MAX).min(self.reading.wait);
        if self.is_pressed() {
            let (shares, told) = self.share_out(now, wait);
            self.set(now, shares, told);
        }
        let lasted = (now - replace(&mut self.decided, now)).min(4 * PERIOD);
        let kept = |memory| (-lasted.div_duration_f32(memory)).exp();
        self.capacity.fade(kept(MEMORY[1]));
        // A queue that is far too long shows that the load has changed.
        let kept = kept(MEMORY[0].mul_f32(period.div_duration_f32(PERIOD).powi(2)));
        (self.demand.iter_mut().chain(&mut self.unserved)).for_each(|it| it.fade(kept));
        self.junk *= kept;
    }

    /// Moves each arc on by its width in a turn. Its leading edge stays in place as its width
    /// changes, so that senders come in evenly.
    fn set(&mut self, now: Duration, shares: [f32; RANKS], told: [f32; 3]) {
        let Setting { shares: old, sieve } = self.setting;
        let turns = (now - self.changed).div_duration_f32(TURN);
        let moved = |start: f32, speed: f32, rank: Rank| {
            (start + speed * turns + old[rank as usize] - shares[rank as usize]).rem_euclid(1.0)
        };
        let arcs = old[..Rank::Bulk as usize]
            .iter()
            .filter(|it| **it > LEAST_SHARE);
        let [small, handshake, newcomer, bulk, _] = shares;
        let uploads_start = moved(
            sieve.uploads_start.unwrap_or(0.0),
            old[Rank::Bulk as usize],
            Rank::Bulk,
        );
        let sieve = Sieve {
            shares: [small, handshake, bulk],
            start: moved(
                sieve.start,
                arcs.fold(1.0, |least, it| it.min(least)),
                Rank::Small,
            ),
            uploads_start: self.is_balancers.then_some(uploads_start),
            newcomers: newcomer / handshake,
            told,
        };
        let former = replace(&mut self.setting, Setting { shares, sieve });
        self.former.truncate(MOST_FORMER);
        self.former.push_back((former, now));
        self.changed = now;
        for ((began, last), share) in self.spells.iter_mut().zip([small, bulk]) {
            if share < 1.0
                && last
                    .replace(now)
                    .is_none_or(|it| now > it + PHONES_REMEMBER)
            {
                *began = now;
            }
        }
    }

    /// The shares that bring the queue to its target, with the most urgent let in first, and the
    /// parts of the other senders' datagrams that are to be told.
    fn share_out(&mut self, now: Duration, wait: Duration) -> ([f32; RANKS], [f32; 3]) {
        let (old, capacity) = (self.setting.shares, self.capacity.get().max(1.0));
        let demand @ [small, handshake, newcomer, bulk, hog] =
            self.demand.map(|it| it.get().max(1.0));
        let mut room = capacity * (TARGET + CALM).div_duration_f32(wait.min(LONGEST_HEEDED) + CALM);
        // If small packets alone leave the thread some time, the backlog will go without cutting them.
        let is_small_cut = small > BEARABLE * capacity
            && (self.reading.is_behind || old[Rank::Small as usize] < 1.0);
        if !is_small_cut {
            room = room.max(small);
        }
        let (began, last) = self.spells[0];
        let is_onset = last.is_none_or(|it| now > it + PHONES_REMEMBER) || now < began + ONSET.1;
        let is_onset = is_onset && small > ONSET.2 * capacity;
        let aboves = [0.0, small + handshake, small + handshake + newcomer];
        // A phone that is told to wait stops repeating itself, so notices come before its kind's work.
        let told = std::array::from_fn(|kind| {
            let (rank, part) = TOLD[kind];
            let part = if is_onset && rank == Rank::Small {
                ONSET.0
            } else {
                part
            };
            let (rank, least) = (
                rank as usize,
                f32::from(rank == Rank::Bulk) * KEPT_FOR_BULK * room,
            );
            let spare = (room - aboves[kind]).max(least.min(room - small)).max(0.0);
            let unserved = self.unserved[rank].get() + (demand[rank] * old[rank] - spare).max(0.0);
            let most = if kind == 2 { MOST_BULK_TOLD } else { 1.0 };
            let told = f32::from(self.is_balancers)
                * (spare * part / NOTICE_COST / unserved.max(1.0)).min(most);
            room -= told * unserved * NOTICE_COST;
            told
        });
        let kept_for_bulk = (KEPT_FOR_BULK * room).min(room - small).max(0.0);
        // Messages that have piled up take credit too, so they wait before new sessions do.
        let crowding =
            f32::from(old[Rank::Newcomer as usize] < 1.0) * (small + handshake) / (CROWDING * room);
        self.pressure = crowding.max(bulk / (room - aboves[2]).max(kept_for_bulk).max(1.0));
        let kept_for_bulk = kept_for_bulk.min(bulk);
        let mut left = room - kept_for_bulk;
        let is_full = aboves[2] + bulk + hog > room.min(BEARABLE * capacity);
        let kept_from_hogs = f32::from(is_full) * KEPT_FROM_HOGS * capacity;
        let kept = [0.0, 0.0, 0.0, kept_for_bulk, -kept_from_hogs];
        // A thread that waits for a core seems busy whatever it is given, so its capacity falls with each cut.
        // If it has emptied its socket, and turns nothing else away, it has room for more watches.
        let is_open = old[..RANKS - 1] == [1.0; RANKS - 1] && !self.is_flooded();
        let has_room = now < self.robbed_until && wait.is_zero() && is_open;
        let mut shares: [_; RANKS] = std::array::from_fn(|rank| {
            // Rounding must not turn anyone away.
            let share = (left + kept[rank]) / demand[rank] * 1.001;
            left = (left + kept[rank] - demand[rank]).max(0.0);
            let share = match rank {
                _ if rank == Rank::Bulk as usize && wait.is_zero() => share * SLACK,
                _ if rank == Rank::Hog as usize && has_room => share.max(2.0 * old[rank]),
                _ => share,
            };
            share.clamp(LEAST_SHARE, (MOST_GROWTH * old[rank]).min(1.0))
        });
        let [_, handshake, newcomer, ..] = &mut shares;
        *newcomer = newcomer.min(*handshake);
        (shares, told)
    }
}

#[cfg(test)]
mod tests;
