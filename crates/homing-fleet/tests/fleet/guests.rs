//! Another QUIC server, behind a sidecar.

use std::net::SocketAddr;
use std::time::Duration;

use homing_fleet::worker::{GuestIds, Leg};
use homing_fleet::{Action, Secrets, Serves, State, Wait};
use homing_route::{Id, IdKey, Owner, ResetKey};

use crate::rig::{Disk, Life, PUBLIC, Rig, ms, secrets, secs, worker};

/// Longer than the balancers keep a lost worker's keys.
const IDLE: Duration = secs(300);

fn phone() -> SocketAddr {
    ([198, 51, 100, 7], 7).into()
}

/// Worker 0 is the sidecar.
fn start_sidecar(rig: &mut Rig, last: Option<&GuestIds>) -> GuestIds {
    rig.start_worker(0, Disk::Empty);
    let in_use = last.iter().flat_map(|it| &it.keys).map(|it| it.id);
    let node = &mut rig.workers[0];
    node.core.host(IDLE, in_use.collect());
    node.handed = Some(Vec::new());
    assert!(node.core.guest_ids().is_none());
    rig.until(secs(5), "it has caught up", |it| ids(it).is_some());
    rig.run(secs(1));
    ids(rig).unwrap()
}

fn ids(rig: &Rig) -> Option<GuestIds> {
    rig.workers[0].core.guest_ids()
}

/// A packet of one of the guest's sessions, and its reset token.
fn mint(ids: &GuestIds) -> (Vec<u8>, [u8; 16]) {
    let (owner, key) = (Owner::guest(ids.worker, 1), ids.keys[0]);
    let id = IdKey::new(key.label.into(), key.id).encode(&Id { owner, counter: 1 });
    let packet = [&[0x40][..], &id, &[0; 40]].concat();
    (packet, ResetKey::new(key.reset).token(&id))
}

fn is_handed_over(rig: &mut Rig, balancer: usize, packet: &[u8]) -> bool {
    rig.arrive(balancer, phone(), packet);
    rig.run(ms(100));
    let handed = rig.workers[0].handed.replace(Vec::new());
    handed.unwrap().iter().any(|it| it == packet)
}

fn has_reset(rig: &Rig, token: [u8; 16]) -> bool {
    rig.strays.iter().any(|it| it.bytes.ends_with(&token))
}

#[test]
fn a_guest_outlives_its_sidecar_until_the_silence_is_over() {
    let mut rig = Rig::new(3, 2);
    let (packet, token) = mint(&start_sidecar(&mut rig, None));
    let while_dead = |rig: &mut Rig, seconds: usize| {
        rig.workers[0].life = Life::Killed;
        (0..10 * seconds).for_each(|turn| _ = is_handed_over(rig, turn % 3, &packet));
    };
    while_dead(&mut rig, 8);
    assert!(rig.deaths().contains(&worker(0)));
    start_sidecar(&mut rig, None);
    assert!((0..3).all(|it| is_handed_over(&mut rig, it, &packet)));
    assert!(!has_reset(&rig, token));
    while_dead(&mut rig, 14);
    assert!(has_reset(&rig, token));
}

#[test]
fn a_key_is_kept_while_its_ids_are_seen_even_across_a_restart() {
    let mut rig = Rig::new(2, 2);
    let (packet, _) = mint(&start_sidecar(&mut rig, None));
    (0..6).for_each(|_| rig.rotate(0));
    let waits = |rig: &mut Rig| match rig.balancers[0].core.rotate(rig.now) {
        Err(Wait::InUse { epoch: 0, node }) => assert_eq!(node, worker(0)),
        other => panic!("{other:?}"),
    };
    for _ in 0..2 {
        assert!(is_handed_over(&mut rig, 1, &packet));
        rig.run(IDLE - secs(5));
        waits(&mut rig);
    }
    let last = ids(&rig).unwrap();
    assert_eq!(Vec::from_iter(last.keys.iter().map(|it| it.label)), [6, 0]);
    start_sidecar(&mut rig, Some(&last));
    rig.run(IDLE - secs(5));
    waits(&mut rig);
    rig.rotate(0);
}

