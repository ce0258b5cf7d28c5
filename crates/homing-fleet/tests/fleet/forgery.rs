//! What a node does with altered, misdirected and replayed datagrams.

use homing_fleet::balancer::Discard;
use homing_fleet::{Action, Event, Secrets, State};
use homing_quic::IdIssuer;
use homing_route::tunnel::{HEADER_LEN, Header, Kind};

use crate::rig::{Datagram, Disk, Life, PUBLIC, Rig, balancer, ms, secs, worker};

const FORGED: &str = "198.18.0.1:9";

fn token_of(rig: &Rig, phone: usize) -> [u8; 16] {
    let phone = &rig.phones[phone];
    let issuer = rig.workers[phone.owner.unwrap()].core.listener().issuer();
    issuer
        .mint(issuer.recognise(phone.id().try_into().unwrap()).unwrap())
        .unwrap()
        .1
}

/// Puts `packet` in a sound tunnel header, as a balancer that misroutes would.
fn misroute(rig: &mut Rig, to: usize, packet: &[u8]) {
    let header = Header {
        kind: Kind::ToBackend,
        ecn: 0,
        epoch: 0,
        client: FORGED.parse().unwrap(),
        public: PUBLIC,
        bridged: false,
    };
    let sealed = header.seal(&rig.balancers[0].core.view().tunnel_keys().current, packet);
    rig.send(balancer(0), worker(to), [&sealed, packet].concat());
}

fn record(rig: &mut Rig, during: impl FnOnce(&mut Rig)) -> Vec<Datagram> {
    rig.tape = Some(Vec::new());
    during(rig);
    rig.tape.take().unwrap()
}

fn replay(rig: &mut Rig, tape: &[Datagram]) {
    for sent in tape.iter().filter(|sent| sent.is_control()) {
        rig.send(sent.from, sent.to, sent.bytes.clone());
    }
    rig.run(ms(20));
}

#[test]
fn no_reply_holds_a_live_token_wherever_its_id_goes_and_whatever_bit_flips() {
    let mut rig = Rig::busy(2, 4, 8);
    // Other incarnations: one that is dead, and one that has replaced another.
    rig.workers[3].life = Life::Killed;
    rig.start_worker(2, Disk::Kept);
    rig.run(secs(2));
    let phone = rig.phones_of(0)[0];
    let (token, packet) = (token_of(&rig, phone), rig.phones[phone].last_sent.clone());
    let flipped = (0..packet.len() * 8).map(|bit| {
        let mut packet = packet.clone();
        packet[bit / 8] ^= 1 << (bit % 8);
        packet
    });
    for packet in flipped.chain([packet.clone()]) {
        (0..4).for_each(|index| misroute(&mut rig, index, &packet));
        rig.arrive(1, FORGED.parse().unwrap(), &packet);
        rig.run(ms(5));
    }
    rig.run(ms(100));
    assert!(
        !rig.strays
            .iter()
            .any(|reply| reply.bytes.windows(16).any(|bytes| bytes == token))
    );
    rig.assert_flowing_except(&[2, 3]);

    // The same search does find it once the owner is dead.
    rig.start_worker(0, Disk::Kept);
    misroute(&mut rig, 0, &packet);
    rig.run(ms(100));
    assert!(rig.strays.iter().any(|reply| reply.bytes.ends_with(&token)));
}

#[test]
fn a_living_sessions_retired_first_id_draws_no_reset() {
    let mut rig = Rig::busy(2, 1, 1);
    let first = [&[0x40], &rig.phones[0].session.first_id()[..], &[0; 30]].concat();
    for path in 1..12 {
        rig.phones[0].session.migrate(rig.now, path);
        rig.rotate(0);
        misroute(&mut rig, 0, &first);
    }
    rig.run(secs(1));
    assert_eq!(rig.workers[0].core.stats().resets_sent, 0);
    rig.assert_flowing();
}

