//! The real engine: every node is its own process, and phones speak to it over real sockets.
//!
//! A run takes one machine, or many that each [`play`] a share and never take an order from
//! another: all they have in common is the command line, the fleet's files and time 0.

mod against;
mod alias;
mod blame;
mod breaches;
mod bridges;
mod bundle;
mod casebook;
mod clock;
mod conductor;
mod control;
mod cost;
mod delay_line;
mod delays;
mod edge;
mod firewall;
mod fleet;
mod health;
#[cfg(test)]
mod inquest_tests;
mod install;
mod intake;
mod layout;
mod link;
mod memory;
mod muster;
mod nat;
mod phones;
mod process;
mod progress;
mod receipts;
mod relay;
mod rotate;
mod sampler;
pub(crate) mod schedule;
mod senders;
mod share;
mod sounder;
#[cfg(test)]
mod tests;
mod trunk;
mod trust;
mod twins;
mod vitals;
mod waits;
mod ways;
mod weather;

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Barrier, Mutex, mpsc};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant, SystemTime};

use anyhow::anyhow;
use signal_hook::consts::{SIGINT, SIGTERM};

pub use against::against;
pub use firewall::Firewall;
pub use install::read_token_key;
pub use layout::Layout;
pub use muster::Muster;
pub use share::{Share, Verdict, merge};

use self::alias::Aliases;
use self::bridges::Bridges;
use self::casebook::Casebook;
use self::clock::Clock;
use self::conductor::Conductor;
use self::edge::Edge;
use self::fleet::Fleet;
use self::health::Service;
use self::install::Install;
use self::link::Link;
use self::phones::Phones;
use self::process::Group;
use self::relay::Relay;
use self::schedule::Notice;
use self::sounder::Sounder;
use self::trunk::Trunk;
use self::twins::Twins;
use crate::check::Node;
use crate::report::Machine;
use crate::scenario::Scenario;
use crate::world::{Shard, ShardConfig};

/// All that one machine needs to know of a run.
pub struct Plan {
    pub scenario: Arc<Scenario>,
    pub layout: Layout,
    pub part: Part,
    pub faults: Faults,
    /// Takes the nodes' logs and disks.
    pub dir: PathBuf,
    /// The files of `homing init` that all machines share. `None` makes new ones.
    pub fleet_files: Option<PathBuf>,
    /// The `homing` that the nodes run, if it is not this one.
    pub program: Option<PathBuf>,
    pub balancer_threads: u32,
    pub store_photos: bool,
    /// Backends reply straight from the public address.
    pub direct_return: bool,
    /// Someone has made the links between balancers and backends lose packets.
    pub lossy_fleet: bool,
    /// `KEY=VALUE` settings for every node.
    pub settings: Vec<String>,
    /// The phones whose every packet is printed.
    pub traced: Range<u32>,
}

/// How much of a run this machine plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    Whole,
    /// What the layout puts on `host`. `mtu` is the largest IP packet between machines.
    Host {
        host: Ipv4Addr,
        /// `None` leaves it to the [`Muster`].
        start: Option<SystemTime>,
        mtu: u16,
    },
}

/// Who makes the scenario's faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Faults {
    Ours,
    /// Someone else, on whole machines, up to `slack` after the scheduled times.
    Outside {
        slack: Duration,
    },
}

impl Plan {
    /// The settings of every node. The store is outside all their disks, unless `--set` moves it.
    fn all_settings(&self) -> impl Iterator<Item = String> {
        let store = format!("courier.photos={}", self.dir.join("photos").display());
        [store].into_iter().chain(self.settings.iter().cloned())
    }

    /// On one machine each balancer listens on an address of its own, which stands for the one that they
    /// all have. Balancers are told so, unless they could not act on it.
    fn hides_own_addresses(&self) -> bool {
        let may_use_xdp = (self.settings.iter()).any(|it| it.starts_with("balancer.xdp"));
        self.part == Part::Whole && self.program.is_none() && !self.direct_return && !may_use_xdp
    }

    fn runs(&self, node: Node) -> bool {
        self.is_here(|| *self.layout.tunnel(node).ip())
    }

    fn shards(&self) -> Vec<u32> {
        let here =
            |shard: &u32| self.is_here(|| self.layout.phone_hosts[self.layout.shard_host(*shard)]);
        (0..self.layout.shards).filter(here).collect()
    }

    fn is_here(&self, ip: impl Fn() -> Ipv4Addr) -> bool {
        match self.part {
            Part::Whole => true,
            Part::Host { host, .. } => ip() == host,
        }
    }

