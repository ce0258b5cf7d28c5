//! The floor: a sender that knows the link's rate, sends each lost packet again one round trip
//! later, and adds no redundancy.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::link::{Lane, Link};
use crate::trials::ECHO_EVERY;

/// The largest datagram that the link carries, and what QUIC needs of it at the least.
const DATAGRAM: usize = 1452;
const OVERHEAD: usize = 32;
const START: u64 = 20_000_000;
const ACK_EVERY: u64 = 20_000;
const ECHOES: u64 = 50;

/// Microseconds from the first byte to the reply.
pub fn time(link: Link, bytes: usize, seed: u64) -> u64 {
    let [mut up, mut down] = Lane::pair(link, seed);
    let rtt = link.rtt_ms * 1000;
    let mut due: BinaryHeap<_> = (0..bytes)
        .step_by(DATAGRAM - OVERHEAD)
        .map(|at| Reverse((START, (bytes - at + OVERHEAD).min(DATAGRAM))))
        .collect();
    let mut whole = 0;
    while let Some(Reverse((at, len))) = due.pop() {
        match up.carry(at.max(up.busy_until), len) {
            Some(arrival) => whole = whole.max(arrival),
            None => due.push(Reverse((up.busy_until + rtt, len))),
        }
    }
    let mut tries = (0..).map(|round| down.carry(whole + round * rtt, 2 * OVERHEAD));
    tries.find_map(|arrival| arrival).unwrap() - START
}

/// The round trips of small messages while the link is just full. Each goes next, behind no queue,
/// and a lost one is sent again a round trip later.
pub fn echoes(link: Link, seed: u64) -> Vec<u64> {
    let [mut up, mut down] = Lane::pair(link, seed);
    let (mut now, mut acked) = (START, START);
    up.busy_until = START;
    let echo = |_| {
        now += ECHO_EVERY;
        let asked = now;
        loop {
            while up.busy_until < now {
                up.carry(up.busy_until, DATAGRAM);
            }
            let reply = up.carry(now, 2 * OVERHEAD).and_then(|arrival| {
                while acked + ACK_EVERY < arrival {
                    acked += ACK_EVERY;
                    down.carry(acked, OVERHEAD);
                }
                down.carry(arrival, 2 * OVERHEAD)
            });
            match reply {
                Some(arrival) => return arrival - asked,
                None => now += link.rtt_ms * 1000,
            }
        }
    };
    (0..ECHOES).map(echo).collect()
}
