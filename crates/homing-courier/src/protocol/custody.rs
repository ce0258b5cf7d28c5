//! The pings that a backend has taken on one session, until their phone is told what became of them.
//!
//! The phone keeps a ping until that word, so the word is in no hurry unless the application waits
//! for it. It covers a run of pings, and travels with a message that is going anyway if it can.
//!
//! A backend that has no room gives a ping back. It then takes no later one until the phone has sent
//! that one again, so the backlog waits on the phone, and stays in order.

use thin_vec::ThinVec;

use super::PingOutcome;

/// The word goes with the acknowledgement of the first ping that comes this long after the oldest.
const WITH_A_PING_US: u64 = 25_000_000;
/// It goes by itself after this long. A request to repeat pings is made again after as long.
const ALONE_US: u64 = 45_000_000;
/// It goes at once for this many pings or bytes, which is far below what a phone can keep.
const RUN_PINGS: usize = 32;
const RUN_BYTES: usize = 32 * 1024;
/// A backend that has given pings back looks this often for room to ask for them again.
const LOOK_US: u64 = 1_000_000;
/// A phone that was asked, and goes on with new pings, may have had none left to repeat. It is asked again after this long.
const ASK_AGAIN_US: u64 = 5_000_000;
/// What a phone keeps at most. A backend takes no more than this from one that it has not answered.
pub(super) const MAX_PINGS: usize = 1024;
pub(super) const MAX_BYTES: usize = 512 * 1024;

#[derive(Debug, Default)]
pub(super) struct Custody {
    /// Their numbers rise.
    held: ThinVec<Held>,
    /// No ping below this number is taken again.
    next: u64,
    /// One more than the number that came last, taken or not.
    seen: u64,
    /// The pings below this number are answered as soon as they are settled.
    awaited_below: u64,
    given_back: Option<Box<GivenBack>>,
}

#[derive(Debug)]
struct Held {
    number: u64,
    taken_us: u64,
    bytes: u32,
    outcome: Option<PingOutcome>,
}

#[derive(Debug)]
struct GivenBack {
    ask_at_us: u64,
    pings: usize,
    bytes: usize,
}

impl Custody {
    /// Says whether to pass the ping on. If so, it must be settled or given back.
    pub fn take(&mut self, number: u64, bytes: usize, now_us: u64) -> bool {
        // The phone has gone back to the oldest ping that it keeps.
        if number < std::mem::replace(&mut self.seen, number.saturating_add(1)) {
            self.given_back = None;
        }
        if number < self.next {
            return false;
        }
        if self.given_back.is_some() || self.held.len() == MAX_PINGS {
            self.leave_on_phone(bytes, now_us);
            return false;
        }
        if (self.held.first()).is_some_and(|oldest| now_us >= oldest.taken_us + WITH_A_PING_US) {
            self.hurry(number);
        }
        self.next = self.seen;
        self.held.push(Held {
            number,
            taken_us: now_us,
            bytes: bytes as u32,
            outcome: None,
        });
        true
    }

    pub fn settle(&mut self, number: u64, outcome: PingOutcome) {
        if let Some(index) = self.position(number) {
            self.held[index].outcome.get_or_insert(outcome);
        }
    }

    /// The phone will be asked for this ping again, and for those that followed it.
    pub fn give_back(&mut self, number: u64, now_us: u64) {
        let Some(index) = (self.position(number)).filter(|&it| self.held[it].outcome.is_none())
        else {
            return;
        };
        self.next = number;
        for held in self.held.split_off(index) {
            self.leave_on_phone(held.bytes as usize, now_us);
        }
    }

    /// Has the phone asked without delay for the pings that were given back.
    pub fn want_back(&mut self, now_us: u64) {
        if let Some(back) = &mut self.given_back {
            back.ask_at_us = now_us;
        }
    }

    /// Whether this ping is the oldest that is neither settled nor given back.
    pub fn leads(&self, number: u64) -> bool {
        let first = self.held.iter().find(|it| it.outcome.is_none());
        first.is_some_and(|it| it.number == number)
    }

    /// Has the pings below this number answered as soon as they are settled.
    pub fn hurry(&mut self, below: u64) {
        self.awaited_below = self.awaited_below.max(below);
    }

    /// The next word for the phone: the pings below this number, that it has not been told of, have
    /// this outcome. `is_free` says that a packet is about to go which will be answered anyway.
    pub fn next_word(&mut self, is_free: bool) -> Option<(u64, PingOutcome)> {
        let oldest = self.held.first()?;
        let outcome = oldest.outcome?;
        let settled = self.held.iter().take_while(|it| it.outcome.is_some());
        let bytes: usize = settled.clone().map(|it| it.bytes as usize).sum();
        let is_long = settled.clone().count() >= RUN_PINGS || bytes >= RUN_BYTES;
        if !(is_free || is_long || oldest.number < self.awaited_below) {
            return None;
        }
        let run = settled.take_while(|it| it.outcome == Some(outcome)).count();
        let last = self.held.drain(..run).next_back()?;
        if self.held.is_empty() {
            self.held.shrink_to_fit();
        }
        Some((last.number.saturating_add(1), outcome))
    }

