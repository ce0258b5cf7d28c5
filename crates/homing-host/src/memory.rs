//! Requests about the process's memory: huge pages for large tables, and returning free pages.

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

/// Gives the allocator's free pages back to the system. glibc by itself returns only those at the
/// top of a heap, where one live block holds down all beneath it.
pub fn return_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it touches only memory that is free, under the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}
