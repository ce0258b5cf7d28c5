//! What a balancer does with each thing that it hears, and the heartbeats that it sends.

use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_quic::Time;
use homing_route::Owner;
use rand_chacha::rand_core::RngCore;

use super::members::Alias;
use super::{Balancer, Sightings};
use crate::message::{Answer, BackendBeat, BalancerBeat, Body, Message, Progress, WorkerNews};
use crate::node::Contact;
use crate::timing::{NEXT_BEAT, UNHEARD};
use crate::{Cause, Event, Report, Role, State};

/// How many balancers a routine heartbeat names. A node that is starting is told of more.
const GOSSIP: usize = 2;
pub(crate) const GOSSIP_TO_NEWCOMER: usize = 24;
pub(crate) const MAX_PUBLICS: usize = 8;
/// Backends are told of a new balancer at once, but no more often than this.
const INTRODUCTION_GAP: Duration = Duration::from_secs(1);
/// Anyone can dial an address that has no backend, so that is logged no more often than this.
const UNSERVED_GAP: Duration = Duration::from_secs(10);

impl Balancer {
    /// Takes a datagram for which a forwarder said [`Action::Control`](super::Action::Control).
    pub fn handle_datagram(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        let Some(message) = self.node.open(now, datagram) else {
            return self.hear_probe(now, datagram);
        };
        match (
            &message.body,
            message.from.filter(|it| *it != self.node.address),
        ) {
            (Body::Request(request), _) => self.answer(now, from, &message, request.clone()),
            (
                Body::Response(_)
                | Body::Challenge {
                    from_balancer: false,
                },
                _,
            )
            | (_, None) => {}
            (Body::Backend(beat), Some(sender)) => self.hear_backend(now, sender, &message, beat),
            (Body::Bridge(beat), Some(sender)) => {
                if let Some(is_news) =
                    (self.bridges).hear(now, &mut self.node, sender, &message, beat)
                {
                    self.changed |= is_news;
                    let entrance = beat.entrance.as_ref();
                    if let Some(neighbours) = entrance.and_then(|it| self.neighbours_of(it)) {
                        (self.node).send(now, sender, message.stamp, Body::Neighbours(neighbours));
                    }
                    let balancers = self.gossip(beat.report.state == State::Starting);
                    let beat = self.beat(now, balancers, None);
                    self.node
                        .send(now, sender, message.stamp, Body::Balancer(beat));
                }
            }
            (Body::Outdated, Some(sender)) => {
                self.outdated.hear(now, &mut self.node, sender, &message);
            }
            (_, Some(sender)) => self.hear_peer(now, sender, &message),
        }
    }

    /// Takes what a forwarder has seen. Collect from each at least every 100 ms.
    pub fn absorb(&mut self, now: Time, sightings: Sightings) {
        if sightings.epoch > self.node.epoch.number() {
            // If it is a lost epoch, the other balancers cannot open the IDs that workers will now mint.
            self.node.raise_epoch(now, sightings.epoch);
            (self.next_beat, self.next_tick) = (now, now);
        }
        for public in sightings.publics {
            self.changed |= self.ways_out.gain(public);
        }
        if let Some(public) = sightings.unserved.filter(|_| now >= self.next_unserved) {
            self.next_unserved = now + UNSERVED_GAP;
            self.node.emit(Event::Unserved(public));
        }
        for named in sightings.strangers {
            let owner = self.members.resolve(named);
            if let Some((member, is_news)) = owner.and_then(|it| self.members.meet(now, it)) {
                member.wanted = Some(now);
                if is_news {
                    self.hurry();
                }
            }
        }
    }

