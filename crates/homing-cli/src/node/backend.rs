//! `homing backend`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use arc_swap::ArcSwap;
use futures_util::future::join_all;
use homing::quic::DropReason;
use homing::{FleetConfig, MOVE_BUCKETS, Server, ServerBuilder, ServerConfig, ServerStats};
use homing_fleet::{Report, Secrets, State, WorkerConfig};
use tokio::time::timeout;

use super::access::Admission;
use super::applications::Applications;
use super::courier::CourierSlot;
use super::identity::Identity;
use super::metrics::{Histogram, Metrics};
use super::tls::Tls;
use super::{Drain, NodeArgs, Role, Service, overload};
use crate::config::{Config, Override};

/// How long closing every session may take.
const LAST_WORDS: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct BackendArgs {
    /// Join the courier application to a dispatch system through these NATS servers
    #[arg(long, value_name = "URL,...")]
    nats: Option<String>,
    #[command(flatten)]
    node: NodeArgs,
}

pub async fn run(args: BackendArgs) -> Result<()> {
    let mut settings = args.node.settings(Role::Backend)?;
    let nats = args
        .nats
        .map(|urls| Override::new("dispatch", "nats", urls));
    settings.set.extend(nats);
    tokio::spawn(overload::return_free_memory());
    super::run::<Backend>(settings).await
}

struct Backend {
    server: Arc<Server>,
    courier: Arc<CourierSlot>,
    admission: Admission,
    offer: ArcSwap<Offer>,
    /// `backend.drain` and `backend.drain_limit`.
    drain_times: ArcSwap<(Duration, Duration)>,
}

/// What handshakes use.
#[derive(Clone)]
struct Offer {
    server: ServerConfig,
    identity: Identity,
    client_roots: Vec<u8>,
}

impl Offer {
    fn load(
        config: &Config,
        courier: &Arc<CourierSlot>,
        in_force: Option<&Self>,
    ) -> Result<(Self, Applications)> {
        let mut tls = Tls::load(config)?;
        tls.server.time_provider = Arc::new(courier.clock());
        tls.identity.vet(in_force.map(|it| &it.identity))?;
        if let Some(path) = debug_output(config, config.log.tls_keys.as_ref(), "SSLKEYLOGFILE") {
            tls.log_keys_to(&path)
                .with_context(|| config.origin.at("log.tls_keys"))?;
        }
        let mut server = ServerConfig::new(Arc::new(tls.server));
        server.ticket_key = tls.identity.ticket_key.clone();
        if config.forward.is_some() || config.http3.is_some() {
            server.transport = Arc::new(homing_gateway::transport_config());
        }
        server.max_sessions = config
            .backend
            .max_sessions
            .get()
            .div_ceil(config.workers().get().into()) as usize;
        server.memory = overload::worker_memory(config);
        if config.backend.always_retry {
            server.retry_above = 0;
        }
        let offer = Self {
            server,
            identity: tls.identity,
            client_roots: tls.client_roots,
        };
        // A door opens with the applications.
        if in_force.is_none() {
            courier.identity.set(&offer.identity);
        }
        Ok((offer, Applications::open(config, tls.issuers, courier)?))
    }
}

/// Where every session's qlog goes, if they are all written.
pub(super) fn qlog_dir(config: &Config) -> Option<PathBuf> {
    debug_output(config, config.log.qlog.as_ref(), "QLOGDIR")
}

/// A path from the settings, or else from the variable that other QUIC stacks use.
fn debug_output(config: &Config, setting: Option<&PathBuf>, variable: &str) -> Option<PathBuf> {
    let conventional = || {
        std::env::var_os(variable)
            .filter(|path| !path.is_empty())
            .map(PathBuf::from)
    };
    setting
        .map(|path| config.origin.path(path))
        .or_else(conventional)
}

impl Service for Backend {
    const ROLE: Role = Role::Backend;
    const RELOADS_POOLS: bool = true;

    fn start(config: &Config, secrets: Secrets, seeds: Vec<SocketAddr>) -> Result<Self> {
        let courier = Arc::default();
        let (first, applications) = Offer::load(config, &courier, None)?;
        let worker = WorkerConfig {
            ticket_context: first.client_roots.clone(),
            sessions_a_worker: config.sessions_a_worker(),
            ..config.worker(seeds)?
        };
        let fleet = FleetConfig {
            workers: config.workers(),
            state_dir: Some(config.state_dir(Self::ROLE)?),
            direct_return: config.backend.direct_return.clone(),
            drain_grace: config.backend.drain,
            ..FleetConfig::new(worker, secrets)
        };
        let (offer, admission) = (ArcSwap::from_pointee(first), Admission::new(applications));
        let entrance = admission.clone();
        let handler = move |session| {
            entrance.admit(session);
            std::future::ready(())
        };
        let server = ServerBuilder::new(offer.load().server.clone(), handler)
            .qlog_dir(qlog_dir(config))
            .gather(config.backend.gather)
            .answer_until_exit()
            .join(fleet)?;
        server.set_drain_limit(config.backend.drain_limit);
        let server = Arc::new(server);
        (admission.applications().all.iter()).for_each(|it| it.attach(&server));
        Ok(Self {
            server,
            courier,
            admission,
            offer,
            drain_times: ArcSwap::from_pointee((config.backend.drain, config.backend.drain_limit)),
        })
    }

    fn reports(&self) -> Vec<Report> {
        self.server.reports()
    }

    fn is_ready(&self) -> bool {
        let has_room = |report: &Report| report.state != State::Full;
        self.reports().iter().any(has_room)
            && self.server.is_ready()
            && (self.admission.applications().all.iter()).all(|it| it.is_ready())
    }

