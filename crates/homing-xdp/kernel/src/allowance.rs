//! A limit on the packets with invalid IDs that are passed up to the socket path.
//!
//! That path needs a few, to learn an epoch that the fleet has lost with its disks. Each costs it
//! ten times what it costs here, so passing them all would turn a flood into a collapse.

use aya_ebpf::macros::map;
use aya_ebpf::maps::PerCpuArray;

/// In a window: about 1,900 a second, or a hundredth of a CPU.
const PACKETS: u32 = 256;

#[map]
static SPENT: PerCpuArray<Spent> = PerCpuArray::with_max_entries(1, 0);

#[repr(C)]
struct Spent {
    window: u32,
    packets: u32,
}

/// Whether this CPU may pass up another in `window`.
#[inline(always)]
pub fn take(window: u32) -> bool {
    let Some(spent) = SPENT.get_ptr_mut(0) else {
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
