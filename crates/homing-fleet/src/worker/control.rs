//! A worker's heartbeats, and what it does with the answers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use homing_quic::Time;
use homing_route::tunnel::Kind;
use rand_chacha::rand_core::RngCore;

use super::Worker;
use super::impairment::Impairment;
use super::presence::{Attendance, Presence};
use super::secrets::Standing;
use crate::acquaintances;
use crate::admin::{Request, Response, Status};
use crate::message::{Beat, Body, Message, Outlook, Stamp};
use crate::node::Contact;
use crate::probe::{Hop, Probe};
use crate::stored::Later;
use crate::timing::{BEAT, EAGER_BEAT, FRESH};
use crate::{Event, Neighbours, Note, Report, Role, State};

/// Between looks at which balancers have gone quiet.
const CHECK: Duration = Duration::from_millis(100);

/// By how many keys a worker's sessions are behind, the time between moving one to new IDs and the
/// next. Every worker starts at once and a whole pool of IDs fills a packet, so a routine rotation
/// must be slow. Only keys that pile up, and would hold up the next rotation, are worth a burst.
const RENEWAL_GAPS_US: [u64; 5] = [200_000, 50_000, 10_000, 2_000, 500];
/// An operator is waiting to remove the old secret.
const NEW_SECRET_GAP_US: u64 = 20_000;
const LONGEST_RENEWAL: Duration = Duration::from_secs(3600);

/// A worker's side of its exchanges with the balancers.
pub(super) struct Control {
    pub next_beat: Time,
    pub next_check: Time,
    /// When a balancer last answered a heartbeat.
    pub answered: Time,
    note: Option<Note>,
    /// The note that the application wants on the balancers' disks, and since when.
    pub awaited: Option<(Note, Time)>,
    /// When the application last asked for a new account of the fleet.
    asked: Time,
    /// The fullest recent account of the fleet, and when it came.
    outlook: Option<(Time, Outlook)>,
    attendance: Attendance,
    pub impairment: Impairment,
    pub standing: Standing,
    /// Its state file held a count that included it.
    was_counted: bool,
}

impl Control {
    pub fn new(now: Time) -> Self {
        Self {
            next_beat: now,
            next_check: now,
            answered: now,
            note: None,
            awaited: None,
            asked: now,
            outlook: None,
            attendance: Attendance::default(),
            impairment: Impairment::default(),
            standing: Standing::default(),
            was_counted: false,
        }
    }

    pub fn next_timeout(&self) -> Time {
        (self.next_beat.min(self.next_check)).min(self.impairment.next_step)
    }

    pub fn outlook(&self, now: Time) -> Option<&Outlook> {
        let (came, outlook) = self.outlook.as_ref()?;
        (now - *came <= FRESH).then_some(outlook)
    }

    /// A balancer that is cut off from some backends must not hide them, so an outlook gives way
    /// to a narrower one only after two heartbeats. The greatest note counts, whichever has it.
    fn take_outlook(&mut self, now: Time, outlook: &Outlook) {
        let greatest_ever = (self.outlook(now).into_iter().chain([outlook]))
            .filter_map(|it| it.neighbours.greatest_ever.as_ref())
            .max_by_key(|it| it.weight())
            .cloned();
        let gives_way = |(came, last): &(Time, Outlook)| {
            now - *came > 2 * BEAT || outlook.neighbours.backends >= last.neighbours.backends
        };
        if self.outlook.as_ref().is_none_or(gives_way) {
            self.outlook = Some((now, outlook.clone()));
        }
        if let Some((_, outlook)) = &mut self.outlook {
            outlook.neighbours.greatest_ever = greatest_ever;
        }
    }
}

impl Worker {
    /// The part of `handle_timeout` that shows the balancers that this worker lives. After a pause
    /// the rest can take long, so call this and `poll_fleet_transmit` first.
    pub fn handle_fleet_timeout(&mut self, now: Time) {
        if now >= self.control.next_check {
            self.check_links(now);
        }
        if now >= self.control.next_beat {
            self.beat_all(now);
        }
        if now >= self.control.impairment.next_step {
            self.shed_sessions(now);
        }
    }

