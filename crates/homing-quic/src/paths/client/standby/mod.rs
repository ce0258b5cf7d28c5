//! When a phone wakes its standby path, copies messages there, leaves for it, and comes back.
//!
//! When the standby takes over, the two paths change roles inside the session. So the same rules
//! watch either one, and only the terms differ: the chosen network is the cheaper.
//! `docs/paths.md` gives the rules, and `journal/leaving-a-poor-path.md` the reasons.

mod download;
mod gaps;
mod probation;
mod train;

use std::time::Duration;

use self::download::Download;
use self::gaps::Gaps;
use self::probation::{FAR_QUICKER, Probation};
use self::train::Train;
use super::leg::Leg;
use super::search::SILENCE;
use super::{Choice, ClientPaths, Meter, is_on};
use crate::Time;
use crate::frame::Ack;
use crate::paths::challenge::{PRECISION, Purpose};
use crate::paths::lateness::{Awaited, Lateness, SHORTEST_WAIT, wait_for};
use crate::paths::{Arrival, Context, PathFrames};

/// Beside a cold standby, the active path is never quiet for longer than this.
const QUICK_KEEP_ALIVE: Duration = Duration::from_millis(1850);
/// A cold standby stays warm for this long after the last sign of trouble.
const WARM_SPELL: Duration = Duration::from_secs(25);
/// A transfer is worth a costlier network only below this many bytes a second, 2 Mbit/s.
const POOR_RATE: u64 = 250_000;
/// A move and the start on the new path cost a transfer about so many round trips.
const ROUND_TRIPS_TO_MOVE: u32 = 4;
/// A measure is acted on for this long. The radio that gave it is still awake.
const FRESH: Duration = Duration::from_secs(1);
/// A standby that has proved no better is measured again after the first of these, and then four
/// times as long each time. The chosen network costs nothing to measure, so it has shorter times.
const REMEASURE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(1024));
const REMEASURE_CHOSEN: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(16));

const LONGEST_RTT: Duration = Duration::from_secs(60);

/// What a session knows of the path that it is not on.
#[derive(Debug)]
pub(super) struct Reserve {
    /// The session is on the application's standby, and holds the chosen path in reserve.
    is_away: bool,
    probation: Probation,
    /// When a cold standby is woken if the active path has not answered, and when it cools again.
    wake_at: Time,
    warm_until: Time,
    /// The least round trip that the chosen path has had.
    best_rtt: Duration,
    /// The round trips of its last two answers.
    rtts: [Option<Duration>; 2],
    gauge: Gauge,
    pub download: Download,
    gaps: Gaps,
    late_messages: Lateness,
}

/// The measuring of its rate.
#[derive(Debug, Default)]
struct Gauge {
    train: Option<Box<Train>>,
    /// When it was last measured, and the bytes a second.
    latest: Option<(Time, u64)>,
    trains: u8,
}

impl Reserve {
    pub fn new() -> Self {
        Self {
            is_away: false,
            probation: Probation::default(),
            wake_at: Time::NEVER,
            warm_until: Time::ZERO,
            best_rtt: LONGEST_RTT,
            rtts: [None; 2],
            gauge: Gauge::default(),
            download: Download::default(),
            gaps: Gaps::default(),
            late_messages: Lateness::NONE,
        }
    }

    pub fn on_arrival(&mut self, arrival: &Arrival, context: &Context<'_>) {
        (self.download).on_arrival(context.now, arrival, context.least_rtt);
        self.gaps.on_arrival(arrival);
    }

    pub fn is_away(&self) -> bool {
        self.is_away
    }

    pub fn is_timed(&self) -> bool {
        self.rtt().is_some()
    }

    /// A first answer may have waited for the radio to wake.
    fn rtt(&self) -> Option<Duration> {
        Some(self.rtts[0]?.min(self.rtts[1]?))
    }
}

/// `choice` with its two paths' roles changed, if `is_away`.
pub(super) fn swapped(mut choice: Choice, is_away: bool) -> Choice {
    if is_away {
        std::mem::swap(&mut choice.chosen, &mut choice.standby);
    }
    choice
}

impl ClientPaths {
    /// What the session makes of the application's `wish`. Any other pair of paths ends an absence.
    pub(super) fn take_wish(&mut self, wish: Choice) -> Choice {
        let before = swapped(self.choice, self.reserve.is_away);
        if (before.chosen, before.standby) != (wish.chosen, wish.standby) {
            self.reserve = Reserve::new();
        }
        swapped(wish, self.reserve.is_away)
    }

