use std::time::Duration;

use super::world::*;
use crate::*;

fn with_pool(id_pool: u32) -> World {
    let mut setup = Setup::new(60);
    setup.client.id_pool = id_pool;
    setup.connect()
}

fn new_id_frame(sequence: u64, retire_prior_to: u64) -> Vec<u8> {
    [
        varints(&[0x18, sequence, retire_prior_to, 17]),
        vec![sequence as u8; 17 + 16],
    ]
    .concat()
}

#[test]
fn more_moves_than_spares_wait_for_an_id_while_the_old_path_works() {
    let mut world = with_pool(2);
    for _ in 0..5 {
        world.soft_move(60);
        world.run(5);
    }
    assert!(world.phone.session.stats().id_waits > 0);
    assert!(world.run_until(500, World::has_followed).is_some());
    assert!(world.echo(32) <= 90);
}

#[test]
fn the_default_pool_outlasts_twenty_dead_paths_and_then_ends_with_a_typed_error() {
    let mut world = with_pool(TransportConfig::default().id_pool);
    let try_dead_paths = |world: &mut World, count| {
        for _ in 0..count {
            world.hard_move(60);
            world.link().up = false;
            world.run(500);
        }
    };
    try_dead_paths(&mut world, 20);
    world.hard_move(60);
    assert_eq!(world.echo(32), 120);
    world.run(100);
    try_dead_paths(&mut world, 27);
    assert_eq!(world.phone.session.close_reason(), None);
    world.hard_move(60);
    assert_eq!(
        world.phone.session.close_reason(),
        Some(&CloseReason::OutOfIds)
    );
}

#[test]
fn hundreds_of_working_moves_a_second_never_run_out_of_ids() {
    let mut world = Setup::new(1).connect();
    for _ in 0..2000 {
        world.hard_move(1);
        world.phone.send(0, 32);
        world.await_echo(100);
    }
    assert_eq!(world.phone.session.stats().id_waits, 0);
}

#[test]
fn paths_that_each_last_one_round_trip_keep_the_pool_from_running_dry() {
    let mut world = with_pool(TransportConfig::default().id_pool);
    for _ in 0..200 {
        world.hard_move(60);
        world.run(70);
    }
    assert_eq!(world.phone.session.close_reason(), None);
    assert_eq!(world.phone.session.stats().id_waits, 0);
}

#[test]
fn a_repeated_challenge_refills_the_pool_when_the_first_was_lost() {
    let mut world = with_pool(TransportConfig::default().id_pool);
    for _ in 0..15 {
        world.hard_move(60);
        world.link().up = false;
        world.run(50);
    }
    world.link().up = true;
    world.run(115);
    assert_eq!(world.phone.session.stats().spare_ids, 27);
}

#[test]
fn a_new_key_never_leaves_the_pool_nearly_empty() {
    for seed in 0..30 {
        let mut world = Setup {
            seed,
            ..Setup::new(60)
        }
        .connect();
        world.link().loss = 0.3;
        for _ in 0..5 {
            world.rotate_and_renew();
            world.soft_move(60);
            world.link().loss = 0.3;
            let short = |world: &mut World| world.phone.session.stats().spare_ids < 17;
            assert_eq!(world.run_until(3_000, short), None, "seed {seed}");
        }
    }
}

#[test]
fn new_ids_in_any_order_with_duplicates_never_close_or_revive_one() {
    use rand::prelude::*;
    for seed in 0..100 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut ids = crate::ids::PeerIds::new(ConnectionId::new(&[0; 8]).unwrap(), 4);
        // What a server may send to a client that holds four: three spares, then four new ones.
        let mut frames = [1, 2, 3, 4, 5, 6, 7].repeat(2);
        frames.shuffle(&mut rng);
        let mut floor = 0;
        for sequence in frames {
            let prior = if sequence < 4 { 0 } else { 4 };
            floor = floor.max(prior);
            let id = ConnectionId::new(&[sequence as u8; 8]).unwrap();
            ids.on_new(sequence, prior, id, [0; 16]).unwrap();
            assert_eq!(ids.get(0).is_some(), floor == 0, "seed {seed}");
        }
        assert_eq!(
            Vec::from_iter(std::iter::from_fn(|| ids.take_spare())),
            [4, 5, 6, 7]
        );
    }
}

