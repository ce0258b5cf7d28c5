//! When each phone connects, pings, takes photos and moves.

use std::sync::Arc;
use std::time::Duration;

use homing_quic::Time;

use super::ShardConfig;
use super::attack::Campaign;
use super::dice::{Dice, Purpose};
use super::phone::Phone;
use super::stage::{Stage, Task};
use crate::check::Load;
use crate::scenario::{BurstKind, EventKind, Group, GroupId, MoveKind, NetworkId, Scenario};

/// The occasion of a flow's first draw. Later ones are named by the time at which they fall due.
const FIRST: u64 = u64::MAX;

/// Makes the shard's phones, each with its time to connect.
pub(super) fn plan_phones(config: &ShardConfig, stage: &mut Stage) -> Vec<Phone> {
    let scenario = &config.scenario;
    let mut phones = Vec::with_capacity(scenario.phones().div_ceil(config.shards) as usize);
    for (id, group) in scenario.groups.iter().enumerate() {
        let first = scenario.first_phone(id);
        let own =
            (first..first + group.count).filter(|number| number % config.shards == config.index);
        for number in own {
            let index = phones.len() as u32;
            stage.judge.add_phone(number, id);
            phones.push(Phone::new(index, number, id, stage));
            let place = f64::from(number - first) / f64::from(group.count);
            let due = Time::ZERO + group.start + group.ramp.mul_f64(place);
            if due < stage.end() {
                stage.agenda.add(due, Task::Connect(index));
            }
        }
    }
    phones
}

/// Puts the scenario's storms, bursts, network changes and attacks on the agenda.
pub(super) fn plan_events(config: &ShardConfig, stage: &mut Stage) -> anyhow::Result<()> {
    let events = || config.scenario.events.iter().zip(0..);
    // What ends at an instant comes before what starts at it.
    for (event, index) in events() {
        if let EventKind::Network(change) = &event.kind
            && let Some(lasts) = change.lasts
        {
            let task = Task::Network {
                event: index,
                starts: false,
            };
            stage.agenda.add(Time::ZERO + event.at + lasts, task);
        }
    }
    for (event, index) in events() {
        let start = Time::ZERO + event.at;
        match &event.kind {
            EventKind::Network(change) if change.lasts != Some(Duration::ZERO) => {
                stage.agenda.add(
                    start,
                    Task::Network {
                        event: index,
                        starts: true,
                    },
                );
            }
            EventKind::Storm(storm) => {
                for (phone, wait) in draw_crowd(config, index, storm.group, storm.share, storm.over)
                {
                    stage.agenda.add(
                        start + wait,
                        Task::Crowd {
                            phone,
                            event: index,
                        },
                    );
                }
            }
            EventKind::Burst(burst) => {
                for (phone, wait) in draw_crowd(config, index, burst.group, burst.share, burst.over)
                {
                    if burst.kind == BurstKind::Photo {
                        stage.agenda.add(
                            start + wait,
                            Task::Crowd {
                                phone,
                                event: index,
                            },
                        );
                        continue;
                    }
                    let number = phone * config.shards + config.index;
                    let size = stage
                        .dice_for(Purpose::Crowd, number, index.into())
                        .size(burst.size);
                    stage
                        .extra_updates
                        .entry(phone)
                        .or_default()
                        .push((start + wait, size as u32));
                }
            }
            EventKind::Attack(attack) => {
                if let Some(campaign) = Campaign::new(start, attack, config, &mut stage.addresses)?
                {
                    if let Some(due) = campaign.next_due() {
                        stage
                            .agenda
                            .add(due, Task::Attack(stage.campaigns.len() as u32));
                    }
                    stage.campaigns.push(campaign);
                }
            }
            _ => {}
        }
    }
    Ok(())
}

/// This shard's phones among exactly `share` of a group, each with its wait. Every shard makes the
/// same draw over the whole group.
fn draw_crowd(
    config: &ShardConfig,
    event: u32,
    group: GroupId,
    share: f64,
    over: Duration,
) -> Vec<(u32, Duration)> {
    let scenario = &config.scenario;
    let (first, count) = (scenario.first_phone(group), scenario.groups[group].count);
    let mut dice = Dice::new(scenario.seed, Purpose::Crowd, u32::MAX, event.into());
    let mut wanted = (share * f64::from(count)).round() as usize;
    let mut crowd = Vec::new();
    for place in 0..count {
        if dice.below((count - place) as usize) < wanted {
            wanted -= 1;
            let (number, wait) = (first + place, dice.up_to(over));
            if number % config.shards == config.index {
                crowd.push((number / config.shards, wait));
            }
        }
    }
    crowd
}

pub(super) fn connect(due: Time, phone: &mut Phone, stage: &mut Stage) {
    let scenario = Arc::clone(&stage.scenario);
    let group = &scenario.groups[phone.group()];
    let (index, number) = (phone.index(), phone.number());
    if let Some(flow) = group.ping {
        let phase = flow
            .every
            .mul_f64(stage.dice_for(Purpose::Ping, number, FIRST).fraction());
        stage.agenda.add(due + phase, Task::Ping(index));
    }
    let mut dice = stage.dice_for(Purpose::Photo, number, FIRST);
    repeat(
        due,
        photo_chances(&scenario, group),
        &mut dice,
        Task::Photo(index),
        stage,
    );
    let mut dice = stage.dice_for(Purpose::Move, number, FIRST);
    repeat(due, move_rate(group), &mut dice, Task::Move(index), stage);
    stage.offered(Load::Connects, due);
    phone.switch_on(stage);
}

