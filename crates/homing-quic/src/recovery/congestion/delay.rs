//! What a path's round trips say about its queue, in microseconds.
//!
//! A round trip is the path's base, plus jitter, plus the wait in a queue. A queue moves the
//! samples one way for a while, and jitter makes them zigzag, so the two can be told apart.

use crate::Time;

/// The base is the least sample of this epoch and the last. An epoch takes this long, and at least
/// this many samples, so that a few pings in a long queue do not pass for the path's own delay.
const EPOCH: u64 = 10_000_000;
const EPOCH_SAMPLES: u8 = 8;
/// The zigzag is a mean over about this many samples, and the mean excess over half as many.
const MEAN_SAMPLES: u8 = 100;
/// The mean excess is not used until it has this many.
const FIRST_SAMPLES: u8 = 8;
/// With fewer samples of bulk data than this, both may be far out.
const YOUNG_SAMPLES: u8 = 32;
/// After those, samples of bulk data count only this far apart, since neighbours share their jitter.
const SPACING: u64 = 23_000;
/// A turn that is this much over six zigzags is not of the jitter that is known.
const SURPRISE: u64 = 8000;
const MAX_JITTER: u64 = 150_000;

/// What is known of a sample from a transfer.
#[derive(Clone, Copy)]
pub(super) struct Bulk {
    pub packet_time: u64,
    /// Since the sample before.
    pub elapsed: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Delay {
    least: [u32; 2],
    epoch_began: Time,
    epoch_samples: u8,
    /// The next sample replaces the base.
    is_base_stale: bool,
    latest: u32,
    /// The last two samples of packets of one size, the newest last, or 0.
    recent: [u32; 2],
    /// Those were of full packets.
    in_bulk: bool,
    /// How far a sample lies outside its two neighbours, on average.
    zigzag: u32,
    samples: u8,
    /// How far samples of bulk data lie over the base, on average.
    mean_excess: u32,
    bulk_samples: u8,
    /// The time since the last of them that was counted.
    gap: u16,
}

impl Delay {
    pub const UNKNOWN: Self = Self {
        least: [u32::MAX; 2],
        epoch_began: Time::ZERO,
        epoch_samples: 0,
        is_base_stale: false,
        latest: 0,
        recent: [0; 2],
        in_bulk: false,
        zigzag: 0,
        samples: 0,
        mean_excess: 0,
        bulk_samples: 0,
        gap: 0,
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

    pub fn set_base(&mut self, base: u64) {
        self.least = [base as u32; 2];
    }

    pub fn forget_base(&mut self) {
        self.is_base_stale = true;
    }

    /// `bulk` is given for a full packet of a transfer.
    pub fn on_sample(&mut self, rtt: u64, bulk: Option<Bulk>) {
        let rtt = rtt.clamp(1, u32::MAX.into()) as u32;
        if std::mem::take(&mut self.is_base_stale) {
            self.set_base(rtt.into());
            self.forget_trend();
        }
        self.epoch_samples = self.epoch_samples.saturating_add(1);
        let base = self.base() as u32;
        // The time that the link takes over a full packet is no part of the base.
        let packet_time = bulk.map_or(0, |it| it.packet_time as u32);
        let bare = rtt.saturating_sub(packet_time).max(rtt.min(base));
        // A racer's copy is faster than the path, so one sample alone lowers the base only a little.
        let credible = self.latest.min(base / 8 * 7);
        (self.least[1], self.latest) = (self.least[1].min(bare.max(credible)), rtt);
        if bulk.is_some() && !std::mem::replace(&mut self.in_bulk, true) {
            self.forget_trend();
        }
        match bulk {
            Some(bulk) => self.on_bulk_sample(bare, bulk),
            // Small packets are far apart, and a queue may have come and gone between them.
            None if !self.in_bulk => self.on_turn(base / 3),
            None => {}
        }
    }

    fn on_bulk_sample(&mut self, bare: u32, bulk: Bulk) {
        self.gap = (u64::from(self.gap) + bulk.elapsed).min(SPACING) as u16;
        if u64::from(self.gap) < SPACING && !self.is_young() {
            return;
        }
        self.gap = 0;
        self.on_turn(u32::MAX);
        let most = match self.bulk_samples < FIRST_SAMPLES {
            true => MAX_JITTER,
            false => self.jitter(),
        };
        let excess = u64::from(bare).saturating_sub(self.base()).min(most) as u32;
        self.bulk_samples = (self.bulk_samples + 1).min(MEAN_SAMPLES);
        let weight = self.bulk_samples.min((self.bulk_samples / 2).max(4));
        self.mean_excess = mean(self.mean_excess, excess, weight);
    }

    /// A turn counts as `most` at most.
    fn on_turn(&mut self, most: u32) {
        let ([before, middle], rtt) = (self.recent, self.latest);
        if before > 0 {
            let turn = middle.abs_diff(middle.clamp(before.min(rtt), before.max(rtt)));
            if u64::from(turn.min(most)) > 6 * u64::from(self.zigzag) + SURPRISE {
                // The path may have changed, so the old samples count for less.
                self.samples = self.samples.min(FIRST_SAMPLES);
                self.bulk_samples = self.bulk_samples.min(FIRST_SAMPLES);
            }
            self.samples = (self.samples + 1).min(MEAN_SAMPLES);
            self.zigzag = mean(self.zigzag, turn.min(most), self.samples.max(2));
        }
        self.recent = [middle, rtt];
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
        (self.mean_excess, self.bulk_samples) = (earlier.mean_excess, earlier.bulk_samples);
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
        self.bulk_samples < YOUNG_SAMPLES
    }

    pub fn base(&self) -> u64 {
        self.least[0].min(self.least[1]).into()
    }

    pub fn latest(&self) -> u64 {
        self.latest.into()
    }

    /// How far the newest sample lies over the base.
    pub fn excess(&self) -> u64 {
        self.latest().saturating_sub(self.base())
    }

    pub fn mean_excess(&self) -> u64 {
        self.mean_excess.into()
    }

    /// How much of a round trip over the base may be jitter: the mean excess, and three zigzags.
    ///
    /// A queue that grows slowly would raise that mean, so the zigzag also bounds the whole. On a
    /// link that keeps packets in order, each waits for the unluckiest one before it. That adds delay
    /// and hides zigzags, so the bound grows from 3.5 zigzags to 14 once they pass 3.5 ms.
    pub fn jitter(&self) -> u64 {
        let zigzag = u64::from(self.zigzag).min(MAX_JITTER);
        let thousandths = (3500 + zigzag.saturating_sub(3500) * 5 / 2).min(14_000);
        let most = (zigzag * thousandths / 1000).min(MAX_JITTER);
        match self.bulk_samples < FIRST_SAMPLES {
            true => most,
            false => most.min(self.mean_excess() + 3 * zigzag),
        }
    }

    /// The round trip of a busy path with no queue.
    pub fn unqueued(&self) -> u64 {
        self.base() + self.jitter()
    }
}

fn mean(mean: u32, sample: u32, weight: u8) -> u32 {
    mean - mean / u32::from(weight) + sample / u32::from(weight)
}
