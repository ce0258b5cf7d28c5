//! Replacing the fleet secret.

use homing_fleet::replacement::{DroppedSecret, Replacement};
use homing_fleet::{Event, Report, Secrets, State};
use homing_quic::CloseReason;

use crate::epochs::routes;
use crate::rig::{Disk, Life, Rig, balancer, ms, secrets, secs, worker};

fn both() -> Secrets {
    secrets().with_new([8; 32]).unwrap()
}

fn promoted() -> Secrets {
    both().using_new().unwrap()
}

fn only_new() -> Secrets {
    promoted().without_old().unwrap()
}

fn takes(report: Report, file: &Secrets) -> bool {
    file.can_replace(report.secrets).is_ok()
}

/// What `homing keys` concludes from one balancer, when the operator's file is `file`.
fn can_go_on(rig: &Rig, index: usize, file: &Secrets) -> bool {
    let core = &rig.balancers[index].core;
    Replacement::new(file, core.status(rig.now), &core.nodes(rig.now))
        .waits()
        .is_none()
}

fn can_retire(rig: &Rig, index: usize) -> bool {
    can_go_on(rig, index, &promoted())
}

/// The first two stages.
fn promote_everywhere(rig: &mut Rig) {
    set_secrets_everywhere(rig, &both());
    set_secrets_everywhere(rig, &promoted());
}

fn workers_use_new(rig: &Rig) -> Vec<bool> {
    let reports = rig.workers.iter().map(|node| node.core.report());
    reports.map(|it| it.secrets.uses_new).collect()
}

/// A fleet whose old secret can be retired.
fn moved(balancers: usize, workers: usize) -> Rig {
    let mut rig = Rig::busy(balancers, workers, 8);
    promote_everywhere(&mut rig);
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

    promote_everywhere(&mut rig);
    rig.until(secs(5), "no node needs the old secret", |rig| {
        nodes_needing_old(rig) == 0
    });
    // A node that restarts meanwhile does not go back to the old one.
    rig.start_balancer(1, Disk::Kept);
    rig.start_worker(3, Disk::Empty);
    rig.run(secs(2));
    assert_eq!(nodes_needing_old(&rig), 0);
    set_secrets_everywhere(&mut rig, &only_new());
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
    let mut rig = Rig::busy(3, 2, 8);

    promote_everywhere(&mut rig);
    rig.run(secs(5));
    let file = only_new().to_file();
    set_secrets_everywhere(&mut rig, &Secrets::parse(file.as_bytes()).unwrap());
    rig
}

#[test]
fn nodes_that_hold_a_retired_secret_get_no_traffic_beside_a_quorum() {
    let mut rig = with_retired_secret();
    assert!(!rig.events.iter().any(|(_, event)| event.is_warning()));
    let present = std::mem::replace(&mut rig.secrets, secrets());
    rig.start_balancer(1, Disk::Empty);
    rig.start_worker(2, Disk::Empty);
    for _ in 0..500 {
        rig.run(ms(10));
        assert_eq!(crate::partitions::ready(&rig), [true, false, true]);
    }
    rig.assert_flowing();
    rig.balancers[1].core.set_secrets(rig.now, present.clone());
    rig.workers[2].core.set_secrets(rig.now, present);
    rig.until(secs(2), "they serve", |rig| {
        rig.states() == [State::Ready; 3] && rig.workers[2].core.state() == State::Ready
    });
}

#[test]
fn the_new_secret_is_not_used_while_a_node_that_may_be_running_lacks_it() {
    let mut rig = Rig::busy(3, 2, 8);
    (rig.workers.iter_mut()).for_each(|node| node.core.set_secrets(rig.now, both()));
    (rig.balancers[..2].iter_mut()).for_each(|node| node.core.set_secrets(rig.now, both()));
    for life in [Life::Running, Life::Paused, Life::Running, Life::Killed] {
        rig.balancers[2].life = life;
        rig.run(secs(20));
        assert!(!can_go_on(&rig, 0, &both()), "{life:?}");
        assert_eq!(workers_use_new(&rig), [false; 2], "{life:?}");
    }
    rig.secrets = both();
    rig.start_balancer(2, Disk::Kept);
    rig.until(secs(1), "it can be used", |rig| can_go_on(rig, 0, &both()));
    // Nor does a balancer that hears less than a quorum know enough.
    rig.cut_off([balancer(0), worker(0)]);
    rig.run(secs(3));
    assert!(!can_go_on(&rig, 0, &both()));
}

