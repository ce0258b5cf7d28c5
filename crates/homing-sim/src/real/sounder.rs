//! Sounds the links between balancers' and backends' machines, and watches for this machine's own
//! stalls, while a run lasts.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::thread;
use std::time::Duration;

use homing_udp::{Envelope, RecvBatch, SendBatch, Socket};
use procfs::CurrentSI;

use super::clock::Clock;
use super::layout::Layout;
use super::link::{self, BATCH};
use super::weather::{SLOW, Stamp, Trouble, Watch};

const SOUND_EVERY: Duration = Duration::from_millis(20);
const READ_EVERY: Duration = Duration::from_millis(4);
const STEAL_EVERY: Duration = Duration::from_millis(100);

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

    pub fn run(self, clock: &Clock) -> Vec<Trouble> {
        let (mut incoming, mut outgoing) = (RecvBatch::new(BATCH), SendBatch::new());
        let (mut watch, mut steal) = (Watch::new(self.host), Steal::default());
        clock.sleep_until(Duration::ZERO);
        let (mut number, mut due) = (0, clock.now());
        while !clock.is_stopped() {
            let now = clock.now();
            if now >= due {
                // It is stamped with when it was due, so a stall of this machine shows as delay.
                let stamp = Stamp { number, sent: due }.to_bytes();
                for peer in &self.peers {
                    outgoing.push(Envelope::to(Layout::sounder(*peer).into()), &[&stamp]);
                }
                self.socket.send(&mut outgoing);
                (number, due) = (number + 1, now + SOUND_EVERY);
            }
            while self.socket.recv(&mut incoming).is_ok() {
                for sounding in incoming.iter_mut() {
                    watch.time(clock.now(), sounding.from, sounding.bytes);
                }
            }
            steal.sample(now, self.host);
            thread::sleep(READ_EVERY);
        }
        [watch.finish(), steal.troubles].concat()
    }
}

/// The time that a virtual machine's host has withheld from each of its cores.
#[derive(Default)]
struct Steal {
    sampled: Duration,
    by_core: Vec<Duration>,
    troubles: Vec<Trouble>,
}

impl Steal {
    fn sample(&mut self, now: Duration, host: Ipv4Addr) {
        if now < self.sampled + STEAL_EVERY {
            return;
        }
        let cores = procfs::KernelStats::current().map_or(Vec::new(), |it| it.cpu_time);
        let stolen = cores
            .iter()
            .map(|it| it.steal_duration().unwrap_or_default());
        let before = std::mem::replace(&mut self.by_core, stolen.collect());
        let growth = |(now, before): (&Duration, Duration)| now.saturating_sub(before);
        let most = self.by_core.iter().zip(before).map(growth).max();
        // A core is charged with its stall only when it runs again.
        if let Some(most) = most.filter(|most| *most > SLOW) {
            self.troubles.push(Trouble {
                from: host,
                to: host,
                began: self.sampled.saturating_sub(most),
                ended: now,
            });
        }
        self.sampled = now;
    }
}
