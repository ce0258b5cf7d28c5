//! What became of the packets.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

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
        let sum = |pick: &dyn Fn(&Tally) -> &Counter| -> u64 {
            shared
                .lanes
                .iter()
                .map(|lane| pick(&lane.tally).0.load(Relaxed))
                .sum()
        };
        let xdp = shared.xdp.as_ref().map(|xdp| xdp.lock().counters());
        let kernel = xdp.unwrap_or_default();
        let mut forwarded = vec![
            (
                "to_backend_packets",
                sum(&|tally| &tally.to_fleet.packets) + kernel.to_backend_packets,
            ),
            (
                "to_backend_bytes",
                sum(&|tally| &tally.to_fleet.bytes) + kernel.to_backend_bytes,
            ),
            (
                "to_phone_packets",
                sum(&|tally| &tally.to_phone.packets) + kernel.to_phone_packets,
            ),
            (
                "to_phone_bytes",
                sum(&|tally| &tally.to_phone.bytes) + kernel.to_phone_bytes,
            ),
            ("doubts", sum(&|tally| &tally.doubts)),
            ("stand_in_resets", sum(&|tally| &tally.resets)),
        ];
        if xdp.is_some() {
            forwarded.extend([
                ("xdp_to_backend_packets", kernel.to_backend_packets),
                ("xdp_to_phone_packets", kernel.to_phone_packets),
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
                sum(&|tally| tally.dropped(reason)) + in_kernel,
            )
        };
        let mut dropped = Discard::ALL.map(by_reason).to_vec();
        let mut sockets = shared.sockets.lock();
        dropped.extend([
            ("public_queue_full", sockets.public.kernel_drops()),
            ("stale", sum(&|tally| &tally.stale)),
            ("tunnel_queue_full", sockets.tunnel.kernel_drops()),
            (
                "control_queue_full",
                sum(&|tally| &tally.control_queue_full),
            ),
            (
                "send_to_backend_failed",
                sum(&|tally| &tally.to_fleet.failed),
            ),
            ("send_to_phone_failed", sum(&|tally| &tally.to_phone.failed)),
        ]);
        Self {
            forwarded,
            dropped,
            shed: most_shed(shared.lanes.iter().map(|lane| &lane.tally)),
        }
    }

    /// The counter with this name, of either kind.
    pub fn get(&self, name: &str) -> Option<u64> {
        let mut all = self.forwarded.iter().chain(&self.dropped);
        all.find(|counter| counter.0 == name)
            .map(|counter| counter.1)
    }
}

fn most_shed<'a>(tallies: impl Iterator<Item = &'a Tally> + Clone) -> [(&'static str, f64); 4] {
    let most = |pick: &dyn Fn(&Tally) -> f32| tallies.clone().map(pick).fold(0.0, f32::max).into();
    let [small, handshakes, uploads] = Class::ALL.map(|class| {
        let name = match class {
            Class::Small => "small_messages",
            Class::Handshake => "handshakes",
            Class::Bulk => "uploads",
        };
        (name, most(&|tally| tally.shed(class)))
    });
    [
        small,
        handshakes,
        uploads,
        ("floods", most(&Tally::floods_shed)),
    ]
}

/// One packet thread's counts, on cache lines of their own.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Tally {
    pub to_fleet: Direction,
    pub to_phone: Direction,
    pub doubts: Counter,
    pub resets: Counter,
    pub stale: Counter,
    pub control_queue_full: Counter,
    dropped: [Counter; Discard::ALL.len()],
    /// By class, the bits of the share that is turned away.
    shed: [AtomicU32; 3],
    floods_shed: AtomicU32,
    pub is_out_of_quota: AtomicBool,
}

impl Tally {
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
    use std::collections::VecDeque;
    use std::net::SocketAddr;
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_share_of_floods_that_is_shed_shows_while_one_thread_is_flooded() {
        const CAPACITY: usize = 100;
        let (mut shedding, tallies) = (Shedding::of_balancer(), [(); 2].map(|()| Tally::default()));
        let (mut queue, mut rng) = (VecDeque::new(), fastrand::Rng::with_seed(1));
        let flooder = SocketAddr::from(([192, 0, 2, 1], 9));
        let datagram = [0x50; 1200];
        let mut now = Duration::ZERO;
        // Each second gives the shares at its end. The thread takes `CAPACITY` in a millisecond.
        let mut second = |flood: usize| {
            for _ in 0..1000 {
                now += Duration::from_millis(1);
                let phones = (0..20).map(|host| SocketAddr::from(([10, 0, 0, host], 9)));
                for sender in phones.chain(std::iter::repeat_n(flooder, flood)) {
                    if shedding.lets_in(sender, &datagram, rng.u16(..)) {
                        queue.push_back((now, sender));
                    }
                }
                let mut wait = Duration::ZERO;
                for (came, sender) in queue.drain(..queue.len().min(CAPACITY)) {
                    shedding.took(&datagram, || sender.into());
                    wait = now - came;
                }
                if shedding.review(now, || wait) {
                    tallies[1].set_shedding(&shedding);
                }
            }
            most_shed(tallies.iter())
        };
        assert_eq!(second(0)[3], ("floods", 0.0));
        let [small, .., (_, floods)] = [(); 3].map(|()| second(10 * CAPACITY))[2];
        // There is room for 8% of it.
        assert!((0.85..=1.0).contains(&floods), "{floods}");
        assert_eq!(small, ("small_messages", 0.0));
        assert_eq!([(); 5].map(|()| second(0))[4][3], ("floods", 0.0));
    }
}
