//! What a balancer does with each thing that it hears, and the heartbeats that it sends back.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_quic::Time;
use homing_route::Owner;
use rand_chacha::rand_core::RngCore;

use super::footing::PAUSE;
use super::{Balancer, Sightings, TICK};
use crate::acquaintances;
use crate::admin::{NodeStatus, Request, Response, Status};
use crate::epoch::whole_millis;
use crate::message::{Beat, Body, Known, Message, Tail};
use crate::node::Contact;
use crate::timing::{NEXT_BEAT, OVERDUE, UNANSWERED, before};
use crate::{Cause, Event, Report, Role, State};

/// How many balancers a routine heartbeat names. A node that is starting is told of more.
const GOSSIP: usize = 4;
const GOSSIP_TO_NEWCOMER: usize = 24;

const MAX_PUBLICS: usize = 8;

/// A balancer has read what lay in its sockets this long after a pause.
const BACKLOG: Duration = Duration::from_millis(300);

/// A sighting may be this old by the time that it is collected.
const SIGHTING_LAG: Duration = Duration::from_millis(150);

const NODES_PER_PAGE: usize = 16;

impl Balancer {
    /// Takes a datagram for which a forwarder said [`Action::Control`](super::Action::Control).
    pub fn handle_datagram(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        let Some(message) = self.node.open(now, datagram) else {
            return self.hear_probe(now, datagram);
        };
        let from_worker = match &message.body {
            Body::Request(request) => return self.answer(now, from, &message, *request),
            Body::Response(_) => return,
            Body::Retired => return self.update_state(now),
            Body::Challenge { from_balancer } => !from_balancer,
            Body::Beat(beat) => matches!(beat.report.role, Role::Worker { .. }),
            Body::Inquiry(_) | Body::Testimony(_) | Body::Speaking(_) => false,
        };
        match message.from.filter(|sender| *sender != self.node.address) {
            Some(sender) if from_worker => self.hear_worker(now, sender, &message),
            Some(sender) => self.hear_peer(now, sender, &message),
            None => {}
        }
    }

    /// Takes what a forwarder has seen. Collect from each at least every 100 ms.
    pub fn absorb(&mut self, now: Time, sightings: Sightings) {
        if sightings.epoch > self.node.epoch.number() {
            // If it is a lost epoch, the other balancers cannot open the IDs that workers will now mint.
            self.node.raise_epoch(now, sightings.epoch);
            (self.next_beat, self.next_tick) = (now, now);
        }
        // Workers that are behind may have lost the epoch, and hold IDs that do not open here.
        let in_step = sightings.heard_epoch == self.node.epoch.number();
        for address in sightings.heard {
            self.hear_tunnel(now, address, in_step);
        }
        self.note_secrets(now, sightings.secrets);
        for public in sightings.publics {
            self.changed |= self.ways_out.gain(public);
        }
        for (node, retired) in sightings.retired {
            self.tell_retired(now, node, retired);
        }
        for (owner, epoch) in sightings.strangers {
            let owner = self.members.resolve(owner);
            self.note_id_epoch(now, owner, epoch);
            if self.members.note_stranger(now, owner) {
                (self.changed, self.next_tick) = (true, now);
                // A report of its closed port counts only from now on, so it is drawn again.
                self.prod(now, owner.worker);
            }
        }
    }

    /// An authentic tunnel packet came from `address`, by some path other than a forwarder.
    pub fn heard_from(&mut self, now: Time, address: SocketAddr) {
        self.hear_tunnel(now, address, true);
    }

    /// Any such packet shows that its worker lives. One that is `in_step` with this balancer's epoch
    /// also keeps the balancer in service.
    fn hear_tunnel(&mut self, now: Time, address: SocketAddr, in_step: bool) {
        // Another balancer may pass a reply on.
        let worker = self.config.range.compress(address);
        let Some(worker) = worker.filter(|_| self.peers.get(address).is_none()) else {
            return;
        };
        // After a pause, the packet may have lain in the socket for any time.
        if now - self.last_tick > PAUSE || now - self.footing.woke < BACKLOG {
            return;
        }
        let seen = before(now, SIGHTING_LAG);
        if in_step {
            (self.heard_anyone, self.knows_epoch) = (self.heard_anyone.max(Some(seen)), true);
        }
        self.take_sign_of_life(now, worker, seen);
    }

