//! Phones behind a bridge.

use std::net::SocketAddr;

use homing_fleet::admin::{Request, Response};
use homing_fleet::bridge::{Due, Flooding, Phone};
use homing_fleet::replacement::Replacement;
use homing_fleet::{Role, State};
use homing_quic::CloseReason;
use homing_route::tunnel::{HEADER_LEN, Header, Kind};

use crate::rig::{Life, Rig, balancer, bridge, ms, secs};

/// All its phones have dialled through the first of two bridges.
fn bridged(balancers: usize, phones: usize) -> Rig {
    let mut rig = Rig::new(balancers, 2);
    (0..2).for_each(|_| rig.start_bridge());
    rig.run(ms(200));
    rig.dial(phones);
    (0..phones).for_each(|it| rig.put_on_bridge(it, 0));
    rig.until(secs(1), "the phones have connected", |rig| {
        rig.phones.iter().all(|it| it.echoed > 0)
    });
    rig
}

/// The datagrams of this kind on the tape: whether each is bridged, where it went, and its payload's length.
fn taped(rig: &Rig, kind: Kind) -> Vec<(bool, SocketAddr, usize)> {
    let read = rig.tape.iter().flatten().filter_map(|sent| {
        let header = Header::read_unchecked(sent.bytes.first_chunk()?)?;
        (header.kind == kind).then_some((header.bridged, sent.to, sent.bytes.len() - HEADER_LEN))
    });
    read.collect()
}

#[test]
fn a_backend_sees_the_phones_address_and_replies_only_by_the_bridge() {
    let mut rig = bridged(2, 1);
    let owner = rig.phones[0].owner.unwrap();
    // A socket on every address could send from the bridge's.
    let any = SocketAddr::from(([0; 4], bridge(0).port()));
    rig.workers[owner].core.set_direct_return(vec![any]);
    rig.tape = Some(Vec::new());
    rig.run(secs(1));
    rig.assert_flowing();
    let replies = taped(&rig, Kind::ToPhone);
    assert!(!replies.is_empty() && replies.iter().all(|it| it.0));
    let (_, session) = rig.workers[owner]
        .core
        .listener()
        .sessions()
        .next()
        .unwrap();
    assert!(session.route().is_reliable());
    assert_eq!(session.route().peer(), rig.phones[0].address(0));
}

#[test]
fn an_address_that_one_bridge_has_validated_is_a_stranger_on_udp_and_on_another_bridge() {
    for by_udp in [true, false] {
        let mut rig = bridged(1, 1);
        let (owner, client) = (rig.phones[0].owner.unwrap(), rig.phones[0].address(0));
        let route = |rig: &Rig| {
            rig.workers[owner]
                .core
                .listener()
                .sessions()
                .next()
                .unwrap()
                .1
                .route()
        };
        let before = route(&rig);
        rig.phones[0].dark = true;
        rig.run(ms(300));
        let packet = rig.phones[0].last_sent.clone();
        rig.tape = Some(Vec::new());
        if by_udp {
            rig.arrive(0, client, &packet);
        } else {
            let mut other = Phone::new(rig.now, client, bridge(1));
            let (to, header) = other
                .forward(rig.now, rig.bridges[1].core.view(), &packet)
                .unwrap();
            rig.send(bridge(1), to, [&header[..], &packet].concat());
        }
        rig.run(secs(5));
        let replies = taped(&rig, Kind::ToPhone).into_iter();
        let got: usize = replies
            .filter(|it| !it.0 || it.1 == bridge(1))
            .map(|it| it.2)
            .sum();
        assert!((1..=3 * packet.len()).contains(&got), "{got}");
        assert_eq!(route(&rig), before);
    }
}

#[test]
fn a_session_moves_between_udp_and_bridges() {
    let mut rig = bridged(2, 4);
    for way in [Some(1), None, Some(0), Some(1), None] {
        rig.bridges.iter_mut().for_each(|it| it.phones.clear());
        for phone in 0..4 {
            way.into_iter().for_each(|it| rig.put_on_bridge(phone, it));
        }
        rig.run(secs(1));
        rig.assert_flowing();
        let mut sessions = rig
            .workers
            .iter()
            .flat_map(|it| it.core.listener().sessions());
        assert!(sessions.all(|(_, it)| it.route().is_reliable() == way.is_some()));
    }
}

#[test]
fn a_lost_balancer_gets_nothing_after_110_ms_even_if_it_was_the_only_seed() {
    for phase in 0..10 {
        let mut rig = bridged(3, 12);
        rig.phones.iter_mut().for_each(|it| it.every = Some(ms(10)));
        rig.tape = Some(Vec::new());
        rig.run(ms(500 + 5 * phase));
        let is_used = |rig: &Rig| {
            taped(rig, Kind::FromBridge)
                .iter()
                .any(|it| it.1 == balancer(0))
        };
        assert!(is_used(&rig));
        rig.balancers[0].life = Life::Vanished;
        rig.run(ms(110));
        rig.tape = Some(Vec::new());
        rig.run(secs(3));
        assert!(!is_used(&rig));
        rig.assert_flowing();
    }
}

