//! Decides when the packet threads are pinned, if the operator has not.
//!
//! Pinning pays when the network card spreads a heavy load evenly over the threads' cores. Behind a
//! card with fewer queues it would leave threads idle, and under a light load it would only keep a
//! thread from moving to a free core.

use std::fs;
use std::time::Duration;

use homing_fleet::Time;

const PERIOD: Duration = Duration::from_millis(50);

/// Packets a second that make a thread busy: about a tenth of what it can forward.
const BUSY: f64 = 20_000.0;

/// The most that one core may get, over the mean, for pinning to begin and to go on.
const EVEN: f64 = 1.25;
const UNEVEN: f64 = 1.5;

/// How long a lull or an uneven load must last to end the pinning.
const LONGEST_LULL: Duration = Duration::from_secs(5);
const LONGEST_UNEVEN: Duration = Duration::from_millis(500);

/// How long the threads then stay loose, if it was an uneven load.
const RETRY_AFTER: Duration = Duration::from_secs(60);

pub(crate) struct Pinning {
    state: State,
    looked_at: Time,
    /// Each thread's packets by then.
    forwarded: Vec<u64>,
}

enum State {
    Loose {
        until: Time,
        /// Each core's packets at the last look, if the balancer was busy.
        received: Option<Vec<u64>>,
    },
    Pinned {
        busy_at: Time,
        even_at: Time,
    },
}

impl Pinning {
    pub fn new(threads: usize) -> Self {
        Self {
            state: State::loose(Time::ZERO),
            looked_at: Time::ZERO,
            forwarded: vec![0; threads],
        }
    }

    pub fn next_look(&self) -> Time {
        self.looked_at + PERIOD
    }

    /// Whether the threads should be pinned. `forwarded` has each thread's packets so far, and
    /// `read_received` gives each of their cores'.
    pub fn look(
        &mut self,
        now: Time,
        forwarded: Vec<u64>,
        read_received: impl FnOnce() -> Option<Vec<u64>>,
    ) -> bool {
        let busy = BUSY * (now - self.looked_at).as_secs_f64();
        let threads = Shares::between(&self.forwarded, &forwarded);
        (self.looked_at, self.forwarded) = (now, forwarded);
        let is_busy = threads.most >= busy;
        match &mut self.state {
            State::Loose { until, received } => {
                let before = received.take();
                *received = (is_busy && now >= *until).then(read_received).flatten();
                if let (Some(before), Some(after)) = (before, received) {
                    let cores = Shares::between(&before, after);
                    if cores.mean >= busy && cores.most <= EVEN * cores.mean {
                        self.state = State::Pinned {
                            busy_at: now,
                            even_at: now,
                        };
                    }
                }
            }
            // The cores' counts include other programs' packets, so the threads' own have the last word.
            State::Pinned { busy_at, even_at } => {
                if is_busy {
                    *busy_at = now;
                }
                if !is_busy || threads.most <= UNEVEN * threads.mean {
                    *even_at = now;
                }
                if now >= *even_at + LONGEST_UNEVEN {
                    self.state = State::loose(now + RETRY_AFTER);
                } else if now >= *busy_at + LONGEST_LULL {
                    self.state = State::loose(now);
                }
            }
        }
        matches!(self.state, State::Pinned { .. })
    }
}

impl State {
    fn loose(until: Time) -> Self {
        let received = None;
        Self::Loose { until, received }
    }
}

/// How much some counts have grown.
struct Shares {
    most: f64,
    mean: f64,
}

impl Shares {
    fn between(before: &[u64], after: &[u64]) -> Self {
        // The kernel's counts have 32 bits.
        let growth = |(before, after): (&u64, &u64)| f64::from(after.wrapping_sub(*before) as u32);
        let grown = before.iter().zip(after).map(growth);
        Self {
            most: grown.clone().fold(0.0, f64::max),
            mean: grown.sum::<f64>() / after.len() as f64,
        }
    }
}

