//! P2, P3 and P4: how one session fares, and whether its end was excused, explicit and in time.

use std::fmt;
use std::net::SocketAddrV4;
use std::ops::Range;
use std::time::Duration;

use super::evidence::{Evidence, Journey, LateClose, Question, millis};
use super::faults::FaultLog;
use super::flow::Flow;
use super::gaps::{ALLOWANCE, Gap, Reach};
use super::ids::SessionIds;
use super::trail::Trail;
use super::updates::Backlog;
use super::{Ending, Fault, Loss, Millis, Node, Promise, Results, SILENT_PATHS_SURVIVED};

/// P2: beyond one round trip, for a dead process.
const CLOSE_AFTER_DEATH: Duration = Duration::from_secs(1);
/// P2: for a machine lost in silence.
const CLOSE_AFTER_SILENCE: Duration = Duration::from_secs(15);
/// A node that is silent for no longer holds up no verdict on a lost machine.
const BRIEF: Duration = Duration::from_secs(1);
/// P3: a session outlives this long without coverage.
const OUTAGE_SURVIVED: Duration = Duration::from_secs(120);
/// P3: a backend asks no session to make way until it has been over its share for this long.
const EXCESS_BORNE: Duration = Duration::from_secs(60);
/// P4: a healthy fleet that ignores this many packets is not routing them. Packets count only if
/// they are this far apart, since the copies of a packet that has been answered need no answer.
const IGNORED: (u32, Duration) = (2, Duration::from_millis(500));

/// A worker replies through a balancer again within this long of its return: one heartbeat.
const REPLIES_RETURN: Duration = Duration::from_millis(500);
/// It stops within this long of a balancer's failure: one heartbeat, and the wait for its answer.
const REPLIES_LEAVE: Duration = Duration::from_millis(400);

pub(super) struct Session {
    /// The phone's number in the scenario.
    pub phone: u32,
    pub serial: u32,
    /// Known once the handshake is done.
    pub owner: Option<u32>,
    /// When it sent its first packet or, once there has been one, when the first sign came that its owner held it.
    pub opened: Duration,
    is_held: bool,
    pub ids: SessionIds,
    /// What the phone has heard and not yet been seen to answer, and where it heard it. `None`
    /// stands for a handshake packet, which any later handshake packet answers.
    pub challenges: Vec<(Option<u64>, SocketAddrV4)>,
    /// The fleet has had proof of one of its addresses.
    pub validated: bool,
    pub next_update: u64,
    pub backlog: Backlog,
    pub trail: Trail,
    pub flow: Option<Box<Flow>>,
    /// One more than the highest number of the owner's packets that left the fleet.
    pub next_packet: u64,
    /// The highest number of the phone's packets that reached the fleet.
    pub newest_arrived: Option<u32>,
    /// The balancer that its last packet was given to.
    pub balancer: Option<u32>,
    /// How long its last packets took, up and down.
    pub transit: (Duration, Duration),
    pub last_heard: Duration,
    /// What `last_heard` was when the phone last dialled another session.
    pub alarmed_after: Option<Duration>,
    /// Deliberate moves in a row whose paths have not answered.
    pub silent_moves: u32,
    shallow_pool: bool,
    pub last_loss: Option<(Duration, Loss)>,
    /// When one of its packets last met a failed balancer, or none.
    pub last_failed_balancer: Option<Duration>,
    /// Since its first packet of any kind to a dead owner, and since the first that asks a failed
    /// owner for an answer. The first is only measured, and P2 limits the second.
    orphaned: [Option<Box<Orphaned>>; 2],
    last_answer: Option<Duration>,
    reach: Reach,
    /// How many packets a healthy fleet has not answered, and when the last of them came.
    ignored: Option<(u32, Duration)>,
}

/// A wait for a close.
struct Orphaned {
    since: Duration,
    longest_rtt: Duration,
    first_loss: Option<Duration>,
    /// Each balancer that the router gave its packets to, if any, and when it first did.
    takers: Vec<(Duration, Option<u32>)>,
    /// The addresses that its packets came from.
    sources: Vec<SocketAddrV4>,
    /// Its only questions so far rode on a path response, as copies of what it had asked before.
    only_copies: bool,
}

