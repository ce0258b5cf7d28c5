//! What an engine needs in order to send a bare datagram beside each handover, and to compare them.

use std::time::Duration;

use super::{Judge, Results};

/// Names a handover within a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HandoverId {
    pub phone: u32,
    pub began: Duration,
}

/// A packet that begins one of a handover's two round trips has just been given to a balancer.
#[derive(Clone, Copy, Debug)]
pub struct Crossing {
    pub handover: HandoverId,
    /// 0 for the first packet, and 1 for the answer to the challenge.
    pub round: usize,
    pub balancer: u32,
    pub owner: u32,
}

/// A handover that no fault interrupted.
#[derive(Clone, Copy, Debug)]
pub struct Timed {
    pub handover: HandoverId,
    /// `None` if it never finished.
    pub stall: Option<Duration>,
    pub base_rtt: Duration,
    /// The stall that the phone's network forced on it, and in how many round trips.
    pub forced: Duration,
    pub rounds: usize,
    pub broke_p8: bool,
}

impl Judge {
    /// From now on, crossings and timed handovers are kept until they are taken.
    pub fn keep_crossings(&mut self) {
        self.crossings = Some(Vec::new());
        self.results.timed = Some(Vec::new());
    }

    pub fn take_crossings(&mut self) -> impl Iterator<Item = Crossing> {
        self.crossings.iter_mut().flat_map(|it| it.drain(..))
    }

    pub fn take_timed(&mut self) -> impl Iterator<Item = Timed> {
        self.results.take_timed()
    }
}

impl Results {
    pub fn take_timed(&mut self) -> impl Iterator<Item = Timed> {
        self.timed.iter_mut().flat_map(|it| it.drain(..))
    }
}
