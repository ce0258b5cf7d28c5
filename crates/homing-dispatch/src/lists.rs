//! Requests for a list of drivers. Each becomes an ordinary request for each driver, whose answers
//! come back to this backend and are gathered into one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::message::{Push, Verdict};

/// A list starts no update after this long, and then gives those that it has started as long again.
const PATIENCE: Duration = Duration::from_secs(8);
/// How much of all lists may be on its way, so that they overflow no backend's backlog.
const WINDOW_BYTES: usize = 8 << 20;
/// A list may have this much on its way however full the window is, so that none stops another.
const SHARE_BYTES: usize = 32 << 10;
const MAX_LISTS: usize = 64;

#[derive(Default)]
pub struct Lists {
    open: BTreeMap<u64, List>,
    opened: u64,
    started_bytes: usize,
}

struct List {
    push: Push,
    drivers: Vec<String>,
    /// One for each driver whose update has been started.
    verdicts: Vec<Option<Verdict>>,
    awaited: usize,
    came_at: Duration,
    last_started_at: Duration,
}

/// A list's request, and its drivers by their results.
pub type Gathered = (Push, BTreeMap<&'static str, Vec<String>>);

impl Lists {
    /// Says whether there was room.
    pub fn add(&mut self, now: Duration, push: Push, drivers: Vec<String>) -> bool {
        let list = List {
            push,
            drivers,
            verdicts: Vec::new(),
            awaited: 0,
            came_at: now,
            last_started_at: now,
        };
        self.opened += 1;
        self.open.len() < MAX_LISTS && self.open.insert(self.opened, list).is_none()
    }

    /// The next update to start. Its answer is awaited on `inbox`, followed by two numbers.
    pub fn next(&mut self, now: Duration, inbox: &str) -> Option<Push> {
        let mut lists = self.open.iter_mut().filter(|it| it.1.has_more(now));
        let has_room = self.started_bytes < WINDOW_BYTES;
        let (number, list) =
            lists.find(|(_, it)| has_room || it.awaited * it.push.weight() < SHARE_BYTES)?;
        let place = list.verdicts.len();
        list.verdicts.push(None);
        (list.awaited, list.last_started_at) = (list.awaited + 1, now);
        self.started_bytes += list.push.weight();
        Some(Push {
            driver: list.drivers[place].clone(),
            reply: Some(format!("{inbox}{number}.{place}")),
            ..list.push.clone()
        })
    }

    /// `numbers` is what follows the inbox in the answer's subject. Gives `None` if it is not awaited.
    pub fn hear(&mut self, numbers: &str, verdict: Verdict) -> Option<()> {
        let (number, place) = numbers.split_once('.')?;
        let list = self.open.get_mut(&number.parse().ok()?)?;
        let slot = list.verdicts.get_mut(place.parse::<usize>().ok()?);
        *slot.filter(|it| it.is_none())? = Some(verdict);
        list.awaited -= 1;
        self.started_bytes -= list.push.weight();
        Some(())
    }

    pub fn take_finished(&mut self, now: Duration) -> Option<Gathered> {
        let is_finished = |_: &u64, it: &mut List| {
            !it.has_more(now) && (it.awaited == 0 || now >= it.last_started_at + PATIENCE)
        };
        let (_, list) = self.open.extract_if(.., is_finished).next()?;
        self.started_bytes -= list.awaited * list.push.weight();
        let mut results = BTreeMap::<_, Vec<_>>::new();
        for (place, driver) in list.drivers.into_iter().enumerate() {
            let started = list.verdicts.get(place);
            let verdict = started.map_or(Verdict::BackedUp, |it| it.unwrap_or(Verdict::Unknown));
            results.entry(verdict.name()).or_default().push(driver);
        }
        Some((list.push, results))
    }
}

impl List {
    fn has_more(&self, now: Duration) -> bool {
        self.verdicts.len() < self.drivers.len() && now < self.came_at + PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_whose_phones_are_silent_stops_no_other() {
        let (mut lists, now) = (Lists::default(), Duration::ZERO);
        let large = Push {
            body: vec![0; 65_536].into(),
            ..Push::default()
        };
        lists.add(now, large, (0..500).map(|it| it.to_string()).collect());
        while lists.next(now, "").is_some() {}
        lists.add(now, Push::default(), vec!["ann".into()]);
        assert_eq!(lists.next(now, "").unwrap().driver, "ann");
    }

    #[test]
    fn only_a_driver_whose_update_was_never_started_is_called_backed_up() {
        let (mut lists, start) = (Lists::default(), Duration::ZERO);
        let push = Push {
            body: vec![0; 65_536].into(),
            ..Push::default()
        };
        assert!(lists.add(start, push, (0..500).map(|it| it.to_string()).collect()));
        let first = Vec::from_iter(std::iter::from_fn(|| lists.next(start, "")));
        let reply = first[7].reply.as_deref().unwrap();
        assert_eq!(lists.hear(reply, Verdict::Read), Some(()));
        assert_eq!(lists.hear(reply, Verdict::Unknown), None);
        assert!(lists.next(PATIENCE / 2, "").is_some() && lists.next(PATIENCE / 2, "").is_none());

        assert!(lists.take_finished(PATIENCE).is_none());
        let (_, results) = lists.take_finished(2 * PATIENCE).unwrap();
        assert_eq!(results["read"], ["7"]);
        assert_eq!(results["unknown"].len(), first.len());
        assert_eq!(results["backed-up"].len(), 499 - first.len());
        assert_eq!(lists.started_bytes, 0);
    }
}