    fn hear_worker(&mut self, now: Time, sender: SocketAddr, message: &Message) {
        let Some(worker) = self.config.range.compress(sender) else {
            return self.hear_outsider(now, sender, message);
        };
        let member = self.members.by_address.entry(worker).or_default();
        let (run_before, echoed_before) = (member.contact.stamp.run, member.contact.reached);
        let is_fresh = self.node.admit(now, sender, message, &mut member.contact);
        if member.note_voice(now, message) && member.port_closed().is_some() {
            // Another balancer's wait may end before it next asks.
            let speaking = self.speaking(now, sender);
            self.tell_peers(now, &Body::Speaking(speaking.into_iter().collect()));
        }
        let member = self.members.by_address.entry(worker).or_default();
        if !is_fresh {
            // This may be a replay, so it casts no new doubt on a worker that has been heard.
            if member.contact.heard.is_none() || member.is_deaf(now) {
                member.deaf = Some(now);
            }
            return;
        }
        (self.heard_anyone, self.knows_epoch) = (Some(now), true);
        if run_before != message.stamp.run {
            self.declare_process_dead(now, worker, Cause::Replaced);
        }
        let member = self.members.by_address.entry(worker).or_default();
        let echoed = Time::from_micros(message.echo.micros);
        // A last heartbeat can be read after the report of the closed port, and a machine may send
        // no second report for a second.
        let overtaken = |closed| echoed < closed && now - closed < TICK;
        let goodbye = matches!(&message.body, Body::Beat(it) if it.report.state == State::Stopped);
        if run_before == message.stamp.run
            && member.port_closed().is_some_and(overtaken)
            && !goodbye
        {
            return;
        }
        // An overloaded worker's echoes are old too, but they move on.
        if echoed_before != Some(echoed) {
            member.echo_moved = now;
        }
        let stuck = now - member.echo_moved >= UNANSWERED - TICK / 2;
        member.deaf = stuck.then_some(now);
        if stuck {
            // It falls into doubt if the answer to this heartbeat is lost too.
            member.heard = member.heard.min(Some(before(now, OVERDUE - UNANSWERED)));
        } else {
            self.changed |= member.hear(now);
            // No firewall is in the way any more, so a new report of a closed port counts as the first.
            member.speaks_by = member.speaks_by.min(now + NEXT_BEAT);
        }
        match &message.body {
            Body::Beat(beat) => self.hear_worker_beat(now, worker, beat, stuck),
            _ => self.prod(now, worker),
        }
    }

    fn hear_worker_beat(&mut self, now: Time, worker: SocketAddrV4, beat: &Beat, urgent: bool) {
        let (report, Role::Worker { incarnation, .. }) = (beat.report, beat.report.role) else {
            return;
        };
        self.strangers.joined.get_or_insert(now);
        self.learn(now, beat);
        for &address in &beat.balancers {
            self.peers.hear_of(now, address);
        }
        let owner = Owner {
            worker,
            incarnation,
        };
        let tail = beat.tail.clone().unwrap_or_default();
        if tail.hears_a_sound_balancer {
            self.readiness.better_known = Some(now);
        }
        if let Some(named) = tail.named.filter(|named| *named != worker) {
            for &incarnation in tail.formers.iter().chain([&incarnation]) {
                let named = Owner {
                    worker: named,
                    incarnation,
                };
                self.changed |= self.members.note_alias(named, worker);
            }
        }
        let condemned = tail.formers.into_iter().rfind(|&incarnation| {
            self.members.deaths.contains_key(&Owner {
                worker,
                incarnation,
            })
        });
        let member = self.members.by_address.entry(worker).or_default();
        if self.members.deaths.contains_key(&owner) {
            // Its old IDs must not go to it, least of all from the kernel, which knows no deaths.
            member.heard = None;
            return self.beat_worker(now, worker, |beat| beat.condemned = Some(incarnation));
        }
        let before = member.take_report(report);
        let is_impaired = tail.is_impaired || report.state == State::Impaired;
        self.changed |= member.note != beat.extras.note || member.is_impaired != is_impaired;
        (member.is_impaired, member.is_uncounted) = (is_impaired, tail.is_uncounted);
        if let Some(told) = tail.roll {
            member.counted_among = Some(told.workers);
            member.witnessed = told.witnessed.then_some(told.workers).or(member.witnessed);
        } else if beat.tail.is_none() && self.node.told.firsthand(now).is_some() {
            member.counted_among = None;
        } else if report.state == State::Starting {
            member.counted_among = Some(Known::default());
        }
        member.note.clone_from(&beat.extras.note);
        self.directory.remember(member.note.as_ref());
        let keeping = tail.awaited.as_ref().map(|it| self.directory.keep(it));
        self.node.store_note(self.directory.greatest_ever.as_ref());
        let routing = |it: Report| (it.state, it.busy, it.secrets.old, it.secrets.new);
        self.changed |= before.map(routing) != Some(routing(report));
        self.loads_changed |= before.is_some_and(|before| before.sessions != report.sessions);
        if report.state == State::Stopped {
            return self.declare_process_dead(now, worker, Cause::Goodbye);
        }
        // Of two backends that start together, the second must be told of the first.
        if before.is_none() {
            self.directory.add(worker, member);
            self.note_arrival(now, worker);
        }
        let balancers = self.gossip(report.state == State::Starting);
        self.beat_worker(now, worker, |beat| {
            (beat.balancers, beat.urgent, beat.condemned) = (balancers, urgent, condemned);
            beat.tail.get_or_insert_default().keeping = keeping;
        });
    }

