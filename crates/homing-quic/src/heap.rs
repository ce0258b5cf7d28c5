//! What containers have taken from the allocator.

use smallvec::{Array, SmallVec};

/// Nothing, while the items lie in the vector itself.
#[inline]
pub(crate) fn spilled<A: Array>(items: &SmallVec<A>) -> usize {
    usize::from(items.spilled()) * items.capacity() * size_of::<A::Item>()
}
