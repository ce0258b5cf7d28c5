//! A worker's part in its backend's heartbeat, and what it does with what the backend has learnt.

use std::net::SocketAddr;
use std::sync::{Arc, PoisonError};
use std::time::Duration;

use homing_quic::Time;
use homing_route::Owner;
use homing_route::tunnel::{HEADER_LEN, Kind};
use rand_chacha::rand_core::RngCore;

use super::heartbeat::Heartbeat;
use super::{Question, Worker};
use crate::message::{Body, Message, Progress, WorkerNews};
use crate::probe::{Hop, Probe};
use crate::timing::MAYBE_RESET;
use crate::{Event, Fingerprint, Report, Role, State};

/// The most between two looks at what the workers share.
const LOOK: Duration = Duration::from_millis(100);
/// A deaf worker leaves the heartbeat to its siblings for this long, since it would miss the answers.
const DEAF_WAIT: Duration = Duration::from_millis(20);
/// By how many keys a worker's sessions are behind, the time between moving one to new IDs and the
/// next. Every worker starts at once and a whole pool of IDs fills a packet, so a routine rotation
/// must be slow. Only keys that pile up, and would hold up the next rotation, are worth a burst.
const RENEWAL_GAPS_US: [u64; 5] = [200_000, 50_000, 10_000, 2_000, 500];
/// An operator is waiting to remove the old secret.
const NEW_SECRET_GAP_US: u64 = 20_000;
/// Anyone may be holding the reset tokens of the IDs that a returned worker replaces.
const RETURN_GAP: Duration = Duration::from_micros(500);
const LONGEST_RENEWAL: Duration = Duration::from_secs(3600);

pub(super) struct Control {
    pub next_look: Time,
    /// That of the balancers' standings, when its links last followed them.
    version: u64,
    /// When a balancer with a quorum last had word that this worker runs.
    vouched: Time,
    /// When it last took a new incarnation for lack of that.
    renamed: Time,
    /// Something authentic has come to its port.
    is_reachable: bool,
    pub pass_question: Option<Box<dyn Fn(Question) + Send>>,
    takes_bundles: bool,
}

impl Control {
    pub fn new(now: Time) -> Self {
        Self {
            next_look: now,
            version: 0,
            vouched: now,
            renamed: now,
            is_reachable: false,
            pass_question: None,
            takes_bundles: true,
        }
    }
}

impl Worker {
    /// The part of `handle_timeout` that shows the balancers that this worker lives. After a pause
    /// the rest can take long, so call this and `poll_fleet_transmit` first.
    pub fn handle_fleet_timeout(&mut self, now: Time) {
        if now >= self.control.next_look {
            self.intake
                .count(now, self.listener.stats().sessions_started);
            if self.listener.issuer().is_nearly_spent() {
                self.reincarnate(now);
            }
            self.review_packing(now);
            self.sound_in_turn(now);
            // A lone worker's own heartbeats test its links.
            if self.heartbeat().worker_count() > 1
                && let Some(link) = self.links.take_overdue(now)
            {
                self.sound(now, link);
            }
            for stranger in Vec::from_iter(self.links.strangers()) {
                self.heartbeat().hear_of_stranger(now, stranger);
            }
            self.control.next_look = now + LOOK;
            if let Some(guest) = &self.guest {
                self.heartbeat().outworn_epoch = guest.outworn_key(&self.keys).map(|it| it.0);
            }
            self.heartbeat().check(now);
            self.even_out(now);
            self.share(now);
        }
        if now >= self.impairment.next_step {
            self.shed_sessions(now);
        }
    }

    /// What this worker says of itself.
    pub fn report(&self) -> Report {
        let (news, workers) = (
            self.news(Progress::Running),
            self.heartbeat().worker_count(),
        );
        let role = Role::Worker {
            incarnation: news.incarnation,
            backend: self.run as u32,
            workers,
        };
        let report = Report {
            sessions: news.sessions,
            busy: news.busy,
            weight: news.weight,
            oldest_epoch: news.oldest_epoch,
            ..Report::new(&self.keys, role, self.state)
        };
        report.needing(self.secrets_of_ids())
    }

    fn news(&self, progress: Progress) -> WorkerNews {
        let issuer = self.listener.issuer();
        WorkerNews {
            port: self.config.address.port(),
            incarnation: issuer.owner().incarnation,
            progress,
            state: self.state,
            takes_bundles: self.control.takes_bundles,
            is_impaired: self.impairment.is_on(),
            busy: self.intake.is_busy(),
            weight: self.weight(),
            sessions: self.sessions(),
            oldest_epoch: (self.keys_of_ids().next()).map(|(epoch, _)| epoch),
        }
    }

