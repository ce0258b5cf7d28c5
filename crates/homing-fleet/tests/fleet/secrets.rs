//! Replacing the fleet secret.

use homing_fleet::replacement::{DroppedSecret, Replacement};
use homing_fleet::{Event, Report, Secrets, State};
use homing_quic::CloseReason;

use crate::epochs::routes;
use crate::rig::{Disk, Life, Rig, balancer, ms, secrets, secs, worker};

fn both() -> Secrets {
    secrets().with_new([8; 32]).unwrap()
}

fn only_new() -> Secrets {
    both().without_old().unwrap()
}

fn takes(report: Report, file: &Secrets) -> bool {
    file.can_replace(report.secrets).is_ok()
}

/// What `homing keys retire-secret` concludes from one balancer.
fn can_retire(rig: &Rig, index: usize) -> bool {
    let core = &rig.balancers[index].core;
    let replacement = Replacement::new(&both(), core.status(rig.now), &core.nodes(rig.now));
    replacement.waits().is_none()
}

fn workers_use_new(rig: &Rig) -> Vec<bool> {
    let reports = rig.workers.iter().map(|node| node.core.report());
    reports.map(|it| it.secrets.uses_new).collect()
}

/// A fleet whose old secret can be retired.
fn moved(balancers: usize, workers: usize) -> Rig {
    let mut rig = Rig::busy(balancers, workers, 8);
    set_secrets_everywhere(&mut rig, &both());
    rig.until(secs(5), "it can be retired", |rig| can_retire(rig, 0));
    rig
}

fn set_secrets_everywhere(rig: &mut Rig, secrets: &Secrets) {
    rig.secrets = secrets.clone();
    for index in 0..rig.balancers.len().max(rig.workers.len()) {
        if let Some(node) = rig.workers.get_mut(index) {
            node.core.set_secrets(rig.now, secrets.clone());
        }
        if let Some(node) = rig.balancers.get_mut(index) {
            node.core.set_secrets(rig.now, secrets.clone());
        }
        rig.run(secs(1));
    }
}

fn nodes_needing_old(rig: &Rig) -> usize {
    let nodes = rig.balancers[0].core.nodes(rig.now);
    nodes
        .iter()
        .filter(|node| node.report.secrets.needs_old)
        .count()
}

#[test]
fn replacing_the_secret_node_by_node_ends_no_session() {
    let mut rig = Rig::busy(3, 3, 12);
    let first = rig.phones[0].last_sent.clone();
    let both = secrets().with_new([8; 32]).unwrap();
    set_secrets_everywhere(&mut rig, &both);
    rig.until(secs(5), "no node needs the old secret", |rig| {
        nodes_needing_old(rig) == 0
    });
    // A node that restarts meanwhile does not go back to the old one.
    rig.start_balancer(1, Disk::Kept);
    rig.start_worker(3, Disk::Empty);
    rig.run(secs(2));
    assert_eq!(nodes_needing_old(&rig), 0);
    set_secrets_everywhere(&mut rig, &both.without_old().unwrap());
    rig.assert_flowing();
    assert_eq!((rig.dropped, rig.deaths().len()), (0, 0));
    assert!(!routes(&mut rig, &first));
    assert_eq!(
        rig.ask(
            &secrets(),
            balancer(0),
            homing_fleet::admin::Request::Status
        ),
        None
    );

    rig.start_balancer(0, Disk::Kept);
    rig.workers[0].life = Life::Killed;
    rig.run(secs(3));
    assert!(
        !rig.events
            .iter()
            .any(|(_, event)| matches!(event, Event::DamagedState(_)))
    );
    for phone in rig.phones_of(0) {
        assert_eq!(
            rig.phones[phone].session.close_reason(),
            Some(&CloseReason::Reset)
        );
    }
}

/// A fleet that has replaced its secret, by way of the text of the files.
fn with_retired_secret() -> Rig {
    let mut rig = Rig::busy(2, 2, 8);
    let both = secrets().with_new([8; 32]).unwrap();
    set_secrets_everywhere(&mut rig, &both);
    rig.run(secs(5));
    let file = both.without_old().unwrap().to_file();
    set_secrets_everywhere(&mut rig, &Secrets::parse(file.as_bytes()).unwrap());
    rig
}

