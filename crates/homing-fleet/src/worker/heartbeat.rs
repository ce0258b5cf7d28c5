//! What the workers of a backend share: its keys, the balancers that it knows, and one heartbeat.
//!
//! Each worker posts how it is several times a second. Whichever finds the heartbeat due sends it
//! from its own port, so a thread that is stuck silences only itself.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use homing_quic::Time;
use homing_route::Owner;
use rand_chacha::rand_core::RngCore;

use crate::admin::Applications;
use crate::message::{
    Answer, BackendBeat, BalancerBeat, Body, Message, PAGE, Progress, WorkerNews,
};
use crate::node::{Contact, Node};
use crate::share::Loads;
use crate::timing::{BEAT, FRESH, MEMORY, UNANSWERED};
use crate::{Event, Fingerprint, Region, Role, SecretUse, Serves, State, Takers, Zone};

pub(super) const MAX_BALANCERS: usize = 1024;
/// Anyone inside the network can replay a tunnel packet from another address.
pub(super) const MAX_HEARSAY: usize = 16;
/// A worker that has not posted for this long is stuck.
const STUCK: Duration = Duration::from_millis(200);
/// A count of the other workers gives way to a lower one after this long, so that a balancer which
/// is cut from some does not hide them.
const COUNT_LASTS: Duration = Duration::from_secs(1);

pub(super) struct Heartbeat {
    pub node: Node,
    pub next_beat: Time,
    /// When the next balancer will be quiet, unless it answers.
    pub next_quiet: Time,
    /// Rises whenever the workers' links must follow `balancers` again.
    pub version: u64,
    /// When the last heartbeat left that a balancer with a quorum has answered.
    pub vouched: Time,
    pub zone: Option<Zone>,
    pub region: Option<Region>,
    pub serves: Serves,
    pub outworn_epoch: Option<u32>,
    pub applications: Option<Applications>,
    pub note: crate::note::Note,
    pub is_holding: bool,
    pub packing: super::packing::Packing,
    seeds: Vec<SocketAddr>,
    balancers: BTreeMap<SocketAddr, Known>,
    /// The balancers that wait for a heartbeat before the next is due.
    awaited: Vec<SocketAddr>,
    named: Ipv4Addr,
    posts: Vec<Post>,
    /// Its workers' incarnations that a balancer has called dead.
    dead: Vec<u32>,
    /// A recent answer from the balancer that reaches the most workers, and when it came.
    counted: Option<(Time, Answer)>,
    /// What that balancer said of this backend's region.
    ready_in_region: Option<Loads>,
}

struct Post {
    at: Time,
    news: WorkerNews,
    secrets: Vec<Fingerprint>,
    refuses_some: bool,
    /// The balancers that this worker is cut from, though a sibling may not be.
    cut_from: Vec<SocketAddr>,
}

/// One balancer.
#[derive(Default)]
pub(super) struct Known {
    pub usability: Usability,
    pub publics: Vec<SocketAddr>,
    pub takes_bundles: bool,
    pub region: Option<Region>,
    contact: Contact,
    /// Its state by its last answer, and whether it can route this backend's IDs.
    answer: Option<(State, bool)>,
    /// The new secret that it held then.
    new_secret: Option<Fingerprint>,
    /// How many balancers it heard then, if they were a quorum.
    quorum_heard: Option<usize>,
    /// When the first heartbeat that is still unanswered was sent.
    asked: Option<Time>,
    added: Time,
    /// It is known only as the source of a tunnel packet.
    is_hearsay: bool,
}

/// How good a way to phones a balancer is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Usability {
    /// It is quiet, leaving, or yet to answer.
    #[default]
    Absent,
    LacksRoute,
    Usable,
}

impl Known {
    pub fn run(&self) -> u64 {
        self.contact.stamp.run
    }

    fn is_quiet(&self, now: Time) -> bool {
        self.asked.is_some_and(|asked| now - asked >= UNANSWERED)
    }
}

impl Heartbeat {
    pub fn new(now: Time, node: Node, seeds: Vec<SocketAddr>, remembered: &[SocketAddr]) -> Self {
        let mut heartbeat = Self {
            node,
            next_beat: now,
            next_quiet: Time::NEVER,
            version: 0,
            vouched: now,
            seeds: Vec::new(),
            balancers: BTreeMap::new(),
            awaited: Vec::new(),
            named: Ipv4Addr::UNSPECIFIED,
            packing: Default::default(),
            posts: Vec::new(),
            dead: Vec::new(),
            counted: None,
            note: Default::default(),
            is_holding: false,
            zone: None,
            region: None,
            serves: Serves::default(),
            outworn_epoch: None,
            applications: None,
            ready_in_region: None,
        };
        remembered.iter().for_each(|it| heartbeat.hear_of(now, *it));
        heartbeat.set_seeds(now, seeds);
        heartbeat
    }

