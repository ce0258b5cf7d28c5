//! Nothing that happens to a balancer ends a session.

use std::net::{Ipv4Addr, SocketAddr};

use homing_fleet::balancer::Discard;
use homing_fleet::{Action, Event, State, Wait};
use homing_route::tunnel::{HEADER_LEN, Header, Kind};

use crate::rig::{Disk, Life, PUBLIC, Rig, balancer, ms, own_public, secs, worker};

fn assert_routes_to_owners(rig: &mut Rig, index: usize) {
    for phone in 0..rig.phones.len() {
        let phone = &rig.phones[phone];
        let (from, packet, to) = (
            phone.address(0),
            phone.last_sent.clone(),
            worker(phone.owner.unwrap()),
        );
        assert_eq!(rig.arrive(index, from, &packet), Action::ToFleet { to });
    }
}

#[test]
fn restarted_balancers_serve_within_a_second_and_route_their_first_packet() {
    for disk in [Disk::Kept, Disk::Old, Disk::Empty] {
        for restarted in [0..1, 0..3] {
            let mut rig = Rig::busy(3, 4, 12);
            // Far enough that an old or empty disk's keys open nothing.
            (0..9).for_each(|_| rig.rotate(2));
            restarted
                .clone()
                .for_each(|index| rig.balancers[index].life = Life::Killed);
            rig.run(secs(2));
            restarted.for_each(|index| rig.start_balancer(index, disk));
            assert!(!rig.balancers[0].core.is_ready());
            rig.until(secs(1), "it serves", |rig| rig.balancers[0].core.is_ready());
            rig.run(ms(5));
            assert_routes_to_owners(&mut rig, 0);
            rig.assert_flowing();
            rig.connect(4);
            assert_eq!((rig.dropped, rig.deaths().len()), (0, 0), "{disk:?}");
        }
    }
}

#[test]
fn a_balancer_that_hears_nobody_at_start_takes_no_traffic() {
    let mut rig = Rig::busy(2, 2, 4);
    rig.cut_off([balancer(0)]);
    rig.start_balancer(0, Disk::Kept);
    rig.run(secs(30));
    assert_eq!(rig.balancers[0].core.state(), State::Starting);
    rig.heal();
    rig.until(secs(1), "it serves", |rig| rig.balancers[0].core.is_ready());
}

#[test]
fn a_balancer_without_heartbeats_routes_through_rotations_and_new_backends() {
    let mut rig = Rig::busy(3, 3, 12);
    rig.lose = Box::new(|sent| sent.is_control() && [sent.from, sent.to].contains(&balancer(0)));
    (0..3).for_each(|_| rig.rotate(1));
    (3..6).for_each(|index| rig.start_worker(index, Disk::Empty));
    rig.run(secs(1));
    rig.connect(30);
    rig.run(secs(20));
    assert!(rig.balancers[0].core.is_ready());
    assert!(rig.phones.iter().any(|phone| phone.owner >= Some(3)));
    assert_routes_to_owners(&mut rig, 0);
    rig.assert_flowing();
    assert_eq!((rig.dropped, rig.deaths().len()), (0, 0));
}

#[test]
fn a_view_lacking_the_newest_backend_and_seven_keys_still_routes_a_rebinding() {
    let mut rig = Rig::busy(2, 1, 2);
    let stale = rig.balancers[0].core.view().clone();
    rig.start_worker(1, Disk::Empty);
    (0..7).for_each(|_| rig.rotate(1));
    rig.connect(10);
    let phone = rig.phones_of(1)[0];
    rig.phones[phone].rebindings += 1;
    rig.balancers[0].forwarder.set_view(stale);
    assert_routes_to_owners(&mut rig, 0);
    rig.assert_flowing();
}

#[test]
fn a_balancer_paused_for_30_s_resets_nothing_on_waking() {
    let mut rig = Rig::busy(3, 3, 12);
    rig.balancers[0].life = Life::Paused;
    (0..6).for_each(|_| rig.rotate(1));
    rig.run(secs(24));
    // It must not wake too far behind to route.
    let seventh = rig.balancers[1].core.rotate(rig.now);
    let node = balancer(0);
    assert_eq!(seventh, Err(Wait::InUse { epoch: 0, node }));
    rig.assert_flowing();
    rig.balancers[0].life = Life::Running;
    rig.run(secs(15));
    assert_routes_to_owners(&mut rig, 0);
    rig.assert_flowing();
    assert!(rig.deaths().is_empty());
}