pub(super) fn ping(due: Time, phone: &mut Phone, stage: &mut Stage) {
    let group = &stage.scenario.groups[phone.group()];
    let has_ended = group.pings_end.is_some_and(|end| due >= Time::ZERO + end);
    let Some(flow) = group.ping.filter(|_| !has_ended) else {
        return;
    };
    stage
        .agenda
        .add(due + flow.every, Task::Ping(phone.index()));
    let size = stage
        .dice_for(Purpose::Ping, phone.number(), due.as_micros())
        .size(flow.size);
    stage.offered(Load::Pings, due);
    phone.send_ping(size as u32, stage);
}

/// Chances come at the fastest rate that any owner could bring, and the phone takes as many as its
/// present owner does bring.
pub(super) fn photo(due: Time, phone: &mut Phone, stage: &mut Stage) {
    let group = &stage.scenario.groups[phone.group()];
    let Some(flow) = group.photo else { return };
    let chances = photo_chances(&stage.scenario, group);
    let mut dice = stage.dice_for(Purpose::Photo, phone.number(), due.as_micros());
    repeat(due, chances, &mut dice, Task::Photo(phone.index()), stage);
    let size = dice.size(flow.size);
    let fleet = &stage.scenario.fleet;
    let rate = phone.owner().map_or(1.0, |it| fleet.heat(it)) / flow.every.as_secs_f64();
    if dice.chance(rate / chances) {
        stage.offered(Load::Photos, due);
        phone.take_photo(size, stage);
    }
}

pub(super) fn steady_move(due: Time, phone: &mut Phone, stage: &mut Stage) {
    let group = &stage.scenario.groups[phone.group()];
    let (rates, rate) = (group.moves, move_rate(group));
    let mut dice = stage.dice_for(Purpose::Move, phone.number(), due.as_micros());
    repeat(due, rate, &mut dice, Task::Move(phone.index()), stage);
    let kind = match dice.fraction() * rates.total() {
        drawn if drawn < rates.soft => MoveKind::Soft,
        drawn if drawn < rates.soft + rates.hard => MoveKind::Hard,
        _ => MoveKind::Rebind,
    };
    make_move(due, kind, None, &mut dice, phone, stage);
}

pub(super) fn crowd(due: Time, event: u32, phone: &mut Phone, stage: &mut Stage) {
    let mut dice = stage.dice_for(Purpose::Crowd, phone.number(), event.into());
    match stage.scenario.events[event as usize].kind.clone() {
        EventKind::Storm(storm) => make_move(due, storm.kind, storm.to, &mut dice, phone, stage),
        EventKind::Burst(burst) => {
            stage.offered(Load::Photos, due);
            phone.take_photo(dice.size(burst.size), stage);
        }
        _ => {}
    }
}

/// Tells the judge of the load that was due by `now` and never played.
pub(super) fn count_backlog(now: Time, phones: &[Phone], stage: &mut Stage) {
    let end = now.min(stage.end());
    while let Some((due, task)) = stage.agenda.take_due(end) {
        let group = |phone: u32| &stage.scenario.groups[phones[phone as usize].group()];
        let since = |rate: f64| 1 + ((end - due).as_secs_f64() * rate) as u64;
        let of_flow = |every: Duration| since(every.as_secs_f64().recip());
        let (load, count) = match task {
            Task::Connect(_) => (Load::Connects, 1),
            Task::Ping(phone) => (
                Load::Pings,
                group(phone).ping.map_or(0, |f| of_flow(f.every)),
            ),
            Task::Photo(phone) => (
                Load::Photos,
                group(phone).photo.map_or(0, |f| of_flow(f.every)),
            ),
            Task::Move(phone) => (Load::Moves, since(move_rate(group(phone)))),
            Task::Crowd { event, .. } => match stage.scenario.events[event as usize].kind {
                EventKind::Storm(_) => (Load::Moves, 1),
                _ => (Load::Photos, 1),
            },
            Task::Attack(campaign) => (
                Load::Attack,
                stage.campaigns[campaign as usize].backlog(end),
            ),
            _ => continue,
        };
        stage.judge.not_offered(load, count);
    }
}

fn make_move(
    due: Time,
    kind: MoveKind,
    to: Option<NetworkId>,
    dice: &mut Dice,
    phone: &mut Phone,
    stage: &mut Stage,
) {
    stage.offered(Load::Moves, due);
    let (Some(from), Some(_)) = (phone.network(), phone.owner()) else {
        return;
    };
    let group = &stage.scenario.groups[phone.group()];
    let gap = dice.duration(group.gap);
    let others = || {
        group
            .networks
            .iter()
            .copied()
            .filter(|network| *network != from)
    };
    let to = to
        .or_else(|| others().nth(dice.below(others().count().max(1))))
        .unwrap_or(from);
    match kind {
        MoveKind::Soft => phone.move_softly(to, stage),
        MoveKind::Hard => phone.move_hard(to, gap, stage),
        MoveKind::Rebind => phone.rebind(stage),
    }
}

/// Schedules the next of `rate` independent things a second, unless the load has ended by then.
fn repeat(last: Time, rate: f64, dice: &mut Dice, task: Task, stage: &mut Stage) {
    if rate > 0.0 {
        let due = last + dice.exponential(rate);
        if due < stage.end() {
            stage.agenda.add(due, task);
        }
    }
}

fn move_rate(group: &Group) -> f64 {
    group.moves.total() / f64::from(group.count)
}

fn photo_chances(scenario: &Scenario, group: &Group) -> f64 {
    let fleet = &scenario.fleet;
    let factor = if fleet.hot_backends > 0 {
        fleet.hot_factor.max(1.0)
    } else {
        1.0
    };
    group
        .photo
        .map_or(0.0, |flow| factor / flow.every.as_secs_f64())
}
