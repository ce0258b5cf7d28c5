//! Signs of life from a worker that no balancer answers.
//!
//! Nobody is told when a cut heals. If it soon opens again, only a packet sent in between keeps
//! two short silences from counting as one long one. The worker sends them, not the balancers,
//! so that a machine which is truly gone costs the fleet nothing.

use std::net::SocketAddr;

use homing_quic::Time;
use homing_route::tunnel::{Header, Kind};

use super::Worker;
use crate::State;
use crate::probe::Probe;
use crate::timing::{BEACON, BEAT};

impl Worker {
    /// One balancer at a time, however many there are: the one that hears it tells the others.
    /// It may be unable to, so it also gets a sign to pass on to one of them.
    pub(super) fn send_beacon(&mut self, now: Time) {
        let at_stake = self.listener.stats().sessions > 0 && self.state() != State::Stopped;
        self.control.next_beacon = now + if at_stake { BEACON } else { BEAT };
        if at_stake && let Some((balancer, other)) = self.links.next_in_turn() {
            self.show_life(balancer);
            if let Some(other) = other {
                let path = vec![self.node.address, balancer, other];
                let sign = Probe::new(self.node.stamp(now), path).seal(&self.node.keys);
                self.node.queue(balancer, sign);
            }
        }
    }

    /// An empty packet for no phone. It needs no fresh echo, and only the balancer's packet path.
    pub(super) fn show_life(&mut self, balancer: SocketAddr) {
        let header = Header {
            kind: Kind::ToPhone,
            ..Header::control(self.node.epoch.number())
        };
        let datagram = header.seal(&self.node.keys.tunnel.current, &[]);
        self.node.queue(balancer, datagram.into());
    }
}
