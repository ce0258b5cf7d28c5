//! Late data takes the standby path, so that it reaches a phone that has nothing to send.

use super::world::*;
use crate::{Dir, Event, Load, StreamId};

/// On Wi-Fi with this round trip, beside a validated cellular path. Gives the latter's name.
fn with_standby(rtt_ms: u64, standby_rtt_ms: u64) -> (World, u32) {
    let mut world = Setup::new(rtt_ms).connect();
    let cell = world.network.add_link(standby_rtt_ms);
    world.phone.session.set_standby(world.now, cell);
    world.server.echoes = false;
    world.run(5000);
    (world, cell)
}

fn write_update(world: &mut World, len: usize) -> StreamId {
    let id = world.server.session().open(Dir::Uni).unwrap();
    assert_eq!(world.server.session().write(id, &content(0, len)), Ok(len));
    world.server.session().finish(id).unwrap();
    id
}

/// The milliseconds until the phone has read an update of this length.
fn update(world: &mut World, len: usize) -> u64 {
    let (id, mut read) = (write_update(world, len), Vec::new());
    let took = world.run_until(30_000, |world| {
        let session = &mut world.phone.session;
        session.accept(Dir::Uni);
        while let Ok(bytes @ [_, ..]) = session.peek(id) {
            read.extend_from_slice(bytes);
            let len = bytes.len();
            session.consume(id, len);
        }
        read.len() == len
    });
    assert!(read == content(0, len));
    took.unwrap()
}

#[test]
fn an_update_reaches_a_quiet_phone_whose_path_has_died_or_been_rebound() {
    // A small one takes the wait and half a round trip. Any other needs the move first.
    for (len, limit) in [
        (1000, 190),
        (2400, 190),
        (4000, 190),
        (20_000, 300),
        (65_536, 400),
    ] {
        for is_rebound in [false, true] {
            let (mut world, _) = with_standby(25, 60);
            match is_rebound {
                true => _ = world.rebind(),
                false => world.link().loss = 1.0,
            }
            let took = update(&mut world, len);
            assert!(took <= limit, "{took} ms for {len} bytes");
            let next = update(&mut world, 1000);
            assert!(next <= 90, "{next} ms for the one after {len} bytes");
            world.link().loss = 0.0;
            world.run(5000);
            assert!(world.has_followed(), "it has not gone back");
        }
    }
}

#[test]
fn a_path_that_works_leaves_the_standby_unused_however_slow_it_is() {
    for (rtt_ms, standby_rtt_ms) in [(25, 60), (120, 20), (700, 60), (60, 700)] {
        let (mut world, cell) = with_standby(rtt_ms, standby_rtt_ms);
        world.link().kbit = Some(2000);
        for len in [100, 1000, 65_536, 1000, 20_000] {
            update(&mut world, len);
            world.run(300);
        }
        let copies = world.server.sent_to(world.address(cell), is_stream);
        assert_eq!(copies, [], "{rtt_ms} ms");
        assert_eq!(world.phone.session.stats().moves, 0);
    }
}

#[test]
fn a_slow_standby_is_not_taken_once_the_path_has_delivered_again() {
    let (mut world, cell) = with_standby(25, 700);
    world.link().loss = 1.0;
    write_update(&mut world, 1000);
    world.run(160);
    world.link().loss = 0.0;
    world.run(3000);
    assert_eq!(
        world.server.sent_to(world.address(cell), is_stream).len(),
        1
    );
    assert_eq!(world.phone.session.stats().moves, 0);
}

#[test]
fn a_standby_gets_a_few_copies_and_none_once_its_answer_is_old() {
    for (silent_ms, copies) in [(0, 5), (26_000, 0)] {
        let (mut world, cell) = with_standby(25, 60);
        world.network.links.iter_mut().for_each(|it| it.loss = 1.0);
        world.run(silent_ms);
        write_update(&mut world, 1000);
        world.run(60_000);
        let sent = world.server.sent_to(world.address(cell), is_stream);
        assert_eq!(sent.len(), copies);
    }
}

#[test]
fn a_standby_that_has_been_given_up_gets_no_copy() {
    let (mut world, first) = with_standby(25, 60);
    let second = world.network.add_link(60);
    world.phone.session.set_standby(world.now, second);
    world.run(3000);
    world.link().loss = 1.0;
    assert!(update(&mut world, 1000) <= 120);
    assert_eq!(world.server.sent_to(world.address(first), is_stream), []);
}

#[test]
#[should_panic = "P12"]
fn an_update_is_copied_in_time_though_every_round_trip_so_far_has_stalled() {
    let (mut world, _) = with_standby(1500, 60);
    world.link().rtt_ms = 25;
    world.run(3000);
    world.link().loss = 1.0;
    assert!(update(&mut world, 1000) <= 380, "P12 is broken");
}

