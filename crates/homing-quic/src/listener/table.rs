//! Where a listener keeps its sessions: side by side, and found without following a pointer.
//!
//! It grows by chunks, each twice the last, so that growing never copies a session.

use std::mem::MaybeUninit;
use std::ops::{Index, IndexMut};

use crate::prefetch::prefetch;

const FIRST_CHUNK: usize = 4;

/// Is shown memory that sessions will fill, before it is first touched.
pub type PrepareMemory = fn(*const [MaybeUninit<u8>]);

pub(super) struct Table<T> {
    chunks: Vec<Vec<Option<T>>>,
    /// No key has been this high.
    end: usize,
    vacant: Vec<u32>,
    pub prepare: PrepareMemory,
}

impl<T> Table<T> {
    pub fn new() -> Self {
        Self {
            chunks: Vec::new(),
            end: 0,
            vacant: Vec::new(),
            prepare: |_| {},
        }
    }

    pub fn len(&self) -> usize {
        self.end - self.vacant.len()
    }

    /// Every key is below it.
    pub fn end(&self) -> usize {
        self.end
    }

    /// The key that `insert` will use.
    pub fn vacant_key(&self) -> usize {
        self.vacant.last().map_or(self.end, |&key| key as usize)
    }

    pub fn insert(&mut self, value: T) {
        let (chunk, offset) = locate(self.vacant_key());
        if self.vacant.pop().is_some() {
            return self.chunks[chunk][offset] = Some(value);
        }
        if chunk == self.chunks.len() {
            let mut places = Vec::with_capacity(FIRST_CHUNK << chunk);
            let memory = places.spare_capacity_mut();
            let (start, len) = (memory.as_ptr().cast(), size_of_val(memory));
            (self.prepare)(std::ptr::slice_from_raw_parts(start, len));
            self.chunks.push(places);
        }
        self.chunks[chunk].push(Some(value));
        self.end += 1;
    }

    /// Drops the value where it lies, so that no copy of its keys stays behind.
    pub fn remove(&mut self, key: usize) {
        if let Some(place @ Some(_)) = self.place_mut(key) {
            *place = None;
            self.vacant.push(key as u32);
        }
    }

    pub fn get(&self, key: usize) -> Option<&T> {
        self.place(key)?.as_ref()
    }

    pub fn get_mut(&mut self, key: usize) -> Option<&mut T> {
        self.place_mut(key)?.as_mut()
    }

    pub fn prefetch(&self, key: usize) {
        self.place(key).inspect(|&place| prefetch(place));
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        let places = self.chunks.iter().flatten().enumerate();
        places.filter_map(|(key, place)| Some((key, place.as_ref()?)))
    }

    #[cfg(test)]
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.chunks.iter_mut().flatten().flatten()
    }

    fn place(&self, key: usize) -> Option<&Option<T>> {
        let (chunk, offset) = locate(key);
        self.chunks.get(chunk)?.get(offset)
    }

    fn place_mut(&mut self, key: usize) -> Option<&mut Option<T>> {
        let (chunk, offset) = locate(key);
        self.chunks.get_mut(chunk)?.get_mut(offset)
    }
}

impl<T> Index<usize> for Table<T> {
    type Output = T;

    fn index(&self, key: usize) -> &T {
        self.get(key).expect("the key is in use")
    }
}

impl<T> IndexMut<usize> for Table<T> {
    fn index_mut(&mut self, key: usize) -> &mut T {
        self.get_mut(key).expect("the key is in use")
    }
}

/// A key's chunk, and its place there.
#[inline]
fn locate(key: usize) -> (usize, usize) {
    let chunk = (key / FIRST_CHUNK + 1).ilog2() as usize;
    (chunk, key + FIRST_CHUNK - (FIRST_CHUNK << chunk))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn agrees_with_a_map_reuses_places_and_moves_nothing() {
        let (mut table, mut model) = (Table::<u64>::new(), BTreeMap::new());
        let (mut rng, mut most) = (StdRng::seed_from_u64(0), 0);
        for value in 0..3000 {
            if rng.random_bool(0.5) {
                let key = table.vacant_key();
                table.insert(value);
                let address = std::ptr::from_ref(&table[key]);
                assert_eq!(model.insert(key, (value, address)), None);
            } else {
                let key = rng.random_range(0..2 * table.end() + 1);
                table.remove(key);
                model.remove(&key);
                assert_eq!(table.get(key), None);
            }
            most = most.max(model.len());
            assert_eq!((table.len(), table.end()), (model.len(), most));
            let found = table.iter();
            let found = found.map(|(key, value)| (key, (*value, std::ptr::from_ref(value))));
            assert!(found.eq(model.clone()));
        }
    }
}
