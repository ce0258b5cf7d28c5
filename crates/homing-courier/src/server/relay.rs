//! Tells phones which of their pings have left this backend, so that its death loses none.
//!
//! A phone keeps each confirmed ping until then. The word covers several pings, and goes with the
//! acknowledgement of a later one if it can, so it seldom takes a packet of its own. It never covers
//! a ping that may have been dropped. That phone is asked to send again those that had come by then.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The word goes with the first ping that comes this long after the oldest that is kept.
const WITH_A_PING_US: u64 = 25_000_000;
/// It goes by itself after this long.
const ALONE_US: u64 = 45_000_000;
/// Once it is due, it is tried this often while the pings are held up.
const AGAIN_US: u64 = 3_000_000;
/// It waits no longer once the pings weigh this much, which is far below what a phone can keep.
const MAX_WEIGHT: usize = 32 * 1024;
const PING_WEIGHT: usize = 1024;
/// About the most that a phone can keep.
const PHONE_WEIGHT: usize = 1536 * 1024;
/// Phones are asked for this much at once, and as much each second, lest they fill the queue again.
const REPEAT_WEIGHT: usize = 8 << 20;

/// How far an observer has got, if it passes pings on in the order in which it takes them.
///
/// Call its methods under the lock of the queue that takes the pings.
#[derive(Debug, Default)]
pub struct Relay {
    taken: AtomicU64,
    passed: AtomicU64,
    /// Any of the first so many may have been dropped.
    dropped: AtomicU64,
    is_crowded: AtomicBool,
    /// When the repeats that have been asked for are paid off.
    repeats_until: Mutex<Option<Instant>>,
}

impl Relay {
    /// Counts a ping. Call it from the observer.
    pub fn take(&self) {
        self.taken.fetch_add(1, Ordering::Relaxed);
    }

    /// Says that only the latest `count` pings have yet to be passed on.
    pub fn pass_all_but(&self, count: usize) {
        self.passed.store(self.all_but(count), Ordering::Release);
    }

    /// Says that pings were dropped, though none of the latest `count`. Call it before
    /// [`Self::pass_all_but`] counts them.
    pub fn drop_before(&self, count: usize) {
        (self.dropped).fetch_max(self.all_but(count), Ordering::Relaxed);
    }

    /// No phone is asked to repeat its pings while the queue is crowded.
    pub fn set_crowded(&self, is_crowded: bool) {
        self.is_crowded.store(is_crowded, Ordering::Relaxed);
    }

    pub(super) fn taken(&self) -> u64 {
        self.taken.load(Ordering::Relaxed)
    }

    fn all_but(&self, count: usize) -> u64 {
        self.taken().saturating_sub(count as u64)
    }

    fn admits_repeat(&self, weight: usize) -> bool {
        if self.is_crowded.load(Ordering::Relaxed) {
            return false;
        }
        let (now, mut until) = (Instant::now(), self.repeats_until.lock());
        let from = until.map_or(now, |it| it.max(now));
        let is_admitted = from < now + Duration::from_secs(1);
        if is_admitted {
            let seconds = weight.min(PHONE_WEIGHT) as f64 / REPEAT_WEIGHT as f64;
            *until = Some(from + Duration::from_secs_f64(seconds));
        }
        is_admitted
    }
}

/// What a phone is told.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Word {
    /// The pings below this number have left.
    Passed(u64),
    /// Those below this number may have been dropped.
    Repeat(u64),
}

/// The pings that one phone is keeping.
pub(super) struct Kept {
    /// The relay had taken at least so many before any of them that has not been asked for again.
    after: u64,
    latest: Place,
    /// What was the latest when the word fell due, and `after` for those that follow it. A busy
    /// phone's latest is always still on its way.
    earlier: Option<(Place, Option<u64>)>,
    doubt: Doubt,
    awaits_repeat: bool,
    since_us: u64,
    weight: usize,
    pub deadline_us: u64,
}

/// The pings below this number have left once the relay has passed so many.
#[derive(Clone, Copy, Default)]
struct Place {
    below: u64,
    taken: u64,
}

/// Which of a phone's pings had come by the relay's latest drop.
#[derive(Clone, Copy, Default)]
struct Doubt {
    /// All that have come are below this number.
    next: u64,
    /// The relay's `dropped` when last seen, and `next` when that was new.
    dropped: u64,
    below: u64,
}

impl Doubt {
    fn refresh(&mut self, relay: &Relay) {
        let dropped = relay.dropped.load(Ordering::Relaxed);
        if dropped > self.dropped {
            (self.dropped, self.below) = (dropped, self.next);
        }
    }
}

impl Kept {
    /// `after` is what the relay had taken before the first ping.
    pub fn new(after: u64, now_us: u64) -> Self {
        Self {
            after,
            latest: Place::default(),
            earlier: None,
            doubt: Doubt::default(),
            awaits_repeat: false,
            since_us: now_us,
            weight: 0,
            deadline_us: now_us + ALONE_US,
        }
    }

    /// A ping that has come before begins a repeat, so the count begins anew with it. The pings that
    /// the repeat skips are ahead of it in the relay, and `after` still guards them.
    pub fn rewind_for(&mut self, number: u64, now_us: u64) {
        if number < self.latest.below {
            *self = Self {
                doubt: self.doubt,
                ..Self::new(self.after, now_us)
            };
        }
    }

    /// Notes a ping that the observer has just been given, when the relay had taken `after`.
    pub fn add(&mut self, relay: &Relay, after: u64, number: u64, bytes: usize) {
        if let Some((_, rest)) = &mut self.earlier {
            rest.get_or_insert(after);
        }
        self.latest = Place {
            below: number.saturating_add(1),
            taken: relay.taken(),
        };
        self.doubt.next = self.doubt.next.max(self.latest.below);
        self.doubt.refresh(relay);
        self.weight = self.weight.saturating_add(PING_WEIGHT + bytes);
    }

