//! Asking the CPU for memory ahead of its use.
//!
//! Most sessions are quiet for seconds, so a packet finds nothing of its session in any cache, and
//! waiting for memory, one pointer after another, costs more than the work itself.

const CACHE_LINE: usize = 64;
/// A longer value is one that is in heavy use, and so in the cache already.
const MOST_BYTES: usize = 3072;

/// Starts loading `value`, and does not wait for it.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Any address will do: nothing is read from it.
#[inline]
pub fn prefetch_bytes(start: *const u8, len: usize) {
    let skew = start.addr() % CACHE_LINE;
    if (1..=MOST_BYTES).contains(&len) {
        for offset in (0..skew + len).step_by(CACHE_LINE) {
            branches::prefetch_read_data::<_, 0>(start.wrapping_sub(skew).wrapping_add(offset));
        }
    }
}
