//! What a path's round trips say about its queue, in microseconds.
//!
//! A round trip is the path's base, plus jitter, plus the wait in a queue. A queue moves the
//! samples one way for a while, and jitter makes them zigzag, so the two can be told apart.

use crate::Time;

/// The base is the least sample of this epoch and the last. An epoch takes this long, and at least
/// this many samples, so that a few pings in a long queue do not pass for the path's own delay.
const EPOCH: u64 = 10_000_000;
const EPOCH_SAMPLES: u8 = 8;
/// The zigzag is a mean over about this many samples.
const ZIGZAG_SAMPLES: u8 = 128;
/// With fewer samples than this, the mean may be far out.
const YOUNG_SAMPLES: u8 = 32;
const MAX_JITTER: u64 = 150_000;

#[derive(Clone, Copy, Debug)]
pub(super) struct Delay {
    least: [u32; 2],
    epoch_began: Time,
    epoch_samples: u8,
    latest: u32,
    /// The last two samples of packets of one size, the newest last, or 0.
    recent: [u32; 2],
    /// Those were of full packets.
    in_bulk: bool,
    /// How far a sample lies outside its two neighbours, on average.
    zigzag: u32,
    samples: u8,
}

impl Delay {
    pub const UNKNOWN: Self = Self {
        least: [u32::MAX; 2],
        epoch_began: Time::ZERO,
        epoch_samples: 0,
        latest: 0,
        recent: [0; 2],
        in_bulk: false,
        zigzag: 0,
        samples: 0,
    };

    /// Lets old samples lapse, since a path's own delay can rise.
    pub fn age(&mut self, now: Time) {
        if self.epoch_began == Time::ZERO {
            self.epoch_began = now;
        }
        if self.epoch_samples >= EPOCH_SAMPLES && now.micros_since(self.epoch_began) >= EPOCH {
            self.least = [self.least[1], u32::MAX];
            (self.epoch_began, self.epoch_samples) = (now, 0);
        }
    }

    /// `own_step` is given for a full packet. A turn up to that size may be the sender's own doing.
    pub fn on_sample(&mut self, rtt: u64, own_step: Option<u64>) {
        let is_full = own_step.is_some();
        let rtt = rtt.clamp(1, u32::MAX.into()) as u32;
        self.epoch_samples = self.epoch_samples.saturating_add(1);
        // A racer's copy is faster than the path, so one sample alone lowers the base only a little.
        let credible = self.latest.min(self.base() as u32 / 8 * 7);
        (self.least[1], self.latest) = (self.least[1].min(rtt.max(credible)), rtt);
        if is_full && !std::mem::replace(&mut self.in_bulk, true) {
            self.forget_trend();
        }
        if is_full != self.in_bulk {
            return;
        }
        let [before, middle] = self.recent;
        if before > 0 {
            let turn = middle.abs_diff(middle.clamp(before.min(rtt), before.max(rtt)));
            let turn = match own_step {
                Some(step) => turn.saturating_sub(step as u32),
                // Small packets are far apart, and a queue may have come and gone between them.
                None => turn.min(self.base() as u32 / 8),
            };
            let weight = u32::from(self.samples.max(4));
            self.zigzag = self.zigzag - self.zigzag / weight + turn / weight;
        }
        self.recent = [middle, rtt];
        self.samples = (self.samples + 1).min(ZIGZAG_SAMPLES);
    }

    /// The sender has changed the queue itself, so the next turn is no jitter.
    pub fn forget_trend(&mut self) {
        self.recent = [0; 2];
    }

    pub fn on_idle(&mut self) {
        if std::mem::take(&mut self.in_bulk) {
            self.forget_trend();
        }
    }

    /// Takes over the jitter that was seen on the same network before.
    pub fn recall(&mut self, earlier: &Self) {
        if earlier.samples > self.samples {
            (self.zigzag, self.samples) = (earlier.zigzag, earlier.samples);
        }
    }

    pub fn is_timed(&self) -> bool {
        self.latest > 0
    }

    /// Full packets have been timed since the last pause.
    pub fn is_in_bulk(&self) -> bool {
        self.in_bulk
    }

    /// Too few samples have come for the jitter to be known.
    pub fn is_young(&self) -> bool {
        self.samples < YOUNG_SAMPLES
    }

    pub fn base(&self) -> u64 {
        self.least[0].min(self.least[1]).into()
    }

    pub fn latest(&self) -> u64 {
        self.latest.into()
    }

    /// How much of a round trip over the base may be jitter.
    ///
    /// Packets that are delayed independently lie five zigzags over the base. On a link that keeps
    /// their order, each also waits for the unluckiest one before it. That adds delay and hides
    /// zigzags, so the factor grows with a zigzag of over 3.5 ms, up to 12.
    pub fn jitter(&self) -> u64 {
        let zigzag = u64::from(self.zigzag).min(MAX_JITTER);
        let thousandths = (5000 + zigzag.saturating_sub(3500) * 5 / 2).min(12_000);
        (zigzag * thousandths / 1000).min(MAX_JITTER)
    }

    /// The round trip of a busy path with no queue.
    pub fn unqueued(&self) -> u64 {
        self.base() + self.jitter()
    }
}
