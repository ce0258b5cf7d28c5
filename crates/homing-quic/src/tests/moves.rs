use std::collections::HashSet;

use super::world::*;
use crate::frame::{Frame, Frames};
use crate::*;

#[test]
fn a_hard_move_echoes_in_two_round_trips() {
    for rtt in [10, 60, 700] {
        let mut world = Setup::new(rtt).connect();
        let local = world.hard_move(rtt);
        assert_eq!(world.echo(32), 2 * rtt);
        let moved = PathEvent::Moved {
            local,
            took: std::time::Duration::from_millis(rtt),
        };
        assert!(world.phone.events.contains(&Event::Path(moved)));
    }
}

#[test]
fn the_old_path_carries_data_during_a_soft_move() {
    let mut world = Setup::new(20).connect();
    world.soft_move(300);
    assert_eq!(world.echo(32), 20);
    assert_eq!(world.run_until(1000, World::has_followed), Some(430));
}

#[test]
fn a_soft_move_off_a_silently_dead_path_delivers_in_half_a_round_trip() {
    let mut world = Setup::new(20).connect();
    world.server.echoes = false;
    world.link().up = false;
    world.soft_move(600);
    world.run(5);
    world.phone.send(0, 32);
    let id = world.phone.flows[0].id;
    assert_eq!(
        world.run_until(1000, |world| world.server.session().peek(id).is_ok()),
        Some(300)
    );
}

#[test]
fn a_soft_move_to_a_dead_path_leaves_the_session_where_it_is() {
    let mut world = Setup::new(20).connect();
    let local = world.soft_move(20);
    world.link().up = false;
    world.run(5000);
    assert_eq!(world.echo(32), 20);
    assert!(
        world
            .phone
            .events
            .contains(&Event::Path(PathEvent::Unresponsive { local }))
    );
}

#[test]
fn a_rebinding_in_mid_transfer_is_challenged_and_the_transfer_completes() {
    let mut world = Setup::new(60).connect();
    world.link().kbit = Some(5000);
    world.phone.send(0, 1_000_000);
    world.run(700);
    let address = world.rebind();
    world.await_echo(3000);
    let challenged = world.server.sent_to(address, is_challenge)[0].0;
    assert!(world.server.sent_to(address, is_stream)[0].0 >= challenged.after(60_000));
    assert!(
        world
            .phone
            .events
            .contains(&Event::Path(PathEvent::Rebound { local: 0 }))
    );
}

#[test]
fn a_response_does_not_wait_long_behind_the_start_of_an_upload() {
    let mut world = Setup::new(80).connect();
    world.link().kbit = Some(500);
    world.run(1000);
    world.rebind();
    world.phone.send(0, 200_000);
    let followed = world.run_until(1000, World::has_followed).unwrap();
    // A whole window takes 195 ms to leave, and the response half a round trip more.
    assert!(followed <= 180, "{followed} ms");
}

#[test]
fn a_server_sends_data_into_silence_twice_and_then_only_asks() {
    let mut world = Setup::new(60).connect();
    let address = world.address(0);
    world.server.sent.clear();
    world.phone.send(0, 1000);
    world.run(31);
    world.link().up = false;
    world.run(6000);
    assert_eq!(world.server.sent_to(address, is_stream).len(), 2);
    world.link().up = true;
    assert!(world.await_echo(5000) <= 2200);
}

#[test]
fn a_rebinding_by_one_minimal_packet_draws_a_small_challenge_and_bulk_data_a_padded_one() {
    let mut setup = Setup::new(60);
    setup.client.extensions = false;
    let mut world = setup.connect();
    let address = world.rebind();
    world.forge_up(&[0x01]);
    assert_eq!(world.network.totals[&address].0, 38);
    world.run(1000);
    let sizes = |world: &World| -> Vec<_> {
        let challenges = world.server.sent_to(address, is_challenge);
        challenges.iter().map(|sent| sent.1).collect()
    };
    assert_eq!(sizes(&world), [33, 33]);
    // Otherwise a download draws challenges of its own.
    world.server.session().nudge_by_streams(0x21);
    world.echo(50_000);
    assert_eq!(sizes(&world), [33, 33, 1200]);
    assert_eq!(
        world
            .server
            .sent_to(address, |frame| matches!(frame, Frame::Ack(_)))[0]
            .1,
        33
    );
    assert!(world.has_followed());
}