#[test]
fn nodes_that_hold_a_retired_secret_form_no_second_fleet() {
    let mut rig = with_retired_secret();
    assert!(!rig.events.iter().any(|(_, event)| event.is_warning()));
    let present = std::mem::replace(&mut rig.secrets, secrets());
    rig.start_balancer(1, Disk::Empty);
    rig.start_worker(2, Disk::Empty);
    for _ in 0..500 {
        rig.run(ms(10));
        assert!(rig.balancers[0].core.is_ready() && !rig.balancers[1].core.is_ready());
        assert_ne!(rig.workers[2].core.state(), State::Ready);
    }
    let old = secrets().fingerprints().next().unwrap();
    for node in [balancer(1), worker(2)] {
        assert!(rig.events.contains(&(node, Event::OwnSecretRetired(old))));
    }
    let seen = |(_, event): &&(_, Event)| matches!(event, Event::RetiredSecretSeen { .. });
    assert_eq!(rig.events.iter().filter(seen).count(), 1);
    rig.assert_flowing();

    rig.balancers[1].core.set_secrets(rig.now, present.clone());
    rig.workers[2].core.set_secrets(rig.now, present);
    rig.until(secs(2), "they serve", |rig| {
        rig.balancers[1].core.is_ready() && rig.workers[2].core.state() == State::Ready
    });
}

#[test]
fn word_of_a_retirement_stops_no_node_that_holds_the_new_secret() {
    let mut rig = with_retired_secret();
    let both = secrets().with_new([8; 32]).unwrap();
    rig.balancers[1].core.set_secrets(rig.now, both.clone());
    rig.workers[1].core.set_secrets(rig.now, both);
    (rig.secrets, rig.tape) = (secrets(), Some(Vec::new()));
    rig.start_worker(2, Disk::Empty);
    rig.run(secs(1));
    let mut tape = rig.tape.take().unwrap();
    tape.retain(|sent| (sent.from, sent.to) == (balancer(0), worker(2)));
    assert!(!tape.is_empty());
    for to in [balancer(0), balancer(1), worker(0), worker(1)] {
        tape.iter()
            .for_each(|it| rig.send(balancer(0), to, it.bytes.clone()));
    }
    rig.run(secs(2));
    assert!(rig.balancers.iter().all(|node| node.core.is_ready()));
    assert!(
        rig.workers[..2]
            .iter()
            .all(|it| it.core.state() == State::Ready)
    );
}

#[test]
fn workers_keep_to_the_old_secret_while_a_balancer_that_may_be_running_lacks_the_new() {
    let mut rig = Rig::busy(2, 2, 8);
    rig.balancers[0].core.set_secrets(rig.now, both());
    (rig.workers.iter_mut()).for_each(|node| node.core.set_secrets(rig.now, both()));
    for life in [Life::Running, Life::Paused, Life::Running] {
        rig.balancers[1].life = life;
        rig.run(secs(20));
        assert_eq!(workers_use_new(&rig), [false; 2], "{life:?}");
    }
    // Nor does it matter that the other balancer has never heard it.
    (rig.balancers[1].life, rig.secrets) = (Life::Paused, both());
    rig.start_balancer(0, Disk::Kept);
    rig.run(secs(20));
    assert_eq!(workers_use_new(&rig), [false; 2]);
    rig.balancers[1].life = Life::Killed;
    rig.run(secs(5));
    assert_eq!(workers_use_new(&rig), [true; 2]);
    rig.assert_flowing();
    assert_eq!((rig.dropped, rig.deaths().len()), (0, 0));
}

