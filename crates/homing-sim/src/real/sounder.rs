//! Sounds the links between balancers' and backends' machines, and watches for this machine's own
//! stalls and losses, while a run lasts.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::thread;
use std::time::Duration;

use homing_udp::{Envelope, RecvBatch, SendBatch, Socket};
use procfs::CurrentSI;

use super::clock::Clock;
use super::layout::Layout;
use super::link::{self, BATCH};
use super::weather::{SLOW, Stamp, Trouble, Watch, Weather};

const SOUND_EVERY: Duration = Duration::from_millis(20);
/// A machine with many peers sounds each less often, or soundings would be a fifth of its packets.
const LEAST_GAP: Duration = Duration::from_millis(1);
const READ_EVERY: Duration = Duration::from_millis(4);
const SAMPLE_EVERY: Duration = Duration::from_millis(100);

pub struct Sounder {
    host: Ipv4Addr,
    socket: Socket,
    /// The machines of the other role.
    peers: BTreeSet<Ipv4Addr>,
}

impl Sounder {
    pub fn open(layout: &Layout, host: Ipv4Addr) -> anyhow::Result<Self> {
        let (balancers, backends) = (&layout.balancer_hosts, &layout.backend_hosts);
        let roles = [(balancers, backends), (backends, balancers)].into_iter();
        let peers = roles.filter(|it| it.0.contains(&host)).flat_map(|it| it.1);
        Ok(Self {
            host,
            socket: link::bind(Layout::sounder(host))?,
            peers: peers.copied().filter(|peer| *peer != host).collect(),
        })
    }

    pub fn run(self, clock: &Clock) -> Weather {
        let (mut incoming, mut outgoing) = (RecvBatch::new(BATCH), SendBatch::new());
        let (mut watch, mut machine) = (Watch::new(self.host), Machine::default());
        clock.sleep_until(Duration::ZERO);
        let (mut number, mut due) = (0, clock.now());
        let every = SOUND_EVERY.max(LEAST_GAP * self.peers.len() as u32);
        while !clock.is_stopped() {
            let now = clock.now();
            if now >= due {
                // It is stamped with when it was due, so a stall of this machine shows as delay.
                let stamp = Stamp { number, sent: due }.to_bytes();
                for peer in &self.peers {
                    outgoing.push(Envelope::to(Layout::sounder(*peer).into()), &[&stamp]);
                }
                self.socket.send(&mut outgoing);
                (number, due) = (number + 1, now + every);
            }
            while self.socket.recv(&mut incoming).is_ok() {
                for sounding in incoming.iter_mut() {
                    watch.time(clock.now(), sounding.from, sounding.bytes);
                }
            }
            if now >= machine.sampled + SAMPLE_EVERY {
                machine.sample(now, self.host, Counters::read());
            }
            thread::sleep(READ_EVERY);
        }
        let mut weather = watch.finish();
        weather.troubles.extend(machine.troubles);
        weather
    }
}

/// What the kernel has counted against this machine so far.
#[derive(Default)]
struct Counters {
    /// The time that a virtual machine's host has withheld from each of its cores.
    stolen: Vec<Duration>,
    /// The packets that found a network card's queue full. Soundings are too few to see a short
    /// burst of these.
    dropped: u64,
}

impl Counters {
    fn read() -> Self {
        let cores = procfs::KernelStats::current().map_or(Vec::new(), |it| it.cpu_time);
        let stolen = cores.iter().map(procfs::CpuTime::steal_duration);
        let cards = procfs::net::dev_status().unwrap_or_default();
        Self {
            stolen: stolen.map(Option::unwrap_or_default).collect(),
            dropped: cards.values().map(|card| card.sent_drop).sum(),
        }
    }
}

/// The troubles that lie on every link of this machine.
#[derive(Default)]
struct Machine {
    sampled: Duration,
    counters: Option<Counters>,
    troubles: Vec<Trouble>,
}

impl Machine {
    fn sample(&mut self, now: Duration, host: Ipv4Addr, counters: Counters) {
        if let Some(before) = &self.counters {
            let growth = |(now, before): (&Duration, &Duration)| now.saturating_sub(*before);
            let stalls = counters.stolen.iter().zip(&before.stolen).map(growth);
            let stall = stalls.max().filter(|most| *most > SLOW);
            if stall.is_some() || counters.dropped > before.dropped {
                self.troubles.push(Trouble {
                    from: host,
                    to: host,
                    // A core is charged with its stall only when it runs again.
                    began: self.sampled.saturating_sub(stall.unwrap_or_default()),
                    ended: now,
                });
            }
        }
        (self.sampled, self.counters) = (now, Some(counters));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_new_drops_and_long_stalls_are_a_machines_trouble() {
        let mut machine = Machine::default();
        let samples = [(900, 7), (930, 7), (930, 8), (930, 8), (990, 8)];
        for (nth, (stolen, dropped)) in (1..).zip(samples) {
            let stolen = vec![Duration::ZERO, Duration::from_millis(stolen)];
            let counters = Counters { stolen, dropped };
            machine.sample(SAMPLE_EVERY * nth, Ipv4Addr::LOCALHOST, counters);
        }
        let millis = |it: &Trouble| (it.began.as_millis(), it.ended.as_millis());
        let found: Vec<_> = machine.troubles.iter().map(millis).collect();
        assert_eq!(found, [(200, 300), (340, 500)]);
    }
}
