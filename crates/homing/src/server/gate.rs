//! The kernel's sieve in front of a server that has no balancer to refuse for it.
//!
//! It stays open for as long as the listener's governor can read all that comes.

use std::net::SocketAddr;
use std::time::Duration;

use homing_quic::Time;
use homing_udp::{Framing, Reading, Shedding, Socket};

/// It may close for this long after the governor has left datagrams unread.
const ALERT: Duration = Duration::from_secs(1);
const PERIOD: Duration = Duration::from_millis(50);

pub(super) struct Gate {
    shedding: Shedding,
    alert_until: Time,
}

impl Gate {
    pub fn new() -> Self {
        Self {
            shedding: Shedding::of_server(),
            alert_until: Time::ZERO,
        }
    }

    #[inline]
    pub fn took(&mut self, from: SocketAddr, datagram: &[u8]) {
        self.shedding.took(datagram, || from.into());
    }

    /// The least share of senders that the socket takes, of any class, or of a flood's datagrams.
    pub fn least_share(&self) -> f32 {
        let senders = self.shedding.sieve().map_or(1.0, |it| it.least_share());
        senders.min(self.shedding.floods_share())
    }

    pub fn is_sieving(&self) -> bool {
        self.shedding.sieve().is_some()
    }

    /// Sets the sieve by the listener's `age`, and gives when to call again if no datagram comes.
    pub fn review(&mut self, now: Time, socket: &Socket, age: (Duration, bool)) -> Time {
        let (age, is_skipping) = age;
        if is_skipping || self.is_sieving() {
            self.alert_until = now + ALERT;
        }
        let (age, is_behind) = (
            age * u32::from(now < self.alert_until),
            now < self.alert_until,
        );
        let reading = Reading {
            wait: age,
            age,
            is_strained: is_behind,
            is_behind,
        };
        self.shedding.on_batch(now - Time::ZERO, reading);
        if self.shedding.review(now - Time::ZERO, age.is_zero()) {
            // A sieve sees datagrams that arrive joined as one, so they must come singly.
            // Without its sieve the server still serves, from a longer queue.
            let _ = socket.set_joining(!self.is_sieving());
            let _ = self.shedding.apply(socket, Framing::Bare);
        }
        match self.is_sieving() {
            true => now + PERIOD,
            false => Time::NEVER,
        }
    }
}
