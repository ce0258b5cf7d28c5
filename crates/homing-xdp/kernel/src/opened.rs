//! The owners of the IDs that this CPU has opened lately. The kernel's AES is a dozen calls deep, and
//! would be half of the program's time.
//!
//! It is a cache of fixed size, and a miss costs only that AES. An entry is a worker's address,
//! masked by a secret hash of the ID. Under any other ID it unmasks to noise, which must pass the
//! checks that a decrypted ID must: 16 zero bits, and a worker within the range.

use core::net::{Ipv4Addr, SocketAddrV4};

use aya_ebpf::macros::map;
use aya_ebpf::maps::PerCpuArray;
use homing_route::{ID_LEN, decode};

use crate::frame::le32;
use crate::layout::{Settings, worker_key};

/// The table is in shelves because an entry of a per-CPU map holds at most 32 kB.
const WAYS: usize = 7;
const SHELF_LEN: u32 = 512;
const SHELVES: u32 = 64;

#[map]
static OPENED: PerCpuArray<[Set; SHELF_LEN as usize]> = PerCpuArray::with_max_entries(SHELVES, 0);

/// The entries that an ID may be among. It fills a cache line.
#[repr(C)]
pub struct Set {
    entries: [u64; WAYS],
    spare: u64,
}

impl Set {
    /// Starts bringing the set of `id` from memory. The caller should do other work meanwhile.
    #[inline(always)]
    pub fn fetch(id: &[u8; ID_LEN]) -> Option<&'static mut Self> {
        // The block is ciphertext, so it needs no hashing to spread over the sets.
        let place = le32(id, 1) % (SHELVES * SHELF_LEN);
        // SAFETY: the entry is this CPU's.
        let shelf = unsafe { &mut *OPENED.get_ptr_mut(place / SHELF_LEN)? };
        let set = &mut shelf[(place % SHELF_LEN) as usize];
        // BPF has no prefetch. A load would soon stall the processor, and a store does not.
        // SAFETY: it is a reference.
        unsafe { (&raw mut set.spare).write_volatile(0) };
        Some(set)
    }

    /// The worker that `id` names, if it is valid.
    #[inline(always)]
    pub fn owner(&mut self, id: &[u8; ID_LEN], settings: &Settings) -> Option<SocketAddrV4> {
        let (set, mask) = (&mut self.entries, mask(id, settings));
        let mut keys = set.iter().map(|entry| entry ^ mask);
        if let Some(key) = keys.find(|key| key >> 48 == 0) {
            let worker = SocketAddrV4::new(Ipv4Addr::from_bits((key >> 16) as u32), key as u16);
            if settings.range.contains(worker) {
                return Some(worker);
            }
        }
        core::hint::cold_path();
        let worker = decode(id, settings, &settings.range)?.id.owner.worker;
        // The oldest entry goes.
        for way in (1..WAYS).rev() {
            // SAFETY: it is a reference. A plain loop would become a call of `memmove`.
            set[way] = unsafe { (&raw const set[way - 1]).read_volatile() };
        }
        set[0] = worker_key(worker) ^ mask;
        Some(worker)
    }
}

/// A multilinear hash. Whichever two IDs are chosen, their masks differ at random in the top 49 bits.
#[inline(always)]
pub fn mask(id: &[u8; ID_LEN], settings: &Settings) -> u64 {
    let [offset, of_first, factors @ ..] = &settings.mask_key;
    let [first, block @ ..] = id;
    let pieces = block.as_chunks().0.iter().zip(factors);
    pieces.fold(
        offset.wrapping_add(of_first.wrapping_mul((*first).into())),
        |sum, (piece, factor)| {
            sum.wrapping_add(factor.wrapping_mul(u16::from_le_bytes(*piece).into()))
        },
    )
}