    /// Publishes the application's note to the other backends, or withdraws it.
    pub fn set_note(&mut self, now: Time, note: Option<Note>) {
        if self.control.note != note {
            (self.control.note, self.control.next_beat) = (note, now);
        }
    }

    /// Sends every balancer a heartbeat now, whose answer brings [`Self::neighbours`] up to date.
    pub fn ask_balancers(&mut self, now: Time) {
        (self.control.asked, self.control.next_beat) = (now, now);
    }

    /// Whether some balancer has answered since [`Self::ask_balancers`], and so has every one that is
    /// not quiet. Those have the note that this worker had then.
    pub fn have_balancers_answered(&self, now: Time) -> bool {
        let mut links = (self.links.current(now).filter(|it| !it.is_quiet(now))).peekable();
        links.peek().is_some() && links.all(|it| it.contact.reached >= Some(self.control.asked))
    }

    /// The other backends. `None` unless a ready balancer has described them in the last 3 s.
    pub fn neighbours(&self, now: Time) -> Option<Neighbours> {
        Some(self.control.outlook(now)?.neighbours.clone())
    }

    /// `None` while the balancers do not know this worker, or may have taken it for dead.
    pub fn presence(&self, now: Time) -> Option<Presence> {
        (self.control.attendance).presence(now, self.control.answered)
    }

    /// What this worker's heartbeats say of it.
    pub fn report(&self) -> Report {
        let issuer = self.listener.issuer();
        let mut report = self.node.report(Role::Worker {
            incarnation: issuer.owner().incarnation,
            backend: self.config.backend,
            workers: self.config.workers,
        });
        report.sessions = self
            .listener
            .stats()
            .sessions
            .try_into()
            .unwrap_or(u32::MAX);
        report.busy = self.intake.is_busy();
        let mut keys = issuer.keys_in_use(self.listener.oldest_generation());
        report.oldest_epoch = keys.next().map(|(epoch, _)| epoch);
        report.needing(self.secrets_of_ids())
    }

    /// Takes an authentic datagram that carries no phone's packet for this worker.
    pub(super) fn receive_from_node(
        &mut self,
        now: Time,
        from: SocketAddr,
        kind: Kind,
        datagram: &[u8],
    ) {
        match kind {
            Kind::Control => self.receive_control(now, from, datagram),
            Kind::Probe => {
                self.note_secret_in_tunnel(now, datagram);
                let mut probe = datagram.to_vec();
                match Probe::pass_on(&self.node.keys, Some(self.node.address), &mut probe) {
                    Some(Hop::To(to)) => self.node.queue(to, probe),
                    Some(Hop::Home) | None => self.stats.malformed += 1,
                }
            }
            _ => self.stats.malformed += 1,
        }
    }

    fn receive_control(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        match self.node.open(now, datagram) {
            Some(message) => match (message.from, &message.body) {
                (None, Body::Request(request)) => self.answer(now, from, &message, *request),
                (Some(sender), _) => self.hear_balancer(now, sender, &message),
                _ => self.stats.malformed += 1,
            },
            None => self.stats.malformed += 1,
        }
        self.follow_keys(now);
    }

    fn hear_balancer(&mut self, now: Time, sender: SocketAddr, message: &Message) {
        let beat = match &message.body {
            Body::Beat(beat) if matches!(beat.report.role, Role::Balancer { .. }) => Some(beat),
            Body::Challenge {
                from_balancer: true,
            } => None,
            _ => return,
        };
        let mut contact = self.links.contact(sender);
        let reached_before = contact.reached;
        if !self.node.admit(now, sender, message, &mut contact) {
            return;
        }
        let Some((link, _)) = self.links.add(now, sender) else {
            return;
        };
        self.links.heard(link, contact);
        match beat {
            Some(beat) => {
                if !beat.urgent {
                    self.time_answer(
                        now,
                        link,
                        Time::from_micros(message.echo.micros),
                        beat.extras.shedding,
                    );
                }
                // A balancer that hears nothing still asks for heartbeats, and must get no replies.
                if !beat.urgent || contact.reached != reached_before {
                    for quiet in self.links.answered(now, link, beat) {
                        self.beat_one(now, quiet);
                    }
                }
                self.hear_of_keeping(link, Time::from_micros(message.echo.micros), beat);
                self.hear_beat(now, link, message.stamp, beat);
            }
            None => self.beat_one(now, link),
        }
    }

