//! One core's limits, under load that other cores offer whether or not it keeps up.
//!
//! The balancer's core pays for the whole receive path, the balancer and the send path. The
//! generators and the sink have cores of their own.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::cores::{self, pin};
use crate::load::Load;
use crate::rig::{COALESCE_FOR_SOCKETS, Rig};
use crate::subject::Subject;
use crate::summary::median;

/// What one generator can keep up without bursts.
const RATE_PER_GENERATOR: f64 = 250_000.0;
const MAX_GENERATORS: usize = 20;
const COALESCE: Duration = Duration::from_micros(20);
const SETTLE: Duration = Duration::from_millis(100);
const MAX_LOSS: f64 = 0.0001;

pub struct Fed<'a> {
    pub rig: Rig,
    load: &'a Load,
    generators: Vec<usize>,
}

/// Where frames wait for the balancer's core.
#[derive(Clone, Copy)]
pub enum Ring {
    /// The veth's own, which overflows in the shortest pause.
    Veth,
    /// One as deep as a network card's, ahead of that. The balancer's core pays for both.
    Deep,
}

/// Rates are in packets a second.
pub struct Trial {
    pub offered: f64,
    pub delivered: f64,
    /// What has not left the balancer 10 ms after the end counts as lost, so a deep queue hides nothing.
    pub loss: f64,
    pub median_delay_us: f64,
    pub p99_delay_us: f64,
}

impl<'a> Fed<'a> {
    pub fn start(subject: Subject, load: &'a Load, ring: Ring) -> Result<Self> {
        let all = cores::allowed()?;
        ensure!(all.len() >= 3, "the rig needs three cores");
        let generators: Vec<_> = all[2..].iter().copied().take(MAX_GENERATORS).collect();
        let mut rig = Rig::start(subject, load, &all[..1], 1, generators.len(), true)?;
        match ring {
            Ring::Veth => {
                let every = match subject.uses_sockets() {
                    true => COALESCE_FOR_SOCKETS,
                    false => COALESCE,
                };
                rig.arm.coalesce(every, 2);
                rig.arm.receive_on(all[0])?;
            }
            Ring::Deep => rig.programs.feed_through_ring(all[0])?,
        }
        rig.wire.receive_on(all[1])?;
        // The sink polls, or the balancer would pay to wake it.
        rig.wire.coalesce(COALESCE, 10_000);
        Ok(Self {
            rig,
            load,
            generators,
        })
    }

    /// The highest delivered rate, at whatever loss.
    pub fn peak(&self) -> Result<f64> {
        let mut best = self.trial(40_000.0, 1500)?;
        let (mut rate, mut best_rate, mut misses) = (best.offered, best.offered, 0);
        while misses < 3 {
            let is_keeping_up = misses == 0 && best.loss < 0.01;
            rate *= if is_keeping_up { 1.4 } else { 1.15 };
            let next = self.trial(rate, 150)?;
            if next.delivered > best.delivered * 1.01 {
                (best, best_rate, misses) = (next, rate, 0);
            } else {
                misses += 1;
            }
        }
        // The best of many short trials flatters, so the figure comes from fresh ones.
        // A short trial may end before a balancer sheds, so lower rates are tried while they could do better.
        let mut peak = 0.0;
        while best_rate * 0.95 > peak {
            let fresh = (0..5).map(|_| Ok(self.trial(best_rate, 300)?.delivered));
            peak = median(&mut fresh.collect::<Result<Vec<_>>>()?).max(peak);
            ensure!(peak > 0.0, "nothing was delivered");
            best_rate *= 0.92;
        }
        Ok(peak)
    }

    /// The highest rate that loses under 0.01% over a second, stepping down from a little over `peak`.
    pub fn lossless(&self, peak: f64) -> Result<f64> {
        let mut rate = peak * 1.15;
        while rate > peak / 50.0 {
            let trial = self.trial(rate, 1000)?;
            if trial.loss < MAX_LOSS {
                return Ok(trial.offered);
            }
            rate *= if trial.loss > 0.05 { 0.85 } else { 0.92 };
        }
        Ok(0.0)
    }

    pub fn trial(&self, rate: f64, millis: u64) -> Result<Trial> {
        let rig = &self.rig;
        let (before, refused_before) = (rig.programs.tally()?, rig.arm.refused()?);
        let (sent, elapsed, delivered) = self.offer(rate, Duration::from_millis(millis))?;
        sleep(Duration::from_millis(10));
        let after = rig.programs.tally()?;
        // What the sink's own ring refused was lost by the rig, after the balancer had sent it.
        let left = after.right - before.right + rig.arm.refused()? - refused_before;

        // The next trial starts with empty queues.
        while self.delivered_rate(Duration::from_millis(20))? > 0.0 {}
        Ok(Trial {
            offered: sent / elapsed.as_secs_f64(),
            delivered,
            loss: 1.0 - left as f64 / sent,
            median_delay_us: after.delay_us(&before, 0.5),
            p99_delay_us: after.delay_us(&before, 0.99),
        })
    }

    /// Returns how many packets were sent, over how long, and the rate delivered once it had settled.
    fn offer(&self, rate: f64, over: Duration) -> Result<(f64, Duration, f64)> {
        let count = ((rate / RATE_PER_GENERATOR).ceil() as usize).min(self.generators.len());
        let (stop, started) = (&AtomicBool::new(false), Instant::now());
        let (outside, load) = (&self.rig.outside, self.load);
        thread::scope(|scope| {
            let generate = |(index, &core): (u8, &usize)| {
                scope.spawn(move || {
                    outside.enter(|| {
                        pin(0, &[core])?;
                        load.generate(index, rate / count as f64, stop)
                    })
                })
            };
            let running: Vec<_> = (0..).zip(&self.generators[..count]).map(generate).collect();
            sleep(SETTLE);
            let delivered = self.delivered_rate(over);
            stop.store(true, Relaxed);
            let elapsed = started.elapsed();
            let sent: Result<u64> = running
                .into_iter()
                .map(|thread| thread.join().expect("a generator panicked"))
                .sum();
            Ok((sent? as f64, elapsed, delivered?))
        })
    }

    fn delivered_rate(&self, over: Duration) -> Result<f64> {
        let (started, before) = (Instant::now(), self.rig.programs.tally()?.right);
        sleep(over);
        let elapsed = started.elapsed();
        Ok((self.rig.programs.tally()?.right - before) as f64 / elapsed.as_secs_f64())
    }
}
