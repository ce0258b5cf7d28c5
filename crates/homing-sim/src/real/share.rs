//! What one machine found, and how the shares of many add up to a report.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::blame::Blame;
use super::casebook::Casebook;
use super::control::Control;
use super::cost::{RoleUsage, Usage};
use super::layout::Layout;
use super::link::Traffic;
use super::vitals::Vitals;
use super::ways::Ways;
use super::weather::Weather;
use super::{breaches, waits};
use crate::check::{Node, Results};
use crate::report::{Cost, FleetResults, Inquest, LateHandovers, Machine, Report, Rotation};
use crate::scenario::Scenario;

const FORMAT: &[u8] = b"homing results 8\n";

#[derive(Default, Serialize, Deserialize)]
pub struct Share {
    /// The scenario, hosts and options that every share of one run has in common.
    pub run: String,
    pub host: String,
    /// In a run on many machines, this one and all the others.
    pub place: Option<(Ipv4Addr, Layout)>,
    pub weather: Weather,
    pub vitals: Vitals,
    /// One for each shard.
    pub casebooks: Vec<Casebook>,
    /// The shards that this machine played, and how many the run has.
    pub shards: Vec<u32>,
    pub all_shards: u32,
    pub results: Results,
    pub control: Control,
    pub machine: Machine,
    pub usage: Usage,
    /// The checkers were told that links inside the fleet lose packets.
    pub lossy_fleet: bool,
    pub at_phones: Traffic,
    pub at_edge: Traffic,
    pub rotations: Vec<Rotation>,
    pub crashes: Vec<String>,
}

/// A whole run's report, and its exit code.
pub struct Verdict {
    pub report: Report,
    pub exit_code: u8,
}

