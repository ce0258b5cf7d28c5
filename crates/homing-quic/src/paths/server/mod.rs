//! A server's paths: validate, then switch.

mod first_address;
mod nudges;

use std::cmp::Reverse;
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use self::first_address::Stage;
use self::nudges::Nudges;
use super::candidate::{CHALLENGE_INTERVAL, Candidate};
use super::challenge::Purpose;
use super::gate::Budget;
use super::lateness::Awaited;
use super::repeats::{UNTIMED_RTT, last_chance};
use super::reply_ids::ReplyIds;
use super::way_back::WayBack;
use super::width::FullLosses;
use super::{Arrival, Cargo, Change, Context, Outlet, PathFrames, ProbeData};
use crate::ids::PeerIds;
use crate::wire::header::MIN_DATAGRAM;
use crate::{Event, PathEvent, Route, Time};

/// Candidates that are kept for timed repeats and for answers that come by another path.
const KEPT_CANDIDATES: usize = 8;
/// While the fleet is full, a way that has delivered this lately needs no replacement.
const STILL_WORKS: Duration = Duration::from_secs(2);
/// A client that still tries ports this long after it began has not heard that the fleet is full, so
/// its answers are being lost. Later than this, it has begun another search.
const STILL_SEARCHING: Range<Duration> = Duration::from_millis(900)..Duration::from_secs(3);
/// Between one round of sending and the next there may be more, so that none misses its challenge.
const MAX_CANDIDATES: usize = 128;
/// Tries at the full-size validation that follows a small one (RFC 9000 §8.2.1).
const SIZE_CHECKS: u8 = 3;
/// A stock client pads each response, and one that is in flight as its path dies can fill its window. So addresses
/// that have answered nothing, as replays' do not, draw a check of its path only this often.
const STOCK_CHECK_GAP: Duration = Duration::from_secs(10);
/// For this long, the answer to a test of a path's width may have been on its way.
const ANSWER_IN_FLIGHT: Duration = Duration::from_secs(1);

/// A client's padded challenge, and the ID that it came under.
#[derive(Clone, Copy, Debug, Default)]
struct WidthTest {
    data: u64,
    id: u64,
    /// A hash of its source.
    from: u64,
    matters_until: Time,
}

#[derive(Debug)]
pub(crate) struct ServerPaths {
    route: Route,
    stage: Stage,
    /// Until the handshake has validated the first address.
    budget: Option<Budget>,
    /// One more than the highest-numbered non-probing packet from the active address.
    claimed_below: u64,
    way: WayBack,
    reply_ids: ReplyIds,
    owed: ProbeData,
    /// One of those challenges tests the path's width.
    tests_width: bool,
    last_test: WidthTest,
    full_losses: FullLosses,
    /// When the active path is next challenged, when it last was, and when it last answered.
    check_at: Time,
    last_check: Option<Time>,
    last_answer: Option<Time>,
    size_checks_left: u8,
    /// New addresses that have claimed the session, since this was last taken.
    pub claims: u32,
    /// When a fresh packet last came by any way but a port that the client is only trying.
    last_heard: Time,
    /// When the client began its last search that went unanswered because the fleet was full.
    search_began: Time,
    /// The least round trip that any port of the active network has had, in milliseconds.
    best_rtt_ms: u16,
    candidates: Vec<Candidate>,
    /// Only a stock client needs them.
    pub nudges: Option<Box<Nudges>>,
}

impl ServerPaths {
    pub fn new(route: Route) -> Self {
        Self {
            route,
            stage: Stage::Handshake,
            budget: Some(Budget::default()),
            claimed_below: 0,
            way: WayBack::new(route),
            reply_ids: ReplyIds::new(),
            owed: ProbeData::default(),
            tests_width: false,
            last_test: WidthTest::default(),
            full_losses: FullLosses::default(),
            check_at: Time::NEVER,
            last_check: None,
            last_answer: None,
            size_checks_left: 0,
            claims: 0,
            last_heard: Time::ZERO,
            search_began: Time::ZERO,
            best_rtt_ms: u16::MAX,
            candidates: Vec::new(),
            nudges: None,
        }
    }

