//! The controller against round trips and losses that are made up.

use std::collections::VecDeque;

use rand::prelude::*;

use super::*;
use crate::recovery::pacer::Pacer;

const BASE: u64 = 60_000;

/// A sender that always has data.
struct Sender {
    congestion: Congestion,
    now: Time,
    rng: StdRng,
}

impl Sender {
    /// It has found a link that holds about 50 kB.
    fn new(seed: u64) -> Self {
        let mut sender = Self {
            congestion: Congestion::new(INITIAL_WINDOW),
            now: Time::from_micros(SECOND),
            rng: StdRng::seed_from_u64(seed),
        };
        sender.congestion.on_timed(BASE);
        for _ in 0..20 {
            let rtt = BASE.max(BASE * sender.congestion.window() / 50_000);
            sender.round(0.0, |_| rtt);
        }
        sender
    }

    fn is_competing(&self) -> bool {
        self.congestion.model.as_ref().unwrap().is_competing()
    }

    /// Settles one window of packets, each with the round trip that `draw` gives.
    fn round(&mut self, loss: f64, mut draw: impl FnMut(&mut StdRng) -> u64) {
        let paced = self.congestion.pace(BASE).bytes_in(BASE);
        let packets = self.congestion.window().min(paced).div_ceil(PACKET);
        let (packets, mut was_lost) = (packets.clamp(1, 200), false);
        for _ in 0..packets {
            let rtt = draw(&mut self.rng);
            self.now = self.now.after(rtt / packets);
            let sent = Time::from_micros(self.now.as_micros().saturating_sub(rtt));
            self.congestion
                .on_limited(self.now, self.congestion.window());
            let follows_loss = std::mem::replace(&mut was_lost, self.rng.random_bool(loss));
            if was_lost {
                self.congestion
                    .on_lost(self.now, sent, PACKET as u16, follows_loss);
                continue;
            }
            self.congestion.on_acked(sent, PACKET as u16);
            let (is_full, overtook) = (true, false);
            let sample = Sample {
                sent,
                rtt,
                is_full,
                overtook,
            };
            self.congestion.on_rtt(self.now, sample);
        }
    }
}

#[test]
fn jitter_is_not_taken_for_a_queue() {
    for seed in 0..20 {
        let mut sender = Sender::new(seed);
        let before = sender.congestion.window();
        (0..8).for_each(|_| sender.round(0.0, |rng| BASE + rng.random_range(0..80_000)));
        assert!(sender.congestion.window() >= before, "seed {seed}");
    }
}

#[test]
fn a_full_queue_that_many_share_takes_the_window_to_its_least() {
    for seed in 0..20 {
        let mut sender = Sender::new(seed);
        let mut windows = 0;
        for round in 0..40 {
            sender.round(0.3, |_| BASE + 200_000);
            windows += sender.congestion.window() * u64::from(round >= 20);
        }
        assert!(windows / 20 <= 4 * PACKET, "seed {seed}: {}", windows / 20);
        assert!(!sender.congestion.is_lossy());
    }
}

#[test]
fn heavy_loss_with_no_queue_shrinks_the_window() {
    let mut sender = Sender::new(1);
    (0..30).for_each(|_| sender.round(0.4, |_| BASE));
    assert!(sender.congestion.window() < INITIAL_WINDOW);
}

#[test]
fn the_queue_of_others_is_competed_for_unless_the_fleet_is_pressed() {
    let window = |is_pressed| {
        let mut sender = Sender::new(1);
        sender.congestion.signs.is_pressed = is_pressed;
        (0..20).for_each(|round| sender.round(0.0, |_| BASE + 200_000 + round * 3000));
        sender.congestion.window()
    };
    assert!(window(false) > 40_000 && window(true) <= 3 * PACKET);
}

#[test]
fn one_raced_packet_does_not_make_the_path_look_queued() {
    let mut sender = Sender::new(1);
    sender.congestion.on_timed(BASE);
    sender.congestion.on_timed(BASE / 4);
    (0..20).for_each(|_| sender.round(0.0, |_| BASE));
    assert!(sender.congestion.window() > 50_000 && !sender.is_competing());
}

