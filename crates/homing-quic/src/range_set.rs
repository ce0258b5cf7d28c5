//! A set of integers, kept as sorted ranges that neither touch nor overlap.

use std::ops::{Deref, Range};

use smallvec::SmallVec;

#[derive(Clone, Debug, Default)]
pub(crate) struct RangeSet(SmallVec<[Range<u64>; 1]>);

impl RangeSet {
    pub fn insert(&mut self, new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        if let Some(last) = self.0.last_mut().filter(|last| last.end == new.start) {
            last.end = new.end;
            return;
        }
        let first = self.0.partition_point(|range| range.end < new.start);
        let after = self.0.partition_point(|range| range.start <= new.end);
        if first == after {
            self.0.insert(first, new);
        } else {
            self.0[first] = new.start.min(self.0[first].start)..new.end.max(self.0[after - 1].end);
            self.0.drain(first + 1..after);
        }
    }

    pub fn remove(&mut self, gone: Range<u64>) {
        let first = self.0.partition_point(|range| range.end <= gone.start);
        let after = self.0.partition_point(|range| range.start < gone.end);
        if first < after {
            let rest = [
                self.0[first].start..gone.start,
                gone.end..self.0[after - 1].end,
            ];
            self.0.drain(first..after);
            rest.into_iter().for_each(|range| self.insert(range));
        }
    }

    #[cfg(feature = "server")]
    pub fn allocated(&self) -> usize {
        crate::heap::spilled(&self.0)
    }

    pub fn contains(&self, value: u64) -> bool {
        self.0
            .iter()
            .rev()
            .find(|range| range.start <= value)
            .is_some_and(|r| value < r.end)
    }

    /// Removes and returns up to `limit` of the lowest values, all consecutive.
    pub fn take_lowest(&mut self, limit: u64) -> Option<Range<u64>> {
        let first = self.0.first_mut()?;
        let taken = first.start..first.end.min(first.start.saturating_add(limit));
        first.start = taken.end;
        if first.is_empty() {
            self.0.remove(0);
            if self.0.len() <= 1 {
                self.0.shrink_to_fit();
            }
        }
        Some(taken)
    }

    /// Removes the ranges that continue a run ending at `end`, and returns its new end.
    pub fn extend_run(&mut self, mut end: u64) -> u64 {
        while self.0.first().is_some_and(|first| first.start <= end) {
            end = self
                .take_lowest(u64::MAX)
                .map_or(end, |taken| end.max(taken.end));
        }
        end
    }
}

impl Deref for RangeSet {
    type Target = [Range<u64>];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

/// A [`RangeSet`] that is nearly always empty, and then takes one word.
#[derive(Debug, Default)]
pub(crate) struct RareRanges(Option<Box<RangeSet>>);

impl RareRanges {
    pub fn insert(&mut self, new: Range<u64>) {
        if !new.is_empty() {
            self.0.get_or_insert_default().insert(new);
        }
    }

    pub fn remove(&mut self, gone: Range<u64>) {
        self.shrink(|set| set.remove(gone));
    }

    pub fn take_lowest(&mut self, limit: u64) -> Option<Range<u64>> {
        self.shrink(|set| set.take_lowest(limit))?
    }

    pub fn extend_run(&mut self, end: u64) -> u64 {
        self.shrink(|set| set.extend_run(end)).unwrap_or(end)
    }

    #[cfg(feature = "server")]
    #[inline]
    pub fn allocated(&self) -> usize {
        (self.0.as_ref()).map_or(0, |set| size_of::<RangeSet>() + set.allocated())
    }

    #[inline]
    fn shrink<R>(&mut self, remove: impl FnOnce(&mut RangeSet) -> R) -> Option<R> {
        let removed = remove(self.0.as_mut()?);
        self.0.take_if(|set| set.is_empty());
        Some(removed)
    }
}

impl Deref for RareRanges {
    type Target = [Range<u64>];

    #[inline]
    fn deref(&self) -> &Self::Target {
        self.0.as_ref().map_or(&[], |set| set)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn agrees_with_a_plain_set() {
        for seed in 0..200 {
            let mut rng = StdRng::seed_from_u64(seed);
            let (mut set, mut model) = (RangeSet::default(), BTreeSet::new());
            for _ in 0..60 {
                let (start, len) = (rng.random_range(0..100), rng.random_range(0..6));
                if rng.random_bool(0.8) {
                    set.insert(start..start + len);
                    model.extend(start..start + len);
                } else if rng.random_bool(0.5) {
                    set.remove(start..start + 2 * len);
                    model.retain(|value| !(start..start + 2 * len).contains(value));
                } else {
                    for value in set.take_lowest(len).into_iter().flatten() {
                        assert_eq!(model.pop_first(), Some(value), "seed {seed}");
                    }
                }
                assert!(
                    set.windows(2).all(|pair| pair[0].end < pair[1].start),
                    "seed {seed}"
                );
                assert!((0..110).all(|value| set.contains(value) == model.contains(&value)));
            }
        }
    }
}
