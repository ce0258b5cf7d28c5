//! A client's paths: the one in use, the one it is moving to, and one held in reserve.

use std::net::SocketAddr;

use super::challenge::Purpose;
use super::leg::Leg;
use super::{Arrival, Cargo, Change, Context, Destination, Probe};
use crate::{Event, PathEvent, Route, Time};

/// How often new small messages are at once also sent on a path that is still being validated.
const COPIES_ON_NEXT_PATH: u8 = 4;
/// Later ones wait this long, to go together.
const LATER_COPY_DELAY: u64 = 100_000;
/// When a standby path is challenged again, if only an earlier challenge has been answered.
const RETRIED_REFRESH: u64 = 600_000;
/// Challenges closer together than two round trips and this belong to one change of address.
const SAME_MOVE: u64 = 200_000;

/// How long a move waits for an ID over a silent old path. A backend may pause for 8 s.
const ID_PATIENCE: u64 = 10_000_000;

#[derive(Debug)]
pub(crate) struct ClientPaths {
    server: SocketAddr,
    /// `None` once it is lost.
    active: Option<Leg>,
    next: Option<Leg>,
    standby: Option<Leg>,
    /// The path that is held in reserve whenever the session is not on it.
    reserve: Option<u32>,
    /// The last path that was validated and used.
    shown: u32,
    standby_refresh: u64,
    /// The handshake is confirmed, and the server allows migration.
    may_move: bool,
    confirmed: bool,
    copies_left: u8,
    waiting_for_id: bool,
    last_heard: Time,
    pub id_waits: u32,
}

impl ClientPaths {
    pub fn new(now: Time, route: Route, standby_refresh: u64) -> Self {
        let mut first = Leg::new(now, route.local);
        (first.id, first.rtt, first.challenged) = (Some(0), Some(0), Some(Time::ZERO));
        first.rest(Time::NEVER);
        Self {
            server: route.remote,
            active: Some(first),
            next: None,
            standby: None,
            reserve: None,
            shown: route.local,
            standby_refresh,
            may_move: false,
            confirmed: false,
            copies_left: 0,
            waiting_for_id: false,
            last_heard: now,
            id_waits: 0,
        }
    }

    pub fn on_confirmed(&mut self, may_move: bool) {
        (self.confirmed, self.may_move) = (true, may_move);
    }

    pub fn migrate(&mut self, local: u32, context: &mut Context<'_>) {
        let now = context.now;
        if is_on(&self.next, local) {
            return;
        }
        let overtaken = self.next.take();
        self.leave(overtaken, now, context);
        if !is_on(&self.active, local) {
            let mut leg = self
                .standby
                .take_if(|leg| leg.local == local)
                .unwrap_or(Leg::new(now, local));
            (leg.since, leg.former_rtt) = (now, context.rtt);
            leg.rest(now);
            self.next = Some(leg);
            (self.copies_left, self.waiting_for_id) = (COPIES_ON_NEXT_PATH, false);
        }
    }

    pub fn set_standby(&mut self, local: u32, context: &mut Context<'_>) {
        if self.reserve.replace(local) == Some(local) {
            return;
        }
        if let Some(old) = self.standby.take() {
            old.abandon(context);
        }
        if !is_on(&self.active, local) && !is_on(&self.next, local) {
            self.standby = Some(Leg::new(context.now, local));
        }
    }

    pub fn path_lost(&mut self, local: u32, context: &mut Context<'_>) {
        self.reserve.take_if(|reserve| *reserve == local);
        for slot in [&mut self.active, &mut self.next, &mut self.standby] {
            if let Some(leg) = slot.take_if(|leg| leg.local == local) {
                leg.abandon(context);
            }
        }
    }

    /// The server is alive, though the packet that shows it has not been read to its end.
    pub fn on_heard(&mut self, now: Time) {
        self.last_heard = now;
    }

    /// The active path is silent. Only a challenge brings IDs back with the first answer, which
    /// may be the last before the next move.
    pub fn on_probe_timeout(&mut self, context: &mut Context<'_>) {
        if let Some(active) = self.active.as_mut().filter(|_| context.wants_ids()) {
            active.challenge_at = active.challenge_at.min(context.now);
        }
    }

    /// Whether new small messages would be copied to the next path.
    pub fn is_copying(&self) -> bool {
        self.next.is_some() && self.copies_left > 0
    }

