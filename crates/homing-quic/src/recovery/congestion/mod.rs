//! The congestion window. It follows the path's queue, and takes a loss without one for the radio's.
//!
//! The window grows until a queue stands. The link is then busy, so the acknowledgements come at
//! its rate, and the window is set to what the path holds at that rate. That drains the queue,
//! unless others are filling it. `docs/congestion.md` has the rest. Times are in microseconds, and
//! rates in bytes a second.

mod contest;
mod delay;
mod loss;
mod queue;
#[cfg(test)]
mod tests;

use std::num::NonZeroU32;

use self::contest::Contest;
use self::delay::Delay;
use self::loss::Loss;
use self::queue::Queue;
use super::pacer::Rate;
use crate::Time;
use crate::wire::header::MIN_DATAGRAM;

const PACKET: u64 = 1400;
pub(super) const INITIAL_WINDOW: u64 = 12_000;
/// A server's first window on a new path. What piled up while the phone had no coverage should
/// leave in one flight, since the newest message waits behind all of it.
pub(super) const WINDOW_AFTER_MOVE: u64 = 24_000;
const MIN_WINDOW: u64 = 2400;
const MAX_WINDOW: u64 = 1 << 26;
const SECOND: u64 = 1_000_000;
/// A burst of this many bytes is long enough for its spread to show the link's rate.
const TRAIN: u32 = 4800;
/// The most that a burst's spread is believed, 4 Mbit/s. It shows neither a policer nor other flows.
const MAX_JUMP: u64 = 500_000;
/// From about that rate on, one round of slow start adds at most this much queue.
const OVERSHOOT: u64 = 100_000;
/// Cuts in a row that leave the queue standing, after which it is taken to be others'.
const CONTESTED: u8 = 3;
/// A wait that our window would cause only on a link slower than this, 80 kbit/s, is others' too.
const SLOW_LINK: u64 = 10_000;
/// Rounds with no queue after which the window grows faster, or a contest is over.
const CLEAR_ROUNDS: u8 = 3;
/// One acknowledgement of this many full packets shows a link that is fast, or that bunches them.
const BUNCH: u8 = 4;
/// A rate that has not been used for this long is forgotten.
const MEMORY: u64 = 1800 * SECOND;

/// The round trip of one packet.
pub(super) struct Sample {
    pub sent: Time,
    /// Without the peer's delay.
    pub rtt: u64,
    /// The packet was a large one, which a slow link takes longer over.
    pub is_full: bool,
    /// It came before older ones. They may be lost, or it may be a racer's copy.
    pub overtook: bool,
}

/// Samples in a row that all found the link busy.
#[derive(Clone, Copy, Debug)]
struct Stretch {
    /// When the first came, less the peer's delay.
    began: Time,
    /// Acknowledged since.
    bytes: u32,
    least_rtt: NonZeroU32,
}

/// What the last cut changed, in case its cause proves false.
#[derive(Clone, Copy, Debug)]
struct Undo {
    window: u32,
    slow_start: bool,
    /// The round trip that was taken for a queue, or `None` if the cause was loss.
    rtt: Option<NonZeroU32>,
}

/// What bulk data has shown of a path, for the next one on the same network.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lesson {
    pub learned_at: Time,
    window: u32,
    slow_start: bool,
    loss: Loss,
    delay: Delay,
}

