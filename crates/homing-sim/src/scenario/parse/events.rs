//! Reads the `[[events]]` tables, and checks them against each other.

use std::time::Duration;

use super::value::{
    Parsed, Table, Value, choice, duration, expected, integer, number, percent, range, size,
};
use super::{CONDITION_KEYS, MOST_ADDRESSES, MOST_NODES, conditions, group_named, network_named};
use crate::scenario::{
    Attack, AttackKind, Burst, BurstKind, CutFrom, Degradation, Disk, Event, EventKind, Fault,
    FaultKind, MoveKind, NetworkChange, Role, Scenario, SecretChange, Storm, Target,
};

const COMMON_KEYS: &[&str] = &["at", "do"];
const CROWD_KEYS: &[&str] = &["group", "share", "over", "kind"];
const FAULT_KEYS: &[&str] = &["target", "first", "count", "stagger", "for"];

const ROLES: [(&str, Role); 3] = [
    ("balancer", Role::Balancer),
    ("backend", Role::Backend),
    ("bridge", Role::Bridge),
];

type Reader = fn(&Table, &Scenario) -> Parsed<EventKind>;

const READERS: &[(&str, Reader)] = &[
    ("storm", storm),
    ("burst", burst),
    ("network", network_change),
    ("attack", attack),
    ("kill", kill),
    ("stop", stop),
    ("pause", pause),
    ("cut", cut),
    ("degrade", degrade),
    ("add", add),
    ("rotate_key", rotate_key),
    ("replace_secret", replace_secret),
];

pub(super) fn events<'a>(values: &'a [Value<'a>], scenario: &Scenario) -> Parsed<Vec<Event>> {
    let mut tables = Vec::new();
    for value in values {
        let table = Table::new("an event", value)?;
        let read = table.required("do", |name| choice(name, READERS))?;
        let name = table
            .required_raw("do")?
            .get_ref()
            .as_str()
            .unwrap_or_default();
        let table = table.titled(format!("this `{name}` event"));
        let kind = read(&table, scenario)?;
        let at = table.required("at", duration)?;
        if at >= scenario.duration {
            return Err(table.mistake("at", "`at` must be before the scenario's `duration`"));
        }
        tables.push((Event { at, kind }, table));
    }
    tables.sort_by_key(|(event, _)| event.at);

    let (events, tables): (Vec<_>, Vec<_>) = tables.into_iter().unzip();
    for (index, (event, table)) in events.iter().zip(&tables).enumerate() {
        match &event.kind {
            EventKind::Network(change) => {
                check_no_overlap(event.at, change, &events[..index], table)?
            }
            EventKind::Fault(fault) => check_nodes_exist(index, fault, &events, scenario, table)?,
            _ => {}
        }
    }
    Ok(events)
}

fn check_no_overlap(
    at: Duration,
    change: &NetworkChange,
    earlier: &[Event],
    table: &Table,
) -> Parsed<()> {
    let overlapping = earlier.iter().find(|event| {
        matches!(&event.kind, EventKind::Network(other)
            if other.network == change.network
                && other.lasts.is_none_or(|lasts| event.at + lasts > at))
    });
    overlapping.map_or(Ok(()), |other| {
        let cause = format!(
            "this overlaps the change to the same network at {:?}",
            other.at
        );
        Err(table.mistake("at", cause))
    })
}

/// A staggered fault may hit nodes that are added after it starts.
fn check_nodes_exist(
    index: usize,
    fault: &Fault,
    events: &[Event],
    scenario: &Scenario,
    table: &Table,
) -> Parsed<()> {
    let Target::Nodes(role) = fault.target else {
        return Ok(());
    };
    let check = |key: &str, role: Role, number: u32, at: Duration| {
        let (name, mut nodes) = (ROLES[role as usize].0, scenario.fleet.count(role));
        for (position, event) in events.iter().enumerate() {
            if let EventKind::Add { role: added, count } = event.kind
                && added == role
                && (event.at, position) < (at, index)
            {
                nodes = nodes.saturating_add(count);
            }
        }
        if number < nodes {
            return Ok(());
        }
        let last = nodes - 1;
        let cause = format!("there is no {name} {number} at {at:?}; they are numbered 0 to {last}");
        Err(table.mistake(key, cause))
    };
    let start = events[index].at;
    for step in 0..fault.count {
        let key = if step == 0 { "first" } else { "count" };
        check(key, role, fault.first + step, start + fault.stagger * step)?;
    }
    match fault.kind {
        FaultKind::Cut {
            from: CutFrom::Balancer(number),
        } => check("from", Role::Balancer, number, start),
        _ => Ok(()),
    }
}

