//! What one shard found, in a form that merges across threads and machines.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use derive_more::AddAssign;
use serde::{Deserialize, Serialize};

use super::evidence::Evidence;
use super::{Distribution, GroupResults, Load, Timed};
use crate::scenario::GroupId;

/// The length of one step of [`Results::timeline`].
pub const STEP: Duration = Duration::from_millis(100);

/// The excess past which [`Work`] counts a handover as slow.
pub const SLOW_HANDOVER: Duration = Duration::from_millis(250);

/// How many of the slowest handovers and closes are kept.
const CASES_KEPT: usize = 10;
/// How many of each promise's violations are kept in words: enough to trace each in a bad run.
const VIOLATIONS_KEPT: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    P6,
    P7,
    P8,
    P9,
    P10,
    P11,
    P12,
}

impl Promise {
    pub const ALL: [Self; 12] = [
        Self::P1,
        Self::P2,
        Self::P3,
        Self::P4,
        Self::P5,
        Self::P6,
        Self::P7,
        Self::P8,
        Self::P9,
        Self::P10,
        Self::P11,
        Self::P12,
    ];

    pub fn title(self) -> &'static str {
        match self {
            Self::P1 => "Exactly once, in order",
            Self::P2 => "Explicit close",
            Self::P3 => "Slow is not dead",
            Self::P4 => "Any balancer routes",
            Self::P5 => "IDs are secret",
            Self::P6 => "No amplifier",
            Self::P7 => "Challenge first",
            Self::P8 => "Handover",
            Self::P9 => "One ID, one path",
            Self::P10 => "A receipt is for good",
            Self::P11 => "Overload costs time",
            Self::P12 => "Updates find a way",
        }
    }
}

/// The findings of one or more shards. Store it in a binary format: it holds 8 bytes an ID.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Results {
    /// Indexed by `Promise as usize`.
    pub verdicts: [Verdict; Promise::ALL.len()],
    pub sessions: Sessions,
    pub photos: Photos,
    pub handovers: BTreeMap<Class, Handovers>,
    /// Moves whose handover was never timed: the next move or the end came before the probe.
    pub untimed_moves: u64,
    pub interrupted_stall: Distribution,
    /// The excess of all handovers, but for those on a network that loses everything.
    pub every_excess: Distribution,
    pub slowest_handovers: Slowest,
    pub slowest_interrupted: Slowest,
    /// The handovers that broke P8.
    pub late: Vec<Late>,
    /// Every handover in the percentiles whose excess passed 200 ms, whether or not it broke P8.
    pub over_bound: Vec<Late>,
    /// For an engine that has asked for them, until it takes them.
    #[serde(skip)]
    pub(super) timed: Option<Vec<Timed>>,
    #[serde(skip)]
    pub(super) evidence: Option<Vec<Evidence>>,
    pub groups: Vec<GroupResults>,
    pub ping_met_fault: Distribution,
    /// From a handover's start until the phone reads an update that was written after it.
    pub fresh_update: Distribution,
    pub close: Distribution,
    pub slowest_closes: Slowest,
    /// The gaps after a stop whose phones had the most time to avoid them.
    pub avoidable_gaps: Slowest,
    /// From the end of a phone's only session until its next has been greeted.
    pub reconnect: Distribution,
    /// From the first packet of a dial until a session has been greeted, retries included.
    pub handshake: Distribution,
    /// From an owner's death until its phone's next session has been greeted, for phones with coverage.
    pub orphaned: Distribution,
    pub traffic: Traffic,
    pub attack: Attack,
    /// How many scheduled actions were carried out, and how many were not.
    pub offered: BTreeMap<Load, (u64, u64)>,
    pub lateness: Distribution,
    /// The same for phones with no session, which a late shard puts off.
    pub handshake_lateness: Distribution,
    pub timeline: Vec<Step>,
    /// What each group of phones got done, second by second.
    pub work: BTreeMap<GroupId, Vec<Work>>,
    /// Fingerprints of the IDs that backends issued.
    pub(super) issued_ids: Vec<u64>,
    /// Fingerprints of the IDs that phones sent packets with.
    pub(super) used_ids: Vec<u64>,
}

