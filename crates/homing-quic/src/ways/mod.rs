//! A phone's ranked list of ways to the fleet. Dials and moves share it, and it outlives sessions.
//!
//! Each path that the application allows has a way by UDP, and may have one by TCP. Routers hash
//! the source port, so each new port of a way leads to a balancer at random, and the driver may
//! also point it at another of the fleet's addresses. See `journal/one-list-of-ways.md`.

mod bridge;
pub(crate) mod budget;
mod firewalls;
pub(crate) mod flow;

use std::time::Duration;

use self::bridge::Bridge;
use self::budget::Budget;
use self::firewalls::Firewalls;
pub(crate) use self::firewalls::Udp;
use self::flow::Reading;
use crate::paths::Choice;
use crate::{Kind, Path, Time, path_of};

/// UDP has this long to answer before TCP is tried too.
pub(crate) const UDP_HEAD_START: Duration = Duration::from_millis(250);
/// Where UDP has worked, a silence is far more likely a stall, lost coverage or a full fleet than
/// a new firewall. So it must last this long before TCP is tried: as a rule, and after one of those.
const SILENCE_WHERE_UDP_WORKED: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(25)];
const WARY_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Ways {
    /// The best is first: every path by UDP, in the application's order, and then by TCP.
    pub list: Vec<Way>,
    pub budget: Budget,
    pub firewalls: Firewalls,
    /// When a doubt or a handshake's answer last showed that the fleet is within reach.
    fleet_heard: Time,
    wary_until: Time,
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
pub(crate) struct Standing {
    pub path: Path,
    pub port: u32,
    /// It has never been answered.
    pub is_new: bool,
    /// Since when it has awaited an answer, and how long that may take.
    pub since: Time,
    pub limit: Duration,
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
                });
                self.list.len() - 1
            });
            self.list.swap(rank, place);
            rank += 1;
        }
        self.list.truncate(rank);
    }

    pub fn of_port(&mut self, port: u32) -> Option<&mut Way> {
        self.list.iter_mut().find(|way| way.owns(port))
    }

    pub fn fresh_port(&mut self, path: Path) -> u32 {
        self.ports_named = self.ports_named.wrapping_add(1);
        match path.has_ports {
            true => path.port(self.ports_named),
            false => path.name,
        }
    }

    /// Another session is watched from now on, and its counts do not continue the last one's.
    pub fn watch_afresh(&mut self) {
        self.firewalls.flow = Default::default();
    }

    /// The watched session runs on this port, and is answered.
    pub fn on_carried(&mut self, now: Time, reading: &Reading<'_>) {
        self.begin_dials_at(reading.port);
        self.firewalls.on_carried(now, reading);
    }

    /// An authentic datagram has come to this port.
    pub fn on_datagram(&mut self, now: Time, port: u32, len: usize) {
        self.firewalls.flow.on_datagram(now, port, len);
        if let Some(way) = self.of_port(port).filter(|way| way.kind() == Kind::Udp) {
            let network = way.path.network;
            self.firewalls.on_udp_answer(network);
        }
    }

    /// A silence has ended by UDP, or the fleet is busy. So the next silence is no firewall either.
    pub fn be_wary(&mut self, now: Time) {
        self.wary_until = now + WARY_FOR;
    }

    pub fn is_wary(&self, now: Time) -> bool {
        now < self.wary_until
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
    pub fn offer(&mut self, now: Time, standing: Standing) -> Option<u32> {
        let Standing { path, port, .. } = standing;
        if let Some(tcp) = self.open_tcp(path).filter(|&tcp| tcp != port) {
            let is_barred =
                Kind::of(port) == Kind::Tcp || self.firewalls.bars_udp(now, path.network);
            return (standing.is_new || is_barred || self.fails_at(standing) <= now).then_some(tcp);
        }
        let returns =
            Kind::of(port) == Kind::Tcp && self.firewalls.take_retry(now, path.network, port);
        returns.then(|| self.fresh_port(path))
    }

    /// Keeps a TCP connection on each path where one of these needs it, and on no other. Returns
    /// whether UDP should have a last try first.
    pub fn tend_bridges(&mut self, now: Time, rtt: Duration, standings: &[Standing]) -> bool {
        let on_tcp = standings.iter().filter(|it| Kind::of(it.port) == Kind::Tcp);
        let retries = on_tcp.filter_map(|it| self.firewalls.retry_at(it.path.network));
        self.retry_at = retries.filter(|&at| at > now).min();
        let mut asks_udp = false;
        for index in self.list.partition_point(|way| way.bridge.is_none())..self.list.len() {
            let path = self.list[index].path;
            let here = || standings.iter().filter(|it| it.path == path);
            let needed_at = here().map(|&it| self.needs_tcp_at(it)).min();
            let users = here().filter(|it| Some(it.port) == self.list[index].port());
            let dead_at = (users.map(|it| it.since.max(self.fleet_heard) + it.limit)).min();
            let udp = self.firewalls.udp(path.network);
            if let Some(bridge) = &mut self.list[index].bridge {
                let never = Time::NEVER;
                asks_udp |= bridge.tend(
                    now,
                    udp,
                    rtt,
                    needed_at.unwrap_or(never),
                    dead_at.unwrap_or(never),
                );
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

    fn needs_tcp_at(&self, standing: Standing) -> Time {
        match self.firewalls.udp(standing.path.network) {
            _ if Kind::of(standing.port) == Kind::Tcp => Time::ZERO,
            Udp::Barred => Time::ZERO,
            Udp::Silent if standing.is_new => Time::ZERO,
            _ => self.fails_at(standing),
        }
    }

    /// When a UDP port's silence has lasted long enough to be a firewall's.
    fn fails_at(&self, standing: Standing) -> Time {
        let has_worked = self.firewalls.udp(standing.path.network) == Udp::Works;
        let least = SILENCE_WHERE_UDP_WORKED[usize::from(standing.since < self.wary_until)];
        standing.since.max(self.fleet_heard) + standing.limit.max(least * has_worked.into())
    }
}
