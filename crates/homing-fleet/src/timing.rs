//! The fleet's timers, together because each bounds the next.

use std::time::Duration;

use homing_quic::Time;

/// Between the heartbeats of one node to one balancer.
pub const BEAT: Duration = Duration::from_millis(500);

/// Between the heartbeats of a node that is catching up.
pub const EAGER_BEAT: Duration = Duration::from_millis(100);

/// Between the signs of life of a worker that no balancer answers: the shortest gap between two
/// silences that is sure to keep them apart.
pub const BEACON: Duration = Duration::from_millis(5);

/// A worker replies through another balancer, and a balancer looks for another way to a worker,
/// when it has had no answer for this long.
pub const UNANSWERED: Duration = Duration::from_millis(200);

/// A starting balancer has heard every living worker after this long.
pub const CATCH_UP: Duration = Duration::from_millis(600);

/// One missed heartbeat: the worker gets no new sessions, and the other balancers are asked. Their
/// answers are then in by the time that a machine which sends one ICMP report a second has sent one.
pub const OVERDUE: Duration = Duration::from_millis(650);

/// Two missed heartbeats: the node is no longer heard.
pub const SUSPECT_AFTER: Duration = Duration::from_millis(1200);

/// A message counts only if it echoes a reading of its receiver's clock that is at most this old.
pub const FRESH: Duration = Duration::from_secs(3);

/// A balancer that hears no other node for this long takes no traffic.
pub const ISOLATED_AFTER: Duration = Duration::from_secs(3);

/// From a report that a worker's port is closed to the verdict, if no balancer hears it meanwhile.
pub const CLOSED_VERDICT: Duration = Duration::from_millis(300);

/// The same, if a balancer that was heard until now does not answer.
pub const CLOSED_VERDICT_UNANSWERED: Duration = Duration::from_millis(500);

/// Between questions about a worker whose port was reported closed.
pub const CLOSED_INQUIRY: Duration = Duration::from_millis(100);

/// Silence that means death: an 8 s pause, a heartbeat either side of it, and a second to spare.
pub const SILENT_VERDICT: Duration = Duration::from_secs(10);

/// A worker that has had no answer for this long may have been declared dead meanwhile.
pub const MAYBE_CONDEMNED: Duration = Duration::from_secs(9);

/// From a worker's last heartbeat until other balancers have been told to hold its keys: it is no
/// longer heard, an inquiry comes round, and a heartbeat follows.
pub const HOLD_SPREADS: Duration = Duration::from_millis(2500);

/// How long a silent balancer's address is remembered, and a death at the least.
pub const MEMORY: Duration = Duration::from_secs(600);

/// The time `ago` before `now`.
pub fn before(now: Time, ago: Duration) -> Time {
    Time::from_micros((now - (Time::ZERO + ago)).as_micros() as u64)
}
