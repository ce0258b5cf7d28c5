//! Which worker gets a new session: multi-probe consistent hashing, weighted by load
//! and by the operator.
//!
//! Balancers with the same view agree, and a change to one worker moves few first IDs. It costs
//! the same few searches whatever the fleet's size.

use std::hash::BuildHasher;
use std::net::SocketAddrV4;

use rustc_hash::FxBuildHasher;
use siphasher::sip::SipHasher13;

use crate::Report;
use crate::share::Loads;

const POINTS_PER_WORKER: u64 = 4;
const PROBES: u64 = 16;
/// So many points compete for each probe. With one, no weight could help a point that lies close behind another.
const RIVALS: usize = 3;

/// What the weight of a worker that holds its share is multiplied by. An empty one gets at most four times its share.
const USUAL_FACTOR: u64 = 16;
const MOST_FACTOR: u64 = 4 * USUAL_FACTOR;

/// Added to every load, so that a difference of a few sessions sways nothing.
const SLACK: u64 = 32;

pub(super) struct Placement {
    key: [u8; 16],
    /// Sorted by position.
    points: Vec<Point>,
}

struct Point {
    position: u32,
    weight: u32,
    worker: SocketAddrV4,
}

impl Placement {
    /// Takes only the near workers, while they have room. That ends well before they would send sessions away.
    pub fn preferring(
        key: [u8; 16],
        workers: &[(SocketAddrV4, Report)],
        is_near: impl Fn(&SocketAddrV4) -> bool,
    ) -> Self {
        let near = Vec::from_iter(workers.iter().copied().filter(|it| is_near(&it.0)));
        let [zone, fleet] =
            [&near, workers].map(|all| Loads::from_iter(all.iter().map(|it| &it.1)));
        let share = fleet.share(zone.weight);
        let most = share + (share / 50).max(2 * near.len() as u64);
        let has_room = u64::from(zone.sessions) < most && !zone.is_busy;
        Self::new(key, if has_room { &near } else { workers })
    }

    /// `workers` are those that take sessions, and none has a weight of 0.
    pub fn new(key: [u8; 16], workers: &[(SocketAddrV4, Report)]) -> Self {
        let pool = Loads::from_iter(workers.iter().map(|it| &it.1));
        let mut points = Vec::with_capacity(workers.len() * POINTS_PER_WORKER as usize);
        for &(worker, report) in workers {
            let load = u64::from(report.sessions) + SLACK;
            let most = if report.busy {
                USUAL_FACTOR
            } else {
                MOST_FACTOR
            };
            let share = pool.share(report.weight) + SLACK;
            let room = share as f64 / load as f64;
            let factor = ((USUAL_FACTOR as f64 * room * room).round() as u64).clamp(1, most);
            let name = FxBuildHasher.hash_one((worker.ip().to_bits(), worker.port()));
            points.extend((0..POINTS_PER_WORKER).map(|index| Point {
                position: draw(name, index),
                weight: factor as u32 * u32::from(report.weight),
                worker,
            }));
        }
        points.sort_unstable_by_key(|point| point.position);
        for tied in points.chunk_by_mut(|one, other| one.position == other.position) {
            tied.sort_unstable_by_key(|point| point.worker);
        }
        Self { key, points }
    }

    /// The hash is keyed, so that a client cannot aim its handshakes at one worker.
    pub fn place(&self, first_id: &[u8]) -> Option<SocketAddrV4> {
        let hash = SipHasher13::new_with_key(&self.key).hash(first_id);
        let nearest = |probe| {
            let position = draw(hash, probe);
            let after = self
                .points
                .partition_point(|point| point.position < position);
            let next = self.points[after..].iter().chain(&self.points);
            let rivals = next.take(RIVALS).map(|point| {
                let distance = u64::from(point.position.wrapping_sub(position)) << 24;
                (distance / u64::from(point.weight), point.worker)
            });
            rivals.min()
        };
        (0..PROBES)
            .filter_map(nearest)
            .min()
            .map(|(_, worker)| worker)
    }
}

/// Output `index` of SplitMix64.
fn draw(seed: u64, index: u64) -> u32 {
    let mut mixed = seed.wrapping_add((index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    (mixed >> 32) as u32
}

#[test]
fn the_unluckiest_worker_gets_more_than_an_even_share_while_it_lacks_a_fifth() {
    let keys = crate::keys::Keys::new(crate::Secrets::new([1; 32]), 0);
    let report = Report {
        sessions: 5000,
        weight: 100,
        ..Report::new(
            &keys,
            crate::Role::Bridge { balancers: 0 },
            crate::State::Ready,
        )
    };
    let mut workers =
        Vec::from_iter((0..400).map(|it| (SocketAddrV4::new(it.into(), 5000), report)));
    let counts = |workers: &[_]| {
        let (placement, mut counts) = (Placement::new([0; 16], workers), [0; 400]);
        for id in 0..100_000u32 {
            counts[placement.place(&id.to_be_bytes()).unwrap().ip().to_bits() as usize] += 1;
        }
        counts
    };
    let before = counts(&workers);
    let unluckiest = (0..400).min_by_key(|it| before[*it]).unwrap();
    workers[unluckiest].1.sessions = 4000;
    let after = counts(&workers)[unluckiest];
    assert!(after > 250, "{} and then {after}", before[unluckiest]);
}
