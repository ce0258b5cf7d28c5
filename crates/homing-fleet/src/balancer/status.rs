//! A balancer's answers to an operator.

use std::net::SocketAddr;

use homing_quic::Time;

use super::Balancer;
use crate::admin::{Details, NodeStatus, Request, Response, Status};
use crate::epoch::whole_millis;
use crate::message::{Body, Message};
use crate::node::Contact;
use crate::timing::SILENCE;
use crate::{Event, Report, State};

/// A page takes two round trips, and about ten datagrams, of which none may be lost.
const NODES_PER_PAGE: usize = 256;

impl Balancer {
    pub(super) fn answer(
        &mut self,
        now: Time,
        from: SocketAddr,
        message: &Message,
        request: Request,
    ) {
        if !self.node.admit(now, from, message, &mut Contact::default()) {
            return;
        }
        let response = match request {
            Request::Status => Response::Status(self.status(now)),
            Request::Nodes { after } => {
                let mut nodes = self.nodes_after(now, after, NODES_PER_PAGE + 1);
                let next =
                    (nodes.len() > NODES_PER_PAGE).then(|| nodes[NODES_PER_PAGE - 1].address);
                nodes.truncate(NODES_PER_PAGE);
                let details = nodes.iter().map(|it| it.details.clone()).collect();
                let page = Response::Nodes {
                    nodes,
                    next,
                    details,
                    pools: Vec::from_iter(self.pools.keys().copied().filter(|_| next.is_none())),
                    outdated: self.outdated.addresses(now),
                };
                let page = postcard::to_extend(&page, Vec::new());
                for part in Response::parts(&page.expect("plain data always encodes")) {
                    (self.node).send(now, from, message.stamp, Body::Response(part));
                }
                return;
            }
            Request::Rotate { from } => match self.rotate_from(now, from) {
                Ok(epoch) => Response::Rotated { epoch },
                Err(wait) => Response::Waiting(wait),
            },
            Request::Drain => {
                self.node.emit(Event::DrainRequested);
                Response::Draining
            }
            Request::Version => Response::version(),
            Request::Ask(_) => Response::NoApplication,
            Request::Goodbye { of } => {
                let drained = self.peers.get(of).filter(|it| it.has_drained(now));
                let millis_ago = drained.and_then(|it| Some(whole_millis(now - it.contact.heard?)));
                let run = drained.map(|it| it.contact.stamp.run);
                Response::Goodbye { millis_ago, run }
            }
        };
        self.node
            .send(now, from, message.stamp, Body::Response(response));
    }

    pub fn status(&self, now: Time) -> Status {
        Status {
            address: self.node.address,
            report: self.report(),
            epoch_age_secs: self.node.epoch.age_secs(now),
            rotation_waits: self.rotation_waits(now),
            has_just_started: !self.config.new_fleet && now - self.started < SILENCE,
        }
    }

    /// This balancer and every node that has reported to it lately, by address. Dead workers are left
    /// out, and so are balancers that have drained.
    pub fn nodes(&self, now: Time) -> Vec<NodeStatus> {
        self.nodes_after(now, None, usize::MAX)
    }

    fn nodes_after(&self, now: Time, after: Option<SocketAddr>, most: usize) -> Vec<NodeStatus> {
        let peers = self.peers.iter().filter_map(|(address, peer)| {
            Some(NodeStatus {
                address,
                report: peer.report.filter(|_| !peer.has_drained(now))?,
                silent_millis: whole_millis(now - peer.contact.heard?),
                suspect: !peer.is_heard(now),
                details: Details {
                    run: Some(peer.contact.stamp.run),
                    ..Details::default()
                },
            })
        });
        let own = NodeStatus {
            address: self.node.address,
            report: self.report(),
            silent_millis: 0,
            suspect: false,
            details: Details {
                run: Some(self.node.stamp(now).run),
                ..Details::default()
            },
        };
        let mut nodes = self.backends_after(now, after, most);
        let others = peers.chain([own]).chain(self.bridges.statuses(now));
        nodes.extend(others.filter(|it| Some(it.address) > after));
        nodes.sort_by_key(|node| node.address);
        nodes.truncate(most);
        nodes
    }

    /// The first `most` and perhaps a few more, each at the address of its first worker.
    fn backends_after(&self, now: Time, after: Option<SocketAddr>, most: usize) -> Vec<NodeStatus> {
        let range = &self.config.range;
        // A page begins with a whole machine, whose backends' ports may be interleaved.
        let machine = after.and_then(|it| range.compress((it.ip(), *range.ports().start()).into()));
        let first = machine.unwrap_or(std::net::SocketAddrV4::new(0.into(), 0));
        let (mut backends, mut listed): (Vec<(u64, NodeStatus)>, _) = (Vec::new(), 0);
        for (worker, member) in self.members.in_order(first) {
            let (Some(report), Some(run), address) =
                (member.report, member.run, range.expand(worker))
            else {
                continue;
            };
            let silent_millis = whole_millis(now - member.reported);
            let status = NodeStatus {
                address,
                report,
                silent_millis,
                suspect: !member.is_direct(),
                details: Details {
                    run: Some(run),
                    refuses_some: member.refuses_some,
                    is_holding: member.is_holding,
                    applications: member.applications,
                    serves: member.serves.clone(),
                },
            };
            let is_new_machine = backends
                .last()
                .is_none_or(|it| it.1.address.ip() != address.ip());
            let mut beside = backends
                .iter_mut()
                .rev()
                .take_while(|it| it.1.address.ip() == address.ip());
            match beside.find(|it| it.0 == run) {
                Some((_, backend)) => backend.add(status),
                None if is_new_machine && listed >= most => break,
                None => {
                    listed += usize::from(Some(address) > after);
                    backends.push((run, status));
                }
            }
        }
        let backends = backends.into_iter().map(|(_, it)| it);
        backends.filter(|it| Some(it.address) > after).collect()
    }
}

impl NodeStatus {
    fn add(&mut self, worker: Self) {
        let (sum, report) = (&mut self.report, worker.report);
        // A worker that rests or is full gives the refused address no place either.
        let has_room = |report: &Report, details: &Details| {
            report.state != State::Full && report.weight > 0 && !details.refuses_some
        };
        self.details.refuses_some = (self.details.refuses_some || worker.details.refuses_some)
            && !has_room(sum, &self.details)
            && !has_room(&report, &worker.details);
        if sum.state == State::Ready {
            sum.state = report.state;
        }
        sum.sessions = sum.sessions.saturating_add(report.sessions);
        // A resting worker has no weight, and a backend is cordoned only if none has any.
        sum.weight = sum.weight.max(report.weight);
        sum.oldest_epoch = sum
            .oldest_epoch
            .into_iter()
            .chain(report.oldest_epoch)
            .min();
        self.silent_millis = self.silent_millis.max(worker.silent_millis);
        self.suspect |= worker.suspect;
    }
}
