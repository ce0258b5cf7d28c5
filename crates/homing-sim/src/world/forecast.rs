//! How many addresses a scenario uses, and so how large a shard's tables will grow.

use crate::scenario::{Attack, EventKind, Scenario};

/// A long run's tables grow past this as they go.
const MOST: f64 = 2e6;

/// About how many addresses one of `shards` will see: of phones, of their moves, and forged.
pub(super) fn addresses(scenario: &Scenario, shards: u32) -> usize {
    let drawn =
        |attack: &Attack| f64::from(attack.addresses).min(attack.rate * attack.lasts.as_secs_f64());
    (total(scenario, drawn) / f64::from(shards)).min(MOST) as usize
}

/// About how many addresses all shards give to phones, or set aside for attacks.
pub fn addresses_handed_out(scenario: &Scenario) -> u64 {
    total(scenario, |attack| attack.addresses.into()) as u64
}

fn total(scenario: &Scenario, forged: impl Fn(&Attack) -> f64) -> f64 {
    let seconds = scenario.duration.as_secs_f64();
    let steady = scenario.groups.iter().map(|group| {
        let paths = if group.standby.is_some() { 2.0 } else { 1.0 };
        paths * f64::from(group.count) + group.moves.total() * seconds
    });
    let sudden = scenario.events.iter().map(|event| match &event.kind {
        EventKind::Storm(storm) => storm.share * f64::from(scenario.groups[storm.group].count),
        EventKind::Attack(attack) => forged(attack),
        _ => 0.0,
    });
    steady.chain(sudden).sum()
}
