//! What a relay leaves in the ledger, and when another backend takes its place. It does no I/O.
//!
//! Two relays at once cause only repeats, so none needs a lease. One that makes no progress while
//! events wait is replaced, whether it is dead, paused or cut from its stream.

use std::collections::BTreeMap;
use std::time::Duration;

use homing_ledger::{EventCursor, MarkRelay};
use serde::{Deserialize, Serialize};

use crate::message::BackendId;

/// How long events may wait with no progress before a relay is replaced. It doubles with each
/// replacement that brings none, since a new relay publishes them all again.
const PATIENCE: Duration = Duration::from_secs(2);
const MOST_DOUBLINGS: u8 = 4;
/// While events wait, a relay rewrites its mark this often, so that its death is noticed sooner.
pub const BEAT: Duration = Duration::from_secs(1);
/// Longer than any commit takes.
const SILENCE: Duration = Duration::from_secs(6);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub relay: Option<BackendId>,
    /// How often the relay has been replaced since an event was last published.
    idle_turns: u8,
    /// The first and last numbers of each run of unpublished events. The last run has no end.
    /// So one driver whose events are stuck neither holds up the others' nor has them repeated.
    unpublished: BTreeMap<u64, u64>,
    /// How far the relay has read into a backlog. That is progress too, which a successor would have
    /// to repeat. This and `shown` follow the rest, where a backend of a895c637 ignores them.
    #[serde(skip)]
    pub read: u64,
    /// Subscribers have had early copies up to this number. That is no progress, since nothing confirms them.
    #[serde(skip)]
    pub shown: u64,
}

impl Mark {
    /// If the note is absent or is another release's, only the cursor's own count is used.
    pub fn of(cursor: &EventCursor) -> Self {
        let noted = postcard::take_from_bytes::<Self>(&cursor.note)
            .ok()
            .map(|(mark, rest)| {
                let (read, shown) = postcard::from_bytes(rest).unwrap_or_default();
                Self {
                    read,
                    shown,
                    ..mark
                }
            });
        let fits = |it: &Self| it.published() == cursor.published;
        noted.filter(fits).unwrap_or_else(|| Self {
            relay: None,
            idle_turns: 0,
            unpublished: [(cursor.published + 1, u64::MAX)].into(),
            read: 0,
            shown: 0,
        })
    }

    /// The operation that puts this in place of what the cursor showed.
    pub fn replace(&self, cursor: &EventCursor) -> MarkRelay {
        MarkRelay {
            epoch: cursor.epoch,
            version: cursor.version,
            published: self.published(),
            note: postcard::to_allocvec(&(self, self.read, self.shown))
                .expect("a Vec takes any write"),
        }
    }

    pub fn take_over(&mut self, relay: BackendId) {
        if self.relay.replace(relay).is_some_and(|it| it != relay) {
            self.idle_turns = self.idle_turns.saturating_add(1);
        }
    }

    /// Whether the others would wait longer for its progress than for its beat.
    pub fn is_idle(&self) -> bool {
        self.patience() > SILENCE
    }

    fn patience(&self) -> Duration {
        PATIENCE * (1 << self.idle_turns.min(MOST_DOUBLINGS))
    }

    /// Every event up to this one has been published.
    pub fn published(&self) -> u64 {
        let first = self.unpublished.keys().next();
        first.map_or(u64::MAX, |it| it.saturating_sub(1))
    }

    pub fn is_published(&self, number: u64) -> bool {
        self.run_of(number).is_none()
    }

    /// The number that comes just before the first unpublished event above `number`.
    pub fn skip_published(&self, number: u64) -> u64 {
        let later = self.unpublished.range(number + 1..).next();
        match later {
            Some((first, _)) if self.is_published(number + 1) => first - 1,
            _ => number,
        }
    }

    pub fn publish(&mut self, number: u64) {
        let Some((first, last)) = self.run_of(number) else {
            return;
        };
        self.idle_turns = 0;
        self.unpublished.remove(&first);
        (self.unpublished).extend((first < number).then(|| (first, number - 1)));
        (self.unpublished).extend((number < last).then(|| (number + 1, last)));
    }

    fn run_of(&self, number: u64) -> Option<(u64, u64)> {
        let (&first, &last) = self.unpublished.range(..=number).next_back()?;
        (number <= last).then_some((first, last))
    }
}

pub fn has_work(cursor: &EventCursor) -> bool {
    cursor.pending || cursor.published < cursor.numbered
}

