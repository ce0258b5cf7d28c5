//! Sends photos over bad links with Homing and its peers, on a virtual clock, and prints tables.
//!
//! It ends with a verdict on each goal, and fails if one is missed. `docs/congestion.md` describes
//! what is being measured.

mod cell;
mod fades;
mod floor;
mod flow;
mod goals;
mod link;
mod links;
mod stacks;
mod trials;
mod world;

use std::process::ExitCode;

use clap::{Parser, ValueEnum};
use rayon::prelude::*;

use crate::cell::Cell;
use crate::goals::Goals;
use crate::link::Link;
use crate::stacks::Stack;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Part {
    Grid,
    Rough,
    HeldOut,
    Odd,
    OddHeldOut,
    Fairness,
    /// A Wi-Fi that fails unannounced beside a cellular network, for Homing and noq's multipath.
    Fades,
}

#[derive(Parser)]
struct Cli {
    #[arg(value_enum, default_values = ["grid", "rough", "held-out", "fairness"])]
    parts: Vec<Part>,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "homing,release,quinn-cubic,quinn-bbr,noq-bbr3"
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

fn main() -> ExitCode {
    let (cli, mut goals) = (Cli::parse(), Goals::default());
    for &part in &cli.parts {
        let mut links = match part {
            Part::Grid => links::grid(),
            Part::Rough => links::rough(),
            Part::HeldOut => links::held_out(cli.draw),
            Part::Odd => links::odd(),
            Part::OddHeldOut => links::odd_held_out(cli.draw),
            Part::Fairness => links::shared(),
            Part::Fades => {
                fades::compare(cli.seeds, &cli.only, &mut goals);
                continue;
            }
        };
        links.retain(|link| link.name().contains(&cli.only));
        if part == Part::Fairness {
            fairness(&cli, &links, &mut goals);
            continue;
        }
        for &bytes in &cli.bytes {
            println!("\n## {part:?}, {} kB\n\n{}", bytes / 1000, cell::HEADING);
            let seeds = (cli.seeds / if cell::is_large(bytes) { 4 } else { 1 }).max(1);
            let measure = |&link| {
                let cell = Cell::measure(link, bytes, &cli.stacks, seeds, cli.down);
                cell.print();
                match part {
                    Part::Grid => goals.judge_grid(&cell),
                    _ => goals.judge_elsewhere(&cell),
                }
                cell
            };
            cell::print_means(&links.iter().map(measure).collect::<Vec<_>>());
        }
    }
    goals.print();
    ExitCode::from(u8::from(!goals.are_met()))
}

fn fairness(cli: &Cli, links: &[Link], goals: &mut Goals) {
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
            let least = (0..stacks.len()).flat_map(parts).fold(f64::MAX, f64::min);
            goals.judge_share(link, stacks, least);
            println!(
                "| {} | {stacks:?} | {} | {least:.2} | {:.0}% |",
                link.name(),
                (0..stacks.len()).map(mean).collect::<Vec<_>>().join(", "),
                total * 0.8 / link.kbit as f64,
            );
        }
    }
}
