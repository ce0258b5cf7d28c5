//! One session that never stops moving. This file has one test, since it counts the heap.

use std::alloc::System;
use std::sync::Arc;
use std::time::Duration;

use homing_quic::TransportConfig;
use homing_sim::check::{Promise, Results};
use homing_sim::deterministic::{Settings, Simulation};
use homing_sim::scenario::Scenario;

#[global_allocator]
static HEAP: cap::Cap<System> = cap::Cap::new(System, usize::MAX);

const SCENARIO: &str = include_str!("../../../scenarios/deterministic/many-moves.toml");

/// What the checkers found, and the bytes held at the end by the fleet and by the phone's world.
fn play(length: Duration, id_pool: u32) -> (Results, [usize; 2]) {
    let mut scenario = Scenario::parse("many-moves.toml", SCENARIO).unwrap();
    if id_pool == 2 {
        // With one spare, two hard moves in a round trip rightly end the session.
        let moves = &mut scenario.groups[0].moves;
        moves.soft += std::mem::take(&mut moves.hard);
    }
    let scenario = Arc::new(scenario);
    let transport = TransportConfig {
        id_pool,
        ..TransportConfig::default()
    };
    let (results, with_both, with_fleet) = {
        let mut simulation = Simulation::new(
            scenario,
            &Settings {
                transport,
                ..Settings::default()
            },
        )
        .unwrap();
        simulation.run_until(length).unwrap();
        let mut results = std::mem::take(simulation.world.judge()).finish(simulation.now());
        results.keep_only_used_ids();
        let with_both = HEAP.allocated();
        drop(simulation.world);
        (results, with_both, HEAP.allocated())
    };
    (
        results,
        [with_fleet - HEAP.allocated(), with_both - with_fleet],
    )
}

#[test]
fn a_hundred_thousand_moves_reuse_no_id_and_take_no_more_memory() {
    for id_pool in [TransportConfig::default().id_pool, 2] {
        let (_, early) = play(Duration::from_secs(3000), id_pool);
        let (results, late) = play(Duration::MAX, id_pool);
        let (moves, sessions) = (
            results.handovers() + results.untimed_moves,
            results.sessions.started,
        );
        println!(
            "pool {id_pool}: {moves} moves, {sessions} sessions, {early:?} then {late:?} bytes"
        );
        assert_eq!(results.verdict(Promise::P9).violations, 0);
        // The world's own timer slots creep up to their busiest moments. A leak of one byte a move
        // would add 75,000.
        assert!(late[0] < early[0] + 8_000 && late[1] < early[1] + 32_000);
        assert!(moves >= 100_000 && sessions == 1);
        let waits: u64 = results
            .handovers
            .values()
            .map(|class| class.waited_for_id)
            .sum();
        if id_pool == 2 {
            assert!(waits > 0);
        } else {
            assert_eq!(
                (waits, results.violations()),
                (0, 0),
                "{:#?}",
                results.verdicts
            );
        }
    }
}
