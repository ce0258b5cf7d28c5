//! A bridge's rules: a control part that publishes a [`View`], and a [`Phone`] for each TCP
//! connection, which decides from that view alone.
//!
//! A bridge talks only to balancers. They route its phones' datagrams like any others, and bring
//! the replies back, so it needs to know nothing of backends. See `journal/bridges.md`.

mod phone;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use homing_quic::Time;
use homing_route::tunnel::{Header, Kind, TunnelKeys};

pub use self::phone::{Due, Flooding, OPENING, Phone};
use crate::admin::{Request, Response, Status};
use crate::message::{Body, BridgeBeat, Entrance, Message, Neighbours, Tag, tag};
use crate::node::{Contact, Node};
use crate::timing::{MEMORY, UNHEARD};
use crate::{AddressError, Event, Fingerprint, Region, Report, Role, Secrets, Serves, State};

/// A phone cannot try another port behind a bridge, so heartbeats are quick. A balancer that has
/// missed two which another has answered gets no datagrams.
const BEAT: Duration = Duration::from_millis(50);
const MAX_BALANCERS: usize = 1024;
/// So many ports fit in a heartbeat.
pub const MAX_SOCKETS: usize = 320;

/// The control part. After any call that takes the time, drain `poll_transmit`, hand out the `view`
/// if it has changed, and read `next_timeout`.
pub struct Bridge {
    node: Node,
    seeds: Vec<SocketAddr>,
    balancers: BTreeMap<SocketAddr, Known>,
    view: Arc<View>,
    state: State,
    phones: u32,
    region: Option<Region>,
    entrance: Option<Entrance>,
    /// When a balancer last named some pool.
    pools_named: Option<Time>,
    next_beat: Time,
}

struct Known {
    contact: Contact,
    state: State,
    new_secret: Option<Fingerprint>,
    region: Option<Region>,
    /// When it last showed that it knows of pools.
    spoke_of_pools: Option<Time>,
    added: Time,
}

/// All that the handling of a phone's datagrams depends on.
#[derive(Clone, Debug)]
pub struct View {
    keys: TunnelKeys,
    /// The best that there are, in order.
    balancers: Vec<SocketAddr>,
    /// They would give a new session to the right pool. No worker can check that.
    may_place: bool,
    /// Other pools' addresses. One stays when its backends have gone, since all its phones then try a bridge.
    foreign: BTreeSet<Tag>,
    drain: Option<Drain>,
}

/// The first third of the grace is for a load balancer to notice. In the second, phones are asked
/// to move, a few at a time. The last is theirs to do it in.
#[derive(Clone, Copy, Debug)]
struct Drain {
    closes: Time,
    third: Duration,
}

/// A datagram for a phone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reply<'a> {
    pub client: SocketAddr,
    pub datagram: &'a [u8],
    /// It is no reset or doubt of a balancer's.
    pub is_from_backend: bool,
}

impl View {
    /// Takes a datagram that came to one of the bridge's sockets. `None` unless it is authentic, and for a phone.
    #[inline]
    pub fn open<'a>(&self, datagram: &'a [u8]) -> Option<Reply<'a>> {
        let (header, datagram) = Header::open(&self.keys, datagram).ok()?;
        (header.bridged && matches!(header.kind, Kind::ToPhone | Kind::Verdict)).then_some(Reply {
            client: header.client,
            datagram,
            is_from_backend: header.kind == Kind::ToPhone,
        })
    }

    /// Whether a connection that came to this address of the bridge's machine was meant for another pool.
    pub fn is_another_pools(&self, local: IpAddr) -> bool {
        self.foreign.contains(&tag(local))
    }

    /// Once this is false it stays so, and the listening socket is to be closed.
    pub fn accepts(&self, now: Time) -> bool {
        self.drain.is_none_or(|drain| now < drain.closes)
    }
}

impl Bridge {
    /// `address` is where it sends and receives its messages, and `seeds` are some balancers.
    /// `seed` must come from the operating system.
    pub fn new(
        now: Time,
        address: SocketAddr,
        seeds: Vec<SocketAddr>,
        secrets: Secrets,
        seed: [u8; 32],
    ) -> Result<Self, AddressError> {
        let (node, _) = Node::new(now, address, false, secrets, None, seed)?;
        let mut bridge = Self {
            view: Arc::new(View {
                keys: node.keys.tunnel,
                balancers: Vec::new(),
                may_place: true,
                foreign: BTreeSet::new(),
                drain: None,
            }),
            node,
            seeds: Vec::new(),
            balancers: BTreeMap::new(),
            state: State::Starting,
            phones: 0,
            region: None,
            entrance: None,
            pools_named: None,
            next_beat: now,
        };
        bridge.set_seeds(now, seeds);
        Ok(bridge)
    }

    /// `Arc::ptr_eq` tells whether it has changed.
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    /// It is unfit while it hears no fit balancer that can place its sessions.
    pub fn state(&self) -> State {
        self.state
    }

