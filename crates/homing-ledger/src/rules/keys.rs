//! The ending of a fresh key, which says when it was made. Unlike a file's time, that outlasts copying.
//!
//! It is 24 hex digits. From the top, they hold the bits 1000, 24 bits of the ledger's age, 36 of its clock, and 32 that
//! tell keys of one moment apart. The first release with a ledger, and an age that needs more bits, have
//! 32 bits of age and no clock.

use std::ops::RangeInclusive;

const DATED: u128 = 0b1000;
pub(super) const TICK_US: u64 = 62_500;
const TICKS: u64 = 1 << 36;
const AGES: u64 = 1 << 24;

/// Ends a key that is made at this time, while its driver's part has this [`Head::age`](crate::Head::age).
pub fn key_ending(age: u64, at_us: u64, unique: u64) -> String {
    let tick = at_us.div_ceil(TICK_US);
    match age < AGES && tick < TICKS {
        true => format!(".{DATED:x}{age:06x}{tick:09x}{:08x}", unique as u32),
        false => format!(".{age:08x}{unique:016x}"),
    }
}

/// The sixteenth of a second in which a key was made.
pub fn key_times_us(key: &str) -> Option<RangeInclusive<u64>> {
    let ending = ending(key).filter(|it| it >> 92 == DATED)?;
    let latest = (ending >> 32) as u64 % TICKS * TICK_US;
    Some(latest.saturating_sub(TICK_US - 1)..=latest)
}

pub(super) fn age_of(key: &str) -> Option<u64> {
    ending(key).map(|it| match it >> 92 {
        DATED => (it >> 68) as u64 % AGES,
        _ => (it >> 64) as u64,
    })
}

fn ending(key: &str) -> Option<u128> {
    let (_, ending) = key.rsplit_once('.').filter(|it| it.1.len() == 24)?;
    u128::from_str_radix(ending, 16).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ending_gives_back_its_age_and_any_time() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let (age, at_us) = (random.u64(..2 * AGES), random.u64(..1 << 51));
            let key = key_ending(age, at_us, random.u64(..));
            assert_eq!(age_of(&key), Some(age));
            let is_near =
                key_times_us(&key).map(|it| it.contains(&at_us) && it.end() - it.start() < TICK_US);
            assert_eq!(is_near, (age < AGES).then_some(true));
            let released = format!(".{age:08x}{:016x}", random.u64(..));
            assert_eq!(
                (age_of(&released), key_times_us(&released)),
                (Some(age), None)
            );
        }
    }
}
