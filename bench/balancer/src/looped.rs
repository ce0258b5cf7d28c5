//! Several cores' limit, under load that each core makes for itself.
//!
//! Each core has its own queue at both ends of the wire. A frame that comes out is checked, made
//! into another client's packet and sent in again, all on that core. So the rig shares nothing
//! between cores, needs no others, and counts its own cost against the balancer. One frame can go in
//! again only as one packet, so its workers take no bundles.

use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::cores::{self, pin};
use crate::load::Load;
use crate::rig::{COALESCE_FOR_SOCKETS, Rig};
use crate::subject::Subject;

/// Frames in flight for each core. In the kernel they must fit a veth's ring, and sockets queue more.
const KERNEL_WINDOW: usize = 192;
const SOCKET_WINDOW: usize = 3072;

const SETTLE: Duration = Duration::from_millis(100);

/// Balancers that run at once and have nothing in common.
pub struct Looped<'a> {
    rigs: Vec<Rig>,
    load: &'a Load,
    window: usize,
}

impl<'a> Looped<'a> {
    /// Starts a balancer for each group of `threads` of `cores`.
    pub fn start(
        subject: Subject,
        load: &'a Load,
        cores: &[usize],
        threads: usize,
    ) -> Result<Self> {
        let start = |cores| {
            let rig = Rig::start(subject, load, cores, cores::possible()?, threads, false)?;
            if subject.uses_sockets() {
                rig.wire.coalesce(COALESCE_FOR_SOCKETS, 2);
            }
            Ok(rig)
        };
        Ok(Self {
            rigs: cores.chunks(threads).map(start).collect::<Result<_>>()?,
            load,
            window: match subject.uses_sockets() {
                true => SOCKET_WINDOW,
                false => KERNEL_WINDOW,
            },
        })
    }

    /// Packets a second in all, with only these balancers at work.
    pub fn rate(&mut self, balancers: Range<usize>, over: Duration) -> Result<f64> {
        for rig in &mut self.rigs[balancers.clone()] {
            rig.programs.set_circulate(true)?;
        }
        self.fill(balancers)?;
        sleep(SETTLE);
        let before = self.counts()?;
        sleep(over);
        let rates = self.counts()?.into_iter().zip(before);
        let rate = rates
            .map(|((now, count), (then, before))| {
                (count - before) as f64 / (now - then).as_secs_f64()
            })
            .sum();
        for rig in &mut self.rigs {
            rig.programs.set_circulate(false)?;
        }
        // The next trial starts with nothing in flight.
        loop {
            let before = self.total()?;
            sleep(Duration::from_millis(30));
            if self.total()? == before {
                return Ok(rate);
            }
        }
    }

    fn fill(&self, balancers: Range<usize>) -> Result<()> {
        let (load, window) = (self.load, self.window);
        std::thread::scope(|scope| {
            let mut filling = Vec::new();
            for rig in &self.rigs[balancers] {
                for (generator, &core) in (0..).zip(&rig.cores) {
                    let outside = &rig.outside;
                    filling.push(scope.spawn(move || {
                        outside.enter(|| {
                            pin(0, &[core])?;
                            load.send(generator, window)
                        })
                    }));
                }
            }
            filling
                .into_iter()
                .try_for_each(|thread| thread.join().expect("a generator panicked"))
        })
    }

    fn counts(&self) -> Result<Vec<(Instant, u64)>> {
        let count = |rig: &Rig| Ok((Instant::now(), rig.programs.tally()?.right));
        self.rigs.iter().map(count).collect()
    }

    fn total(&self) -> Result<u64> {
        Ok(self.counts()?.iter().map(|(_, count)| count).sum())
    }
}
