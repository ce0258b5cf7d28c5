//! The report as one self-contained page.

use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::chart::{Chart, ticks};
use super::summary::HANDOVER_COLUMNS;
use super::{Report, handovers};
use crate::check::results::{Handovers, STEP, Step};
use crate::check::{Distribution, Promise, Results};
use crate::scenario::{EventKind, FaultKind, Scenario, Target};

/// The most points on one line.
const POINTS: usize = 240;
/// The most cases in one list.
const CASES_SHOWN: usize = 10;

/// What the charts need beyond the report's figures.
#[derive(Debug)]
pub(super) struct Plots {
    handovers: Handovers,
    timeline: Vec<Step>,
    /// Each event's start in seconds, and its description.
    events: Vec<(f64, String)>,
}

impl Report {
    /// One self-contained page.
    pub fn html(&self) -> String {
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    title { (self.title) }
                    style { (PreEscaped(include_str!("page.css"))) }
                }
                body {
                    h1 { (self.title) }
                    p.headline.BROKEN[self.exit_code() != 0] { (self.headline()) }
                    (self.verdict_cards())
                    h2 { "Handovers" }
                    (self.handover_table())
                    (self.plots.distribution())
                    h2 { "Over time" }
                    (self.plots.over_time())
                    h2 { "Figures" }
                    table.facts { @for (label, fact) in self.facts() { tr { th { (label) } td { (fact) } } } }
                    @for (heading, cases) in self.cases() {
                        h2 { (heading) }
                        ul.cases { @for case in cases.iter().take(CASES_SHOWN) { li { (case) } } }
                    }
                }
            }
        };
        page.into_string()
    }

    fn verdict_cards(&self) -> Markup {
        html! {
            div.cards {
                @for promise in Promise::ALL {
                    @let (word, evidence) = self.verdict(promise);
                    div class=(word) { b { (format!("{promise:?} {}", promise.title())) } em { (word) } small { (evidence) } }
                }
            }
        }
    }

    fn handover_table(&self) -> Markup {
        html! {
            table.numbers {
                tr { th { "Excess over the base round trip, ms" } @for column in HANDOVER_COLUMNS { th { (column) } } }
                @for (name, cells) in self.handover_rows() {
                    tr { th { (name) } @for cell in cells { td { (cell) } } }
                }
            }
        }
    }
}

impl Plots {
    pub fn new(scenario: &Scenario, results: Results) -> Self {
        let events = scenario.events.iter();
        Self {
            handovers: handovers(&results, &|_| true),
            timeline: results.timeline,
            events: events
                .map(|event| (event.at.as_secs_f64(), describe(scenario, &event.kind)))
                .collect(),
        }
    }

    /// Percentiles, on an axis that gives each further nine the same room.
    fn distribution(&self) -> Markup {
        let all = &self.handovers;
        let nines = (all.stall.count().max(10) as f64).log10().ceil();
        let curve = |values: &Distribution| {
            let xs = (0..=POINTS).map(|index| nines * index as f64 / POINTS as f64);
            let points = xs.map(|x| (x, values.quantile_ms(1.0 - 10f64.powf(-x))));
            points
                .filter(|point| point.1 < Distribution::INFINITE_MS)
                .collect()
        };
        let label = |nines: usize| {
            (
                nines as f64,
                format!(
                    "p{:.*}",
                    nines.saturating_sub(2),
                    100.0 - 10f64.powi(2 - nines as i32)
                ),
            )
        };
        let chart = Chart {
            title: "Handover time by percentile, ms",
            lines: vec![
                ("stall", curve(&all.stall)),
                ("excess", curve(&all.excess)),
                ("excess that the network forces", curve(&all.forced_excess)),
            ],
            x_end: nines,
            x_labels: (0..=nines as usize).map(label).collect(),
            marks: &[],
        };
        chart.render()
    }

    fn over_time(&self) -> Markup {
        let steps_a_point = self.timeline.len().div_ceil(POINTS).max(1);
        let seconds = STEP.as_secs_f64() * steps_a_point as f64;
        let sums: Vec<Step> = self.timeline.chunks(steps_a_point).map(sum).collect();
        let line = |value: &mut dyn FnMut(&Step) -> f64| -> Vec<_> {
            let points = sums.iter().enumerate();
            points
                .map(|(index, step)| ((index as f64 + 0.5) * seconds, value(step)))
                .collect()
        };
        let x_end = seconds * sums.len().max(1) as f64;
        let marks: Vec<_> = self.events.iter().map(|event| event.0).collect();
        let chart = |title, lines| {
            let labelled = ticks(x_end).into_iter().filter(|&tick| tick <= x_end);
            let x_labels = labelled.map(|tick| (tick, format!("{tick} s"))).collect();
            Chart {
                title,
                lines,
                x_end,
                x_labels,
                marks: &marks,
            }
            .render()
        };
        let mean_stall =
            line(&mut |step| step.total_stall.as_secs_f64() * 1e3 / step.handovers.max(1) as f64);
        let longest_stall = line(&mut |step| step.longest_stall.as_secs_f64() * 1e3);
        let mut open = 0;
        let sessions = line(&mut |step| {
            open += step.sessions_change;
            open as f64
        });
        html! {
            ol.events { @for (at, what) in &self.events { li { (format!("At {at} s: {what}")) } } }
            (chart("Handovers a second", vec![("", line(&mut |step| step.handovers as f64 / seconds))]))
            (chart("Stall of the echoed ones, ms, interrupted or not", vec![("mean", mean_stall), ("longest", longest_stall)]))
            @if sums.iter().any(|step| step.attack_packets > 0) {
                (chart("Attack packets a second", vec![("", line(&mut |step| step.attack_packets as f64 / seconds))]))
            }
            (chart("Sessions", vec![("", sessions)]))
        }
    }
}

fn sum(steps: &[Step]) -> Step {
    let mut sum = Step::default();
    steps.iter().for_each(|step| sum.merge(step));
    sum
}

fn describe(scenario: &Scenario, event: &EventKind) -> String {
    let word = |value: &dyn std::fmt::Debug| format!("{value:?}").to_lowercase();
    match event {
        EventKind::Storm(storm) => format!(
            "storm of {} moves in group {}",
            storm.kind.name(),
            scenario.groups[storm.group].name
        ),
        EventKind::Burst(burst) => format!(
            "burst of {}s in group {}",
            word(&burst.kind),
            scenario.groups[burst.group].name
        ),
        EventKind::Network(change) => {
            format!("network {} changes", scenario.networks[change.network].name)
        }
        EventKind::Attack(attack) => {
            format!("{} attack for {:?}", word(&attack.kind), attack.lasts)
        }
        EventKind::Fault(fault) => {
            let verb = match fault.kind {
                FaultKind::Kill { .. } => "kill",
                FaultKind::Stop { .. } => "stop",
                FaultKind::Pause => "pause",
                FaultKind::Cut { .. } => "cut off",
                FaultKind::Degrade(_) => "degrade",
            };
            match fault.target {
                Target::Config => {
                    format!("{verb} the configuration service, which Homing does not have")
                }
                Target::Nodes(role) if fault.count == 1 => {
                    format!("{verb} {} {}", word(&role), fault.first)
                }
                Target::Nodes(role) => format!("{verb} {} {}s", fault.count, word(&role)),
            }
        }
        EventKind::Add { role, count } => format!("{}s grow by {count}", word(role)),
        EventKind::RotateKey => "rotate the ID key".to_owned(),
        EventKind::ReplaceSecret(_) => "replace the fleet secret".to_owned(),
    }
}
