//! The report in words and tables, for the terminal and the page alike.

use std::fmt;

use super::{HandoverClass, Incident, Percentiles, Report};
use crate::check::{Distribution, Promise};

/// How many violations of each promise, and how many of the slowest waits, the terminal gets.
const CASES_SHOWN: usize = 3;

pub(super) const HANDOVER_COLUMNS: [&str; 8] = [
    "count",
    "p50",
    "p99",
    "p99.9",
    "max",
    "overtaken",
    "interrupted",
    "unfinished",
];

impl Report {
    pub(super) fn headline(&self) -> String {
        let broken = self.violations.iter().filter(|(_, count)| **count > 0);
        let broken: Vec<_> = broken.map(|(promise, _)| format!("{promise:?}")).collect();
        let offered = &self.offered;
        let mut verdict = match broken.as_slice() {
            [] if offered.overloaded || offered.late => "No violation was seen.".to_owned(),
            [] => "No promise was broken.".to_owned(),
            _ => format!("BROKEN: {}.", broken.join(", ")),
        };
        if self.misses_a_goal() {
            verdict += " A goal was MISSED.";
        }
        if offered.overloaded {
            format!(
                "{verdict} This run proves nothing: the simulator was overloaded, and offered only {:.1}% of a scheduled rate.",
                offered.share * 100.0
            )
        } else if offered.late {
            format!(
                "{verdict} This run proves nothing about P2, P8 and P12: the simulator itself ran {} ms late at p99.9.",
                millis(offered.lateness_ms.p999)
            )
        } else {
            verdict
        }
    }

    /// A promise's verdict in one word, and the evidence.
    pub(super) fn verdict(&self, promise: Promise) -> (&'static str, String) {
        match (self.violations[&promise], self.checks[&promise]) {
            (0, 0) => (
                "untested",
                "nothing in this run put it to the test".to_owned(),
            ),
            (0, _)
                if self.offered.late
                    && matches!(promise, Promise::P2 | Promise::P8 | Promise::P12) =>
            {
                ("unproven", "the simulator ran late".to_owned())
            }
            (0, checks) => ("kept", format!("checks: {}", grouped(checks))),
            (violations, _) => ("BROKEN", format!("violations: {}", grouped(violations))),
        }
    }

    /// A row for each class of handover that occurred, under [`HANDOVER_COLUMNS`].
    pub(super) fn handover_rows(&self) -> Vec<(String, [String; 8])> {
        let figures = &self.handover;
        let mut classes = vec![("all".to_owned(), &figures.all)];
        classes.extend(
            figures
                .by_kind
                .iter()
                .map(|(kind, class)| (kind.to_string(), class)),
        );
        if figures.by_group.len() > 1 {
            classes.extend(
                figures
                    .by_group
                    .iter()
                    .map(|(name, class)| (format!("group {name}"), class)),
            );
        }
        classes.push(("in mid-upload".to_owned(), &figures.mid_upload));
        classes.push(("to standby".to_owned(), &figures.standby));
        classes.retain(|(_, class)| class.count > 0);
        classes
            .into_iter()
            .map(|(name, class)| (name, class.cells()))
            .collect()
    }