    fn edges(&self) -> anyhow::Result<Vec<Edge>> {
        let faces_phones = |host| {
            self.layout.balancer_hosts.contains(host)
                || self.direct_return && self.layout.backend_hosts.contains(host)
        };
        match self.part {
            Part::Host { ref host, mtu, .. } if faces_phones(host) => {
                let open = |thread| Edge::open(&self.layout, *host, thread, mtu);
                (0..layout::EDGE_THREADS).map(open).collect()
            }
            _ => Ok(Vec::new()),
        }
    }

    fn phones(
        &self,
        install: &Install,
        index: u32,
        trunk: Option<&mut Trunk>,
    ) -> anyhow::Result<(Phones, mpsc::Sender<Notice>)> {
        let shards = self.layout.shards;
        let mut shard = Shard::new(ShardConfig {
            scenario: Arc::clone(&self.scenario),
            index,
            shards,
            client: install.client()?,
            token_key: install.token_key()?,
        })?;
        shard.trace(self.traced.clone());
        if self.store_photos {
            shard.keep_receipts();
        }
        if let Faults::Outside { slack } = self.faults {
            shard.judge().expect_late_faults(slack);
        }
        if self.lossy_fleet {
            shard.judge().expect_loss_in_fleet();
        }
        shard.judge().keep_evidence();
        let twins = (self.part != Part::Whole).then(|| {
            shard.judge().keep_crossings();
            Twins::new(index)
        });
        let (checker, notices) = mpsc::channel();
        let aliases = Aliases::new(&self.scenario, index, shards);
        Ok((
            Phones {
                shard,
                link: Link::open(self, index, trunk)?,
                bridges: Bridges::new(&install.client()?)?,
                aliases,
                notices,
                twins,
                casebook: Casebook::new(index, shards),
            },
            checker,
        ))
    }

    /// What all the machines of one run have in common.
    fn description(&self) -> String {
        let options = (self.direct_return, self.store_photos, self.faults);
        format!("{:?}{:?}{options:?}", self.scenario, self.layout)
    }

    /// Refuses a machine that cannot play its part, and describes one that can.
    fn check_machine(&self) -> anyhow::Result<Machine> {
        let Part::Host { host, mtu, .. } = self.part else {
            return Ok(Machine::default());
        };
        let most = link::bind(std::net::SocketAddrV4::new(host, 0))?.largest_payload();
        anyhow::ensure!(
            most.is_none_or(|it| usize::from(mtu) <= it + 28),
            "the interface of {host} carries no packet of {mtu} bytes: lower --mtu"
        );
        let phones = self.scenario.phones() as usize / self.layout.shards as usize;
        memory::ensure_room_for(phones * self.shards().len())?;
        let roles = self.layout.roles().into_iter();
        Ok(Machine {
            host: host.to_string(),
            roles: Vec::from_iter(
                roles
                    .filter(|it| it.1.contains(&host))
                    .map(|it| it.0.into()),
            ),
            cores: thread::available_parallelism()?.get(),
            trial_ms: sampler::trial().as_secs_f32() * 1e3,
            ..Machine::default()
        })
    }

    fn empty_share(&self) -> Share {
        Share {
            run: self.description(),
            host: match self.part {
                Part::Whole => "the machine".into(),
                Part::Host { host, .. } => host.to_string(),
            },
            place: match self.part {
                Part::Whole => None,
                Part::Host { host, .. } => Some((host, self.layout.clone())),
            },
            shards: self.shards(),
            all_shards: self.layout.shards,
            lossy_fleet: self.lossy_fleet,
            ..Share::default()
        }
    }
}