/// What a phone's packet calls for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Asks {
    Nothing,
    /// It is a path response, with copies of earlier questions.
    Again,
    Answer,
}

impl Orphaned {
    /// Whether a balancer that took one of its packets by `deadline` failed, or none took one.
    fn met_failed_balancer(&self, faults: &FaultLog, deadline: Duration) -> bool {
        let mut takers = self.takers.iter().filter(|(at, _)| *at <= deadline);
        takers.any(|(_, taker)| taker.is_none_or(|it| failed(it, faults, self.since, deadline)))
    }
}

/// Whether a fault kept packets through this balancer, or their replies, from passing.
pub(super) fn failed(balancer: u32, faults: &FaultLog, from: Duration, until: Duration) -> bool {
    // Replies avoid a balancer that has only just come back, and may go through any other.
    let lately = from.saturating_sub(REPLIES_RETURN);
    let was_hit = |since| faults.hit(Node::Balancer(balancer), since, until);
    was_hit(from) || was_hit(lately) && faults.hit_a_balancer(from, until)
}

/// Whether this balancer forwarded without answering heartbeats, so that replies went through the
/// others, and one of those was losing or delaying them, or had failed too lately for a worker to know.
fn replies_met_a_fault(balancer: u32, faults: &FaultLog, from: Duration, until: Duration) -> bool {
    let lately = from.min(until.saturating_sub(REPLIES_LEAVE));
    faults.hit(Node::Balancer(balancer), from, until)
        && (faults.degraded_a_balancer(from, until)
            || faults.another_balancer_failed(balancer, lately, until))
}

impl Session {
    pub fn new(at: Duration, phone: u32, serial: u32, shallow_pool: bool) -> Self {
        Self {
            phone,
            serial,
            owner: None,
            opened: at,
            is_held: false,
            ids: SessionIds::default(),
            challenges: Vec::new(),
            validated: false,
            next_update: 0,
            backlog: Backlog::default(),
            trail: Trail::default(),
            flow: None,
            next_packet: 0,
            newest_arrived: None,
            balancer: None,
            transit: (Duration::ZERO, Duration::ZERO),
            last_heard: at,
            alarmed_after: None,
            silent_moves: 0,
            shallow_pool,
            last_loss: None,
            last_failed_balancer: None,
            orphaned: [None, None],
            last_answer: None,
            reach: Reach::new(at),
            ignored: None,
        }
    }

    /// The phone sent a packet.
    pub fn sent(&mut self, at: Duration, asks: Asks, faults: &FaultLog) {
        let Some(owner) = self.owner else { return };
        for span in faults.during(Node::Backend(owner), self.opened, at) {
            // An answer since a death has ended came from the next process, which is its owner.
            let dead = span.fault == Fault::Dead && self.last_answer <= Some(span.until);
            let silent = matches!(span.fault, Fault::Paused | Fault::Cut) && span.until > at;
            // An owner that was still alive shows it only to a packet that asks.
            let surely_dead = dead && at >= span.from + faults.slack;
            let begins = [surely_dead, asks != Asks::Nothing && (dead || silent)];
            for (wait, _) in self.orphaned.iter_mut().zip(begins).filter(|it| it.1) {
                let wait = wait.get_or_insert_with(|| {
                    Box::new(Orphaned {
                        since: at,
                        longest_rtt: Duration::ZERO,
                        first_loss: None,
                        takers: Vec::new(),
                        sources: Vec::new(),
                        only_copies: true,
                    })
                });
                wait.only_copies &= asks == Asks::Again;
            }
        }
    }

    /// A packet that left the fleet at `sent` reached the phone. If it crossed the copies and answers
    /// them, the phone awaits nothing. If it does not, the phone asks again and a new wait begins.
    pub fn heard(&mut self, at: Duration, sent: Duration) {
        self.last_heard = at;
        self.orphaned[1].take_if(|asked| asked.only_copies && sent <= asked.since);
    }

