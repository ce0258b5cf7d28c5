//! The connections to bridges that a dialer has its driver keep.

use super::Dialer;
use super::race::Goal;
use crate::{Path, Time};

#[derive(Default)]
pub(super) struct Ports {
    wanted: Option<Path>,
    opening: Option<(Path, u32)>,
    count: u32,
    networks_without_udp: Vec<u32>,
}

impl Dialer {
    /// A TCP port that the driver should connect to a bridge, on the path that
    /// [`path_of`](crate::path_of) names. Ask when `poll_transmit` has given `None`. The driver
    /// drops the connection, or the attempt, once [`uses_path`](Self::uses_path) is false.
    pub fn poll_tcp_dial(&mut self) -> Option<u32> {
        let path = self.tcp.wanted.take()?;
        self.tcp.count += 1;
        self.tcp.opening = Some((path, path.tcp_port(self.tcp.count)));
        self.tcp.opening.map(|(_, local)| local)
    }

    /// This TCP port takes datagrams from now on.
    pub fn tcp_opened(&mut self, now: Time, local: u32) {
        if self.is_opening(local) {
            self.last_port = self.tcp.opening.take();
            self.dial_afresh(now);
        }
    }

    /// This TCP port has failed to open, or has closed. The dialer asks for another if it needs one.
    pub fn tcp_closed(&mut self, now: Time, local: u32) {
        self.tcp.opening.take_if(|it| it.1 == local);
        self.last_port.take_if(|it| it.1 == local);
        self.advance(now);
    }

    /// This TCP port's bridge will soon stop. The port serves until another has answered.
    pub fn tcp_draining(&mut self, now: Time, local: u32) {
        self.tcp.wanted = self.choice.find(crate::path_of(local));
        self.advance(now);
    }

    /// Say false while a TCP port has 16 kB or more unsent. Bulk data then waits, so that messages
    /// pass it. Small packets still come.
    pub fn set_writable(&mut self, local: u32, is_writable: bool) {
        for slot in &mut self.slots {
            slot.connection.set_writable(local, is_writable);
        }
    }

    /// The networks, as [`Path::network`] names them, on which TCP has worked and UDP has not.
    pub fn networks_without_udp(&self) -> impl Iterator<Item = u32> {
        self.tcp.networks_without_udp.iter().copied()
    }

    /// Restores what an earlier start has found, so that dials there do not wait for UDP.
    pub fn set_networks_without_udp(&mut self, networks: impl IntoIterator<Item = u32>) {
        self.tcp.networks_without_udp = networks.into_iter().take(16).collect();
    }

    pub(super) fn want_tcp(&mut self) {
        self.tcp.wanted = self.choice.chosen.filter(|path| path.has_tcp);
    }

    pub(super) fn is_opening(&self, local: u32) -> bool {
        !matches!(self.goal, Goal::Satisfied) && self.tcp.opening.is_some_and(|it| it.1 == local)
    }
}
