//! No balancer resets a worker that is serving through another.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use homing_fleet::{Event, State};

use crate::rig::{Datagram, Disk, Life, Rig, balancer, ms, secs, worker};

fn touches(sent: &Datagram, node: SocketAddr) -> bool {
    [sent.from, sent.to].contains(&node)
}

pub fn is_between(sent: &Datagram, one: SocketAddr, other: SocketAddr) -> bool {
    touches(sent, one) && touches(sent, other)
}

fn is_blind_spot(sent: &Datagram) -> bool {
    is_between(sent, balancer(0), worker(0))
}

#[test]
fn a_worker_whose_heartbeats_reach_no_balancer_for_20_s_loses_no_session() {
    for (phase, refused) in (0..5).flat_map(|phase| [(phase, false), (phase, true)]) {
        let mut rig = Rig::busy(2, 4, 24);
        rig.run(ms(100 * phase));
        let mute = |sent: &Datagram| sent.is_control() && touches(sent, balancer(1));
        rig.lose = Box::new(mute);
        rig.run(secs(2));
        rig.lose = Box::new(move |sent| mute(sent) || is_blind_spot(sent));
        rig.refuse = Box::new(move |sent| refused && is_blind_spot(sent));
        rig.run(secs(2));
        // Hearing no worker while it is cut off itself does not make it hasty.
        let cut = move |sent: &Datagram| phase == 0 && touches(sent, balancer(0));
        rig.lose = Box::new(move |sent| mute(sent) || is_blind_spot(sent) || cut(sent));
        rig.run(secs(2));
        rig.lose = Box::new(move |sent| mute(sent) || is_blind_spot(sent));
        rig.run(secs(16));
        rig.lose = Box::new(mute);
        rig.refuse = Box::new(|_| false);
        assert!(rig.deaths().is_empty(), "phase {phase}, refused {refused}");
        rig.assert_flowing();
        assert!(rig.deaths().is_empty());

        rig.heal();
        rig.run(secs(1));
        rig.workers[0].life = Life::Vanished;
        rig.until(secs(13), "a true death is still found", |rig| {
            rig.deaths().contains(&worker(0))
        });
    }
}

#[test]
fn a_balancer_cut_from_a_worker_and_from_every_other_balancer_resets_nothing() {
    for restarts in [false, true] {
        let mut rig = Rig::busy(3, 6, 36);
        rig.lose = Box::new(|sent| {
            let apart = |other| is_between(sent, balancer(0), balancer(other));
            // Balancer 2 is no seed, so after a restart only workers can name it.
            apart(1) || apart(2) || is_blind_spot(sent) || is_between(sent, balancer(1), worker(0))
        });
        if restarts {
            rig.start_balancer(0, Disk::Empty);
        }
        rig.run(secs(30));
        rig.heal();
        rig.assert_flowing();
        assert!(rig.deaths().is_empty());
    }
}

#[test]
fn a_worker_that_can_send_and_not_receive_is_declared_dead() {
    for balancers in 1..=3 {
        let mut rig = Rig::busy(balancers, 4, 20);
        rig.lose = Box::new(|sent| sent.to == worker(0));
        rig.until(secs(13), "a verdict", |rig| {
            rig.deaths().contains(&worker(0))
        });
    }
}

#[test]
fn a_firewall_that_refuses_only_what_a_balancer_sends_kills_nobody() {
    for phase in 0..5 {
        let mut rig = Rig::busy(2, 3, 12);
        rig.phones.iter_mut().for_each(|phone| phone.every = None);
        rig.run(ms(500 + 100 * phase));
        rig.refuse = Box::new(|sent| sent.from == balancer(0));
        rig.run(secs(15));
        assert!(rig.deaths().is_empty());
    }
}