/// How one promise fared.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// How many things were judged. A promise with none was not put to the test.
    pub checked: u64,
    pub violations: u64,
    /// The earliest.
    pub first: Vec<Case>,
}

/// One thing that happened, in words.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Case {
    pub at: Duration,
    pub what: String,
}

/// A handover that broke P8, and the way that it took.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Late {
    /// When it began. Only the first of a run's violations have words.
    pub case: Case,
    pub ended: Duration,
    /// The balancers that its packets were given to.
    pub balancers: Vec<u32>,
    pub owner: Option<u32>,
    pub was_told_full: bool,
}

/// The few longest waits of some kind, longest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Slowest(pub Vec<(Duration, Case)>);

#[derive(Clone, Copy, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct Sessions {
    pub started: u64,
    pub ended_with_owner: u64,
    pub made_way: u64,
    pub broken: u64,
    pub failed_handshakes: u64,
    /// Times that a planned stop left a phone with no session.
    pub gaps_after_stop: u64,
    /// Of those, the phones that had lost their address and sent nothing while the stop lasted.
    pub gaps_out_of_reach: u64,
    /// And those that sent, but too late for a handshake.
    pub gaps_too_late: u64,
}

/// UDP payload that reached the public address and left it, the attacker's apart, and what else
/// costs phones their battery.
#[derive(Clone, Copy, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct Traffic {
    pub datagrams_in: u64,
    pub bytes_in: u64,
    pub datagrams_out: u64,
    pub bytes_out: u64,
    /// All that phones sent, whether or not it arrived.
    pub datagrams_sent: u64,
    /// Those of them that were watches.
    pub watches: u64,
    /// Phones' datagrams that reached a worker, with an attacker's copies of them.
    pub datagrams_to_backends: u64,
    /// The handshakes that phones began.
    pub handshakes: u64,
    /// The connection IDs that phones sent packets with.
    pub ids_used: u64,
}

#[derive(Clone, Copy, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct Photos {
    pub taken: u64,
    pub confirmed: u64,
    pub restarted: u64,
    /// Of those, the ones that went on from a saved piece.
    pub resumed: u64,
    /// Of those, the ones that a planned stop cut short on a phone that could be told of it in time.
    pub restarted_in_reach: u64,
    /// Of the restarted photos, those that could have finished within a stop's grace period.
    pub restarted_with_time: u64,
}

/// Handovers that are counted together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Class {
    pub group: GroupId,
    /// A `MoveKind`, as a number.
    pub kind: u8,
    pub mid_upload: bool,
    pub standby: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Handovers {
    pub count: u64,
    pub overtaken: u64,
    pub interrupted: u64,
    pub unfinished: u64,
    /// Those in the distributions that met loss or a full queue.
    pub met_loss: u64,
    /// Those whose packet numbers show a loss between the router and the backend.
    pub met_loss_in_fleet: u64,
    /// Those of them that would have broken P8, had such loss not been declared.
    pub excused_by_loss_in_fleet: u64,
    /// Deliberate moves whose new path the phone did not use at once.
    pub waited_for_id: u64,
    pub stall: Distribution,
    pub excess: Distribution,
    /// The excess that the network's own delays force on a handover that wastes no time.
    pub forced_excess: Distribution,
    /// The stall, less what the network forces.
    pub beyond_network: Distribution,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attack {
    pub sent: u64,
    pub bytes_in: u64,
    pub bytes_out: u64,
    pub worst_ratio: f64,
    /// Short-header replies to forged addresses that no recent session's keys open, such as resets.
    pub unread_replies: u64,
}

/// What happened in one [`STEP`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Step {
    /// Sessions started, less those ended.
    pub sessions_change: i64,
    /// Sessions started by phones that had lost their only one.
    pub reconnections: u64,
    /// Handovers that began in this step and were echoed, interrupted ones included.
    pub handovers: u64,
    pub total_stall: Duration,
    pub longest_stall: Duration,
    pub attack_packets: u64,
    pub violations: u64,
}