    /// Gives a new worker its place.
    pub fn enrol(&mut self, now: Time, owner: Owner) -> usize {
        let news = WorkerNews {
            takes_bundles: true,
            port: owner.worker.port(),
            incarnation: owner.incarnation,
            progress: Progress::Running,
            state: State::Starting,
            is_impaired: false,
            busy: false,
            weight: 0,
            sessions: 0,
            oldest_epoch: None,
        };
        self.named = *owner.worker.ip();
        self.posts.push(Post {
            at: now,
            news,
            secrets: Vec::new(),
            refuses_some: false,
            cut_from: Vec::new(),
        });
        self.posts.len() - 1
    }

    /// `secrets` are those of the worker's IDs.
    pub fn post(
        &mut self,
        now: Time,
        place: usize,
        news: WorkerNews,
        secrets: impl Iterator<Item = Fingerprint>,
    ) {
        let post = &mut self.posts[place];
        (post.at, post.news) = (now, news);
        post.secrets.clear();
        post.secrets.extend(secrets);
    }

    pub fn post_cuts(&mut self, place: usize, balancers: &[SocketAddr]) {
        balancers.clone_into(&mut self.posts[place].cut_from);
    }

    /// Says whether a worker refuses some address. Balancers hear of a change at once.
    pub fn post_refusal(&mut self, place: usize, refuses_some: bool) {
        if std::mem::replace(&mut self.posts[place].refuses_some, refuses_some) != refuses_some {
            self.next_beat = Time::ZERO;
        }
    }

    /// False while every balancer answers, and none has a quorum.
    pub fn may_be_judged(&self, now: Time) -> bool {
        (self.balancers.values()).any(|it| it.is_quiet(now) || it.quorum_heard.is_some())
    }

    pub fn worker_count(&self) -> u16 {
        self.posts.len() as u16
    }

    pub fn sessions(&self) -> usize {
        self.posts.iter().map(|it| it.news.sessions as usize).sum()
    }

    pub fn are_all_running(&self, now: Time) -> bool {
        (self.posts.iter()).all(|it| now - it.at < STUCK && it.news.progress == Progress::Running)
    }

    pub fn balancers(&self) -> impl Iterator<Item = (SocketAddr, &Known)> {
        self.balancers.iter().map(|(address, it)| (*address, it))
    }

    fn count(&self, now: Time) -> Option<&Answer> {
        let (came, answer) = self.counted.as_ref()?;
        (now - *came <= FRESH).then_some(answer)
    }

    pub fn others(&self, now: Time) -> Option<Takers> {
        self.count(now).map(|it| it.others)
    }

    pub fn ready_weight(&self) -> u32 {
        let ready = self.posts.iter().filter(|it| it.news.state == State::Ready);
        ready.map(|it| u32::from(it.news.weight)).sum()
    }

    pub fn ready_pool(&self, now: Time) -> Option<Loads> {
        self.count(now).map(|it| it.ready)
    }

    /// The ready workers that this backend shares sessions with: its region's, or else all.
    pub fn sharing_pool(&self, now: Time) -> Option<Loads> {
        (self.ready_pool(now)).map(|all| self.ready_in_region.unwrap_or(all))
    }

    pub fn is_dead(&self, incarnation: u32) -> bool {
        self.dead.contains(&incarnation)
    }

    /// A balancer that has caught up can route this backend's IDs, and so can every other that may
    /// take traffic. None holds a secret that this backend lacks, and that may come into use at any moment.
    pub fn may_mint(&self, now: Time) -> bool {
        let heard = self
            .balancers
            .values()
            .filter(|it| !it.is_quiet(now) && !it.is_hearsay);
        let answers = heard.clone().filter_map(|it| it.answer);
        // Those that a quorum does not hear have a lower grade, so their first answers are not awaited.
        let in_quorum = heard.clone().filter_map(|it| it.quorum_heard).max();
        let mut new_secrets = heard.clone().filter_map(|it| it.new_secret);
        answers.clone().count() >= heard.count().min(in_quorum.unwrap_or(usize::MAX))
            && new_secrets.all(|it| self.node.keys.secrets.find(it).is_some())
            && (answers.clone()).any(|(state, can_route)| can_route && state.has_caught_up())
            && (answers.clone())
                .all(|(state, can_route)| can_route || state == State::Unfit || state.is_leaving())
    }

