//! Where a hub keeps the application's side of each session.

use homing_quic::prefetch::prefetch;
use rustc_hash::FxHashMap;

pub(crate) enum Entries<T> {
    /// A listener reuses its keys, so they can be places, whose addresses need no search.
    Dense(Vec<Option<T>>),
    /// A dialer's keys rise for ever.
    Sparse(FxHashMap<u32, T>),
}

impl<T> Entries<T> {
    pub fn new(reuses_keys: bool) -> Self {
        match reuses_keys {
            true => Self::Dense(Vec::new()),
            false => Self::Sparse(FxHashMap::default()),
        }
    }

    pub fn insert(&mut self, key: u32, entry: T) {
        match self {
            Self::Dense(places) => {
                places.resize_with(places.len().max(key as usize + 1), || None);
                places[key as usize] = Some(entry);
            }
            Self::Sparse(map) => _ = map.insert(key, entry),
        }
    }

    pub fn remove(&mut self, key: u32) -> Option<T> {
        match self {
            Self::Dense(places) => places.get_mut(key as usize)?.take(),
            Self::Sparse(map) => map.remove(&key),
        }
    }

    #[inline]
    pub fn get_mut(&mut self, key: u32) -> Option<&mut T> {
        match self {
            Self::Dense(places) => places.get_mut(key as usize)?.as_mut(),
            Self::Sparse(map) => map.get_mut(&key),
        }
    }

    #[cfg_attr(not(feature = "client"), expect(dead_code))]
    pub fn is_empty(&self) -> bool {
        match self {
            Self::Dense(places) => places.iter().all(Option::is_none),
            Self::Sparse(map) => map.is_empty(),
        }
    }

    /// Starts loading an entry into the CPU's cache.
    #[cfg_attr(not(feature = "server"), expect(dead_code))]
    pub fn prefetch(&self, key: u32) {
        if let Self::Dense(places) = self {
            places.get(key as usize).inspect(|&place| prefetch(place));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_forms_hold_the_same() {
        let mut rng = fastrand::Rng::with_seed(0);
        let mut forms = [true, false].map(Entries::new);
        for value in 0..2000 {
            let (changed, read) = (rng.u32(..6), rng.u32(..8));
            let is_insert = rng.u8(..3) == 0;
            let [dense, sparse] = forms.each_mut().map(|entries| {
                let removed = entries.remove(changed);
                if is_insert {
                    entries.insert(changed, value);
                }
                (removed, entries.get_mut(read).copied(), entries.is_empty())
            });
            assert_eq!(dense, sparse);
        }
    }
}
