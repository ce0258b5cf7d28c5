//! The dead are reset, soon; the slow never are.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use homing_fleet::{Action, Event, State};
use homing_quic::{CloseReason, IdIssuer, Serial};

use crate::rig::{Disk, Life, RTT, Rig, balancer, ms, secs, worker};

pub fn all_reset(rig: &Rig, phones: &[usize]) -> bool {
    phones
        .iter()
        .all(|&phone| rig.phones[phone].session.close_reason() == Some(&CloseReason::Reset))
}

#[test]
fn a_killed_owner_is_reported_within_a_round_trip_and_a_second() {
    for (balancers, workers) in [(1, 1), (2, 1), (2, 2), (4, 6)] {
        for restart in [false, true] {
            let mut rig = Rig::busy(balancers, workers, 24);
            let phones = rig.phones_of(0);
            phones
                .iter()
                .for_each(|&phone| rig.phones[phone].every = Some(ms(5)));
            rig.run(ms(300));
            rig.workers[0].life = Life::Killed;
            if restart {
                rig.start_worker(0, Disk::Empty);
            }
            rig.until(RTT + secs(1), "its phones are reset", |rig| {
                all_reset(rig, &phones)
            });
            rig.assert_flowing_except(&[0]);
        }
    }
}

#[test]
fn the_smallest_packet_draws_a_reset_after_a_move_and_a_rotation() {
    for restart in [false, true] {
        let mut rig = Rig::busy(2, 1, 3);
        rig.phones[1].session.migrate(rig.now, 1);
        rig.rotate(0);
        rig.phones[2].session.migrate(rig.now, 1);
        rig.run(secs(1));
        rig.phones.iter_mut().for_each(|phone| phone.every = None);
        rig.run(secs(1));
        rig.workers[0].life = Life::Killed;
        if restart {
            rig.start_worker(0, Disk::Old);
        }
        rig.run(secs(2));
        for index in 0..3 {
            let (from, packet) = (
                rig.phones[index].address(u32::from(index > 0)),
                &rig.phones[index].last_sent,
            );
            let smallest = packet[..38].to_vec();
            rig.arrive(index % 2, from, &smallest);
        }
        rig.until(RTT, "each is reset", |rig| all_reset(rig, &[0, 1, 2]));
    }
}

#[test]
fn five_thousand_sessions_are_reset_during_a_replay_flood() {
    let mut rig = Rig::busy(2, 1, 5000);
    let phones = rig.phones_of(0);
    let seen: Vec<_> = rig
        .phones
        .iter()
        .map(|phone| phone.last_sent.clone())
        .collect();
    for restart in [false, true] {
        rig.workers[0].life = Life::Killed;
        if restart {
            rig.start_worker(0, Disk::Kept);
            rig.run(ms(50));
            rig.phones.clear();
            rig.connect(5000);
            rig.start_worker(0, Disk::Kept);
        }
        // Each sends within 250 ms.
        let deadline = rig.now + ms(250) + RTT + secs(1);
        while !all_reset(&rig, &phones) {
            assert!(rig.now < deadline);
            for _ in 0..250 {
                let forged = SocketAddr::from(([198, 18, rig.rng.u8(..), rig.rng.u8(..)], 9));
                let (index, packet) = (rig.rng.usize(..2), rig.rng.choice(&seen).unwrap());
                rig.arrive(index, forged, packet);
            }
            rig.run(ms(5));
        }
    }
}

#[test]
fn a_backend_and_a_balancer_killed_together_still_bring_a_prompt_reset() {
    let mut rig = Rig::busy(2, 2, 12);
    let phones = rig.phones_of(0);
    (rig.workers[0].life, rig.balancers[0].life) = (Life::Killed, Life::Killed);
    rig.until(ms(250) + RTT + secs(1), "its phones are reset", |rig| {
        all_reset(rig, &phones)
    });
    rig.assert_flowing_except(&[0]);
}

#[test]
fn a_third_of_the_machines_vanishing_closes_their_phones_within_25_s() {
    let mut rig = Rig::busy(3, 6, 48);
    let phones = [rig.phones_of(0), rig.phones_of(1)].concat();
    rig.balancers[0].life = Life::Vanished;
    (0..2).for_each(|index| rig.workers[index].life = Life::Vanished);
    rig.run(secs(8));
    assert!(rig.deaths().is_empty());
    rig.until(secs(17), "their phones are reset", |rig| {
        all_reset(rig, &phones)
    });
    rig.connect(12);
    rig.assert_flowing_except(&[0, 1]);
    assert_eq!(rig.deaths(), BTreeSet::from([worker(0), worker(1)]));
}