    pub fn report(&self, now: Time) -> Report {
        let fit = self.balancers.values().filter(|it| it.is_fit(now));
        let balancers = fit.count() as u16;
        Report {
            sessions: self.phones,
            ..Report::new(&self.node.keys, Role::Bridge { balancers }, self.state)
        }
    }

    /// A datagram to send from the bridge's address.
    pub fn poll_transmit(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        self.node.poll_transmit()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.node.poll_event()
    }

    pub fn next_timeout(&self) -> Time {
        self.next_beat
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if now < self.next_beat {
            return;
        }
        self.next_beat = now + BEAT;
        self.balancers.retain(|address, it| {
            now - it.contact.heard.unwrap_or(it.added) < MEMORY || self.seeds.contains(address)
        });
        self.review(now);
        for address in Vec::from_iter(self.balancers.keys().copied()) {
            self.beat(now, address);
        }
    }

    /// Takes a datagram that came to the bridge's address, and that [`View::open`] has not taken.
    pub fn handle_datagram(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        let Some(message) = self.node.open(now, datagram) else {
            return;
        };
        match (&message.body, message.from) {
            (Body::Request(request), _) => self.answer(now, from, &message, request.clone()),
            (Body::Balancer(_) | Body::Neighbours(_) | Body::Challenge { .. }, Some(sender)) => {
                self.hear(now, sender, &message);
            }
            _ => {}
        }
    }

    /// Call when connections have opened or closed. A drain ends when there are none.
    pub fn set_phones(&mut self, phones: u32) {
        self.phones = phones;
    }

    /// Call with the secret file's contents whenever they may have changed.
    pub fn set_secrets(&mut self, secrets: Secrets) {
        self.node.set_secrets(secrets);
        Arc::make_mut(&mut self.view).keys = self.node.keys.tunnel;
    }

    /// Has it use that region's balancers while one of them is fit and answers, since they place sessions there.
    pub fn set_region(&mut self, region: Option<Region>) {
        self.region = region;
    }

    /// Has the balancers give its phones' new sessions to the pool of `public`. `ports` are those of the
    /// sockets that each [`Phone`] is given. The phones of any past [`MAX_SOCKETS`] are of no named pool.
    pub fn stand_for(&mut self, public: SocketAddr, ports: impl IntoIterator<Item = u16>) {
        let ports = ports.into_iter().take(MAX_SOCKETS).collect();
        self.entrance = Some(Entrance {
            public,
            ports,
            is_of_a_pool: false,
        });
    }

    /// Says that the address of [`Self::stand_for`] is a pool's, so that no balancer may place its sessions that knows of none.
    pub fn insist_on_pool(&mut self) {
        self.entrance
            .iter_mut()
            .for_each(|it| it.is_of_a_pool = true);
    }

    /// Call when a seed's name resolves to other addresses.
    pub fn set_seeds(&mut self, now: Time, seeds: Vec<SocketAddr>) {
        seeds.iter().for_each(|seed| self.add(now, *seed));
        self.seeds = seeds;
    }

    /// Stops being ready, and has its phones move. The state becomes [`State::Stopped`] when they have
    /// all gone, and at the latest after `grace`. A later call can only shorten it.
    pub fn drain(&mut self, now: Time, grace: Duration) {
        let third = grace / 3;
        let drain = Drain {
            closes: now + third,
            third,
        };
        if self.view.drain.is_none_or(|it| drain.closes < it.closes) {
            Arc::make_mut(&mut self.view).drain = Some(drain);
            self.review(now);
        }
    }

    fn add(&mut self, now: Time, address: SocketAddr) {
        if self.balancers.len() < MAX_BALANCERS {
            self.balancers.entry(address).or_insert(Known {
                contact: Contact::default(),
                state: State::Starting,
                new_secret: None,
                region: None,
                spoke_of_pools: None,
                added: now,
            });
        }
    }

    fn is_of_a_pool(&self) -> bool {
        self.pools_named.is_some() || self.entrance.iter().any(|it| it.is_of_a_pool)
    }

    fn beat(&mut self, now: Time, to: SocketAddr) {
        let (echo, report) = (self.balancers[&to].contact.stamp, self.report(now));
        let entrance = self.entrance.clone().map(|it| Entrance {
            is_of_a_pool: self.is_of_a_pool(),
            ..it
        });
        (self.node).send(now, to, echo, Body::Bridge(BridgeBeat { report, entrance }));
    }