/// Each direction of each link may lose or refuse everything, or lose its heartbeats alone.
/// Worker 0 and balancer 1 hear each other, and worker 1 hears every balancer.
#[test]
fn random_faults_on_the_other_links_never_kill_a_serving_worker() {
    for seed in 0..200 {
        let (mut rng, balancers) = (fastrand::Rng::with_seed(seed), 2 + seed as usize % 2);
        let mut rig = Rig::busy(balancers, 2, 6);
        let nodes: Vec<_> = (0..balancers)
            .map(balancer)
            .chain([0, 1].map(worker))
            .collect();
        let mut loses_all = BTreeMap::new();
        for (&from, &to) in nodes.iter().flat_map(|a| nodes.iter().map(move |b| (a, b))) {
            let link = [from, to];
            let needed = link.contains(&worker(1))
                || link.contains(&worker(0)) && link.contains(&balancer(1));
            loses_all.extend((!needed && rng.u8(..4) > 0).then(|| (link, rng.bool())));
        }
        let mut refusing = loses_all.clone();
        refusing.retain(|_, all| *all && rng.bool());
        let drawn = format!("{loses_all:?}, refusing {refusing:?}");
        rig.refuse = Box::new(move |sent| refusing.contains_key(&[sent.from, sent.to]));
        rig.lose = Box::new(move |sent| {
            (loses_all.get(&[sent.from, sent.to])).is_some_and(|all| *all || sent.is_control())
        });
        rig.run(secs(30));
        // A quorum that does not hear balancer 1 may go by silence, but nobody has proof.
        let is_wrong = |event: &Event| match event {
            Event::Died { .. } => true,
            Event::Silent(_) => rig.balancers[1].core.state() == State::Ready,
            _ => false,
        };
        assert!(
            !rig.events.iter().any(|(_, it)| is_wrong(it)),
            "{drawn}: {:?}",
            rig.events
        );
    }
}

#[test]
fn a_rotation_keeps_the_keys_of_a_worker_whose_heartbeats_are_lost() {
    for restarts in [false, true] {
        let mut rig = Rig::busy(3, 4, 24);
        let phone = rig.phones_of(0)[0];
        rig.phones[phone].dark = true;
        rig.lose = Box::new(|sent| sent.is_control() && touches(sent, worker(0)));
        if restarts {
            (0..3).for_each(|index| rig.start_balancer(index, Disk::Empty));
        }
        rig.run(secs(15));
        for _ in 0..10 {
            let _ = rig.balancers[0].core.rotate(rig.now);
            rig.run(secs(2));
        }
        assert_eq!(rig.balancers[0].core.report().epoch, 6);
        rig.phones[phone].dark = false;
        rig.assert_flowing();
    }
}

/// Balancer 0 and worker 0 against the rest. Phones reach both sides.
fn cut_off_together(balancers: usize, workers: usize) -> Rig {
    let mut rig = Rig::busy(balancers, workers, 24);
    rig.cut_off([balancer(0), worker(0)]);
    rig
}

/// Which balancers the router uses.
pub fn ready(rig: &Rig) -> Vec<bool> {
    let grades = rig.states().into_iter().map(State::grade);
    let best = grades.clone().max().flatten();
    grades.map(|it| it.is_some() && it == best).collect()
}

#[test]
fn a_balancer_cut_off_with_a_backend_stands_aside_until_the_cut_heals() {
    let mut rig = cut_off_together(3, 4);
    rig.until(secs(6), "it stands aside", |rig| {
        ready(rig) == [false, true, true]
    });
    assert_eq!(rig.balancers[0].core.state(), State::Degraded);
    rig.run(secs(25));
    assert_eq!(ready(&rig), [false, true, true]);
    rig.assert_flowing_except(&[0]);
    rig.heal();
    rig.until(secs(1), "it serves", |rig| ready(rig) == [true; 3]);
}

#[test]
fn a_balancer_cut_off_with_a_backend_stands_aside_again_after_a_restart() {
    for disk in [Disk::Kept, Disk::Empty] {
        let mut rig = Rig::busy(3, 4, 24);
        rig.run(secs(2));
        rig.cut_off([balancer(0), worker(0)]);
        rig.run(secs(10));
        rig.start_balancer(0, disk);
        rig.run(secs(4));
        assert_eq!(ready(&rig), [false, true, true], "{disk:?}");
    }
}

#[test]
fn two_equal_halves_are_both_degraded_and_reset_nothing() {
    let mut rig = cut_off_together(2, 2);
    rig.until(secs(6), "both are degraded", |rig| {
        rig.states() == [State::Degraded; 2]
    });
    rig.run(secs(30));
    assert_eq!(rig.states(), [State::Degraded; 2]);
    rig.heal();
    rig.assert_flowing();
    assert!(rig.deaths().is_empty());
}

