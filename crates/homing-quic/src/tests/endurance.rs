//! One session that moves 100,000 times, ten times a second.

use rand::prelude::*;

use super::world::*;

const MOVES: usize = 100_000;

/// Returns how many moves waited for an ID. The fixture checks that no ID is on two paths.
fn endure(id_pool: u32) -> u32 {
    let mut setup = Setup::new(30);
    setup.client.id_pool = id_pool;
    let (mut world, mut rng) = (setup.connect(), StdRng::seed_from_u64(id_pool.into()));
    // The fixture's own records are given their room first, or cleared, so that they do not count.
    world.network.links.reserve(MOVES);
    world.phone.paths_by_id.reserve(MOVES);
    let mut roam = |world: &mut World, moves: usize| {
        for _ in 0..moves {
            let rtt = rng.random_range(10..90);
            // With no spare in hand, losing the old path would end the session.
            match rng.random_range(0..3) {
                0 if world.phone.session.stats().spare_ids > 0 => drop(world.hard_move(rtt)),
                1 => drop(world.rebind()),
                _ => drop(world.soft_move(rtt)),
            }
            world.phone.send(0, 32);
            world.run(100);
            (world.server.sent, world.server.events, world.phone.events) = Default::default();
        }
        world.await_echo(5000);
        world.run(30_000);
        (
            world.server.sent,
            world.server.validated,
            world.network.totals,
        ) = Default::default();
        (world.server.events, world.phone.events) = Default::default();
        (world.server.challenges, world.server.answered) = Default::default();
    };
    roam(&mut world, 1000);
    let growth = allocation_counter::measure(|| roam(&mut world, MOVES - 1000)).bytes_current;
    assert!(growth < 2000, "both ends together grew by {growth} bytes");
    assert!(world.phone.session.stats().moves as usize > MOVES / 4);
    world.phone.session.stats().id_waits
}

#[test]
fn the_default_pool_never_waits_for_an_id_and_memory_stays_flat() {
    assert_eq!(endure(crate::TransportConfig::default().id_pool), 0);
}

#[test]
fn a_pool_of_two_waits_but_never_reuses_an_id_and_memory_stays_flat() {
    assert!(endure(2) > 0);
}