#[test]
fn a_balancer_that_wakes_many_rotations_behind_routes_as_soon_as_it_knows() {
    let mut rig = Rig::busy(3, 3, 12);
    rig.balancers[0].life = Life::Paused;
    rig.run(secs(200));
    (0..10).for_each(|_| rig.rotate(1));
    rig.balancers[0].life = Life::Running;
    // One step to read its socket, and one for its timers.
    rig.run(ms(10));
    assert_routes_to_owners(&mut rig, 0);
}

#[test]
fn a_fleet_that_has_lost_every_disk_learns_its_epoch_from_phones_and_resets_them() {
    let mut rig = Rig::busy(2, 2, 6);
    (0..30).for_each(|_| rig.rotate(0));
    for index in 0..2 {
        rig.start_balancer(index, Disk::Empty);
        rig.start_worker(index, Disk::Empty);
    }
    rig.until(secs(3), "every phone is reset", |rig| {
        (rig.phones.iter()).all(|phone| phone.session.close_reason().is_some())
    });
    rig.run(secs(1));
    assert!(rig.balancers.iter().all(|it| it.core.report().epoch == 30));
    rig.connect(2);
}

#[test]
fn balancers_that_restart_in_quick_turn_keep_the_keys_of_a_worker_that_has_just_gone_silent() {
    for gap in (100..1500).step_by(200) {
        let mut rig = Rig::busy(2, 3, 12);
        (0..6).for_each(|_| rig.rotate(0));
        // Its sessions stay in epoch 6 while the others move on.
        rig.workers[0].life = Life::Paused;
        rig.run(ms(100));
        rig.start_balancer(0, Disk::Kept);
        rig.run(ms(gap));
        rig.start_balancer(1, Disk::Kept);
        rig.phones.iter_mut().for_each(|phone| phone.every = None);
        for _ in 0..28 {
            let _ = rig.balancers[0].core.rotate(rig.now);
            rig.run(ms(250));
        }
        let epoch = rig.balancers[0].core.report().epoch;
        assert!(epoch <= 12, "{gap} ms: epoch {epoch}");
    }
}

#[test]
fn a_balancer_that_catches_up_from_a_restarted_one_takes_its_hold_on_old_keys() {
    for lag in (50..600).step_by(100) {
        let mut rig = Rig::new(2, 3);
        (0..6).for_each(|_| rig.rotate(0));
        rig.workers[0].life = Life::Paused;
        rig.balancers[1].life = Life::Killed;
        rig.start_balancer(0, Disk::Empty);
        rig.run(ms(lag));
        rig.start_balancer(1, Disk::Empty);
        rig.until(secs(1), "it serves", |rig| rig.balancers[1].core.is_ready());
        let outcome = rig.balancers[1].core.rotate(rig.now);
        assert!(
            matches!(outcome, Err(Wait::Held { epoch: 0, .. })),
            "{lag} ms: {outcome:?}"
        );
    }
}

#[test]
fn a_balancer_cut_off_for_30_s_withdraws_and_resets_nothing() {
    // With a worker on its side, it does hear someone, but not most of the fleet.
    for side in [vec![balancer(0)], vec![balancer(0), worker(4)]] {
        let mut rig = Rig::busy(2, 4, 12);
        rig.start_worker(4, Disk::Empty);
        rig.run(secs(1));
        rig.cut_off(side.clone());
        rig.run(secs(30));
        assert_ne!(rig.balancers[0].core.state(), State::Ready);
        rig.heal();
        rig.run(secs(15));
        rig.assert_flowing();
        assert!(rig.deaths().iter().all(|dead| side.contains(dead)));
    }
}

#[test]
fn a_firewall_that_refuses_all_a_balancer_sends_kills_nobody() {
    let mut rig = Rig::busy(2, 3, 12);
    rig.refuse = Box::new(|sent| [sent.from, sent.to].contains(&balancer(0)));
    rig.run(secs(30));
    rig.heal();
    rig.assert_flowing();
    assert!(rig.deaths().is_empty());
}