#[test]
fn every_node_takes_the_last_file_as_soon_as_the_old_secret_can_be_retired() {
    for phase in 0..10 {
        let mut rig = Rig::busy(2, 2, 8);
        rig.run(ms(50 * phase));
        rig.start_balancer(1, Disk::Kept);
        rig.phones[0].dark = true;
        set_secrets_everywhere(&mut rig, &both());
        rig.run(secs(2));
        rig.phones[0].dark = false;
        rig.until(secs(10), "it can be retired", |rig| {
            can_retire(rig, 0) || can_retire(rig, 1)
        });
        assert!((rig.balancers.iter()).all(|it| takes(it.core.report(), &only_new())));
        assert!((rig.workers.iter()).all(|it| takes(it.core.report(), &only_new())));
    }
}

#[test]
fn a_worker_that_restarts_mints_nothing_under_the_old_secret() {
    let mut rig = moved(3, 2);
    rig.balancers[1].life = Life::Paused;
    rig.start_worker(1, Disk::Kept);
    for _ in 0..600 {
        rig.run(ms(5));
        assert!(!rig.workers[1].core.report().secrets.needs_old);
    }
    assert_eq!(rig.workers[1].core.state(), State::Ready);
    assert!(takes(rig.balancers[0].core.report(), &only_new()));
}

#[test]
fn a_balancer_that_comes_back_with_the_old_file_stands_aside_and_moves_no_worker_back() {
    let mut rig = moved(3, 2);
    rig.phones[0].dark = true;
    rig.secrets = secrets();
    rig.start_balancer(2, Disk::Kept);
    for _ in 0..2000 {
        rig.run(ms(10));
        assert!(workers_use_new(&rig) == [true; 2] && !rig.balancers[2].core.is_ready());
    }
    assert_eq!(rig.balancers[2].core.state(), State::LacksSecret);
    assert!((rig.balancers.iter()).all(|it| takes(it.core.report(), &only_new())));
    set_secrets_everywhere(&mut rig, &only_new());
    assert!(rig.balancers.iter().all(|it| it.core.is_ready()));
    rig.phones[0].dark = false;
    rig.assert_flowing();
}

#[test]
fn workers_go_back_if_every_balancer_comes_back_with_the_old_file() {
    let mut rig = moved(2, 2);
    rig.phones[0].dark = true;
    rig.secrets = secrets();
    (0..2).for_each(|index| rig.start_balancer(index, Disk::Kept));
    rig.run(secs(10));
    assert!(workers_use_new(&rig) == [true; 2] && !rig.balancers[0].core.is_ready());
    rig.run(secs(5));
    assert_eq!(workers_use_new(&rig), [false; 2]);
    assert!(rig.balancers.iter().all(|it| it.core.is_ready()));
    rig.connect(1);

    set_secrets_everywhere(&mut rig, &both());
    rig.run(secs(3));
    assert_eq!(workers_use_new(&rig), [true; 2]);
    rig.phones[0].dark = false;
    rig.assert_flowing();
}

#[test]
fn a_balancer_that_slept_through_the_move_kills_nothing_on_waking() {
    let mut rig = Rig::busy(2, 3, 8);
    rig.balancers[1].life = Life::Paused;
    rig.balancers[0].core.set_secrets(rig.now, both());
    (rig.workers.iter_mut()).for_each(|it| it.core.set_secrets(rig.now, both()));
    rig.until(secs(620), "the workers move", |rig| {
        workers_use_new(rig) == [true; 3]
    });
    rig.run(secs(3));
    rig.balancers[1].life = Life::Running;
    rig.run(secs(20));
    assert_eq!(rig.balancers[1].core.state(), State::LacksSecret);
    assert!(rig.deaths().is_empty());
    rig.assert_flowing();
}

#[test]
fn a_backend_that_comes_back_with_the_old_file_takes_no_session_and_then_the_last_file() {
    let mut rig = moved(2, 2);
    rig.secrets = secrets();
    rig.start_worker(2, Disk::Kept);
    rig.run(ms(100));
    rig.connect(12);
    assert_eq!(rig.workers[2].core.state(), State::LacksSecret);
    assert!(rig.phones.iter().all(|phone| phone.owner != Some(2)));
    assert!(takes(rig.workers[2].core.report(), &only_new()));
    assert!(takes(rig.balancers[0].core.report(), &only_new()));
    set_secrets_everywhere(&mut rig, &only_new());
    assert_eq!(rig.workers[2].core.state(), State::Ready);
    rig.assert_flowing();
}

