//! A phone's share of a network: a link each way, and what holds packets before it.

use std::time::Duration;

use homing_quic::Time;

use super::dice::{Dice, Purpose};
use super::link::{Arrivals, Link};
use super::since_start;
use super::stage::Stage;
use crate::check::{Loss, PathRecord};
use crate::scenario::{GroupId, NetworkId, Radio, Recording, Stalls};

const IP_AND_UDP_HEADERS: u64 = 28;

/// A packet that waits longer than this in a queue or a stall shows that its path is not sound.
const HELD_UP: Duration = Duration::from_millis(50);

/// Each phone begins a trace at its own point within this time.
const TRACE_OFFSETS: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Way {
    Up,
    Down,
}

impl Way {
    pub fn back(self) -> Self {
        match self {
            Self::Up => Self::Down,
            Self::Down => Self::Up,
        }
    }
}

pub(super) struct Access {
    /// The phone's number in the scenario.
    phone: u32,
    group: u32,
    network: u32,
    pub rtt: Duration,
    longest_rtt: Duration,
    /// It is never from a trouble until a packet next reaches the phone.
    sound_since: Time,
    links: [Link; 2],
    /// When its radio was last ready, or will be, and when it next sleeps.
    awake: (Time, Time),
}

impl Access {
    pub fn new(phone: u32, group: GroupId, network: NetworkId, rtt: Duration, now: Time) -> Self {
        Self {
            phone,
            group: group as u32,
            network: network as u32,
            rtt,
            longest_rtt: rtt,
            sound_since: now,
            links: Default::default(),
            awake: (Time::ZERO, Time::ZERO),
        }
    }

    pub fn network(&self) -> NetworkId {
        self.network as NetworkId
    }

    pub fn set_rtt(&mut self, rtt: Duration) {
        (self.rtt, self.longest_rtt) = (rtt, rtt.max(self.longest_rtt));
    }

    /// It has lost a packet or an address.
    pub fn note_trouble(&mut self) {
        self.sound_since = Time::NEVER;
    }

    pub fn record(&self, stage: &Stage) -> PathRecord {
        let is_sound = self.sound_since != Time::NEVER;
        let jitter = stage.networks[self.network()].conditions.jitter;
        let radio = stage.scenario.networks[self.network()].radio;
        let usual_jitter = stage.scenario.networks[self.network()].conditions.jitter;
        PathRecord {
            sound_since: is_sound.then(|| since_start(self.sound_since)),
            rtt: self.longest_rtt + 2 * if is_sound { jitter } else { usual_jitter },
            wake: radio.map_or(Duration::ZERO, |it| it.wake + it.paging),
        }
    }

    /// Decides the fate of a datagram of `len` bytes, in a flow that has had `passed` packets.
    pub fn carry_udp(
        &mut self,
        (now, way): (Time, Way),
        len: usize,
        passed: &mut u32,
        stage: &mut Stage,
    ) -> Result<Arrivals, Loss> {
        let ip_bytes = len as u64 + IP_AND_UDP_HEADERS;
        // The firewall lies beyond the radio, so the phone pays for what it sends there in vain.
        if way == Way::Down {
            self.pass_firewall((now, way), ip_bytes, passed, stage)
                .inspect_err(|_| self.note_trouble())?;
        }
        let arrivals = self.carry((now, way), ip_bytes, stage)?;
        if way == Way::Up {
            self.pass_firewall((arrivals.first, way), ip_bytes, passed, stage)
                .inspect_err(|_| self.note_trouble())?;
        }
        Ok(arrivals)
    }

    pub fn carry_tcp(
        &mut self,
        sent: (Time, Way),
        ip_bytes: u64,
        stage: &mut Stage,
    ) -> Result<Arrivals, Loss> {
        stage
            .judge
            .usage(self.group as GroupId, self.network())
            .tcp_bytes += ip_bytes;
        self.carry(sent, ip_bytes, stage)
    }

