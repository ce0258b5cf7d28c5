//! Notes each second where a machine's time went, as its kernel counts it.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Duration;

use procfs::process::{Process, Task};
use procfs::{CpuTime, CurrentSI};
use rustc_hash::FxHashMap;

use super::clock::Clock;
use crate::report::{Sample, Spent};

/// A program that ran for less in a second is left out of that sample.
const NEGLIGIBLE_S: f32 = 0.002;

/// The kernel's totals at one time. What cannot be read is left out.
#[derive(Default)]
struct Totals {
    cpu_ticks: BTreeMap<&'static str, u64>,
    counts: BTreeMap<String, u64>,
    threads: FxHashMap<i32, Thread>,
}

#[derive(Default)]
struct Thread {
    program: String,
    ran_ns: u64,
    queued_ns: u64,
    system_ticks: u64,
}

/// Samples from time 0 until the run stops.
pub fn run(clock: &Clock) -> Vec<Sample> {
    clock.sleep_until(Duration::ZERO);
    let (mut samples, mut before) = (Vec::new(), Totals::read());
    while clock.sleep_until(Duration::from_secs(clock.now().as_secs() + 1)) {
        let (at, now) = (clock.now(), Totals::read());
        samples.push(now.since(&before, at));
        before = now;
    }
    samples
}

/// The least time that this thread needs to sort some numbers, which tells a slow machine from a busy one.
pub fn trial() -> Duration {
    let once = |_| {
        let scatter = |it: u64| it.wrapping_mul(it | 0x9e37_79b9_7f4a_7c15).rotate_left(23);
        let mut numbers: Vec<u64> = (0..500_000).map(scatter).collect();
        let began = std::time::Instant::now();
        black_box(&mut numbers).sort_unstable();
        began.elapsed()
    };
    (0..5).map(once).min().unwrap_or_default()
}

impl Totals {
    fn read() -> Self {
        let mut totals = Self::default();
        if let Ok(stats) = procfs::KernelStats::current() {
            totals.cpu_ticks = ticks(&stats.total).into();
        }
        let mut count = |name, more| *totals.counts.entry(name).or_default() += more;
        let cards = procfs::net::dev_status().unwrap_or_default();
        for (name, card) in cards.iter().filter(|it| it.0 != "lo") {
            let names = [
                ("packets_in", card.recv_packets),
                ("packets_out", card.sent_packets),
                ("bytes_in", card.recv_bytes),
                ("bytes_out", card.sent_bytes),
                ("dropped", card.recv_drop + card.sent_drop),
            ];
            for (what, more) in names {
                count(format!("{name} {what}"), more);
            }
        }
        if let Ok(snmp) = procfs::net::snmp() {
            count("sockets dropped".into(), snmp.udp_rcvbuf_errors);
        }
        for disk in procfs::diskstats().unwrap_or_default() {
            count("disks busy_ms".into(), disk.time_in_progress);
        }
        for process in procfs::process::all_processes()
            .into_iter()
            .flatten()
            .flatten()
        {
            let program = program_of(&process);
            for task in process.tasks().into_iter().flatten().flatten() {
                let thread = Thread::read(&task, program.as_deref());
                totals.threads.extend(thread.map(|it| (task.tid, it)));
            }
        }
        totals
    }

    fn since(&self, before: &Self, at: Duration) -> Sample {
        let seconds = |ticks: u64| ticks as f32 / procfs::ticks_per_second() as f32;
        let mut programs = BTreeMap::<String, Spent>::new();
        let unborn = Thread::default();
        for (id, now) in &self.threads {
            let before = before.threads.get(id).unwrap_or(&unborn);
            let ran = now.ran_ns.saturating_sub(before.ran_ns) as f32 / 1e9;
            let spent = programs.entry(now.program.clone()).or_default();
            spent.ran_s += ran;
            spent.system_s += seconds(now.system_ticks.saturating_sub(before.system_ticks));
            spent.queued_s += now.queued_ns.saturating_sub(before.queued_ns) as f32 / 1e9;
            spent.busiest_thread_s = spent.busiest_thread_s.max(ran);
        }
        programs.retain(|_, it| it.ran_s >= NEGLIGIBLE_S);
        let cpu = growth(&self.cpu_ticks, &before.cpu_ticks);
        Sample {
            at_s: at.as_secs_f32(),
            cpu_s: cpu.map(|(name, it)| (name, seconds(it))).collect(),
            programs,
            counts: (growth(&self.counts, &before.counts).filter(|it| it.1 > 0)).collect(),
        }
    }
}

impl Thread {
    fn read(task: &Task, program: Option<&str>) -> Option<Self> {
        let (stat, schedule) = (task.stat().ok()?, task.schedstat().ok()?);
        Some(Self {
            program: program.map_or_else(|| format!("simulator: {}", stat.comm), str::to_owned),
            ran_ns: schedule.sum_exec_runtime,
            queued_ns: schedule.run_delay,
            system_ticks: stat.stime,
        })
    }
}

/// A node goes by its role, and the kernel's threads by their kind. `None` is the simulator itself.
fn program_of(process: &Process) -> Option<String> {
    let own = std::process::id() as i32;
    let name = match process.stat() {
        _ if process.pid == own => return None,
        Ok(stat) if stat.ppid == own => process.cmdline().ok().and_then(|it| it.into_iter().nth(1)),
        Ok(stat) => stat.comm.split('/').next().map(|it| format!("other: {it}")),
        Err(_) => None,
    };
    Some(name.unwrap_or_default())
}

fn ticks(cpu: &CpuTime) -> [(&'static str, u64); 6] {
    [
        ("user", cpu.user + cpu.nice),
        ("system", cpu.system),
        (
            "interrupts",
            cpu.irq.unwrap_or(0) + cpu.softirq.unwrap_or(0),
        ),
        ("disk_wait", cpu.iowait.unwrap_or(0)),
        ("stolen", cpu.steal.unwrap_or(0)),
        ("idle", cpu.idle),
    ]
}

fn growth<'a, K: Ord + ToString>(
    now: &'a BTreeMap<K, u64>,
    before: &'a BTreeMap<K, u64>,
) -> impl Iterator<Item = (String, u64)> + 'a {
    let grown = |(name, total): (&K, &u64)| {
        let before = before.get(name).unwrap_or(total);
        (name.to_string(), total.saturating_sub(*before))
    };
    now.iter().map(grown)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_threads_work_is_put_down_to_its_name() {
        let work = || {
            let before = Totals::read();
            trial();
            Totals::read().since(&before, Duration::ZERO)
        };
        let thread = std::thread::Builder::new().name("sorter".into());
        let sample = thread.spawn(work).unwrap().join().unwrap();
        let spent = sample.programs["simulator: sorter"];
        assert!(spent.ran_s >= NEGLIGIBLE_S && spent.busiest_thread_s == spent.ran_s);
        assert!(sample.cpu_s.values().sum::<f32>() > 0.0);
    }
}