    /// Says whether to ask the phone now for the pings that were given back. `has_room` is told how
    /// many pings and bytes those are.
    pub fn take_request(
        &mut self,
        now_us: u64,
        has_room: impl FnOnce(usize, usize) -> bool,
    ) -> bool {
        let Some(back) = (self.given_back.as_mut()).filter(|it| now_us >= it.ask_at_us) else {
            return false;
        };
        let asks = self.held.len() < MAX_PINGS && has_room(back.pings, back.bytes);
        back.ask_at_us = now_us + if asks { ALONE_US } else { LOOK_US };
        asks
    }

    pub fn deadline_us(&self) -> Option<u64> {
        let request_us = self.given_back.as_ref().map(|it| it.ask_at_us);
        self.word_due_us().into_iter().chain(request_us).min()
    }

    pub fn handle_timeout(&mut self, now_us: u64) {
        if self.word_due_us().is_some_and(|due_us| now_us >= due_us) {
            self.hurry(self.next);
        }
    }

    #[cfg(feature = "server")]
    pub fn held_bytes(&self) -> usize {
        self.held.capacity() * size_of::<Held>()
    }

    fn word_due_us(&self) -> Option<u64> {
        let awaited = (self.held).partition_point(|it| it.number < self.awaited_below);
        Some(self.held.get(awaited)?.taken_us + ALONE_US)
    }

    fn position(&self, number: u64) -> Option<usize> {
        self.held.binary_search_by_key(&number, |it| it.number).ok()
    }

    fn leave_on_phone(&mut self, bytes: usize, now_us: u64) {
        let back = self.given_back.get_or_insert_with(|| {
            Box::new(GivenBack {
                ask_at_us: now_us + LOOK_US,
                pings: 0,
                bytes: 0,
            })
        });
        back.ask_at_us = back.ask_at_us.min(now_us + ASK_AGAIN_US);
        back.pings = MAX_PINGS.min(back.pings + 1);
        back.bytes = MAX_BYTES.min(back.bytes + bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wanted_ping_is_asked_for_at_once_and_only_its_repeat_leads() {
        let mut custody = Custody::default();
        assert!(custody.take(0, 1, 0) && custody.take(1, 1, 0));
        assert!(custody.leads(0) && !custody.leads(1));
        custody.give_back(0, 10);
        custody.want_back(10);
        assert!(!custody.leads(1) && custody.take_request(10, |_, _| true));
        // Another session has settled both, so the phone repeats nothing.
        assert!(!custody.take(2, 1, 20));
        assert!(custody.take_request(20 + ASK_AGAIN_US, |_, _| true));
        assert!(custody.take(2, 1, 30 + ASK_AGAIN_US) && custody.leads(2));
    }

    /// The owner settles and gives back in any order, and the phone's numbers may be anything.
    #[test]
    fn no_word_covers_a_ping_that_was_taken_and_not_settled_so_and_memory_is_bounded() {
        use PingOutcome::{Refused, Saved, Sent};
        for seed in 0..100 {
            let (mut dice, mut custody) = (fastrand::Rng::with_seed(seed), Custody::default());
            let (mut number, mut taken) = (0_u64, std::collections::BTreeMap::new());
            let patience = [4, 40, 4000][seed as usize % 3];
            for now_us in (0..3000).map(|step| step * 100_000) {
                number = match dice.u8(..50) {
                    0 => number.saturating_sub(dice.u64(..9)),
                    1 if seed % 10 == 0 => dice.u64(..).max(number) | (u64::MAX - 999),
                    _ => number.saturating_add(1),
                }
                .min(u64::MAX - 1);
                if custody.take(number, dice.usize(..2000), now_us) {
                    assert_eq!(taken.insert(number, None), None, "seed {seed}");
                }
                let chosen = taken.keys().nth(dice.usize(..3)).copied();
                match (
                    chosen.filter(|it| taken[it].is_none()),
                    dice.u32(..patience),
                ) {
                    (Some(chosen), 0) if seed % 2 == 0 => {
                        custody.give_back(chosen, now_us);
                        taken.split_off(&chosen);
                    }
                    (Some(chosen), ..4) => {
                        let outcome = [Saved, Sent, Refused][dice.usize(..3)];
                        custody.settle(chosen, outcome);
                        taken.insert(chosen, Some(outcome));
                    }
                    _ => custody.handle_timeout(now_us),
                }
                while let Some((below, outcome)) = custody.next_word(dice.u8(..9) == 0) {
                    let mut told = taken.extract_if(..below, |_, _| true);
                    assert!(told.all(|(_, it)| it == Some(outcome)), "seed {seed}");
                }
                assert!(custody.held.len() == taken.len() && taken.len() <= MAX_PINGS);
            }
        }
    }
}
