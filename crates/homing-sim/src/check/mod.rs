//! The checkers. They judge each promise by what crosses the simulated wire and what the
//! applications read, never by the product's counters.
//!
//! | Promise | A violation is |
//! |---|---|
//! | P1 | A byte that is not the one written, or an update that is missing or repeated. |
//! | P2 | A late close, unless the phone first lost a packet or its path, or met a failed balancer. |
//! | P3 | The end of a session that no death, long silence or lost coverage excuses, and that the application did not choose. One may make way if its successor has been welcomed, no photo is cut off, and its owner has run for a minute. |
//! | P4 | Three packets, 500 ms apart, that healthy nodes took and neither answered nor refused with a notice. On the virtual clock, also any wrong routing decision. |
//! | P5 | An ID issued twice, or two IDs in a row of one session that agree in 7 of their 16 hidden bytes. |
//! | P6 | A datagram that takes the bytes sent to an unvalidated address past 3 times the bytes from it. |
//! | P7 | Any frame but a probe, padding or an acknowledgement, sent to an address that has not answered a challenge. |
//! | P8 | A late handover, or a pause of a photo after one, that met no loss, stall, full queue or failed node. Its round trip is the longest that its own packets met. |
//! | P9 | An ID sent on two paths or ports, or a session that runs out of IDs before 17 paths in a row have been silent. |
//! | P10 | A photo with a receipt that the store does not hold whole at the end. |
//! | P11 | In the overload that a scenario declares: too little work done, slow moves while photos or new sessions could wait, or slow moves afterwards. At any time, more datagrams from unanswered ports than a phone's budget allows. |
//! | P12 | A small update that is late or never read, though one of its phone's paths was sound and no node had failed lately. |
//!
//! Each shard has one [`Judge`]. Every `at` is the time since the scenario's time 0. All traffic
//! from and to one address, real or forged, must pass through the same shard.

mod addresses;
mod distribution;
pub mod evidence;
mod facts;
mod faults;
mod flow;
mod gaps;
mod groups;
mod handover;
mod holes;
mod ids;
mod orphans;
mod overload;
mod photos;
mod pings;
mod receipts;
pub mod results;
mod session;
#[cfg(test)]
mod tests;
mod trail;
mod twins;
mod updates;
mod wire;

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddrV4;
use std::time::Duration;

use homing_courier::Name;
use smallvec::SmallVec;

pub use distribution::Distribution;
pub use facts::*;
pub use groups::{GroupResults, Usage};
pub(crate) use handover::ALLOWANCE;
pub use receipts::Receipt;
pub use results::{Promise, Results};
pub use twins::{Crossing, HandoverId, Timed};
pub use updates::{PathRecord, Wait};
pub use wire::{Decrypt, Keys};

use crate::scenario::{GroupId, MoveKind};
use addresses::Addresses;
use evidence::{Hindrance, Journey, millis};
use faults::FaultLog;
use handover::{Handover, Outcome};
use ids::Ids;
use orphans::Custody;
use photos::Uploads;
use pings::Pings;
use session::Session;

/// P9: a client with the default pool of IDs survives this many paths in a row that never answer.
const SILENT_PATHS_SURVIVED: u32 = 16;

/// A wait for a fresh update that the next move cuts shorter than this is not counted.
const FRESH_WITHIN: Duration = Duration::from_millis(260);

/// Load that is offered later than this is not the load that was scheduled.
const TOO_LATE: Duration = Duration::from_secs(1);

/// Watches one shard.
#[derive(Default)]
pub struct Judge {
    phones: Vec<Phone>,
    addresses: Addresses,
    ids: Ids,
    faults: FaultLog,
    results: Results,
    /// Phones hold too few IDs to survive [`SILENT_PATHS_SURVIVED`].
    shallow_pool: bool,
    /// No node has a reason to refuse a packet, so a notice is no answer.
    has_endless_cpu: bool,
    /// The session that ended last was on a stopping backend, and could be told so in time.
    last_end_was_in_reach: bool,
    /// If it was on a stopping backend, until when its photos could use the grace period.
    last_end_usable_until: Option<Duration>,
    /// It made way for another, which P3 allows only once it is idle.
    last_end_made_way: bool,
    uploads: Uploads,
    /// When the load ends. Later pings only keep the sessions talking, and are not timed.
    load_end: Option<Duration>,
    pings_awaited: usize,
    last_told_full: Option<Duration>,
    crossings: Option<Vec<Crossing>>,
    /// The way by which datagrams are leaving the fleet.
    way: u16,
    /// When a phone was last given a packet with updates, and its note.
    last_delivery: (Duration, Note),
    /// By phone, the updates that wait for it to have a session.
    stranded: BTreeMap<u32, Vec<Journey>>,
    /// That of the simulator's latest action.
    lateness: Duration,
    /// Where datagrams are decrypted.
    scratch: Vec<u8>,
}

