//! The shares of phones that workers past their capacity have asked a balancer to let through.
//!
//! Each ID has a place on a circle, and an arc as wide as the share goes round it. A phone on the arc
//! loses nothing, so its exchange finishes. Any other is told when the arc will reach it. So phones
//! take turns, and the balancer remembers none of them. A copy of a packet gets the same verdict as
//! the packet, wherever it comes from.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use homing_quic::{Admitted, Time};
use rustc_hash::FxHashMap;

use crate::message::Stamp;

/// A share lapses unless the worker repeats it within this long.
const LASTS: Duration = Duration::from_secs(1);
/// A worker's last stamp is kept for this long, so that a copy of its probe counts for nothing.
const REMEMBERED: Duration = Duration::from_secs(600);
/// How long a phone stays on the arc.
const TURN: Duration = Duration::from_millis(1500);

/// A share of the circle, which moves on by its own width in each [`TURN`].
#[derive(Clone, Copy, Default)]
struct Arc {
    /// Its leading edge. A change of width leaves that in place, so phones go on coming in evenly.
    edge: f32,
    width: f32,
}

impl Arc {
    fn after(self, time: Duration) -> Self {
        let edge = (self.edge + self.width * time.div_duration_f32(TURN)).fract();
        Self { edge, ..self }
    }

    /// How long until it reaches a place, unless it is there.
    fn wait(self, place: f32) -> Option<Duration> {
        let ahead = (place - self.edge).rem_euclid(1.0);
        (1.0 - ahead > self.width).then(|| TURN.mul_f32(ahead / self.width))
    }
}

#[derive(Clone, Copy)]
struct Limit {
    told: Time,
    stamp: Stamp,
    /// For sessions, and for newcomers.
    arcs: [Arc; 2],
}

/// Shared by a balancer's packet threads, since a probe reaches only one of them.
#[derive(Default)]
pub(crate) struct Admissions {
    /// When a worker last told of its share, in microseconds.
    changed: AtomicU64,
    limits: Mutex<FxHashMap<SocketAddr, Limit>>,
}

impl Admissions {
    pub fn set(&self, now: Time, worker: SocketAddr, stamp: Stamp, admitted: Admitted) {
        let mut limits = self.limits.lock().unwrap_or_else(PoisonError::into_inner);
        limits.retain(|_, it| now - it.told < REMEMBERED);
        let last = limits.get(&worker);
        if last.is_some_and(|it| it.stamp.run == stamp.run && it.stamp.micros >= stamp.micros) {
            return;
        }
        let mut arcs = last.map_or_else(Default::default, |it| it.arcs_at(now));
        (arcs[0].width, arcs[1].width) = (admitted.sessions, admitted.newcomers);
        let told = now;
        limits.insert(worker, Limit { told, stamp, arcs });
        let changed = now.as_micros().max(self.changed.load(Relaxed) + 1);
        self.changed.store(changed, Relaxed);
    }
}

impl Limit {
    fn arcs_at(&self, now: Time) -> [Arc; 2] {
        self.arcs.map(|it| it.after((now - self.told).min(LASTS)))
    }
}

/// One packet thread's copy of the [`Admissions`] that are in force.
#[derive(Default)]
pub(super) struct Limits {
    copied: u64,
    limits: FxHashMap<SocketAddr, Limit>,
}

impl Limits {
    /// Brings the copy up to date, and says whether any worker has a limit.
    #[inline]
    pub fn follow(&mut self, now: Time, shared: &Admissions) -> bool {
        let changed = shared.changed.load(Relaxed);
        if changed == 0 || now - Time::from_micros(changed) >= LASTS {
            return false;
        }
        if std::mem::replace(&mut self.copied, changed) != changed {
            let all = shared.limits.lock().unwrap_or_else(PoisonError::into_inner);
            let in_force = all.iter().filter(|(_, it)| now - it.told < LASTS);
            self.limits = in_force.map(|(worker, it)| (*worker, *it)).collect();
        }
        true
    }

    /// How long the sender of this ID must wait, unless it is let through.
    pub fn wait(&self, now: Time, worker: SocketAddr, id: &[u8], is_new: bool) -> Option<Duration> {
        let limit = self
            .limits
            .get(&worker)
            .filter(|it| now - it.told < LASTS)?;
        // Our IDs are encrypted, and a client's are random.
        let place = f32::from(u16::from_le_bytes(*id.last_chunk()?)) / 65_536.0;
        limit.arcs_at(now)[usize::from(is_new)].wait(place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const WORKER: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
    const QUARTER: Admitted = Admitted {
        sessions: 0.25,
        newcomers: 1.0,
    };

    fn at(ms: u32) -> Time {
        Time::ZERO + MS * (ms + 1)
    }

    fn stamp(ms: u32) -> Stamp {
        let micros = at(ms).as_micros();
        Stamp { run: 1, micros }
    }

    /// The waits of 256 sessions, spread evenly round the circle.
    fn waits(shared: &Admissions, ms: u32, is_new: bool) -> Vec<Option<Duration>> {
        let mut limits = Limits::default();
        limits.follow(at(ms), shared);
        let wait = |place| limits.wait(at(ms), WORKER, &[7, place], is_new);
        (0..=u8::MAX).map(wait).collect()
    }

    #[test]
    fn the_share_gets_through_and_each_other_phone_has_its_turn_when_it_was_told() {
        let shared = Admissions::default();
        shared.set(at(0), WORKER, stamp(0), QUARTER);
        let told = waits(&shared, 0, false);
        assert_eq!(told.iter().filter(|it| it.is_none()).count(), 64);
        assert!(waits(&shared, 0, true).iter().all(Option::is_none));
        for ms in (100..6000).step_by(100) {
            shared.set(at(ms), WORKER, stamp(ms), QUARTER);
            for (now, told) in waits(&shared, ms, false).iter().zip(&told) {
                let is_due = told.is_some_and(|it| (it + MS..it + TURN - MS).contains(&(MS * ms)));
                assert!(now.is_none() || !is_due, "{told:?} at {ms}");
            }
        }
    }

    #[test]
    fn a_share_lapses_and_a_copy_of_its_probe_does_not_bring_it_back() {
        let shared = Admissions::default();
        shared.set(at(0), WORKER, stamp(0), QUARTER);
        assert!(waits(&shared, 999, false).iter().any(Option::is_some));
        shared.set(at(1000), WORKER, stamp(0), QUARTER);
        assert!(waits(&shared, 1000, false).iter().all(Option::is_none));
    }
}
