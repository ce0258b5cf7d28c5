//! Handshakes with packets that are well sealed and ill formed. Anyone can seal an Initial packet.

use rand::prelude::*;
use rustls::Side;

use super::world::*;
use crate::protection::{initial_keys, seal};
use crate::wire::header::{TAG_LEN, set_long_length, write_long};
use crate::wire::varint::Writer;
use crate::*;

fn random_frames(rng: &mut StdRng) -> Vec<u8> {
    let mut frames = Vec::new();
    for _ in 0..rng.random_range(1..4) {
        let mut number = || {
            let bits = *[1, 2, 4, 11, 15, 62].choose(rng).unwrap();
            rng.random_range(0..1 << bits)
        };
        let (a, b, len) = (number(), number(), number() % 40);
        frames.extend(match rng.random_range(0..12) {
            0..3 => varints(&[0x02, a % 4, b, 0, 0]),
            3 => varints(&[0x03, a, b, 0, a, b, b, b]),
            4..8 => [varints(&[0x06, a, len]), vec![rng.random(); len as usize]].concat(),
            8 => varints(&[rng.random_range(0..0x20), a, b, 0]),
            _ => vec![0x01],
        });
    }
    frames
}

/// A first packet from a stranger, with IDs, a token and a datagram of odd lengths.
fn stray_initial(rng: &mut StdRng) -> Vec<u8> {
    let destination = vec![rng.random_range(0..2); *[0, 8, 17, 20].choose(rng).unwrap()];
    let source = vec![7; *[0, 1, 20].choose(rng).unwrap()];
    let token = &b"homing".repeat(20)[..*[0, 0, 0, 6, 15, 120].choose(rng).unwrap()];
    let mut datagram = vec![0; *[1199, 1200, 1500, 9000].choose(rng).unwrap()];
    let mut out = Writer::new(&mut datagram);
    write_long(&mut out, Space::Initial, &destination, &source, token);
    let (number_offset, number) = (out.len(), rng.random());
    out.byte(number);
    out.bytes(&random_frames(rng));
    let end = *[out.len() + 3 + TAG_LEN, datagram.len()]
        .choose(rng)
        .unwrap();
    set_long_length(&mut datagram[..end], number_offset);
    let keys = initial_keys(&destination, Side::Client);
    seal(&keys, &mut datagram[..end], number_offset, number.into());
    datagram
}

#[test]
fn no_packet_in_a_handshake_causes_a_panic_a_spin_or_a_leak() {
    let mut finished = 0;
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut setup = Setup::new(20);
        (setup.seed, setup.server.retry_above) = (seed, rng.random_range(0..4));
        let mut world = setup.dial();
        world.link().loss = rng.random_range(0.0..0.3);
        for _ in 0..8 {
            world.run(rng.random_range(0..15));
            let space = *[Space::Initial, Space::Handshake].choose(&mut rng).unwrap();
            let (now, phone, frames) = (world.now, world.address(0), random_frames(&mut rng));
            let (to_server, address, datagram) = match rng.random_range(0..4) {
                0 => (
                    true,
                    phone,
                    world.phone.session.forge_long(now, space, &frames),
                ),
                1 => {
                    let mut handshakes = world.server.listener.handshakes_mut();
                    let server = handshakes.find(|it| it.route().remote == phone);
                    (
                        false,
                        phone,
                        server.and_then(|it| it.forge_long(now, space, &frames)),
                    )
                }
                _ => (
                    true,
                    ([192, 0, 2, 9], 9).into(),
                    Some(stray_initial(&mut rng)),
                ),
            };
            if let Some(datagram) = datagram {
                world.network.inject(now, to_server, address, &datagram);
            }
        }
        world.run(3000);
        finished += u32::from(world.phone.session.is_established());
        world.link().up = false;
        world.run(400_000);
        let stats = world.server.listener.stats();
        assert!(world.phone.session.is_drained(), "seed {seed}");
        assert_eq!(
            (stats.sessions, stats.handshakes_in_progress),
            (0, 0),
            "seed {seed}"
        );
        assert_eq!(
            world.server.listener.oldest_generation(),
            None,
            "seed {seed}"
        );
    }
    assert!(finished > 30, "only {finished} handshakes got to their end");
}
