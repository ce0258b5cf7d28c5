//! Sends photos over bad links with Homing and its peers, on a virtual clock, and prints tables.
//!
//! `docs/congestion.md` describes what is being measured.

mod floor;
mod flow;
mod link;
mod links;
mod stacks;
mod trials;
mod world;

use clap::{Parser, ValueEnum};
use rayon::prelude::*;

use crate::link::Link;
use crate::stacks::Stack;
use crate::trials::Trial;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Part {
    Grid,
    Rough,
    HeldOut,
    Fairness,
}

#[derive(Parser)]
struct Cli {
    #[arg(value_enum, default_values = ["grid", "rough", "held-out", "fairness"])]
    parts: Vec<Part>,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "homing,quinn-cubic,quinn-bbr,noq-bbr3"
    )]
    stacks: Vec<Stack>,
    #[arg(long, value_delimiter = ',', default_value = "250000,2500000")]
    bytes: Vec<usize>,
    /// Runs in each cell. Photos over 1 MB get a quarter as many, and fairness a fortieth.
    #[arg(long, default_value_t = 400)]
    seeds: u64,
    /// Draws other held-out links.
    #[arg(long, default_value_t = 1)]
    draw: u64,
    /// The server sends the photos.
    #[arg(long)]
    down: bool,
    /// Only links whose name holds this text.
    #[arg(long, default_value = "")]
    only: String,
}

fn main() {
    let cli = Cli::parse();
    for &part in &cli.parts {
        let mut links = match part {
            Part::Grid => links::grid(),
            Part::Rough => links::rough(),
            Part::HeldOut => links::held_out(cli.draw),
            Part::Fairness => links::shared(),
        };
        links.retain(|link| link.name().contains(&cli.only));
        if part == Part::Fairness {
            fairness(&cli, &links);
            continue;
        }
        for &bytes in &cli.bytes {
            println!("\n## {part:?}, {} kB\n", bytes / 1000);
            photos(&cli, &links, bytes);
        }
    }
}

fn photos(cli: &Cli, links: &[Link], bytes: usize) {
    println!(
        "| Link | Floor p50/p99, s | Sender | Cold | Used before | p50 over floor: cold, used \
         | Bytes over photo | Datagrams there, back | Echo p50/p99, ms | Echo's floor |\n{}|",
        "|---".repeat(10)
    );
    let seeds = (cli.seeds / if bytes > 1_000_000 { 4 } else { 1 }).max(1);
    for &link in links {
        let floor = Spread::of((0..seeds).map(|seed| floor::time(link, bytes, seed)));
        let echo_floor = Spread::of((0..seeds).flat_map(|seed| floor::echoes(link, seed)));
        for &stack in &cli.stacks {
            let run = |warm, echoes, seeds| -> Vec<_> {
                let down = cli.down;
                let trial = Trial {
                    stack,
                    link,
                    bytes,
                    warm,
                    down,
                    echoes,
                };
                (0..seeds)
                    .into_par_iter()
                    .map(|seed| trial.run(seed))
                    .collect()
            };
            let runs = [false, true].map(|warm| run(warm, false, seeds));
            let [cold, warm] = runs
                .each_ref()
                .map(|it| Spread::of(it.iter().map(|it| it.micros)));
            let mean = |runs: &[trials::Outcome], pick: fn(&trials::Outcome) -> usize| {
                runs.iter().map(pick).sum::<usize>() as f64 / seeds as f64
            };
            let [cold_bytes, warm_bytes] = runs.each_ref().map(|it| mean(it, |it| it.sent[0].1));
            let echoes = [false, true].map(|warm| run(warm, true, seeds.div_ceil(4)));
            let echoes = Spread::of(echoes.into_iter().flatten().flat_map(|it| it.echo_times));
            println!(
                "| {} | {} | {stack:?} | {} | {} | {:.2}, {:.2} | {:.2} | {:.0}, {:.0} | {} | {} |",
                link.name(),
                floor.seconds(),
                cold.seconds(),
                warm.seconds(),
                cold.p50 / floor.p50,
                warm.p50 / floor.p50,
                cold_bytes.max(warm_bytes) / bytes as f64,
                mean(&runs[1], |it| it.sent[0].0),
                mean(&runs[1], |it| it.sent[1].0),
                echoes.millis(),
                echo_floor.millis(),
            );
        }
    }
}

fn fairness(cli: &Cli, links: &[Link]) {
    use Stack::{Homing, QuinnCubic};
    println!(
        "\n## Fairness\n\n| Link | Flows, as they start | Each one's part of an equal share \
         | Least in any run | Link used |\n{}|",
        "|---".repeat(5)
    );
    let seeds = cli.seeds.div_ceil(40);
    for &link in links {
        for stacks in [
            &[Homing, QuinnCubic][..],
            &[QuinnCubic, Homing],
            &[Homing; 4],
            &[QuinnCubic; 2],
        ] {
            let share = |seed| trials::share(link, stacks, seed);
            let runs: Vec<_> = (0..seeds).into_par_iter().map(share).collect();
            let equal = |run: &[f64]| run.iter().sum::<f64>() / run.len() as f64;
            let parts = |flow: usize| runs.iter().map(move |run| run[flow] / equal(run));
            let mean = |flow| format!("{:.2}", parts(flow).sum::<f64>() / seeds as f64);
            let total = runs.iter().flatten().sum::<f64>() / seeds as f64;
            println!(
                "| {} | {stacks:?} | {} | {:.2} | {:.0}% |",
                link.name(),
                (0..stacks.len()).map(mean).collect::<Vec<_>>().join(", "),
                (0..stacks.len()).flat_map(parts).fold(f64::MAX, f64::min),
                total * 0.8 / link.kbit as f64,
            );
        }
    }
}

/// Percentiles of some times, in microseconds.
struct Spread {
    p50: f64,
    p99: f64,
}

impl Spread {
    fn of(times: impl Iterator<Item = u64>) -> Self {
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        let at = |percent: usize| match times.get((times.len() * percent).div_ceil(100).max(1) - 1)
        {
            None => f64::NAN,
            Some(&u64::MAX) => f64::INFINITY,
            Some(&time) => time as f64,
        };
        Self {
            p50: at(50),
            p99: at(99),
        }
    }

    fn millis(&self) -> String {
        format!("{:.0}/{:.0}", self.p50 / 1e3, self.p99 / 1e3)
    }

    fn seconds(&self) -> String {
        format!("{:.2}/{:.2}", self.p50 / 1e6, self.p99 / 1e6)
    }
}
