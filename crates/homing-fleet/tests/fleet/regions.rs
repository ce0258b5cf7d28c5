//! One fleet in two regions, with a round trip of 80 ms between them.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use homing_fleet::{Region, Shed};
use homing_quic::Load;

use crate::resets::all_reset;
use crate::rig::*;
use crate::shares::{live, loads, weigh};

const ONE_WAY: Duration = ms(40);

/// Nodes with even numbers are in the east, and those with odd ones in the west.
fn region_of(node: SocketAddr) -> Option<Region> {
    let IpAddr::V4(ip) = node.ip() else {
        return None;
    };
    Some(Region::named(["east", "west"][ip.to_bits() as usize % 2]))
}

/// Every phone comes to the east.
fn two_regions(balancers: usize) -> Rig {
    let mut rig = Rig::new(balancers, 4);
    rig.region_of = region_of;
    rig.distance = Box::new(|it| ONE_WAY * u32::from(region_of(it.from) != region_of(it.to)));
    (0..balancers).for_each(|it| rig.start_balancer(it, Disk::Kept));
    (0..4).for_each(|it| rig.start_worker(it, Disk::Kept));
    rig.run(secs(3));
    rig.events.clear();
    rig.only_balancer = Some(0);
    rig
}

/// The east's sessions now come by the west's address.
fn from_afar() -> Rig {
    let mut rig = two_regions(5);
    rig.connect(24);
    rig.only_balancer = Some(1);
    rig.assert_flowing();
    rig
}

#[test]
fn a_region_keeps_its_sessions_and_evens_them_out_within_itself() {
    let mut rig = two_regions(3);
    weigh(&mut rig, &[100, 100, 0, 100]);
    rig.connect(60);
    assert_eq!(loads(&rig), [60, 0, 0, 0]);
    weigh(&mut rig, &[100; 4]);
    live(&mut rig, 200, 1);
    let loads = loads(&rig);
    assert!(loads[2] >= 24 && loads[1] + loads[3] == 0, "{loads:?}");
    assert_eq!(live(&mut rig, 100, 1), 0);
}

#[test]
fn a_region_with_no_ready_worker_uses_the_others() {
    let mut rig = two_regions(3);
    weigh(&mut rig, &[0, 100, 0, 100]);
    assert!(rig.workers[0].core.has_stand_in(rig.now));
    rig.connect(20);
    assert_eq!(loads(&rig)[1] + loads(&rig)[3], 20);
}

#[test]
fn only_a_regions_own_balancers_make_its_workers_busy() {
    let mut rig = two_regions(2);
    rig.connect(24);
    rig.balancers[1].core.set_shedding(Shed::Small);
    rig.run(secs(1));
    for _ in 0..100 {
        rig.run(ms(100));
        let listener = rig.workers[0].core.listener();
        assert_eq!(
            (listener.load(), listener.stats().overload.queue_delay),
            (Load::Normal, Duration::ZERO)
        );
    }
    rig.balancers[0].core.set_shedding(Shed::Small);
    rig.until(secs(3), "it holds work back", |rig| {
        rig.workers[0].core.listener().load() > Load::Normal
    });
}

#[test]
fn a_bridge_uses_its_regions_balancers_while_they_answer() {
    // Even the nearer of two regions is another.
    for distance in [Duration::ZERO, ONE_WAY] {
        let mut rig = two_regions(4);
        rig.distance =
            Box::new(move |it| distance * u32::from(region_of(it.from) != region_of(it.to)));
        rig.start_bridge();
        rig.run(secs(1));
        rig.dial(20);
        (0..20).for_each(|it| rig.put_on_bridge(it, 0));
        rig.assert_flowing();
        assert_eq!(loads(&rig)[0] + loads(&rig)[2], 20);
        [0, 2]
            .into_iter()
            .for_each(|it| rig.balancers[it].life = Life::Vanished);
        rig.run(ms(500));
        rig.assert_flowing();
    }
}

#[test]
fn distance_and_some_loss_draw_no_doubt_and_no_verdict() {
    let mut rig = from_afar();
    let rng = std::cell::RefCell::new(fastrand::Rng::with_seed(1));
    rig.lose = Box::new(move |_| rng.borrow_mut().u8(..100) == 0);
    rig.run(secs(60));
    assert_eq!((rig.doubts, rig.deaths().len()), (0, 0));
    assert_eq!(rig.states(), [homing_fleet::State::Ready; 5]);
    rig.assert_flowing();
}

#[test]
fn a_far_owner_survives_a_pause_and_is_reported_in_time_when_it_dies() {
    for (life, limit) in [(Life::Killed, RTT + secs(1)), (Life::Vanished, secs(15))] {
        let mut rig = from_afar();
        rig.workers[0].life = Life::Paused;
        rig.run(secs(8));
        rig.workers[0].life = Life::Running;
        rig.assert_flowing();
        let phones = rig.phones_of(0);
        phones
            .iter()
            .for_each(|&it| rig.phones[it].every = Some(ms(5)));
        rig.run(secs(2));
        rig.workers[0].life = life;
        rig.until(limit, "its phones are reset", |rig| all_reset(rig, &phones));
        rig.assert_flowing_except(&[0]);
    }
}

#[test]
fn a_far_owner_is_reached_through_a_relay_and_across_a_rotation() {
    let mut rig = from_afar();
    rig.cut_between(balancer(1), worker(0));
    rig.run(secs(20));
    rig.assert_flowing();
    rig.rotate(1);
    rig.assert_flowing();
    assert!(rig.deaths().is_empty());
}

#[test]
fn each_region_serves_its_own_phones_while_the_link_is_down() {
    let mut rig = two_regions(5);
    rig.connect(12);
    rig.only_balancer = Some(1);
    rig.connect(12);
    rig.lose = Box::new(|it| region_of(it.from) != region_of(it.to));
    for (balancer, lost) in [(0, [1, 3]), (1, [0, 2])] {
        rig.only_balancer = Some(balancer);
        for phone in &mut rig.phones {
            phone.dark = lost.contains(&phone.owner.unwrap());
        }
        rig.run(secs(13));
        rig.assert_flowing_except(&lost);
    }
}
