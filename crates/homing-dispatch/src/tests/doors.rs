//! Updates that come through doors, which a dispatcher reaches whatever has become of NATS.

use std::time::Duration;

use super::backend::Output;
use super::checker::Rule;
use super::world::World;
use super::{Planted, play_with, seeds};
use crate::message::{BackendId, Message, Push, Verdict};

#[test]
fn every_answer_at_a_door_is_true_whatever_fails() {
    let mut refusals = 0;
    for seed in seeds() {
        let checker = play_with(seed, None, true).checker;
        let (violations, end) = (&checker.violations, seed + 1);
        assert!(
            violations.is_empty(),
            "SEEDS={seed}..{end}: {violations:#?}"
        );
        let answers = checker.requests.iter().filter_map(|it| it.answer.as_ref());
        refusals += answers.filter(|it| it.error.is_some()).count();
    }
    assert!(seeds().count() < 20 || refusals > 0);
}

#[test]
fn a_door_that_stays_open_too_long_is_caught() {
    let violations = |seed| {
        play_with(seed, Some(Planted::SlowClock), true)
            .checker
            .violations
    };
    assert!((0..100).any(|seed| violations(seed).contains_key(&Rule::DoorNeedsWord)));
}

/// A fleet of four, whose first backend has Ann.
fn fleet() -> (World, Vec<BackendId>) {
    let mut world = World::new(3, 4, None);
    let ids = world.ids();
    assert!(world.connect("ann", 0, ids[0]));
    world.run(2);
    (world, ids)
}

/// It takes a second.
fn verdict(world: &mut World, door: BackendId) -> Option<Verdict> {
    let fresh = world.checker.requests.len() as u64 + 1;
    let request = world.knock("ann", fresh, fresh, door);
    world.run(1);
    assert_eq!(world.checker.violations, [].into());
    world.checker.requests[request].verdict()
}

#[test]
fn a_door_stays_open_on_the_ledger_alone_or_on_half_of_the_fleet() {
    for has_ledger in [true, false] {
        let (mut world, ids) = fleet();
        world.is_ledger_up = has_ledger;
        world.backend(ids[0]).agent.host.is_connected = !has_ledger;
        ids[2..].iter().for_each(|it| _ = world.backends.remove(it));
        for _ in 0..60 {
            assert_eq!(verdict(&mut world, ids[0]), Some(Verdict::Read));
        }
    }
}

#[test]
fn a_door_closes_eight_seconds_after_its_last_word_and_opens_with_the_next() {
    for keeps_a_server in [true, false] {
        let (mut world, ids) = fleet();
        let cut = world.backend(ids[0]);
        (cut.nats_part, cut.has_ledger, cut.agent.host.is_connected) = (1, false, keeps_a_server);
        world.run(6);
        assert_eq!(verdict(&mut world, ids[0]), Some(Verdict::Read));
        world.run(1);
        assert_eq!(verdict(&mut world, ids[0]), Some(Verdict::BackedUp));
        world.backend(ids[0]).has_ledger = true;
        world.run(5);
        assert_eq!(verdict(&mut world, ids[0]), Some(Verdict::Read));
    }
}

#[test]
fn what_has_waited_through_a_long_pause_is_no_word() {
    let (mut world, ids) = fleet();
    world.pause(ids[0], Duration::from_secs(20));
    world.run(15);
    let (cut, fresh) = (world.backend(ids[0]), 1);
    (cut.nats_part, cut.has_ledger) = (1, false);
    let request = world.knock("ann", fresh, fresh, ids[0]);
    world.run(6);
    assert_eq!(
        world.checker.requests[request].verdict(),
        Some(Verdict::BackedUp)
    );
    assert_eq!(verdict(&mut world, ids[0]), Some(Verdict::BackedUp));
}

#[test]
fn a_crowd_of_silent_phones_sends_few_updates_through_nats() {
    let (mut world, ids) = fleet();
    let now = world.now;
    let backend = world.backend(ids[0]);
    let (now, agent) = (backend.clock(now), &mut backend.agent);
    for number in 0..5000 {
        let push = Push {
            driver: format!("driver{number}"),
            sequence: Some(1),
            direct: true,
            ..Push::default()
        };
        agent.delivered(now, push, Verdict::Unknown);
    }
    let (mut routed, mut waiting) = (0, 0);
    for output in &agent.host.outputs {
        match output {
            Output::Send(_, Message::Route(push)) => routed += u32::from(push.sent),
            Output::Deliver(push) => waiting += u32::from(push.sent && !push.direct),
            _ => {}
        }
    }
    assert!((100..=200).contains(&routed), "{routed}");
    assert_eq!(waiting, 4800);

    // Those that wait here go unanswered once more.
    for output in std::mem::take(&mut agent.host.outputs) {
        if let Output::Deliver(push) = output {
            agent.delivered(now + Duration::from_secs(10), push, Verdict::Unknown);
        }
    }
    let is_report = |it: &&Output| matches!(it, Output::Send(_, Message::Unanswered(_)));
    let reports = agent.host.outputs.iter().filter(is_report).count();
    assert!((100..=200).contains(&reports), "{reports}");
}