    /// A packet that it sent at `sent` came to the router, which gave it to `balancer`.
    pub fn packet_arrived(
        &mut self,
        at: Duration,
        sent: Duration,
        from: SocketAddrV4,
        balancer: Option<u32>,
    ) {
        self.transit.0 = at.saturating_sub(sent);
        self.reach.show(at, sent);
        let rtt = self.rtt();
        for wait in self.orphaned.iter_mut().flatten() {
            wait.longest_rtt = wait.longest_rtt.max(rtt);
            if sent >= wait.since && wait.takers.iter().all(|taker| taker.1 != balancer) {
                wait.takers.push((at, balancer));
            }
            if sent >= wait.since && !wait.sources.contains(&from) {
                wait.sources.push(from);
            }
        }
    }

    /// A packet that asks for an answer was given to a balancer.
    pub fn question_arrived(
        &mut self,
        at: Duration,
        question: Question,
        faults: &FaultLog,
        results: &mut Results,
    ) {
        let (Some(owner), Some(balancer)) = (self.owner, self.balancer) else {
            self.ignored = None;
            return;
        };
        let (count, since) = self.ignored.unwrap_or((0, at));
        if count > 0 && at < since + IGNORED.1 {
            return;
        }
        let excused = faults.out_of_action(balancer, owner, since, at)
            || faults.lost(owner, self.opened, at)
            || replies_met_a_fault(balancer, faults, since, at);
        let black_hole = count >= IGNORED.0;
        self.ignored = (!excused && !black_hole).then_some((count + 1, at));
        if !excused && black_hole {
            results.submit(self.trail.fell_silent(millis(at), self.phone, owner));
        } else if !excused {
            self.trail.asked(count as usize, question);
        }
        if !excused {
            results.check(Promise::P4, at, !black_hole, || {
                format!("{self}: {count} packets in a row drew no answer, the last at {since:.3?}; this one went through {}", Node::Balancer(balancer))
            });
        }
    }

    /// What an update has met so far.
    pub fn journey(&mut self, written: Duration, at: Duration) -> Journey {
        let mut journey = Journey {
            phone: self.phone,
            owner: self.owner.unwrap_or_default(),
            balancer: self.balancer.unwrap_or_default(),
            written: millis(written.min(at)),
            read: millis(at),
            ..Journey::default()
        };
        self.trail.tell(&mut journey);
        journey
    }

    pub fn on_loss(&mut self, at: Duration, why: Loss) {
        if why != Loss::PathGone || self.last_loss.is_none_or(|last| last.0 < at) {
            self.last_loss = Some((at, why));
        }
        for wait in self.orphaned.iter_mut().flatten() {
            wait.first_loss.get_or_insert(at);
        }
    }

    /// A datagram that may have been its reset met an address that has gone.
    pub fn on_stray_lost(&mut self, at: Duration, to: SocketAddrV4) {
        let waits = self.orphaned.iter_mut().flatten();
        for wait in waits.filter(|wait| wait.sources.contains(&to)) {
            wait.first_loss.get_or_insert(at);
        }
    }

    /// Either end has used the keys of the handshake, so its owner has taken it on by now. The
    /// owner's own packets can be held up in the fleet until after its death.
    pub fn note_held(&mut self, at: Duration) {
        if !std::mem::replace(&mut self.is_held, true) {
            self.opened = at;
        }
    }

    /// A node has told it when to return, so its packet was not lost on the way.
    pub fn put_off(&mut self) {
        self.ignored = None;
    }

    /// The owner sent it a packet.
    pub fn answered(&mut self, at: Duration, faults: &mut FaultLog) {
        if let Some(owner) = self.owner {
            faults.note_sign(at, owner, self.opened);
        }
        self.last_answer = Some(at);
        self.note_held(at);
        (self.orphaned, self.ignored) = ([None, None], None);
    }

    /// The phone's address, or its path, has gone.
    pub fn lose_address(&mut self, at: Duration, faults: &FaultLog) {
        self.reach.hide(at, self.stop(at, faults), self.rtt());
    }

    /// Whether its owner was stopped, and it could have heard of that in time to open another.
    pub fn had_time_to_leave(&self, at: Duration, faults: &FaultLog) -> bool {
        (self.stop(at, faults))
            .is_some_and(|stop| self.reach.judge(stop, self.rtt()).0 == Gap::Avoidable)
    }

