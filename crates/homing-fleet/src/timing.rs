//! The fleet's timers, together because each bounds the next.

use std::time::Duration;

use homing_quic::Time;

/// Between the heartbeats of one node to one balancer.
pub const BEAT: Duration = Duration::from_millis(500);

/// Between the heartbeats of a node that is catching up.
pub const EAGER_BEAT: Duration = Duration::from_millis(100);

/// A worker replies through another balancer, and a balancer relays through another, when the one
/// in use has not answered for this long.
pub const UNANSWERED: Duration = Duration::from_millis(200);

/// A starting balancer has heard every living worker after this long.
pub const CATCH_UP: Duration = Duration::from_millis(600);

/// A living worker has sent its next heartbeat after this long.
pub const NEXT_BEAT: Duration = Duration::from_millis(550);

/// One missed heartbeat. The worker gets no new sessions, and the other balancers are asked about it.
pub const OVERDUE: Duration = Duration::from_millis(650);

/// Two missed heartbeats, and time for a third. The node no longer counts as heard.
pub const UNHEARD: Duration = Duration::from_millis(1500);

/// A message counts only if it echoes a reading of its receiver's clock that is at most this old.
pub const FRESH: Duration = Duration::from_secs(3);

/// A balancer that has been silent for this long is missing. One that has heard no node for this
/// long takes no traffic.
pub const MISSING: Duration = Duration::from_secs(3);

/// How long a worker whose port is reported closed is asked about before it is declared dead.
pub const CLOSED_VERDICT: Duration = Duration::from_millis(300);

/// The silence that means death. It is well over the 8 s pause that sessions survive, and leaves a
/// phone 3 s to be told within 15 s.
pub const SILENT_VERDICT: Duration = Duration::from_secs(12);

/// A worker that has had no answer for this long may have been declared dead meanwhile.
pub const MAYBE_CONDEMNED: Duration = Duration::from_secs(11);

/// How long a silent balancer's address is remembered, and a death at the least.
pub const MEMORY: Duration = Duration::from_secs(600);

/// The time `ago` before `now`.
pub fn before(now: Time, ago: Duration) -> Time {
    Time::from_micros((now - (Time::ZERO + ago)).as_micros() as u64)
}