    fn hear_backend(
        &mut self,
        now: Time,
        sender: SocketAddr,
        message: &Message,
        beat: &BackendBeat,
    ) {
        let run = message.stamp.run;
        let process = self.members.processes.entry(run).or_default();
        if message.serial <= process.spoke.0 {
            return;
        }
        process.spoke = (message.serial, now);
        let sent = process.date(now, message.stamp.micros);
        let is_fresh = self.node.admit(now, sender, message, &mut process.contact);
        let (contact, takers) = (process.contact, process.takers);
        if is_fresh {
            process.speaker = Some(sender);
            self.members.note.hear(sent, beat.note_age_ms);
            let phones = self.totals.sessions / u32::from(self.balancers_heard());
            self.pacer.on_heartbeat(now, now - sent, phones);
        }
        let serves = beat.serves();
        let stand_ins = self.members.stand_ins(&serves, beat.region);
        let mut answer = Answer {
            can_route: true,
            dead: Vec::new(),
            others: stand_ins.takers.without(takers),
            ready: stand_ins.ready,
        };
        if beat.is_holding {
            // Beside one that admits nobody, these are as good as ready.
            answer.others.ready += stand_ins.limping;
            answer.others.impaired = answer.others.impaired.saturating_sub(stand_ins.limping);
        }
        for news in beat.workers() {
            let news = &news;
            let address = SocketAddr::new(sender.ip(), news.port);
            let (worker, named) = (
                self.config.range.compress(address),
                SocketAddrV4::new(beat.named, news.port),
            );
            if is_fresh && (worker != Some(named)) {
                answer.can_route &= self.hear_of_another_range(now, address, named, news);
            }
            let Some(worker) = worker else { continue };
            let owner = Owner {
                worker,
                incarnation: news.incarnation,
            };
            if is_fresh && !self.members.deaths.contains_key(&owner) {
                self.hear_worker(now, sent, worker, contact, beat, news);
                continue;
            }
            answer.dead.extend(is_fresh.then_some(news.incarnation));
            if !self.members.deaths.contains_key(&owner) {
                self.members.named(worker).asked = now;
            }
            if let Some(member) = self.members.by_address.get_mut(&worker) {
                member.note_voice(now, sent, run, news);
            }
        }
        if !is_fresh {
            return;
        }
        self.knows_epoch = true;
        self.note_pools(now, &serves);
        self.learn(now, &beat.news);
        if let Some(epoch) = beat.pools.as_ref().and_then(|it| it.outworn_epoch) {
            self.end_outworn_epoch(now, epoch);
        }
        let is_starting = beat.workers.iter().any(|it| it.state == State::Starting);
        let balancers = self.gossip(is_starting);
        let note = (self.members.note).max(self.members.note_elsewhere);
        let beat = Body::Balancer(BalancerBeat {
            ready_in_region: beat.region.map(|_| stand_ins.ready_in_region),
            note_age_ms: note.age_ms(now),
            ..self.beat(now, balancers, Some(answer))
        });
        self.node.send(now, sender, contact.stamp, beat);
    }