#[test]
fn a_backend_paused_or_cut_off_for_8_s_loses_no_session() {
    for (phase, paused) in [(0, true), (170, false), (340, true), (480, false)] {
        let mut rig = Rig::busy(2, 3, 12);
        // Quiet phones leave heartbeats as the only sign of life.
        rig.phones.iter_mut().for_each(|phone| phone.every = None);
        for _ in 0..3 {
            rig.run(ms(600 + phase));
            if paused {
                rig.workers[0].life = Life::Paused;
            } else {
                rig.cut_off([worker(0)]);
            }
            rig.run(secs(8));
            rig.workers[0].life = Life::Running;
            rig.heal();
        }
        rig.run(secs(5));
        rig.phones
            .iter_mut()
            .for_each(|phone| phone.every = Some(ms(250)));
        rig.assert_flowing();
        assert!(rig.deaths().is_empty());
    }
}

#[test]
fn one_second_between_two_silences_keep_them_apart() {
    let mut rng = fastrand::Rng::with_seed(1);
    for round in 0..48 {
        let mut rig = Rig::busy(1 + round % 3, 3, 12);
        rig.phones.iter_mut().for_each(|phone| phone.every = None);
        rig.run(ms(rng.u64(500..1000)));
        // The first gap may come before the worker knows that it is cut off.
        for silence in [ms(rng.u64(..8000 >> (round % 4))), secs(8), secs(8)] {
            if rng.u8(..3) == 0 {
                rig.workers[0].life = Life::Paused;
            } else {
                rig.cut_off([worker(0)]);
            }
            rig.run(silence);
            rig.workers[0].life = Life::Running;
            rig.heal();
            rig.run(secs(1));
        }
        rig.run(secs(1));
        assert_eq!(rig.deaths(), BTreeSet::new(), "round {round}");
    }
}

#[test]
fn a_gap_between_two_silences_counts_though_the_only_balancer_is_paused_through_it() {
    for (pause, socket_is_full) in [(secs(1), false), (secs(8), false), (secs(8), true)] {
        let mut rig = Rig::busy(1, 3, 12);
        rig.cut_off([worker(0)]);
        rig.run(secs(7));
        rig.balancers[0].life = Life::Paused;
        if !socket_is_full {
            rig.heal();
        }
        rig.run(secs(1));
        rig.cut_off([worker(0)]);
        rig.run(pause - secs(1));
        rig.balancers[0].life = Life::Running;
        rig.run(secs(7));
        assert_eq!(rig.deaths(), BTreeSet::new(), "{pause:?}");
        rig.until(secs(8), "a true death is still found", |rig| {
            !rig.deaths().is_empty()
        });
    }
}

#[test]
fn a_death_covers_the_incarnation_that_a_worker_left_after_a_long_silence() {
    for stops in [false, true] {
        let mut rig = Rig::busy(1, 2, 6);
        rig.phones_of(0);
        rig.phones.iter_mut().for_each(|phone| phone.every = None);
        rig.cut_off([balancer(0)]);
        rig.run(secs(12));
        rig.heal();
        rig.run(secs(2));
        assert!(rig.deaths().is_empty());
        if stops {
            rig.workers[0].core.drain(rig.now, ms(100));
        } else {
            rig.workers[0].life = Life::Killed;
        }
        rig.run(ms(1200));
        let died = |(_, event): &&(_, _)| matches!(event, homing_fleet::Event::Died { .. });
        assert_eq!(rig.events.iter().filter(died).count(), 2);
    }
}

#[test]
fn a_backend_whose_heartbeats_alone_are_lost_stays_alive() {
    let mut rig = Rig::busy(2, 3, 12);
    rig.phones
        .iter_mut()
        .for_each(|phone| phone.every = Some(secs(15)));
    rig.lose = Box::new(|sent| sent.is_control() && [sent.from, sent.to].contains(&worker(0)));
    rig.run(secs(40));
    rig.phones
        .iter_mut()
        .for_each(|phone| phone.every = Some(ms(250)));
    rig.run(secs(15));
    rig.assert_flowing();
    assert!(rig.deaths().is_empty());
}

