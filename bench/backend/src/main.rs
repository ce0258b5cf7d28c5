//! Runs Homing's backend and its peers in turn under one load, and checks every answer.
//!
//! `docs/results.md` has the method and the figures.

mod bulk;
mod floor;
mod identity;
mod load;
mod measure;
mod process;
mod scaling;
mod servers;
mod table;
mod turns;
mod work;

use std::path::PathBuf;

use clap::{Parser, Subcommand};

use crate::identity::Identity;
use crate::measure::{Options, Part};
use crate::servers::Stack;
use crate::table::Table;

#[derive(Parser)]
struct Cli {
    /// The servers to compare. The default is all that were built.
    #[arg(long, value_delimiter = ',')]
    stacks: Vec<Stack>,
    /// Each round starts every server afresh.
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    #[command(flatten)]
    options: Options,
    #[command(subcommand)]
    child: Option<Child>,
}

#[derive(Subcommand)]
enum Child {
    /// Serves until standard input ends.
    #[command(hide = true)]
    Serve {
        stack: Stack,
        identity: PathBuf,
        workers: u16,
        balancer: Option<std::net::SocketAddr>,
    },
}

fn main() -> anyhow::Result<()> {
    let cli = Cli::parse();
    if let Some(Child::Serve {
        stack,
        identity,
        workers,
        balancer,
    }) = cli.child
    {
        return servers::serve(stack, &Identity::load(&identity)?, workers, balancer);
    }
    let directory = tempfile::tempdir()?;
    let identity = Identity::create(directory.path())?;
    let stacks = match cli.stacks.is_empty() {
        true => clap::ValueEnum::value_variants().to_vec(),
        false => cli.stacks,
    };
    let mut table = Table::default();
    for round in 1..=cli.rounds {
        for &stack in &stacks {
            eprintln!("round {round}: {stack}");
            let mut record = |row, value| table.record(row, stack, value);
            measure::run(stack, &identity, &cli.options, &mut record)?;
            if cli.options.wants(Part::Bulk) {
                bulk::run(stack, &identity, &cli.options, &mut record)?;
            }
            if stack == Stack::Homing && cli.options.wants(Part::Floor) {
                floor::run(&cli.options, &mut record)?;
            }
            if stack == Stack::Homing && cli.options.wants(Part::Growth) {
                turns::growth(&identity, &cli.options, &mut record)?;
            }
            if stack.is_peer() && cli.options.wants(Part::Turns) {
                turns::beside(stack, &identity, &cli.options, &mut record)?;
            }
            if stack == Stack::HomingFleet && cli.options.wants(Part::Scaling) {
                scaling::run(&identity, &cli.options, &mut record)?;
            }
        }
    }
    print!("{table}");
    Ok(())
}
