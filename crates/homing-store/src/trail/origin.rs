//! What tells a store from a copy of it: the time at which a bucket's label was written, or at which
//! a folder's `v1/photos` was born. Copying changes both. A copy is filled in any order, so a step
//! that it holds says nothing of its photos.
//!
//! A trail's name begins with the origin of its store, so the origin travels with every step.

use std::time::SystemTime;

use crate::layout;

/// Begins the name of a trail. Those of release 0.2 are wholly random.
const PREFIX: &str = "b0c4e";
const DIGITS: usize = 7;
/// The greatest prime that fits in those digits.
const MODULUS: u64 = 0xfff_ffc7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Origin(pub u64);

impl Origin {
    pub fn at(time: SystemTime) -> Self {
        Self(super::step::micros(time) % MODULUS)
    }

    pub fn of_trail(name: &str) -> Option<Self> {
        let digits = name.strip_prefix(PREFIX)?.get(..DIGITS)?;
        let number = u64::from_str_radix(digits, 16).ok()?;
        (number < MODULUS).then_some(Self(number))
    }

    pub fn is_of_earlier_release(trail: &str) -> bool {
        !trail.starts_with(PREFIX)
    }

    pub fn fresh_trail(origin: Option<Self>) -> String {
        let start = format!("{PREFIX}{:0DIGITS$x}", origin.map_or(MODULUS, |it| it.0));
        format!("{start}{}", &layout::fresh_name()[start.len()..])
    }
}