/// What one group of phones got done in one second.
#[derive(Clone, Copy, Debug, Default, AddAssign, Serialize, Deserialize)]
pub struct Work {
    pub sessions: u64,
    pub photos: u64,
    pub pings: u64,
    pub handovers: u64,
    /// Handovers that began in this second, and had an excess over [`SLOW_HANDOVER`].
    pub slow_handovers: u64,
    pub tcp_dials: u64,
}

impl Results {
    /// Adds another shard's findings.
    pub fn merge(&mut self, other: Self) {
        for (ours, theirs) in self.verdicts.iter_mut().zip(other.verdicts) {
            ours.checked += theirs.checked;
            ours.violations += theirs.violations;
            ours.first.extend(theirs.first);
            ours.first.sort_by_key(|case| case.at);
            ours.first.truncate(VIOLATIONS_KEPT);
        }
        self.sessions += other.sessions;
        self.photos += other.photos;
        for (key, theirs) in &other.handovers {
            self.handovers.entry(*key).or_default().merge(theirs);
        }
        self.untimed_moves += other.untimed_moves;
        self.interrupted_stall.merge(&other.interrupted_stall);
        self.every_excess.merge(&other.every_excess);
        self.slowest_handovers.merge(other.slowest_handovers);
        self.slowest_interrupted.merge(other.slowest_interrupted);
        self.late.extend(other.late);
        self.over_bound.extend(other.over_bound);
        for (group, theirs) in other.groups.iter().enumerate() {
            self.group(group).merge(theirs);
        }
        self.ping_met_fault.merge(&other.ping_met_fault);
        self.fresh_update.merge(&other.fresh_update);
        self.close.merge(&other.close);
        self.slowest_closes.merge(other.slowest_closes);
        self.avoidable_gaps.merge(other.avoidable_gaps);
        self.reconnect.merge(&other.reconnect);
        self.handshake.merge(&other.handshake);
        self.orphaned.merge(&other.orphaned);
        self.traffic += other.traffic;
        self.attack.merge(&other.attack);
        for (load, (done, missed)) in other.offered {
            let ours = self.offered.entry(load).or_default();
            *ours = (ours.0 + done, ours.1 + missed);
        }
        self.lateness.merge(&other.lateness);
        self.handshake_lateness.merge(&other.handshake_lateness);
        for (index, theirs) in other.timeline.iter().enumerate() {
            self.step(STEP * index as u32).merge(theirs);
        }
        for (group, seconds) in &other.work {
            for (second, theirs) in (0..).zip(seconds) {
                *self.work(*group, Duration::from_secs(second)) += *theirs;
            }
        }
        self.issued_ids.extend(other.issued_ids);
        self.used_ids.extend(other.used_ids);
    }

    /// Checks every ID held so far, then keeps only those that phones sent packets with, about a
    /// tenth, for comparing with other machines'.
    pub fn keep_only_used_ids(&mut self) {
        let issued = repeats(&mut std::mem::take(&mut self.issued_ids));
        let used = repeats(&mut self.used_ids);
        // An ID that was used twice was issued twice, so the lists overlap.
        let mut repeated = [issued, used].concat();
        repeated.sort_unstable();
        repeated.dedup();
        let end = STEP * self.timeline.len() as u32;
        for id in repeated {
            self.violate(Promise::P5, end, || {
                format!("the ID with fingerprint {id:016x} was issued twice")
            });
        }
    }

    /// Sessions open when these results were taken.
    pub fn sessions(&self) -> u64 {
        let changes = self.timeline.iter().map(|step| step.sessions_change);
        changes.sum::<i64>().unsigned_abs()
    }

    /// Sessions open at the end of each [`STEP`].
    pub fn sessions_by_step(&self) -> impl Iterator<Item = i64> {
        self.timeline.iter().scan(0, |open, step| {
            *open += step.sessions_change;
            Some(*open)
        })
    }

    /// Handovers finished.
    pub fn handovers(&self) -> u64 {
        self.handovers.values().map(|class| class.count).sum()
    }

    /// Packets that the attacker sent.
    pub fn attack_packets(&self) -> u64 {
        self.attack.sent
    }

    /// Violations of all promises.
    pub fn violations(&self) -> u64 {
        self.verdicts.iter().map(|verdict| verdict.violations).sum()
    }