#[test]
fn flapping_stalls_a_transfer_only_while_it_is_faster_than_validation() {
    for period in [1000, 300, 100, 50] {
        let mut world = Setup::new(60).connect();
        world.phone.send(0, 5 << 20);
        for _ in 0..150_000 / period {
            world.run_until(period, |world| world.phone.is_echoed());
            if !world.phone.is_echoed() {
                world.rebind();
            }
        }
        // An address must outlive its challenge and the data that follows: two round trips.
        assert!(world.phone.is_echoed() || period < 120, "every {period} ms");
        world.await_echo(20_000);
    }
}

#[test]
fn each_path_gets_its_own_challenge_and_a_late_answer_counts() {
    let mut world = Setup::new(20).connect();
    world.hard_move(20);
    world.echo(1);
    world.hard_move(900);
    // The timed repeats have gone out long before the first answer returns.
    assert_eq!(world.run_until(5000, World::has_followed), Some(1350));
    let mut seen = HashSet::new();
    for (_, address, _, payload) in &world.server.sent {
        for frame in Frames::new(payload).flatten() {
            if let Frame::PathChallenge(data) = frame {
                seen.insert((data, *address));
            }
        }
    }
    let values: HashSet<_> = seen.iter().map(|&(data, _)| data).collect();
    assert!(values.len() == seen.len() && seen.len() > 4);
}

#[test]
fn any_one_lost_packet_of_a_move_costs_no_timeout() {
    for (kind, lost_at) in (0..3).flat_map(|kind| [0, 30, 60, 90].map(|at| (kind, at))) {
        let mut world = Setup::new(60).connect();
        match kind {
            0 => drop(world.hard_move(60)),
            1 => drop(world.soft_move(60)),
            _ => {
                world.rebind();
                world.forge_up(&[0x01]);
            }
        }
        world.network.links[0].up = kind == 2;
        world.phone.send(0, 32);
        let start = world.now;
        if lost_at > 0 {
            world.run(lost_at - 1);
        }
        world.link().loss = 1.0;
        world.run(1);
        world.link().loss = 0.0;
        world.await_echo(1000);
        assert!(
            world.now.micros_since(start) <= 124_000,
            "kind {kind}, lost at {lost_at}"
        );
    }
}

#[test]
fn losing_a_packet_of_a_move_and_its_copy_stays_within_the_bound() {
    for rtt in [20, 60, 96] {
        // A phone cannot repeat the first packet of a rebinding, since it knows of none.
        let legs = (0..4)
            .map(|leg| (true, leg))
            .chain((1..4).map(|leg| (false, leg)));
        for (is_hard, leg) in legs {
            let mut world = Setup::new(rtt).connect();
            if is_hard {
                world.hard_move(rtt);
            } else {
                world.rebind();
            }
            world.phone.send(0, 32);
            let start = world.now;
            if leg > 0 {
                world.run(leg * rtt / 2 - 1);
            }
            world.link().loss = 1.0;
            world.run(4);
            world.link().loss = 0.0;
            world.await_echo(1000);
            let excess = world.now.micros_since(start) / 1000 - rtt;
            assert!(
                (rtt + 10..=165).contains(&excess),
                "{excess} ms on a path of {rtt}, hard: {is_hard}, leg {leg}"
            );
        }
    }
}

#[test]
fn a_move_behind_a_long_queue_takes_under_twice_the_packets_of_a_quick_one() {
    let datagrams = |rtt| {
        let mut world = Setup::new(60).connect();
        world.hard_move(rtt);
        world.echo(32);
        world.run(10_000);
        let before = world.network.carried;
        world.hard_move(rtt);
        world.echo(32);
        world.run(10_000);
        world.network.carried - before
    };
    assert_eq!([40, 2000].map(datagrams), [9, 15]);
}

