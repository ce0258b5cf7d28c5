//! Weights, zones, and load that evens out.

use std::time::Duration;

use homing_fleet::{WorkerConfig, Zone};

use crate::rig::*;

pub fn loads(rig: &Rig) -> Vec<u32> {
    Vec::from_iter(rig.workers.iter().map(|it| it.core.report().sessions))
}

/// Each phone keeps one stream open, and dials again when it is asked to. Gives how many did.
pub fn live(rig: &mut Rig, seconds: u64, lasting_streams: u8) -> usize {
    let before = rig.phones.len();
    for _ in 0..seconds {
        for worker in &mut rig.workers {
            let listener = worker.core.listener_mut();
            for id in Vec::from_iter(listener.sessions().map(|it| it.0)) {
                (listener.session_mut(id).unwrap()).allow_moving(lasting_streams);
            }
        }
        let mut moved = 0;
        for phone in &mut rig.phones {
            phone.every = phone.every.filter(|_| phone.echoed == 0);
            if phone.asked_to_move.take().is_some() {
                phone.session.close(rig.now, 0, "moved");
                moved += 1;
            }
        }
        rig.dial(moved);
        rig.run(Duration::from_secs(1));
    }
    rig.phones.len() - before
}

#[track_caller]
fn assert_near(rig: &Rig, shares: &[u32]) {
    let loads = loads(rig);
    let is_near = |(load, share): (&u32, &u32)| load.abs_diff(*share) <= share / 5;
    assert!(loads.iter().zip(shares).all(is_near), "{loads:?}");
}

pub fn weigh(rig: &mut Rig, weights: &[u16]) {
    for (worker, weight) in rig.workers.iter_mut().zip(weights) {
        worker.core.set_weight(rig.now, *weight);
    }
    rig.run(secs(1));
}

#[test]
fn a_fleet_that_doubles_evens_out_and_then_rests() {
    let mut rig = Rig::busy(2, 3, 300);
    (3..6).for_each(|it| rig.start_worker(it, Disk::Empty));
    assert_eq!(live(&mut rig, 55, 1), 0);
    let moves = live(&mut rig, 245, 1);
    assert_near(&rig, &[50; 6]);
    assert!(moves < 330, "{moves}");
    assert_eq!(live(&mut rig, 100, 1), 0);
}

#[test]
fn weights_give_unequal_shares_a_canary_and_a_cordon() {
    let mut rig = Rig::new(1, 3);
    weigh(&mut rig, &[100, 280, 20]);
    for _ in 0..10 {
        rig.connect(40);
        rig.run(secs(1));
    }
    live(&mut rig, 150, 1);
    assert_near(&rig, &[100, 280, 20]);
    weigh(&mut rig, &[100, 100, 0]);
    live(&mut rig, 250, 1);
    assert_near(&rig, &[200, 200, 0]);
}

#[test]
fn a_backend_spreads_few_sessions_and_packs_many_under_the_same_weight() {
    let mut rig = Rig::new(1, 1);
    rig.workers[0].life = Life::Killed;
    rig.run(secs(1));
    rig.start_packed_siblings(4, 800);
    rig.run(secs(2));
    let mut add = |seconds| {
        for _ in 0..seconds {
            rig.connect(200);
            rig.phones.iter_mut().for_each(|it| it.every = None);
            rig.run(secs(1));
        }
        let weights = rig.workers.iter().map(|it| it.core.report().weight);
        (Vec::from_iter(weights), loads(&rig))
    };
    assert_eq!(add(4).0, [100; 4]);
    let (weights, before) = add(1);
    assert_eq!(weights, [200, 200, 0, 0]);
    assert_eq!(add(2).1[2..], before[2..]);
    assert_eq!(add(2).0, [133, 133, 133, 0]);
}

/// If it went by what it holds, packing would send most of that away, and so undo itself.
#[test]
fn a_backend_packs_by_its_share_before_it_holds_any_session() {
    let mut rig = Rig::new(1, 5);
    (0..4).for_each(|it| rig.workers[it].life = Life::Killed);
    rig.workers[4].core.set_weight(rig.now, 20);
    for _ in 0..6 {
        rig.run(secs(1));
        rig.connect(200);
        rig.phones.iter_mut().for_each(|it| it.every = None);
    }
    rig.start_packed_siblings(4, 800);
    rig.run(secs(3));
    let weights = Vec::from_iter(rig.workers.iter().map(|it| it.core.report().weight));
    assert_eq!(loads(&rig), [0, 0, 0, 0, 1200]);
    assert_eq!(weights, [200, 200, 0, 0, 20]);
}

#[test]
fn a_fleet_that_is_all_cordoned_keeps_its_phones_and_takes_more() {
    let mut rig = Rig::busy(1, 2, 20);
    weigh(&mut rig, &[0, 0]);
    rig.connect(20);
    assert_eq!(live(&mut rig, 90, 1), 0);
}

#[test]
fn only_idle_sessions_of_our_client_are_asked_and_only_if_the_application_allows() {
    let mut rig = Rig::busy(1, 2, 20);
    std::sync::Arc::make_mut(&mut rig.tls.client.transport).extensions = false;
    rig.connect(20);
    weigh(&mut rig, &[0, 100]);
    rig.run(secs(90));
    assert_eq!(live(&mut rig, 30, 0), 0);
    let (ours, stock): (Vec<_>, Vec<_>) = rig.phones_of(0).into_iter().partition(|it| *it < 20);
    assert_eq!(live(&mut rig, 60, 1), ours.len());
    assert_eq!(loads(&rig)[0] as usize, stock.len());
}

#[test]
fn a_balancer_prefers_its_zone_while_that_has_room() {
    let mut rig = Rig::new(2, 4);
    for index in 0..4 {
        let config = WorkerConfig {
            zone: Some(Zone::named(&(index / 2).to_string())),
            ..WorkerConfig::new(worker(index), range(), vec![balancer(0)])
        };
        rig.start_worker_with(index, Disk::Kept, config);
    }
    rig.run(secs(2));
    let in_first_zone = |rig: &Rig, balancer: usize| {
        let view = rig.balancers[balancer].core.view();
        let placed = (0..100u64).map(|id| view.place(None, &id.to_be_bytes()).unwrap());
        placed
            .filter(|it| [worker(0), worker(1)].contains(it))
            .count()
    };
    assert_eq!([0, 1].map(|it| in_first_zone(&rig, it)), [100, 0]);
    weigh(&mut rig, &[100, 100, 0, 0]);
    assert_eq!([0, 1].map(|it| in_first_zone(&rig, it)), [100, 100]);
    rig.connect(40);
    weigh(&mut rig, &[100; 4]);
    assert!(in_first_zone(&rig, 0) < 60 && in_first_zone(&rig, 1) == 0);
}
