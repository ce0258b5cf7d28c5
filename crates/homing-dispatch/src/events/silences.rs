//! The drivers whose silence waits to be announced. It does no I/O.
//!
//! A saved event costs NATS as much as ten updates do, and a fleet that is short of CPU takes most of its
//! phones for silent. So a crowd waits its turn, and whoever is heard meanwhile has no event.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use homing_courier::Name;

use crate::pace::Pace;

/// The time in which all of a backend's sessions can be announced.
const ROUND: Duration = Duration::from_secs(200);
const LONGEST_GAP: Duration = Duration::from_millis(40);
/// So many more may wait than there are sessions, since some have left.
const SPARE: usize = 1 << 16;

#[derive(Default)]
pub struct Silences {
    pub sessions: u32,
    turns: VecDeque<Name>,
    waiting: HashSet<Name>,
    pace: Pace,
}

impl Silences {
    pub fn add(&mut self, driver: &Name) {
        if self.turns.len() < self.sessions as usize + SPARE && self.waiting.insert(driver.clone())
        {
            self.turns.push_back(driver.clone());
        }
    }

    /// The next driver whose turn has come. Only one that is [announced](Self::announced) uses it up.
    pub fn next(&mut self, now: Duration) -> Option<Name> {
        let has_room = self.pace.has_room(now, self.gap());
        let driver = self.turns.pop_front_if(|_| has_room)?;
        self.waiting.take(&driver)
    }

    pub fn announced(&mut self, now: Duration) {
        self.pace.take(now, self.gap());
    }

    fn gap(&self) -> Duration {
        LONGEST_GAP.min(ROUND / self.sessions.max(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every driver is reported each second. Gives how many have been announced by the end of each second.
    fn announce(sessions: u32, is_silent: impl Fn(u64) -> bool) -> Vec<usize> {
        let mut silences = Silences {
            sessions,
            ..Silences::default()
        };
        let (mut announced, mut counts) = (HashSet::new(), Vec::new());
        for now in (0..200).map(Duration::from_secs) {
            (0..sessions).for_each(|it| silences.add(&u64::from(it).into()));
            assert!(silences.turns.len() <= sessions as usize);
            while let Some(driver) = silences.next(now) {
                if is_silent(driver.as_str().parse().unwrap()) && announced.insert(driver) {
                    silences.announced(now);
                }
            }
            counts.push(announced.len());
        }
        counts
    }

    #[test]
    fn a_crowd_waits_its_turn_and_all_of_it_is_announced() {
        for (sessions, a_second) in [(1000, 25), (8000, 40)] {
            let counts = announce(sessions, |_| true);
            assert_eq!(counts[..2], [200, 200 + a_second]);
            assert_eq!(counts.last(), Some(&(sessions as usize)));
        }
    }

    #[test]
    fn those_who_have_been_heard_hold_up_nobody() {
        assert_eq!(announce(1000, |it| it % 10 == 9)[0], 100);
    }
}