fn assert_random_ids_do_not_route(count: u64) {
    let mut rig = Rig::new(1, 2);
    (0..7).for_each(|_| rig.rotate(0));
    let (mut buffer, from) = ([0x40; HEADER_LEN + 38], FORGED.parse().unwrap());
    for index in 0..count {
        // A first byte of the right form, so that each one is tried against the keys.
        buffer[HEADER_LEN + 1] = ((index % 7) as u8) << 5 | 16;
        buffer[HEADER_LEN + 2..][..16].copy_from_slice(&rig.rng.u128(..).to_le_bytes());
        let action = rig.balancers[0]
            .forwarder
            .phone_packet(rig.now, from, PUBLIC, 0, &mut buffer);
        assert_eq!(action, Action::Drop(Discard::InvalidId));
    }
}

#[test]
fn a_million_random_ids_do_not_route() {
    assert_random_ids_do_not_route(1_000_000);
}

#[test]
#[ignore = "takes a minute; run with --release"]
fn a_billion_random_ids_do_not_route() {
    assert_random_ids_do_not_route(1_000_000_000);
}

#[test]
fn a_datagram_with_any_covered_bit_changed_has_no_effect() {
    let mut rig = Rig::busy(2, 1, 1);
    let tape = record(&mut rig, |rig| rig.run(ms(600)));
    rig.events.clear();
    for sent in &tape {
        let covered = if sent.is_control() {
            sent.bytes.len()
        } else {
            HEADER_LEN + 24
        };
        let echoes = record(&mut rig, |rig| {
            for bit in 0..covered * 8 {
                let mut bytes = sent.bytes.clone();
                bytes[bit / 8] ^= 1 << (bit % 8);
                rig.send(sent.from, sent.to, bytes);
            }
            let received = rig.workers[0].core.listener().stats().datagrams_received;
            rig.settle();
            assert_eq!(
                rig.workers[0].core.listener().stats().datagrams_received,
                received
            );
        });
        assert_eq!(echoes.len(), covered * 8, "something was sent in answer");
    }
    rig.run(ms(200));
    assert_eq!(rig.events, []);
}

#[test]
fn a_node_with_another_secret_cannot_join() {
    let mut rig = Rig::new(1, 1);
    rig.secrets = Secrets::new([9; 32]);
    rig.start_balancer(1, Disk::Empty);
    rig.start_worker(1, Disk::Empty);
    rig.run(secs(3));
    let nodes = rig.balancers[0].core.nodes(rig.now);
    assert_eq!(
        nodes.iter().map(|node| node.address).collect::<Vec<_>>(),
        [balancer(0), worker(0)]
    );
}

#[test]
fn replayed_heartbeats_revive_nothing() {
    for life in [Life::Killed, Life::Vanished] {
        let mut rig = Rig::new(2, 3);
        let tape = record(&mut rig, |rig| {
            rig.run(secs(1));
            rig.start_worker(0, Disk::Kept);
            rig.run(ms(600));
        });
        rig.workers[0].life = life;
        for round in 0..600 {
            replay(&mut rig, &tape);
            if round == 300 {
                rig.start_balancer(1, Disk::Kept);
            }
            let known = rig.balancers[0].core.nodes(rig.now);
            let trusted = known
                .iter()
                .any(|node| node.address == worker(0) && !node.suspect);
            assert!(!trusted || round < 70, "{life:?}, round {round}");
        }
        assert_eq!(rig.deaths().into_iter().collect::<Vec<_>>(), [worker(0)]);
    }
}

#[test]
fn replayed_goodbyes_and_verdicts_kill_nothing() {
    let mut rig = Rig::new(2, 3);
    let tape = record(&mut rig, |rig| {
        rig.workers[1].life = Life::Killed;
        rig.run(secs(12));
        rig.workers[1].life = Life::Running;
        rig.workers[0].core.drain(rig.now, ms(100));
        rig.run(ms(150));
    });
    assert!(rig.events.contains(&(worker(1), Event::Condemned)));
    rig.start_worker(0, Disk::Kept);
    rig.run(ms(50));
    rig.connect(12);
    rig.events.clear();
    (0..100).for_each(|_| replay(&mut rig, &tape));
    assert_eq!(rig.events, []);
    assert!(
        rig.balancers[0]
            .core
            .nodes(rig.now)
            .iter()
            .all(|node| node.report.state == State::Ready)
    );
    rig.assert_flowing();
}

