//! Decides what a worker that is short of CPU holds back, and has the kernel turn phones away.
//!
//! The listener is told first, and stops uploads. What is left to shed is first packets,
//! and at last some phones' moves and messages, so that the others' are
//! answered while their senders still wait. See `journal/worker-overload.md`.

use std::net::SocketAddr;
use std::time::Duration;

use homing_quic::{IdIssuer, Listener, Time};
use homing_udp::{Class, Framing, QUOTA_PAUSES, Shedding, Socket};

use super::strain::Strain;

/// The wait in the socket that it aims at. The listener has stopped uploads by then.
const TARGET: Duration = Duration::from_millis(40);
/// Past its capacity, a worker drops a queue that has grown this long, down to the second figure.
/// The senders have repeated it already.
const STALE: (Duration, Duration) = (Duration::from_millis(150), Duration::from_millis(20));
/// Dropping a queue is several times quicker than serving it. If it takes this long, too much comes in.
const LONGEST_DISCARD: Duration = Duration::from_millis(100);
const PERIOD: Duration = Duration::from_millis(50);
/// After a CPU quota's pause a worker serves all that came meanwhile in one go. So for this long, a
/// wait of twice the pause is no reason to shed.
const PAUSE_COUNTS: Duration = Duration::from_secs(1);

pub(super) struct Shedder {
    shedding: Shedding,
    framing: Framing,
    /// Holding uploads back costs little and must come early, so it needs less proof than shedding.
    early_strain: Strain,
    strain: Strain,
    /// The sieve has been needed since the worker became strained.
    has_sieved: bool,
    /// While it drops its queue, when it will tighten the sieve if that has not ended.
    discarding: Option<Time>,
    next_period: Time,
    last_turn: Time,
    pause: Peak,
    told_queue: Peak,
}

/// The largest of recent values.
#[derive(Default)]
struct Peak {
    value: Duration,
    at: Time,
}

impl Peak {
    fn add(&mut self, now: Time, value: Duration, lasts: Duration) -> Duration {
        if value >= self.value || now - self.at >= lasts {
            *self = Self { value, at: now };
        }
        self.value
    }
}

impl Shedder {
    pub fn new(framing: Framing) -> Self {
        Self {
            shedding: Shedding::new(TARGET),
            framing,
            early_strain: Strain::after(2, Duration::from_millis(20)),
            strain: Strain::after(4, Duration::from_millis(40)),
            has_sieved: false,
            discarding: None,
            next_period: Time::ZERO,
            last_turn: Time::ZERO,
            pause: Peak::default(),
            told_queue: Peak::default(),
        }
    }

    /// The worker has nothing at all to do.
    pub fn on_sleep(&mut self) {
        self.early_strain.on_rest();
    }

    /// The next datagrams have waited for `wait` at most, and the last of them for `backlog` if it
    /// left others behind.
    pub fn begin_turn(&mut self, now: Time, wait: Duration, backlog: Duration) {
        let gap = now - std::mem::replace(&mut self.last_turn, now);
        let is_pause = QUOTA_PAUSES.contains(&gap) && backlog >= *QUOTA_PAUSES.start();
        let pause = self.pause.add(
            now,
            gap * u32::from(is_pause),
            PAUSE_COUNTS * u32::from(!is_pause),
        );
        let backlog = backlog.saturating_sub(2 * pause);
        // What the worker does once its socket is empty can wait, and is no reason to shed.
        if backlog.is_zero() {
            self.strain.on_rest();
        }
        self.strain.on_turn(now, backlog);
        self.early_strain.on_turn(now, wait);
        self.has_sieved = self.is_strained() && (self.has_sieved || self.is_sieving());
        if self.discarding.take_if(|_| backlog < STALE.1).is_some() {
            self.shedding.resume(now - Time::ZERO, backlog);
        }
        if self.has_sieved && backlog > STALE.0 {
            self.discarding.get_or_insert(now + LONGEST_DISCARD);
        }
    }

    /// Whether to serve a datagram of this turn.
    #[inline]
    pub fn takes(&mut self, from: SocketAddr, datagram: &[u8]) -> bool {
        if self.discarding.is_some() {
            return self.framing.is_between_nodes(datagram);
        }
        let packet = datagram.get(self.framing.packet_at()..);
        let sender = || self.framing.sender(from, datagram);
        self.shedding.took(packet.unwrap_or_default(), sender);
        true
    }

