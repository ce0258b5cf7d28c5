//! How a backend's work grows with its workers.
//!
//! quinn's clients and a balancer cost three times what they make a worker do, so they fill a
//! machine before eight workers are busy. Here the clients are Homing's, and tunnel for themselves.

mod tunnellers;

use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use anyhow::Result;

use self::tunnellers::Tunnellers;
use crate::identity::Identity;
use crate::measure::Options;
use crate::process::Process;
use crate::servers::Stack;
use crate::table::Row;

const WORKERS: u16 = 8;

const THREADS_PER_WORKER: usize = 2;

pub fn run(identity: &Identity, options: &Options, record: &mut dyn FnMut(Row, f64)) -> Result<()> {
    let mut rates = Vec::new();
    // Separate processes share nothing but the machine, and so show its limit.
    for (name, processes, workers) in [
        ("1 worker".to_owned(), 1, 1),
        (format!("{WORKERS} workers"), 1, WORKERS),
        (format!("{WORKERS} processes"), WORKERS, 1),
    ] {
        let (rate, busy) = flat_out(identity, processes, workers, options)?;
        record(Row::Note(format!("Echoes/s, {name}")), rate);
        record(Row::Note(format!("... busy cores, {name}")), busy);
        rates.push((name, rate));
    }
    for (name, rate) in &rates[1..] {
        record(Row::Note(format!("{name} over 1")), rate / rates[0].1);
    }
    Ok(())
}

/// Echoes a second, and the cores that the workers used.
fn flat_out(
    identity: &Identity,
    processes: u16,
    workers: u16,
    options: &Options,
) -> Result<(f64, f64)> {
    let servers = (0..processes).map(|_| Process::start(Stack::HomingFleet, identity, workers));
    let mut servers: Vec<_> = servers.collect::<Result<_>>()?;
    servers.iter_mut().for_each(Process::stop_balancer);
    let addresses = servers.iter().flat_map(|server| &server.workers);
    let targets: Vec<_> = addresses.flat_map(|&it| [it; THREADS_PER_WORKER]).collect();
    let cpu = || servers.iter().map(Process::cpu).sum::<Result<Duration>>();
    let (count, lasts) = (options.sessions / targets.len(), options.phase_length());
    let connected = Barrier::new(targets.len() + 1);
    thread::scope(|scope| {
        let spawn = |&worker| {
            let connected = &connected;
            scope.spawn(move || {
                let phones = Tunnellers::connect(identity, worker, count);
                connected.wait();
                phones?.echo_for(lasts)
            })
        };
        let threads: Vec<_> = targets.iter().map(spawn).collect();
        connected.wait();
        let before = cpu()?;
        let echoes = threads.into_iter().map(|it| it.join().expect("no panic"));
        let rate = echoes.sum::<Result<usize>>()? as f64 / lasts.as_secs_f64();
        Ok((rate, (cpu()? - before).div_duration_f64(lasts)))
    })
}