    pub fn set_seeds(&mut self, now: Time, seeds: Vec<SocketAddr>) {
        seeds.iter().for_each(|it| self.hear_of(now, *it));
        self.seeds = seeds;
    }

    fn hear_of(&mut self, now: Time, address: SocketAddr) {
        if let Some(known) = self.balancers.get_mut(&address) {
            known.is_hearsay = false;
        } else if self.balancers.len() < MAX_BALANCERS {
            self.balancers.insert(
                address,
                Known {
                    added: now,
                    ..Known::default()
                },
            );
            self.awaited.push(address);
            self.version += 1;
        }
    }

    /// A tunnel packet has come from there.
    pub fn hear_of_stranger(&mut self, now: Time, address: SocketAddr) {
        self.version += 1;
        let hearsay = self.balancers.values().filter(|it| it.is_hearsay);
        if hearsay.count() < MAX_HEARSAY && !self.balancers.contains_key(&address) {
            self.hear_of(now, address);
            self.balancers
                .entry(address)
                .and_modify(|it| it.is_hearsay = true);
        }
    }

    /// True if it answers a heartbeat, which then left by the port that it has come to.
    pub fn hear(&mut self, now: Time, sender: SocketAddr, message: &Message) -> bool {
        let beat = match &message.body {
            Body::Balancer(beat) => Some(beat),
            Body::Challenge {
                from_balancer: true,
            } => None,
            _ => return false,
        };
        let mut contact = self
            .balancers
            .get(&sender)
            .map(|it| it.contact)
            .unwrap_or_default();
        if !self.node.admit(now, sender, message, &mut contact) {
            return false;
        }
        self.hear_of(now, sender);
        let Some(known) = self.balancers.get_mut(&sender) else {
            return false;
        };
        if known.run() != contact.stamp.run {
            self.version += 1;
        }
        known.contact = contact;
        match beat {
            Some(beat) => {
                self.hear_answer(now, sender, Time::from_micros(message.echo.micros), beat)
            }
            None => self.awaited.push(sender),
        }
        beat.is_none_or(|it| it.answer.is_some())
    }

    /// `asked` is when the last heartbeat left that the balancer has had.
    fn hear_answer(&mut self, now: Time, sender: SocketAddr, asked: Time, beat: &BalancerBeat) {
        self.node.learn(now, &beat.news);
        beat.news
            .balancers
            .iter()
            .for_each(|it| self.hear_of(now, *it));
        let Some(known) = self.balancers.get_mut(&sender) else {
            return;
        };
        let state = beat.report.state;
        let usability = match state {
            State::Draining | State::Stopped => Usability::Absent,
            _ if beat.lacks_route => Usability::LacksRoute,
            _ => Usability::Usable,
        };
        if known.usability != usability
            || known.publics != beat.publics
            || known.takes_bundles != beat.takes_bundles
            || known.region != beat.region
        {
            (known.takes_bundles, known.region) = (beat.takes_bundles, beat.region);
            (known.usability, known.publics) = (usability, beat.publics.clone());
            self.version += 1;
        }
        // A balancer that speaks unasked may not hear this backend.
        let Some(answer) = &beat.answer else { return };
        known.asked = None;
        known.new_secret = beat.report.secrets.new;
        let before = known.answer.replace((state, answer.can_route));
        if !answer.can_route && before.is_none_or(|(_, could)| could) {
            self.node.emit(Event::Unroutable(sender));
        }
        known.quorum_heard = None;
        if let (Role::Balancer { balancers, .. }, true) =
            (beat.report.role, beat.report.has_quorum())
        {
            known.quorum_heard = Some(balancers.into());
            self.vouched = self.vouched.max(asked);
        }
        let is_present = |dead: &u32| self.posts.iter().any(|it| it.news.incarnation == *dead);
        self.dead.extend(&answer.dead);
        self.dead.retain(is_present);
        self.dead.sort_unstable();
        self.dead.dedup();
        let gives_way = |(came, last): &(Time, Answer)| {
            now - *came > COUNT_LASTS || answer.others.workers >= last.others.workers
        };
        if state.is_fit() && self.counted.as_ref().is_none_or(gives_way) {
            self.counted = Some((now, answer.clone()));
            self.ready_in_region = beat.ready_in_region;
        }
    }

