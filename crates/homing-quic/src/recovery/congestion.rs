//! The congestion window: loss-based as in RFC 9002 §7, and also cut back whenever the path's
//! queue grows, so that a photo does not delay the small messages behind it.

use crate::Time;

const PACKET: u64 = 1200;
pub(super) const INITIAL_WINDOW: u64 = 10 * PACKET;
/// A server's first window on a new path. What piled up while the phone had no coverage should
/// leave in one flight, since the newest message waits behind all of it.
pub(super) const WINDOW_AFTER_MOVE: u64 = 20 * PACKET;
const MIN_WINDOW: u64 = 2 * PACKET;
/// The standing queue that is tolerated, in microseconds. Less is mistaken for a radio's jitter.
const QUEUE_TARGET: u64 = 30_000;

#[derive(Debug)]
pub(super) struct Congestion {
    window: u64,
    slow_start: bool,
    /// Packets sent before this belong to a window that has been cut already.
    cut_at: Time,
    /// The round trip with an empty queue.
    base_rtt: u64,
    round_start: Time,
    round_least_rtt: u64,
    /// Whether the window held anything back, in the last round and in this one.
    limited: [bool; 2],
    /// Rounds in a row with a full window, no loss and no queue.
    clear_rounds: u8,
    /// The window and `slow_start` before the last cut, if a loss caused it.
    before_loss: Option<(u64, bool)>,
}

impl Congestion {
    pub fn new(window: u64) -> Self {
        Self {
            window,
            slow_start: true,
            cut_at: Time::ZERO,
            base_rtt: u64::MAX,
            round_start: Time::ZERO,
            round_least_rtt: u64::MAX,
            limited: [false; 2],
            clear_rounds: 0,
            before_loss: None,
        }
    }

    pub fn window(&self) -> u64 {
        self.window
    }

    /// Bytes to send per round trip, a little ahead of the window so that it can fill.
    pub fn pace(&self) -> u64 {
        if self.slow_start {
            2 * self.window
        } else {
            self.window * 5 / 4
        }
    }

    pub fn on_limited(&mut self) {
        self.limited[1] = true;
    }

    pub fn on_acked(&mut self, sent: Time, size: u64) {
        // A window that is not used proves nothing (RFC 9002 §7.8).
        if sent < self.cut_at || self.limited == [false; 2] {
            return;
        }
        self.window += match self.slow_start {
            true => size,
            // The longer a path stays clear, the faster the search for its limit.
            false => {
                (size * PACKET * (1 + u64::from(self.clear_rounds / 2)) / self.window).min(size)
            }
        };
    }

    pub fn on_rtt(&mut self, now: Time, sent: Time, rtt: u64) {
        self.base_rtt = self.base_rtt.min(rtt);
        self.round_least_rtt = self.round_least_rtt.min(rtt);
        // Slow start doubles the queue each round, so it cannot wait for the round's end.
        if sent >= self.cut_at
            && self.slow_start
            && self.limited != [false; 2]
            && rtt > self.base_rtt + QUEUE_TARGET
        {
            self.drain_queue(now, rtt);
        }
        if sent < self.round_start {
            return;
        }
        let least = std::mem::replace(&mut self.round_least_rtt, u64::MAX);
        let was_limited = self.limited[1];
        self.limited = [was_limited, false];
        self.round_start = now;
        if !was_limited || sent < self.cut_at {
            return;
        }
        if least > self.base_rtt + QUEUE_TARGET {
            self.drain_queue(now, least);
        } else if least < self.base_rtt + QUEUE_TARGET / 2 {
            self.clear_rounds = self.clear_rounds.saturating_add(1);
        } else {
            self.clear_rounds = 0;
        }
    }

    /// Returns whether the window was cut.
    pub fn on_lost(&mut self, now: Time, sent: Time) -> bool {
        let is_new = sent >= self.cut_at;
        if is_new {
            let before = (self.window, self.slow_start);
            self.cut(now, self.window * 7 / 10);
            self.before_loss = Some(before);
            // A lost ping has not found the path's limit, so the next photo must search for it.
            self.slow_start = self.limited == [false; 2];
        }
        is_new
    }

    /// The last loss was only reordering.
    pub fn undo_loss(&mut self) {
        if let Some((window, slow_start)) = self.before_loss.take() {
            (self.window, self.slow_start) = (self.window.max(window), slow_start);
        }
    }

    /// The queue is empty, so the base is measured anew: paths change, and samples can be forged.
    pub fn on_idle(&mut self) {
        self.base_rtt = u64::MAX;
    }

    fn drain_queue(&mut self, now: Time, rtt: u64) {
        if self.window < MIN_WINDOW + 2 * PACKET {
            // The delay outlasted the smallest window, so it is the path's and not our queue's.
            self.base_rtt = rtt;
        }
        let fitting = self.window * (self.base_rtt + QUEUE_TARGET / 2) / rtt;
        self.cut(now, fitting.clamp(self.window / 2, self.window));
    }

    fn cut(&mut self, now: Time, window: u64) {
        (self.window, self.before_loss) = (window.max(MIN_WINDOW), None);
        (self.slow_start, self.clear_rounds, self.cut_at) = (false, 0, now.after(1));
    }
}
