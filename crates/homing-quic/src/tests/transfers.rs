//! Transfers in either direction, across moves and on links that change.

use super::world::*;
use crate::{Connection, Dir, StreamId};

/// A stream that always has more to send.
struct Transfer {
    world: World,
    is_upload: bool,
    id: StreamId,
    written: u64,
    read: u64,
}

impl Transfer {
    fn new(world: World, is_upload: bool) -> Self {
        let mut transfer = Self {
            world,
            is_upload,
            id: StreamId(0),
            written: 0,
            read: 0,
        };
        transfer.world.server.echoes = false;
        transfer.id = end(&mut transfer.world, is_upload).open(Dir::Uni).unwrap();
        transfer
    }

    /// Gives the bytes that were read, and the longest wait for one in milliseconds.
    fn run(&mut self, ms: u64) -> (u64, u64) {
        let (before, mut last_read, mut longest) = (self.read, self.world.now, 0);
        self.world.run_until(ms, |world| {
            let sender = end(world, self.is_upload);
            let room = sender.write_room(self.id).unwrap_or(0);
            let written = sender.write(self.id, &content(self.written, room));
            self.written += written.unwrap_or(0) as u64;
            let (now, taker) = (world.now, end(world, !self.is_upload));
            taker.accept(Dir::Uni);
            longest = longest.max(now.micros_since(last_read) / 1000);
            while let Ok(bytes @ [_, ..]) = taker.peek(self.id) {
                let len = bytes.len();
                assert!(bytes == content(self.read, len), "wrong bytes");
                taker.consume(self.id, len);
                (self.read, last_read) = (self.read + len as u64, now);
            }
            false
        });
        (self.read - before, longest)
    }
}

fn end(world: &mut World, is_phone: bool) -> &mut Connection {
    match is_phone {
        true => &mut world.phone.session,
        false => world.server.session(),
    }
}

fn connect(seed: u64, rtt_ms: u64, kbit: u64) -> World {
    let mut setup = Setup::new(rtt_ms);
    setup.seed = seed;
    let mut world = setup.connect();
    world.link().kbit = Some(kbit);
    world
}

#[test]
fn a_transfer_goes_on_within_the_bound_of_a_move() {
    for (old, (rtt_ms, kbit)) in [
        ((40, 20_000), (60, 2000)),
        ((80, 10_000), (80, 10_000)),
        ((300, 20_000), (30, 1000)),
    ] {
        for (is_upload, is_hard) in [(true, true), (true, false), (false, true), (false, false)] {
            let mut transfer = Transfer::new(connect(1, old.0, old.1), is_upload);
            transfer.run(4000);
            match is_hard {
                true => transfer.world.hard_move(rtt_ms),
                false => transfer.world.soft_move(rtt_ms),
            };
            transfer.world.link().kbit = Some(kbit);
            let (_, pause) = transfer.run(3000);
            // A server first has to hear of the move.
            let bound = rtt_ms + 200 + if is_upload { 0 } else { rtt_ms };
            let case = format!("{old:?}, upload: {is_upload}, hard: {is_hard}");
            assert!(pause <= bound, "{pause} ms from {case}");
        }
    }
}

#[test]
fn an_upload_that_outlasts_dead_paths_sends_nothing_twice_that_had_arrived() {
    let mut transfer = Transfer::new(connect(1, 200, 20_000), true);
    transfer.run(4000);
    // The server hears each of these moves, and its answers are lost. So is a packet of each.
    for _ in 0..12 {
        transfer.world.hard_move(200);
        transfer.world.link().loss = 1.0;
        transfer.run(1);
        transfer.world.link().loss = 0.0;
        transfer.run(190);
    }
    transfer.world.hard_move(60);
    transfer.world.link().kbit = Some(1000);
    let (_, pause) = transfer.run(3000);
    assert!(pause <= 260, "{pause} ms");
}

