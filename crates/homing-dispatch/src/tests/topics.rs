//! Updates for a topic, and the rules for their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::backend::{Backend, is_member};
use super::checker::Rule;
use super::world::World;
use super::{Planted, play_with, seeds};
use crate::agent::Reached;
use crate::message::{BackendId, Push, Verdict};

/// The topic's updates are of this sender, so they have an order of their own.
pub const SENDER: u64 = 7;

/// By their sequences.
#[derive(Default)]
pub struct TopicUpdates(pub BTreeMap<u64, TopicUpdate>);

#[derive(Default)]
pub struct TopicUpdate {
    pub answer: Option<Reached>,
    /// Members' sessions that have lasted since the request, on backends that have not lapsed.
    steady: Vec<(BackendId, String, u64)>,
    sent: BTreeSet<String>,
    shown: BTreeSet<(String, usize)>,
}

impl TopicUpdates {
    pub fn next(
        &mut self,
        backends: &BTreeMap<BackendId, Backend>,
        lapses: &BTreeSet<BackendId>,
    ) -> Push {
        let (sequence, mut update) = (self.0.len() as u64 + 1, TopicUpdate::default());
        for backend in backends.values().filter(|it| !lapses.contains(&it.id)) {
            let members = backend
                .agent
                .host
                .sessions
                .iter()
                .filter(|it| is_member(it.0));
            (update.steady)
                .extend(members.map(|(driver, it)| (backend.id, driver.clone(), it.since.micros)));
        }
        self.0.insert(sequence, update);
        Push {
            sender: SENDER,
            sequence: Some(sequence),
            reply: Some("topic".into()),
            ..Push::default()
        }
    }

    pub fn sent(&mut self, push: &Push) -> Option<Rule> {
        let update = self.0.get_mut(&push.sequence?)?;
        update.sent.insert(push.driver.clone());
        (!is_member(&push.driver)).then_some(Rule::TopicNamesItsMembers)
    }

    pub fn shown(&mut self, phone: usize, push: &Push) -> Option<Rule> {
        let shown = &mut self.0.get_mut(&push.sequence?)?.shown;
        (!shown.insert((push.driver.clone(), phone))).then_some(Rule::ShownOnceAndInOrder)
    }

    pub fn answered(
        &mut self,
        reached: Reached,
        backends: &BTreeMap<BackendId, Backend>,
        lapses: &BTreeSet<BackendId>,
    ) -> Option<Rule> {
        let update = self.0.get_mut(&reached.sequence?)?;
        if update.answer.replace(reached.clone()).is_some() {
            return Some(Rule::OneAnswer);
        }
        for (driver, &verdict) in &reached.drivers {
            if verdict == Verdict::Read && !update.shown.iter().any(|it| it.0 == *driver) {
                return Some(Rule::ReadWasShown);
            } else if verdict == Verdict::BackedUp
                && lapses.is_empty()
                && update.sent.contains(driver)
            {
                return Some(Rule::NothingWasSent);
            }
        }
        let is_missed = |(id, driver, since): &(BackendId, String, u64)| {
            let session = backends
                .get(id)
                .and_then(|it| it.agent.host.sessions.get(driver));
            session.is_some_and(|it| it.since.micros == *since)
                && !lapses.contains(id)
                && !reached.drivers.contains_key(driver)
        };
        (reached.is_whole && update.steady.iter().any(is_missed))
            .then_some(Rule::TopicNamesItsMembers)
    }
}

#[test]
fn topics_are_answered_in_whole_and_in_part() {
    let mut counts = [0, 0];
    for seed in seeds().take(10) {
        for update in play_with(seed, None, true).topics.0.values() {
            (update.answer.iter())
                .for_each(|it| counts[usize::from(it.is_whole)] += it.drivers.len());
        }
    }
    assert!(seeds().count() < 10 || counts[0] > 0 && counts[1] > 0);
}

#[test]
fn a_false_answer_for_a_topic_is_caught() {
    let violations = |seed| {
        play_with(seed, Some(Planted::DeniesADriver), true)
            .checker
            .violations
    };
    assert!((0..100).any(|seed| violations(seed).contains_key(&Rule::TopicNamesItsMembers)));
}

#[test]
fn a_topic_of_many_pages_names_each_member_and_each_backend_that_is_silent() {
    let mut world = World::new(3, 3, None);
    let ids = world.ids();
    for number in 0..5000 {
        world.connect(&format!("m{number}"), 0, ids[usize::from(number >= 4500)]);
    }
    world.run(1);
    let ask = |world: &mut World, seconds| {
        let sequence = world.push_to_topic(Some(ids[2]));
        world.run(seconds);
        assert_eq!(world.checker.violations, [].into());
        let reached = world.topics.0[&sequence].answer.clone().unwrap();
        assert!(reached.drivers.values().all(|&it| it == Verdict::Read));
        (reached.drivers.len(), reached.is_whole, reached.unheard)
    };
    assert_eq!(ask(&mut world, 1), (5000, true, vec![]));
    world.pause(ids[1], Duration::from_secs(3));
    assert_eq!(ask(&mut world, 3), (4500, false, vec![ids[1]]));
    world.is_ledger_up = false;
    assert_eq!(ask(&mut world, 3), (5000, false, vec![]));
}
