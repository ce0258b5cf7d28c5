//! Backends that are impaired.

use homing_fleet::State;
use homing_fleet::admin::{Request, Response};

use crate::rig::*;

fn impair(rig: &mut Rig, workers: impl IntoIterator<Item = usize>, impaired: bool) {
    for index in workers {
        rig.workers[index].core.set_impaired(rig.now, impaired);
        rig.workers[index].core.set_emptying(rig.now, impaired);
    }
}

fn sees_one_impaired(rig: &Rig) -> bool {
    rig.workers[1].core.others(rig.now).unwrap().impaired == 1
}

#[test]
fn a_backend_is_told_how_many_others_serve_while_a_balancer_answers() {
    let mut rig = Rig::new(2, 5);
    impair(&mut rig, [0, 1], true);
    rig.workers[2].life = Life::Killed;
    rig.run(secs(3));
    let expected = homing_fleet::Takers {
        workers: 3,
        ready: 2,
        impaired: 1,
    };
    assert_eq!(rig.workers[0].core.others(rig.now), Some(expected));
    rig.cut_off([worker(0)]);
    rig.run(secs(4));
    assert_eq!(rig.workers[0].core.others(rig.now), None);
}

#[test]
fn a_backend_that_holds_gives_its_phones_to_impaired_ones() {
    let mut rig = Rig::busy(2, 2, 30);
    impair(&mut rig, [0, 1], true);
    rig.workers[0].core.set_holding(true);
    rig.run(secs(3));
    for phone in &rig.phones {
        assert_eq!(phone.asked_to_move.is_some(), phone.owner == Some(0));
    }
    rig.connect(30);
    assert!(rig.phones[30..].iter().all(|phone| phone.owner == Some(1)));
}

#[test]
fn an_impaired_backend_sends_its_phones_away_and_gets_none_until_it_recovers() {
    let mut rig = Rig::busy(2, 3, 30);
    impair(&mut rig, [0], true);
    rig.run(secs(2));
    for phone in &rig.phones {
        assert_eq!(phone.asked_to_move.is_some(), phone.owner == Some(0));
    }
    let answer = rig.ask(&secrets(), balancer(0), Request::Nodes { after: None });
    let Some(Response::Nodes { nodes, .. }) = answer else {
        panic!("{answer:?}");
    };
    for node in nodes {
        let impaired = node.report.state == State::Impaired;
        assert_eq!(impaired, node.address == worker(0));
    }
    rig.connect(30);
    assert!(rig.phones[30..].iter().all(|phone| phone.owner != Some(0)));
    impair(&mut rig, [0], false);
    rig.connect(30);
    rig.run(secs(3));
    assert!(rig.phones[60..].iter().any(|phone| phone.owner == Some(0)));
    assert!(rig.phones[30..].iter().all(|it| it.asked_to_move.is_none()));
    rig.assert_flowing();
}

#[test]
fn backends_that_are_all_impaired_keep_their_phones_and_take_more() {
    let mut rig = Rig::busy(2, 3, 12);
    impair(&mut rig, 0..3, true);
    rig.run(secs(5));
    rig.connect(12);
    assert!(rig.phones.iter().all(|phone| phone.asked_to_move.is_none()));
    impair(&mut rig, [2], false);
    rig.run(secs(3));
    for phone in &rig.phones {
        assert_eq!(phone.asked_to_move.is_some(), phone.owner != Some(2));
    }
}

#[test]
fn an_impaired_backend_keeps_its_phones_unless_it_is_emptied() {
    let mut rig = Rig::busy(2, 3, 12);
    assert!(!sees_one_impaired(&rig));
    rig.workers[0].core.set_impaired(rig.now, true);
    rig.run(secs(5));
    assert!(sees_one_impaired(&rig));
    assert!(rig.phones.iter().all(|phone| phone.asked_to_move.is_none()));
}

#[test]
fn an_impaired_backend_closes_a_busy_stock_clients_session_after_a_grace() {
    let mut rig = Rig::new(2, 3);
    std::sync::Arc::make_mut(&mut rig.tls.client.transport).extensions = false;
    rig.connect(30);
    impair(&mut rig, [0], true);
    rig.run(secs(15));
    assert!(rig.phones.iter().all(|it| it.session.is_established()));
    rig.run(secs(10));
    assert!(rig.phones.iter().any(|phone| phone.owner == Some(0)));
    for phone in &rig.phones {
        assert_eq!(phone.session.is_established(), phone.owner != Some(0));
    }
}

#[test]
fn a_full_backend_is_still_known_to_be_impaired() {
    let mut rig = Rig::busy(2, 3, 12);
    let full = homing_quic::ServerConfig {
        max_sessions: 1,
        ..rig.tls.server.clone()
    };
    rig.workers[0].core.set_server_config(full);
    for impaired in [true, false] {
        rig.workers[0].core.set_impaired(rig.now, impaired);
        rig.run(secs(2));
        assert_eq!(rig.workers[0].core.state(), State::Full);
        assert_eq!(sees_one_impaired(&rig), impaired);
    }
}