struct Phone {
    number: u32,
    group: GroupId,
    /// A second one is open only while a backend drains or is silent.
    sessions: SmallVec<[Session; 1]>,
    /// Serials only rise, so the late packets of a session that has ended cannot open it again.
    opened: u32,
    /// A move whose probe has not been written yet.
    moving: Option<MoveKind>,
    /// When it last moved on purpose.
    last_move: Duration,
    handover: Option<Box<Handover>>,
    pings: Pings,
    has_dialled_tcp: bool,
    has_reached_bridge: bool,
    /// When the last handover began, until an update written since then has been read.
    stale_since: Option<Duration>,
    /// When it lost its only session, until it has another.
    offline_since: Option<Duration>,
    /// When it began the first of the handshakes that it still waits for.
    dialling_since: Option<Duration>,
    custody: Custody,
}

impl Judge {
    pub fn new() -> Self {
        Self::default()
    }

    /// Phones were set to hold this many IDs. With few, P9 lets them run out.
    pub fn expect_id_pool(&mut self, ids: u32) {
        self.shallow_pool = ids <= SILENT_PATHS_SURVIVED;
    }

    /// The nodes' work takes no time.
    pub fn expect_endless_cpu(&mut self) {
        self.has_endless_cpu = true;
    }

    /// The fleet has this many nodes at time 0.
    pub fn expect_fleet(&mut self, balancers: u32, backends: u32) {
        self.faults.size = Some((balancers, backends));
        self.expect_quorum(homing_fleet::quorum_of(balancers));
    }

    /// It has this many bridges too, whose load balancer notices a failed one after `failover`.
    pub fn expect_bridges(&mut self, bridges: u32, failover: Duration) {
        self.faults.bridging = (bridges, failover);
    }

    /// For a fleet that will grow, and so has another quorum than its size at time 0 gives.
    pub fn expect_quorum(&mut self, quorum: std::num::NonZeroU16) {
        self.faults.quorum = quorum.get().into();
    }

    /// The scenario's load ends `at` this time.
    pub fn expect_end(&mut self, at: Duration) {
        self.load_end = Some(at);
    }

    /// Links inside the fleet were made to lose packets. A handover whose packet numbers show such
    /// a loss is then held to the percentile, like one that the phone's network robs.
    pub fn expect_loss_in_fleet(&mut self) {
        self.faults.lossy_links = true;
    }

    /// The node will be asked to stop `at` this time, and killed after `grace`.
    pub fn expect_stop(&mut self, node: Node, at: Duration, grace: Duration) {
        self.faults.graces.push((node, at..at + grace));
    }

    /// Faults are made by someone else, up to `slack` after they are announced.
    pub fn expect_late_faults(&mut self, slack: Duration) {
        self.faults.slack = slack;
    }

    /// Adds the shard's next phone. `number` names it in the whole scenario.
    pub fn add_phone(&mut self, number: u32, group: GroupId) {
        self.phones.push(Phone {
            number,
            group,
            sessions: SmallVec::new(),
            opened: 0,
            moving: None,
            last_move: Duration::ZERO,
            handover: None,
            pings: Pings::default(),
            has_dialled_tcp: false,
            has_reached_bridge: false,
            stale_since: None,
            offline_since: None,
            dialling_since: None,
            custody: Custody::default(),
        });
    }

    /// Makes room for this many addresses, and for phones that each hold `id_pool` IDs.
    pub fn reserve(&mut self, addresses: usize, id_pool: usize) {
        let phones = self.phones.len();
        self.addresses.reserve(addresses);
        // A handshake uses two IDs. A rotation or a new session issues a whole pool again.
        self.ids
            .reserve(2 * phones * id_pool + addresses, phones + addresses);
    }

