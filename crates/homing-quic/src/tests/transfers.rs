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