#[test]
fn a_full_pool_moves_to_a_new_key_under_loss_and_reordering() {
    for (seed, pool) in (0..30).zip([2, 3, 24].into_iter().cycle()) {
        let mut setup = Setup {
            seed,
            ..Setup::new(60)
        };
        setup.client.id_pool = pool;
        let mut world = setup.connect();
        (world.link().loss, world.link().reorder_ms) = (0.1, 40);
        for generation in 1..=5 {
            world.server.listener.issuer_mut().rotate();
            world
                .server
                .listener
                .renew_ids(world.now, Duration::from_millis(100));
            world.rebind();
            world.echo(100);
            world.run(10_000);
            assert_eq!(
                world.server.listener.oldest_generation(),
                Some(generation),
                "seed {seed}"
            );
            assert_eq!(world.phone.session.stats().spare_ids, pool - 1);
        }
    }
}

#[test]
fn a_living_sessions_first_id_never_draws_a_reset() {
    let mut world = with_pool(4);
    let mut first = world.phone.last_sent.clone();
    for _ in 0..100 {
        world.hard_move(60);
        world.echo(1);
    }
    let address = world.address(0);
    assert_eq!(
        world.server.receive(world.now, address, &mut first.clone()),
        Received::Dropped(DropReason::Duplicate)
    );
    world.server.listener.abandon_all(world.now);
    assert_eq!(
        world.server.receive(world.now, address, &mut first),
        Received::NoSession
    );
}

#[test]
fn a_client_that_keeps_old_ids_past_the_deadline_is_closed() {
    let mut world = with_pool(4);
    world.link().up = false;
    world.rotate_and_renew();
    for _ in 0..19 {
        assert_eq!(world.server.session().close_reason(), None);
        world.forge_up(&[0x01]);
        world.run(9_900);
    }
    let Some(CloseReason::Transport(error)) = world.server.session().close_reason() else {
        panic!()
    };
    assert_eq!(error.code, ErrorCode::PROTOCOL_VIOLATION);
}

#[test]
fn retiring_ids_as_fast_as_possible_is_rate_limited() {
    let mut world = with_pool(24);
    world.link().up = false;
    let mut next = 1;
    for _ in 0..1000 {
        while world.server.session().stats().spare_ids > 0 && next < 1000 {
            world.forge_up(&varints(&[0x19, next]));
            next += 1;
        }
        world.run(1);
    }
    assert_eq!(
        next,
        23 + 129 + 50,
        "the pool, the burst and one second's worth"
    );
}

#[test]
fn a_flood_of_retire_prior_to_closes_the_session_instead_of_queueing() {
    let mut world = with_pool(4);
    world.link().up = false;
    for sequence in 10..100 {
        let packet = world
            .server
            .session()
            .forge(world.now, &new_id_frame(sequence, sequence));
        world.phone.receive(world.now, 0, &mut packet.clone());
    }
    let Some(CloseReason::Transport(error)) = world.phone.session.close_reason() else {
        panic!()
    };
    assert_eq!(error.code, ErrorCode::CONNECTION_ID_LIMIT_ERROR);
}

#[test]
fn an_id_beyond_the_limit_closes_the_session() {
    let mut world = with_pool(4);
    world.forge_down(&new_id_frame(4, 0));
    let Some(CloseReason::Transport(error)) = world.phone.session.close_reason() else {
        panic!()
    };
    assert_eq!(error.code, ErrorCode::CONNECTION_ID_LIMIT_ERROR);
}

#[test]
fn a_move_with_no_id_and_a_silently_dead_old_path_ends_with_a_typed_error() {
    let mut world = with_pool(2);
    world.link().up = false;
    world.soft_move(60);
    world.link().up = false;
    world.run(10);
    world.soft_move(60);
    world.run(120_000);
    assert_eq!(world.phone.session.close_reason(), None, "P3 is broken");
    world.run(61_000);
    assert_eq!(
        world.phone.session.close_reason(),
        Some(&CloseReason::IdleTimeout)
    );
}

#[test]
fn a_client_that_takes_new_ids_but_never_retires_one_old_one_keeps_its_session() {
    let mut world = with_pool(4);
    world.rotate_and_renew();
    world.run(29);
    world.link().loss = 1.0;
    world.run(2);
    // Its own retirements are lost. These leave out ID 3.
    world.forge_up(&varints(&[0x19, 0, 0x19, 1, 0x19, 2]));
    assert_eq!(world.server.listener.oldest_generation(), Some(0));
    world.run(3100);
    assert_eq!(world.server.listener.oldest_generation(), Some(1));
    assert_eq!(world.server.session().close_reason(), None);
}

