//! A worker's loop, with no socket and no clock: what it does next.
//!
//! The real driver and the simulator both carry out these steps. What is served in them is the
//! listener's to decide, by its governor.

use std::time::Duration;

use homing_quic::{IdIssuer, Listener, Time};

/// A turn has at most this many datagrams or bytes, so that little piles up in the streams before handlers run.
pub const TURN: usize = 64;
pub const TURN_BYTES: usize = 88 << 10;
/// Datagrams sent before the socket is read again.
pub const SEND_BATCH: usize = 256;
/// A worker that is this late has been paused, and its socket may be full.
pub const PAUSE: Duration = Duration::from_millis(100);
/// Turns that share a flush, and so their acknowledgements.
const TURNS_PER_SEND: usize = 8;
/// After this many runs, what was read is answered before more is, while its sessions are in the cache.
const RUNS_PER_SEND: usize = 48;
/// No handshake begins once others have taken this long, until the socket has been read again.
const HANDSHAKES_TURN: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Step {
    /// Send the heartbeats that are due. The balancers have been counting the worker's silence, and
    /// must not wait for its backlog (P3).
    KeepInTouch,
    /// Serve a turn's datagrams and the timers that are due, call [`Round::on_received`], and let handlers run.
    Receive,
    /// Call [`Round::admit_waiting`], send at most [`SEND_BATCH`] datagrams, and call [`Round::on_sent`].
    Send,
    /// Let the application's own sockets and timers be polled.
    Yield,
    /// Tell the listener, and sleep until a datagram, the [deadline](Round::deadline), or the application's next act.
    #[default]
    Rest,
}

/// The state of a worker's socket.
#[derive(Clone, Copy, Debug, Default)]
pub struct Inlet {
    /// Some of what was read has not been served.
    pub is_mid_batch: bool,
    /// The last read may have left more.
    pub is_readable: bool,
    /// It is reading what came during a pause. That is mostly repeats, so answers should wait.
    pub is_reading_backlog: bool,
}

impl Inlet {
    pub fn is_empty(self) -> bool {
        !(self.is_mid_batch || self.is_readable)
    }
}

#[derive(Default)]
pub struct Round {
    last: Step,
    began: Time,
    turns: usize,
    runs: usize,
    /// The last send left some.
    has_unsent: bool,
    deadline: Time,
    last_length: Duration,
}

impl Round {
    pub fn next(&mut self, now: Time, inlet: Inlet) -> Step {
        let was_paused = now - self.deadline >= PAUSE;
        let reads_on = inlet.is_mid_batch || (inlet.is_readable && self.runs < RUNS_PER_SEND);
        self.last = match self.last {
            Step::Rest | Step::Yield if was_paused => Step::KeepInTouch,
            Step::Rest | Step::Yield | Step::KeepInTouch => {
                (self.began, self.turns, self.runs) = (now, 0, 0);
                Step::Receive
            }
            // Answers that pile up would be a queue that no wait shows.
            Step::Receive if reads_on && self.turns < TURNS_PER_SEND && !self.has_unsent => {
                Step::Receive
            }
            Step::Receive if inlet.is_reading_backlog && was_paused => Step::Yield,
            Step::Receive => Step::Send,
            Step::Send => {
                self.last_length = now - self.began;
                match inlet.is_empty() && now < self.deadline {
                    true => Step::Rest,
                    false => Step::Yield,
                }
            }
        };
        self.last
    }

    pub fn on_received(&mut self, runs: usize) {
        self.turns += 1;
        self.runs += runs;
    }

    /// Begins handshakes with the time that sessions leave, and says whether more wait.
    pub fn admit_waiting<I: IdIssuer + ?Sized>(
        listener: &mut Listener<I>,
        now: Time,
        inlet: Inlet,
        mut clock: impl FnMut(&Listener<I>) -> Time,
    ) -> bool {
        listener.on_step(now);
        let mut waiting = listener.admit_waiting(now, inlet.is_empty());
        while waiting && inlet.is_empty() && clock(listener) - now < HANDSHAKES_TURN {
            waiting = listener.admit_waiting(now, true);
        }
        waiting
    }

    /// `deadline` is when there is next work, and `has_unsent` if the batch was full.
    pub fn on_sent(&mut self, deadline: Time, has_unsent: bool) {
        (self.deadline, self.has_unsent) = (deadline, has_unsent);
    }

    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// How long it last took from a read to a flush. A probe may have waited as long to leave.
    pub fn last_length(&self) -> Duration {
        self.last_length
    }
}
