//! The load: quinn-proto clients, each at an address of its own in 127/8.

mod crowd;
mod phone;
mod tickets;

use std::net::SocketAddr;
use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use anyhow::Result;

use self::crowd::Crowd;
use crate::identity::Identity;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Work {
    Connect {
        resume: bool,
    },
    /// Opens the echo stream of the next session that has none.
    FirstEcho,
    Echo,
    /// An echo from a new address, which the client knows nothing of.
    Rebind,
    /// An echo from a new address and under a new connection ID.
    Move,
    /// With `runs`, bursts reach the server joined, as GRO would join them.
    Upload {
        runs: bool,
    },
}

#[derive(Clone, Copy)]
pub enum Pace {
    /// So many a second, with exponential gaps.
    Rate(f64),
    /// The next starts when one of so many ends.
    AtOnce(usize),
}

/// It offers work until its time or its count is used up.
#[derive(Clone, Copy)]
pub struct Phase {
    pub work: Work,
    pub pace: Pace,
    pub lasts: Duration,
    pub count: usize,
}

#[derive(Default)]
pub struct Tally {
    /// Right answers; for uploads, their megabytes.
    pub units: f64,
    /// From the server.
    pub datagrams: usize,
    pub datagrams_to_server: usize,
    pub unanswered: usize,
    pub not_resumed: usize,
    pub delays: Vec<Duration>,
    /// Until the last answer.
    pub busy: Duration,
}

pub struct Load(Vec<Crowd>);

impl Load {
    pub fn new(
        server: SocketAddr,
        identity: &Identity,
        threads: usize,
        round_trip: Duration,
    ) -> Result<Self> {
        let crowds = (0..threads).map(|seed| Crowd::new(server, identity, round_trip, seed as u64));
        Ok(Self(crowds.collect::<Result<_>>()?))
    }

    /// # Errors
    /// On any wrong byte.
    pub fn run(&mut self, phase: Phase) -> Result<Tally> {
        let threads = self.0.len();
        let share = Phase {
            pace: match phase.pace {
                Pace::Rate(rate) => Pace::Rate(rate / threads as f64),
                Pace::AtOnce(count) => Pace::AtOnce(count.div_ceil(threads)),
            },
            count: phase.count.div_ceil(threads),
            ..phase
        };
        let start = Barrier::new(threads);
        let tallies: Vec<_> = thread::scope(|scope| {
            let spawn = |crowd| {
                let start = &start;
                scope.spawn(move || {
                    start.wait();
                    Crowd::run(crowd, share)
                })
            };
            let running: Vec<_> = self.0.iter_mut().map(spawn).collect();
            running
                .into_iter()
                .map(|it| it.join().expect("no panic"))
                .collect()
        });
        let mut sum = Tally::default();
        for tally in tallies {
            let tally = tally?;
            sum.units += tally.units;
            sum.datagrams += tally.datagrams;
            sum.datagrams_to_server += tally.datagrams_to_server;
            sum.unanswered += tally.unanswered;
            sum.not_resumed += tally.not_resumed;
            sum.delays.extend(tally.delays);
            sum.busy = sum.busy.max(tally.busy);
        }
        Ok(sum)
    }
}
