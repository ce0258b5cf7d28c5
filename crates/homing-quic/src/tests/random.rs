//! Random mixes of moves, loss, racing and key changes. The fixture checks every byte, every
//! datagram to an unvalidated address, and every ID.

use rand::prelude::*;

use super::world::*;

#[test]
fn every_byte_comes_back_whatever_happens() {
    for seed in 0..150 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut setup = Setup {
            seed,
            ..Setup::new(rng.random_range(2..200))
        };
        setup.client.extensions = rng.random_bool(0.8);
        let mut world = setup.connect();
        let bulk = world.phone.open();
        for _ in 0..40 {
            let rtt = rng.random_range(2..200);
            match rng.random_range(0..12) {
                0 => drop(world.hard_move(rtt)),
                1 => drop(world.soft_move(rtt)),
                2 => drop(world.rebind()),
                3 => world.link().loss = *[0.0, 0.02, 0.2].choose(&mut rng).unwrap(),
                4 => world.link().reorder_ms = rng.random_range(0..50),
                5 => world.link().mtu = rng.random_range(1200..1500),
                6 => world.network.fresh_racers = rng.random_range(0..3),
                7 => world
                    .phone
                    .session
                    .set_standby(world.now, world.network.add_link(rtt)),
                8 => {
                    world.rotate_and_renew();
                }
                9 => world.phone.session.update_keys(),
                _ => world.phone.send(bulk, rng.random_range(0..60_000)),
            }
            world.phone.send(0, rng.random_range(1..300));
            world.run(rng.random_range(0..300));
        }
        let done = world.run_until(120_000, |world| world.phone.is_echoed());
        assert!(
            done.is_some(),
            "seed {seed}: {:?}",
            world.phone.session.close_reason()
        );
    }
}