fn storm(table: &Table, scenario: &Scenario) -> Parsed<EventKind> {
    table.allow(&[COMMON_KEYS, CROWD_KEYS, &["to"]])?;
    let kinds = MoveKind::ALL.map(|kind| (kind.name(), kind));
    let kind = table.required("kind", |name| choice(name, &kinds))?;
    if kind == MoveKind::Rebind {
        table.refuse(&["to"], "with `rebind`, which stays on its network")?;
    }
    Ok(EventKind::Storm(Storm {
        group: table.required("group", |name| group_named(name, scenario))?,
        share: table.or("share", 1.0, percent)?,
        over: table.or("over", Duration::ZERO, duration)?,
        kind,
        to: table.optional("to", |name| network_named(name, scenario))?,
    }))
}

fn burst(table: &Table, scenario: &Scenario) -> Parsed<EventKind> {
    table.allow(&[COMMON_KEYS, CROWD_KEYS, &["size"]])?;
    let kinds = [("photo", BurstKind::Photo), ("update", BurstKind::Update)];
    Ok(EventKind::Burst(Burst {
        group: table.required("group", |name| group_named(name, scenario))?,
        share: table.or("share", 1.0, percent)?,
        over: table.or("over", Duration::ZERO, duration)?,
        kind: table.required("kind", |name| choice(name, &kinds))?,
        size: table.required("size", range(size))?,
    }))
}

fn network_change(table: &Table, scenario: &Scenario) -> Parsed<EventKind> {
    table.allow(&[COMMON_KEYS, &["network", "set", "ramp", "for"]])?;
    let network = table.required("network", |name| network_named(name, scenario))?;
    let set = Table::new("`set`", table.required_raw("set")?)?;
    set.allow(&[CONDITION_KEYS])?;
    Ok(EventKind::Network(NetworkChange {
        network,
        conditions: conditions(&set, &scenario.networks[network].conditions)?,
        redraws_rtt: set.raw("rtt").is_some(),
        ramp: table.or("ramp", Duration::ZERO, duration)?,
        lasts: table.optional("for", duration)?,
    }))
}

fn attack(table: &Table, scenario: &Scenario) -> Parsed<EventKind> {
    table.allow(&[
        COMMON_KEYS,
        &["kind", "rate", "for", "addresses", "network", "group"],
    ])?;
    let kinds = [
        ("replay", AttackKind::Replay),
        ("race", AttackKind::Race),
        ("rewrite", AttackKind::Rewrite),
        ("tamper", AttackKind::Tamper),
        ("junk", AttackKind::Junk),
        ("connect", AttackKind::Connect),
    ];
    let kind = table.required("kind", |name| choice(name, &kinds))?;
    if matches!(kind, AttackKind::Junk | AttackKind::Connect) {
        table.refuse(
            &["group"],
            "with `junk` or `connect`, which copy no phone's packets",
        )?;
    }
    let network = table.optional("network", |name| network_named(name, scenario))?;
    if network.is_some_and(|network| scenario.networks[network].public_ips.is_none()) {
        return Err(table.mistake("network", "`network` must name one that sets `public_ips`"));
    }
    Ok(EventKind::Attack(Attack {
        kind,
        rate: table.required("rate", number)?,
        lasts: table.required("for", duration)?,
        addresses: table.or("addresses", 1000, integer(1, MOST_ADDRESSES))?,
        network,
        group: table.optional("group", |name| group_named(name, scenario))?,
    }))
}

fn kill(table: &Table, _: &Scenario) -> Parsed<EventKind> {
    table.allow(&[COMMON_KEYS, FAULT_KEYS, &["disk"]])?;
    fault(table, FaultKind::Kill { disk: disk(table)? })
}

fn stop(table: &Table, _: &Scenario) -> Parsed<EventKind> {
    table.allow(&[COMMON_KEYS, FAULT_KEYS, &["disk", "grace"]])?;
    let grace = table.or("grace", Duration::from_secs(5), duration)?;
    fault(
        table,
        FaultKind::Stop {
            disk: disk(table)?,
            grace,
        },
    )
}

