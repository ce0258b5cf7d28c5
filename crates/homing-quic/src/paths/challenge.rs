//! Path challenges that need no state (RFC 9000 §8.2).
//!
//! The data is a purpose bit, 15 bits of time, 47 bits of a keyed hash over the purpose, the
//! whole time and the path, and a bit that says that the fleet is full. So an answer expires, times
//! its own round trip, and names its path, and no number of forged addresses can crowd a real one out.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use siphasher::sip::SipHasher24;

use crate::Time;

/// The unit of a challenge's time, in microseconds.
const TICK: u64 = 256;
/// `verify` gives a time that is early by less than this.
pub(super) const PRECISION: Duration = Duration::from_micros(TICK);
const TICK_MASK: u64 = 0x7fff;
const HASH_BITS: u32 = 48;
/// A new address may be sent only probes (P7), so this bit is how it hears of the server's load.
pub(crate) const FLEET_IS_FULL: u64 = 1;
/// The same bit in a client's challenge says that it tests the path's width, and asks for no IDs.
pub(super) const WANTS_NO_IDS: u64 = FLEET_IS_FULL;
const LIFETIME: Duration = Duration::from_secs(6);

/// Why a challenge was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Purpose {
    /// To let a session use the path.
    Move = 0,
    /// To learn whether a path works. A server checks the path in use (RFC 9000 §9.3.3), and the
    /// answer never validates an address that has been left meanwhile. A client checks further
    /// ports, and gets one answer with no copies or repeats.
    Check = 1,
}

impl Purpose {
    /// Meaningful only for a challenge from Homing.
    pub fn of(data: u64) -> Self {
        if data >> 63 == 0 {
            Self::Move
        } else {
            Self::Check
        }
    }
}

/// A session's secret for unpredictable numbers.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SessionKey(pub [u8; 16]);

impl SessionKey {
    pub fn hash(&self, input: impl Hash) -> u64 {
        let mut hasher = SipHasher24::new_with_key(&self.0);
        input.hash(&mut hasher);
        hasher.finish()
    }

    pub fn challenge(&self, now: Time, purpose: Purpose, path: impl Hash) -> u64 {
        let tick = now.as_micros() / TICK;
        let hash = self.hash((purpose, tick, path)) >> (64 - HASH_BITS);
        (purpose as u64) << 63 | (tick & TICK_MASK) << HASH_BITS | hash & !FLEET_IS_FULL
    }

    /// When the challenge was sent, if `data` answers a live one to this path.
    pub fn verify(&self, now: Time, data: u64, path: impl Hash) -> Option<Time> {
        let tick = now.as_micros() / TICK;
        let age = tick.wrapping_sub(data >> HASH_BITS) & TICK_MASK;
        let sent = Time::from_micros(tick.checked_sub(age)? * TICK);
        (now - sent <= LIFETIME
            && self.challenge(sent, Purpose::of(data), path) == data & !FLEET_IS_FULL)
            .then_some(sent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_counts_only_for_its_own_path_and_only_for_a_while() {
        let key = SessionKey([7; 16]);
        let sent = Time::from_micros(1000 * TICK);
        let data = key.challenge(sent, Purpose::Move, 1);
        assert_eq!(key.verify(sent.after(700_000), data, 1), Some(sent));
        assert_eq!(key.verify(sent.after(700_000), data, 2), None);
        assert_eq!(SessionKey([8; 16]).verify(sent, data, 1), None);
        assert_eq!(key.verify(sent.after(TICK) + LIFETIME, data, 1), None);
        assert_eq!(
            key.verify(sent.after((TICK_MASK + 1) * TICK), data, 1),
            None
        );
        assert!((1..64).all(|bit| key.verify(sent, data ^ 1 << bit, 1).is_none()));
    }
}