    /// New small messages have left by the active path.
    pub fn on_small_sent(&mut self, now: Time) {
        let Some(next) = &mut self.next else { return };
        if self.copies_left > 0 {
            self.copies_left -= 1;
            next.rest(now);
        } else {
            next.challenge_at = next.challenge_at.min(now.after(LATER_COPY_DELAY));
        }
    }

    pub(super) fn route(&self) -> Route {
        Route {
            remote: self.server,
            local: self.shown,
        }
    }

    pub(super) fn active(&self) -> Option<Destination> {
        self.destination(self.active.as_ref()?)
    }

    pub(super) fn is_answered(&self) -> bool {
        self.active.as_ref().is_some_and(|leg| leg.rtt.is_some())
    }

    /// A server does not migrate (RFC 9000 §9). Data may still come by a path that has been left.
    pub(super) fn admit(&self, route: Route, _len: usize, _confirmed: bool) -> bool {
        route.remote == self.server
    }

    pub(super) fn permit(&self, route: Route, _cargo: Cargo, _len: usize) -> bool {
        [&self.active, &self.next, &self.standby]
            .into_iter()
            .any(|slot| is_on(slot, route.local))
    }

    pub(super) fn on_arrival(&mut self, arrival: &Arrival, context: &mut Context<'_>) -> Change {
        self.last_heard = context.now;
        if arrival.challenges.is_empty() && arrival.responses.is_empty() {
            return Change::default();
        }
        let now = context.now;
        let homing = context.homing;
        let to_validate = arrival
            .challenges
            .iter()
            .any(|data| Purpose::of(data) == Purpose::NewPath || !homing);
        let mut change = Change::default();
        let roles = [
            (&mut self.active, true),
            (&mut self.next, false),
            (&mut self.standby, false),
        ];
        for (leg, is_active) in roles
            .into_iter()
            .filter_map(|(slot, role)| Some((slot.as_mut()?, role)))
        {
            let (was_answered, last_challenged) = (leg.rtt.is_some(), leg.challenged);
            let asked = arrival
                .responses
                .iter()
                .filter_map(|data| context.key.verify(now, data, leg.local));
            let timed = asked.max().map(|asked| now.micros_since(asked));
            leg.rtt = timed.or(leg.rtt);
            let is_here = leg.local == arrival.route.local;
            if is_here {
                arrival
                    .challenges
                    .iter()
                    .for_each(|data| leg.owed.push(data));
                if to_validate {
                    leg.crossed = last_challenged.is_some_and(|at| now < at.after(context.rtt));
                    leg.challenged = Some(now);
                }
            }
            let local = leg.local;
            if is_active {
                if timed.is_some() {
                    leg.rest(Time::NEVER);
                    change.rtt = timed;
                }
                if timed.is_some() && !was_answered {
                    self.shown = local;
                    context.events.push(Event::Path(PathEvent::Moved {
                        local,
                        took: now - leg.since,
                    }));
                }
                change.challenged = is_here && to_validate && !leg.crossed;
                let settled = |at: Time| at.max(leg.since).after(2 * context.rtt + SAME_MOVE) < now;
                if change.challenged && last_challenged.is_some_and(settled) {
                    context
                        .events
                        .push(Event::Path(PathEvent::Rebound { local }));
                }
            } else if timed.is_some() && self.reserve == Some(local) && (to_validate || !homing) {
                // Without a challenge of its own, the server has not noted the path.
                // A later challenge that gets no answer may have found the backend dead.
                let wait = if leg.was_retried() {
                    RETRIED_REFRESH
                } else {
                    self.standby_refresh
                };
                leg.rest(now.after(wait));
                if !was_answered || last_challenged.is_none() {
                    context
                        .events
                        .push(Event::Path(PathEvent::StandbyReady { local }));
                }
            }
        }
        let moved = self.review(context);
        if moved.switched { moved } else { change }
    }

