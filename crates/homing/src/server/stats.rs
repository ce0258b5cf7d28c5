//! A server's figures.

use std::time::Duration;

use homing_fleet::worker::WorkerStats;
use homing_quic::ListenerStats;

/// The upper bounds of [`ServerStats::move_buckets`].
pub const MOVE_BUCKETS: [Duration; 8] = [
    Duration::from_millis(10),
    Duration::from_millis(25),
    Duration::from_millis(50),
    Duration::from_millis(100),
    Duration::from_millis(200),
    Duration::from_millis(400),
    Duration::from_millis(1000),
    Duration::MAX,
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServerStats {
    /// Sessions, handshakes, datagrams, and drops by reason.
    pub listener: ListenerStats,
    /// Drops in the tunnel, and resets. All zero without a fleet.
    pub tunnel: WorkerStats,
    /// The highest key epoch among the workers.
    pub epoch: u32,
    /// Moves, by the time from first hearing of a path until it was validated. Not cumulative.
    pub move_buckets: [u64; MOVE_BUCKETS.len()],
    /// The sum of those times.
    pub move_time: Duration,
    /// The spare connection IDs that a sample of the sessions hold between them.
    pub sampled_spare_ids: u64,
    pub sampled_sessions: u64,
    /// The largest share of senders, of any kind, that a worker's socket turns away.
    pub shed_percent: u8,
    /// Datagrams that found a worker's socket full, or were turned away by it.
    pub kernel_drops: u64,
    /// Datagrams that the kernel refused to send.
    pub send_failures: u64,
}

#[derive(Default)]
pub(super) struct MoveTimes {
    buckets: [u64; MOVE_BUCKETS.len()],
    total: Duration,
}

impl MoveTimes {
    pub fn record(&mut self, took: Duration) {
        self.buckets[MOVE_BUCKETS.partition_point(|&bound| bound < took)] += 1;
        self.total += took;
    }
}

impl ServerStats {
    pub fn moves(&self) -> u64 {
        self.move_buckets.iter().sum()
    }

    pub(super) fn add_moves(&mut self, moves: &MoveTimes) {
        add_each(&mut self.move_buckets, &moves.buckets);
        self.move_time += moves.total;
    }

    pub(super) fn add_listener(&mut self, other: ListenerStats) {
        let sum = &mut self.listener;
        sum.sessions += other.sessions;
        sum.handshakes_in_progress += other.handshakes_in_progress;
        sum.sessions_started += other.sessions_started;
        sum.new_addresses += other.new_addresses;
        sum.retries_sent += other.retries_sent;
        sum.datagrams_received += other.datagrams_received;
        sum.datagrams_sent += other.datagrams_sent;
        add_each(&mut sum.dropped, &other.dropped);
        let (sum, other) = (&mut sum.overload, other.overload);
        sum.load = sum.load.max(other.load);
        sum.queue_delay = sum.queue_delay.max(other.queue_delay);
        sum.buffered_bytes += other.buffered_bytes;
        sum.memory_budget += other.memory_budget;
        sum.evictions += other.evictions;
        sum.uploads_waiting += other.uploads_waiting;
        sum.sessions_deferred += other.sessions_deferred;
        sum.withheld_percent = sum.withheld_percent.max(other.withheld_percent);
        sum.refusals += other.refusals;
        sum.uploads_delayed += other.uploads_delayed;
    }

    pub(super) fn add_tunnel(&mut self, other: WorkerStats) {
        let sum = &mut self.tunnel;
        sum.malformed += other.malformed;
        sum.wrong_mac += other.wrong_mac;
        sum.foreign += other.foreign;
        sum.doubted += other.doubted;
        sum.resets_sent += other.resets_sent;
    }
}

fn add_each(sums: &mut [u64], terms: &[u64]) {
    sums.iter_mut()
        .zip(terms)
        .for_each(|(sum, term)| *sum += term);
}