    pub fn allocated(&self) -> usize {
        self.candidates.capacity() * size_of::<Candidate>()
    }

    /// Bulk data is leaving, so the path's size now matters.
    pub(super) fn on_bulk(&mut self, now: Time) {
        self.nudges.iter_mut().for_each(|it| it.on_bulk());
        if self.size_checks_left == SIZE_CHECKS {
            self.check_at = now;
        }
    }

    pub(super) fn on_full_packet(&mut self, now: Time, arrived: bool) {
        self.full_losses.note(now, arrived);
    }

    pub(super) fn is_losing_full_packets(&self) -> bool {
        self.full_losses.any()
    }

    pub(super) fn route(&self) -> Route {
        self.route
    }

    /// A carrier gives a phone one IPv4 address or IPv6 /64 for all its ports.
    pub(super) fn network(&self) -> u64 {
        match self.route.remote.ip().to_canonical() {
            IpAddr::V4(ip) => ip.to_bits().into(),
            IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64,
        }
    }

    pub(super) fn active(&self) -> Option<Outlet> {
        let (route, budget) = match self.stage {
            Stage::Settled => (self.route, None),
            Stage::Unheard => return None,
            Stage::Handshake => match self.detour().map(|index| &self.candidates[index]) {
                Some(detour) => (detour.route, Some(detour.budget)),
                None => (self.route, self.budget),
            },
        };
        Some(Outlet {
            route,
            id: self.reply_ids.active().1,
            allowance: budget.map_or(usize::MAX, Budget::left),
        })
    }

    /// Any address may be heard. Only the first one earns its budget before its packet is opened.
    pub(super) fn admit(&mut self, route: Route, len: usize) -> bool {
        if self.stage != Stage::Settled && self.is_first_address(route) {
            match (self.stage, &mut self.budget) {
                (Stage::Unheard, _) => (self.stage, self.budget) = (Stage::Settled, None),
                (_, Some(budget)) => budget.earn(len),
                (_, None) => {}
            }
        }
        true
    }

    pub(super) fn permit(&mut self, now: Time, route: Route, cargo: Cargo, len: usize) -> bool {
        if route.remote == self.route.remote {
            return self.budget.as_mut().is_none_or(|budget| budget.spend(len));
        }
        let candidate = self
            .candidates
            .iter_mut()
            .find(|other| other.route.remote == route.remote);
        candidate.is_some_and(|candidate| match cargo {
            Cargo::Data if !candidate.gets_flight => candidate.live_proof(now).is_some(),
            _ => candidate.budget.spend(len),
        })
    }

    /// The other addresses whose proofs still hold, with their round trips.
    pub fn proven(&self, now: Time) -> impl Iterator<Item = (Route, Duration)> {
        let proofs =
            (self.candidates.iter()).filter_map(move |it| Some((it.route, it.live_proof(now)?)));
        proofs.map(|(route, proof)| (route, proof.answered - proof.asked))
    }

    /// The next packet of a copy that a standby path is due. A round trip that has grown is excused only
    /// as far as the standby's is no shorter.
    pub fn take_copy(
        &mut self,
        now: Time,
        ids: &mut PeerIds,
        awaited: Option<Awaited>,
        late_bytes_for_id: impl Fn(u64) -> u64,
    ) -> Option<(Outlet, PathFrames)> {
        if let Some(awaited) = awaited {
            self.best_rtt_ms = awaited.least_rtt.as_millis().min(self.best_rtt_ms.into()) as u16;
        }
        let best_rtt = Duration::from_millis(self.best_rtt_ms.into());
        for candidate in &mut self.candidates {
            let is_other_network =
                candidate.is_kept || candidate.route.remote.ip() != self.route.remote.ip();
            let is_standby =
                (is_other_network && candidate.only_probes) || candidate.copier.is_owed;
            let proof = candidate.live_proof(now).filter(|_| is_standby);
            let late = awaited.and(proof).map_or(0, |it| late_bytes_for_id(it.id));
            let Some((proof, mut awaited)) = proof.zip(awaited).filter(|_| late > 0) else {
                candidate.copier.stop();
                continue;
            };
            let rtt = proof.answered - proof.asked;
            awaited.least_rtt = awaited.least_rtt.min(best_rtt.max(rtt));
            candidate.copier.lateness.follow(awaited, rtt);
            let Some(copy) = candidate.copier.take_packet(now, rtt, late) else {
                continue;
            };
            let outlet = Outlet {
                route: candidate.route,
                id: self.reply_ids.choose(proof.id, ids),
                allowance: usize::MAX,
            };
            return Some((outlet, copy));
        }
        None
    }

