//! Whether a service fails for this backend alone, so that its phones would be better off elsewhere.
//!
//! Sending a phone away ends its session, so it takes evidence from both sides over the same
//! period. Nothing has worked for this backend throughout it, and half of the others *vouch* that the
//! service has been prompt for them throughout it. Nobody can vouch for a service that is slow, that
//! comes and goes, that has only just returned or that they have not tried.
//!
//! Time is counted in looks, so a pause of the process counts for nothing.

use std::collections::VecDeque;

use homing_store::{Condition, REVIEW_EVERY};

/// The period is ten seconds. A session must outlive a cut of eight (P3).
const PERIOD: u32 = (10_000 / REVIEW_EVERY.as_millis()) as u32;
/// A look sees only a sample of the others, so this many are added up.
const POLLED: usize = 8;

#[derive(Default)]
pub(super) struct Comparison {
    /// The looks in a row at which the service was prompt, and at which it failed.
    prompt: u32,
    failing: u32,
    /// For each recent look, how many others vouched, and how many were sampled.
    polls: VecDeque<(u32, u32)>,
}

impl Comparison {
    /// `others` says who vouches. It is `None` if the fleet is silent too, and then this backend's
    /// connections get a whole period to recover once the cut has ended.
    pub fn look(&mut self, own: Condition, others: Option<impl Iterator<Item = bool>>) {
        let row = |count: u32, goes_on: bool| count.saturating_add(1) * u32::from(goes_on);
        self.prompt = row(self.prompt, own == Condition::Prompt);
        self.failing = row(self.failing, own == Condition::Failing && others.is_some());
        let count = |(vouched, all), vouches| (vouched + u32::from(vouches), all + 1);
        self.polls.truncate(POLLED - 1);
        (self.polls).push_front(others.into_iter().flatten().fold((0, 0), count));
    }

    pub fn vouches(&self) -> bool {
        self.prompt >= PERIOD
    }

    /// It takes half of the others, or the last few that work would get the whole fleet's phones.
    pub fn is_left_out(&self) -> bool {
        let vouched: u32 = self.polls.iter().map(|poll| poll.0).sum();
        let sampled: u32 = self.polls.iter().map(|poll| poll.1).sum();
        self.failing >= PERIOD && 2 * vouched >= sampled.max(1)
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use homing::fleet::Neighbours;
    use homing_store::Condition::{Failing, Prompt, Uncertain};

    use super::*;

    /// For each backend, when it was first left out in five minutes. `condition` is given the
    /// backend and the second, and gives `None` for one that does not hear the fleet. Notes take up
    /// to a second to spread.
    fn left_out_at(
        random: &mut Rng,
        backends: usize,
        condition: impl Fn(usize, f64) -> Option<Condition>,
    ) -> Vec<Option<f64>> {
        let mut fleet = Vec::from_iter((0..backends).map(|_| Comparison::default()));
        let (mut notes, mut first) = (vec![false; backends], vec![None; backends]);
        for look in 0..30 * PERIOD {
            let now = (REVIEW_EVERY * look).as_secs_f64();
            for (backend, comparison) in fleet.iter_mut().enumerate() {
                let own = condition(backend, now);
                let start = random.usize(..backends);
                let others = (start..start + backends).map(|it| it % backends);
                let sample = others.filter(|&it| it != backend).take(Neighbours::SAMPLE);
                let sample = own.map(|_| sample.map(|it| notes[it]));
                comparison.look(own.unwrap_or(Failing), sample);
                if own.is_some() && (look % 4 == 0 || random.bool()) {
                    notes[backend] = comparison.vouches();
                }
                first[backend] = first[backend].or(comparison.is_left_out().then_some(now));
            }
        }
        first
    }

    /// Each backend has a number from 0 to 1 of its own, for how early or late it notices things.
    fn nobody_leaves(condition: impl Fn(usize, f64, f64) -> Option<Condition>) {
        for seed in 0..40 {
            let mut random = Rng::with_seed(seed);
            let luck = Vec::from_iter((0..random.usize(2..12)).map(|_| random.f64()));
            let condition = |backend, now| condition(backend, luck[backend], now);
            let left = left_out_at(&mut random, luck.len(), condition);
            assert!(left.iter().all(Option::is_none), "seed {seed}: {left:?}");
        }
    }

    #[test]
    fn a_slow_store_that_backends_find_stalled_in_turn_moves_no_phone() {
        nobody_leaves(|_, luck, now| {
            Some(match now % (25.0 + 20.0 * luck) {
                _ if now < 20.0 => Prompt,
                ..8.0 => Prompt,
                since if since < 25.0 => Uncertain,
                _ => Failing,
            })
        });
    }

    #[test]
    fn an_outage_that_is_noticed_and_left_at_different_times_moves_no_phone() {
        for length in [1.0, 5.0, 12.0, 30.0] {
            nobody_leaves(|_, luck, now| {
                let outage = 20.0 + 6.0 * luck..20.0 + length + 9.0 * (7.0 * luck).fract();
                let is_out = outage.contains(&(now % 60.0));
                Some(if is_out { Failing } else { Prompt })
            });
        }
    }

    #[test]
    fn others_that_have_not_tried_the_store_are_no_evidence() {
        nobody_leaves(|backend, _, _| Some(if backend == 0 { Failing } else { Uncertain }));
    }

    #[test]
    fn a_backend_that_was_cut_off_for_eight_seconds_has_time_to_reconnect() {
        nobody_leaves(|backend, _, now| match (backend, now % 60.0) {
            (0, 23.0..28.0) => None,
            (0, 20.0..37.0) => Some(Failing),
            _ => Some(Prompt),
        });
    }

    #[test]
    fn backends_that_are_cut_off_hand_over_their_phones_if_half_of_the_others_do_well() {
        for (backends, cut_off, leave) in [
            (2, 1, true),
            (6, 1, true),
            (6, 2, true),
            (400, 100, true),
            (5, 3, true),
            (6, 5, false),
        ] {
            let is_cut_off = |backend| backend * cut_off % backends < cut_off;
            let condition = |backend, now| {
                let fails = is_cut_off(backend) && now >= 20.0;
                Some(if fails { Failing } else { Prompt })
            };
            let left = left_out_at(&mut Rng::with_seed(1), backends, condition);
            for (backend, at) in left.into_iter().enumerate() {
                assert_eq!(at.is_some(), leave && is_cut_off(backend), "{backends}");
                assert!(at.is_none_or(|at| (29.0..33.0).contains(&at)), "{at:?}");
            }
        }
    }
}
