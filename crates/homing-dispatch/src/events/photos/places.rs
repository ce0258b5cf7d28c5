//! How far a relay has queued each driver's events. It does no I/O.
//!
//! A driver whose line is full is left behind, with the rest of its events in the ledger, and is caught
//! up from there when the line has emptied. So no driver's events wait for another's.

use std::collections::{HashMap, HashSet};

use homing_courier::Name;

pub struct Places {
    /// Up to this number, each unpublished event is in the queue, unless its driver is behind.
    pub front: u64,
    /// The same for each driver who is.
    pub behind: HashMap<Name, u64>,
}

impl Places {
    pub fn at(front: u64) -> Self {
        let behind = HashMap::new();
        Self { front, behind }
    }

    pub fn of(&self, driver: &Name) -> u64 {
        *self.behind.get(driver).unwrap_or(&self.front)
    }

    pub fn rear(&self) -> u64 {
        *self.behind.values().min().unwrap_or(&self.front)
    }

    /// Takes all the unpublished events above `from`, which is a place, and up to `to`. Each that is
    /// next for its driver goes to `queue`, which says whether it had room.
    pub fn advance<T>(
        &mut self,
        (from, to): (u64, u64),
        events: impl IntoIterator<Item = (u64, Name, T)>,
        mut queue: impl FnMut(Name, T) -> bool,
    ) {
        let mut full = HashSet::new();
        for (number, driver, event) in events {
            let is_next = (from..number).contains(&self.of(&driver)) && !full.contains(&driver);
            if is_next && !queue(driver.clone(), event) {
                self.behind.insert(driver.clone(), number - 1);
                full.insert(driver);
            }
        }
        self.front = self.front.max(to);
        self.behind.retain(|driver, place| {
            if *place >= from && !full.contains(driver) {
                *place = to.max(*place);
            }
            *place < self.front
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_event_is_queued_once_and_in_its_drivers_order_whatever_is_refused() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let drivers: Vec<Name> = (0..=60)
                .map(|_| rng.u8(..5).to_string().parse().unwrap())
                .collect();
            let (mut places, mut queued) = (Places::at(0), Vec::new());
            while places.rear() < 60 {
                let from = places.of(rng.choice(&drivers).unwrap());
                let to = rng.u64(from..=60);
                let events = (from + 1..=to).map(|it| (it, drivers[it as usize].clone(), it));
                places.advance((from, to), events, |_, number| {
                    let has_room = rng.bool();
                    queued.extend(has_room.then_some(number));
                    has_room
                });
            }
            let mut all = Vec::from_iter(1..=60);
            for numbers in [&mut all, &mut queued] {
                numbers.sort_by_key(|&it| &drivers[it as usize]);
            }
            assert_eq!(queued, all);
        }
    }
}