    pub fn is_strained(&self) -> bool {
        self.strain.is_strained()
    }

    /// The queue that the listener is told of. A sieve that thins uploads keeps the real one short,
    /// and if more were let run meanwhile, none would finish.
    fn queue(&self) -> Duration {
        let sieve = self.shedding.sieve();
        let is_thinning = sieve.is_some_and(|it| it.shares[Class::Bulk as usize] < 1.0);
        let seen = self.early_strain.queue().max(self.strain.queue());
        seen.max(TARGET * u32::from(is_thinning))
    }

    /// The least share of senders that the socket takes, of any class, or of a flood's datagrams.
    pub fn least_share(&self) -> f32 {
        let senders = self.shedding.sieve().map_or(1.0, |it| it.least_share());
        senders.min(self.shedding.floods_share())
    }

    pub fn is_sieving(&self) -> bool {
        self.shedding.sieve().is_some()
    }

    /// When to call `review` if no datagram comes.
    pub fn deadline(&self) -> Time {
        self.shedding
            .sieve()
            .map_or(Time::NEVER, |_| self.next_period)
    }

    /// Sets the sieve, and tells the listener how far behind the worker is.
    pub fn review(&mut self, now: Time, socket: &Socket, listener: &mut Listener<dyn IdIssuer>) {
        self.next_period = now + PERIOD;
        if self.review_sieve(now) {
            // A sieve sees datagrams that arrive joined as one, so they must come singly.
            let sieve = self.shedding.sieve();
            // Without its sieve the worker still serves, from a longer queue.
            let _ = socket.set_joining(sieve.is_none());
            let _ = self.shedding.apply(socket, self.framing);
        }
        let sieve = self.shedding.sieve();
        let is_swamped = sieve.is_some_and(|it| it.shares[Class::Small as usize] < 1.0);
        let queue = (self.told_queue).add(now, self.queue(), 2 * self.pause.value);
        listener.on_own_queue(now, queue, is_swamped);
    }