    /// It ended, and the phone has no other.
    pub fn judge_gap(&self, at: Duration, faults: &FaultLog, results: &mut Results) {
        let Some(stop) = self.stop(at, faults) else {
            return;
        };
        results.sessions.gaps_after_stop += 1;
        match self.reach.judge(stop, self.rtt()) {
            (Gap::OutOfReach, _) => results.sessions.gaps_out_of_reach += 1,
            (Gap::TooLate, _) => results.sessions.gaps_too_late += 1,
            (Gap::Avoidable, left) => results.avoidable_gaps.offer(left, at, || {
                format!("{self} came in reach with {} of grace left", Millis(left))
            }),
        }
    }

    /// The end of its owner's grace period, less what P8 allows a phone to prove a new address.
    pub fn usable_until(&self, at: Duration, faults: &FaultLog) -> Option<Duration> {
        let stop = self.stop(at, faults)?;
        Some(stop.end.saturating_sub(self.rtt() + ALLOWANCE))
    }

    fn stop(&self, at: Duration, faults: &FaultLog) -> Option<Range<Duration>> {
        faults.stop(self.owner?, self.opened, at)
    }

    fn rtt(&self) -> Duration {
        self.transit.0 + self.transit.1
    }

    /// P9 allows a phone to have no ID left after too many silent paths, or with a shallow pool.
    pub fn may_lack_ids(&self) -> bool {
        // The latest move's path has had no chance to answer.
        self.shallow_pool || self.silent_moves > SILENT_PATHS_SURVIVED + 1
    }

    /// Whether its packets met a failed balancer since `from`, or would have had any been sent.
    pub fn met_failed_balancer(&self, faults: &FaultLog, from: Duration, at: Duration) -> bool {
        self.last_failed_balancer >= Some(from)
            || match self.balancer {
                Some(balancer) => failed(balancer, faults, from, at),
                None => faults.every_balancer_is_dead(from),
            }
    }

    /// Whether its owner lives, and has run for long enough to ask that it make way.
    pub fn may_make_way(&self, at: Duration, faults: &FaultLog) -> bool {
        let (Some(owner), Some(since)) = (self.owner, at.checked_sub(EXCESS_BORNE)) else {
            return false;
        };
        let mut lately = faults.during(Node::Backend(owner), since, at);
        !faults.lost(owner, self.opened, at)
            && !lately.any(|it| it.fault == Fault::Dead && it.until > since)
    }

    pub fn judge_end(
        &self,
        at: Duration,
        ending: &Ending,
        faults: &FaultLog,
        results: &mut Results,
    ) {
        let Some(owner) = self.owner else {
            results.sessions.failed_handshakes += 1;
            return;
        };
        results.step(at).sessions_change -= 1;
        results.submit(self.trail.end(millis(at)));
        let describe = || {
            format!(
                "{self} ended with {ending:?}, {} after it last heard anything",
                Millis(at.saturating_sub(self.last_heard))
            )
        };
        if let Ending::Failed(_) = ending {
            results.sessions.broken += 1;
            results.check(Promise::P3, at, false, describe);
        } else if faults.lost(owner, self.opened, at) {
            // A session that the application left has not ended, even if its owner was lost.
            results.sessions.ended_with_owner += u64::from(*ending != Ending::Left);
            self.judge_close(at, true, faults, results);
        } else if *ending == Ending::Left {
            // P3 calls this a choice, and not an ending.
        } else if matches!(ending, Ending::OutOfIds | Ending::OutOfIdsWithAPath) {
            results.sessions.broken += 1;
            let is_allowed = *ending == Ending::OutOfIds && self.may_lack_ids();
            results.check(Promise::P9, at, is_allowed, || {
                format!("{} and {} silent paths", describe(), self.silent_moves)
            });
        } else {
            results.sessions.broken += 1;
            let no_coverage = at.saturating_sub(self.last_heard) > OUTAGE_SURVIVED
                && self.last_loss.is_some_and(|loss| loss.0 >= self.last_heard);
            results.check(Promise::P3, at, no_coverage, describe);
        }
    }

    /// The run is over and the session is still open.
    pub fn judge_survival(&self, at: Duration, faults: &FaultLog, results: &mut Results) {
        if self.owner.is_some() {
            results.verdicts[Promise::P3 as usize].checked += 1;
            results.submit(self.trail.end(millis(at)));
            self.judge_close(at, false, faults, results);
        }
    }