#[test]
fn a_standby_path_takes_over_in_one_round_trip_for_as_long_as_it_is_refreshed() {
    let mut world = Setup::new(20).connect();
    let cell = world.network.add_link(700);
    world.phone.session.set_standby(world.now, cell);
    for _ in 0..3 {
        world.run(100_000);
        assert!(
            world
                .server
                .sent_to(world.address(cell), is_stream)
                .is_empty()
        );
        world.lose_path(world.phone.local);
        world.phone.local = cell;
        assert_eq!(world.echo(32), 700);
        // Back on Wi-Fi, the same path becomes the standby again.
        world.soft_move(20);
        world.run(1000);
        world.server.sent.clear();
    }
    assert!(
        world
            .phone
            .events
            .contains(&Event::Path(PathEvent::StandbyReady { local: cell }))
    );
}

#[test]
fn a_standby_path_lapses_without_a_refresh() {
    let mut setup = Setup::new(20);
    setup.client.standby_refresh = std::time::Duration::from_secs(3600);
    let mut world = setup.connect();
    let cell = world.network.add_link(100);
    world.phone.session.set_standby(world.now, cell);
    world.run(30_000);
    world.lose_path(0);
    assert_eq!(world.echo(32), 200);
}

#[test]
fn a_standby_path_stays_ready_across_a_change_of_id_key() {
    let mut world = Setup::new(20).connect();
    let cell = world.network.add_link(100);
    world.phone.session.set_standby(world.now, cell);
    world.run(3000);
    world.rotate_and_renew();
    world.run(500);
    world.lose_path(0);
    assert_eq!(world.echo(32), 100);
}

#[test]
fn an_address_that_was_left_is_validated_again() {
    let mut world = Setup::new(60).connect();
    let first = world.address(0);
    world.rebind();
    world.echo(32);
    world.run(100);
    world.link().address = first;
    assert_eq!(world.echo(32), 120);
}

#[test]
fn a_server_repeats_only_what_may_be_lost_and_would_come_too_late() {
    for (rtt_ms, challenges, echoes) in [(1, 1, 1), (20, 2, 1), (60, 2, 2)] {
        let mut world = Setup::new(rtt_ms).connect();
        let address = world.rebind();
        world.echo(32);
        world.run(1000);
        let count = |wanted| world.server.sent_to(address, wanted).len();
        assert_eq!(
            (count(is_challenge), count(is_stream)),
            (challenges, echoes),
            "{rtt_ms} ms"
        );
    }
}

#[test]
fn a_move_that_drags_on_is_sent_no_more_copies() {
    let mut world = Setup::new(60).connect();
    let local = world.hard_move(2000);
    world.echo(32);
    let challenges = world.server.sent_to(world.address(local), is_challenge);
    let is_copy = |pair: &&[(Time, usize)]| pair[1].0.micros_since(pair[0].0) == 2000;
    let last_copy = challenges.windows(2).rfind(is_copy).unwrap()[0].0;
    let late = challenges[0].0.after(250_000);
    assert!(last_copy <= late && late < challenges.last().unwrap().0);
}

#[test]
fn a_quick_path_gets_the_copy_of_a_lost_echo_before_any_timeout() {
    let mut world = Setup::new(20).connect();
    let address = world.rebind();
    world.phone.send(0, 32);
    let echo_left = |world: &mut World| !world.server.sent_to(address, is_stream).is_empty();
    world.run_until(100, echo_left).unwrap();
    world.link().up = false;
    world.run(15);
    world.link().up = true;
    assert!((30..=50).contains(&world.await_echo(200)));
}

#[test]
fn an_address_that_changes_its_id_just_after_answering_is_challenged_again() {
    let mut world = Setup::new(10).connect();
    let local = world.network.add_link(10);
    world.phone.session.set_standby(world.now, local);
    world.run(16);
    world.rotate_and_renew();
    world.run(10);
    world.lose_path(0);
    world.phone.local = local;
    world.run(1);
    assert!(world.run_until(80, World::has_followed).is_some());
}

