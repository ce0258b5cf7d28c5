//! Sessions that share one link, on a virtual clock in microseconds.

use std::collections::VecDeque;

use crate::flow::Flow;
use crate::link::{Lane, Link};

pub struct World {
    pub now: u64,
    pub flows: Vec<Flow>,
    /// By the end that sends into it.
    lanes: [Lane; 2],
    /// Each datagram's time of arrival and flow.
    flying: [VecDeque<(u64, usize, Vec<u8>)>; 2],
}

impl World {
    pub fn new(link: Link, seed: u64, flows: Vec<Flow>) -> Self {
        Self {
            now: 0,
            flows,
            lanes: Lane::pair(link, seed),
            flying: Default::default(),
        }
    }

    pub fn set_link(&mut self, link: Link) {
        self.lanes.iter_mut().for_each(|lane| lane.link = link);
    }

    pub fn run(&mut self, micros: u64) {
        self.run_until(micros, |_| false);
    }

    /// Returns whether `done` held within `limit`.
    pub fn run_until(&mut self, limit: u64, mut done: impl FnMut(&mut [Flow]) -> bool) -> bool {
        let end = self.now + limit;
        loop {
            self.step();
            if done(&mut self.flows) {
                return true;
            }
            if self.now >= end {
                return false;
            }
            let ends = self.flows.iter_mut().flat_map(|flow| &mut flow.ends);
            let arrivals = self.flying.iter().filter_map(|lane| Some(lane.front()?.0));
            let next = ends.filter_map(|it| it.deadline()).chain(arrivals);
            self.now = next.fold(end, u64::min).max(self.now + 1);
        }
    }

    fn step(&mut self) {
        let now = self.now;
        for (side, lane) in self.flying.iter_mut().enumerate() {
            while let Some((_, flow, mut datagram)) = lane.pop_front_if(|it| it.0 <= now) {
                self.flows[flow].ends[1 - side].receive(now, &mut datagram);
            }
        }
        for (index, flow) in self.flows.iter_mut().enumerate() {
            // Sending makes room for more writes.
            let mut before = None;
            while before.replace(flow.sent) != Some(flow.sent) {
                flow.ends.iter_mut().for_each(|end| end.tick(now));
                flow.work(now);
                for (side, end) in flow.ends.iter_mut().enumerate() {
                    while let Some(datagram) = end.transmit(now) {
                        flow.sent[side].0 += 1;
                        flow.sent[side].1 += datagram.len();
                        if let Some(at) = self.lanes[side].carry(now, datagram.len()) {
                            let place = self.flying[side].partition_point(|it| it.0 <= at);
                            self.flying[side].insert(place, (at, index, datagram));
                        }
                    }
                }
            }
        }
    }
}