    pub(super) fn sessions(&self) -> u32 {
        if let Some(guest) = &self.guest {
            return guest.sessions();
        }
        self.listener
            .stats()
            .sessions
            .try_into()
            .unwrap_or(u32::MAX)
    }

    /// The secrets of the IDs that its sessions hold, and of those that it would mint.
    pub(super) fn secrets_of_ids(&self) -> impl Iterator<Item = Fingerprint> {
        self.keys_of_ids().map(|(_, secret)| secret)
    }

    /// The same with each key's epoch, the oldest first.
    fn keys_of_ids(&self) -> impl Iterator<Item = (u32, Fingerprint)> {
        let own = (self.listener.issuer()).keys_in_use(self.listener.oldest_generation());
        self.guest.iter().flat_map(|it| it.keys_in_use()).chain(own)
    }

    /// Whether replies through this balancer may share a datagram.
    pub fn may_bundle(&self, to: SocketAddr) -> bool {
        self.links.may_bundle(to)
    }

    /// Says whether balancers may send it several phones' packets in one datagram, as they may at first.
    pub fn set_takes_bundles(&mut self, now: Time, takes: bool) {
        if std::mem::replace(&mut self.control.takes_bundles, takes) != takes {
            self.announce(now);
        }
    }

    /// Tells the balancers of a change, ahead of the next heartbeat.
    pub(super) fn announce(&mut self, now: Time) {
        self.heartbeat().next_beat = Time::ZERO;
        self.share(now);
    }

    /// Takes what the backend has learnt, says how this worker is, and sends the heartbeat if it is due.
    pub(super) fn share(&mut self, now: Time) {
        let shared = self.heartbeat.clone();
        let mut heartbeat = shared.lock().unwrap_or_else(PoisonError::into_inner);
        let before = (self.state, self.listener.issuer().owner());
        if !Arc::ptr_eq(&self.keys, &heartbeat.node.keys) {
            self.keys = heartbeat.node.keys.clone();
            self.mint_under_keys(now);
        }
        if std::mem::replace(&mut self.control.version, heartbeat.version) != heartbeat.version {
            for link in self.links.follow(heartbeat.balancers()) {
                // A balancer that was only late must not get a probe from every worker.
                if !self.queues.has_timed(now, link) || self.queues.is_deaf(now) {
                    self.sound(now, link);
                }
            }
        }
        if heartbeat.is_dead(before.1.incarnation) && self.state != State::Stopped {
            self.begin_anew(now);
        }
        let is_deaf = self.queues.is_deaf(now);
        if !is_deaf {
            self.take_assurance(now, heartbeat.vouched);
            self.outrun_a_verdict(now, &heartbeat);
        }
        if self.state.is_serving() {
            self.set_state(self.serving_state());
        } else if self.state == State::Starting
            && self.control.is_reachable
            && heartbeat.may_mint(now)
        {
            self.set_state(self.serving_state());
            self.mint_under_keys(now);
        }

        self.review_guest(now);
        let progress = if is_deaf {
            Progress::Deaf
        } else {
            Progress::Running
        };
        heartbeat.post(now, self.place, self.news(progress), self.secrets_of_ids());
        heartbeat.post_cuts(self.place, self.links.cut());
        heartbeat.post_refusal(self.place, self.listener.lacks_room());
        if before != (self.state, self.listener.issuer().owner()) {
            heartbeat.next_beat = Time::ZERO;
        }
        heartbeat.node.address = self.config.address;
        let wait = DEAF_WAIT * u32::from(is_deaf && heartbeat.worker_count() > 1);
        if now >= heartbeat.next_beat + wait || heartbeat.next_beat == Time::ZERO {
            heartbeat.beat_all(now, self.state != State::Stopped);
        }
        heartbeat.beat_awaited(now);
        while let Some((to, datagram)) = heartbeat.node.poll_transmit() {
            self.queue(to, datagram);
        }
        while let Some(event) = heartbeat.node.poll_event() {
            self.emit(event);
        }
        let due = (heartbeat.next_beat + wait).min(heartbeat.next_quiet);
        self.control.next_look = self.control.next_look.min(due);
    }

    /// Takes an authentic datagram that carries no phone's packet for this worker.
    pub(super) fn receive_from_node(
        &mut self,
        now: Time,
        from: SocketAddr,
        kind: Kind,
        datagram: &[u8],
    ) {
        (self.queues.unanswered, self.control.is_reachable) = (None, true);
        match kind {
            Kind::Control => self.receive_control(now, from, datagram),
            Kind::Probe => self.receive_probe(now, datagram),
            _ => self.stats.malformed += 1,
        }
        if kind == Kind::Control || self.state == State::Starting {
            self.share(now);
        }
    }

