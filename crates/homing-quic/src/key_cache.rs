//! The expanded form of the key that a thread used last.
//!
//! That serves a run of packets. Fetching an older one from memory would take longer than
//! expanding it again.

use zeroize::Zeroizing;

pub(crate) const KEY_LEN: usize = 16;

pub(crate) trait Expanded {
    fn expand(bytes: &[u8; KEY_LEN]) -> Self;
}

#[derive(Clone)]
pub(crate) struct RawKey(Zeroizing<[u8; KEY_LEN]>);

impl RawKey {
    pub fn new(bytes: [u8; KEY_LEN]) -> Self {
        Self(Zeroizing::new(bytes))
    }
}

pub(crate) struct Cache<T>(Option<([u8; KEY_LEN], T)>);

impl<T: Expanded> Cache<T> {
    pub const EMPTY: Self = Self(None);

    #[inline]
    pub fn get(&mut self, key: &RawKey) -> &T {
        if !self.holds(key) {
            self.fill(&key.0);
        }
        &self.0.as_ref().expect("it has been filled").1
    }

    /// Overwrites the key's expanded form, which dropping it would not.
    pub fn forget(&mut self, key: &RawKey) {
        if self.holds(key) {
            self.fill(&[0; _]);
        }
    }

    /// It compares them as one number, so its time does not show where they differ.
    #[inline]
    fn holds(&self, key: &RawKey) -> bool {
        let wanted = u128::from_ne_bytes(*key.0);
        (self.0.as_ref()).is_some_and(|(held, _)| u128::from_ne_bytes(*held) == wanted)
    }

    /// Apart, so that a hit does not pay for the stack that an expansion needs.
    #[inline(never)]
    fn fill(&mut self, bytes: &[u8; KEY_LEN]) {
        self.0 = Some((*bytes, T::expand(bytes)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Expanded for [u8; KEY_LEN] {
        fn expand(bytes: &Self) -> Self {
            bytes.map(|it| !it)
        }
    }

    #[test]
    fn the_last_key_is_held_until_it_is_forgotten() {
        let mut cache = Cache::<[u8; KEY_LEN]>::EMPTY;
        let keys = [8, 9].map(|it| RawKey::new([it; _]));
        for index in [0, 0, 1, 0, 1] {
            assert_eq!(cache.get(&keys[index]), &[!(8 + index as u8); _]);
        }
        cache.forget(&keys[0]);
        assert_eq!(cache.0, Some(([9; _], [!9; _])));
        cache.forget(&keys[1]);
        assert_eq!(cache.0, Some(([0; _], [!0; _])));
    }
}
