//! Counts the process's descriptors that peers hold, so that the node keeps a reserve.

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

static TAKEN: Mutex<usize> = Mutex::new(0);

/// Leave to keep one descriptor open for a peer.
#[derive(Debug)]
pub struct Descriptor(());

impl Descriptor {
    /// What a node keeps of a limit of `files`, for its admin port, its store and its ledger.
    pub fn reserve(files: usize) -> usize {
        256 + files / 8
    }

    /// Takes one for a socket, if `is_due` agrees when told how many are free.
    pub fn for_socket(is_due: impl FnOnce(usize) -> bool) -> Option<Self> {
        Self::take(Self::reserve, is_due)
    }

    /// The same for a photo. Photos may use half of the reserve, so sockets cannot shut them out.
    pub fn for_photo(is_due: impl FnOnce(usize) -> bool) -> Option<Self> {
        Self::take(|files| Self::reserve(files) / 2, is_due)
    }

    fn take(kept: fn(usize) -> usize, is_due: impl FnOnce(usize) -> bool) -> Option<Self> {
        let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        let mut taken = TAKEN.lock();
        is_due(files.saturating_sub(kept(files) + *taken)).then(|| {
            *taken += 1;
            Self(())
        })
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        *TAKEN.lock() -= 1;
    }
}

#[test]
fn a_descriptor_counts_from_its_taking_until_it_is_dropped() {
    let free = || {
        let mut free = 0;
        let refused = Descriptor::for_socket(|it| {
            free = it;
            false
        });
        assert!(refused.is_none());
        free
    };
    let before = free();
    let mut held = Vec::from_iter((0..5).flat_map(|_| {
        [
            Descriptor::for_socket(|_| true),
            Descriptor::for_photo(|_| true),
        ]
    }));
    assert_eq!((free(), *TAKEN.lock()), (before - 10, 10));
    held.truncate(1);
    assert_eq!((free(), *TAKEN.lock()), (before - 1, 1));
}
