//! A dead process is found within the second, on little evidence and for every phone.

use homing_fleet::{Action, Cause, Event};

use crate::resets::all_reset;
use crate::rig::{Disk, Life, RTT, Rig, balancer, ms, secs, worker};

#[test]
fn a_silent_balancer_does_not_slow_the_verdict_on_a_closed_port() {
    for phase in 0..10 {
        let mut rig = Rig::new(3, 5);
        rig.cut_off([balancer(1)]);
        rig.run(ms(2000 + 50 * phase));
        // The verdict also waits for one missed heartbeat.
        rig.workers[0].life = Life::Killed;
        rig.balancers[0].core.port_closed(rig.now, worker(0));
        rig.until(ms(650), "the verdict", |rig| {
            rig.deaths().contains(&worker(0))
        });
    }
}

#[test]
fn one_report_of_a_closed_port_is_enough_for_every_worker_of_a_process() {
    for killed in [true, false] {
        let mut rig = Rig::new(1, 1);
        rig.start_siblings(7);
        let other = (rig.siblings[0].ip(), 7107).into();
        rig.siblings.push(other);
        rig.start_worker_with(
            7,
            Disk::Empty,
            homing_fleet::WorkerConfig::new(other, crate::rig::range(), vec![balancer(0)]),
        );
        rig.run(secs(2));
        rig.events.clear();
        // The last is another process, and only paused.
        (0..if killed { 8 } else { 1 }).for_each(|index| rig.workers[index].life = Life::Vanished);
        rig.balancers[0].core.port_closed(rig.now, rig.siblings[0]);
        rig.run(secs(1));
        let dead = &rig.siblings[..if killed { 7 } else { 1 }];
        assert_eq!(rig.deaths(), dead.iter().copied().collect());
    }
}

#[test]
fn a_last_heartbeat_that_is_read_after_the_only_report_does_not_undo_it() {
    let mut rig = Rig::new(1, 1);
    rig.workers[0].core.handle_timeout(rig.now + ms(500));
    let mut buffer = [0; homing_fleet::MAX_DATAGRAM];
    let beat = rig.workers[0].core.poll_transmit(rig.now, &mut buffer);
    rig.workers[0].life = Life::Vanished;
    rig.run(ms(5));
    rig.balancers[0].core.port_closed(rig.now, worker(0));
    rig.send(worker(0), balancer(0), buffer[..beat.unwrap().len].to_vec());
    rig.until(ms(650), "the verdict", |rig| !rig.deaths().is_empty());
}

#[test]
fn dead_processes_are_reported_while_one_other_node_answers() {
    for life in [Life::Killed, Life::Vanished] {
        let mut rig = Rig::busy(3, 5, 30);
        let phones: Vec<_> = (0..4).flat_map(|index| rig.phones_of(index)).collect();
        (1..3).for_each(|index| rig.balancers[index].life = life);
        (0..4).for_each(|index| rig.workers[index].life = Life::Killed);
        rig.until(RTT + secs(1), "their phones are reset", |rig| {
            all_reset(rig, &phones)
        });
        rig.assert_flowing_except(&[0, 1, 2, 3]);
    }
}

#[test]
fn a_first_report_that_comes_a_second_late_brings_the_verdict_at_once() {
    for phase in 0..10 {
        let mut rig = Rig::busy(2, 2, 12);
        rig.run(ms(50 * phase));
        rig.workers[0].life = Life::Vanished;
        rig.run(secs(1));
        rig.balancers[0].core.port_closed(rig.now, worker(0));
        rig.until(ms(100), "the verdict", |rig| !rig.deaths().is_empty());
    }
}

#[test]
fn a_goodbye_that_is_read_after_the_report_is_still_a_goodbye() {
    let mut rig = Rig::new(1, 1);
    rig.balancers[0].life = Life::Paused;
    rig.workers[0].core.drain(rig.now, ms(0));
    rig.run(ms(50));
    rig.balancers[0].core.port_closed(rig.now, worker(0));
    (rig.balancers[0].life, rig.workers[0].life) = (Life::Running, Life::Vanished);
    rig.run(ms(20));
    let mut events = rig.events.iter();
    assert!(events.any(|(_, event)| matches!(
        event,
        Event::Died {
            cause: Cause::Goodbye,
            ..
        }
    )));
}