#[test]
fn the_last_balancer_stays_ready_whatever_is_replayed_or_made_up() {
    for outlived_the_cut in [false, true] {
        let mut rig = cut_off_together(3, 4);
        rig.run(secs(8 * u64::from(outlived_the_cut)));
        let seen: Vec<_> = rig.phones.iter().map(|it| it.last_sent.clone()).collect();
        (1..3).for_each(|index| rig.balancers[index].life = Life::Vanished);
        (1..4).for_each(|index| rig.workers[index].life = Life::Vanished);
        for second in 0..130 {
            for packet in &seen {
                let junk = [&packet[..2], &rig.seed(), &[0; 20]].concat();
                rig.arrive(0, rig.phones[0].address(0), packet);
                rig.arrive(0, rig.phones[0].address(0), &junk);
            }
            rig.run(secs(1));
            assert!(rig.balancers[0].core.is_ready(), "at {second} s");
        }
    }
}

#[test]
fn queues_of_a_second_and_lost_heartbeats_kill_nobody() {
    for (balancers, percent_lost) in [(1, 0), (1, 50), (1, 70), (2, 30), (3, 60)] {
        let mut rig = Rig::busy(balancers, 3, 12);
        let rng = std::cell::RefCell::new(fastrand::Rng::with_seed(percent_lost));
        rig.lose = Box::new(move |_| rng.borrow_mut().u64(..100) < percent_lost);
        rig.queue = secs(1);
        rig.run(secs(120));
        rig.queue = ms(0);
        rig.heal();
        rig.run(secs(3));
        rig.assert_flowing();
        assert!(rig.deaths().is_empty());
    }
}

#[test]
fn a_balancer_that_falls_silent_while_it_drains_is_not_taken_to_have_stopped() {
    let mut rig = Rig::busy(2, 4, 24);
    rig.balancers[1].core.drain(rig.now, secs(60));
    rig.run(ms(100));
    rig.lose =
        Box::new(|sent| is_blind_spot(sent) || sent.is_control() && touches(sent, balancer(1)));
    rig.run(secs(20));
    assert!(rig.deaths().is_empty());
}

/// Ten of twelve workers end as `life` says, and `then` follows. Every balancer restarts, a balancer
/// and a worker are lost, and phones offer the ten's IDs. Says whether that worker is found dead in time.
fn is_judged_among_old_ids(life: Life, then: impl Fn(&mut Rig)) -> bool {
    let mut rig = Rig::busy(3, 12, 120);
    let old: Vec<_> = rig
        .phones
        .drain(..)
        .map(|it| (it.address(0), it.last_sent))
        .collect();
    (2..12).for_each(|index| rig.workers[index].life = life);
    then(&mut rig);
    (0..3).for_each(|index| rig.start_balancer(index, Disk::Kept));
    rig.run(secs(3));
    (rig.balancers[2].life, rig.workers[1].life) = (Life::Vanished, Life::Vanished);
    for (from, packet) in &old {
        (0..2).for_each(|index| _ = rig.arrive(index, *from, packet));
    }
    rig.run(secs(13));
    rig.deaths().contains(&worker(1))
}

#[test]
fn replaying_the_ids_of_forgotten_workers_undoes_no_majority() {
    assert!(is_judged_among_old_ids(Life::Killed, |rig| rig.run(secs(15))));
    assert!(is_judged_among_old_ids(Life::Vanished, |rig| {
        rig.run(secs(15));
    }));
    assert!(is_judged_among_old_ids(Life::Vanished, |rig| {
        (0..3).for_each(|index| rig.start_balancer(index, Disk::Kept));

        rig.run(secs(615));
    }));
}

#[test]
fn workers_that_vanish_as_every_balancer_restarts_hold_up_no_verdict() {
    assert!(is_judged_among_old_ids(Life::Vanished, |_| {}));
}

#[test]
fn a_moment_without_workers_hurries_no_verdict_once_the_other_balancers_are_mute() {
    let mut rig = Rig::busy(3, 2, 12);
    rig.run(secs(2));
    rig.workers.iter_mut().for_each(|it| it.life = Life::Paused);
    rig.run(secs(2));
    rig.workers
        .iter_mut()
        .for_each(|it| it.life = Life::Running);
    (2..6).for_each(|index| rig.start_worker(index, Disk::Empty));
    let is_mute = |sent: &Datagram| (1..3).any(|it| touches(sent, balancer(it)));
    rig.lose = Box::new(is_blind_spot);
    rig.run(ms(500));
    rig.lose = Box::new(move |sent| is_blind_spot(sent) || sent.is_control() && is_mute(sent));
    rig.run(secs(18));
    assert!(rig.deaths().is_empty());
}

