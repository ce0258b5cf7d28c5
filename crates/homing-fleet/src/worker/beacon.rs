//! A sign of life for a balancer that does not answer heartbeats.

use std::net::SocketAddr;

use homing_route::tunnel::{Header, Kind};

use super::Worker;
use crate::epoch::oldest_routable;

impl Worker {
    /// Sends an empty packet for no phone. Heartbeats may be lost where sessions' packets pass, and
    /// this needs only the balancer's packet path.
    pub(super) fn show_life(&mut self, balancer: SocketAddr) {
        // It would put that balancer in service, and only a heartbeat can ask it for keys this old.
        let oldest = self.report().oldest_epoch;
        if oldest.is_some_and(|it| it < oldest_routable(self.node.epoch.number())) {
            return;
        }
        let header = Header {
            kind: Kind::ToPhone,
            ..Header::control(self.node.epoch.number())
        };
        let datagram = header.seal(&self.node.keys.tunnel.current, &[]);
        self.node.queue(balancer, datagram.into());
    }
}