    /// Starts loading what is known of a phone into the cache.
    pub fn prefetch_phone(&self, phone: u32) {
        homing_quic::prefetch::prefetch(&self.phones[phone as usize]);
    }

    /// The same for an address. In a short loop, the waits for memory overlap.
    pub fn prefetch_address(&self, address: SocketAddrV4) {
        std::hint::black_box(self.addresses.is_validated(address));
    }

    /// A phone finished a handshake with the backend of this number.
    pub fn session_started(&mut self, at: Duration, id: SessionId, owner: u32) {
        self.end_stranding(at, id.phone);
        let phone = &mut self.phones[id.phone as usize];
        phone.open(at, id.serial, self.shallow_pool);
        if let Some(since) = phone.dialling_since.take() {
            self.results.handshake.record(at.saturating_sub(since));
        }
        if let Some(since) = phone.offline_since.take() {
            self.results.reconnect.record(at.saturating_sub(since));
            self.results.step(at).reconnections += 1;
        }
        (phone.custody).pass_to(at, owner, &self.faults, &mut self.results);
        if let Some((session, _)) = phone.watch(id.serial) {
            session.owner = Some(owner);
            self.results.sessions.started += 1;
            self.results.step(at).sessions_change += 1;
            self.results.work(phone.group, at).sessions += 1;
        }
    }

    /// A connection ended, whether or not it ever finished its handshake.
    pub fn session_ended(&mut self, at: Duration, id: SessionId, mut ending: Ending) {
        let phone = &mut self.phones[id.phone as usize];
        if ending == Ending::Reset {
            (phone.handover.iter_mut()).for_each(|it| it.on_reset(id.serial));
        }
        if let Some((session, Some(handover))) = phone.watch(id.serial)
            && !handover.outlives(at, session, &self.faults)
        {
            phone.end_handover(at, Outcome::SessionEnded, &self.faults, &mut self.results);
        }
        if let Some(index) = phone
            .sessions
            .iter()
            .position(|session| session.serial == id.serial)
        {
            let session = phone.sessions.remove(index);
            if !phone.sessions.is_empty() && phone.sessions.iter().all(|it| it.owner.is_some()) {
                phone.dialling_since = None;
            }
            self.last_end_made_way = ending == Ending::Drained
                && session.may_make_way(at, &self.faults)
                && (phone.sessions.iter()).any(|it| it.serial > id.serial && it.owner.is_some());
            if self.last_end_made_way {
                self.results.sessions.made_way += 1;
                // Its successor's handshake was asked for.
                let alarms = u64::from(session.alarmed_after.is_some());
                let group = self.results.group(phone.group);
                group.false_alarms = group.false_alarms.saturating_sub(alarms);
                ending = Ending::Left;
            }
            if session.owner.is_some() && phone.sessions.iter().all(|other| other.owner.is_none()) {
                phone.offline_since = Some(at);
                session.judge_gap(at, &self.faults, &mut self.results);
            }
            self.last_end_was_in_reach = session.had_time_to_leave(at, &self.faults);
            self.last_end_usable_until = session.usable_until(at, &self.faults);
            session.judge_end(at, &ending, &self.faults, &mut self.results);
            if let Some(handover) = phone.handover.as_mut().filter(|it| it.serial == id.serial) {
                handover.ended_session = Some(Box::new(session));
            }
        }
    }

    /// A move began: the old path or address was lost, or a soft move's new path came up.
    pub fn moved(&mut self, at: Duration, phone: u32, kind: MoveKind) {
        let phone = &mut self.phones[phone as usize];
        phone.end_handover(at, Outcome::NextMove, &self.faults, &mut self.results);
        if kind != MoveKind::Rebind {
            phone.last_move = at;
        }
        let stale = phone
            .stale_since
            .take()
            .map(|since| at.saturating_sub(since));
        if let Some(stale) = stale.filter(|stale| *stale >= FRESH_WITHIN) {
            self.results.fresh_update.record(stale);
        }
        self.results.untimed_moves += u64::from(phone.moving.replace(kind).is_some());
        for session in &mut phone.sessions {
            if let Some(pause) = session.flow.as_mut().and_then(|flow| flow.on_next_move()) {
                pause.judge(at, session, &self.faults, &mut self.results);
            }
            session.silent_moves += u32::from(kind != MoveKind::Rebind);
            if kind != MoveKind::Soft {
                session.lose_address(at, &self.faults);
            }
            if kind == MoveKind::Hard {
                session.on_loss(at, Loss::PathGone);
            }
        }
    }

