//! The record of what was done to each node, which decides what a promise excuses.

use std::ops::Range;
use std::time::Duration;

use super::{Fault, Node};

/// P3: no session ends because its owner was paused or cut off for this long.
const SILENCE_SURVIVED: Duration = Duration::from_secs(8);
/// P3: silences under this far apart count as one.
const SILENCES_APART: Duration = Duration::from_secs(1);
/// P3: an owner whose heartbeats reach no balancer for this long counts as cut off.
const UNHEARD_SURVIVED: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    pub fault: Fault,
    pub from: Duration,
    /// `Duration::MAX` while it lasts.
    pub until: Duration,
    /// When an earlier session last had a packet from the node. A fault that is made from outside
    /// may begin later than it is said to.
    pub last_sign: Duration,
}

#[derive(Default)]
pub(super) struct FaultLog {
    balancers: Vec<Vec<Span>>,
    backends: Vec<Vec<Span>>,
    /// The grace period of each stop that the scenario has for a node.
    pub graces: Vec<(Node, Range<Duration>)>,
    /// How many balancers and backends the fleet had at time 0, if that is known.
    pub size: Option<(u32, u32)>,
    /// The links between balancers and backends were made to lose packets.
    pub lossy_links: bool,
    /// A fault may truly begin this long after the time that it is logged at.
    pub slack: Duration,
}

impl FaultLog {
    pub fn began(&mut self, at: Duration, node: Node, fault: Fault) {
        if fault == Fault::Dead {
            self.ended(at, node, Fault::Stopping);
        }
        let until = Duration::MAX;
        self.spans_mut(node).push(Span {
            fault,
            from: at,
            until,
            last_sign: at,
        });
    }

    pub fn ended(&mut self, at: Duration, node: Node, fault: Fault) {
        let mut open = self
            .spans_mut(node)
            .iter_mut()
            .filter(|span| span.until == Duration::MAX);
        if let Some(span) = open.find(|span| span.fault == fault) {
            span.until = at;
        }
    }

    /// A backend sent a packet to a session that was `opened` then.
    pub fn note_sign(&mut self, at: Duration, backend: u32, opened: Duration) {
        let spans = self
            .backends
            .get_mut(backend as usize)
            .into_iter()
            .flatten();
        for span in spans.filter(|span| (opened..=at).contains(&span.from) && at <= span.until) {
            span.last_sign = at;
        }
    }

    /// A node's faults that overlap the time between `from` and `until`, earliest first.
    pub fn during(
        &self,
        node: Node,
        from: Duration,
        until: Duration,
    ) -> impl Iterator<Item = &Span> {
        let spans = match node {
            Node::Balancer(number) => self.balancers.get(number as usize),
            Node::Backend(number) => self.backends.get(number as usize),
        };
        let overlaps = move |span: &&Span| span.from <= until && span.until >= from;
        spans.into_iter().flatten().filter(overlaps)
    }

    /// The grace period of the first stop of a backend in this time.
    pub fn stop(&self, backend: u32, from: Duration, until: Duration) -> Option<Range<Duration>> {
        let mut spans = self.during(Node::Backend(backend), from, until);
        let span = spans.find(|span| span.fault == Fault::Stopping)?;
        let graces = self
            .graces
            .iter()
            .filter(|it| it.0 == Node::Backend(backend));
        let nearest = graces.min_by_key(|it| it.1.start.abs_diff(span.from));
        Some(span.from..nearest.map_or(span.until, |it| it.1.end))
    }

    pub fn hit(&self, node: Node, from: Duration, until: Duration) -> bool {
        self.during(node, from, until).next().is_some()
    }

    /// Whether a fault kept a node from carrying sessions' traffic at any moment of this time.
    pub fn out_of_action(&self, node: Node, from: Duration, until: Duration) -> bool {
        self.during(node, from, until)
            .any(|span| span.fault != Fault::CutFromConfig)
    }

    /// Whether a packet that this balancer takes `at` this time meets a failed or degraded node on
    /// its way to an owner that has held its session since `opened`.
    pub fn in_the_way(&self, balancer: u32, owner: u32, opened: Duration, at: Duration) -> bool {
        let ails = |span: &Span| match span.fault {
            Fault::Stopping | Fault::CutFromConfig => false,
            Fault::CutFromBalancer(number) if number != balancer => false,
            // A process that has been replaced is as dead to its sessions as before.
            Fault::Dead => true,
            _ => span.until >= at,
        };
        self.during(Node::Balancer(balancer), at, at).any(ails)
            || self.during(Node::Backend(owner), opened, at).any(ails)
    }