#[test]
fn a_response_carries_lost_small_messages_on_a_slow_path_too() {
    let mut world = Setup::new(60).connect();
    world.hard_move(600);
    world.echo(32);
    world.run(3000);
    world.link().up = false;
    world.phone.send(0, 32);
    world.run(10);
    world.link().up = true;
    world.rebind();
    assert!(world.echo(32) <= 1210);
}

#[test]
fn a_move_just_after_the_last_timed_challenge_is_still_challenged() {
    let mut world = Setup::new(2).connect();
    let local = world.network.add_link(2);
    let address = world.address(local);
    world.phone.session.set_standby(world.now, local);
    let sent =
        |count| move |world: &mut World| world.server.sent_to(address, is_challenge).len() == count;
    world.run_until(10, sent(1)).unwrap();
    world.network.links[local as usize].up = false;
    world.run_until(1000, sent(3)).unwrap();
    // The last is due 200 ms later, when the budget is spent.
    world.run(210);
    world.network.links[local as usize].up = true;
    world.lose_path(0);
    world.phone.local = local;
    assert!(world.run_until(50, World::has_followed).is_some());
}

/// Makes soft moves on paths of 350 ms, each of which lasts 2 s after it is left.
fn flap(world: &mut World, moves: u32, gap_ms: u64) {
    for _ in 0..moves {
        let newest = world.soft_move(350);
        if let Some(gone) = newest.checked_sub(1 + (2000 / gap_ms) as u32) {
            world.network.links[gone as usize].up = false;
        }
        world.run(gap_ms);
    }
}

#[test]
fn the_last_of_six_hundred_quick_soft_moves_keeps_the_handover_bound() {
    let mut world = Setup::new(350).connect();
    for _ in 0..600 {
        world.phone.send(0, 32);
        flap(&mut world, 1, 50);
    }
    world.soft_move(350);
    assert!(world.echo(32) <= 2 * 350 + 200);
    assert_eq!(world.phone.session.stats().id_waits, 0);
}

#[test]
fn an_upload_keeps_moving_while_paths_flap_faster_than_they_answer() {
    let mut world = Setup::new(350).connect();
    flap(&mut world, 20, 300);
    world.phone.send(0, 200_000);
    flap(&mut world, 50, 300);
    assert!(world.phone.is_echoed(), "{}", world.phone.flows[0].echoed);
}

#[test]
fn a_message_takes_the_chosen_path_too_when_the_standby_one_has_died_unannounced() {
    let mut world = Setup::new(20).connect();
    world.phone.session.set_standby(world.now, 0);
    world.link().up = false;
    world.soft_move(20);
    world.link().up = false;
    for _ in 0..8 {
        world.phone.send(0, 32);
        world.run(450);
    }
    world.link().up = true;
    assert!(world.echo(32) <= 140);
}

#[test]
fn a_response_fits_the_narrowest_path_even_in_mid_upload() {
    let mut world = Setup::new(40).connect();
    world.echo(100_000);
    let (now, stream) = (world.now, world.phone.flows[0].id);
    let mut challenge = (world.server.session()).forge(now, &[0x1a, 0x80, 0, 0, 0, 0, 0, 0, 0]);
    let session = &mut world.phone.session;
    (session.receive(now, session.route(), Ecn::NotEct, &mut challenge)).unwrap();
    session.write(stream, &[0; 10_000]).unwrap();
    let mut next_len = || (session.poll_transmit(now, &mut [0; MAX_DATAGRAM])).map(|it| it.len);
    assert_eq!(next_len(), Some(1200));
    assert!(next_len() > Some(1200));
}

#[test]
fn the_first_data_on_a_new_path_is_not_risked_in_a_test_of_its_size() {
    let mut world = Setup::new(100).connect();
    world.phone.send(0, 5000);
    world.run(60);
    world.hard_move(100);
    world.link().mtu = 1252;
    assert!(world.await_echo(1000) <= 220);
}