    fn hear(&mut self, now: Time, sender: SocketAddr, message: &Message) {
        let Some(known) = self.balancers.get_mut(&sender) else {
            return;
        };
        let run = known.contact.stamp.run;
        if !self.node.admit(now, sender, message, &mut known.contact) {
            return;
        }
        if let Body::Balancer(beat) = &message.body {
            (known.state, known.new_secret) = (beat.report.state, beat.report.secrets.new);
            known.region = beat.region;
            (beat.news.balancers.iter()).for_each(|it| self.add(now, *it));
        } else if let Body::Neighbours(neighbours) = &message.body {
            known.spoke_of_pools = Some(now);
            // The answer follows, and says what state it is in.
            if run != message.stamp.run {
                known.state = State::Starting;
            }
            self.meet(now, neighbours);
        } else if run != message.stamp.run {
            (known.state, known.spoke_of_pools) = (State::Starting, None);
            self.beat(now, sender);
        }
        self.review(now);
    }

    fn meet(&mut self, now: Time, Neighbours { own, foreign }: &Neighbours) {
        if !own.is_empty() || !foreign.is_empty() {
            self.pools_named = Some(now);
        }
        let known = &self.view.foreign;
        if own.iter().any(|it| known.contains(it)) || foreign.iter().any(|it| !known.contains(it)) {
            let known = &mut Arc::make_mut(&mut self.view).foreign;
            let is_full = known.len() > 4 * Serves::MOST_IN_A_FLEET;
            known.retain(|it| !is_full && !own.contains(it));
            known.extend(foreign);
        }
    }

    fn answer(&mut self, now: Time, from: SocketAddr, message: &Message, request: Request) {
        if !self.node.admit(now, from, message, &mut Contact::default()) {
            return;
        }
        let response = match request {
            Request::Status => Response::Status(Status {
                address: self.node.address,
                report: self.report(now),
                epoch_age_secs: self.node.epoch.age_secs(now),
                rotation_waits: None,
                has_just_started: false,
            }),
            Request::Drain => {
                self.node.emit(Event::DrainRequested);
                Response::Draining
            }
            Request::Version => Response::version(),
            Request::Ask(_) => Response::NoApplication,
            Request::Nodes { .. } | Request::Rotate { .. } | Request::Goodbye { .. } => {
                Response::NotABalancer
            }
        };
        (self.node).send(now, from, message.stamp, Body::Response(response));
    }

    /// Balancers are compared with each other and not with the clock, so a pause of the bridge's own blames none.
    fn review(&mut self, now: Time) {
        if self.pools_named.take_if(|at| now - *at >= MEMORY).is_some() {
            Arc::make_mut(&mut self.view).foreign.clear();
        }
        let is_of_a_pool = self.is_of_a_pool();
        let may_place = |it: &Known| !is_of_a_pool || it.knows_of_pools();
        let answered =
            || (self.balancers.iter()).filter_map(|(at, it)| Some((at, it, it.contact.reached?)));
        let is_near = |it: &Known| !Region::are_apart(self.region, it.region);
        let latest = answered().map(|it| it.2).max().unwrap_or_default();
        let ranked = answered().map(|(address, it, reached)| {
            let is_timely = latest - reached < 2 * BEAT;
            (
                (
                    it.is_fit(now),
                    is_timely,
                    may_place(it),
                    it.state.grade(),
                    is_near(it),
                ),
                *address,
            )
        });
        let best = ranked.clone().map(|it| it.0).max().unwrap_or_default();
        let chosen = ranked.filter(|it| it.0 == best).map(|it| it.1);
        if !chosen.clone().eq(self.view.balancers.iter().copied()) {
            Arc::make_mut(&mut self.view).balancers = chosen.collect();
        }
        // While it was down, the operator may have been told that every node holds a new secret.
        let fit = self.balancers.values().filter(|it| it.is_fit(now));
        let has_missed_secret = self.state == State::Starting
            && (fit.filter_map(|it| it.new_secret))
                .any(|it| self.node.keys.secrets.find(it).is_none());
        let (hears_a_fit_one, _, may_place, ..) = best;
        if self.view.may_place != may_place {
            Arc::make_mut(&mut self.view).may_place = may_place;
        }
        let can_place = (self.balancers.values()).any(|it| it.is_fit(now) && it.knows_of_pools());
        let hears_a_fit_one = hears_a_fit_one && (can_place || !is_of_a_pool);
        let state = match self.view.drain {
            _ if self.state == State::Stopped => State::Stopped,
            Some(drain) if self.phones == 0 || now >= drain.closes + 2 * drain.third => {
                State::Stopped
            }
            Some(_) => State::Draining,
            None if hears_a_fit_one && !has_missed_secret => State::Ready,
            None if self.state == State::Starting => State::Starting,
            None => State::Unfit,
        };
        if std::mem::replace(&mut self.state, state) != state {
            self.node.emit(Event::State(state));
            self.next_beat = now;
        }
    }
}

impl Known {
    fn knows_of_pools(&self) -> bool {
        (self.spoke_of_pools.zip(self.contact.heard))
            .is_some_and(|(at, heard)| heard - at < UNHEARD)
    }

    fn is_fit(&self, now: Time) -> bool {
        self.contact.is_heard(now) && self.state.is_fit()
    }
}