#[test]
fn mangled_messages_under_a_sound_mac_panic_nothing() {
    let mut rig = Rig::new(2, 3);
    let key = rig.balancers[0].core.view().tunnel_keys().current;
    rig.workers[2].life = Life::Vanished;
    for _ in 0..40 {
        for sent in record(&mut rig, |rig| rig.run(ms(250)))
            .iter()
            .filter(|sent| sent.is_control())
            .take(20)
        {
            for _ in 0..20 {
                let mut bytes = sent.bytes.clone();
                for _ in 0..rig.rng.usize(1..4) {
                    let at = rig.rng.usize(HEADER_LEN..bytes.len());
                    bytes[at] = rig.rng.u8(..);
                }
                Header::control(0).seal_in_place(&key, &mut bytes);
                rig.send(sent.from, sent.to, bytes);
            }
        }
    }
    assert!(rig.workers[0].core.stats().malformed > 0);
}

#[test]
fn replayed_ids_of_long_gone_workers_do_not_outvote_the_fleet() {
    let mut rig = Rig::busy(2, 8, 60);
    for gone in 2..8 {
        rig.workers[gone].life = Life::Vanished;
        rig.run(secs(13));
    }
    assert_eq!(rig.deaths().len(), 6);
    let recorded: Vec<_> = rig.phones.drain(..).map(|phone| phone.last_sent).collect();
    rig.run(secs(610));
    rig.start_balancer(1, Disk::Empty);
    rig.run(secs(2));
    for packet in &recorded {
        rig.arrive(0, FORGED.parse().unwrap(), packet);
        rig.arrive(1, FORGED.parse().unwrap(), packet);
    }
    rig.run(secs(2));
    rig.workers[1].life = Life::Vanished;
    rig.until(secs(15), "the next loss is judged", |rig| {
        rig.deaths().contains(&worker(1))
    });
    rig.rotate(1);
}

#[test]
fn a_tunnel_packet_replayed_from_many_ports_keeps_no_new_balancer_from_a_worker() {
    let mut rig = Rig::busy(1, 1, 1);
    let tape = record(&mut rig, |rig| rig.run(secs(1)));
    let tunnelled = |sent: &&Datagram| sent.to == worker(0) && !sent.is_control();
    let copy = tape.iter().find(tunnelled).unwrap();
    for port in 1..=2000 {
        rig.send(([10, 8, 0, 1], port).into(), copy.to, copy.bytes.clone());
    }
    rig.start_balancer(1, Disk::Empty);
    rig.run(secs(2));
    let tape = record(&mut rig, |rig| rig.run(secs(1)));
    let called = tape.iter().filter(|sent| sent.from == worker(0));
    let called: std::collections::BTreeSet<_> = called.map(|sent| sent.to).collect();
    assert!(called.contains(&balancer(1)));
    assert!(called.len() <= 18, "{} addresses", called.len());
    rig.assert_flowing();
}

#[test]
fn each_datagram_of_a_run_must_be_authentic() {
    let mut rig = Rig::busy(1, 1, 1);
    let key = rig.balancers[0].core.view().tunnel_keys().current;
    let unknown = [0x40; 100];
    let tunnelled = |client: &str| {
        let header = Header {
            kind: Kind::ToBackend,
            client: client.parse().unwrap(),
            public: PUBLIC,
            ..Header::control(0)
        };
        [&header.seal(&key, &unknown), &unknown[..]].concat()
    };
    let (sound, mut forged) = (tunnelled(FORGED), tunnelled(FORGED));
    forged[HEADER_LEN - 1] ^= 1;
    let worker = &mut rig.workers[0].core;
    for (second, passed) in [(&sound, 2), (&forged, 1), (&tunnelled("198.18.0.2:9"), 2)] {
        let before = worker.stats();
        let mut run = [sound.clone(), second.clone()];
        worker.receive_batch(rig.now, run.iter_mut().map(|it| (balancer(0), &mut it[..])));
        assert_eq!(worker.stats().foreign - before.foreign, passed);
        assert_eq!(worker.stats().wrong_mac - before.wrong_mac, 2 - passed);
    }
}
