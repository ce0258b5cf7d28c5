//! The phases that one server goes through, and what is read off its process after each.

use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, ValueEnum};

use crate::identity::Identity;
use crate::load::{Load, Pace, Phase, Tally, Work};
use crate::process::Process;
use crate::servers::Stack;
use crate::table::Row;

/// Sessions opened before memory is first read, so that buffers of fixed size are not counted.
const WARM_UP: usize = 256;
pub const ECHOES_AT_ONCE: usize = 512;
pub const UPLOADS_AT_ONCE: usize = 16;

#[derive(Args)]
pub struct Options {
    /// The parts to run, beside handshakes and memory. The default is all.
    #[arg(long, value_delimiter = ',')]
    only: Vec<Part>,
    #[arg(long, default_value_t = 20_000)]
    pub sessions: usize,
    /// How long each timed phase lasts.
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// Echoes a second in the paced phase. Moves come at half this rate.
    #[arg(long, default_value_t = 10_000.0)]
    rate: f64,
    /// Delays what each server sends by this long, and keeps more work under way to match.
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u16,
    /// Threads that play the phones.
    #[arg(long, default_value_t = 8)]
    pub load_threads: usize,
    /// Worker threads of `homing-fleet`.
    #[arg(long, default_value_t = 1)]
    workers: u16,
    /// Runs `perf record` on the server in each phase, writing to `PREFIX.N`.
    #[arg(long, value_name = "PREFIX")]
    profile: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Part {
    Echo,
    Saturated,
    Upload,
    Resume,
    Moves,
    Bulk,
    Floor,
    Growth,
    Turns,
    Scaling,
}

impl Options {
    pub fn phase_length(&self) -> Duration {
        Duration::from_secs_f64(self.seconds)
    }

    pub fn wants(&self, part: Part) -> bool {
        self.only.is_empty() || self.only.contains(&part)
    }
}

struct Run<'a> {
    server: Process,
    load: Load,
    options: &'a Options,
    record: &'a mut dyn FnMut(Row, f64),
    phases: usize,
}

pub fn run(
    stack: Stack,
    identity: &Identity,
    options: &Options,
    record: &mut dyn FnMut(Row, f64),
) -> Result<()> {
    let server = Process::start(stack, identity, options.workers)?;
    let round_trip = Duration::from_millis(options.round_trip_ms.into());
    let load = Load::new(server.address, identity, options.load_threads, round_trip)?;
    let mut run = Run {
        server,
        load,
        options,
        record,
        phases: 0,
    };
    run.connect()?;
    if options.wants(Part::Echo) {
        run.paced_echo()?;
    }
    if options.wants(Part::Saturated) {
        let phase = run.flat_out(Work::Echo, ECHOES_AT_ONCE);
        let tally = run.cost("Echo, saturated, µs", phase)?;
        run.rate("... echoes/s", &tally);
        let row = Row::Note("... datagrams received per echo".into());
        (run.record)(row, tally.datagrams_to_server as f64 / tally.units);
    }
    if options.wants(Part::Upload) {
        for (label, runs) in [
            ("Upload, µs per MB", false),
            ("... sent with GSO, µs per MB", true),
        ] {
            let phase = run.flat_out(Work::Upload { runs }, UPLOADS_AT_ONCE);
            let tally = run.cost(label, phase)?;
            let name = if runs { "with GSO" } else { "without" };
            (run.record)(
                Row::Note(format!("... datagrams sent per MB, {name}")),
                tally.datagrams as f64 / tally.units,
            );
        }
    }
    if options.wants(Part::Resume) {
        let phase = run.counted(Work::Connect { resume: true }, options.sessions / 4, 32);
        run.cost("Resumed handshake, µs", phase)?;
    }
    // Last, because some servers lose sessions here.
    if options.wants(Part::Moves) {
        let moves = [
            ("Rebinding and echo, µs", Work::Rebind),
            ("Move and echo, µs", Work::Move),
        ];
        for (label, work) in moves {
            let phase = run.paced(work, options.rate / 2.0);
            let tally = run.cost(label, phase)?;
            let name = label.split(' ').next().unwrap_or(label).to_lowercase();
            let row = Row::Note(format!("... datagrams sent per {name}"));
            (run.record)(row, tally.datagrams as f64 / tally.units);
        }
    }
    Ok(())
}

