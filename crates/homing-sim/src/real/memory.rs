//! Memory for phones that is mapped before time 0, in huge pages.
//!
//! On a virtual machine the first touch of a page can stall a thread for milliseconds, and with small
//! pages most of a cold phone's cache misses also miss the TLB.

/// Large runs use 10 to 12 kB a phone. What is missing is allocated in the usual way.
const BYTES_A_PHONE: usize = 12_000;
/// Two fit in one of glibc's 64 MiB heaps.
const BLOCK: usize = 31 << 20;

/// Refuses a machine that would run out of memory in mid-run.
pub fn ensure_room_for(phones: usize) -> anyhow::Result<()> {
    use procfs::Current;
    let needed = (phones * BYTES_A_PHONE) as u64;
    let free = procfs::Meminfo::current()?.mem_available.unwrap_or(needed);
    let [needed_mb, free_mb] = [needed, free].map(|it| it / 1_000_000);
    anyhow::ensure!(
        needed <= free,
        "{phones} phones need {needed_mb} MB, and this machine has {free_mb}: add machines to --phones"
    );
    Ok(())
}

/// Stocks the calling thread's heap for this many phones. A few thousand need nothing.
pub fn reserve_for(phones: usize) {
    let count = phones * BYTES_A_PHONE / BLOCK;
    if count > 0 && keep_freed_memory() {
        drop((0..count).map(|_| mapped_block()).collect::<Vec<_>>());
    }
}

fn mapped_block() -> Vec<u8> {
    let mut block = Vec::with_capacity(BLOCK);
    homing_host::advise_huge_pages(block.spare_capacity_mut());
    block.resize(BLOCK, 1);
    std::hint::black_box(block)
}

/// Has the allocator take large blocks from its heaps, and never give a heap back.
#[cfg(target_env = "gnu")]
fn keep_freed_memory() -> bool {
    // SAFETY: these settings may be changed at any time.
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 32 << 20) == 1
            && libc::mallopt(libc::M_TOP_PAD, 64 << 20) == 1
    }
}

#[cfg(not(target_env = "gnu"))]
fn keep_freed_memory() -> bool {
    false
}
