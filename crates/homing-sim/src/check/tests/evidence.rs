//! The evidence says what really befell an update, and a packet that drew no answer.

use super::run::*;
use crate::check::evidence::*;
use crate::check::*;

/// The first byte of the updates' stream.
const UPDATE: &[u8] = &[0x0e, 0, 0, 1, 0xff];

fn recorded() -> Run {
    let mut run = Run::new();
    run.judge.keep_evidence();
    run
}

fn reply(run: &mut Run, number: u8, frames: &[u8]) {
    run.deliver(run.address, &[&[0x40 | number], frames].concat());
}

/// An update that was written at this time has just been read.
fn journey(run: &mut Run, written: Duration) -> Journey {
    let wait = Wait {
        written,
        bytes: 1,
        paths: &[],
        standby_is_cold: false,
    };
    run.judge.update_awaited(run.now, PHONE, &wait);
    match run.judge.take_evidence().next() {
        Some(Evidence::Update(journey)) => journey,
        other => panic!("{other:?}"),
    }
}

#[test]
fn an_update_to_a_lost_address_waits_for_the_phone_and_then_for_its_move() {
    let mut run = recorded();
    let written = run.now;
    run.judge.moved(run.now, 0, MoveKind::Rebind);
    let datagram = [&[0x40], UPDATE].concat();
    let note = run.judge.left_fleet(run.now, HOME, &datagram, &Clear);
    run.judge.lost(run.now, note, Loss::PathGone);
    run.wait(700).send_datagram(&[0x40; 30]);
    run.wait(80).move_away().send(PING).wait(180);
    reply(&mut run, 1, UPDATE);

    let marks = journey(&mut run, written).marks.into_iter();
    let marks = Vec::from_iter(marks.map(|it| (it.at - millis(written), it.hindrance)));
    let expected = [
        (0, Some(Hindrance::Unnoticed)),
        (700, Some(Hindrance::AwaitsWord)),
        (800, Some(Hindrance::Moving)),
        (1000, None),
    ];
    assert_eq!(marks, expected);
    let later = run.now;
    assert_eq!(journey(&mut run, later).marks, []);
}

#[test]
fn a_hole_counts_until_its_packet_has_come() {
    let hole = |numbers: &[u8]| {
        let mut run = recorded();
        let written = run.now;
        for &number in numbers {
            run.judge.comes_by(10 + u16::from(number));
            reply(&mut run, number, UPDATE);
        }
        journey(&mut run, written).hole
    };
    assert_eq!(hole(&[0, 1, 2]), None);
    assert_eq!(hole(&[0, 2]), Some(10));
    assert_eq!(hole(&[0, 2, 1]), None);
}

#[test]
fn a_silence_says_which_of_its_packets_the_worker_had() {
    // Each acknowledges from packet 3 down to the one given.
    let fates = |acks: &[u8]| {
        let mut run = recorded();
        for number in 1..=3 {
            let mut packet = run.packet(PING);
            packet[0] |= number;
            run.wait(600).send_datagram(&packet);
        }
        for (number, lowest) in (0..).zip(acks) {
            reply(&mut run, number, &[0x02, 3, 0, 0, 3 - lowest]);
        }
        let mut results = run.results();
        assert_eq!(results.verdict(Promise::P4).violations, 1);
        let found = Vec::from_iter(results.take_evidence());
        let [Evidence::Silence(silence)] = &found[..] else {
            panic!("{found:?}");
        };
        assert_eq!(silence.answer.is_some(), !acks.is_empty());
        silence.questions.map(|it| match it.fate {
            Fate::Unknown => None,
            fate => Some(fate != Fate::Missing),
        })
    };
    assert_eq!(fates(&[]), [None, None]);
    assert_eq!(fates(&[1]), [Some(true), Some(true)]);
    assert_eq!(fates(&[2]), [Some(false), Some(true)]);
    assert_eq!(fates(&[3]), [Some(false), Some(false)]);
    // The first two were only overtaken.
    assert_eq!(fates(&[3, 1]), [Some(true), Some(true)]);
}

#[test]
fn an_update_whose_session_ends_waits_for_the_next() {
    let mut run = recorded();
    let (written, ended) = (run.now, run.wait(300).now);
    run.judge.update_stranded(ended, PHONE, written);
    run.end(Ending::Reset).wait(900);
    assert!(run.judge.take_evidence().next().is_none());
    (run.judge).session_started(run.now, SessionId { serial: 1, ..PHONE }, 4);
    let found = Vec::from_iter(run.judge.take_evidence());
    assert!(matches!(&found[..], [Evidence::Stranded(it)] if it.read - it.written == 1200));
}
