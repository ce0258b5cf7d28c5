use super::world::*;

#[test]
fn a_black_holed_window_is_resent_on_validation_as_a_whole_initial_window() {
    let mut world = Setup::new(60).connect();
    world.server.echoes = false;
    world.link().up = false;
    let id = world.phone.flows[0].id;
    world
        .server
        .session()
        .write(id, &content(1, 60_000))
        .unwrap();
    world.run(50);
    let local = world.hard_move(60);
    world.run(90);
    let flight = world.server.sent_to(world.address(local), is_stream);
    assert!(flight.iter().map(|sent| sent.1).sum::<usize>() > 10_800);
    world
        .run_until(400, |world| world.phone.flows[0].echoed == 60_001)
        .unwrap();
    assert_eq!(world.server.session().stats().packets_lost, 0);
}

#[test]
fn losses_just_before_each_move_change_no_byte() {
    let mut world = Setup::new(40).connect();
    world.phone.send(0, 3_000_000);
    for round in 0..30 {
        world.run(200);
        world.link().loss = 0.5;
        world.run(30);
        world.link().loss = 0.0;
        match round % 3 {
            0 => drop(world.hard_move(40)),
            1 => drop(world.soft_move(25)),
            _ => drop(world.rebind()),
        }
    }
    world.await_echo(20_000);
}

#[test]
fn both_directions_resume_after_twenty_dark_seconds() {
    for new_path in [false, true] {
        let mut world = Setup::new(60).connect();
        world.phone.send(0, 5000);
        world.run(40);
        world.phone.send(0, 5000);
        world.link().up = false;
        world.run(20_000);
        match new_path {
            true => drop(world.hard_move(60)),
            false => world.link().up = true,
        }
        // Unless it is told, the phone learns that the path is back from its next packet.
        world.phone.send(0, 32);
        if !new_path {
            world.server.sent.clear();
            world.run_until(2100, |world| {
                world.server.session().stats().bytes_received > 9000
                    && !world.server.sent.is_empty()
            });
        }
        assert!(world.await_echo(2500) <= 260, "new path: {new_path}");
    }
}

#[test]
fn small_messages_pass_a_photo_on_a_slow_uplink_with_a_deep_queue() {
    for kbit in [500, 800, 1200, 1600, 2000, 2400, 3000, 5000, 10_000] {
        let mut world = Setup::new(60).connect();
        world.link().kbit = Some(kbit);
        let photo = world.phone.open();
        world.phone.session.set_priority(world.phone.flows[0].id, 1);
        world
            .server
            .session()
            .set_priority(world.phone.flows[0].id, 1);
        world.phone.send(photo, 100_000_000);
        world.run(3000);
        let (before, mut worst) = (world.phone.flows[photo].echoed, 0);
        for _ in 0..50 {
            world.phone.send(0, 32);
            let took = world
                .run_until(5000, |world| world.phone.is_flow_echoed(0))
                .unwrap();
            worst = worst.max(took);
            world.run(200u64.saturating_sub(took));
        }
        let achieved_kbit = (world.phone.flows[photo].echoed - before) * 8 / 10_000;
        assert!(
            worst < 200 && achieved_kbit > kbit * 7 / 10,
            "{kbit}: {worst} ms, {achieved_kbit}"
        );
    }
}

#[test]
fn a_rise_in_the_paths_own_delay_does_not_starve_the_window() {
    let mut world = Setup::new(20).connect();
    world.link().kbit = Some(5000);
    world.echo(500_000);
    world.link().rtt_ms = 200;
    assert!(world.echo(3_000_000) < 12_000);
}

#[test]
fn a_lost_ping_costs_the_next_photo_one_round_trip_at_most() {
    let photo_ms = |loss| {
        let mut world = Setup::new(60).connect();
        world.link().loss = loss;
        world.phone.send(0, 200);
        world.run(1);
        world.link().loss = 0.0;
        world.run(5000);
        assert_eq!(world.phone.session.stats().packets_lost, loss as u64);
        world.echo(400_000)
    };
    let (clean, after_loss) = (photo_ms(0.0), photo_ms(1.0));
    assert!(after_loss <= clean + 60, "{after_loss} against {clean}");
}

