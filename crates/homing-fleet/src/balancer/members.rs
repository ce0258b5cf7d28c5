//! What a balancer knows of the workers.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_quic::Time;
use homing_route::Owner;
use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::search::Search;
use super::verdict::Ballot;
use crate::admin::Applications;
use crate::message::{Progress, WorkerNews};
use crate::node::Contact;
use crate::note::Note;
use crate::share::Loads;
use crate::timing::{MEMORY, NEXT_BEAT, SILENCE, THREE_BEATS};
use crate::{Region, Report, Serves, State, Takers, Zone};

/// Workers that are known only from IDs stop being added at this many members.
const MAX_MEMBERS: usize = 1 << 17;
/// The most incarnations of one worker that are kept.
const MAX_LIVES: usize = 32;
/// This many deaths are kept however old they are, since an ID routes for days.
const KEPT_DEATHS: usize = 4096;

#[derive(Default)]
pub(super) struct Members {
    /// Dense, since each tick goes through it.
    pub by_address: IndexMap<SocketAddrV4, Member, FxBuildHasher>,
    /// Where in that the last worker of a heartbeat was.
    last_named: usize,
    /// The backends, by their runs.
    pub processes: FxHashMap<u64, Process>,
    /// When each death was learnt.
    pub deaths: BTreeMap<Owner, Time>,
    /// The owners that IDs name by another range than this balancer's. In IPv6, which bits of an
    /// address an ID holds depends on the length of the network's prefix.
    pub aliases: BTreeMap<Owner, Alias>,
    /// The workers that are reached directly, by what they serve, as of the last count.
    groups: IndexMap<Serves, Group, FxBuildHasher>,
    /// By the backends' own word, and by the other balancers'.
    pub note: Note,
    pub note_elsewhere: Note,
}

#[derive(Default)]
pub(super) struct Process {
    pub contact: Contact,
    /// The worker that sent its last fresh heartbeat.
    pub speaker: Option<SocketAddr>,
    /// The serial of its latest message, fresh or not, and when that came.
    pub spoke: (u64, Time),
    /// Its clock's reading in that message, and the latest time at which that can have been sent.
    clock: (u64, Time),
    /// As of the last count.
    pub takers: Takers,
}

impl Process {
    /// The latest time at which a message with this reading can have been sent. That is before `now` if
    /// it was slower than earlier ones. The clocks' rates may differ by 1%.
    pub fn date(&mut self, now: Time, micros: u64) -> Time {
        let (reading, sent) = self.clock;
        let since = Duration::from_micros(micros.saturating_sub(reading));
        let bound = (sent > Time::ZERO).then(|| sent + since + since / 100);
        self.clock = (micros, bound.map_or(now, |it| it.min(now)));
        self.clock.1
    }
}

pub(super) struct Alias {
    /// Where it really is, unless that is outside the range.
    pub worker: Option<SocketAddrV4>,
    pub heard: Time,
}

/// One worker's address, and whatever process is there.
#[derive(Default)]
pub(super) struct Member {
    /// That of the process that last reported it.
    pub run: Option<u64>,
    pub report: Option<Report>,
    pub is_impaired: bool,
    pub is_holding: bool,
    /// One address has its whole share of its sessions.
    pub refuses_some: bool,
    pub takes_bundles: bool,
    pub zone: Option<Zone>,
    pub region: Option<Region>,
    pub serves: Serves,
    pub applications: Option<Applications>,
    /// By that report, no other balancer answers it.
    pub has_no_other: bool,
    /// When that report came.
    pub reported: Time,
    /// The incarnations that phones may hold IDs of, the latest last.
    pub lives: Vec<Life>,
    /// When a heartbeat or a probe last showed that packets go straight to it and back.
    pub direct: Option<Time>,
    /// When the last probe left that has come back so.
    pub probed: Time,
    /// A closed port proves nothing before then, since its process may speak again.
    pub speaks_by: Time,
    /// When a heartbeat or a phone last named it. Phones may be doing so for as long as it is relayed.
    pub wanted: Option<Time>,
    /// When another balancer last asked about it, or a heartbeat that was not fresh named it.
    pub asked: Time,
    /// `None` while it is reached directly.
    pub search: Option<Box<Search>>,
}

/// A verdict names an incarnation that was known before the evidence. A worker that starts meanwhile
/// is therefore never taken for dead.
pub(super) struct Life {
    pub incarnation: u32,
    pub known: Time,
    /// Its process has reported it, so it ends with that process.
    pub is_reported: bool,
    pub ballot: Ballot,
}

/// Figures over all the members.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Totals {
    /// The workers that have reported, and are reached directly.
    pub heard: u32,
    /// The other workers that have reported, and those of them that a relay reaches.
    pub unheard: u32,
    pub relayed: u32,
    pub oldest_epoch: Option<u32>,
    /// Of every worker that has reported.
    pub sessions: u32,
}

#[derive(Default)]
struct Group {
    takers: Takers,
    limping: u32,
    ready: Loads,
    ready_by_region: FxHashMap<Region, Loads>,
}