#[test]
fn a_backend_that_wakes_after_a_verdict_of_silence_replaces_its_ids_and_keeps_what_is_left() {
    let mut rig = Rig::busy(2, 3, 12);
    let (phones, before) = (
        rig.phones_of(0),
        rig.workers[0].core.listener().issuer().owner(),
    );
    // This one hears nothing until its owner is back, but a replay draws the token of its ID.
    rig.phones[phones[0]].dark = true;
    rig.workers[0].life = Life::Paused;
    rig.run(secs(14));
    let (packet, thief) = (
        rig.phones[phones[0]].last_sent.clone(),
        ([198, 18, 0, 1], 9).into(),
    );
    assert!(matches!(
        rig.arrive(0, thief, &packet),
        homing_fleet::Action::ToPhone { .. }
    ));
    rig.until(secs(10), "the others are reset", |rig| {
        all_reset(rig, &phones[1..])
    });
    rig.workers[0].life = Life::Running;
    rig.run(ms(300));
    assert!(rig.events.contains(&(worker(0), Event::Returned)));
    assert_ne!(rig.workers[0].core.listener().issuer().owner(), before);
    rig.phones[phones[0]].dark = false;
    rig.run(secs(20));
    let mut stolen = rig.strays.pop().unwrap();
    stolen.to = rig.phones[phones[0]].address(0);
    let survivor = &mut rig.phones[phones[0]];
    survivor.receive(rig.now, stolen);
    assert!(survivor.session.close_reason().is_none() && survivor.echoed + 2 > survivor.written);
    rig.phones.clear();
    rig.connect(24);
    rig.phones_of(0);
    rig.run(secs(12));
    rig.assert_flowing();
}

#[test]
fn balancers_that_never_knew_a_dead_owner_learn_of_it_from_its_ids() {
    for (life, all, limit) in [
        (Life::Vanished, false, 3),
        (Life::Killed, true, 5),
        (Life::Vanished, true, 15),
    ] {
        let mut rig = Rig::busy(3, 4, 16);
        let phones = rig.phones_of(0);
        phones
            .iter()
            .for_each(|&phone| rig.phones[phone].dark = true);
        rig.workers[0].life = life;
        rig.run(secs(12));
        (0..1 + 2 * usize::from(all)).for_each(|index| rig.start_balancer(index, Disk::Empty));
        rig.run(secs(1));
        phones
            .iter()
            .for_each(|&phone| rig.phones[phone].dark = false);
        rig.until(secs(limit + 2), "its phones are reset", |rig| {
            all_reset(rig, &phones)
        });
        rig.assert_flowing_except(&[0]);
    }
}

#[test]
fn a_new_life_is_not_reset_by_a_balancer_that_knows_only_of_the_last_death() {
    let mut rig = Rig::busy(2, 2, 8);
    rig.workers[0].life = Life::Killed;
    rig.run(secs(2));
    rig.cut_between(balancer(0), worker(0));
    rig.start_worker(0, Disk::Kept);
    rig.run(secs(1));
    rig.phones.clear();
    rig.connect(16);
    let phone = rig.phones_of(0)[0];
    rig.balancers[1].core.drain(rig.now, secs(60));
    rig.run(secs(20));
    assert_eq!(rig.balancers[1].core.state(), State::Draining);
    assert_eq!(rig.phones[phone].session.close_reason(), None);
    rig.assert_flowing();
}

#[test]
fn a_thousand_restarts_from_one_disk_and_one_clock_reading_repeat_no_id_or_token() {
    let mut rig = Rig::new(2, 1);
    let (mut ids, mut tokens) = (BTreeSet::new(), BTreeSet::new());
    for _ in 0..1000 {
        rig.start_worker(0, Disk::Old);
        assert_eq!(
            rig.workers[0].core.listener_mut().issuer_mut().reserve(),
            None
        );
        // The clock stands still, and the fleet answers at once.
        rig.workers[0].core.handle_timeout(rig.now);
        rig.send(balancer(0), worker(0), Vec::new());
        rig.settle();
        let issuer = rig.workers[0].core.listener_mut().issuer_mut();
        let first = issuer.reserve().unwrap();
        for counter in first.counter..first.counter + 32 {
            let (id, token) = issuer.mint(Serial { counter, ..first }).unwrap();
            assert!(ids.insert(id) && tokens.insert(token));
        }
    }
}

#[test]
fn a_spent_counter_starts_a_new_incarnation_and_keeps_the_sessions() {
    let mut rig = Rig::busy(2, 1, 4);
    let issuer = rig.workers[0].core.listener_mut().issuer_mut();
    let before = issuer.owner();
    while issuer.reserve().is_some() {}
    rig.run(secs(2));
    assert_ne!(rig.workers[0].core.listener().issuer().owner(), before);
    rig.connect(2);
    rig.run(secs(12));
    rig.assert_flowing();
}

