//! The life of a node's process: start, report, reload, drain, exit.

mod access;
mod admin;
mod application;
mod applications;
pub mod backend;
mod balancer;
pub mod bridge;
#[cfg_attr(not(feature = "courier"), path = "no_courier.rs")]
pub mod courier;
mod gateways;
mod identity;
mod issuers;
mod overload;
mod panics;
mod reload;
mod renewal;
pub mod sidecar;
mod systemd;
mod tls;

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use homing_fleet::{Report, Secrets, State};
use homing_host::metrics;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval};

pub use access::Pass;
use admin::Verdict;
pub use admin::is_ready;
pub use application::{Application, Drain, Wait};
pub use identity::Identity;
pub use metrics::Metrics;
use renewal::Renewal;
pub use tls::Tls;

use crate::config::{Config, ConfigArgs, Override};
use crate::host::{raise_file_limit, unix_time};
use crate::logging::Logger;
use crate::signals::{Request, Signals};

const LOOK_AT_CERTIFICATE: Duration = Duration::from_secs(5);
const LOOK_UP_SEEDS: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Balancer,
    Backend,
    Bridge,
    Sidecar,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Balancer => "balancer",
            Self::Backend => "backend",
            Self::Bridge => "bridge",
            Self::Sidecar => "sidecar",
        }
    }

    /// The table that has its address and its threads.
    pub fn table(self) -> &'static str {
        match self {
            Self::Sidecar => "backend",
            _ => self.name(),
        }
    }
}

#[derive(clap::Args)]
pub struct NodeArgs {
    #[command(flatten)]
    config: ConfigArgs,
    /// This node's address inside the fleet. A backend's workers take this port and the next ones.
    #[arg(long, value_name = "IP:PORT")]
    tunnel: Option<SocketAddr>,
    /// Packet threads [default: one per core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroU16>,
    /// Where to serve /live, /ready and /metrics [default: 127.0.0.1:9464]
    #[arg(long, value_name = "IP:PORT")]
    admin: Option<SocketAddr>,
    /// Where to keep this node's state
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
}

impl NodeArgs {
    pub fn settings(self, role: Role) -> Result<ConfigArgs> {
        let Self {
            mut config,
            tunnel,
            threads,
            admin,
            state,
        } = self;
        let state = state.map(std::path::absolute).transpose()?;
        let options = [
            tunnel.map(|address| Override::new(role.table(), "tunnel", address.to_string())),
            threads.map(|threads| Override::new(role.table(), "threads", u32::from(threads.get()))),
            admin.map(|address| Override::new("node", "admin", address.to_string())),
            state.map(|dir| Override::new("node", "state", dir.display().to_string())),
        ];
        config.set.extend(options.into_iter().flatten());
        Ok(config)
    }
}

/// For the roles that phones reach.
#[derive(clap::Args)]
pub struct PublicArgs {
    /// The public address, which is a balancer's on UDP and a bridge's on TCP [default: [::]:443]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    #[command(flatten)]
    node: NodeArgs,
}

impl PublicArgs {
    pub async fn run<S: Service>(self) -> Result<()> {
        let mut settings = self.node.settings(S::ROLE)?;
        let set = |it: SocketAddr| Override::new(S::ROLE.name(), "listen", it.to_string());
        settings.set.extend(self.listen.map(set));
        run::<S>(settings).await
    }
}

/// What the roles do differently.
pub trait Service: Sized + Send + Sync + 'static {
    const ROLE: Role;
    /// Whether `reconfigure` takes `backend.serves`.
    const RELOADS_POOLS: bool = false;

    fn start(config: &Config, secrets: Secrets, seeds: Vec<SocketAddr>) -> Result<Self>;
    /// What it tells the fleet: one report, or one for each of a backend's workers.
    fn reports(&self) -> Vec<Report>;
    fn is_ready(&self) -> bool;
    /// A service manager need not wait until it is ready.
    fn has_started(&self) -> bool {
        false
    }
    /// Whether a balancer has a backend for a new session that comes to this public address.
    fn serves(&self, _public: SocketAddr) -> bool {
        true
    }
    /// What a router is told of a node that has grades.
    fn announced(&self) -> Option<State> {
        None
    }
    fn is_alive(&self) -> bool;
    fn metrics(&self, metrics: &mut Metrics);
    /// Takes the settings that are particular to this role: all of them or, on an error, none.
    fn reconfigure(&self, config: &Config) -> Result<()>;
    /// The chain and key in force, if it shows any.
    fn identity(&self) -> Option<Identity> {
        None
    }
    /// Replaces those alone. `config` is in force already.
    fn set_identity(&self, _config: &Config, _identity: Identity) -> Result<()> {
        Ok(())
    }
    fn set_fleet(&self, secrets: Secrets, seeds: Vec<SocketAddr>);
    /// Waits until `homing drain` has told it to go, or it has failed.
    async fn dismissed(&self) -> Result<()>;
    async fn drain(&self, config: &Config);
    /// Ends whatever the drain has left.
    async fn stop(&self) -> Result<()>;
}

struct Node<S> {
    service: S,
    logger: Logger,
    loaded_at_s: AtomicU64,
    failed_reloads: AtomicU64,
}

