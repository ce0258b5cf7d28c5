//! The rate, and the search for more of it.

use super::{MIN_WINDOW, PACKET, Queue, SECOND, Signs};

const MIN_RATE: u64 = MIN_WINDOW / 4;
const MAX_RATE: u64 = 1 << 31;
/// A burst of this many bytes is long enough for its spread to show the link's rate.
const TRAIN: u64 = 3500;
/// The most that a burst's spread is believed, 8 Mbit/s. It shows neither a policer nor other flows.
const MAX_JUMP: u64 = 1_000_000;
/// A spread may be measured short by this much.
const SPREAD_ERROR: u64 = 700;
/// Jitter up to this may be of the sender's own making.
const NOISE: u64 = 8000;
/// Up to this rate, 3.5 Mbit/s, a start doubles in each round, as TCP's does.
const SLOW: u64 = 440_000;
/// Growth is in thousandths of the rate, and rounds are counted in hundredths.
const WHOLE: u64 = 1000;
const ROUND: u64 = 100;
/// The growth that doubles a rate in a round. Acknowledgements lag the rate, so it is over a whole.
const DOUBLING: u64 = 1400;
/// A policer gives no warning, so what is sent beyond its rate is lost.
const POLICED_GROWTH: u64 = 20;

/// What is known of the link's limit.
#[derive(Clone, Copy, Debug)]
enum Limit {
    Unknown,
    /// A delay has shown it. If the jitter proves to be over this much, it may explain that delay.
    Guessed(u32),
    Met,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Search {
    rate: u32,
    limit: Limit,
    /// The rounds with no queue and little loss since the limit was found.
    clear: u16,
}

impl Search {
    pub fn starting(rate: u64) -> Self {
        Self::new(rate, Limit::Unknown)
    }

    pub fn from_limit(rate: u64) -> Self {
        Self::new(rate, Limit::Met)
    }

    /// The newest round trip shows this limit, unless it was jitter.
    pub fn from_guess(rate: u64, signs: &Signs) -> Self {
        let jitter = match signs.delay.is_young() {
            true => signs.delay.excess() * 2 / 5,
            false => 2 * signs.delay.jitter() + NOISE,
        };
        Self::new(rate, Limit::Guessed(jitter as u32))
    }

    /// The first `window` has taken one round trip, unless the link was slow over its `burst`.
    pub fn opening(window: u64, burst: u64, signs: &Signs) -> Self {
        let spread_rate = burst.max(PACKET) * SECOND * 8 / 5 / (signs.delay.excess() + 1);
        let least = Queue::of_window(signs, MIN_WINDOW).least_rate();
        Self::starting((window * SECOND / signs.delay.base()).min(spread_rate.max(least)))
    }

    fn new(rate: u64, limit: Limit) -> Self {
        Self {
            rate: rate.clamp(MIN_RATE, MAX_RATE) as u32,
            limit,
            clear: 0,
        }
    }

    pub fn rate(self) -> u64 {
        self.rate.into()
    }

    /// A delay has proved to be the path's own, which has `carried` this rate with no queue. A limit
    /// stands only if it was met at a higher rate.
    pub fn on_longer_path(self, carried: u64) -> Self {
        match self.limit {
            Limit::Met if self.rate() > carried * 9 / 8 => self,
            _ => Self::starting(self.rate().max(carried)),
        }
    }

    pub fn is_starting(self, queue: Queue) -> bool {
        match self.limit {
            Limit::Unknown => true,
            Limit::Guessed(jitter) => queue.jitter > u64::from(jitter).max(queue.own_jitter()),
            Limit::Met => false,
        }
    }

    /// The link has spread the first `burst` out. Its last packet was late by at least that spread.
    pub fn jump(&mut self, burst: u64, signs: &Signs) {
        if matches!(self.limit, Limit::Met) || burst < TRAIN || signs.is_pressed {
            return;
        }
        let spread = signs.delay.excess().max(signs.delay.jitter()) + SPREAD_ERROR;
        match burst * SECOND / spread {
            rate if rate.min(MAX_JUMP) <= self.rate() => {}
            rate if rate < MAX_JUMP => *self = Self::from_guess(rate, signs),
            _ => *self = Self::starting(MAX_JUMP),
        }
    }

    /// `acked` bytes have arrived in the `elapsed` time.
    pub fn advance(&mut self, acked: u64, elapsed: u64, queue: Queue, signs: &Signs) {
        if queue.stands() || signs.loss.is_doubtful() {
            return;
        }
        if queue.is_empty() {
            let rounds = (elapsed * ROUND / queue.round()).min(ROUND);
            self.clear = self.clear.saturating_add(rounds as u16);
        }
        let gain = acked * self.growth(queue, signs) * (SECOND / WHOLE) / queue.round();
        self.rate = (self.rate() + gain).min(MAX_RATE) as u32;
    }

    /// The search for the next transfer, after one that has `tried` this rate. A start keeps up to a
    /// fifth more, so that the next can find more room.
    pub fn proven(self, tried: u64, queue: Queue, signs: &Signs) -> Self {
        let more = match self.is_starting(queue) {
            _ if signs.loss.is_doubtful() => 0,
            true => tried / 5,
            false => tried / 30,
        };
        Self::new(self.rate().min(tried + more), self.limit)
    }

    /// What one round adds.
    fn growth(self, queue: Queue, signs: &Signs) -> u64 {
        let start = match self.rate() < SLOW {
            true if signs.is_pressed => DOUBLING * 2 / 3,
            true => DOUBLING,
            false => (queue.overshoot() * WHOLE / queue.round()).min(DOUBLING),
        };
        if self.is_starting(queue) {
            return start;
        }
        // A packet a round brings flows that share a link to equal rates. It is too much for a slow
        // link, but a busy fleet's queue is on a fast one.
        let most = WHOLE / if signs.is_pressed { 4 } else { 20 };
        let packet = (WHOLE * PACKET * SECOND / (self.rate() * queue.round())).min(most);
        // The longer a path stays clear, the less likely it is that the old limit still holds. This
        // is about 1% at first, 3% after four rounds and 20% after ten.
        let clear = u64::from(self.clear);
        let search = 12 + clear.pow(2) * (clear + 8 * ROUND) / (10 * ROUND.pow(3));
        let search = u64::from(queue.is_empty()) * search.min(start);
        let is_policed = signs.narrow.is_some() && signs.loss.is_shallow;
        let most = if is_policed { POLICED_GROWTH } else { u64::MAX };
        signs.loss.afford(packet + search).min(most)
    }
}
