//! The keys that make a fleet short of CPU or of links, and say what it must then get done.

use std::time::Duration;

use super::value::{
    Parsed, Table, Value, choice, duration, integer, percent, positive_duration, range,
};
use crate::scenario::{Cpu, Hosts, Overload, Scenario, WorkKind};

/// A link that never ran would carry nothing, and the clock could not pass its stalls.
const MOST_STALLED: f64 = 0.99;

pub(super) fn cpu<'a>(value: &'a Value<'a>) -> Parsed<Cpu> {
    let table = Table::new("a CPU", value)?;
    table.allow(&[&["share", "by"]])?;
    let share = table.required("share", percent)?;
    if share < 0.001 {
        return Err(table.mistake("share", "`share` must be at least 0.1%"));
    }
    let by = |it| choice(it, &[("speed", false), ("quota", true)]);
    let is_quota = table.or("by", false, by)?;
    Ok(Cpu { share, is_quota })
}

pub(super) fn hosts<'a>(value: &'a Value<'a>) -> Parsed<Hosts> {
    let table = Table::new("this table", value)?;
    table.allow(&[&[
        "stalled",
        "for",
        "wake",
        "robbed",
        "balancer_packets",
        "backend_packets",
    ]])?;
    let lengths = table.required("for", range(positive_duration))?;
    if lengths.low == lengths.high {
        return Err(table.mistake("for", "`for` must be a pair of lengths"));
    }
    Ok(Hosts {
        stalled: table.required("stalled", percent)?.min(MOST_STALLED),
        lengths: [lengths.low, lengths.high],
        wake: table.or("wake", Duration::ZERO, duration)?,
        robbed: table.or("robbed", 1, integer(1, 100))?,
        balancer_packets: table.or("balancer_packets", u32::MAX, integer(1, u32::MAX))?,
        backend_packets: table.or("backend_packets", u32::MAX, integer(1, u32::MAX))?,
    })
}

pub(super) fn overload<'a>(value: &'a Value<'a>, scenario: &Scenario) -> Parsed<Overload> {
    let table = Table::new("[overload]", value)?;
    table.allow(&[&["group", "work", "least", "from", "until", "normal_by"]])?;
    let kinds = [
        ("sessions", WorkKind::Sessions),
        ("photos", WorkKind::Photos),
        ("pings", WorkKind::Pings),
        ("handovers", WorkKind::Handovers),
    ];
    let overload = Overload {
        group: table.required("group", |it| super::group_named(it, scenario))?,
        work: table.required("work", |it| choice(it, &kinds))?,
        least: table.required("least", integer(1, u32::MAX))?,
        from: table.required("from", duration)?,
        until: table.required("until", duration)?,
        normal_by: table.or("normal_by", Duration::MAX, duration)?,
    };
    if overload.until.as_secs() <= overload.from.as_secs() || overload.until > scenario.duration {
        let cause = "`until` must be a second or more after `from`, and within the duration";
        return Err(table.mistake("until", cause));
    }
    Ok(overload)
}
