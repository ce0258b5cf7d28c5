use std::sync::Arc;

use super::world::*;
use crate::*;

/// The test plays the server's application, on a new stream.
fn manual(transport: TransportConfig) -> (World, StreamId) {
    let mut setup = Setup::new(20);
    setup.server.transport = Arc::new(transport);
    let mut world = setup.connect();
    world.server.echoes = false;
    let id = world.phone.session.open(Dir::Bidi).unwrap();
    (world, id)
}

#[test]
fn bytes_that_arrived_in_order_are_read_ahead_of_a_reset() {
    let (mut world, id) = manual(TransportConfig::default());
    world.phone.session.write(id, b"photo").unwrap();
    world.run(100);
    world.phone.session.reset(id, 9);
    world.run(100);
    let mut buffer = [0; 16];
    assert_eq!(world.server.session().read(id, &mut buffer), Ok(5));
    assert_eq!(
        world.server.session().read(id, &mut buffer),
        Err(ReadError::Reset(9))
    );
}

#[test]
fn acknowledged_bytes_are_read_after_the_session_has_drained() {
    let (mut world, id) = manual(TransportConfig::default());
    world.phone.session.write(id, b"photo").unwrap();
    world.run(100);
    world.phone.session.close(world.now, 0, "");
    world.run(5000);
    let (session, mut buffer) = (world.server.session(), [0; 16]);
    assert!(session.is_drained());
    assert_eq!(session.accept(Dir::Bidi), Some(id));
    assert_eq!(session.read(id, &mut buffer), Ok(5));
    assert_eq!(session.read(id, &mut buffer), Err(ReadError::Closed));
    assert_eq!(session.write(id, b"x"), Err(WriteError::Closed));
}

#[test]
fn a_stop_reaches_the_writer_and_frees_the_stream() {
    let (mut world, id) = manual(TransportConfig::default());
    world.phone.session.write(id, &[0; 50_000]).unwrap();
    world.run(10);
    world.server.session().stop(id, 4);
    world.server.session().finish(id).unwrap();
    world.run(500);
    assert!(world.phone.events.contains(&Event::Stopped(id, 4)));
    assert_eq!(
        world.phone.session.write(id, b"x"),
        Err(WriteError::Stopped(4))
    );
    assert_eq!(world.phone.session.read(id, &mut [0]), Ok(0));
    assert_eq!(
        (
            world.phone.session.open_streams(),
            world.server.session().open_streams()
        ),
        (1, 1)
    );
}

#[test]
fn an_empty_write_announces_a_stream_even_if_it_is_lost_once() {
    let (mut world, id) = manual(TransportConfig::default());
    world.phone.session.write(id, &[]).unwrap();
    world.link().up = false;
    world.run(1);
    world.link().up = true;
    world.run(200);
    assert_eq!(world.server.session().accept(Dir::Bidi), Some(id));
}

#[test]
fn a_reader_that_stalls_holds_one_window_and_blocks_no_other_stream() {
    let (mut world, id) = manual(TransportConfig {
        stream_window: 10_000,
        ..Default::default()
    });
    world.phone.session.write(id, &[7; 60_000]).unwrap();
    world.phone.send(0, 100);
    world.run(1000);
    assert_eq!(world.server.session().peek(id).unwrap().len(), 10_000);
    assert_eq!(world.server.session().peek(StreamId(0)).unwrap().len(), 100);
    world.server.session().consume(id, 6000);
    world.run(1000);
    assert_eq!(world.server.session().peek(id).unwrap().len(), 10_000);
}

/// Writes until the stream takes no more, and returns how much the server then holds of it.
fn fill(world: &mut World, id: StreamId) -> usize {
    while world.phone.session.write(id, &[7; 1 << 16]).is_ok() {
        world.run(50);
    }
    world.server.session().peek(id).unwrap().len()
}

#[test]
fn the_last_stream_flows_while_every_other_is_full_and_unread() {
    let config = TransportConfig::default();
    let (mut world, mut id) = manual(config.clone());
    let mut held = 0;
    for _ in 2..config.max_bidi_streams {
        held += fill(&mut world, id);
        id = world.phone.session.open(Dir::Bidi).unwrap();
    }
    assert!(held <= config.session_window as usize, "{held}");
    for _ in 0..20 {
        let len = fill(&mut world, id);
        assert!(len >= 64 << 10, "{len}");
        world.server.session().consume(id, len);
        world.run(200);
    }
}

#[test]
fn a_stream_that_ends_leaves_its_wide_window_to_the_next() {
    let (mut world, mut id) = manual(TransportConfig::default());
    for round in 0..12 {
        fill(&mut world, id);
        world.run(1000);
        assert_eq!(fill(&mut world, id), 3 << 20, "{round}");
        if round % 2 == 0 {
            world.server.session().stop(id, 0);
        } else {
            world.phone.session.reset(id, 0);
            world.run(100);
            world.server.session().consume(id, usize::MAX);
            assert_eq!(world.server.session().peek(id), Err(ReadError::Reset(0)));
        }
        id = world.phone.session.open(Dir::Bidi).unwrap();
    }
}