    fn learn(&mut self, now: Time, beat: &Beat) {
        self.node.learn(now, beat);
        self.footing.among_older |= beat.tail.is_none();
        if let Some(tail) = &beat.tail {
            self.meet_acquaintances(now, &tail.acquaintances);
        }
    }

    /// What it says to workers and balancers alike.
    fn beat(&self, now: Time, acquaintances: Vec<u32>) -> Beat {
        let mut beat = self.node.beat(now, self.own_report());
        let publics = self.config.publics.iter().take(MAX_PUBLICS);
        beat.extras.publics = Some(publics.copied().collect());
        beat.tail = Some(Tail {
            roll: self.roll(now),
            out_of_touch: self.footing.fit_since.is_none(),
            may_undercount: self.footing.may_undercount(now),
            known: self.census.known,
            is_veteran: self.is_veteran(now),
            restarting: self.peers.seen_restarting(now) + self.peers.draining(now),
            misses_a_worker: self.readiness.misses_a_worker,
            cannot_reply: self.readiness.cannot_reply.is_some() || self.readiness.is_no_better,
            awaits_a_peer: self.needs.awaits_a_peer,
            acquaintances,
            ..beat.tail.unwrap_or_default()
        });
        beat
    }

    fn hear_peer(&mut self, now: Time, sender: SocketAddr, message: &Message) {
        let mut contact = self
            .peers
            .get(sender)
            .map_or_else(Contact::default, |peer| peer.contact);
        if !self.node.admit(now, sender, message, &mut contact) {
            return;
        }
        self.heard_anyone = Some(now);
        if self.peers.add(now, sender) && self.is_ready() {
            // The others may fail before workers would hear of it in the answers to their heartbeats.
            self.beat_workers(now, &[sender]);
        }
        let Some(peer) = self.peers.get_mut(sender) else {
            return;
        };
        let same_run = peer.contact.stamp.run == contact.stamp.run;
        let replaced = peer.report.take_if(|_| !same_run).zip(peer.contact.heard);
        peer.hear(contact);
        if let Some((report, heard)) = replaced {
            // The new process must get the holds with its first answer.
            self.hold_key(report, heard);
            self.hold_secrets_of_peer(sender, report, heard);
            self.count_needs(now);
        }
        match &message.body {
            Body::Beat(beat) => {
                if let Some(peer) = self.peers.get_mut(sender) {
                    peer.report = Some(beat.report);
                    peer.publics = beat.extras.publics.clone().unwrap_or_default();
                    peer.is_veteran = beat.tail.as_ref().is_some_and(|it| it.is_veteran);
                    peer.restarting = beat.tail.as_ref().map_or(0, |it| it.restarting);
                    let known = beat.tail.as_ref().map(|it| it.known);
                    peer.knows_more = known.filter(|it| it.exceeds(self.census.known));
                    let lost = beat.tail.as_ref().map_or(&[][..], |it| &it.lost_routes);
                    self.readiness.hear_of_losses(peer, lost);
                }
                self.learn(now, beat);
                self.knows_epoch |= beat.report.state.has_caught_up();
                for &address in &beat.balancers {
                    if self.peers.hear_of(now, address) {
                        self.beat_peer(now, address, true);
                    }
                }
                if beat.urgent {
                    self.beat_peer(now, sender, false);
                }
            }
            Body::Inquiry(suspects) => self.testify(now, sender, suspects),
            Body::Testimony(findings) => self.weigh(
                now,
                sender,
                Time::from_micros(message.echo.micros),
                findings,
            ),
            Body::Speaking(workers) => self.spare(Time::from_micros(message.echo.micros), workers),
            _ => self.beat_peer(now, sender, true),
        }
    }

    fn gossip(&mut self, to_newcomer: bool) -> Vec<SocketAddr> {
        let count = if to_newcomer {
            GOSSIP_TO_NEWCOMER
        } else {
            GOSSIP
        };
        self.peers.sample(count, self.node.rng.next_u32())
    }