    /// The application wrote the probe of the phone's latest move, which starts its clock.
    /// The low 32 bits of `probe` count the session's probes from 0.
    pub fn probe_written(&mut self, at: Duration, id: SessionId, probe: u64, path: NewPath) {
        let phone = &mut self.phones[id.phone as usize];
        if let Some(kind) = phone.moving.take() {
            if kind == MoveKind::Hard && at > phone.last_move {
                phone.custody.lacked_coverage = at;
            }
            phone.stale_since = Some(at);
            phone.handover = Some(Box::new(Handover::new(
                at,
                id.serial,
                probe,
                phone.group,
                kind,
                path,
            )));
        }
        let Some((session, Some(handover))) = phone.watch(id.serial) else {
            return;
        };
        session.trail.now_awaits(millis(at), Hindrance::Moving);
        handover.may_lack_ids |= session.may_lack_ids();
        if let Some(flow) = &mut session.flow {
            flow.on_move(at, path);
        }
        // A rebinding's clock starts at its first packet, which is reported before the probe.
        if let Some((_, why)) = session.last_loss.filter(|last| last.0 == at) {
            handover.lost(why, &Note::default());
        }
    }

    /// The network has given this path another base round trip.
    pub fn path_changed(&mut self, phone: u32, path: u32, rtt: Duration) {
        let sessions = self.phones[phone as usize].sessions.iter_mut();
        (sessions.filter_map(|it| it.flow.as_mut())).for_each(|it| it.on_path_changed(path, rtt));
    }

    /// The phone began a TCP connection on this path.
    pub fn tcp_dialled(&mut self, at: Duration, phone: u32, path: u32) {
        let phone = &mut self.phones[phone as usize];
        let is_first = !std::mem::replace(&mut phone.has_dialled_tcp, true);
        let group = self.results.group(phone.group);
        group.tcp_phones += u64::from(is_first);
        group.tcp_dials += 1;
        self.results.work(phone.group, at).tcp_dials += 1;
        (phone.handover.iter_mut()).for_each(|it| it.on_tcp_dialled(path));
    }

    /// Its first packet has come to the fleet.
    pub fn tcp_arrived(&mut self, phone: u32) {
        let phone = &mut self.phones[phone as usize];
        let is_first = !std::mem::replace(&mut phone.has_reached_bridge, true);
        self.results.group(phone.group).bridge_phones += u64::from(is_first);
    }

    /// That connection takes datagrams from now on.
    pub fn tcp_opened(&mut self, at: Duration, phone: u32, path: u32) {
        let handover = &mut self.phones[phone as usize].handover;
        handover
            .iter_mut()
            .for_each(|it| it.on_tcp_opened(at, path));
    }

    /// The application wrote the latest move's probe again, on a later session.
    pub fn probe_resent(&mut self, id: SessionId, probe: u64) {
        if let Some(handover) = &mut self.phones[id.phone as usize].handover {
            handover.resent.push((id.serial, probe));
        }
    }

    pub fn probe_echoed(&mut self, at: Duration, id: SessionId, probe: u64) {
        self.results.verdicts[Promise::P1 as usize].checked += 1;
        let phone = &mut self.phones[id.phone as usize];
        if let Some(handover) = (phone.handover.as_ref()).filter(|it| it.awaits(id.serial, probe)) {
            let outcome = match handover.serial == id.serial {
                true => Outcome::Echoed,
                false => Outcome::EchoedOnLater,
            };
            (phone.sessions.iter_mut())
                .for_each(|it| it.trail.now_awaits(millis(at), Hindrance::Moved));
            phone.end_handover(at, outcome, &self.faults, &mut self.results);
        }
    }