#[test]
fn a_balancer_that_cannot_reach_one_backend_relays_through_another() {
    for fault in ["cut", "one way out", "one way back", "refused"] {
        let mut rig = Rig::busy(3, 2, 18);
        let out = |sent: &crate::rig::Datagram| (sent.from, sent.to) == (balancer(0), worker(1));
        match fault {
            "cut" => rig.cut_between(balancer(0), worker(1)),
            "one way out" => rig.lose = Box::new(out),
            "one way back" => {
                rig.lose = Box::new(|sent| (sent.from, sent.to) == (worker(1), balancer(0)))
            }
            _ => rig.refuse = Box::new(out),
        }
        assert!(rig.phones_of(1).iter().any(|phone| phone % 3 == 0));
        rig.run(secs(2));
        rig.assert_flowing();
        rig.run(secs(30));
        rig.assert_flowing();
        rig.start_balancer(0, Disk::Empty);
        rig.run(secs(15));
        rig.assert_flowing();
        rig.heal();
        rig.run(secs(2));
        assert_routes_to_owners(&mut rig, 0);
        assert!(rig.deaths().is_empty(), "{fault}");
    }
}

#[test]
fn replies_leave_through_another_balancer_when_one_vanishes() {
    let mut rig = Rig::busy(2, 1, 1);
    rig.phones[0].every = None;
    rig.run(secs(1));
    rig.balancers[0].life = Life::Vanished;
    rig.run(ms(750));
    let listener = rig.workers[0].core.listener_mut();
    let (id, _) = listener.sessions().next().unwrap();
    listener.session_mut(id).unwrap().ask_to_move();
    rig.until(ms(50), "the phone hears", |rig| {
        rig.phones[0].asked_to_move.is_some()
    });
}

#[test]
fn a_new_balancer_is_found_through_one_seed() {
    let mut rig = Rig::busy(8, 6, 8);
    rig.start_balancer(8, Disk::Empty);
    rig.until(secs(1), "it serves", |rig| rig.balancers[8].core.is_ready());
    rig.run(secs(1));
    for node in &rig.balancers {
        assert_eq!(
            node.core
                .nodes(rig.now)
                .iter()
                .filter(|node| !node.suspect)
                .count(),
            15
        );
    }
}

/// A datagram reaches balancer `index` at `public`, and then the worker.
fn arrive_at(rig: &mut Rig, index: usize, public: SocketAddr, from: SocketAddr, packet: &[u8]) {
    let mut buffer = [&[0; HEADER_LEN], packet].concat();
    let forwarder = &mut rig.balancers[index].forwarder;
    if let Action::ToFleet { to } = forwarder.phone_packet(rig.now, from, public, 0, &mut buffer) {
        rig.send(balancer(index), to, buffer);
        rig.settle();
    }
}

/// The balancer and the public address of the answer to a new phone that dials `public`.
fn way_back(rig: &mut Rig, index: usize, public: SocketAddr) -> (SocketAddr, SocketAddr) {
    let (number, seed) = (1000 + rig.rng.usize(..1000), rig.seed());
    let hello = crate::rig::Phone::new(rig.now, number, &rig.tls, seed).drive(rig.now);
    rig.tape = Some(Vec::new());
    for sent in &hello {
        arrive_at(rig, index, public, sent.from, &sent.bytes);
    }
    rig.run(ms(20));
    let keys = *rig.balancers[index].core.view().tunnel_keys();
    let reply = rig.tape.take().unwrap().into_iter().find_map(|sent| {
        let (header, _) = Header::open(&keys, &sent.bytes).ok()?;
        (header.kind == Kind::ToPhone && header.client == hello[0].from)
            .then_some((sent.to, header.public))
    });
    reply.unwrap()
}

#[test]
fn replies_fail_over_only_to_a_balancer_that_has_the_address() {
    let mut rig = Rig::new(3, 1);
    rig.balancers[0].core.drain(rig.now, secs(60));
    rig.run(secs(1));
    assert_ne!(way_back(&mut rig, 0, PUBLIC).0, balancer(0));
    assert_eq!(way_back(&mut rig, 0, own_public(0)).0, balancer(0));
    // An address that a balancer does not name is learnt from what it delivers.
    let floating = SocketAddr::from(([203, 0, 113, 9], 443));
    way_back(&mut rig, 2, floating);
    assert_eq!(way_back(&mut rig, 0, floating), (balancer(2), floating));
}