#[test]
fn a_move_after_a_rotation_gets_one_id_and_the_renewal_replaces_the_rest() {
    let mut world = Setup::new(20).connect();
    world.run(1000);
    world.server.listener.issuer_mut().rotate();
    let local = world.hard_move(20);
    world.echo(32);
    world.run(1000);
    let sent = world.server.sent_to(world.address(local), |frame| {
        matches!(frame, frame::Frame::NewConnectionId { .. })
    });
    assert!(matches!(sent[..], [(_, ..200)]), "{sent:?}");
    assert_eq!(world.server.listener.oldest_generation(), Some(0));
    world
        .server
        .listener
        .renew_ids(world.now, Duration::from_millis(100));
    world.run(1000);
    assert_eq!(world.server.listener.oldest_generation(), Some(1));
}

#[test]
fn a_packet_that_its_ids_retirement_overtook_counts_for_one_second() {
    for (delay_ms, expected) in [(900, Received::Handled), (1100, Received::NoSession)] {
        let mut world = Setup::new(20).connect();
        // The first block of IDs is never forgotten, so leave it behind.
        world.rotate_and_renew();
        world.run(2000);
        let mut late = world.phone.session.forge(world.now, &[0x01]);
        world.rotate_and_renew();
        let retired = |world: &mut World| world.server.listener.oldest_generation() == Some(2);
        assert!(world.run_until(100, retired).is_some());
        world.run(delay_ms);
        let address = world.address(0);
        assert_eq!(
            world.server.receive(world.now, address, &mut late),
            expected
        );
    }
}

#[test]
fn the_first_answer_after_an_outage_refills_the_pool_even_after_a_rebinding() {
    let mut world = with_pool(TransportConfig::default().id_pool);
    world.link().up = false;
    for _ in 0..20 {
        let tried = world.soft_move(60);
        world.lose_path(tried);
        world.run(200);
    }
    world.phone.local = 0;
    world.run(5000);
    assert_eq!(world.phone.session.stats().spare_ids, 7);
    world.rebind();
    world.link().up = true;
    let received = |world: &World| world.phone.session.stats().bytes_received;
    let before = received(&world);
    assert!(
        world
            .run_until(3000, |world| received(world) > before)
            .is_some()
    );
    assert_eq!(world.phone.session.stats().spare_ids, 27);
}

#[test]
fn a_path_that_answers_only_once_brings_ids_whichever_packet_it_answers() {
    let mut world = with_pool(TransportConfig::default().id_pool);
    let dead_path = |world: &mut World| {
        world.hard_move(60);
        world.link().up = false;
        world.run(10);
    };
    (0..15).for_each(|_| dead_path(&mut world));
    // The challenges are lost, and only a message gets through.
    world.link().up = true;
    world.phone.send(0, 32);
    world.run(61);
    (0..16).for_each(|_| dead_path(&mut world));
    world.hard_move(60);
    assert_eq!(world.echo(32), 120);
}

#[test]
fn a_standby_path_keeps_its_id_when_no_path_could_bring_another() {
    let mut world = with_pool(3);
    let standby = world.network.add_link(60);
    world.phone.session.set_standby(world.now, standby);
    world.run(1000);
    world.network.links[standby as usize].up = false;
    world.link().up = false;
    world.phone.send(0, 32);
    for _ in 0..2 {
        world.run(1500);
        world.soft_move(60);
        world.link().up = false;
    }
    assert!(world.phone.session.stats().id_waits > 0);
    world.network.links[standby as usize].up = true;
    world.phone.session.migrate(world.now, standby);
    assert!(world.await_echo(5000) <= 120);
}

#[test]
fn a_repeated_challenge_brings_the_ids_that_were_lost_with_the_first() {
    let mut world = with_pool(TransportConfig::default().id_pool);
    for _ in 0..15 {
        world.hard_move(60);
        world.link().up = false;
        world.run(10);
    }
    world.hard_move(200);
    world.run(10);
    // Only the first flight gets up, and only the server's timed repeat gets down.
    world.link().loss = 1.0;
    world.run(145);
    world.link().loss = 0.0;
    world.run(10);
    world.link().loss = 1.0;
    world.run(200);
    assert_eq!(world.phone.session.stats().spare_ids, 27);
}