#[test]
fn a_photo_that_is_a_rebound_phones_first_packet_stays_in_slow_start() {
    for rtt_ms in [40, 60, 80, 120] {
        let photo_ms = |rebinds: bool| {
            let mut world = Setup::new(rtt_ms).connect();
            world.link().kbit = Some(20_000);
            rebinds.then(|| world.rebind());
            world.echo(400_000)
        };
        let (clean, rebound) = (photo_ms(false), photo_ms(true));
        assert!(rebound <= clean + 2 * rtt_ms, "{rebound} against {clean}");
    }
}

#[test]
fn packet_size_rises_to_what_the_path_carries_and_falls_in_a_black_hole() {
    let mut world = Setup::new(20).connect();
    // Each size that fails takes two round trips, which an upload must outlast.
    world.link().kbit = Some(20_000);
    world.echo(100_000);
    assert_eq!(world.phone.session.stats().mtu, 1400);
    world.link().mtu = 1252;
    world.echo(100_000);
    assert_eq!(world.phone.session.stats().mtu, 1200);
    world.run(31_000);
    world.echo(1_000_000);
    assert_eq!(world.phone.session.stats().mtu, 1252);
    world.hard_move(20);
    assert_eq!(world.phone.session.stats().mtu, 1200);
}

#[test]
fn a_small_echo_takes_one_packet_down_and_an_upload_few_acknowledgements() {
    let mut world = Setup::new(20).connect();
    world.server.sent.clear();
    world.echo(200);
    world.run(1000);
    assert_eq!(world.server.sent.len(), 1);

    world.server.echoes = false;
    world.link().kbit = Some(20_000);
    world.phone.send(0, 1_000_000);
    world.run(2000);
    assert_eq!(
        world
            .server
            .session()
            .peek(crate::StreamId(0))
            .unwrap()
            .len(),
        1_000_000
    );
    assert!(
        world.server.sent.len() < 1_000_000 / 1400 / 7,
        "{}",
        world.server.sent.len()
    );
}

#[test]
fn a_download_that_a_rebinding_cuts_off_resumes_without_a_keep_alive() {
    let mut world = Setup::new(60).connect();
    world
        .server
        .session()
        .write(crate::StreamId(0), &content(1, 60_000))
        .unwrap();
    world.run(55);
    world.rebind();
    world
        .run_until(1000, |world| world.phone.flows[0].echoed == 60_001)
        .unwrap();
}

#[test]
fn a_phone_on_a_slow_path_asks_a_silent_backend_again_within_a_second() {
    let mut world = Setup::new(900).connect();
    world.link().up = false;
    world.phone.send(0, 1);
    world.run(400);
    let before = world.phone.session.stats().packets_sent;
    world.run(500);
    assert!(world.phone.session.stats().packets_sent > before);
}

#[test]
fn an_unanswered_packet_is_followed_by_one_that_a_dead_backends_reset_can_answer() {
    for rtt_ms in (10..300).step_by(10) {
        let mut world = Setup::new(rtt_ms).connect();
        world.echo(32);
        world.run(6000);
        world.link().up = false;
        world.phone.send(0, 1000);
        world.run(649);
        let before = world.phone.session.stats();
        world.run(252);
        let after = world.phone.session.stats();
        assert!(after.packets_sent > before.packets_sent, "{rtt_ms} ms");
    }
}

#[test]
fn a_path_that_has_grown_slow_soon_stops_timing_out() {
    let mut world = Setup::new(60).connect();
    world.echo(32);
    world.server.echoes = false;
    world.link().rtt_ms = 2500;
    let mut packets_for_a_message = || {
        let before = world.phone.session.stats().packets_sent;
        world.phone.send(0, 32);
        world.run(10_000);
        world.phone.session.stats().packets_sent - before
    };
    let counts = [(); 4].map(|()| packets_for_a_message());
    // The message, and the padding that follows it up.
    assert_eq!(counts[3], 2, "{counts:?}");
}

