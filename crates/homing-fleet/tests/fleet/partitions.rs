//! No balancer resets a worker that is serving through another.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use homing_route::tunnel::Kind;

use crate::rig::{Datagram, Disk, Life, Rig, balancer, ms, secs, worker};

fn touches(sent: &Datagram, node: SocketAddr) -> bool {
    [sent.from, sent.to].contains(&node)
}

fn is_between(sent: &Datagram, one: SocketAddr, other: SocketAddr) -> bool {
    touches(sent, one) && touches(sent, other)
}

fn is_blind_spot(sent: &Datagram) -> bool {
    is_between(sent, balancer(0), worker(0))
}

#[test]
fn a_balancer_that_exchanges_no_heartbeats_still_relays_for_one_that_cannot_reach_a_worker() {
    for refused in [false, true] {
        let mut rig = Rig::busy(2, 4, 24);
        let mute = |sent: &Datagram| sent.is_control() && touches(sent, balancer(1));
        rig.lose = Box::new(move |sent| mute(sent) || is_blind_spot(sent));
        rig.refuse = Box::new(move |sent| refused && is_blind_spot(sent));
        assert!(rig.phones_of(0).iter().any(|phone| phone % 2 == 0));
        rig.run(secs(30));
        rig.assert_flowing();
        assert!(rig.deaths().is_empty());

        rig.workers[0].life = Life::Vanished;
        rig.until(secs(12), "a true death is still found", |rig| {
            rig.deaths().contains(&worker(0))
        });
    }
}

#[test]
fn a_balancer_cut_from_a_worker_and_from_every_other_balancer_resets_nothing() {
    for restarts in [false, true] {
        let mut rig = Rig::busy(3, 6, 36);
        rig.lose = Box::new(|sent| {
            let apart = |other| is_between(sent, balancer(0), balancer(other));
            // Balancer 2 is no seed, so after a restart only workers can name it.
            apart(1) || apart(2) || is_blind_spot(sent) || is_between(sent, balancer(1), worker(0))
        });
        if restarts {
            rig.start_balancer(0, Disk::Empty);
        }
        rig.run(secs(30));
        rig.heal();
        rig.assert_flowing();
        assert!(rig.deaths().is_empty());
    }
}

/// Worker 0 is cut from balancer 0, and no other balancer exchanges heartbeats.
fn behind_mute_balancers(sent: &Datagram) -> bool {
    let with_the_judge = (0..8).any(|index| is_between(sent, balancer(0), worker(index)));
    is_blind_spot(sent) || sent.is_control() && !with_the_judge
}

#[test]
fn a_short_gap_between_two_silences_counts_though_only_mute_balancers_see_it() {
    for (balancers, gap) in [(2, ms(10)), (3, ms(30)), (4, ms(60))] {
        for phase in 0..8 {
            let mut rig = Rig::busy(balancers, 8, 40);
            rig.phones_of(0);
            rig.phones.iter_mut().for_each(|phone| phone.every = None);
            for _ in 0..3 {
                rig.lose = Box::new(|sent| behind_mute_balancers(sent) || touches(sent, worker(0)));
                rig.run(secs(7) + ms(55) * phase);
                rig.lose = Box::new(behind_mute_balancers);
                rig.run(gap);
            }
            assert!(
                rig.deaths().is_empty(),
                "{balancers} balancers, phase {phase}"
            );
        }
    }
}

#[test]
fn a_worker_that_can_send_and_not_receive_is_declared_dead() {
    for balancers in 1..=3 {
        let mut rig = Rig::busy(balancers, 4, 20);
        rig.lose = Box::new(|sent| sent.to == worker(0));
        rig.until(secs(12), "a verdict", |rig| {
            rig.deaths().contains(&worker(0))
        });
    }
}

#[test]
fn signs_of_life_that_never_stop_put_off_no_verdict() {
    let mut rig = Rig::busy(2, 3, 12);
    let cuts = [
        (balancer(0), balancer(1)),
        (balancer(1), worker(0)),
        (worker(0), balancer(0)),
    ];
    rig.lose = Box::new(move |sent| cuts.contains(&(sent.from, sent.to)));
    rig.until(secs(13), "a verdict", |rig| {
        rig.deaths().contains(&worker(0))
    });
}

#[test]
fn a_replayed_sign_of_life_puts_off_no_verdict() {
    let mut rig = Rig::busy(2, 8, 40);
    rig.lose = Box::new(behind_mute_balancers);
    rig.run(secs(3));
    rig.tape = Some(Vec::new());
    rig.run(ms(100));
    let mut tape = rig.tape.take().unwrap();
    tape.retain(|sent| sent.from == worker(0) && sent.bytes[1] >> 2 == Kind::Probe as u8);
    assert!(tape.len() >= 10);
    rig.run(ms(200));
    rig.workers[0].life = Life::Vanished;
    for sent in tape.iter().cycle().take(110) {
        rig.send(worker(0), sent.to, sent.bytes.clone());
        rig.run(ms(100));
    }
    assert!(rig.deaths().contains(&worker(0)));
}

