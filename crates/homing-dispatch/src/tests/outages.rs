//! Stories of leases' terms, and of what a lease says.

use std::time::Duration;

use homing_ledger::{SetState, State};

use super::Planted;
use super::backend::term;
use super::checker::Rule;
use super::world::World;
use crate::message::Verdict;

/// Whether each backend admits drivers, and whether it passes traffic to services.
fn permits(world: &World) -> Vec<(bool, bool)> {
    assert_eq!(world.checker.violations, [].into());
    let backends = world.backends.values();
    Vec::from_iter(backends.map(|it| (it.admits(), it.passes_traffic(world.now))))
}

#[test]
fn an_outage_stops_services_when_the_term_ends_and_never_sessions() {
    for has_nats in [true, false] {
        let mut world = World::new(3, 1, None);
        let id = world.ids()[0];
        world.is_ledger_up = false;
        world.backend(id).agent.host.is_connected = has_nats;
        world.run(term(id).as_secs() as u32 - 2);
        assert_eq!(permits(&world), [(true, true)]);
        for seconds in [2, 600] {
            world.run(seconds);
            assert_eq!(permits(&world), [(true, false)]);
        }
        world.is_ledger_up = true;
        world.run(2);
        assert_eq!(permits(&world), [(true, true)]);
    }
}

#[test]
fn a_term_counts_from_the_start_of_a_renewal_whose_answer_a_pause_holds_back() {
    for steps in 0..110 {
        let mut world = World::new(5, 1, None);
        let id = world.ids()[0];
        (0..steps).for_each(|_| world.step());
        world.pause(id, term(id));
        world.run(1);
        world.is_ledger_up = false;
        world.run(term(id).as_secs() as u32);
        assert_eq!(permits(&world), [(true, false)], "{steps}");
    }
}

#[test]
fn a_restored_ledger_renews_a_term_but_lets_no_newcomer_in() {
    let mut world = World::new(3, 1, None);
    let old = world.ids()[0];
    world.ledger.run(0, &SetState(State::Restored));
    let new = world.start();
    world.run(100);
    assert!(world.backends[&old].passes_traffic(world.now) && !world.backends[&new].admits());
}

#[test]
fn revoked_gives_the_longest_term_that_a_lapsed_backend_has_left() {
    let mut world = World::new(3, 3, None);
    let cut = world.ids()[..2].to_vec();
    for &id in &cut {
        (world.backend(id).nats_part, world.backend(id).has_ledger) = (1, false);
    }
    let longest = term(cut[0]).max(term(cut[1]));
    for (seconds, range) in [
        (14, longest - Duration::from_secs(6)..=longest),
        (longest.as_secs() as u32, Duration::ZERO..=Duration::ZERO),
    ] {
        world.run(seconds);
        let request = world.revoke("ann", u64::MAX, None);
        world.run(2);
        let answer = world.checker.requests[request].answer.clone().unwrap();
        assert_eq!((answer.verdict, &answer.lapsed), (Verdict::Revoked, &cut));
        assert!(range.contains(&answer.terms_end_in.unwrap()), "{answer:?}");
    }
}

#[test]
fn an_empty_backend_without_nats_hides_no_offline_and_admits_nobody_until_it_has_renewed() {
    let mut world = World::new(4, 3, None);
    let cut = world.ids()[0];
    assert!(world.connect("ann", 0, cut));
    world.backend(cut).agent.host.is_connected = false;
    for verdict in [Verdict::Unknown, Verdict::Offline] {
        world.run(15);
        let request = world.push("bob", 1, Some(1), None);
        world.run(3);
        assert_eq!(world.checker.requests[request].verdict(), Some(verdict));
        world.disconnect("ann", cut);
    }
    world.backend(cut).has_ledger = false;
    world.backend(cut).agent.host.is_connected = true;
    world.run(20);
    assert!(!world.connect("bob", 0, cut));
    world.backend(cut).has_ledger = true;
    world.run(5);
    assert!(world.connect("bob", 0, cut));
    assert_eq!(world.checker.violations, [].into());
}

#[test]
fn a_vacant_backend_that_admits_a_driver_is_caught() {
    let mut world = World::new(4, 3, Some(Planted::AdmitsWhileVacant));
    let cut = world.ids()[0];
    world.backend(cut).agent.host.is_connected = false;
    world.run(15);
    assert!(world.connect("ann", 0, cut));
    world.run(1);
    world.push("ann", 1, Some(1), None);
    world.run(3);
    assert!(
        world
            .checker
            .violations
            .contains_key(&Rule::ArrivedFollowsOffline)
    );
}

#[test]
fn a_renewal_that_arrives_late_does_not_bring_back_an_old_note() {
    let mut ledger = World::new(4, 0, None).ledger;
    let renew = |turn, note| homing_ledger::Renew {
        backend: 1,
        turn,
        note,
        ..Default::default()
    };
    let notes = [(1, 10), (3, 30), (2, 20), (3, 30), (4, 40)]
        .map(|(turn, note)| ledger.run(0, &renew(turn, note)).roll.leases[0].note);
    assert_eq!(notes, [10, 30, 30, 30, 40]);
}