fn pause(table: &Table, _: &Scenario) -> Parsed<EventKind> {
    table.allow(&[COMMON_KEYS, FAULT_KEYS])?;
    fault(table, FaultKind::Pause)
}

fn cut(table: &Table, _: &Scenario) -> Parsed<EventKind> {
    const CHOICES: &str =
        r#""all", "config", "rest", "inbound", "inbound, rejected", "outbound" or "balancer N""#;
    table.allow(&[COMMON_KEYS, FAULT_KEYS, &["from"]])?;
    let from = table.or("from", CutFrom::All, |value| {
        match value.get_ref().as_str() {
            Some("all") => Ok(CutFrom::All),
            Some("config") => Ok(CutFrom::Config),
            Some("rest") => Ok(CutFrom::Rest),
            Some("inbound") => Ok(CutFrom::Inbound),
            Some("inbound, rejected") => Ok(CutFrom::InboundRejected),
            Some("outbound") => Ok(CutFrom::Outbound),
            other => other
                .and_then(|text| text.strip_prefix("balancer ")?.trim().parse().ok())
                .map(CutFrom::Balancer)
                .ok_or_else(|| expected(CHOICES, value)),
        }
    })?;
    if matches!(from, CutFrom::Balancer(_)) && target(table)? != Target::Nodes(Role::Backend) {
        return Err(table.mistake("from", "only a backend can be cut off from one balancer"));
    }
    fault(table, FaultKind::Cut { from })
}

fn degrade(table: &Table, _: &Scenario) -> Parsed<EventKind> {
    table.allow(&[COMMON_KEYS, FAULT_KEYS, &["delay", "loss"]])?;
    if target(table)? == Target::Config {
        return Err(table.mistake("target", "only a balancer or a backend can be degraded"));
    }
    let degradation = Degradation {
        delay: table.or("delay", Duration::ZERO, duration)?,
        loss: table.or("loss", 0.0, percent)?,
    };
    fault(table, FaultKind::Degrade(degradation))
}

fn disk(table: &Table) -> Parsed<Disk> {
    let disks = [
        ("kept", Disk::Kept),
        ("empty", Disk::Empty),
        ("old", Disk::Old),
    ];
    table.or("disk", Disk::Kept, |name| choice(name, &disks))
}

fn target(table: &Table) -> Parsed<Target> {
    let mut targets = ROLES
        .map(|(name, role)| (name, Target::Nodes(role)))
        .to_vec();
    targets.push(("config", Target::Config));
    table.required("target", |name| choice(name, &targets))
}

fn fault(table: &Table, kind: FaultKind) -> Parsed<EventKind> {
    let target = target(table)?;
    if target == Target::Config {
        table.refuse(&["first", "count", "stagger"], "when `target` is `config`")?;
    }
    if target == Target::Nodes(Role::Bridge)
        && matches!(kind, FaultKind::Cut { .. } | FaultKind::Degrade(_))
    {
        return Err(table.mistake("target", "a bridge can only be killed, stopped or paused"));
    }
    Ok(EventKind::Fault(Fault {
        kind,
        target,
        first: table.or("first", 0, integer(0, MOST_NODES))?,
        count: table.or("count", 1, integer(0, MOST_NODES))?,
        stagger: table.or("stagger", Duration::ZERO, duration)?,
        lasts: table.optional("for", duration)?,
    }))
}

fn add(table: &Table, _: &Scenario) -> Parsed<EventKind> {
    table.allow(&[COMMON_KEYS, &["target", "count"]])?;
    Ok(EventKind::Add {
        role: table.required("target", |name| choice(name, &ROLES))?,
        count: table.or("count", 1, integer(0, MOST_NODES))?,
    })
}

fn rotate_key(table: &Table, _: &Scenario) -> Parsed<EventKind> {
    table.allow(&[COMMON_KEYS])?;
    Ok(EventKind::RotateKey)
}

fn replace_secret(table: &Table, _: &Scenario) -> Parsed<EventKind> {
    table.allow(&[COMMON_KEYS, &["stagger", "wait", "down"]])?;
    Ok(EventKind::ReplaceSecret(SecretChange {
        stagger: table.or("stagger", Duration::ZERO, duration)?,
        wait: table.or("wait", Duration::ZERO, duration)?,
        skips_the_down: table.or("down", false, |name| {
            choice(name, &[("installed", false), ("skipped", true)])
        })?,
    }))
}