#[test]
fn every_balancer_keeps_the_old_secret_for_a_worker_that_only_one_hears() {
    let mut rig = Rig::busy(2, 2, 8);
    let phone = rig.phones_of(1)[0];
    rig.cut_between(balancer(0), worker(1));
    rig.start_balancer(0, Disk::Kept);
    rig.run(secs(2));
    rig.phones[phone].dark = true;
    set_secrets_everywhere(&mut rig, &both());
    rig.run(secs(10));
    for index in 0..2 {
        let refusal = only_new().can_replace(rig.balancers[index].core.report().secrets);
        assert!(matches!(refusal, Err(DroppedSecret::TooEarly(_))) && !can_retire(&rig, index));
    }
    rig.phones[phone].dark = false;
    rig.until(secs(20), "it can be retired", |rig| can_retire(rig, 0));
    rig.assert_flowing();
}

#[test]
fn balancers_that_all_dropped_the_old_secret_too_early_go_on_serving() {
    let mut rig = Rig::busy(2, 2, 8);
    rig.phones[0].dark = true;
    set_secrets_everywhere(&mut rig, &both());
    rig.run(secs(5));
    rig.secrets = only_new();
    rig.start_balancer(0, Disk::Kept);
    rig.run(secs(2));
    assert_eq!(rig.balancers[0].core.state(), State::LacksSecret);
    rig.start_balancer(1, Disk::Kept);
    rig.run(secs(2));
    assert!(rig.balancers.iter().all(|it| it.core.is_ready()));
    rig.connect(4);
    let echoed: Vec<_> = rig.phones.iter().map(|it| it.echoed).collect();
    rig.run(secs(2));
    assert!((1..echoed.len()).all(|it| rig.phones[it].echoed > echoed[it]));
}

#[test]
fn the_old_secret_outlasts_a_lost_workers_phones_and_every_balancer() {
    for is_killed in [true, false] {
        let mut rig = Rig::busy(2, 2, 8);
        let phone = rig.phones_of(0)[0];
        rig.phones[phone].dark = true;
        if !is_killed {
            rig.workers[0].core.drain(rig.now, ms(100));
            rig.run(secs(1));
        }
        rig.workers[0].life = Life::Killed;
        set_secrets_everywhere(&mut rig, &both());
        for index in 0..2 {
            rig.start_balancer(index, Disk::Empty);
            rig.run(secs(50));
        }
        assert!(!can_retire(&rig, 0) && !takes(rig.balancers[1].core.report(), &only_new()));
        rig.phones[phone].dark = false;
        rig.run(secs(6));
        assert_eq!(
            rig.phones[phone].session.close_reason(),
            Some(&CloseReason::Reset)
        );
        rig.until(secs(96), "it can be retired", |rig| can_retire(rig, 0));
    }
}

#[test]
fn a_balancer_that_starts_as_another_fails_holds_no_secret_once_it_knows_the_same_workers() {
    for life in [Life::Paused, Life::Killed] {
        let mut rig = Rig::busy(3, 3, 4);
        (0..3).for_each(|index| rig.cut_between(balancer(0), worker(index)));
        rig.start_balancer(0, Disk::Kept);
        rig.run(ms(100));
        rig.balancers[1].life = life;
        rig.heal();
        rig.run(secs(5));
        rig.start_balancer(1, Disk::Kept);
        set_secrets_everywhere(&mut rig, &both());
        rig.until(secs(20), "it can be retired", |rig| can_retire(rig, 0));
    }
}

#[test]
fn a_replacement_only_goes_forward() {
    let mut rig = Rig::busy(2, 2, 8);
    rig.balancers[0].core.set_secrets(rig.now, both());
    let held = rig.balancers[0].core.report().secrets;
    assert!(matches!(
        secrets().can_replace(held),
        Err(DroppedSecret::Backwards(_))
    ));
    let foreign = Secrets::new([9; 32]).can_replace(held);
    assert!(matches!(foreign, Err(DroppedSecret::Unrelated(_))));
    assert_eq!(both().can_replace(held), Ok(()));
}