#[test]
fn a_dark_spell_costs_no_window() {
    let mut sender = Sender::new(1);
    sender.round(0.0, |_| BASE);
    let before = sender.congestion.window();
    sender.round(1.0, |_| BASE);
    sender.round(0.0, |_| BASE);
    assert!(sender.congestion.window() >= before);
}

#[test]
fn a_ping_behind_our_own_flight_is_no_sign_of_others() {
    let (mut sender, rtt) = (Sender::new(1), 5 * SECOND);
    sender.round(0.0, |_| BASE);
    sender.congestion.on_timed(rtt);
    assert!(
        sender
            .congestion
            .on_lost(sender.now, sender.now, PACKET as u16, false)
    );
    for ping in 1..10 {
        let sent = sender.now.after(ping * 100_000);
        sender.congestion.on_limited(sent, 50_000);
        sender.congestion.on_acked(sent, 60);
        let (is_full, overtook) = (false, false);
        let sample = Sample {
            sent,
            rtt,
            is_full,
            overtook,
        };
        sender.congestion.on_rtt(sent.after(rtt), sample);
    }
    assert!(!sender.is_competing());
}

#[test]
fn no_round_trip_or_loss_takes_the_window_out_of_its_bounds() {
    for seed in 0..200 {
        let mut sender = Sender::new(seed);
        for _ in 0..30 {
            let (loss, bits) = (
                sender.rng.random::<f64>().powi(4),
                sender.rng.random_range(0..36),
            );
            sender.round(loss, |rng| rng.random_range(0..1 << bits));
            if sender.rng.random_bool(0.1) {
                sender.congestion.on_idle(sender.now);
            }
            assert!((MIN_WINDOW..=MAX_WINDOW).contains(&sender.congestion.window()));
        }
    }
}

#[test]
fn a_session_that_never_holds_data_back_keeps_no_model() {
    let mut congestion = Congestion::new(INITIAL_WINDOW);
    for second in 1..100 {
        let sent = Time::from_micros(second * SECOND);
        congestion.on_idle(sent);
        congestion.on_acked(sent, 1200);
        congestion.on_rtt(sent.after(BASE), sample(sent, BASE));
    }
    assert!(congestion.model.is_none() && size_of::<Congestion>() <= 80);
}

fn sample(sent: Time, rtt: u64) -> Sample {
    Sample {
        sent,
        rtt,
        is_full: true,
        overtook: false,
    }
}

/// What became of a transfer of 2,000 packets.
struct Transfer {
    lost: u64,
    /// The part of the time that the link was in use, in percent.
    used: u64,
    /// The waits in the link's queue, least first.
    waits: Vec<u64>,
}

/// Sends through a link of 5 Mbit/s whose queue holds `depth`. `extra` delays a packet further.
fn transfer(depth: u64, mut extra: impl FnMut(usize) -> u64) -> Transfer {
    const PACKET_TIME: u64 = 2240;
    let (mut congestion, mut pacer) = (Congestion::new(INITIAL_WINDOW), Pacer::default());
    congestion.on_timed(BASE);
    let (mut now, mut free_at, mut last_news) = (SECOND, 0, 0);
    // When each packet's fate is known, when it was sent, and whether it arrived.
    let mut flight = VecDeque::<(u64, Time, bool)>::new();
    let (mut lost, mut waits, mut was_lost) = (0, Vec::new(), false);
    while waits.len() < 2000 {
        now += 250;
        let time = Time::from_micros(now);
        while let Some((_, sent, arrived)) = flight.pop_front_if(|it| it.0 <= now) {
            let follows_loss = std::mem::replace(&mut was_lost, !arrived);
            if arrived {
                congestion.on_acked(sent, PACKET as u16);
                congestion.on_rtt(time, sample(sent, time.micros_since(sent)));
            } else {
                congestion.on_lost(time, sent, PACKET as u16, follows_loss);
            }
        }
        let pace = congestion.pace(BASE);
        while (flight.len() as u64 + 1) * PACKET <= congestion.window()
            && pacer.next_send(pace) <= time
        {
            pacer.on_sent(time, PACKET, pace);
            let wait = u64::saturating_sub(free_at, now);
            if wait <= depth {
                free_at = now + wait + PACKET_TIME;
                waits.push(wait);
            }
            lost += u64::from(wait > depth);
            last_news = last_news.max(free_at + BASE + extra(waits.len()));
            flight.push_back((last_news, time, wait <= depth));
        }
        congestion.on_limited(time, flight.len() as u64 * PACKET);
    }
    waits.sort_unstable();
    let used = 100 * 2000 * PACKET_TIME / (free_at - SECOND);
    Transfer { lost, used, waits }
}

