//! The fleet's timers, together because each bounds the next.

use std::time::Duration;

use homing_quic::Time;

/// The most between two heartbeats of one node to one balancer.
pub const BEAT: Duration = Duration::from_millis(200);
/// A worker replies through another balancer, and a balancer gives up a relay, when the one in use
/// has not answered for this long.
pub const UNANSWERED: Duration = Duration::from_millis(200);
/// A living backend has sent its next heartbeat after this long. A worker that it has not named by
/// then is probed.
pub const NEXT_BEAT: Duration = Duration::from_millis(240);
/// A worker that has not answered a probe for this long is in doubt.
pub const PROBE_WAIT: Duration = Duration::from_millis(100);
/// A balancer that starts, wakes or is reconnected has heard every living backend after this long.
pub const CATCH_UP: Duration = Duration::from_millis(500);
/// A process that has spoken behind a closed port may lose two heartbeats, and is still found dead within a second.
pub const THREE_BEATS: Duration = Duration::from_millis(750);
/// A longer gap in a balancer's own work is a pause, in which a sign of life may have been lost.
pub const PAUSE: Duration = Duration::from_millis(800);
/// A balancer that has reached no backend for this long is unfit.
pub const NO_BACKEND: Duration = Duration::from_secs(1);
/// A node is not heard once nothing has gone to it and back for this long.
pub const UNHEARD: Duration = Duration::from_secs(2);
/// A message counts only if it echoes a reading of its receiver's clock that is at most this old.
pub const FRESH: Duration = Duration::from_secs(3);
/// The silence that draws long doubts. It is over the 8 s pause that sessions survive, and leaves a phone
/// time for three rounds of them within 15 s.
pub const LONG_DOUBT: Duration = Duration::from_secs(9);
/// A slow router has dropped a balancer that has been unheard for this long. It is less than any
/// silence that ends a session, with the rounds that follow a long doubt.
pub const SLOW_ROUTER: Duration = Duration::from_millis(10_300);
/// The silence that draws resets. It is well over the 8 s pause that sessions survive. With its ballot
/// it is over in 12 s, which leaves a phone 3 s to be told within 15 s.
pub const SILENCE: Duration = Duration::from_millis(11_500);
/// A worker that has had no quorum's answer for this long may have had its phones reset meanwhile. A balancer
/// that is cut off with it claims a quorum for [`UNHEARD`] more, and the last second allows for heartbeats.
pub const MAYBE_RESET: Duration =
    (SILENCE.saturating_sub(UNHEARD)).saturating_sub(Duration::from_secs(1));
/// How long the phones of a lost worker may go on using its IDs: over their idle timeout.
pub const PHONE_MEMORY: Duration = Duration::from_secs(200);
/// How long a silent balancer's address is still tried, and a death is remembered at the least.
pub const MEMORY: Duration = Duration::from_secs(600);

/// The time `ago` before `now`.
pub fn before(now: Time, ago: Duration) -> Time {
    Time::from_micros((now - (Time::ZERO + ago)).as_micros() as u64)
}