#[test]
fn the_only_worker_is_relayed_to_through_a_mute_balancer_for_any_time() {
    let mut rig = Rig::busy(3, 1, 12);
    rig.lose = Box::new(|sent| {
        let is_mute = sent.is_control() && touches(sent, balancer(1));
        is_mute || is_blind_spot(sent) || is_between(sent, balancer(2), worker(0))
    });
    rig.run(secs(60));
    rig.assert_flowing();
    assert!(rig.deaths().is_empty());
}

#[test]
fn a_third_of_the_fleet_is_found_dead_in_time_though_half_of_all_packets_are_lost() {
    for seed in 0..5 {
        let mut rig = Rig::new(9, 60);
        let rng = std::cell::RefCell::new(fastrand::Rng::with_seed(seed));
        // A flood fills the queues in front of the balancers.
        rig.lose = Box::new(move |sent| {
            (0..9).any(|it| sent.to == balancer(it)) && rng.borrow_mut().bool()
        });
        rig.run(secs(3));
        (6..9).for_each(|index| rig.balancers[index].life = Life::Vanished);
        (40..60).for_each(|index| rig.workers[index].life = Life::Vanished);
        rig.run(secs(13));
        let died = |(_, event): &&(_, Event)| matches!(event, Event::Silent(_));
        assert_eq!(rig.events.iter().filter(died).count(), 6 * 20);
        assert_eq!(rig.deaths(), (40..60).map(worker).collect());
    }
}

/// Phones' packets come to a balancer each second, whether or not it is ready.
pub fn offer_ids(rig: &mut Rig, index: usize, phones: &[usize], seconds: u64) {
    for _ in 0..seconds {
        for &phone in phones {
            let phone = &rig.phones[phone];
            rig.arrive(index, phone.address(0), &phone.last_sent.clone());
        }
        rig.run(secs(1));
    }
}

#[test]
fn balancers_that_restart_on_the_small_side_of_a_cut_reset_nothing() {
    for seed in 0..60 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut rig = Rig::busy(4, 5, 30);
        rig.run(secs(2));
        // Both seeds may be on the small side.
        let (balancers, workers) = (rng.usize(1..=2), rng.usize(..=2));
        rig.cut_off((0..balancers).map(balancer).chain((0..workers).map(worker)));
        let mut restarts = Vec::new();
        for _ in 0..rng.u8(1..=3) {
            rig.run(ms(rng.u64(..3000)));
            let disk = rng.choice([Disk::Kept, Disk::Empty]).unwrap();
            restarts.push((rng.usize(..balancers), disk));
            rig.start_balancer(restarts[restarts.len() - 1].0, disk);
        }
        let phone = [rig.phones_of(4)[0]];
        offer_ids(&mut rig, restarts[restarts.len() - 1].0, &phone, 28);
        let small_side: Vec<_> = (0..workers).map(worker).collect();
        let deaths = rig.deaths();
        assert!(
            deaths.iter().all(|it| small_side.contains(it)),
            "{balancers} balancers, {workers} workers, {restarts:?}: {deaths:?}"
        );
        rig.heal();
        rig.assert_flowing_except(&Vec::from_iter(0..workers));
    }
}

#[test]
fn a_balancer_that_restarts_on_the_large_side_of_a_cut_still_finds_the_dead() {
    for disk in [Disk::Kept, Disk::Empty] {
        let mut rig = Rig::busy(3, 4, 24);
        rig.run(secs(2));
        let phone = [rig.phones_of(0)[0]];
        (rig.balancers[1].life, rig.workers[0].life) = (Life::Vanished, Life::Vanished);
        rig.start_balancer(0, disk);
        offer_ids(&mut rig, 0, &phone, 14);
        assert_eq!(rig.deaths(), [worker(0)].into());
    }
}

#[test]
fn nodes_that_are_added_on_the_small_side_of_a_cut_make_no_majority_of_the_old_count() {
    for adds_a_balancer in [false, true] {
        let mut rig = Rig::busy(2, 3, 18);
        rig.stated = Some(4);
        rig.run(secs(2));
        let phone = [rig.phones_of(0)[0]];
        rig.cut_off([balancer(1), balancer(2), worker(2), worker(3)]);
        rig.run(secs(2));
        rig.start_balancer(1, Disk::Kept);
        match adds_a_balancer {
            true => rig.start_balancer(2, Disk::Empty),
            false => rig.start_worker(3, Disk::Empty),
        }
        offer_ids(&mut rig, 1, &phone, 20);
        assert!(!rig.deaths().contains(&worker(0)), "{adds_a_balancer}");
    }
}

