//! Backends that serve different public addresses behind the same balancers.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use homing_fleet::admin::{Request, Response};
use homing_fleet::{Event, Serves, State, WorkerConfig};
use homing_route::tunnel::{Header, Kind};

use crate::rig::*;
use crate::shares::{live, loads, weigh};

const A: SocketAddr = PUBLIC;
const B: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(203, 0, 113, 2)), 443);
const B6: SocketAddr = SocketAddr::new(IpAddr::V6(Ipv6Addr::from_bits(0x2001_0db8 << 96)), 443);

fn start(rig: &mut Rig, index: usize, addresses: &[SocketAddr]) {
    let config = WorkerConfig {
        serves: Serves::new(addresses.iter().copied()).unwrap(),
        ..WorkerConfig::new(worker(index), range(), vec![balancer(0)])
    };
    rig.start_worker_with(index, Disk::Kept, config);
}

fn fleet(balancers: usize, backends: &[&[SocketAddr]]) -> Rig {
    let mut rig = Rig::new(balancers, backends.len());
    for (index, addresses) in backends.iter().enumerate() {
        start(&mut rig, index, addresses);
    }
    rig.run(secs(2));
    rig
}

/// The workers that so many new phones come to.
fn owners(rig: &mut Rig, public: SocketAddr, phones: usize) -> Vec<usize> {
    let first = rig.phones.len();
    rig.public_of = Box::new(move |_| public);
    rig.connect(phones);
    let owners = rig.phones[first..].iter().map(|it| it.owner.unwrap());
    Vec::from_iter(std::collections::BTreeSet::from_iter(owners))
}

/// Whether a phone that dials there has a session after 3 s.
fn answers(rig: &mut Rig, public: SocketAddr) -> bool {
    rig.public_of = Box::new(move |_| public);
    rig.dial(1);
    rig.run(secs(3));
    let phone = rig.phones.last_mut().unwrap();
    phone.dark = true;
    phone.owner.is_some()
}

#[test]
fn each_address_has_its_own_backends_and_those_that_name_none() {
    let mut rig = fleet(2, &[&[A], &[A], &[B, B6], &[B, B6]]);
    assert_eq!(owners(&mut rig, A, 30), [0, 1]);
    assert_eq!(owners(&mut rig, B, 30), [2, 3]);
    assert_eq!(owners(&mut rig, B6, 30), [2, 3]);
    assert!(!answers(&mut rig, own_public(0)));

    start(&mut rig, 4, &[]);
    rig.run(secs(1));
    assert_eq!(owners(&mut rig, A, 60), [0, 1, 4]);
    assert_eq!(owners(&mut rig, own_public(0), 10), [4]);
}

#[test]
fn a_session_goes_on_at_another_pools_address_and_in_another_family() {
    let mut rig = fleet(2, &[&[A], &[B]]);
    assert_eq!(owners(&mut rig, A, 10), [0]);
    for public in [B, B6, A] {
        rig.public_of = Box::new(move |_| public);
        rig.phones.iter_mut().for_each(|it| it.rebindings += 1);
        rig.assert_flowing();
    }
}

#[test]
fn a_pool_is_not_called_served_while_its_machine_is_lost() {
    let mut rig = fleet(3, &[&[A], &[B]]);
    let all_say = |rig: &Rig, served: [bool; 2]| {
        (rig.balancers.iter()).all(|node| [A, B].map(|it| node.core.view().can_place(it)) == served)
    };
    rig.cut_between(balancer(0), worker(1));
    rig.run(secs(3));
    assert!(all_say(&rig, [true, true]));
    rig.cut_off([worker(1)]);
    rig.until(secs(2), "unserved", |rig| all_say(rig, [true, false]));
    rig.run(secs(30));
    assert!(all_say(&rig, [true, false]));
    rig.heal();
    rig.until(secs(2), "served", |rig| all_say(rig, [true, true]));
}

