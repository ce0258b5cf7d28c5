//! A balancer: a control part that publishes a [`View`], and a [`Forwarder`] for each packet
//! thread, which decides from that view alone.

mod detour;
mod directory;
mod floor;
mod footing;
mod forwarder;
mod guard;
mod hearing;
mod held;
mod inquiry;
mod lost_epoch;
mod members;
mod partition;
mod peers;
mod placement;
mod readiness;
mod retired;
mod rotation;
mod secrets;
mod strangers;
mod verdict;
mod view;
mod way_out;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use homing_quic::Time;
use homing_route::BackendRange;

pub use self::forwarder::{Action, Discard, Forwarder, Sightings};
pub use self::view::View;
use self::{footing::Footing, members::Members, partition::Outrun, peers::Peers};
use crate::node::Node;
use crate::stored::Later;
use crate::timing::{BEAT, CATCH_UP, EAGER_BEAT, MISSING, before};
use crate::{AddressError, Event, Report, Role, Secrets, Shed, State};

const TICK: Duration = Duration::from_millis(100);

/// Views come at most this often, however fast the members change.
const PUBLISH_GAP: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub struct BalancerConfig {
    /// Where this balancer sends from and receives inside the fleet.
    pub address: SocketAddr,
    pub range: BackendRange,
    /// Some balancers; it may be among them. The rest are learnt from them.
    pub seeds: Vec<SocketAddr>,
    /// The epoch rises when it is this old. `None` leaves that to operators.
    pub rotate_every: Option<Duration>,
    /// How long the phones of a lost worker may go on using its IDs: over their idle timeout.
    pub phone_memory: Duration,
    /// No fleet has run under this secret, so no phone holds an ID. Otherwise a balancer that has no
    /// running one to catch up from keeps every key for `phone_memory`.
    pub new_fleet: bool,
    /// Public addresses that it can send from. Other nodes are told the first eight. Workers learn
    /// of any other when a packet for it comes through this balancer.
    pub publics: Vec<SocketAddr>,
}

impl BalancerConfig {
    pub fn new(address: SocketAddr, range: BackendRange, seeds: Vec<SocketAddr>) -> Self {
        Self {
            address,
            range,
            seeds,
            rotate_every: Some(Duration::from_secs(24 * 3600)),
            phone_memory: Duration::from_secs(200),
            new_fleet: false,
            publics: Vec::new(),
        }
    }
}

/// The control part. After any call that takes the time, drain `poll_transmit`, give the
/// forwarders the `view` if it has changed, and read `next_timeout`.
pub struct Balancer {
    config: BalancerConfig,
    node: Node,
    members: Members,
    peers: Peers,
    view: Arc<View>,
    started: Time,
    footing: Footing,
    floor: floor::Floor,
    strangers: strangers::Strangers,
    outrun: Outrun,
    ways_out: way_out::WaysOut,
    next_retired_log: Time,
    /// When any other node last gave a sign of life.
    heard_anyone: Option<Time>,
    /// It has had the epoch from a worker, or from a balancer that had caught up.
    knows_epoch: bool,
    /// `None` while no phone can hold an ID of a lost epoch.
    search: Option<Arc<lost_epoch::Search>>,
    readiness: readiness::Readiness,
    last_tick: Time,
    next_tick: Time,
    next_beat: Time,
    published: Time,
    /// The view is out of date.
    changed: bool,
    /// Loads have changed, which can wait for the next heartbeat.
    loads_changed: bool,
    /// From the members, as of the last tick.
    census: members::Census,
    needs: secrets::Needs,
    directory: directory::Directory,
    shedding: Shed,
    rotation_overdue: bool,
    stop_at: Time,
}