#[test]
fn tiny_windows_carry_many_streams_under_loss() {
    let mut setup = Setup::new(20);
    let tiny = TransportConfig {
        stream_window: 900,
        session_window: 2000,
        send_buffer: 700,
        ..Default::default()
    };
    (setup.client, setup.server.transport) = (tiny.clone(), Arc::new(tiny));
    let mut world = setup.connect();
    (world.link().loss, world.link().reorder_ms) = (0.1, 15);
    for _ in 0..12 {
        let flow = world.phone.open();
        world.phone.send(flow, 8000);
    }
    world.await_echo(120_000);
}

#[test]
fn streams_beyond_the_limit_open_as_others_finish() {
    let mut setup = Setup::new(20);
    setup.server.transport = Arc::new(TransportConfig {
        max_bidi_streams: 2,
        ..Default::default()
    });
    let mut world = setup.connect();
    world.link().loss = 0.1;
    for _ in 0..50 {
        let id = world.phone.session.open(Dir::Bidi).unwrap();
        assert_eq!(world.phone.session.open(Dir::Bidi), None);
        world.phone.session.finish(id).unwrap();
        world.phone.events.clear();
        let done = [
            Event::Openable(Dir::Bidi),
            Event::Finished(id),
            Event::Readable(id),
        ];
        world
            .run_until(10_000, |world| {
                done.iter().all(|event| world.phone.events.contains(event))
            })
            .unwrap();
        assert_eq!(world.phone.session.read(id, &mut [0]), Ok(0));
    }
    assert_eq!(world.phone.session.open_streams(), 1);
}

#[test]
fn equal_streams_share_the_path_and_a_higher_one_goes_first() {
    let (mut world, first) = manual(TransportConfig::default());
    world.link().kbit = Some(1000);
    let [second, urgent] = [(); 2].map(|()| world.phone.session.open(Dir::Bidi).unwrap());
    world.phone.session.set_priority(urgent, 1);
    for id in [first, second, urgent] {
        world.phone.session.write(id, &[0; 40_000]).unwrap();
    }
    world.run(700);
    let [first, second, urgent] =
        [first, second, urgent].map(|id| world.server.session().peek(id).unwrap().len());
    assert!(urgent == 40_000 && first > 10_000 && first.abs_diff(second) < 3000);
}

#[test]
fn a_freed_place_is_offered_to_a_peer_that_opened_its_streams_ahead_of_need() {
    for (asks_first, loses_request) in [(false, false), (true, false), (false, true)] {
        let (mut world, id) = manual(TransportConfig::default());
        for _ in 2..100 {
            world.phone.session.open(Dir::Bidi).unwrap();
        }
        if asks_first {
            assert_eq!(world.phone.session.open(Dir::Bidi), None);
        }
        world.phone.session.finish(id).unwrap();
        world.run(100);
        assert_eq!(world.server.session().read(id, &mut [0]), Ok(0));
        world.server.session().finish(id).unwrap();
        world.run(200);
        if !asks_first {
            assert_eq!(world.phone.session.open(Dir::Bidi), None);
        }
        world.link().up = !loses_request;
        world.run(1);
        world.link().up = true;
        world.run(500);
        assert!(world.phone.events.contains(&Event::Openable(Dir::Bidi)));
        assert!(world.phone.session.open(Dir::Bidi).is_some());
        assert_eq!(world.phone.session.open(Dir::Bidi), None);
    }
}

#[test]
fn a_stock_client_is_offered_a_freed_place_without_asking() {
    let mut setup = Setup::new(20);
    setup.client.extensions = false;
    let mut world = setup.connect();
    world.server.echoes = false;
    let streams = Vec::from_iter((1..100).map(|_| world.phone.session.open(Dir::Bidi).unwrap()));
    world.phone.session.finish(streams[0]).unwrap();
    world.run(100);
    assert_eq!(world.server.session().read(streams[0], &mut [0]), Ok(0));
    world.server.session().finish(streams[0]).unwrap();
    world.run(200);
    assert!(world.phone.session.open(Dir::Bidi).is_some());
}

#[test]
fn unread_streams_that_this_end_opened_hold_up_no_other() {
    let mut setup = Setup::new(20);
    setup.client = TransportConfig {
        stream_window: 30_000,
        session_window: 140_000,
        max_bidi_streams: 1,
        max_uni_streams: 1,
        ..Default::default()
    };
    let mut world = setup.connect();
    world.server.echoes = false;
    for count in 0..20 {
        let id = world.phone.session.open(Dir::Bidi).unwrap();
        world.phone.session.write(id, b"?").unwrap();
        world.run(50);
        world.server.session().write(id, &[7; 60_000]).unwrap();
        world.run(300);
        let arrived = world.phone.session.peek(id).map(<[u8]>::len);
        assert_eq!(arrived, Ok(30_000), "{count}");
    }
}

