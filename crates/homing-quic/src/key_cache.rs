//! The expanded forms of the few keys that a thread is using again and again.

use std::sync::atomic::{AtomicU64, Ordering};

use zeroize::Zeroizing;

pub(crate) const KEY_LEN: usize = 16;
/// Enough for the uploads of one batch of datagrams, and small enough to stay in the CPU's cache.
const PLACES: usize = 61;
const NO_KEY: u64 = 0;

pub(crate) trait Expanded {
    fn expand(bytes: &[u8; KEY_LEN]) -> Self;
}

pub(crate) struct RawKey {
    bytes: Zeroizing<[u8; KEY_LEN]>,
    /// Names it in a cache. Unlike the key, it may show in the timing of memory accesses.
    serial: u64,
}

impl RawKey {
    pub fn new(bytes: [u8; KEY_LEN]) -> Self {
        static SERIAL: AtomicU64 = AtomicU64::new(NO_KEY + 1);
        Self {
            bytes: Zeroizing::new(bytes),
            serial: SERIAL.fetch_add(1, Ordering::Relaxed),
        }
    }

    fn place(&self) -> usize {
        (self.serial % PLACES as u64) as usize
    }
}

pub(crate) struct Cache<T> {
    held: [u64; PLACES],
    /// The last key that each place lacked. Only its second miss lets a key in, so that quiet
    /// sessions neither pay for the copy nor push an upload's key out.
    missed: [u64; PLACES],
    keys: [Option<T>; PLACES],
}

impl<T: Expanded> Cache<T> {
    pub const EMPTY: Self = Self {
        held: [NO_KEY; _],
        missed: [NO_KEY; _],
        keys: [const { None }; _],
    };

    #[inline]
    pub fn with<R>(&mut self, key: &RawKey, act: impl FnOnce(&T) -> R) -> R {
        let place = key.place();
        if self.held[place] == key.serial
            && let Some(expanded) = &self.keys[place]
        {
            return act(expanded);
        }
        self.with_missing(key, act)
    }

    /// Apart, so that a hit does not pay for the stack that an expansion needs.
    #[inline(never)]
    fn with_missing<R>(&mut self, key: &RawKey, act: impl FnOnce(&T) -> R) -> R {
        let place = key.place();
        if std::mem::replace(&mut self.missed[place], key.serial) != key.serial {
            return act(&T::expand(&key.bytes));
        }
        self.held[place] = key.serial;
        act(self.keys[place].insert(T::expand(&key.bytes)))
    }

    /// Overwrites the key's expanded form, which dropping it would not.
    pub fn forget(&mut self, key: &RawKey) {
        let place = key.place();
        if self.held[place] == key.serial {
            (self.held[place], self.keys[place]) = (NO_KEY, Some(T::expand(&[0; _])));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Expanded for [u8; KEY_LEN] {
        fn expand(bytes: &Self) -> Self {
            *bytes
        }
    }

    #[test]
    fn a_key_is_held_from_its_second_use_until_it_is_forgotten() {
        let (mut cache, key) = (Cache::<[u8; KEY_LEN]>::EMPTY, RawKey::new([9; _]));
        for held in [false, true, true] {
            assert_eq!(cache.with(&key, |expanded| *expanded), [9; _]);
            assert_eq!(cache.keys.contains(&Some([9; _])), held);
        }
        cache.forget(&key);
        assert!(!cache.keys.contains(&Some([9; _])));
    }
}