impl Balancer {
    /// `stored` is the state file, if there is one. `seed` must come from the operating system.
    pub fn new(
        now: Time,
        config: BalancerConfig,
        secrets: Secrets,
        stored: Option<&[u8]>,
        seed: [u8; 32],
    ) -> Result<Self, AddressError> {
        let (node, remembered) = Node::new(now, config.address, true, secrets, stored, seed)?;
        let members = Members::default();
        let mut peers = Peers::new(config.address);
        for &address in config.seeds.iter().chain(&remembered.balancers) {
            peers.add(now, address);
        }
        for &address in &remembered.later.drained {
            peers.add_drained(now, address);
        }
        let search = Some(lost_epoch::Search::new(
            node.keys.clone(),
            lost_epoch::Scope::AHEAD,
            0,
        ));
        Ok(Self {
            view: Arc::new(View::new(
                now,
                &node,
                config.range,
                &members,
                None,
                search.clone(),
                Default::default(),
            )),
            footing: Footing::default(),
            floor: floor::Floor::new(remembered.later.counted),
            strangers: strangers::Strangers::default(),
            outrun: Outrun::default(),
            ways_out: way_out::WaysOut::default(),
            next_retired_log: now,
            search,
            readiness: readiness::Readiness::default(),
            config,
            node,
            members,
            peers,
            started: now,
            heard_anyone: None,
            knows_epoch: false,
            last_tick: now,
            next_tick: now,
            next_beat: now,
            published: now,
            changed: false,
            loads_changed: false,
            census: members::Census::default(),
            needs: secrets::Needs::new(remembered.later.settled_on),
            directory: directory::Directory::new(remembered.later.greatest_note),
            shedding: Shed::Nothing,
            rotation_overdue: false,
            stop_at: Time::NEVER,
        })
    }

    /// `Arc::ptr_eq` tells whether it has changed.
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    pub fn state(&self) -> State {
        self.node.state()
    }

    /// Whether the router should send it traffic. It forwards whatever it gets regardless.
    pub fn is_ready(&self) -> bool {
        self.state() == State::Ready
    }

    /// It needs every secret that it knows any node to need.
    pub fn report(&self) -> Report {
        let peers = self.ready_peers(self.last_tick);
        self.own_report().needing(peers.flat_map(|it| it.needed()))
    }

    /// What this balancer's heartbeats say of it.
    fn own_report(&self) -> Report {
        let workers = self.census.heard;
        Report {
            oldest_epoch: self.census.oldest_epoch,
            ..self.node.report(Role::Balancer { workers })
        }
        .needing(self.needs.own.iter().copied())
    }

    /// A datagram to send from the balancer's address.
    pub fn poll_transmit(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        self.node.poll_transmit()
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.node.poll_event()
    }

    /// New contents for the state file, to be written atomically.
    pub fn take_stored(&mut self) -> Option<Vec<u8>> {
        self.node.take_stored()
    }

    pub fn next_timeout(&self) -> Time {
        self.next_tick.min(self.view_due())
    }

