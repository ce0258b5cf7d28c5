//! Stories of telling an outage of the ledger from a cut.

use std::time::Duration;

use super::world::World;
use crate::message::FleetName;

fn serving(world: &World) -> Vec<bool> {
    assert_eq!(world.checker.violations, [].into());
    Vec::from_iter(world.backends.values().map(|it| it.is_serving(world.now)))
}

fn without_ledger_or_nats() -> World {
    let mut world = World::new(3, 2, None);
    world.is_ledger_up = false;
    for backend in world.backends.values_mut() {
        backend.agent.host.is_connected = false;
    }
    world
}

#[test]
fn no_pause_of_a_backend_or_its_balancers_outlasts_itself_in_an_outage() {
    for (start, length) in (0..12).flat_map(|start| [(start, 7), (start, 30)]) {
        let mut world = without_ledger_or_nats();
        world.run(start);
        world.pause(world.ids()[0], Duration::from_secs(length.into()));
        world.run(length + 1);
        assert_eq!(serving(&world), [true; 2], "{start} {length}");

        let mut world = without_ledger_or_nats();
        world.run(start);
        world.are_balancers_up = false;
        world.run(length);
        world.are_balancers_up = true;
        world.run(1);
        assert_eq!(serving(&world), [true; 2], "{start} {length}");
    }
}

#[test]
fn a_backend_that_slept_through_a_revocation_does_not_serve_in_the_next_outage() {
    let mut world = without_ledger_or_nats();
    world.run(20);
    world.pause(world.ids()[0], Duration::from_secs(40));
    world.is_ledger_up = true;
    world.run(11);
    world.is_ledger_up = false;
    for _ in 0..6000 {
        world.step();
        assert_eq!(serving(&world), [false, true]);
    }
}

#[test]
fn a_region_serves_through_an_outage_unless_it_has_lost_nats_too() {
    let mut world = World::new(3, 2, None);
    for (region, backend) in (0..).zip(world.backends.values_mut()) {
        backend.agent.host.fleet = FleetName(vec![[region; 4]]);
    }
    world.run(2);
    world.is_ledger_up = false;
    for has_nats in [true, false, true] {
        world.backend(world.ids()[0]).agent.host.is_connected = has_nats;
        world.run(20);
        let serving = world.backends.values().map(|it| it.is_serving(world.now));
        assert_eq!(Vec::from_iter(serving), [has_nats, true]);
    }
}
