//! A table of fixed size, by a hash of a phone's address: the balancer that the phone last came by, and
//! whether it has lately had a session. Phones may share a place, so all of it is a guess.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::Duration;

use homing_quic::Time;
use rustc_hash::FxBuildHasher;

/// That counts some 500,000 phones to within a few percent.
const PLACES: usize = 1 << 16;
const STEP: Duration = Duration::from_secs(1);
/// A phone counts for so many steps after its last datagram. Browsers send at least every 15 s.
const STEPS: u8 = 20;

pub(super) struct Callers {
    places: Box<[Place]>,
    /// How many places have steps left.
    taken: u32,
    next_step: Time,
}

#[derive(Clone, Copy, Default)]
struct Place {
    link: u16,
    steps_left: u8,
}

impl Callers {
    pub fn new() -> Self {
        Self {
            places: vec![Place::default(); PLACES].into(),
            taken: 0,
            next_step: Time::ZERO,
        }
    }

    #[inline]
    pub fn note_way(&mut self, client: SocketAddr, link: u16) {
        self.places[place_of(client)].link = link;
    }

    #[inline]
    pub fn note_session(&mut self, client: SocketAddr, link: u16) {
        let steps_left = STEPS;
        let before = std::mem::replace(
            &mut self.places[place_of(client)],
            Place { link, steps_left },
        );
        self.taken += u32::from(before.steps_left == 0);
    }

    #[inline]
    pub fn way_of(&self, client: SocketAddr) -> u16 {
        self.places[place_of(client)].link
    }

    pub fn age(&mut self, now: Time) {
        if now >= self.next_step {
            self.next_step = now + STEP;
            self.count_down(1);
        }
    }

    pub fn forget_sessions(&mut self) {
        self.count_down(STEPS);
    }

    fn count_down(&mut self, steps: u8) {
        if std::mem::take(&mut self.taken) > 0 {
            for place in &mut self.places {
                place.steps_left = place.steps_left.saturating_sub(steps);
                self.taken += u32::from(place.steps_left > 0);
            }
        }
    }

    /// Allows for shared places, by linear counting.
    pub fn count(&self) -> u32 {
        let free = (PLACES - self.taken as usize).max(1);
        (PLACES as f64 * (PLACES as f64 / free as f64).ln()).round() as u32
    }
}

/// One multiplication spreads neighbouring addresses too evenly for the count, so there are two.
#[inline]
fn place_of(client: SocketAddr) -> usize {
    let hash = FxBuildHasher.hash_one(client);
    ((hash ^ hash >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> (64 - PLACES.ilog2())) as usize
}

#[test]
fn phones_are_counted_until_they_have_been_quiet_for_a_while() {
    for phones in [1, 1000, 50_000, 300_000] {
        let mut callers = Callers::new();
        for n in (0..phones).chain(0..phones) {
            let ip = std::net::Ipv4Addr::from_bits(0x6440_0000 + n / 50);
            callers.note_session((ip, 40_000 + (n % 50) as u16).into(), 0);
        }
        for step in 0..STEPS.into() {
            let count = callers.count();
            assert!(count.abs_diff(phones) <= phones / 40, "{count} of {phones}");
            callers.age(Time::ZERO + STEP * step);
        }
        assert_eq!(callers.count(), 0);
    }
}
