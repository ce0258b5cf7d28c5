//! A phone's ranked list of ways to the fleet. Dials and moves share it, and it outlives sessions.
//!
//! Each path that the application allows has a way by UDP, and may have one by TCP. Routers hash
//! the source port, so each new port of a way leads to a balancer at random, and the driver may
//! also point it at another of the fleet's addresses. See `journal/one-list-of-ways.md`.

use std::time::Duration;

use smallvec::SmallVec;

use super::bridge::{Bridge, Need};
use super::budget::Budget;
use super::firewalls::{Firewalls, Udp};
use super::flow::Reading;
use super::plan::{firewall_silence, udp_head_start};
use crate::paths::{Choice, number_of};
use crate::{Kind, Path, Time, path_of};

#[derive(Default)]
pub(crate) struct Ways {
    /// The best is first: every path by UDP, in the application's order, and then by TCP.
    pub list: Vec<Way>,
    pub budget: Budget,
    pub firewalls: Firewalls,
    /// The networks of which the application has said whether they are metered.
    pub metered: SmallVec<[(u32, bool); 2]>,
    /// When a doubt or a handshake's answer last showed that the fleet is within reach.
    fleet_heard: Time,
    /// The latest time for a session on TCP to try UDP again.
    retry_at: Option<Time>,
    ports_named: u32,
}

pub(crate) struct Way {
    pub path: Path,
    /// The UDP port on which the fleet was last heard, or the latest TCP port to be named.
    port: u32,
    /// The state of that connection, if the way is by TCP.
    bridge: Option<Bridge>,
    pub turns: Turns,
    /// Its further UDP ports that a datagram has come to, by their numbers.
    heard: [u32; 8],
}

/// A way's part in the dial that is under way.
#[derive(Default)]
pub(crate) struct Turns {
    /// The number of its latest handshake.
    pub latest: Option<u32>,
    pub in_this_race: usize,
    /// It won a race and gave no session. It would win again, so it sits out until the others fail.
    pub sits_out: bool,
}

/// How a session's port or a dial is faring, which decides whether it should take to TCP.
#[derive(Clone, Copy)]
pub(crate) struct PortStatus {
    pub path: Path,
    pub port: u32,
    /// It has never been answered.
    pub is_new: bool,
    /// Since when it has awaited an answer, and how long that may take.
    pub since: Time,
    pub limit: Duration,
    /// The round trip that it had, if further ports and handshakes are searching for it.
    pub searched_at_rtt: Option<Duration>,
}

impl Way {
    /// Its best port, unless it has none open.
    pub fn port(&self) -> Option<u32> {
        match &self.bridge {
            Some(bridge) => bridge.is_open.then(|| bridge.ports[0]),
            None => Some(self.port),
        }
    }

    pub fn kind(&self) -> Kind {
        Kind::of(self.port)
    }

    /// Whether it can be tried from further ports at no cost but the packets.
    pub fn has_ports(&self) -> bool {
        self.path.has_ports && self.bridge.is_none()
    }

    fn heard_bit(&mut self, port: u32) -> (&mut u32, u32) {
        let number = number_of(port);
        (
            &mut self.heard[usize::from(number / 32)],
            1 << (number % 32),
        )
    }

    pub fn owns(&self, port: u32) -> bool {
        self.path.name == path_of(port) && self.kind() == Kind::of(port)
    }
}

impl Ways {
    /// Ranks the ways of the paths that `choice` allows, and forgets the rest.
    pub fn follow(&mut self, choice: &Choice) {
        let udp = choice.for_dials().map(|path| (path, path.name));
        let tcp = choice.for_dials().filter(|path| path.has_tcp);
        let mut rank = 0;
        for (path, port) in udp.chain(tcp.map(|path| (path, path.tcp_port_after(path.name)))) {
            let place = self.list.iter().position(|way| way.owns(port));
            let place = place.unwrap_or_else(|| {
                self.list.push(Way {
                    path,
                    port,
                    bridge: (Kind::of(port) == Kind::Tcp).then(Bridge::default),
                    turns: Turns::default(),
                    heard: [0; 8],
                });
                self.list.len() - 1
            });
            self.list.swap(rank, place);
            rank += 1;
        }
        self.list.truncate(rank);
    }