#[test]
fn a_restarted_balancer_learns_of_a_death_from_the_first_packet_for_it() {
    let mut rig = Rig::busy(2, 2, 8);
    let phone = &rig.phones[rig.phones_of(0)[0]];
    let (from, packet) = (phone.address(0), phone.last_sent.clone());
    rig.workers[0].life = Life::Killed;
    rig.run(secs(2));
    rig.start_balancer(0, Disk::Empty);
    rig.until(secs(1), "it serves", |rig| rig.balancers[0].core.is_ready());
    rig.arrive(0, from, &packet);
    rig.run(ms(100));
    assert!(matches!(
        rig.arrive(0, from, &packet),
        homing_fleet::Action::ToPhone { .. }
    ));
}

#[test]
fn a_life_too_short_for_a_verdict_is_known_dead_from_its_successor() {
    let mut rig = Rig::busy(2, 1, 1);
    let (from, packet) = (rig.phones[0].address(0), rig.phones[0].last_sent.clone());
    rig.phones[0].dark = true;
    rig.start_worker(0, Disk::Kept);
    rig.run(ms(50));
    rig.workers[0].core.drain(rig.now, ms(0));
    rig.run(ms(100));
    rig.workers[0].life = Life::Killed;
    assert!(matches!(
        rig.arrive(0, from, &packet),
        homing_fleet::Action::ToPhone { .. }
    ));
}

#[test]
fn a_life_known_only_from_a_phones_packet_is_reset_by_its_successor() {
    let mut rig = Rig::busy(1, 2, 8);
    let phone = rig.phones_of(0)[0];
    rig.phones.iter_mut().for_each(|phone| phone.dark = true);
    rig.run(ms(100));
    rig.workers[0].life = Life::Killed;
    rig.start_balancer(0, Disk::Empty);
    rig.run(secs(1));
    let (from, packet) = (
        rig.phones[phone].address(0),
        rig.phones[phone].last_sent.clone(),
    );
    rig.arrive(0, from, &packet);
    rig.run(ms(100));
    assert!(rig.deaths().is_empty());
    rig.start_worker(0, Disk::Kept);
    rig.run(ms(20));
    rig.phones[phone].dark = false;
    rig.arrive(0, from, &packet);
    rig.until(RTT, "it is reset", |rig| all_reset(rig, &[phone]));
    rig.connect(8);
    rig.run(secs(1));
    assert!(rig.phones[8..].iter().any(|phone| phone.owner == Some(0)));
    assert!((rig.phones[8..].iter()).all(|phone| phone.session.close_reason().is_none()));
}

#[test]
fn old_packets_in_a_woken_balancers_socket_do_not_delay_a_verdict() {
    let mut rig = Rig::busy(3, 2, 12);
    rig.balancers[1].life = Life::Paused;
    rig.run(secs(2));
    rig.workers[1].life = Life::Vanished;
    rig.run(secs(6));
    rig.balancers[1].life = Life::Running;
    rig.until(secs(16), "the verdict", |rig| {
        rig.deaths().contains(&worker(1))
    });
}

#[test]
fn a_witness_that_stalls_does_not_hold_up_resets() {
    for stall in [300, 500, 700] {
        let mut rig = Rig::busy(2, 2, 2);
        let phones = rig.phones_of(0);
        rig.workers[0].life = Life::Vanished;
        rig.until(secs(15), "the verdict", |rig| all_reset(rig, &phones));
        let phone = &rig.phones[phones[0]];
        let (from, probe) = (phone.address(0), phone.last_sent.clone());
        for round in 0..10 {
            rig.balancers[1].life = Life::Paused;
            rig.run(ms(stall));
            rig.wake_to_its_messages(1);
            rig.run(ms(200));
            let action = rig.arrive(0, from, &probe);
            assert!(
                matches!(action, Action::ToPhone { .. }),
                "stall {round} of {stall} ms: {action:?}"
            );
        }
    }
}

#[test]
fn balancers_that_all_hear_each_other_need_no_majority() {
    for (balancers, lost) in [(3, 5), (2, 6), (1, 5)] {
        let mut rig = Rig::busy(balancers, 6, 48);
        let phones: Vec<_> = (0..lost).flat_map(|index| rig.phones_of(index)).collect();
        (0..lost).for_each(|index| rig.workers[index].life = Life::Vanished);
        rig.until(secs(15), "their phones are reset", |rig| {
            all_reset(rig, &phones)
        });
        assert_eq!(rig.deaths().len(), lost);
    }
}

