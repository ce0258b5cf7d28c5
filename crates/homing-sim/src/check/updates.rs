//! P12: how long an update may take while one of its phone's paths is sound.

use std::time::Duration;

use super::evidence::{Evidence, Journey, millis};
use super::handover::ALLOWANCE;
use super::{Judge, Millis, Node, Promise, SessionId};

/// P12 is for updates of this many bytes at most, with those that they wait behind.
const SMALL: u64 = 4000;
/// With four round trips, the time in which a phone validates a new path, or notices a mended one.
const SETTLING: Duration = Duration::from_secs(2);
/// With no warm standby, only the phone's keep-alive can find that a path has died.
const COLD_ALLOWANCE: Duration = Duration::from_secs(2);
/// A failed node or a full fleet can cost a standby its validation, which is renewed within this time.
const RENEWAL: Duration = Duration::from_secs(25);

/// A path of the phone's, as the network knows it.
#[derive(Clone, Copy, Debug)]
pub struct PathRecord {
    /// Since when it has lost no packet or address, and held up no packet.
    pub sound_since: Option<Duration>,
    /// The longest base round trip that it has had, with its jitter.
    pub rtt: Duration,
    /// The longest that its radio can take to wake.
    pub wake: Duration,
}

/// An update, and the ways that it could have come by.
pub struct Wait<'a> {
    pub written: Duration,
    pub bytes: u64,
    pub paths: &'a [PathRecord],
    pub standby_is_cold: bool,
}

/// A session's updates, since it last had none on their way.
#[derive(Default)]
pub(super) struct Backlog {
    since: Duration,
    bytes: u64,
    last_read: Duration,
}

impl Judge {
    /// The wait for an update has ended, with its reading or with the run.
    pub fn update_awaited(&mut self, at: Duration, id: SessionId, wait: &Wait<'_>) {
        let phone = &mut self.phones[id.phone as usize];
        let last_move = phone.last_move;
        let Some((session, _)) = phone.watch(id.serial) else {
            return;
        };
        let (delivered, note) = self.last_delivery;
        let journey = Journey {
            last: (delivered == at && note.session == Some(id)).then(|| note.exit()),
            lateness: millis(self.lateness),
            ..session.journey(wait.written, at)
        };
        self.results.submit([Evidence::Update(journey.clone())]);

        let backlog = &mut session.backlog;
        if wait.written >= backlog.last_read {
            (backlog.since, backlog.bytes) = (wait.written, 0);
        }
        (backlog.last_read, backlog.bytes) = (at, backlog.bytes + wait.bytes);
        let (since, bytes) = (backlog.since, backlog.bytes);

        let rtt = wait.paths.iter().map(|it| it.rtt).max().unwrap_or_default();
        let has_settled =
            |from: Duration| from.max(last_move).max(session.opened) + SETTLING + 4 * rtt <= since;
        let sound = (wait.paths.iter()).filter(|it| it.sound_since.is_some_and(has_settled));
        let (Some(wake), Some(owner)) = (sound.map(|it| it.wake).min(), session.owner) else {
            return;
        };
        let (faults, lately) = (&self.faults, since.saturating_sub(RENEWAL));
        if bytes > SMALL
            || faults.lossy_links
            || self.last_told_full >= Some(lately)
            || faults.hit_a_balancer(lately, at)
            || faults.hit_a_bridge(lately, at)
            || faults.hit(Node::Backend(owner), lately, at)
            || faults.lost(owner, session.opened, at)
        {
            return;
        }
        let cold = (COLD_ALLOWANCE + 2 * rtt) * u32::from(wait.standby_is_cold);
        let limit = 3 * rtt + ALLOWANCE + wake + cold;
        let took = at.saturating_sub(wait.written);
        (self.results).submit((took > limit).then(|| Evidence::LateUpdate(journey, millis(limit))));
        (self.results).check(Promise::P12, wait.written, took <= limit, || {
            let (took, limit) = (Millis(took), Millis(limit));
            format!(
                "{session}: an update waited for {took} beside a sound path; the limit is {limit}"
            )
        });
    }
}