    fn receive_probe(&mut self, now: Time, datagram: &[u8]) {
        let mut passed = datagram.to_vec();
        match Probe::pass_on(&self.keys, self.config.address, None, |_| None, &mut passed) {
            Some(Hop::To(to)) => self.queue(to, passed),
            Some(Hop::Home) => {
                if let Some(Probe { stamp, path, .. }) = Probe::parse(&datagram[HEADER_LEN..])
                    && stamp.run == self.run
                    && path[0] == self.config.address
                    && let Some(link) = self.links.find(path[1])
                {
                    self.links.note_answer(path[1]);
                    // A guest sheds its own load.
                    if self.guest.is_some() {
                        return;
                    }
                    self.time_answer(
                        now,
                        link,
                        Time::from_micros(stamp.micros),
                        Probe::shed(datagram),
                    );
                }
            }
            None => self.stats.malformed += 1,
        }
    }

    fn receive_control(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        let mut heartbeat = self.heartbeat();
        heartbeat.node.address = self.config.address;
        let message = heartbeat.node.open(now, datagram);
        if let Some(
            message @ Message {
                from: Some(sender), ..
            },
        ) = &message
        {
            let is_answer = heartbeat.hear(now, *sender, message);
            drop(heartbeat);
            if is_answer {
                self.links.note_answer(*sender);
            }
            return;
        }
        drop(heartbeat);
        match &message {
            Some(
                message @ Message {
                    body: Body::Request(request),
                    ..
                },
            ) => self.answer(now, from, message, request.clone()),
            _ => self.stats.malformed += 1,
        }
    }

    fn serving_state(&self) -> State {
        if self.listener.is_at_limit() {
            State::Full
        } else if self.impairment.is_on() {
            State::Impaired
        } else {
            State::Ready
        }
    }

    /// Whether `owner` is a life of this worker. An ID holds only a part of an address in a wide IPv6
    /// network, so there it waits until the balancers have heard any namesake.
    pub(super) fn has_been(&self, owner: Owner) -> bool {
        let range = &self.config.range;
        let is_wide = range.network().is_ipv6() && range.prefix_len() < 96;
        owner.worker == self.listener.issuer().owner().worker
            && !(is_wide && self.state == State::Starting)
    }

    /// After a long silence a quorum may have reset some of its phones, and anyone who replayed an ID
    /// then has its token. The sessions that are left go on under new IDs.
    fn take_assurance(&mut self, now: Time, vouched: Time) {
        let silence = vouched - self.control.vouched;
        self.control.vouched = self.control.vouched.max(vouched);
        if silence >= MAYBE_RESET && (self.state.is_serving() || self.state == State::Draining) {
            self.reincarnate(now);
            self.listener.renew_ids(now, RETURN_GAP * self.sessions());
            self.emit(Event::Returned);
        }
    }

    /// A verdict of silence outlasts its cut by a heartbeat. So that it never covers a session that begins
    /// then, no new ID has an incarnation that has gone without a quorum's word for long enough.
    /// Heartbeats go on naming the one that the balancers know, so that a proof of its death still comes.
    fn outrun_a_verdict(&mut self, now: Time, heartbeat: &Heartbeat) {
        let age = now - self.control.vouched.max(self.control.renamed);
        if age >= MAYBE_RESET && self.state.is_serving() && heartbeat.may_be_judged(now) {
            self.control.renamed = now;
            self.listener.issuer_mut().go_on_as(self.rng.next_u32());
        }
    }

    /// A proof of death is for good, so the balancers reset this incarnation's IDs whatever it does.
    fn begin_anew(&mut self, now: Time) {
        self.listener.abandon_all(now);
        self.listener.issuer_mut().forget_all();
        self.reincarnate(now);
        self.emit(Event::Condemned);
    }

    fn reincarnate(&mut self, now: Time) {
        self.listener.issuer_mut().reincarnate(self.rng.next_u64());
        self.mint_under_keys(now);
    }

    fn mint_under_keys(&mut self, now: Time) {
        self.ticketer.set_keys(&self.keys);
        // An old disk's epoch may be one whose IDs no longer route.
        if self.state == State::Starting {
            return;
        }
        let oldest = self.listener.oldest_generation();
        if self.listener.issuer_mut().follow(&self.keys, oldest) {
            self.control.renamed = Time::ZERO;
            let spread = self.renewal_gap(oldest) * self.sessions();
            self.listener.renew_ids(now, spread.min(LONGEST_RENEWAL));
        }
    }

    fn renewal_gap(&self, oldest: Option<u32>) -> Duration {
        let keys: Vec<_> = self.listener.issuer().keys_in_use(oldest).collect();
        // Rotations in quick succession reach a worker as one step of several epochs.
        let oldest_epoch = keys.iter().map(|key| key.0).min().unwrap_or(u32::MAX);
        let epochs = self.keys.epoch().saturating_sub(oldest_epoch) as usize;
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