    /// The application wrote a ping. Each of a phone's has a higher number than the last.
    pub fn ping_written(&mut self, at: Duration, phone: u32, number: u64) {
        if self.load_end.is_none_or(|end| at < end) {
            self.phones[phone as usize].pings.write(at, number);
            self.pings_awaited += 1;
        }
    }

    /// The phone knows that a backend has its pings up to this one.
    pub fn ping_acknowledged(&mut self, at: Duration, phone: u32, number: u64) {
        let phone = &mut self.phones[phone as usize];
        let count = phone
            .pings
            .acknowledge(at, number, phone.group, &mut self.results);
        self.pings_awaited -= count;
        self.results.work(phone.group, at).pings += count as u64;
    }

    /// Whether a ping that is being timed has yet to be acknowledged.
    pub fn awaits_pings(&self) -> bool {
        self.pings_awaited > 0
    }

    /// The application read a whole route update. A session's updates count from 0.
    pub fn update_read(&mut self, at: Duration, id: SessionId, sequence: u64, written: Duration) {
        let phone = &mut self.phones[id.phone as usize];
        let delays = &mut self.results.group(phone.group).update_delay;
        delays.record(at.saturating_sub(written));
        if let Some(since) = phone.stale_since.take_if(|since| written >= *since) {
            self.results.fresh_update.record(at.saturating_sub(since));
        }
        if let Some((session, _)) = phone.watch(id.serial) {
            let expected = std::mem::replace(&mut session.next_update, sequence + 1);
            self.results
                .check(Promise::P1, at, sequence == expected, || {
                    format!("{session} read update {sequence} in place of {expected}")
                });
        }
    }

    /// An application, at either end, read bytes other than those that were written.
    pub fn wrong_data(&mut self, at: Duration, id: SessionId, detail: String) {
        let number = self.phones[id.phone as usize].number;
        self.results.check(Promise::P1, at, false, || {
            format!("phone {number} (session {}): {detail}", id.serial)
        });
    }

    /// A backend's application was told that a session is at this address. Only an engine that
    /// runs the application itself can say.
    pub fn application_saw(&mut self, at: Duration, address: SocketAddrV4) {
        self.results.check(
            Promise::P7,
            at,
            self.addresses.is_validated(address),
            || format!("an application was shown {address}, which has answered no challenge"),
        );
    }

    /// An engine that sees inside the fleet judged one thing by itself.
    pub fn check(
        &mut self,
        promise: Promise,
        at: Duration,
        kept: bool,
        what: impl FnOnce() -> String,
    ) {
        self.results.check(promise, at, kept, what);
    }

    /// A photo was taken.
    pub fn photo_taken(&mut self) {
        self.results.photos.taken += 1;
    }

    /// A photo was given to a session, for the first time or again.
    pub fn photo_began(&mut self, at: Duration, phone: u32, delivery: &Name) {
        self.uploads.begin(at, phone, delivery);
    }

    /// A photo that had begun on the session that has just ended is sent again from its start.
    pub fn photo_restarted(&mut self, at: Duration, phone: u32, delivery: &Name) {
        if self.last_end_made_way {
            let number = self.phones[phone as usize].number;
            let describe = || format!("phone {number} cut off photo {delivery} to make way");
            self.results.check(Promise::P3, at, false, describe);
        }
        (self.uploads).cut_short(phone, delivery, self.last_end_usable_until);
        self.results.photos.restarted += 1;
        self.results.photos.restarted_in_reach += u64::from(self.last_end_was_in_reach);
    }

    /// The application read a photo's receipt.
    pub fn photo_confirmed(&mut self, at: Duration, phone: u32, delivery: &Name) {
        let had_time = self.uploads.finish(at, phone, delivery);
        self.results.photos.restarted_with_time += u64::from(had_time);
        self.results.photos.confirmed += 1;
        (self.results.work(self.phones[phone as usize].group, at)).photos += 1;
        self.results.verdicts[Promise::P1 as usize].checked += 1;
    }

    /// Call it just before the fault is made or, if that time is not known, at its earliest.
    pub fn fault_began(&mut self, at: Duration, node: Node, fault: Fault) {
        self.faults.began(at, node, fault);
    }

