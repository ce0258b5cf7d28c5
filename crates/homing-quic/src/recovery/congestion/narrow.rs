//! Evidence that a link is narrow, which alone lets a sender go below a few packets a round trip.
//!
//! A sender that others have squeezed also sees a low rate, and one on a bad radio also sees heavy
//! loss, and neither should slow further. But only a narrow link spreads out packets that were sent
//! close together, and only a policer's losses end when the sender slows.

use super::{PACKET, SECOND, Sample};
use crate::Time;

/// A link is narrow below this rate, 280 kbit/s.
pub(super) const NARROW: u64 = 35_000;
/// So many samples in a row, each spread out, make a train.
const TRAIN_SAMPLES: u8 = 4;
/// A stall spreads two samples out as well, and the third shows that it was one.
const SPACED_SAMPLES: u8 = 3;
/// A tally of losses takes this long, and until this many packets have arrived.
const TALLY_TIME: u64 = SECOND / 2;
const TALLY_PACKETS: u64 = 4;
/// With fewer separate runs of losses, the cause may be a dark spell.
const TALLY_RUNS: u8 = 3;
/// A policer loses this much at least, and it takes so many losses to be sure of that.
const HEAVY_PERCENT: u64 = 25;
const LOSSES: u64 = 10;
/// A tally says nothing of the link if no packet has arrived for this long.
const PAUSE: u64 = SECOND;
/// A link that has carried more than this is more likely in a bad spell, so its tally takes longer.
const BURST: u64 = 32_000;
/// So many lost packets, with hardly any arriving between them, end a tally at once.
const FLOOD: u64 = 20;

/// Packets that arrive much further apart than they were sent.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Train {
    /// When the last packet that was timed was sent, and when it came.
    last: (Time, Time),
    unsampled: u64,
    bytes: u64,
    time: u64,
    samples: u8,
}

impl Train {
    pub fn on_arrived(&mut self, size: u16) {
        self.unsampled += u64::from(size);
    }

    /// Gives the link's rate, if the train has shown it to be narrow.
    pub fn on_sample(&mut self, sample: &Sample) -> Option<u64> {
        let came = sample.sent.after(sample.rtt);
        let (last_sent, last_came) = std::mem::replace(&mut self.last, (sample.sent, came));
        let (bytes, gap) = (
            std::mem::take(&mut self.unsampled),
            came.micros_since(last_came),
        );
        let is_spread =
            gap > 3 * sample.sent.micros_since(last_sent) && bytes * SECOND < NARROW * gap;
        if !is_spread {
            (self.bytes, self.time, self.samples) = (0, 0, 0);
            return None;
        }
        (self.bytes, self.time) = (self.bytes + bytes, self.time + gap);
        self.samples = self.samples.saturating_add(sample.is_full.into());
        (self.samples >= TRAIN_SAMPLES).then(|| self.bytes * SECOND / self.time)
    }
}

/// How closely full packets have ever followed each other. A queue of a packet or two drops the rest
/// of a train, so this is all that such a link shows. A policer spreads nothing out.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Spacing {
    /// When the last full packet that was timed was sent, and when it came.
    last: (Time, Time),
    unsampled: u64,
    /// The highest rate of any two, and of two that were spread out.
    fastest: u64,
    fastest_spread: u64,
    pub least_rtt: u64,
    samples: u8,
}

impl Spacing {
    pub fn on_arrived(&mut self, size: u16) {
        self.unsampled += u64::from(size);
    }

    pub fn on_full_sample(&mut self, sent: Time, rtt: u64) {
        let (last_sent, last_came) = std::mem::replace(&mut self.last, (sent, sent.after(rtt)));
        let bytes = std::mem::take(&mut self.unsampled);
        let mut gap = self.last.1.micros_since(last_came);
        if self.samples == 0 {
            (gap, self.least_rtt) = (rtt, rtt);
        }
        let rate = bytes * SECOND / gap.max(1);
        self.fastest = self.fastest.max(rate);
        let added = gap.saturating_sub(sent.micros_since(last_sent));
        if self.samples > 0 && 2 * added > gap && bytes * SECOND < NARROW * added {
            self.fastest_spread = self.fastest_spread.max(rate);
        }
        (self.least_rtt, self.samples) = (self.least_rtt.min(rtt), self.samples.saturating_add(1));
    }

    /// The most that the link carries, if it has spread packets out and has never been much faster.
    pub fn ceiling(&self) -> Option<u64> {
        let is_sure = self.samples >= SPACED_SAMPLES && 2 * self.fastest < 3 * self.fastest_spread;
        is_sure.then_some(self.fastest)
    }

    pub fn is_wide(&self) -> bool {
        self.fastest > NARROW && self.ceiling().is_none()
    }