#[derive(Debug)]
pub(super) struct Congestion {
    window: u64,
    slow_start: bool,
    /// The fleet is short of room, so no queue is competed for and nothing is risked.
    pub is_pressed: bool,
    /// The newest acknowledgement rode in a full packet, which a slow link took longer over.
    pub is_answered_in_full: bool,
    delay: Delay,
    loss: Loss,
    /// Packets sent before this belong to a window that has been cut already.
    cut_at: Time,
    /// No full packet sent since then has arrived. A small one passes the window, and so waits
    /// behind what the cut is draining.
    is_draining: bool,
    /// Cuts since the queue was last short.
    cuts: u8,
    before_cut: Option<Undo>,
    /// When data last had to wait, and when it last did so with half of the window in use.
    busy_at: Time,
    full_at: Time,
    round_began: Time,
    /// Rounds in a row with no queue.
    clear_rounds: u8,
    /// When the newest acknowledged burst was sent, and how much of it has arrived.
    train_sent: Time,
    train_bytes: u32,
    /// Full packets acknowledged since the last sample.
    newly_acked: u8,
    /// Packets have come in bunches, or bulk data both ways, so a step in the round trip is not ours.
    is_uneven: bool,
    stretch: Option<Stretch>,
    contest: Option<Contest>,
}

impl Congestion {
    pub fn new(window: u64) -> Self {
        Self {
            window,
            slow_start: true,
            is_pressed: false,
            is_answered_in_full: false,
            delay: Delay::UNKNOWN,
            loss: Loss::default(),
            cut_at: Time::ZERO,
            is_draining: false,
            cuts: 0,
            before_cut: None,
            busy_at: Time::ZERO,
            full_at: Time::ZERO,
            round_began: Time::ZERO,
            clear_rounds: 0,
            train_sent: Time::ZERO,
            train_bytes: 0,
            newly_acked: 0,
            is_uneven: false,
            stretch: None,
            contest: None,
        }
    }

    pub fn window(&self) -> u64 {
        self.window
    }

    /// Nothing is known of the path's rate.
    pub fn is_cold(&self) -> bool {
        self.slow_start && self.window <= WINDOW_AFTER_MOVE
    }

    /// The path loses packets though it has room for more.
    pub fn is_lossy(&self) -> bool {
        let is_full = self.loss.is_shallow || self.loss.is_heavy() || self.queue().is_crowded();
        self.loss.is_common() && !(self.is_pressed || is_full)
    }

    /// The pace is a little ahead of the window, so that the window can fill.
    pub fn pace(&self, rtt: u64) -> Rate {
        match (self.is_cold(), self.slow_start) {
            (true, _) => Rate::new(2 * self.window, rtt, INITIAL_WINDOW),
            (_, true) => Rate::new(self.window * 5 / 4, rtt, PACKET),
            _ if self.loss.is_shallow => {
                Rate::new(self.window * 17 / 16, rtt + ack_wait(rtt), PACKET)
            }
            _ => Rate::new(self.window * 5 / 4, rtt + ack_wait(rtt), PACKET),
        }
    }

    /// Data has to wait, for the window or for the pacer.
    pub fn on_limited(&mut self, now: Time, in_flight: u64) {
        self.busy_at = now;
        if 2 * in_flight >= self.window {
            self.full_at = now;
        }
    }

    /// A round trip that no data took part in: a handshake's or a challenge's.
    pub fn on_timed(&mut self, rtt: u64) {
        self.delay.on_sample(rtt, None);
    }

    pub fn on_acked(&mut self, sent: Time, size: u16) {
        if sent.micros_since(self.train_sent) > 1000 {
            (self.train_sent, self.train_bytes) = (sent, 0);
        }
        let is_full = usize::from(size) >= MIN_DATAGRAM;
        self.newly_acked = self.newly_acked.saturating_add(is_full.into());
        self.train_bytes = self.train_bytes.saturating_add(size.into());
        if sent < self.cut_at {
            return;
        }
        if is_full && std::mem::take(&mut self.is_draining) {
            self.delay.forget_trend();
        }
        self.loss.count(false);
        if let Some(stretch) = &mut self.stretch {
            stretch.bytes = stretch.bytes.saturating_add(size.into());
        } else if sent <= self.full_at {
            // A window that is not used proves nothing (RFC 9002 §7.8).
            let growth = u64::from(size) * self.growth_in_a_round() / self.window;
            self.window = (self.window + growth).min(MAX_WINDOW);
        }
    }