#[test]
fn every_node_takes_the_last_file_as_soon_as_the_old_secret_can_be_retired() {
    for phase in 0..10 {
        let mut rig = Rig::busy(2, 2, 8);
        rig.run(ms(50 * phase));
        rig.start_balancer(1, Disk::Kept);
        rig.phones[0].dark = true;
        promote_everywhere(&mut rig);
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
    assert_eq!(rig.balancers[2].core.state(), State::Starting);
    assert!((rig.balancers.iter()).all(|it| takes(it.core.report(), &only_new())));
    set_secrets_everywhere(&mut rig, &only_new());
    assert!(rig.balancers.iter().all(|it| it.core.is_ready()));
    rig.phones[0].dark = false;
    rig.assert_flowing();
}

#[test]
fn a_balancer_that_slept_through_the_move_kills_nothing_on_waking() {
    let mut rig = Rig::busy(2, 3, 8);
    rig.balancers[1].life = Life::Paused;
    rig.balancers[0].core.set_secrets(rig.now, promoted());
    (rig.workers.iter_mut()).for_each(|it| it.core.set_secrets(rig.now, promoted()));
    rig.run(secs(3));
    rig.balancers[1].life = Life::Running;
    rig.run(secs(20));
    assert_eq!(rig.balancers[1].core.state(), State::Unfit);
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
    assert_eq!(rig.workers[2].core.state(), State::Starting);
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
    promote_everywhere(&mut rig);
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
    promote_everywhere(&mut rig);
    rig.run(secs(5));
    rig.secrets = only_new();
    for index in 0..2 {
        rig.start_balancer(index, Disk::Kept);
        rig.run(secs(2));
    }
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
        promote_everywhere(&mut rig);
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

    let first = secrets().with_new([9; 32]).unwrap();
    let second = first.using_new().unwrap();
    let stages = [first, second.clone(), second.without_old().unwrap()];
    for (stage, file) in stages.iter().enumerate() {
        rig.balancers[1].core.set_secrets(rig.now, file.clone());
        let held = rig.balancers[1].core.report().secrets;
        assert_eq!(file.can_replace(held), Ok(()));
        for earlier in &stages[..stage] {
            let refusal = earlier.can_replace(held);
            assert!(matches!(refusal, Err(DroppedSecret::Stale(_))), "{stage}");
        }
    }
}

#[test]
fn nodes_that_hold_two_retired_secrets_get_no_traffic_beside_a_quorum() {
    let mut rig = with_retired_secret();
    let next = only_new().with_new([9; 32]).unwrap();
    set_secrets_everywhere(&mut rig, &next);
    let next = next.using_new().unwrap();
    let present = next.without_old().unwrap();
    set_secrets_everywhere(&mut rig, &next);
    rig.run(secs(5));
    set_secrets_everywhere(&mut rig, &present);
    rig.secrets = both();
    rig.start_balancer(1, Disk::Empty);
    rig.start_worker(2, Disk::Empty);
    for _ in 0..500 {
        rig.run(ms(10));
        assert_eq!(crate::partitions::ready(&rig), [true, false, true]);
    }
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
        rig.secrets = promoted();
        (0..restarted).for_each(|index| rig.start_balancer(index, Disk::Kept));
        rig.run(secs(3));
        assert!((rig.workers[1..].iter()).all(|it| it.core.state() == State::Starting));
        rig.secrets = only_new();
        rig.start_worker(0, Disk::Kept);
        rig.connect(6);
        assert_eq!(rig.phones_of(0).len(), 6);
    }
}

#[test]
fn the_old_secret_stays_for_a_paused_worker_that_restarts_made_every_balancer_forget() {
    for (delay, gap) in (0..3).flat_map(|delay| (0..5).map(move |gap| (delay, gap))) {
        let mut rig = Rig::busy(2, 4, 16);
        rig.run(secs(4));
        rig.workers[0].life = Life::Paused;
        rig.secrets = promoted();
        (rig.balancers.iter_mut()).for_each(|it| it.core.set_secrets(rig.now, promoted()));
        (rig.workers[1..].iter_mut()).for_each(|it| it.core.set_secrets(rig.now, promoted()));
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
    promote_everywhere(&mut rig);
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
fn nodes_that_restart_beyond_a_cut_keep_to_the_new_secret() {
    for [of_balancer, of_worker] in [[Disk::Kept, Disk::Empty], [Disk::Empty, Disk::Kept]] {
        let mut rig = Rig::busy(3, 3, 8);
        // The fleet cannot settle while a phone still holds IDs under the old secret.
        rig.phones.iter_mut().for_each(|phone| phone.dark = true);
        promote_everywhere(&mut rig);
        rig.run(secs(2));
        rig.cut_off([balancer(1), worker(2)]);
        rig.start_balancer(1, of_balancer);
        rig.start_worker(2, of_worker);
        rig.run(secs(3));
        assert_eq!(workers_use_new(&rig), [true; 3]);
    }
}

#[test]
fn a_balancer_that_missed_the_new_secret_hears_of_it_from_one_that_uses_it() {
    let mut rig = Rig::busy(2, 2, 4);
    set_secrets_everywhere(&mut rig, &both());
    rig.balancers[0].core.set_secrets(rig.now, promoted());
    rig.balancers[1].life = Life::Killed;
    rig.run(ms(100));
    rig.secrets = secrets();
    rig.start_balancer(1, Disk::Kept);
    for _ in 0..50 {
        rig.run(ms(100));
        let state = rig.states()[1];
        assert!(matches!(state, State::Starting | State::Unfit), "{state}");
    }
    rig.balancers[1].core.set_secrets(rig.now, promoted());
    rig.until(secs(1), "it serves", |rig| rig.balancers[1].core.is_ready());
}

#[test]
fn a_bridge_that_missed_the_new_secret_takes_no_phones() {
    let mut rig = Rig::busy(2, 2, 4);
    set_secrets_everywhere(&mut rig, &both());
    rig.secrets = secrets();
    rig.start_bridge();
    rig.run(secs(2));
    assert_eq!(rig.bridges[0].core.state(), State::Starting);
    rig.bridges[0].core.set_secrets(both());
    rig.run(secs(1));
    assert_eq!(rig.bridges[0].core.state(), State::Ready);
}
