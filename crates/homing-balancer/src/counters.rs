//! What became of the packets.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};

use homing_fleet::balancer::Discard;
use homing_udp::{Class, Sent, Shedding};

use crate::shared::Shared;

/// Totals since the start. The names suit metric names and labels.
#[derive(Clone, Debug)]
pub struct Counters {
    pub forwarded: Vec<(&'static str, u64)>,
    /// Packets, by reason.
    pub dropped: Vec<(&'static str, u64)>,
    /// By kind of traffic, the share of senders that the busiest thread is turning away now. For
    /// floods, it is the share of their packets.
    pub shed: [(&'static str, f64); 4],
}

impl Counters {
    pub(crate) fn collect(shared: &Shared) -> Self {
        let sum = |pick: &dyn Fn(&ThreadCounts) -> &Counter| -> u64 {
            shared
                .lanes
                .iter()
                .map(|lane| pick(&lane.counts).0.load(Relaxed))
                .sum()
        };
        let xdp = shared.xdp.as_ref().map(|xdp| xdp.lock().counters());
        let kernel = xdp.unwrap_or_default();
        let mut forwarded = vec![
            (
                "to_backend_packets",
                sum(&|counts| &counts.to_fleet.packets) + kernel.to_backend_packets,
            ),
            (
                "to_backend_bytes",
                sum(&|counts| &counts.to_fleet.bytes) + kernel.to_backend_bytes,
            ),
            (
                "to_phone_packets",
                sum(&|counts| &counts.to_phone.packets) + kernel.to_phone_packets,
            ),
            (
                "to_phone_bytes",
                sum(&|counts| &counts.to_phone.bytes) + kernel.to_phone_bytes,
            ),
            ("doubts", sum(&|counts| &counts.doubts)),
            ("stand_in_resets", sum(&|counts| &counts.resets)),
            (
                "watches_absorbed",
                sum(&|counts| &counts.watches_absorbed) + kernel.watches_absorbed,
            ),
            (
                "watches_answered",
                sum(&|counts| &counts.watches_answered) + kernel.watches_answered,
            ),
        ];
        if xdp.is_some() {
            forwarded.extend([
                ("xdp_to_backend_packets", kernel.to_backend_packets),
                ("xdp_to_phone_packets", kernel.to_phone_packets),
                (
                    "xdp_watch_packets",
                    kernel.watches_absorbed + kernel.watches_answered,
                ),
                ("xdp_passed_packets", kernel.passed),
                ("xdp_no_next_hop_packets", kernel.no_next_hop),
            ]);
        }
        let by_reason = |reason: Discard| {
            let in_kernel = if reason == Discard::InvalidId {
                kernel.invalid_id
            } else {
                0
            };
            (
                reason.name(),
                sum(&|counts| counts.dropped(reason)) + in_kernel,
            )
        };
        let mut dropped = Discard::ALL.map(by_reason).to_vec();
        let mut sockets = shared.sockets.lock();
        dropped.extend([
            ("public_queue_full", sockets.public.kernel_drops()),
            ("worker_full", sum(&|counts| &counts.for_workers)),
            ("stale", sum(&|counts| &counts.stale)),
            ("told_to_wait", sum(&|counts| &counts.told_to_wait)),
            ("tunnel_queue_full", sockets.tunnel.kernel_drops()),
            (
                "control_queue_full",
                sum(&|counts| &counts.control_queue_full),
            ),
            (
                "send_to_backend_failed",
                sum(&|counts| &counts.to_fleet.failed),
            ),
            (
                "send_to_phone_failed",
                sum(&|counts| &counts.to_phone.failed),
            ),
        ]);
        Self {
            forwarded,
            dropped,
            shed: most_shed(shared.lanes.iter().map(|lane| &lane.counts)),
        }
    }

    /// The counter with this name, of either kind.
    pub fn get(&self, name: &str) -> Option<u64> {
        let mut all = self.forwarded.iter().chain(&self.dropped);
        all.find(|counter| counter.0 == name)
            .map(|counter| counter.1)
    }
}

fn most_shed<'a>(
    threads: impl Iterator<Item = &'a ThreadCounts> + Clone,
) -> [(&'static str, f64); 4] {
    let most =
        |pick: &dyn Fn(&ThreadCounts) -> f32| threads.clone().map(pick).fold(0.0, f32::max).into();
    let [small, handshakes, uploads] = Class::ALL.map(|class| {
        let name = match class {
            Class::Small => "small_messages",
            Class::Handshake => "handshakes",
            Class::Bulk => "uploads",
        };
        (name, most(&|counts| counts.shed(class)))
    });
    [
        small,
        handshakes,
        uploads,
        ("floods", most(&ThreadCounts::floods_shed)),
    ]
}

/// One packet thread's counts, on cache lines of their own.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct ThreadCounts {
    pub to_fleet: Direction,
    pub to_phone: Direction,
    pub doubts: Counter,
    pub resets: Counter,
    pub watches_absorbed: Counter,
    pub watches_answered: Counter,
    pub stale: Counter,
    pub told_to_wait: Counter,
    /// Refused for a worker that admits only a share.
    pub for_workers: Counter,
    pub control_queue_full: Counter,
    dropped: [Counter; Discard::ALL.len()],
    /// By class, the bits of the share that is turned away.
    shed: [AtomicU32; 3],
    floods_shed: AtomicU32,
    /// The code of what workers are to be told.
    pub told: AtomicU8,
}

impl ThreadCounts {
    pub fn forwarded(&self) -> u64 {
        self.to_fleet.packets.0.load(Relaxed) + self.to_phone.packets.0.load(Relaxed)
    }

    /// How many datagrams have left for phones, and how many the kernel has refused.
    pub fn replies(&self) -> (u64, u64) {
        let Direction {
            packets, failed, ..
        } = &self.to_phone;
        (packets.0.load(Relaxed), failed.0.load(Relaxed))
    }

    pub fn set_shedding(&self, shedding: &Shedding) {
        (self.floods_shed).store((1.0 - shedding.floods_share()).to_bits(), Relaxed);
        let shares = shedding.sieve().map_or([1.0; 3], |it| {
            let [small, handshake, bulk] = it.shares;
            [small, handshake * it.newcomers, bulk]
        });
        for (shed, share) in self.shed.iter().zip(shares) {
            shed.store((1.0 - share).to_bits(), Relaxed);
        }
    }

    fn floods_shed(&self) -> f32 {
        f32::from_bits(self.floods_shed.load(Relaxed))
    }

    pub fn shed(&self, class: Class) -> f32 {
        f32::from_bits(self.shed[class as usize].load(Relaxed))
    }

    pub fn dropped(&self, reason: Discard) -> &Counter {
        &self.dropped[reason as usize]
    }
}

#[derive(Default)]
pub(crate) struct Direction {
    packets: Counter,
    bytes: Counter,
    failed: Counter,
}

impl Direction {
    pub fn add(&self, sent: Sent) {
        self.packets.add(sent.datagrams);
        self.bytes.add(sent.bytes);
        self.failed.add(sent.failed);
    }
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    /// Only one thread may add, which saves the locked instruction.
    pub fn add(&self, count: u64) {
        self.0.store(self.0.load(Relaxed) + count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::governor::tests::Model;

    #[test]
    fn the_share_of_floods_that_is_shed_shows_while_one_thread_is_flooded() {
        let (mut model, threads) = (Model::new(1), [(); 2].map(|()| ThreadCounts::default()));
        // Each second gives the shares at its end.
        let mut second = |floods: usize| {
            model.floods = (vec![([192, 0, 2, 1], 9).into(); floods], 2);
            model.run(1000, [0, 0, 20], 100);
            threads[1].set_shedding(&model.governor.shedding);
            most_shed(threads.iter())
        };
        assert_eq!(second(0)[3], ("floods", 0.0));
        let [small, .., (_, floods)] = [(); 3].map(|()| second(5))[2];
        // There is room for 8% of it.
        assert!((0.85..=1.0).contains(&floods), "{floods}");
        assert_eq!(small, ("small_messages", 0.0));
        assert_eq!([(); 5].map(|()| second(0))[4][3], ("floods", 0.0));
    }
}