    /// Comes after `on_acked`.
    pub fn on_rtt(&mut self, now: Time, sample: Sample) {
        self.time(now, &sample);
        if self.is_draining
            || sample.sent < self.cut_at
            || sample.sent > self.busy_at.after(sample.rtt / 4)
        {
            self.stretch = None;
            return;
        }
        if self.is_cold() && !self.is_pressed && self.train_bytes >= TRAIN {
            self.jump();
        }
        // A cut that came before the jitter was known may turn out to have been for jitter.
        let unqueued = self.delay.unqueued();
        self.undo_if(|rtt| rtt.is_some_and(|rtt| u64::from(rtt.get()) <= unqueued));
        if sample.sent >= self.round_began {
            (self.round_began, self.clear_rounds) = (now, self.clear_rounds.saturating_add(1));
        }
        let queue = self.queue();
        if self.contest.is_some() {
            return self.follow_contest(now, queue);
        }
        if queue.wait() > 0 || self.loss.is_rising() {
            self.clear_rounds = 0;
        }
        if !queue.stands() {
            self.cuts = 0;
        }
        if queue.stands() || self.loss.is_heavy() {
            self.on_link_busy(now, sample.sent.after(queue.rtt), queue);
        } else {
            self.stretch = None;
        }
    }

    /// Returns whether the window was cut. It is if the loss came with a queue that is long, or
    /// that one cut has not drained. `follows_loss` says that the packet before it was lost too.
    pub fn on_lost(&mut self, now: Time, sent: Time, follows_loss: bool) -> bool {
        if sent < self.cut_at {
            return false;
        }
        if !follows_loss {
            self.loss.count(true);
        }
        let queue = self.queue();
        let is_overflow = queue.is_crowded() || (self.cuts > 0 && queue.stands());
        if is_overflow {
            self.cut(now, self.window * 7 / 10, None);
            if let Some(contest) = &mut self.contest {
                contest.has_lost = true;
            }
        }
        is_overflow
    }

    /// The last loss was only reordering.
    pub fn undo_loss(&mut self) {
        self.undo_if(|rtt| rtt.is_none());
    }

    /// Sending resumes after a pause. The window stands if it was the link's own, and small
    /// messages have met no queue since.
    pub fn on_idle(&mut self, now: Time) {
        let is_crowded = self.queue().is_crowded() && !self.delay.is_in_bulk();
        self.window = self.proven_window();
        let is_stale = !self.is_cold() && now.micros_since(self.busy_at) > MEMORY;
        if self.cuts > 1 || is_crowded || is_stale {
            self.slow_start = true;
            self.window = self.window.clamp(INITIAL_WINDOW / 2, INITIAL_WINDOW);
        }
        (self.stretch, self.contest, self.before_cut) = (None, None, None);
        (self.cuts, self.is_draining) = (0, false);
        self.delay.on_idle();
    }

    /// A window that others have squeezed says nothing of the link.
    pub fn lesson(&self) -> Option<Lesson> {
        (!self.is_cold() && self.cuts <= 1).then_some(Lesson {
            learned_at: self.busy_at,
            window: self.proven_window() as u32,
            slow_start: self.slow_start,
            loss: self.loss,
            delay: self.delay,
        })
    }

    /// Starts at a remembered rate, if the path looks as it did then (after RFC 9959). The pacer
    /// spreads the window out, and the first loss that comes with a queue cuts it.
    pub fn resume(&mut self, now: Time, lesson: &Lesson) {
        let (base, then) = (self.delay.base(), &lesson.delay);
        let is_alike = then.base() / 4 <= base && base <= 3 * then.unqueued();
        let is_fresh = now.micros_since(lesson.learned_at) <= MEMORY;
        if !(self.is_cold() && is_alike && is_fresh) || self.is_pressed {
            return;
        }
        // The same rate fills a shorter path with fewer bytes.
        let window = u64::from(lesson.window);
        let shorter = window * (base + then.jitter()) / then.unqueued();
        self.window = window.min(shorter).max(MIN_WINDOW);
        (self.slow_start, self.loss) = (lesson.slow_start, lesson.loss);
        (self.busy_at, self.cuts) = (now, 1);
        self.delay.recall(then);
    }