    fn is_alive(&self) -> bool {
        self.server.is_alive()
    }

    fn metrics(&self, metrics: &mut Metrics) {
        let stats = self.server.stats();
        add_sessions(metrics, &stats);
        let weight: u64 = self.reports().iter().map(|it| u64::from(it.weight)).sum();
        metrics.gauge("weight", "backend.weight times the workers", weight);
        add_packets(metrics, &stats);
        overload::add_metrics(metrics, &stats);
        (self.admission.applications().all.iter()).for_each(|it| it.metrics(&mut metrics.0));
        self.offer.load().identity.add_metrics(metrics);
    }

    fn reconfigure(&self, config: &Config) -> Result<()> {
        let (offer, applications) = Offer::load(config, &self.courier, Some(&self.offer.load()))?;
        let offer = Arc::new(offer);
        self.admission.set(applications);
        self.offer.store(Arc::clone(&offer));
        self.courier.identity.set(&offer.identity);
        (self.admission.applications().all.iter()).for_each(|it| it.attach(&self.server));
        self.server.set_config(&offer.server);
        self.server.set_ticket_context(&offer.client_roots);
        self.server.set_weight(config.backend.weight);
        self.server.set_serves(&config.backend.serves);
        self.server.set_drain_grace(config.backend.drain);
        self.server.set_drain_limit(config.backend.drain_limit);
        (self.drain_times).store((config.backend.drain, config.backend.drain_limit).into());
        Ok(())
    }

    fn identity(&self) -> Option<Identity> {
        Some(self.offer.load().identity.clone())
    }

    fn set_identity(&self, _: &Config, identity: Identity) -> Result<()> {
        let mut offer = Offer::clone(&self.offer.load());
        Arc::make_mut(&mut offer.server.tls).cert_resolver =
            homing::quic::last_resort::resolver(identity.certified.clone());
        offer.server.ticket_key = identity.ticket_key.clone();
        self.courier.identity.set(&identity);
        offer.identity = identity;
        self.server.set_config(&offer.server);
        self.offer.store(offer.into());
        Ok(())
    }

    fn set_fleet(&self, secrets: Secrets, seeds: Vec<SocketAddr>) {
        self.server.set_secrets(&secrets);
        self.server.set_seeds(&seeds);
    }

    /// The server drains by itself when an operator asks.
    async fn dismissed(&self) -> Result<()> {
        self.server.stopped().await?;
        if let Some(began) = self.server.drain_began() {
            let ((grace, limit), applications) =
                (**self.drain_times.load(), self.admission.applications());
            let drain = Drain {
                began,
                grace,
                limit,
            };
            let settled = join_all(applications.all.iter().map(|it| it.settle(drain)));
            let _ = timeout(drain.left(), settled).await;
        }
        Ok(())
    }

    async fn drain(&self, config: &Config) {
        self.server.drain(config.backend.drain);
        let _ = self.dismissed().await;
    }

    async fn stop(&self) -> Result<()> {
        self.server.drain(Duration::ZERO);
        let stopped = timeout(LAST_WORDS, self.server.stopped()).await;
        join_all(self.admission.applications().all.iter().map(|it| it.stop())).await;
        Ok(stopped.unwrap_or(Ok(()))?)
    }
}

fn add_sessions(metrics: &mut Metrics, stats: &ServerStats) {
    let listener = &stats.listener;
    metrics.gauge("sessions", "Sessions held", listener.sessions);
    metrics.gauge(
        "handshakes",
        "Handshakes in progress",
        listener.handshakes_in_progress,
    );
    metrics.counter(
        "sessions_started",
        "Handshakes completed",
        listener.sessions_started,
    );
    metrics.counter("retries", "Retry packets sent", listener.retries_sent);
    metrics.counter("resets", "Stateless resets sent", stats.tunnel.resets_sent);
    metrics.gauge(
        "spare_ids",
        "Mean spare connection IDs that a session holds",
        stats.sampled_spare_ids / stats.sampled_sessions.max(1),
    );
    metrics.counter(
        "new_addresses",
        "Unproven addresses that sent a session's packets: moves, and forgeries",
        listener.new_addresses,
    );
    let bounds = MOVE_BUCKETS.map(|bound| {
        if bound == Duration::MAX {
            f64::INFINITY
        } else {
            bound.as_secs_f64()
        }
    });
    let handovers = Histogram {
        sum: stats.move_time.as_secs_f64(),
        buckets: bounds.into_iter().zip(stats.move_buckets).collect(),
    };
    metrics.add(
        "handover_seconds",
        "From first hearing of a session's new path to using it",
        handovers,
    );
}

fn add_packets(metrics: &mut Metrics, stats: &ServerStats) {
    metrics.counter(
        "received_packets",
        "Packets from phones",
        stats.listener.datagrams_received,
    );
    metrics.counter(
        "sent_packets",
        "Packets to phones",
        stats.listener.datagrams_sent,
    );
    let in_transport = DropReason::ALL
        .map(DropReason::name)
        .into_iter()
        .zip(stats.listener.dropped);
    metrics.dropped(in_transport.chain([
        ("tunnel_malformed", stats.tunnel.malformed),
        ("wrong_mac", stats.tunnel.wrong_mac),
        ("foreign_id", stats.tunnel.foreign),
        ("doubted", stats.tunnel.doubted),
        ("tunnel_queue_full", stats.kernel_drops),
        ("send_to_phone_failed", stats.send_failures),
    ]));
}
