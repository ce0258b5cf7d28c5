//! A peer that holds the keys and breaks the protocol.

use rand::prelude::*;

use super::world::*;
use crate::frame::Frame;
use crate::*;

#[test]
fn each_breach_closes_the_session_with_its_code() {
    let stream = |id, offset, fin: u64| varints(&[0x0e | fin, id, offset, 1, 0]);
    let cases = [
        (varints(&[0x21]), ErrorCode::FRAME_ENCODING_ERROR),
        (
            varints(&[0x02, 5, 0, 0, 6]),
            ErrorCode::FRAME_ENCODING_ERROR,
        ),
        (
            varints(&[0x02, 1000, 0, 0, 0]),
            ErrorCode::PROTOCOL_VIOLATION,
        ),
        (varints(&[0x1e]), ErrorCode::PROTOCOL_VIOLATION),
        (varints(&[0x07, 1, 0]), ErrorCode::PROTOCOL_VIOLATION),
        (varints(&[0x06, 0, 1, 0]), ErrorCode::tls_alert(10)),
        (varints(&[0x19, 0]), ErrorCode::PROTOCOL_VIOLATION),
        (varints(&[0x19, 28]), ErrorCode::PROTOCOL_VIOLATION),
        (
            [varints(&[0x18, 1, 0, 8]), vec![1; 24]].concat(),
            ErrorCode::PROTOCOL_VIOLATION,
        ),
        (
            varints(&[0x12, (1 << 60) + 1]),
            ErrorCode::FRAME_ENCODING_ERROR,
        ),
        (varints(&[0x11, 2, 100]), ErrorCode::STREAM_STATE_ERROR),
        (stream(1, 0, 0), ErrorCode::STREAM_STATE_ERROR),
        (stream(3, 0, 0), ErrorCode::STREAM_STATE_ERROR),
        (stream(400, 0, 0), ErrorCode::STREAM_LIMIT_ERROR),
        (stream(4, 1 << 20, 0), ErrorCode::FLOW_CONTROL_ERROR),
        (
            [4, 8, 12, 16, 20, 24]
                .map(|id| {
                    [60_000, 200_000, 1_000_000]
                        .map(|at| stream(id, at, 0))
                        .concat()
                })
                .concat(),
            ErrorCode::FLOW_CONTROL_ERROR,
        ),
        (
            [stream(4, 5, 1), stream(4, 6, 0)].concat(),
            ErrorCode::FINAL_SIZE_ERROR,
        ),
        (
            [stream(4, 5, 0), varints(&[0x04, 4, 0, 2])].concat(),
            ErrorCode::FINAL_SIZE_ERROR,
        ),
    ];
    for (payload, code) in cases {
        let mut world = Setup::new(20).connect();
        world.forge_up(&payload);
        world.run(20);
        let Some(CloseReason::PeerTransport(error)) = world.phone.session.close_reason() else {
            panic!("{payload:x?} was accepted");
        };
        assert_eq!(error.code, code, "{payload:x?}");
    }
}

#[test]
fn acknowledging_blindly_is_caught_by_a_skipped_number() {
    let mut world = Setup::new(20).connect();
    world.echo(1_000_000);
    let largest = world.server.session().stats().packets_sent - 2;
    world.forge_up(&varints(&[0x02, largest, 0, 0, largest]));
    let Some(CloseReason::Transport(error)) = world.server.session().close_reason() else {
        panic!()
    };
    assert_eq!(error.code, ErrorCode::PROTOCOL_VIOLATION);
}

#[test]
fn a_flood_of_challenges_queues_only_a_few_responses() {
    let mut world = Setup::new(20).connect();
    let flood: Vec<u8> = (0..150u64)
        .flat_map(|data| [&[0x1a][..], &data.to_be_bytes()].concat())
        .collect();
    world.server.sent.clear();
    for _ in 0..50 {
        let mut packet = world.phone.session.forge(world.now, &flood);
        world
            .server
            .receive(world.now, world.address(0), &mut packet);
    }
    world.run(1000);
    let frames = world
        .server
        .sent
        .iter()
        .flat_map(|sent| frame::Frames::new(&sent.3).flatten());
    assert_eq!(
        frames
            .filter(|frame| matches!(frame, Frame::PathResponse(_)))
            .count(),
        4
    );
}