#[test]
fn replayed_probes_put_off_no_verdict() {
    let mut rig = Rig::busy(2, 4, 12);
    rig.lose = Box::new(|sent| {
        let is_mute = sent.is_control() && [sent.from, sent.to].contains(&balancer(1));
        is_mute || (sent.from, sent.to) == (worker(0), balancer(0))
    });
    rig.refuse = Box::new(|sent| (sent.from, sent.to) == (balancer(0), worker(0)));
    rig.tape = Some(Vec::new());
    rig.run(secs(5));
    let mut probes = rig.tape.take().unwrap();
    probes.retain(|sent| sent.bytes[1] >> 2 == homing_route::tunnel::Kind::Probe as u8);
    assert!(!probes.is_empty() && rig.deaths().is_empty());
    rig.workers[0].life = Life::Vanished;
    for _ in 0..20 {
        // Every probe goes again to every node, the unanswered ones included.
        for sent in &probes {
            for to in [balancer(0), balancer(1), worker(1)] {
                rig.send(balancer(1), to, sent.bytes.clone());
            }
        }
        rig.run(ms(100));
    }
    assert!(rig.deaths().contains(&worker(0)));
}

#[test]
fn a_packet_that_nothing_follows_is_reset_at_the_verdict() {
    let mut rig = Rig::busy(2, 2, 12);
    rig.phones.iter_mut().for_each(|phone| phone.every = None);
    rig.run(secs(1));
    let phone = rig.phones_of(0)[0];
    rig.workers[0].life = Life::Killed;
    rig.balancers[0].core.port_closed(rig.now, worker(0));
    rig.run(ms(20));
    let (from, packet) = (
        rig.phones[phone].address(0),
        rig.phones[phone].last_sent.clone(),
    );
    assert_eq!(rig.arrive(0, from, &packet), Action::Held);
    // Only the first waits, so that a flood takes no room.
    assert_eq!(
        rig.arrive(0, from, &packet),
        Action::ToFleet { to: worker(0) }
    );
    rig.until(ms(300) + RTT / 2, "the reset", |rig| {
        all_reset(rig, &[phone])
    });
}

#[test]
fn a_packet_that_was_held_for_a_false_report_reaches_its_worker() {
    let mut rig = Rig::busy(2, 2, 12);
    rig.phones.iter_mut().for_each(|phone| phone.every = None);
    rig.run(secs(1));
    let phone = &rig.phones[rig.phones_of(0)[0]];
    let (from, packet) = (phone.address(0), phone.last_sent.clone());
    rig.workers[0].life = Life::Paused;
    rig.balancers[0].core.port_closed(rig.now, worker(0));
    rig.run(ms(20));
    assert_eq!(rig.arrive(0, from, &packet), Action::Held);
    (rig.tape, rig.workers[0].life) = (Some(Vec::new()), Life::Running);
    rig.run(ms(150));
    let tape = rig.tape.take().unwrap();
    let copies = tape
        .iter()
        .filter(|it| it.to == worker(0) && it.bytes.ends_with(&packet));
    assert_eq!((copies.count(), rig.deaths().len()), (1, 0));
}

#[test]
fn a_worker_that_was_declared_dead_and_has_woken_is_witness_enough() {
    let mut rig = Rig::new(2, 2);
    rig.cut_off([worker(1)]);
    rig.run(secs(2));
    rig.start_balancer(2, Disk::Empty);
    rig.run(secs(12));
    assert_eq!(rig.deaths(), [worker(1)].into());
    (0..2).for_each(|index| rig.balancers[index].life = Life::Paused);
    rig.run(secs(5));
    rig.heal();
    rig.workers[0].life = Life::Killed;
    rig.balancers[2].core.port_closed(rig.now, worker(0));
    rig.until(ms(350), "the verdict", |rig| {
        rig.deaths().contains(&worker(0))
    });
}

