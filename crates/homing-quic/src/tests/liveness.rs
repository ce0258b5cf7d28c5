//! A dead session always closes, and a living one never does, though its application only waits on
//! it: it neither dials nor says that it has woken.
//!
//! `HOMING_LIVENESS_SEEDS=FIRST..END` plays other seeds.

use std::ops::Range;
use std::time::Duration;

use rand::prelude::*;

use super::world::fleet::{CELL, Fleet, WIFI, path};
use crate::dialer::SessionNumber;
use crate::*;

/// No silent session's phone sends nothing for longer: see `dialer/liveness.rs`.
const LONGEST_REST: Duration = Duration::from_millis(8100);

fn seeds() -> Range<u64> {
    let text = std::env::var("HOMING_LIVENESS_SEEDS").unwrap_or("0..60".into());
    let (first, end) = text.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

struct Story {
    fleet: Fleet,
    rng: StdRng,
    seed: u64,
    path: u32,
}

impl Story {
    fn new(seed: u64) -> Self {
        let (mut fleet, mut rng) = (Fleet::connect(), StdRng::seed_from_u64(seed));
        fleet.one_way = Duration::from_millis(*[20, 50, 150].choose(&mut rng).unwrap());
        fleet.doubts = rng.random();
        Self {
            fleet,
            rng,
            seed,
            path: WIFI,
        }
    }

    /// Runs until the first session closes, and checks the rule at every step.
    fn run(&mut self, ms: u64) {
        let fleet = &mut self.fleet;
        let (mut sent, mut since) = (fleet.sent, fleet.now);
        for _ in 0..ms {
            if fleet.first().close_reason().is_some() {
                return;
            }
            fleet.run(1);
            if fleet.sent != sent || fleet.is_frozen || !fleet.first().is_silent() {
                (sent, since) = (fleet.sent, fleet.now);
            }
            assert!(fleet.now - since < LONGEST_REST, "seed {} hangs", self.seed);
        }
    }

    fn run_for(&mut self, ms: Range<u64>) {
        let ms = self.rng.random_range(ms);
        self.run(ms);
    }

    fn lose_second_session(&mut self) {
        let Fleet { dialer, now, .. } = &mut self.fleet;
        if let Some(second @ SessionNumber(1..)) = dialer.current() {
            dialer.release(*now, second);
        }
    }

    fn make_move(&mut self) {
        let Fleet { dialer, now, .. } = &mut self.fleet;
        if self.rng.random() {
            dialer.path_lost(*now, self.path);
        }
        self.path += 1;
        let network = self.path * u32::from(self.rng.random::<bool>());
        dialer.migrate(
            *now,
            Path {
                network,
                ..path(self.path)
            },
        );
    }

    fn set_absent(&mut self, is_absent: bool) {
        let is_uncovered = is_absent && self.rng.random();
        self.fleet.is_frozen = is_absent && !is_uncovered;
        self.fleet.loses = Box::new(move |_, _| is_uncovered);
    }
}

#[test]
fn a_dead_session_closes_whatever_befalls_its_phone_and_its_successors() {
    for seed in seeds() {
        let mut story = Story::new(seed);
        (story.fleet.cut_off[0], story.fleet.doubts) = (true, true);
        story.fleet.write(200);
        for _ in 0..story.rng.random_range(1..12) {
            story.run_for(0..3000);
            match story.rng.random_range(0..5) {
                0 | 1 => story.lose_second_session(),
                2 | 3 => story.make_move(),
                _ => {
                    story.set_absent(true);
                    story.run_for(0..6000);
                    story.set_absent(false);
                }
            }
        }
        // A dial may first have to sit out its pause.
        story.run(25_000);
        assert!(story.fleet.first().close_reason().is_some(), "seed {seed}");
    }
}

#[test]
fn a_living_session_outlasts_short_cuts_whose_gaps_its_phone_has_missed() {
    for seed in seeds() {
        let mut story = Story::new(seed);
        story.fleet.cut_off[0] = true;
        let finished = story.fleet.write(200);
        for _ in 0..story.rng.random_range(1..4) {
            story.run_for(300..7000);
            if story.rng.random_bool(0.3) {
                story.lose_second_session();
            }
            story.set_absent(true);
            story.run(200);
            story.fleet.cut_off[0] = false;
            story.run_for(2500..10_000);
            story.fleet.cut_off[0] = true;
            story.run_for(200..800);
            story.set_absent(false);
        }
        story.run_for(3000..7200);
        story.fleet.cut_off[0] = false;
        let has_arrived = story.fleet.await_event(5000, finished).is_some();
        assert!(
            has_arrived,
            "seed {seed}: {:?}",
            story.fleet.first().close_reason()
        );
    }
}

#[test]
fn a_second_sessions_answers_and_plain_doubts_end_nothing() {
    for doubts in [false, true] {
        let mut fleet = Fleet::connect();
        (fleet.doubts, fleet.are_balancers_old) = (doubts, true);
        fleet.cut_off[0] = true;
        let finished = fleet.write(200);
        fleet.run(1000);
        assert!(fleet.dialer.current() > Some(SessionNumber(0)));
        assert_eq!(fleet.await_event(60_000, Event::Closed), None);
        fleet.cut_off[0] = false;
        assert!(fleet.await_event(1000, finished).is_some());
    }
}

#[test]
fn a_dead_session_that_no_balancer_doubts_ends_at_its_idle_timeout() {
    let mut fleet = Fleet::connect();
    fleet.cut_off[0] = true;
    fleet.write(200);
    fleet.await_event(181_000, Event::Closed);
    assert_eq!(
        fleet.first().close_reason(),
        Some(&CloseReason::IdleTimeout)
    );
}

#[test]
fn moves_do_not_put_a_patient_phones_dial_off_again_and_again() {
    let mut fleet = Fleet::connect();
    (fleet.cut_off[0], fleet.deaf[1]) = (true, true);
    fleet.write(200);
    for name in CELL..CELL + 4 {
        fleet.run(3000);
        fleet.deaf[1] = false;
        fleet.dialer.path_lost(fleet.now, name - 1);
        (fleet.dialer).migrate(fleet.now, Path { name, ..path(WIFI) });
    }
    assert!(fleet.dialer.current() > Some(SessionNumber(0)));
}

#[test]
fn no_series_of_dead_paths_spends_the_last_id() {
    const WORKING: u32 = 999;
    for seed in seeds() {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut fleet = Fleet::connect();
        fleet.loses = Box::new(|port, _| path_of(port) != WORKING);
        let finished = fleet.write(200);
        let mut names = vec![WIFI];
        for name in 2..150 {
            let (now, dialer) = (fleet.now, &mut fleet.dialer);
            let place = rng.random_range(0..names.len());
            match rng.random_range(0..if names.len() < 3 { 6 } else { 3 }) {
                0 | 1 => dialer.replace_path(now, names.remove(place), path(name)),
                2 => {
                    dialer.path_lost(now, names.remove(place));
                    dialer.migrate(now, path(name));
                }
                3 => dialer.migrate(now, path(name)),
                _ => {
                    dialer.set_standby(now, path(name));
                    dialer.set_standby_warm(now, rng.random());
                }
            }
            names.push(name);
            fleet.run(rng.random_range(1..600));
            assert_eq!(fleet.first().close_reason(), None, "seed {seed}");
            assert!(fleet.first().stats().spare_ids > 0, "seed {seed}");
        }
        fleet.dialer.migrate(fleet.now, path(WORKING));
        assert!(fleet.await_event(10_000, finished).is_some(), "seed {seed}");
    }
}

#[test]
fn the_last_id_may_go_to_a_port_that_is_found_on_the_standby_path() {
    const STANDBY: u32 = 99;
    for (is_hard, wait_ms) in [(true, 0), (true, 450), (false, 0), (false, 450)] {
        let mut fleet = Fleet::connect();
        fleet.loses = Box::new(|port, _| path_of(port) != STANDBY);
        let finished = fleet.write(200);
        let mut last = WIFI;
        for name in 2..40 {
            if is_hard {
                fleet.dialer.path_lost(fleet.now, last);
            }
            fleet.dialer.migrate(fleet.now, path(name));
            last = name;
            fleet.run(200);
        }
        fleet.run(wait_ms);
        // Each call has the session review its paths, as any timer may.
        for _ in 0..1500 {
            fleet.dialer.set_standby(fleet.now, path(STANDBY));
            fleet.run(10);
        }
        assert!(fleet.has_raised(finished), "{is_hard} {wait_ms}");
    }
}

/// Whether a session that is down to its last ID delivers, once a handshake has found it a port on a working path.
fn outlives_its_last_id(port_dies: bool) -> bool {
    const WORKING: u32 = 99;
    let mut fleet = Fleet::connect();
    fleet.loses = Box::new(|port, _| path_of(port) != WORKING);
    let finished = fleet.write(200);
    let mut last = WIFI;
    for name in (2..40).chain([WORKING]) {
        fleet.run(200);
        fleet.dialer.path_lost(fleet.now, last);
        fleet.dialer.migrate(fleet.now, path(name));
        last = name;
    }
    let has_no_id = |fleet: &Fleet| {
        let first = fleet.dialer.session(SessionNumber(0));
        first.is_some_and(|it| it.stats().spare_ids == 0)
    };
    fleet.run_until(30_000, has_no_id).unwrap();
    let (_, found) = fleet.first().active_port().unwrap();
    assert_eq!(path_of(found), WORKING);
    fleet.loses = Box::new(move |port, _| path_of(port) != WORKING || port_dies && port == found);
    fleet.await_event(60_000, finished);
    fleet.has_raised(finished)
}

#[test]
#[should_panic = "P3"]
fn a_session_outlives_the_death_of_the_port_that_got_its_last_id() {
    assert!(outlives_its_last_id(false));
    assert!(outlives_its_last_id(true), "P3 is broken");
}