#[test]
fn a_pool_with_no_backend_borrows_none_and_harms_no_other() {
    let mut rig = fleet(3, &[&[A], &[B]]);
    assert_eq!(owners(&mut rig, B, 4), [1]);
    rig.workers[1].life = Life::Killed;
    rig.until(secs(2), "its phones are reset", |rig| {
        crate::resets::all_reset(rig, &[0, 1, 2, 3])
    });
    assert!(!answers(&mut rig, B));
    assert_eq!(rig.states(), [State::Ready; 3]);
    let warnings = rig.events.iter().filter(|it| it.1 == Event::Unserved(B));
    assert_eq!(warnings.count(), 1);
    let view = rig.balancers[0].core.view();
    assert_eq!([A, B].map(|it| view.can_place(it)), [true, false]);
    assert_eq!(owners(&mut rig, A, 4), [0]);

    let remembered =
        |rig: &mut Rig| match rig.ask(&secrets(), balancer(0), Request::Nodes { after: None }) {
            Some(Response::Nodes { pools, .. }) => pools,
            other => panic!("{other:?}"),
        };
    assert_eq!(remembered(&mut rig), [A, B]);
    rig.phones.clear();
    rig.run(secs(600));
    assert_eq!(remembered(&mut rig), [A]);
    start(&mut rig, 1, &[B]);
    assert!(answers(&mut rig, B));
}

#[test]
fn a_worse_backend_of_its_own_pool_comes_before_a_ready_one_of_another() {
    let mut rig = fleet(2, &[&[A], &[B], &[B]]);
    rig.workers[1].core.set_impaired(rig.now, true);
    rig.run(secs(1));
    assert_eq!(owners(&mut rig, B, 10), [2]);
    assert_eq!(
        rig.balancers[0].core.nodes(rig.now)[3].report.state,
        State::Impaired
    );
    rig.workers[2].life = Life::Killed;
    rig.workers[1].core.set_emptying(rig.now, true);
    rig.run(secs(2));
    assert_eq!(owners(&mut rig, B, 10), [1]);
    assert!(!rig.workers[1].core.has_stand_in(rig.now));
    rig.run(secs(5));
    assert!(rig.phones.iter().all(|it| it.asked_to_move.is_none()));
}

#[test]
fn sessions_even_out_within_a_pool_and_a_busy_pool_sends_none_away() {
    let mut rig = fleet(2, &[&[A], &[A], &[B], &[B]]);
    weigh(&mut rig, &[100, 0, 100, 100]);
    assert_eq!(owners(&mut rig, A, 60), [0]);
    weigh(&mut rig, &[100; 4]);
    live(&mut rig, 200, 1);
    let loads = loads(&rig);
    assert!(loads[1] >= 24 && loads[2] + loads[3] == 0, "{loads:?}");
    assert_eq!(live(&mut rig, 100, 1), 0);
}

#[test]
fn a_balancer_that_has_never_heard_a_pool_passes_its_sessions_to_one_that_does() {
    // More addresses than one message holds, and B's is the last of them.
    let others = |backend: u16| (0..8).map(move |it| (A.ip(), 1 + 8 * backend + it).into());
    let others = Vec::from_iter((0..5).map(|it| Vec::from_iter(others(it))));
    let mut backends: Vec<&[SocketAddr]> = vec![&[A], &[B]];
    backends.extend(others.iter().map(Vec::as_slice));
    let mut rig = fleet(3, &backends);
    rig.cut_between(balancer(2), worker(1));
    rig.start_balancer(2, Disk::Empty);
    rig.only_balancer = Some(2);
    rig.run(secs(2));
    assert_eq!(owners(&mut rig, B, 10), [1]);
    assert_eq!(owners(&mut rig, A, 10), [0]);
}

#[test]
fn a_bridge_gives_sessions_to_the_pool_that_it_stands_for() {
    let mut rig = fleet(2, &[&[A], &[B]]);
    for public in [Some(A), Some(B), None] {
        rig.start_bridge();
        let core = &mut rig.bridges.last_mut().unwrap().core;
        public.inspect(|it| core.stand_for(*it, [bridge(0).port()]));
    }
    rig.run(secs(1));
    rig.dial(12);
    (0..12).for_each(|it| rig.put_on_bridge(it, it % 3));
    rig.run(secs(3));
    for (index, phone) in rig.phones.iter().enumerate() {
        assert_eq!(phone.owner, [Some(0), Some(1), None][index % 3]);
    }
}

