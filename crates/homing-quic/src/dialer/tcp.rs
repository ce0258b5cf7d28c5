//! The connections to bridges that a dialer has its driver keep.

use std::time::Duration;

use smallvec::SmallVec;

use super::{Dialer, Role};
use crate::planner::{PortStatus, Udp};
use crate::{Kind, Time};

impl Dialer {
    /// A TCP port that the driver should connect to a bridge, on the path that
    /// [`path_of`](crate::path_of) names. Ask when `poll_transmit` has given `None`. The driver
    /// drops the connection, or the attempt, once [`uses_path`](Self::uses_path) is false.
    pub fn poll_tcp_dial(&mut self) -> Option<u32> {
        let is_held = |port| {
            self.slots
                .iter()
                .any(|it| it.is_held() && it.connection.uses_path(port))
        };
        self.ways.take_tcp_dial(is_held)
    }

    /// Says of each of these [networks](crate::Path::network) whether it is metered, in place of what
    /// was said before. A dial gives UDP longer on one that is, and a phone always watches on one that is not.
    pub fn set_metered(&mut self, networks: impl IntoIterator<Item = (u32, bool)>) {
        self.ways.metered = networks.into_iter().collect();
    }

    /// This TCP port waits for a proxy, or for a better bridge than one that has accepted. The
    /// dialer will not cut the attempt short, so the driver must end it.
    pub fn let_tcp_run(&mut self, local: u32) {
        if let Some(bridge) = self.ways.bridge(local) {
            bridge.is_left_to_run = true;
        }
    }

    /// Whether an attempt with no proxy may be ended within a second, as it is on a
    /// [network](crate::Path::network) where UDP has worked.
    pub fn tcp_is_brief_on(&self, network: u32) -> bool {
        self.ways.firewalls.udp(network) == Udp::Works
    }

    /// This TCP port takes datagrams from now on.
    pub fn tcp_opened(&mut self, now: Time, local: u32) {
        if let Some(bridge) = self.ways.bridge(local) {
            bridge.on_opened(now, local);
        }
        self.advance(now);
    }

    /// This TCP port has failed to open, or has closed. The dialer asks for another if it needs one.
    pub fn tcp_closed(&mut self, now: Time, local: u32) {
        for slot in &mut self.slots {
            slot.connection.lose_port(now, local, &mut self.ways);
        }
        self.tcp_draining(now, local);
    }

    /// This TCP port's bridge will soon stop. The port serves until another has answered.
    pub fn tcp_draining(&mut self, now: Time, local: u32) {
        if let Some(bridge) = self.ways.bridge(local) {
            bridge.give_up(now, local);
        }
        self.advance(now);
    }

    /// Say false while a TCP port has 16 kB or more unsent. Bulk data then waits, so that messages
    /// pass it. Small packets still come.
    pub fn set_writable(&mut self, local: u32, is_writable: bool) {
        for slot in &mut self.slots {
            slot.connection.set_writable(local, is_writable);
        }
    }

    /// The networks, as [`Path::network`](crate::Path::network) names them, on which a session has
    /// needed TCP, and UDP has carried no bulk data since. There are 16 at most.
    pub fn networks_without_udp(&self) -> impl Iterator<Item = u32> {
        self.ways.firewalls.suspects()
    }

    /// Restores what an earlier start has found, so that dials there do not wait for UDP.
    pub fn set_networks_without_udp(&mut self, networks: impl IntoIterator<Item = u32>) {
        (networks.into_iter()).for_each(|network| self.ways.firewalls.suspect(network));
    }

    /// The networks on which UDP worked when they were last tried. With those above, there are 16 at most.
    pub fn networks_with_udp(&self) -> impl Iterator<Item = u32> {
        self.ways.firewalls.sound()
    }

    /// Restores what an earlier start has found, so that dials there give UDP longer before they try TCP.
    pub fn set_networks_with_udp(&mut self, networks: impl IntoIterator<Item = u32>) {
        (networks.into_iter()).for_each(|network| self.ways.firewalls.recall_sound(network));
    }

    /// Tells the list how the sessions and the dial are faring.
    pub(super) fn tend_bridges(&mut self, now: Time) {
        let mut statuses = SmallVec::<[PortStatus; 8]>::new();
        let current = self.current().and_then(|number| self.session(number));
        for slot in self.slots.iter().filter(|it| it.role != Role::Released) {
            // An older session's silence is its backend's while a newer one is heard, and a
            // handshake's counts as the dial's.
            let counts = |it: &PortStatus| match (slot.role, Kind::of(it.port)) {
                (Role::Current, _) => true,
                (Role::Former, kind) => {
                    current.is_none_or(|it| it.is_silent() && kind == Kind::Udp)
                }
                (_, kind) => kind == Kind::Tcp,
            };
            statuses.extend(slot.connection.statuses().map(|it| PortStatus {
                since: if counts(&it) { it.since } else { Time::NEVER },
                searched_at_rtt: (it.searched_at_rtt).map(|_| slot.connection.least_rtt()),
                ..it
            }));
        }
        if let Some(since) = self.dial.unanswered_since() {
            let paths = self.choice.for_dials().zip(0..);
            statuses.extend(paths.map(|(path, rank)| self.ways.dial_status(path, rank, since)));
        }
        // A full fleet is as slow by any way.
        if self.is_crowded(now) {
            statuses.iter_mut().for_each(|it| it.since = Time::NEVER);
        }
        let leader = self.leader();
        let rtt = leader.map_or(Duration::ZERO, |it| self.slots[it].connection.least_rtt());
        if self.ways.tend_bridges(now, rtt, &statuses)
            && let Some(leader) = leader
        {
            self.slots[leader].connection.ping();
        }
    }
}