    pub(super) fn beat_peer(&mut self, now: Time, address: SocketAddr, urgent: bool) {
        let Some(peer) = self.peers.get(address) else {
            return;
        };
        let echo = peer.contact.stamp;
        let newcomer = peer
            .report
            .is_none_or(|report| report.state == State::Starting);
        let mut beat = Beat {
            balancers: self.gossip(newcomer),
            urgent,
            ..self.beat(now, acquaintances::page(now, &self.strangers.heard))
        };
        beat.tail.get_or_insert_default().lost_routes = self.readiness.lost_routes.clone();
        self.node.send(now, address, echo, Body::Beat(beat.into()));
    }

    pub(super) fn beat_worker(
        &mut self,
        now: Time,
        worker: SocketAddrV4,
        edit: impl FnOnce(&mut Beat),
    ) {
        let member = self.members.by_address.get(&worker);
        let echo = member
            .map(|member| member.contact.stamp)
            .unwrap_or_default();
        // A heartbeat to one that is starting may be full already.
        let started = member.filter(|it| it.report.is_some_and(|it| it.state != State::Starting));
        let page = (started.and_then(|it| it.incarnation()))
            .map(|it| acquaintances::page_for(now, &self.strangers.heard, it));
        let mut beat = self.beat(now, page.unwrap_or_default());
        if let Some(member) = member.filter(|_| self.is_ready()) {
            let random = self.node.rng.next_u32();
            beat.extras.outlook = Some(self.directory.outlook(worker, member, random));
        }
        beat.extras.shedding = self.shedding;
        beat.tail.get_or_insert_default().namesakes = self.members.outsiders.namesakes(worker);
        edit(&mut beat);
        self.node.send(
            now,
            self.config.range.expand(worker),
            echo,
            Body::Beat(beat.into()),
        );
    }

    /// Tells every worker of a change, ahead of its next heartbeat, and names some `balancers`.
    pub(super) fn beat_workers(&mut self, now: Time, balancers: &[SocketAddr]) {
        for worker in self.members.heard() {
            self.beat_worker(now, worker, |beat| beat.balancers = balancers.into());
        }
    }

    fn answer(&mut self, now: Time, from: SocketAddr, message: &Message, request: Request) {
        if !self.node.admit(now, from, message, &mut Contact::default()) {
            return;
        }
        let response = match request {
            Request::Status => Response::Status(self.status(now)),
            Request::Nodes { after } => {
                let mut nodes = self.nodes(now);
                nodes.retain(|node| Some(node.address) > after);
                let next =
                    (nodes.len() > NODES_PER_PAGE).then(|| nodes[NODES_PER_PAGE - 1].address);
                nodes.truncate(NODES_PER_PAGE);
                Response::Nodes { nodes, next }
            }
            Request::Rotate { from } => match self.rotate_from(now, from) {
                Ok(epoch) => Response::Rotated { epoch },
                Err(wait) => Response::Waiting(wait),
            },
            Request::ForgetAbsent => match self.forget_absent(now) {
                Ok(()) => Response::Forgotten,
                Err(wait) => Response::Waiting(wait),
            },
            Request::Drain => {
                self.node.emit(Event::DrainRequested);
                Response::Draining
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
        }
    }

    /// This balancer and every node that has reported to it or is a lost balancer, by address. Dead workers
    /// are left out, and so are balancers that drained before they stopped.
    pub fn nodes(&self, now: Time) -> Vec<NodeStatus> {
        let status = |address, report, heard: Option<Time>, suspect| NodeStatus {
            address,
            report,
            silent_millis: whole_millis(now - heard.unwrap_or(now)),
            suspect,
        };
        let workers = self
            .members
            .by_address
            .iter()
            .filter_map(|(worker, member)| {
                let address = self.config.range.expand(*worker);
                Some(status(
                    address,
                    member.report?,
                    member.contact.heard,
                    !member.is_heard(),
                ))
            });
        let peers = self.peers.iter().filter_map(|(address, peer)| {
            let report = (peer.report.filter(|_| !peer.has_drained(now)))
                .or_else(|| peer.is_lost_unheard(now).then_some(Report::UNHEARD))?;
            Some(status(
                address,
                report,
                peer.contact.heard,
                !peer.is_heard(now),
            ))
        });
        let own = status(self.node.address, self.report(), None, false);
        let mut nodes: Vec<_> = workers.chain(peers).chain([own]).collect();
        nodes.sort_by_key(|node| node.address);
        nodes
    }
}

#[cfg(test)]
mod tests;