    fn hear_worker(
        &mut self,
        now: Time,
        sent: Time,
        worker: SocketAddrV4,
        contact: Contact,
        beat: &BackendBeat,
        news: &WorkerNews,
    ) {
        let (run, incarnation) = (contact.stamp.run, news.incarnation);
        let mut member = self.members.named(worker);
        if member.run.is_some_and(|it| it != run) {
            // Runs are random, so they have no order. But only one process has an address at a time,
            // so the one that has answered since the other was last heard is the later.
            if news.state == State::Stopped {
                return self.declare_dead(
                    now,
                    Owner {
                        worker,
                        incarnation,
                    },
                    Cause::Goodbye,
                );
            } else if contact.reached < Some(member.reported) {
                return;
            }
            self.declare_process_dead(now, worker, Cause::Replaced);
            member = self.members.named(worker);
        }
        let report = Report {
            role: Role::Worker {
                incarnation,
                backend: run as u32,
                workers: beat.worker_count,
            },
            state: news.state,
            epoch: beat.news.epoch_number,
            oldest_epoch: news.oldest_epoch,
            sessions: news.sessions,
            busy: news.busy,
            weight: news.weight,
            secrets: beat.secrets,
        };
        if member.report.is_none_or(|it| it.role != report.role) {
            member.life(now, incarnation).0.is_reported = true;
        }
        (member.run, member.reported, member.wanted) = (Some(run), now, Some(now));
        (member.is_impaired, member.has_no_other) = (news.is_impaired, beat.has_no_other);
        (member.zone, member.region) = (beat.zone, beat.region);
        member.applications = beat.applications;
        let serves = beat.serves();
        self.changed |= member.serves != serves;
        member.serves = serves;
        let refuses_some = beat.refuses_some(news.port);
        self.changed |= std::mem::replace(&mut member.refuses_some, refuses_some) != refuses_some;
        self.changed |=
            std::mem::replace(&mut member.is_holding, beat.is_holding) != beat.is_holding;
        self.changed |=
            std::mem::replace(&mut member.takes_bundles, news.takes_bundles) != news.takes_bundles;
        let before = member.report.replace(report);
        let routing = |it: Report| {
            (
                it.state,
                it.busy,
                it.weight,
                it.secrets.old,
                it.secrets.new,
                it.secrets.uses_new,
            )
        };
        self.changed |= before.map(routing) != Some(routing(report));
        self.loads_changed |= before.is_some_and(|it| it.sessions != report.sessions);
        if news.state == State::Stopped {
            return self.declare_process_dead(now, worker, Cause::Goodbye);
        }
        // A last heartbeat can be read after the report of the closed port.
        let is_after_report = member.port_closed() <= contact.reached;
        let reached = contact.echo_moved.filter(|at| {
            now - *at < NEXT_BEAT / 2 && news.progress == Progress::Running && is_after_report
        });
        if let Some(at) = reached {
            // No firewall is in the way, so a new report of a closed port counts as the first.
            member.speaks_by = now;
            self.changed |= member.reach_directly(at);
        }
        member.note_voice(now, sent, run, news);
        if reached.is_some() {
            self.note_reach(now);
        }
    }

    /// The worker at `address` has another range, by which its IDs hold `named`. True if they route here.
    fn hear_of_another_range(
        &mut self,
        now: Time,
        address: SocketAddr,
        named: SocketAddrV4,
        news: &WorkerNews,
    ) -> bool {
        let worker = self.config.range.compress(address);
        let can_route = worker.is_some() && self.config.range.contains(named);
        let named = Owner {
            worker: named,
            incarnation: news.incarnation,
        };
        if self
            .members
            .aliases
            .insert(named, Alias { worker, heard: now })
            .is_none()
        {
            // Its IDs may have been taken for a stranger's.
            if let Some(namesake) = self.members.by_address.get_mut(&named.worker) {
                namesake
                    .lives
                    .retain(|it| it.incarnation != named.incarnation);
            }
            self.changed = true;
        }
        let has_ids = news.oldest_epoch.is_some() && news.state != State::Stopped;
        if has_ids
            && !can_route
            && self
                .heard_outsider
                .replace(now)
                .is_none_or(|at| now - at >= UNHEARD)
        {
            self.node.emit(Event::OutsideRange(address));
            self.hurry();
        }
        can_route
    }