    /// The other figures, each under a label.
    pub(super) fn facts(&self) -> Vec<(&'static str, String)> {
        let (sessions, photos, attack) = (&self.sessions, &self.photos, &self.attack);
        let mut facts = vec![
            (
                "Sessions",
                format!(
                    "{} at the peak; {} ended with their backend; {} made way; {} broken",
                    grouped(sessions.peak),
                    grouped(sessions.ended_with_owner),
                    grouped(sessions.made_way),
                    grouped(sessions.broken)
                ),
            ),
            (
                "Photos",
                format!(
                    "{} confirmed; {} restarted, {} of them from a saved piece; {} unfinished",
                    grouped(photos.confirmed),
                    grouped(photos.restarted),
                    grouped(photos.resumed),
                    grouped(photos.unfinished)
                ),
            ),
        ];
        if sessions.gaps_after_stop > 0 {
            let gaps = format!(
                "{}: {} out of reach throughout, {} in reach too late",
                grouped(sessions.gaps_after_stop),
                grouped(sessions.gaps_out_of_reach),
                grouped(sessions.gaps_too_late)
            );
            facts.push(("Gaps after a stop", gaps));
        }
        let waits = [
            ("Handover stall", &self.handover.all.stall_ms),
            ("Forced excess", &self.handover.all.forced_excess_ms),
            ("Interrupted stall", &self.handover.interrupted_ms),
            ("Excess, with those", &self.handover.every_ms),
            ("Ping", &self.ping_ms.all),
            ("Ping at a fault", &self.ping_ms.met_fault),
            ("Update delay", &self.update_delay_ms),
            ("Photo upload", &self.photo_ms),
            ("First update", &self.first_update_ms),
            ("Explicit close", &self.close_ms),
            ("Reconnection", &self.reconnect_ms),
            ("Crash to next session", &self.orphaned_ms),
        ];
        facts.extend(
            waits
                .iter()
                .filter(|(_, wait)| wait.count > 0)
                .map(|(label, wait)| (*label, wait.to_string())),
        );
        facts.extend(self.group_facts());
        let all = &self.handover.all;
        if all.excused_by_loss_in_fleet > 0 {
            let (met, late) = (all.met_loss_in_fleet, all.excused_by_loss_in_fleet);
            let (met, late) = (grouped(met), grouped(late));
            let fact = format!("{met} handovers met it; {late} were late, and P8 excuses them");
            facts.push(("Loss in the fleet", fact));
        }
        facts.extend(self.late_handovers.iter().map(|late| {
            let fact = format!(
                "{} the product's; {} met a link that another port avoids; {} one that none does. Links were in trouble {:.1}% of the time",
                grouped(late.product),
                grouped(late.avoidable_link),
                grouped(late.unavoidable_link),
                late.chance_of_trouble * 100.0
            );
            ("Late handovers", fact)
        }));
        facts.extend(self.late_handovers.iter().map(|late| {
            let (all, untroubled) = (late.over_bound, late.over_bound_untroubled);
            let fact = format!(
                "{}, of which {} met no trouble",
                grouped(all),
                grouped(untroubled)
            );
            ("Excess over 200 ms", fact)
        }));
        facts.extend(self.control.iter().flat_map(|it| it.facts()));
        facts.extend(self.inquest.iter().flat_map(|it| it.facts()));
        if attack.sent > 0 {
            let ratio = attack.bytes_out as f64 / attack.bytes_in.max(1) as f64;
            facts.push((
                "Attack",
                format!(
                    "{} packets; {ratio:.3} bytes out for each byte in, {:.2} at the worst address",
                    grouped(attack.sent),
                    attack.worst_ratio
                ),
            ));
        }
        facts.extend(self.rotations.iter().map(|rotation| {
            let effect = rotation
                .took_effect_s
                .map_or("did not take effect".to_owned(), |at| {
                    format!("took effect at {at:.1} s")
                });
            (
                "Key rotation",
                format!("asked at {:.1} s; {effect}", rotation.asked_s),
            )
        }));
        if let Some(cost) = &self.cost {
            facts.push((
                "Backends",
                format!(
                    "{:.2} cores; {} bytes a session",
                    cost.backend_cores,
                    grouped(cost.backend_bytes_per_session)
                ),
            ));
            facts.push((
                "Balancers",
                format!(
                    "{:.2} cores; {} bytes more than at the start",
                    cost.balancer_cores,
                    grouped(cost.balancer_bytes)
                ),
            ));
        }
        facts.push((
            "Load offered",
            format!(
                "{:.1}%; simulator's lateness {}; for handshakes p99.9 {} ms",
                self.offered.share * 100.0,
                self.offered.lateness_ms,
                millis(self.offered.handshake_lateness_ms.p999)
            ),
        ));
        facts.extend(self.notes.iter().map(|note| ("Note", note.clone())));
        let label = |met| if met { "Goal met" } else { "Goal MISSED" };
        facts.extend(self.goals.iter().map(|it| (label(it.met), it.to_string())));
        facts
    }

