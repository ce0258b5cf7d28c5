//! Buffers that streams have finished with, for the next message on this thread.
//!
//! An idle stream holds no buffer, so each message needs one. The last one given back is still in
//! the CPU's cache, while the allocator would search memory that is not, or map fresh pages.

use std::cell::RefCell;

pub(crate) const BULK: usize = 16 << 10;
const SMALL: usize = 1280;
pub(crate) const LARGEST_BULK: usize = 128 << 10;
const LARGEST_WINDOW: usize = 4 << 20;
/// How many of each size a thread keeps: at most 9 MB in all.
const MOST: [usize; 3] = [512, 32, 1];

#[derive(Clone, Copy)]
pub(crate) enum Size {
    Small,
    Bulk,
    /// For a writer, whose data in flight may fill a whole window. What a peer sends never gets
    /// one, or a few bytes on each stream could hold megabytes.
    Window,
}

thread_local! {
    static SPARE: RefCell<[Vec<Vec<u8>>; 3]> = const { RefCell::new([const { Vec::new() }; 3]) };
}

/// An empty buffer. It grows as any other does.
pub(crate) fn take(size: Size) -> Vec<u8> {
    let spare = SPARE.with_borrow_mut(|spare| spare[size as usize].pop());
    spare.unwrap_or_else(|| match size {
        Size::Small => Vec::with_capacity(SMALL),
        Size::Bulk => Vec::with_capacity(BULK),
        Size::Window => take(Size::Bulk),
    })
}

pub(crate) fn give(mut buffer: Vec<u8>) {
    let size = match buffer.capacity() {
        SMALL => Size::Small,
        BULK..=LARGEST_BULK => Size::Bulk,
        other if (BULK..=LARGEST_WINDOW).contains(&other) => Size::Window,
        _ => return,
    } as usize;
    buffer.clear();
    SPARE.with_borrow_mut(|spare| {
        if spare[size].len() < MOST[size] {
            spare[size].push(buffer);
        }
    });
}
