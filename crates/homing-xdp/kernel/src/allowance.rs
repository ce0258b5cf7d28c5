//! A limit on the packets with invalid IDs that are passed up to the socket path.
//!
//! That path needs a few, to learn an epoch that the fleet has lost with its disks. Each costs it
//! ten times what it costs here, so passing them all would turn a flood into a collapse.
//!
//! Junk can use that up just ahead of each of a phone's packets. So there is as much again for IDs
//! that come back after they were turned away, as a phone's does.

use aya_ebpf::macros::map;
use aya_ebpf::maps::{Array, PerCpuArray};

/// In a window: about 1,900 a second, or a hundredth of a CPU.
const PACKETS: u32 = 256;
/// An ID that is forgotten only counts as new again.
const REMEMBERED: u32 = 1 << 16;
/// The windows for which an ID that has had a second chance leaves them to others.
const REST: u32 = 16;

/// For any packet, and for second chances.
#[map]
static SPENT: PerCpuArray<Spent> = PerCpuArray::with_max_entries(2, 0);
#[map]
static TURNED_AWAY: Array<TurnedAway> = Array::with_max_entries(REMEMBERED, 0);

#[repr(C)]
struct Spent {
    window: u32,
    packets: u32,
}

#[repr(C)]
struct TurnedAway {
    tag: u32,
    /// It has a second chance after this window.
    until: u32,
}

/// Whether this CPU may pass up another in `window`.
#[inline(always)]
pub fn take(window: u32) -> bool {
    take_from(0, window)
}

/// Whether to pass up a packet for which `take` had no room. `hash` is a keyed one of its ID.
#[inline(always)]
pub fn take_again(window: u32, hash: u64) -> bool {
    let Some(known) = TURNED_AWAY.get_ptr_mut((hash >> 48) as u32 % REMEMBERED) else {
        return false;
    };
    // SAFETY: the entry is never freed, and a race with another CPU can only give or cost one chance.
    let (known, tag) = (unsafe { &mut *known }, (hash >> 16) as u32);
    if known.tag != tag {
        *known = TurnedAway { tag, until: window };
    }
    let has_chance = window > known.until && take_from(1, window);
    if has_chance {
        known.until = window + REST;
    }
    has_chance
}

#[inline(always)]
fn take_from(allowance: u32, window: u32) -> bool {
    let Some(spent) = SPENT.get_ptr_mut(allowance) else {
        return false;
    };
    // SAFETY: the entry is this CPU's.
    let spent = unsafe { &mut *spent };
    if spent.window != window {
        (spent.window, spent.packets) = (window, 0);
    }
    spent.packets += 1;
    spent.packets <= PACKETS
}
