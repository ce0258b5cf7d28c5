//! Tells the balancer which workers' replies have come by, since a reply is a sign of life.

use aya_ebpf::macros::map;
use aya_ebpf::maps::{Array, Queue};
use homing_route::Endpoint;

use crate::layout::{MAX_SIGHTINGS, Sighting};
use crate::workers::place;

#[map]
static SIGHTINGS: Queue<Sighting> = Queue::with_max_entries(MAX_SIGHTINGS, 0);

/// The last window in which a worker was reported. Workers that share a place take turns by chance.
#[map]
static REPORTED: Array<u32> = Array::with_max_entries(MAX_SIGHTINGS, 0);

/// An authentic reply came from `worker`.
#[inline(always)]
pub fn note(worker: &Endpoint, window: u32) -> Option<()> {
    let key = worker.ip[1] ^ u64::from(worker.port);
    let reported = REPORTED.get_ptr_mut(place(key.rotate_left(32), MAX_SIGHTINGS))?;
    // SAFETY: the entry is never freed. A race with another CPU only reports a worker twice.
    unsafe {
        if reported.read_volatile() != window {
            core::hint::cold_path();
            reported.write_volatile(window);
            let [low, high] = worker.ip;
            // A full queue leaves the worker to its heartbeats.
            SIGHTINGS.push([low, high, worker.port.into()], 0).ok()?;
        }
    }
    Some(())
}