    /// Gives out IDs, and switches if the next path has answered or is the only one.
    pub(super) fn review(&mut self, context: &mut Context<'_>) -> Change {
        let now = context.now;
        if !self.confirmed {
            return Change::default();
        }
        if self.active.is_none()
            && self
                .next
                .as_ref()
                .is_none_or(|next| next.id.is_none() && context.ids.spare() == 0)
            && let Some(standby) = &self.standby
        {
            self.migrate(standby.local, context);
        }
        self.assign_ids(context);
        let alone = self.active.is_none();
        let Some(mut leg) = self
            .next
            .take_if(|next| next.id.is_some() && (alone || next.rtt.is_some()))
        else {
            let stranded = (alone && self.next.is_some()) || self.id_deadline() <= now;
            return Change {
                stranded,
                ..Change::default()
            };
        };
        if leg.rtt.is_some() {
            self.shown = leg.local;
            let took = now - leg.since;
            context.events.push(Event::Path(PathEvent::Moved {
                local: leg.local,
                took,
            }));
        }
        // A standby path may have died since it answered, so it is challenged as it is taken.
        let just_answered = leg.rtt.is_some() && leg.since < now;
        leg.rest(if just_answered { Time::NEVER } else { now });
        let rtt = leg.rtt;
        let old = self.active.replace(leg);
        // The server must have left the old path before it can validate it as a standby.
        self.leave(old, now.after(rtt.unwrap_or(0)), context);
        Change {
            switched: true,
            rtt,
            ..Change::default()
        }
    }

    pub(super) fn take_active_probe(&mut self, context: &mut Context<'_>) -> Probe {
        let Some(leg) = self.active.as_mut().filter(|leg| leg.is_due(context.now)) else {
            return Probe::default();
        };
        let probe = leg.take_probe(context);
        Probe {
            with_ack: true,
            with_copies: probe.with_copies || probe.challenge.is_some(),
            ..probe
        }
    }

    pub(super) fn take_other_probe(
        &mut self,
        context: &mut Context<'_>,
    ) -> Option<(Destination, Probe)> {
        let now = context.now;
        let is_next = self.next.as_ref().is_some_and(|leg| leg.is_due(now));
        let slot = if is_next { &self.next } else { &self.standby };
        let destination = self.destination(slot.as_ref().filter(|leg| leg.is_due(now))?)?;
        let leg = if is_next {
            &mut self.next
        } else {
            &mut self.standby
        }
        .as_mut()?;
        // The old path may be slow or dying. Another server would take data as a move.
        Some((
            destination,
            Probe {
                with_copies: is_next && context.homing,
                ..leg.take_probe(context)
            },
        ))
    }

    pub(super) fn deadline(&self) -> Time {
        let legs = [&self.active, &self.next, &self.standby]
            .into_iter()
            .flatten();
        legs.map(Leg::deadline).fold(self.id_deadline(), Time::min)
    }

    fn id_deadline(&self) -> Time {
        let waiting = self
            .next
            .as_ref()
            .filter(|next| next.id.is_none() && self.confirmed);
        waiting.map_or(Time::NEVER, |next| {
            next.since.max(self.last_heard).after(ID_PATIENCE)
        })
    }

    fn destination(&self, leg: &Leg) -> Option<Destination> {
        let route = Route {
            remote: self.server,
            local: leg.local,
        };
        Some(Destination {
            route,
            id: leg.id?,
            allowance: usize::MAX,
        })
    }

    fn assign_ids(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        let may_move = self.may_move;
        if let Some(active) = &mut self.active {
            active.acquire_id(context);
        }
        // A proof holds for one ID, so a path whose ID was replaced is validated again.
        for leg in [&mut self.next, &mut self.standby]
            .into_iter()
            .flatten()
            .filter(|_| may_move)
        {
            if leg.acquire_id(context) {
                leg.restart(leg.since, now);
            }
        }
        if self.next.as_ref().is_some_and(|next| next.id.is_none()) {
            self.id_waits += u32::from(!std::mem::replace(&mut self.waiting_for_id, true));
            // With a small pool, the standby path may hold the ID that the move is waiting for.
            if let Some(id) = self.standby.as_mut().and_then(|standby| standby.id.take()) {
                context.ids.leave(id);
            }
        }
    }

    fn leave(&mut self, leg: Option<Leg>, first_challenge: Time, context: &mut Context<'_>) {
        match leg {
            Some(mut leg) if self.reserve == Some(leg.local) => {
                leg.restart(context.now, first_challenge);
                self.standby = Some(leg);
            }
            Some(leg) => leg.abandon(context),
            None => {}
        }
    }
}

fn is_on(slot: &Option<Leg>, local: u32) -> bool {
    slot.as_ref().is_some_and(|leg| leg.local == local)
}