    /// Whether a backend died, stopped, or was silent for longer than P3 covers, in this time.
    pub fn lost(&self, backend: u32, from: Duration, until: Duration) -> bool {
        let mut silence: Option<(Duration, Duration)> = None;
        self.during(Node::Backend(backend), from, until)
            .any(|span| match span.fault {
                Fault::Dead | Fault::Stopping => true,
                Fault::Paused | Fault::Cut | Fault::Apart => {
                    let (began, ended) = match silence {
                        Some((began, ended))
                            if span.from.saturating_sub(ended) < SILENCES_APART =>
                        {
                            (began, ended.max(span.until))
                        }
                        _ => (span.from, span.until),
                    };
                    silence = Some((began, ended));
                    ended.min(until).saturating_sub(began) > SILENCE_SURVIVED
                }
                Fault::CutFromBalancer(_) => {
                    self.out_of_reach(backend, span, until, false)
                        || self.out_of_reach(backend, span, until, true)
                }
                Fault::CutFromConfig => self.out_of_reach(backend, span, until, true),
                Fault::Degraded => false,
            })
            || self.outnumbered(from, until)
    }

    /// Whether a balancer was apart in this time, and the nodes that were out for as long left the
    /// rest no majority with a balancer in it. The rest are then the ones that are cut off.
    fn outnumbered(&self, from: Duration, until: Duration) -> bool {
        let Some((balancers, backends)) = self.size else {
            return false;
        };
        let nodes = || (0..balancers).map(Node::Balancer);
        let mut spans = nodes().flat_map(|node| self.during(node, from, until));
        spans.any(|span| {
            let (from, until) = (span.from, span.until.min(until));
            let is_long = |it: &Span| {
                let overlap = it.until.min(until).saturating_sub(it.from.max(from));
                it.fault != Fault::Degraded && overlap > SILENCE_SURVIVED
            };
            let is_out = |node: &Node| self.during(*node, from, until).any(is_long);
            let out = nodes()
                .chain((0..backends).map(Node::Backend))
                .filter(is_out);
            span.fault == Fault::Apart
                && is_long(span)
                && (2 * out.count() as u32 >= balancers + backends || nodes().all(|it| is_out(&it)))
        })
    }

    /// Whether no fault hit most of the fleet in this time.
    pub fn most_ran(&self, from: Duration, until: Duration) -> bool {
        self.census(from, until)
            .is_none_or(|(hit, all)| 2 * hit < all)
    }

    /// Whether at least two nodes were hit by no fault in this time.
    pub fn two_ran(&self, from: Duration, until: Duration) -> bool {
        self.census(from, until)
            .is_none_or(|(hit, all)| hit + 2 <= all)
    }

    /// How many nodes a fault hit in this time, and how many the fleet had at time 0.
    fn census(&self, from: Duration, until: Duration) -> Option<(usize, usize)> {
        let balancers = (0..self.balancers.len() as u32).map(Node::Balancer);
        let nodes = balancers.chain((0..self.backends.len() as u32).map(Node::Backend));
        let hit = nodes.filter(|&node| self.hit(node, from, until)).count();
        (self.size).map(|(balancers, backends)| (hit, (balancers + backends) as usize))
    }

    pub fn hit_a_balancer(&self, from: Duration, until: Duration) -> bool {
        (0..self.balancers.len() as u32).any(|number| self.hit(Node::Balancer(number), from, until))
    }

    pub fn degraded_a_balancer(&self, from: Duration, until: Duration) -> bool {
        let balancers = (0..self.balancers.len() as u32).map(Node::Balancer);
        let mut spans = balancers.flat_map(|node| self.during(node, from, until));
        spans.any(|span| span.fault == Fault::Degraded)
    }

    /// Whether, from some time in a partial cut, the backend's traffic or just its `heartbeats`
    /// reached no balancer for longer than P3 covers. Its own silence may make up part of that time.
    fn out_of_reach(&self, backend: u32, cut: &Span, until: Duration, heartbeats: bool) -> bool {
        let survived = if heartbeats {
            UNHEARD_SURVIVED
        } else {
            SILENCE_SURVIVED
        };
        let Some((balancers, _)) = self.size else {
            return false;
        };
        let obstacles = |number: u32| {
            let blocks = move |span: &&Span| match span.fault {
                Fault::CutFromBalancer(other) => other == number,
                Fault::CutFromConfig => heartbeats,
                Fault::Degraded => false,
                _ => true,
            };
            let cuts = self.during(Node::Backend(backend), cut.from, until);
            let outages = self.during(Node::Balancer(number), cut.from, until);
            cuts.chain(outages).filter(blocks)
        };
        let blocked = |number, from: Duration| {
            let mut spans: Vec<_> = obstacles(number).collect();
            spans.sort_by_key(|span| span.from);
            let end = spans.iter().fold(from, |end, span| {
                if span.from <= end || end > from && span.from - end < SILENCES_APART {
                    end.max(span.until)
                } else {
                    end
                }
            });
            end.min(until).saturating_sub(from) > survived
        };
        let mut starts = (0..balancers).flat_map(obstacles).map(|span| span.from);
        starts.any(|from| from <= cut.until && (0..balancers).all(|number| blocked(number, from)))
    }

    fn spans_mut(&mut self, node: Node) -> &mut Vec<Span> {
        let (nodes, number) = match node {
            Node::Balancer(number) => (&mut self.balancers, number as usize),
            Node::Backend(number) => (&mut self.backends, number as usize),
        };
        if number >= nodes.len() {
            nodes.resize_with(number + 1, Vec::new);
        }
        &mut nodes[number]
    }
}