#[test]
fn a_zone_that_was_down_while_the_fleet_grew_condemns_nobody_by_its_old_count() {
    let mut rig = Rig::new(2, 1);
    rig.run(secs(2));
    (rig.balancers[1].life, rig.workers[0].life) = (Life::Killed, Life::Killed);
    (1..6).for_each(|index| rig.start_worker(index, Disk::Empty));
    rig.run(secs(15));
    rig.connect(20);
    rig.cut_off([balancer(1), worker(0)]);
    rig.start_balancer(1, Disk::Kept);
    rig.start_worker(0, Disk::Kept);
    rig.run(secs(2));
    offer_ids(&mut rig, 1, &Vec::from_iter(0..20), 20);
    assert_eq!(rig.deaths(), [worker(0)].into());
}

#[test]
fn old_ids_cost_restarted_balancers_no_majority_though_a_seed_has_never_run() {
    let mut rig = Rig::new(0, 0);
    rig.cut_off([balancer(1)]);
    (0..3).for_each(|index| rig.start_balancer(index, Disk::Empty));
    rig.balancers[1].life = Life::Vanished;
    (0..6).for_each(|index| rig.start_worker(index, Disk::Empty));
    rig.run(secs(2));
    rig.connect(36);
    rig.phones.iter_mut().for_each(|phone| phone.dark = true);
    (6..9).for_each(|index| rig.start_worker(index, Disk::Empty));
    (0..6).for_each(|index| rig.workers[index].life = Life::Killed);
    rig.run(secs(3));
    (0..6).for_each(|index| rig.workers[index].life = Life::Vanished);
    for index in [0, 2] {
        rig.start_balancer(index, Disk::Kept);
        rig.run(secs(1));
    }
    rig.events.clear();
    offer_ids(&mut rig, 0, &Vec::from_iter(0..36), 14);
    assert_eq!(rig.deaths(), (0..6).map(worker).collect());
}

#[test]
fn a_zone_with_an_old_count_condemns_nobody_however_late_its_phones_come() {
    for (balancers, phones) in [(2, 20), (2, 1)] {
        let mut rig = Rig::new(balancers, 1);
        rig.run(secs(2));
        (1..balancers).for_each(|index| rig.balancers[index].life = Life::Killed);
        rig.workers[0].life = Life::Killed;
        (1..6).for_each(|index| rig.start_worker(index, Disk::Empty));
        rig.run(secs(15));
        rig.connect(20);
        rig.phones.iter_mut().for_each(|phone| phone.dark = true);
        rig.cut_off((1..balancers).map(balancer).chain([worker(0)]));
        (1..balancers).for_each(|index| rig.start_balancer(index, Disk::Kept));
        rig.start_worker(0, Disk::Kept);
        rig.run(secs(30));
        offer_ids(&mut rig, 1, &Vec::from_iter(0..phones), 20);
        let case = format!("{balancers} balancers, {phones} phones");
        assert_eq!(rig.deaths(), [worker(0)].into(), "{case}");
    }
}

#[test]
fn a_small_zone_that_starts_behind_a_cut_condemns_no_worker_that_joins_the_larger_side() {
    let mut rig = Rig::new(3, 7);
    rig.run(secs(2));
    rig.cut_off([balancer(1), worker(4), worker(5), worker(6)]);
    rig.run(secs(15));
    rig.start_balancer(1, Disk::Kept);
    (4..7).for_each(|index| rig.start_worker(index, Disk::Kept));
    rig.run(secs(4));
    rig.events.clear();
    rig.cut_off([balancer(1), worker(5), worker(6)]);
    rig.run(secs(20));
    assert!(
        !rig.events
            .iter()
            .any(|(_, it)| *it == Event::Silent(worker(4)))
    );
}

#[test]
fn a_small_zone_that_starts_again_behind_a_cut_ends_no_session_of_the_rest() {
    for disk in [Disk::Kept, Disk::Empty] {
        let mut rig = Rig::busy(3, 8, 48);
        rig.run(secs(2));
        let phone = [rig.phones_of(7)[0]];
        rig.cut_off([balancer(0), worker(0), worker(1), worker(2)]);
        rig.start_balancer(0, disk);
        (0..3).for_each(|index| rig.start_worker(index, disk));
        offer_ids(&mut rig, 0, &phone, 20);
        rig.workers[0].life = Life::Vanished;
        offer_ids(&mut rig, 0, &phone, 14);
        assert_eq!(rig.deaths(), (0..3).map(worker).collect(), "{disk:?}");
        rig.heal();
        rig.assert_flowing_except(&[0, 1, 2]);
    }
}