    /// Whether a ping that comes now should draw the word.
    pub fn is_due(&self, now_us: u64) -> bool {
        now_us >= self.since_us + WITH_A_PING_US || self.weight >= MAX_WEIGHT
    }

    /// Gives `tell` the word for the phone, if there is one. It says whether the phone could be told.
    /// Returns whether the phone then keeps none.
    pub fn release(&mut self, relay: &Relay, now_us: u64, tell: impl FnOnce(Word) -> bool) -> bool {
        if self.awaits_repeat && now_us < self.deadline_us {
            return false;
        }
        if !(now_us + 1..=now_us + AGAIN_US).contains(&self.deadline_us) {
            self.deadline_us = now_us + AGAIN_US;
        }
        let passed = relay.passed.load(Ordering::Acquire);
        self.doubt.refresh(relay);
        if self.awaits_repeat || self.doubt.dropped > self.after {
            if relay.admits_repeat(self.weight) && tell(Word::Repeat(self.doubt.below)) {
                // The repeat that comes next may answer only the first request.
                if !self.awaits_repeat {
                    self.after = self.doubt.dropped;
                }
                (self.awaits_repeat, self.deadline_us) = (true, now_us + ALONE_US);
            }
            return false;
        }
        if self.latest.taken <= passed {
            return tell(Word::Passed(self.latest.below));
        }
        let (earlier, rest) = *self.earlier.get_or_insert((self.latest, None));
        if earlier.taken <= passed && tell(Word::Passed(earlier.below)) {
            *self = Self {
                latest: self.latest,
                doubt: self.doubt,
                ..Self::new(rest.unwrap_or(self.after), now_us)
            };
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phone_is_told_seldom_and_only_of_pings_that_have_left() {
        // The pings' spacing, how many of them the relay lags by, and the most that may be kept.
        for (every_us, lag, most_kept) in [(10_000_000, 0, 3), (1000, 10, 64)] {
            let (relay, mut kept) = (Relay::default(), None::<Kept>);
            let (mut told, mut words) = (0, 0);
            for number in 0..300 {
                let now_us = number * every_us;
                relay.pass_all_but(lag as usize);
                let tell = |word| {
                    let Word::Passed(below) = word else {
                        panic!("none was dropped");
                    };
                    assert!(below + lag <= number);
                    (told, words) = (below, words + 1);
                    true
                };
                kept.take_if(|it| it.is_due(now_us) && it.release(&relay, now_us, tell));
                relay.take();
                let kept = kept.get_or_insert(Kept::new(number, now_us));
                kept.add(&relay, number, number, 16);
                assert!(number + 1 - told <= most_kept && now_us < kept.deadline_us);
            }
            assert!(words <= 100);
        }
    }

    fn take(relay: &Relay, bytes: usize) -> Kept {
        let after = relay.taken();
        let mut kept = Kept::new(after, 0);
        relay.take();
        kept.add(relay, after, 0, bytes);
        kept
    }

    fn word(kept: &mut Kept, relay: &Relay, now_us: u64) -> Option<Word> {
        let mut told = None;
        kept.release(relay, now_us, |word| told.replace(word).is_none());
        told
    }

    #[test]
    fn a_dropped_ping_is_asked_for_once_there_is_room_and_never_called_passed() {
        let relay = Relay::default();
        let (mut dropped, mut later) = (take(&relay, 16), take(&relay, 16));
        relay.drop_before(1);
        relay.set_crowded(true);
        relay.pass_all_but(0);
        assert_eq!(word(&mut dropped, &relay, 0), None);
        assert_eq!(word(&mut later, &relay, 0), Some(Word::Passed(1)));
        relay.set_crowded(false);
        assert_eq!(word(&mut dropped, &relay, 0), Some(Word::Repeat(1)));
        // This one was on its way before the phone heard.
        relay.take();
        dropped.add(&relay, 2, 1, 16);
        relay.pass_all_but(0);
        assert_eq!(word(&mut dropped, &relay, 1), None);
        assert_eq!(word(&mut dropped, &relay, ALONE_US), Some(Word::Repeat(1)));
    }

    #[test]
    fn a_ping_that_a_repeat_skips_is_asked_for_if_it_is_dropped_later() {
        let relay = Relay::default();
        let mut kept = take(&relay, 16);
        let send = |kept: &mut Kept, number| {
            let after = relay.taken();
            relay.take();
            kept.rewind_for(number, 0);
            kept.add(&relay, after, number, 16);
        };
        relay.drop_before(0);
        (1..5).for_each(|number| send(&mut kept, number));
        assert_eq!(word(&mut kept, &relay, 0), Some(Word::Repeat(2)));
        relay.drop_before(1);
        send(&mut kept, 0);
        relay.pass_all_but(0);
        assert_eq!(word(&mut kept, &relay, 0), Some(Word::Repeat(5)));
        (0..5).for_each(|number| send(&mut kept, number));
        relay.pass_all_but(0);
        assert_eq!(word(&mut kept, &relay, 0), Some(Word::Passed(5)));
    }

    #[tokio::test(start_paused = true)]
    async fn phones_are_asked_to_repeat_a_few_at_a_time() {
        let relay = Relay::default();
        let mut phones = Vec::from_iter((0..24).map(|_| take(&relay, (1 << 20) - PING_WEIGHT)));
        relay.drop_before(0);
        for left in [16, 8, 0] {
            phones.retain_mut(|it| word(it, &relay, 0).is_none());
            assert_eq!(phones.len(), left);
            tokio::time::advance(Duration::from_secs(1)).await;
        }
    }
}
