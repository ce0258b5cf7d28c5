//! The machine's cores, and confining threads to them.

use anyhow::Result;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

/// Those that this process may use, last first, since the first get more of the machine's chores.
pub fn allowed() -> Result<Vec<usize>> {
    let set = sched_getaffinity(Pid::this())?;
    let all = (0..CpuSet::count()).rev();
    Ok(all.filter(|core| set.is_set(*core) == Ok(true)).collect())
}

/// One more than the highest number that a core can have.
pub fn possible() -> Result<usize> {
    Ok(aya::util::nr_cpus().map_err(|(_, error)| error)?)
}

/// Confines a thread, or with 0 the caller, and whatever it then starts.
pub fn pin(thread: i32, cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|core| set.set(*core))?;
    Ok(sched_setaffinity(Pid::from_raw(thread), &set)?)
}

/// The set of just `core`, as sysfs takes it.
pub fn mask(core: usize) -> String {
    format!("{:x}{}", 1u32 << (core % 32), ",00000000".repeat(core / 32))
}
