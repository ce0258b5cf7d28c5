//! Compares the cost of a saturated echo on two servers.
//!
//! A virtual machine's speed drifts by a quarter within seconds. So both stay up, and are timed in
//! turns.

use std::time::Duration;

use anyhow::Result;

use crate::identity::Identity;
use crate::load::{Load, Pace, Phase, Work};
use crate::measure::{ECHOES_AT_ONCE, Options};
use crate::process::Process;
use crate::servers::Stack;
use crate::table::Row;

const SESSIONS: [usize; 2] = [5_000, 50_000];
const TURNS: usize = 8;

struct Subject {
    server: Process,
    load: Load,
    cpu: Duration,
    echoes: f64,
    datagrams: usize,
}

/// How the cost grows with a worker's sessions.
pub fn growth(
    identity: &Identity,
    options: &Options,
    record: &mut dyn FnMut(Row, f64),
) -> Result<()> {
    let subjects = time(
        identity,
        options,
        SESSIONS.map(|count| (Stack::Homing, count)),
        record,
    )?;
    for (sessions, subject) in SESSIONS.iter().zip(&subjects) {
        let row = Row::Note(format!("Echo, saturated, {sessions} sessions, µs"));
        record(row, subject.micros_an_echo());
        let row = Row::Note(format!("... datagrams received per echo, of {sessions}"));
        record(row, subject.datagrams as f64 / subject.echoes);
    }
    let [few, many] = subjects.map(|subject| subject.micros_an_echo());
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
    let [ours, theirs] = time(identity, options, pair, record)?.map(|it| it.micros_an_echo());
    record(Row::Note("Echo, saturated, in turns, µs".into()), theirs);
    record(Row::Note("... homing over it".into()), ours / theirs);
    Ok(())
}

fn time(
    identity: &Identity,
    options: &Options,
    pair: [(Stack, usize); 2],
    record: &mut dyn FnMut(Row, f64),
) -> Result<[Subject; 2]> {
    let [first, second] =
        pair.map(|(stack, count)| Subject::start(stack, identity, options, count));
    let mut subjects = [first?, second?];
    for turn in 0..2 * TURNS {
        let unanswered = subjects[turn % 2].saturate(options.phase_length() / 2)?;
        if unanswered > 0 {
            record(Row::Note("In turns: unanswered".into()), unanswered as f64);
        }
    }
    Ok(subjects)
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
        Ok(Self {
            server,
            load,
            cpu: Duration::ZERO,
            echoes: 0.0,
            datagrams: 0,
        })
    }

    /// Returns how many echoes went unanswered.
    fn saturate(&mut self, lasts: Duration) -> Result<usize> {
        let before = self.server.cpu()?;
        let tally = self.load.run(Phase {
            work: Work::Echo,
            pace: Pace::AtOnce(ECHOES_AT_ONCE),
            lasts,
            count: usize::MAX,
        })?;
        self.cpu += self.server.cpu()? - before;
        self.echoes += tally.units;
        self.datagrams += tally.datagrams_to_server;
        Ok(tally.unanswered)
    }

    fn micros_an_echo(&self) -> f64 {
        self.cpu.as_secs_f64() * 1e6 / self.echoes
    }
}