impl Run<'_> {
    fn connect(&mut self) -> Result<()> {
        let (sessions, connect) = (self.options.sessions, Work::Connect { resume: false });
        self.load.run(self.counted(connect, WARM_UP, 32))?;
        self.load.run(self.counted(Work::FirstEcho, WARM_UP, 64))?;
        let before = self.server.memory()?;
        let tally = self.cost("Full handshake, µs", self.counted(connect, sessions, 32))?;
        self.rate("... handshakes/s", &tally);
        self.load.run(self.counted(Work::FirstEcho, sessions, 64))?;
        let each = (self.server.memory()? - before) / sessions as f64;
        (self.record)(Row::Cost("Bytes per idle session".into()), each);
        Ok(())
    }

    fn paced_echo(&mut self) -> Result<()> {
        let label = format!("Echo at {}/s, µs", self.options.rate);
        let mut tally = self.cost(&label, self.paced(Work::Echo, self.options.rate))?;
        tally.delays.sort();
        for (name, share) in [("median", 0.5), ("p99", 0.99)] {
            let delay = tally.delays[(tally.delays.len() as f64 * share) as usize];
            (self.record)(
                Row::Note(format!("... {name} delay, µs")),
                delay.as_micros() as f64,
            );
        }
        Ok(())
    }

    /// Records the server's CPU time for each unit of work, trailing packets and timers included.
    fn cost(&mut self, label: &str, phase: Phase) -> Result<Tally> {
        self.phases += 1;
        let profiler = self.options.profile.as_ref().map(|prefix| {
            let (output, pid) = (
                format!("{prefix}.{}", self.phases),
                self.server.id().to_string(),
            );
            let seconds = self.options.seconds.to_string();
            let mut perf = Command::new("perf");
            perf.args(["record", "-q", "-F", "10000", "-o", &output, "-p", &pid]);
            perf.args(["sleep", &seconds]).spawn()
        });
        let before = self.server.cpu()?;
        let tally = self.load.run(phase)?;
        let spent = self.server.cpu()? - before;
        if let Some(profiler) = profiler {
            profiler?.wait()?;
        }
        if tally.units > 0.0 && tally.not_resumed == 0 {
            (self.record)(
                Row::Cost(label.into()),
                spent.as_secs_f64() * 1e6 / tally.units,
            );
        }
        for (what, count) in [
            ("unanswered", tally.unanswered),
            ("not resumed", tally.not_resumed),
        ] {
            if count > 0 {
                let name = label.split(',').next().unwrap_or(label);
                (self.record)(Row::Note(format!("{name}: {what}")), count as f64);
            }
        }
        Ok(tally)
    }

    fn rate(&mut self, label: &str, tally: &Tally) {
        (self.record)(
            Row::Rate(label.into()),
            tally.units / tally.busy.as_secs_f64(),
        );
    }

    fn paced(&self, work: Work, rate: f64) -> Phase {
        let lasts = self.options.phase_length();
        Phase {
            work,
            pace: Pace::Rate(rate),
            lasts,
            count: usize::MAX,
        }
    }

    fn flat_out(&self, work: Work, at_once: usize) -> Phase {
        let lasts = self.options.phase_length();
        Phase {
            lasts,
            ..self.counted(work, usize::MAX, at_once)
        }
    }

    fn counted(&self, work: Work, count: usize, at_once: usize) -> Phase {
        let Options {
            workers,
            round_trip_ms,
            ..
        } = *self.options;
        let pace =
            Pace::AtOnce(at_once * usize::from(workers) * usize::from(1 + round_trip_ms / 6));
        Phase {
            work,
            pace,
            lasts: Duration::from_secs(120),
            count,
        }
    }
}