#[test]
fn an_old_secret_is_needed_while_its_ids_are_seen() {
    let mut rig = Rig::new(2, 1);
    let first = start_sidecar(&mut rig, None);
    let both = secrets().with_new([8; 32]).unwrap();
    let promoted = both.using_new().unwrap();
    for file in [&both, &promoted].map(Secrets::clone) {
        rig.workers[0].core.set_secrets(rig.now, file.clone());
        (rig.balancers.iter_mut()).for_each(|it| it.core.set_secrets(rig.now, file.clone()));
        rig.run(IDLE - secs(5));
        assert!(is_handed_over(&mut rig, 0, &mint(&first).0));
    }
    let second = ids(&rig).unwrap();
    assert!(second.keys[0].reset != first.keys[0].reset && second.keys[1] == first.keys[0]);
    // Only a new epoch frees the old key. A sidecar that names no address does not ask for one.
    rig.balancers[0].core.rotate(rig.now).unwrap();
    for needs_old in [true, false] {
        rig.run(IDLE - secs(5));
        assert!(is_handed_over(&mut rig, 0, &mint(&second).0));
        let needs = rig.balancers[1].core.status(rig.now).report.secrets;
        assert_eq!(needs.needs_old, needs_old);
    }
}

#[test]
fn replies_go_by_the_phones_balancer_while_that_lives() {
    let mut rig = Rig::new(3, 1);
    let (packet, _) = mint(&start_sidecar(&mut rig, None));
    let (client, public) = (phone(), PUBLIC);
    let leg = Leg {
        client,
        public,
        ecn: 2,
    };
    let reply = |rig: &mut Rig| rig.workers[0].core.reply_for_guest(leg).unwrap();
    for index in [1, 0, 2] {
        assert!(is_handed_over(&mut rig, index, &packet));
        let reply = reply(&mut rig);
        assert_eq!(reply.balancer, crate::rig::balancer(index));
        let mut sealed = [&reply.seal(b"answer")[..], b"answer"].concat();
        let action = (rig.balancers[index].forwarder).fleet_packet(rig.now, worker(0), &mut sealed);
        assert_eq!(
            action,
            Action::ToPhone {
                client,
                public,
                ecn: 2,
                len: 6
            }
        );
    }
    rig.balancers[2].life = Life::Vanished;
    rig.run(ms(500));
    assert_ne!(reply(&mut rig).balancer, crate::rig::balancer(2));
}

#[test]
fn a_drain_lasts_while_phones_send() {
    let mut rig = Rig::new(2, 2);
    let (packet, token) = mint(&start_sidecar(&mut rig, None));
    assert!(is_handed_over(&mut rig, 0, &packet));
    rig.workers[0].core.drain(rig.now, secs(600));
    for _ in 0..5 {
        rig.run(secs(15));
        assert!(is_handed_over(&mut rig, 0, &packet));
    }
    let is_over = |it: &Rig| it.workers[0].core.state() == State::Stopped;
    assert!(rig.until(secs(25), "it has drained", is_over) > secs(15));
    assert!(!has_reset(&rig, token));
}

#[test]
fn a_new_secret_ends_the_epoch_once_when_every_node_uses_it() {
    let mut rig = Rig::new(2, 2);
    let first = start_sidecar(&mut rig, None);
    let serves = Serves::new([PUBLIC]).unwrap();
    rig.workers[0].core.set_serves(rig.now, &serves);
    let both = secrets().with_new([8; 32]).unwrap();
    let promoted = both.using_new().unwrap();
    rig.workers[1].core.set_secrets(rig.now, both.clone());
    for file in [both, promoted.clone()] {
        rig.workers[0].core.set_secrets(rig.now, file.clone());
        (rig.balancers.iter_mut()).for_each(|it| it.core.set_secrets(rig.now, file.clone()));
        rig.run(secs(1));
    }
    rig.run(IDLE + secs(5));
    let waiting = ids(&rig).unwrap();
    assert_eq!(waiting.keys[0].label, first.keys[0].label);
    assert!(rig.workers[0].core.report().secrets.needs_old);

    let epoch = rig.workers[0].core.report().epoch;
    rig.workers[1].core.set_secrets(rig.now, promoted);
    rig.run(IDLE + secs(5));
    let report = rig.workers[0].core.report();
    assert_eq!((report.epoch, report.secrets.needs_old), (epoch + 1, false));
}
