//! A node of cf46680e is one of the fleet, and an older one is not. Their heartbeats end sooner than today's.

use std::net::SocketAddr;

use homing_fleet::admin::{Request, Response};
use homing_fleet::{Role, State};
use homing_route::tunnel::Header;

use crate::rig::{Datagram, Disk, Rig, balancer, secrets, secs, worker};

/// How many of the last bytes each release lacks, of a backend's heartbeat and a balancer's, in a small fleet.
const CF46680E: [usize; 2] = [7, 2];
const A895C637: [usize; 2] = [11, 7];

fn shorten_heartbeats(rig: &mut Rig, nodes: Vec<SocketAddr>, lacks: [usize; 2]) {
    type Head = (u8, Option<SocketAddr>, [u64; 5], usize);
    let keys = *rig.balancers[0].core.view().tunnel_keys();
    rig.alter = Box::new(move |sent: &mut Datagram| {
        if !sent.is_control() || !nodes.contains(&sent.from) {
            return;
        }
        let (header, message) = Header::open(&keys, &sent.bytes).unwrap();
        if let Ok((2, _, _, kind @ (1 | 2))) = postcard::from_bytes::<Head>(message) {
            let shorter = &message[..message.len() - lacks[kind - 1]];
            sent.bytes = [&header.seal(&keys.current, shorter), shorter].concat();
        }
    });
}

/// Balancer 2 and worker 1 join with that release's heartbeats.
fn mixed(lacks: [usize; 2]) -> Rig {
    let mut rig = Rig::new(2, 1);
    shorten_heartbeats(&mut rig, vec![balancer(2), worker(1)], lacks);
    rig.start_balancer(2, Disk::Empty);
    rig.start_worker(1, Disk::Empty);
    rig.only_balancer = Some(0);
    rig.run(secs(2));
    rig
}

fn outdated(rig: &mut Rig) -> Vec<SocketAddr> {
    match rig.ask(&secrets(), balancer(0), Request::Nodes { after: None }) {
        Some(Response::Nodes { mut outdated, .. }) => {
            outdated.sort();
            outdated
        }
        other => panic!("{other:?}"),
    }
}

fn balancers_heard(rig: &Rig) -> u16 {
    match rig.balancers[0].core.report().role {
        Role::Balancer { balancers, .. } => balancers,
        other => panic!("{other:?}"),
    }
}

#[test]
fn nodes_of_the_last_release_are_members() {
    let mut rig = mixed(CF46680E);
    rig.connect(20);
    assert!(rig.phones.iter().any(|it| it.owner == Some(1)));
    assert_eq!((balancers_heard(&rig), outdated(&mut rig)), (3, vec![]));
}

#[test]
fn older_nodes_get_no_session_and_no_vote_and_are_named_until_they_are_upgraded() {
    let mut rig = mixed(A895C637);
    rig.connect(20);
    assert!(rig.phones.iter().all(|it| it.owner == Some(0)));
    assert_eq!(rig.workers[1].core.state(), State::Starting);
    assert_eq!(balancers_heard(&rig), 2);
    for _ in 0..8 {
        assert_eq!(outdated(&mut rig), [balancer(2), worker(1)]);
        rig.run(secs(1));
    }

    rig.tape = Some(Vec::new());
    rig.run(secs(1));
    let recording = rig.tape.take().unwrap();
    rig.alter = Box::new(|_| {});
    rig.start_balancer(2, Disk::Kept);
    rig.start_worker(1, Disk::Kept);
    rig.run(secs(4));
    for sent in recording.into_iter().filter(Datagram::is_control) {
        rig.send(sent.from, sent.to, sent.bytes);
    }
    rig.connect(20);
    assert!(rig.phones.iter().any(|it| it.owner == Some(1)));
    assert_eq!((balancers_heard(&rig), outdated(&mut rig)), (3, vec![]));
}