pub async fn run<S: Service>(args: ConfigArgs) -> Result<()> {
    let mut signals = Signals::listen()?;
    let config = args.load()?;
    let (logger, _flush_on_exit) = Logger::install(&config.log);
    raise_file_limit()?;
    panics::end_the_process();

    let (tunnel, admin) = (config.tunnel(S::ROLE)?, config.node.admin);
    let listener = TcpListener::bind(admin).await.with_context(|| {
        format!(
            "{}: cannot listen on {admin}",
            config.origin.at("node.admin")
        )
    })?;
    let mut settings = tokio::select! {
        settings = reload::Settings::new(args, config) => settings?,
        () = signals.stop() => return Ok(()),
    };
    let node = Arc::new(Node {
        service: S::start(
            &settings.config,
            settings.secrets.clone(),
            settings.seeds.clone(),
        )?,
        logger,
        loaded_at_s: unix_time().into(),
        failed_reloads: 0.into(),
    });
    tokio::spawn(admin::serve(listener, Arc::clone(&node)));
    tracing::info!(role = S::ROLE.name(), %tunnel, %admin, version = env!("CARGO_PKG_VERSION"), commit = env!("HOMING_COMMIT"), "started");

    tokio::select! {
        () = node.attend(&mut settings, &mut signals) => {}
        outcome = node.service.dismissed() => outcome?,
        never = systemd::report(&*node, || node.service.has_started()) => match never {},
    }
    tracing::info!(%tunnel, "draining");
    let config = settings.config.clone();
    tokio::select! {
        () = node.service.drain(&config) => {}
        () = node.attend(&mut settings, &mut signals) => {}
        never = systemd::report_drain() => match never {},
    }
    node.service.stop().await?;
    tracing::info!(%tunnel, "stopped");
    Ok(())
}

impl<S: Service> Node<S> {
    /// Keeps the settings, the seeds and the certificate up to date, until a signal says to stop.
    async fn attend(&self, settings: &mut reload::Settings, signals: &mut Signals) {
        let mut look_up = interval(LOOK_UP_SEEDS);
        look_up.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut look_at_files = interval(LOOK_AT_CERTIFICATE);
        look_at_files.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut lookups, mut renewal) = (JoinSet::new(), Renewal::default());
        loop {
            tokio::select! {
                request = signals.next() => match request {
                    Request::Reload => {
                        self.reload(settings);
                        lookups = JoinSet::new();
                        look_up.reset_immediately();
                    }
                    Request::Stop => return,
                },
                _ = look_up.tick(), if lookups.is_empty() => {
                    let config = settings.config.clone();
                    lookups.spawn(async move { config.seeds().await });
                }
                _ = look_at_files.tick() => renewal.look(&settings.config, &self.service),
                Some(seeds) = lookups.join_next() => {
                    settings.set_seeds(seeds.unwrap_or_else(|it| Err(it.into())), &self.service);
                }
            }
        }
    }

    fn reload(&self, settings: &mut reload::Settings) {
        match settings.reload(&self.service) {
            Ok(()) => {
                self.logger.apply(&settings.config.log);
                self.loaded_at_s.store(unix_time(), Ordering::Relaxed);
                self.failed_reloads.store(0, Ordering::Relaxed);
                tracing::info!("reloaded");
            }
            Err(error) => {
                self.failed_reloads.fetch_add(1, Ordering::Relaxed);
                tracing::error!(
                    cause = format!("{error:#}"),
                    "reload refused; the old settings stay"
                );
            }
        }
    }
}

/// A worker stops as soon as it is empty, and its node drains until the last one has.
fn is_draining(reports: &[Report]) -> bool {
    let mut states = reports.iter().map(|report| report.state);
    states.any(|state| matches!(state, State::Draining | State::Stopped))
}

impl<S: Service> admin::Observed for Node<S> {
    fn liveness(&self) -> Verdict {
        if self.service.is_alive() {
            Ok("live")
        } else {
            Err("stuck")
        }
    }

    fn grade(&self) -> Verdict {
        let state = self.readiness()?;
        Ok(self.service.announced().map_or(state, State::name))
    }

    fn serves(&self, public: SocketAddr) -> bool {
        self.service.serves(public)
    }

    fn readiness(&self) -> Verdict {
        let reports = self.service.reports();
        if self.service.is_ready() {
            let degraded = reports
                .iter()
                .map(|it| it.state)
                .find(|it| *it == State::Degraded);
            return Ok(degraded.unwrap_or(State::Ready).name());
        }
        if is_draining(&reports) {
            return Err(State::Draining.name());
        }
        let mut states = reports.iter().map(|report| report.state);
        Err(states
            .find(|&state| state != State::Ready)
            .unwrap_or(State::Starting)
            .name())
    }

    fn metrics(&self) -> Metrics {
        let reports = self.service.reports();
        let report = reports
            .iter()
            .min_by_key(|report| report.epoch)
            .expect("a node has a thread");
        let mut metrics = Metrics::default();
        metrics.info(
            "node_info",
            "This process",
            [
                ("role", S::ROLE.name()),
                ("version", env!("CARGO_PKG_VERSION")),
                ("commit", env!("HOMING_COMMIT")),
            ],
        );
        metrics.gauge(
            "ready",
            "1 while the node takes new traffic",
            self.service.is_ready(),
        );
        metrics.gauge("draining", "1 while the node drains", is_draining(&reports));
        metrics.gauge("key_epoch", "The epoch of the ID key", report.epoch);
        metrics.gauge(
            "secrets_held",
            "2 while the fleet secret is being replaced",
            1 + u8::from(report.secrets.new.is_some()),
        );
        metrics.gauge(
            "config_loaded_timestamp_seconds",
            "When the settings in force were read",
            self.loaded_at_s.load(Ordering::Relaxed),
        );
        metrics.gauge(
            "config_failed_reloads",
            "Reloads refused since the last good one",
            self.failed_reloads.load(Ordering::Relaxed),
        );
        self.logger.add_metrics(&mut metrics);
        self.service.metrics(&mut metrics);
        metrics
    }
}
