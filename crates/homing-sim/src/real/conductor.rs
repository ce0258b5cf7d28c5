//! The thread that keeps a run's time: it waits for the fleet, deals the faults, tells the
//! checkers of them, and takes the measurements.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Sender;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{bail, ensure};

use super::clock::Clock;
use super::cost::{Meter, Usage};
use super::fleet::Fleet;
use super::health::{Prober, Service};
use super::muster::{self, Muster};
use super::progress::{self, Progress};
use super::schedule::{self, Notice};
use super::{Faults, Part, Plan};

const READY_WITHIN: Duration = Duration::from_secs(60);
/// How far apart the machines of one run may be in their sense of time.
const CLOCK_SLACK: Duration = Duration::from_millis(100);
/// How long the fleet's machines outstay the phones'.
const OUTSTAY: Duration = Duration::from_secs(1);
const STEP: Duration = Duration::from_millis(2);

pub struct Conductor<'a> {
    pub plan: &'a Plan,
    pub fleet: Fleet<'a>,
    pub clock: &'a Clock,
    pub service: &'a Service,
    /// One of each for every shard on this machine.
    pub checkers: Vec<Sender<Notice>>,
    pub progress: &'a [Mutex<Progress>],
    pub interrupted: &'a AtomicBool,
}

impl Conductor<'_> {
    /// Returns at time 0, with the time at which this machine was ready for it.
    pub fn await_start(&mut self, muster: Option<&Muster>) -> anyhow::Result<Instant> {
        self.brief_checkers();
        let now = Instant::now();
        let fixed = match self.plan.part {
            Part::Host {
                start: Some(start), ..
            } => Some(match start.duration_since(SystemTime::now()) {
                Ok(wait) => now + wait,
                Err(late) => now - late.duration(),
            }),
            _ => None,
        };
        let deadline = fixed.unwrap_or(now + muster.map_or(READY_WITHIN, |_| muster::READY_WITHIN));
        if deadline > now {
            self.await_ready(deadline, muster)?;
        }
        let ready = Instant::now();
        let zero = match muster {
            Some(muster) => muster.agree(deadline, |time| self.pause(time))?,
            None => fixed.unwrap_or(ready),
        };
        // A fleet machine that comes back after a real fault joins the run under way.
        let may_rejoin = self.checkers.is_empty() && self.plan.faults != Faults::Ours;
        let late = Instant::now().saturating_duration_since(zero);
        ensure!(
            self.plan.part == Part::Whole || may_rejoin || late < CLOCK_SLACK,
            "the start time passed {late:.1?} ago"
        );
        self.clock.start(zero);
        while self.clock.now().is_zero() {
            self.pause(STEP)?;
        }
        self.fleet.snapshot_disks()?;
        Ok(ready)
    }

    /// A checker must know of a fault before it meets its effects, even if this thread stands still.
    fn brief_checkers(&mut self) {
        if self.plan.part == Part::Whole {
            self.fleet.checkers = self.checkers.clone();
        } else {
            (self.foretold().iter()).for_each(|notice| notice.send_to(&self.checkers));
        }
    }

    fn await_ready(&mut self, deadline: Instant, muster: Option<&Muster>) -> anyhow::Result<()> {
        let prober = Prober::new();
        let mut waiting = self.fleet.running();
        let balancers = if self.checkers.is_empty() {
            0
        } else {
            self.plan.scenario.fleet.balancers
        };
        let mut in_service = Vec::new();
        loop {
            waiting
                .retain(|(node, _)| prober.is_ready(self.plan.layout.admin(*node)) != Some(true));
            self.service.list(&mut in_service);
            self.fleet.look_for_crashes(Duration::ZERO);
            if let Some(crash) = self.fleet.crashes.first() {
                bail!("{crash}");
            }
            muster.map_or(Ok(()), Muster::check)?;
            let missing = (0..balancers).find(|number| !in_service.contains(number));
            let late = match (waiting.first(), missing) {
                (Some((node, _)), _) => node.to_string(),
                (None, Some(number)) => format!("balancer {number}"),
                (None, None) => return Ok(()),
            };
            ensure!(Instant::now() < deadline, "{late} was not ready in time");
            self.pause(muster.map_or(STEP * 10, |_| muster::ASK_EVERY))?;
        }
    }

    /// Plays until `phones_done` or, with other machines, until theirs must be too.
    pub fn conduct(&mut self, phones_done: impl Fn() -> bool) -> anyhow::Result<Usage> {
        let scenario = &self.plan.scenario;
        let mut foretold = self.foretold();
        let mut meter = Meter::new(scenario.ramp_end()..scenario.duration);
        let (mut before, mut next_second) = (Duration::ZERO, Duration::ZERO);
        loop {
            let now = self.clock.now();
            if !self.checkers.is_empty() {
                progress::show_events(scenario, before..now);
            }
            self.fleet.advance(now)?;
            let mut notices = std::mem::take(&mut self.fleet.notices);
            if self.plan.part != Part::Whole {
                let due = foretold.partition_point(|notice| notice.at <= now);
                notices = foretold.drain(..due).collect();
            }
            notices.iter().for_each(progress::show_notice);
            if now >= next_second {
                next_second = Duration::from_secs(now.as_secs() + 1);
                self.fleet.look_for_crashes(now);
                meter.sample(now, &self.fleet.running());
                self.show_progress(now);
            }
            let others_done = self.plan.part == Part::Whole
                || now > scenario.duration + scenario.settle + OUTSTAY;
            if others_done && phones_done() {
                self.fleet.look_for_crashes(now);
                return Ok(meter.finish(&self.plan.layout, &self.fleet.running()));
            }
            before = now;
            self.pause(STEP)?;
        }
    }

    /// The faults as phones know them when the nodes are on other machines.
    fn foretold(&self) -> VecDeque<Notice> {
        let slack = match self.plan.faults {
            Faults::Ours => CLOCK_SLACK,
            Faults::Outside { slack } => slack,
        };
        let hits = schedule::hits(&self.plan.scenario);
        let mut notices: Vec<_> = hits.iter().flat_map(|hit| hit.foretold(slack)).collect();
        for notice in &mut notices {
            notice.at = notice.at.saturating_sub(CLOCK_SLACK / 2);
        }
        notices.sort_by_key(|notice| notice.at);
        notices.into()
    }

    fn show_progress(&self, now: Duration) {
        let every = (self.plan.scenario.duration.as_secs() / 20).max(1);
        if !self.progress.is_empty() && now.as_secs() > 0 && now.as_secs().is_multiple_of(every) {
            let shards = self
                .progress
                .iter()
                .map(|shard| *shard.lock().expect("no holder panics"));
            shards.sum::<Progress>().show(now);
        }
    }

    fn pause(&self, time: Duration) -> anyhow::Result<()> {
        thread::sleep(time);
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }
}