#[test]
fn small_messages_wait_for_a_higher_stream() {
    let mut world = Setup::new(0).connect();
    world.server.echoes = false;
    world.link().kbit = Some(2000);
    let session = &mut world.phone.session;
    let id = session.open(Dir::Bidi).unwrap();
    session.set_priority(id, 1);
    let mut chatter = [(); 90].map(|()| (session.open(Dir::Bidi).unwrap(), 0));
    for ms in 0..3400 {
        for (other, written) in &mut chatter {
            let session = &mut world.phone.session;
            if session.watch_delivery(*other) == Some(*written..*written) {
                *written += session.write(*other, &[7; 1000]).unwrap() as u64;
            }
            _ = world.server.session().read(*other, &mut [0; 2000]);
        }
        if ms == 3000 {
            world.phone.session.write(id, &[7; 20_000]).unwrap();
        }
        world.run(1);
    }
    assert_eq!(world.server.session().peek(id).map(<[u8]>::len), Ok(20_000));
}

#[test]
fn a_writer_that_waited_while_memory_was_tight_is_woken_whoever_asks_about_its_room() {
    let (mut world, id) = manual(TransportConfig::default());
    let session = &mut world.phone.session;
    for _ in 0..20 {
        session.open(Dir::Bidi).unwrap();
    }
    session.streams.set_tight(true);
    while session.write(id, &[7; 1000]).is_ok() {}
    session.streams.set_tight(false);
    assert!(session.write_room(id).is_ok());
    world.phone.events.clear();
    world.run(500);
    assert!(world.phone.events.contains(&Event::Writable(id)));
}

/// Each of four streams has 100 kB, and they share 1 MB more.
fn with_1_mb_to_share() -> TransportConfig {
    TransportConfig {
        stream_window: 100_000,
        session_window: 1_400_000,
        max_bidi_streams: 4,
        max_uni_streams: 0,
        ..TransportConfig::default()
    }
}

/// What the server holds of a stream that it does not read, once its writer can send no more.
fn held_unread(world: &mut World, id: StreamId) -> usize {
    for _ in 0..3000 {
        _ = world.phone.session.write(id, &[7; 60_000]);
        world.run(1);
    }
    world.server.session().peek(id).unwrap().len()
}

#[test]
fn a_widened_stream_takes_what_is_shared_and_repays_it_at_its_end() {
    let (mut world, first) = manual(with_1_mb_to_share());
    let second = world.phone.session.open(Dir::Bidi).unwrap();
    assert_eq!(
        [first, second].map(|it| held_unread(&mut world, it)),
        [100_000; 2]
    );
    let loans = [first, second].map(|it| world.server.session().widen(it, 800_000));
    assert_eq!(loans, [700_000, 300_000]);
    let held = [first, second].map(|it| held_unread(&mut world, it));
    assert_eq!(held, [800_000, 400_000]);

    world.server.session().stop(first, 0);
    world.server.session().streams.set_tight(true);
    assert_eq!(world.server.session().widen(second, 2_000_000), 0);
    world.server.session().streams.set_tight(false);
    assert_eq!(world.server.session().widen(second, 2_000_000), 700_000);
}

#[test]
fn a_lasting_stream_is_widened_up_to_the_stream_window() {
    let (mut world, id) = manual(TransportConfig::default());
    world.phone.session.mark_lasting(id);
    _ = world.phone.session.write(id, &[7]);
    world.run(100);
    world.server.session().mark_lasting(id);
    assert_eq!(held_unread(&mut world, id), 256 << 10);
    assert_eq!(
        world.server.session().widen(id, u32::MAX),
        (3 << 20) - (256 << 10)
    );
    assert_eq!(held_unread(&mut world, id), 3 << 20);
}

#[test]
fn idle_streams_leave_their_shares_of_the_flight_to_a_busy_one() {
    let mut setup = Setup::new(200);
    setup.client = with_1_mb_to_share();
    let mut world = setup.connect();
    world.server.echoes = false;
    let [busy, ..] = [(); 8].map(|()| world.phone.session.open(Dir::Bidi).unwrap());
    let mut most = 0;
    for _ in 0..5000 {
        _ = world.phone.session.write(busy, &[7; 60_000]);
        most = most.max(world.phone.session.unacknowledged(busy));
        world.server.session().consume(busy, usize::MAX);
        world.run(1);
    }
    assert_eq!(most, 1_000_000);
}