/// The milliseconds until the server has acknowledged this many bytes on a new stream.
fn upload(world: &mut World, len: usize) -> u64 {
    let (id, mut left) = (world.phone.session.open(Dir::Bidi).unwrap(), len);
    let took = world.run_until(300_000, |world| {
        let session = &mut world.phone.session;
        if left > 0 {
            left -= session
                .write(id, &[7; 65_536][..left.min(65_536)])
                .unwrap_or(0);
            if left == 0 {
                session.finish(id).unwrap();
            }
        }
        world.phone.events.contains(&Event::Finished(id))
    });
    took.unwrap()
}

/// What the standby path has carried, both ways.
fn bytes_on(world: &World, cell: u32) -> usize {
    let totals = world.network.totals.get(&world.address(cell));
    totals.map_or(0, |(up, down)| up + down)
}

fn with_rates(is_warm: bool, [wifi_kbit, cell_kbit]: [u64; 2], cell_rtt_ms: u64) -> (World, u32) {
    let mut world = Setup::new(25).connect();
    let cell = world.network.add_link(cell_rtt_ms);
    world.link().kbit = Some(wifi_kbit);
    world.network.links[cell as usize].kbit = Some(cell_kbit);
    world.phone.session.set_standby_warm(world.now, is_warm);
    world.phone.session.set_standby(world.now, cell);
    world.server.echoes = false;
    world.run(5000);
    (world, cell)
}

#[test]
fn an_upload_takes_about_as_long_as_on_the_better_link_and_the_phone_then_returns() {
    for is_warm in [true, false] {
        for rates @ [wifi, cell] in [
            [200, 5000],
            [1000, 20_000],
            [128, 1000],
            [1500, 300],
            [600, 600],
        ] {
            let (mut world, name) = with_rates(is_warm, rates, 60);
            let (took, best) = (upload(&mut world, 1_000_000), 8_000_000 / wifi.max(cell));
            assert!(took <= best * 9 / 8 + 2000, "{took} ms at {rates:?}");
            if wifi >= cell {
                assert_eq!(world.phone.session.stats().moves, 0, "{rates:?}");
                assert!(bytes_on(&world, name) < 50_000, "{rates:?}");
            }
            world.run(15_000);
            assert!(world.has_followed(), "it has not gone back at {rates:?}");
        }
    }
}

/// The milliseconds until the phone has read `len` bytes, which the server writes so many at a time and so far apart.
fn download(world: &mut World, len: usize, (piece, gap_ms): (usize, u64)) -> u64 {
    let id = world.server.session().open(Dir::Uni).unwrap();
    let (start, mut written, mut read) = (world.now, 0, 0);
    while read < len {
        let piece = vec![7; piece.min(len - written)];
        written += world.server.session().write(id, &piece).unwrap_or(0);
        world.run(gap_ms);
        world.phone.session.accept(Dir::Uni);
        while let Ok(count @ 1..) = world.phone.session.read(id, &mut [0; 4096]) {
            read += count;
        }
        assert!((world.now - start).as_secs() < 100);
    }
    (world.now - start).as_millis() as u64
}

#[test]
fn a_download_takes_about_as_long_as_on_the_better_link() {
    for is_warm in [true, false] {
        for rates @ [wifi, cell] in [[200, 5000], [1000, 20_000], [128, 1000], [1500, 300]] {
            let (mut world, _) = with_rates(is_warm, rates, 60);
            let took = download(&mut world, 1_000_000, (65_536, 5));
            let best = 8_000_000 / wifi.max(cell);
            assert!(took <= best * 9 / 8 + 2000, "{took} ms at {rates:?}");
            assert_eq!(world.phone.session.stats().moves > 0, wifi < cell);
            world.run(15_000);
            assert!(world.has_followed(), "it has not gone back at {rates:?}");
        }
    }
}

#[test]
fn a_download_that_its_writer_holds_back_wakes_no_standby() {
    for pace in [(1448, 20), (4096, 50), (16_384, 300)] {
        let (mut world, cell) = with_rates(false, [20_000, 5000], 60);
        download(&mut world, 500_000, pace);
        assert_eq!(bytes_on(&world, cell), 0, "{pace:?}");
    }
}

#[test]
fn a_standby_that_passes_a_burst_and_then_little_is_soon_left() {
    let (mut world, cell) = with_rates(true, [1000, 128], 60);
    world.network.links[cell as usize].policed = Some(30_000);
    let took = upload(&mut world, 2_500_000);
    assert!(took <= 26_000, "{took} ms, where Wi-Fi alone takes 21,500");
}