#[test]
fn a_worker_whose_firewall_rejects_every_balancer_for_8_s_loses_no_session() {
    for (phase, busy) in (0..10).flat_map(|phase| [(phase, false), (phase, true)]) {
        let mut rig = Rig::busy(2, 3, 12);
        let every = busy.then_some(ms(50));
        rig.phones.iter_mut().for_each(|phone| phone.every = every);
        rig.run(ms(1000 + 50 * phase));
        rig.refuse = Box::new(|sent| sent.to == worker(0));
        (rig.phones.iter_mut()).for_each(|phone| phone.every = Some(ms(250)));
        rig.run(secs(8));
        rig.heal();
        assert!(rig.deaths().is_empty(), "phase {phase}, busy {busy}");
        rig.run(secs(5));
        rig.assert_flowing();
    }
}

#[test]
fn a_balancer_that_misses_a_rejecting_workers_heartbeats_takes_anothers_word_for_them() {
    let mut rig = Rig::busy(2, 3, 12);
    rig.refuse = Box::new(|sent| sent.to == worker(0));
    rig.run(secs(1));
    rig.lose = Box::new(|sent| (sent.from, sent.to) == (worker(0), balancer(0)));
    rig.run(secs(7));
    assert!(rig.deaths().is_empty());
}

#[test]
fn a_balancer_that_hears_nothing_of_a_rejecting_worker_from_the_first_condemns_nobody() {
    for (phase, is_new) in (0..10).flat_map(|phase| [(phase, false), (phase, true)]) {
        let mut rig = Rig::busy(2, 3, 18);
        let phone = rig.phones_of(0)[0];
        rig.run(ms(2000 + 50 * phase));
        rig.refuse = Box::new(|sent| sent.to == worker(0));
        let asker = if is_new { 2 } else { 1 };
        rig.lose = Box::new(move |sent| (sent.from, sent.to) == (worker(0), balancer(asker)));
        if is_new {
            rig.start_balancer(asker, Disk::Empty);
        }
        for _ in 0..70 {
            let phone = &rig.phones[phone];
            rig.arrive(asker, phone.address(0), &phone.last_sent.clone());
            rig.run(ms(100));
        }
        assert!(rig.deaths().is_empty(), "phase {phase}, new {is_new}");
    }
}

/// A fleet whose one phone has gone quiet, and its last packet grown to `len` bytes.
fn quiet_phone(len: usize) -> (Rig, Vec<u8>) {
    let mut rig = Rig::busy(1, 1, 1);
    rig.phones[0].dark = true;
    rig.run(ms(100));
    let mut packet = rig.phones[0].last_sent.clone();
    packet.resize(len, 0);
    (rig, packet)
}

/// An address that no phone has, so that what it is sent is kept in `strays`.
const ELSEWHERE: ([u8; 4], u16) = ([203, 0, 113, 9], 9);

#[test]
fn the_packet_that_finds_a_port_closed_draws_a_reset() {
    for len in [38, 470, 471, 1200, 1452] {
        let (mut rig, packet) = quiet_phone(len);
        rig.workers[0].life = Life::Killed;
        rig.arrive(0, ELSEWHERE.into(), &packet);
        rig.run(ms(700) + RTT);
        let sent: usize = rig.strays.iter().map(|it| it.bytes.len()).sum();
        assert!((1..=3 * len).contains(&sent), "{sent} bytes for {len}");
    }
}

#[test]
fn a_report_with_a_forged_quote_draws_no_reset() {
    let (mut rig, packet) = quiet_phone(100);
    rig.tape = Some(Vec::new());
    rig.arrive(0, ELSEWHERE.into(), &packet);
    rig.run(ms(200));
    let mut quote = rig.tape.take().unwrap().remove(0).bytes;
    assert!(quote.ends_with(&packet));
    // The client's port.
    quote[7] ^= 1;
    rig.strays.clear();
    rig.workers[0].life = Life::Killed;
    rig.balancers[0].forwarder.came_back(rig.now, &quote);
    rig.balancers[0].core.port_closed(rig.now, worker(0));
    rig.run(secs(1));
    assert!(!rig.deaths().is_empty() && rig.strays.is_empty());
}