    fn hear_peer(&mut self, now: Time, sender: SocketAddr, message: &Message) {
        let mut contact = self
            .peers
            .get(sender)
            .map_or_else(Contact::default, |it| it.contact);
        // One that cannot read us has nothing fresh to echo. A replay must not cut off one that can.
        if let Body::Balancer(beat) = &message.body {
            let secrets = &self.node.keys.secrets;
            if beat.report.secrets.holds(secrets.in_use().fingerprint) {
                self.node.lagging.remove(&sender);
            } else if secrets.uses_new && contact.heard.is_none_or(|at| now - at >= NEXT_BEAT) {
                self.node.lagging.insert(sender);
            }
        }
        if !self.node.admit(now, sender, message, &mut contact) {
            return;
        }
        if self.peers.add(now, sender) && now >= self.next_introduction {
            // The others may fail before backends would hear of it in the answers to their heartbeats.
            self.next_introduction = now + INTRODUCTION_GAP;
            self.beat_backends(now, &[sender]);
        }
        let Some(peer) = self.peers.get_mut(sender) else {
            return;
        };
        let same_run = peer.contact.stamp.run == contact.stamp.run;
        let is_news = !same_run || !peer.contact.is_heard(now);
        let replaced = peer.report.take_if(|_| !same_run).zip(peer.contact.heard);
        (peer.contact, peer.closed) = (contact, None);
        if let Body::Balancer(beat) = &message.body {
            peer.report = Some(beat.report);
            peer.offers.hear_best(now, beat.offer);
            peer.region = beat.region;
            peer.publics.clone_from(&beat.publics);
        } else if let Body::Offers(page) = &message.body {
            peer.offers.hear(now, page);
        }
        if let Some((report, heard)) = replaced {
            // The new process must get the holds with its first answer.
            self.hold_keys(report, heard);
        }
        match &message.body {
            Body::Balancer(beat) => {
                self.learn(now, &beat.news);
                let asked = Time::from_micros(message.echo.micros);
                (self.members.note_elsewhere).hear(asked, beat.note_age_ms);
                self.knows_epoch |= beat.report.state.has_caught_up();
            }
            Body::Inquiry(lives) => self.testify(now, sender, lives),
            Body::Testimony(findings) => self.weigh(
                now,
                sender,
                Time::from_micros(message.echo.micros),
                findings,
            ),
            _ => {}
        }
        if is_news {
            self.hurry();
        }
        if is_news || matches!(message.body, Body::Challenge { .. }) {
            self.beat_peer(now, sender);
        }
    }

    fn learn(&mut self, now: Time, news: &crate::message::News) {
        self.node.learn(now, news);
        for &address in &news.balancers {
            if self.peers.add(now, address) {
                self.beat_peer(now, address);
            }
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

    fn beat(&self, now: Time, balancers: Vec<SocketAddr>, answer: Option<Answer>) -> BalancerBeat {
        BalancerBeat {
            news: self.node.news(now, balancers),
            report: self.own_report(),
            publics: self
                .config
                .publics
                .iter()
                .take(MAX_PUBLICS)
                .copied()
                .collect(),
            lacks_route: self.lacks_route,
            takes_bundles: self.config.takes_bundles,
            answer,
            offer: self.best_offer(),
            region: self.config.region,
            ready_in_region: None,
            vacant: None,
            note_age_ms: self.members.note.age_ms(now),
            workers_reached: (
                self.totals.heard + self.totals.relayed,
                self.totals.heard + self.totals.unheard,
            ),
        }
    }

    pub(super) fn beat_peer(&mut self, now: Time, address: SocketAddr) {
        let Some(peer) = self.peers.get(address) else {
            return;
        };
        let (echo, is_newcomer) = (
            peer.contact.stamp,
            peer.report.is_none_or(|it| it.state == State::Starting),
        );
        let mut balancers = self.gossip(is_newcomer);
        if !self.reaches_a_backend(now) {
            // They may be cut off together, so one that has lost its disk must know whom it misses.
            balancers.extend(self.missed(now).next());
        }
        let beat = Body::Balancer(self.beat(now, balancers, None));
        self.node.send(now, address, echo, beat);
        for page in self.pages_of_offers() {
            self.node.send(now, address, echo, Body::Offers(page));
        }
    }

    /// Tells every backend of a change, ahead of its next heartbeat, and names some `balancers`.
    pub(super) fn beat_backends(&mut self, now: Time, balancers: &[SocketAddr]) {
        let beat = Body::Balancer(self.beat(now, balancers.to_vec(), None));
        for process in self
            .members
            .processes
            .values()
            .filter(|it| it.contact.is_heard(now))
        {
            if let Some(speaker) = process.speaker {
                self.node
                    .send(now, speaker, process.contact.stamp, beat.clone());
            }
        }
    }
}