    /// Says whether the sieve has changed.
    fn review_sieve(&mut self, now: Time) -> bool {
        match self.discarding {
            None => (self.shedding).review(now - Time::ZERO, || self.strain.queue()),
            Some(deadline) if now < deadline => false,
            Some(_) => {
                self.discarding = Some(now + LONGEST_DISCARD);
                self.shedding.clamp_down(now - Time::ZERO);
                true
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::collections::VecDeque;
    use std::net::UdpSocket;

    use homing_quic::SERVER_ID_LEN;
    use homing_route::tunnel::{Header, Kind, TunnelKey};
    use homing_udp::{Options, Sieve};

    use super::*;

    /// How many of 200 phones get this packet through a sieve, all by way of one balancer.
    fn let_in(shares: [f32; 3], newcomers: f32, kind: Kind, packet: &[u8]) -> u32 {
        let socket = Socket::bind(([127, 0, 0, 1], 0).into(), Options::default()).unwrap();
        let sieve = Sieve {
            shares,
            start: 0.0,
            newcomers,
            told: [0.0; 2],
        };
        socket.set_sieve(&sieve, Framing::Tunnel).unwrap();
        let balancer = UdpSocket::bind("127.0.0.1:0").unwrap();
        for phone in 0..200 {
            let client = ([198, 51, 100, phone % 20], 5000 + u16::from(phone / 20)).into();
            let header = Header {
                kind,
                client,
                ..Header::control(0)
            };
            let header = header.seal(&TunnelKey::new([1; 16]), packet);
            let datagram = [&header, packet].concat();
            assert_eq!(Framing::Tunnel.sender(anyone(), &datagram), client.into());
            balancer.send_to(&datagram, socket.local_addr()).unwrap();
        }
        200 - socket.kernel_drops().unwrap()
    }

    fn anyone() -> SocketAddr {
        thread_local!(static PORT: Cell<u16> = const { Cell::new(0) });
        PORT.set(PORT.get().wrapping_add(1));
        ([198, 51, 100, 1], PORT.get()).into()
    }

    /// Plays turns of 10 ms with these backlogs, and says which of them were served.
    fn served(backlogs_ms: impl Iterator<Item = u64>) -> Vec<bool> {
        let (mut shedder, mut now) = (Shedder::new(Framing::Bare), Time::ZERO);
        let turn = |ms| {
            let backlog = Duration::from_millis(ms);
            now += Duration::from_millis(10);
            shedder.begin_turn(now, backlog, backlog);
            let taken = (0..50)
                .filter(|_| shedder.takes(anyone(), &[0x40; 100]))
                .count();
            shedder.review_sieve(now);
            taken > 0
        };
        backlogs_ms.map(turn).collect()
    }

    #[test]
    fn a_queue_that_keeps_growing_is_dropped_whole_and_a_stalls_is_served() {
        let growing = (0..60).map(|turn| 5 * turn);
        let seen = served(growing.chain([140, 60, 10, 100]));
        assert_eq!(seen[59..], [false, false, false, true, true]);
        let after_a_stall = (0..100).rev().map(|turn| 5 * turn);
        assert!(!served([0; 5].into_iter().chain(after_a_stall)).contains(&false));
    }

    /// The worker runs for 10 ms in each 100, and never quite empties its socket.
    #[test]
    fn a_quotas_pauses_are_no_reason_to_shed() {
        let mut shedder = Shedder::new(Framing::Bare);
        for ms in (0..5000).filter(|ms| ms % 100 < 10) {
            let now = Time::ZERO + Duration::from_millis(ms);
            let backlog = Duration::from_millis(190 - 10 * (ms % 100));
            shedder.begin_turn(now, backlog, backlog);
            assert!((0..50).all(|_| shedder.takes(anyone(), &[0x40; 1200])));
            assert!(!shedder.review_sieve(now));
        }
    }

    /// In a millisecond the worker serves 5 datagrams, or drops 35.
    #[test]
    fn a_flood_that_comes_faster_than_it_can_be_dropped_does_not_stop_the_worker() {
        for flood in [20.0, 34.0, 60.0, 300.0] {
            let (mut shedder, mut socket) = (Shedder::new(Framing::Bare), VecDeque::new());
            let (mut arrived, mut served) = (0.0, 0);
            for ms in 0..6000 {
                let now = Time::ZERO + Duration::from_millis(ms);
                let share = shedder.shedding.sieve().map_or(1.0, |it| it.shares[0]);
                arrived += share * if ms < 1000 { 2.0 } else { flood };
                let room = 14_000 - socket.len();
                socket.extend(std::iter::repeat_n(now, room.min(arrived as usize)));
                arrived = arrived.fract();
                let backlog = socket.get(5).map_or(Duration::ZERO, |&came| now - came);
                shedder.begin_turn(now, backlog, backlog);
                let mut time = 0;
                while time < 35 && socket.pop_front().is_some() {
                    let is_served = shedder.takes(anyone(), &[0x40; 200]);
                    time += if is_served { 7 } else { 1 };
                    served += u32::from(is_served && ms >= 3000);
                }
                shedder.review_sieve(now);
            }
            assert!(served > 13_500, "{flood}: {served} of 15,000");
        }
    }

    #[test]
    fn the_listener_hears_of_a_queue_while_uploads_are_thinned_although_the_worker_sleeps() {
        let (mut shedder, mut now) = (Shedder::new(Framing::Bare), Time::ZERO);
        for ms in (0..30).map(|turn| 4 * turn) {
            let backlog = Duration::from_millis(ms);
            now += Duration::from_millis(10);
            shedder.begin_turn(now, backlog, backlog);
            assert!((0..50).all(|_| shedder.takes(anyone(), &[0x40; 1200])));
            let queue = shedder.strain.queue();
            shedder.shedding.review(now - Time::ZERO, || queue);
        }
        shedder.on_sleep();
        shedder.begin_turn(now, Duration::ZERO, Duration::ZERO);
        assert_eq!(shedder.queue(), TARGET);
    }

    #[test]
    fn the_sieve_reads_the_tunnels_header() {
        let first = |id_len: usize| [&[0xc0, 0, 0, 0, 1, id_len as u8][..], &[0; 1194]].concat();
        let (small, phone) = ([0x40; 999], Kind::ToBackend);
        assert!((60..140).contains(&let_in([0.5, 0.0, 0.0], 1.0, phone, &small)));
        assert_eq!(let_in([0.0; 3], 0.0, Kind::Control, &small), 200);
        assert_eq!(let_in([1.0, 1.0, 0.0], 1.0, phone, &[0x40; 1000]), 0);
        assert_eq!(let_in([1.0; 3], 0.0, phone, &first(16)), 0);
        assert_eq!(let_in([1.0; 3], 0.0, phone, &first(SERVER_ID_LEN)), 200);
    }
}