    fn judge_close(&self, at: Duration, closed: bool, faults: &FaultLog, results: &mut Results) {
        let describe = |since: Duration| {
            let outcome = if closed { "closed" } else { "still not closed" };
            format!(
                "{self}: {outcome} {} after its first unanswered packet at {since:.3?}",
                Millis(at.saturating_sub(since))
            )
        };
        let [unasked, asked] = self.orphaned.each_ref().map(Option::as_deref);
        let orphaned = [unasked.filter(|it| self.was_dead(it.since, faults)), asked];
        let first = orphaned.iter().flatten().map(|wait| wait.since).min();
        if let Some(since) = first.filter(|_| closed) {
            let wait = at.saturating_sub(since);
            results.close.record(wait);
            results.slowest_closes.offer(wait, since, || {
                let mut text = describe(since);
                let losses = orphaned.iter().flatten().filter_map(|it| it.first_loss);
                if let Some(lost) = losses.min() {
                    text += &format!("; lost a packet or its path at {lost:.3?}");
                }
                if self.met_failed_balancer(faults, since, at) {
                    text += "; met a failed balancer";
                }
                text
            });
        }
        let binding = asked.and_then(|wait| {
            let limit = self.close_limit(wait, faults)?;
            let deadline = at.min(wait.since + limit);
            let excused = wait.first_loss.is_some_and(|lost| lost <= deadline)
                || wait.met_failed_balancer(faults, deadline);
            (!excused).then_some((wait.since, limit))
        });
        if let Some((since, limit)) = binding
            && (closed || at > since + limit)
        {
            let late = self.owner.filter(|_| at > since + limit);
            results.submit(late.map(|owner| {
                Evidence::LateClose(LateClose {
                    phone: self.phone,
                    owner,
                    balancer: asked.and_then(|it| it.takers.first()?.1),
                    since: millis(since),
                    limit: millis(limit),
                    closed: millis(at),
                })
            }));
            results.check(Promise::P2, at, at <= since + limit, || {
                format!("{}; the limit is {}", describe(since), Millis(limit))
            });
        }
    }

    /// Whether nothing shows that its owner outlived this time.
    fn was_dead(&self, at: Duration, faults: &FaultLog) -> bool {
        self.owner.is_some_and(|owner| {
            let mut spans = faults.during(Node::Backend(owner), self.opened, at);
            spans.any(|span| span.fault == Fault::Dead && span.last_sign <= at)
        })
    }

    /// How long P2 lets a wait for an answer last, if it sets a limit.
    fn close_limit(&self, wait: &Orphaned, faults: &FaultLog) -> Option<Duration> {
        let (owner, since) = (Node::Backend(self.owner?), wait.since);
        let after_death = wait.longest_rtt.max(self.rtt()) + CLOSE_AFTER_DEATH;
        let dead = faults
            .during(owner, self.opened, since)
            .any(|span| span.fault == Fault::Dead);
        let hidden = faults
            .during(owner, since, since + after_death)
            .any(|span| !matches!(span.fault, Fault::Dead | Fault::Stopping));
        let from = since.saturating_sub(CLOSE_AFTER_DEATH);
        if dead && !hidden {
            // With no other node to answer it, a balancer cannot tell a closed port from a firewall.
            let present = faults.present(from, since + after_death, Duration::ZERO);
            let in_touch = present.is_none_or(|it| {
                it.balancers + it.backends >= 2 || faults.quorum == 1 || !it.misses_a_balancer()
            });
            return in_touch.then_some(after_death);
        }
        let mut now = faults.during(owner, since, since);
        let until = since + CLOSE_AFTER_SILENCE;
        let silent =
            now.any(|span| matches!(span.fault, Fault::Paused | Fault::Cut) && span.until >= until);
        // Balancers that hear no backend may be the ones that are cut off.
        let is_told = faults.present(from, until, BRIEF).is_none_or(|it| {
            it.backends > 0
                || it.balancers >= 2 && (!it.misses_a_balancer() || it.balancers > it.missed.len())
        });
        ((dead || silent) && is_told).then_some(CLOSE_AFTER_SILENCE)
    }
}

impl fmt::Display for Session {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "phone {} (session {}", self.phone, self.serial)?;
        match self.owner {
            Some(owner) => write!(f, ", backend {owner})"),
            None => f.write_str(")"),
        }
    }
}
