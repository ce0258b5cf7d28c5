//! What a network does to the packets going one way on one path.

use std::time::Duration;

use homing_quic::Time;

use super::dice::Dice;
use crate::check::Loss;
use crate::scenario::{BYTES_A_CHANCE, Chances, Conditions};

/// What a policer lets pass at once, in bytes.
const POLICER_BURST: u64 = 15_000;

/// One direction of a path.
#[derive(Default)]
pub(super) struct Link {
    /// In nanoseconds, since a packet can take less than a microsecond.
    busy_until_nanos: u64,
    last_arrival: Time,
    /// The bytes of a trace's chances that are used or past.
    trace_spent: u64,
    /// When a policer next has its whole burst to give.
    policer_full: Time,
}

/// When a packet that got through arrives.
pub(super) struct Arrivals {
    pub first: Time,
    pub duplicate: Option<Time>,
    /// It waited before it came to the link.
    pub was_held: bool,
}

impl Link {
    /// Decides the fate of a packet that is sent `now`.
    pub fn carry(
        &mut self,
        now: Time,
        ip_bytes: u64,
        rtt: Duration,
        conditions: &Conditions,
        dice: &mut Dice,
    ) -> Result<Arrivals, Loss> {
        if ip_bytes > u64::from(conditions.mtu) {
            return Err(Loss::TooBig);
        }
        let departure = self.depart(now, ip_bytes, conditions)?;
        if dice.chance(conditions.loss) {
            return Err(if conditions.loss >= 1.0 {
                Loss::Blackout
            } else {
                Loss::Random
            });
        }
        let twice = dice.chance(conditions.duplicate);
        Ok(Arrivals {
            first: self.arrive(departure, rtt, conditions, dice),
            was_held: false,
            duplicate: twice.then(|| self.arrive(departure, rtt, conditions, dice)),
        })
    }

    /// How long a packet waits that comes `at` this point of a trace. The queue holds what the trace
    /// passes in `queue` on average, so a stall by itself drops nothing.
    pub fn await_chance(
        &mut self,
        at: Duration,
        ip_bytes: u64,
        trace: &Chances,
        queue: Duration,
    ) -> Result<Duration, Loss> {
        let past = trace.before(at) * BYTES_A_CHANCE;
        if self.trace_spent.saturating_sub(past) > trace.mean_bytes(queue) {
            return Err(Loss::QueueFull);
        }
        self.trace_spent = self.trace_spent.max(past) + ip_bytes;
        let leaves = trace.time((self.trace_spent - 1) / BYTES_A_CHANCE);
        Ok(leaves.saturating_sub(at))
    }

    /// A token bucket, which drops and never delays.
    pub fn police(&mut self, at: Time, ip_bytes: u64, bits_a_second: u64) -> Result<(), Loss> {
        let time = |bytes: u64| Duration::from_micros(bytes * 8_000_000 / bits_a_second);
        let full = self.policer_full.max(at) + time(ip_bytes);
        if full > at + time(POLICER_BURST) {
            return Err(Loss::QueueFull);
        }
        self.policer_full = full;
        Ok(())
    }

    fn depart(&mut self, now: Time, ip_bytes: u64, conditions: &Conditions) -> Result<Time, Loss> {
        let Some(bits_a_second) = conditions.speed else {
            return Ok(now);
        };
        let now_nanos = now.as_micros() * 1000;
        let start = self.busy_until_nanos.max(now_nanos);
        if Duration::from_nanos(start - now_nanos) > conditions.queue {
            return Err(Loss::QueueFull);
        }
        self.busy_until_nanos = start + ip_bytes * 8_000_000_000 / bits_a_second;
        Ok(Time::from_micros(self.busy_until_nanos / 1000))
    }

    fn arrive(
        &mut self,
        departure: Time,
        rtt: Duration,
        conditions: &Conditions,
        dice: &mut Dice,
    ) -> Time {
        let in_order = self
            .last_arrival
            .max(departure + rtt / 2 + dice.up_to(conditions.jitter));
        if dice.chance(conditions.reorder) {
            return in_order + rtt / 4;
        }
        self.last_arrival = in_order;
        in_order
    }
}

#[cfg(test)]
mod tests {
    use super::super::dice::Purpose;
    use super::*;
    use crate::scenario::Range;

    const RTT: Duration = Duration::from_millis(40);

    /// Sends `count` packets of `len` bytes, `gap` microseconds apart.
    fn send(
        count: u64,
        len: u64,
        gap: u64,
        change: impl FnOnce(&mut Conditions),
    ) -> Vec<Result<Arrivals, Loss>> {
        let mut conditions = Conditions::with_rtt(Range::exactly(RTT));
        change(&mut conditions);
        let (mut link, mut dice) = (Link::default(), Dice::new(1, Purpose::Packets, 0, 0));
        (0..count)
            .map(|n| link.carry(Time::from_micros(n * gap), len, RTT, &conditions, &mut dice))
            .collect()
    }

    fn arrivals(fates: &[Result<Arrivals, Loss>]) -> Vec<u64> {
        fates
            .iter()
            .flatten()
            .map(|arrivals| arrivals.first.as_micros())
            .collect()
    }

    #[test]
    fn the_mtu_is_the_largest_packet_that_passes() {
        assert!(send(1, 1280, 0, |network| network.mtu = 1280)[0].is_ok());
        assert!(matches!(
            send(1, 1281, 0, |network| network.mtu = 1280)[0],
            Err(Loss::TooBig)
        ));
    }

    #[test]
    fn a_slow_link_spaces_packets_and_drops_past_its_queue() {
        let fates = send(10, 1250, 0, |network| {
            network.speed = Some(1_000_000);
            network.queue = Duration::from_millis(25);
        });
        assert_eq!(arrivals(&fates), [30_000, 40_000, 50_000]);
        assert!(matches!(fates[3], Err(Loss::QueueFull)));
    }

    #[test]
    fn jitter_delays_but_keeps_the_order() {
        let times = arrivals(&send(1000, 100, 1000, |net| {
            net.jitter = Duration::from_millis(15)
        }));
        assert!(times.is_sorted());
        let delays: Vec<_> = times
            .iter()
            .zip(0..)
            .map(|(time, n)| time - n * 1000)
            .collect();
        assert!(delays.iter().all(|delay| (20_000..=35_000).contains(delay)));
        assert!(delays.iter().any(|delay| *delay > 34_000));
    }

    #[test]
    fn chances_come_out_as_set() {
        let fates = send(20_000, 100, 1000, |network| {
            (network.loss, network.duplicate, network.reorder) = (0.5, 0.1, 0.2);
        });
        let through = || {
            fates
                .iter()
                .zip(0..)
                .filter_map(|(fate, n)| Some((fate.as_ref().ok()?, n)))
        };
        let held = through()
            .filter(|(at, n)| at.first.as_micros() == n * 1000 + 30_000)
            .count();
        let doubled = through().filter(|(at, _)| at.duplicate.is_some()).count();
        assert!((9_700..10_300).contains(&through().count()));
        assert!((1_850..2_150).contains(&held), "{held}");
        assert!((900..1_100).contains(&doubled), "{doubled}");
    }
}