    fn hear_beat(&mut self, now: Time, link: u16, stamp: Stamp, beat: &Beat) {
        let was_witnessed = self.node.told.witnessed;
        self.node.learn(now, beat);
        if let Some(tail) = &beat.tail {
            self.node.acquaintances.take(now, &tail.acquaintances);
            self.note_namesakes(&tail.namesakes);
        }
        if self.node.told.witnessed && !was_witnessed {
            // A recent count may have been taken while it was dead, whatever its disk says.
            self.control.was_counted = std::mem::take(&mut self.node.told.is_counted);
        }
        if let Some(outlook) = &beat.extras.outlook {
            self.control.take_outlook(now, outlook);
        } else if beat.extras.publics.is_none() && beat.report.state == State::Ready {
            // Release 0.1 describes no neighbours, and an application must not wait for them.
            self.control.take_outlook(now, &Outlook::default());
        }
        for &address in &beat.balancers {
            if let Some((new, true)) = self.links.add(now, address) {
                self.beat_one(now, new);
            }
        }
        let condemned = (beat.condemned).is_some_and(|dead| self.obey_verdict(now, dead));
        if beat.tail.as_ref().is_none_or(|tail| !tail.out_of_touch) {
            let heard = self.links.get_mut(link).contact.reached;
            self.take_assurance(now, heard.unwrap_or_default());
        }
        let silence = now - std::mem::replace(&mut self.control.answered, now);
        self.control.attendance.answered(now, silence, condemned);
        if let Some(outlook) = &beat.extras.outlook {
            let backends = outlook.neighbours.backends.saturating_add(1);
            let may_be_short = beat.tail.as_ref().is_some_and(|it| it.may_undercount);
            (self.control.attendance).count(now, stamp, backends, may_be_short);
        }
        if condemned {
            self.beat_all(now);
        } else if self.state() == State::Starting && beat.report.state.has_caught_up() {
            self.choose_secret(now);
            self.node.set_state(self.serving_state());
            self.mint_under_keys(now);
            self.beat_all(now);
        } else if beat.urgent {
            self.beat_one(now, link);
        }
    }

    fn answer(&mut self, now: Time, from: SocketAddr, message: &Message, request: Request) {
        if !self.node.admit(now, from, message, &mut Contact::default()) {
            return;
        }
        let response = match request {
            Request::Status => Response::Status(Status {
                address: self.node.address,
                report: self.report(),
                epoch_age_secs: self.node.epoch.age_secs(now),
                rotation_waits: None,
            }),
            Request::Drain => {
                self.node.emit(Event::DrainRequested);
                Response::Draining
            }
            Request::Nodes { .. } | Request::Rotate { .. } | Request::ForgetAbsent => {
                Response::NotABalancer
            }
        };
        self.node
            .send(now, from, message.stamp, Body::Response(response));
    }

    fn serving_state(&self) -> State {
        if self.node.is_retired || self.control.standing.is_left_behind {
            State::LacksSecret
        } else if self.listener.stats().sessions >= self.server.max_sessions as u64 {
            State::Full
        } else if self.control.impairment.is_on() {
            State::Impaired
        } else {
            State::Ready
        }
    }

    pub(super) fn beat_all(&mut self, now: Time) {
        self.choose_secret(now);
        self.follow_keys(now);
        if self.state().is_serving() {
            self.node.set_state(self.serving_state());
        }
        self.intake
            .count(now, self.listener.stats().sessions_started);
        if self.listener.issuer().is_nearly_spent() {
            self.reincarnate(now);
        }
        for link in self.links.indexes() {
            self.beat_one(now, link);
        }
        self.node.acquaintances.forget_old(now);
        let told = &self.node.told;
        let roll = (told.roll).filter(|_| told.is_counted || self.control.was_counted);
        let later = Later {
            roll,
            workers: told.workers,
            acquaintances: self.node.acquaintances.all().collect(),
            ..Later::default()
        };
        self.node.store(now, self.links.proven(), later);
        // Workers that start together drift apart, so that their heartbeats do not come in bursts.
        let gap = if self.state() == State::Starting {
            EAGER_BEAT
        } else {
            BEAT
        };
        self.control.next_beat = now + (gap - gap / 1024 * (self.node.rng.next_u32() % 128));
    }

