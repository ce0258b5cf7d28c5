//! The incarnations that balancers have heard, which the other nodes keep for their successors.
//!
//! To a balancer that has just started, a worker that died earlier looks like one that runs beyond a
//! cut. Only these tell them apart. No node could hold a large fleet's, so each worker holds a share.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use homing_quic::Time;

use crate::timing::BEAT;

/// How many go in a heartbeat.
const PAGE: usize = 8;

/// How many a balancer tells each worker of, and so how many workers hold each.
const SHARE: usize = 64;

const MOST_ON_A_WORKER: usize = 2 * SHARE;
const MOST_ON_A_BALANCER: usize = 1 << 17;

/// One that no node has named for this long has no phones left.
const KEPT: Duration = Duration::from_secs(200);

/// Those that a node has been told of, or has read from its state file.
pub(crate) struct Acquaintances {
    /// When each was first named, and last.
    named: BTreeMap<u32, (Time, Time)>,
    most: usize,
}

impl Acquaintances {
    pub fn new(now: Time, is_balancer: bool, stored: &BTreeSet<u32>) -> Self {
        Self {
            named: stored.iter().map(|it| (*it, (now, now))).collect(),
            most: match is_balancer {
                true => MOST_ON_A_BALANCER,
                false => MOST_ON_A_WORKER,
            },
        }
    }

    pub fn take(&mut self, now: Time, page: &[u32]) {
        for &incarnation in page.iter().take(PAGE) {
            self.named.entry(incarnation).or_insert((now, now)).1 = now;
            if self.named.len() > self.most {
                let oldest = self.named.iter().min_by_key(|(_, (_, last))| *last);
                oldest.map(|(it, _)| *it).map(|it| self.named.remove(&it));
            }
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        self.named.retain(|_, (_, last)| now - *last < KEPT);
    }

    pub fn clear(&mut self) {
        self.named.clear();
    }

    /// Since when this node has known of it.
    pub fn since(&self, incarnation: u32) -> Option<Time> {
        self.named.get(&incarnation).map(|(first, _)| *first)
    }

    pub fn all(&self) -> impl Iterator<Item = u32> {
        self.named.keys().copied()
    }
}

/// Those of `sorted` that a heartbeat names `now`. Successive heartbeats go through them all.
pub(crate) fn page(now: Time, sorted: &[u32]) -> Vec<u32> {
    page_of(now, sorted, 0, sorted.len())
}

/// The same for the share of the worker that has `incarnation`, which is those that follow its own.
pub(crate) fn page_for(now: Time, sorted: &[u32], incarnation: u32) -> Vec<u32> {
    let first = sorted.partition_point(|it| *it <= incarnation);
    page_of(now, sorted, first, sorted.len().min(SHARE))
}

fn page_of(now: Time, sorted: &[u32], first: usize, len: usize) -> Vec<u32> {
    let beats = (now.as_micros() / BEAT.as_micros() as u64) as usize;
    let places = (0..len.min(PAGE)).map(|index| (beats * PAGE + index) % len);
    places
        .map(|it| sorted[(first + it) % sorted.len()])
        .collect()
}
