//! Huge pages, for tables that are read at random and are too large for the TLB.

use std::mem::MaybeUninit;

const PAGE: usize = 4 << 10;
const HUGE_PAGE: usize = 2 << 20;

/// Asks for huge pages wherever one fits in `memory`. Call it before the first touch.
pub fn advise_huge_pages(memory: *const [MaybeUninit<u8>]) {
    let start = memory.cast_mut().map_addr(|at| at / PAGE * PAGE);
    let len = memory.len() + memory.addr() % PAGE;
    if len >= HUGE_PAGE {
        // SAFETY: this advice changes no memory's contents, and its failure changes nothing.
        unsafe { libc::madvise(start.cast(), len, libc::MADV_HUGEPAGE) };
    }
}