    pub fn verdict(&self, promise: Promise) -> &Verdict {
        &self.verdicts[promise as usize]
    }

    /// Counts one check of a promise, and a violation unless it was `kept`.
    pub fn check(
        &mut self,
        promise: Promise,
        at: Duration,
        kept: bool,
        what: impl FnOnce() -> String,
    ) {
        self.verdicts[promise as usize].checked += 1;
        if !kept {
            self.violate(promise, at, what);
        }
    }

    /// Counts a handover that broke P8.
    pub(super) fn handover_was_late(&mut self, mut late: Late, what: impl FnOnce() -> String) {
        if self.late.len() < VIOLATIONS_KEPT {
            late.case.what = what();
        }
        self.check(Promise::P8, late.case.at, false, || late.case.what.clone());
        self.late.push(late);
    }

    pub(super) fn violate(
        &mut self,
        promise: Promise,
        at: Duration,
        what: impl FnOnce() -> String,
    ) {
        self.step(at).violations += 1;
        let verdict = &mut self.verdicts[promise as usize];
        verdict.violations += 1;
        if verdict.first.len() < VIOLATIONS_KEPT {
            verdict.first.push(Case { at, what: what() });
        }
    }

    pub(super) fn work(&mut self, group: GroupId, at: Duration) -> &mut Work {
        let (seconds, index) = (self.work.entry(group).or_default(), at.as_secs() as usize);
        seconds.resize(seconds.len().max(index + 1), Work::default());
        &mut seconds[index]
    }

    pub(super) fn step(&mut self, at: Duration) -> &mut Step {
        let index = (at.as_millis() as u64 / STEP.as_millis() as u64) as usize;
        if index >= self.timeline.len() {
            self.timeline.resize(index + 1, Step::default());
        }
        &mut self.timeline[index]
    }
}

/// Leaves one of each value, and returns those of which there were more.
fn repeats(values: &mut Vec<u64>) -> Vec<u64> {
    values.sort_unstable();
    let pairs = values.windows(2).filter(|pair| pair[0] == pair[1]);
    let repeated = pairs.map(|pair| pair[0]).collect();
    values.dedup();
    repeated
}

impl Slowest {
    pub(super) fn offer(&mut self, wait: Duration, at: Duration, what: impl FnOnce() -> String) {
        if self
            .0
            .get(CASES_KEPT - 1)
            .is_none_or(|(least, _)| wait > *least)
        {
            self.merge(Self(vec![(wait, Case { at, what: what() })]));
        }
    }

    fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
        self.0.sort_by_key(|(wait, _)| Reverse(*wait));
        self.0.truncate(CASES_KEPT);
    }
}

impl Photos {
    pub fn unfinished(&self) -> u64 {
        self.taken.saturating_sub(self.confirmed)
    }
}

impl Handovers {
    pub fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.overtaken += other.overtaken;
        self.interrupted += other.interrupted;
        self.unfinished += other.unfinished;
        self.met_loss += other.met_loss;
        self.met_loss_in_fleet += other.met_loss_in_fleet;
        self.excused_by_loss_in_fleet += other.excused_by_loss_in_fleet;
        self.waited_for_id += other.waited_for_id;
        self.stall.merge(&other.stall);
        self.excess.merge(&other.excess);
        self.forced_excess.merge(&other.forced_excess);
        self.beyond_network.merge(&other.beyond_network);
    }
}

impl Attack {
    fn merge(&mut self, other: &Self) {
        self.sent += other.sent;
        self.bytes_in += other.bytes_in;
        self.bytes_out += other.bytes_out;
        self.worst_ratio = self.worst_ratio.max(other.worst_ratio);
        self.unread_replies += other.unread_replies;
    }
}

impl Step {
    pub fn merge(&mut self, other: &Self) {
        self.sessions_change += other.sessions_change;
        self.reconnections += other.reconnections;
        self.handovers += other.handovers;
        self.total_stall += other.total_stall;
        self.longest_stall = self.longest_stall.max(other.longest_stall);
        self.attack_packets += other.attack_packets;
        self.violations += other.violations;
    }
}
