//! Which of the waiting requests go in the next round trip. It does no I/O, and reads no clock.
//!
//! Each kind of work has places of its own, and a share of every round trip, so no kind can crowd out another.
//! `journal/lanes-to-the-ledger.md` has the figures.

use tokio::time::Instant;

/// How many requests may wait in each lane.
pub(super) const PLACES: usize = 1024;
/// No more requests join a round trip that has this many statements.
const STATEMENTS: usize = 320;
/// Each lane is sure of so many of those.
const SHARE: usize = STATEMENTS / LANES;
/// Past this much in large values, only requests that have none join it.
const BULK_BYTES: usize = 512 << 10;

pub(super) const LANES: usize = Lane::Updates as usize + 1;

/// A kind of work. What one lane leaves of its share goes to the others, in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Leases,
    Revocations,
    /// With their events, and with whatever names no lane.
    #[default]
    Receipts,
    /// Reading the updates that are kept, and clearing them.
    Mailboxes,
    /// What a dispatcher's update asks of the ledger.
    Updates,
}

pub(super) struct Waiting<R> {
    pub request: R,
    pub lane: Lane,
    /// Those that concern none, such as events, pass the others of their lane.
    pub has_driver: bool,
    pub statements: usize,
    pub bulk_bytes: usize,
    /// When half of its caller's time has gone, or all of a command's.
    pub stale_at: Instant,
}

/// Takes those of the next round trip, in their order.
pub(super) fn take_round<R>(waiting: &mut Vec<Waiting<R>>) -> Vec<R> {
    waiting.sort_by_key(|it| (it.lane, it.has_driver));
    let mut wanted = [0; LANES];
    (waiting.iter()).for_each(|it| wanted[it.lane as usize] += it.statements.max(1));
    let mut spare = STATEMENTS - wanted.iter().map(|it| SHARE.min(*it)).sum::<usize>();
    let mut room = wanted.map(|wanted| {
        let more = wanted.saturating_sub(SHARE).min(spare);
        spare -= more;
        SHARE + more
    });
    let mut bulk = 0;
    let round = waiting.extract_if(.., |it| {
        let room = &mut room[it.lane as usize];
        let fits = *room > 0 && (it.bulk_bytes == 0 || bulk < BULK_BYTES);
        if fits {
            *room = room.saturating_sub(it.statements);
            bulk += it.bulk_bytes;
        }
        fits
    });
    round.map(|it| it.request).collect()
}

/// Takes those that a round trip has left behind, and that have waited too long. A queue that stands would otherwise
/// begin each request just as its caller gives up, and so do all its work for nobody.
pub(super) fn take_stale<R>(waiting: &mut Vec<Waiting<R>>, now: Instant) -> Vec<R> {
    let stale = waiting.extract_if(.., |it| it.stale_at <= now);
    stale.map(|it| it.request).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const ALL: [Lane; LANES] = [
        Lane::Leases,
        Lane::Revocations,
        Lane::Receipts,
        Lane::Mailboxes,
        Lane::Updates,
    ];

    fn waiting<R>(request: R, lane: Lane, statements: usize, stale_at: Instant) -> Waiting<R> {
        Waiting {
            request,
            lane,
            has_driver: true,
            statements,
            bulk_bytes: 0,
            stale_at,
        }
    }

    #[test]
    fn every_round_is_full_and_has_each_lanes_share_in_order() {
        let (mut dice, now) = (fastrand::Rng::with_seed(1), Instant::now());
        for _ in 0..200 {
            let counts = ALL.map(|_| [0, 1, dice.usize(..400)][dice.usize(..3)]);
            let mut lanes = Vec::from_iter((0..LANES).flat_map(|it| vec![it; counts[it]]));
            dice.shuffle(&mut lanes);
            let asked = lanes.iter().enumerate();
            let asked = asked.map(|(turn, &it)| waiting((it, turn), ALL[it], 1, now));
            let mut left = Vec::from_iter(asked);
            let round = take_round(&mut left);
            assert!(round.is_sorted());
            assert_eq!(round.len(), lanes.len().min(STATEMENTS));
            for (lane, count) in counts.into_iter().enumerate() {
                assert!(round.iter().filter(|it| it.0 == lane).count() >= count.min(SHARE));
            }
        }
    }

    #[test]
    fn at_four_times_its_capacity_every_request_that_is_begun_is_answered_in_time() {
        let (trip, limit) = (Duration::from_millis(100), Duration::from_secs(1));
        let (mut now, mut queue, mut timely) = (Instant::now(), Vec::new(), 0);
        for _ in 0..100 {
            let asked = || waiting(now + limit, Lane::Updates, 8, now + limit / 2);
            let count = (4 * STATEMENTS / 8).min(PLACES - queue.len());
            queue.extend(std::iter::repeat_with(asked).take(count));
            queue.retain(|it| it.request > now);
            let round = take_round(&mut queue);
            take_stale(&mut queue, now);
            now += trip + Duration::from_millis(1);
            timely += round.iter().filter(|deadline| now <= **deadline).count();
        }
        assert_eq!(timely, 100 * STATEMENTS / 8);
    }
}