    fn beat_one(&mut self, now: Time, index: u16) {
        let link = self.links.get_mut(index);
        let (address, quiet) = (link.address, link.is_quiet(now));
        link.asked.get_or_insert(now);
        if quiet && self.state() != State::Starting {
            self.show_life(address);
        }
        self.send_beat(now, index);
    }

    /// Unlike `beat_one`, it draws no conclusion from a missing answer.
    pub(super) fn send_beat(&mut self, now: Time, link: u16) {
        let mut beat = Beat {
            // A balancer that forwards may be unknown to another, which must not judge without it.
            balancers: self.links.sample(now, self.node.rng.next_u32()),
            ..self.node.beat(now, self.report())
        };
        beat.extras.note = self.control.note.clone();
        let tail = beat.tail.get_or_insert_default();
        tail.named = Some(self.listener.issuer().owner().worker);
        tail.awaited = self.control.awaited.as_ref().map(|it| it.0.clone());
        tail.formers = self.formers();
        tail.acquaintances =
            acquaintances::page(now, &Vec::from_iter(self.node.acquaintances.all()));
        tail.hears_a_sound_balancer = self.links.current(now).any(|it| it.is_sound);
        tail.is_uncounted = !self.node.told.is_counted;
        tail.is_impaired = self.state().is_serving() && self.control.impairment.is_on();
        let link = self.links.get_mut(link);
        let (address, echo) = (link.address, link.contact.stamp);
        self.node.send(now, address, echo, Body::Beat(beat.into()));
    }

    pub(super) fn check_links(&mut self, now: Time) {
        self.control.next_check = self.links.next_quiet(now).min(now + CHECK);
        for link in self.links.check(now, &self.config.seeds) {
            self.beat_one(now, link);
        }
    }

    pub(super) fn reincarnate(&mut self, now: Time) {
        self.listener
            .issuer_mut()
            .reincarnate(self.node.rng.next_u64());
        self.mint_under_keys(now);
    }

    /// Call after anything that may have changed the node's keys.
    pub(super) fn follow_keys(&mut self, now: Time) {
        if !Arc::ptr_eq(&self.followed, &self.node.keys) {
            self.mint_under_keys(now);
        }
    }

    fn mint_under_keys(&mut self, now: Time) {
        self.followed = self.node.keys.clone();
        self.ticketer.set_keys(&self.node.keys);
        // An old disk's epoch may be one whose IDs no longer route.
        if self.state() == State::Starting {
            return;
        }
        let oldest = self.listener.oldest_generation();
        if self.listener.issuer_mut().follow(&self.node.keys, oldest) {
            let sessions = self
                .listener
                .stats()
                .sessions
                .try_into()
                .unwrap_or(u32::MAX);
            let spread = self.renewal_gap(oldest) * sessions;
            self.listener.renew_ids(now, spread.min(LONGEST_RENEWAL));
        }
    }

    fn renewal_gap(&self, oldest: Option<u32>) -> Duration {
        let keys: Vec<_> = self.listener.issuer().keys_in_use(oldest).collect();
        // Rotations in quick succession reach a worker as one step of several epochs.
        let oldest_epoch = keys.iter().map(|key| key.0).min().unwrap_or(u32::MAX);
        let epochs = self.node.epoch.number().saturating_sub(oldest_epoch) as usize;
        let behind = epochs.max(keys.len().saturating_sub(1));
        let gap = RENEWAL_GAPS_US[behind.clamp(1, RENEWAL_GAPS_US.len()) - 1];
        let new_secret = keys.windows(2).any(|pair| pair[0].1 != pair[1].1);
        Duration::from_micros(if new_secret {
            gap.min(NEW_SECRET_GAP_US)
        } else {
            gap
        })
    }
}