#[test]
fn one_lost_heartbeat_casts_no_doubt() {
    for phase in 0..10 {
        let mut rig = Rig::new(2, 1);
        rig.run(ms(1000 + 30 * phase));
        let (view, lost) = (
            rig.balancers[0].core.view().clone(),
            std::cell::Cell::new(false),
        );
        rig.lose = Box::new(move |sent| {
            (sent.from, sent.to) == (worker(0), balancer(0)) && !lost.replace(true)
        });
        rig.run(secs(2));
        assert!(std::sync::Arc::ptr_eq(&view, rig.balancers[0].core.view()));
    }
}

#[test]
fn a_verdict_that_only_an_absent_balancer_remembers_ends_no_later_session() {
    let mut rig = Rig::new(2, 2);
    rig.cut_off([worker(0)]);
    rig.run(secs(12));
    assert_eq!(rig.deaths(), BTreeSet::from([worker(0)]));
    rig.balancers[0].life = Life::Paused;
    rig.start_balancer(1, Disk::Empty);
    rig.heal();
    rig.run(secs(2));
    rig.connect(12);
    rig.phones_of(0);
    rig.balancers[0].life = Life::Running;
    rig.run(secs(3));
    rig.assert_flowing();
}

#[test]
fn phones_with_no_other_backend_are_told_within_15_s_though_a_balancer_is_silent() {
    let mut rig = Rig::busy(4, 1, 8);
    let phones = rig.phones_of(0);
    (rig.balancers[0].life, rig.workers[0].life) = (Life::Vanished, Life::Vanished);
    rig.until(secs(13), "they are reset", |rig| all_reset(rig, &phones));
}

#[test]
fn a_worker_that_has_yet_to_hear_of_its_death_loses_only_its_older_sessions() {
    let mut rig = Rig::busy(2, 1, 3);
    rig.phones.iter_mut().for_each(|phone| phone.dark = true);
    // Balancer 1 misses the verdict, and then gives the worker sessions.
    rig.start_balancer(2, Disk::Empty);
    rig.start_balancer(3, Disk::Empty);
    rig.run(secs(2));
    rig.lose = Box::new(|sent| {
        let ends = [sent.from, sent.to];
        ends.contains(&worker(0)) || ends.contains(&balancer(1))
    });
    rig.run(secs(14));
    assert_eq!(rig.deaths(), BTreeSet::from([worker(0)]));
    rig.lose = Box::new(|sent| {
        let ends = [sent.from, sent.to];
        let is_open = ends.contains(&worker(0)) && ends.contains(&balancer(1));
        sent.is_control() || !is_open
    });
    for index in [0, 2, 3] {
        rig.balancers[index].life = Life::Paused;
    }
    rig.run(secs(1));
    rig.dial(1);
    rig.run(ms(5));
    let first = rig.phones[3].last_sent.clone();
    rig.arrive(1, rig.phones[3].address(0), &first);
    rig.run(ms(10));
    assert_eq!(
        rig.workers[0]
            .core
            .listener()
            .stats()
            .handshakes_in_progress,
        1
    );
    rig.heal();
    rig.balancers
        .iter_mut()
        .for_each(|it| it.life = Life::Running);
    rig.run(secs(3));
    assert!(rig.events.contains(&(worker(0), Event::Returned)));
    let phone = &rig.phones[3];
    assert!(phone.session.close_reason().is_none() && phone.echoed > 0);
}

#[test]
fn a_verdict_reached_across_a_cut_ends_no_session_that_began_after_the_cut() {
    let mut rig = Rig::busy(3, 4, 16);
    rig.phones.iter_mut().for_each(|phone| phone.dark = true);
    rig.cut_off([balancer(0), worker(0)]);
    rig.run(secs(14));
    assert_eq!(rig.deaths(), BTreeSet::from([worker(0)]));
    (1..3).for_each(|index| rig.balancers[index].life = Life::Paused);
    rig.heal();
    rig.run(secs(2));
    rig.phones.clear();
    rig.connect(24);
    rig.phones_of(0);
    (1..3).for_each(|index| rig.balancers[index].life = Life::Running);
    rig.run(secs(3));
    assert!(rig.events.contains(&(worker(0), Event::Returned)));
    rig.assert_flowing();
}
