//! The record of what was done to each node, which decides what a promise excuses.

use std::ops::Range;
use std::time::Duration;

use super::{BRIDGED, Fault, Node};

/// P3: no session ends because its owner was paused or cut off for this long.
const SILENCE_SURVIVED: Duration = Duration::from_secs(8);
/// P3: silences under this far apart count as one.
const SILENCES_APART: Duration = Duration::from_secs(1);
/// P3: an owner whose heartbeats reach no balancer for this long counts as cut off.
const UNHEARD_SURVIVED: Duration = Duration::from_secs(20);
/// A known issue: a balancer that is cut from a worker loses its packets until it has a relay.
const RELAY_FOUND: Duration = Duration::from_secs(2);
/// P4: a balancer that reaches no worker takes no traffic after this long.
const STANDS_ASIDE: Duration = Duration::from_secs(5);

/// A bridge has left a silent balancer after this long, and a phone a silent bridge that is out of service.
const BYPASSED: Duration = Duration::from_secs(1);
/// By then a node that has returned is in use again.
const TAKEN_BACK: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    node: Node,
    pub fault: Fault,
    pub from: Duration,
    /// `Duration::MAX` while it lasts.
    pub until: Duration,
    /// When an earlier session last had a packet from the node. A fault that is made from outside
    /// may begin later than it is said to.
    pub last_sign: Duration,
}

impl Span {
    fn overlap(&self, from: Duration, until: Duration) -> Duration {
        self.until.min(until).saturating_sub(self.from.max(from))
    }
}

/// How many nodes ran, and were in touch.
pub(super) struct Present {
    pub balancers: usize,
    pub backends: usize,
    /// The others, but for those that said goodbye.
    pub missed: Vec<Node>,
}

impl Present {
    pub fn misses_a_balancer(&self) -> bool {
        self.missed.iter().any(|it| matches!(it, Node::Balancer(_)))
    }
}