#[test]
fn packets_for_any_number_of_public_addresses_shut_no_phone_out() {
    let mut rig = Rig::busy(1, 1, 1);
    rig.phones[0].every = None;
    rig.run(secs(1));
    let (from, start) = (
        rig.phones[0].address(7),
        rig.phones[0].last_sent[..18].to_vec(),
    );
    for ip in 0..70_000 {
        let public = (Ipv4Addr::from_bits(0x7f00_0000 + ip), 443).into();
        let packet = [&start[..], &rig.seed()].concat();
        arrive_at(&mut rig, 0, public, from, &packet);
    }
    rig.tape = Some(Vec::new());
    let listener = rig.workers[0].core.listener_mut();
    let (id, _) = listener.sessions().next().unwrap();
    listener.session_mut(id).unwrap().ask_to_move();
    rig.run(ms(10));
    let keys = *rig.balancers[0].core.view().tunnel_keys();
    let tape = rig.tape.take().unwrap();
    let reply = tape.iter().find(|sent| !sent.is_control()).unwrap();
    assert_eq!(Header::open(&keys, &reply.bytes).unwrap().0.public, PUBLIC);
    let fresh = SocketAddr::from(([203, 0, 113, 9], 443));
    assert_eq!(way_back(&mut rig, 0, fresh), (balancer(0), fresh));
}

#[test]
fn replies_leave_a_busy_balancer_within_400_ms_of_its_end() {
    for phase in 0..10 {
        let mut rig = Rig::busy(2, 1, 1);
        rig.phones[0].every = Some(ms(20));
        rig.run(ms(1000 + 50 * phase));
        (rig.balancers[0].life, rig.phones[0].dark) = (Life::Vanished, true);
        rig.run(ms(400));
        assert_eq!(way_back(&mut rig, 0, PUBLIC).0, balancer(1));
    }
}

#[test]
fn a_balancer_that_dies_is_named_and_listed_and_one_that_drains_is_not() {
    let mut rig = Rig::new(4, 1);
    rig.balancers[3].core.drain(rig.now, secs(60));
    rig.run(secs(1));
    for (index, life) in [(1, Life::Killed), (2, Life::Vanished), (3, Life::Killed)] {
        rig.balancers[index].life = life;
    }
    rig.events.clear();
    rig.run(secs(60));
    let missing = [1, 2].map(|index| (balancer(0), Event::BalancerMissing(balancer(index))));
    let degraded = (balancer(0), Event::State(State::Degraded));
    assert_eq!(rig.events.len(), 3);
    assert!(
        missing
            .iter()
            .chain([&degraded])
            .all(|it| rig.events.contains(it))
    );
    let nodes = rig.balancers[0].core.nodes(rig.now);
    let listed: Vec<_> = nodes.iter().map(|it| (it.address, it.suspect)).collect();
    assert_eq!(
        listed[1..],
        [(balancer(1), true), (balancer(2), true), (worker(0), false)]
    );
    rig.start_balancer(1, Disk::Kept);
    rig.run(secs(1));
    assert!(
        rig.events
            .contains(&(balancer(0), Event::BalancerBack(balancer(1))))
    );
}

#[test]
fn sessions_that_began_while_the_epoch_was_lost_outlive_its_return() {
    let mut rig = Rig::new(1, 2);
    (0..30).for_each(|_| rig.rotate(0));
    rig.workers[1].life = Life::Paused;
    rig.start_balancer(0, Disk::Empty);
    rig.start_worker(0, Disk::Empty);
    rig.connect(4);
    assert_eq!(rig.balancers[0].core.report().epoch, 0);
    // No new ID can reach a quiet phone whose NAT has rebound.
    rig.phones.iter_mut().for_each(|phone| phone.every = None);
    rig.run(secs(1));
    rig.phones
        .iter_mut()
        .for_each(|phone| phone.rebindings += 1);
    rig.workers[1].life = Life::Running;
    rig.run(secs(5));
    assert_eq!(rig.balancers[0].core.report().epoch, 30);
    let (from, old) = (rig.phones[0].address(0), rig.phones[0].last_sent.clone());
    rig.phones
        .iter_mut()
        .for_each(|phone| phone.every = Some(ms(250)));
    rig.assert_flowing();
    assert_eq!(rig.dropped, 0);

    rig.run(secs(10));
    assert_eq!(rig.arrive(0, from, &old), Action::Drop(Discard::InvalidId));
}

#[test]
fn the_packet_that_shows_a_lost_epoch_is_routed_too() {
    let mut rig = Rig::busy(1, 1, 1);
    (0..30).for_each(|_| rig.rotate(0));
    (rig.workers[0].life, rig.phones[0].dark) = (Life::Paused, true);
    rig.run(ms(100));
    rig.start_balancer(0, Disk::Empty);
    rig.start_worker(1, Disk::Empty);
    rig.until(secs(1), "it serves", |rig| rig.balancers[0].core.is_ready());
    assert_eq!(rig.balancers[0].core.report().epoch, 0);
    assert_routes_to_owners(&mut rig, 0);
    rig.run(ms(100));
    assert_eq!(rig.balancers[0].core.report().epoch, 30);
}

