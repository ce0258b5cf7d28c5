//! A sign of life for a balancer that does not answer heartbeats.

use std::net::SocketAddr;

use homing_route::tunnel::{Header, Kind};

use super::Worker;

impl Worker {
    /// Sends an empty packet for no phone. Heartbeats may be lost where sessions' packets pass, and
    /// this needs only the balancer's packet path.
    pub(super) fn show_life(&mut self, balancer: SocketAddr) {
        let header = Header {
            kind: Kind::ToPhone,
            ..Header::control(self.node.epoch.number())
        };
        let datagram = header.seal(&self.node.keys.tunnel.current, &[]);
        self.node.queue(balancer, datagram.into());
    }
}