#[test]
fn a_firewall_that_has_gone_does_not_slow_the_verdict() {
    let mut rig = Rig::busy(1, 1, 1);
    rig.refuse = Box::new(|sent| sent.to == worker(0));
    rig.run(secs(3));
    rig.heal();
    rig.run(ms(150));
    rig.workers[0].life = Life::Killed;
    rig.balancers[0].core.port_closed(rig.now, worker(0));
    rig.until(ms(700), "the verdict", |rig| !rig.deaths().is_empty());
}

#[test]
fn the_last_backends_death_needs_no_witness_if_no_other_balancer_was_serving_it() {
    for other in [None, Some(Life::Killed), Some(Life::Paused)] {
        let mut rig = Rig::busy(2, 1, 4);
        match other {
            Some(life) => rig.balancers[1].life = life,
            None => rig.balancers[1].core.drain(rig.now, ms(0)),
        }
        rig.run(other.map_or(ms(100), |_| secs(3)));
        rig.balancers[1].life = other.unwrap_or(Life::Vanished);
        rig.workers[0].life = Life::Killed;
        rig.until(RTT + secs(1), "the resets", |rig| {
            all_reset(rig, &[0, 1, 2, 3])
        });
    }
}

#[test]
fn a_closed_port_waits_for_a_witness_while_another_balancer_may_be_serving_the_worker() {
    let mut rig = Rig::busy(2, 1, 4);
    rig.cut_between(balancer(0), balancer(1));
    rig.run(secs(5));
    rig.cut_off([balancer(0)]);
    rig.refuse = Box::new(|sent| (sent.from, sent.to) == (balancer(0), worker(0)));
    rig.run(secs(20));
    rig.assert_flowing();
    assert!(rig.deaths().is_empty());
    (rig.workers[0].life, rig.balancers[1].life) = (Life::Killed, Life::Paused);
    rig.heal();
    rig.start_worker(1, Disk::Empty);
    rig.until(ms(350), "the verdict", |rig| !rig.deaths().is_empty());
}

/// Whether a worker is found dead within a second, though its last heartbeats arrive `delay` late.
fn is_found_dead_in_time(delay: std::time::Duration) -> bool {
    let mut rig = Rig::new(1, 2);
    let (hold, held) = std::sync::mpsc::channel();
    rig.lose = Box::new(move |sent| sent.from == worker(0) && hold.send(sent.clone()).is_ok());
    rig.run(delay);
    rig.heal();
    rig.workers[0].life = Life::Killed;
    rig.balancers[0].core.port_closed(rig.now, worker(0));
    let held = Vec::from_iter(held.try_iter().filter(|it| it.is_control()));
    assert!(!held.is_empty());
    for sent in &held {
        rig.run(delay / held.len() as u32);
        rig.send(sent.from, sent.to, sent.bytes.clone());
    }
    rig.run(secs(1) - delay);
    rig.deaths().contains(&worker(0))
}

#[test]
#[should_panic = "P2"]
fn a_last_heartbeat_that_was_held_up_does_not_slow_the_verdict() {
    assert!(is_found_dead_in_time(ms(500)));
    assert!(is_found_dead_in_time(ms(900)), "P2 is broken");
}

/// Whether a killed worker's phones are reset in time, while the only other worker is cut off and the other balancer has drained.
fn is_reset_with_no_witness(hears_the_goodbye: bool) -> bool {
    let mut rig = Rig::busy(2, 2, 8);
    rig.lose = Box::new(move |sent| sent.to == balancer(0) && !hears_the_goodbye);
    rig.balancers[1].core.drain(rig.now, ms(0));
    rig.run(ms(700));
    rig.balancers[1].life = Life::Vanished;
    rig.cut_off([worker(1)]);
    rig.run(ms(500));
    rig.workers[0].life = Life::Killed;
    rig.run(secs(3));
    all_reset(&rig, &rig.phones_of(0))
}

#[test]
#[should_panic = "P2"]
fn a_missed_goodbye_does_not_slow_the_verdict() {
    assert!(is_reset_with_no_witness(true));
    assert!(is_reset_with_no_witness(false), "P2 is broken");
}