    pub fn handle_timeout(&mut self, now: Time) {
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.find_footing(now);
            self.last_tick = now;
            self.judge(now);
            self.watch_peers(now);
            self.find_ways_out(now);
            let since = before(now, self.config.phone_memory);
            self.census = self.members.census(since);
            self.ration_searches(now);
            self.changed |= self.stranded_epoch(now) != self.view.stranded_epoch();
            self.hold_keys_of_the_lost(now);
            self.count_needs(now);
            self.signal_across_cut(now);
            self.update_state(now);
            if now >= self.next_beat {
                self.beat_peers(now);
            }
        }
        if now >= self.view_due() {
            self.publish(now);
        }
    }

    /// Call with the secret file's contents whenever they may have changed.
    pub fn set_secrets(&mut self, now: Time, secrets: Secrets) {
        self.node.set_secrets(secrets);
        self.count_needs(now);
    }

    /// Says what the packet loop is turning away. Workers are told, and hold work back.
    pub fn set_shedding(&mut self, shedding: Shed) {
        self.shedding = shedding;
    }

    /// Call when a seed's name resolves to other addresses.
    pub fn set_seeds(&mut self, now: Time, seeds: Vec<SocketAddr>) {
        for &seed in &seeds {
            self.peers.add(now, seed);
        }
        self.config.seeds = seeds;
    }

    /// Stops being ready, and has workers reply through other balancers. The state becomes
    /// [`State::Stopped`] after `grace`, which should cover the router's failover.
    pub fn drain(&mut self, now: Time, grace: Duration) {
        self.stop_at = self.stop_at.min(now + grace);
        self.update_state(now);
    }

    /// New keys do not wait: after a pause they may be the only ones that open phones' IDs.
    /// Nor does a new kind of note, whose backend takes the answer to mean that others will be told.
    fn view_due(&self) -> Time {
        if !Arc::ptr_eq(&self.view.keys, &self.node.keys) || self.directory.lacks_a_kind {
            self.published
        } else if self.changed {
            self.published + PUBLISH_GAP
        } else {
            Time::NEVER
        }
    }

    fn publish(&mut self, now: Time) {
        let search = self.present_search();
        self.view = Arc::new(View::new(
            now,
            &self.node,
            self.config.range,
            &self.members,
            self.stranded_epoch(now),
            search,
            self.ways_out.elsewhere.clone(),
        ));
        self.directory.rebuild(&self.members);
        (self.published, self.changed, self.loads_changed) = (now, false, false);
    }

    fn watch_peers(&mut self, now: Time) {
        for event in self.peers.tick(now, &self.footing, &self.config.seeds) {
            self.node.emit(event);
        }
    }

    fn update_state(&mut self, now: Time) {
        let alone = self.heard_anyone.is_none_or(|heard| now - heard >= MISSING);
        let cannot_route = self.cannot_route(now);
        let state = if now >= self.stop_at {
            State::Stopped
        } else if self.stop_at != Time::NEVER {
            State::Draining
        } else if self.state() == State::Starting && !self.has_caught_up(now) {
            State::Starting
        } else if self.needs.stands_aside || self.node.is_retired {
            State::LacksSecret
        } else if self.is_cut_off(now) || cannot_route || alone && self.peers.any_ever_heard(now) {
            // A fleet's only balancer stays in service, since no other could do better.
            State::Isolated
        } else {
            State::Ready
        };
        let was_starting = self.state() == State::Starting;
        if self.node.set_state(state) {
            if was_starting {
                self.find_footing(now);
                // Another may catch up from the heartbeat below, and must get the hold with it.
                self.hold_unknown_keys();
                self.hold_keys_of_the_lost(now);
                self.count_needs(now);
            }
            if state.is_leaving() {
                self.recount(now);
            }
            self.publish(now);
            self.beat_peers(now);
            if was_starting || state.is_leaving() {
                self.beat_workers(now, &[]);
            }
        }
    }

    /// It hears as many workers as a running balancer does, or has listened for a whole heartbeat.
    fn has_caught_up(&self, now: Time) -> bool {
        // Balancers that restart together may all have old disks, and only a paused worker the epoch.
        let listened = now - self.started.max(self.footing.woke) >= CATCH_UP && self.knows_epoch;
        listened
            || self
                .peers
                .most_workers()
                .is_some_and(|most| self.census.heard >= most)
    }

    fn beat_peers(&mut self, now: Time) {
        self.next_beat = now
            + if self.state() == State::Starting {
                EAGER_BEAT
            } else {
                BEAT
            };
        self.changed |= self.loads_changed;
        self.choose_secret(now);
        self.rotate_if_due(now);
        let acquaintances = self.review_acquaintances(now);
        for address in self.peers.addresses() {
            self.beat_peer(now, address, self.state() == State::Starting);
        }
        let later = Later {
            roll: self.roll(now).map(|told| told.roll),
            counted: self.counted(),
            drained: self.peers.drained(),
            settled_on: self.needs.settled_on,
            greatest_note: self.directory.greatest_ever.clone(),
            acquaintances,
            ..Later::default()
        };
        self.node.store(now, self.peers.to_remember(), later);
    }
}
