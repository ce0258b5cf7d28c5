//! How a saturated echo's cost grows with a worker's sessions.
//!
//! A virtual machine's speed drifts by more than the growth, within seconds. So a small and a large
//! server both stay up, and are timed in turns.

use std::time::Duration;

use anyhow::{Result, ensure};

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

pub fn run(identity: &Identity, options: &Options, record: &mut dyn FnMut(Row, f64)) -> Result<()> {
    let [few, many] = SESSIONS.map(|sessions| Subject::start(identity, options, sessions));
    let mut subjects = [few?, many?];
    for turn in 0..2 * TURNS {
        subjects[turn % 2].saturate(options.phase_length() / 2)?;
    }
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

impl Subject {
    fn start(identity: &Identity, options: &Options, sessions: usize) -> Result<Self> {
        let server = Process::start(Stack::Homing, identity, 1)?;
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

    fn saturate(&mut self, lasts: Duration) -> Result<()> {
        let before = self.server.cpu()?;
        let tally = self.load.run(Phase {
            work: Work::Echo,
            pace: Pace::AtOnce(ECHOES_AT_ONCE),
            lasts,
            count: usize::MAX,
        })?;
        ensure!(tally.unanswered == 0, "some echoes went unanswered");
        self.cpu += self.server.cpu()? - before;
        self.echoes += tally.units;
        self.datagrams += tally.datagrams_to_server;
        Ok(())
    }

    fn micros_an_echo(&self) -> f64 {
        self.cpu.as_secs_f64() * 1e6 / self.echoes
    }
}