#[test]
fn nodes_that_hold_two_retired_secrets_take_no_traffic_until_they_are_given_the_present_one() {
    let mut rig = with_retired_secret();
    let next = only_new().with_new([9; 32]).unwrap();
    let present = next.without_old().unwrap();
    set_secrets_everywhere(&mut rig, &next);
    rig.run(secs(5));
    set_secrets_everywhere(&mut rig, &present);
    rig.secrets = both();
    rig.start_balancer(1, Disk::Empty);
    rig.start_worker(2, Disk::Empty);
    for _ in 0..500 {
        rig.run(ms(10));
        assert!(!rig.balancers[1].core.is_ready() && rig.workers[2].core.state() != State::Ready);
    }
    assert!(takes(rig.balancers[1].core.report(), &present));
    assert!(takes(rig.workers[2].core.report(), &present));
    rig.assert_flowing();
}

#[test]
fn a_balancer_that_missed_the_new_secret_condemns_no_worker_that_retires_the_old() {
    let mut rig = moved(3, 10);
    rig.secrets = secrets();
    rig.start_balancer(2, Disk::Kept);
    rig.run(secs(2));
    (0..2).for_each(|index| rig.balancers[index].core.set_secrets(rig.now, only_new()));
    for index in 0..10 {
        rig.workers[index].core.set_secrets(rig.now, only_new());
        rig.run(secs(5));
    }
    rig.balancers[2].core.set_secrets(rig.now, only_new());
    rig.run(secs(15));
    assert!(rig.deaths().is_empty() && rig.balancers[2].core.is_ready());
    rig.assert_flowing();
}

#[test]
fn no_session_goes_to_a_backend_with_the_old_file_once_that_can_be_retired() {
    for restarted in 0..=2 {
        let mut rig = moved(2, 1);
        rig.phones.clear();
        rig.run(secs(1));
        rig.secrets = secrets();
        (1..3).for_each(|index| rig.start_worker(index, Disk::Empty));
        rig.run(secs(1));
        rig.workers[0].life = Life::Killed;
        rig.secrets = both();
        (0..restarted).for_each(|index| rig.start_balancer(index, Disk::Kept));
        rig.run(secs(3));
        assert!((rig.workers[1..].iter()).all(|it| it.core.state() == State::LacksSecret));
        rig.secrets = only_new();
        rig.start_worker(0, Disk::Kept);
        rig.connect(6);
        assert_eq!(rig.phones_of(0).len(), 6);
    }
}

#[test]
fn workers_that_share_no_secret_are_served_side_by_side() {
    let mut rig = Rig::busy(2, 2, 8);
    (0..2).for_each(|index| rig.balancers[index].core.set_secrets(rig.now, both()));
    rig.secrets = only_new();
    rig.start_worker(2, Disk::Empty);
    rig.run(secs(2));
    assert!(rig.balancers[0].core.report().secrets.uses_new);
    rig.assert_flowing();
    // The kernel seals everything under the one secret.
    assert_eq!(rig.balancers[0].core.view().direct().count(), 1);
}

#[test]
fn the_old_secret_stays_for_a_paused_worker_that_restarts_made_every_balancer_forget() {
    for (delay, gap) in (0..3).flat_map(|delay| (0..5).map(move |gap| (delay, gap))) {
        let mut rig = Rig::busy(2, 4, 16);
        rig.run(secs(4));
        rig.workers[0].life = Life::Paused;
        rig.secrets = both();
        (rig.balancers.iter_mut()).for_each(|it| it.core.set_secrets(rig.now, both()));
        (rig.workers[1..].iter_mut()).for_each(|it| it.core.set_secrets(rig.now, both()));
        rig.run(ms(300 * delay));
        for index in 0..2 {
            rig.start_balancer(index, Disk::Kept);
            rig.until(secs(2), "it serves", |rig| {
                rig.balancers[index].core.is_ready()
            });
            rig.run(ms(200 * gap));
        }
        for _ in 0..500 {
            rig.run(ms(10));
            assert!(
                !can_retire(&rig, 0) && !can_retire(&rig, 1),
                "{delay}, {gap}"
            );
        }
    }
}

