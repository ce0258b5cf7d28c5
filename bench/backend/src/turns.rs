//! Compares the cost of the same work on two servers.
//!
//! A virtual machine's speed drifts by a quarter within seconds. So both stay up, and are timed in
//! turns.

use std::time::Duration;

use anyhow::Result;

use crate::identity::Identity;
use crate::load::{Load, Pace, Phase, Work};
use crate::measure::{ECHOES_AT_ONCE, Options, UPLOADS_AT_ONCE};
use crate::process::Process;
use crate::servers::Stack;
use crate::table::Row;

const SESSIONS: [usize; 2] = [5_000, 50_000];
const TURNS: usize = 8;
const ECHO: (Work, usize) = (Work::Echo, ECHOES_AT_ONCE);

struct Subject {
    server: Process,
    load: Load,
}

#[derive(Default)]
struct Spent {
    cpu: Duration,
    units: f64,
    datagrams: usize,
}

/// How the cost grows with a worker's sessions.
pub fn growth(
    identity: &Identity,
    options: &Options,
    record: &mut dyn FnMut(Row, f64),
) -> Result<()> {
    let mut pair = start(identity, options, SESSIONS.map(|it| (Stack::Homing, it)))?;
    let spent = time(&mut pair, ECHO, options, record)?;
    for (sessions, spent) in SESSIONS.iter().zip(&spent) {
        let row = Row::Note(format!("Echo, saturated, {sessions} sessions, µs"));
        record(row, spent.micros_each());
        let row = Row::Note(format!("... datagrams received per echo, of {sessions}"));
        record(row, spent.datagrams as f64 / spent.units);
    }
    let [few, many] = spent.map(|spent| spent.micros_each());
    record(
        Row::Note("... the larger over the smaller".into()),
        many / few,
    );
    Ok(())
}

pub fn beside(
    peer: Stack,
    identity: &Identity,
    options: &Options,
    record: &mut dyn FnMut(Row, f64),
) -> Result<()> {
    let pair = [Stack::Homing, peer].map(|stack| (stack, options.sessions));
    let mut pair = start(identity, options, pair)?;
    let upload = |runs| (Work::Upload { runs }, UPLOADS_AT_ONCE);
    for (name, work) in [
        ("a saturated echo", ECHO),
        ("a MB", upload(false)),
        ("a MB with GSO", upload(true)),
    ] {
        let [ours, theirs] = time(&mut pair, work, options, record)?.map(|it| it.micros_each());
        record(Row::Note(format!("In turns, µs for {name}")), theirs);
        record(
            Row::Note(format!("... homing over it, {name}")),
            ours / theirs,
        );
    }
    Ok(())
}

fn start(
    identity: &Identity,
    options: &Options,
    pair: [(Stack, usize); 2],
) -> Result<[Subject; 2]> {
    let [first, second] =
        pair.map(|(stack, count)| Subject::start(stack, identity, options, count));
    Ok([first?, second?])
}

fn time(
    pair: &mut [Subject; 2],
    (work, at_once): (Work, usize),
    options: &Options,
    record: &mut dyn FnMut(Row, f64),
) -> Result<[Spent; 2]> {
    let mut spent = <[Spent; 2]>::default();
    for turn in 0..2 * TURNS {
        let (subject, spent) = (&mut pair[turn % 2], &mut spent[turn % 2]);
        let before = subject.server.cpu()?;
        let tally = subject.load.run(Phase {
            work,
            pace: Pace::AtOnce(at_once),
            lasts: options.phase_length() / 2,
            count: usize::MAX,
        })?;
        spent.cpu += subject.server.cpu()? - before;
        spent.units += tally.units;
        spent.datagrams += tally.datagrams_to_server;
        if tally.unanswered > 0 {
            let row = Row::Note("In turns: unanswered".into());
            record(row, tally.unanswered as f64);
        }
    }
    Ok(spent)
}

impl Subject {
    fn start(
        stack: Stack,
        identity: &Identity,
        options: &Options,
        sessions: usize,
    ) -> Result<Self> {
        let server = Process::start(stack, identity, 1)?;
        let threads = options.load_threads;
        let mut load = Load::new(server.address, identity, threads, Duration::ZERO)?;
        for work in [Work::Connect { resume: false }, Work::FirstEcho] {
            load.run(Phase {
                work,
                pace: Pace::AtOnce(32),
                lasts: Duration::MAX,
                count: sessions,
            })?;
        }
        Ok(Self { server, load })
    }
}

impl Spent {
    fn micros_each(&self) -> f64 {
        self.cpu.as_secs_f64() * 1e6 / self.units
    }
}