    fn carry(
        &mut self,
        (now, way): (Time, Way),
        ip_bytes: u64,
        stage: &mut Stage,
    ) -> Result<Arrivals, Loss> {
        let (id, end) = (self.network(), stage.end());
        let (network, conditions) = (&stage.scenario.networks[id], &stage.networks[id].conditions);
        let own_dice = |occasion: u64| {
            let occasion = occasion << 16 | id as u64;
            Dice::new(stage.scenario.seed, Purpose::Stall, self.phone, occasion)
        };
        let trace = (network.traces[way as usize].as_deref())
            .map(|trace| (trace, own_dice(0).up_to(TRACE_OFFSETS)));
        let mut free = (conditions.stalls).map_or(now, |it| end_of_stall(now, it, own_dice));

        let usage = stage.judge.usage(self.group as GroupId, id);
        usage.bytes[way as usize] += ip_bytes;
        if let Some(radio) = network.radio {
            let slept = self.awake.1;
            free = free.max(self.wake((now, way), radio, &mut stage.dice));
            usage.wakes += u64::from(now >= slept);
            usage.radio += self.awake.1.min(end) - slept.max(now).min(end);
        }
        let link = &mut self.links[way as usize];
        match trace {
            Some((Recording::Echoes(echoes), offset)) => {
                free += echoes.hold(since_start(free) + offset);
            }
            Some((Recording::Chances(chances), offset)) => {
                let at = since_start(free) + offset;
                let wait = link.await_chance(at, ip_bytes, chances, conditions.queue);
                free += wait.inspect_err(|_| self.sound_since = Time::NEVER)?;
            }
            None => {}
        }
        let fate = link.carry(free, ip_bytes, self.rtt, conditions, &mut stage.dice);
        let due = now.max(self.awake.0) + self.rtt / 2 + conditions.jitter + HELD_UP;
        match &fate {
            Ok(it) if it.first <= due && way == Way::Down => {
                self.sound_since = self.sound_since.min(it.first)
            }
            Ok(it) if it.first <= due => {}
            // These test the path's size.
            Err(Loss::TooBig) if conditions.mtu >= network.conditions.mtu => {}
            _ => self.note_trouble(),
        }
        let was_held = free > now + HELD_UP;
        fate.map(|it| Arrivals { was_held, ..it })
    }

    fn pass_firewall(
        &mut self,
        (at, way): (Time, Way),
        ip_bytes: u64,
        passed: &mut u32,
        stage: &Stage,
    ) -> Result<(), Loss> {
        let udp = stage.networks[self.network()].conditions.udp;
        if udp.is_blocked || udp.flow_packets.is_some_and(|most| *passed >= most) {
            return Err(Loss::Firewall);
        }
        if let Some(speed) = udp.speed {
            self.links[way as usize].police(at, ip_bytes, speed)?;
        }
        *passed = passed.saturating_add(1);
        Ok(())
    }

    /// Says when the radio can carry a packet that comes now.
    fn wake(&mut self, (now, way): (Time, Way), radio: Radio, dice: &mut Dice) -> Time {
        let (mut ready, sleeps) = self.awake;
        if now >= sleeps {
            ready = now + radio.wake + dice.up_to(radio.paging);
        }
        if way == Way::Up {
            ready = ready.min(now + radio.wake);
        }
        self.awake = (ready, sleeps.max(ready.max(now) + radio.idle_after));
        ready
    }
}

/// Each period has one stall, somewhere within it. This gives `now` if there is none now.
fn end_of_stall(now: Time, stalls: Stalls, dice: impl Fn(u64) -> Dice) -> Time {
    let every = stalls.every.as_micros() as u64;
    let period = now.as_micros() / every;
    let mut dice = dice(1 + period);
    let lasts = dice.duration(stalls.lasts);
    let begins = Time::from_micros(period * every) + dice.up_to(stalls.every - lasts);
    if now < begins {
        now
    } else {
        now.max(begins + lasts)
    }
}