    /// Takes over what the last session or port has just found, unless the first samples refute it.
    pub fn recall(&mut self, ceiling: u64) {
        (self.fastest, self.fastest_spread) = (ceiling, ceiling);
    }
}

/// Counts what is lost with no queue, from a first loss on. A policer has no burst left by then.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Policer {
    tally: Option<LossTally>,
    /// The percentage that was lost before the sender slowed, while that is on trial.
    lost_before: Option<u64>,
    /// A lower rate has failed to cure this spell of loss.
    is_refuted: bool,
    /// What has arrived since the last finding, and how many came without much arriving between them.
    arrived: u64,
    findings: u8,
}

#[derive(Clone, Copy, Debug)]
struct LossTally {
    began: Time,
    arrived: u64,
    lost: u64,
    /// Runs of losses with an arrival between them. The next begins after `parted_at`.
    runs: u8,
    parted_at: Time,
    last_arrived: Time,
}

pub(super) enum Finding {
    /// The link seems to pass this rate and no more.
    Rate { rate: u64, is_confirmed: bool },
    /// The loss goes on at that rate too.
    NoPolicer,
}

impl Policer {
    pub fn on_lost(&mut self, sent: Time, size: u16) {
        let tally = self.tally.get_or_insert(LossTally::new(sent));
        if sent >= tally.began {
            tally.lost += u64::from(size);
            if tally.parted_at <= sent {
                tally.runs = tally.runs.saturating_add(1);
                let is_later = tally.last_arrived > sent;
                tally.parted_at = if is_later {
                    tally.last_arrived
                } else {
                    Time::NEVER
                };
            }
        }
    }

    /// What arrived while the sender had no more to send is not the link's limit.
    pub fn forget_tally(&mut self) {
        (self.tally, self.lost_before) = (None, None);
    }

    /// Whether a loss came before the sender slowed, and so says nothing more.
    pub fn has_answered(&self, sent: Time) -> bool {
        self.lost_before.is_some() && self.tally.is_some_and(|it| sent < it.began)
    }

    /// A start has lost nearly all that it sent, to a policer or to a dark spell.
    pub fn loses_whole_windows(&self) -> bool {
        let is_flood = |it: LossTally| it.lost >= FLOOD * PACKET && it.percent() >= 85;
        self.tally.is_some_and(is_flood) && !self.has_run_freely()
    }

    fn has_run_freely(&self) -> bool {
        self.arrived > BURST && self.findings == 0
    }

    pub fn on_arrived(&mut self, now: Time, sent: Time, size: u16) -> Option<Finding> {
        self.arrived += u64::from(size);
        if self.arrived > 8 * BURST {
            self.findings = 0;
        }
        if (self.tally).is_some_and(|it| sent > it.last_arrived.after(PAUSE)) {
            self.forget_tally();
        }
        let tally = self.tally.as_mut().filter(|it| sent > it.began)?;
        (tally.parted_at, tally.last_arrived) = (tally.parted_at.min(sent), sent);
        tally.arrived += u64::from(size);
        let time = sent.micros_since(tally.began);
        let (tally, percent) = (*tally, tally.percent());
        // A rough rate is better than a longer count.
        let is_flood = self.loses_whole_windows() && tally.runs >= 2;
        let least_time = TALLY_TIME * if self.has_run_freely() { 4 } else { 1 };
        let is_early = time < least_time || tally.arrived < TALLY_PACKETS * PACKET;
        let is_heavy = percent >= HEAVY_PERCENT;
        // A radio that loses a tenth often loses a quarter of a few packets.
        let losses = if self.findings > 0 {
            LOSSES / 2
        } else {
            LOSSES
        };
        let is_sure = tally.runs >= TALLY_RUNS && tally.lost >= losses * PACKET;
        if !is_flood && (is_early || (is_heavy && !is_sure)) {
            return None;
        }
        let rate = tally.arrived * SECOND / time;
        let before = self.lost_before.take();
        self.tally = None;
        self.is_refuted &= tally.runs >= 2 && percent >= 10;
        if !is_heavy || rate >= NARROW || self.is_refuted {
            return None;
        }
        if before.is_some_and(|before| 4 * percent > 3 * before) {
            (self.is_refuted, self.findings) = (true, 0);
            return Some(Finding::NoPolicer);
        }
        (self.lost_before, self.tally) = (Some(percent), Some(LossTally::new(now.after(1))));
        let is_confirmed = self.findings > 0;
        (self.arrived, self.findings) = (0, self.findings.saturating_add(1));
        Some(Finding::Rate { rate, is_confirmed })
    }
}

impl LossTally {
    fn percent(self) -> u64 {
        100 * self.lost / (self.lost + self.arrived).max(1)
    }

    fn new(began: Time) -> Self {
        Self {
            began,
            arrived: 0,
            lost: 0,
            runs: 0,
            parted_at: began,
            last_arrived: began,
        }
    }
}
