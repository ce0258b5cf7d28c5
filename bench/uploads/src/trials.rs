//! What is measured in one seeded run.

use crate::flow::Flow;
use crate::link::Link;
use crate::stacks::Stack;
use crate::world::World;

const SECOND: u64 = 1_000_000;
pub const ECHO_EVERY: u64 = 100_000;
/// A photo that takes longer counts as taking for ever.
const PATIENCE: u64 = 600 * SECOND;
/// Between a change of the round trip and the photo.
const MOST_REQUESTS: u64 = 40;
const EARLIER_PHOTO: usize = 250_000;

#[derive(Clone, Copy)]
pub struct Trial {
    pub stack: Stack,
    pub link: Link,
    pub bytes: usize,
    /// The session sent a photo of 250 kB ten seconds before.
    pub warm: bool,
    /// The server sends the photo.
    pub down: bool,
    pub echoes: bool,
}

pub struct Outcome {
    pub micros: u64,
    /// The datagrams and bytes from the photo's sender, and from its taker.
    pub sent: [(usize, usize); 2],
    pub echo_times: Vec<u64>,
}

impl Trial {
    pub fn run(self, seed: u64) -> Outcome {
        let rtt_ms = self.link.former_rtt_ms.unwrap_or(self.link.rtt_ms);
        let mut world = connect(
            Link {
                rtt_ms,
                ..self.link
            },
            &[self.stack],
            self.down,
            seed,
        );
        if self.warm {
            world.flows[0].send_photo(EARLIER_PHOTO);
            world.run_until(PATIENCE, |flows| flows[0].has_receipt());
            world.run(10 * SECOND);
        }
        if self.link.former_rtt_ms.is_some() {
            world.set_link(self.link);
            for _ in 0..seed % MOST_REQUESTS {
                world.flows[0].send_echo(world.now);
                world.run_until(PATIENCE, |flows| flows[0].is_echoed());
            }
        }
        let (start, flow) = (world.now, &mut world.flows[0]);
        (flow.sent, flow.echo_times) = Default::default();
        flow.send_photo(self.bytes);
        while world.now < start + PATIENCE
            && !world.run_until(ECHO_EVERY, |flows| flows[0].has_receipt())
        {
            if self.echoes && world.flows[0].is_connected() {
                world.flows[0].send_echo(world.now);
            }
        }
        let micros = match world.flows[0].has_receipt() {
            true => world.now - start,
            false => u64::MAX,
        };
        // What is sent after the receipt belongs to the photo's cost.
        world.run_until(PATIENCE, |flows| flows[0].is_echoed());
        world.run(3 * SECOND);
        let flow = world.flows.remove(0);
        Outcome {
            micros,
            sent: flow.sent,
            echo_times: flow.echo_times,
        }
    }
}

/// Endless uploads that start two seconds apart. Gives each one's bytes a second, over the 30 s
/// that begin 5 s after the last has started.
pub fn share(link: Link, stacks: &[Stack], seed: u64) -> Vec<f64> {
    let mut world = connect(link, stacks, false, seed);
    for index in 0..stacks.len() {
        world.flows[index].send_photo(usize::MAX);
        world.run(2 * SECOND);
    }
    world.run(3 * SECOND);
    let before: Vec<_> = world.flows.iter().map(Flow::delivered).collect();
    world.run(30 * SECOND);
    let rate = |(flow, before): (&Flow, usize)| (flow.delivered() - before) as f64 / 30.0;
    world.flows.iter().zip(before).map(rate).collect()
}

/// Sessions that have each had one echo and a rest. A handshake that times out is made again.
fn connect(link: Link, stacks: &[Stack], down: bool, seed: u64) -> World {
    let flows = stacks.iter().zip(0..).map(|(stack, index)| {
        let mut ends = stack.ends(seed << 8 | index);
        ends.rotate_left(down.into());
        Flow::new(ends)
    });
    let mut world = World::new(link, seed, flows.collect());
    if !world.run_until(30 * SECOND, |flows| {
        flows.iter_mut().all(Flow::is_connected)
    }) {
        return connect(link, stacks, down, seed + (1 << 32));
    }
    for flow in &mut world.flows {
        flow.send_echo(world.now);
    }
    world.run_until(PATIENCE, |flows| flows.iter().all(Flow::is_echoed));
    world.run(3 * SECOND);
    world
}
