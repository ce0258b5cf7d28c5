//! The largest heartbeats, with every list full and every number at its widest.

use homing_route::LABELS;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::*;
use crate::balancer::readiness::MAX_LOST_ROUTES;
use crate::keys::Keys;
use crate::message::{Extras, MAX_NAMESAKES, Outlook, Stamp};
use crate::note::Keeping;
use crate::roll::{Roll, Told};
use crate::{Fingerprint, Neighbours, Note, SecretUse, Secrets, Shed};

/// What an MTU of 1,500 leaves for UDP over IPv6.
const ROOM: usize = 1452;

const WIDE: u32 = u32::MAX;

/// Counts of nodes are below this.
const NODES: u32 = 1 << 20;

/// Makes a value whose fields are private.
fn from_fields<T: DeserializeOwned>(fields: impl Serialize) -> T {
    postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap()
}

fn addresses(count: usize) -> Vec<SocketAddr> {
    vec!["[2001:db8::1]:65535".parse().unwrap(); count]
}

fn note() -> Option<Note> {
    Note::new(&[0; Note::MAX_LEN])
}

fn notes(count: usize) -> Vec<Note> {
    vec![note().unwrap(); count]
}

fn tail() -> Tail {
    let (names, known) = (from_fields(u128::MAX), from_fields((NODES, WIDE)));
    let roll = Roll {
        nodes: NODES,
        newcomers: NODES,
        balancers: NODES,
        names,
        restarting: names,
        ended_backends: NODES,
        is_presumed: true,
    };
    Tail {
        roll: Some(Told {
            roll,
            firsthand: true,
            witnessed: true,
            workers: known,
            drained: names,
        }),
        secret_holds: vec![(Fingerprint([0; 4]), WIDE); 2],
        known,
        restarting: NODES,
        acquaintances: acquaintances::page(Time::ZERO, &[WIDE; 1000]),
        ..Tail::default()
    }
}

fn from_a_balancer(is_starting: bool) -> (Extras, Tail) {
    let mut neighbours = Neighbours {
        backends: NODES,
        noted: NODES,
        notes: notes(Neighbours::SAMPLE),
        ..Neighbours::default()
    };
    let mut tail = Tail {
        namesakes: vec![WIDE; MAX_NAMESAKES],
        keeping: Some(Keeping::Done),
        ..tail()
    };
    if is_starting {
        tail.acquaintances.clear();
    } else {
        neighbours.greatest = Some(notes(Neighbours::SAMPLE));
        (neighbours.greatest_silent, neighbours.greatest_ever) = (note(), note());
    }
    let extras = Extras {
        note: None,
        outlook: Some(Outlook {
            neighbours,
            ready_workers: NODES,
            impaired_workers: NODES,
        }),
        shedding: Shed::Small,
        publics: Some(addresses(MAX_PUBLICS)),
    };
    (extras, tail)
}

fn between_balancers() -> (Extras, Tail) {
    let extras = Extras {
        publics: Some(addresses(MAX_PUBLICS)),
        ..Extras::default()
    };
    let lost_routes = vec![addresses(1)[0].ip(); MAX_LOST_ROUTES];
    (
        extras,
        Tail {
            lost_routes,
            ..tail()
        },
    )
}

fn size(balancers: usize, parts: (Extras, Tail)) -> usize {
    sealed(balancers, parts).len()
}

fn sealed(balancers: usize, (extras, tail): (Extras, Tail)) -> Vec<u8> {
    let secret = Fingerprint([0; 4]);
    let report = Report {
        role: Role::Worker {
            incarnation: WIDE,
            backend: WIDE,
            workers: u16::MAX,
        },
        state: State::Impaired,
        epoch: WIDE,
        oldest_epoch: Some(WIDE),
        sessions: WIDE,
        busy: true,
        secrets: SecretUse {
            new: Some(secret),
            ..Report::UNHEARD.secrets
        },
    };
    let beat = Beat {
        report,
        news: from_fields((WIDE, vec![(WIDE, WIDE); LABELS as usize])),
        veteran: true,
        balancers: addresses(balancers),
        urgent: true,
        condemned: Some(WIDE),
        extras,
        tail: Some(tail),
    };
    let stamp = Stamp {
        run: u64::MAX,
        micros: u64::MAX,
    };
    let message = Message {
        from: addresses(1).pop(),
        stamp,
        serial: u64::MAX,
        echo: stamp,
        body: Body::Beat(beat.into()),
    };
    let keys = Keys::new(Secrets::new([7; 32]), false, 0);
    message.seal(&keys.tunnel, 0).next().unwrap()
}

#[test]
fn a_heartbeat_that_lacks_the_newest_field_keeps_its_others() {
    let tail = Tail {
        may_undercount: true,
        ..Tail::default()
    };
    let datagram = sealed(1, (Extras::default(), tail));
    let older = &datagram[homing_route::tunnel::HEADER_LEN..datagram.len() - 1];
    let Body::Beat(beat) = Message::parse(older).unwrap().body else {
        panic!("not a heartbeat");
    };
    assert!(beat.tail.is_some_and(|it| it.may_undercount));
}

#[test]
fn the_largest_heartbeats_fit_an_mtu_of_1500_over_ipv6() {
    // A worker sends no list that is longer than a balancer's, and its two notes are fewer.
    let sizes = [
        size(GOSSIP, from_a_balancer(false)),
        size(GOSSIP_TO_NEWCOMER, from_a_balancer(true)),
        size(GOSSIP_TO_NEWCOMER, between_balancers()),
    ];
    assert!(sizes.iter().all(|it| *it <= ROOM), "{sizes:?}");
}