/// How many packets each of `cores` has received, for any program.
pub(crate) fn received_by(cores: &[usize]) -> Option<Vec<u64>> {
    const CORE_COLUMN: usize = 12;
    let table = fs::read_to_string("/proc/net/softnet_stat").ok()?;
    let cell = |row: &str, column| u64::from_str_radix(row.split(' ').nth(column)?, 16).ok();
    // Both lists are in the order of the cores' numbers.
    let mut rows = table.lines();
    let count = |core: &usize| {
        let row = rows.find(|row| cell(row, CORE_COLUMN) == Some(*core as u64))?;
        cell(row, 0)
    };
    cores.iter().map(count).collect()
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use homing_udp::{Options, Socket};

    use super::*;
    use crate::steering::Cores;

    const EVEN_LOAD: [u64; 4] = [5000, 5500, 4500, 5000];
    const ONE_QUEUE: [u64; 4] = [20_000, 0, 0, 0];

    struct Machine {
        pinning: Pinning,
        pinned: bool,
        forwarded: [u64; 4],
        received: [u64; 4],
    }

    impl Machine {
        fn new() -> Self {
            Self {
                pinning: Pinning::new(4),
                pinned: false,
                forwarded: [0; 4],
                received: [u64::from(u32::MAX) - 7000; 4],
            }
        }

        /// Each core receives `ours` and `others` in a period. Returns how many periods end pinned.
        fn run(&mut self, periods: usize, ours: [u64; 4], others: [u64; 4]) -> usize {
            let period = |_: &usize| {
                for core in 0..4 {
                    self.received[core] += ours[core] + others[core];
                    self.forwarded[core] += match self.pinned {
                        true => ours[core],
                        false => ours.iter().sum::<u64>() / 4,
                    };
                }
                let received = || Some(self.received.map(|count| count % (1 << 32)).into());
                let now = self.pinning.next_look();
                self.pinned = self.pinning.look(now, self.forwarded.into(), received);
                self.pinned
            };
            (0..periods).filter(period).count()
        }
    }

    #[test]
    fn only_a_heavy_load_spread_over_all_the_cores_is_pinned() {
        let pinned = |ours, others| Machine::new().run(100, ours, others);
        assert_eq!(pinned(EVEN_LOAD, [0; 4]), 99);
        assert_eq!(pinned(ONE_QUEUE, [0; 4]), 0);
        assert_eq!(pinned([7000, 7000, 7000, 0], [0; 4]), 0);
        assert_eq!(pinned([100; 4], EVEN_LOAD), 0);
    }

    #[test]
    fn pinning_outlasts_a_short_lull_or_spike_but_not_a_long_one() {
        let mut machine = Machine::new();
        machine.run(2, EVEN_LOAD, [0; 4]);
        assert_eq!(machine.run(9, ONE_QUEUE, [0; 4]), 9);
        assert_eq!(machine.run(200, [0; 4], [0; 4]), 99);
        assert_eq!(machine.run(2, EVEN_LOAD, [0; 4]), 1);
        assert_eq!(machine.run(100, ONE_QUEUE, [0; 4]), 9);
    }

    #[test]
    fn other_programs_packets_seldom_mislead_it() {
        let hides_one_queue = [0, 20_000, 20_000, 20_000];
        assert_eq!(Machine::new().run(2000, ONE_QUEUE, hides_one_queue), 20);
    }

    /// Loopback receives a datagram on its sender's core.
    #[test]
    fn the_kernel_counts_what_each_core_receives() {
        let cores = Cores::allowed().unwrap();
        let last = cores.numbers().len() - 1;
        let socket = Socket::bind(([127, 0, 0, 1], 0).into(), Options::default()).unwrap();
        cores.steer(Some(last), [&socket; 2]).unwrap();
        let phone = UdpSocket::bind("127.0.0.1:0").unwrap();
        let before = received_by(cores.numbers()).unwrap();
        for _ in 0..500 {
            phone.send_to(b"hello", socket.local_addr()).unwrap();
        }
        let after = received_by(cores.numbers()).unwrap();
        assert!(Shares::between(&before[last..], &after[last..]).most >= 500.0);
    }
}