#[test]
fn asking_again_draws_nothing_from_a_backend_that_is_only_slow() {
    let mut world = Setup::new(1500).connect();
    world.server.echoes = false;
    world.run(6000);
    let sent = |world: &mut World| {
        let sessions = [world.phone.session.stats(), world.server.session().stats()];
        sessions.map(|stats| stats.packets_sent)
    };
    let [phone, server] = sent(&mut world);
    world.phone.send(0, 1);
    world.run(6000);
    assert_eq!(sent(&mut world), [phone + 2, server + 1]);
}

#[test]
fn reordering_does_not_slow_an_upload() {
    let upload = |reorder_ms| {
        let mut world = Setup::new(60).connect();
        (world.link().kbit, world.link().reorder_ms) = (Some(10_000), reorder_ms);
        world.echo(3_000_000)
    };
    assert!(
        upload(10) < upload(0) * 3 / 2,
        "{} and {}",
        upload(10),
        upload(0)
    );
}

#[test]
fn a_client_asks_again_in_time_for_a_reset_at_any_round_trip_and_then_falls_quiet() {
    for rtt_ms in (10..1500).step_by(20) {
        let mut world = Setup::new(rtt_ms).connect();
        world.echo(32);
        world.run(6000);
        let sent = |world: &World| world.phone.session.stats().packets_sent;
        let before = sent(&world);
        world.run(6000);
        assert_eq!(sent(&world), before, "{rtt_ms} ms");
        world.link().up = false;
        // Either message may be the first that a dead backend misses.
        world.phone.send(0, 32);
        world.run(400);
        world.phone.send(0, 32);
        for wait_ms in [249, 140] {
            world.run(wait_ms);
            let before = sent(&world);
            world.run(260);
            assert!(sent(&world) > before, "{rtt_ms} ms");
        }
    }
}

#[test]
fn the_data_of_a_lost_size_probe_is_not_risked_in_the_next() {
    let mut world = Setup::new(60).connect();
    world.link().mtu = 1200;
    world.server.echoes = false;
    world.phone.send(0, 200_000);
    let arrived = |world: &mut World| {
        world
            .server
            .session()
            .peek(crate::StreamId(0))
            .is_ok_and(|bytes| bytes.len() > 5000)
    };
    assert!(world.run_until(100, arrived).is_some());
}

#[test]
fn an_acknowledgement_that_was_held_up_does_not_slow_the_return_from_an_outage() {
    let mut world = Setup::new(60).connect();
    world.run(1000);
    world.echo(32);
    world.link().up = false;
    world.run(50);
    let (address, held_up) = (world.address(0), world.phone.last_sent.clone());
    world.run(12_000);
    world.link().up = true;
    world.network.inject(world.now, true, address, &held_up);
    world.run(0);
    world.link().up = false;
    assert!(world.server.session().stats().rtt.as_secs() >= 1);

    let flow = &world.phone.flows[0];
    let (stream, bytes) = (flow.id, content(flow.echoed, 60_000));
    world.server.session().write(stream, &bytes).unwrap();
    world.run(1000);
    for _ in 0..5 {
        world.server.sent.clear();
        world.run(4001);
        assert!(!world.server.sent.is_empty(), "a probe every 4 s");
    }
    world.server.sent.clear();
    world.link().up = true;
    world.forge_up(&[0x01]);
    world.run(31);
    assert!(!world.server.sent_to(address, is_stream).is_empty());
}

#[test]
fn a_path_that_has_slowed_is_timed_though_no_largest_packet_is_tracked() {
    let mut world = Setup::new(60).connect();
    world.run(1000);
    world.link().rtt_ms = 500;
    world.phone.send(0, 32);
    for _ in 0..500 {
        world.run(10);
        world.forge_up(&[0x00]);
    }
    assert!(world.phone.session.stats().rtt.as_millis() > 100);
}
