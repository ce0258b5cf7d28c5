//! A balancer says at once that it cannot reach an owner, in a way that ends nothing.

use homing_fleet::{Action, Shed};
use homing_quic::{IdIssuer, doubt_token};

use crate::rig::{Life, Rig, balancer, ms, secs, worker};

/// An address that no phone has, so that what it is sent is kept in `strays`.
const ELSEWHERE: ([u8; 4], u16) = ([203, 0, 113, 9], 9);

fn is_doubted(rig: &mut Rig, phone: usize) -> bool {
    let (from, packet) = (
        rig.phones[phone].address(0),
        rig.phones[phone].last_sent.clone(),
    );
    matches!(rig.arrive(0, from, &packet), Action::Doubted { .. })
}

#[test]
fn a_paused_owners_packets_draw_doubts_within_400_ms_and_no_session_ends() {
    for phase in 0..10 {
        let mut rig = Rig::busy(2, 3, 12);
        rig.run(ms(1000 + 20 * phase));
        let (phone, other) = (rig.phones_of(0)[0], rig.phones_of(1)[0]);
        rig.workers[0].life = Life::Paused;
        rig.run(ms(400));
        assert!(is_doubted(&mut rig, phone) && !is_doubted(&mut rig, other));
        // A second session must not go there.
        let view = rig.balancers[0].core.view();
        assert!((0..=255).all(|id| view.place(None, &[id; 8]) != Some(worker(0))));
        assert!(
            view.direct().all(|it| worker(0) != it.into()),
            "the kernel would forward it"
        );
        rig.run(secs(7));
        rig.workers[0].life = Life::Running;
        rig.run(ms(100));
        assert!(!is_doubted(&mut rig, phone));
        rig.assert_flowing();
    }
}

#[test]
fn a_doubt_holds_the_doubt_token_and_never_the_reset_token() {
    let mut rig = Rig::busy(1, 2, 8);
    let phone = &rig.phones[rig.phones_of(0)[0]];
    let (issuer, packet) = (
        rig.workers[0].core.listener().issuer(),
        phone.last_sent.clone(),
    );
    let (_, token) = issuer
        .mint(issuer.recognise(phone.id().try_into().unwrap()).unwrap())
        .unwrap();
    rig.workers[0].life = Life::Paused;
    rig.run(secs(1));
    rig.arrive(0, ELSEWHERE.into(), &packet);
    rig.run(ms(100));
    let [doubt] = &rig.strays[..] else {
        panic!("{:?}", rig.strays)
    };
    assert!(doubt.bytes.ends_with(&doubt_token(&token)) && doubt.bytes.len() < packet.len());
    assert!(!doubt.bytes.windows(16).any(|it| it == token));
}

#[test]
fn a_doubted_packet_is_forwarded_and_earns_a_new_address_nothing() {
    let mut rig = Rig::busy(1, 2, 8);
    let phone = rig.phones_of(0)[0];
    // The worker runs, and only the balancer's tests of it are lost.
    rig.lose = Box::new(|sent| sent.from == worker(0) && sent.bytes[1] >> 2 != 1);
    rig.run(secs(1));
    let (doubts, echoed) = (rig.doubts, rig.phones[phone].echoed);
    rig.run(secs(1));
    assert!(rig.doubts > doubts && rig.phones[phone].echoed > echoed);
    rig.phones[phone].dark = true;
    rig.run(ms(300));
    let packet = rig.phones[phone].last_sent.clone();
    rig.arrive(0, ELSEWHERE.into(), &packet);
    rig.run(secs(2));
    assert_eq!(rig.strays.len(), 1, "the doubt, and no challenge");
}

#[test]
fn no_doubt_is_sent_while_no_node_has_failed() {
    let mut rig = Rig::busy(3, 4, 24);
    let rng = std::cell::RefCell::new(fastrand::Rng::with_seed(1));
    rig.lose = Box::new(move |_| rng.borrow_mut().u8(..100) == 0);
    rig.queue = ms(5);
    rig.run(secs(60));
    assert_eq!(rig.doubts, 0);
}

#[test]
fn a_balancer_that_is_the_cause_of_the_lateness_doubts_nobody() {
    for cause in ["paused", "cut off", "shedding", "backlog"] {
        let mut rig = Rig::busy(2, 3, 12);
        rig.phones.iter_mut().for_each(|it| it.every = Some(ms(20)));
        match cause {
            "paused" => rig.balancers[0].life = Life::Paused,
            "cut off" => rig.cut_off([balancer(0)]),
            _ => rig.lose = Box::new(|sent| sent.from == worker(0)),
        }
        if cause == "shedding" {
            rig.balancers
                .iter_mut()
                .for_each(|it| it.core.set_shedding(Shed::Large));
        }
        for _ in 0..60 {
            if cause == "backlog" {
                rig.balancers
                    .iter_mut()
                    .for_each(|it| it.core.note_backlog(rig.now));
            }
            rig.run(ms(50));
        }
        rig.balancers[0].life = Life::Running;
        rig.heal();
        rig.run(secs(1));
        assert_eq!(rig.doubts, 0, "{cause}");
    }
}