    /// Stops replying through quiet balancers, and forgets long-silent ones if others are heard.
    pub fn check(&mut self, now: Time) {
        let hears_one = self
            .balancers
            .values()
            .any(|it| it.usability == Usability::Usable);
        self.next_quiet = Time::NEVER;
        self.balancers.retain(|address, known| {
            if !known.is_quiet(now) {
                let due = known.asked.map_or(Time::NEVER, |it| it + UNANSWERED);
                self.next_quiet = self.next_quiet.min(due);
                return true;
            }
            let last = known.contact.heard.unwrap_or(known.added);
            let stays = now - last <= MEMORY || !hears_one || self.seeds.contains(address);
            self.version +=
                u64::from(std::mem::take(&mut known.usability) != Usability::Absent || !stays);
            stays
        });
    }

    /// A worker that has stopped is not there for the answers, so it `expects` none.
    pub fn beat_all(&mut self, now: Time, expects: bool) {
        // Backends that start together drift apart, so that their heartbeats do not come in bursts.
        self.next_beat = now + (BEAT - BEAT / 1024 * (self.node.rng.next_u32() % 64));
        self.awaited.clear();
        self.beat(
            now,
            &Vec::from_iter(self.balancers.keys().copied()),
            expects,
        );
        if self.posts.iter().any(|it| it.news.state != State::Starting) {
            let answered = self.balancers().filter(|(_, it)| it.answer.is_some());
            self.node
                .store(now, answered.map(|(address, _)| address).collect());
        }
    }

    pub fn beat_awaited(&mut self, now: Time) {
        if !self.awaited.is_empty() {
            let awaited = std::mem::take(&mut self.awaited);
            self.beat(now, &awaited, true);
        }
    }

    fn beat(&mut self, now: Time, balancers: &[SocketAddr], expects: bool) {
        let pages = self.pages(now);
        let heard = self.balancers().filter(|(_, it)| it.contact.is_heard(now));
        let heard: Vec<_> = heard.map(|(address, _)| address).take(2).collect();
        for &address in balancers {
            let Some(known) = self.balancers.get_mut(&address) else {
                continue;
            };
            if expects && known.asked.is_none() {
                known.asked = Some(now);
                self.next_quiet = self.next_quiet.min(now + UNANSWERED);
            }
            for (page, posts) in pages.iter().zip(self.posts.chunks(PAGE)) {
                let mut page = BackendBeat {
                    has_no_other: heard == [address],
                    ..page.clone()
                };
                for (news, post) in page.workers.iter_mut().zip(posts) {
                    if news.progress == Progress::Running && post.cut_from.contains(&address) {
                        news.progress = Progress::Deaf;
                    }
                }
                (self.node).send(now, address, known.contact.stamp, Body::Backend(page));
            }
        }
    }

    fn pages(&mut self, now: Time) -> Vec<BackendBeat> {
        let mut secrets = SecretUse::of(&self.node.keys.secrets);
        let running = self
            .posts
            .iter()
            .filter(|it| it.news.state != State::Stopped);
        running
            .flat_map(|it| &it.secrets)
            .for_each(|it| secrets.need(*it));
        // A balancer may be unknown to another, when their seeds have gone.
        let heard = self
            .balancers()
            .filter(|(_, it)| it.usability != Usability::Absent);
        let heard: Vec<_> = heard.map(|(address, _)| address).collect();
        let one = (self.node.rng.next_u32() as usize).checked_rem(heard.len());
        let news = self.node.news(now, Vec::from_iter(one.map(|it| heard[it])));
        let as_it_stands = |post: &Post| WorkerNews {
            progress: if now - post.at < STUCK {
                post.news.progress
            } else {
                Progress::Stuck
            },
            ..post.news
        };
        let page = |posts: &[Post]| BackendBeat {
            news: news.clone(),
            secrets,
            named: self.named,
            worker_count: self.worker_count(),
            workers: posts.iter().map(as_it_stands).collect(),
            has_no_other: false,
            zone: self.zone,
            region: self.region,
            applications: self.applications,
            pools: None,
            note_age_ms: self.note.age_ms(now),
            is_holding: self.is_holding,
            vacant: None,
            refusers: (posts.iter()).rfold(0, |bits, it| bits << 1 | u32::from(it.refuses_some)),
        };
        self.posts
            .chunks(PAGE)
            .map(|it| page(it).only_for(&self.serves, self.outworn_epoch))
            .collect()
    }
}