    pub(super) fn on_arrival(&mut self, arrival: &Arrival, context: &mut Context<'_>) -> Change {
        let now = context.now;
        let from_active = arrival.route.remote == self.route.remote;
        let is_highest = arrival.non_probing && arrival.number >= self.claimed_below;
        let is_check = |data| Purpose::of(data) == Purpose::Check;
        if from_active || !(context.homing && arrival.challenges.iter().any(is_check)) {
            self.last_heard = if arrival.fresh { now } else { self.last_heard };
        } else if context.crowded && now < self.last_heard + STILL_WORKS {
            if now - self.search_began >= STILL_SEARCHING.end {
                self.search_began = now;
            }
            if now - self.search_began < STILL_SEARCHING.start {
                // The client is trying further ports because of a queue, which they all share.
                return Change::default();
            }
        }
        let test = arrival
            .challenges
            .iter()
            .find(|it| arrival.tests_width(*it) && !is_check(*it));
        if let Some(data) = test.filter(|_| arrival.fresh) {
            self.last_test = WidthTest {
                data,
                id: arrival.id,
                from: context.key.hash(arrival.route.remote),
                matters_until: now + ANSWER_IN_FLIGHT,
            };
        }
        let (mut from, mut persists) = (None, false);
        if from_active {
            let id = self.reply_ids.active().0;
            self.way.follow(now, &mut self.route, arrival, id);
            if is_highest {
                self.claimed_below = arrival.number + 1;
                self.reply_ids.activate(arrival.id, context.ids);
                self.candidates
                    .iter_mut()
                    .for_each(|candidate| candidate.on_original(arrival.number));
            }
            // A duplicate's too, as its first copy may have come from a forged address.
            if arrival.fresh || !self.candidates.is_empty() {
                for data in arrival.challenges.iter() {
                    self.owed.push(data);
                    self.tests_width |= arrival.tests_width(data);
                }
            }
            if arrival.responses.is_empty() {
                return Change::default();
            }
        } else if is_highest
            || !arrival.fresh
            || (arrival.is_id_held && arrival.id != self.reply_ids.active().0)
            || !arrival.non_probing
            || !arrival.challenges.is_empty()
            || !arrival.responses.is_empty()
        {
            // What is left out is data that was overtaken on a path that has been left for good.
            let index = self.candidate_for(now, arrival.route, arrival.id);
            let candidate = &mut self.candidates[index];
            // A NAT that rebinds loses the answer to a test, and a second test would make the move
            // late (P8). So the new address gets that answer too, though it has not paid for padding.
            let test = self.last_test;
            if context.homing
                && arrival.fresh
                && !candidate.original
                && arrival.id == test.id
                && now < test.matters_until
                && arrival.len < MIN_DATAGRAM
                && context.key.hash(arrival.route.remote) != test.from
            {
                candidate.owed.push(test.data);
                self.last_test.matters_until = now + ANSWER_IN_FLIGHT;
            }
            self.claims += u32::from(is_highest && candidate.claim.is_none());
            let was_replay = candidate.mere_replay;
            candidate.on_arrival(now, arrival, is_highest, context.homing);
            persists = was_replay;
            from = Some(index);
        }

        let answers_check = self.take_answers(arrival, context);
        if let Some(index) = self.winner(now) {
            return self.switch(index, context);
        }
        let contends = from.is_some_and(|index| {
            let candidate = &mut self.candidates[index];
            (candidate.consider_challenge(now, arrival, context.crowded) || persists)
                && !candidate.mere_replay
                && !candidate.only_checks
        });
        // A copy of the answer to one check must not draw the next, or a racer could keep it going.
        let is_proven = from.is_some_and(|index| self.candidates[index].proof.is_some());
        let gap = match context.homing || is_proven {
            true => CHALLENGE_INTERVAL,
            false => STOCK_CHECK_GAP,
        };
        let checked_lately = self.last_check.is_some_and(|last| now < last + gap);
        if contends && !context.crowded && arrival.non_probing && !answers_check && !checked_lately
        {
            self.check_at = now;
        }
        Change::default()
    }

