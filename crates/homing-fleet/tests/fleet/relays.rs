//! How soon a balancer finds a way to a worker that it cannot reach.

use std::net::SocketAddr;
use std::time::Duration;

use homing_fleet::{Action, Forwarder};
use homing_route::tunnel::{HEADER_LEN, Header, Kind};

use crate::rig::{Datagram, Disk, Life, PUBLIC, Rig, balancer, ms, own_public, secs, worker};

/// Where balancer 0 would send a packet for the only worker.
fn next_hop(rig: &Rig) -> SocketAddr {
    let mut forwarder = Forwarder::new(rig.balancers[0].core.view().clone(), [0; 32]);
    let phone = &rig.phones[0];
    let mut buffer = [&[0; HEADER_LEN], &phone.last_sent[..]].concat();
    match forwarder.phone_packet(rig.now, phone.address(0), PUBLIC, 0, &mut buffer) {
        Action::ToFleet { to } => to,
        other => panic!("{other:?}"),
    }
}

/// The longest that `fault` takes, at any moment of the heartbeats and ticks, busy or quiet.
fn longest(fault: impl Fn(&mut Rig) -> Duration) -> Duration {
    let run = |phase: u64| {
        let mut rig = Rig::busy(3, 1, 3);
        let every = phase.is_multiple_of(2).then_some(ms(20));
        rig.phones.iter_mut().for_each(|phone| phone.every = every);
        rig.run(ms(1000 + 35 * phase));
        fault(&mut rig)
    };
    (0..30).map(run).max().unwrap()
}

fn until_relayed(rig: &mut Rig) -> Duration {
    rig.until(secs(3), "it relays", |rig| next_hop(rig) != worker(0))
}

/// Cuts balancer 0 from the worker, and gives the number of the balancer that then relays.
fn settle_on_a_relay(rig: &mut Rig) -> usize {
    rig.cut_between(balancer(0), worker(0));
    let took = until_relayed(rig);
    rig.run(secs(1) + took);
    (1..3).find(|it| balancer(*it) == next_hop(rig)).unwrap()
}

#[test]
fn a_cut_is_relayed_around_within_750_ms() {
    let took = longest(|rig| {
        rig.cut_between(balancer(0), worker(0));
        until_relayed(rig)
    });
    assert!(took <= ms(750), "{took:?}");
}

#[test]
fn a_cut_towards_the_worker_alone_is_relayed_around_within_a_second() {
    let took = longest(|rig| {
        rig.lose = Box::new(|sent| (sent.from, sent.to) == (balancer(0), worker(0)));
        until_relayed(rig)
    });
    assert!(took <= secs(1), "{took:?}");
}

#[test]
fn a_relay_that_fails_is_replaced_within_300_ms() {
    for paused in [true, false] {
        let took = longest(|rig| {
            let relay = settle_on_a_relay(rig);
            let other = balancer(3 - relay);
            if paused {
                rig.balancers[relay].life = Life::Paused;
            } else {
                rig.lose = Box::new(move |sent| {
                    let ends = [sent.from, sent.to];
                    ends.contains(&worker(0)) && !ends.contains(&other)
                });
            }
            rig.until(secs(3), "it takes the other", |rig| next_hop(rig) == other)
        });
        assert!(took <= ms(300), "{took:?}");
    }
}

#[test]
fn a_relay_that_fails_as_the_cut_heals_is_left_within_300_ms() {
    let took = longest(|rig| {
        settle_on_a_relay(rig);
        (1..3).for_each(|index| rig.balancers[index].life = Life::Paused);
        rig.heal();
        rig.until(secs(3), "it goes direct", |rig| next_hop(rig) == worker(0))
    });
    assert!(took <= ms(300), "{took:?}");
}

#[test]
fn a_relay_that_works_is_kept() {
    let mut rig = Rig::busy(3, 1, 3);
    let relay = settle_on_a_relay(&mut rig);
    for _ in 0..200 {
        rig.run(ms(50));
        assert_eq!(next_hop(&rig), balancer(relay));
    }
}

#[test]
fn one_lost_answer_casts_no_doubt() {
    for phase in 0..10 {
        let mut rig = Rig::new(2, 1);
        rig.run(ms(1000 + 30 * phase));
        let view = rig.balancers[0].core.view().clone();
        let lost = std::cell::Cell::new(false);
        rig.lose = Box::new(move |sent| {
            (sent.from, sent.to) == (balancer(0), worker(0)) && !lost.replace(true)
        });
        rig.run(secs(2));
        assert!(std::sync::Arc::ptr_eq(&view, rig.balancers[0].core.view()));
    }
}

/// What `index` does with the worker's reply to a phone that sent to `public`.
fn way_of_reply(rig: &mut Rig, index: usize, from: SocketAddr, public: SocketAddr) -> Action {
    let header = Header {
        kind: Kind::ToPhone,
        client: rig.phones[0].address(0),
        public,
        ..Header::control(0)
    };
    let node = &mut rig.balancers[index];
    let mut buffer = vec![0x40; HEADER_LEN + 40];
    header.seal_in_place(&node.core.view().tunnel_keys().current, &mut buffer);
    node.forwarder.fleet_packet(rig.now, from, &mut buffer)
}

