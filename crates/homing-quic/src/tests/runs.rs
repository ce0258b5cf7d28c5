//! A run of datagrams does what they would do one at a time.

use rand::prelude::*;

use super::world::*;
use crate::frame::{Frame, Frames};
use crate::*;

const STREAMS: [u64; 2] = [4, 8];

fn stream_frame(id: u64, offset: u64, len: u64, fin: bool) -> Vec<u8> {
    let data = (offset..offset + len).map(|at| (at % 251) as u8);
    let mut frame = varints(&[0x0e | u64::from(fin), id, offset, len]);
    frame.extend(data);
    frame
}

/// Mostly one stream's next bytes, with everything that may interrupt them.
fn script(world: &mut World, rng: &mut StdRng) -> Vec<Vec<u8>> {
    let (mut packets, mut offsets, mut stream) = (Vec::<Vec<u8>>::new(), [0; 2], 0);
    for _ in 0..40 {
        let (oddity, len) = (rng.random_range(0..60), rng.random_range(0..300));
        stream ^= usize::from(oddity < 4);
        let mut payload = stream_frame(STREAMS[stream], offsets[stream], len, false);
        offsets[stream] += len;
        match oddity {
            4 => payload.extend(stream_frame(12, 0, 9, true)),
            5 => offsets[stream] -= len / 2,
            6 if rng.random_bool(0.2) => payload = varints(&[0x1d, 7, 0]),
            7 if rng.random_bool(0.2) => payload = stream_frame(400, 0, 1, false),
            8 if rng.random_bool(0.2) => payload = stream_frame(4, 1 << 40, 1, false),
            9 => {
                // The keys change when the session next tries to send.
                let session = &mut world.phone.session;
                session.update_keys();
                session.poll_transmit(world.now, &mut [0; MAX_DATAGRAM]);
            }
            _ => {}
        }
        let mut packet = world.phone.session.forge(world.now, &payload);
        match oddity {
            10 => continue,
            11 => packets.push(packet.clone()),
            12 => *packet.last_mut().unwrap() ^= 1,
            _ => {}
        }
        let place = packets.len().saturating_sub(usize::from(oddity == 13));
        packets.insert(place, packet);
    }
    let last = stream_frame(STREAMS[stream], offsets[stream], 1, true);
    packets.push(world.phone.session.forge(world.now, &last));
    packets
}

/// All that the application, the operator and the peer can see afterwards.
fn outcome(seed: u64, run_len: usize) -> (String, bool) {
    let (mut world, mut rng) = (Setup::new(60).connect(), StdRng::seed_from_u64(seed));
    world.server.echoes = false;
    let mut packets = script(&mut world, &mut rng);
    let remote = match seed % 8 {
        0 => world.rebind(),
        _ => world.address(0),
    };
    world.network.totals.entry(remote).or_default().0 += packets.concat().len();
    let (now, server) = (world.now, &mut world.server);
    let before = (server.listener.stats(), server.session().stats());
    for run in packets.chunks_mut(run_len) {
        let mut run: Vec<_> = run.iter_mut().map(Vec::as_mut_slice).collect();
        match run_len {
            1 => _ = server.receive(now, remote, run[0]),
            _ => server.receive_together(now, remote, &mut run),
        }
    }
    let session = server.session();
    let read = [4, 8, 12].map(|id| session.peek(StreamId(id)).map(<[u8]>::to_vec));
    let bytes = session.stats().bytes_received - before.1.bytes_received;
    let closed = session.close_reason().cloned();
    let stats = server.listener.stats();
    let received = stats.datagrams_received - before.0.datagrams_received;
    // A streak that breaks a rule is refused whole, and these count its later packets.
    let counts = closed.is_none().then_some((bytes, stats.dropped));
    server.sent.clear();
    server.run(now.after(25_000), &mut world.network);
    let frames = server.sent.iter().flat_map(|sent| Frames::new(&sent.3));
    let acknowledged = frames.flatten().find_map(|frame| match frame {
        Frame::Ack(ack) => Some(ack.ranges().collect::<Vec<_>>()),
        _ => None,
    });
    let addresses: Vec<_> = server.sent.iter().map(|sent| sent.1).collect();
    let whole = closed.is_none() && acknowledged.is_some();
    let seen = (read, closed, received, counts, acknowledged, addresses);
    (format!("{seen:?} {:?}", server.events), whole)
}

#[test]
fn a_run_has_the_effect_of_its_datagrams() {
    let mut whole = 0;
    for seed in 0..100 {
        let singly = outcome(seed, 1);
        for run_len in [5, 64] {
            assert_eq!(outcome(seed, run_len), singly, "seed {seed}");
        }
        whole += u32::from(singly.1);
    }
    assert!((50..95).contains(&whole), "{whole} sessions survived");
}

#[test]
fn a_run_cannot_pass_the_window() {
    let mut setup = Setup::new(60);
    setup.server.transport = std::sync::Arc::new(TransportConfig {
        stream_window: 2500,
        ..TransportConfig::default()
    });
    let mut world = setup.connect();
    let mut packets = [0, 1000, 2000].map(|offset| {
        let frame = stream_frame(4, offset, 1000, false);
        world.phone.session.forge(world.now, &frame)
    });
    let (remote, mut run) = (world.address(0), packets.each_mut().map(Vec::as_mut_slice));
    world.server.receive_together(world.now, remote, &mut run);
    let reason = format!("{:?}", world.server.session().close_reason());
    assert!(reason.contains("data beyond the limit"), "{reason}");
}

#[test]
fn datagrams_under_different_ids_are_no_run() {
    let mut world = Setup::new(60).connect();
    let mut packets = [0, 1].map(|_| world.phone.session.forge(world.now, &[0x01]));
    packets[1][1] ^= 1;
    let (remote, mut run) = (world.address(0), packets.each_mut().map(Vec::as_mut_slice));
    world.server.receive_together(world.now, remote, &mut run);
    let dropped = world.server.listener.stats().dropped;
    assert_eq!(dropped[DropReason::UnknownId as usize], 1);
}

#[test]
fn a_run_is_acknowledged_within_the_advertised_delay() {
    let mut world = Setup::new(300).connect();
    world.server.echoes = false;
    world.run(2000);
    let mut packets = [0, 1000, 2000].map(|offset| {
        let frame = stream_frame(4, offset, 1000, false);
        world.phone.session.forge(world.now, &frame)
    });
    let (remote, mut run) = (world.address(0), packets.each_mut().map(Vec::as_mut_slice));
    world.server.receive_together(world.now, remote, &mut run);
    world.server.sent.clear();
    let waited = (0..=200).find(|millis| {
        let now = world.now.after(millis * 1000);
        world.server.run(now, &mut world.network);
        !world.server.sent.is_empty()
    });
    assert!(waited.is_some_and(|millis| millis <= 25), "{waited:?} ms");
}