#[derive(Default)]
pub(super) struct FaultLog {
    balancers: Vec<Vec<Span>>,
    backends: Vec<Vec<Span>>,
    bridges: Vec<Vec<Span>>,
    /// The grace period of each stop that the scenario has for a node.
    pub graces: Vec<(Node, Range<Duration>)>,
    /// How many balancers and backends the fleet had at time 0, if that is known.
    pub size: Option<(u32, u32)>,
    /// How many bridges it had, and how long their load balancer takes to notice a failed one.
    pub bridging: (u32, Duration),
    /// The `fleet.quorum` that was stated.
    pub quorum: usize,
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
            node,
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
        let one = |number: u32| number as usize..=number as usize;
        let nodes = match node {
            Node::Balancer(BRIDGED) => [self.balancers.get(..), self.bridges.get(..)],
            Node::Balancer(number) => [self.balancers.get(one(number)), None],
            Node::Backend(number) => [self.backends.get(one(number)), None],
            Node::Bridge(number) => [self.bridges.get(one(number)), None],
        };
        let overlaps = move |span: &&Span| {
            (span.from <= until && span.until >= from)
                && !(node == Node::Balancer(BRIDGED) && self.is_bypassed(span, from, until))
        };
        nodes
            .into_iter()
            .flatten()
            .flatten()
            .flatten()
            .filter(overlaps)
    }

    /// Whether what comes by a bridge has had time to get round this fault, and another node to do it by.
    fn is_bypassed(&self, span: &Span, from: Duration, until: Duration) -> bool {
        let (spans, count, notice) = match span.node {
            Node::Bridge(_) => (&self.bridges, self.bridging.0, self.bridging.1),
            _ => (
                &self.balancers,
                self.size.map_or(0, |it| it.0),
                Duration::ZERO,
            ),
        };
        let is_recent = |it: &Span| it.from <= until && it.until >= from.saturating_sub(TAKEN_BACK);
        let is_sound = |peer: u32| {
            !spans
                .get(peer as usize)
                .is_some_and(|it| it.iter().any(is_recent))
        };
        matches!(span.fault, Fault::Dead | Fault::Paused | Fault::Cut)
            && span.from + self.slack + notice + BYPASSED < from
            && (0..count).any(is_sound)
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

    /// Whether a fault kept a balancer from carrying an owner's traffic, or the owner from
    /// answering it, at any moment of this time.
    pub fn out_of_action(
        &self,
        balancer: u32,
        owner: u32,
        from: Duration,
        until: Duration,
    ) -> bool {
        let (taker, owner) = (Node::Balancer(balancer), Node::Backend(owner));
        // How many balancers have had no fault and a link to the owner for this long.
        let ways = |lasted: Duration| {
            let lately = from.saturating_sub(lasted);
            (0..self.size.map_or(0, |size| size.0))
                .filter(|&number| {
                    let mut cuts = self.during(owner, lately, until);
                    !cuts.any(|span| span.fault == Fault::CutFromBalancer(number))
                        && !self.hit(Node::Balancer(number), lately, until)
                })
                .count()
        };
        let has_a_way = |lasted| ways(lasted) > 0;
        let stops_taker = |span: &Span| match span.fault {
            Fault::CutFromConfig => false,
            // One that is cut off with a backend has a lower grade than the rest only if those are a quorum.
            Fault::Apart => {
                let is_backend_apart = |node: Node| {
                    let mut spans = self.during(node, span.from, until);
                    matches!(node, Node::Backend(_)) && spans.any(|it| it.fault == Fault::Apart)
                };
                // A cut that comes in steps may leave it a relay until the last.
                let lately = from.saturating_sub(STANDS_ASIDE);
                let is_news = |node: Node| {
                    self.during(node, lately, until).any(|it| match it.fault {
                        Fault::Apart => it.from >= lately,
                        fault => fault == Fault::Dead && node == taker,
                    })
                };
                !has_a_way(STANDS_ASIDE)
                    || self.nodes().any(is_news)
                    || ways(STANDS_ASIDE) < self.quorum && self.nodes().any(is_backend_apart)
            }
            _ => true,
        };
        let stops_owner = |span: &Span| match span.fault {
            Fault::CutFromConfig => false,
            Fault::CutFromBalancer(number) => {
                from <= span.from + RELAY_FOUND
                    || !has_a_way(RELAY_FOUND)
                    || number == balancer
                        && self.hit_a_balancer(from.saturating_sub(RELAY_FOUND), until)
            }
            _ => true,
        };
        self.during(taker, from, until).any(stops_taker)
            || self.during(owner, from, until).any(stops_owner)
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
            || self.is_cut_from_the_only_balancer(backend, from, until)
    }

    /// With a quorum of 1, P3 counts an owner that the one balancer cannot reach as cut off.
    fn is_cut_from_the_only_balancer(&self, backend: u32, from: Duration, until: Duration) -> bool {
        let mut spans = self.during(Node::Balancer(0), from, until);
        self.quorum == 1
            && spans.any(|it| {
                matches!(it.fault, Fault::Cut | Fault::Apart)
                    && self.out_of_reach(backend, it, until, false)
            })
    }

    /// Whether, for longer than P3 covers, several nodes were apart together, and they had every
    /// running balancer, or a quorum with a backend or with most nodes. Those outside are then the ones that are cut off.
    fn outnumbered(&self, from: Duration, until: Duration) -> bool {
        let balancers = (0..self.balancers.len() as u32).map(Node::Balancer);
        let spans = balancers.flat_map(|node| self.during(node, from, until));
        let cuts = spans.filter(|it| it.fault == Fault::Apart);
        let mut cuts = Vec::from_iter(cuts.map(|it| (it.from, it.until.min(until))));
        // This runs for every packet, and a zone has thousands of nodes.
        cuts.sort_unstable();
        cuts.dedup();
        cuts.into_iter().any(|(from, until)| {
            let has = |node: Node, faults: &[Fault]| {
                let spans = self
                    .during(node, from, until)
                    .filter(|it| faults.contains(&it.fault));
                spans.map(|it| it.overlap(from, until)).sum::<Duration>() > SILENCE_SURVIVED
            };
            let away = [Fault::Stopping, Fault::Dead, Fault::Paused, Fault::Cut];
            let count = |(apart, outside): (usize, usize), node| match has(node, &[Fault::Apart]) {
                true => (apart + 1, outside),
                false => (apart, outside + usize::from(!has(node, &away))),
            };
            let balancers = self
                .nodes()
                .take_while(|it| matches!(it, Node::Balancer(_)));
            let (judges, other_judges) = balancers.fold((0, 0), count);
            if other_judges > 0 && judges < self.quorum {
                return false;
            }
            let (apart, outside) = self.nodes().fold((0, 0), count);
            apart > 1 && (other_judges == 0 || apart > judges || apart > outside)
        })
    }

    /// A node is absent if it was dead in this time, or silent for longer than `brief` in all.
    pub fn present(&self, from: Duration, until: Duration, brief: Duration) -> Option<Present> {
        self.size?;
        let is_absent = |node: &Node| {
            let silence = |span: &Span| match span.fault {
                Fault::Stopping | Fault::Degraded => Duration::ZERO,
                Fault::Dead => until - from,
                _ => span.overlap(from, until),
            };
            self.during(*node, from, until)
                .map(silence)
                .sum::<Duration>()
                > brief
        };
        let (mut missed, present): (Vec<_>, Vec<_>) = self.nodes().partition(is_absent);
        let (balancers, backends): (Vec<_>, Vec<_>) = present
            .into_iter()
            .partition(|it| matches!(it, Node::Balancer(_)));
        missed.retain(|&it| !self.has_drained(it, &balancers, from, until));
        Some(Present {
            balancers: balancers.len(),
            backends: backends.len(),
            missed,
        })
    }

    /// Whether a node was away for all of this time, after a goodbye that these `balancers` have heard, and not
    /// forgotten in a restart. One that stopped while it was silent has said none, and is lost like any other.
    fn has_drained(&self, node: Node, balancers: &[Node], from: Duration, until: Duration) -> bool {
        let deaths = self.during(node, from, from);
        let mut deaths = deaths.filter(|it| it.fault == Fault::Dead && it.until >= until);
        deaths.any(|death| {
            let at = death.from;
            let stopped = |it: &Span| it.fault == Fault::Stopping && it.until == at;
            let is_silence = |it: &Span| {
                use Fault::*;
                matches!(it.fault, Paused | Cut | Apart | CutFromConfig)
            };
            let lacks_goodbye = |it: &Node| {
                self.during(*it, at, from).any(|it| it.fault == Fault::Dead)
                    || self.during(*it, at, at).any(is_silence)
            };
            self.during(node, at, at).any(stopped)
                && !self.during(node, at, at).any(is_silence)
                && !balancers.iter().any(lacks_goodbye)
        })
    }

    /// The fleet at time 0, if its size is known.
    fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        let (balancers, backends) = self.size.unwrap_or_default();
        ((0..balancers).map(Node::Balancer)).chain((0..backends).map(Node::Backend))
    }

    pub fn hit_a_balancer(&self, from: Duration, until: Duration) -> bool {
        (0..self.balancers.len() as u32).any(|number| self.hit(Node::Balancer(number), from, until))
    }

    pub fn hit_a_bridge(&self, from: Duration, until: Duration) -> bool {
        (0..self.bridges.len() as u32).any(|number| self.hit(Node::Bridge(number), from, until))
    }

    pub fn every_balancer_is_dead(&self, at: Duration) -> bool {
        let is_dead =
            |it| (self.during(Node::Balancer(it), at, at)).any(|it| it.fault == Fault::Dead);
        (self.size).is_some_and(|(balancers, _)| (0..balancers).all(is_dead))
    }

    pub fn degraded_a_balancer(&self, from: Duration, until: Duration) -> bool {
        let balancers = (0..self.balancers.len() as u32).map(Node::Balancer);
        let mut spans = balancers.flat_map(|node| self.during(node, from, until));
        spans.any(|span| span.fault == Fault::Degraded)
    }

    /// Whether a fault that stops traffic began on any other balancer in this time.
    pub fn another_balancer_failed(&self, balancer: u32, from: Duration, until: Duration) -> bool {
        let others = (0..self.balancers.len() as u32).filter(|it| *it != balancer);
        let mut spans = others.flat_map(|it| self.during(Node::Balancer(it), from, until));
        spans.any(|span| {
            use Fault::{Apart, Cut, Dead, Paused};
            span.from >= from && matches!(span.fault, Dead | Paused | Cut | Apart)
        })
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
            Node::Bridge(number) => (&mut self.bridges, number as usize),
        };
        if number >= nodes.len() {
            nodes.resize_with(number + 1, Vec::new);
        }
        &mut nodes[number]
    }
}
