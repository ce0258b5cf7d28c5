//! IDs that this CPU has opened lately, so that an upload's packets need no AES.

use core::net::{Ipv4Addr, SocketAddrV4};

use aya_ebpf::macros::map;
use aya_ebpf::maps::PerCpuArray;
use homing_route::MIN_SHORT_LEN;

use crate::frame::le64;
use crate::layout::worker_key;

const SHELVES: u32 = 4;
const SHELF_LEN: u32 = 1024;

#[map]
static OPENED: PerCpuArray<[Opened; SHELF_LEN as usize]> =
    PerCpuArray::with_max_entries(SHELVES, 0);

#[repr(C)]
pub struct Opened {
    block: [u64; 2],
    worker: u64,
    serial: u32,
    first: u32,
}

impl Opened {
    /// Where the ID in `start` would be.
    #[inline(always)]
    pub fn place(start: &[u8; MIN_SHORT_LEN]) -> Option<&'static mut Self> {
        let place = le64(start, 10) as u32 % (SHELVES * SHELF_LEN);
        // SAFETY: the entry is this CPU's.
        let shelf = unsafe { &mut *OPENED.get_ptr_mut(place / SHELF_LEN)? };
        Some(&mut shelf[(place % SHELF_LEN) as usize])
    }

    #[inline(always)]
    pub fn recall(&self, start: &[u8; MIN_SHORT_LEN], serial: u32) -> Option<SocketAddrV4> {
        let known = self.block[0] == le64(start, 2)
            && self.block[1] == le64(start, 10)
            && self.first == start[1].into()
            && self.serial == serial;
        let ip = Ipv4Addr::from_bits((self.worker >> 16) as u32);
        known.then(|| SocketAddrV4::new(ip, self.worker as u16))
    }

    #[inline(always)]
    pub fn keep(&mut self, start: &[u8; MIN_SHORT_LEN], serial: u32, worker: SocketAddrV4) {
        *self = Self {
            block: [le64(start, 2), le64(start, 10)],
            worker: worker_key(worker),
            serial,
            first: start[1].into(),
        };
    }
}
