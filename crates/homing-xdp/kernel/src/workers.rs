//! The workers that packets may be sent straight to, and the way to each.
//!
//! The routing table is asked once in each window about a worker, and its answer is kept in the
//! map of workers. A look-up in that map is a call, so each CPU keeps copies in a plain table.

use aya_ebpf::macros::map;
use aya_ebpf::maps::{HashMap, PerCpuArray};

use crate::frame::{Datagram, Frame, Link};
use crate::layout::{MAX_WORKERS, NextHop};
use crate::next_hop;

/// The table is in shelves because an entry of a per-CPU map holds at most 32 kB.
const SHELVES: u32 = 16;
const SHELF_LEN: u32 = 512;

#[map]
static WORKERS: HashMap<u64, NextHop> = HashMap::with_max_entries(MAX_WORKERS, 0);
#[map]
static COPIES: PerCpuArray<[Copied; SHELF_LEN as usize]> =
    PerCpuArray::with_max_entries(SHELVES, 0);

#[repr(C)]
struct Copied {
    worker: u64,
    /// That of the settings, which changes when a worker leaves the map.
    serial: u32,
    hop: NextHop,
}

pub enum Reach {
    Link(Link),
    NoNextHop,
}

/// How `datagram` gets to `worker`, if that is in the map.
#[inline(always)]
pub fn reach(
    frame: &Frame,
    worker: u64,
    datagram: &Datagram,
    window: u32,
    serial: u32,
) -> Option<Reach> {
    let len = datagram.len as u32;
    let serves = |hop: &NextHop| hop.window == window && hop.len >= len;
    let place = place(worker, SHELVES * SHELF_LEN);
    // SAFETY: the entry is this CPU's.
    let shelf = unsafe { &mut *COPIES.get_ptr_mut(place / SHELF_LEN)? };
    let copied = &mut shelf[(place % SHELF_LEN) as usize];
    if copied.worker != worker || copied.serial != serial || !serves(&copied.hop) {
        core::hint::cold_path();
        // SAFETY: the entry stays in memory until this program ends. A race with another CPU can at
        // worst send frames to a mix of an old Ethernet address and a new one, for one window.
        let hop = unsafe { &mut *WORKERS.get_ptr_mut(worker)? };
        if !serves(hop) {
            let Some(link) = next_hop::find(frame, datagram) else {
                return Some(Reach::NoNextHop);
            };
            *hop = NextHop { link, window, len };
        }
        *copied = Copied {
            worker,
            serial,
            hop: *hop,
        };
    }
    Some(Reach::Link(copied.hop.link))
}

/// Where `key` goes in a table of `len` entries, a power of two.
#[inline(always)]
pub fn place(key: u64, len: u32) -> u32 {
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - len.ilog2())) as u32
}
