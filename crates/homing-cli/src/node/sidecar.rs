//! `homing sidecar`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use homing_fleet::{Report, Secrets, State};
use homing_sidecar::Sidecar;

use super::metrics::Metrics;
use super::{NodeArgs, Role, Service};
use crate::config::{Config, Override};

const WATCH: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
#[command(mut_arg("threads", |it| it.hide(true)))]
pub struct SidecarArgs {
    /// A public address that the server listens on (repeatable)
    #[arg(long, value_name = "IP:PORT")]
    serves: Vec<SocketAddr>,
    /// Where the server finds the settings of its connection IDs [default: /run/homing-sidecar]
    #[arg(long, value_name = "DIR")]
    ids: Option<PathBuf>,
    #[command(flatten)]
    node: NodeArgs,
}

pub async fn run(args: SidecarArgs) -> Result<()> {
    let mut settings = args.node.settings(Role::Sidecar)?;
    if !args.serves.is_empty() {
        let serves = Vec::from_iter(args.serves.iter().map(ToString::to_string));
        (settings.set).push(Override::new("backend", "serves", serves));
    }
    if let Some(ids) = args.ids.map(std::path::absolute).transpose()? {
        (settings.set).push(Override::new("sidecar", "ids", ids.display().to_string()));
    }
    super::run::<Sidecar>(settings).await
}

impl Service for Sidecar {
    const ROLE: Role = Role::Sidecar;

    fn start(config: &Config, secrets: Secrets, seeds: Vec<SocketAddr>) -> Result<Self> {
        config.check_sidecar()?;
        Ok(Sidecar::start(homing_sidecar::Config {
            worker: config.worker(seeds)?,
            secrets,
            folder: config.origin.path(&config.sidecar.ids),
            state_dir: config.state_dir(Self::ROLE)?,
            idle_timeout: config.sidecar.idle_timeout,
        })?)
    }

    fn reports(&self) -> Vec<Report> {
        vec![self.with_worker(|worker, _| worker.report())]
    }

    fn is_ready(&self) -> bool {
        self.with_worker(|worker, _| worker.state()) == State::Ready
    }

    /// Its server starts only then, and so cannot be waited for.
    fn has_started(&self) -> bool {
        self.has_published()
    }

    fn is_alive(&self) -> bool {
        Sidecar::is_alive(self)
    }

    fn metrics(&self, metrics: &mut Metrics) {
        let (report, stats) = self.with_worker(|worker, _| (worker.report(), worker.stats()));
        let counts = self.counts();
        metrics.gauge(
            "sessions",
            "Addresses that have lately sent a session's packets",
            report.sessions,
        );
        metrics.gauge("weight", "backend.weight", report.weight);
        metrics.counter("received_packets", "Packets from phones", counts.to_server);
        metrics.counter("sent_packets", "Packets to phones", counts.to_phones);
        metrics.counter("resets", "Stateless resets sent", stats.resets_sent);
        metrics.dropped([
            ("tunnel_malformed", stats.malformed),
            ("wrong_mac", stats.wrong_mac),
            ("foreign_id", stats.foreign),
            ("tunnel_queue_full", self.kernel_drops().into()),
            ("send_to_server_failed", counts.unwritten),
            ("send_to_phone_failed", counts.unsent),
        ]);
    }

    fn reconfigure(&self, config: &Config) -> Result<()> {
        self.with_worker(|worker, now| {
            worker.set_weight(now, config.backend.weight);
            worker.set_guest_idle_timeout(config.sidecar.idle_timeout);
        });
        Ok(())
    }

    fn set_fleet(&self, secrets: Secrets, seeds: Vec<SocketAddr>) {
        self.with_worker(|worker, now| {
            worker.set_secrets(now, secrets);
            worker.set_seeds(now, seeds);
        });
    }

    async fn dismissed(&self) -> Result<()> {
        while !self.is_dismissed() {
            ensure!(!self.has_ended(), "the sidecar's packet thread has failed");
            tokio::time::sleep(WATCH).await;
        }
        Ok(())
    }

    async fn drain(&self, config: &Config) {
        end(self, config.backend.drain).await;
    }

    async fn stop(&self) -> Result<()> {
        end(self, Duration::ZERO).await;
        Ok(())
    }
}

async fn end(sidecar: &Sidecar, grace: Duration) {
    sidecar.with_worker(|worker, now| worker.drain(now, grace));
    while !sidecar.has_ended() {
        tokio::time::sleep(WATCH).await;
    }
}