#[test]
fn a_late_message_is_copied_to_the_standby_and_that_alone_moves_neither_end() {
    let (mut world, cell) = with_standby(25, 700);
    world.link().loss = 1.0;
    world.phone.send(0, 500);
    let before = bytes_on(&world, cell);
    world.run(160);
    world.link().loss = 0.0;
    world.run(3000);
    assert!(bytes_on(&world, cell) > before + 500);
    assert_eq!(world.phone.session.stats().moves, 0);
    assert_eq!(world.server.session().stats().moves, 0);
}

#[test]
fn a_cold_standby_carries_nothing_until_the_path_dies_and_nothing_once_that_is_long_past() {
    let (mut world, cell) = with_rates(false, [20_000, 5000], 60);
    upload(&mut world, 1_000_000);
    world.run(600_000);
    assert_eq!(bytes_on(&world, cell), 0);
    world.link().loss = 1.0;
    assert!(update(&mut world, 1000) <= 2250);
    world.link().loss = 0.0;
    world.run(60_000);
    let before = bytes_on(&world, cell);
    world.run(600_000);
    assert!(world.has_followed() && bytes_on(&world, cell) == before);
}

/// The milliseconds that an update takes if the path dies while the worker is busy, and never full.
fn update_beside_a_busy_worker(mut world: World, len: usize) -> u64 {
    world.phone.send(0, 20_000);
    for _ in 0..3000 {
        let queue = std::time::Duration::from_millis(140);
        (world.server.listener).on_own_queue(world.now, queue, false);
        world.run(1);
    }
    assert_eq!(world.phone.session.fleet_load(world.now), Load::Busy);
    assert_eq!(world.server.session().fleet_load(world.now), Load::Busy);
    world.link().loss = 1.0;
    update(&mut world, len)
}

#[test]
fn a_busy_worker_does_not_delay_an_update_by_a_cold_standby() {
    for len in [100, 1000, 4000] {
        let took = update_beside_a_busy_worker(with_rates(false, [20_000, 5000], 60).0, len);
        assert!(took <= 5 * 60 + 2200, "{took} ms for {len} bytes");
    }
}

#[test]
fn a_busy_worker_does_not_delay_an_update_by_a_warm_standby() {
    for len in [100, 1000, 4000] {
        let took = update_beside_a_busy_worker(with_standby(25, 60).0, len);
        assert!(took <= 3 * 60 + 200, "{took} ms for {len} bytes");
    }
}

#[test]
fn a_fleet_that_was_full_is_spared_for_less_long_than_p12_excuses() {
    for (is_warm, most_ms) in [(false, 5 * 60 + 2200), (true, 3 * 60 + 200)] {
        let took_after = |seconds: u64| {
            let mut world = with_rates(is_warm, [20_000, 5000], 60).0;
            let now = world.now;
            for load in [Load::Full, Load::Busy] {
                world.phone.session.set_fleet_load(now, load);
                world.server.session().set_fleet_load(now, load);
            }
            world.run(1000 * (seconds - 3));
            update_beside_a_busy_worker(world, 1000)
        };
        assert!(took_after(5) > most_ms, "warm: {is_warm}");
        assert!(took_after(25) <= most_ms, "warm: {is_warm}");
    }
}

/// The milliseconds that an update takes if the path dies 12 s after an outage. The worker is busy, and never full.
fn update_after_an_outage(outage_ms: u64) -> u64 {
    let (mut world, _) = with_standby(25, 60);
    world.network.links.iter_mut().for_each(|it| it.loss = 1.0);
    write_update(&mut world, 100);
    for ms in 0..outage_ms + 12_000 {
        if ms == outage_ms {
            world.network.links.iter_mut().for_each(|it| it.loss = 0.0);
            world.phone.send(0, 20_000);
        }
        if ms > outage_ms - 2000 {
            let queue = std::time::Duration::from_millis(8);
            world.server.listener.on_queue_delay(world.now, 0, queue);
        }
        world.run(1);
        assert!(world.server.listener.load() < Load::Full);
    }
    world.phone.session.accept(Dir::Uni);
    world.link().loss = 1.0;
    update(&mut world, 1000)
}

#[test]
#[should_panic = "P12"]
fn an_update_is_copied_in_time_after_a_return_to_a_busy_worker() {
    assert!(update_after_an_outage(15_000) <= 380);
    assert!(update_after_an_outage(22_000) <= 380, "P12 is broken");
}

#[test]
fn a_network_that_keeps_failing_is_left_for_longer_each_time() {
    let (mut world, _) = with_standby(25, 60);
    for least_ms in [1000, 4000, 16_000, 60_000] {
        world.link().loss = 1.0;
        update(&mut world, 20_000);
        world.link().loss = 0.0;
        let away = world.run_until(120_000, World::has_followed).unwrap();
        assert!((least_ms..least_ms + 2000).contains(&away), "{away} ms");
        world.run(3000);
    }
}