    pub(super) fn review(&mut self, context: &mut Context<'_>) -> Change {
        self.reply_ids.review(context.ids);
        self.candidates
            .retain(|candidate| context.now < candidate.expiry());
        self.candidates.shrink_to_fit();
        Change::default()
    }

    pub(super) fn take_active_probe(&mut self, context: &mut Context<'_>) -> PathFrames {
        let now = context.now;
        let mut probe = PathFrames {
            responses: std::mem::take(&mut self.owed),
            ..PathFrames::default()
        };
        if !context.homing && self.stage == Stage::Settled && context.in_flight {
            let (nudges, answered) = (self.nudges.get_or_insert_default(), self.last_answer);
            if nudges.take_challenge(now, context.rtt, answered.unwrap_or(Time::ZERO)) {
                self.check_at = now;
            }
        }
        if self.check_at <= now {
            probe.challenge = Some(context.challenge(Purpose::Check, self.route.remote));
            self.last_check = Some(now);
            self.size_checks_left = self.size_checks_left.saturating_sub(1);
            self.check_at = match self.size_checks_left {
                0 => Time::NEVER,
                _ => now + 3 * context.rtt + CHALLENGE_INTERVAL,
            };
        }
        let tests_width = std::mem::take(&mut self.tests_width);
        probe.padded = (tests_width || !context.homing) && !probe.is_empty();
        probe
    }

    pub(super) fn take_other_probe(
        &mut self,
        context: &mut Context<'_>,
    ) -> Option<(Outlet, PathFrames)> {
        let now = context.now;
        // Only a small packet can tell the client of a path that has become too narrow.
        if self.full_losses.are_many() && context.homing && !context.crowded {
            self.full_losses = FullLosses::default();
            let sign = PathFrames {
                with_ping: true,
                ..PathFrames::default()
            };
            return Some((self.active()?, sign));
        }
        let Some(index) = self
            .candidates
            .iter()
            .position(|candidate| candidate.is_due(now))
        else {
            if self.candidates.len() > KEPT_CANDIDATES {
                self.candidates
                    .sort_unstable_by_key(|candidate| Reverse(candidate.worth()));
                self.candidates.truncate(KEPT_CANDIDATES);
                self.candidates.shrink_to(2 * KEPT_CANDIDATES);
            }
            return None;
        };
        let candidate = &mut self.candidates[index];
        let drawn = candidate.take_challenge(context);
        // After a rebinding the ID is the same, and so is the network.
        let is_rebinding = candidate.id == self.reply_ids.active().0;
        let rtt = if is_rebinding {
            context.rtt
        } else {
            UNTIMED_RTT
        };
        let last_chance =
            last_chance(rtt, context.crowded).filter(|_| context.homing && drawn.is_some());
        let (responses, with_ids) = candidate.take_responses(context.homing);
        let answers_check = context.homing
            && responses
                .iter()
                .any(|data| Purpose::of(data) == Purpose::Check);
        let pads = match context.homing {
            true => candidate.tests_width,
            false => candidate.original,
        };
        let probe = PathFrames {
            challenge: drawn.map(|_| context.challenge(Purpose::Move, candidate.route.remote)),
            // Our own challenge needs no padding, so a forged address gets a few dozen bytes.
            padded: pads && !responses.is_empty(),
            repeated: drawn != Some(false) && candidate.take_hurry(now, last_chance),
            // A client whose window is full may be unable to respond until it is acknowledged.
            // One that changes its port needs to know what to send again.
            with_ack: candidate.claim.is_some() || candidate.only_checks || answers_check,
            with_copies: false,
            with_ids,
            with_ping: false,
            late_bytes: 0..0,
            responses,
        };
        let id = self.reply_ids.choose(candidate.id, context.ids);
        Some((
            Outlet {
                route: candidate.route,
                id,
                allowance: candidate.budget.left(),
            },
            probe,
        ))
    }

