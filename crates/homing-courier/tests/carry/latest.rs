//! Latest values, across outages and sessions.

use homing::quic::Path;
use homing_courier::protocol::Contents;
use homing_courier::{LatestError, MAX_LATEST_BYTES, MAX_LATEST_KEYS, Name};

use crate::world::World;
use crate::{connected, disturb};

/// Sets the time as the value of a key, and returns it.
fn set(world: &mut World, key: u64) -> u64 {
    let now_us = world.now.as_micros();
    let value = [&now_us.to_be_bytes()[..], &[0; 40]].concat();
    world.phone.set_latest(key.into(), value.into()).unwrap();
    now_us
}

/// When each value of this key was read, and when it had been set.
fn arrivals(world: &World, key: u64) -> impl Iterator<Item = (u64, u64)> {
    let own = (world.seen.latest.iter()).filter(move |it| it.1.key == Name::from(key));
    own.map(|(at, it)| (*at, u64::from_be_bytes(*it.value.first_chunk().unwrap())))
}

#[test]
fn after_two_minutes_without_coverage_a_fresh_position_comes_within_a_second() {
    let mut waits = Vec::new();
    for seed in 0..16 {
        let mut world = connected(seed);
        (world.uplink_bits_per_s, world.is_app_late) = (64_000, true);
        let path = Path {
            has_ports: true,
            ..1.into()
        };
        world.dialer.migrate(world.now, path);
        world.dialer.path_lost(world.now, 0);
        if seed % 2 == 1 {
            world.send_photo(0, 300_000);
        }
        let back_ms = 123_000 + world.dice.below(8000);
        let back_us = world.now.as_micros() + 1000 * back_ms;
        for ms in 0..back_ms + 5000 {
            world.loss_percent = if (3000..back_ms).contains(&ms) {
                100
            } else {
                0
            };
            if ms % 1000 == 0 {
                set(&mut world, 0);
                (world.phone.send_ping(Contents::Bytes(vec![0; 200].into()))).unwrap();
            }
            world.run(1);
        }
        let after = Vec::from_iter(arrivals(&world, 0).filter(|it| it.0 >= back_us));
        let stale = after
            .iter()
            .take_while(|it| it.1 + 1_000_000 < back_us)
            .count();
        assert!(stale <= 1, "seed {seed}");
        waits.push((after[stale].0 - back_us) / 1000);
    }
    assert!(waits.iter().all(|&ms| ms < 1000), "{waits:?}");
}

#[test]
fn through_any_faults_the_highest_number_of_each_key_ends_as_its_last_value() {
    for seed in 0..20 {
        let (mut world, mut last) = (connected(seed), [0; 3]);
        (0..3).for_each(|key| last[key] = set(&mut world, key as u64));
        for _ in 0..60 {
            let (key, pause) = (world.dice.below(3), world.dice.below(400));
            last[key as usize] = set(&mut world, key);
            if world.dice.below(5) == 0 {
                disturb(&mut world);
            }
            world.run(pause);
        }
        world.loss_percent = 0;
        world.run(30_000);
        for (key, set_us) in (0..).zip(last) {
            let own = world.seen.latest.iter().filter(|it| it.1.key == key.into());
            let (_, highest) = own.max_by_key(|it| it.1.mark.sequence).unwrap();
            assert_eq!(highest.value[..8], set_us.to_be_bytes(), "seed {seed}");
        }
        assert_eq!(world.seen.faults, []);
    }
}

#[test]
fn a_new_session_is_given_each_keys_value_again() {
    let mut world = connected(1);
    let set_us = set(&mut world, 0);
    world.run(1000);
    world.drain(world.owner().unwrap(), std::time::Duration::from_secs(5));
    world.run(10_000);
    assert_eq!(
        Vec::from_iter(arrivals(&world, 0).map(|it| it.1)),
        [set_us; 2]
    );
}

#[test]
fn a_value_past_a_limit_is_refused_and_the_others_go_on() {
    let mut world = connected(1);
    let keys = MAX_LATEST_KEYS as u64;
    let mut set = |key: u64, bytes| world.phone.set_latest(key.into(), vec![1; bytes].into());
    (0..keys).for_each(|key| assert_eq!(set(key, MAX_LATEST_BYTES), Ok(key)));
    assert_eq!(set(keys, 1), Err(LatestError::TooManyKeys));
    assert_eq!(set(0, MAX_LATEST_BYTES + 1), Err(LatestError::TooLarge));
    world.run(1000);
    let sizes = world.seen.latest.iter().map(|it| it.1.value.len());
    assert_eq!(Vec::from_iter(sizes), [MAX_LATEST_BYTES; MAX_LATEST_KEYS]);
}