#[test]
fn a_firewall_that_refuses_only_what_a_balancer_sends_kills_nobody() {
    for phase in 0..5 {
        let mut rig = Rig::busy(2, 3, 12);
        rig.phones.iter_mut().for_each(|phone| phone.every = None);
        rig.run(ms(500 + 100 * phase));
        rig.refuse = Box::new(|sent| sent.from == balancer(0));
        rig.run(secs(15));
        assert!(rig.deaths().is_empty());
    }
}

#[test]
fn a_probe_vouches_only_for_the_worker_that_it_names_and_only_once() {
    let mut rig = Rig::busy(2, 4, 12);
    rig.lose =
        Box::new(|sent| is_blind_spot(sent) || sent.is_control() && touches(sent, balancer(1)));
    rig.tape = Some(Vec::new());
    rig.run(secs(5));
    rig.workers[0].life = Life::Paused;
    let is_probe = |sent: &&Datagram| sent.bytes[1] >> 2 == Kind::Probe as u8;
    let mut seen = 0;
    for _ in 0..24 {
        rig.run(ms(500));
        // Every probe so far goes again to every node, the unanswered ones included.
        let tape = rig.tape.take().unwrap();
        for sent in tape.iter().filter(is_probe) {
            for to in [balancer(0), balancer(1), worker(1)] {
                rig.send(balancer(1), to, sent.bytes.clone());
            }
            seen += 1;
        }
        rig.settle();
        rig.tape = Some(tape);
    }
    assert!(seen > 0 && rig.deaths().contains(&worker(0)));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Lost,
    Refused,
    HeartbeatsLost,
}

/// Each direction of each link may fail. Worker 0 serves through balancer 1, and worker 1 can pass
/// packets between that one and any other.
#[test]
fn random_faults_on_the_other_links_never_kill_a_serving_worker() {
    for seed in 0..200 {
        let (mut rng, balancers) = (fastrand::Rng::with_seed(seed), 2 + seed as usize % 2);
        let mut rig = Rig::busy(balancers, 2, 6);
        let nodes: Vec<_> = (0..balancers)
            .map(balancer)
            .chain([0, 1].map(worker))
            .collect();
        let mut faults = BTreeMap::new();
        for (&from, &to) in nodes.iter().flat_map(|a| nodes.iter().map(move |b| (a, b))) {
            let link = [from, to];
            let needed = link.contains(&worker(1))
                || link.contains(&worker(0)) && link.contains(&balancer(1));
            let fault = rng.choice([Fault::Lost, Fault::Refused, Fault::HeartbeatsLost]);
            let fault = fault.filter(|fault| !needed || *fault == Fault::HeartbeatsLost);
            faults.extend(fault.filter(|_| rng.u8(..4) > 0).map(|it| (link, it)));
        }
        let (refusals, drawn) = (faults.clone(), format!("{faults:?}"));
        rig.refuse =
            Box::new(move |sent| refusals.get(&[sent.from, sent.to]) == Some(&Fault::Refused));
        rig.lose = Box::new(move |sent| match faults.get(&[sent.from, sent.to]) {
            Some(Fault::HeartbeatsLost) => sent.is_control(),
            fault => fault.is_some(),
        });
        rig.run(secs(20));
        assert!(
            !rig.deaths().contains(&worker(0)),
            "{drawn}: {:?}",
            rig.events
        );
    }
}

#[test]
fn a_rotation_keeps_the_keys_of_a_worker_that_only_probes_reach() {
    for restarts in [false, true] {
        let mut rig = Rig::busy(3, 4, 24);
        rig.lose = Box::new(|sent| {
            let blind = is_blind_spot(sent) || is_between(sent, balancer(2), worker(0));
            blind || sent.is_control() && touches(sent, balancer(1))
        });
        if restarts {
            (0..3)
                .step_by(2)
                .for_each(|index| rig.start_balancer(index, Disk::Empty));
        }
        // Past the hold that a restart of its own brings.
        rig.phones
            .iter_mut()
            .for_each(|phone| phone.every = Some(secs(2)));
        rig.run(secs(if restarts { 205 } else { 15 }));
        for _ in 0..10 {
            let _ = rig.balancers[0].core.rotate(rig.now);
            rig.run(secs(2));
        }
        assert_eq!(rig.balancers[0].core.report().epoch, 6);
        rig.assert_flowing();
    }
}