    /// Call it once the node is running again. `Stopping` ends when `Dead` begins.
    pub fn fault_ended(&mut self, at: Duration, node: Node, fault: Fault) {
        self.faults.ended(at, node, fault);
    }

    /// One scheduled action that fell `due` was carried out, or skipped as the scenario format says.
    pub fn offered(&mut self, at: Duration, load: Load, due: Duration) {
        let (in_time, missed) = self.results.offered.entry(load).or_default();
        *(if at <= due + TOO_LATE {
            in_time
        } else {
            missed
        }) += 1;
        match load {
            Load::Connects => self.ran_handshake(at, due),
            _ => self.ran(at, due),
        }
    }

    /// `count` scheduled actions were never carried out.
    pub fn not_offered(&mut self, load: Load, count: u64) {
        self.results.offered.entry(load).or_default().1 += count;
    }

    /// The same as [`ran`](Self::ran), for a phone with no session. No promise times those.
    pub fn ran_handshake(&mut self, at: Duration, due: Duration) {
        let lateness = &mut self.results.handshake_lateness;
        lateness.record(at.saturating_sub(due));
    }

    /// The simulator did something else that fell `due`, such as delivering a datagram.
    pub fn ran(&mut self, at: Duration, due: Duration) {
        self.lateness = at.saturating_sub(due);
        self.results.lateness.record(self.lateness);
    }

    /// What has been found so far, for showing progress. It leaves out the IDs.
    pub fn progress(&self) -> Results {
        self.results.clone()
    }

    /// Ends the run.
    pub fn finish(mut self, at: Duration) -> Results {
        while let Some(&phone) = self.stranded.keys().next() {
            self.end_stranding(at, phone);
        }
        for phone in &mut self.phones {
            phone.end_handover(at, Outcome::RunEnded, &self.faults, &mut self.results);
            self.results.untimed_moves += u64::from(phone.moving.is_some());
            phone.pings.give_up(phone.group, &mut self.results);
            (phone.custody).finish(at, &self.faults, &mut self.results);
            if phone.offline_since.is_some() {
                self.results.reconnect.record_infinite();
            }
            for session in &phone.sessions {
                session.judge_survival(at, &self.faults, &mut self.results);
            }
        }
        self.results.step(at);
        self.ids.finish(&mut self.results);
        self.results
    }
}

impl Phone {
    /// Says how many connections are new. Of those that begin together, any may send first.
    fn open(&mut self, at: Duration, serial: u32, shallow_pool: bool) -> u64 {
        let new = self.opened..serial + 1;
        self.opened = self.opened.max(new.end);
        let session = |serial| Session::new(at, self.number, serial, shallow_pool);
        self.sessions.extend(new.clone().map(session));
        new.len() as u64
    }

    /// A handshake has begun. Says whether it is the first in a silence that no failed node explains.
    fn raises_false_alarm(&mut self, at: Duration, faults: &FaultLog) -> bool {
        let mut sessions = self.sessions.iter_mut().rev();
        let Some((owner, session)) = sessions.find_map(|it| Some((it.owner?, it))) else {
            return false;
        };
        let heard = session.last_heard;
        session.alarmed_after.replace(heard) != Some(heard)
            && !faults.hit(Node::Backend(owner), heard, at)
            && !session.met_failed_balancer(faults, heard, at)
    }

    /// An open session, and the handover in progress on it.
    fn watch(&mut self, serial: u32) -> Option<(&mut Session, Option<&mut Handover>)> {
        let session = self
            .sessions
            .iter_mut()
            .find(|session| session.serial == serial)?;
        Some((
            session,
            self.handover
                .as_deref_mut()
                .filter(|handover| handover.serial == serial),
        ))
    }

    fn end_handover(
        &mut self,
        at: Duration,
        outcome: Outcome,
        faults: &FaultLog,
        results: &mut Results,
    ) {
        if let Some(handover) = self.handover.take()
            && let Some(session) = (handover.ended_session.as_deref())
                .or_else(|| self.sessions.iter().find(|it| it.serial == handover.serial))
        {
            handover.judge(at, outcome, session, faults, results);
        }
    }
}

/// Shows a duration in milliseconds.
struct Millis(Duration);

impl fmt::Display for Millis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.1} ms", self.0.as_secs_f64() * 1e3)
    }
}