    /// The session is leaving the chosen path for the standby, or the other way round. A transfer
    /// had this `rate` on the path that it leaves.
    pub(super) fn change_roles(&mut self, now: Time, rate: Option<u64>) {
        let reserve = &mut self.reserve;
        self.choice = swapped(self.choice, true);
        reserve.is_away ^= true;
        match reserve.is_away {
            true => reserve
                .probation
                .on_left(now, rate.is_some_and(|it| it < POOR_RATE)),
            false => reserve.probation.on_returned(now),
        }
        reserve.warm_until = now + WARM_SPELL;
        reserve.rtts = [None; 2];
        reserve.gauge = Gauge {
            latest: rate.map(|rate| (now, rate)),
            // A policer's burst fools a train, so a costly path's real rate stands for longer.
            trains: if reserve.is_away {
                0
            } else {
                3 * u8::from(rate.is_some())
            },
            train: None,
        };
    }

    /// The meter of the upload if there is one, and otherwise of the download.
    pub(super) fn transfer(&self) -> &Meter {
        match self.meter.is_uploading() {
            true => &self.meter,
            false => &self.reserve.download.meter,
        }
    }

    /// What is likely left of the upload or the download, whichever is more.
    pub fn transfer_bytes(&self, now: Time) -> u64 {
        (self.meter.bytes_left()).max(self.reserve.download.bytes_left(now))
    }

    /// Takes the standby leg, if the session should move there now.
    pub(super) fn take_standby(&mut self, context: &mut Context<'_>) -> Option<Leg> {
        self.choice.standby?;
        self.tend_warmth(context);
        let is_better = self.is_standby_better(context) || self.beats_former_path(context);
        let mut leg = self.standby.take_if(|_| is_better)?;
        leg.since = context.now;
        let is_late = context.now >= self.awaited_since() + wait_for(context.least_rtt);
        if let Some(active) = self.active.as_mut().filter(|_| is_late) {
            active.report_unresponsive(context);
        }
        Some(leg)
    }

    /// A move that gets no answer leaves the session on a path that may go at any time, and the slower
    /// that is, the later its going would be noticed.
    fn beats_former_path(&mut self, context: &Context<'_>) -> bool {
        let is_stuck = |next: &Leg| context.now >= next.since + SILENCE;
        let rtt = self.standby.as_ref().and_then(|leg| leg.id.and(leg.rtt));
        (!context.busy && self.next.as_ref().is_some_and(is_stuck))
            && rtt.is_some_and(|rtt| 2 * rtt + SHORTEST_WAIT / 2 < context.least_rtt)
            && self.refresh_standby(context.now)
    }

    fn is_standby_better(&mut self, context: &Context<'_>) -> bool {
        let may_judge = context.homing && !context.busy && self.next.is_none();
        if !(may_judge && self.is_answered() && self.has_standby_leg()) {
            self.reserve.gauge.train = None;
            return false;
        }
        self.read_train(context.now);
        if self.meter.is_uploading() || self.transfer().rate().is_some() {
            return self.would_speed_transfer(context);
        }
        let answered = self.standby.as_ref().filter(|leg| leg.rtt.is_some());
        let Some(asked) = answered.map(|leg| leg.answered_for) else {
            return false;
        };
        match self.reserve.is_away {
            true => self.reserve.probation.is_passed() && self.refresh_standby(context.now),
            // The standby has been asked a whole wait later, and has answered first.
            false => asked + PRECISION > self.awaited_since() + self.wait(context.least_rtt),
        }
    }

    /// Measures the standby if that could change the answer, and says whether it is the better path.
    fn would_speed_transfer(&mut self, context: &Context<'_>) -> bool {
        let (now, reserve) = (context.now, &self.reserve);
        let is_barred = reserve.is_away && now < reserve.probation.begins;
        let Some(own_rate) = self.transfer().rate() else {
            return false;
        };
        if reserve.gauge.train.is_some() || !self.is_worth_moving(own_rate, u64::MAX) {
            return false;
        }
        if let Some((at, rate)) = reserve.gauge.latest {
            let (first, longest) = match reserve.is_away {
                true => REMEASURE_CHOSEN,
                false => REMEASURE,
            };
            let lasts = first * 4u32.pow(reserve.gauge.trains.clamp(1, 8) as u32 - 1);
            match self.is_worth_moving(own_rate, rate) {
                true if now < at + FRESH => return self.refresh_standby(now),
                false if now < at + lasts.min(longest) || is_barred => return false,
                _ => {}
            }
        }
        if self.refresh_standby(now)
            && let Some(base) = self.reserve.rtt()
        {
            self.reserve.gauge.train = Some(Box::new(Train::new(now, base, own_rate)));
        }
        false
    }

