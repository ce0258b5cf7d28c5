//! A flood at one ID, against the balancers' guard alone.

use std::net::SocketAddr;

use homing_fleet::{Action, Forwarder, Time};
use homing_route::tunnel::HEADER_LEN;
use homing_route::{Attempt, Id, Owner};

use crate::rig::{PUBLIC, Rig, worker};

const THREADS: usize = 16;

/// Sixteen packet threads behind a router, in steps of 1 ms.
struct Front {
    forwarders: Vec<Forwarder>,
    rng: fastrand::Rng,
    millis: u64,
}

impl Front {
    fn new() -> Self {
        let mut rig = Rig::new(2, 1);
        let view = rig.balancers.first().unwrap().core.view().clone();
        let forwarders = (0..THREADS)
            .map(|_| Forwarder::new(view.clone(), rig.seed()))
            .collect();
        Self {
            forwarders,
            rng: rig.rng,
            millis: 0,
        }
    }

    fn packet(&mut self, session: u32) -> Vec<u8> {
        let SocketAddr::V4(worker) = worker(0) else {
            unreachable!()
        };
        let attempt = Attempt {
            second_secret: false,
            ahead: false,
        };
        let key = self.forwarders[0].view().id_keys().key(0, attempt).unwrap();
        let id = key.encode(&Id {
            owner: Owner {
                worker,
                incarnation: 1,
            },
            counter: session,
        });
        [
            &[0; HEADER_LEN][..],
            &[0x40],
            &id,
            &[0; 8],
            &self.rng.u128(..).to_le_bytes(),
        ]
        .concat()
    }

    fn passes(&mut self, source: u32, packet: &mut [u8]) -> bool {
        let from = SocketAddr::from((source.to_be_bytes(), 9));
        let forwarder = &mut self.forwarders[source as usize % THREADS];
        let action = forwarder.phone_packet(
            Time::from_micros(self.millis * 1000),
            from,
            PUBLIC,
            0,
            packet,
        );
        matches!(action, Action::ToFleet { .. })
    }
}

#[test]
fn half_a_million_replays_a_second_barely_reach_the_worker_and_cost_no_true_packet() {
    // The victim is idle or uploading, and moves every 500 ms.
    for (addresses, gap_millis, most_a_second) in [
        (1_000_000, 500, 1_500),
        (1_000, 500, 1_500),
        (1, 500, 500),
        (1_000_000, 2, 15_000),
        (1_000, 2, 25_000),
    ] {
        let mut front = Front::new();
        let (mut seen, mut passed) = (Vec::new(), 0);
        for millis in 0..4000 {
            front.millis = millis;
            if millis % gap_millis == 0 {
                let mut packet = front.packet(0);
                let phone = 0x6440_0000 + millis as u32 / 500;
                let true_packet_passed = front.passes(phone, &mut packet);
                // An uploader's first packet from a new address is a stranger's like any other.
                assert!(
                    true_packet_passed || gap_millis == 2 && millis % 500 == 0,
                    "{addresses} addresses, at {millis} ms"
                );
                seen.push(packet);
            }
            let mut bystander = front.packet(1 + millis as u32);
            assert!(front.passes(0x6441_0000 + millis as u32, &mut bystander));
            for _ in 0..if millis >= 2000 { 500 } else { 0 } {
                let (source, which) = (front.rng.u32(..addresses), front.rng.usize(..seen.len()));
                passed += u32::from(front.passes(0xc612_0000 + source, &mut seen[which]));
            }
        }
        println!(
            "{addresses} addresses, a packet each {gap_millis} ms: {} a second pass",
            passed / 2
        );
        assert!(
            passed / 2 <= most_a_second,
            "{passed} in 2 s from {addresses} addresses"
        );
    }
}

#[test]
fn a_phone_whose_every_packet_is_raced_gets_through_on_each_new_address() {
    for gap_millis in [1, 20] {
        let mut front = Front::new();
        let mut on_the_way = std::collections::VecDeque::new();
        let mut lost = 0;
        for millis in (0..4000).step_by(gap_millis) {
            front.millis = millis;
            let mut packet = front.packet(0);
            for _ in 0..8 {
                let source = 0xc612_0000 + front.rng.u32(..1000);
                front.passes(source, &mut packet);
            }
            on_the_way.push_back((millis + 350, packet));
            if let Some((arrives, mut packet)) =
                on_the_way.pop_front_if(|(arrives, _)| *arrives <= millis)
            {
                lost += u32::from(!front.passes(0x6440_0000 + arrives as u32 / 500, &mut packet));
            }
        }
        // At most the first packet from each of its eight new addresses, and only at 1,000 a second.
        assert!(lost <= if gap_millis == 1 { 8 } else { 0 }, "{lost} lost");
    }
}