    fn queue(&self) -> Queue {
        let legs = 1 + u64::from(self.is_answered_in_full);
        Queue::new(&self.delay, self.window, legs)
    }

    /// A transfer that ends in slow start has not tried its last round's growth. Up to a third is
    /// kept, so that the next one can find more room.
    fn proven_window(&self) -> u64 {
        if !self.slow_start || self.is_cold() || !self.delay.is_in_bulk() {
            return self.window;
        }
        let untried = self.growth_in_a_round().saturating_sub(self.window / 3);
        self.window * self.window / (self.window + untried)
    }

    fn time(&mut self, now: Time, sample: &Sample) {
        // The others' queue would soon pass for the base.
        if self.contest.is_none() {
            self.delay.age(now);
        }
        let rtt = match sample.overtook && self.delay.is_timed() {
            true => sample.rtt.max(self.delay.base()),
            false => sample.rtt,
        };
        // A slow link delivers packets one by one, and our own sending moves its queue in such steps.
        self.is_uneven |= std::mem::take(&mut self.newly_acked) >= BUNCH;
        self.is_uneven |= sample.is_full && self.is_answered_in_full;
        let step = match self.is_uneven {
            true => 0,
            false => self.queue().packet_time,
        };
        self.delay.on_sample(rtt, sample.is_full.then_some(step));
    }

    fn growth_in_a_round(&self) -> u64 {
        let window = self.window;
        if self.slow_start {
            return match window * SECOND / self.delay.unqueued() < MAX_JUMP * 3 / 4 {
                true => window,
                false => (window * OVERSHOOT / self.delay.unqueued()).clamp(window / 3, window),
            };
        }
        let step = PACKET.min(window / 4);
        match self.contest {
            // Where loss is frequent, Cubic too grows by one packet at most.
            Some(contest) if self.queue().stands() && !self.loss.is_frequent() => {
                let since_cut = self.round_began.micros_since(self.cut_at);
                contest.growth(window, self.queue(), since_cut)
            }
            // The longer a path stays clear, the faster the search for its limit: a sixteenth in
            // the first such round, then an eighth, and so on. Where only loss shows the limit, all
            // that overshoots it is wasted.
            None if self.clear_rounds >= CLEAR_ROUNDS && self.loss.is_shallow => {
                step.max(window / 16)
            }
            None if self.clear_rounds >= CLEAR_ROUNDS => {
                step.max(window >> (CLEAR_ROUNDS + 4).saturating_sub(self.clear_rounds))
            }
            _ => step,
        }
    }

    /// The link has spread the first burst out. Its last packet was late by at least that spread.
    fn jump(&mut self) {
        let (base, timer_step) = (self.delay.base(), 2000);
        let spread = self.delay.latest().saturating_sub(base) + self.delay.jitter() + timer_step;
        let rate = (u64::from(self.train_bytes) * SECOND / spread).min(MAX_JUMP);
        self.window = (rate * base / SECOND).clamp(self.window, MAX_WINDOW);
    }

    fn follow_contest(&mut self, now: Time, queue: Queue) {
        if queue.stands() {
            self.clear_rounds = 0;
        }
        let is_over = |it: &mut Contest| {
            it.follow(queue);
            it.is_over(now) || self.clear_rounds > CLEAR_ROUNDS || self.is_pressed
        };
        if self.contest.take_if(is_over).is_some() {
            (self.before_cut, self.cuts) = (None, CONTESTED - 1);
        }
    }

