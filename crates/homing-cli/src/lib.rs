//! The `homing` command line, as a library: [`Program`] gives a handler of your own the stock node's
//! settings, admin endpoints, drain and reload.
//!
//! Each command has a module, and this file only chooses among them.

// Some shared helpers serve only the courier. The full build finds those that serve nothing.
#![cfg_attr(not(feature = "courier"), allow(dead_code, unused_imports))]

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
#[cfg(feature = "courier")]
mod photos;
mod program;
mod shell;
mod signals;
#[cfg(feature = "courier")]
mod streams;
#[cfg(feature = "courier")]
mod token;
mod up;

use std::fmt::Display;
use std::io::{ErrorKind, Write};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;
#[cfg(feature = "simulator")]
use homing_sim::command::{self as simulator, DemoArgs, SimArgs};

pub use node::{Application, Drain, Pass, Wait};
use operator::NotYet;
pub use program::Program;
pub use prometheus_client;

const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("HOMING_COMMIT"), ")");

/// A QUIC transport and a stateless balancer fleet that keep sessions alive as phones change network
#[derive(Parser)]
#[command(name = "homing", version = VERSION)]
enum Command {
    /// Watch a local fleet carry phones through a storm, an attack and a crash
    #[cfg(feature = "simulator")]
    Demo(DemoArgs),
    /// Run a whole fleet on this machine, in the foreground
    Up(up::UpArgs),
    /// Carry connections to a local TCP port over one session, which survives a change of network
    Connect(connect::ConnectArgs),
    /// Write the settings, secret and certificates of a new fleet
    Init(init::InitArgs),
    /// Check the settings and every file that they name
    Check(check::CheckArgs),
    /// Run a balancer, which passes each packet to the backend that holds its session
    Balancer(node::PublicArgs),
    /// Run a backend, which holds sessions and serves the application that the settings name
    Backend(node::backend::BackendArgs),
    /// Run a bridge, which serves browsers, and phones whose network blocks UDP, on TCP
    Bridge(node::PublicArgs),
    /// Make another QUIC server on this machine a backend
    Sidecar(node::sidecar::SidecarArgs),
    /// Show each node's state, load, key epoch and version. Exits with 1 if something is missing.
    Status(operator::status::StatusArgs),
    /// Ask a node to hand over its traffic and exit
    Drain(operator::drain::DrainArgs),
    /// Show, rotate or replace the fleet's keys
    Keys(operator::keys::KeysArgs),
    /// Look inside a connection ID
    #[command(subcommand)]
    Id(operator::id::IdCommand),
    /// Courier: sign a token for a driver
    #[cfg(feature = "courier")]
    Token(token::TokenArgs),
    /// Courier: show a driver's sessions, and why the last ones dropped. Exits with 1 if a backend does not answer.
    #[cfg(feature = "courier")]
    Sessions(operator::driver::DriverArgs),
    /// Courier: have every backend trace a driver's packets for a while, as qlog files
    #[cfg(feature = "courier")]
    Trace(operator::driver::TraceArgs),
    /// Courier: create, read, check or mend the photo store and its ledger
    #[cfg(feature = "courier")]
    Photos(photos::PhotosArgs),
    /// Courier: create the NATS streams that keep events
    #[command(subcommand)]
    #[cfg(feature = "courier")]
    Streams(streams::StreamsCommand),
    /// Play a scenario file of phones, networks and faults against a fleet
    #[cfg(feature = "simulator")]
    Sim(SimArgs),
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
        Command::Sidecar(args) => block_on(node::sidecar::run(args)),
        Command::Bridge(args) => block_on(args.run::<node::bridge::Bridge>()),
        Command::Connect(args) => block_on(connect::run(args)),
        Command::Status(args) => block_on(operator::status::run(args)),
        #[cfg(feature = "courier")]
        Command::Sessions(args) => block_on(operator::driver::run(args, None)),
        #[cfg(feature = "courier")]
        Command::Trace(args) => block_on(operator::driver::run(args.driver, Some(args.time))),
        Command::Keys(args) => block_on(operator::keys::run(args)).and_then(print),
        Command::Drain(args) => block_on(operator::drain::run(args)).and_then(print),
        Command::Id(args) => block_on(operator::id::run(args)).and_then(print),
        #[cfg(feature = "courier")]
        Command::Token(args) => token::run(&args).and_then(print),
        #[cfg(feature = "courier")]
        Command::Photos(args) => block_on(photos::run(args)),
        #[cfg(feature = "courier")]
        Command::Streams(args) => block_on(streams::run(args)).and_then(print),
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