#[test]
fn a_transfer_regains_its_rate_soon_after_the_path_grows_longer() {
    for (before, after, jitter_ms) in [(20, 60, 0), (25, 45, 1), (30, 150, 0), (60, 400, 0)] {
        for (is_upload, requests) in [(true, 0), (false, 1), (true, 20), (false, 30), (true, 90)] {
            let mut world = connect(requests, before, 5000);
            (world.link().rtt_ms, world.link().reorder_ms) = (after, jitter_ms);
            (0..requests).for_each(|_| _ = world.echo(200));
            let mut transfer = Transfer::new(world, is_upload);
            transfer.run(1000 + 15 * after);
            let kbit = transfer.run(2000).0 * 8 / 2000;
            assert!(
                kbit > 4000,
                "{kbit} kbit/s at {after} ms, after {requests} requests"
            );
        }
        let mut transfer = Transfer::new(connect(1, before, 5000), true);
        transfer.run(3000);
        transfer.world.link().rtt_ms = after;
        transfer.run(1000 + 10 * after);
        let kbit = transfer.run(2000).0 * 8 / 2000;
        assert!(kbit > 4000, "{kbit} kbit/s at {after} ms, in mid-transfer");
    }
}

#[test]
fn reordering_by_more_than_a_round_trip_costs_little() {
    for (seed, is_upload) in [(1, true), (2, false), (3, true), (4, false)] {
        let mut world = connect(seed, 40, 20_000);
        world.link().reorder_ms = 80;
        let mut transfer = Transfer::new(world, is_upload);
        transfer.run(3000);
        let before = end(&mut transfer.world, is_upload).stats().bytes_sent;
        let read = transfer.run(3000).0;
        let sent = end(&mut transfer.world, is_upload).stats().bytes_sent - before;
        assert!(read * 8 / 3000 > 10_000, "{} kbit/s", read * 8 / 3000);
        assert!(sent < read * 6 / 5, "{sent} bytes for {read}");
    }
}

#[test]
fn a_link_that_narrows_in_mid_transfer_is_not_kept_full() {
    for (kbit, policed) in [(64, None), (128, None), (64, Some(3000)), (128, Some(8000))] {
        let mut transfer = Transfer::new(connect(1, 30, 1000), true);
        transfer.run(3000);
        (transfer.world.link().kbit, transfer.world.link().policed) = (Some(kbit), policed);
        transfer.run(15_000);
        let before = transfer.world.phone.session.stats().bytes_sent;
        let read = transfer.run(30_000).0;
        let stats = transfer.world.phone.session.stats();
        let (sent, case) = (stats.bytes_sent - before, (kbit, policed));
        assert!(
            read * 8 / 30_000 > kbit * 3 / 4,
            "{read} bytes read: {case:?}"
        );
        assert!(sent < read * 3 / 2, "{sent} bytes for {read}: {case:?}");
        assert!(stats.rtt.as_millis() < 600, "{:?}: {case:?}", stats.rtt);

        (transfer.world.link().kbit, transfer.world.link().policed) = (Some(5000), None);
        transfer.run(10_000);
        let kbit = transfer.run(2000).0 * 8 / 2000;
        assert!(kbit > 4000, "{kbit} kbit/s once it is wide again: {case:?}");
    }
}

#[test]
fn a_few_lost_messages_do_not_slow_the_next_download() {
    for seed in 0..10 {
        let mut world = connect(seed, 60, 20_000);
        world.echo(65_000);
        for _ in 0..5 {
            world.link().loss = 0.05;
            for _ in 0..200 {
                world.phone.send(0, 40);
                world.run(100);
            }
            world.link().loss = 0.0;
            world.run(500);
            let took = world.echo(20_000);
            assert!(took < 1000, "{took} ms with seed {seed}");
        }
    }
}

#[test]
fn what_a_racer_has_made_seem_lost_is_not_sent_again_after_a_move() {
    let mut transfer = Transfer::new(connect(1, 100, 20_000), true);
    transfer.run(4000);
    // One copy overtakes half of the flight, and its acknowledgement is the last by this path.
    let world = &mut transfer.world;
    let address = world.address(0);
    (world.network).inject(world.now, true, address, &world.phone.last_sent);
    transfer.run(52);
    assert!(transfer.world.phone.session.stats().packets_lost > 40);
    transfer.world.hard_move(60);
    transfer.world.link().kbit = Some(1000);
    let (_, pause) = transfer.run(3000);
    assert!(pause <= 260, "{pause} ms");
}