/// The workers that could take any of one backend's new sessions, with its own.
#[derive(Default)]
pub(super) struct StandIns {
    pub takers: Takers,
    /// Those that are impaired, and still admit sessions.
    pub limping: u32,
    pub ready: Loads,
    pub ready_in_region: Loads,
}

impl Member {
    /// Packets go straight to it. It may be a little late.
    pub fn is_direct(&self) -> bool {
        self.direct.is_some() && self.search.as_ref().is_none_or(|it| it.is_only_late())
    }

    pub fn relay(&self) -> Option<SocketAddr> {
        self.search.as_ref()?.relay.map(|(relay, _)| relay)
    }

    /// When its port was first reported closed, if it has not been reached since.
    pub fn port_closed(&self) -> Option<Time> {
        self.search.as_ref()?.port_closed
    }

    /// When this balancer or another last reached it.
    pub fn reached(&self) -> Option<Time> {
        self.direct
            .max(self.search.as_ref().and_then(|it| it.vouched))
    }

    /// For how long no balancer has reached its latest incarnation.
    pub fn silence(&self, now: Time) -> Duration {
        let known = self.lives.iter().map(|it| it.known).max();
        now - self.reached().max(known).unwrap_or(now)
    }

    /// The phones of every incarnation are being reset for its silence.
    pub fn is_condemned(&self) -> bool {
        self.lives.iter().all(|it| it.ballot.is_carried)
    }

    /// When there was last any sign of it.
    pub fn last_sign(&self) -> Time {
        self.reported.max(self.reached().unwrap_or_default())
    }

    /// Ends any search for it. True if its packets now take another way.
    pub fn reach_directly(&mut self, at: Time) -> bool {
        let is_news = !self.is_direct();
        self.direct = self.direct.max(Some(at));
        if self.search.take().is_some() {
            self.lives
                .iter_mut()
                .for_each(|it| it.ballot = Ballot::default());
        }
        is_news
    }

    /// Its process still names it. A firewall that rejects packets looks like a dead process, but it
    /// may let heartbeats out. This one had been `sent` by then.
    pub fn note_voice(&mut self, now: Time, sent: Time, run: u64, news: &WorkerNews) {
        let runs = news.progress != Progress::Stuck && news.state != State::Stopped;
        if runs && self.run.is_none_or(|it| it == run) {
            // A dead process's last heartbeats may come late.
            let has_outlived = self.port_closed().is_some_and(|at| now - at >= NEXT_BEAT);
            let grace = sent + THREE_BEATS * u32::from(has_outlived);
            self.speaks_by = self.speaks_by.max(grace).max(now + NEXT_BEAT);
        }
    }

    /// The life with this incarnation, and whether it is new.
    pub fn life(&mut self, now: Time, incarnation: u32) -> (&mut Life, bool) {
        if let Some(index) = self
            .lives
            .iter()
            .rposition(|it| it.incarnation == incarnation)
        {
            return (&mut self.lives[index], false);
        }
        if self.lives.len() == MAX_LIVES {
            // Replays of old IDs must not push out the ones that its process has reported.
            let oldest = self.lives.iter().position(|it| !it.is_reported);
            self.lives.remove(oldest.unwrap_or(0));
        }
        let index = self.lives.len();
        self.lives.push(Life {
            incarnation,
            known: now,
            is_reported: false,
            ballot: Ballot::default(),
        });
        (&mut self.lives[index], true)
    }
}

impl Members {
    /// A heartbeat names this worker. Siblings mostly lie side by side, and a lookup by hash misses the cache.
    pub fn named(&mut self, worker: SocketAddrV4) -> &mut Member {
        self.last_named += 1;
        if (self.by_address.get_index(self.last_named)).is_none_or(|(it, _)| *it != worker) {
            let entry = self.by_address.entry(worker);
            self.last_named = entry.index();
            return entry.or_default();
        }
        &mut self.by_address[self.last_named]
    }

    /// An ID names `owner`. Gives its member, unless it is dead, and whether a search has begun.
    pub fn meet(&mut self, now: Time, owner: Owner) -> Option<(&mut Member, bool)> {
        let is_full =
            self.by_address.len() >= MAX_MEMBERS && !self.by_address.contains_key(&owner.worker);
        if is_full || self.deaths.contains_key(&owner) {
            return None;
        }
        let member = self.by_address.entry(owner.worker).or_default();
        let is_news = !member.is_direct() && member.life(now, owner.incarnation).1;
        if is_news {
            member
                .search
                .get_or_insert_with(|| Search::new(now))
                .begin_again(now);
        }
        Some((member, is_news))
    }

    /// The owner of the IDs that name this one, unless it is outside the range.
    pub fn resolve(&self, named: Owner) -> Option<Owner> {
        let worker = self
            .aliases
            .get(&named)
            .map_or(Some(named.worker), |it| it.worker)?;
        Some(Owner { worker, ..named })
    }

