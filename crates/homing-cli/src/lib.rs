//! The `homing` command line, as a library: [`Program`] gives a handler of your own the stock node's
//! settings, admin endpoints, drain and reload.
//!
//! Each command has a module, and this file only chooses among them.

mod check;
mod config;
mod connect;
mod files;
mod host;
mod init;
mod logging;
mod node;
mod operator;
mod pem;
mod photos;
mod program;
mod shell;
mod signals;
mod token;
mod up;

use std::fmt::Display;
use std::io::{ErrorKind, Write};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
#[cfg(feature = "simulator")]
use homing_sim::command::{self as simulator, DemoArgs, SimArgs};

use operator::NotYet;
pub use program::Program;

const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("HOMING_COMMIT"), ")");

/// A QUIC transport and a stateless balancer fleet that keep sessions alive as phones change network
#[derive(Parser)]
#[command(name = "homing", version = VERSION)]
enum Command {
    /// Watch a local fleet carry phones through a storm, an attack and a crash
    #[cfg(feature = "simulator")]
    Demo(DemoArgs),
    /// Run a scenario file against a fleet
    #[cfg(feature = "simulator")]
    Sim(SimArgs),
    /// Run a local fleet in the foreground
    Up(up::UpArgs),
    /// Write the settings, secret and certificates of a new fleet
    Init(init::InitArgs),
    /// Check the settings and every file that they name
    Check(check::CheckArgs),
    /// Run a balancer
    Balancer(node::PublicArgs),
    /// Run a backend
    Backend(node::backend::BackendArgs),
    /// Run a bridge, for phones whose network blocks UDP
    Bridge(node::PublicArgs),
    /// Carry a local TCP port over one roaming session
    Connect(connect::ConnectArgs),
    /// Show each node's state, load, key epoch and version. Exits with 1 if a balancer is missing.
    Status(operator::status::StatusArgs),
    /// Show a driver's sessions on every backend. Exits with 1 if one does not answer.
    Sessions(operator::driver::DriverArgs),
    /// Have every backend write qlogs of a driver's sessions, for a while
    Trace(operator::driver::TraceArgs),
    /// Rotate the ID key, or replace the fleet secret
    Keys(operator::keys::KeysArgs),
    /// Ask a node to hand over its traffic and exit
    Drain(operator::drain::DrainArgs),
    /// Look inside a connection ID
    #[command(subcommand)]
    Id(operator::id::IdCommand),
    /// Sign a driver's token for the courier application
    Token(token::TokenArgs),
    /// Create the photo store, or list, read or import photos
    Photos(photos::PhotosArgs),
    /// Print the script that completes commands in a shell
    Completions { shell: clap_complete::Shell },
    /// Write the man pages into a folder
    Man { dir: std::path::PathBuf },
}

fn run_command() -> ExitCode {
    homing_fleet::admin::PROGRAM_VERSION.get_or_init(|| VERSION);
    let outcome = match Command::parse() {
        #[cfg(feature = "simulator")]
        Command::Demo(args) => return simulator::demo(args),
        #[cfg(feature = "simulator")]
        Command::Sim(args) => return simulator::sim(args),
        Command::Up(args) => block_on(up::run(args)),
        Command::Init(args) => init::run(&args).and_then(print),
        Command::Check(args) => block_on(check::run(args)).and_then(print),
        Command::Balancer(args) => block_on(args.run::<homing_balancer::Balancer>()),
        Command::Backend(args) => block_on(node::backend::run(args)),
        Command::Bridge(args) => block_on(args.run::<node::bridge::Bridge>()),
        Command::Connect(args) => block_on(connect::run(args)),
        Command::Status(args) => block_on(operator::status::run(args)),
        Command::Sessions(args) => block_on(operator::driver::run(args, None)),
        Command::Trace(args) => block_on(operator::driver::run(args.driver, Some(args.time))),
        Command::Keys(args) => block_on(operator::keys::run(args)).and_then(print),
        Command::Drain(args) => block_on(operator::drain::run(args)).and_then(print),
        Command::Id(args) => block_on(operator::id::run(args)).and_then(print),
        Command::Token(args) => token::run(&args).and_then(print),
        Command::Photos(args) => block_on(photos::run(args)),
        Command::Completions { shell } => shell::completions(shell).and_then(print),
        Command::Man { dir } => shell::write_man_pages(&dir),
    };
    let Err(error) = outcome else {
        return ExitCode::SUCCESS;
    };
    report(format_args!("{error:#}"));
    ExitCode::from(if error.is::<NotYet>() { 1 } else { 2 })
}

/// One thread is enough, since packets have threads of their own.
fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let outcome = runtime.block_on(command);
    // A DNS lookup that hangs must not hold up the exit.
    runtime.shutdown_background();
    outcome
}

fn print(output: String) -> Result<()> {
    written(writeln!(std::io::stdout(), "{output}"))
}

/// A reader that has gone, as `head` does, is no error. A full disk is one.
fn written(outcome: std::io::Result<()>) -> Result<()> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome.context("cannot write to standard output"),
    }
}

fn report(message: impl Display) {
    let _ = std::io::stderr().write_all(format!("homing: {message}\n").as_bytes());
}
