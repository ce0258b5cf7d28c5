//! Limits on packets that the socket path would like to see, but can do without.
//!
//! Each costs it ten times what it costs here, so passing them all would turn an overload into a collapse.

use aya_ebpf::macros::map;
use aya_ebpf::maps::PerCpuArray;

/// Of each sort, in a window: about 1,900 a second, or a hundredth of a CPU.
const PACKETS: u32 = 256;

#[map]
static SPENT: PerCpuArray<Spent> = PerCpuArray::with_max_entries(2, 0);

#[repr(C)]
struct Spent {
    window: u32,
    packets: u32,
}

#[derive(Clone, Copy)]
pub enum Allowance {
    /// The socket path remembers these, to reset their phones if the worker proves dead.
    OverdueWorker,
    /// It holds these, in case it is this balancer's keys that are behind.
    InvalidId,
}

impl Allowance {
    /// Whether this CPU may pass up another such packet in `window`.
    #[inline(always)]
    pub fn take(self, window: u32) -> bool {
        let Some(spent) = SPENT.get_ptr_mut(self as u32) else {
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
}
