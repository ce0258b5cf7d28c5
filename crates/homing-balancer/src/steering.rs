//! Keeps each packet on the core that received it.
//!
//! Left alone, the kernel picks a socket by a hash of the packet's addresses, so most packets are
//! received on one core and read on another.

use std::io;
use std::num::NonZeroUsize;

use homing_udp::Socket;
use rustix::net::sockopt::set_socket_incoming_cpu;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::Error;

/// A core for each thread: the first of those that the caller may run on.
pub(crate) fn choose_cores(threads: NonZeroUsize) -> Result<Vec<usize>, Error> {
    let allowed = sched_getaffinity(None).map_err(io::Error::from)?;
    let cores = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core));
    let cores: Vec<_> = cores.take(threads.get()).collect();
    if cores.len() < threads.get() {
        return Err(Error::TooFewCores {
            threads,
            cores: cores.len(),
        });
    }
    Ok(cores)
}

pub(crate) fn pin_this_thread(core: usize) -> io::Result<()> {
    let mut set = CpuSet::new();
    set.set(core);
    Ok(sched_setaffinity(None, &set)?)
}

/// Among the sockets on its address, this one gets what `core` receives. What a core without a
/// socket receives is still spread by the hash.
pub(crate) fn attract(socket: &Socket, core: usize) -> io::Result<()> {
    Ok(set_socket_incoming_cpu(socket, core as u32)?)
}