#[test]
fn a_balancer_that_answers_heartbeats_and_loses_datagrams_is_got_round() {
    let mut rig = bridged(2, 8);
    rig.lose = Box::new(|sent| sent.to == balancer(0) && !sent.is_control());
    rig.run(secs(1));
    rig.assert_flowing();
}

#[test]
fn doubts_and_resets_cross_a_bridge() {
    let mut rig = bridged(2, 8);
    rig.workers[0].life = Life::Paused;
    rig.until(secs(2), "a doubt comes", |rig| rig.bridges[0].verdicts > 0);
    rig.run(secs(6));
    rig.workers[0].life = Life::Running;
    rig.assert_flowing();
    rig.workers[0].life = Life::Killed;
    let phones = rig.phones_of(0);
    rig.until(secs(1), "its phones are reset", |rig| {
        (phones.iter()).all(|it| {
            matches!(
                rig.phones[*it].session.close_reason(),
                Some(CloseReason::Reset)
            )
        })
    });
    rig.assert_flowing_except(&[0]);
}

#[test]
fn a_bridge_is_listed_and_holds_up_a_new_secret_but_makes_no_quorum() {
    let mut rig = bridged(2, 3);
    let secrets = rig.secrets.with_new([8; 32]).unwrap();
    (rig.balancers.iter_mut()).for_each(|it| it.core.set_secrets(rig.now, secrets.clone()));
    (rig.workers.iter_mut()).for_each(|it| it.core.set_secrets(rig.now, secrets.clone()));
    rig.bridges[1].core.set_secrets(secrets.clone());
    rig.run(secs(1));
    let witness = &rig.balancers[0].core;
    let replacement = Replacement::new(&secrets, witness.status(rig.now), &witness.nodes(rig.now));
    assert_eq!(replacement.lack_newest, [bridge(0)]);
    let Some(Response::Status(status)) = rig.ask(&secrets, bridge(0), Request::Status) else {
        panic!("no answer");
    };
    assert_eq!(
        (status.report.role, status.report.sessions),
        (Role::Bridge { balancers: 2 }, 3)
    );

    rig.balancers[1].life = Life::Vanished;
    rig.run(secs(3));
    assert_eq!(rig.balancers[0].core.state(), State::Degraded);
    assert_eq!(rig.bridges[0].core.state(), State::Ready);
    rig.cut_off([bridge(0)]);
    rig.run(secs(5));
    assert_eq!(rig.bridges[0].core.state(), State::Unfit);
    rig.heal();
    rig.until(ms(200), "it is ready again", |rig| {
        rig.bridges[0].core.state() == State::Ready
    });
}

#[test]
fn a_client_that_no_backend_answers_is_closed() {
    let mut rig = bridged(1, 1);
    let mut junk = Phone::new(rig.now, ([192, 0, 2, 1], 1).into(), bridge(0));
    assert_eq!((0..300).try_for_each(|_| junk.on_message()), Err(Flooding));
    rig.run(secs(10));
    let node = &mut rig.bridges[0];
    assert_eq!(junk.poll(rig.now, node.core.view()), Some(Due::Close));
    let phone = node.phones.values_mut().next().unwrap();
    assert_eq!(phone.poll(rig.now + secs(60), node.core.view()), None);
    assert_eq!(
        phone.poll(rig.now + secs(75), node.core.view()),
        Some(Due::Close)
    );
}

#[test]
fn a_drain_stops_accepting_and_then_asks_each_phone_once_a_few_at_a_time() {
    let mut rig = bridged(1, 60);
    rig.bridges[0].core.drain(rig.now, secs(9));
    let mut asked = Vec::new();
    for second in 1..=9 {
        assert_eq!(rig.bridges[0].core.state(), State::Draining);
        rig.run(secs(1));
        let (node, now) = (&mut rig.bridges[0], rig.now);
        assert_eq!(node.core.view().accepts(now), second < 3);
        let due = (node.phones.values_mut()).filter_map(|it| it.poll(now, node.core.view()));
        asked.push(due.filter(|it| *it == Due::Drain).count());
    }
    assert!(
        matches!(asked[..], [0, 0, 0, 10..=30, 10..=30, 10..=30, 0, 0, 0]),
        "{asked:?}"
    );
    assert_eq!(asked.iter().sum::<usize>(), 60);
    rig.until(ms(100), "it stops", |rig| {
        rig.bridges[0].core.state() == State::Stopped
    });
}
