//! Homing's balancers beside nginx and nftables, on one rig and one load. Start it with `./run`.
//! `docs/results.md` has the method and the figures.

mod cores;
mod fed;
mod load;
mod looped;
mod programs;
mod rig;
mod subject;
mod summary;
#[path = "../../../crates/homing-balancer/tests/support/mod.rs"]
mod support;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};

use crate::fed::{Fed, Ring};
use crate::load::{Load, Shape};
use crate::looped::Looped;
use crate::subject::Subject;
use crate::summary::{Figures, median};

const THREADS: usize = 8;

/// One thread, eight threads and eight balancers take this many short turns, so that the
/// machine's drift falls on all alike.
const TURNS: usize = 2 * THREADS;
const TURN: Duration = Duration::from_millis(150);

/// Packets a second that every balancer keeps up with, so that their delays can be compared.
const LIGHT_LOAD: f64 = 25_000.0;

/// Long enough for many heartbeats to be lost, and too short for a verdict of death.
const OVERLOAD_MILLIS: u64 = 4000;

#[derive(Parser)]
struct Arguments {
    /// Each figure is the median of this many rounds, in each of which all balancers take a turn
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// The lengths of QUIC packet to send
    #[arg(long, value_delimiter = ',', default_values_t = [100, 1200])]
    sizes: Vec<usize>,
    /// How many client addresses send, each under an ID of its own
    #[arg(long, default_value_t = 100_000)]
    addresses: usize,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "mirror,nginx,nftables,sockets,unpinned,xdp"
    )]
    subjects: Vec<Subject>,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "peak,lossless,overload,replies,looped,threads"
    )]
    measures: Vec<Measure>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Measure {
    /// Packets a second on one core, from phones to workers
    Peak,
    /// The rate at under 0.01% loss, and the delay at half of that and at a light load
    Lossless,
    /// The rate delivered, as a share of the peak, while two and three times the peak is offered
    Overload,
    /// Homing's peak from workers to phones
    Replies,
    /// Packets a second on one core that also makes and checks the load, with no other core involved
    Looped,
    /// Homing's rate on 8 threads over that on one, beside 8 separate balancers
    Threads,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    ensure!(
        arguments
            .sizes
            .iter()
            .all(|size| (load::MIN_SIZE..=1400).contains(size)),
        "sizes go from {} to 1400",
        load::MIN_SIZE
    );
    let mut figures = Figures::default();
    for _ in 0..arguments.rounds {
        for &size in &arguments.sizes {
            for &subject in &arguments.subjects {
                take_turn(&arguments, subject, size, &mut figures)?;
            }
        }
    }
    for &size in &arguments.sizes {
        for (homing, peer) in [
            (Subject::Sockets, Subject::Nginx),
            (Subject::Xdp, Subject::Nftables),
        ] {
            for measure in ["peak", "looped"] {
                let rate = |subject| name(subject, size, &format!("{measure} k/s"));
                let ratio = format!("{homing:?}/{peer:?} {size} B {measure}");
                figures.derive_ratio(ratio, &rate(homing), &rate(peer));
            }
        }
    }
    figures.print();
    Ok(())
}

type Record<'a> = &'a mut dyn FnMut(&str, f64);