impl Share {
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        fs::write(path, postcard::to_extend(self, FORMAT.to_vec())?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let bytes = fs::read(path)?;
            let body = bytes
                .strip_prefix(FORMAT)
                .context("it is not from this version of `homing sim play`")?;
            anyhow::Ok(postcard::from_bytes(body)?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }
}

/// Adds up the shares of one run. Every phone's must be there; a fleet machine may have been lost.
pub fn merge(title: &str, scenario: &Scenario, mut shares: Vec<Share>) -> anyhow::Result<Verdict> {
    let first = shares.first().context("there are no results to merge")?;
    let mut hosts = HashSet::new();
    for share in &shares {
        ensure!(
            share.run == first.run,
            "{} and {} played different runs",
            first.host,
            share.host
        );
        ensure!(
            hosts.insert(&share.host),
            "the results of {} are given twice",
            share.host
        );
    }
    ensure!(
        first.run.starts_with(&format!("{scenario:?}")),
        "these results are not of {title}"
    );
    let played = shares
        .iter()
        .map(|share| share.shards.len() as u32)
        .sum::<u32>();
    ensure!(
        played == first.all_shards,
        "the results cover {played} of {} shards of phones",
        first.all_shards
    );

    let [balancers, backends] = [
        |usage: &Usage| usage.balancers,
        |usage: &Usage| usage.backends,
    ]
    .map(|role| total(&shares, role));
    let cost = Cost {
        balancer_cores: balancers.cores,
        backend_cores: backends.cores,
        backend_bytes: backends.bytes,
        balancer_bytes: balancers.bytes,
    };
    let is_on_many = first.place.is_some();
    let mut control = Control::default();
    shares.iter().for_each(|it| control.merge(&it.control));
    let mut fleet = FleetResults {
        cost: Some(cost),
        rotations: Vec::new(),
        notes: notes(&shares),
        late_handovers: late_handovers(scenario, &shares),
        control: is_on_many.then(|| control.figures()),
        inquest: Some(inquest(&shares)),
        machines: Vec::new(),
    };
    let mut failed = false;
    let mut results = Results::default();
    for share in shares.drain(..) {
        failed |= !share.crashes.is_empty();
        fleet.machines.extend(share.place.map(|(host, _)| Machine {
            sessions: share.results.sessions_by_step().collect(),
            reconnections: Vec::from_iter(share.results.timeline.iter().map(|it| it.reconnections)),
            passed: control.passed.remove(&host).unwrap_or_default(),
            ..share.machine
        }));
        results.merge(share.results);
        fleet.rotations.extend(share.rotations);
        fleet.notes.extend(share.crashes);
    }
    let report = Report::new(title, scenario, results, fleet);
    Ok(Verdict {
        exit_code: report.exit_code().max(failed.into()),
        report,
    })
}

fn inquest(shares: &[Share]) -> Inquest {
    let (ways, books) = (
        Ways::new(shares),
        shares.iter().flat_map(|it| &it.casebooks),
    );
    let books = Vec::from_iter(books);
    let raw = |promise| {
        (shares
            .iter()
            .map(|it| it.results.verdict(promise).violations))
        .sum()
    };
    let mut inquest = Inquest {
        updates: waits::figures(&ways, &books),
        breaches: breaches::figures(&ways, &books, raw),
        dropped: BTreeMap::new(),
        full_backends: Vec::new(),
        slowing_balancers: Vec::new(),
    };
    for (node, readings) in &ways.vitals {
        let role = match node {
            Node::Balancer(_) => "balancers",
            Node::Backend(_) => "backends",
            Node::Bridge(_) => "bridges",
        };
        for it in readings {
            for (reason, count) in &it.dropped {
                *inquest
                    .dropped
                    .entry(format!("{role}: {reason}"))
                    .or_default() += count;
            }
            for (counts, counts_it) in [
                (&mut inquest.full_backends, it.is_full),
                (&mut inquest.slowing_balancers, it.slows_watches),
            ] {
                let second = it.at as usize / 1000;
                counts.resize(counts.len().max(second + 1), 0);
                counts[second] += u32::from(counts_it);
            }
        }
    }
    inquest
}

fn late_handovers(scenario: &Scenario, shares: &[Share]) -> Option<LateHandovers> {
    let (_, layout) = shares.first()?.place.as_ref()?;
    let mut blame = Blame::new(
        layout,
        shares.iter().flat_map(|share| &share.weather.troubles),
    );
    for share in shares {
        let (host, _) = share.place.as_ref()?;
        (share.results.late.iter()).for_each(|late| blame.add(*host, late));
        (share.results.over_bound.iter()).for_each(|slow| blame.add_over_bound(*host, slow));
    }
    Some(blame.finish(scenario.duration))
}

fn total(shares: &[Share], role: fn(&Usage) -> RoleUsage) -> RoleUsage {
    let usages = shares.iter().map(|share| role(&share.usage));
    usages.fold(RoleUsage::default(), |all, one| RoleUsage {
        cores: all.cores + one.cores,
        bytes: all.bytes + one.bytes,
        dropped: all.dropped + one.dropped,
    })
}

/// What a reader needs in order to tell the rig's limits from the product's.
fn notes(shares: &[Share]) -> Vec<String> {
    let (mut phones, mut edges) = (Traffic::default(), Traffic::default());
    for share in shares {
        phones += share.at_phones;
        edges += share.at_edge;
    }
    let megabytes = |bytes| bytes / 1_000_000;
    let simulator = total(shares, |usage| usage.simulator);
    let busiest = shares
        .iter()
        .max_by(|a, b| a.usage.peak_busy.total_cmp(&b.usage.peak_busy));
    let busiest = busiest.expect("there is a share");
    let mut notes = vec![
        format!(
            "The fleet was sent {} datagrams ({} MB) and sent {} ({} MB).",
            phones.up,
            megabytes(phones.up_bytes),
            phones.down,
            megabytes(phones.down_bytes)
        ),
        format!(
            "The simulator used {:.1} cores and {} MB. In the busiest second, {} was {:.0}% busy.",
            simulator.cores,
            megabytes(simulator.bytes),
            busiest.host,
            busiest.usage.peak_busy * 100.0
        ),
    ];
    let stolen = |share: &&Share| share.usage.peak_stolen.0;
    let robbed = shares.iter().max_by(|a, b| stolen(a).total_cmp(&stolen(b)));
    if let Some(robbed) = robbed.filter(|share| stolen(share) > 0.0) {
        let (most, at) = robbed.usage.peak_stolen;
        notes.push(format!(
            "Virtual machines' hosts withheld {:.1} s of CPU time. The most in one second was {most:.2} s, from {} by {at:.0?}.",
            shares.iter().map(|share| share.usage.stolen).sum::<f64>(),
            robbed.host
        ));
    }
    let balancers = total(shares, |usage| usage.balancers).dropped;
    let backends = total(shares, |usage| usage.backends).dropped;
    let simulator = phones.dropped + edges.dropped;
    if balancers + backends + simulator > 0 {
        notes.push(format!(
            "Full sockets dropped {balancers} datagrams at balancers, {backends} at backends and {simulator} in the simulator."
        ));
    }
    if shares.iter().any(|share| share.lossy_fleet) {
        notes.push("Links inside the fleet were declared lossy, so P8 leaves out the handovers that lost a packet there.".into());
    }
    if edges.up > 0 {
        notes.push(format!(
            "Between phones and edges, {} datagrams went missing on the way up and {} on the way down.",
            phones.up.saturating_sub(edges.up), edges.down.saturating_sub(phones.down)
        ));
    }
    notes
}
