//! Late data takes the standby path, so that it reaches a phone that has nothing to send.

use super::world::*;
use crate::{Dir, StreamId};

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
    for (len, limit) in [(1000, 190), (2400, 300), (20_000, 300), (65_536, 400)] {
        for is_rebound in [false, true] {
            let (mut world, _) = with_standby(25, 60);
            match is_rebound {
                true => _ = world.rebind(),
                false => world.link().loss = 1.0,
            }
            let took = update(&mut world, len);
            assert!(took <= limit, "{took} ms for {len} bytes");
            assert!(update(&mut world, 1000) <= 90, "the next one is late too");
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
        assert_eq!(world.server.sent_to(world.address(cell), is_stream), []);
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