    fn group_facts(&self) -> Vec<(&'static str, String)> {
        let mut facts = Vec::new();
        for (name, group) in &self.groups {
            let waits = [
                ("ping", &group.ping_ms),
                ("update", &group.update_delay_ms),
                ("photo", &group.photo_ms),
                ("first update", &group.first_update_ms),
            ];
            let waits = waits.iter().filter(|(_, wait)| wait.count > 0);
            let mut parts: Vec<_> = waits
                .map(|(what, wait)| format!("{what} p99 {} ms", millis(wait.p99)))
                .collect();
            parts.push(format!("{} false alarms", grouped(group.false_alarms)));
            if group.tcp_dials > 0 {
                let (share, dials) = (group.tcp_share * 100.0, grouped(group.tcp_dials));
                parts.push(format!("{share:.1}% dialled a bridge, {dials} times"));
            }
            for (name, used) in group.networks.iter().filter(|it| it.1.bytes_up > 0) {
                let kilobytes = grouped((used.bytes_per_phone_hour / 1e3).round() as u64);
                let radio = match used.radio_wakes {
                    0 => String::new(),
                    _ => format!(" and {:.0} s awake", used.radio_s_per_phone_hour),
                };
                parts.push(format!("on {name} {kilobytes} kB{radio} an hour"));
            }
            facts.push(("Group", format!("{name}: {}", parts.join("; "))));
        }
        facts
    }

    /// Lists of single cases, each under a heading.
    pub(super) fn cases(&self) -> Vec<(String, &[Incident])> {
        let violations = self.first_violations.iter();
        let mut lists: Vec<_> = violations
            .map(|(promise, first)| (format!("First violations of {promise:?}"), &first[..]))
            .collect();
        lists.push(("Slowest handovers".to_owned(), &self.handover.slowest));
        let interrupted = &self.handover.slowest_interrupted;
        lists.push(("Slowest interrupted handovers".to_owned(), interrupted));
        lists.push(("Slowest closes".to_owned(), &self.slowest_closes));
        lists.push(("Avoidable gaps".to_owned(), &self.avoidable_gaps));
        lists.retain(|(_, list)| !list.is_empty());
        lists
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}\n", self.title)?;
        for (heading, list) in self.cases() {
            writeln!(f, "{heading}")?;
            list.iter()
                .take(CASES_SHOWN)
                .try_for_each(|case| writeln!(f, "  {case}"))?;
            writeln!(f)?;
        }
        for (label, fact) in self.facts() {
            writeln!(f, "{label:<18} {fact}")?;
        }
        let mut rows = self.handover_rows();
        if !rows.is_empty() {
            rows.insert(
                0,
                (
                    "\nHandover excess, ms ".to_owned(),
                    HANDOVER_COLUMNS.map(String::from),
                ),
            );
        }
        for (name, cells) in rows {
            write!(f, "{name:<20}")?;
            for (cell, column) in cells.iter().zip(HANDOVER_COLUMNS) {
                write!(f, " {cell:>0$}", column.len().max(8) + 1)?;
            }
            writeln!(f)?;
        }
        writeln!(f)?;
        for promise in Promise::ALL {
            let (word, evidence) = self.verdict(promise);
            writeln!(
                f,
                "{:<26} {word:<9} {evidence}",
                format!("{promise:?} {}", promise.title())
            )?;
        }
        writeln!(f, "\n{}", self.headline())
    }
}

impl HandoverClass {
    fn cells(&self) -> [String; 8] {
        let excess = &self.excess_ms;
        let timed = |value| {
            if excess.count == 0 {
                "-".to_owned()
            } else {
                millis(value)
            }
        };
        [
            grouped(self.count),
            timed(excess.p50),
            timed(excess.p99),
            timed(excess.p999),
            timed(excess.max),
            grouped(self.overtaken),
            grouped(self.interrupted),
            grouped(self.unfinished),
        ]
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max].map(millis);
        write!(f, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} ms")
    }
}

impl fmt::Display for Incident {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "at {:.3} s, {}", self.at_s, self.what)
    }
}

fn millis(value: f64) -> String {
    if value >= Distribution::INFINITE_MS {
        "never".to_owned()
    } else {
        format!("{value:.1}")
    }
}

/// With commas between the thousands.
pub(super) fn grouped(count: u64) -> String {
    match count / 1000 {
        0 => count.to_string(),
        thousands => format!("{},{:03}", grouped(thousands), count % 1000),
    }
}