#[test]
fn a_fast_upload_with_a_networks_duplicates_is_never_limited() {
    let mut front = Front::new();
    for millis in 0..2000 {
        front.millis = millis;
        for _ in 0..100 {
            let mut packet = front.packet(0);
            let phone = 0x6440_0000 + (millis as u32 + front.rng.u32(..3)) / 500 * THREADS as u32;
            assert!(front.passes(phone, &mut packet), "at {millis} ms");
            if front.rng.u32(..100) < 5 {
                front.passes(phone, &mut packet);
            }
        }
    }
}

/// A balancer cannot tell these from the phone's packets, except by where they come from.
#[test]
fn made_up_packets_from_forged_addresses_cost_a_quiet_phone_nothing_at_its_address() {
    const PHONE: u32 = 0x6440_0000;
    // Of a thousand addresses, each is used often enough to earn every degree of familiarity.
    for (addresses, most_a_second) in [(1_000_000, 15_000), (1_000, 100_000)] {
        let mut front = Front::new();
        let mut passed = 0;
        for millis in 0..3000 {
            front.millis = millis;
            if millis % 450 == 0 {
                let mut packet = front.packet(0);
                assert!(
                    front.passes(PHONE, &mut packet),
                    "{addresses} addresses, at {millis} ms"
                );
            }
            let mut bystander = front.packet(1 + millis as u32);
            assert!(front.passes(0x6441_0000 + millis as u32, &mut bystander));
            for _ in 0..if millis >= 1000 { 150 } else { 0 } {
                let (source, mut packet) = (front.rng.u32(..addresses), front.packet(0));
                passed += u32::from(front.passes(0xc612_0000 + source, &mut packet));
            }
        }
        println!(
            "{addresses} addresses: {} made-up packets a second pass",
            passed / 2
        );
        assert!(passed / 2 <= most_a_second, "{passed} in 2 s");
    }
}

#[test]
fn copies_do_not_use_up_the_allowance_of_a_phone_that_a_nat_has_rebound() {
    let mut front = Front::new();
    let mut young = std::collections::VecDeque::new();
    for millis in 0..3000 {
        front.millis = millis;
        if millis % 5 == 0 {
            let (mut packet, phone) = (front.packet(0), 0x6440_0000 + millis as u32);
            assert!(front.passes(phone, &mut packet), "at {millis} ms");
            young.push_front(packet);
            young.truncate(100);
        }
        for _ in 0..100 {
            let (source, which) = (front.rng.u32(..1_000_000), front.rng.usize(..young.len()));
            front.passes(0xc612_0000 + source, &mut young[which]);
        }
    }
}

/// How many of a rebound phone's 20 packets pass, beside so many made-up ones a millisecond.
fn passed_after_a_rebinding(flood: u32) -> usize {
    let (mut front, mut passed) = (Front::new(), 0);
    for millis in 0..3000 {
        front.millis = millis;
        for _ in 0..if millis >= 500 { flood } else { 0 } {
            let (source, mut packet) = (front.rng.u32(..1_000_000), front.packet(0));
            front.passes(0xc612_0000 + source, &mut packet);
        }
        if millis % 100 == 50 {
            let (is_rebound, mut packet) = (millis >= 1000, front.packet(0));
            let passes = front.passes(0x6440_0000 + u32::from(is_rebound), &mut packet);
            passed += usize::from(is_rebound && passes);
        }
    }
    passed
}

#[test]
#[should_panic = "the phone starves"]
fn made_up_packets_do_not_starve_a_phone_that_a_nat_has_rebound() {
    assert_eq!(passed_after_a_rebinding(0), 20);
    let passed = passed_after_a_rebinding(150);
    assert!(passed >= 15, "the phone starves: {passed} of 20 pass");
}