    pub(super) fn deadline(&self) -> Time {
        let check_at = match self.stage {
            Stage::Unheard => Time::NEVER,
            _ => self.check_at,
        };
        (self.candidates.iter().map(Candidate::deadline)).fold(check_at, Time::min)
    }

    fn candidate_for(&mut self, now: Time, route: Route, id: u64) -> usize {
        let known = self
            .candidates
            .iter()
            .position(|c| c.route.remote == route.remote);
        known.unwrap_or_else(|| {
            if self.candidates.len() == MAX_CANDIDATES
                && let Some(least) = (0..MAX_CANDIDATES).min_by_key(|&i| self.candidates[i].worth())
            {
                self.candidates.swap_remove(least);
            }
            if self.candidates.is_empty() {
                self.candidates.reserve_exact(1);
            }
            self.candidates.push(Candidate::new(now, route, id));
            self.candidates.len() - 1
        })
    }

    /// An answer validates the address that was asked, whichever it comes from (RFC 9000 §8.2.3).
    /// Returns whether one was to a check of the active path.
    fn take_answers(&mut self, arrival: &Arrival, context: &Context<'_>) -> bool {
        let now = context.now;
        let mut answers_check = false;
        for data in arrival.responses.iter() {
            if Purpose::of(data) == Purpose::Check {
                answers_check = true;
                if arrival.fresh && context.key.verify(now, data, self.route.remote).is_some() {
                    self.last_answer = Some(now);
                    if std::mem::take(&mut self.size_checks_left) > 0 {
                        self.check_at = Time::NEVER;
                    }
                }
                continue;
            }
            for candidate in &mut self.candidates {
                if let Some(asked) = context.key.verify(now, data, candidate.route.remote) {
                    candidate.on_answer(now, asked, arrival);
                }
            }
        }
        answers_check
    }

    /// The validated address with the best claim, if it beats the active one. Addresses that have
    /// not answered do not compete: raced copies are always ahead of their originals.
    fn winner(&self, now: Time) -> Option<usize> {
        let claims = self
            .candidates
            .iter()
            .enumerate()
            .filter_map(|(index, candidate)| {
                let (claim, proof) = candidate.standing(now)?;
                // Both addresses send the same packets, and only this one answers: the other is forged.
                let contested = !claim.fresh
                    && claim.id == self.reply_ids.active().0
                    && proof.answered == now
                    && self
                        .last_check
                        .is_some_and(|at| at + CHALLENGE_INTERVAL >= proof.asked)
                    && self
                        .last_answer
                        .is_none_or(|at| at + CHALLENGE_INTERVAL < proof.asked);
                (claim.number >= self.claimed_below || contested).then_some((claim.number, index))
            });
        claims.max().map(|(_, index)| index)
    }

    fn switch(&mut self, index: usize, context: &mut Context<'_>) -> Change {
        let now = context.now;
        let candidate = self.candidates.swap_remove(index);
        self.candidates.shrink_to_fit();
        let (claim, proof) = candidate.standing(now).expect("a winner has standing");
        if candidate.is_kept && self.route.remote.ip() != candidate.route.remote.ip() {
            self.best_rtt_ms = u16::MAX;
        }
        (self.route, self.stage, self.budget) = (candidate.route, Stage::Settled, None);
        (self.claimed_below, self.way) = (claim.number + 1, candidate.way);
        self.reply_ids.choose(claim.id, context.ids);
        self.reply_ids.activate(claim.id, context.ids);
        (self.owed, self.tests_width) = (candidate.owed, candidate.tests_width);
        self.last_answer = Some(now);
        self.check_at = Time::NEVER;
        self.size_checks_left = if context.homing { 0 } else { SIZE_CHECKS };
        let took = now - candidate.first_heard;
        context.events.push(Event::Path(PathEvent::Moved {
            local: self.route.local,
            took,
        }));
        let rtt = proof.answered - proof.asked;
        Change {
            switched: true,
            rtt: Some(rtt),
            rate: candidate.copier.rate_shown(now, rtt),
            ..Change::default()
        }
    }
}