#[test]
fn workers_know_a_new_balancer_though_the_others_fail_as_it_joins() {
    let mut rig = Rig::new(2, 4);
    rig.start_balancer(2, Disk::Empty);
    rig.run(ms(15));
    (0..2).for_each(|index| rig.balancers[index].life = Life::Paused);
    rig.run(secs(1));
    let role = rig.balancers[2].core.report().role;
    assert!(matches!(
        role,
        homing_fleet::Role::Balancer { workers: 4, .. }
    ));
}

#[test]
fn a_mute_balancer_stays_out_of_service_while_the_workers_are_behind_its_epoch() {
    let mut rig = Rig::new(2, 1);
    (0..7).for_each(|_| rig.rotate(0));
    rig.lose = Box::new(|sent| sent.is_control() && [sent.from, sent.to].contains(&balancer(0)));
    rig.workers[0].life = Life::Killed;
    rig.balancers[1].life = Life::Killed;
    rig.run(secs(4));
    rig.start_balancer(1, Disk::Empty);
    rig.start_worker(0, Disk::Empty);
    rig.lose =
        Box::new(|sent| sent.from == balancer(0) || sent.is_control() && sent.to == balancer(0));
    rig.run(secs(2));
    // The worker's IDs of epoch 0 do not open in epoch 7, though its new ones do.
    rig.balancers[1]
        .core
        .set_quorum(std::num::NonZeroU16::new(1));
    rig.rotate(1);
    rig.run(secs(2));
    assert_eq!(rig.workers[0].core.report().epoch, 1);
    assert!(!rig.balancers[0].core.is_ready());
}

#[test]
fn a_balancer_with_a_wider_ipv6_network_routes_the_ids_of_workers_with_the_old_one() {
    use homing_fleet::{BackendRange, Balancer, BalancerConfig, Forwarder, Worker, WorkerConfig};
    use homing_quic::IdIssuer;

    let address = |text: &str| text.parse::<std::net::SocketAddr>().unwrap();
    let front = address("[fd00:1::1]:7000");
    // The second is new, and is where the first's IDs would lead by the wider network.
    let backs = [
        (address("[fd00:0:0:1::1]:7100"), 64),
        (address("[fd00::1]:7100"), 48),
    ];
    let range = |prefix| BackendRange::new(backs[0].0.ip(), prefix, 7100..=7100).unwrap();
    let (mut now, secrets) = (homing_fleet::Time::ZERO, crate::rig::secrets);
    let config = BalancerConfig::new(front, range(48), Vec::new());
    let mut core = Balancer::new(now, config, secrets(), None, [0; 32]).unwrap();
    let mut workers = backs.map(|(back, prefix)| {
        let config = WorkerConfig::new(back, range(prefix), vec![front]);
        let server = crate::rig::Tls::new().server;
        let worker = Worker::new(now, config, server, secrets(), None, [prefix; 32]);
        (back, worker.unwrap())
    });
    let mut buffer = [0; homing_fleet::MAX_DATAGRAM];
    for _ in 0..200 {
        now += ms(10);
        core.handle_timeout(now);
        for (back, worker) in &mut workers {
            worker.handle_timeout(now);
            while let Some(sent) = worker.poll_transmit(now, &mut buffer) {
                core.handle_datagram(now, *back, &buffer[..sent.len]);
            }
        }
        while let Some((to, mut datagram)) = core.poll_transmit() {
            let (_, worker) = workers.iter_mut().find(|it| it.0 == to).unwrap();
            worker.receive(now, front, &mut datagram);
        }
    }
    let mut forwarder = Forwarder::new(core.view().clone(), [0; 32]);
    for (back, worker) in &mut workers {
        let issuer = worker.listener_mut().issuer_mut();
        let serial = issuer.reserve().unwrap();
        let (id, _) = issuer.mint(serial).unwrap();
        let mut packet = [
            &[0; homing_route::tunnel::HEADER_LEN][..],
            &[0x40],
            &id,
            &[0; 30],
        ]
        .concat();
        let action = forwarder.phone_packet(now, front, front, 0, &mut packet);
        assert_eq!(action, homing_fleet::Action::ToFleet { to: *back });
        // The kernel program goes by the ID's address alone.
        let named = issuer.owner().worker;
        assert!(core.view().direct().all(|it| it != named));
    }
}
