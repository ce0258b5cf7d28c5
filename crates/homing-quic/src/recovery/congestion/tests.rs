//! The controller against round trips and losses that are made up.

use rand::prelude::*;

use super::*;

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
            let rtt = BASE.max(BASE * sender.congestion.window / 50_000);
            sender.round(0.0, |_| rtt);
        }
        sender
    }

    /// Settles one window of packets, each with the round trip that `draw` gives.
    fn round(&mut self, loss: f64, mut draw: impl FnMut(&mut StdRng) -> u64) {
        let (packets, mut was_lost) = (self.congestion.window.div_ceil(PACKET), false);
        for _ in 0..packets {
            let rtt = draw(&mut self.rng);
            self.now = self.now.after(rtt / packets);
            let sent = Time::from_micros(self.now.as_micros().saturating_sub(rtt));
            self.congestion.on_limited(self.now, self.congestion.window);
            let follows_loss = std::mem::replace(&mut was_lost, self.rng.random_bool(loss));
            if was_lost {
                self.congestion.on_lost(self.now, sent, follows_loss);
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
        let before = sender.congestion.window;
        (0..8).for_each(|_| sender.round(0.0, |rng| BASE + rng.random_range(0..80_000)));
        assert!(sender.congestion.window >= before, "seed {seed}");
    }
}

#[test]
fn a_full_queue_that_many_share_takes_the_window_to_its_least() {
    for seed in 0..20 {
        let mut sender = Sender::new(seed);
        let mut windows = 0;
        for round in 0..40 {
            sender.round(0.3, |_| BASE + 200_000);
            windows += sender.congestion.window * u64::from(round >= 20);
        }
        assert!(windows / 20 <= 4 * PACKET, "seed {seed}: {}", windows / 20);
        assert!(!sender.congestion.is_lossy());
    }
}

#[test]
fn heavy_loss_with_no_queue_shrinks_the_window() {
    let mut sender = Sender::new(1);
    (0..30).for_each(|_| sender.round(0.4, |_| BASE));
    assert!(sender.congestion.window < INITIAL_WINDOW);
}

#[test]
fn the_queue_of_others_is_competed_for_unless_the_fleet_is_pressed() {
    let window = |is_pressed| {
        let mut sender = Sender::new(1);
        sender.congestion.is_pressed = is_pressed;
        (0..20).for_each(|round| sender.round(0.0, |_| BASE + 200_000 + round * 3000));
        sender.congestion.window
    };
    assert!(window(false) > 40_000 && window(true) <= 3 * PACKET);
}

#[test]
fn one_raced_packet_does_not_make_the_path_look_queued() {
    let mut sender = Sender::new(1);
    sender.congestion.on_timed(BASE);
    sender.congestion.on_timed(BASE / 4);
    (0..20).for_each(|_| sender.round(0.0, |_| BASE));
    assert!(sender.congestion.window > 50_000 && sender.congestion.contest.is_none());
}

#[test]
fn a_dark_spell_costs_no_window() {
    let mut sender = Sender::new(1);
    sender.round(0.0, |_| BASE);
    let before = sender.congestion.window;
    sender.round(1.0, |_| BASE);
    sender.round(0.0, |_| BASE);
    assert!(sender.congestion.window >= before);
}

#[test]
fn a_ping_behind_our_own_flight_is_no_sign_of_others() {
    let (mut sender, rtt) = (Sender::new(1), 5 * SECOND);
    sender.congestion.cut(sender.now, MIN_WINDOW, None);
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
    assert!(sender.congestion.contest.is_none());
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
            sender.congestion.window = sender.congestion.window.min(200_000);
            sender.round(loss, |rng| rng.random_range(0..1 << bits));
            if sender.rng.random_bool(0.1) {
                sender.congestion.on_idle(sender.now);
            }
            assert!((MIN_WINDOW..=MAX_WINDOW).contains(&sender.congestion.window));
        }
    }
}
