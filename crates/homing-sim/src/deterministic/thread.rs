//! A balancer's packet thread that is short of CPU, with the product's own governor.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use homing_balancer::Governor;
use homing_quic::Time;
use homing_route::tunnel::{HEADER_LEN, Header, Kind};
use homing_udp::{Framing, Verdict};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::host::Host;
use super::machine::Arrival;
use crate::scenario::Bottleneck;

/// A turn takes what has come from other nodes, and then phones' datagrams for this long.
const TURN: Duration = Duration::from_millis(2);
/// An idle thread that turns anything away looks again after this long.
const CHORES: Duration = Duration::from_millis(50);
/// It drops so many datagrams in the time that it would take to forward one.
const READS_A_FORWARD: u32 = 5;
const QUOTA_CYCLE: Duration = Duration::from_millis(100);

pub(super) struct Thread {
    pub governor: Governor,
    limits: Bottleneck,
    /// It stands still when its host does.
    host: Option<Host>,
    public: VecDeque<Queued>,
    tunnel: VecDeque<Queued>,
    /// When it begins its next turn, and when it ended its last.
    pub due: Duration,
    clock: Duration,
    /// When the latest cycle of its quota ends, and the time that it has used of that.
    cycle: (Duration, Duration),
    random: SmallRng,
}

struct Queued {
    came: Duration,
    /// What its link adds.
    delay: Duration,
    arrival: Arrival,
}

impl Thread {
    pub fn new(limits: Bottleneck, host: Option<Host>) -> Self {
        Self {
            governor: Governor::default(),
            limits,
            host,
            public: VecDeque::new(),
            tunnel: VecDeque::new(),
            due: Duration::MAX,
            clock: Duration::ZERO,
            cycle: Default::default(),
            random: SmallRng::seed_from_u64(0),
        }
    }

    /// How long its queues would take to forward.
    pub fn backlog(&self) -> Duration {
        let count = self.public.len() + self.tunnel.len();
        Duration::from_secs(count as u64) / self.limits.packets_a_second
    }

    /// Puts a datagram into its socket, unless the sieve turns it away.
    pub fn offer(&mut self, came: Duration, delay: Duration, arrival: Arrival) {
        let is_public = matches!(arrival, Arrival::FromPhone(..));
        if let Some((sender, bytes)) = phones_datagram(&arrival) {
            let framing = if is_public {
                Framing::Bare
            } else {
                Framing::Tunnel
            };
            if !(self.governor.shedding).lets_in(framing, sender, bytes, self.random.random()) {
                return;
            }
        }
        let socket = match is_public {
            true => &mut self.public,
            false => &mut self.tunnel,
        };
        socket.push_back(Queued {
            came,
            delay,
            arrival,
        });
        self.due = self.clock.max(came);
    }

    /// Takes the turn that is due, and gives each datagram that it handles the time at which that is done.
    pub fn turn(&mut self, mut handle: impl FnMut(Duration, Arrival)) {
        self.clock = self.due;
        if self.run_for(Duration::ZERO) > self.due {
            return self.due = self.clock;
        }
        self.governor.begin_turn(Time::ZERO + self.clock);
        let each = Duration::from_secs(1) / self.limits.packets_a_second;
        let each = each.mul_f64(self.limits.quota.unwrap_or(1.0));
        let slots = (TURN.div_duration_f32(each) as usize).max(1);
        for _ in 0..2 * slots {
            let Some(it) = self.tunnel.pop_front() else {
                break;
            };
            if let Some((sender, bytes)) = phones_datagram(&it.arrival) {
                self.governor.shedding.took(bytes, || sender.into());
            }
            handle(self.run_for(each) + it.delay, it.arrival);
        }
        let ends = self.clock + TURN;
        while self.clock < ends
            && let Some(Queued { came, arrival, .. }) = self.public.pop_front()
        {
            let Arrival::FromPhone(sender, buffer) = arrival else {
                continue;
            };
            (self.governor).begin_batch(Time::ZERO + self.clock, self.clock - came);
            let shedding = &mut self.governor.shedding;
            let arrival = match shedding.judge(&buffer[HEADER_LEN..], || sender.into()) {
                Verdict::Serve => Arrival::FromPhone(sender, buffer),
                Verdict::Tell(turn) => {
                    Arrival::ToBeTold(sender, buffer, turn, shedding.pace_of_returns())
                }
                Verdict::Drop => {
                    self.run_for(each / READS_A_FORWARD);
                    continue;
                }
            };
            handle(self.run_for(each), arrival);
        }
        (self.governor).end_turn(Time::ZERO + self.clock, self.public.is_empty());
        self.due = match self.public.is_empty() && self.tunnel.is_empty() {
            false => self.clock,
            true if self.governor.shedding.is_pressed() => self.clock + CHORES,
            true => Duration::MAX,
        };
    }

    /// Works for so long, once its quota and its host let it, and gives the time afterwards.
    fn run_for(&mut self, work: Duration) -> Duration {
        if let Some(share) = self.limits.quota {
            let (ends, used) = &mut self.cycle;
            if *used >= QUOTA_CYCLE.mul_f64(share) {
                self.clock = self.clock.max(*ends);
            }
            if self.clock >= *ends {
                let cycles = (self.clock.as_nanos() / QUOTA_CYCLE.as_nanos()) as u32;
                (*ends, *used) = (QUOTA_CYCLE * (cycles + 1), Duration::ZERO);
            }
            *used += work;
        }
        if let Some(host) = &mut self.host {
            self.clock = host.runs_from(self.clock);
        }
        self.clock += work;
        self.clock
    }
}

fn phones_datagram(arrival: &Arrival) -> Option<(SocketAddr, &[u8])> {
    let (sender, buffer) = match arrival {
        Arrival::FromPhone(sender, buffer) => (*sender, buffer),
        Arrival::FromNode(_, buffer) => {
            let header = Header::read_unchecked(buffer.first_chunk()?)?;
            (header.kind == Kind::FromBridge).then_some((header.client.into(), buffer))?
        }
        _ => return None,
    };
    Some((sender, &buffer[HEADER_LEN..]))
}