    pub fn is_metered(&self, network: u32) -> Option<bool> {
        (self.metered.iter().find(|it| it.0 == network)).map(|it| it.1)
    }

    /// How a dial is faring on the path of this rank. A metered network is a cell, which seldom blocks UDP.
    pub fn dial_status(&self, path: Path, rank: u32, since: Time) -> PortStatus {
        let is_metered = self.is_metered(path.network) == Some(true);
        PortStatus {
            path,
            port: path.name,
            is_new: true,
            since,
            limit: udp_head_start(rank, is_metered || self.firewalls.has_worked(path.network)),
            searched_at_rtt: None,
        }
    }

    pub fn of_port(&mut self, port: u32) -> Option<&mut Way> {
        self.list.iter_mut().find(|way| way.owns(port))
    }

    pub fn fresh_port(&mut self, path: Path) -> u32 {
        self.ports_named = self.ports_named.wrapping_add(1);
        if !path.has_ports {
            return path.name;
        }
        let port = path.port(self.ports_named);
        if let Some((word, bit)) = self.of_port(port).map(|way| way.heard_bit(port)) {
            *word &= !bit;
        }
        port
    }

    /// Whether a datagram may leave by this port. A guess is paid for.
    pub fn may_send(&mut self, now: Time, port: u32) -> bool {
        if port == path_of(port) || Kind::of(port) == Kind::Tcp {
            return true;
        }
        let heard = self.of_port(port).map(|way| way.heard_bit(port));
        heard.is_none_or(|(word, bit)| *word & bit != 0) || self.budget.pay(now)
    }

    /// Another session is watched from now on, and its counts do not continue the last one's.
    pub fn watch_afresh(&mut self) {
        self.firewalls.flow = Default::default();
    }

    /// The watched session runs on this port, and is answered.
    pub fn on_carried(&mut self, now: Time, reading: &Reading<'_>) {
        self.begin_dials_at(reading.port);
        let had_failed = self.firewalls.udp(reading.path.network).has_failed();
        self.firewalls.on_carried(now, reading);
        // A firewall that blocks only one direction ends a silence by UDP, as a stall does.
        if Kind::of(reading.port) == Kind::Tcp && !had_failed {
            self.budget.trust_alarms();
        }
    }

    /// An authentic datagram has come to this port.
    pub fn on_datagram(&mut self, now: Time, port: u32, len: usize) {
        self.firewalls.flow.on_datagram(now, port, len);
        if let Some(way) = self.of_port(port).filter(|way| way.kind() == Kind::Udp) {
            let network = way.path.network;
            let (word, bit) = way.heard_bit(port);
            *word |= bit;
            self.firewalls.on_udp_answer(network);
        }
    }

    /// A doubt or the answer to a handshake has come to this port.
    pub fn on_fleet_heard(&mut self, now: Time, port: u32) {
        self.begin_dials_at(port);
        self.fleet_heard = now;
    }

    fn open_tcp(&mut self, path: Path) -> Option<u32> {
        self.of_port(path.tcp_port_after(path.name))?.port()
    }

    /// An answer by UDP is overdue. That ends a trial of barred UDP, and this says whether TCP is ready.
    pub fn falls_back(&mut self, now: Time, path: Path) -> bool {
        self.open_tcp(path).is_some() && self.firewalls.end_trial(now, path.network)
    }

    /// The port of the other kind, or the newer TCP connection, that this one should give way to.
    pub fn offer(&mut self, now: Time, status: PortStatus) -> Option<u32> {
        let PortStatus { path, port, .. } = status;
        if let Some(tcp) = self.open_tcp(path).filter(|&tcp| tcp != port) {
            let is_barred =
                Kind::of(port) == Kind::Tcp || self.firewalls.bars_udp(now, path.network);
            return (status.is_new || is_barred || self.fails_at(status) <= now).then_some(tcp);
        }
        let returns =
            Kind::of(port) == Kind::Tcp && self.firewalls.take_retry(now, path.network, port);
        returns.then(|| self.fresh_port(path))
    }