#[test]
fn the_old_secret_stays_for_a_worker_whose_heartbeats_no_running_balancer_has_had() {
    let mut rig = Rig::busy(2, 3, 12);
    rig.run(secs(4));
    rig.lose = Box::new(|sent| sent.is_control() && [sent.from, sent.to].contains(&worker(0)));
    set_secrets_everywhere(&mut rig, &both());
    for index in 0..2 {
        rig.start_balancer(index, Disk::Kept);
        rig.run(secs(5));
    }
    for _ in 0..220 {
        rig.run(secs(1));
        assert!(!can_retire(&rig, 0));
    }
    rig.heal();
    rig.assert_flowing();
}

#[test]
fn workers_wait_for_a_balancer_that_is_restarting_without_the_new_secret() {
    let mut rig = Rig::busy(2, 2, 4);
    rig.balancers[1].life = Life::Killed;
    rig.run(secs(2));
    rig.balancers[0].core.set_secrets(rig.now, both());
    (0..2).for_each(|index| rig.workers[index].core.set_secrets(rig.now, both()));
    rig.run(secs(10));
    assert_eq!(workers_use_new(&rig), [false, false]);
    rig.run(secs(4));
    assert_eq!(workers_use_new(&rig), [true, true]);
}

#[test]
fn the_old_secret_stays_for_a_worker_that_may_have_restarted_beyond_a_cut() {
    let mut rig = moved(3, 3);
    rig.cut_off([balancer(1), worker(2)]);
    rig.start_balancer(1, Disk::Empty);
    rig.start_worker(2, Disk::Empty);
    for _ in 0..20 {
        rig.run(secs(2));
        assert!(!takes(rig.balancers[0].core.report(), &only_new()));
    }
    assert_eq!(workers_use_new(&rig), [true, true, false]);
    rig.heal();
    rig.until(secs(200), "it can be retired", |rig| can_retire(rig, 0));
}

#[test]
fn the_old_secret_stays_for_a_worker_that_is_heard_only_through_the_tunnel() {
    let mut rig = moved(2, 1);
    rig.lose = Box::new(|sent| sent.is_control() && [sent.from, sent.to].contains(&balancer(1)));
    rig.run(secs(1));
    for _ in 0..100 {
        rig.run(ms(100));
        assert!(!takes(rig.balancers[1].core.report(), &only_new()));
    }
    rig.heal();
    rig.until(secs(2), "it takes the last file", |rig| {
        takes(rig.balancers[1].core.report(), &only_new())
    });
}

#[test]
fn a_worker_that_restarts_follows_a_balancer_whose_heartbeats_are_lost_to_the_new_secret() {
    let mut rig = moved(2, 1);
    rig.balancers[1].core.set_secrets(rig.now, only_new());
    rig.lose = Box::new(|sent| sent.is_control() && [sent.from, sent.to].contains(&balancer(1)));
    rig.start_balancer(0, Disk::Empty);
    rig.start_worker(0, Disk::Empty);
    rig.until(secs(3), "the worker is ready", |rig| {
        rig.workers[0].core.state() == State::Ready
    });
    assert_eq!(workers_use_new(&rig), [true]);
}

#[test]
fn nodes_that_restart_beyond_a_cut_keep_to_the_new_secret() {
    for [of_balancer, of_worker] in [[Disk::Kept, Disk::Empty], [Disk::Empty, Disk::Kept]] {
        let mut rig = Rig::busy(3, 3, 8);
        // The fleet cannot settle while a phone still holds IDs under the old secret.
        rig.phones.iter_mut().for_each(|phone| phone.dark = true);
        set_secrets_everywhere(&mut rig, &both());
        rig.run(secs(2));
        rig.cut_off([balancer(1), worker(2)]);
        rig.start_balancer(1, of_balancer);
        rig.start_worker(2, of_worker);
        rig.run(secs(3));
        assert_eq!(workers_use_new(&rig), [true; 3]);
    }
}