/// Plays this machine's share of a run. No process outlives the call.
pub fn play(
    plan: &Plan,
    firewall: Option<&Firewall>,
    muster: Option<&Muster>,
) -> anyhow::Result<Share> {
    let launched = Instant::now();
    let machine = plan.check_machine()?;
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&interrupted))?;
    }
    let scenario = &*plan.scenario;
    alias::ensure_enough_ips(scenario)?;
    let (files, balancers) = (plan.fleet_files.as_deref(), scenario.fleet.balancers);
    let quorum = schedule::quorum(&plan.scenario);
    let install = Install::new(
        plan.dir.join("fleet"),
        plan.program.clone(),
        files,
        &plan.layout,
        balancers,
        quorum,
    )?;
    if plan.store_photos && plan.runs(Node::Backend(0)) {
        receipts::create_store(plan, &install)?;
    }
    let group = Group::new()?;
    let fleet = Fleet::start(plan, &install, &group, firewall)?;
    let edges = plan.edges()?;
    let (mut trunk, sounder, relay) = match plan.part {
        Part::Whole => (None, None, None),
        Part::Host { host, mtu, .. } => (
            Trunk::open(&plan.layout, host, mtu)?,
            Some(Sounder::open(&plan.layout, host)?),
            Some(Relay::open(&plan.layout, host, plan.direct_return)?),
        ),
    };
    let mut share = Share {
        machine,
        ..plan.empty_share()
    };
    let shards = share
        .shards
        .iter()
        .map(|index| plan.phones(&install, *index, trunk.as_mut()));
    let (phones, checkers): (Vec<_>, Vec<_>) = shards.collect::<anyhow::Result<_>>()?;
    let progress: Vec<_> = phones.iter().map(|_| Mutex::default()).collect();
    let (clock, service) = (&Clock::default(), &Service::new(plan.layout.balancers));
    let tcp_service = &Service::new(plan.layout.bridges);
    let stocked = &Barrier::new(phones.len() + 1);

    let mut receipts = Vec::new();

    thread::scope(|scope| {
        let watched = if phones.is_empty() {
            0
        } else {
            plan.layout.balancers
        };
        for number in 0..watched {
            let admin = plan.layout.admin(Node::Balancer(number));
            spawn(scope, "router", move || {
                service.watch(number, admin, scenario.fleet.failover, clock)
            });
        }
        for number in 0..plan.layout.bridges {
            let admin = plan.layout.admin(Node::Bridge(number));
            scope.spawn(move || tcp_service.watch(number, admin, scenario.fleet.failover, clock));
        }
        let start_edge = |edge: Edge| spawn(scope, "edge", move || edge.run(clock));
        let edges: Vec<_> = edges.into_iter().map(start_edge).collect();
        let trunk = trunk.map(|trunk| spawn(scope, "trunk", move || trunk.run(clock)));
        let sounder = sounder.map(|it| spawn(scope, "sounder", move || it.run(clock)));
        let sampler = relay.map(|relay| {
            spawn(scope, "relay", move || relay.run(clock));
            spawn(scope, "sampler", || sampler::run(clock))
        });
        let shards = phones.into_iter().zip(&progress);
        let shards = shards.map(|(mut phones, progress)| {
            spawn(scope, "phones", move || {
                memory::reserve_for(phones.shard.phones());
                phones.shard.size_tables();
                stocked.wait();
                phones.run(clock, &plan.layout, [service, tcp_service], progress)
            })
        });
        let shards: Vec<_> = shards.collect();
        stocked.wait();
        let operator = share
            .shards
            .contains(&0)
            .then(|| scope.spawn(|| rotate::rotate(scenario, &install, &group, clock)));

        let ended = spawn(scope, "intake", || intake::of_ended(plan, clock));
        let vitals = spawn(scope, "vitals", || vitals::run(plan, clock));

        let mut conductor = Conductor {
            plan,
            fleet,
            clock,
            service,
            checkers,
            progress: &progress,
            interrupted: &interrupted,
        };
        let usage = conductor.await_start(muster).and_then(|ready| {
            share.machine.launched_s = clock.seconds_at(launched) as f32;
            share.machine.ready_s = clock.seconds_at(ready) as f32;
            conductor.conduct(|| shards.iter().all(ScopedJoinHandle::is_finished))
        });
        clock.stop();
        share.usage = usage?;
        share.crashes = std::mem::take(&mut conductor.fleet.crashes);
        share.results.traffic.datagrams_to_backends =
            join(ended)? + intake::of_running(plan, &conductor.fleet.running());
        drop(conductor);
        for shard in shards {
            let played = join(shard)?;
            share.results.merge(played.results);
            share.at_phones += played.traffic;
            share.control.merge(&played.control);
            share.casebooks.push(played.casebook);
            receipts.extend(played.receipts);
        }
        share.machine.samples = sampler.map(join).transpose()?.unwrap_or_default();
        share.vitals = join(vitals)?;
        share.weather = sounder.map(join).transpose()?.unwrap_or_default();
        if let Some((dropped, weather)) = trunk.map(join).transpose()? {
            share.at_phones.dropped += dropped;
            share.weather.merge(weather);
        }
        for edge in edges {
            let (traffic, weather) = join(edge)?;
            share.at_edge += traffic;
            share.weather.merge(weather);
        }
        share.rotations = operator.map(join).transpose()?.unwrap_or_default();
        anyhow::Ok(())
    })?;
    let read_back = receipts::read_back(plan, &install, scenario.duration, &receipts)?;
    share.results.merge(read_back);
    Ok(share)
}

/// Names the busy threads, so that a profile tells them from the fleet's.
fn spawn<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    work: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    let thread = thread::Builder::new().name(name.into());
    thread
        .spawn_scoped(scope, work)
        .expect("a thread can be started")
}

fn join<T>(thread: ScopedJoinHandle<T>) -> anyhow::Result<T> {
    thread
        .join()
        .map_err(|_| anyhow!("a thread of the simulator panicked"))
}