#[test]
fn a_reply_leaves_from_the_balancer_that_has_its_public_address() {
    let mut rig = Rig::busy(3, 1, 3);
    let relay = settle_on_a_relay(&mut rig);
    let is_sent = |action| matches!(action, Action::ToPhone { .. });
    assert_eq!(
        way_of_reply(&mut rig, relay, worker(0), own_public(0)),
        Action::ToFleet { to: balancer(0) }
    );
    assert!(is_sent(way_of_reply(
        &mut rig,
        0,
        balancer(relay),
        own_public(0)
    )));
    assert!(is_sent(way_of_reply(&mut rig, relay, worker(0), PUBLIC)));

    // The address moves to the relay's machine.
    let (phone, now) = (&rig.phones[0], rig.now);
    let mut buffer = [&[0; HEADER_LEN], &phone.last_sent[..]].concat();
    let forwarder = &mut rig.balancers[relay].forwarder;
    forwarder.phone_packet(now, phone.address(0), own_public(0), 0, &mut buffer);
    rig.run(secs(1));
    assert!(is_sent(way_of_reply(
        &mut rig,
        relay,
        worker(0),
        own_public(0)
    )));
}

#[test]
fn a_relay_learns_whose_address_it_is_from_the_packets_that_it_relays() {
    let mut rig = Rig::busy(2, 1, 2);
    rig.lose = Box::new(|sent| sent.is_control() && [sent.from, sent.to].contains(&balancer(0)));
    rig.start_balancer(1, Disk::Empty);
    rig.run(secs(2));
    let header = Header {
        kind: Kind::Relayed,
        client: rig.phones[0].address(0),
        public: own_public(0),
        ..Header::control(0)
    };
    let mut relayed = [&[0; HEADER_LEN], &rig.phones[0].last_sent[..]].concat();
    let key = rig.balancers[0].core.view().tunnel_keys().current;
    header.seal_in_place(&key, &mut relayed);
    rig.send(balancer(0), balancer(1), relayed);
    rig.run(ms(200));
    assert_eq!(
        way_of_reply(&mut rig, 1, worker(0), own_public(0)),
        Action::ToFleet { to: balancer(0) }
    );
}

#[test]
fn signs_of_life_keep_no_balancer_ready_whose_packets_reach_no_worker() {
    let mut rig = Rig::busy(2, 2, 4);
    let is_mute = |sent: &Datagram| sent.is_control() && sent.to == balancer(0);
    rig.lose = Box::new(is_mute);
    rig.run(secs(10));
    assert!(rig.balancers[0].core.is_ready());
    rig.lose = Box::new(move |sent| is_mute(sent) || sent.from == balancer(0));
    rig.until(secs(6), "it stands aside", |rig| {
        !rig.balancers[0].core.is_ready()
    });
    rig.lose = Box::new(is_mute);
    rig.until(secs(2), "it serves again", |rig| {
        rig.balancers[0].core.is_ready()
    });
    assert!(rig.deaths().is_empty());
    rig.assert_flowing();
}

/// The balancers form a line, and only the last reaches worker 0.
fn line_of(count: usize) -> Rig {
    let mut rig = Rig::busy(count, 2, 6 * count);
    rig.lose = Box::new(move |sent| {
        let place = |it| {
            (0..count)
                .map(balancer)
                .chain([worker(0)])
                .position(|node| node == it)
        };
        (place(sent.from).zip(place(sent.to))).is_some_and(|(from, to)| from.abs_diff(to) > 1)
    });
    rig.run(secs(8));
    rig
}

#[test]
fn a_balancer_that_is_cut_from_a_worker_and_from_all_that_reach_it_routes_both_ways() {
    for count in 3..=6 {
        let mut rig = line_of(count);
        let phone = &rig.phones[rig.phones_of(0)[0]];
        let mut buffer = [&[0; HEADER_LEN], &phone.last_sent[..]].concat();
        let forwarder = &mut rig.balancers[0].forwarder;
        let action =
            forwarder.phone_packet(rig.now, phone.address(0), own_public(0), 0, &mut buffer);
        assert_eq!(action, Action::ToFleet { to: balancer(1) });
        rig.tape = Some(Vec::new());
        rig.send(balancer(0), balancer(1), buffer);
        rig.settle();
        let hops = Vec::from_iter(rig.tape.take().unwrap().iter().map(|it| it.to));
        assert_eq!(
            hops,
            Vec::from_iter((1..count).map(balancer).chain([worker(0)]))
        );
        rig.run(ms(500));
        for (index, &from) in hops.iter().enumerate().skip(1) {
            let way = way_of_reply(&mut rig, index, from, own_public(0));
            assert_eq!(
                way,
                Action::ToFleet {
                    to: balancer(index - 1)
                }
            );
        }
        rig.run(secs(20));
        rig.assert_flowing();
        assert!(rig.deaths().is_empty());
    }
}

#[test]
fn relays_do_not_keep_each_other_believing_in_a_lost_worker() {
    for count in 3..=6 {
        let mut rig = line_of(count);
        rig.workers[0].life = Life::Vanished;
        rig.heal();
        rig.until(secs(13), "the verdict", |rig| !rig.deaths().is_empty());
    }
}