#[test]
fn path_events_that_nobody_takes_stay_bounded() {
    let mut queue = crate::event_queue::EventQueue::default();
    queue.push(Event::Draining);
    (0..1000).for_each(|local| queue.push(Event::Path(PathEvent::Rebound { local })));
    let events = Vec::from_iter(std::iter::from_fn(|| queue.pop()));
    assert_eq!((events.len(), events[0]), (17, Event::Draining));
    assert_eq!(events[16], Event::Path(PathEvent::Rebound { local: 999 }));
}

#[test]
fn a_peer_that_never_acknowledges_one_packet_cannot_grow_the_send_buffer() {
    let mut world = Setup::new(20).connect();
    world.server.echoes = false;
    world.link().up = false;
    world.forge_up(&[varints(&[0x10, 1 << 40]), varints(&[0x11, 0, 1 << 40])].concat());
    let mut taken = 0;
    for _ in 0..3000 {
        taken += world
            .server
            .session()
            .write(StreamId(0), &[0; 4000])
            .unwrap_or(0);
        world.run(1);
        let holds_start = |payload: &[u8]| {
            frame::Frames::new(payload)
                .flatten()
                .any(|f| matches!(f, Frame::Stream { offset: ..2, .. }))
        };
        let (next, sent) = (
            world.server.session().stats().packets_sent,
            std::mem::take(&mut world.server.sent),
        );
        if sent.last().is_some_and(|sent| !holds_start(&sent.3)) {
            world.forge_up(&varints(&[0x02, next - 1, 0, 0, 0]));
        }
    }
    // The session's window, less the streams' reserves.
    assert!(taken < 4_200_000, "{taken}");
}

#[test]
fn a_peer_that_talks_but_never_acknowledges_cannot_grow_the_log_of_sent_packets() {
    let mut world = Setup::new(2).connect();
    world.link().up = false;
    world.phone.flows.clear();
    let sent_before = world.server.session().stats().packets_sent;
    world.forge_up(&varints(&[0x0e, 0, 1, 1, 1]));
    // Each ping puts off the idle timeout, and clears the back-off of the probes.
    for _ in 0..5000 {
        world.forge_up(&[0x01]);
        world.run(50);
    }
    let session = world.server.session();
    assert!(session.stats().packets_sent > sent_before + 5000);
    let tracked = session.tracked_packets();
    assert!(tracked <= 1024, "{tracked}");
}

#[test]
fn messages_whose_packets_left_a_full_log_still_arrive() {
    let mut setup = Setup::new(20);
    setup.client.idle_timeout = std::time::Duration::ZERO;
    setup.server.transport = setup.client.clone().into();
    let mut world = setup.connect();
    world.link().up = false;
    for _ in 0..2000 {
        world.phone.send(0, 1);
        world.run(200);
    }
    assert_eq!(world.phone.session.tracked_packets(), 1024);
    world.link().up = true;
    world.await_echo(10_000);
}

#[test]
fn random_frames_from_many_addresses_never_panic_or_spin() {
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut world = Setup::new(20).connect();
        world.phone.send(0, 20_000);
        world.run(rng.random_range(0..50));
        world.phone.flows.clear();
        for _ in 0..60 {
            if !world.phone.session.is_established() || !world.server.session().is_established() {
                break;
            }
            let mut small = |limit: u64| rng.random_range(0..limit);
            let (id, largest) = (small(4) * 4, small(8));
            let frame = match small(11) {
                0 => varints(&[0x02, largest, small(1 << 62), 0, small(largest + 1)]),
                1 => varints(&[0x04, id, small(9), 30_000]),
                2 => varints(&[0x05, id, small(9)]),
                3 => varints(&[0x0e, id, small(29_000), 2, 0, 0]),
                4 => varints(&[0x10, small(1 << 62)]),
                5 => varints(&[0x11, id, small(1 << 62)]),
                6 => varints(&[0x12 + small(2), small(1 << 60)]),
                7 => varints(&[0x19, 1 + small(23)]),
                8 => varints(&[0x1a + small(2), small(1 << 62) | 1 << 61]),
                9 => varints(&[0x0f, id, 30_000, 0]),
                _ => vec![0x01],
            };
            match rng.random_range(0..4) {
                0 => world.forge_down(&frame),
                1 => drop(world.rebind()),
                _ => world.forge_up(&frame),
            }
            world.run(rng.random_range(0..20));
        }
        world.link().up = false;
        world.run(400_000);
        assert!(
            world.phone.session.is_drained() && world.server.session().is_drained(),
            "seed {seed}"
        );
    }
}