#[test]
fn a_steady_link_is_filled_with_almost_no_queue() {
    let Transfer { used, waits, .. } = transfer(SECOND, |_| 0);
    let (median, p99) = (waits[1000], waits[1980]);
    assert!(used >= 95, "{used}%");
    assert!(median < 12_000 && p99 < 25_000, "{median} and {p99}");
}

#[test]
fn a_queue_too_short_to_see_wastes_few_packets() {
    for (seed, depth) in (0..20).zip([3000, 8000, 15_000].into_iter().cycle()) {
        let mut rng = StdRng::seed_from_u64(seed);
        let Transfer { lost, used, .. } = transfer(depth, |_| rng.random_range(0..1000 * seed + 1));
        assert!(lost < 400 && used > 60, "seed {seed}: {lost} lost, {used}%");
    }
}

#[test]
fn one_stall_of_the_path_costs_little_rate() {
    for at in (20..200).step_by(20) {
        let used = transfer(SECOND, |packet| u64::from(packet == at) * 60_000).used;
        assert!(used >= 90, "at {at}: {used}%");
    }
}

/// A full worker refuses packets, and a busy one answers late.
#[test]
fn a_short_path_regains_its_rate_soon_after_a_spell_of_loss_and_delay() {
    const SHORT: u64 = 400;
    let mut congestion = Congestion::new(INITIAL_WINDOW);
    congestion.on_timed(SHORT);
    let mut now = Time::from_micros(SECOND);
    let rate = |congestion: &Congestion| congestion.pace(SHORT).bytes_in(SECOND);
    // Returns the time until the next packet may go.
    let mut send = |congestion: &mut Congestion, rtt: u64, is_lost: bool| {
        congestion.on_limited(now, congestion.window());
        if is_lost {
            congestion.on_lost(now.after(rtt), now, PACKET as u16, false);
        } else {
            congestion.on_acked(now, PACKET as u16);
            congestion.on_rtt(now.after(rtt), sample(now, rtt));
        }
        let pause = rtt.max(PACKET * SECOND / rate(congestion));
        now = now.after(pause);
        pause
    };
    for packet in 0..1000 {
        send(&mut congestion, 30_000, packet % 4 > 0);
    }
    assert!(rate(&congestion) < 50_000, "{}", rate(&congestion));
    let mut taken = 0;
    while rate(&congestion) < 1_000_000 {
        taken += send(&mut congestion, SHORT, false);
    }
    assert!(taken < 4 * SECOND, "{taken} µs");
}

/// What acknowledgements show, each given as when it was sent, when it came, and its packets.
fn ceiling_of(samples: &[(u64, u64, u16)]) -> Option<u64> {
    let mut spacing = narrow::Spacing::default();
    for &(sent_ms, came_ms, packets) in samples {
        spacing.on_arrived(packets * PACKET as u16);
        let sent = Time::from_micros(SECOND + 1000 * sent_ms);
        spacing.on_full_sample(sent, 1000 * (came_ms - sent_ms));
    }
    spacing.ceiling()
}

#[test]
fn only_a_link_that_is_always_slow_has_a_ceiling() {
    let slow = [(0, 300, 1), (0, 500, 1), (300, 700, 1)];
    assert_eq!(ceiling_of(&slow), Some(7000));
    let widened = [&slow[..], &[(700, 810, 1)]].concat();
    let stalled = [(0, 60, 1), (0, 900, 2), (0, 905, 2)];
    let stalled_twice = [(0, 60, 5), (0, 900, 2), (60, 1800, 2)];
    let policed = [(0, 60, 1), (200, 260, 1), (400, 460, 1)];
    for samples in [&widened, &stalled[..2], &stalled, &stalled_twice, &policed] {
        assert_eq!(ceiling_of(samples), None, "{samples:?}");
    }
}
