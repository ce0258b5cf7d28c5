//! A record of packets that a thread has forwarded lately.
//!
//! A phone never repeats a bare acknowledgement. If one went to a worker that was dead but not yet
//! known to be, only this record lets the phone be told before it next has something to send.

use std::net::SocketAddr;

use homing_quic::Time;
use homing_route::{Endpoint, ID_LEN};

/// 1 MiB: 50 ms of 320,000 packets a second, or half a second of 32,000.
const KEPT: usize = 1 << 14;

/// A phone that has been quiet for longer is left to its next packet, which spreads their return.
const LONGEST_WAIT_MS: u32 = 1000;

/// One cache line.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Packet {
    pub id: [u8; ID_LEN],
    ips: [[u64; 2]; 2],
    ports: [u16; 2],
    /// When it came, in milliseconds. `None` once it has been answered.
    millis: Option<u32>,
}

pub(super) struct Recent {
    packets: Box<[Packet]>,
    /// How many have ever been noted.
    noted: usize,
    /// The first that is yet to be looked at since the last verdict.
    unread: usize,
    /// How many had been noted at that verdict.
    until: usize,
}

impl Packet {
    /// The phone's, and the public one.
    pub fn addresses(&self) -> [SocketAddr; 2] {
        [0, 1].map(|end| {
            let (ip, port) = (self.ips[end], self.ports[end]);
            Endpoint { ip, port }.into()
        })
    }
}

impl Recent {
    pub fn new() -> Self {
        // Not zeros, so that the memory is resident from the start.
        let spent = Packet {
            id: [u8::MAX; ID_LEN],
            ips: [[0; 2]; 2],
            ports: [0; 2],
            millis: None,
        };
        Self {
            packets: vec![spent; KEPT].into(),
            noted: 0,
            unread: 0,
            until: 0,
        }
    }

    #[inline]
    pub fn note(&mut self, now: Time, id: &[u8; ID_LEN], client: SocketAddr, public: SocketAddr) {
        let (client, public) = (Endpoint::from(client), Endpoint::from(public));
        self.keep(Packet {
            id: *id,
            ips: [client.ip, public.ip],
            ports: [client.port, public.port],
            millis: Some(millis(now)),
        });
    }

    #[inline]
    fn keep(&mut self, packet: Packet) {
        self.packets[self.noted % KEPT] = packet;
        self.noted += 1;
    }

    /// Moves the packets that `pick` chooses, and that may still be answered, to `other`.
    pub fn hand_over(
        &mut self,
        now: Time,
        other: &mut Self,
        mut pick: impl FnMut(&Packet) -> bool,
    ) {
        self.review();
        while let Some(packet) = self.answer_next(now, |packet| pick(packet).then_some(*packet)) {
            other.keep(packet);
        }
    }

    /// There has been a verdict, so each packet is to be looked at again.
    pub fn review(&mut self) {
        (self.unread, self.until) = (self.noted.saturating_sub(KEPT), self.noted);
    }

    /// Goes on with the review. A packet for which `answer` gives something is never offered again.
    pub fn answer_next<T>(
        &mut self,
        now: Time,
        mut answer: impl FnMut(&Packet) -> Option<T>,
    ) -> Option<T> {
        while self.unread < self.until {
            let packet = &mut self.packets[self.unread % KEPT];
            self.unread += 1;
            let waited = packet.millis.map(|came| millis(now).wrapping_sub(came));
            if waited.is_some_and(|waited| waited <= LONGEST_WAIT_MS)
                && let Some(answer) = answer(packet)
            {
                packet.millis = None;
                return Some(answer);
            }
        }
        None
    }
}

fn millis(now: Time) -> u32 {
    (now.as_micros() / 1000) as u32
}