#[test]
fn doubts_need_no_quorum_and_no_memory() {
    let mut rig = Rig::busy(3, 2, 8);
    let phone = rig.phones_of(0)[0];
    (1..3).for_each(|index| rig.balancers[index].life = Life::Vanished);
    rig.workers[0].life = Life::Vanished;
    rig.start_balancer(0, crate::rig::Disk::Empty);
    rig.run(secs(1));
    is_doubted(&mut rig, phone);
    for _ in 0..100 {
        rig.run(ms(300));
        assert!(is_doubted(&mut rig, phone));
    }
    assert!(rig.deaths().is_empty());
}

#[test]
fn balancers_that_are_left_by_a_drain_doubt_their_only_backend() {
    let mut rig = Rig::busy(4, 1, 4);
    (2..4).for_each(|index| rig.balancers[index].core.drain(rig.now, ms(0)));
    rig.run(secs(1));
    rig.workers[0].life = Life::Vanished;
    rig.run(ms(2200));
    assert!(is_doubted(&mut rig, 0));
}

#[test]
fn a_balancer_that_is_reconnected_does_not_doubt_the_backends_that_it_hears_last() {
    for phase in 0..10 {
        let mut rig = Rig::busy(1, 4, 12);
        rig.cut_off([balancer(0)]);
        rig.run(ms(4000 + 70 * phase));
        rig.heal();
        for _ in 0..50 {
            rig.run(ms(10));
            assert!(!(0..12).any(|phone| is_doubted(&mut rig, phone)));
        }
    }
}

/// Whether a packet of this phone draws a long doubt, in which a mark takes the place of noise.
fn is_long_doubted(rig: &mut Rig, phone: usize) -> bool {
    let (from, packet) = (
        rig.phones[phone].address(0),
        rig.phones[phone].last_sent.clone(),
    );
    let ends = [(); 2].map(|()| {
        let action = rig.arrive(0, from, &packet);
        assert!(matches!(action, Action::Doubted { .. }));
        *rig.balancers[0]
            .forwarder
            .doubt()
            .last_chunk::<24>()
            .unwrap()
    });
    ends[0] == ends[1]
}

/// Two of four balancers are left, so nobody is reset. Worker 0 has just paused, and its phone only listens.
fn without_a_quorum() -> (Rig, usize) {
    let mut rig = Rig::busy(4, 2, 8);
    let phone = rig.phones_of(0)[0];
    (2..4).for_each(|index| rig.balancers[index].life = Life::Vanished);
    rig.phones[phone].dark = true;
    rig.run(secs(3));
    rig.workers[0].life = Life::Paused;
    (rig, phone)
}

#[test]
fn doubts_grow_long_after_nine_seconds_with_no_quorum() {
    let (mut rig, phone) = without_a_quorum();
    rig.run(ms(8500));
    assert!(!is_long_doubted(&mut rig, phone));
    rig.run(ms(600));
    assert!(is_long_doubted(&mut rig, phone));
}

#[test]
fn a_waking_that_only_another_balancer_has_heard_starts_the_count_again() {
    let (mut rig, phone) = without_a_quorum();
    rig.lose = Box::new(|sent| sent.from == worker(0) && sent.to == balancer(0));
    rig.run(secs(8));
    rig.workers[0].life = Life::Running;
    rig.run(secs(1));
    rig.workers[0].life = Life::Paused;
    rig.run(secs(8));
    assert!(!is_long_doubted(&mut rig, phone));
    rig.run(secs(2));
    assert!(is_long_doubted(&mut rig, phone));
}

#[test]
fn a_balancer_counts_no_silence_in_which_it_was_paused_or_cut_off() {
    for is_paused in [true, false] {
        let (mut rig, phone) = without_a_quorum();
        match is_paused {
            true => rig.balancers[0].life = Life::Paused,
            false => rig.cut_off([balancer(0)]),
        }
        rig.run(secs(20));
        rig.balancers[0].life = Life::Running;
        rig.heal();
        rig.run(ms(8500));
        assert!(!is_long_doubted(&mut rig, phone));
        rig.run(secs(1));
        assert!(is_long_doubted(&mut rig, phone));
    }
}
