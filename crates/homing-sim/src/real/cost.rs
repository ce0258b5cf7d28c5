//! What a machine's processes used, as the kernel counts it.

use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Range;
use std::time::Duration;

use procfs::CurrentSI;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::layout::Layout;
use crate::check::Node;

/// One machine's use. Cores are CPU seconds a second after ramp-up, kernel included.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub balancers: RoleUsage,
    pub backends: RoleUsage,
    pub simulator: RoleUsage,
    /// The share of all the machine's cores that was busy in its busiest second.
    pub peak_busy: f64,
    /// CPU seconds that a virtual machine was ready to use and its host withheld.
    pub stolen: f64,
    /// The most of them in one second, and when that second ended.
    pub peak_stolen: (f64, Duration),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RoleUsage {
    pub cores: f64,
    /// Resident memory at the peak, less that at time 0.
    pub bytes: u64,
    /// Datagrams dropped at full sockets, by processes that were still running at the end.
    pub dropped: u64,
}

/// Samples /proc through a run.
pub struct Meter {
    /// From the end of ramp-up to the end of the load.
    window: Range<Duration>,
    sampled: Option<Duration>,
    measured: Duration,
    ticks: FxHashMap<u32, u64>,
    /// Balancers, backends and the simulator.
    roles: [Spent; 3],
    /// The machine's ticks so far: busy, stolen and all.
    machine_ticks: [u64; 3],
    /// The figures of the whole machine.
    machine: Usage,
}

#[derive(Clone, Copy, Default)]
struct Spent {
    ticks: u64,
    first_pages: u64,
    most_pages: u64,
}

impl Meter {
    pub fn new(window: Range<Duration>) -> Self {
        Self {
            window,
            sampled: None,
            measured: Duration::ZERO,
            ticks: FxHashMap::default(),
            roles: Default::default(),
            machine_ticks: [0; 3],
            machine: Usage::default(),
        }
    }

    /// Call it at time 0, and about once a second after.
    pub fn sample(&mut self, now: Duration, nodes: &[(Node, u32)]) {
        let counted = self.sampled.filter(|last| self.window.contains(last));
        self.measured += counted.map_or(Duration::ZERO, |last| now - last);
        let roles = nodes
            .iter()
            .filter(|(node, _)| !matches!(node, Node::Bridge(_)))
            .map(|&(node, id)| (matches!(node, Node::Backend(_)).into(), id));
        let mut pages = [0; 3];
        for (role, id) in roles.chain([(2, std::process::id())]) {
            let stat = procfs::process::Process::new(id as i32).and_then(|process| process.stat());
            let Ok(stat) = stat else { continue };
            let ticks = stat.utime + stat.stime;
            let before = self.ticks.insert(id, ticks).unwrap_or(0);
            if counted.is_some() {
                self.roles[role].ticks += ticks.saturating_sub(before);
            }
            pages[role] += stat.rss;
        }
        for (spent, pages) in self.roles.iter_mut().zip(pages) {
            if self.sampled.is_none() {
                spent.first_pages = pages;
            }
            spent.most_pages = spent.most_pages.max(pages);
        }
        // The simulator takes most of its memory before time 0.
        self.roles[2].first_pages = 0;
        self.sample_machine(now);
        self.sampled = Some(now);
    }

    fn sample_machine(&mut self, now: Duration) {
        let Ok(procfs::KernelStats { total: cpu, .. }) = procfs::KernelStats::current() else {
            return;
        };
        let others = [cpu.irq, cpu.softirq, cpu.steal]
            .into_iter()
            .flatten()
            .sum::<u64>();
        let busy = cpu.user + cpu.nice + cpu.system + others;
        let all = busy + cpu.idle + cpu.iowait.unwrap_or(0);
        let ticks = [busy, cpu.steal.unwrap_or(0), all];
        let before = std::mem::replace(&mut self.machine_ticks, ticks);
        let [busy, stolen, all] = [0, 1, 2].map(|n| ticks[n].saturating_sub(before[n]) as f64);
        if self.sampled.is_some() && all > 0.0 {
            let (machine, stolen) = (
                &mut self.machine,
                stolen / procfs::ticks_per_second() as f64,
            );
            machine.peak_busy = machine.peak_busy.max(busy / all);
            machine.stolen += stolen;
            if stolen > machine.peak_stolen.0 {
                machine.peak_stolen = (stolen, now);
            }
        }
    }

    /// Call it while the nodes still run.
    pub fn finish(self, layout: &Layout, nodes: &[(Node, u32)]) -> Usage {
        let ticks_in_window = self.measured.as_secs_f64() * procfs::ticks_per_second() as f64;
        let [mut balancers, mut backends, simulator] = self.roles.map(|spent| RoleUsage {
            cores: spent.ticks as f64 / ticks_in_window.max(1.0),
            bytes: (spent.most_pages - spent.first_pages) * procfs::page_size(),
            dropped: 0,
        });
        let sockets = fs::read_to_string("/proc/net/udp").unwrap_or_default();
        for (address, drops) in sockets.lines().filter_map(socket_drops) {
            for &(node, _) in nodes {
                match node {
                    Node::Balancer(n)
                        if [layout.public(n), layout.tunnel(node)].contains(&address) =>
                    {
                        balancers.dropped += drops;
                    }
                    Node::Backend(_) if layout.tunnel(node) == address => backends.dropped += drops,
                    _ => {}
                }
            }
        }
        Usage {
            balancers,
            backends,
            simulator,
            ..self.machine
        }
    }
}

/// A line of /proc/net/udp, whose last column the procfs crate leaves out.
fn socket_drops(line: &str) -> Option<(SocketAddrV4, u64)> {
    let mut columns = line.split_whitespace();
    let (ip, port) = columns.nth(1)?.split_once(':')?;
    let ip = Ipv4Addr::from(u32::from_str_radix(ip, 16).ok()?.to_ne_bytes());
    let address = SocketAddrV4::new(ip, u16::from_str_radix(port, 16).ok()?);
    Some((address, columns.last()?.parse().ok()?))
}