    /// Whether a transfer that runs at `own_rate` should move to a standby of this `rate`.
    fn is_worth_moving(&self, own_rate: u64, rate: u64) -> bool {
        let bytes = self.transfer().bytes_left().saturating_mul(1_000_000);
        let time_at = |rate: u64| Duration::from_micros(bytes / rate.max(1));
        let rtt = self.reserve.rtt().unwrap_or_default();
        let (staying, moving) = (time_at(own_rate), time_at(rate) + ROUND_TRIPS_TO_MOVE * rtt);
        match self.reserve.is_away {
            true if self.reserve.probation.is_passed() => moving < staying || rate >= POOR_RATE,
            _ => own_rate < POOR_RATE && moving * 3 / 2 < staying,
        }
    }

    /// Whether the standby has just answered, and has been timed. If not, it is asked.
    fn refresh_standby(&mut self, now: Time) -> bool {
        let Some(leg) = &mut self.standby else {
            return false;
        };
        let is_fresh = |rtt| now < leg.answered_for + rtt + FRESH;
        let is_ready = leg.rtt.is_some_and(is_fresh) && self.reserve.rtt().is_some();
        if !is_ready && !leg.awaits_response() {
            leg.challenge_by(now);
        }
        is_ready
    }

    fn read_train(&mut self, now: Time) {
        let gauge = &mut self.reserve.gauge;
        if let Some(rate) = gauge.train.as_ref().and_then(|train| train.result(now)) {
            (gauge.train, gauge.latest) = (None, Some((now, rate)));
            gauge.trains = gauge.trains.saturating_add(1);
        }
    }

    /// The standby has answered a challenge after `rtt`.
    pub(super) fn on_standby_answer(&mut self, rtt: Duration, context: &Context<'_>) {
        let (now, reserve) = (context.now, &mut self.reserve);
        reserve.rtts = [reserve.rtts[1], Some(rtt)];
        if let Some(leg) = self.standby.as_mut().filter(|_| reserve.is_away) {
            let next = (reserve.probation).on_answer(
                now,
                leg.answered_for,
                (reserve.best_rtt, context.rtt),
            );
            leg.challenge_by(if context.crowded { Time::NEVER } else { next });
        }
    }

    /// Whether data from the server by the standby path means that the active one is the worse.
    /// If not, the active one is asked first.
    pub(super) fn heeds_calls(&self, context: &Context<'_>) -> bool {
        let rtt = self.standby.as_ref().and_then(|leg| leg.rtt);
        let is_quick = rtt.is_some_and(|rtt| rtt <= context.rtt + FAR_QUICKER);
        // Until the server has followed a move, its lateness is the old path's.
        let has_followed = context.now >= self.switched_at + 2 * context.least_rtt;
        is_quick && has_followed && !self.reserve.is_away && !self.meter.is_uploading()
    }

    /// An acknowledgement has come to port `local`.
    pub fn on_ack(&mut self, local: u32, ack: &Ack<'_>) {
        if let Some(train) = &mut self.reserve.gauge.train
            && self.standby.as_ref().is_some_and(|leg| leg.local == local)
        {
            train.on_ack(ack);
        }
    }

    /// A move sends messages again, so their wait begins again too.
    pub fn follow_messages(&mut self, awaited: Option<Awaited>) {
        let Some(mut awaited) = awaited.filter(|_| self.is_answered()) else {
            return self.reserve.late_messages = Lateness::NONE;
        };
        awaited.since = awaited.since.max(self.switched_at);
        awaited.least_rtt = self.fair_rtt(awaited.least_rtt);
        let rtt = self.standby.as_ref().and_then(|leg| leg.rtt);
        (self.reserve.late_messages).follow(awaited, rtt.unwrap_or(LONGEST_RTT));
    }