/// For how long a part's oldest unpublished event has been seen to wait, whoever was its relay.
#[derive(Default)]
pub struct Standstill {
    since: Option<(u64, Duration)>,
    pub length: Duration,
}

impl Standstill {
    pub fn see(&mut self, now: Duration, cursor: &EventCursor) {
        let same = self.since.filter(|it| it.0 == cursor.published);
        self.since = has_work(cursor).then(|| same.unwrap_or((cursor.published, now)));
        self.length = self.since.map_or(Duration::ZERO, |it| now - it.1);
    }
}

/// One backend's view of a part that it does not relay.
#[derive(Default)]
pub struct RelayMonitor {
    /// The relay's progress, and since when events have waited with no more.
    waiting: Option<(Mark, Duration)>,
    /// The same for the cursor's version.
    silent: Option<(u64, Duration)>,
}

impl RelayMonitor {
    /// Says whether backend `own` should take over, given what it has just read.
    pub fn sees(&mut self, now: Duration, cursor: &EventCursor, own: BackendId) -> bool {
        let mark = Mark {
            shown: 0,
            ..Mark::of(cursor)
        };
        let since = (self.waiting.take().filter(|it| it.0 == mark)).map_or(now, |it| it.1);
        let patience = mark.patience();
        let is_free = mark.relay.is_none_or(|it| it == own);
        self.waiting = has_work(cursor).then_some((mark, since));
        let same = self.silent.filter(|it| it.0 == cursor.version);
        self.silent = has_work(cursor).then(|| same.unwrap_or((cursor.version, now)));
        is_free || (self.silent).is_some_and(|it| now >= (it.1 + SILENCE).min(since + patience))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn commit(cursor: &mut EventCursor, mark: &Mark) {
        let operation = mark.replace(cursor);
        (cursor.published, cursor.note) = (operation.published, operation.note);
        cursor.version += 1;
    }

    #[test]
    fn a_mark_remembers_exactly_what_was_published_in_any_order() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..100 {
            let (mut cursor, mut published) = (EventCursor::default(), BTreeSet::new());
            for _ in 0..60 {
                let (mut mark, number) = (Mark::of(&cursor), rng.u64(1..30));
                mark.publish(number);
                published.insert(number);
                commit(&mut cursor, &mark);
                let before_next = |from| (from..).find(|it| !published.contains(&(it + 1)));
                assert_eq!(Some(cursor.published), before_next(0));
                for number in 1..31 {
                    assert_eq!(mark.is_published(number), published.contains(&number));
                    assert_eq!(Some(mark.skip_published(number)), before_next(number));
                }
            }
        }
    }

    #[test]
    fn a_note_of_any_bytes_leaves_the_cursors_own_count() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let cursor = EventCursor {
                published: rng.u64(..3),
                note: (0..rng.usize(..10)).map(|_| rng.u8(..4)).collect(),
                ..EventCursor::default()
            };
            assert_eq!(Mark::of(&cursor).published(), cursor.published);
        }
    }

    #[test]
    fn a_relay_is_replaced_only_while_events_wait_and_ever_more_slowly_if_that_does_not_help() {
        let (mut cursor, mut now) = (EventCursor::default(), Duration::ZERO);
        let mut wait_for_turn = |cursor: &mut EventCursor, own| {
            let mut watch = RelayMonitor::default();
            let seconds = (0..100).find(|_| {
                now += BEAT;
                cursor.version += u64::from(own < 9);
                watch.sees(now, cursor, BackendId(own))
            })?;
            let mut mark = Mark::of(cursor);
            mark.take_over(BackendId(own));
            commit(cursor, &mark);
            Some(seconds)
        };
        assert_eq!(wait_for_turn(&mut cursor, 1), Some(0));
        assert_eq!(wait_for_turn(&mut cursor, 2), None);
        cursor.numbered = 2;
        let turns = [2, 3, 4, 5, 6, 7].map(|own| wait_for_turn(&mut cursor, own).unwrap());
        assert_eq!(turns, [2, 4, 8, 16, 32, 32]);
        assert_eq!(wait_for_turn(&mut cursor, 9), Some(6), "its relay is dead");
        let mut mark = Mark::of(&cursor);
        mark.publish(2);
        commit(&mut cursor, &mark);
        assert_eq!(wait_for_turn(&mut cursor, 8), Some(2));
    }
}
