//! What a worker that is full still answers.

use std::time::Duration;

use super::world::fleet::{Fleet, WIFI};
use crate::*;

/// Runs for `ms`, while the worker is told of a long queue.
fn run_full(fleet: &mut Fleet, ms: u64) {
    for _ in 0..ms / 10 {
        fleet.backends[0].on_queue_delay(fleet.now, 0, Duration::from_secs(1));
        fleet.run(10);
    }
}

#[test]
fn a_phone_whose_answers_are_lost_gets_one_by_another_port() {
    let mut fleet = Fleet::connect();
    run_full(&mut fleet, 5000);
    assert_eq!(fleet.backends[0].load(), Load::Full);
    // Acknowledgements are shorter than anything that the phone sends.
    fleet.loses = Box::new(|port, len| port == WIFI && len < 38);
    let finished = fleet.write(200);
    fleet.cut_off[1] = true;
    run_full(&mut fleet, 1600);
    assert!(fleet.has_raised(finished), "{:?}", fleet.events);
}