    /// The round trip that the active path is held to. One that has grown longer is excused only as far
    /// as the standby is no quicker.
    fn fair_rtt(&self, least_rtt: Duration) -> Duration {
        let reserve = &self.reserve;
        match reserve.is_away {
            true => least_rtt,
            false => least_rtt.min(reserve.best_rtt.max(reserve.rtts[1].unwrap_or_default())),
        }
    }

    fn wait(&self, least_rtt: Duration) -> Duration {
        wait_for(self.fair_rtt(least_rtt))
    }

    /// A copy of late messages, or a packet of a train. Neither moves the server.
    pub(super) fn take_standby_probe(&mut self, context: &Context<'_>) -> Option<PathFrames> {
        let leg = self.standby.as_mut().filter(|leg| leg.id.is_some())?;
        let late = &mut self.reserve.late_messages;
        if late.due <= context.now {
            late.on_copy(context.now, leg.rtt.unwrap_or_default());
            let mut probe = PathFrames::default();
            leg.ask(Purpose::Check, &mut probe, context);
            return Some(probe.with_copies(true));
        }
        self.reserve.gauge.train.as_mut()?.take_probe(leg, context)
    }

    pub(super) fn standby_deadline(&self) -> Time {
        let reserve = &self.reserve;
        match &self.standby {
            None => return reserve.wake_at,
            Some(leg) if leg.id.is_none() => return Time::NEVER,
            Some(_) => {}
        }
        let train = reserve.gauge.train.as_ref();
        let train = train.map_or(Time::NEVER, |train| train.deadline());
        train.min(reserve.late_messages.due)
    }

    fn has_standby_leg(&self) -> bool {
        self.standby.as_ref().is_some_and(|leg| leg.id.is_some())
    }

    /// How long the active path may be quiet. With a cold standby, the server has no other way to the phone.
    /// One that has just lost packets may be losing the acknowledgements too, so it is asked sooner.
    pub fn keep_alive(&self) -> Option<Duration> {
        let gap = QUICK_KEEP_ALIVE / if self.has_gaps() { 2 } else { 1 };
        self.has_cold_standby().then_some(gap)
    }

    /// Whether several of the server's last few packets have gone missing.
    pub fn has_gaps(&self) -> bool {
        self.reserve.gaps.are_several()
    }

    fn has_cold_standby(&self) -> bool {
        let is_idle = |path| !is_on(&self.active, path) && !is_on(&self.next, path);
        self.choice.is_standby_cold
            && !self.reserve.is_away
            && self.choice.standby.is_some_and(is_idle)
    }

    /// Whether the standby path is to have no leg, and so send nothing.
    pub(super) fn is_standby_asleep(&self, now: Time) -> bool {
        self.choice.is_standby_cold && !self.reserve.is_away && now >= self.reserve.warm_until
    }

    /// A single loss is mended sooner, so it wakes no radio.
    pub(super) fn plan_waking(&mut self, context: &Context<'_>) {
        if !self.reserve.is_away
            && self.is_answered()
            && is_on(&self.active, self.choice.chosen)
            && self.confirmed
        {
            self.reserve.best_rtt = self.reserve.best_rtt.min(context.least_rtt);
        }
        self.reserve.wake_at = match self.has_cold_standby() && !context.crowded {
            true => self.awaited_since() + self.wait(context.least_rtt) + SHORTEST_WAIT / 2,
            false => Time::NEVER,
        };
    }

    fn tend_warmth(&mut self, context: &mut Context<'_>) {
        let now = context.now;
        self.plan_waking(context);
        let Some(path) = self.choice.standby.filter(|_| self.has_cold_standby()) else {
            return;
        };
        let is_slow = |rate| self.is_worth_moving(rate, u64::MAX);
        let may_cool = now >= self.reserve.warm_until && self.is_answered() && !self.silent;
        let is_lossy = self.reserve.gaps.are_many() && !context.busy;
        if now >= self.reserve.wake_at || is_lossy || self.transfer().rate().is_some_and(is_slow) {
            self.reserve.warm_until = now + WARM_SPELL;
            let kept = self.kept_ids();
            let leg = self.standby.get_or_insert_with(|| Leg::on_trial(now, path));
            if self.may_move {
                leg.acquire_id(kept, context);
            }
        } else if let Some(leg) = self.standby.take_if(|_| may_cool) {
            leg.abandon(context);
            self.reserve.gauge.train = None;
        }
    }
}
