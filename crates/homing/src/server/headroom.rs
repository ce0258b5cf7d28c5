//! Room in a worker's socket for what comes just after a pause.
//!
//! Linux frees a full UDP socket's memory only once a quarter of it has been read. A worker that
//! wakes would drop new packets for that long, when its phones' probe timeouts are at their longest.
//! So a quarter is held back, and opened until the backlog is gone.

use std::io;
use std::time::{Duration, Instant};

use homing_fleet::round::PAUSE;
use homing_udp::Socket;

pub(super) struct Headroom {
    whole_bytes: usize,
    is_open: bool,
    last_turn: Instant,
    woke: Instant,
}

impl Headroom {
    /// The reserve comes on top of the socket's size, as far as the kernel grants it.
    pub fn new(socket: &Socket) -> io::Result<Self> {
        socket.set_receive_buffer_bytes(socket.receive_buffer_bytes()? / 3 * 4)?;
        let mut headroom = Self {
            whole_bytes: socket.receive_buffer_bytes()?,
            is_open: true,
            last_turn: Instant::now(),
            woke: Instant::now(),
        };
        headroom.on_caught_up(socket);
        Ok(headroom)
    }

    pub fn on_turn(&mut self, socket: &Socket) {
        let now = Instant::now();
        if now - std::mem::replace(&mut self.last_turn, now) >= PAUSE && !self.is_open {
            self.woke = now;
            self.set_open(socket, true);
        }
    }

    /// How long ago it woke from a pause, until it has caught up.
    pub fn awake_for(&self) -> Option<Duration> {
        self.is_open.then(|| self.last_turn - self.woke)
    }

    pub fn on_caught_up(&mut self, socket: &Socket) {
        self.set_open(socket, false);
    }

    fn set_open(&mut self, socket: &Socket, open: bool) {
        if std::mem::replace(&mut self.is_open, open) != open {
            let reserve = if open { 0 } else { self.whole_bytes / 4 };
            // The same call worked in `new`, and a failure would cost only the reserve.
            let _ = socket.set_receive_buffer_bytes(self.whole_bytes - reserve);
        }
    }
}