    /// The other workers of the process that this one belongs to.
    pub fn siblings(&self, worker: SocketAddrV4) -> Vec<SocketAddrV4> {
        // A draining worker closes its port as soon as it is empty, ahead of the others.
        let member = self.by_address.get(&worker);
        let running = member.filter(|it| it.report.is_some_and(|it| it.state != State::Draining));
        let Some(run) = running.and_then(|it| it.run) else {
            return Vec::new();
        };
        (self.by_address.iter())
            .filter(|(other, member)| **other != worker && member.run == Some(run))
            .map(|(other, _)| *other)
            .collect()
    }

    /// How many backends it knows of, up to `most`. Workers that only IDs name count as one.
    pub fn backends(&self, most: usize) -> usize {
        let mut runs = FxHashSet::default();
        let firsts = self.by_address.values().filter(|it| runs.insert(it.run));
        firsts.take(most).count()
    }

    /// Those from `first` on, in the order of their addresses.
    pub fn in_order(&self, first: SocketAddrV4) -> impl Iterator<Item = (SocketAddrV4, &Member)> {
        let later = self.by_address.keys().filter(|it| **it >= first);
        let mut heap: BinaryHeap<_> = later.copied().map(Reverse).collect();
        std::iter::from_fn(move || heap.pop()).map(|Reverse(it)| (it, &self.by_address[&it]))
    }

    pub fn totals(&mut self) -> Totals {
        let mut totals = Totals::default();
        self.groups.clear();
        self.processes
            .values_mut()
            .for_each(|it| it.takers = Takers::default());
        for member in self.by_address.values() {
            let (Some(report), Some(run)) = (member.report, member.run) else {
                continue;
            };
            totals.sessions = totals.sessions.saturating_add(report.sessions);
            totals.oldest_epoch = totals
                .oldest_epoch
                .into_iter()
                .chain(report.oldest_epoch)
                .min();
            if member.is_direct() {
                totals.heard += 1;
                // Backends send phones away by these counts, and cannot tell whom another refuses.
                let state = match report.state {
                    State::Ready | State::Impaired if member.refuses_some => State::Full,
                    state => state,
                };
                let group = self.groups.entry(member.serves.clone()).or_default();
                group.limping += u32::from(state == State::Impaired && !member.is_holding);
                if state == State::Ready {
                    group.ready.add(&report);
                    if let Some(region) = member.region {
                        group
                            .ready_by_region
                            .entry(region)
                            .or_default()
                            .add(&report);
                    }
                }
                group.takers.count(state, member.is_impaired);
                if let Some(process) = self.processes.get_mut(&run) {
                    process.takers.count(state, member.is_impaired);
                }
            } else {
                totals.unheard += 1;
                totals.relayed += u32::from(member.relay().is_some());
            }
        }
        totals
    }

    /// The lists of addresses of the workers that it hears.
    pub fn lists(&self) -> impl Iterator<Item = &Serves> {
        self.groups.keys()
    }

    /// Only these may count towards a backend's share, since a session that it sends away dials the same address.
    pub fn stand_ins(&self, serves: &Serves, region: Option<Region>) -> StandIns {
        let mut all = StandIns::default();
        for (_, group) in self.groups.iter().filter(|(it, _)| it.covers(serves)) {
            all.takers.workers += group.takers.workers;
            all.takers.ready += group.takers.ready;
            all.takers.impaired += group.takers.impaired;
            all.limping += group.limping;
            all.ready = all.ready.with(group.ready);
            if let Some(near) = region.and_then(|it| group.ready_by_region.get(&it)) {
                all.ready_in_region = all.ready_in_region.with(*near);
            }
        }
        all
    }

    /// Forgets what no phone can need any more. True if the view is now out of date.
    pub fn forget(&mut self, now: Time, phone_memory: Duration) -> bool {
        let sizes = |it: &Self| (it.by_address.len(), it.deaths.len(), it.aliases.len());
        let before = sizes(self);
        if let Some(excess) = self.deaths.len().checked_sub(KEPT_DEATHS + 1) {
            let mut times: Vec<_> = self.deaths.values().copied().collect();
            let last_to_go = *times.select_nth_unstable(excess).1;
            (self.deaths).retain(|_, learnt| *learnt > last_to_go || now - *learnt < MEMORY);
        }
        self.aliases.retain(|_, it| now - it.heard < MEMORY);
        // A contact outlasts its process for longer than a recorded heartbeat could pass as fresh.
        self.processes
            .retain(|_, it| now - it.spoke.1 < phone_memory);
        self.by_address.retain(|_, it| {
            // A relay hears the worker's later reports, and keeps the keys that those name.
            let is_relayed = it.relay().is_some();
            let stands_since = match is_relayed {
                true => it.reported.max(it.direct.unwrap_or_default()),
                false => it.last_sign(),
            };
            if now - stands_since >= phone_memory {
                it.report = None;
            }
            if is_relayed && it.wanted.is_some() {
                it.wanted = Some(now);
            }
            let is_wanted = it.wanted.is_some_and(|at| now - at < phone_memory);
            it.report.is_some() || is_wanted || now - it.asked < SILENCE
        });
        before != sizes(self)
    }
}