    /// Waits until the link has been busy for long enough to show its rate, and then acts.
    fn on_link_busy(&mut self, now: Time, sample_came: Time, queue: Queue) {
        let rtt = NonZeroU32::new(queue.rtt as u32).unwrap_or(NonZeroU32::MIN);
        let stretch = self.stretch.get_or_insert(Stretch {
            began: sample_came,
            bytes: 0,
            least_rtt: rtt,
        });
        stretch.least_rtt = stretch.least_rtt.min(rtt);
        let (stretch, span) = (*stretch, sample_came.micros_since(stretch.began));
        let is_measured = span > (self.delay.base() / 4).max(2 * self.delay.jitter());
        // What a cut has left is too little to explain the wait.
        let own_wait = (self.window * SECOND / SLOW_LINK).max(3 * queue.crowded());
        let is_spent = self.cuts > 0 && queue.wait() > own_wait;
        if (is_spent || (is_measured && self.cuts >= CONTESTED)) && !self.is_pressed {
            self.undo_if(|rtt| rtt.is_some() && queue.is_crowded());
            self.contest = Some(Contest::new(now, stretch.least_rtt.get()));
            (self.stretch, self.slow_start) = (None, false);
        } else if is_measured {
            let cause = queue.stands().then_some(stretch.least_rtt);
            self.loss.is_shallow = cause.is_none();
            self.cut(now, self.fitting(stretch, span, queue), cause);
        }
    }

    /// The window that the path holds with no queue, at the rate that `stretch` has measured.
    fn fitting(&self, stretch: Stretch, span: u64, queue: Queue) -> u64 {
        let wait = ack_wait(queue.unqueued);
        let (cycle, rtt) = (queue.unqueued + wait, u64::from(stretch.least_rtt.get()));
        if !queue.stands() {
            // What was lost never reached the link, and each loss is acknowledged without a wait.
            let held = u64::from(stretch.bytes) * rtt / span;
            return held.clamp(self.window / 4, self.window);
        }
        let carried = self.loss.carried(stretch.bytes.into());
        let held = carried.saturating_mul(cycle) / span + PACKET / 2;
        // The window itself gives a second estimate, unless slow start has outrun the samples.
        let drained = self.window * cycle / (rtt + wait).max(cycle);
        let is_outrun = self.slow_start && !self.loss.is_heavy();
        let most = if is_outrun { 2 * self.window } else { drained };
        // A cut of less than a packet changes nothing, and a queue that outlasts it is still ours.
        let bite = if self.cuts > 1 { PACKET } else { 0 };
        held.clamp(drained / 2, most)
            .min(self.window.saturating_sub(bite))
    }

    fn cut(&mut self, now: Time, window: u64, rtt: Option<NonZeroU32>) {
        let (before, slow_start) = (self.window as u32, self.slow_start);
        // Drains in a row are undone together.
        let follows = rtt.is_some() && (self.cuts > 0 || self.delay.is_young());
        self.before_cut = Some(match self.before_cut {
            Some(earlier) if follows && earlier.rtt.is_some() => Undo { rtt, ..earlier },
            _ => Undo {
                window: before,
                slow_start,
                rtt,
            },
        });
        self.loss.settle();
        self.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
        (self.cuts, self.cut_at) = (self.cuts.saturating_add(1), now.after(1));
        (self.slow_start, self.is_draining) = (false, true);
        (self.stretch, self.clear_rounds) = (None, 0);
    }

    fn undo_if(&mut self, is_false: impl FnOnce(Option<NonZeroU32>) -> bool) {
        if let Some(undo) = self.before_cut.take_if(|undo| is_false(undo.rtt)) {
            (self.window, self.slow_start) = (self.window.max(undo.window.into()), undo.slow_start);
        }
    }
}

/// How long bulk data waits for its acknowledgement, on average. The window must cover that too.
fn ack_wait(rtt: u64) -> u64 {
    super::received::ack_interval(rtt) * 3 / 4
}