    /// Keeps a TCP connection on each path where one of these needs it, and on no other. Returns
    /// whether UDP should have a last try first.
    pub fn tend_bridges(&mut self, now: Time, rtt: Duration, statuses: &[PortStatus]) -> bool {
        let on_tcp = statuses.iter().filter(|it| Kind::of(it.port) == Kind::Tcp);
        let retries = on_tcp.filter_map(|it| self.firewalls.retry_at(it.path.network));
        self.retry_at = retries.filter(|&at| at > now).min();
        let mut asks_udp = false;
        for index in self.list.partition_point(|way| way.bridge.is_none())..self.list.len() {
            let path = self.list[index].path;
            let here = || statuses.iter().filter(|it| it.path == path);
            let needed_at = here().map(|&it| self.needs_tcp_at(it)).min();
            let silent_since = here().map(|it| it.since.max(self.fleet_heard)).min();
            let users = here().filter(|it| Some(it.port) == self.list[index].port());
            let dead_at = (users.map(|it| it.since.max(self.fleet_heard) + it.limit)).min();
            let udp = self.firewalls.udp(path.network);
            if let Some(bridge) = &mut self.list[index].bridge {
                let need = Need {
                    at: needed_at.unwrap_or(Time::NEVER),
                    silent_since: silent_since.unwrap_or(Time::NEVER),
                    dead_at: dead_at.unwrap_or(Time::NEVER),
                };
                asks_udp |= bridge.tend(now, udp, rtt, need);
            }
        }
        asks_udp
    }

    pub fn deadline(&self) -> Option<Time> {
        let due = (self.list.iter()).filter_map(|way| way.bridge.as_ref()?.due);
        due.chain(self.retry_at).min()
    }

    /// Names come round again, so one that `is_held` by a session is passed over.
    pub fn take_tcp_dial(&mut self, is_held: impl Fn(u32) -> bool) -> Option<u32> {
        self.list.iter_mut().find_map(|way| {
            let bridge = way.bridge.as_mut()?;
            std::mem::take(&mut bridge.owes_attempt).then(|| {
                for _ in 0..u8::MAX {
                    way.port = way.path.tcp_port_after(way.port);
                    if !is_held(way.port) {
                        break;
                    }
                }
                bridge.add_attempt(way.port);
                way.port
            })
        })
    }

    /// The state of this TCP port, unless it has been given up.
    pub fn bridge(&mut self, port: u32) -> Option<&mut Bridge> {
        let bridge = self.of_port(port)?.bridge.as_mut();
        bridge.filter(|bridge| bridge.ports.contains(&port))
    }

    pub fn uses(&self, port: u32) -> bool {
        self.list.iter().any(|way| match &way.bridge {
            Some(bridge) => bridge.ports.contains(&port),
            None => way.port == port,
        })
    }

    fn begin_dials_at(&mut self, port: u32) {
        if let Some(way) = self.of_port(port).filter(|way| way.bridge.is_none()) {
            way.port = port;
        }
    }

    fn needs_tcp_at(&self, status: PortStatus) -> Time {
        match self.firewalls.udp(status.path.network) {
            _ if Kind::of(status.port) == Kind::Tcp => Time::ZERO,
            Udp::Barred => Time::ZERO,
            Udp::Silent if status.is_new => Time::ZERO,
            _ => self.fails_at(status),
        }
    }

    /// When a UDP port's silence has lasted long enough to be a firewall's.
    fn fails_at(&self, status: PortStatus) -> Time {
        let udp = self.firewalls.udp(status.path.network);
        status.since.max(self.fleet_heard) + firewall_silence(&status, udp, &self.budget)
    }
}