fn take_turn(
    arguments: &Arguments,
    subject: Subject,
    size: usize,
    figures: &mut Figures,
) -> Result<()> {
    let applies = |measure| subject != Subject::Unpinned || measure == Measure::Threads;
    let wants = |measure| arguments.measures.contains(&measure) && applies(measure);
    let record: Record = &mut |figure, value| figures.record(name(subject, size, figure), value);
    let keys = support::keys(support::secrets(), load::range());
    let addresses = arguments.addresses.min(subject.max_addresses()?);
    let load = |shape| Load::new(shape, size, addresses, &keys);
    let from_phones = load(match subject.is_homing() {
        true => Shape::ToOwners,
        false => Shape::ToAnyWorker,
    })?;
    let fed_measures = [Measure::Peak, Measure::Lossless, Measure::Overload];
    if fed_measures.into_iter().any(wants) {
        let peak = Fed::start(subject, &from_phones, Ring::Veth)?.peak()?;
        record("peak k/s", peak / 1e3);
        if wants(Measure::Lossless) && subject != Subject::Mirror {
            let fed = Fed::start(subject, &from_phones, Ring::Deep)?;
            loss_and_delay(fed, peak, &load(Shape::ToAnyWorker)?, record)?;
        }
        if wants(Measure::Overload) && subject != Subject::Mirror {
            let fed = Fed::start(subject, &from_phones, Ring::Veth)?;
            overload(&fed, peak, record)?;
        }
    }
    if subject.is_homing() && wants(Measure::Replies) {
        let peak = Fed::start(subject, &load(Shape::Replies)?, Ring::Veth)?.peak()?;
        record("replies k/s", peak / 1e3);
    }
    if wants(Measure::Looped) {
        let mut looped = Looped::start(subject, &from_phones, &cores::allowed()?[..1], 1)?;
        let rates: Result<Vec<_>> = (0..TURNS).map(|_| looped.rate(0..1, TURN)).collect();
        record("looped k/s", median(&mut rates?) / 1e3);
    }
    if subject.is_homing() && wants(Measure::Threads) {
        scaling(subject, &from_phones, record)?;
    }
    Ok(())
}

/// The added delay is the balancer's less the mirror's, at the same rate.
fn loss_and_delay(fed: Fed, peak: f64, mirrored: &Load, record: Record) -> Result<()> {
    let lossless = fed.lossless(peak)?;
    record("lossless k/s", lossless / 1e3);
    let rates = [("half", lossless.max(2000.0) / 2.0), ("light", LIGHT_LOAD)];
    let balanced = rates.map(|(_, rate)| fed.trial(rate, 1000));
    drop(fed);
    let mirror = Fed::start(Subject::Mirror, mirrored, Ring::Deep)?;
    for ((load, rate), balanced) in rates.into_iter().zip(balanced) {
        let (balanced, mirrored) = (balanced?, mirror.trial(rate, 1000)?);
        let added = balanced.median_delay_us - mirrored.median_delay_us;
        record(&format!("{load} added p50 us"), added);
        record(&format!("{load} p99 us"), balanced.p99_delay_us);
    }
    Ok(())
}

/// The generators may fall short of what is asked, so what they offered is recorded too.
fn overload(fed: &Fed, peak: f64, record: Record) -> Result<()> {
    for times in [2.0, 3.0] {
        let trial = fed.trial(times * peak, OVERLOAD_MILLIS)?;
        record(&format!("{times}x offered %"), 100.0 * trial.offered / peak);
        record(
            &format!("{times}x delivered %"),
            100.0 * trial.delivered / peak,
        );
    }
    Ok(())
}

/// Eight balancers of one thread each show what the machine itself allows.
fn scaling(subject: Subject, load: &Load, record: Record) -> Result<()> {
    let all = cores::allowed()?;
    let cores = all.get(..THREADS).context("scaling needs eight cores")?;
    let mut threaded = Looped::start(subject, load, cores, THREADS)?;
    let mut separate = Looped::start(subject, load, cores, 1)?;
    let (mut one, mut threads, mut copies) = (0.0, 0.0, 0.0);
    for turn in 0..TURNS {
        // Cores differ, so each takes its turns at being the one.
        let alone = turn % THREADS;
        one += separate.rate(alone..alone + 1, TURN)?;
        threads += threaded.rate(0..1, TURN)?;
        copies += separate.rate(0..THREADS, TURN)?;
    }
    record("1 thread k/s", one / TURNS as f64 / 1e3);
    record("8 threads/1", threads / one);
    record("8 copies/1", copies / one);
    Ok(())
}

fn name(subject: Subject, size: usize, figure: &str) -> String {
    format!("{subject:?} {size} B {figure}")
}