/// A balancer of cf46680e reads a backend's heartbeat only up to its pools, and neither sends nor reads offers by pool.
fn make_old(rig: &mut Rig, old: Vec<SocketAddr>) {
    type Head = (u8, Option<SocketAddr>, [u64; 5], usize);
    // One IPv4 address and its list, in a heartbeat of one worker.
    const POOLS_LEN: usize = 11;
    let keys = *rig.balancers[0].core.view().tunnel_keys();
    rig.alter = Box::new(move |sent: &mut Datagram| {
        let (header, message) = Header::open(&keys, &sent.bytes).unwrap();
        let kind = postcard::from_bytes::<Head>(message).map(|it| it.3);
        let kept = match (header.kind, kind) {
            (Kind::Control, Ok(1)) if old.contains(&sent.to) => message.len() - POOLS_LEN,
            (Kind::Control, Ok(8 | 9)) if old.contains(&sent.to) || old.contains(&sent.from) => 0,
            _ => return,
        };
        sent.bytes = [
            &header.seal(&keys.current, &message[..kept]),
            &message[..kept],
        ]
        .concat();
    });
    (0..rig.balancers.len()).for_each(|it| rig.start_balancer(it, Disk::Kept));
    rig.only_balancer = Some(0);
    rig.run(secs(2));
    assert_eq!(rig.balancers[0].core.view().pools().count(), 0);
}

#[test]
fn a_balancer_of_the_last_release_passes_new_sessions_to_one_that_knows_of_pools() {
    let mut rig = fleet(3, &[&[A], &[B]]);
    make_old(&mut rig, vec![balancer(0), balancer(1)]);
    assert_eq!(owners(&mut rig, A, 20), [0]);
    assert_eq!(owners(&mut rig, B, 20), [1]);
}

#[test]
fn a_backend_starts_no_session_at_an_address_that_it_does_not_serve() {
    let mut rig = fleet(2, &[&[A], &[B]]);
    make_old(&mut rig, vec![balancer(0), balancer(1)]);
    rig.public_of = Box::new(|_| B);
    rig.dial(20);
    rig.run(secs(3));
    assert!(rig.workers[0].core.stats().foreign > 0 && loads(&rig)[1] > 0);
    assert_eq!(loads(&rig)[0], 0);
}

fn start_bridge_of(rig: &mut Rig, public: SocketAddr) {
    rig.start_bridge();
    let core = &mut rig.bridges[0].core;
    core.stand_for(public, [bridge(0).port()]);
    core.insist_on_pool();
    rig.run(secs(1));
}

#[test]
fn a_bridge_knows_other_pools_addresses_even_when_their_backends_have_gone() {
    let [also_a, unnamed] = ["2001:db8::a", "10.1.2.3"].map(|it| it.parse().unwrap());
    let mut rig = fleet(2, &[&[A, SocketAddr::new(also_a, A.port())], &[B]]);
    start_bridge_of(&mut rig, A);
    let foreign = |rig: &Rig| {
        [A.ip(), also_a, unnamed, B.ip()].map(|it| rig.bridges[0].core.view().is_another_pools(it))
    };
    assert_eq!(foreign(&rig), [false, false, false, true]);
    rig.workers[1].life = Life::Killed;
    rig.run(secs(1300));
    assert_eq!(rig.balancers[0].core.view().pools().count(), 2);
    assert_eq!(foreign(&rig), [false, false, false, true]);
    let both = Serves::new([A, B]).unwrap();
    rig.workers[0].core.set_serves(rig.now, &both);
    rig.run(secs(1));
    assert!(!foreign(&rig)[3]);
}

#[test]
fn no_balancer_of_the_last_release_places_a_session_of_a_pools_bridge() {
    for old in [vec![balancer(0)], vec![balancer(0), balancer(1)]] {
        let mut rig = fleet(2, &[&[A], &[B]]);
        make_old(&mut rig, old.clone());
        start_bridge_of(&mut rig, B);
        assert_eq!(rig.bridges[0].core.state() == State::Ready, old.len() == 1);
        rig.workers[1].life = Life::Killed;
        rig.run(secs(20));
        rig.dial(20);
        (0..20).for_each(|it| rig.put_on_bridge(it, 0));
        rig.run(secs(3));
        assert!(rig.phones.iter().all(|it| it.owner.is_none()));
    }
}

#[test]
fn a_bridge_stays_ready_when_its_fleet_gives_up_pools() {
    let mut rig = fleet(2, &[&[A]]);
    rig.start_bridge();
    rig.bridges[0].core.stand_for(A, [bridge(0).port()]);
    rig.run(secs(1));
    rig.workers[0].core.set_serves(rig.now, &Serves::default());
    for _ in 0..130 {
        rig.run(secs(10));
        assert_eq!(rig.bridges[0].core.state(), State::Ready);
    }
}
